"""The `wildgate_*` fixtures; pytest loads them once the SDK is installed.

Every pytest run in the environment imports this module, so it calls only what pytest 6.2 and pluggy 0.13 have.
"""

from __future__ import annotations

import hashlib
import re
import time
from collections.abc import Generator, Iterator
from contextlib import nullcontext
from typing import Any
from weakref import WeakSet

import pytest

from wildgate._test_keys import KeySet, active_key_sets, note_key
from wildgate.client import Client
from wildgate.network import Network, has_enclosing_network, is_inside_run

NETWORK_OPTIONS: dict[str, dict[str, Any]] = {
    "scenario": {"metavar": "SCENARIO", "help": "scenario file or preset"},
    "validators": {"type": int, "metavar": "N", "help": "number of validators"},
    "hostile": {"type": int, "metavar": "N", "help": "number of hostile validators"},
    "seed": {"type": int, "metavar": "N", "help": "seed of the keys, the beacon values and the faults"},
    "beacon_mode": {"metavar": "MODE", "help": "periodic, or on_demand for fast and repeatable draws"},
    "allow_forced_draws": {"action": "store_true", "help": "permit Network.force_draw"},
    "retain": {"metavar": "SIZE", "help": "limit of the data directory, such as 10GB"},
}
MAX_NAME_LENGTH = 60
MAX_NODE_ID_LENGTH = 500

# The latest value of each fixture that provides a network.
networks_by_fixture: dict[str, Network] = {}
# Those that a fixture has started. This process runs one test at a time, so no concurrent test uses them.
private_networks: WeakSet[Network] = WeakSet()


def pytest_addoption(parser: pytest.Parser) -> None:
    group = parser.getgroup("wildgate", "the networks that the wildgate fixtures start")
    for name, attributes in NETWORK_OPTIONS.items():
        group.addoption(f"--wildgate-{name.replace('_', '-')}", default=None, **attributes)


def pytest_configure(config: pytest.Config) -> None:
    config.addinivalue_line("markers", "wildgate(**options): arguments of Network.start for wildgate_fresh_network")


def read_options(config: pytest.Config) -> dict[str, Any]:
    return {name: value for name in NETWORK_OPTIONS if (value := config.getoption(f"wildgate_{name}")) is not None}


@pytest.fixture(scope="session")
def wildgate_network(pytestconfig: pytest.Config) -> Iterator[Network]:
    """The network of the enclosing `wildgate run` or of `WILDGATE_CONTROL_URL`, or else one for the test session."""
    options = read_options(pytestconfig)
    if options and has_enclosing_network():
        raise pytest.UsageError(
            "--wildgate-* options have no effect inside `wildgate run` or with WILDGATE_CONTROL_URL; "
            "pass them to the command that starts the network"
        )
    with Network.attach_or_start(**options) as network:
        networks_by_fixture["wildgate_network"] = network
        if not has_enclosing_network():
            private_networks.add(network)
        yield network


@pytest.fixture
def wildgate_client(wildgate_network: Network) -> Client:
    """The client of `wildgate_network`'s gateway."""
    return wildgate_network.client


@pytest.fixture
def wildgate_fresh_network(request: pytest.FixtureRequest) -> Iterator[Network]:
    """A network for this test alone. `@pytest.mark.wildgate(validators=4)` overrides the command line's options."""
    options = read_options(request.config)
    for marker in reversed(list(request.node.iter_markers("wildgate"))):
        options |= marker.kwargs
    networks_by_fixture.pop("wildgate_fresh_network", None)
    with Network.start(**options) as network:
        networks_by_fixture["wildgate_fresh_network"] = network
        private_networks.add(network)
        yield network


@pytest.fixture
def wildgate_key(request: pytest.FixtureRequest, wildgate_network: Network) -> str:
    """A record key for this test alone, the same in every run. Any key that starts with it is also the test's."""
    name = re.sub(r"\W+", "_", request.node.name, flags=re.ASCII)[:MAX_NAME_LENGTH].rstrip("_")
    key = f"{name}-{hashlib.sha256(request.node.nodeid.encode()).hexdigest()[:8]}"
    note_key(f"{key}*")
    return key


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_protocol(item: pytest.Item) -> Iterator[None]:
    vars(item)["_wildgate_start_time"] = time.monotonic()
    active_key_sets.append(KeySet())
    yield
    active_key_sets.pop()


def report_to_network(network: Network | None, item: pytest.Item, is_failed: bool) -> str | None:
    """`None` stands for the network of the enclosing `wildgate run`."""
    # A test without keys gets all requests since its start.
    keys = [] if is_failed and network in private_networks else list(active_key_sets[-1].keys)
    try:
        with nullcontext(network) if network else Network.attach() as target:
            duration_s = time.monotonic() - vars(item)["_wildgate_start_time"]
            return target.report_test(item.nodeid[:MAX_NODE_ID_LENGTH], keys, duration_s, is_failed=is_failed)
    # The test's mocks are still active, and may raise anything. An exception from a hook aborts the session.
    except (Exception, pytest.fail.Exception, pytest.skip.Exception) as error:
        return f"{network}; the faults are unknown: {error}" if network else f"the faults are unknown: {error}"


def list_fixture_networks(item: pytest.Item) -> list[Network]:
    fixture_values = list((getattr(item, "funcargs", None) or {}).values())
    # Unlike `funcargs`, the request also names the fixtures from `getfixturevalue`.
    fixture_names = getattr(getattr(item, "_request", None), "fixturenames", ())
    fixture_values.extend(map(networks_by_fixture.get, fixture_names))
    # Unlike `isinstance`, this rejects `Mock(spec=Network)`.
    return list({value for value in fixture_values if issubclass(type(value), Network)})


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item: pytest.Item) -> Generator[None, Any, None]:
    """Reports the test's keys to its networks, and shows the seed, its faults and its findings with a failure."""
    outcome = yield
    if outcome.excinfo or not active_key_sets:
        return
    report = outcome.get_result()
    if not (report.failed or report.when == "call"):
        return
    networks: list[Network | None] = [*list_fixture_networks(item)]
    for network in networks or ([None] if is_inside_run() else []):
        diagnostics = report_to_network(network, item, report.failed)
        # A patched method of `Network` can return any type.
        if report.failed and isinstance(diagnostics, str):
            report.sections.append(("wildgate network", diagnostics))
