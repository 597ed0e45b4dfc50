"""The verdicts and reports of `wildgate explore`."""

import json
import os
import shutil
import socket
import sys
from pathlib import Path

import pytest

from harness.conditions import require_setup
from harness.processes import BINARY, run_process

SHORT_SEARCH = ("--seed=1", "--runs=0", "--long-delay=0", "--jobs=4")
LONG_SEARCH = ("--seed=1", "--runs=0", "--long-delay=4s", "--jobs=4")
APP_PRELUDE = """
import http.client, json, os, shutil, signal, socket, sys, time
from harness.connections import open_connection, send_request
URL = os.environ["WILDGATE_URL"]

def save_bet(idempotency_key="bet", key="table", timeout_s=60):
    '''Returns the statuses of the attempts that failed.'''
    body, statuses = {"records": [{"kind": "bet", "key": key, "data": 1}]}, []
    headers = {"Idempotency-Key": idempotency_key} if idempotency_key else {}
    while (status := send_request(URL, "/v1/records", body, headers, timeout_s=timeout_s).status) != 200:
        statuses.append(status)
        time.sleep(1 if status in (429, 503) else 0.05)
    return statuses

def read_scenario():
    with open(os.environ["PYTEST_ADDOPTS"].rpartition("=")[2].replace("tests.xml", "scenario.toml")) as file:
        return file.read()

def has_fault(*words):
    '''Whether the run's scenario has all `words`. Unlike a deadline, that does not depend on the machine's load.'''
    return all(word in read_scenario() for word in words)

def count_run(path="runs"):
    with open(path, "ab", buffering=0) as file:
        file.write(b".")
        return file.tell()
"""


@pytest.fixture
def explore_app(tmp_path):
    def explore_app(source, *options, binary=BINARY, **environment):
        """Returns the exit code and the content of failures.json, if it exists."""
        (tmp_path / "app.py").write_text(APP_PRELUDE + source)
        environment = os.environ | {"PYTHONPATH": str(Path(__file__).parent)} | environment
        command = [binary, "explore", *options, "--", sys.executable, "app.py"]
        result = run_process(*command, cwd=tmp_path, env=environment, timeout_s=400)
        print(result.stdout, result.stderr)
        path = tmp_path / "explore-report/failures.json"
        return result.returncode, json.loads(path.read_text()) if path.exists() else None

    return explore_app


def test_logged_timeout_hides_no_failed_assertion(explore_app):
    source = """
if 504 in save_bet():
    print("request timed out, retrying", flush=True)
    raise AssertionError("charged twice")
"""
    exit_code, report = explore_app(source, *SHORT_SEARCH)
    assert (exit_code, report["failures"][0]["message"]) == (4, "AssertionError: charged twice")


def test_assertion_with_a_timeout_among_its_values_does_not_pass(explore_app):
    source = """
save_bet()
assert not has_fault("hold_write", "4s"), "<Reply.TIMEOUT: 2> != <Reply.ACCEPTED: 1>"
"""
    exit_code, report = explore_app(source, *LONG_SEARCH)
    assert (exit_code, ["assertion" in failure["note"] for failure in report["failures"]]) == (3, [True])


@pytest.mark.parametrize(("has_later_request", "expected_code"), [(True, 3), (False, 0)])
def test_search_is_inconclusive_if_the_command_heals_before_a_request(explore_app, has_later_request, expected_code):
    source = f"""
import wildgate
save_bet("first")
wildgate.Network.attach().heal_faults()
if {has_later_request}:
    save_bet("second")
"""
    assert explore_app(source, *SHORT_SEARCH)[0] == expected_code


def test_timeout_without_a_replay_is_undecided(explore_app):
    exit_code, report = explore_app("if 504 in save_bet(): raise TimeoutError", *SHORT_SEARCH, "--max-shrinks=0")
    assert (exit_code, report["failures"][0]["status"]) == (3, "undecided")


def test_hang_of_two_short_faults_is_replayed_without_the_long_ones(explore_app):
    source = """
has_unknown_outcome = {0, 504} & {*save_bet("first"), *save_bet("second")}
event_count = 0
while event_count < 2:
    try:
        with open_connection(URL) as connection:
            connection.request("GET", f"/v1/records/stream?from={event_count}")
            response = connection.getresponse()
            while response.status == 200 and event_count < 2 and (line := response.readline()):
                event_count += line == b"\\n"
    except (OSError, http.client.HTTPException):
        time.sleep(0.05)
        continue
    if response.status == 200 and event_count < 2 and has_unknown_outcome:
        raise TimeoutError
    time.sleep(float(response.getheader("Retry-After", 0)))
"""
    exit_code, report = explore_app(source, "--seed=1", "--long-delay=0", "--jobs=4")
    assert (exit_code, len(report["failures"][0]["faults"])) == (4, 2)
    assert "TimeoutError" in report["failures"][0]["message"]


