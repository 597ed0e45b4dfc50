"""Launches at the limits of a machine, and the addresses of machines that join."""

import os
import re

import pytest

from harness.conditions import require_setup
from harness.connections import send_request
from harness.fleet import Fleet
from harness.network import Network
from harness.processes import BINARY
from harness.records import BET


def test_documented_descriptor_limit_fails_launch(create_network):
    refusal = create_network("refused", prefix=["prlimit", "--nofile=200"]).launch_nodes().stderr
    limit = require_setup(re.search(r"need at least (\d+)", refusal), refusal)[1]
    network = create_network(prefix=["prlimit", f"--nofile={limit}"])
    network.assert_launch()
    assert network.retry_write().status == 200


@pytest.mark.benchmark
def test_hostile_launch_fails_hundred_views(create_network):
    network = create_network(prefix=["taskset", "-c", ",".join(map(str, sorted(os.sched_getaffinity(0))[:3]))])
    result = network.launch_nodes("--validators", 1_000, "--hostile", 333, timeout_s=400)
    assert "was not ready" not in result.stderr, "too many views fail"
    require_setup(result.returncode == 0, result.stderr)
    [height] = network.get_json("/v1/heights?from=1&limit=1")["heights"]
    assert height["view"]["attempt"] <= 50, "too many views fail"


@pytest.mark.needs("root")
def test_loopback_host_joins_remote_network(stack, tmp_path):
    fleet = Fleet.create_with_namespaces(stack, tmp_path, 3)
    fleet.join_machines(3)
    fleet.start_command(BINARY, "join", "--rendezvous", "127.0.1.1:7300", "--data-dir", tmp_path / "local")
    run = fleet.start_launch("run", 4, "--validators", 8)
    assert run.wait_for_exit() == 1
    assert "cannot reach the loopback address 127.0.0.1" in run.read_errors()


def test_resume_passes_former_gateway_url(stack, tmp_path):
    fleet, options = Fleet(stack, tmp_path), ["--data-dir", tmp_path / "net"]
    joins = fleet.join_machines(4)
    launch = fleet.start_launch("up", 4, "--validators", 8, *options)
    network = launch.read_network()
    key_path = fleet.get_machine_directory(0) / "keys/gateway-0.json"
    Network(fleet.get_machine_directory(2)).require_command("adopt-gateway", key_path)
    network.require_command("down")
    require_setup(not any(command.wait_for_exit() for command in [*joins, launch]), "the stop failed")

    fleet.join_machines(4)
    descriptor = fleet.start_launch("run", 4, *options).read_network().descriptor
    assert descriptor["gateway_urls"] == [descriptor["gateways"][0]["url"]] == [descriptor["gateway_url"]]
    assert send_request(descriptor["gateway_url"], "/v1/records", {"records": [BET]}).status == 200
