"""Runs the builds and static checks, and then all tests from one queue. No failed job is retried."""

import argparse
import functools
import hashlib
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path

from builds import OPTIMIZED_BINARY_PATH, PACKAGE_DIRECTORY, RELEASE_0_2_PATH, list_build_jobs
from isolation import can_create_network_namespace, execute_job, find_tmpfs
from jobs import OUTPUT_DIRECTORY, TARGET_DIRECTORY, Execution, Job, Kind
from report import Report
from resources import DURATIONS_HEADER, DURATIONS_PATH, Measurement, assign_resources, format_row, read_measurements
from scheduler import CoreGroup, run_queue, split_cores
from suites import collect_jobs, list_suites

DEFAULT_STAGES = ["lint", "rust", "python", "typescript", "csharp", "conformance", "packages", "regressions"]
NIGHTLY_STAGES = ["intermittent", "benchmarks"]
DEFAULT_SEED = 1
LAST_DURATIONS_PATH = OUTPUT_DIRECTORY / "durations.tsv"
LAST_JOB_NAMES_PATH = OUTPUT_DIRECTORY / "job-names.txt"
# Shorter jobs are left out of the table.
MIN_LISTED_DURATION_S = 0.5
# Each build uses all cores, but its serial parts leave some idle.
CORES_PER_BUILD = 4


def parse_arguments() -> argparse.Namespace:
    all_stages = DEFAULT_STAGES + NIGHTLY_STAGES
    parser = argparse.ArgumentParser(prog="scripts/test", description=__doc__)
    add_option = parser.add_argument
    add_option("stages", nargs="*", metavar="STAGE", help=f"{', '.join(all_stages)} (default: all but the last two)")
    add_option("--job", action="append", default=[], metavar="TEXT", help="run only the jobs whose name contains TEXT")
    add_option("--seed", type=int, metavar="N", help=f"each test's seed derives from N (default: {DEFAULT_SEED})")
    nightly_help = "build with overflow checks, use no tmpfs, and default to a random seed and to all stages"
    add_option("--nightly", action="store_true", help=nightly_help)
    add_option("--binary", type=lambda path: Path(path).resolve(), help="test this binary instead of building one")
    add_option("--update-durations", action="store_true", help="only copy the last run's times to tests/durations.tsv")
    arguments = parser.parse_intermixed_args()
    if unknown_stages := [stage for stage in arguments.stages if stage not in all_stages]:
        parser.error(f"unknown stage {unknown_stages[0]!r}; expected {', '.join(all_stages)}")
    if arguments.binary and not os.access(arguments.binary, os.X_OK):
        parser.error(f"--binary {arguments.binary} is not executable")
    if arguments.update_durations and not LAST_DURATIONS_PATH.exists():
        parser.error(f"{LAST_DURATIONS_PATH} does not exist; run the tests first")
    arguments.stages = arguments.stages or (all_stages if arguments.nightly else DEFAULT_STAGES)
    if arguments.seed is None:
        arguments.seed = random.randrange(1 << 32) if arguments.nightly else DEFAULT_SEED
    return arguments


def update_durations() -> None:
    """After a run of all stages, it also drops the jobs that no longer exist."""
    measurements = read_measurements(DURATIONS_PATH) | read_measurements(LAST_DURATIONS_PATH)
    names = LAST_JOB_NAMES_PATH.read_text().splitlines() if LAST_JOB_NAMES_PATH.exists() else measurements
    listed_names = [name for name in names if measurements.get(name, (0,))[0] >= MIN_LISTED_DURATION_S]
    DURATIONS_PATH.write_text(
        DURATIONS_HEADER + "".join(format_row(name, measurements[name]) for name in sorted(listed_names))
    )


def build_test_environment(job_name: str, seed: int, binary_path: Path) -> dict[str, str]:
    # 48 bits are exact in JavaScript.
    default_seed = int.from_bytes(hashlib.sha256(f"{seed} {job_name}".encode()).digest()[:6])
    environment = {"WILDGATE_DEFAULT_SEED": default_seed, "PROPTEST_RNG_SEED": seed, "WILDGATE_BINARY": binary_path}
    environment["WILDGATE_PACKAGE_DIR"] = PACKAGE_DIRECTORY
    if RELEASE_0_2_PATH.exists():
        environment["WILDGATE_BINARY_0_2"] = RELEASE_0_2_PATH
    return {name: str(value) for name, value in environment.items()}


