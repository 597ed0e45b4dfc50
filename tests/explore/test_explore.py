"""`wildgate explore` on `table_app.py`."""

import json
import os
import shlex
import signal
import subprocess
import sys
import time
import tomllib
from pathlib import Path
from xml.etree import ElementTree

import pytest

BINARY = os.environ.get("WILDGATE_BINARY") or "wildgate"
APP = [sys.executable, str(Path(__file__).with_name("table_app.py"))]
SHORT_SEARCH = ["--seed=1", "--runs=2", "--long-delay=0", "--jobs=4"]
FAILED_JUNIT_CASE = '<testcase name="bet"><failure message="no database"/></testcase>'


def run_explore(directory, options, command):
    arguments = [BINARY, "explore", *options, "--", *command]
    return subprocess.run(arguments, cwd=directory, capture_output=True, text=True, check=False)


def list_failures(directory, status="reproduced"):
    report = json.loads((directory / "explore-report/failures.json").read_bytes())
    return [failure for failure in report["failures"] if failure["status"] == status]


def read_faults(directory, failure):
    return tomllib.loads((directory / "explore-report" / failure["scenario_file"]).read_text())["faults"]


def test_correct_app_passes_although_long_delays_exceed_its_timeout(tmp_path):
    result = run_explore(tmp_path, ["--seed=1", "--jobs=6", "--json"], APP)
    report = json.loads(result.stdout)
    assert (result.returncode, report["verdict"]) == (0, "passed"), result.stdout
    assert report["searched_count"] == report["schedule_count"] > 40
    assert {failure["status"] for failure in report["failures"]} == {"timeout"}


def test_defect_in_the_third_write_shrinks_to_one_fault_that_repeats(tmp_path):
    kept_path = tmp_path / "explore-report/failure-notes.txt"
    kept_path.parent.mkdir()
    kept_path.write_text("mine")
    assert run_explore(tmp_path, SHORT_SEARCH, [*APP, "new_key_for_third_bet"]).returncode == 4
    failure = list_failures(tmp_path)[0]
    [fault] = read_faults(tmp_path, failure)
    assert (fault["kind"], fault["skip"], fault["count"]) == ("bet", 2, 1)
    assert (failure["message"], failure["failed_replay_count"]) == ("finding duplicate_write", 5)
    replay = subprocess.run([BINARY, *shlex.split(failure["repeat_command"])[1:]], cwd=tmp_path, capture_output=True)
    assert (replay.returncode, b"duplicate_write" in replay.stderr) == (1, True)

    page = (tmp_path / "explore-report/report.html").read_text()
    assert "&lt;b&gt;table" in page
    assert "<b>table" not in page
    assert ElementTree.parse(tmp_path / "explore-report/junit.xml").find(".//failure") is not None

    assert run_explore(tmp_path, [*SHORT_SEARCH, "--time-limit=1ms"], APP).returncode == 3
    assert {path.name for path in kept_path.parent.iterdir()} == {
        "failure-notes.txt",
        "failures.json",
        "junit.xml",
        "report.html",
    }


def test_defect_after_the_timeout_of_the_app_needs_a_long_delay(tmp_path):
    assert run_explore(tmp_path, ["--seed=1", "--jobs=6", "--runs=0"], [*APP, "new_key_after_timeout"]).returncode == 4
    [fault] = read_faults(tmp_path, list_failures(tmp_path)[0])
    assert fault["delay"] in ("1333ms", "1500ms")


def test_timeout_after_one_short_fault_is_a_failure(tmp_path):
    assert run_explore(tmp_path, SHORT_SEARCH, [*APP, "hang_after_refused_read"]).returncode == 4
    [failure] = list_failures(tmp_path)
    assert [fault["type"] for fault in read_faults(tmp_path, failure)] == ["refuse_read"]


def test_timeout_long_after_a_long_delay_has_ended_is_a_failure(tmp_path):
    options = ["--seed=1", "--jobs=8", "--runs=0", "--long-delay=1500ms"]
    assert run_explore(tmp_path, options, [*APP, "hang_after_timeout"]).returncode == 4
    [failure] = list_failures(tmp_path)
    assert [fault["delay"] for fault in read_faults(tmp_path, failure)] == ["1500ms"]


def test_refusal_of_a_retry_is_no_proof_that_the_write_is_not_saved(tmp_path):
    assert run_explore(tmp_path, SHORT_SEARCH, [*APP, "new_key_after_refusal"]).returncode == 4
    [fault] = read_faults(tmp_path, list_failures(tmp_path)[0])
    assert (fault["type"], fault["status"]) == ("lose_response", 503)


def test_app_that_needs_a_periodic_beacon_gets_one(tmp_path):
    script = f'curl --silent "$WILDGATE_URL/v1/genesis" | grep -vq on_demand && {shlex.join(APP)} new_key_for_third_bet'
    assert run_explore(tmp_path, SHORT_SEARCH, ["sh", "-c", script]).returncode == 4
    assert "beacon_mode" not in tomllib.loads((tmp_path / "explore-report/failure-1.toml").read_text())


