"""Requests and commands that wait or fail beside a fault that should not affect them."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.conditions import require_setup, wait_until
from harness.fleet import TOKEN_VARIABLE, Fleet, wait_for_exits
from harness.injection import inject_into_calls
from harness.processes import is_stopped, kill_at_exit, send_signal
from harness.records import BET

DEFAULT_ORPHAN_TIMEOUT_S = 60


def test_counted_fault_delays_other_writes(start_cluster):
    """The pause stands for a controller whose commits are slow, as on hundreds of machines."""
    cluster = start_cluster(4, "gateways = 2", validator_count=4)
    cluster.retry_write().require_body()
    cluster.inject_fault("refuse_write", key="selected", count=200)
    with ThreadPoolExecutor() as executor, cluster.pause_supervisors():
        cluster.save_records()
        selected_write = executor.submit(cluster.write_records, [BET | {"key": "selected"}])
        statuses = []
        while not selected_write.done() and 0 not in statuses:
            statuses.append(cluster.write_records(timeout_s=3).status)
    assert set(statuses) <= {200}, "an unselected write waits for the controller"


def test_gateway_machine_reboot_resets_fault_count(stack, tmp_path):
    fleet = Fleet(stack, tmp_path)
    joins = fleet.join_machines(4)
    network = fleet.start_launch("up", 4, "--validators", 8, "--data-dir", tmp_path / "net").read_network()
    network.inject_fault("drop_request", key="selected", count=4)

    def count_dropped_writes(write_count):
        return sum(network.write_records([BET | {"key": "selected"}]).status == 0 for _ in range(write_count))

    require_setup(count_dropped_writes(3) == 3, "a write was not dropped")
    require_setup(wait_until(lambda: network.list_started_faults()[0]["request_count"] == 3, 60), "no count arrived")
    joins[0].kill_processes()
    fleet.join_machine(0)
    network.retry_write(timeout_s=120).require_body()
    assert count_dropped_writes(5) <= 1, "the fault exceeds its count"


def test_stopped_node_blocks_heal(stack, network):
    """The faults exceed the buffer of the gateway's control socket."""
    for index in range(300):
        network.inject_fault("lose_response", key=f"{index:04}" + "k" * 1_000)
    stack.enter_context(kill_at_exit(network.get_pid()))
    send_signal([network.get_pid()], signal.SIGSTOP)
    network.request_fault("refuse_write", key="other")
    network.heal_faults()
    assert not is_stopped(network.get_pid()), "the gateway stays stopped"


@pytest.mark.needs("root", "strace")
@pytest.mark.open_bug("the draw is pending")
def test_failed_disks_of_two_operators_stop_the_beacon(stack, start_network):
    network = start_network('beacon_period = "1s"')
    for index in range(2):
        stack.enter_context(inject_into_calls(network.get_pid("operators", index), "fsync,fdatasync", "error=EIO"))
    # An operator may have stored its next rounds already.
    time.sleep(3)
    assert network.get_draw(network.save_draw("draw"), wait_s=10)["status"] == "ready", "the draw is pending"


def test_wipe_beside_hostile_validator_stops_writes(start_network):
    network = start_network()
    network.inject_fault("hostile", validators=[3], behaviors=["silent"])
    network.retry_write().require_body()
    if (response := network.request_fault("crash", validators=[0], disk="wipe")).status != 422:
        network.end_fault(response.require_body()["id"])
    assert network.retry_write(timeout_s=15).status == 200, "the accepted wipe stops writes"


def test_lost_rendezvous_stops_a_lasting_network(stack, tmp_path):
    fleet = Fleet(stack, tmp_path)
    joins = fleet.join_machines(2)
    launch = fleet.start_launch("up", 2, "--validators", 4, "--data-dir", tmp_path / "net")
    network = launch.read_network()
    launch.kill_processes()
    has_stopped = wait_for_exits([joins[0].process.pid], 2 * DEFAULT_ORPHAN_TIMEOUT_S)
    assert not has_stopped, "the machines stop without their rendezvous"
    network.save_values([0])
    network.assert_command("down")
    assert [join.wait_for_exit() for join in joins] == [0, 0]


def test_lasting_network_ignores_another_rendezvous_at_its_address(stack, tmp_path):
    fleet = Fleet(stack, tmp_path)
    joins = fleet.join_machines(2)
    launch = fleet.start_launch("up", 2, "--validators", 4, "--data-dir", tmp_path / "net")
    network = launch.read_network()
    launch.kill_processes()
    fleet.environment = {TOKEN_VARIABLE: "another-join-token"}
    other_launch = fleet.start_launch("run", 2, "--validators", 4, "--join-timeout", "10s")
    require_setup(other_launch.wait_for_exit() == 1, other_launch.read_errors())
    assert [join.process.poll() for join in joins] == [None, None], joins[0].read_errors()
    network.save_values([0])
    network.assert_command("down")
    assert [join.wait_for_exit() for join in joins] == [0, 0]
