"""Under seeded faults, every record above the floor stays readable and equal, and only the size moves the floor."""

import random
import shutil
from functools import partial
from pathlib import Path

import pytest

from harness.conditions import require_setup, wait_until
from harness.processes import start_process
from harness.retention import (
    SHORT_WINDOW,
    flip_bit,
    get_floor,
    read_records,
    wait_for_removal_step,
    write_padding,
    write_until,
)

SCENARIO = f'gateways = 3\nretain = "40MiB"\n{SHORT_WINDOW}[tuning]\nsegment_size = "1MiB"\n'
# Without it the directory is this far below the size at which removal starts.
PADDING_BYTES = 12 << 20
NODE_FILES = [
    *[(role, pattern) for role in ("validators", "gateways") for pattern in ("chain.log", "*.blocks", "*.data")],
    ("gateways", "idempotency*.index"),
]
RETENTION_FILES = ["index.json", "[0-9]*.json", "*.keys", "ages.json"]


class FaultRun:
    def __init__(self, create_network, seed):
        self.create_network, self.random, self.values_by_position = create_network, random.Random(seed), {}
        self.network = create_network()
        self.network.start_nodes(*self.network.write_scenario(f"validators = 4\nseed = {seed}\n{SCENARIO}"))
        # Damage that no read has found yet is not repaired, so it stays on as many validators as the network tolerates.
        self.validator_index, self.floor = self.random.randrange(4), 0

    def select_node(self, role):
        return {"role": role, "index": self.validator_index if role == "validators" else self.random.randrange(2)}

    def crash_node(self, role, index, **fields):
        return self.network.inject_fault(
            "crash" if role == "validators" else "gateway_crash", **{role: [index]}, **fields
        )

    def raise_floor(self, index=0):
        write_padding(self.network, PADDING_BYTES)
        end_position = len(self.values_by_position)
        write_until(self.network, lambda: get_floor(self.network) > end_position, self.values_by_position, index)
        # Otherwise the gateways that fetch their payloads later would fill the size even without the padding.
        require_setup(wait_until(self.is_floor_stable, 180), "the floor keeps moving without writes")
        write_padding(self.network, 0)
        wait_for_removal_step(self.network)
        self.floor = get_floor(self.network)

    def is_floor_stable(self):
        """Gateway 2 stores a payload only once a client has read it there."""
        floor = get_floor(self.network)
        is_read = isinstance(read_records(self.network, floor, role="gateways", index=2), list)
        wait_for_removal_step(self.network)
        return is_read and get_floor(self.network) == floor

    def has_all_records(self, **node):
        """A node may refuse a read or be behind, but must not state another floor or another record."""
        expected = [self.values_by_position[position] for position in range(self.floor, len(self.values_by_position))]
        records = read_records(self.network, self.floor, timeout_s=3, **node)
        if not isinstance(records, list):
            assert records.status in (0, 503), f"{node} answers {records}"
            return False
        assert [record["data"] for record in records] == expected[: len(records)], f"{node} serves another record"
        return len(records) == len(expected)

    def check_nodes(self, fault):
        self.network.heal_faults().require_body()
        assert self.network.wait_for_recovery(120), f"after {fault}: {self.network.get_state()['pending']}"
        for role, index in [("validators", self.validator_index), *(("gateways", index) for index in range(3))]:
            assert wait_until(partial(self.has_all_records, role=role, index=index), 120), (fault, role, index)
            assert self.network.get_status(role=role, index=index)["first_position"] == self.floor, (fault, role, index)
        assert get_floor(self.network) == self.floor, f"{fault} has moved the floor"

    def select_file(self, directory, pattern):
        def list_paths():
            return sorted(path for path in directory.glob(pattern) if path.stat().st_size)

        return self.random.choice(require_setup(wait_until(list_paths, 120), f"{directory} has no {pattern}"))

    def change_file(self, action, path):
        if action == "delete":
            path.unlink()
        else:
            # A log ends with zeros that it has reserved.
            flip_bit(path, self.random.randrange(max(1, len(path.read_bytes().rstrip(b"\0")))))

    def fail_reads(self, pid, path, read_file):
        injection = ["-e", "trace=read,pread64", "-e", "inject=read,pread64:error=EIO"]
        with start_process("strace", "-fqq", "-o", "/dev/null", *injection, "-P", path, "-p", pid) as tracer:
            status_path = Path(f"/proc/{pid}/status")
            is_attached = wait_until(lambda: f"TracerPid:\t{tracer.pid}\n" in status_path.read_text(), 30)
            require_setup(is_attached, "strace did not attach")
            read_file()

    def break_node_file(self, action, role, pattern):
        node = self.select_node(role)
        directory = self.network.directory / role / str(node["index"])
        if action == "fail_read":
            # A restart empties the node's caches.
            self.network.end_fault(self.crash_node(**node))
            require_setup(self.network.wait_for_recovery(120), f"{node} did not restart")
            self.network.read_descriptor()
            path = self.select_file(directory, pattern)
            self.fail_reads(self.network.get_pid(**node), path, partial(self.has_all_records, **node))
        else:
            self.select_file(directory, pattern)
            fault_id = self.crash_node(**node)
            self.change_file(action, self.select_file(directory, pattern))
            self.network.end_fault(fault_id)

    def break_retention_file(self, action, pattern):
        path = self.select_file(self.network.directory / self.random.choice(["retention", "retention-copy"]), pattern)
        if action == "fail_read":
            # The supervisor compares both copies, and stores the ages, in one step.
            self.fail_reads(
                self.network.descriptor["supervisor_pid"], path, partial(wait_for_removal_step, self.network)
            )
        else:
            self.network.require_command("down")
            content = path.read_bytes()
            self.change_file(action, path)
            self.network.assert_launch()
            assert path.name == "ages.json" or path.read_bytes() == content, f"{path} was not repaired"

    def wipe_node(self, role):
        self.network.end_fault(self.crash_node(**self.select_node(role), disk="wipe"))

    def remove_history_during_outage(self, role):
        node = self.select_node(role)
        fault_id = self.crash_node(**node)
        self.raise_floor(index=int(node == {"role": "gateways", "index": 0}))
        self.network.end_fault(fault_id)

    def restore_network(self, source_type):
        source, copy = self.network.directory, self.create_network(f"copy-of-{source_type}")
        if source_type == "snapshot":
            source = source.with_suffix(".snapshot")
            self.network.assert_command("snapshot", source)
        self.network.require_command("down")
        copy.assert_launch("--from", source)
        shutil.rmtree(self.network.directory)
        self.network = copy
        wait_for_removal_step(copy)


