"""Runs `wildgate explore` on the defects of the loot shop and the tournament service, and prints one JSON line each.

    python tests/explore/measure_apps.py --binary target/release/wildgate                 # every defect
    python tests/explore/measure_apps.py --binary target/release/wildgate shop/none cup/none   # the correct apps

It needs `npm ci` and `npm run build`. journal/explore-on-new-apps.md has the results.
"""

import argparse
import json
import os
import re
import shlex
import signal
import subprocess
import sys
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path

from loot_shop.shop_defects import DEFECTS as SHOP_DEFECTS

APPS_DIRECTORY = Path(__file__).resolve().parent
REPOSITORY = APPS_DIRECTORY.parents[1]
# It is inside the repository, so that the compiled service finds `node_modules`.
COMPILED_DIRECTORY = REPOSITORY / "target/explore-apps"
COMMANDS = {
    "shop": [sys.executable, str(APPS_DIRECTORY / "loot_shop/shop_suite.py")],
    "cup": ["node", str(COMPILED_DIRECTORY / "suite.js")],
}


def list_cases() -> list[str]:
    cup_defects = re.findall(r"^  (\w+):", (APPS_DIRECTORY / "tournament/defects.ts").read_text(), re.MULTILINE)
    return [f"shop/{name}" for name in SHOP_DEFECTS] + [f"cup/{name}" for name in cup_defects]


def compile_tournament() -> None:
    """Compiles the service once, because a run through `tsx` takes twice the CPU time."""
    options = ["--ignoreConfig", "--noCheck", "--module", "nodenext", "--outDir", str(COMPILED_DIRECTORY)]
    subprocess.run(["npx", "tsc", *options, APPS_DIRECTORY / "tournament/suite.ts"], cwd=REPOSITORY, check=True)


def start_wildgate(binary: Path, case: str, arguments: list[str]) -> subprocess.Popen[str]:
    app, defect = case.split("/")
    return subprocess.Popen(
        [binary, *arguments, "--", *COMMANDS[app]],
        env={**os.environ, "APP_DEFECT": "" if defect == "none" else defect, "WILDGATE_BINARY": str(binary)},
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )


def count_failed_replays(options: argparse.Namespace, case: str, scenario: Path) -> int:
    def run_replay(_: int) -> bool:
        process = start_wildgate(options.binary, case, ["run", "--scenario", str(scenario), "--fail-on-findings"])
        process.communicate()
        return process.returncode in (1, 4)

    with ThreadPoolExecutor(5) as executor:
        return sum(executor.map(run_replay, range(options.replays)))


def measure_case(options: argparse.Namespace, case: str) -> dict[str, object]:
    report_directory = options.output_directory / case
    report_directory.parent.mkdir(parents=True, exist_ok=True)
    start_time = time.monotonic()
    first_failure_s = None
    arguments = ["explore", "--report-dir", str(report_directory), *shlex.split(options.explore_options)]
    with (
        start_wildgate(options.binary, case, arguments) as process,
        Path(f"{report_directory}.log").open("w", 1) as log,
    ):
        for line in process.stdout or []:
            elapsed_s = round(time.monotonic() - start_time)
            log.write(f"{elapsed_s:3} s  {line}")
            if first_failure_s is None and line.startswith("wildgate: a run failed"):
                first_failure_s = elapsed_s
                if options.stop_at_first_failure:
                    process.send_signal(signal.SIGINT)

    result = {"case": case, "exit_code": process.returncode, "first_failure_s": first_failure_s}
    if not (report_directory / "failures.json").exists():
        return result
    report = json.loads((report_directory / "failures.json").read_text())
    result |= {
        name: report[name] for name in ["verdict", "duration_ms", "schedule_count", "searched_count", "run_count"]
    }
    failures = []
    for failure in report["failures"]:
        failures.append({name: failure[name] for name in ["status", "message", "faults"]})
        if failure["scenario_file"]:
            scenario = report_directory / failure["scenario_file"]
            failures[-1]["fault_count"] = len(tomllib.loads(scenario.read_text()).get("faults", []))
            if options.replays and len(failures) == 1:
                failures[-1]["failed_replay_count"] = count_failed_replays(options, case, scenario)
    return result | {"failures": failures}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="*", metavar="APP/DEFECT", default=list_cases())
    parser.add_argument("--binary", type=lambda text: Path(text).resolve(), required=True)
    parser.add_argument("--output-directory", type=Path, default=REPOSITORY / "target/explore-measurement")
    parser.add_argument("--jobs", type=int, default=1, help="the number of concurrent searches")
    parser.add_argument("--replays", type=int, default=10, help="the number of replays of each search's first scenario")
    parser.add_argument(
        "--stop-at-first-failure", action="store_true", help="interrupt each search at its first failure"
    )
    parser.add_argument("--explore-options", default="", help="further options for `wildgate explore`")
    options = parser.parse_args()
    compile_tournament()
    with ThreadPoolExecutor(options.jobs) as executor:
        for future in as_completed(executor.submit(measure_case, options, case) for case in options.cases):
            print(json.dumps(future.result()), flush=True)


if __name__ == "__main__":
    main()