def run_jobs(jobs: Sequence[Job], groups: Sequence[CoreGroup], report: Report) -> Iterator[Execution]:
    """Yields the executions that passed."""
    executions = run_queue(jobs, groups, functools.partial(execute_job, output_directory=OUTPUT_DIRECTORY))
    for count, execution in enumerate(executions, 1):
        if report.add_execution(execution, remaining_count=len(jobs) - count):
            yield execution


def run_builds(arguments: argparse.Namespace, cores: Sequence[int], report: Report) -> bool:
    """Returns whether the tests can run, which a failed static check does not prevent."""
    jobs = list_build_jobs(arguments.stages, needs_optimized_binary=not arguments.binary)
    report.print_line(f"running {', '.join(job.name for job in jobs)}")
    passed_executions = run_jobs(jobs, [CoreGroup(cores, len(cores) / CORES_PER_BUILD)], report)
    passed_names = {execution.job.name for execution in passed_executions}
    return all(job.name in passed_names for job in jobs if job.kind == Kind.BUILD)


def select_jobs(arguments: argparse.Namespace, report: Report) -> list[Job]:
    jobs, failures = collect_jobs(list_suites(arguments.stages))
    if not failures and set(DEFAULT_STAGES) - {"lint"} <= set(arguments.stages):
        LAST_JOB_NAMES_PATH.write_text("".join(f"{job.name}\n" for job in jobs))
    jobs = [job for job in jobs if job.stage in arguments.stages]
    for text in arguments.job:
        if not any(text in job.name for job in jobs):
            failures.append(Execution(Job(f"--job {text}", "", Kind.CHECK, []), "no job's name contains it", ""))
    for failure in failures:
        report.add_execution(failure, len(jobs))
    return [job for job in jobs if not arguments.job or any(text in job.name for text in arguments.job)]


def run_tests(arguments: argparse.Namespace, cores: Sequence[int], report: Report) -> None:
    jobs = select_jobs(arguments, report)
    if not jobs:
        return
    for job in jobs:
        job.environment |= build_test_environment(job.name, arguments.seed, arguments.binary or OPTIMIZED_BINARY_PATH)
    assign_resources(jobs)
    # The builds leave gigabytes of dirty pages, whose later writeback would delay the fsyncs of running networks.
    subprocess.run(["sync", "--file-system", TARGET_DIRECTORY], check=True)
    report.print_line(
        f"running {len(jobs)} jobs on {len(cores)} cores with --seed {arguments.seed}, "
        f"{'with' if can_create_network_namespace() else 'without'} network namespaces, "
        f"{'with' if find_tmpfs() else 'without'} a tmpfs"
    )
    with LAST_DURATIONS_PATH.open("w", buffering=1) as file:
        file.write(DURATIONS_HEADER)
        for execution in run_jobs(jobs, split_cores(cores), report):
            file.write(format_row(execution.job.name, Measurement(execution.duration_s, execution.cpu_time_s)))


def run_command() -> int:
    arguments = parse_arguments()
    if arguments.update_durations:
        update_durations()
        return 0
    # Each of a thousand pytest processes would otherwise compile the plugins and the harness again.
    os.environ.pop("PYTHONDONTWRITEBYTECODE", None)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    shutil.rmtree(OUTPUT_DIRECTORY, ignore_errors=True)
    OUTPUT_DIRECTORY.mkdir(parents=True)
    cores = sorted(os.sched_getaffinity(0))
    repeat_options = ["--seed", str(arguments.seed)]
    if arguments.binary:
        repeat_options += ["--binary", str(arguments.binary)]
    if arguments.nightly:
        repeat_options.append("--nightly")
        os.environ.setdefault("CARGO_PROFILE_RELEASE_OVERFLOW_CHECKS", "true")
        os.environ.setdefault("TMPDIR", tempfile.gettempdir())
    report = Report(OUTPUT_DIRECTORY, repeat_options)
    try:
        if run_builds(arguments, cores, report):
            run_tests(arguments, cores, report)
    except KeyboardInterrupt:
        report.add_execution(Execution(Job("scripts/test", "", Kind.CHECK, []), "interrupted", ""), 0)
    report.print_summary()
    return 1 if report.counts["failed"] else 0


if __name__ == "__main__":
    sys.exit(run_command())
