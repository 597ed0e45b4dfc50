"""The progress that responses state, and the reads that an SDK accepts for it."""

import subprocess
from urllib.parse import urlsplit

import pytest

import wildgate
from harness.conditions import require_setup, wait_until
from harness.connections import open_connection
from harness.processes import BINARY
from harness.records import BET, build_bet

ORIGIN = "http://localhost:5173"
PROGRESS_HEADERS = ["wildgate-instance", "wildgate-start-height", "wildgate-height", "wildgate-stalled"]


def read_missing_position(url, route, position, headers=None):
    with open_connection(url) as connection:
        connection.request("GET", f"/v1/{route}/{position}", headers=headers or {})
        response = connection.getresponse()
        require_setup(response.status == 404, f"GET /v1/{route}/{position} got status {response.status}")
        return response.headers


def test_404_states_the_progress_also_to_another_origin(start_network):
    network = start_network(f'allowed_origins = ["{ORIGIN}"]')
    url, height = network.get_url(), network.save_records()["height"]
    for route in ("draws", "proofs"):
        headers = read_missing_position(url, route, 99, {"Origin": ORIGIN})
        assert height <= int(headers["Wildgate-Start-Height"]) <= int(headers["Wildgate-Height"])
        assert all(name in headers["Access-Control-Expose-Headers"] for name in PROGRESS_HEADERS)
    network.inject_fault("pause", validators=[2, 3])
    assert wait_until(lambda: "Wildgate-Stalled" in read_missing_position(url, "draws", 99), 60)


def test_404_of_a_lagging_gateway_states_the_height_that_it_shows(start_network):
    network = start_network("gateways = 2")
    network.inject_fault("lag_reads", delay="1h", gateways=[0])
    receipt = network.save_records(index=1)
    headers = {"User-Agent": "wildgate-internal"}
    has_record = wait_until(lambda: network.call_node("/v1/status", headers=headers).body["record_count"], 60)
    require_setup(has_record, "gateway 0 lacks the record")
    headers = read_missing_position(network.get_url(), "draws", 99)
    assert int(headers["Wildgate-Start-Height"]) <= int(headers["Wildgate-Height"]) < receipt["height"]


def test_new_filtered_stream_states_its_position_long_before_an_eighth_of_the_window(start_network):
    network = start_network('retain = "24MiB"\nretry_window = "1h"')
    wildgate.Client(network.get_url()).submit_records([BET, BET])
    with open_connection(network.get_url()) as connection:
        connection.request("GET", "/v1/records/stream?key=other")
        response, lines = connection.getresponse(), []
        while "id: 1\n" not in lines:
            lines.append(response.readline().decode())
            assert lines[-1], "the stream has ended"
            assert lines.count(": keep-alive\n") < 3, f"the stream has stated no progress: {lines}"
    assert lines[-2] == ": next_position 2\n"


def test_client_reads_from_a_new_network_at_its_url(start_network, create_network):
    old_network = start_network("")
    client = wildgate.Client(url := old_network.get_url(), timeout_s=30)
    old_height = max(client.submit_records([BET])["height"] for _ in range(100))
    old_network.stop_nodes()
    new_network = create_network("new")
    new_network.start_nodes("--validators", 4, "--port", urlsplit(url).port)
    assert list(client.read_records()) == []
    headers = read_missing_position(url, "draws", 99)
    assert headers["Wildgate-Instance"] == new_network.descriptor["instance_id"]
    assert int(headers["Wildgate-Height"]) < old_height


def test_stream_does_not_resume_in_a_new_network_at_its_url(start_network, create_network):
    old_network = start_network("")
    old_network.save_values([0])
    stream = wildgate.Client(url := old_network.get_url(), timeout_s=30).follow_records()
    next(stream)
    old_network.stop_nodes()
    new_network = create_network("new")
    new_network.start_nodes("--validators", 4, "--port", urlsplit(url).port)
    new_network.save_values([1, 2])
    with pytest.raises(wildgate.ApiError) as raised:
        next(stream)
    assert raised.value.status == 421


def test_client_gets_the_old_reads_of_a_trusted_validator(start_network):
    network = start_network("trusted_validator = 0")
    network.inject_fault("partition", validators=[0])
    client = wildgate.Client(network.get_url(), timeout_s=30)
    client.submit_records([BET])
    client.submit_records([BET])
    assert len(list(client.read_records())) < 2


def test_tail_prints_no_page_of_a_new_network_at_its_url(stack, start_network, create_network):
    """The first page exceeds the pipe's buffer, so `tail` requests the second only after the replacement."""
    old_network = start_network("")
    old_network.save_records([build_bet("old")] * 10_001)
    command = [BINARY, "tail", "--url", url := old_network.get_url(), "--from", "0", "--no-follow"]
    tail = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True))
    stack.callback(tail.kill)
    require_setup(tail.stdout.readline(), "tail has printed no record")
    old_network.stop_nodes()
    new_network = create_network("new")
    new_network.start_nodes("--validators", 4, "--port", urlsplit(url).port)
    new_network.save_records([build_bet("new")] * 10_001)
    output, errors = tail.communicate(timeout=60)
    assert (output.count('"new"'), tail.returncode, "another one is" in errors) == (0, 1, True)
