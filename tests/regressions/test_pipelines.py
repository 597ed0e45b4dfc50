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
from wildgate import ApiError, Network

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


def call_sdk(language, cluster, action, argument=None):
    """`action` is "start" with a fault, "end" with an id, or "heal"."""
    if language == "typescript":
        method = {"start": "startFault", "end": "endFault", "heal": "healFaults"}[action]
        source = f"return (await sdk.Network.attach(argv[0]).{method}({json.dumps(argument)})) ?? null;"
        return run_typescript(source, cluster.directory)
    network = Network.attach(cluster.directory)
    if action == "start":
        return network.start_fault(argument.pop("type"), **argument)
    return network.end_fault(argument) if action == "end" else network.heal_faults()


@pytest.mark.needs("root", "nft")
def test_sdk_hides_unconfirmed_fault_end(start_cluster, language):
    cluster = start_machines(start_cluster, "gateways = 2")
    network = Network.attach(cluster.directory)
    fault_id = network.start_fault("refuse_write")
    require_setup(cluster.write_records(index=1).status == 429, "the fault is not active")
    cluster.set_partition([cluster.machines[0]])
    time.sleep(8)
    call_sdk(language, cluster, "end", fault_id)
    assert cluster.write_records(index=1).status != 429, "the fault is active after its end"
    assert cluster.get_state()["faults"] == [], "the minority keeps the fault"


@pytest.mark.needs("root", "nft")
def test_sdk_changes_faults_without_majority(start_cluster, language):
    cluster = start_machines(start_cluster, "gateways = 3")
    Network.attach(cluster.directory).start_fault("refuse_read")
    cluster.set_partition(cluster.machines[:2])
    call_sdk(language, cluster, "start", {"type": "refuse_write"})
    assert cluster.write_records().status == 429
    call_sdk(language, cluster, "heal")
    assert cluster.get_state()["faults"] == []
    assert json.loads(cluster.machines[3].require_command("status", "--json"))["faults"] == []
    assert [cluster.call_node("/v1/records", index=index).status for index in range(3)] == [200] * 3
    cluster.set_partition([])
    cluster.wait_for_ready()
    assert cluster.get_state()["faults"] == []


@pytest.mark.needs("root", "nft")
@pytest.mark.parametrize("action", ["end", "heal"])
def test_ended_fault_drops_next_fault(start_cluster, language, action):
    cluster = start_cluster(2, validator_count=4, has_namespaces=True)
    cluster.set_partition(cluster.machines[:1])
    call_sdk(language, cluster, action, call_sdk(language, cluster, "start", {"type": "refuse_read"}))
    fault_id = call_sdk(language, cluster, "start", {"type": "refuse_write"})
    cluster.set_partition([])
    cluster.wait_for_ready()
    assert [record["id"] for record in cluster.get_state()["faults"]] == [fault_id]


@pytest.mark.needs("root", "nft")
def test_ended_fault_returns_after_even_partition(start_cluster):
    cluster = start_cluster(2, validator_count=4, has_namespaces=True)
    first, second = (Network.attach(machine.directory) for machine in cluster.machines)
    with first.inject_fault("refuse_write", key="a"), second.inject_fault("refuse_write", key="b"):
        cluster.set_partition(cluster.machines[:1])
        time.sleep(6)
    cluster.set_partition([])
    cluster.wait_for_ready()
    assert wait_until(lambda: not first.list_faults() and not second.list_faults(), 10), "an ended fault is in force"
    for key in "ab":
        assert cluster.write_records([{"kind": "bet", "key": key, "data": 1}]).status != 429


@pytest.mark.needs("root", "nft")
def test_end_fault_skips_minority_after_404(start_cluster, language):
    cluster = start_cluster(3, validator_count=6, has_namespaces=True)
    assert cluster.call_control("/v1/faults/1000", method="DELETE").status == 404
    for machine in cluster.machines:
        machine.host.drop_packets(peer.host for peer in cluster.machines if peer is not machine)
    fault_id = call_sdk(language, cluster, "start", {"type": "refuse_read"})
    require_setup(cluster.call_node("/v1/records").status == 503, "the fault is not in force")
    cluster.set_partition(cluster.machines[:1])
    has_majority = wait_until(
        lambda: cluster.machines[1].call_control("/v1/descriptor?majority=true").status == 200, 60
    )
    require_setup(has_majority, "the other machines did not reconnect")
    call_sdk(language, cluster, "end", fault_id)
    assert cluster.call_node("/v1/records").status != 503, "the minority keeps the fault"


def list_fault_ids(machine):
    return [record["id"] for record in machine.get_state()["faults"]]


def find_coordinator(cluster):
    """The residue of a fault's id is the index of the machine that has issued it."""
    fault_id = cluster.inject_fault("refuse_read")
    cluster.end_fault(fault_id)
    return cluster.machines[fault_id % len(cluster.machines)]


