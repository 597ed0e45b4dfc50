"""Single connections of a gateway that are reset or lose their packets."""

import time

import pytest

from harness.conditions import require_setup, wait_until
from harness.connections import parse_address
from harness.injection import filter_packets
from harness.processes import run_tool

pytestmark = pytest.mark.needs("root", "nft", "ss")


def get_peer_port(network, index):
    return network.descriptor["validators"][index]["peer_address"].rpartition(":")[2]


def find_gateway_port(network, peer_port):
    """Returns the local port of the gateway's connection to `peer_port`, once that has received bytes."""
    lines = run_tool("ss", "-tnpiOH", "state", "established", "dport", "=", peer_port).splitlines()
    lines = [line for line in lines if f"pid={network.get_pid()}," in line and "bytes_received" in line]
    return lines[0].split()[2].rpartition(":")[2] if lines else None


def test_force_draw_ignores_connection_reset(start_network):
    network = start_network("gateways = 2\nallow_forced_draws = true")
    fault_id = network.inject_fault("gateway_crash", gateways=[0])
    network.retry_write(index=1).require_body()
    network.end_fault(fault_id)
    require_setup(network.wait_for_recovery(60), "gateway 0 did not restart")
    network.force_draw("first", [1]).require_body()
    # A loopback segment has 32 bytes of TCP header.
    rule = f"tcp dport {parse_address(network.get_url(index=1))[1]} @th,256,64 0x{b'POST /v1'.hex()}"
    with filter_packets(f"{rule} reject with tcp reset"):
        response = network.force_draw("second", [2])
    assert response.status == 504
    assert "the holder of the write lease did not answer" in response.body["detail"]


def test_lost_handshake_reply_stalls_commits(network):
    """The restarted validator aborts its end after 4 s. The handshake's own timeout is over 30 s."""
    port, fault_id = get_peer_port(network, 0), network.inject_fault("crash", validators=[0])
    with filter_packets(f"tcp sport {port} tcp flags & psh == psh drop"):
        network.end_fault(fault_id)
        time.sleep(6)
    assert wait_until(lambda: find_gateway_port(network, port), 18), "the gateway still waits for the lost reply"


def test_gateway_without_leader_link_stalls_writes(start_network):
    network = start_network("epoch_length = 100")
    network.inject_fault("crash", validators=[0])
    network.retry_write().require_body()
    # A leader that has answered a probe in its view can be deposed with that reply, so the test needs a later epoch.
    first_epoch = network.get_status()["view"]["epoch"]
    require_setup(wait_until(lambda: network.get_status()["view"]["epoch"] > first_epoch, 120), "the epoch did not end")
    network.wait_for_height(network.get_status()["committed_height"] + 6, "gateways", [0])
    peer_port = get_peer_port(network, network.get_status()["leader"])
    port = require_setup(wait_until(lambda: find_gateway_port(network, peer_port), 30), "no link to the leader")
    with filter_packets(
        f"tcp sport {port} drop", f"tcp dport {port} drop", f"tcp dport {peer_port} tcp flags syn drop"
    ):
        assert network.measure_write(10) <= 10, "the write waits for the end of the epoch"