def test_app_that_needs_rounds_on_demand_is_not_blamed_for_a_periodic_beacon(tmp_path):
    read_url = "curl --silent --retry 9 --retry-all-errors $WILDGATE_URL/v1"
    script = f"{read_url}/heights > /dev/null && {read_url}/genesis | grep -q on_demand"
    result = run_explore(tmp_path, ["--seed=1", "--runs=0", "--long-delay=1s", "--jobs=4"], ["sh", "-c", script])
    assert (result.returncode, "periodic beacon are ignored" in result.stderr) == (0, True), result.stdout


def test_schedule_that_always_fails_replaces_one_that_failed_by_chance(tmp_path):
    options = ["--seed=1", "--runs=0", "--long-delay=0", "--jobs=1"]
    assert run_explore(tmp_path, options, [*APP, "exit_after_504_and_one_reset"]).returncode == 4
    [failure] = list_failures(tmp_path)
    assert (failure["failed_replay_count"], read_faults(tmp_path, failure)[0]["mode"]) == (5, "504")


def test_first_of_equally_simple_schedules_is_reported_although_it_ends_later(tmp_path):
    options = ["--seed=1", "--runs=0", "--long-delay=0", "--jobs=4"]
    assert run_explore(tmp_path, options, [*APP, "new_key_and_slow_reconnection"]).returncode == 4
    [fault] = read_faults(tmp_path, list_failures(tmp_path)[0])
    assert (fault["type"], fault.keys() & {"mode", "status"}) == ("lose_response", set())


def test_tests_that_cannot_run_side_by_side_are_not_blamed(tmp_path):
    command = ["flock", "--nonblock", "lock", "sh", "-c", f"{shlex.join(APP)} && sleep 0.5"]
    result = run_explore(tmp_path, ["--seed=1", "--runs=0", "--long-delay=0"], command)
    assert result.returncode == 0, result.stdout


def test_failure_that_no_replay_repeats_is_inconclusive(tmp_path):
    script = f"{shlex.join(APP)} && echo >> runs && [ $(wc -l < runs) != 3 ]"
    options = ["--seed=1", "--runs=0", "--long-delay=0", "--jobs=1"]
    assert run_explore(tmp_path, options, ["sh", "-c", script]).returncode == 3
    assert [failure["replay_count"] for failure in list_failures(tmp_path, "not_reproduced")] == [3]


@pytest.mark.parametrize(
    ("options", "command", "expected_text"),
    [
        ([], ["sh", "-c", "echo no database; exit 7"], "with exit code 7; its output ends with:\n"),
        ([], ["sh", "-c", 'echo "$0" > "$1"; exit 7', FAILED_JUNIT_CASE, "{junit}"], 'in test "bet": no database'),
        ([], ["true"], "sent no request"),
        (["--select-test=-k"], APP, "lacks {test}"),
        (["--report-dir=/proc/report"], APP, "cannot use --report-dir"),
    ],
)
def test_unusable_command_or_option_is_an_error(tmp_path, options, command, expected_text):
    result = run_explore(tmp_path, options, command)
    assert (result.returncode, expected_text in result.stderr) == (1, True), result.stderr


def list_processes_with(variable):
    def has_variable(path):
        try:
            return variable in path.read_bytes()
        except OSError:
            return False

    return [path.parent.name for path in Path("/proc").glob("[0-9]*/environ") if has_variable(path)]


@pytest.mark.parametrize("stop_signal", [signal.SIGINT, signal.SIGKILL])
def test_signal_leaves_no_process(tmp_path, stop_signal):
    script = f"{shlex.join(APP)} && if [ -e passed ]; then touch waiting; sleep 600; else touch passed; fi"
    command = [BINARY, "explore", *SHORT_SEARCH, "--", "sh", "-c", script]
    temporary_directory = tmp_path / "temporary"
    temporary_directory.mkdir()
    variable = f"TMPDIR={temporary_directory}".encode()
    with subprocess.Popen(command, cwd=tmp_path, env={**os.environ, "TMPDIR": str(temporary_directory)}) as process:
        while not (tmp_path / "waiting").exists():
            assert process.poll() is None
            time.sleep(0.05)
        assert len(list_processes_with(variable)) > 4
        process.send_signal(stop_signal)
    if stop_signal == signal.SIGINT:
        assert (process.returncode, list_processes_with(variable), list(temporary_directory.iterdir())) == (130, [], [])
        assert json.loads((tmp_path / "explore-report/failures.json").read_bytes())["is_interrupted"]
    deadline = time.monotonic() + 30
    while list_processes_with(variable):
        assert time.monotonic() < deadline
        time.sleep(0.05)
