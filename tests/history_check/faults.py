"""Injects a seeded sequence of faults, and records whether new writes are saved under each."""

import random
import time
from collections.abc import Callable
from typing import Any

from history import HistoryWriter
from key_probes import probe_refused_draw
from network import Network, Node, wait_until
from readers import RestartProbe
from writers import CENSORED_KEY, SELECTED_KEY, Writers

PROGRESS_TIMEOUT_S = 60.0
BEHAVIORS = [
    *("silent", "stall_leader", "slow_leader", "censor", "equivocate", "discard_parent", "withhold_data"),
    *("withhold_certificate", "invalid_signatures", "timeout_flood", "omit_beacon", "forge_beacon", "forge_records"),
    *("lie_to_clients", "grind_schedule", "flood_certificates", "hide_block", "split_views", "raise_deadlines"),
]
BEACON_FAULTS: list[Any] = [
    {"type": "beacon_stall", "operators": [0, 1, 2]},
    {"type": "beacon_stall", "operators": [0, 2], "release_backlog": False},
    {"type": "beacon_delay", "operators": [0, 1], "delay": "2s", "jitter": "2s"},
    {"type": "beacon_drift", "operators": [1, 2], "offset": "-5s"},
    {"type": "beacon_equivocation", "operators": [1]},
    {"type": "beacon_equivocation", "operators": [0, 1], "colluding": True},
]
# Each runs by itself, before any other fault can make a round public early.
LONE_REQUEST_FAULTS: list[Any] = [
    {"type": "withhold_round"},
    {"type": "leak_round"},
    {"type": "lose_response", "key": SELECTED_KEY, "retry_window": "1h"},
    {"type": "refuse_write", "key": SELECTED_KEY},
    {"type": "hold_write", "key": SELECTED_KEY},
    {"type": "break_stream", "after_events": 50},
    {"type": "expire_round"},
    {"type": "expire_round", "mode": "late"},
    {"type": "refuse_read"},
    {"type": "shorten_page", "limit": 3},
    {"type": "split_event"},
]
# Long enough for a new draw to become ready otherwise.
MIN_WITHHOLDING_DURATION_S = 5.0
# One of these accompanies each fault on validators or gateways.
MIXED_REQUEST_FAULTS: list[Any] = [
    {"type": "lose_response", "mode": "504", "retry_window": "500ms", "probability": 0.3},
    {"type": "lose_response", "mode": "hang", "probability": 0.05},
    {"type": "refuse_write", "status": 503, "probability": 0.3},
    {"type": "hold_write", "delay": "700ms", "probability": 0.3},
    {"type": "break_stream", "after_events": 100, "probability": 0.5},
    {"type": "withhold_round", "delay": "3s", "probability": 0.5},
    {"type": "leak_round", "probability": 0.5},
    {"type": "expire_round", "mode": "late", "probability": 0.5},
    {"type": "refuse_write", "retry_window": "500ms", "per_key": True, "count": 2},
    {"type": "expire_round", "per_key": True, "count": 1},
    {"type": "refuse_read", "probability": 0.3},
    {"type": "shorten_page", "limit": 7, "probability": 0.5},
    {"type": "break_stream", "after_events": 100, "wait_for_event": True},
    {"type": "split_event"},
]


