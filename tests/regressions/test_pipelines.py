"""A user's test suite, with the SDK and the pytest plugin, on a network with failed parts."""

import json
import os
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.conditions import require_setup, wait_until
from harness.connections import open_connection
from harness.processes import BINARY, run_process, run_typescript, send_signal
from wildgate import Network, UnconfirmedFaultError

MOCK_NETWORK_TESTS = """
import pytest
from unittest import mock
from wildgate import Network

@pytest.fixture
def network():
    return mock.Mock(spec=Network)

def test_fail_assertion(network):
    assert False
"""
LOST_BATCH_APP = """
import secrets
from wildgate import Network
network = Network.attach()
client = network.client
client.submit_records([{"kind": "bet", "data": secrets.token_urlsafe(300_000)}])
network.force_draw("table", [6])
with network.inject_fault("expire_round", mode="late"):
    die = {"type": "integers", "min": 1, "max": 6, "count": 1}
    draw = client.wait_for_draw(client.submit_draw({"kind": "roll", "key": "table", "data": 1}, "roll", die))
assert draw["late"] and draw["forced"]
network.start_fault("crash", validators="all")
for path in network.data_dir.glob("validators/*/chain.log"):
    with path.open("r+b") as file:
        file.seek(150_000)  # Inside the shard of the bet.
        file.write(b"????")
"""


def test_mock_network_aborts_pytest(tmp_path):
    (tmp_path / "test_unit.py").write_text(MOCK_NETWORK_TESTS)
    result = run_process(sys.executable, "-m", "pytest", "-q", "test_unit.py", cwd=tmp_path)
    assert "1 failed" in result.stdout, result.stderr


def test_failed_audit_reports_no_late_draws(tmp_path):
    options = ["--validators=4", "--beacon-mode=on_demand", "--allow-forced-draws", "--report-dir=report"]
    result = run_process(BINARY, "run", *options, "--", sys.executable, "-c", LOST_BATCH_APP, cwd=tmp_path)
    report = json.loads((tmp_path / "report/report.json").read_text())
    require_setup(report["command_exit_code"] == 0, result.stderr)
    assert (report["late_draw_count"], report["forced_draw_count"]) == (None, None)


def test_paused_gateway_fails_run(start_network, stack):
    """Each `GET /v1/faults` requests a poll, as does each test's report. `run` ends with `GET /v1/timeline`."""
    network = start_network("gateways = 2")
    network.inject_fault("lose_response", gateways=[0])
    pid = network.get_pid(index=1)
    send_signal([pid], signal.SIGSTOP)
    stack.callback(send_signal, [pid], signal.SIGCONT)
    executor = ThreadPoolExecutor(30)
    stack.callback(executor.shutdown, wait=False)
    for response in executor.map(network.call_control, ["/v1/faults"] * 30):
        response.require_body()
    timeline = executor.submit(network.call_control, "/v1/timeline")
    assert wait_until(timeline.done, 30), "the timeline waits for every earlier poll"
    assert timeline.result().status == 200


def start_machines(start_cluster, scenario=""):
    """Gateway 0 runs on the first machine, which is also the first choice of every client."""
    return start_cluster(4, scenario, validator_count=4, has_namespaces=True)


@pytest.mark.needs("root", "nft")
def test_attach_selects_cut_off_gateway(start_cluster):
    cluster = start_machines(start_cluster)
    cluster.set_partition([cluster.machines[0]])
    time.sleep(8)
    cluster.adopt_gateway(cluster.machines[3])
    cluster.retry_write().require_body()
    assert cluster.require_command("tail", "--from", "0", "--no-follow"), "tail omits a confirmed record"

    address = cluster.descriptor["control_url"], cluster.descriptor["control_token"]
    networks = Network.attach(cluster.directory), Network.connect(*address)
    assert [network.client.get_status()["record_count"] for network in networks] == [1, 1]
    source = """
        const networks = [sdk.Network.attach(argv[0]), await sdk.Network.connect(argv[1], argv[2])];
        return Promise.all(networks.map(async ({ client }) => (await client.getStatus()).record_count));"""
    assert run_typescript(source, cluster.directory, *address) == [1, 1]


def test_typescript_attaches_to_random_machine(start_cluster):
    cluster = start_cluster(4, validator_count=4)
    source = """
        const hosts = new Set(), channels = require("node:diagnostics_channel");
        channels.subscribe("http.client.request.start", ({ request }) => hosts.add(request.host));
        process.kill(Number(argv[1]), "SIGSTOP");
        require("node:child_process").spawn("sh", ["-c", `sleep 0.5; kill -CONT ${argv[1]}`]);
        await sdk.Network.attach(argv[0]).listFaults();
        return [...hosts];"""
    machine = cluster.machines[0]
    supervisor_pid = json.loads((machine.directory / "network.json").read_text())["supervisor_pid"]
    assert run_typescript(source, machine.directory, supervisor_pid) == [machine.name]


def list_fault_ids(machine):
    return [record["id"] for record in machine.get_state()["faults"]]


