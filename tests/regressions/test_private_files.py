"""Secrets stay private under any umask and in errors, and no output replaces a file of another purpose."""

import json
import shutil
import stat
import subprocess

import pytest

from harness.conditions import require_setup
from harness.connections import build_response, parse_address, run_proxy
from harness.processes import BINARY, REPOSITORY, run_process

FIXTURES = REPOSITORY / "crates/cli/tests/fixtures/release-0.5.0"
OPEN_UMASK_PREFIX = ("sh", "-c", 'umask 0; exec "$@"', "sh")
PASSWORD = "4646-secret"


@pytest.fixture
def stopped_network(create_network):
    network = create_network()
    shutil.copytree(FIXTURES / "one-machine/data", network.directory)
    return network


def get_shared_mode(path):
    return stat.S_IMODE(path.stat().st_mode) & 0o077


def test_restored_nodes_have_private_files(create_network):
    network = create_network(prefix=OPEN_UMASK_PREFIX)
    network.start_nodes("--from", FIXTURES / "one-machine/network.snapshot")
    network.save_draw("draw")
    network.require_command("down")
    roots = [network.directory / name for name in ("validators", "gateways", "operators", "keys")]
    paths = roots + [path for root in roots for path in root.rglob("*")]
    require_setup(network.directory / "validators/0/chain.log" in paths, "validator 0 has no log")
    assert [path for path in paths if get_shared_mode(path)] == []


def test_explore_creates_no_open_directory(tmp_path):
    (temporary_directory := tmp_path / "tmp").mkdir()
    app = 'stat -c %a "$TMPDIR"/wildgate-* > modes.txt; exit 1'
    command = [BINARY, "explore", "--report-dir", "report", "--", "sh", "-c", app]
    run_process(*OPEN_UMASK_PREFIX, "env", f"TMPDIR={temporary_directory}", *command, cwd=tmp_path)
    assert set((tmp_path / "modes.txt").read_text().split()) == {"700"}
    assert get_shared_mode(tmp_path / "report") == 0o055


@pytest.mark.parametrize(
    "address",
    [
        "http://ci:{password}@{proxy}",
        "https://ci:{password}@{proxy}",
        "ci:{password}@{proxy}",
        "http://{proxy}/{password}@{proxy}",
        "http://%ff:{password}@{proxy}",
    ],
)
def test_errors_omit_the_password_of_nomad(stack, create_network, address):
    host, port = parse_address(stack.enter_context(run_proxy(lambda _: (build_response(500, body="down"), False))))
    network = create_network(environment={"NOMAD_ADDR": address.format(password=PASSWORD, proxy=f"{host}:{port}")})
    result = network.launch_nodes("--machines", 2, "--launcher", "nomad", "--validators", 4)
    assert result.returncode != 0
    assert "nomad" in result.stderr.lower()
    logs = [path.read_text() for path in network.directory.glob("logs/*.log")]
    assert PASSWORD not in "".join([result.stdout, result.stderr, *logs])


@pytest.mark.parametrize("path", ["/dev/stdout", "/dev/fd/1", "-"])
def test_snapshot_refuses_a_descriptor(stopped_network, tmp_path, path):
    (log_path := tmp_path / "job.log").write_text("earlier output\n")
    with log_path.open("a") as output:
        command = stopped_network.build_command("snapshot", path)
        result = subprocess.run(command, stdout=output, stderr=subprocess.PIPE, cwd=tmp_path, timeout=60, check=False)
    assert (result.returncode, log_path.read_text()) == (2, "earlier output\n")
    assert b"pass the path of a file" in result.stderr
    assert not (tmp_path / "-").exists()


@pytest.mark.parametrize("command", ["export", "snapshot"])
def test_output_replaces_no_file_of_a_machine(stopped_network, tmp_path, command):
    machine = shutil.copytree(FIXTURES / "join/127.0.0.2", tmp_path / "machine")
    (machine / "join.lock").touch()
    for name in ("validators", "keys"):
        (machine / name).symlink_to((machine / name).rename(tmp_path / f"other-disk-{name}"))
    names = ["join.json", "join.lock", "validators/0/chain.log", "keys/validator-0.json"]
    for path in [*(machine / name for name in names), tmp_path / "other-disk-validators/0/chain.log"]:
        content = path.read_bytes()
        result = stopped_network.run_command(command, path)
        assert (result.returncode, path.read_bytes()) == (2, content), path
        assert "belongs to a network's data" in result.stderr

    (tmp_path / "chain.log").write_text("the log of an app\n")
    for path in (machine / "output", tmp_path / "output"):
        assert json.loads(stopped_network.run_command(command, path, "--json").stdout)["verdict"] == "passed"


@pytest.mark.parametrize(("scheme", "token"), [("http", ""), ("https", "token")])
def test_errors_omit_the_token_in_a_dashboard_url(stack, scheme, token):
    host, port = parse_address(stack.enter_context(run_proxy(lambda _: (build_response(500, body="down"), False))))
    url = f"{scheme}://{host}:{port}/#token={PASSWORD}"
    result = run_process("env", f"WILDGATE_CONTROL_TOKEN={token}", BINARY, "status", "--control-url", url)
    assert "control URL" in result.stderr
    assert PASSWORD not in result.stderr
