"""The order, the weights and the isolation of jobs."""

import functools
import os
import random
from pathlib import Path
from typing import Any

import pytest

from isolation import execute_job, get_failure_directory
from jobs import Execution, Job, Kind
from resources import Measurement, Settings, apply_settings
from scheduler import GROUP_CORE_COUNT, CoreGroup, assign_jobs, run_queue, split_cores

FIRST_CORE = min(os.sched_getaffinity(0))


def create_job(name: str, script: str = "true", **fields: Any) -> Job:
    return Job(name, "rust", Kind.CHECK, ["sh", "-c", script], **fields)


def run_jobs(output_directory: Path, *jobs: Job, timeout_s: int = 60) -> list[Execution]:
    execute = functools.partial(execute_job, output_directory=output_directory, timeout_s=timeout_s)
    return list(run_queue(jobs, [CoreGroup([FIRST_CORE], 1)], execute))


@pytest.mark.parametrize("core_count", [1, 2, 4, 7, 32])
def test_every_job_runs_and_no_shared_group_is_overloaded(core_count: int) -> None:
    generator, groups = random.Random(core_count), split_cores(range(core_count))
    assert [core for group in groups for core in group.cores] == list(range(core_count))
    pending_jobs = [create_job(str(index), weight=generator.choice([0.25, 1, 3, 4])) for index in range(300)]
    while pending_jobs:
        for job, _ in list(assign_jobs(pending_jobs, groups)):
            pending_jobs.remove(job)
        for group in groups:
            weights = [job.weight for job in group.jobs]
            assert len(weights) <= 1 or (sum(weights) <= len(group.cores) and max(weights) < GROUP_CORE_COUNT)
        generator.choice([group for group in groups if group.jobs]).jobs.pop(0)


def test_longest_job_runs_first_and_a_failed_prerequisite_fails_its_dependent(tmp_path: Path) -> None:
    executions = run_jobs(
        tmp_path,
        create_job("short", expected_duration_s=1),
        create_job("after_short", expected_duration_s=9, prerequisites=["short"]),
        create_job("after_long", prerequisites=["long"]),
        create_job("long", "exit 3", expected_duration_s=5),
    )
    assert [(execution.job.name, execution.error) for execution in executions] == [
        ("long", "exit code 3"),
        ("short", None),
        ("after_short", None),
        ("after_long", "not run, because one of ['long'] failed"),
    ]


def test_job_is_pinned_and_leaves_no_process_or_directory(tmp_path: Path) -> None:
    script = 'setsid sleep 600 & echo $! "$TMPDIR"; grep Cpus_allowed_list /proc/self/status'
    [execution] = run_jobs(tmp_path, create_job("detaching", script))
    pid, temporary_directory, _, cores = execution.output.split()
    assert cores == str(FIRST_CORE)
    assert not Path("/proc", pid).exists()
    assert not Path(temporary_directory).exists()


def test_job_that_times_out_keeps_its_logs(tmp_path: Path) -> None:
    job = create_job("hanging", 'cd "$TMPDIR"; mkdir logs; truncate -s 2M logs/gateway.log chain.log; sleep 600')
    [execution] = run_jobs(tmp_path, job, timeout_s=5)
    assert execution.error == "timed out"
    assert [path.name for path in get_failure_directory(tmp_path, job).rglob("*.log")] == ["gateway.log"]


@pytest.mark.parametrize(
    ("settings", "measurement", "expected_weight"),
    [
        (Settings(default_duration_s=30), None, 1),
        (Settings(), Measurement(100, 1), 0.5),
        (Settings(), Measurement(10, 10), 3),
        (Settings(), Measurement(10, 39), 4),
        (Settings(weight=4), Measurement(100, 1), 4),
        (Settings(is_cpu_bound=True), Measurement(50, 50), 1),
        (Settings(is_cpu_bound=True), Measurement(50, 150), 3),
    ],
)
def test_weight_follows_cpu_use(settings: Settings, measurement: Measurement | None, expected_weight: float) -> None:
    job = create_job("test")
    apply_settings(job, settings, measurement)
    assert job.weight == expected_weight