@pytest.mark.needs("root", "nft")
def test_sdk_fails_in_partial_partition(create_cluster):
    """The controller reaches only the first machine, and all other links work."""
    cluster = create_cluster(4, has_namespaces=True)
    cluster.init_network("validators = 4\ngateways = 3")
    # The last machine is the least busy one, and becomes the controller only if it runs at the election.
    cluster.start_machines(reversed(cluster.machines))
    cluster.wait_for_ready()
    network = Network.attach(cluster.directory)
    fault_id = network.start_fault("refuse_write")
    controller = cluster.find_controller()
    others = [machine for machine in cluster.machines[1:] if machine is not controller]
    require_setup(len(others) == 2, "the first machine is the controller")
    controller.host.drop_packets([machine.host for machine in others])
    for machine in others:
        machine.host.drop_packets([controller.host])
    time.sleep(15)
    network.end_fault(fault_id)
    assert cluster.write_records(index=1).status != 429
    network.start_fault("refuse_write", duration="60s")
    assert cluster.write_records(index=1).status == 429
    network.heal_faults()
    assert cluster.write_records(index=1).status != 429


def test_timed_fault_beside_stopped_validator(start_cluster):
    cluster = start_cluster(4, validator_count=4)
    network = Network.attach(cluster.directory)
    send_signal([cluster.get_state()["validators"][0]["pid"]], signal.SIGSTOP)
    output = cluster.require_command("fault", "delay", "--validators", "0", "--delay", "10ms")
    assert f"have not confirmed it: {cluster.machines[0].name}." in output
    time.sleep(12)
    with pytest.raises(UnconfirmedFaultError, match=cluster.machines[0].name):
        network.start_fault("refuse_write", duration="60s")
    assert cluster.write_records().status == 429, "the fault is not in force"


@pytest.mark.parametrize(("stop_s", "options"), [(2, {}), (2, {"duration": "60s"}), (12, {})])
def test_fault_start_precedes_stopped_gateway(start_cluster, stack, stop_s, options):
    cluster = start_cluster(4, validator_count=4)
    network, pid = Network.attach(cluster.directory), cluster.get_state()["gateways"][0]["pid"]
    connection = stack.enter_context(open_connection(cluster.get_url()))

    def send_write():
        body = json.dumps({"records": [{"kind": "bet", "data": 1}]}).encode()
        connection.request("POST", "/v1/records", body, cluster.build_headers("write_token"))
        response = connection.getresponse()
        response.read()
        return response.status

    def stop_gateway():
        send_signal([pid], signal.SIGSTOP)
        threading.Timer(stop_s, send_signal, ([pid], signal.SIGCONT)).start()
        time.sleep(0.1)

    require_setup(send_write() == 200, "the first write failed")
    for _ in range(3):
        stop_gateway()
        fault_id = network.start_fault("refuse_write", **options)
        assert send_write() == 429, "a write preceded the change"
        stop_gateway()
        network.end_fault(fault_id)
        assert send_write() == 200, "a write preceded the change"


@pytest.mark.parametrize("stop_s", [6, 20])
def test_stopped_local_process_expires_timed_fault(start_network, stop_s):
    local = start_network("gateways = 2")
    network, pid = Network.attach(local.directory), local.get_pid(index=1)
    # Unlike with `send_signal`, the signal can still be pending when the fault starts.
    os.kill(pid, signal.SIGSTOP)
    threading.Timer(stop_s, send_signal, ([pid], signal.SIGCONT)).start()
    with network.inject_fault("refuse_write", duration="3s"):
        assert local.write_records().status == 429, "the fault has expired"


@pytest.mark.parametrize(
    ("stopped_role", "fault"),
    [
        ("validators", "pause --validators 1"),
        ("validators", "crash --validators 1"),
        ("validators", "crash --validators 0"),
        ("operators", "lose_response"),
        ("operators", "beacon_stall --operators 1"),
    ],
)
def test_timed_fault_waits_for_unaffected_process(network, stopped_role, fault):
    send_signal([network.get_pid(stopped_role, 0)], signal.SIGSTOP)
    start_time = time.monotonic()
    network.require_command("fault", *fault.split(), "--duration", "60s")
    assert time.monotonic() - start_time < 10


def test_unaffected_stopped_process_expires_timed_fault(network):
    network.inject_fault("beacon_stall", duration="3s")
    send_signal([network.get_pid("operators", 0)], signal.SIGSTOP)
    require_setup(wait_until(lambda: not list_fault_ids(network), 60), "beacon_stall has not expired")
    network.require_command("fault", "refuse_write", "--duration", "60s")
    assert network.write_records().status == 429, "the fault is not in force"


def test_timed_fault_starts_after_heal(network):
    send_signal([network.get_pid()], signal.SIGSTOP)
    with ThreadPoolExecutor() as executor:
        executor.submit(network.run_command, "fault", "refuse_write", "--duration", "60s")
        time.sleep(5)
        network.require_command("heal")
    assert network.write_records().status == 200


def test_timed_fault_beside_stopped_gateway(start_cluster):
    cluster = start_cluster(4, "gateways = 3", validator_count=4)
    send_signal([cluster.get_state()["gateways"][2]["pid"]], signal.SIGSTOP)
    with Network.attach(cluster.directory).inject_fault("refuse_write", duration="5s"):
        assert cluster.write_records().status == 429, "the fault ended before its block"


@pytest.mark.needs("root", "nft")
@pytest.mark.parametrize("pause_s", [0, 15])
def test_timed_fault_ends_before_start_returns(start_cluster, pause_s):
    cluster = start_machines(start_cluster)
    network = Network.attach(cluster.directory)
    cluster.machines[2].signal_processes(signal.SIGSTOP)
    time.sleep(pause_s)
    with pytest.raises(UnconfirmedFaultError, match=cluster.machines[2].name):
        network.start_fault("refuse_write", duration="5s")
    assert cluster.write_records().status == 429, "the fault ended before its start returned"
