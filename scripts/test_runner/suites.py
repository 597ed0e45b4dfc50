"""Lists the tests of each suite as jobs."""

import functools
import json
import os
import shlex
import subprocess
import tempfile
from collections.abc import Callable, Collection, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from builds import REGRESSION_STAGES
from jobs import REPOSITORY, Execution, Job, Kind

# The other installed plugins would double the CPU time of each start.
PYTEST_COMMAND = [str(REPOSITORY / ".venv/bin/python"), "-m", "pytest", "--color=no"]
PYTEST_COMMAND += ["--disable-plugin-autoload", "-p", "timeout", "-p", "wildgate", "-p", "no:cacheprovider"]
PYTEST_TIMEOUT_S = 900
# Each has the directory of its name in tests/.
DIRECTORY_STAGES = {"conformance", "csharp", "packages", "regressions"}


class CollectionError(Exception):
    """Its argument is the output of the command that lists the tests."""


def run_listing(*command: str, environment: Mapping[str, str] | None = None) -> str:
    variables = os.environ | dict(environment or {})
    result = subprocess.run(command, cwd=REPOSITORY, env=variables, capture_output=True, text=True)
    if result.returncode != 0:
        raise CollectionError(result.stdout + result.stderr)
    return result.stdout


def list_rust_jobs() -> list[Job]:
    cargo_command = ["cargo", "test", "--locked", "--workspace"]
    jobs = []
    for artifact in map(json.loads, run_listing(*cargo_command, "--no-run", "--message-format=json").splitlines()):
        if not (artifact.get("executable") and artifact["profile"]["test"]):
            continue
        directory, target = Path(artifact["manifest_path"]).parent, artifact["target"]
        suite = directory.relative_to(REPOSITORY) / (f"tests/{target['name']}" if "test" in target["kind"] else "src")
        listing = run_listing(artifact["executable"], "--list", "--format=terse")
        names = [line.removesuffix(": test") for line in listing.splitlines()]
        if not names and "test" in target["kind"]:
            raise CollectionError(f"{suite} has no test")
        ignored_lines = run_listing(artifact["executable"], "--list", "--format=terse", "--ignored").splitlines()
        for name in names:
            stage = "intermittent" if f"{name}: test" in ignored_lines else "rust"
            command = [artifact["executable"], "--include-ignored", "--exact", name]
            environment = {"CARGO_MANIFEST_DIR": str(directory)}
            jobs.append(Job(f"{suite}::{name}", stage, Kind.LIBTEST, command, directory, environment))
    return [*jobs, Job("crates::doctests", "rust", Kind.LIBTEST, [*cargo_command, "--doc"])] if jobs else []


def list_pytest_jobs(directory: str, stage: str) -> list[Job]:
    """The tests of one file that have a fixture of a wider scope are one job, which is named for the file."""
    with tempfile.NamedTemporaryFile() as file:
        environment = {"PYTHONPATH": str(Path(__file__).parent), "WILDGATE_COLLECTION_PATH": file.name}
        run_listing(
            *PYTEST_COMMAND, "-p", "pytest_collection", "--collect-only", "-q", directory, environment=environment
        )
        tests = json.load(file)
    jobs: dict[str, Job] = {}
    for test in tests:
        node_id = f"{test['path']}::{test['name']}"
        name = test["path"] if test["has_shared_fixture"] and not test["stage"] else node_id
        command = [*PYTEST_COMMAND, f"--timeout={PYTEST_TIMEOUT_S}", "-q", "-ra"]
        jobs.setdefault(name, Job(name, test["stage"] or stage, Kind.PYTEST, command)).command.append(node_id)
    return list(jobs.values())


def list_typescript_jobs() -> list[Job]:
    """One job for each file of `npm test`."""
    words = shlex.split(json.loads((REPOSITORY / "package.json").read_text())["scripts"]["test"])
    program, *options = [word for word in words if not word.endswith(".ts")]
    command = [str(REPOSITORY / "node_modules/.bin" / program), *options, "--test-reporter=tap"]
    jobs = []
    for pattern in (word for word in words if word.endswith(".ts")):
        names = sorted(str(path.relative_to(REPOSITORY)) for path in REPOSITORY.glob(pattern))
        if not names:
            raise CollectionError(f"no file matches {pattern}")
        jobs += [Job(name, "typescript", Kind.TAP, [*command, name]) for name in names]
    return jobs


def list_suites(stages: Collection[str]) -> dict[str, Callable[[], list[Job]]]:
    """tests/examples runs the examples' own Python tests."""
    suites: dict[str, Callable[[], list[Job]]] = {}
    if "rust" in stages or "intermittent" in stages:
        suites["crates"] = list_rust_jobs
    if "typescript" in stages:
        suites["package.json"] = list_typescript_jobs
    for directory in sorted(
        {"sdks/python", *(f"tests/{path.parent.name}" for path in REPOSITORY.glob("tests/*/*.py"))}
    ):
        stage = Path(directory).name if Path(directory).name in DIRECTORY_STAGES else "python"
        if stage in stages or (stage == "regressions" and not REGRESSION_STAGES.isdisjoint(stages)):
            suites[directory] = functools.partial(list_pytest_jobs, directory, stage)
    return suites


def collect_jobs(suites: Mapping[str, Callable[[], list[Job]]]) -> tuple[list[Job], list[Execution]]:
    """Also returns a failed execution for each suite that cannot be listed or has no test."""
    with ThreadPoolExecutor() as executor:
        futures = {name: executor.submit(list_jobs) for name, list_jobs in suites.items()}
    jobs, failures = [], []
    for name, future in futures.items():
        try:
            if not future.result():
                raise CollectionError(f"{name} has no test")
            jobs += future.result()
        except CollectionError as error:
            failures.append(Execution(Job(name, "", Kind.CHECK, []), "cannot collect its tests", str(error)))
    return jobs, failures