def end_partition(cluster):
    cluster.set_partition([])
    is_connected = wait_until(
        lambda: all(node["process"] != "unreachable" for node in cluster.get_state()["validators"]), 60
    )
    require_setup(is_connected, "the machines did not reconnect")
    time.sleep(5)


@pytest.mark.needs("root", "nft")
def test_end_fault_skips_other_side_after_503(start_cluster, language):
    cluster = start_cluster(2, validator_count=4, has_namespaces=True)
    network = Network.attach(cluster.directory)
    cluster.set_partition(cluster.machines[:1])
    time.sleep(6)
    call_sdk(language, cluster, "end", cluster.machines[1].inject_fault("refuse_write"))
    assert list_fault_ids(cluster.machines[1]) == []
    with pytest.raises(ApiError, match="may be in force elsewhere"):
        network.end_fault(1000)
    end_partition(cluster)
    assert list_fault_ids(cluster) == []


@pytest.mark.needs("root", "nft")
def test_repeated_heal_counts_twice(start_cluster, language):
    cluster = start_cluster(5, validator_count=5, has_namespaces=True)
    cluster.set_partition(cluster.machines[3:])
    time.sleep(12)
    call_sdk(language, cluster, "heal")
    assert_merge_does_not_heal(cluster)


@pytest.mark.needs("root", "nft")
def test_unconfirmed_heal_counts_twice(start_cluster, language):
    """The follower receives the healed plan, and the partition drops its response."""
    cluster = start_cluster(4, validator_count=4, has_namespaces=True)
    coordinator = find_coordinator(cluster)
    follower = next(machine for machine in cluster.machines[2:] if machine is not coordinator)
    pids = [json.loads((follower.directory / "network.json").read_text())["supervisor_pid"]]
    cluster.inject_fault("refuse_write")
    send_signal(pids, signal.SIGSTOP)
    with ThreadPoolExecutor(1) as executor:
        heal = executor.submit(call_sdk, language, cluster, "heal")
        require_setup(wait_until(lambda: not list_fault_ids(cluster), 60), "the heal has not started")
        time.sleep(1)
        cluster.set_partition([follower])
        send_signal(pids, signal.SIGCONT)
        heal.result()
    assert_merge_does_not_heal(cluster)


def assert_merge_does_not_heal(cluster):
    def get_validator():
        return cluster.get_state()["validators"][1]

    send_signal([get_validator()["pid"]], signal.SIGKILL)
    require_setup(wait_until(lambda: get_validator()["process"] == "failed", 10), "validator 1 has not failed")
    end_partition(cluster)
    assert get_validator()["process"] == "failed", "validator 1 restarted without a heal"


OPEN_REUSED_ID = pytest.mark.open_bug("the fault ended without a command", is_intermittent=True)


@pytest.mark.needs("root", "nft")
@pytest.mark.parametrize("options", [{}, pytest.param({"duration": "1ms"}, marks=OPEN_REUSED_ID)])
def test_replacement_reuses_ended_id(start_cluster, options):
    """The ids differ if another machine coordinates the majority."""
    cluster = start_cluster(5, validator_count=5, has_namespaces=True)
    coordinator = find_coordinator(cluster)
    cluster.set_partition([coordinator, cluster.machines[4]])
    time.sleep(6)
    coordinator.end_fault(coordinator.inject_fault("refuse_read", **options))
    coordinator.kill_processes()
    cluster.install_fresh_copy(coordinator)
    cluster.set_partition(cluster.machines[4:])
    cluster.start_machines([coordinator])
    time.sleep(12)
    fault_id = cluster.inject_fault("refuse_write")
    end_partition(cluster)
    assert list_fault_ids(cluster) == [fault_id], "the fault ended without a command"


@pytest.mark.needs("root", "nft")
def test_end_lost_via_rebooted_machine(start_cluster):
    cluster = start_cluster(5, '[[faults]]\ntype = "refuse_write"\nkey = "a"', validator_count=5, has_namespaces=True)
    machines = cluster.machines
    cluster.set_partition(machines[:1])
    time.sleep(8)
    fault_id = machines[3].inject_fault("refuse_write", key="b")
    time.sleep(3)
    machines[0].heal_faults().require_body()
    machines[1].kill_processes()
    cluster.set_partition(machines[:2])
    cluster.start_machines([machines[1]])
    time.sleep(12)
    end_partition(cluster)
    assert list_fault_ids(cluster) == [fault_id], "the healed fault is in force"


@pytest.mark.needs("root", "nft")
@pytest.mark.open_bug("the ended launch fault has returned", is_intermittent=True)
def test_launch_fault_returns_beside_rebooted_machine(start_cluster):
    cluster = start_cluster(5, '[[faults]]\ntype = "refuse_write"\nkey = "a"', validator_count=5, has_namespaces=True)
    machines = cluster.machines
    cluster.set_partition(machines[:1])
    wait_for_partition(machines[0])
    machines[3].inject_fault("refuse_write", key="b")
    time.sleep(3)
    machines[0].heal_faults().require_body()
    machines[1].kill_processes()
    cluster.set_partition(machines[:2])
    cluster.start_machines([machines[1]])
    assert not wait_until(lambda: list_fault_ids(machines[0]), 20), "the ended launch fault has returned"


