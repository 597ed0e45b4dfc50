"""Reboots, replaces, pauses and isolates whole machines, while a client changes faults through the controller."""

import contextlib
import functools
import json
import signal
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from combined_faults import CombinedFaultInjector
from machines import MachineNetwork
from network import Node
from writers import Request

ACTIONS = ["reboot", "replace", "pause", "isolate", "isolate_one_way"]
# A paused machine never answers.
MARKER_TIMEOUT_S = 8.0
# In periods of 1 s: longer than the replacement of a machine, and shorter than the wait for the last draws.
EARLY_ROUND_LEAD = 35


class MachineFaultInjector(CombinedFaultInjector):
    network: MachineNetwork

    def run_schedule(self, *, can_kill_network: bool) -> None:
        # By key: the id of a marker that has not been ended, or None. See `check_markers`.
        self.marker_ids: dict[str, int | None] = {}
        steps: list[Callable[[], None]] = [
            functools.partial(self.fail_machines, action, select_machines)
            for action in ACTIONS
            for select_machines in (self.select_controller, self.select_gateway_machine)
        ]
        steps += [
            functools.partial(self.fail_machines, action, self.select_minority) for action in ("reboot", "isolate")
        ]
        steps += [self.replace_early_signer] * (not self.network.has_rounds_on_demand())
        wipe = {"type": "crash", "disk": "wipe", "validators": self.target_indexes}
        self.run_steps([*steps, functools.partial(self.apply_combination, wipe), self.kill_and_resume])

    def replace_early_signer(self) -> None:
        """Reads a future round that only operators 0 and 1 sign, replaces operator 0, and draws on that round."""
        self.wait_for_recovery()
        drift = {"type": "beacon_drift", "operators": [0, 1], "offset": f"-{EARLY_ROUND_LEAD + 5}s"}
        end_drift, round_number = self.start_fault(drift), self.writers.next_draw_round + EARLY_ROUND_LEAD

        def read_round() -> bool:
            status, text = self.network.fetch_path(Node("operators", 0), f"/public/{round_number}")
            if status == 200:
                self.history.append_event("public_round", end=time.monotonic(), body=json.loads(text))
            return status == 200

        self.wait_for_step(f"the early round {round_number}", read_round)
        end_drift()
        self.fail_machines("replace", lambda: [self.network.find_machine(Node("operators", 0))])
        self.writers.early_rounds.append(round_number)
        self.wait_for_step("a draw on the early round", lambda: not self.writers.early_rounds)

    def select_controller(self) -> list[Node]:
        return [Node("machines", int(self.network.call_control_api("GET", "/v1/machine/controller", None)))]

    def select_gateway_machine(self) -> list[Node]:
        return [Node("machines", self.random.choice(self.network.list_gateways()).index)]

    def select_minority(self) -> list[Node]:
        """Returns the largest minority with the controller."""
        controller = self.select_controller()
        others = [machine for machine in self.network.machines if machine not in controller]
        return controller + self.random.sample(others, len(others) // 2 - 1)

    def kill_and_resume(self) -> None:
        """A reboot of all machines is a new launch, which ends the requested faults."""
        self.wait_for_recovery()
        super().kill_and_resume()
        self.history.append_event("marker_reset")
        self.marker_ids = dict.fromkeys(self.marker_ids)

    def wait_for_recovery(self) -> None:
        """A machine may fail only once no validator counts toward f because of an earlier fault."""

        def has_recovered(machine: Node) -> bool:
            status, _ = self.network.send_control_request(machine, "GET", "/v1/descriptor?majority=true", None)
            if status != 200:
                return False
            state = self.network.read_state()
            # A silent validator cannot ask its peers for its state, and counts toward f anyway.
            silent_indexes = {node["index"] for node in state["validators"] if "silent" in node["behaviors"]}
            return not state["pending"] and set(state["lost_validators"]) <= silent_indexes

        self.wait_for_step("the recovery of all machines", lambda: all(map(has_recovered, self.network.machines)))

    def fail_machines(self, action: str, select_machines: Callable[[], list[Node]]) -> None:
        self.wait_for_recovery()
        if self.has_timed_out:
            return
        machines, faults = select_machines(), self.create_background_faults()
        end_functions = [self.start_fault(fault) for fault in faults]
        nodes = [node for machine in machines for node in self.network.list_machine_nodes(machine)]
        faults.append({"type": f"machine_{action}", "machines": [machine.index for machine in machines]})
        self.network.log_step(f"starting fault {faults[-1]}")
        failed_indexes = {node.index for node in nodes if node.role == "validators"}
        is_live = len(failed_indexes.union(self.hostile_indexes)) <= self.fault_limit
        is_live &= not set(self.network.list_gateways()).issubset(nodes)
        with ThreadPoolExecutor(len(self.network.machines)) as executor:
            self.change_markers(machines[0])
            # These changes are in flight when the machines fail.
            changes = executor.map(self.change_markers, self.network.machines)
            time.sleep(self.random.uniform(0, 0.05))
            with self.apply_action(
                action, machines, [node for node in self.network.list_honest_nodes() if node in nodes]
            ):
                start = time.monotonic()
                time.sleep(self.duration_s)
                list(changes)
                list(executor.map(self.change_markers, self.network.machines))
                has_quorum = len(failed_indexes) <= self.fault_limit
                self.record_faults(faults, start, expects_progress=is_live, has_quorum=has_quorum)
        for end_fault in end_functions:
            end_fault()
        self.wait_for_recovery()
        self.wait_for_gateways()
        self.observe_markers()

    @contextlib.contextmanager
    def apply_action(self, action: str, machines: list[Node], honest_nodes: list[Node]) -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            self.network.failed_machines.update(machines)
            stack.callback(self.network.failed_machines.clear)
            if action.startswith("isolate"):
                self.network.set_partition(machines, is_one_way=action == "isolate_one_way")
                stack.callback(self.network.set_partition, [])
            elif action == "pause":
                self.network.signal_machine(machines[0], signal.SIGSTOP)
                stack.callback(self.network.signal_machine, machines[0], signal.SIGCONT)
            else:
                for machine in machines:
                    self.network.kill_machine(machine)
                    if action == "replace":
                        self.network.delete_directory(machine)
                    stack.callback(self.network.start_machine, machine)
                stack.callback(self.restart_probe.record_restart, honest_nodes)
            yield

    def change_markers(self, machine: Node) -> None:
        """Ends the earlier markers of `machine`, and starts a new one."""
        prefix = f"marker/{machine.index}/"
        for key, fault_id in list(self.marker_ids.items()):
            if key.startswith(prefix) and fault_id is not None:
                self.marker_ids[key] = None
                self.send_marker_change(machine, key, "DELETE", f"/v1/faults/{fault_id}", None)
        key = f"{prefix}{time.monotonic_ns()}"
        body = json.dumps({"type": "refuse_write", "key": key}).encode()
        self.marker_ids[key] = self.send_marker_change(machine, key, "POST", "/v1/faults", body).get("id")

    def send_marker_change(self, machine: Node, key: str, method: str, path: str, body: bytes | None) -> Any:
        status, text = self.network.send_control_request(machine, method, path, body, MARKER_TIMEOUT_S)
        fields = {"node": str(machine), "key": key, "is_start": method == "POST", "response": text.decode()}
        self.history.append_event("marker_change", status=status, **fields)
        return json.loads(text) if status == 200 else {}

    def observe_markers(self) -> None:
        """Records which markers the controller lists, and which of them each gateway applies."""
        faults = json.loads(self.network.call_control_api("GET", "/v1/faults", None))["faults"]
        active_keys = {fault["fault"].get("key") for fault in faults}
        states = {key: key in active_keys for key in self.marker_ids}
        self.history.append_event("marker_states", node="the controller", states=states)
        with ThreadPoolExecutor(32) as executor:
            for gateway in self.network.list_gateways():
                statuses = zip(states, executor.map(functools.partial(self.write_key, gateway), states), strict=True)
                applied_states = {key: status == 429 for key, status in statuses if status in (200, 429)}
                self.history.append_event("marker_states", node=str(gateway), states=applied_states)

    def write_key(self, gateway: Node, key: str) -> int:
        request_id = f"{self.writers.run_id}-0-{gateway.index}-{time.monotonic_ns()}-{key.rpartition('/')[2]}"
        record = f'{{"kind":"bet","key":"{key}","data":{{"request":"{request_id}"}}}}'.encode()
        return self.writers.send_attempt(Request(request_id, gateway, None, [record]), allow_late=False)
