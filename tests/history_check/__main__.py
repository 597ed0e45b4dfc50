"""Records what clients see while a network fails under load, and checks it against docs/guarantees.md."""

import argparse
import contextlib
import json
import os
import sys
from pathlib import Path

from network import Network
from recorder import Recorder, Workload, record_new_network
from suite import PROFILES, run_suite
from violation import ViolationError


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="history_check", description=__doc__)
    parser.add_argument(
        "command",
        choices=["record", "check", "run", "suite"],
        help="`record` needs only the standard library; `run` is `record` and then `check`; "
        "`suite` is one `run` for each profile in suite.py",
    )
    parser.add_argument("output_directory", type=Path, help="holds the history, the export and a new network's data")
    parser.add_argument("--binary", default=os.environ.get("WILDGATE_BINARY", "wildgate"))
    parser.add_argument("--attach", type=Path, metavar="DATA_DIR", help="use this running network, not a new one")
    parser.add_argument("--validators", type=int, default=100, help="of a new network (default: 100)")
    parser.add_argument("--hostile", type=int, default=23, help="of a new network; at most f - 2 (default: 23)")
    parser.add_argument("--beacon-mode", choices=["periodic", "on_demand"], default="periodic", help="of a new network")
    parser.add_argument("--retry-window", type=int, metavar="SECONDS", help="a new network removes older history")
    parser.add_argument("--relays", action="store_true", help="a new network has relays, which hostile ones attack")
    parser.add_argument("--retain", type=int, metavar="MIB", help="with --retry-window: remove only to keep this size")
    parser.add_argument("--gateways", type=int, default=2, help="of a new network (default: 2)")
    parser.add_argument("--epoch-length", type=int, help="of a new network (default: 32 for an odd seed, else 8)")
    parser.add_argument("--combined", action="store_true", help="fail validators and gateways at the same time")
    parser.add_argument("--machines", type=int, help="fail whole machines, of which a new network has this many")
    parser.add_argument("--restored", action="store_true", help="a new network starts from a snapshot")
    parser.add_argument("--power-loss", action="store_true", help="a SIGKILL of all processes loses unsynced writes")
    parser.add_argument("--snapshots", type=int, default=0, help="take snapshots throughout, and restore this many")
    parser.add_argument("--cores", metavar="LIST", help="pin a new network to these cores, such as 0-3")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rate", type=int, default=20_000, help="records per second (default: 20000)")
    parser.add_argument("--fault-seconds", type=float, default=3, help="minimum duration of each fault (default: 3)")
    parser.add_argument("--passive-seconds", type=float, help="inject no faults, and offer load for this long")
    parser.add_argument("--profiles", nargs="+", choices=PROFILES, default=list(PROFILES), help="of `suite`")
    return parser.parse_args()


def run_command(arguments: argparse.Namespace) -> int:
    output_directory = arguments.output_directory.resolve()
    if arguments.command == "suite":
        return run_suite(output_directory, arguments.binary, arguments.seed, arguments.profiles)
    if arguments.command != "check":
        workload = Workload(
            arguments.seed,
            arguments.rate,
            arguments.fault_seconds,
            arguments.passive_seconds,
            arguments.beacon_mode,
            arguments.retry_window,
            arguments.relays,
            "machines" if arguments.machines else "combined" if arguments.combined else "single",
            arguments.gateways,
            arguments.snapshots,
            arguments.retain,
            arguments.epoch_length,
            arguments.restored,
        )
        network = Network(arguments.binary, arguments.attach or output_directory / "network", arguments.cores)
        with contextlib.ExitStack() as stack:
            if arguments.machines:
                from machines import MachineNetwork

                network = MachineNetwork(stack, arguments.binary, network.data_directory, arguments.machines)
            elif arguments.power_loss:
                from power_loss import PowerLossNetwork

                network = PowerLossNetwork(stack, arguments.binary, network.data_directory, arguments.cores)
            if arguments.attach:
                Recorder(network, workload, output_directory, is_owner=False).record_history()
            else:
                record_new_network(network, workload, arguments.validators, arguments.hostile, output_directory)
    if arguments.command != "record":
        # Imported late, because it needs the cryptography libraries.
        from checker import check_directory

        try:
            print(json.dumps(check_directory(output_directory), sort_keys=True))
        except ViolationError as violation:
            print(f"broken promise: {violation}", file=sys.stderr)
            return 1
    return 0


if __name__ == "__main__":
    sys.exit(run_command(parse_arguments()))