def wait_for_partition(machine):
    def is_detected():
        response = machine.call_control("/v1/network")
        return response.status == 200 and any(node["process"] == "unreachable" for node in response.body["validators"])

    require_setup(wait_until(is_detected, 60), f"machine {machine.name} has not detected the partition")


@pytest.mark.needs("root", "nft")
@pytest.mark.open_bug("the side with fewer changes won", is_intermittent=True)
def test_change_before_detection_wins_even_partition(start_cluster):
    cluster = start_cluster(2, validator_count=4, has_namespaces=True)
    coordinator = find_coordinator(cluster)
    (follower,) = (machine for machine in cluster.machines if machine is not coordinator)
    time.sleep(3)
    cluster.set_partition([follower])
    # A fault with a duration would start only after the detection.
    coordinator.inject_fault("refuse_write", key="z")
    wait_for_partition(follower)
    expected_ids = [follower.inject_fault("refuse_write", key=key, duration="600s") for key in "abcde"]
    end_partition(cluster)
    assert list_fault_ids(cluster) == expected_ids, "the side with fewer changes won"


@pytest.mark.needs("root", "nft")
@pytest.mark.open_bug("the side with fewer changes won", is_intermittent=True)
def test_fewer_changes_win_even_partition(start_cluster):
    cluster = start_cluster(2, validator_count=4, has_namespaces=True)
    coordinator = find_coordinator(cluster)
    (follower,) = (machine for machine in cluster.machines if machine is not coordinator)
    time.sleep(3)
    cluster.set_partition([follower])
    time.sleep(6)
    is_detected = wait_until(
        lambda: any(node["process"] == "unreachable" for node in coordinator.get_state()["validators"]), 60
    )
    require_setup(is_detected, "the coordinator has not detected the partition")
    expected_ids = [follower.inject_fault("refuse_write", key=key, duration="600s") for key in "abcde"]
    coordinator.inject_fault("refuse_write", key="z", duration="600s")
    end_partition(cluster)
    assert list_fault_ids(cluster) == expected_ids, "the side with fewer changes won"


@pytest.mark.needs("root", "nft")
def test_scheduled_fault_has_two_ids(start_cluster):
    cluster = start_cluster(3, '[[faults]]\ntype = "refuse_write"\nat = "12s"', validator_count=6, has_namespaces=True)
    cluster.set_partition(cluster.machines[:1])
    time.sleep(12)
    require_setup(wait_until(lambda: all(map(list_fault_ids, cluster.machines)), 30), "a side lacks the fault")
    Network.attach(cluster.directory).end_fault(list_fault_ids(cluster.machines[0])[0])
    end_partition(cluster)
    assert list_fault_ids(cluster) == [], "the scheduled fault is in force"


@pytest.mark.needs("root", "nft")
@pytest.mark.open_bug("the scheduled fault is in force", is_intermittent=True)
def test_minority_id_ends_scheduled_fault_after_partition(start_cluster):
    """Both sides have the same id if the fault starts before the partition."""
    cluster = start_cluster(3, '[[faults]]\ntype = "refuse_write"\nat = "12s"', validator_count=6, has_namespaces=True)
    cluster.set_partition(cluster.machines[:1])
    wait_for_partition(cluster.machines[0])
    require_setup(wait_until(lambda: all(map(list_fault_ids, cluster.machines)), 60), "a side lacks the fault")
    minority_id = list_fault_ids(cluster.machines[0])[0]
    end_partition(cluster)
    Network.attach(cluster.directory).end_fault(minority_id)
    assert list_fault_ids(cluster) == [], "the scheduled fault is in force"


@pytest.mark.needs("root", "nft")
def test_sdk_fails_in_partial_partition(start_cluster):
    """The coordinator reaches only the first machine, and all other links work."""
    cluster = start_machines(start_cluster, "gateways = 3")
    network = Network.attach(cluster.directory)
    fault_id = network.start_fault("refuse_write")
    *_, coordinator = cluster.machines
    others = cluster.machines[1:-1]
    coordinator.host.drop_packets([machine.host for machine in others])
    for machine in others:
        machine.host.drop_packets([coordinator.host])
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
    with network.inject_fault("refuse_write", duration="60s"):
        assert cluster.write_records().status == 429, "the fault is not in force"


OPEN_LONG_STOP = pytest.mark.open_bug("a write preceded the change", is_intermittent=True)


@pytest.mark.parametrize(
    ("stop_s", "options"), [(2, {}), (2, {"duration": "60s"}), pytest.param(12, {}, marks=OPEN_LONG_STOP)]
)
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


@pytest.mark.parametrize("stop_s", [6, pytest.param(20, marks=pytest.mark.open_bug("the fault has expired"))])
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
    with network.inject_fault("refuse_write", duration="5s"):
        assert cluster.write_records().status == 429, "the fault ended before its block"
