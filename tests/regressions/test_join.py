"""Machines join a network with one command, and end with it."""

import json
import shutil
import signal
import socket
import threading
import time
from types import SimpleNamespace
from urllib.parse import urlsplit

import pytest

from harness.app_run import AppRun
from harness.conditions import require_setup, wait_until
from harness.fleet import TOKEN_VARIABLE, Fleet, format_loopback_host, get_unpassed_verdicts, wait_for_exits
from harness.namespaces import BRIDGE_ADDRESSES
from harness.network import Network
from harness.processes import BINARY, has_live_thread, is_running, run_process, run_tool, send_signal
from harness.records import BET


def start_run(fleet, *options, machine_count=4):
    """Returns the command, its network and the machines' commands."""
    machines = fleet.join_machines(machine_count)
    run = fleet.start_launch("run", machine_count, "--validators", 8, *options)
    return run, run.read_network(), machines


def list_files(directory):
    return sorted(path.name for path in directory.iterdir() if path.name != ".gitignore")


def assert_failure(command, *texts):
    assert command.wait_for_exit() == 1
    assert all(text in command.read_errors().splitlines()[-1] for text in texts), command.read_errors()


def summarize_report(report):
    checks = [(check["name"], check["verdict"]) for check in report["checks"]]
    return report["verdict"], checks, [finding["name"] for finding in report["findings"]], sorted(report)


def test_run_has_the_report_of_one_machine(stack, tmp_path, fleet):
    scenario = 'seed = 5\nhostile = 1\n[[faults]]\ntype = "lose_response"\nmode = "504"\ncount = 1\n'

    def run_app(network):
        require_setup(network.write_records(key="first").status == 504, "the fault did not select the write")
        network.save_records([BET], "second")

    local_run = AppRun(stack, tmp_path, scenario, ["--fail-on-findings", "--report-dir", tmp_path / "local"])
    run_app(local_run)
    expected = local_run.finish_run()
    require_setup(expected["findings"], "the app has no finding on one machine")

    early_machines = fleet.join_machines(2)
    options = ["--scenario", tmp_path / "scenario.toml", "--fail-on-findings", "--report-dir", tmp_path / "spread"]
    run = fleet.start_launch("run", 4, *options)
    early_machines[1].wait_for_message("joined as")
    machines = [*early_machines, fleet.join_machine(3), fleet.join_machine(2)]
    network = run.read_network()
    run_app(network)
    pids = [pid for command in [run, *machines] for pid in command.list_pids()]
    assert summarize_report(run.finish_run()) == summarize_report(expected)
    assert run.process.returncode == local_run.process.returncode == 4
    assert list_files(tmp_path / "spread") == list_files(tmp_path / "local")
    assert [machine.wait_for_exit() for machine in machines] == [0] * 4
    assert not any(map(is_running, pids))
    assert not network.directory.exists()
    assert [list_files(fleet.get_machine_directory(index)) for index in range(4)] == [[]] * 4


def test_bench_on_machines_with_one_for_the_gateway(fleet):
    fleet.join_machines(5)
    bench = fleet.start_launch(
        "bench", 5, "--gateway-machines", 1, "--validators", 4, "--rate", 200, "--duration", "1s"
    )
    report = json.loads(bench.process.stdout.readline() or pytest.fail(bench.read_errors()))
    assert (bench.wait_for_exit(), report["machine_count"], report["violations"]) == (0, 5, [])


def test_nothing_outlives_a_killed_run(fleet):
    run, _, machines = start_run(fleet)
    pids = [pid for command in [run, *machines] for pid in command.list_pids()]
    run.process.kill()
    assert wait_for_exits(pids, 20)
    assert [machine.wait_for_exit() for machine in machines] == [0] * 4
    assert [list_files(fleet.get_machine_directory(index)) for index in range(4)] == [[]] * 4


def test_machines_of_a_killed_rendezvous_stop_and_keep_their_data(fleet):
    machines = fleet.join_machines(4, "--orphan-timeout", "2s")
    run = fleet.start_launch("run", 4, "--validators", 8)
    run.read_network()
    pids = [pid for command in [run, *machines] for pid in command.list_pids()]
    run.kill_processes()
    assert wait_for_exits(pids, 20)
    for machine in machines:
        assert_failure(machine, "has been unreachable for 2s")
    assert len(list(fleet.directory.glob("machine*/validators/*/chain.log"))) == 8

    machines = fleet.join_machines(4)
    run = fleet.start_launch("run", 4, "--validators", 4)
    assert run.read_network().read_values() == []
    run.finish_run()
    assert [machine.wait_for_exit() for machine in machines] == [0] * 4
    assert [list_files(fleet.get_machine_directory(index)) for index in range(4)] == [[]] * 4


