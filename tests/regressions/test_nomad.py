"""`--launcher nomad` on a real Nomad cluster. Its agents run on loopback addresses in the test's network namespace."""

import contextlib
import json
import shutil
import signal
import subprocess
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from harness.conditions import require_setup, wait_until
from harness.connections import send_request
from harness.fleet import APP_COMMAND, TOKEN_VARIABLE, Fleet, get_unpassed_verdicts, wait_for_exits
from harness.namespaces import run_ip_commands
from harness.processes import list_process_tree, run_process, run_tool, send_signal, start_process

pytestmark = pytest.mark.needs("root", "nomad", "setpriv")

NOMAD_URL = "http://127.0.0.1:4646"
CLIENT_COUNT = 4
# As root, an agent would change the host's cgroups.
UNPRIVILEGED_PREFIX = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]
CLOUD_FINGERPRINTERS = "env_aws,env_gce,env_azure,env_digitalocean"


def create_agent_configuration(directory, index):
    """Agent 0 is the server. None contacts another host."""
    address = f"127.0.0.{index + 1}"
    configuration = {
        "name": f"agent{index}",
        "data_dir": str(directory / f"agent{index}"),
        "bind_addr": address,
        "advertise": dict.fromkeys(["http", "rpc", "serf"], address),
        "disable_update_check": True,
        "disable_anonymous_signature": True,
        "consul": dict.fromkeys(["auto_advertise", "server_auto_join", "client_auto_join"], False),
        "vault": {"enabled": False},
    }
    if index == 0:
        return configuration | {"server": {"enabled": True, "bootstrap_expect": 1}}
    client = {
        "enabled": True,
        "servers": ["127.0.0.1"],
        "network_interface": f"client{index}",
        "cpu_total_compute": 2000,
        "memory_total_mb": 4096,
        "options": {"fingerprint.denylist": f"{CLOUD_FINGERPRINTERS},consul,vault", "driver.allowlist": "raw_exec"},
    }
    return configuration | {"client": client, "plugin": {"raw_exec": {"config": {"enabled": True}}}}


def list_pids_by_command(prefix):
    pids = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            if path.read_bytes().startswith(prefix.encode()):
                pids.append(int(path.parent.name))
    return pids


class NomadCluster(Fleet):
    def __init__(self, stack, tmp_path, public_directory):
        super().__init__(stack, tmp_path)
        self.environment = {"NOMAD_ADDR": NOMAD_URL, TOKEN_VARIABLE: ""}
        self.binary, self.agent_directory = public_directory / "wildgate", public_directory
        # The agents' user may be unable to reach the installed binary.
        nomad_path = public_directory / "nomad"
        nomad_path.touch()
        run_tool("mount", "--bind", shutil.which("nomad"), nomad_path)
        stack.callback(run_tool, "umount", "--lazy", nomad_path)
        stack.callback(self.kill_tasks)
        for index in range(CLIENT_COUNT + 1):
            if index > 0:
                name = f"client{index}"
                run_ip_commands([f"link add {name} up type bridge", f"address add 127.0.0.{index + 1}/32 dev {name}"])
            path = public_directory / f"agent{index}.json"
            path.write_text(json.dumps(create_agent_configuration(public_directory, index)))
            with (self.directory / f"agent{index}.log").open("w") as log_file:
                command = [*UNPRIVILEGED_PREFIX, nomad_path, "agent", "-config", path]
                stack.enter_context(start_process(*command, stdout=log_file, stderr=subprocess.STDOUT, cwd="/"))
            if index == 0:
                require_setup(wait_until(lambda: self.call_api("/v1/status/leader"), 60), "Nomad has no leader")
        require_setup(wait_until(lambda: self.count_ready_clients() == CLIENT_COUNT, 60), "a client is not ready")

    def call_api(self, path):
        response = send_request(NOMAD_URL, path)
        return response.body if response.status == 200 else None

    def count_ready_clients(self):
        nodes = self.call_api("/v1/nodes") or []
        return sum(node["Status"] == "ready" and "raw_exec" in (node["Drivers"] or {}) for node in nodes)

    def list_join_pids(self):
        """Those of this cluster's tasks."""
        return list_pids_by_command(f"{self.binary}\0join\0")

    def list_task_pids(self):
        return [pid for join_pid in self.list_join_pids() for pid in list_process_tree(join_pid)]

    def kill_tasks(self):
        """An agent leaves its tasks, executors and log monitors running when it stops."""
        send_signal([*self.list_task_pids(), *list_pids_by_command(f"{self.agent_directory}/")], signal.SIGKILL)

    def start_run(self, machine_count, *options):
        arguments = ["run", "--json", "--launcher", "nomad", "--machines", machine_count, "--validators", 8, *options]
        return self.start_command(self.binary, *arguments, "--", *APP_COMMAND)


@pytest.fixture
def cluster(stack, tmp_path, public_directory):
    return NomadCluster(stack, tmp_path, public_directory)


def is_gateway(pid):
    return "gateway-http" in run_process("sh", "-c", f"cat /proc/{pid}/task/*/comm").stdout


def list_machine_indexes(network, pids):
    """Of the machines of `network` whose validators are among `pids`."""
    hosts = {urlsplit(node["url"]).hostname for node in network.get_state()["validators"] if node["pid"] in pids}
    return [index for index, machine in enumerate(network.descriptor["machines"]) if machine["host"] in hosts]


