"""One data directory, with its commands, control API and nodes."""

import itertools
import json
import os
import signal
import time
import urllib.request
import uuid

from harness.conditions import SetupError, require_setup, wait_until
from harness.connections import send_request
from harness.processes import BINARY, is_running, list_process_tree, require_success, run_process, send_signal
from harness.records import BET, build_bet, build_draw
from harness.verdicts import get_verdicts

SEED_VARIABLE = "WILDGATE_DEFAULT_SEED"
network_indexes = itertools.count()


def allocate_seed():
    """`scripts/test` derives a seed from the test's name. Each further network of the test gets the next integer."""
    first_seed = os.environ.get(SEED_VARIABLE)
    return {SEED_VARIABLE: str(int(first_seed) + next(network_indexes))} if first_seed else {}


class Network:
    def __init__(self, directory, binary=BINARY, prefix=(), environment=None):
        """`prefix` is a command that wraps each command of the network, such as `prlimit`."""
        self.directory, self.binary, self.prefix = directory, binary, prefix
        self.environment = allocate_seed() | (environment or {})
        self.descriptor = {}

    def build_command(self, *arguments):
        return [*self.prefix, self.binary, *arguments, "--data-dir", self.directory]

    def run_command(self, *arguments, **options):
        return run_process(*self.build_command(*arguments), env=os.environ | self.environment, **options)

    def require_command(self, *arguments, **options):
        return require_success(self.run_command(*arguments, **options)).stdout

    def assert_command(self, *arguments, **options):
        result = self.run_command(*arguments, **options)
        assert result.returncode == 0, f"{arguments} failed: {result.stdout[-1000:]}{result.stderr}"

    def write_scenario(self, text):
        """Returns the options that select the scenario `text`."""
        path = self.directory.with_suffix(".toml")
        path.write_text(text)
        return "--scenario", path

    def launch_nodes(self, *options, timeout_s=150):
        result = self.run_command("up", "--detach", "--json", *options, timeout_s=timeout_s)
        if result.returncode == 0:
            self.descriptor = json.loads(result.stdout)
        return result

    def start_nodes(self, *options):
        require_success(self.launch_nodes(*options))

    def assert_launch(self, *options):
        result = self.launch_nodes(*options)
        assert result.returncode == 0, f"`up` failed: {result.stderr}"

    def stop_nodes(self):
        return self.run_command("down")

    def kill_nodes(self):
        """Sends SIGKILL to the supervisor and all its nodes."""
        pids = list_process_tree(self.descriptor["supervisor_pid"])
        send_signal(pids, signal.SIGKILL)
        require_setup(wait_until(lambda: not any(map(is_running, pids)), 30), f"one of {pids} survived SIGKILL")

    def read_descriptor(self):
        self.descriptor = json.loads((self.directory / "network.json").read_text())

    def get_url(self, role="gateways", index=0):
        return self.descriptor[role][index]["url"]

    def get_pid(self, role="gateways", index=0):
        return self.descriptor[role][index]["pid"]

    def build_headers(self, token_field):
        token = self.descriptor.get(token_field)
        headers = {
            "Authorization": token and f"Bearer {token}",
            "Wildgate-Instance": self.descriptor.get("instance_id"),
        }
        return {name: value for name, value in headers.items() if value}

    def call_control(self, path, body=None, method=None):
        headers = self.build_headers("control_token")
        return send_request(self.descriptor["control_url"], path, body, headers, method, timeout_s=60)

    def get_controller_index(self):
        def list_controllers():
            response = self.call_control("/v1/machine/controller")
            return [int(response.body)] if response.status == 200 and response.body is not None else []

        return require_setup(wait_until(list_controllers, 60), "no controller is elected")[0]

    def get_timeline_verdicts(self, restarted_indexes):
        """What a run must report about its timeline after those machines have restarted."""
        return {"timeline": "inconclusive"} if self.get_controller_index() in restarted_indexes else {}

    def read_trace(self):
        """Returns all entries of the trace."""
        entries, query = [], ""
        while True:
            url = f"{self.descriptor['control_url']}/v1/trace{query}"
            request = urllib.request.Request(url, headers=self.build_headers("control_token"))
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60) as response:
                query, page = f"?offset={response.headers['Wildgate-Trace-Offset']}", list(map(json.loads, response))
            entries += page
            if not any(entry["event"] in ("header", "request", "response") for entry in page):
                return entries

    def list_events(self, event, **fields):
        """Returns the entries of the trace that have `event` and `fields`."""
        return [entry for entry in self.read_trace() if entry.items() >= (fields | {"event": event}).items()]

    def list_verdicts(self, is_final=False):
        return get_verdicts(self.call_control(f"/v1/findings?final={json.dumps(is_final)}").require_body())

    def wait_for_events(self, event, count=1, **fields):
        def list_enough_events():
            return (entries := self.list_events(event, **fields))[count - 1 :] and entries

        return require_setup(wait_until(list_enough_events, 30), f"the trace lacks {count} of {event} with {fields}")

    def get_state(self):
        return self.call_control("/v1/network").require_body()

    def list_lost_validators(self):
        return self.get_state()["lost_validators"]

    def list_started_faults(self):
        return self.call_control("/v1/timeline").require_body()["faults"]

    def wait_for_recovery(self, timeout_s):
        return wait_until(lambda: not self.get_state()["pending"], timeout_s, 0.2)

    def wait_for_height(self, height, role, indexes):
        """Waits until each of the nodes has committed the block at `height`."""

        def has_reached_height():
            return all(self.get_status(role=role, index=index)["committed_height"] >= height for index in indexes)

        require_setup(wait_until(has_reached_height, 60), f"one of {role} {indexes} is below height {height}")

    def request_fault(self, fault_type, **fields):
        return self.call_control("/v1/faults", {"type": fault_type, **fields})

    def inject_fault(self, fault_type, **fields):
        return self.request_fault(fault_type, **fields).require_body()["id"]

    def end_fault(self, fault_id):
        self.call_control(f"/v1/faults/{fault_id}", method="DELETE").require_body()

    def heal_faults(self):
        return self.call_control("/v1/faults", method="DELETE")

    def restart_gateway(self, **fields):
        self.end_fault(self.inject_fault("gateway_crash", **fields))

    def force_draw(self, key, outcome):
        return self.call_control("/v1/forced-draws", {"key": key, "outcome": outcome})

    def call_node(self, path, body=None, role="gateways", index=0, headers=None, timeout_s=35):
        headers = self.build_headers("write_token") | (headers or {})
        return send_request(self.get_url(role, index), path, body, headers, timeout_s=timeout_s)

    def get_json(self, path, **options):
        """Returns the body of a read, which is repeated after a refusal, as by a correct app."""
        for _ in range(30):
            if (response := self.call_node(path, timeout_s=50, **options)).status not in (0, 503):
                break
            time.sleep(1)
        return response.require_body()

    def get_status(self, **options):
        return self.get_json("/v1/status", **options)

    def wait_for_gateway(self):
        require_setup(wait_until(lambda: self.call_node("/readyz").status == 200, 40), "gateway 0 is not ready")

    def read_values(self, timeout_s=20, **options):
        """Returns the `data` of all records in order, or the response to a page that failed."""
        values = []
        while (page := self.call_node(f"/v1/records?from={len(values)}", timeout_s=timeout_s, **options)).status == 200:
            if not page.body["records"]:
                return values
            values += [record["data"] for record in page.body["records"]]
        return page

    def write_records(self, records=(BET,), key=None, query="", **options):
        """Sends one attempt of a write, with `key` as its idempotency key."""
        headers = {"Idempotency-Key": key} if key else {}
        return self.call_node("/v1/records" + query, {"records": records}, headers=headers, **options)

    def lose_receipt(self, records=(BET,), idempotency_key=None, **selector):
        self.inject_fault("lose_response", mode="504", count=1, **selector)
        response = self.write_records(records, idempotency_key or uuid.uuid4().hex)
        require_setup(response.status == 504, "the write did not get 504")

    def save_records(self, records=(BET,), key=None, **options):
        return self.write_records(records, key, **options).require_body()

    def save_values(self, values):
        """Saves one bet for each of `values`, in separate requests, and returns the receipts."""
        return [self.save_records([build_bet(value)]) for value in values]

    def retry_write(self, records=(BET,), timeout_s=60, attempt_timeout_s=20, **options):
        """Repeats a write under one new idempotency key until it gets 200 or 422, and returns the last response."""
        key, deadline = uuid.uuid4().hex, time.monotonic() + timeout_s
        while True:
            response = self.write_records(records, key, timeout_s=min(timeout_s, attempt_timeout_s), **options)
            if response.status in (200, 422) or time.monotonic() > deadline:
                return response
            time.sleep(1 if response.status in (429, 503) else 0.2)

    def measure_write(self, timeout_s):
        """Returns the seconds until a write has its receipt, or infinity after `timeout_s`."""
        key, start_time = uuid.uuid4().hex, time.monotonic()
        is_saved = wait_until(lambda: self.write_records(key=key, timeout_s=5).status == 200, timeout_s)
        return time.monotonic() - start_time if is_saved else float("inf")

    def save_draw(self, draw_id, index=0, **fields):
        """Saves a draw on `next_draw_round`, with a new round after each 422, and returns its position."""
        for _ in range(20):
            record = build_draw(draw_id, self.get_status(index=index)["next_draw_round"], **fields)
            if (response := self.retry_write([record], index=index)).status != 422:
                return response.require_body()["first_position"]
        raise SetupError(f"draw {draw_id} got {response}")

    def get_draw(self, position, wait_s=0, **options):
        return self.get_json(f"/v1/draws/{position}" + (f"?wait={wait_s}s" if wait_s else ""), **options)

    def wait_for_draw(self, position, wait_s, expected_status):
        status = self.get_draw(position, wait_s)["status"]
        require_setup(status == expected_status, f"the draw at {position=} is {status}; expected {expected_status}")
