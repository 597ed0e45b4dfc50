"""The trace has each request of the app once, with its response, also across crashes and machines."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.conditions import require_setup
from harness.connections import open_connection
from harness.processes import send_signal
from harness.records import BET


def list_exchanges(network):
    """Returns each request with its response, or with None."""
    entries = network.read_trace()
    responses = {(str(entry["node"]), entry["request"]): entry for entry in entries if entry["event"] == "response"}
    requests = [entry for entry in entries if entry["event"] == "request"]
    return [(request, responses.get((str(request["node"]), request["id"]))) for request in requests]


def test_requests_of_the_app_are_recorded_with_their_headers(network):
    headers = {"Wildgate-Call": "age_ms=7, seen_height=3", "Wildgate-Operation": "stake", "Wildgate-Client": "ana"}
    receipt = network.call_node("/v1/records", {"records": [BET]}, headers=headers | {"Idempotency-Key": "k"}).body
    network.get_json("/v1/records", headers={"User-Agent": "wildgate-internal"})
    network.get_json("/v1/records?key=table")
    network.call_node("/v1/proofs/9", role="validators", index=2)
    (write, answer), (read, page), (direct_read, problem) = list_exchanges(network)
    assert (write["operation"], write["client"]) == ("stake", "ana")
    assert write["write"].items() >= {"idempotency_key": "k", "call_age_ms": 7, "seen_height": 3}.items()
    assert [(record["kind"], record["key"]) for record in write["write"]["records"]] == [("bet", "table")]
    assert (answer["status"], answer["delivery"]) == (200, "sent")
    assert answer["receipt"] == {"first_position": 0, "height": receipt["height"]}
    assert (read["target"], page["positions"]) == ("/v1/records?key=table", {"start": 0, "end": 1})
    assert (direct_read["node"], problem["status"]) == ({"validator": 2}, 404)


def test_invalid_optional_headers_change_no_response(network):
    headers = {"Wildgate-Call": "age_ms=soon;", "Wildgate-Operation": "", "Wildgate-Client": "x" * 9_000}
    assert network.call_node("/v1/records", {"records": [BET]}, headers=headers).status == 200
    [(request, _)] = list_exchanges(network)
    assert "call_age_ms" not in request["write"]
    assert ("operation" in request, request["client"]) == (False, "x" * 256)


def test_faults_are_recorded_with_their_responses(network):
    refusal_id = network.inject_fault("refuse_write", count=1, retry_after="3s")
    loss_id = network.inject_fault("lose_response", mode="reset", count=1)
    require_setup([network.write_records(key="k").status for _ in range(3)] == [429, 0, 200], "a fault did not apply")
    refusal, loss, replay = (response for _, response in list_exchanges(network))
    assert (refusal["status"], refusal["retry_after_s"], refusal["fault"]) == (429, 3, refusal_id)
    assert (loss["status"], loss["delivery"], loss["fault"]) == (None, "lost", loss_id)
    assert replay["receipt"] == loss["receipt"] | {"is_replay": True}
    assert [entry["fault"] for entry in network.list_events("fault_start")] == [refusal_id, loss_id]


def test_write_is_located_after_its_client_has_left(network):
    hold_id = network.inject_fault("hold_write", count=1)
    with open_connection(network.get_url()) as connection:
        connection.request("POST", "/v1/records", '{"records":[{"kind":"bet","data":1}]}')
        [request] = network.wait_for_events("request")
    [response] = network.wait_for_events("response", request=request["id"], delivery="lost", fault=hold_id)
    network.end_fault(hold_id)
    [saved] = network.wait_for_events("saved", request=request["id"])
    assert ("receipt" in response, saved["receipt"]["first_position"]) == (False, 0)


def test_entries_survive_a_crash_before_the_supervisor_has_read_them(network):
    supervisor_pid = network.descriptor["supervisor_pid"]
    network.inject_fault("lose_response", mode="hang", kind="bet", count=1)
    send_signal([supervisor_pid], signal.SIGSTOP)
    try:
        with ThreadPoolExecutor(1) as executor:
            executor.submit(network.write_records, key="open")
            while network.get_status(headers={"User-Agent": "wildgate-internal"})["record_count"] == 0:
                pass
            network.save_records([BET | {"kind": "note"}], "answered")
            os.kill(network.get_pid(), signal.SIGKILL)
    finally:
        send_signal([supervisor_pid], signal.SIGCONT)
    network.wait_for_events("gap_start", cause="crash")
    (open_write, no_response), (_, response) = list_exchanges(network)
    assert (no_response, response["status"]) == (None, 200)
    network.heal_faults()
    network.wait_for_events("gap_end", cause="crash")
    assert network.list_events("batch", first_position=0)[0]["hashes"] == [open_write["write"]["records"][0]["hash"]]
    network.retry_write().require_body()
    ids = [request["id"] for request, _ in list_exchanges(network)]
    assert len(set(ids)) == len(ids)


@pytest.mark.parametrize("kind", ["bet", "note"])
def test_arrival_bounds_cover_a_pause(network, kind):
    """The gateway asks the kernel only for the arrival of a bet."""
    network.save_records()
    with open_connection(network.get_url()) as connection:
        send_signal([network.get_pid()], signal.SIGSTOP)
        try:
            connection.request("POST", "/v1/records", f'{{"records":[{{"kind":"{kind}","data":1}}]}}')
            [gap] = network.wait_for_events("gap_start", cause="pause")
        finally:
            send_signal([network.get_pid()], signal.SIGCONT)
        assert connection.getresponse().status == 200
    request = network.list_events("request")[-1]
    assert request["time_us"] - request["max_age_us"] < gap["time_us"] - gap["age_us"] // 2
    network.wait_for_events("gap_end", cause="pause")


def test_coordinator_merges_the_machines_in_time_order(start_cluster):
    cluster = start_cluster(4, "gateways = 3", validator_count=4)
    for index in range(3):
        cluster.retry_write([BET | {"data": index}], index=index).require_body()
    receipts = [entry for entry in cluster.list_events("response", status=200) if "receipt" in entry]
    assert sorted(entry["node"]["gateway"] for entry in receipts) == [0, 1, 2]
    assert sum("clock_error_us" in entry for entry in receipts) >= 2
    times_us = [entry["time_us"] for entry in cluster.read_trace()]
    assert times_us == sorted(times_us)


def test_full_buffer_delays_no_request_and_counts_as_unchecked(start_network):
    """`RLIMIT_FSIZE` shortens the gateway's buffer."""
    network = start_network(prefix=("prlimit", f"--fsize={32 << 20}"))
    supervisor_pid, records = network.descriptor["supervisor_pid"], [BET | {"key": "k" * 1_000}] * 1_000
    send_signal([supervisor_pid], signal.SIGSTOP)
    try:
        assert [network.write_records(records).status for _ in range(40)] == [200] * 40
    finally:
        send_signal([supervisor_pid], signal.SIGCONT)
    assert network.list_verdicts() == {"unchecked": 1}


def test_trace_limit_bounds_the_files_and_changes_no_finding(start_network):
    network = start_network('[findings]\ntrace_limit = "64KiB"')
    network.get_json("/v1/records", role="validators")
    for _ in range(40):
        network.get_json("/v1/records?key=" + "k" * 1_000 + "&kind=" + "n" * 60)
        network.save_records([BET | {"key": "k" * 1_000}])
        network.list_verdicts()
    assert 0 < sum(path.stat().st_size for path in (network.directory / "logs/trace").iterdir()) <= 64 << 10
    assert network.read_trace()[0]["is_truncated"]
    assert network.list_verdicts() == {"unverified_read": 1}
    network.stop_nodes()
    assert not (network.directory / "logs/trace").exists()
