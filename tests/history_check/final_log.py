"""Verifies an export from genesis on. The result is the reference for every recorded response."""

import json
from collections.abc import Iterable
from typing import Any

from committee import Committee, get_height
from encoding import compute_merkle_root, encode_value, hash_block, hash_bytes
from history import compute_export_version
from randomness import MISSING, BeaconLedger
from violation import require, require_equal

LEASE_TAG = b"wildgate/lease/1"


def get_view_order(view: Any) -> tuple[int, int]:
    return view["epoch"], view["attempt"]


def remove_signer_count(summary: Any) -> Any:
    return {name: value for name, value in summary.items() if name != "signer_count"}


class FinalLog:
    def __init__(self, export_lines: Iterable[Any]) -> None:
        lines = iter(export_lines)
        header, commit_proof = next(lines), next(lines)["proof"]
        self.committee = Committee(header["genesis"])
        network_id = self.committee.network_id.hex()
        require_equal(header["network_id"], network_id, "format", "the export's network_id")
        self.beacon = BeaconLedger(header["genesis"])
        self.blocks: list[Any] = []
        # Indexed by height, without signer_count.
        self.summaries: list[Any] = [
            {"height": 0, "hash": network_id, "view": {"epoch": 0, "attempt": 0}, "leader": 0}
            | {"leader_source": "rotation", "first_position": 0, "record_count": 0, "beacon": MISSING}
        ]
        # Indexed by position.
        self.records: list[bytes] = []
        self.record_heights: list[int] = []
        self.draws: dict[int, Any] = {}
        self.invalid_deferred_count = 0
        self.producer_cursors: dict[int, tuple[Any, str]] = {}
        self.lease_holder: int | None = None
        for line in lines:
            if line["type"] == "height":
                self.append_block(line["block"], line["summary"])
            else:
                self.append_record(line)
        expected_version = compute_export_version(header["genesis"], self.blocks)
        require_equal(header["format_version"], expected_version, "format", "the export's format_version")
        require(commit_proof and self.blocks, "live", "the export has no committed block")
        self.committee.verify_segment(self.blocks, commit_proof)
        self.verify_record_roots()

    def append_block(self, block: Any, exported_summary: Any) -> None:
        height, view, first_position = len(self.summaries), block["rank"]["view"], len(self.record_heights)
        subject = f"height {height}"
        require_equal(get_height(block), height, "agreement", "the next block's height")
        require_equal(block["first_position"], first_position, "agreement", f"first_position of {subject}")
        self.verify_parent_certificate(block)
        leader, leader_source = self.beacon.compute_leader(view)
        require_equal(block["proposer"], leader, "leaders", f"the proposer of {subject}")
        for batch in block["batches"]:
            self.advance_producer(batch)
            self.record_heights += [height] * batch["header"]["record_count"]
        self.beacon.append_block(block, self.select_new_entries(block))
        summary = {"height": height, "hash": hash_block(block), "view": view, "leader": leader}
        summary |= {"leader_source": leader_source, "beacon": self.beacon.get_state(height)}
        summary |= {"first_position": first_position, "record_count": len(self.record_heights) - first_position}
        require_equal(remove_signer_count(exported_summary), summary, "agreement", f"the exported {subject}")
        self.blocks.append(block)
        self.summaries.append(summary)

    def verify_parent_certificate(self, block: Any) -> None:
        certificate, rank, subject = block["parent_certificate"], block["rank"], f"height {get_height(block)}"
        parent_rank = certificate["vote"]["rank"]
        if rank["view"] == parent_rank["view"]:
            require_equal(rank["step"], parent_rank["step"] + 1, "agreement", f"the step of {subject}")
        else:
            is_ascending = get_view_order(rank["view"]) > get_view_order(parent_rank["view"])
            require(is_ascending, "agreement", f"the view of {subject} is below its parent's")
        if not self.blocks:
            encoded = encode_value("Certificate", certificate)
            expected = self.committee.network_id.ljust(len(encoded), b"\0")
            require_equal(encoded, expected, "agreement", "the certificate of height 0")
        elif not self.committee.is_certificate_valid(certificate):
            is_deferred = bool(self.committee.list_signers(certificate))
            require(is_deferred, "saved", f"the parent certificate of {subject} is invalid")
            self.invalid_deferred_count += 1

    def advance_producer(self, batch: Any) -> None:
        header = batch["header"]
        producer, number = header["producer"], header["number"]
        last_number, last_hash = self.producer_cursors.get(producer, ({"generation": 0, "sequence": 0}, ""))
        is_fence = number == {"generation": last_number["generation"] + 1, "sequence": 0}
        is_next = number == last_number | {"sequence": last_number["sequence"] + 1} and header["previous"] == last_hash
        require(is_fence or is_next, "integrity", f"batch {number} of producer {producer} follows {last_number}")
        if is_fence and header["previous"].startswith(LEASE_TAG.hex()):
            if self.lease_holder is not None:
                # No batch has an empty `previous`, so only a fence continues that stream.
                self.producer_cursors[self.lease_holder] = (self.producer_cursors[self.lease_holder][0], "")
            self.lease_holder = producer
        elif is_fence and producer == self.lease_holder:
            self.lease_holder = None
        self.producer_cursors[producer] = (number, self.committee.verify_batch(batch))

    def select_new_entries(self, block: Any) -> list[Any]:
        new_entries: dict[int, Any] = {}
        for holder in [block, *(batch["header"] for batch in block["batches"])]:
            entry_count = len(holder["beacon_entries"])
            detail = f"height {get_height(block)} has a list of {entry_count} entries"
            require(entry_count <= (1 if holder is block else 16), "beacon", detail)
            for entry in holder["beacon_entries"]:
                if entry["round"] in self.beacon.rounds or entry["round"] in new_entries:
                    require(holder is not block, "beacon", f"round {entry['round']} is proposed twice")
                else:
                    self.committee.verify_beacon_entry(entry)
                    new_entries[entry["round"]] = entry
        return list(new_entries.values())

    def append_record(self, line: Any) -> None:
        position, record = len(self.records), line["record"].encode()
        require(position < len(self.record_heights), "integrity", f"position {position} is in no batch")
        height = self.record_heights[position]
        require_equal((line["position"], line["height"]), (position, height), "agreement", "the next exported record")
        checksum = hash_bytes(b"\0" + record)[:4].hex()
        require_equal(line["checksum"], checksum, "integrity", f"the checksum of position {position}")
        self.records.append(record)
        if b'"draw":' in record and "draw" in json.loads(record):
            self.draws[position] = self.beacon.compute_draw(position, record)
        if line.get("is_from_earlier_export") and line.get("draw", {}).get("status") == "pending":
            return
        require_equal(line.get("draw"), self.draws.get(position), "draws", f"the exported draw at position {position}")

    def verify_record_roots(self) -> None:
        require_equal(len(self.records), len(self.record_heights), "durable", "the count of exported records")
        start = 0
        for header in (batch["header"] for block in self.blocks for batch in block["batches"]):
            end = start + header["record_count"]
            root = compute_merkle_root(self.records[start:end]).hex()
            require_equal(root, header["records_root"], "integrity", f"the root of positions {start} to {end}")
            draw_count = sum(position in self.draws for position in range(start, end))
            require_equal(header["draw_count"], draw_count, "draws", f"draw_count of positions {start} to {end}")
            start = end

    def render_records(self, positions: Iterable[int]) -> list[bytes]:
        """Returns the texts that the HTTP API must serve for these positions."""
        return [
            b'{"position":%d,"height":%d,%s' % (position, self.record_heights[position], self.records[position][1:])
            for position in positions
        ]
