"""The rounds and flags of draws after machines restart, are restored or return, and in a repeated run."""

import json
import shlex
import shutil
import signal

import pytest

from harness.cluster import Machine
from harness.conditions import require_setup, wait_until
from harness.draws import assert_timely_draw, wait_for_public_round
from harness.namespaces import Host, run_ip_commands
from harness.processes import BINARY, require_success, run_process, send_signal
from harness.records import build_draw


def find_machine(cluster, role, index=0):
    return next(machine for machine in cluster.machines if f"//{machine.name}:" in cluster.get_url(role, index))


def launch_machines(cluster):
    cluster.start_machines(cluster.machines)
    cluster.wait_for_ready()


def stop_machines(cluster):
    cluster.require_command("down")
    for machine in cluster.machines:
        machine.launcher.communicate(timeout=60)
        machine.launcher = None


def save_timely_draw(cluster, draw_id):
    draw = cluster.get_draw(cluster.save_draw(draw_id), 30)
    assert (draw["status"], draw["late"]) == ("ready", False)
    return draw


def test_restore_with_a_replaced_gateway_machine_repeats_no_round(tmp_path, start_cluster):
    cluster = start_cluster(4, 'beacon_mode = "on_demand"', validator_count=4)
    save_timely_draw(cluster, "first")
    stop_machines(cluster)
    for machine in cluster.machines:
        shutil.copytree(machine.directory, tmp_path / "backup" / machine.name)
    launch_machines(cluster)
    published_round = save_timely_draw(cluster, "hand")["round"]
    stop_machines(cluster)
    for machine in cluster.machines:
        shutil.rmtree(machine.directory)
        shutil.copytree(tmp_path / "backup" / machine.name, machine.directory)
    cluster.install_fresh_copy(find_machine(cluster, "gateways"))
    launch_machines(cluster)

    assert save_timely_draw(cluster, "hand")["round"] > published_round


def test_replacement_in_a_running_network_skips_no_round(start_cluster):
    cluster = start_cluster(4, 'beacon_mode = "on_demand"', validator_count=4)
    first_round, machine = save_timely_draw(cluster, "first")["round"], find_machine(cluster, "gateways")
    machine.kill_processes()
    cluster.install_fresh_copy(machine)
    cluster.start_machines([machine])
    cluster.wait_for_gateway()

    assert save_timely_draw(cluster, "second")["round"] == first_round + 1


def test_two_operators_resolve_draws_after_a_launch_without_a_majority(start_cluster):
    cluster = start_cluster(4, 'beacon_period = "1s"', validator_count=4)
    save_timely_draw(cluster, "first")
    restarted_machine, lost_machine = find_machine(cluster, "operators", 0), find_machine(cluster, "operators", 2)
    for machine in cluster.machines:
        machine.kill_processes()
    cluster.start_machines([restarted_machine])
    restarted_machine.kill_processes()
    cluster.start_machines([machine for machine in cluster.machines if machine is not lost_machine])
    cluster.wait_for_gateway()

    assert cluster.get_draw(cluster.save_draw("second"), 30)["status"] == "ready"


@pytest.fixture
def restore_cluster(tmp_path, start_network, create_cluster):
    def restore_cluster(scenario, role, index):
        """Starts all machines but that of one node, and returns the cluster and that machine."""
        original, path = start_network(scenario, directory="original"), tmp_path / "original.snapshot"
        save_timely_draw(original, "first")
        original.require_command("snapshot", path)
        require_success(original.stop_nodes())
        cluster = create_cluster(4, False)
        cluster.init_network(f"validators = 4\n{scenario}", "--from", path)
        absent_machine = find_machine(cluster, role, index)
        cluster.start_machines([machine for machine in cluster.machines if machine is not absent_machine])
        cluster.wait_for_gateway()
        return cluster, absent_machine

    return restore_cluster


def test_gateway_that_starts_late_in_a_copy_closes_no_round(restore_cluster):
    cluster, absent_machine = restore_cluster('beacon_mode = "on_demand"\ngateways = 2', "gateways", 1)
    first_round = save_timely_draw(cluster, "before")["round"]
    cluster.start_machines([absent_machine])
    require_setup(wait_until(lambda: cluster.call_node("/readyz", index=1).status == 200, 60), "gateway 1 is not ready")

    assert save_timely_draw(cluster, "after")["round"] == first_round + 1


def test_timely_draw_in_a_copy_that_lacks_one_operator(restore_cluster):
    cluster, _ = restore_cluster('beacon_period = "1s"', "operators", 2)
    receipt = cluster.save_records([build_draw("timely", cluster.get_status()["next_draw_round"] + 5)])

    assert_timely_draw(cluster, receipt)


def convert_to_release_0_5_0(machine):
    """Removes the tenures, checksums and fencing tokens, which that release did not store."""
    path = machine.directory / "history.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"launch_id": None, "previous_launch_id": None}))
    for path in machine.directory.glob("operators/*/signed-rounds.jsonl"):
        header, *entries = map(json.loads, path.read_text().splitlines())
        header = {name: header[name] for name in ["network_id", "boot_id", "boot_time_us"]} | {"format_version": 1}
        lines = [json.dumps(line) + "\n" for line in [header, *entries] if "fencing_tokens" not in line]
        path.write_text("".join(lines))