def test_signal_to_all_processes_of_a_run_leaves_a_report(fleet):
    run, network, machines = start_run(fleet)
    network.save_values([0])
    send_signal(run.list_pids(), signal.SIGTERM)
    report = json.loads(run.process.stdout.readline())
    assert run.wait_for_exit() == 128 + signal.SIGTERM
    assert "supervisor" not in [check["name"] for check in report["checks"]], report["checks"]
    assert [machine.wait_for_exit() for machine in machines] == [0] * 4
    assert not network.directory.exists()


def test_restarted_machine_rejoins_and_empty_one_is_a_replacement(fleet):
    run, network, machines = start_run(fleet)
    network.save_values([0])
    for index, is_empty in [(0, False), (1, True), (0, True)]:
        directory = fleet.get_machine_directory(index)
        incarnation = json.loads((directory / "history.json").read_text())["incarnation"]
        machines[index].kill_processes()
        if is_empty:
            shutil.rmtree(directory)
        machines[index] = fleet.join_machine(index)
        machines[index].wait_for_message("has started")
        assert network.retry_write().status == 200
        network.assert_command("status", "--wait", "60s")
        history = json.loads((directory / "history.json").read_text())
        assert (history["is_replacement"], history["incarnation"] != incarnation) == (is_empty, is_empty)
    assert network.read_values() == [0, *[BET["data"]] * 3]
    # The gateway's machine has lost its part of the trace. A restarted controller lacks the timeline.
    expected = {"requests": "inconclusive"} | network.get_timeline_verdicts([0, 1])
    assert get_unpassed_verdicts(run.finish_run()) == expected


def test_detached_network_stops_resumes_and_is_restored_from_a_snapshot(stack, tmp_path, fleet):
    directory, snapshot_path = tmp_path / "network", tmp_path / "saved.snapshot"
    stack.callback(Network(directory).stop_nodes)
    for launch_index in range(2):
        machines = fleet.join_machines(4)
        launch = fleet.start_launch("up", 4, "--detach", "--validators", 4, "--data-dir", directory)
        network = launch.read_network()
        assert launch.wait_for_exit() == 0
        network.save_values([launch_index])
        network.assert_command("snapshot", snapshot_path)
        # The first from the directory of the command, the second from that of a machine.
        [network, Network(fleet.get_machine_directory(2))][launch_index].assert_command("down")
        assert [machine.wait_for_exit() for machine in machines] == [0] * 4
        assert wait_for_exits([network.descriptor["supervisor_pid"]])

    assert_failure(fleet.start_launch("up", 3, "--data-dir", directory), "--machines is 3", "has 4")
    assert "resume it with --machines" in network.launch_nodes().stderr
    run = fleet.start_launch("run", 3, "--from", snapshot_path)
    assert_failure(fleet.join_machine(0), "holds the data of another network")
    assert (fleet.get_machine_directory(0) / "validators/0").exists()
    for index in range(3):
        fleet.join_machine(index, directory_index=10 + index)
    restored = run.read_network()
    restored.save_values([2])
    assert restored.read_values() == [0, 1, 2]
    assert run.finish_run()["verdict"] == "passed"


@pytest.mark.parametrize("keeps_copies", [False, True])
def test_join_keeps_the_logs_of_a_machine_without_its_history(stack, tmp_path, fleet, keeps_copies):
    directory, machine_directory = tmp_path / "network", fleet.get_machine_directory(0)
    stack.callback(Network(directory).stop_nodes)
    machines = fleet.join_machines(2)
    network = fleet.start_launch("up", 2, "--detach", "--validators", 4, "--data-dir", directory).read_network()
    network.save_values([0])
    network.assert_command("down")
    require_setup([machine.wait_for_exit() for machine in machines] == [0, 0], "a machine has failed")
    if not keeps_copies:
        shutil.rmtree(machine_directory / "file-copies")
    (machine_directory / "history.json").unlink()
    logs = {path: path.read_bytes() for path in machine_directory.glob("validators/*/chain.log")}
    require_setup(logs, "the machine has no validator")

    fleet.start_launch("run", 2, "--validators", 4)
    machine, _ = fleet.join_machine(0), fleet.join_machine(1, directory_index=11)
    wait_until(lambda: machine.process.poll() is not None or "has started" in machine.read_errors(), 60)
    assert {path: path.read_bytes() for path in logs if path.exists()} == logs
    assert_failure(machine, "holds the data of another network")


