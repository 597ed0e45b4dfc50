"""Borsh, tagged hashes and Merkle trees, written from docs/formats.md and not from the Rust source."""

import hashlib
import io
from collections.abc import Sequence
from typing import Any

from violation import require

# A type is a name in STRUCTURES, ("uint", size), ("int", size), ("bytes", size), ("string", None),
# ("list", type, count) or ("option", type).
# A size or count of None is stored as a u32 prefix.
U8, U16, U32, U64 = (("uint", size) for size in (1, 2, 4, 8))
BYTES, BYTES32, BYTES48, BYTES64, BYTES96 = (("bytes", size) for size in (None, 32, 48, 64, 96))
VERSION_2_FLAG = 1 << 15
NOTICE_FLAG = 1 << 14
# The variants of a header's notice, in the order of their tags.
NOTICE_TYPES: dict[str, Any] = {"cutoffs": ("list", "Cutoff", None), "reservation": "Reservation"}
STRUCTURES: dict[str, dict[str, Any]] = {
    "Genesis": {
        "format_version": U32,
        "nonce": BYTES32,
        "parameters": "Parameters",
        "beacon_public_key": BYTES96,
        "validators": ("list", "Validator", None),
        "writers": ("list", "Writer", None),
        "operators": ("list", "Operator", 3),
    },
    "Parameters": {
        "epoch_length": U32,
        "data_shards": U16,
        "beacon_lag": U32,
        "beacon_period_s": U32,
        "beacon_genesis_time_s": U64,
    },
    "Validator": {"voting_key": BYTES96, "possession_proof": BYTES48, "transport_key": BYTES32},
    "Writer": {"signing_key": BYTES32, "transport_key": BYTES32},
    "Operator": {"signing_key": BYTES32, "public_share": BYTES96, "transport_key": BYTES32},
    "View": {"epoch": U64, "attempt": U32},
    "Rank": {"view": "View", "step": U32},
    "VoteData": {"block": BYTES32, "height": U64, "rank": "Rank", "parent": BYTES32, "parent_view": "View"},
    "Aggregate": {"signers": BYTES, "signature": BYTES48},
    "Certificate": {"vote": "VoteData", "aggregate": "Aggregate"},
    "Block": {
        "rank": "Rank",
        "proposer": U16,
        "proposer_time_ms": U64,
        "first_position": U64,
        "parent_certificate": "Certificate",
        "beacon_entries": ("list", "BeaconEntry", None),
        "batches": ("list", "Batch", None),
    },
    "Batch": {"header": "BatchHeader", "signature": BYTES64},
    "BatchHeader": {
        "producer": U16,
        "number": "BatchNumber",
        "previous": BYTES32,
        "record_count": U32,
        "draw_count": U32,
        "payload_size": U32,
        "records_root": BYTES32,
        "shards_root": BYTES32,
        "beacon_entries": ("list", "BeaconEntry", None),
    },
    "BatchHeaderExtension": {"clock": "Clock", "forced_outcomes": ("list", "ForcedOutcome", None)},
    "Clock": {"round": U64, "verified_height": U64},
    "Cutoff": {"producer": U16, "clock": "Clock"},
    "Reservation": {"taken_round": U64, "grace_ms": U32},
    "ForcedOutcome": {"key": ("string", None), "outcome": ("list", ("int", 8), None), "record_index": ("option", U32)},
    "BatchNumber": {"generation": U64, "sequence": U64},
    "CommitProof": {"child": "Block", "certificate": "Certificate"},
    "Segment": {"blocks": ("list", "Block", None), "proof": "CommitProof"},
    "BeaconEntry": {"round": U64, "group_signature": BYTES48, "signers": ("list", "OperatorSignature", 2)},
    "OperatorSignature": {"operator": U8, "signature": BYTES64},
}


def encode_value(value_type: Any, value: Any) -> bytes:
    """Returns the Borsh bytes of a value in its JSON form."""
    if isinstance(value_type, str):
        return encode_structure(value_type, value)
    if value_type[0] in ("uint", "int"):
        return int.to_bytes(value, value_type[1], "little", signed=value_type[0] == "int")
    if value_type[0] == "option":
        return b"\0" if value is None else b"\1" + encode_value(value_type[1], value)
    if value_type[0] in ("bytes", "string"):
        body = bytes.fromhex(value) if value_type[0] == "bytes" else value.encode()
        length = len(body)
    else:
        body = b"".join(encode_value(value_type[1], element) for element in value)
        length = len(value)
    if value_type[-1] is None:
        return encode_value(U32, length) + body
    require(length == value_type[-1], "format", f"length is {length}; expected {value_type[-1]}")
    return body


