"""No accepted fault loses a confirmed record or ends a network on one machine."""

import os
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.conditions import map_concurrently, require_setup, wait_until
from harness.processes import BINARY, read_stat_fields, run_process, send_signal, start_process
from harness.records import build_bet


def is_clear_refusal(response):
    return response.status in (409, 422) and bool(response.body["detail"])


def test_wipe_beside_hostile_ends_network(start_network):
    """Each network has f validators that sign votes outside their replica, and f more are wiped repeatedly."""
    behavior_lists = [["hide_block"]] * 3 + [["discard_parent"]] * 3 + [["equivocate", "flood_certificates"]] * 2

    def check_network(seed):
        network = start_network(f"seed = {seed}\nepoch_length = 8", validator_count=10, directory=f"network-{seed}")
        network.save_records()
        network.inject_fault("hostile", validators=[0, 1, 2], behaviors=behavior_lists[seed - 1], duration="1h")
        deadline, responses = time.monotonic() + 70, []
        while time.monotonic() < deadline:
            lost_validators = network.list_lost_validators()
            assert len(lost_validators) <= 3
            if not lost_validators:
                responses.append(network.request_fault("crash", disk="wipe", validators={"count": 3}, duration="50ms"))
            network.write_records(timeout_s=0.5)
        network.heal_faults()
        assert any(response.status == 200 or is_clear_refusal(response) for response in responses)
        assert network.wait_for_recovery(45), network.get_state()["pending"]
        assert network.write_records().status == 200

    map_concurrently(check_network, range(1, len(behavior_lists) + 1))


def test_failed_repair_beside_withheld_data(start_network):
    """Of the validators with shards, 0 to 2 withhold them and 7 to 9 are down, so no repair can succeed."""
    network, expected = start_network(validator_count=13), [os.urandom(20_000).hex()]
    network.inject_fault("hostile", validators=[0, 1, 2], behaviors=["withhold_data"])
    fault_ids = [network.inject_fault("crash", validators=[3, 4, 5, 6])]
    network.save_records([build_bet(expected[0])], "first")
    time.sleep(3)
    network.inject_fault("crash", validators=[7, 8, 9])
    fault_ids.append(network.inject_fault("gateway_crash", disk="wipe"))
    for validators in [10], [11], [12], [0, 1, 2, 7]:
        if not wait_until(lambda: not network.list_lost_validators(), 40):
            break
        if is_clear_refusal(response := network.request_fault("crash", validators=validators, disk="wipe")):
            break
        fault_ids.append(response.require_body()["id"])
        while fault_ids:
            network.end_fault(fault_ids.pop())
    network.heal_faults().require_body()

    assert wait_until(lambda: network.read_values() == expected, 40), network.read_values()
    network.assert_command("audit")


class RepairDelay:
    """Keeps a `delay` on one validator, except during the backoff after each failed repair that its log reports."""

    def __init__(self, network, index):
        self.network, self.index = network, index
        self.fault_id, self.failure_count, self.resume_time = None, 0, 0
        self.update_fault()

    def update_fault(self):
        log_text = (self.network.directory / f"logs/validator-{self.index}.log").read_text()
        failure_count = log_text.count("cannot repair shards yet")
        if failure_count > max(1, self.failure_count) and self.fault_id:
            self.resume_time = time.monotonic() + min(2 ** (failure_count - 1), 16) - 1
            self.network.end_fault(self.fault_id)
            self.fault_id, self.failure_count = None, failure_count
        if not self.fault_id and time.monotonic() >= self.resume_time:
            self.fault_id = self.network.inject_fault("delay", validators=[self.index], delay="12s")


def test_failed_repair_counts_as_recovered(start_network):
    network, delays = start_network("seed = 1\nepoch_length = 4", validator_count=10), []
    network.wait_for_height(network.save_values(range(10))[-1]["height"], "validators", range(10))
    network.inject_fault("gateway_crash", disk="wipe")

    def has_recovered():
        for delay in delays:
            delay.update_fault()
        return not network.list_lost_validators()

    for group, timeout_s in ([0, 1, 2], 45), ([3, 4, 5], 110), ([6, 7, 8], 0):
        delays += [RepairDelay(network, index) for index in group if timeout_s]
        response = network.request_fault("crash", disk="wipe", validators=group, duration="50ms")
        if response.status != 200 or not wait_until(has_recovered, timeout_s):
            break
        state = network.get_state()
        counts = [state["validators"][index]["report"]["counters"].get("heights_repaired", 0) for index in group]
        assert state["lost_validators"] or any(counts), f"validators {group} left lost_validators without a repair"
    network.heal_faults()
    network.wait_for_recovery(45)
    assert network.read_values() == list(range(10))


