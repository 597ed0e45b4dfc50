"""The Nomad launcher against a mock of Nomad's HTTP API."""

import json
import signal

import pytest

from harness.conditions import require_setup, wait_until
from harness.connections import build_response, run_proxy
from harness.fleet import Fleet
from harness.processes import BINARY, send_signal

LAUNCH_OPTIONS = ["--launcher", "nomad", "--machines", 4, "--validators", 8]


class NomadMock:
    def __init__(self, stack, registration_status=200):
        self.registration_status, self.methods, self.jobs = registration_status, [], []
        self.url = stack.enter_context(run_proxy(self.handle_request))

    def handle_request(self, request):
        self.methods.append(method := request.split()[0].decode())
        if method != "POST":
            return build_response(200, body="[]"), False
        self.jobs.append(json.loads(request.partition(b"\r\n\r\n")[2])["Job"])
        return build_response(self.registration_status, body="{}"), False


def test_nomad_address_path_is_dropped(stack, create_network):
    nomad = NomadMock(stack)
    network = create_network(environment={"NOMAD_ADDR": f"{nomad.url}/nomad/"})
    result = network.launch_nodes(*LAUNCH_OPTIONS, "--join-timeout", "1s")
    assert (result.returncode, nomad.methods) == (1, [])
    assert "without a path" in result.stderr


@pytest.mark.parametrize(("status", "methods"), [(403, ["POST"]), (500, ["POST", "DELETE"]), (504, ["POST", "DELETE"])])
def test_nomad_server_error_leaves_job(stack, create_network, status, methods):
    nomad = NomadMock(stack, status)
    result = create_network(environment={"NOMAD_ADDR": nomad.url}).launch_nodes(*LAUNCH_OPTIONS)
    assert (result.returncode, nomad.methods) == (1, methods), result.stderr


def test_down_kills_rendezvous_before_job_purge(stack, tmp_path):
    """The test runs the job's tasks, and stops one of them with a signal."""
    nomad, fleet = NomadMock(stack), Fleet(stack, tmp_path)
    fleet.environment["NOMAD_ADDR"] = nomad.url
    launch = fleet.start_command(BINARY, "up", "--json", *LAUNCH_OPTIONS, "--data-dir", tmp_path / "net")
    [job] = require_setup(wait_until(lambda: nomad.jobs, 60), "no job was submitted")
    fleet.rendezvous = job["TaskGroups"][0]["Tasks"][0]["Config"]["args"][1].removeprefix("--rendezvous=")
    joins = fleet.join_machines(4)
    network = launch.read_network()
    stack.callback(joins[3].kill_processes)
    send_signal(joins[3].list_pids(), signal.SIGSTOP)
    network.stop_nodes()
    assert "DELETE" in nomad.methods
