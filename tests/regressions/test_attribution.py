"""Which test a request, a fault or a finding belongs to."""

import json
import sys
import time

import pytest

from harness.conditions import require_setup
from harness.processes import BINARY, run_process, run_tool
from harness.records import BET

# It exceeds the margin that a test's start has for the delay of its report.
TEST_INTERVAL_S = 0.5


def report_test(run, name, start_time, keys=("table",)):
    """Returns the diagnostics of a failed test, as an SDK's fixture gets them."""
    duration_ms = round((time.monotonic() - start_time) * 1000)
    result = {"name": name, "keys": keys, "duration_ms": duration_ms, "is_failed": True}
    return run.call_control("/v1/tests", result).require_body()


@pytest.fixture
def run(start_run):
    return start_run(options=["--report-dir", "report"])


@pytest.mark.parametrize("is_offline", [False, True])
def test_finding_names_no_test_that_ran_at_another_time(run, tmp_path, is_offline):
    report_test(run, "earlier", time.monotonic())
    time.sleep(TEST_INTERVAL_S)
    run.lose_receipt()
    run.save_records(key="second")
    time.sleep(TEST_INTERVAL_S)
    report_test(run, "later", time.monotonic())
    report = run.finish_run()
    if is_offline:
        report = json.loads(
            run_process(BINARY, "findings", "--json", "--trace", tmp_path / "report/trace.jsonl").stdout
        )
    findings = require_setup(report["findings"] + report["suspected_findings"], "the run has no finding")
    assert not any(finding.get("test") for finding in findings), "the finding names another test"


def test_fault_on_the_second_key_of_a_write_belongs_to_its_test(run):
    start_time = time.monotonic() - 30
    run.lose_receipt([{"kind": "debit", "key": "wallet", "data": 5}, BET])
    faults = report_test(run, "bet", start_time)["faults"]
    assert any(fault["selected_requests"] for fault in faults), "the test lacks its fault"


def test_trace_of_a_test_has_its_reads_by_key_prefix(run, tmp_path):
    start_time = time.monotonic() - 30
    run.save_records()
    run.get_json("/v1/records?key_prefix=table")
    report_test(run, "leaderboard", start_time)
    run.finish_run()
    output = run_tool(BINARY, "trace", "--trace", tmp_path / "report/trace.jsonl", "--test", "leaderboard")
    assert "key_prefix" in output, "the trace lacks the read"


def test_failed_pytest_test_lacks_the_fault_of_a_passed_one_without_keys(tmp_path):
    (tmp_path / "test_app.py").write_text("""
import os, pytest, urllib.request

def test_read():
    with pytest.raises(urllib.request.HTTPError):
        urllib.request.urlopen(os.environ["WILDGATE_URL"] + "/v1/records")

def test_failure():
    assert False
""")
    (tmp_path / "scenario.toml").write_text('validators = 4\n[[faults]]\ntype = "refuse_read"')
    command = [sys.executable, "-m", "pytest", "--tb=short", "test_app.py"]
    output = run_process(BINARY, "run", "--scenario=scenario.toml", "--", *command, cwd=tmp_path).stdout
    require_setup("1 failed, 1 passed" in output and "wildgate network" in output, output)
    assert "faults selected" not in output


@pytest.mark.parametrize("fixture_name", ["wildgate_network", "wildgate_fresh_network"])
def test_failed_test_on_a_private_network_has_its_faults_and_findings_on_undeclared_keys(tmp_path, fixture_name):
    (tmp_path / "test_app.py").write_text(f"""
import pytest, urllib3

@pytest.mark.parametrize("key", ["passed", "failed"])
def test_bet({fixture_name}, key):
    network = {fixture_name}
    network.client.submit_records([{{"kind": "open", "key": "declared", "data": key}}])
    body = {{"records": [{{"kind": "bet", "key": key, "data": 1}}]}}
    with network.inject_fault("lose_response", mode="504", count=1):
        for _ in range(2):
            urllib3.request("POST", network.read_descriptor()["gateway_url"] + "/v1/records", json=body, timeout=60)
    assert key == "passed"
""")
    command = [sys.executable, "-m", "pytest", "--tb=short", "--wildgate-validators=4", "test_app.py"]
    output = run_process(*command, cwd=tmp_path).stdout
    require_setup("1 failed, 1 passed" in output, output)
    section = output.partition("- wildgate network -")[2].partition("\n=")[0]
    assert 'key "failed"' in section, "the test lacks its fault"
    assert "finding duplicate_write" in section, "the test lacks its finding"
    assert '"passed"' not in section


@pytest.mark.open_bug("the test lacks its fault")
def test_fault_on_an_undeclared_key_belongs_to_the_only_test(run):
    start_time = time.monotonic() - 30
    run.lose_receipt()
    faults = report_test(run, "bet", start_time, keys=["wallet"])["faults"]
    assert any(fault["selected_requests"] for fault in faults), "the test lacks its fault"