def test_launch_wipe_ignores_deleted_directory(start_network):
    fault = 'type = "crash"\nvalidators = [0]\ndisk = "wipe"\nduration = "1s"\nevery = "1m"'
    network = start_network(f"seed = 1\n[[faults]]\n{fault}")
    network.save_values(["confirmed"])
    require_setup(wait_until(lambda: not network.list_lost_validators(), 30), "validator 0 did not recover")
    network.stop_nodes()
    shutil.rmtree(network.directory / "validators/1")

    network.assert_launch()
    assert network.read_values() == ["confirmed"]
    assert wait_until(lambda: [0] in [fault["targets"] for fault in network.list_started_faults()], 90, 0.5)


def test_up_cannot_resume_after_wipe_beside_hostile(start_network):
    network = start_network(
        'seed = 1\nfaults = [{ type = "hostile", validators = [0], behaviors = ["silent"], duration = "1h" }]'
    )
    network.save_values(["confirmed"])
    network.inject_fault("crash", validators=[1], disk="wipe", duration="100ms")
    time.sleep(3)
    network.stop_nodes()

    with ThreadPoolExecutor(1) as executor:
        launch = executor.submit(network.assert_launch)
        if not wait_until(launch.done, 20):
            network.run_command("heal")
    launch.result()
    network.heal_faults()
    assert wait_until(lambda: network.read_values() == ["confirmed"], 40), network.read_values()


def test_resume_after_wipe_stalls_beside_delay(start_network):
    network = start_network('seed = 1\nfaults = [{ type = "delay", delay = "20s", validators = [0] }]')
    network.retry_write([build_bet("confirmed")]).require_body()
    network.inject_fault("crash", disk="wipe", validators=[1])
    network.stop_nodes()

    network.assert_launch()
    assert network.read_values() == ["confirmed"]
    assert wait_until(lambda: network.get_state()["faults"], 60)
    assert not network.list_lost_validators()


def test_resume_never_restarts_suspended_hostility(start_network):
    network = start_network("""faults = [
        { type = "hostile", validators = [1], behaviors = ["censor"] },
        { type = "crash", disk = "wipe", validators = [3], at = "0s", duration = "4s", every = "5s" },
    ]""")
    require_setup(wait_until(network.list_lost_validators, 30), "the wipe did not start")
    network.stop_nodes()
    network.start_nodes()

    assert wait_until(lambda: network.get_state()["validators"][1]["behaviors"], 45)


def test_stall_leader_blocks_launch(create_network):
    """Validator 0 votes, but its turn ends only with a timeout of the crashed validator."""

    def check_launch(seed):
        network = create_network(f"network-{seed}")
        network.assert_launch(
            *network.write_scenario(f"""validators = 4
                seed = {seed}
                faults = [
                    {{ type = "hostile", validators = [0], behaviors = ["stall_leader"] }},
                    {{ type = "crash", validators = [1] }},
                ]""")
        )
        assert [fault["targets"] for fault in network.get_state()["faults"]] == [[0], [1]]
        return len(network.list_started_faults()) > 2

    require_setup(any(map_concurrently(check_launch, range(1, 5))), "validator 0 led in no launch")


def test_withheld_shards_block_resume(start_network):
    """Validators 4 and 5 miss the batch, and the launch's faults affect four of the other five."""
    network = start_network(
        """seed = 1
        data_shards = 3
        faults = [
            { type = "hostile", validators = [0, 1], behaviors = ["withhold_data"] },
            { type = "crash", validators = [2, 3] },
        ]""",
        validator_count=7,
    )
    network.heal_faults().require_body()
    network.require_command("status", "--wait", "60s")
    network.inject_fault("crash", validators=[4, 5])
    network.save_values(["confirmed"])
    network.stop_nodes()
    shutil.rmtree(network.directory / "gateways/0")

    network.assert_launch()
    assert network.read_values() == ["confirmed"]
    assert len(network.get_state()["faults"]) == 2


@pytest.mark.parametrize("process_state", ["failed", "paused"])
def test_wipe_ignores_deleted_directory_of_failed_validator(network, process_state):
    network.save_values(["confirmed"])
    if process_state == "paused":
        network.inject_fault("pause", validators=[1])
    else:
        os.kill(network.get_pid("validators", 1), signal.SIGKILL)
    has_stopped = wait_until(lambda: network.get_state()["validators"][1]["process"] == process_state, 30)
    require_setup(has_stopped, f"validator 1 is not {process_state}")
    for path in (network.directory / "validators/1").iterdir():
        path.unlink()

    assert is_clear_refusal(network.request_fault("crash", disk="wipe", validators=[2]))
    network.heal_faults().require_body()
    assert wait_until(lambda: not network.list_lost_validators(), 60)
    assert network.read_values() == ["confirmed"]


