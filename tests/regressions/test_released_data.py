"""Each kind of directory, snapshot and export of a release opens whole. See crates/cli/tests/fixtures/README.md."""

import json
import shutil

import pytest

from harness.conditions import require_setup, wait_until
from harness.fleet import TOKEN_VARIABLE, Fleet
from harness.network import Network
from harness.processes import BINARY, REPOSITORY, run_process

FIXTURES = REPOSITORY / "crates/cli/tests/fixtures"
RELEASES = ["version-1", "version-2", "release-0.3.0", "release-0.4.0", "release-0.5.0"]
INIT_FIXTURES = [f"{release}/init" for release in RELEASES]
ONE_MACHINE_FIXTURE, JOIN_FIXTURE = "release-0.5.0/one-machine", "release-0.5.0/join"
HOSTS = ["127.0.0.2", "127.0.0.3", "127.0.0.4", "127.0.0.5"]
JOIN_TOKEN = "0123456789abcdef0123456789abcdef"


def read_responses(fixture):
    return json.loads((FIXTURES / fixture / "responses.json").read_text())


def select_fields(actual, expected):
    """Returns `actual` without the fields that later releases have added."""
    if isinstance(actual, dict) and isinstance(expected, dict):
        return {name: select_fields(actual[name], expected[name]) for name in actual.keys() & expected.keys()}
    if isinstance(actual, list) and isinstance(expected, list):
        return list(map(select_fields, actual, expected))
    return actual


def check_network(network, fixture):
    """The running `network` serves what the release served, returns its receipts, takes writes and passes the audit."""
    responses = read_responses(fixture)
    record_count = len(responses["records"])
    network.assert_command("status", "--wait", "80s")
    for role in ("gateways", "validators"):
        for index in range(len(network.descriptor[role])):
            node = {"role": role, "index": index}
            assert wait_until(lambda node=node: network.get_status(**node)["record_count"] == record_count, 60), node
            for name in ("records", "draws", "heights"):
                page = network.get_json(f"/v1/{name}?limit=1000", **node)[name]
                assert select_fields(page, responses[name]) == responses[name], node
    for write in responses["writes"]:
        receipt = network.save_records(write["records"], write["idempotency_key"])
        assert select_fields(receipt, write["receipt"]) == write["receipt"]
    assert network.save_draw("new") == record_count
    assert network.get_draw(record_count, 30)["status"] == "ready"
    report = json.loads(network.run_command("audit", "--json").stdout)
    assert (report["verdict"], report["record_count"]) == ("passed", record_count + 1)


def test_directory_of_one_machine_resumes(create_network):
    network = create_network()
    shutil.copytree(FIXTURES / ONE_MACHINE_FIXTURE / "data", network.directory)
    network.assert_command("audit")
    network.assert_launch()
    check_network(network, ONE_MACHINE_FIXTURE)


# The fixtures fix their addresses, so these tests need a network namespace.
@pytest.mark.needs("root")
@pytest.mark.parametrize("fixture", INIT_FIXTURES)
def test_directories_of_init_resume(stack, tmp_path, fixture):
    network = Network(tmp_path / "data")
    shutil.copytree(FIXTURES / fixture / "data", network.directory)
    for host in HOSTS:
        stack.callback(Network(network.directory / host).run_command, "down", "--local")
        network.assert_command("up", "--detach", "--host", host)
    network.read_descriptor()
    check_network(network, fixture)


@pytest.mark.needs("root")
@pytest.mark.open_bug("every copy was started")
def test_running_copies_of_machines_of_release_0_4_0_are_refused(stack, tmp_path):
    """Only the pids distinguish the fixture from copies of its running machines."""
    network = Network(shutil.copytree(FIXTURES / "release-0.4.0/init/data", tmp_path / "data"))
    for host in HOSTS:
        stack.callback(Network(network.directory / host).run_command, "down", "--local")
        path = network.directory / host / "network.json"
        path.write_text(json.dumps(json.loads(path.read_text()) | {"supervisor_pid": 1}))
    exit_codes = [network.run_command("up", "--detach", "--host", host).returncode for host in HOSTS]
    assert 1 in exit_codes, "every copy was started"


@pytest.mark.needs("root")
def test_directories_of_join_resume(stack, tmp_path):
    directory = shutil.copytree(FIXTURES / JOIN_FIXTURE, tmp_path / "fixture")
    fleet = Fleet(stack, tmp_path)
    fleet.rendezvous, fleet.environment = "127.0.0.1:7300", {TOKEN_VARIABLE: JOIN_TOKEN}
    for host in HOSTS:
        fleet.start_command(
            BINARY, "join", "--rendezvous", fleet.rendezvous, "--host", host, "--data-dir", directory / host
        )
    stack.callback(Network(directory / "data").stop_nodes)
    network = fleet.start_launch("up", len(HOSTS), "--detach", "--data-dir", directory / "data").read_network()
    check_network(network, JOIN_FIXTURE)


@pytest.mark.parametrize(
    ("fixture", "source"),
    [
        (ONE_MACHINE_FIXTURE, "data"),
        (ONE_MACHINE_FIXTURE, "network.snapshot"),
        ("release-0.5.0/init", "network.snapshot"),
        (JOIN_FIXTURE, "network.snapshot"),
    ],
)
def test_copy_restores(tmp_path, create_network, fixture, source):
    network = create_network()
    network.assert_launch("--from", shutil.copytree(FIXTURES / fixture, tmp_path / "fixture") / source)
    check_network(network, fixture)


@pytest.mark.parametrize("fixture", [*INIT_FIXTURES, ONE_MACHINE_FIXTURE, JOIN_FIXTURE])
def test_export_passes_its_audit(fixture):
    report = json.loads(run_process(BINARY, "audit", "--json", FIXTURES / fixture / "export.jsonl").stdout)
    names = ["verdict", "network_id", "committed_height", "record_count", "batch_count", "beacon_round_count", "draws"]
    expected = {name: read_responses(fixture)["audit"][name] for name in names}
    assert select_fields(report, expected) == expected


def test_unsigned_checkpoint_is_read_whole_but_inconclusive():
    fixture = "release-0.5.0/retained-export"
    result = run_process(BINARY, "audit", "--json", FIXTURES / fixture / "export.jsonl")
    report, lines = json.loads(result.stdout), (FIXTURES / fixture / "export.jsonl").read_text().splitlines()
    assert report["committed_height"] == read_responses(fixture)["audit"]["committed_height"]
    assert report["record_count"] == sum(json.loads(line)["type"] == "record" for line in lines) > 0
    unproven = [promise["promise"] for promise in report["promises"] if promise["verdict"] != "passed"]
    assert (result.returncode, unproven) == (2, ["beacon", "leaders", "draws"])


@pytest.mark.open_bug("the retry has no receipt")
def test_retry_of_a_write_with_the_reserved_kind_gets_its_receipt(create_network):
    network, records = create_network(), [{"kind": "wildgate.undecodable", "data": 1}]
    shutil.copytree(FIXTURES / "version-1/reserved-kind/data", network.directory)
    network.start_nodes()
    require_setup(network.read_values() == [1], "the fixture lacks its record")
    response = network.write_records(records, "reserved")
    assert response.status == 200, f"the retry has no receipt: {response}"
