"""A network with `retain`, and the records that it must still serve."""

import json
import os

from harness.conditions import require_setup, wait_until
from harness.records import build_bet

SHORT_WINDOW = 'data_shards = 2\nretry_window = "1s"\n'


def get_floor(network):
    """The first retained position, as the supervisor states it."""
    return network.get_state()["retention"]["first_shard_position"]


def read_prefix_heights(network):
    return json.loads((network.directory / "retention/index.json").read_text())["prefix_heights"]


def flip_bit(path, offset):
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


def write_padding(network, byte_count):
    """The directory `logs` counts toward the size."""
    (network.directory / "logs/padding").write_bytes(b"1" * byte_count)


def write_until(network, predicate, values_by_position=None, index=0):
    """Saves incompressible records until `predicate` holds, and pauses while the directory exceeds `retain`."""

    def write_and_check():
        if not network.get_state()["retention"]["excess_cause"]:
            value = os.urandom(24 << 10).hex()
            position = network.retry_write([build_bet(value)], index=index).require_body()["first_position"]
            if values_by_position is not None:
                values_by_position[position] = value
        return predicate()

    require_setup(wait_until(write_and_check, 180, 0.01), "`retain` did not remove enough history")


def wait_for_removal_step(network):
    """Returns once the supervisor has measured the directory, and has finished any removal that this caused.

    It stores the ages at the start of a step, and its steps do not overlap.
    """
    path = network.directory / "retention/ages.json"

    def read_ages():
        return path.read_bytes() if path.exists() else None

    for _ in range(2):
        ages = read_ages()
        require_setup(wait_until(lambda ages=ages: read_ages() not in (ages, None), 120), "the ages do not advance")


def read_records(network, position, **node):
    """Returns the records from `position` on, or the response to a page that failed."""
    records = []
    while (page := network.call_node(f"/v1/records?from={position + len(records)}", **node)).status == 200:
        if not page.body["records"]:
            return records
        records += page.body["records"]
    return page
