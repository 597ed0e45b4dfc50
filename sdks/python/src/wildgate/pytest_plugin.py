"""The `wildgate_*` fixtures; pytest loads them once the SDK is installed.

Every pytest run in the environment imports this module, so it calls only what pytest 6.2 and pluggy 0.13 have.
"""

from __future__ import annotations

import json
from collections.abc import Generator, Iterator
from typing import Any

import pytest

from wildgate.client import Client
from wildgate.errors import WildgateError
from wildgate.network import Network, has_enclosing_network

NETWORK_OPTIONS: dict[str, dict[str, Any]] = {
    "scenario": {"metavar": "SCENARIO", "help": "scenario file or preset"},
    "validators": {"type": int, "metavar": "N", "help": "number of validators"},
    "hostile": {"type": int, "metavar": "N", "help": "number of hostile validators"},
    "seed": {"type": int, "metavar": "N", "help": "seed of the keys, the beacon values and the faults"},
    "beacon_mode": {"metavar": "MODE", "help": "periodic, or on_demand for fast and repeatable draws"},
    "allow_forced_draws": {"action": "store_true", "help": "permit Network.force_draw"},
}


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
    with Network.start(**options) as network:
        yield network


def describe_network(network: Network, since_unix_ms: float) -> Iterator[str]:
    try:
        descriptor = network.read_descriptor()
        yield f"seed {descriptor['seed']}, {len(descriptor['validators'])} validators"
        for record in network.list_faults(since_unix_ms):
            state = "in force" if record["end_unix_ms"] is None else "ended during the test"
            yield f"fault {state}: {json.dumps({**record['fault'], 'targets': record['targets']})}"
    except WildgateError as error:
        yield f"the faults are unknown: {error}"


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item: pytest.Item, call: pytest.CallInfo[None]) -> Generator[None, Any, None]:
    """Shows each network's seed and faults with a failure, so that it can be explained and repeated."""
    outcome = yield
    if outcome.excinfo:
        return
    report = outcome.get_result()
    start_unix_ms = vars(item).setdefault("_wildgate_start_unix_ms", call.start * 1000)
    if report.failed and report.when != "teardown":
        fixture_values = (getattr(item, "funcargs", None) or {}).values()
        for network in {value for value in fixture_values if isinstance(value, Network)}:
            report.sections.append(("wildgate network", "\n".join(describe_network(network, start_unix_ms))))
