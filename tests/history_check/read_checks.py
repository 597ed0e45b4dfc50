"""Checks each recorded read against the final log, and against the receipts that preceded it."""

import bisect
import itertools
import json
import math
from collections import defaultdict
from collections.abc import Callable
from typing import Any

from committee import compute_beacon_value
from final_log import FinalLog, remove_signer_count
from history import digest_texts
from violation import require, require_equal


class ReadChecker:
    def __init__(self, log: FinalLog, writes: list[Any], retry_window_s: int | None) -> None:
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
            receipts, receipt = self.receipts[write["node"]], write["response"]
            receipts.append((write["end"], max(receipts[-1][1], receipt["first_position"] + receipt["record_count"])))
        self.checks: dict[str, Callable[[Any, str], None]] = {
            "page": self.check_page,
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

    def get_confirmed_count(self, read: Any) -> int:
        """Returns the count of records that the node had confirmed when the read started."""
        receipts = self.receipts[read["node"]]
        return receipts[bisect.bisect_left(receipts, (read["start"], 0)) - 1][1]

    def require_fresh(self, read: Any, record_count: int, subject: str) -> None:
        confirmed_count = self.get_confirmed_count(read)
        detail = f"{subject} ends at position {record_count} after a receipt up to position {confirmed_count}"
        require(record_count >= confirmed_count, "freshness", detail)

    def render_records(self, read: Any, subject: str) -> list[bytes]:
        start, end = read["position"], read["position"] + read["record_count"]
        require(end <= len(self.log.records), "reads", f"{subject} ends at position {end}, after the final log")
        return self.log.render_records(start, end)

    def check_page(self, read: Any, subject: str) -> None:
        digest = digest_texts(self.render_records(read, subject))
        require_equal(read["digest"], digest, "reads", f"the digest of {subject} from position {read['position']}")
        if not read["record_count"]:
            self.require_fresh(read, read["position"], subject)

    def check_stream(self, read: Any, subject: str) -> None:
        events = enumerate(self.render_records(read, subject), read["position"])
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
        if status["ready"]:
            self.require_fresh(read, record_count, subject)

    def check_heights(self, read: Any, subject: str) -> None:
        quorum = self.log.committee.quorum
        for height, summary in enumerate(read["body"]["heights"], read["height"]):
            require_equal(remove_signer_count(summary), self.get_summary(height, subject), "reads", subject)
            detail = f"signer_count of height {height} in {subject} is {summary['signer_count']}; expected {quorum}"
            require(height == 0 or summary["signer_count"] >= quorum, "saved", detail)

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
        may_be_absent = read["path"].startswith(("/v1/proofs/", "/drand/"))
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
            require(read["position"] < problem["first_position"], "retention", detail)
            last_height = self.log.record_heights[problem["first_position"] - 1]
        index = bisect.bisect(self.saved_times, (last_height, math.inf))
        age_s = read["end"] - self.saved_times[index - 1][1] if index else math.inf
        require(self.retry_window_s and age_s >= self.retry_window_s, "retention", f"{detail}, after {age_s:.1f} s")
