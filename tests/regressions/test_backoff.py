"""The producer's backoff follows the delays between validators, and not the age of its process or of an outage."""

import time


def test_restarting_gateway_ends_every_view(start_network):
    network = start_network("gateways = 2")
    network.save_records()
    network.inject_fault("partition", validators=[0])
    network.inject_fault("delay", validators=[1], delay="1s")
    end_time = time.monotonic() + 90
    while network.write_records(key="first", timeout_s=2).status != 200:
        assert time.monotonic() < end_time, "gateway 0 issued no receipt while gateway 1 restarted"
        network.restart_gateway(gateways=[1])