def test_up_hangs_with_recovering_validator(start_network):
    network = start_network("epoch_length = 500")
    network.save_records()
    network.end_fault(network.inject_fault("crash", validators=[0], disk="wipe"))
    time.sleep(2)
    require_setup(network.list_lost_validators() == [0], "validator 0 is not recovering")
    network.stop_nodes()
    shutil.rmtree(network.directory / "validators/1")

    try:
        result = network.launch_nodes(timeout_s=30)
    except subprocess.TimeoutExpired:
        raise AssertionError("`up` did not report the loss within 30 s") from None
    assert result.returncode == 1
    assert "cannot recover" in result.stderr


def test_launch_without_quorum_is_not_refused(tmp_path):
    """Several behaviors of the even mix, such as `invalid_signatures`, give no valid vote."""

    def run_scenario(crash_count):
        path = tmp_path / "scenario.toml"
        path.write_text(f'seed = 1\nhostile = "max"\n[[faults]]\ntype = "crash"\nvalidators.count = {crash_count}')
        return run_process(BINARY, "run", "--scenario", path, "--", "true", timeout_s=200)

    assert run_scenario(1).returncode == 0
    assert "invalid scenario" in run_scenario(30).stderr


def test_heal_leaves_stopped_process(network):
    fault_id = network.inject_fault("delay", validators=[0], delay="10ms", duration="1s")
    send_signal([network.get_pid("validators")], signal.SIGSTOP)
    require_setup(wait_until(lambda: network.list_started_faults()[-1]["end_unix_ms"], 60), f"fault {fault_id} is on")

    network.assert_command("heal")
    assert wait_until(lambda: network.call_node("/v1/status", role="validators", timeout_s=5).status == 200, 20)


def test_status_wait_ignores_lagging_validator(start_network):
    network = start_network(validator_count=7)
    for _ in range(5):
        network.inject_fault("partition", validators=[3])
        receipts = network.save_values(range(100))
        time.sleep(4)
        network.require_command("heal")
        network.require_command("status", "--wait", "30s")

        status, body = network.call_node("/v1/status", role="validators", index=3)
        # An honest validator may lag by one epoch, which has 32 heights here.
        old_receipts = [receipt for receipt in receipts if receipt["height"] <= receipts[-1]["height"] - 64]
        assert status == 200, body
        assert body["record_count"] > old_receipts[-1]["first_position"]


def test_status_wait_ignores_lag_beside_other_partition(start_network):
    network = start_network(validator_count=7)
    network.inject_fault("partition", validators=[6])
    network.inject_fault("delay", validators="all", delay="1ms")
    for record_count in 40, 80, 120:
        fault_id = network.inject_fault("partition", validators=[5])
        network.save_values(range(40))
        network.end_fault(fault_id)
        network.assert_command("status", "--wait", "60s")
        assert network.call_node("/v1/status", role="validators", index=5).body["record_count"] == record_count


@pytest.mark.needs("root", "strace")
def test_status_wait_ignores_receipt_that_the_gateway_has_not_reported(tmp_path, network):
    """Each message from the gateway to its supervisor leaves 1 s late, and the messages to validator 3 take 100 ms."""
    pid = network.get_pid()
    command = ["strace", "-qq", "-o", tmp_path / "strace.log", "-p", pid, "-P", Path(f"/proc/{pid}/fd/0").readlink()]
    fault_id = network.inject_fault("partition", validators=[3])
    network.inject_fault("delay", validators=[0, 1, 2], delay="100ms")
    with start_process(*command, "-e", "inject=sendto,write:delay_enter=1s") as tracer:
        is_attached = wait_until(lambda: f"TracerPid:\t{tracer.pid}\n" in Path(f"/proc/{pid}/status").read_text(), 10)
        require_setup(is_attached, "strace did not attach")
        network.save_records()
        network.end_fault(fault_id)
        network.assert_command("status", "--wait", "60s")
        assert network.call_node("/v1/status", role="validators", index=3).body["record_count"] == 1


@pytest.mark.needs("root")
def test_pause_returns_before_stop(network):
    """A tracer holds the first SIGSTOP in the main thread, as a busy core does that does not schedule that thread."""
    pid, ptrace_seize = network.get_pid("validators"), 0x4206
    source = f"import ctypes; print(ctypes.CDLL(None).ptrace({ptrace_seize}, {pid}, 0, 0), flush=True); input()"
    with ThreadPoolExecutor() as executor, start_process(sys.executable, "-c", source) as tracer:
        require_setup(tracer.stdout.readline().strip() == "0", "cannot trace the validator")
        pause = executor.submit(network.request_fault, "pause", validators=[0])
        require_setup(wait_until(lambda: read_stat_fields(pid)[0] == "t", 10), "no signal arrived")
        assert not wait_until(pause.done, 1), "the pause returned before the stop"
    assert pause.result().status == 200
    assert {read_stat_fields(path.name)[0] for path in Path(f"/proc/{pid}/task").iterdir()} == {"T"}
