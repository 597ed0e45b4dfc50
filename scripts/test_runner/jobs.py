"""A job is one command in the queue: a build, a static check, a test, or the tests of a file that share a fixture."""

import enum
import os
from dataclasses import dataclass, field
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
TARGET_DIRECTORY = (REPOSITORY / os.environ.get("CARGO_TARGET_DIR", "target")).resolve()
OUTPUT_DIRECTORY = TARGET_DIRECTORY / "test-results"


class Kind(enum.Enum):
    BUILD = enum.auto()
    CHECK = enum.auto()
    LIBTEST = enum.auto()
    PYTEST = enum.auto()
    TAP = enum.auto()


@dataclass
class Job:
    name: str
    stage: str
    kind: Kind
    command: list[str]
    working_directory: Path = REPOSITORY
    environment: dict[str, str] = field(default_factory=dict)
    prerequisites: list[str] = field(default_factory=list)
    """The names of the jobs that must pass first."""
    weight: float = 1.0
    """The number of cores that the job reserves."""
    expected_duration_s: float = 0.0
    has_network_namespace: bool = False
    needs_disk: bool = True
    """Whether `TMPDIR` must not be a tmpfs."""


@dataclass(frozen=True)
class Execution:
    job: Job
    error: str | None
    """`None` for exit code 0."""
    output: str
    duration_s: float = 0.0
    cpu_time_s: float = 0.0