def test_schedules_that_cannot_start_make_the_search_inconclusive(explore_app, tmp_path):
    (tmp_path / "temporary").mkdir()
    (tmp_path / "link").symlink_to("temporary")
    source = "save_bet()\nif count_run() == 5:\n    os.remove('link')\n    open('link', 'w')"
    exit_code, report = explore_app(source, *SHORT_SEARCH[:-1], "--jobs=1", TMPDIR=str(tmp_path / "link"))
    assert (exit_code, report["searched_count"] > 0) == (3, True)
    assert report["searched_count"] + report["unchecked_count"] == report["schedule_count"]


def test_search_continues_after_a_reinstallation(explore_app, tmp_path):
    binary = shutil.copy(BINARY, tmp_path / "wildgate")
    shutil.copy(BINARY, tmp_path / "new")
    source = "save_bet(None)\nif count_run() == 2: os.replace('new', 'wildgate')"
    _, report = explore_app(source, *SHORT_SEARCH, "--max-shrinks=0", binary=binary)
    assert report["searched_count"] == report["schedule_count"]


def test_run_that_loses_its_supervisor_is_repeated(explore_app):
    source = """
save_bet()
if count_run() == 3:
    with open(os.environ["WILDGATE_DATA_DIR"] + "/network.json") as file:
        os.kill(json.load(file)["supervisor_pid"], signal.SIGKILL)
    time.sleep(60)
"""
    exit_code, report = explore_app(source, *SHORT_SEARCH)
    assert exit_code == 0
    assert report["searched_count"] == report["schedule_count"]


def test_failed_search_leaves_no_earlier_report_but_keeps_its_scenario(explore_app, tmp_path):
    _, report = explore_app("save_bet(None)", *SHORT_SEARCH, "--max-shrinks=0")
    require_setup(report["failures"], "the first search has no failure")
    assert explore_app("sys.exit(1)", "--scenario=explore-report/failure-1.toml") == (1, None)
    assert [path.name for path in (tmp_path / "explore-report").iterdir()] == ["failure-1.toml"]


def test_failure_names_the_port_and_the_faults_of_the_scenario(explore_app, tmp_path):
    (tmp_path / "base.toml").write_text('[[faults]]\ntype = "lose_response"\ncount = 1')
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port_option = f"--port={listener.getsockname()[1]}"
    _, report = explore_app("save_bet(None)", port_option, "--scenario=base.toml", "--time-limit=1ms")
    assert port_option in report["failures"][0]["repeat_command"]
    assert ["lose_response" in fault for fault in report["failures"][0]["faults"]] == [True]


def test_logged_timeout_hides_no_failure_without_an_exception(explore_app):
    source = """
save_bet()
if has_fault("hold_write", "4s"):
    sys.exit("request timed out, retrying\\nFAIL: charged twice")
"""
    exit_code, report = explore_app(source, *LONG_SEARCH)
    [failure] = report["failures"]
    assert (exit_code, failure["status"], failure["message"]) == (3, "undecided", "FAIL: charged twice")


def test_exception_of_a_wrapper_does_not_replace_a_timeout(explore_app):
    source = """
import subprocess
save_bet()
if has_fault("hold_write", "4s"):
    subprocess.run([sys.executable], input=b"raise TimeoutError", check=True)
"""
    exit_code, report = explore_app(source, *LONG_SEARCH)
    assert (exit_code, ["JUnit" in failure["note"] for failure in report["failures"]]) == (3, [True])


def test_delays_on_many_keys_are_not_blamed_for_a_timeout(explore_app):
    source = """
for index in range(3):
    save_bet(str(index), f"wallet/{index}")
if has_fault("hold_write", "300ms", "per_key"):
    raise TimeoutError
"""
    exit_code, report = explore_app(source, *SHORT_SEARCH)
    assert (exit_code, ["each key" in failure["note"] for failure in report["failures"]]) == (3, [True])


def test_hang_on_one_of_many_keys_is_reproduced_with_one_request(explore_app):
    source = """
if 504 in [save_bet(str(index), f"wallet/{index}") for index in range(3)][2]:
    raise TimeoutError
"""
    exit_code, report = explore_app(source, *SHORT_SEARCH)
    assert (exit_code, "per key" in report["failures"][0]["faults"][0]) == (4, False)


