"""What the report of a run and the dashboard's state say."""

import fcntl
import html
import json
import os
import re
import signal
import subprocess
import time
from pathlib import Path

import pytest

from harness.conditions import require_setup, wait_until
from harness.processes import BINARY, is_running, run_process, run_tool, start_process


def get_dashboard_state(network):
    return network.call_control("/dashboard/state").require_body()


def assert_health(network, prefix):
    has_prefix = wait_until(lambda: get_dashboard_state(network)["health"]["text"].startswith(prefix), 30)
    assert has_prefix, get_dashboard_state(network)["health"]


@pytest.mark.parametrize("is_command_finished", [False, True])
def test_killed_supervisor_leaves_no_report(tmp_path, start_run, is_command_finished):
    run = start_run(options=["--report-dir", "report"])
    run.save_records()
    os.kill(run.descriptor["supervisor_pid"], signal.SIGKILL)
    if is_command_finished:
        run.exit_app()

    assert run.process.wait(60) in (1, 128 + signal.SIGKILL)
    assert run.error_path.read_text().splitlines()[-1].startswith("wildgate: run failed")
    report = json.loads((tmp_path / "report/report.json").read_text())
    assert ("supervisor", "failed") in [(check["name"], check["verdict"]) for check in report["checks"]]
    assert report["record_count"] == 1
    assert not run.directory.exists()


def run_with_killed_supervisor(stack, directory, is_after_audit):
    """Kills it while a full pipe blocks `run` in its ready message or its audit. Returns the report and exit code."""
    reader, writer = os.pipe()
    for descriptor in (reader, writer):
        stack.callback(os.close, descriptor)
    padding = bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ))
    if not is_after_audit:
        os.write(writer, padding)
    options = ["--json", "--validators", 4, "--data-dir", "net", "--report-dir", ".", "--fail-on-inconclusive"]
    with start_process(BINARY, "run", *options, "--", "cat", stderr=writer, cwd=directory) as run:
        if is_after_audit:
            while os.read(reader, 1) != b"\n":
                pass
            os.write(writer, padding)
        run.stdin.close()
        is_blocked = wait_until(lambda: "pipe_w" in Path(f"/proc/{run.pid}/wchan").read_text(), 60)
        require_setup(is_blocked, "`run` wrote no message")
        supervisor_pid = json.loads((directory / "net/network.json").read_text())["supervisor_pid"]
        os.kill(supervisor_pid, signal.SIGKILL)
        require_setup(wait_until(lambda: not is_running(supervisor_pid), 30), "the supervisor still runs")
        os.read(reader, len(padding))
        output = run.stdout.read()
        assert output, "`run` printed no report"
        report = json.loads(output)
        assert ("supervisor", "failed") in [(check["name"], check["verdict"]) for check in report["checks"]]
        assert json.loads((directory / "report.json").read_text()) == report
        return report, run.wait(60)


def test_supervisor_killed_at_ready_leaves_no_report(stack, tmp_path):
    report, exit_code = run_with_killed_supervisor(stack, tmp_path, is_after_audit=False)
    assert report["verdict"] == "failed"
    assert exit_code in (1, 128 + signal.SIGKILL)


def test_failed_stop_contradicts_verdict(stack, tmp_path):
    report, exit_code = run_with_killed_supervisor(stack, tmp_path, is_after_audit=True)
    assert (report["verdict"], exit_code) == ("failed", 1)
    assert "supervisor" in report["reason"]


def test_run_deletes_logs_that_command_copied(tmp_path):
    script = 'mkdir node-logs && cp "$WILDGATE_DATA_DIR/logs/gateway-0.log" node-logs && touch repeat-scenario.toml'
    run_tool(BINARY, "run", "--validators", 4, "--report-dir", ".", "--", "sh", "-c", script, cwd=tmp_path)
    assert (tmp_path / "node-logs/gateway-0.log").exists()
    assert (tmp_path / "repeat-scenario.toml").exists()


def test_stopped_run_has_false_counts(run):
    run.save_values(range(3))
    run.assert_command("down")
    report = json.loads(run.process.stdout.read())

    assert report["record_count"] == 3
    assert {check["verdict"] for check in report["checks"] if check["kind"] == "promise"} == {"passed"}
    assert run.process.wait(60) == 128 + signal.SIGKILL
    assert not run.directory.exists()


def test_unusable_report_directory_keeps_the_verdict(tmp_path, start_run):
    run = start_run(options=["--report-dir", "report"])
    (tmp_path / "report").rmdir()
    (tmp_path / "report").touch()
    run.exit_app(7)

    assert run.process.returncode == 7
    assert "error: cannot use --report-dir" in run.error_path.read_text()
    assert run.error_path.read_text().splitlines()[-1].startswith("wildgate: run failed")


def test_report_directory_keeps_other_files_and_the_selected_scenario(tmp_path):
    (tmp_path / "node-logs").mkdir()
    paths = [tmp_path / name for name in ["node-logs/gateway-0.log", "node-logs/app.log", "repeat-scenario.toml"]]
    for path in paths:
        path.write_text("validators = 4")
    command = [BINARY, "run", "--validators", 4, "--report-dir", tmp_path]
    run_tool(*command, "--scenario", paths[2], "--", "true")
    assert [path.exists() for path in paths] == [False, True, True]
    run_tool(*command, "--", "true")
    assert [path.exists() for path in paths] == [False, True, False]


