"""Injects faults on validators, gateways and the beacon at once, and ends them in a seeded order."""

import functools
import signal
import time
from collections.abc import Callable
from typing import Any

from faults import BEACON_FAULTS, MIXED_REQUEST_FAULTS, FaultInjector

EARLY_BEACON_FAULT = {"type": "beacon_drift", "operators": [0, 1], "offset": "-3s"}


class CombinedFaultInjector(FaultInjector):
    def run_schedule(self, *, can_kill_network: bool) -> None:
        faults = [fault for fault in self.list_node_faults() if "validators" in fault]
        steps: list[Callable[[], None]] = [functools.partial(self.apply_combination, fault) for fault in faults]
        steps += [self.interrupt_gateways] * 2 + [self.kill_and_resume] * (4 * can_kill_network)
        self.run_steps(steps)

    def run_steps(self, steps: list[Callable[[], None]]) -> None:
        self.random.shuffle(steps)
        for step in steps:
            self.wait_for_gateways()
            if self.has_timed_out:
                return
            step()

    def create_background_faults(self) -> list[Any]:
        beacon_fault = self.random.choice([*BEACON_FAULTS, EARLY_BEACON_FAULT])
        return [beacon_fault, self.random.choice(MIXED_REQUEST_FAULTS), *self.create_hostile_faults()]

    def create_gateway_fault(self, gateway_count: int) -> Any:
        indexes = self.random.sample(range(len(self.network.list_gateways())), gateway_count)
        if disk := self.random.choice(["keep", "wipe", "rollback", None, None]):
            return {"type": "gateway_crash", "gateways": indexes, "disk": disk}
        return {"type": "gateway_pause", "gateways": indexes}

    def start_fault(self, fault: Any) -> Callable[[], None]:
        """Returns the function that ends the fault."""
        self.network.log_step(f"starting fault {fault}")
        if fault["type"] != "gateway_pause":
            return functools.partial(self.end_fault, fault, self.network.start_fault(fault))
        self.network.signal_gateways(fault["gateways"], signal.SIGSTOP)
        return functools.partial(self.network.signal_gateways, fault["gateways"], signal.SIGCONT)

    def apply_combination(self, validator_fault: Any) -> None:
        gateway_count = len(self.network.list_gateways())
        gateway_fault = self.create_gateway_fault(self.random.choice([1, 1, gateway_count - 1, gateway_count]))
        faults = [*self.create_background_faults(), *self.random.sample([validator_fault, gateway_fault], 2)]
        end_functions = []
        for fault in faults:
            end_functions.append(self.start_fault(fault))
            time.sleep(self.random.uniform(0, 0.3))
        start, has_quorum = time.monotonic(), self.leaves_quorum(validator_fault)
        time.sleep(self.duration_s)
        has_gateway = len(gateway_fault["gateways"]) < gateway_count
        self.record_faults(faults, start, expects_progress=has_quorum and has_gateway, has_quorum=has_quorum)
        for end_fault in self.random.sample(end_functions, len(end_functions)):
            end_fault()
            time.sleep(self.random.uniform(0, 0.3))

    def interrupt_gateways(self) -> None:
        """The faults last about as long as a takeover of the write lease, so they meet each of its steps."""
        faults = [self.create_gateway_fault(1) for _ in range(8)]
        for fault in faults:
            end_fault = self.start_fault(fault)
            time.sleep(self.random.uniform(0.3, 1.5))
            end_fault()
        self.record_faults([{"type": "interrupt_gateways"}], time.monotonic(), expects_progress=True)