def test_upgraded_network_resolves_a_timely_draw_with_two_operators(start_cluster):
    cluster = start_cluster(4, 'beacon_period = "1s"', validator_count=4)
    save_timely_draw(cluster, "first")
    absent_machine = find_machine(cluster, "operators", 2)
    stop_machines(cluster)
    for machine in cluster.machines:
        convert_to_release_0_5_0(machine)
    cluster.start_machines([machine for machine in cluster.machines if machine is not absent_machine])
    cluster.wait_for_gateway()
    receipt = cluster.save_records([build_draw("timely", cluster.get_status()["next_draw_round"] + 5)])

    assert_timely_draw(cluster, receipt)


def test_draw_that_waits_for_the_copy_of_the_third_operator_stays_timely(start_cluster):
    cluster = start_cluster(4, 'beacon_period = "1s"', validator_count=4)
    save_timely_draw(cluster, "first")
    absent_machine = find_machine(cluster, "operators", 2)
    other_machines = [machine for machine in cluster.machines if machine is not absent_machine]
    stop_machines(cluster)
    for machine in other_machines:
        shutil.rmtree(machine.directory / "operators", ignore_errors=True)
    cluster.start_machines(other_machines)
    cluster.wait_for_gateway()
    round_number = cluster.get_status()["next_draw_round"] + 5
    receipt = cluster.save_records([build_draw("timely", round_number)])
    for index in range(2):
        wait_for_public_round(cluster, round_number, index)
    assert cluster.get_draw(receipt["first_position"])["status"] == "pending"
    cluster.start_machines([absent_machine])

    assert_timely_draw(cluster, receipt)


def test_repeat_command_repeats_the_draws_of_a_copy(tmp_path, start_network):
    network = start_network('beacon_mode = "on_demand"')
    network.require_command("snapshot", tmp_path / "original.snapshot")
    require_success(network.stop_nodes())
    script = f"{shlex.quote(str(BINARY))} draw --min 1 --max 1000000 --count 2 --id roll; exit 7"
    command = [BINARY, "run", "--from", tmp_path / "original.snapshot", "--", "sh", "-c", script]
    failed_run, other_run = run_process(*command), run_process(*command)
    require_setup(failed_run.returncode == 7 and "round" in failed_run.stdout, failed_run.stderr)
    repeat_command = failed_run.stderr.partition("repeat it with: ")[2].splitlines()[0]

    assert run_process(BINARY, *shlex.split(repeat_command)[1:]).stdout == failed_run.stdout
    assert other_run.stdout != failed_run.stdout


def save_due_draw(cluster):
    """Once this draw is ready, the flags of all earlier draws are final."""
    return cluster.retry_write([build_draw("due", 1)], query="?allow_late=true").require_body()["first_position"]


def switch_hosts(cluster, old_host, new_host):
    run_ip_commands([f"link set {old_host.port_name} down", f"link set {new_host.port_name} up"])
    for prefix in [(), *(machine.host.prefix for machine in cluster.machines)]:
        run_ip_commands(["neighbor flush all"], prefix)


@pytest.mark.needs("root")
def test_operator_that_resumes_after_its_replacement_does_not_clear_the_flag(tmp_path, stack, start_cluster):
    cluster = start_cluster(4, 'beacon_period = "1h"', validator_count=4, has_namespaces=True)
    cluster.wait_for_draw(save_due_draw(cluster), 30, "ready")
    original, operators = find_machine(cluster, "operators"), cluster.get_state()["operators"]
    original.signal_processes(signal.SIGSTOP)
    replacement = Machine(tmp_path / "replacement", original.name, Host(stack, len(cluster.machines)))
    stack.callback(replacement.kill_processes)
    run_ip_commands(["address flush dev eth0", f"address add {original.name}/24 dev eth0"], replacement.host.prefix)
    switch_hosts(cluster, original.host, replacement.host)
    cluster.install_fresh_copy(replacement)
    cluster.start_machines([replacement])
    cluster.wait_for_ready()
    fault_id = cluster.inject_fault("beacon_drift", operators=[0, 1], offset="-10h")
    wait_for_public_round(cluster, 9)
    cluster.end_fault(fault_id)
    replacement.kill_processes()
    switch_hosts(cluster, replacement.host, original.host)
    # The original's supervisor and the other signer stay paused, so that the result depends on no race.
    send_signal([operators[1]["pid"]], signal.SIGSTOP)
    send_signal([operators[0]["pid"]], signal.SIGCONT)
    position = cluster.retry_write([build_draw("known", 9)]).require_body()["first_position"]
    later_position = save_due_draw(cluster)
    # Two operators answer within this time, and must not decide the flag.
    cluster.get_draw(later_position, 5)
    send_signal([operators[1]["pid"]], signal.SIGCONT)
    original.signal_processes(signal.SIGCONT)
    cluster.wait_for_draw(later_position, 30, "ready")

    assert cluster.get_draw(position)["late"], "a draw on a known value is not late"