def test_join_keeps_a_network_beside_the_join_file_of_an_earlier_one(stack, fleet):
    run, _, machines = start_run(fleet, machine_count=2)
    directory = fleet.get_machine_directory(0)
    join_text = (directory / "join.json").read_text()
    run.finish_run()
    require_setup([machine.wait_for_exit() for machine in machines] == [0, 0], "a machine has failed")
    # As after a kill just before the last step of the removal.
    (directory / "join.json").write_text(join_text)
    network = Network(directory)
    stack.callback(network.stop_nodes)
    network.start_nodes("--validators", 4)
    network.save_values([0])
    network.assert_command("down")

    fleet.start_launch("run", 2, "--validators", 4)
    machine, _ = fleet.join_machines(2)
    wait_until(lambda: machine.process.poll() is not None or "has started" in machine.read_errors(), 60)
    assert machine.process.poll() == 1, machine.read_errors()
    assert_failure(machine, "a new network would replace it")
    network.assert_launch()
    assert network.read_values() == [0]


def test_wrong_token_and_missing_machine_are_named(tmp_path, fleet):
    launch = fleet.start_launch("up", 3, "--validators", 4, "--join-timeout", "5s", "--data-dir", tmp_path / "network")
    machine = fleet.join_machine(0)
    assert_failure(fleet.join_machine(1, environment={TOKEN_VARIABLE: "fedcba9876543210"}), f"{TOKEN_VARIABLE} differs")
    assert_failure(fleet.join_machine(2, environment={TOKEN_VARIABLE: ""}), f"set {TOKEN_VARIABLE}")
    assert_failure(launch, f"only 1 of 3 machines ({format_loopback_host(0)})", f"{TOKEN_VARIABLE} differs")
    assert_failure(machine, "only 1 of 3 machines")
    assert list_files(tmp_path / "network") == []
    assert_failure(fleet.start_launch("run", 5, "--validators", 4), "5 machines for 4 validators")
    assert run_process(BINARY, "up", "--machines", 2, cwd=tmp_path).returncode == 2


def test_surplus_machines_are_refused_and_disturb_nothing(tmp_path, fleet):
    run, network, machines = start_run(fleet, machine_count=2)
    duplicate = fleet.join_machine(1, directory_index=5)
    assert_failure(fleet.join_machine(2), "has its 2 machines")
    assert_failure(fleet.join_machine(3, directory_index=0), "in use by another `wildgate join`")
    (fleet.get_machine_directory(4) / "validators").mkdir(parents=True)
    assert_failure(fleet.join_machine(4), "a new network would replace it")
    assert_failure(duplicate, f"another machine has joined with --host {format_loopback_host(1)}")
    assert [machine.process.poll() for machine in machines] == [None] * 2
    network.save_values([0])
    assert run.finish_run()["verdict"] == "passed"


def test_networks_share_the_same_machines(stack, tmp_path):
    fleets = [Fleet(stack, tmp_path, index) for index in range(5)]
    runs = [fleet.start_launch("run", 2, "--validators", 4) for fleet in fleets]
    for fleet in fleets:
        fleet.join_machines(2)
    networks = [run.read_network() for run in runs]
    for index, network in enumerate(networks):
        network.save_values([index])
    assert [network.read_values() for network in networks] == [[index] for index in range(5)]
    assert [run.finish_run()["verdict"] for run in runs] == ["passed"] * 5


def test_secrets_travel_encrypted_and_only_to_their_machine(stack, fleet):
    """The machines connect through a proxy of this test, which records both directions."""
    run, recordings = fleet.start_launch("run", 3, "--validators", 4), []
    run.wait_for_message("waiting for 3 machines")
    host, port = fleet.rendezvous.split(":")
    proxy = stack.enter_context(socket.create_server((host, 0)))
    fleet.rendezvous = f"{host}:{proxy.getsockname()[1]}"

    def copy_bytes(source, target, recording):
        while data := source.recv(1 << 16):
            recording += data
            target.sendall(data)
        target.shutdown(socket.SHUT_WR)

    fleet.join_machines(3)
    for _ in range(3):
        sockets = [stack.enter_context(end) for end in (proxy.accept()[0], socket.create_connection((host, port)))]
        for ends in sockets, sockets[::-1]:
            recordings.append(bytearray())
            threading.Thread(target=copy_bytes, args=(*ends, recordings[-1]), daemon=True).start()
    network = run.read_network()
    traffic = b"".join(recordings)
    require_setup(len(traffic) > 3000, f"only {len(traffic)} bytes were recorded")
    secrets = [network.descriptor["control_token"]]
    for index in range(3):
        paths = list((fleet.get_machine_directory(index) / "keys").glob("validator-*"))
        assert {path.stem for path in paths} == {f"validator-{number}" for number in range(index, 4, 3)}
        secrets += [key for path in paths for key in json.loads(path.read_text())["keys"].values()]
    assert not [secret for secret in secrets if secret.encode() in traffic or bytes.fromhex(secret) in traffic]
    network.save_values([0])
    run.finish_run()


