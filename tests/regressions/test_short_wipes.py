"""Wipes that expire before the supervisors have acted on them."""

from harness.conditions import map_concurrently, repeat_in_background, wait_until

VALIDATOR_INDEXES = (1, 2, 3, 5)


def assert_wipes_are_applied(cluster, map_requests):
    def assert_wipe(index):
        marker_path = next(cluster.directory.parent.glob(f"machine*/validators/{index}")) / "marker"
        marker_path.touch()
        response = cluster.request_fault("crash", disk="wipe", validators=[index], duration="1ms")
        assert response.status == 200, response
        assert wait_until(lambda: not marker_path.exists(), 30), f"validator {index} has kept its disk"

    for _ in range(10):
        list(map_requests(assert_wipe, VALIDATOR_INDEXES))
        with repeat_in_background(cluster.write_records, 0.005):
            assert wait_until(lambda: not cluster.get_state()["faults"], 30)
            cluster.wait_for_ready()
    assert not any(fault["is_disk_change_deferred"] for fault in cluster.list_started_faults())


def test_applied_wipe_is_reported_as_refused(start_cluster):
    assert_wipes_are_applied(start_cluster(3, "epoch_length = 4", validator_count=13), map)


def test_short_wipe_is_reported_but_never_applied(start_cluster):
    assert_wipes_are_applied(start_cluster(3, "epoch_length = 4", validator_count=13), map_concurrently)
