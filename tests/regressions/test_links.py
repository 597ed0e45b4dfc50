"""Slow links and name resolution between machines."""

import base64
import json
import os
import socketserver
import struct
import subprocess
import threading
import time

import pytest

from harness.conditions import map_concurrently, require_setup, wait_until
from harness.namespaces import BRIDGE_ADDRESSES, require_private_namespaces
from harness.processes import run_tool, start_process
from harness.records import BET, build_bet, build_draw

pytestmark = pytest.mark.needs("root", "tc")


def build_random_records(record_count, byte_count):
    return [build_bet(base64.b64encode(os.urandom(byte_count)).decode()) for _ in range(record_count)]


def start_with_slow_uplink(create_cluster, rate, validator_count=100):
    """Starts the validators on the first machine, and the gateway on a second one that sends at `rate`."""
    cluster = create_cluster(2, has_namespaces=True)
    cluster.machines[1].host.limit_uplink(rate)
    cluster.init_network(
        f"validators = {validator_count}",
        "--gateway-hosts",
        cluster.machines[1].name,
        validator_machines=cluster.machines[:1],
    )
    cluster.start_machines(cluster.machines)
    cluster.wait_for_gateway()
    return cluster


def test_large_write_stalls_slow_uplink(create_cluster):
    """The large request has 12.5 MB, and takes 8 s on the uplink."""
    cluster = start_with_slow_uplink(create_cluster, "12500kbit")
    records_by_delay_s = {0: build_random_records(16, 750_000), 1: [BET]}

    def write_records(delay_s):
        time.sleep(delay_s)
        return cluster.retry_write(records_by_delay_s[delay_s], timeout_s=90, attempt_timeout_s=40).status

    assert map_concurrently(write_records, records_by_delay_s) == [200, 200]
    [link] = json.loads(run_tool("ip", "-json", "-stats", "link", "show", cluster.machines[1].host.port_name))
    assert link["stats64"]["rx"]["bytes"] <= 50 * 10**6


def create_backlog(stack, cluster, paused_validator_count):
    """Returns a `bench` process of 5,000 records/s, once the validators have been paused for 20 s."""
    command = cluster.build_command("bench", "--rate", 5_000, "--duration", "400s")
    bench = stack.enter_context(start_process(*command, stderr=subprocess.DEVNULL))
    stack.callback(bench.kill)
    time.sleep(10)
    cluster.inject_fault("pause", validators=list(range(paused_validator_count)))
    time.sleep(20)
    return bench


@pytest.mark.parametrize(
    "extra_time_s", [pytest.param(200, id="drains"), pytest.param(0, id="throughput", marks=pytest.mark.benchmark)]
)
def test_backlog_never_drains_slow_uplink(stack, create_cluster, extra_time_s):
    """The load takes a little over half of the uplink. The backlog shrinks once the mean rate exceeds the load."""

    def measure_records_per_s():
        return (cluster.get_status()["record_count"] - start_count) / (time.monotonic() - start_time)

    cluster = start_with_slow_uplink(create_cluster, "7mbit")
    bench = create_backlog(stack, cluster, paused_validator_count=40)

    # The leader may already have most of the backlog, and commit it before `heal` returns.
    start_time, start_count = time.monotonic(), cluster.get_status()["record_count"]
    cluster.require_command("heal")
    time.sleep(100)
    assert wait_until(lambda: measure_records_per_s() >= 5_000, extra_time_s, 1), measure_records_per_s()
    assert cluster.write_records(timeout_s=40).status == 200
    assert bench.poll() is None


@pytest.mark.parametrize("rate", ["20mbit", pytest.param("4mbit", marks=pytest.mark.open_bug("the backlog persists"))])
def test_backlog_persists_near_uplink_capacity(stack, create_cluster, rate):
    """The load takes about 3 Mbit/s, and would take 14.5 with its recovery shards."""
    cluster = start_with_slow_uplink(create_cluster, rate, validator_count=10)
    create_backlog(stack, cluster, paused_validator_count=4)
    require_setup(wait_until(lambda: cluster.heal_faults().status == 200, 120, 1), "the pause did not end")
    time.sleep(100)
    assert cluster.measure_write(5) < 5, "the backlog persists"


def test_missed_draws_delay_writes_after_reboot(create_cluster):
    """The machine of gateway 2 is off during 300 batches, each with a draw and 100 kB of random data."""

    def write_large_draw():
        draw_id = os.urandom(16).hex()
        draw = build_draw(draw_id, cluster.get_status()["next_draw_round"] + 1, key=draw_id)
        return cluster.retry_write([draw, *build_random_records(1, 100_000)]).status == 200

    cluster = create_cluster(5, has_namespaces=True)
    gateway_hosts = ",".join(machine.name for machine in cluster.machines[:3])
    cluster.init_network(
        "validators = 4\ngateways = 3", "--gateway-hosts", gateway_hosts, validator_machines=cluster.machines[3:]
    )
    cluster.start_machines(cluster.machines)
    cluster.wait_for_ready()
    machine = cluster.machines[2]
    machine.launcher.communicate()  # Closing its stdin stops the machine.
    machine.launcher = None
    for _ in range(300):
        require_setup(wait_until(write_large_draw, 120), "a draw was not saved")

    machine.host.limit_downlink("5mbit")
    cluster.start_machines([machine])
    require_setup(
        wait_until(lambda: cluster.call_node("/readyz", index=2).status == 200, 240), "gateway 2 is not ready"
    )
    assert cluster.retry_write(timeout_s=10, index=2).status == 200, "the ready gateway gave no receipt"


