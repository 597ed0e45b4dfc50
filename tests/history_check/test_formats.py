"""The verifier accepts the published export, and refuses it once any signed or derived value is altered."""

import re
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from bn254 import hash_to_curve
from encoding import hash_bytes
from final_log import FinalLog
from history import read_json_lines
from violation import ViolationError

VECTORS_PATH = Path(__file__).parents[2] / "docs" / "vectors" / "export.jsonl"
# The index of the line of height 0, if it had one, and of the line of position 0.
HEIGHT_OFFSET, RECORD_OFFSET = 1, 16
# A valid point that signs nothing here.
G1_GENERATOR = "97f1d3a73197d7942695638c4fa9ac0fc3688c4f9774b905a14e3a3f171bac586c55e83ff97a1aeffb3af00adb22c6bb"


def test_published_export_has_the_documented_values() -> None:
    log = FinalLog(read_json_lines(VECTORS_PATH))
    assert (len(log.blocks), len(log.records)) == (14, 8)
    assert log.committee.network_id.hex() == "831a6bdd889d69bc6c2313ae9b90203f24c01170a773ee5719a30b6704c823c7"
    leaders = [[log.beacon.compute_leader({"epoch": e, "attempt": a})[0] for a in range(4)] for e in range(2)]
    assert leaders == [[1, 3, 2, 0], [3, 0, 2, 1]]
    outcomes = [log.draws[position]["outcome"] for position in (1, 2, 6)]
    assert outcomes == [[11, 25, 17, 35, 47], [2, 6, 2, 5, 2, 1], [4034026628555993591]]


def test_published_export_of_version_2_has_every_kind_of_draw() -> None:
    draws = FinalLog(read_json_lines(VECTORS_PATH.with_name("export-v2.jsonl"))).draws
    states = [(draw["status"], draw["late"], draw["forced"]) for draw in draws.values()]
    assert states == [("ready", False, False)] * 2 + [("ready", True, True), ("pending", False, False)]
    assert draws[6]["outcome"] == [777]


@pytest.mark.parametrize("signature", [f"{2:032x}{1:064x}", f"{2:032x}{4:064x}", "00" * 48])
def test_export_of_version_2_with_another_signature_is_refused(signature: str) -> None:
    lines = list(read_json_lines(VECTORS_PATH.with_name("export-v2.jsonl")))
    get_proof_aggregate(lines).update(signature=signature)
    with pytest.raises(ViolationError, match="commit proof"):
        FinalLog(lines)


def test_document_has_the_points_of_the_bn254_hash() -> None:
    document = (VECTORS_PATH.parents[1] / "formats.md").read_text()
    rows = re.findall(r"^\| 32 bytes `(\w\w)` \| \d+ \| `(\w+)` \| `(\w+)` \|$", document, re.MULTILINE)
    assert len(rows) == 2
    for byte, x, y in rows:
        assert hash_to_curve(bytes.fromhex(byte) * 32, b"wildgate/v2/bn254-vote") == (int(x, 16), int(y, 16))


def get_block(lines: list[Any], height: int) -> Any:
    return lines[HEIGHT_OFFSET + height]["block"]


def get_entry(lines: list[Any]) -> Any:
    return get_block(lines, 2)["beacon_entries"][0]


def get_proof_aggregate(lines: list[Any]) -> Any:
    return lines[1]["proof"]["certificate"]["aggregate"]


EXPORT_EDITS: dict[str, tuple[str, Callable[[list[Any]], object]]] = {
    "possession_proof": (
        "proof of possession",
        lambda lines: lines[0]["genesis"]["validators"][1].update(possession_proof=G1_GENERATOR),
    ),
    "commit_signature": ("commit proof", lambda lines: get_proof_aggregate(lines).update(signature=G1_GENERATOR)),
    "commit_signers": ("commit proof", lambda lines: get_proof_aggregate(lines).update(signers="0f")),
    "certificate_at_epoch_end": (
        "exported height 5",
        lambda lines: get_block(lines, 5)["parent_certificate"]["aggregate"].update(signature=G1_GENERATOR),
    ),
    "certificate_below_quorum": (
        "parent certificate of height 3",
        lambda lines: get_block(lines, 3)["parent_certificate"]["aggregate"].update(signers="03"),
    ),
    "block": ("exported height 3", lambda lines: get_block(lines, 3).update(proposer_time_ms=1)),
    "removed_height": ("next block's height", lambda lines: lines.pop(HEIGHT_OFFSET + 3)),
    "proposer": ("proposer of height 1", lambda lines: get_block(lines, 1).update(proposer=0)),
    "writer_signature": (
        "signature of batch",
        lambda lines: get_block(lines, 1)["batches"][0]["header"].update(payload_size=1),
    ),
    "replayed_batch": ("follows", lambda lines: get_block(lines, 2).update(batches=get_block(lines, 1)["batches"])),
    "beacon_value": ("signature of operator", lambda lines: get_entry(lines).update(group_signature=G1_GENERATOR)),
    "repeated_operator": ("operators 0 and 0", lambda lines: get_entry(lines)["signers"][1].update(operator=0)),
    "record": (
        "root of positions",
        lambda lines: lines[RECORD_OFFSET].update(record="{}", checksum=hash_bytes(b"\0{}")[:4].hex()),
    ),
    "removed_record": ("count of exported records", lambda lines: lines.pop()),
    "outcome": ("draw at position 1", lambda lines: lines[RECORD_OFFSET + 1]["draw"]["outcome"].reverse()),
}


@pytest.mark.parametrize(("message", "edit"), EXPORT_EDITS.values(), ids=EXPORT_EDITS)
def test_doctored_export_fails(message: str, edit: Callable[[list[Any]], object]) -> None:
    lines = list(read_json_lines(VECTORS_PATH))
    edit(lines)
    with pytest.raises(ViolationError, match=message):
        FinalLog(lines)