@pytest.mark.parametrize("has_gateway", [False, True])
def test_runs_share_a_cluster_and_remove_their_jobs(cluster, has_gateway):
    runs = [cluster.start_run(CLIENT_COUNT) for _ in range(3)]
    networks = [run.read_network() for run in runs]
    assert [job["Status"] for job in cluster.call_api("/v1/jobs")] == ["running"] * 3
    for index, network in enumerate(networks):
        assert [machine["host"] for machine in network.descriptor["machines"]] == [f"127.0.0.{n}" for n in range(2, 6)]
        network.save_values([index])

    # Nomad restarts a task that is killed, and it joins again with its data.
    join_pids = cluster.list_join_pids()
    trees = [tree for tree in map(list_process_tree, join_pids) if any(map(is_gateway, tree)) == has_gateway]
    assert len(trees) == (len(networks) if has_gateway else len(join_pids) - len(networks))
    restarted_indexes = [list_machine_indexes(network, trees[0]) for network in networks]
    assert sorted(map(len, restarted_indexes)) == [0, 0, 1]
    send_signal(trees[0], signal.SIGKILL)
    assert wait_until(lambda: set(cluster.list_join_pids()) - set(join_pids), 60)
    for index, network in enumerate(networks):
        network.assert_command("status", "--wait", "60s")
        assert network.read_values() == [index]

    pids = cluster.list_task_pids()
    for run, network, indexes in zip(runs, networks, restarted_indexes, strict=True):
        expected = network.get_timeline_verdicts(indexes)
        # A gateway's machine takes its part of the trace with it.
        if has_gateway and indexes:
            expected |= {"requests": "inconclusive"}
        report = run.finish_run()
        assert get_unpassed_verdicts(report) == expected
        assert report["verdict"] == ("inconclusive" if expected else "passed")
    assert cluster.call_api("/v1/jobs") == []
    assert wait_for_exits(pids)
    assert not list(cluster.agent_directory.glob("agent*/alloc/*/join/local/data/keys"))


def test_nothing_outlives_a_killed_run(cluster):
    run = cluster.start_run(CLIENT_COUNT)
    run.read_network()
    pids = cluster.list_task_pids() + run.list_pids()
    run.process.kill()
    assert wait_for_exits(pids)
    assert cluster.call_api("/v1/jobs") == []


def test_job_of_a_killed_rendezvous_ends_by_itself_unless_the_network_is_lasting(cluster, public_directory):
    arguments = ["--json", "--launcher", "nomad", "--machines", 2, "--validators", 4]
    launch = cluster.start_command(cluster.binary, "up", *arguments, "--data-dir", public_directory / "net")
    network = launch.read_network()
    network.save_values([0])
    lasting_pids = cluster.list_task_pids()
    launch.kill_processes()
    # It also bounds the three restarts of each task.
    run = cluster.start_run(2, "--join-timeout", "20s")
    run.read_network()
    run.kill_processes()

    def list_statuses():
        return sorted(job["Status"] for job in cluster.call_api("/v1/jobs"))

    assert wait_until(lambda: "dead" in list_statuses(), 240)
    assert (list_statuses(), set(cluster.list_task_pids())) == (["dead", "running"], set(lasting_pids))
    network.save_values([1])
    assert network.read_values() == [0, 1]
    network.assert_command("snapshot", public_directory / "saved.snapshot")
    network.assert_command("down")
    assert wait_until(lambda: list_statuses() == ["dead", "dead"], 60)
    assert cluster.list_task_pids() == []


def test_competing_launches_both_start(cluster):
    """Each gets two clients, and leaves too little memory on them for a task of the other."""
    blocker = cluster.start_run(2, "--task-memory", 2000)
    blocker.read_network()
    runs = []
    for memory_mib in [3000, 1500]:
        known_ids = {allocation["ID"] for allocation in cluster.call_api("/v1/allocations")}
        runs.append(cluster.start_run(CLIENT_COUNT, "--task-memory", memory_mib))

        def is_placed(known_ids=known_ids):
            return {allocation["ID"] for allocation in cluster.call_api("/v1/allocations")} - known_ids

        require_setup(wait_until(is_placed, 60), "no task was placed")
    blocker.finish_run()
    for run in runs:
        run.read_network().save_values([0])
        assert run.finish_run()["verdict"] == "passed"
    assert cluster.call_api("/v1/jobs") == []


@pytest.mark.parametrize("action", ["stop", "purge", "signal"])
def test_launch_fails_at_once_if_its_job_or_a_task_is_stopped(cluster, action):
    run = cluster.start_run(CLIENT_COUNT + 1, "--join-timeout", "10m")
    log_pattern = "agent*/alloc/*/alloc/logs/join.stderr.0"

    def count_joined_tasks():
        return sum("joined as" in path.read_text() for path in cluster.agent_directory.glob(log_pattern))

    require_setup(wait_until(lambda: count_joined_tasks() == CLIENT_COUNT, 60), "the tasks did not join")
    if action == "signal":
        send_signal(cluster.list_join_pids()[:1], signal.SIGTERM)
    else:
        [job] = cluster.call_api("/v1/jobs")
        send_request(NOMAD_URL, f"/v1/job/{job['ID']}?purge={json.dumps(action == 'purge')}", method="DELETE")
    assert run.wait_for_exit() == 1
    expected = "has the status complete" if action == "signal" else "was stopped"
    assert expected in run.read_errors().splitlines()[-1]
    assert cluster.call_api("/v1/jobs") == []


def test_task_that_cannot_start_or_be_placed_is_named(cluster):
    cases = [
        ((2, "--task-binary", "/missing/wildgate"), "/missing/wildgate"),
        ((CLIENT_COUNT + 1, "--join-timeout", "5s"), "4 excluded by distinct_hosts"),
        ((2, "--task-memory", 5000, "--join-timeout", "3s"), "4 short of memory"),
    ]
    for options, expected in cases:
        run = cluster.start_run(*options)
        assert run.wait_for_exit() == 1
        assert expected in run.read_errors().splitlines()[-1], run.read_errors()
        assert cluster.call_api("/v1/jobs") == []