def test_shard_fetch_fails_on_slow_link(create_cluster):
    cluster = create_cluster(5, has_namespaces=True)
    machine = cluster.machines[4]
    cluster.init_network("validators = 16", "--gateway-hosts", machine.name)
    cluster.start_machines(cluster.machines)
    cluster.wait_for_ready()
    cluster.save_records(build_random_records(60, 192 << 10), "large")

    for rate, timeout_s in ("20mbit", 90), ("5mbit", 300):
        machine.host.limit_downlink(rate)
        machine.assert_command("audit", timeout_s=timeout_s)
    machine.host.limit_downlink("20mbit")
    machine.kill_processes()
    cluster.install_fresh_copy(machine)
    cluster.start_machines([machine])
    assert cluster.retry_write(timeout_s=120, attempt_timeout_s=5).status == 200


@pytest.fixture
def named_cluster(create_cluster):
    cluster = create_cluster(4, has_namespaces=True)
    for machine, letter in zip(cluster.machines, "abcd", strict=True):
        machine.name = f"ci-{letter}.test"
    return cluster


def replace_system_file(directory, name, text):
    """Replaces /etc/NAME in the test's mount namespace."""
    require_private_namespaces()
    (directory / name).write_text(text)
    run_tool("mount", "--bind", directory / name, f"/etc/{name}")


def start_nameserver(stack, address, machines):
    """Serves an A record for each of `machines`, until the returned server is shut down."""

    class Handler(socketserver.DatagramRequestHandler):
        def handle(self):
            query = self.rfile.read()
            question = query[12 : query.index(b"\0", 12) + 5]
            answers = [
                b"\xc0\x0c" + struct.pack(">HHIH4B", 1, 1, 300, 4, *map(int, machine.host.address.split(".")))
                for machine in machines
                if question[1:5] == machine.name[:4].encode() and question[-4:-2] == b"\0\1"
            ]
            self.wfile.write(query[:2] + struct.pack(">5H", 0x8180, 1, len(answers), 0, 0) + question)
            self.wfile.writelines(answers)

    server = stack.enter_context(socketserver.UDPServer((address, 53), Handler))
    threading.Thread(target=server.serve_forever, daemon=True).start()
    stack.callback(server.shutdown)
    return server


@pytest.fixture
def cluster_with_dead_nameserver(stack, tmp_path, named_cluster):
    """Each lookup succeeds at the second nameserver, after the resolver's default timeout of 5 s."""
    cluster, first = named_cluster, named_cluster.machines[0]
    servers = [start_nameserver(stack, address, cluster.machines) for address in BRIDGE_ADDRESSES]
    replace_system_file(tmp_path, "resolv.conf", "".join(f"nameserver {address}\n" for address in BRIDGE_ADDRESSES))
    cluster.init_network("validators = 4")
    cluster.start_machines(cluster.machines)
    cluster.wait_for_ready()
    cluster.descriptor = json.loads(json.dumps(cluster.descriptor).replace(first.name, first.host.address))
    servers[0].shutdown()
    cluster.save_records()
    return cluster


def test_dead_first_nameserver_blocks_peer_dials(cluster_with_dead_nameserver):
    cluster = cluster_with_dead_nameserver
    cluster.inject_fault("gateway_crash", gateways=[0], duration="1s")
    require_setup(wait_until(lambda: cluster.list_started_faults()[-1]["end_unix_ms"], 60), "the crash did not end")
    assert cluster.measure_write(85) <= 90


def test_dead_first_nameserver_stops_writes(cluster_with_dead_nameserver):
    cluster = cluster_with_dead_nameserver
    cluster.machines[0].require_command("down", "--local")
    cluster.machines[0].kill_processes()
    cluster.start_machines(cluster.machines[:1])
    assert cluster.measure_write(90) <= 90


def test_dead_first_nameserver_disables_round_faults(cluster_with_dead_nameserver):
    cluster = cluster_with_dead_nameserver
    cluster.inject_fault("withhold_round")
    assert cluster.get_draw(cluster.save_draw("hand-1"), wait_s=15)["status"] == "pending"


def test_ipv6_host_names_never_connect(tmp_path, named_cluster):
    cluster = named_cluster
    lines = [f"{machine.host.ipv6_address} {machine.name}\n" for machine in cluster.machines]
    replace_system_file(tmp_path, "hosts", "".join(lines))
    replace_system_file(tmp_path, "resolv.conf", "nameserver 127.0.0.1\n")
    cluster.init_network("validators = 4")
    cluster.start_machines(cluster.machines)
    cluster.assert_command("status", "--wait", "70s")
