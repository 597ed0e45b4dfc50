"""Counts the tests in the jobs' output, and prints the progress, the failures and the totals."""

import re
import shlex
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

from isolation import get_failure_directory
from jobs import Execution, Kind

PROGRESS_INTERVAL_S = 30
MAX_EXCERPT_LINE_COUNT = 40
MAX_LINE_LENGTH = 600
MESSAGE_LINE_COUNT = 14
TAIL_LINE_COUNT = 20
SUMMARY_PATTERNS = {
    Kind.LIBTEST: re.compile(r"^test result: .*", re.MULTILINE),
    Kind.PYTEST: re.compile(r"^\d+ \w+(?:, \d+ (?:subtests )?\w+)* in [\d.]+s.*(?=\n*\Z)", re.MULTILINE),
    Kind.TAP: re.compile(r"^# (?:pass|fail|cancelled|skipped|todo) \d+$", re.MULTILINE),
}
OUTCOME_WORDS = {
    "passed": ["passed", "pass", "xpassed"],
    "failed": ["failed", "fail", "cancelled", "error", "errors"],
    "skipped": ["skipped", "ignored", "todo"],
    "expected failures": ["xfailed"],
}
MESSAGE_START_PATTERN = re.compile(r"---- .* stdout ----$|thread .* panicked at | *not ok \d|error(\[\w+\])?: ")
MESSAGE_END_PATTERN = re.compile(r"note: run with `RUST_BACKTRACE|stack backtrace:|failures:$| *(stack: |\.\.\.$)")
PYTEST_MESSAGE_PATTERN = re.compile(r"(E|FAILED|ERROR) |[^ ]+\.py:\d+: ")


def list_skip_lines(output: str) -> list[str]:
    return re.findall(r"(?:skipped: |^SKIPPED ).*", output, re.MULTILINE)


def count_outcomes(execution: Execution) -> Counter[str]:
    """A job with an error has at least one failure, and so has a test job that ran no test."""
    counts: Counter[str] = Counter()
    if pattern := SUMMARY_PATTERNS.get(execution.job.kind):
        for summary in pattern.findall(execution.output):
            for before, word, after in re.findall(r"(?:(\d+) )?([a-z]+)(?: (\d+)$)?", summary):
                for outcome, words in OUTCOME_WORDS.items():
                    counts[outcome] += int(before or after or 0) if word in words else 0
    elif not execution.error:
        counts["passed"] = 1
    # Rust tests and shell functions have no way to skip, other than to print a line and pass.
    if execution.job.kind in (Kind.LIBTEST, Kind.CHECK) and counts["passed"] and list_skip_lines(execution.output):
        counts.update(passed=-1, skipped=1)
    if execution.error or not counts.total():
        counts["failed"] = max(counts["failed"], 1)
    return +counts


def extract_excerpt(output: str) -> str:
    """Reduces a failed job's output to the messages of Rust, pytest and TAP, or else to its end."""
    lines, excerpt, remaining_count = [line[:MAX_LINE_LENGTH] for line in output.splitlines() if line], [], 0
    for line in lines:
        if MESSAGE_START_PATTERN.match(line):
            remaining_count = MESSAGE_LINE_COUNT
        elif MESSAGE_END_PATTERN.match(line):
            remaining_count = 0
        if remaining_count > 0 or PYTEST_MESSAGE_PATTERN.match(line):
            excerpt.append(line)
        remaining_count -= 1
    return "\n".join(excerpt[:MAX_EXCERPT_LINE_COUNT] or lines[-TAIL_LINE_COUNT:])


class Report:
    def __init__(self, output_directory: Path, repeat_options: Sequence[str]) -> None:
        """`repeat_options` are those of `scripts/test` that a repetition of a job needs."""
        self.output_directory, self.repeat_options = output_directory, repeat_options
        self.counts: Counter[str] = Counter()
        self.failure_texts: list[str] = []
        self.start_time = self.progress_time = time.monotonic()

    def print_line(self, text: str) -> None:
        print(f"[{time.monotonic() - self.start_time:4.0f} s] {text}", flush=True)

    def add_execution(self, execution: Execution, remaining_count: int) -> bool:
        """Returns whether the job passed."""
        job, counts = execution.job, count_outcomes(execution)
        # A build is no test, unless it fails.
        self.counts += counts if job.kind != Kind.BUILD or execution.error else Counter()
        for line in list_skip_lines(execution.output) if counts["skipped"] else []:
            self.print_line(line)
        if counts["failed"]:
            self.add_failure(execution)
        elif job.kind in (Kind.BUILD, Kind.CHECK):
            self.print_line(f"{job.name} took {execution.duration_s:.0f} s, {execution.cpu_time_s:.0f} s of CPU time")
        elif time.monotonic() - self.progress_time >= PROGRESS_INTERVAL_S:
            self.progress_time = time.monotonic()
            self.print_line(f"{remaining_count} jobs remain")
        return not counts["failed"]

    def add_failure(self, execution: Execution) -> None:
        job, directory = execution.job, get_failure_directory(self.output_directory, execution.job)
        lines = [f"== FAILED after {execution.duration_s:.0f} s: {job.name}: {execution.error or 'it ran no test'}"]
        if seed := job.environment.get("WILDGATE_DEFAULT_SEED"):
            command = ["scripts/test", job.stage, *self.repeat_options, "--job", job.name]
            lines += [f"repeat: {shlex.join(command)}", f"WILDGATE_DEFAULT_SEED: {seed}"]
        heading = "\n".join([*lines, f"logs: {directory}"])
        directory.mkdir(parents=True, exist_ok=True)
        (directory / "output.txt").write_text(f"{heading}\n{execution.output}")
        self.failure_texts.append(f"{heading}\n{extract_excerpt(execution.output)}")
        # CI may keep nothing but the output.
        self.print_line(f"{heading}\n{execution.output}")

    def print_summary(self) -> None:
        """CI may show only the end of the output."""
        for text in self.failure_texts:
            print(f"\n{text}")
        print()
        self.print_line(", ".join(f"{self.counts[outcome]} {outcome}" for outcome in ("skipped", "expected failures")))
        print(f"{self.counts['passed']} passed, {self.counts['failed']} failed")
