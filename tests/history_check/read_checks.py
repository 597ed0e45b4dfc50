"""Checks each recorded read against the final log, and against the receipts that preceded it."""

import bisect
import itertools
import json
import math
import re
from collections import defaultdict
from collections.abc import Callable, Sequence
from typing import Any

from committee import compute_beacon_value
from final_log import FinalLog, remove_signer_count
from history import digest_texts
from violation import require, require_equal

KIND_AND_KEY_PATTERN = re.compile(rb'\{"kind":"([^"]*)"(?:,"key":"([^"]*)")?')
ALL_GATEWAYS = "gateways"


class ReadChecker:
    def __init__(self, log: FinalLog, writes: list[Any], restarts: list[Any], retry_window_s: int | None) -> None:
        self.retry_window_s = retry_window_s
        # By request: the start of its first attempt.
        start_times = {write["request"]: write["start"] for write in sorted(writes, key=lambda write: -write["start"])}
        self.saved_times = sorted(
            {(write["response"]["height"], start_times[write["request"]]) for write in writes if write["status"] == 200}
        )
        self.log, self.draw_positions = log, list(log.draws)
        # Per gateway: the time of each receipt, and the highest end position confirmed by then.
        self.receipts: dict[str, list[tuple[float, int]]] = defaultdict(lambda: [(0.0, 0)])
        for write in sorted((write for write in writes if write["status"] == 200), key=lambda write: write["end"]):
            end_position = write["response"]["first_position"] + write["response"]["record_count"]
            for receipts in (self.receipts[write["node"]], self.receipts[ALL_GATEWAYS]):
                receipts.append((write["end"], max(receipts[-1][1], end_position)))
        self.restart_times: dict[str, list[float]] = defaultdict(list)
        for restart in restarts:
            for node in restart["nodes"]:
                self.restart_times[node].append(restart["end"])
        self.positions_by_kind_and_key: dict[tuple[str, str], list[int]] = defaultdict(list)
        for position, record in enumerate(log.records):
            if match := KIND_AND_KEY_PATTERN.match(record):
                self.positions_by_kind_and_key[match[1].decode(), (match[2] or b"").decode()].append(position)
        self.positions_by_filter: dict[str, list[int]] = {}
        self.checks: dict[str, Callable[[Any, str], None]] = {
            "page": self.check_page,
            "filtered_page": self.check_filtered_page,
            "draw": self.check_draw,
            "stream": self.check_stream,
            "status": self.check_status,
            "heights": self.check_heights,
            "draws": self.check_draws,
            "drand": self.check_drand,
            "proof": self.check_proof,
            "read_error": self.check_read_error,
        }

    def check_read(self, read: Any) -> None:
        self.checks[read["type"]](read, f"the {read['type']} response of {read['node']}")

    def count_confirmed_records(self, node: str, time: float) -> int:
        receipts = self.receipts[node]
        return receipts[bisect.bisect_left(receipts, (time, 0)) - 1][1]

    def get_confirmed_count(self, read: Any) -> int:
        """Covers the node's own receipts before the read, and all gateways' receipts before the node's start."""
        restart_time = max((time for time in self.restart_times[read["node"]] if time < read["start"]), default=1e-9)
        return max(
            self.count_confirmed_records(read["node"], read["start"]),
            self.count_confirmed_records(ALL_GATEWAYS, restart_time),
        )

    def list_matching_positions(self, record_filter: dict[str, str]) -> list[int]:
        if (name := str(record_filter)) not in self.positions_by_filter:
            self.positions_by_filter[name] = sorted(
                position
                for (kind, key), positions in self.positions_by_kind_and_key.items()
                if (record_filter.get("kind", kind), record_filter.get("key", key)) == (kind, key)
                and key.startswith(record_filter.get("key_prefix", ""))
                for position in positions
            )
        return self.positions_by_filter[name]

    def require_fresh(self, read: Any, record_count: int, subject: str) -> None:
        confirmed_count = self.get_confirmed_count(read)
        detail = f"{subject} ends at position {record_count} after a receipt up to position {confirmed_count}"
        require(record_count >= confirmed_count, "freshness", detail)

    def render_records(self, read: Any, subject: str) -> list[bytes]:
        return self.log.render_records(self.list_read_positions(read, subject))

    def list_read_positions(self, read: Any, subject: str) -> Sequence[int]:
        """Returns the first `record_count` positions from the read's `position` on that pass its filter."""
        matches = self.list_matching_positions(read["filter"]) if read.get("filter") else range(len(self.log.records))
        start = bisect.bisect_left(matches, read["position"])
        require(start + read["record_count"] <= len(matches), "reads", f"{subject} ends after the final log")
        return matches[start : start + read["record_count"]]

    def check_page(self, read: Any, subject: str) -> None:
        digest = digest_texts(self.render_records(read, subject))
        require_equal(read["digest"], digest, "reads", f"the digest of {subject} from position {read['position']}")
        if not read["record_count"]:
            self.require_fresh(read, read["position"], subject)

    def check_filtered_page(self, read: Any, subject: str) -> None:
        subject += f" to {read['filter']} in order {read['order']} from position {read['position']}"
        matches, positions = self.list_matching_positions(read["filter"]), read["positions"]
        if read["order"] == "asc":
            start, end = read["position"], read["next_position"]
            if not positions:
                self.require_fresh(read, end, subject)
        else:
            start, end = 0 if read["next_position"] is None else read["next_position"] + 1, read["position"] + 1
        expected_positions = matches[bisect.bisect_left(matches, start) : bisect.bisect_left(matches, end)]
        expected_positions.sort(reverse=read["order"] == "desc")
        require_equal(positions, expected_positions, "reads", f"the positions of {subject}")
        digest = digest_texts(self.log.render_records(positions))
        require_equal(read["digest"], digest, "reads", f"the digest of {subject}")

    def check_stream(self, read: Any, subject: str) -> None:
        positions = self.list_read_positions(read, subject)
        events = zip(positions, self.log.render_records(positions), strict=True)
        digest = digest_texts(b"%d %s" % event for event in events)
        require_equal(read["digest"], digest, "reads", f"the digest of {subject} from position {read['position']}")

    def get_summary(self, height: int, subject: str) -> Any:
        require(height < len(self.log.summaries), "reads", f"{subject} has height {height}, after the final log")
        return self.log.summaries[height]

    def check_status(self, read: Any, subject: str) -> None:
        status = read["body"]
        require_equal(status["network_id"], self.log.committee.network_id.hex(), "reads", f"network_id in {subject}")
        summary = self.get_summary(status["committed_height"], subject)
        record_count = summary["first_position"] + summary["record_count"]
        require_equal(status["record_count"], record_count, "reads", f"record_count in {subject} {status}")
        leader, _ = self.log.beacon.compute_leader(status["view"])
        require(status["leader"] in (leader, None), "leaders", f"{subject} is {status}; expected leader {leader}")
        self.require_fresh(read, record_count, subject)

    def check_heights(self, read: Any, subject: str) -> None:
        quorum = self.log.committee.quorum
        for height, summary in enumerate(read["body"]["heights"], read["height"]):
            require_equal(remove_signer_count(summary), self.get_summary(height, subject), "reads", subject)
            detail = f"signer_count of height {height} in {subject} is {summary['signer_count']}; expected {quorum}"
            require(height == 0 or summary["signer_count"] >= quorum, "saved", detail)

    def check_draw(self, read: Any, subject: str) -> None:
        self.check_draws(read | {"body": {"draws": [read["body"]]}}, subject)

    def check_draws(self, read: Any, subject: str) -> None:
        first_index = bisect.bisect_left(self.draw_positions, read["position"])
        draws = read["body"]["draws"]
        positions = self.draw_positions[first_index : first_index + max(len(draws), 1)]
        for draw, position in itertools.zip_longest(draws, positions):
            if draw is None:
                self.require_fresh(read, position, subject)
                continue
            require_equal(draw["position"], position, "draws", f"a position in {subject}")
            expected_draw = self.log.draws[position]
            if draw["status"] == "pending":
                # `late` can still become true until the draw is ready.
                is_late = draw["late"] and expected_draw["late"]
                expected_draw = expected_draw | {"status": "pending", "outcome": None, "late": is_late}
                if draw["beacon_height"] is None:
                    expected_draw |= {"beacon_height": None}
            require_equal(draw, expected_draw, "draws", subject)

    def check_drand(self, read: Any, subject: str) -> None:
        body = read["body"]
        require(body["round"] in self.log.beacon.rounds, "beacon", f"round {body['round']} in {subject} is uncommitted")
        _, entry = self.log.beacon.rounds[body["round"]]
        expected = (entry["group_signature"], compute_beacon_value(entry).hex())
        require_equal((body["signature"], body["randomness"]), expected, "beacon", subject)

    def check_proof(self, read: Any, subject: str) -> None:
        proof = read["body"]
        require_equal(proof["position"], read["position"], "proofs", f"the position in {subject}")
        block_hash, summary = self.log.committee.verify_record_proof(proof), self.get_summary(proof["height"], subject)
        require_equal(block_hash, summary["hash"], "agreement", f"the block at height {proof['height']} in {subject}")

    def check_read_error(self, read: Any, subject: str) -> None:
        """A node may be catching up, or may not have reached a position or any beacon round yet."""
        detail = f"{subject} to {read['path']} has status {read['status']}: {read['response']}"
        if read["status"] == 410:
            self.check_removal(read, detail)
            return
        may_be_absent = read["path"].startswith(("/v1/proofs/", "/v1/draws/", "/drand/"))
        require(read["status"] == 503 or (read["status"] == 404 and may_be_absent), "reads", detail)
        if read["status"] == 404 and "position" in read:
            self.require_fresh(read, read["position"], subject)

    def check_removal(self, read: Any, detail: str) -> None:
        """Only what is below the stated start is gone, and nothing that was first sent within the retry window."""
        problem = json.loads(read["response"])
        if "height" in read:
            require(read["height"] < problem["first_height"], "retention", detail)
            last_height = problem["first_height"] - 1
        else:
            if read.get("order") == "desc":
                # A descending page reaches the removed history if it has no match before.
                positions = range(problem["first_position"], min(read["position"] + 1, self.get_confirmed_count(read)))
                require(
                    not any(p in positions for p in self.list_matching_positions(read["filter"])), "retention", detail
                )
            else:
                require(read["position"] < problem["first_position"], "retention", detail)
            last_height = self.log.record_heights[problem["first_position"] - 1]
        index = bisect.bisect(self.saved_times, (last_height, math.inf))
        age_s = read["end"] - self.saved_times[index - 1][1] if index else math.inf
        require(self.retry_window_s and age_s >= self.retry_window_s, "retention", f"{detail}, after {age_s:.1f} s")
