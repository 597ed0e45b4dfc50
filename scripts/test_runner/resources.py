"""Each test's weight, expected duration and isolation, from tests/jobs.toml and tests/durations.tsv."""

import fnmatch
import math
import tomllib
from collections.abc import Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from typing import NamedTuple

from jobs import REPOSITORY, Job
from scheduler import GROUP_CORE_COUNT

RULES_PATH = REPOSITORY / "tests/jobs.toml"
DURATIONS_PATH = REPOSITORY / "tests/durations.tsv"
DURATIONS_HEADER = "seconds\tcpu_seconds\tjob\n"
# A test that waits on timers reserves this multiple of its mean CPU use, for its bursts.
HEADROOM_FACTOR = 3.0
# Both are multiples of a power of two, so that the sums of weights are exact.
MIN_WEIGHT = 0.5
WEIGHT_STEP = 0.125
# A CPU-bound test gets one thread for each such amount of CPU time.
CPU_TIME_PER_THREAD_S = 60


class Measurement(NamedTuple):
    duration_s: float
    cpu_time_s: float


@dataclass(frozen=True)
class Settings:
    """tests/jobs.toml documents the fields."""

    weight: float | None = None
    is_cpu_bound: bool = False
    default_duration_s: float = 1.0
    has_network_namespace: bool = True
    needs_disk: bool = False


def read_measurements(path: Path) -> dict[str, Measurement]:
    rows = (line.split("\t", 2) for line in path.read_text().splitlines()[1:])
    return {name: Measurement(float(duration), float(cpu_time)) for duration, cpu_time, name in rows}


def format_row(job_name: str, measurement: Measurement) -> str:
    return f"{measurement.duration_s:.1f}\t{measurement.cpu_time_s:.1f}\t{job_name}\n"


def apply_settings(job: Job, settings: Settings, measurement: Measurement | None) -> None:
    # An unmeasured job gets the weight of one core.
    duration_s, cpu_time_s = measurement or (settings.default_duration_s, settings.default_duration_s / HEADROOM_FACTOR)
    if settings.is_cpu_bound:
        demand = float(max(1, math.ceil(cpu_time_s / CPU_TIME_PER_THREAD_S)))
    else:
        demand = math.ceil(HEADROOM_FACTOR * cpu_time_s / max(duration_s, 1) / WEIGHT_STEP) * WEIGHT_STEP
    job.weight = min(max(settings.weight or demand, MIN_WEIGHT), GROUP_CORE_COUNT)
    if job.stage == "benchmarks":
        job.weight = GROUP_CORE_COUNT
    job.expected_duration_s = duration_s
    if settings.is_cpu_bound:
        job.environment["RAYON_NUM_THREADS"] = str(math.ceil(job.weight))
    job.has_network_namespace, job.needs_disk = settings.has_network_namespace, settings.needs_disk


def assign_resources(jobs: Sequence[Job]) -> None:
    rules = tomllib.loads(RULES_PATH.read_text())["rule"]
    measurements = read_measurements(DURATIONS_PATH)
    for job in jobs:
        settings = Settings()
        for rule in rules:
            if any(fnmatch.fnmatchcase(job.name, pattern) for pattern in rule["jobs"]):
                settings = replace(settings, **{key: value for key, value in rule.items() if key != "jobs"})
        apply_settings(job, settings, measurements.get(job.name))
