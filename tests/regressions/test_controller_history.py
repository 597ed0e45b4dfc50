"""Checks the final faults against the responses to fault commands during partitions, reboots and replacements."""

import os
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.conditions import wait_until

CLIENT_COUNT = 4
# The acknowledged commands between two events, so that each event meets commands in flight.
COMMANDS_PER_EVENT = 10
SEED = int(os.environ.get("WILDGATE_DEFAULT_SEED", 0))


class FaultClients:
    """Each client starts and ends faults with keys of its own, through random machines."""

    def __init__(self, cluster):
        self.cluster, self.stop_event = cluster, threading.Event()
        self.starts_by_key, self.end_statuses_by_key, self.statuses = {}, {}, []

    def run_client(self, client_index):
        generator, active_keys = random.Random(f"{SEED} {client_index}"), []
        while not self.stop_event.wait(0.02):
            machine = generator.choice(self.cluster.machines)
            if len(active_keys) > 3 and generator.random() < 0.9:
                key = active_keys.pop(generator.randrange(len(active_keys)))
                response = machine.call_control(f"/v1/faults/{self.starts_by_key[key].body['id']}", method="DELETE")
                self.end_statuses_by_key[key] = response.status
            else:
                key = f"{client_index}-{len(self.statuses)}"
                response = self.starts_by_key[key] = machine.request_fault("refuse_write", key=key)
                if response.status == 200:
                    active_keys.append(key)
            self.statuses.append(response.status)

    def wait_for_commands(self):
        expected_count = self.statuses.count(200) + COMMANDS_PER_EVENT
        assert wait_until(lambda: self.statuses.count(200) >= expected_count, 90), "the majority changes no fault"


def inject_machine_failures(cluster, clients):
    """The controller is isolated, alone or with another machine, and then continues, reboots or is replaced."""
    generator = random.Random(SEED)
    for action in generator.sample(["continue", "reboot", "replace"], 3):
        clients.wait_for_commands()
        controller = cluster.find_controller()
        others = [machine for machine in cluster.machines if machine is not controller]
        cluster.set_partition([controller, *generator.sample(others, generator.randrange(2))])
        clients.wait_for_commands()
        if action != "continue":
            controller.kill_processes()
            if action == "replace":
                cluster.install_fresh_copy(controller)
            cluster.start_machines([controller])
        cluster.end_partition()
    cluster.find_controller().kill_processes()
    clients.wait_for_commands()


@pytest.mark.needs("root", "nft")
def test_final_faults_match_responses(start_cluster):
    cluster = start_cluster(5, "gateways = 2", validator_count=5, has_namespaces=True)
    clients = FaultClients(cluster)
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        results = executor.map(clients.run_client, range(CLIENT_COUNT))
        try:
            inject_machine_failures(cluster, clients)
        finally:
            clients.stop_event.set()
        list(results)
    cluster.start_machines([machine for machine in cluster.machines if not machine.launcher])
    cluster.end_partition()

    # Status 0 is a connection that has failed. Like 504, it leaves the outcome open.
    assert set(clients.statuses) <= {0, 200, 503, 504}
    records = cluster.get_state()["faults"]
    ids_by_key = {record["fault"]["key"]: record["id"] for record in records}
    assert len(ids_by_key) == len(records), "a fault has started twice"
    issued_ids = [start.body["id"] for start in clients.starts_by_key.values() if start.status == 200]
    assert len(set(issued_ids)) == len(issued_ids), "two faults have one id"
    for key, start in clients.starts_by_key.items():
        end_status = clients.end_statuses_by_key.get(key)
        if start.status == 503 or end_status == 200:
            assert key not in ids_by_key, (key, start, end_status)
        elif start.status == 200 and end_status in (None, 503):
            assert ids_by_key.get(key) == start.body["id"], (key, start, end_status)
    for index in range(2):
        for key in [*ids_by_key, *list(clients.starts_by_key)[-10:]]:
            response = cluster.write_records([{"kind": "bet", "key": key, "data": 1}], index=index)
            assert response.status == (429 if key in ids_by_key else 200), (key, index, response)
