"""A wiped validator recovers only while a quorum of others votes."""

from harness.conditions import wait_until

SILENT_FAULT = 'type = "hostile", validators = [3], behaviors = ["silent"]'
WIPE_FAULT = 'type = "crash", validators = [1], disk = "wipe", duration = "2s"'


def assert_both_faults_allow_writes(network):
    def list_started_targets():
        return sorted(fault["targets"] for fault in network.list_started_faults())

    assert wait_until(lambda: list_started_targets() == [[1], [3]], 60), list_started_targets()
    assert network.retry_write().status == 200, "the faults stop writes"
    assert wait_until(lambda: not network.list_lost_validators(), 60), "the wiped validator does not recover"


def test_silent_validator_after_wipe_allows_writes(start_network):
    faults = f'faults = [{{ {WIPE_FAULT}, at = "1s" }}, {{ {SILENT_FAULT}, at = "2s" }}]'
    assert_both_faults_allow_writes(start_network(f"epoch_length = 8\n{faults}"))


def test_wipe_at_first_launch_starts_beside_silent_validator(start_network):
    assert_both_faults_allow_writes(start_network(f"faults = [{{ {WIPE_FAULT} }}, {{ {SILENT_FAULT} }}]"))