class FaultInjector:
    def __init__(self, network: Network, history: HistoryWriter, writers: Writers, seed: int, duration_s: float):
        self.network, self.history, self.writers, self.duration_s = network, history, writers, duration_s
        self.random = random.Random(seed)
        self.restart_probe = RestartProbe(network, history, writers)
        self.has_timed_out = False
        self.fixed_behaviors = ["forge_checkpoints"]
        self.hostile_indexes = network.list_validators(is_hostile=True)
        self.honest_indexes = network.list_validators(is_hostile=False)
        self.fault_limit = (len(self.hostile_indexes) + len(self.honest_indexes) - 1) // 3
        # A wiped or rolled-back validator counts toward f for an unknown time, so all faults have the
        # same targets. One of the f is reserved for the leader.
        target_count = self.fault_limit - len(self.hostile_indexes) - 1
        if target_count < 1:
            raise ValueError(
                f"{len(self.hostile_indexes)} validators are hostile; expected {self.fault_limit - 2} at most"
            )
        self.target_indexes = self.random.sample(self.honest_indexes, target_count)

    def run_schedule(self, *, can_kill_network: bool) -> None:
        """Returns after the first timeout, which fails the check: each further fault could wait as long."""
        for request_fault in LONE_REQUEST_FAULTS:
            self.apply_request_fault(request_fault)
            if self.has_timed_out:
                return
        self.wait_for_step("a due round", lambda: self.writers.next_draw_round > 8)
        for gateway in self.network.list_gateways():
            probe_refused_draw(self.writers, gateway)
        faults = self.list_node_faults()
        # Gateway 1 has the write lease after a crash of gateway 0.
        standby_crashes = [{"type": "gateway_crash", "gateways": [1], "disk": disk} for disk in ("keep", "wipe")]
        faults += standby_crashes * (len(self.network.list_gateways()) > 1)
        faults += [{"type": "kill_network"}] * can_kill_network
        self.random.shuffle(faults)
        for index, fault in enumerate(faults):
            if fault["type"] in ("gateway_crash", "kill_network"):
                self.wait_for_gateways()
            if fault["type"] == "kill_network":
                self.kill_and_resume()
            else:
                others = [options[index % len(options)] for options in (BEACON_FAULTS, MIXED_REQUEST_FAULTS)]
                self.apply_faults([fault, *others, *self.create_hostile_faults()])
            if not self.has_timed_out:
                self.record_faults([], time.monotonic(), expects_progress=True)
            if self.has_timed_out:
                return

    def list_node_faults(self) -> list[Any]:
        targets = {"validators": self.target_indexes}
        return [
            *({"type": "crash", "disk": disk} | targets for disk in ("keep", "wipe", "rollback")),
            *({"type": "partition", "one_way": one_way} | targets for one_way in (False, True)),
            *({"type": name, "validators": "leader"} for name in ("crash", "pause", "partition")),
            *({"type": "gateway_crash", "gateways": [0], "disk": disk} for disk in ("keep", "wipe", "rollback")),
            {"type": "pause"} | targets,
            {"type": "delay", "delay": "200ms", "jitter": "200ms"} | targets,
            {"type": "pause", "validators": self.random.sample(self.honest_indexes, self.fault_limit + 1)},
            {"type": "crash", "validators": "all"},
        ]

    def kill_and_resume(self) -> None:
        start = time.monotonic()
        self.network.kill_processes()
        self.restart_probe.record_restart(self.network.list_honest_nodes())
        self.network.launch()
        self.record_faults([{"type": "kill_network"}], start, expects_progress=True)

    def end_fault(self, fault: Any, fault_id: Any) -> None:
        if role := {"crash": "validators", "gateway_crash": "gateways"}.get(fault["type"]):
            nodes = [Node(role, index) for index in self.network.get_fault(fault_id)["targets"]]
            self.restart_probe.record_restart([node for node in self.network.list_honest_nodes() if node in nodes])
        self.network.end_fault(fault_id)

    def leaves_quorum(self, fault: Any) -> bool:
        validators = fault.get("validators", "")
        return bool(validators != "all" and (validators == "leader" or len(validators) <= self.fault_limit))

    def wait_for_step(self, step: str, is_done: Callable[[], object]) -> None:
        self.network.log_step(f"waiting for {step}")
        if not self.has_timed_out and not wait_until(is_done, PROGRESS_TIMEOUT_S):
            self.has_timed_out = True
            self.history.append_event("timeout", detail=f"the recorder waited {PROGRESS_TIMEOUT_S} s for {step}")

    def wait_for_gateways(self) -> None:
        """A restart would hide a stalled gateway, because the receipts of any other count as progress."""
        start, gateways, saved_times = time.monotonic(), self.network.list_gateways(), self.writers.gateway_saved_times
        self.wait_for_step("a new receipt at every gateway", lambda: all(saved_times[g] > start for g in gateways))

    def create_hostile_faults(self) -> list[Any]:
        behaviors = [*self.random.sample(BEHAVIORS, 2), *self.fixed_behaviors]
        fault = {"type": "hostile", "validators": self.hostile_indexes, "behaviors": behaviors}
        censorship = {"censored_key": CENSORED_KEY} if "censor" in behaviors else {}
        return [fault | censorship] if self.hostile_indexes else []

    def apply_request_fault(self, fault: Any) -> None:
        fault_id, start = self.network.start_fault(fault), time.monotonic()
        self.wait_for_step(f"a request that fault {fault} selects", lambda: self.network.get_request_count(fault_id))
        time.sleep(max(self.duration_s, MIN_WITHHOLDING_DURATION_S * (fault["type"] == "withhold_round")))
        self.record_faults(
            [fault], start, expects_progress=True, request_count=self.network.get_request_count(fault_id)
        )
        self.network.end_fault(fault_id)

    def apply_faults(self, faults: list[Any]) -> None:
        fault_ids = [self.network.start_fault(fault) for fault in faults]
        start, has_quorum = time.monotonic(), self.leaves_quorum(faults[0])
        has_gateway = faults[0]["type"] != "gateway_crash" or len(self.network.list_gateways()) > 1
        time.sleep(self.duration_s)
        self.record_faults(faults, start, expects_progress=has_quorum and has_gateway, has_quorum=has_quorum)
        for fault, fault_id in zip(faults, fault_ids, strict=True):
            self.end_fault(fault, fault_id)

    def record_faults(
        self,
        faults: list[Any],
        start: float,
        *,
        expects_progress: bool,
        has_quorum: bool = True,
        request_count: int | None = None,
    ) -> None:
        """Records an interval throughout which `faults` were in force."""
        if expects_progress:
            self.wait_for_step(f"a new receipt under faults {faults}", lambda: self.writers.newest_saved_time > start)
        self.history.append_event(
            "faults",
            faults=faults,
            start=start,
            end=time.monotonic(),
            expects_progress=expects_progress,
            has_quorum=has_quorum,
            request_count=request_count,
        )
