"""With `retain`, writes are refused only while the removal can catch up without them and without the beacon."""

import fcntl
import os

import pytest

from harness.conditions import require_setup, wait_until
from harness.processes import run_tool
from harness.records import build_bet, build_draw
from harness.retention import SHORT_WINDOW, get_floor, wait_for_removal_step, write_until

SCENARIO = f'retain = "20MiB"\nbeacon_period = "1s"\n{SHORT_WINDOW}'
# With 20 MiB, the limit is 84 MiB. The nodes store each byte of these records at least three times.
RECORD_BYTES, RECORD_COUNT = 400_000, 120


def build_large_bet():
    return build_bet(os.urandom(RECORD_BYTES).hex())


def measure_sealed_bytes(network):
    return sum(path.stat().st_size for path in network.directory.glob("*/*/*.data"))


def assert_writes_are_saved(network):
    require_setup(wait_until(lambda: measure_sealed_bytes(network) > 110 << 20, 120), "too little is sealed")
    # Each step takes at least as long as one decision on the refusals.
    for _ in range(2):
        wait_for_removal_step(network)
    response = network.write_records()
    assert response.status == 200, response.body


def assert_floor_moves(network):
    write_until(network, lambda: get_floor(network) or network.get_state()["retention"]["excess_cause"])
    assert wait_until(lambda: get_floor(network), 60), network.get_state()["retention"]["excess_cause"]


def test_new_writes_are_refused_while_the_removal_is_far_behind(start_network):
    network = start_network(SCENARIO)
    receipt = network.save_records(key="first")
    # An export holds this lock while it reads.
    descriptor = os.open(network.directory / "retention", os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_SH)
    for _ in range(RECORD_COUNT):
        network.write_records([build_large_bet()])
    assert wait_until(lambda: network.write_records().status == 503, 120)
    assert "twice the size of `retain`" in network.write_records().body["detail"]
    assert network.save_records(key="first") == receipt
    os.close(descriptor)
    assert wait_until(lambda: network.write_records().status == 200, 120)


def test_pending_draws_stop_no_write(start_network):
    network = start_network(SCENARIO)
    round_number = network.get_status()["next_draw_round"] + 10_000
    network.save_records([build_draw(f"hand-{index}", round_number, data="x" * 200_000) for index in range(6)])

    def has_failed_audit():
        network.save_records([build_large_bet()])
        return "still pending" in (network.get_state()["retention"]["excess_cause"] or "")

    require_setup(wait_until(has_failed_audit, 120, 0.5), "the draws do not keep the floor")
    for _ in range(RECORD_COUNT):
        response = network.write_records([build_large_bet()])
        assert response.status == 200, response.body
    assert_writes_are_saved(network)
    assert get_floor(network) == 0


def test_one_large_write_stops_no_later_write(start_network):
    network = start_network('data_shards = 1\nretain = "42MiB"\nretry_window = "1s"\n', 16)
    network.save_records([build_large_bet() for _ in range(19)])
    assert_writes_are_saved(network)


def test_unreadable_log_of_one_validator_does_not_keep_the_floor(start_network):
    network = start_network(SCENARIO)
    network.inject_fault("crash", validators=[3])
    path = network.directory / "validators/3/chain.log"
    path.unlink()
    path.symlink_to(path.name)
    assert_floor_moves(network)


@pytest.mark.needs("root")
def test_history_is_removed_below_a_directory_that_its_owner_cannot_enter(start_network):
    network = start_network(SCENARIO)
    network.require_command("down")
    run_tool("chown", "-R", "65534:65534", network.directory)
    network.directory.parent.chmod(0o700)
    network.start_nodes()
    assert_floor_moves(network)