def encode_structure(name: str, value: Any) -> bytes:
    extension = b""
    if name == "BatchHeader" and "clock" in value:
        extension = encode_structure("BatchHeaderExtension", {"forced_outcomes": []} | value)
        value = value | {"producer": value["producer"] + VERSION_2_FLAG}
    if name == "BatchHeader" and "notice" in value:
        [(variant, content)] = value["notice"].items()
        extension += bytes([list(NOTICE_TYPES).index(variant)]) + encode_value(NOTICE_TYPES[variant], content)
        value = value | {"producer": value["producer"] + NOTICE_FLAG}
    if name == "Genesis" and value["format_version"] >= 2:
        parameters = value["parameters"]
        extension = bytes([parameters.get("beacon_mode") == "on_demand", parameters.get("allow_forced_draws", False)])
    return (
        b"".join(encode_value(field_type, value[field]) for field, field_type in STRUCTURES[name].items()) + extension
    )


def read_structure(name: str, stream: io.BytesIO) -> Any:
    value = {field: read_value(field_type, stream) for field, field_type in STRUCTURES[name].items()}
    if name == "BatchHeader" and value["producer"] >= VERSION_2_FLAG:
        value |= {"producer": value["producer"] - VERSION_2_FLAG} | read_structure("BatchHeaderExtension", stream)
    if name == "BatchHeader" and value["producer"] >= NOTICE_FLAG:
        variant = list(NOTICE_TYPES)[read_value(U8, stream)]
        notice = {variant: read_value(NOTICE_TYPES[variant], stream)}
        value |= {"producer": value["producer"] - NOTICE_FLAG, "notice": notice}
    return value


def decode_value(value_type: Any, data: bytes) -> Any:
    """Returns the JSON form of Borsh bytes."""
    stream = io.BytesIO(data)
    value = read_value(value_type, stream)
    require(not stream.read(), "format", f"bytes follow the {value_type}")
    return value


def read_value(value_type: Any, stream: io.BytesIO) -> Any:
    if isinstance(value_type, str):
        return read_structure(value_type, stream)
    if value_type[0] == "option":
        return read_value(value_type[1], stream) if read_value(U8, stream) else None
    length = read_value(U32, stream) if value_type[-1] is None else value_type[-1]
    if value_type[0] == "list":
        return [read_value(value_type[1], stream) for _ in range(length)]
    data = stream.read(length)
    require(len(data) == length, "format", f"the input ends after {len(data)} of {length} bytes")
    if value_type[0] in ("uint", "int"):
        return int.from_bytes(data, "little", signed=value_type[0] == "int")
    return data.hex() if value_type[0] == "bytes" else data.decode()


def hash_bytes(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def hash_tagged(tag: str, value: bytes) -> bytes:
    return hash_bytes(encode_value(BYTES, f"wildgate/v1/{tag}".encode().hex()) + value)


def hash_block(block: Any) -> str:
    return hash_tagged("block", encode_value("Block", block)).hex()


def compute_merkle_root(records: Sequence[bytes]) -> bytes:
    level = [hash_bytes(b"\0" + record) for record in records]
    while len(level) > 1:
        pair_count = len(level) // 2
        parents = [hash_bytes(b"\1" + level[2 * index] + level[2 * index + 1]) for index in range(pair_count)]
        level = parents + level[2 * pair_count :]
    return level[0] if level else hash_bytes(b"")


def compute_path_root(record: bytes, index: int, leaf_count: int, path: Sequence[bytes]) -> bytes | None:
    """Returns None if `path` has the wrong length for `index` and `leaf_count`."""
    node, siblings = hash_bytes(b"\0" + record), list(path)
    while leaf_count > 1:
        if index ^ 1 < leaf_count:
            if not siblings:
                return None
            sibling = siblings.pop(0)
            node = hash_bytes(b"\1" + (sibling + node if index % 2 else node + sibling))
        index, leaf_count = index // 2, (leaf_count + 1) // 2
    return None if siblings else node
