"""No failure, and no suite without tests, counts as passed."""

from pathlib import Path

import pytest

from jobs import Execution, Job, Kind
from report import Report, count_outcomes
from suites import collect_jobs, list_pytest_jobs

LIBTEST_SUMMARY = "test result: ok. {} passed; 0 failed; 0 ignored; 0 measured; 8 filtered out; finished in 0.01s\n"
PYTEST_SOURCE = """
import pytest

@pytest.fixture(scope="module")
def network(): pass

def test_first(network): pass
def test_second(network): pass
def test_alone(tmp_path): pass

@pytest.mark.open_bug("message", is_intermittent=True)
def test_intermittent(): pass
"""


@pytest.mark.parametrize(
    ("kind", "error", "output", "expected_counts"),
    [
        (Kind.LIBTEST, None, LIBTEST_SUMMARY.format(1), {"passed": 1}),
        (Kind.LIBTEST, None, LIBTEST_SUMMARY.format(0), {"failed": 1}),
        (Kind.LIBTEST, None, "skipped: a, because b\n" + LIBTEST_SUMMARY.format(1), {"skipped": 1}),
        (Kind.LIBTEST, "exit code -6", "", {"failed": 1}),
        (Kind.PYTEST, None, "2 passed, 1 xfailed in 61.00s (0:01:01)\n", {"passed": 2, "expected failures": 1}),
        (Kind.PYTEST, "exit code 1", "9 passed in 1s\n1 failed, 2 passed, 1 error in 2s\n", {"passed": 2, "failed": 2}),
        (Kind.PYTEST, None, "no tests ran in 0.01s\n", {"failed": 1}),
        (Kind.TAP, "exit code 1", "# tests 5\n# pass 3\n# fail 1\n# cancelled 1\n", {"passed": 3, "failed": 2}),
        (Kind.CHECK, "exit code 1", "", {"failed": 1}),
    ],
)
def test_outcomes_are_counted(kind: Kind, error: str | None, output: str, expected_counts: dict[str, int]) -> None:
    assert count_outcomes(Execution(Job("job", "rust", kind, []), error, output)) == expected_counts


def test_summary_has_the_message_the_seed_and_the_totals(tmp_path: Path, capsys: pytest.CaptureFixture[str]) -> None:
    job = Job("a.py::test[1]", "python", Kind.PYTEST, [], environment={"WILDGATE_DEFAULT_SEED": "77"})
    report = Report(tmp_path, ["--seed", "5"])
    report.add_execution(Execution(job, "exit code 1", "source line\nE  assert 1 == 2\n1 failed in 1.00s\n"), 0)
    capsys.readouterr()
    report.print_summary()
    lines = capsys.readouterr().out.splitlines()
    assert {"repeat: scripts/test python --seed 5 --job 'a.py::test[1]'", "E  assert 1 == 2"} <= set(lines)
    assert "source line" not in lines
    assert lines[-1] == "0 passed, 1 failed"
    [path] = tmp_path.glob("failures/*/output.txt")
    assert "WILDGATE_DEFAULT_SEED: 77" in path.read_text()


def test_only_tests_with_a_shared_fixture_share_a_job(tmp_path: Path) -> None:
    (tmp_path / "test_sample.py").write_text(PYTEST_SOURCE)
    jobs = list_pytest_jobs(str(tmp_path), "regressions")
    assert [(job.stage, [word.partition("::")[2] for word in job.command if "::" in word]) for job in jobs] == [
        ("regressions", ["test_first", "test_second"]),
        ("regressions", ["test_alone"]),
        ("intermittent", ["test_intermittent"]),
    ]


def test_suite_without_tests_fails(tmp_path: Path) -> None:
    jobs, failures = collect_jobs({"rust": list, "python": lambda: list_pytest_jobs(str(tmp_path), "python")})
    assert jobs == []
    assert [failure.job.name for failure in failures if count_outcomes(failure)["failed"]] == ["rust", "python"]
