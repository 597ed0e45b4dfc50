"""Findings do not depend on the machine of the gateway that gets a request."""

import pytest


@pytest.mark.open_bug("the late bet has no finding", is_intermittent=True)
def test_late_bet_passes_on_lagging_remote_gateway(start_cluster):
    cluster = start_cluster(4, "gateways = 3", validator_count=4)
    for index in range(3):
        cluster.retry_write(index=index).require_body()
    cluster.inject_fault("beacon_stall")
    cluster.save_draw("spin")
    cluster.save_records(index=2)
    finding_counts = cluster.call_control("/v1/findings").require_body()["finding_counts"]
    assert finding_counts == {"bet_after_draw": 1}, "the late bet has no finding"