@pytest.mark.parametrize(
    ("action", "seed", "role", "source_type"),
    [
        ("damage", 1, "gateways", "snapshot"),
        ("delete", 2, "validators", "directory"),
        pytest.param("fail_read", 3, "gateways", "directory", marks=pytest.mark.needs("root", "strace")),
    ],
)
def test_no_fault_moves_the_floor_or_changes_a_retained_record(create_network, action, seed, role, source_type):
    run = FaultRun(create_network, seed)
    run.raise_floor()
    faults = [
        *[partial(run.break_node_file, action, *file) for file in NODE_FILES],
        *[partial(run.break_retention_file, action, pattern) for pattern in RETENTION_FILES],
        partial(run.wipe_node, role),
        partial(run.remove_history_during_outage, role),
    ]
    run.random.shuffle(faults)
    for fault in [*faults, partial(run.restore_network, source_type)]:
        fault()
        run.check_nodes(f"{fault.func.__name__}{fault.args}")
    wait_for_removal_step(run.network)
    run.check_nodes("the last fault")
    run.network.assert_command("audit")


def test_faults_of_both_gateways_leave_every_retained_record(create_network):
    """The seeded faults damage only stopped nodes, at any offset, and have one outage."""
    run = FaultRun(create_network, 4)
    for index in (1, 0):
        fault_id = run.crash_node("gateways", index)
        run.raise_floor(index=1 - index)
        run.network.end_fault(fault_id)
        run.check_nodes(f"the outage of gateway {index}")

    for index in range(2):
        directory = run.network.directory / f"gateways/{index}"
        run.select_file(directory, "*.blocks")
        path = max(directory.glob("*.blocks"))
        flip_bit(path, path.stat().st_size - 10)
    run.check_nodes("damaged blocks of the running gateways")

    run.network.require_command("down")
    for index in range(2):
        flip_bit(run.network.directory / f"gateways/{index}/chain.log", 100)
    run.network.assert_launch()
    run.check_nodes("a damaged first frame of each gateway's log")
