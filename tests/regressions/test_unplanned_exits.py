"""A node that exits without a fault says nothing about the app, so the run is neither passed nor failed."""

import signal

import pytest

from harness.conditions import require_setup, wait_until
from harness.processes import send_signal


@pytest.mark.parametrize(("option", "expected_code"), [("--fail-on-findings", 0), ("--fail-on-inconclusive", 3)])
def test_crash_of_a_validator_makes_the_run_inconclusive(start_run, option, expected_code):
    run = start_run(options=[option])
    run.save_records()
    send_signal([run.get_pid("validators", 3)], signal.SIGKILL)
    require_setup(wait_until(lambda: run.get_state()["validators"][3]["process"] == "failed", 60), "no exit is noticed")
    report = run.finish_run()
    assert (report["verdict"], run.process.returncode) == ("inconclusive", expected_code)
    assert [check["name"] for check in report["checks"] if check["verdict"] != "passed"] == ["validator 3"]
