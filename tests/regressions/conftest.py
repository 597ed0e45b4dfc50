import contextlib
import functools
import os
import resource
import shutil
import tempfile
from pathlib import Path

import pytest

from harness.app_run import AppRun
from harness.cluster import Cluster
from harness.fleet import Fleet
from harness.namespaces import enter_private_namespaces
from harness.network import Network
from harness.processes import BINARY, run_process


def pytest_configure(config):
    config.addinivalue_line("markers", "needs(*names): the test needs these programs, and root if 'root' is listed")
    config.addinivalue_line("markers", "benchmark: the test asserts a throughput, and runs in the stage `benchmarks`")
    config.addinivalue_line("markers", "open_bug(message): an assertion with this message is expected to fail")


def pytest_collection_modifyitems(items):
    for item in items:
        if marker := item.get_closest_marker("open_bug"):
            expected_error = pytest.RaisesExc(AssertionError, match=marker.args[0])
            is_strict = not marker.kwargs.get("is_intermittent")
            item.add_marker(
                pytest.mark.xfail(raises=expected_error, strict=is_strict, reason="a known issue of README.md")
            )


@functools.cache
def is_available(name):
    if name == "root":
        return os.geteuid() == 0 and run_process("unshare", "--net", "--mount", "ip", "link").returncode == 0
    return bool(shutil.which(name))


@pytest.fixture(autouse=True)
def stack(request, tmp_path, monkeypatch):
    """Cleans up before `tmp_path` is removed. With root, each test has its own ports and mounts."""
    for marker in request.node.iter_markers("needs"):
        if missing_names := [name for name in marker.args if not is_available(name)]:
            pytest.skip(f"needs {', '.join(missing_names)}")
    monkeypatch.setenv("WILDGATE_BINARY", str(BINARY))
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with contextlib.ExitStack() as stack:
        if is_available("root"):
            stack.enter_context(enter_private_namespaces())
        yield stack


@pytest.fixture
def create_network(stack, tmp_path):
    """Returns a network that is not started yet. A relative `directory` is in `tmp_path`."""

    def create_network(directory="network", **options):
        network = Network(tmp_path / directory, **options)
        stack.callback(network.stop_nodes)
        return network

    return create_network


@pytest.fixture
def start_network(create_network):
    def start_network(scenario="", validator_count=4, **options):
        network = create_network(**options)
        network.start_nodes(*network.write_scenario(f"validators = {validator_count}\n{scenario}"))
        return network

    return start_network


@pytest.fixture
def network(start_network):
    return start_network()


@pytest.fixture(params=["python", "typescript"])
def language(request):
    return request.param


@pytest.fixture
def create_cluster(stack, tmp_path):
    return functools.partial(Cluster, stack, tmp_path)


@pytest.fixture
def start_cluster(create_cluster):
    def start_cluster(machine_count, scenario="", validator_count=16, has_namespaces=False):
        cluster = create_cluster(machine_count, has_namespaces)
        cluster.init_network(f"validators = {validator_count}\n{scenario}")
        cluster.start_machines(cluster.machines)
        cluster.wait_for_ready()
        return cluster

    return start_cluster


@pytest.fixture
def start_run(stack, tmp_path):
    def start_run(scenario="", options=("--fail-on-findings", "--fail-on-inconclusive")):
        return AppRun(stack, tmp_path, scenario, options)

    return start_run


@pytest.fixture
def run(start_run):
    return start_run()


@pytest.fixture
def public_directory(stack):
    """A directory that every user can write, with a copy of the binary named `wildgate`."""
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    directory.chmod(0o1777)
    shutil.copy(BINARY, directory / "wildgate")
    return directory


@pytest.fixture
def fleet(stack, tmp_path):
    return Fleet(stack, tmp_path)
