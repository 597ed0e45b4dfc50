"""The networks that the SDKs start or connect to, and the gateways that their clients read from."""

import contextlib
import os
import queue
import signal
import sys
import threading

import pytest

import wildgate
from harness.conditions import require_setup, wait_until
from harness.processes import BINARY, run_typescript, send_signal, start_process
from harness.records import BET, DIE

INTERRUPTED_APP = """
import signal, sys, wildgate
with wildgate.Network.start(validators=4) as network:
    signal.signal(signal.SIGINT, lambda *_: print("interrupted", flush=True))
    network.client.timeout_s = 30
    print("ready", flush=True)
    sys.stdin.readline()
    for _ in range(20):
        receipt = network.client.submit_records([{"kind": "bet", "data": {}}])
    print(receipt["first_position"])
"""


def test_interrupt_of_the_process_group_keeps_a_started_network():
    with start_process(sys.executable, "-c", INTERRUPTED_APP, start_new_session=True) as app:
        require_setup(app.stdout.readline() == "ready\n", f"{BINARY} started no network")
        os.killpg(app.pid, signal.SIGINT)
        require_setup(app.stdout.readline() == "interrupted\n", "the app got no SIGINT")
        assert app.communicate("\n")[0] == "19\n"


def test_client_of_a_control_url_with_a_host_name_fails_over(start_network):
    network = start_network("gateways = 2")
    control_url = network.descriptor["control_url"].replace("127.0.0.1", "localhost")
    with wildgate.Network.connect(control_url, network.descriptor["control_token"]) as connection:
        connection.client.timeout_s = 60
        connection.start_fault("gateway_crash", gateways=[0])
        assert connection.client.submit_records([BET])["first_position"] == 0


@pytest.mark.open_bug("the client stayed on the paused gateway")
def test_client_leaves_a_paused_gateway_within_a_short_timeout(start_network, stack):
    network = start_network("gateways = 2")
    client = wildgate.Client(network.get_url(), gateway_urls=network.descriptor["gateway_urls"], timeout_s=5)
    send_signal([network.get_pid()], signal.SIGSTOP)
    stack.callback(send_signal, [network.get_pid()], signal.SIGCONT)
    receipt = None
    with contextlib.suppress(wildgate.UnknownOutcomeError):
        receipt = client.submit_records([BET])
    assert receipt, "the client stayed on the paused gateway"


@pytest.mark.open_bug("the call blocked the event loop")
def test_typescript_encodes_an_array_without_blocking_the_event_loop(network):
    source = """
        let readCount = 0;
        const bet = { kind: "bet", get data() { readCount++; return "x".repeat(100_000); } };
        const call = new sdk.Client(argv[0]).submitInBatches(Array(100).fill(bet));
        const blockingReadCount = readCount;
        await call;
        return [blockingReadCount, readCount];"""
    blocking_read_count, read_count = run_typescript(source, network.get_url())
    require_setup(read_count >= 100, f"the call had {read_count=}")
    assert blocking_read_count < read_count, "the call blocked the event loop until it had encoded all three requests"


@pytest.mark.needs("root", "nft")
def test_readers_leave_a_gateway_that_is_cut_off(start_cluster):
    cluster = start_cluster(4, "gateways = 2", validator_count=4, has_namespaces=True)
    urls, token = cluster.descriptor["gateway_urls"], cluster.descriptor.get("write_token")
    follower, reader, dealer = (wildgate.Client(urls[0], gateway_urls=urls, token=token) for _ in range(3))
    sole_client, other_client = (wildgate.Client(url, token=token) for url in urls)
    stream, bets = follower.follow_records(), queue.Queue()
    other_client.submit_records([BET])
    next(stream)
    position = dealer.submit_draw({"kind": "roll", "data": {}}, "roll-1", DIE)
    next(stream)
    threading.Thread(target=lambda: bets.put(next(stream)), daemon=True).start()
    cluster.set_partition([cluster.machines[0]])
    receipt = other_client.submit_records([BET])

    assert dealer.wait_for_draw(position)["status"] == "ready"
    assert wait_until(lambda: list(reader.read_records(receipt["first_position"])), 60)
    assert wait_until(lambda: "no commit" in str(cluster.call_node("/readyz").body), 120, 1)
    assert bets.get(timeout=120)["position"] == receipt["first_position"]
    assert [record["position"] for record in sole_client.read_records()] == [0, position]
