"""Runs the history check with each profile, side by side on the available cores."""

import json
import os
import shutil
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

# By name: the core count and the options. The longest runs come first.
PROFILES = {
    "full_size": (4, "--fault-seconds 2"),
    # Only a long epoch has validators that are not asked for their votes.
    "learners": (4, "--combined --hostile 10 --rate 5000 --epoch-length 64 --beacon-mode on_demand --power-loss"),
    "relays": (3, "--combined --validators 49 --hostile 12 --rate 2000 --relays --snapshots 1"),
    "machines": (2, "--machines 5 --validators 20 --hostile 2 --rate 1000 --snapshots 2"),
    "restored_machines": (2, "--machines 5 --validators 20 --hostile 2 --rate 1000 --restored"),
    "machines_with_relays": (
        3,
        "--machines 7 --validators 28 --hostile 5 --rate 1000 --relays --beacon-mode on_demand",
    ),
    "failover": (2, "--combined --validators 16 --hostile 2 --rate 2000 --gateways 3 --snapshots 3 --power-loss"),
    "failover_on_demand": (
        2,
        "--combined --validators 10 --hostile 1 --rate 2000 --gateways 4 --beacon-mode on_demand --snapshots 1",
    ),
    "retry_window": (2, "--combined --validators 13 --hostile 2 --rate 1000 --retry-window 20 --snapshots 1"),
    "retained_size": (
        2,
        "--combined --validators 13 --hostile 1 --rate 2000 --retry-window 20 --retain 48 --power-loss",
    ),
}


class Suite:
    def __init__(self, output_directory: Path, binary: str) -> None:
        self.output_directory, self.binary = output_directory, binary
        self.free_cores = sorted(os.sched_getaffinity(0))
        self.core_count = len(self.free_cores)
        self.condition = threading.Condition()

    def reserve_cores(self, count: int) -> list[int]:
        with self.condition:
            self.condition.wait_for(lambda: len(self.free_cores) >= min(count, self.core_count))
            cores, self.free_cores = self.free_cores[:count], self.free_cores[count:]
            return cores

    def run_profile(self, name: str, seed: int, cores: list[int]) -> bool:
        """Keeps the output directory only if the check fails."""
        directory, log_path, start = (
            self.output_directory / name,
            self.output_directory / f"{name}.log",
            time.monotonic(),
        )
        command = [
            "taskset",
            "--cpu-list",
            ",".join(map(str, cores)),
            sys.executable,
            str(Path(__file__).parent),
            "run",
        ]
        command += [str(directory), "--binary", self.binary, "--seed", str(seed), *PROFILES[name][1].split()]
        try:
            with log_path.open("w") as log_file:
                exit_code = subprocess.run(command, stdout=log_file, stderr=log_file, check=False).returncode
        finally:
            with self.condition:
                self.free_cores += cores
                self.condition.notify()
        result = log_path.read_text().splitlines()[-1]
        if exit_code == 0:
            counts = json.loads(result)
            result = ", ".join(f"{key} {counts[key]}" for key in ("record_count", "draw_count", "height_count"))
            shutil.rmtree(directory)
        verdict = "FAILED" if exit_code else "passed"
        print(f"{name} {verdict} with seed {seed} in {time.monotonic() - start:.0f} s: {result}", flush=True)
        return exit_code == 0


def run_suite(output_directory: Path, binary: str, first_seed: int, names: list[str]) -> int:
    output_directory.mkdir(parents=True)
    suite = Suite(output_directory, binary)
    with ThreadPoolExecutor(len(names)) as executor:
        futures = [
            executor.submit(suite.run_profile, name, first_seed + index, suite.reserve_cores(PROFILES[name][0]))
            for index, name in enumerate(names)
        ]
    return 0 if all(future.result() for future in futures) else 1