def test_failed_supervisor_ends_its_join(fleet):
    run, network, machines = start_run(fleet)
    pids = machines[3].list_pids()
    send_signal(
        [json.loads((fleet.get_machine_directory(3) / "network.json").read_text())["supervisor_pid"]], signal.SIGKILL
    )
    assert_failure(machines[3], "the supervisor exited")
    # The nodes are orphans, so `join` can wait only for their lock, which the kernel frees during their exit.
    assert not any(map(has_live_thread, pids))
    assert wait_for_exits(pids)
    fleet.join_machine(3).wait_for_message("has started")
    network.save_values([0])
    network.assert_command("status", "--wait", "60s")
    expected = network.get_timeline_verdicts([3])
    report = run.finish_run()
    assert (report["verdict"], get_unpassed_verdicts(report)) == ("inconclusive" if expected else "passed", expected)


@pytest.mark.needs("root")
def test_machines_avoid_the_ephemeral_ports(stack, tmp_path):
    fleet = Fleet.create_with_namespaces(stack, tmp_path, 4)
    for host in fleet.hosts:
        run_tool(*host.prefix, "sh", "-c", "echo 10500 32767 >/proc/sys/net/ipv4/ip_local_port_range")
    _, network, _ = start_run(fleet)
    ports = [urlsplit(validator["url"]).port for validator in network.descriptor["validators"]]
    assert max(ports) < 10_500, ports


@pytest.mark.needs("root", "nft")
def test_machine_survives_a_partition_from_the_rendezvous_until_its_timeout(stack, tmp_path):
    fleet = Fleet.create_with_namespaces(stack, tmp_path, 4)
    machines = [*fleet.join_machines(3), fleet.join_machine(3, "--orphan-timeout", "2s")]
    run = fleet.start_launch("run", 4, "--validators", 4)
    network = run.read_network()
    pids = [machine.list_pids() for machine in machines]
    runner = SimpleNamespace(address=BRIDGE_ADDRESSES[0])
    for host in fleet.hosts[2:]:
        host.drop_packets([runner])
    assert_failure(machines[3], "has been unreachable for 2s")
    assert not any(map(is_running, pids[3]))
    assert (fleet.get_machine_directory(3) / "validators/3").exists()
    fleet.hosts[2].drop_packets([])
    assert wait_until(lambda: machines[2].read_errors().count("joined as") == 2, 30)
    assert machines[2].list_pids() == pids[2]
    assert network.retry_write().status == 200
    run.process.kill()
    assert wait_for_exits(pids[2])


@pytest.mark.needs("root")
def test_controller_collects_the_trace_on_open_connections(stack, tmp_path):
    fleet = Fleet.create_with_namespaces(stack, tmp_path, 4)
    _, network, _ = start_run(fleet)
    network.save_values([0])

    def count_accepted_connections():
        tables = [run_tool(*host.prefix, "grep", "^Tcp:", "/proc/net/snmp").splitlines() for host in fleet.hosts]
        return sum(int(values.split()[names.split().index("PassiveOpens")]) for names, values in tables)

    first_count = count_accepted_connections()
    time.sleep(5)
    # The trace has been collected at least four times. A link opens a second connection for concurrent requests.
    assert count_accepted_connections() - first_count <= 2 * len(fleet.hosts)


def test_first_launch_needs_no_status_queries(fleet):
    """Each validator would query a quorum, which is quadratic in the validators."""
    _, network, _ = start_run(fleet)
    network.save_values([0])

    def list_counters():
        counters = [node["report"]["counters"] for node in network.get_state()["validators"]]
        return all(any(name.startswith("messages_sent.") for name in entry) for entry in counters) and counters

    counters = require_setup(wait_until(list_counters, 30), "a validator has reported no traffic")
    assert [entry.get("messages_sent.status_request", 0) for entry in counters] == [0] * 8


def test_report_has_the_log_of_a_node_that_failed_on_a_machine(tmp_path, fleet):
    run, network, _ = start_run(fleet, "--report-dir", tmp_path / "report")
    network.save_values([0])
    expected_log = (fleet.get_machine_directory(1) / "logs/validator-5.log").read_text()
    require_setup(expected_log, "the validator has logged nothing")
    send_signal([network.get_state()["validators"][5]["pid"]], signal.SIGKILL)
    require_setup(wait_until(lambda: network.get_state()["validators"][5]["failure"], 30), "no failure is reported")
    [check] = [check for check in run.finish_run()["checks"] if check["verdict"] != "passed"]
    assert check["detail"].endswith("; see node-logs/validator-5.log beside the report")
    assert "machine1" not in check["detail"]
    assert (tmp_path / "report/node-logs/validator-5.log").read_text().startswith(expected_log)