def test_failure_of_concurrent_runs_is_not_reproduced(explore_app):
    """The search's run fails, and so does each replay that overlaps with another."""
    source = """
import fcntl
if 504 in save_bet():
    with open("lock", "w") as file:
        fcntl.flock(file, fcntl.LOCK_SH)
        if count_run() == 1:
            sys.exit("OSError: the file is in use")
        time.sleep(1)
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            sys.exit("OSError: the file is in use")
"""
    exit_code, report = explore_app(source, *SHORT_SEARCH)
    assert (exit_code, [failure["status"] for failure in report["failures"]]) == (3, ["not_reproduced"])


def test_other_failure_in_the_replay_of_a_timeout_counts(explore_app):
    source = """
save_bet()
if has_fault("drop_request"):
    sys.exit("timed out" if count_run() == 1 else "FAIL: charged twice")
"""
    exit_code, report = explore_app(source, *SHORT_SEARCH)
    assert (exit_code, report["failures"][0]["message"]) == (4, "FAIL: charged twice")


def test_timeout_is_undecided_if_a_run_without_faults_has_it_too(explore_app):
    source = """
save_bet()
if has_fault("drop_request") or (os.path.exists("runs") and not has_fault("faults")):
    count_run()
    raise TimeoutError
"""
    exit_code, report = explore_app(source, *SHORT_SEARCH)
    assert (exit_code, ["without faults" in failure["note"] for failure in report["failures"]]) == (3, [True])


def test_load_that_starts_after_the_first_run_makes_no_timeout_a_hang(explore_app):
    """The sleep is that load. It slows the run without faults as much as the one that times out."""
    source = """
save_bet()
is_delayed = has_fault("delay_receipt", "1500ms")
if is_delayed or (os.path.exists("runs") and not has_fault("faults")):
    count_run()
    time.sleep(8)
if is_delayed:
    raise TimeoutError
"""
    options = ["--seed=1", "--runs=0", "--long-delay=1500ms", "--jobs=4", "--run-timeout=2m", "--time-limit=6m"]
    exit_code, report = explore_app(source, *options)
    assert (exit_code, [failure["status"] for failure in report["failures"]]) == (0, ["timeout"])


@pytest.mark.parametrize(("has_hang", "expected"), [(True, (4, ["reproduced"])), (False, (0, ["timeout"]))])
def test_timeout_that_does_not_recur_hides_no_hang_under_the_same_type_of_fault(explore_app, has_hang, expected):
    source = f"""
import zlib
statuses = [save_bet(str(index)) for index in range(3)]
if {has_hang} and statuses[2] and not any(statuses[:2]) and has_fault("lose_response"):
    raise TimeoutError
if has_fault("lose_response", "once_per_kind") and count_run(str(zlib.crc32(read_scenario().encode()))) == 1:
    raise TimeoutError
"""
    exit_code, report = explore_app(source, *SHORT_SEARCH)
    assert (exit_code, [failure["status"] for failure in report["failures"]]) == expected


def test_logged_timeout_hides_no_summary_that_differs_only_in_its_values(explore_app):
    source = """
save_bet()
failed_count = int(has_fault("hold_write", "4s"))
print("request timed out, retrying" * failed_count, f"{failed_count} checks failed", sep="\\n")
sys.exit(failed_count)
"""
    exit_code, report = explore_app(source, *LONG_SEARCH)
    assert (exit_code, [failure["message"] for failure in report["failures"]]) == (3, ["1 checks failed"])


@pytest.mark.needs("node")
def test_timeout_of_a_node_suite_under_a_long_delay_is_not_blamed(explore_app, tmp_path):
    (tmp_path / "suite.test.mjs").write_text("""
import { describe, it } from "node:test";
import { setTimeout } from "node:timers/promises";
describe("table", { timeout: 100 }, () => it("saves a bet", ({ signal }) => setTimeout(60_000, 0, { signal })));
""")
    source = """
save_bet()
if has_fault("hold_write", "4s"):
    option = "--test-reporter-destination=" + os.environ["PYTEST_ADDOPTS"].rpartition("=")[2]
    os.execvp("node", ["node", "--test", "--test-reporter=junit", option, "suite.test.mjs"])
"""
    exit_code, report = explore_app(source, *LONG_SEARCH)
    assert (exit_code, ["--long-delay" in failure["note"] for failure in report["failures"]]) == (3, [True])
