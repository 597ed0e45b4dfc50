"""The jobs that run before the first test: installations, builds and static checks."""

from collections.abc import Collection
from pathlib import Path

from jobs import TARGET_DIRECTORY, Job, Kind

RELEASE_0_2_COMMIT = "1806a26"
RELEASE_0_2_PATH = TARGET_DIRECTORY / "releases" / RELEASE_0_2_COMMIT / "wildgate"
OPTIMIZED_BINARY_PATH = TARGET_DIRECTORY / "optimized/wildgate"
PACKAGE_DIRECTORY = TARGET_DIRECTORY / "optimized/packages"
REGRESSION_STAGES = {"regressions", "intermittent", "benchmarks"}
SDK_STAGES = {"lint", "python", "typescript", "csharp", "conformance", "packages", *REGRESSION_STAGES}
PROCESS_STAGES = {"rust", "python", "typescript", "csharp", *REGRESSION_STAGES}


def list_build_jobs(stages: Collection[str], needs_optimized_binary: bool) -> list[Job]:
    """They are in the order of their priority."""
    jobs = []

    def add_step(step_stages: set[str], function: str, *arguments: str | Path, after: Collection[str] = ()) -> None:
        if selected_stages := sorted(step_stages.intersection(stages)):
            kind = Kind.CHECK if step_stages == {"lint"} else Kind.BUILD
            command = [str(Path(__file__).with_name("steps.sh")), function, *map(str, arguments)]
            jobs.append(Job(function, selected_stages[0], kind, command, prerequisites=list(after)))

    if needs_optimized_binary:
        add_step(PROCESS_STAGES, "build_optimized_binary", OPTIMIZED_BINARY_PATH)
    add_step({"rust", "conformance", "intermittent"}, "build_rust_tests")
    add_step(SDK_STAGES, "install_python_tools")
    add_step(SDK_STAGES, "build_typescript_sdk")
    add_step({"lint", "csharp", "conformance"}, "build_csharp")
    add_step({"packages"}, "install_cargo_about")
    package_prerequisites = ["build_optimized_binary", "build_typescript_sdk", "install_cargo_about"]
    add_step({"packages"}, "build_packages", PACKAGE_DIRECTORY, after=package_prerequisites)
    add_step({"lint"}, "check_rust")
    add_step({"lint"}, "check_python", after=["install_python_tools"])
    add_step({"lint"}, "check_typescript", after=["build_typescript_sdk"])
    add_step({"lint"}, "check_csharp", after=["build_csharp"])
    add_step({"lint"}, "check_workflows")
    if needs_optimized_binary:
        add_step({"regressions"}, "build_earlier_release", RELEASE_0_2_COMMIT, RELEASE_0_2_PATH)
    return jobs