def test_report_counts_draws_of_earlier_runs(start_network):
    network = start_network("allow_forced_draws = true")
    network.force_draw("table", [6]).require_body()
    network.inject_fault("expire_round", mode="late", count=1)
    draw = network.get_draw(network.save_draw("first"), wait_s=30)
    require_setup(draw["late"] and draw["forced"], f"the draw is {draw}")
    network.stop_nodes()

    report = json.loads(run_tool(BINARY, "run", "--json", "--from", network.directory, "--", "true"))
    assert [report[name] for name in ["late_draw_count", "late_draws", "forced_draw_count"]] == [0, [], 0]


def test_repeat_command_changes_control_characters(tmp_path):
    word = "\x1b[0m it's\r\n\r"
    run_process(BINARY, "run", "--validators", 4, "--report-dir", tmp_path, "--", "true", word)
    command = html.unescape(re.search("<pre>(wildgate run.*?)</pre>", (tmp_path / "report.html").read_text(), re.S)[1])
    print_last_argument = 'wildgate() { shift $(($# - 1)); printf %s "$1"; }; '
    assert subprocess.check_output(["sh", "-c", print_last_argument + command]) == word.encode()


@pytest.mark.parametrize("behavior", ["hide_block", "split_views"])
def test_lost_quorum_is_missed(network, behavior):
    network.inject_fault("hostile", validators=[3], behaviors=[behavior])
    network.inject_fault("crash", validators=[0])
    assert_health(network, "no quorum: 2 of 3")
    assert wait_until(lambda: "no_quorum" in json.dumps(network.call_control("/v1/timeline").body["outages"]), 30)


def test_wiped_hostile_validators_count_as_voters(network):
    network.inject_fault("hostile", validators=[3], behaviors=["withhold_data"])
    network.inject_fault("crash", validators=[0])
    network.inject_fault("crash", validators=[3], disk="wipe", duration="1s")
    is_restarted = wait_until(lambda: get_dashboard_state(network)["validators"][3]["process"] == "running", 30)
    require_setup(is_restarted, "validator 3 did not restart")

    assert_health(network, "no quorum: 2 of 3")
    assert get_dashboard_state(network)["validators"][3]["is_restarting"]


@pytest.mark.parametrize("fault_type", ["refuse_write", "hold_write", "lose_response"])
def test_dashboard_is_live_while_writes_fail(network, fault_type):
    network.inject_fault(fault_type, key="table")
    assert_health(network, f"live, except for writes selected by {fault_type}")
    network.inject_fault(fault_type)
    assert_health(network, f"writes fail or wait: {fault_type}")


def test_dashboard_reports_failure_while_writes_succeed(start_network):
    network = start_network("gateways = 2")
    network.inject_fault("hold_write", delay="1ms")
    assert_health(network, "live, except for writes selected by hold_write")
    network.inject_fault("refuse_write", gateways=[1])
    assert_health(network, "writes fail or wait: refuse_write on gateway 1")
    network.inject_fault("lose_response", kind="*")
    assert_health(network, "writes fail or wait: lose_response, refuse_write on gateway 1")


def test_last_ended_fault_vanishes(network):
    first_id = network.inject_fault("refuse_read", key="last", count=1)
    for _ in range(20):
        fault_id = network.inject_fault("refuse_write")
        require_setup(network.write_records().status != 200, "the write was not refused")
        network.end_fault(fault_id)
    network.call_node("/v1/records?key=last")
    is_ended = wait_until(lambda: all(fault["end_unix_ms"] for fault in network.list_started_faults()), 30)
    has_requests = wait_until(lambda: all(fault["selected_requests"] for fault in network.list_started_faults()), 30)
    require_setup(is_ended and has_requests, "a fault is in force or lists no request")
    assert get_dashboard_state(network)["faults"][-1]["id"] == first_id


def test_view_is_zero_without_running_validators(network):
    network.inject_fault("crash", validators="leader")
    network.retry_write().require_body()
    require_setup(wait_until(lambda: any(network.get_state()["view"].values()), 30), "the view did not change")
    network.inject_fault("crash", validators="all")
    assert any(network.get_state()["view"].values())


def test_report_doubles_gateway_outage(tmp_path, start_run):
    run = start_run(options=["--report-dir", "report"])
    run.save_records()
    os.kill(run.get_pid(), signal.SIGKILL)
    time.sleep(3)
    duration_s = run.finish_run()["duration_ms"] / 1000
    outage_s = float(re.search(r"accepted no write for ([\d.]+) s", (tmp_path / "report/report.html").read_text())[1])
    assert outage_s <= duration_s + 0.5


def test_incomplete_audit_reports_no_late_draws(run):
    (run.directory / "genesis.json").unlink()
    report = run.finish_run()
    assert (report["late_draw_count"], report["forced_draw_count"]) == (None, None)


def test_evicted_fault_hides_inconclusive_run(start_run):
    run = start_run('[[faults]]\ntype = "lose_response"\nkind = "absent"')
    run.save_records()
    run.heal_faults().require_body()
    for _ in range(4_100):
        run.end_fault(run.inject_fault("refuse_read", key="unused", optional=True))
    assert run.finish_run()["verdict"] == "inconclusive"
