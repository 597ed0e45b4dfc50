import json
import shutil
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest

from wildgate import ApiError, Client, Network, WildgateError


def list_pids(network: Network) -> list[int]:
    descriptor = network.read_descriptor()
    nodes = [*descriptor["validators"], *descriptor["operators"], *descriptor["gateways"]]
    return [descriptor["supervisor_pid"], *(node["pid"] for node in nodes if node["pid"])]


def is_running(pid: int) -> bool:
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False


def test_close_stops_the_processes_and_removes_the_data() -> None:
    with Network.start(validators=4, seed=7) as network:
        pids = list_pids(network)
        assert network.read_descriptor()["seed"] == 7
    assert not any(map(is_running, pids))
    assert not network.data_dir.exists()


OWNER_SCRIPT = """
import os, sys, wildgate
network = wildgate.Network.start(validators=4)
if sys.argv[1] == "False" or os.fork():
    print(network.data_dir, flush=True)
sys.stdin.read()
"""

FORKED_CLIENT_SCRIPT = """
import os, sys, wildgate
with wildgate.Network.start(validators=4) as network:
    network.client.get_status()
    child_pid = os.fork()
    for record_count in range(1, 11) if child_pid else range(11, 21):
        receipt = network.client.submit_records([{"kind": "bet", "data": 1}] * record_count)
        assert receipt["record_count"] == record_count
    if child_pid:
        assert os.waitpid(child_pid, 0)[1] == 0
        assert network.client.get_status()["record_count"] == 210
"""


def test_forked_child_has_its_own_connections_and_does_not_stop_the_network() -> None:
    subprocess.run([sys.executable, "-c", FORKED_CLIENT_SCRIPT], check=True)


@pytest.mark.parametrize("has_forked_child", [False, True])
def test_network_and_its_data_end_when_its_owner_is_killed(has_forked_child: bool) -> None:
    command = [sys.executable, "-c", OWNER_SCRIPT, str(has_forked_child)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as owner:
        assert owner.stdout is not None
        data_dir = Path(owner.stdout.readline().strip())
        pids = list_pids(Network.attach(data_dir))
        owner.kill()
        deadline = time.monotonic() + 30
        while any(map(is_running, pids)) or data_dir.exists():
            assert time.monotonic() < deadline
            time.sleep(0.05)


def test_stopped_network_and_a_copy_cannot_be_attached(tmp_path: Path) -> None:
    with Network.start(validators=4, data_dir=tmp_path / "original") as network:
        (tmp_path / "copy").mkdir()
        for path in network.data_dir.glob("*.json"):
            shutil.copy(path, tmp_path / "copy")
        with pytest.raises(WildgateError, match="is a copy"):
            Network.attach(tmp_path / "copy")
        snapshot = json.loads((tmp_path / "copy/network.json").read_text())
        snapshot |= {"directory_inode": str((tmp_path / "copy").stat().st_ino), "directory_device": "0"}
        (tmp_path / "copy/network.json").write_text(json.dumps(snapshot))
        with pytest.raises(WildgateError, match="is a copy"):
            Network.attach(tmp_path / "copy")
    with pytest.raises(WildgateError, match="is stopped"):
        Network.attach(tmp_path / "original")


def test_other_network_at_the_same_url_refuses_the_client(wildgate_network: Network, tmp_path: Path) -> None:
    (tmp_path / "network.json").write_text(json.dumps({**wildgate_network.read_descriptor(), "instance_id": "other"}))
    with Network.attach(tmp_path) as network:
        with pytest.raises(ApiError, match="HTTP 421"):
            network.client.submit_records([{"kind": "bet", "data": 1}])
        with pytest.raises(ApiError, match="HTTP 421"):
            network.heal_faults()


def test_connected_network_writes_and_injects_faults(
    wildgate_network: Network, monkeypatch: pytest.MonkeyPatch
) -> None:
    descriptor = wildgate_network.read_descriptor()
    with pytest.raises(ApiError, match="HTTP 401"):
        Network.connect(descriptor["control_url"], "wrong")
    monkeypatch.setenv("WILDGATE_CONTROL_URL", descriptor["control_url"])
    monkeypatch.setenv("WILDGATE_CONTROL_TOKEN", descriptor["control_token"])
    with Network.attach_or_start() as network, network.inject_fault("beacon_stall", operators=[2]):
        assert network.client.submit_records([{"kind": "bet", "data": 1}])["record_count"] == 1
        assert [record["targets"] for record in wildgate_network.list_faults()] == [[2]]
        assert network.read_descriptor()["network_id"] == descriptor["network_id"]
        with pytest.raises(WildgateError, match="no data directory"):
            network.audit_log()


def test_connect_uses_the_published_gateway_and_refuses_any_other_address(
    wildgate_network: Network, monkeypatch: pytest.MonkeyPatch
) -> None:
    descriptor = wildgate_network.read_descriptor()
    control = descriptor["control_url"], descriptor["control_token"]
    published_url = descriptor["gateway_url"].replace("127.0.0.1", "localhost")
    monkeypatch.setenv("WILDGATE_URL", published_url + "/")
    with wildgate_network.inject_fault("gateway_crash"), Network.connect(*control) as network:
        assert network.read_descriptor()["gateway_url"] == published_url
    with socket.socket() as closed_port, Network.start(validators=4) as other:
        closed_port.bind(("127.0.0.1", 0))
        closed_url = f"http://127.0.0.1:{closed_port.getsockname()[1]}"
        for url in [closed_url, descriptor["control_url"], other.read_descriptor()["gateway_url"]]:
            with pytest.raises(WildgateError, match=f"not at {url}; if its port"):
                Network.connect(*control, gateway_url=url)
    assert wildgate_network.client.submit_records([{"kind": "bet", "data": 1}])["record_count"] == 1


def test_data_directory_is_resumed(tmp_path: Path) -> None:
    with Network.start(validators=4, data_dir=tmp_path) as network:
        network.client.submit_records([{"kind": "bet", "data": 1}])
    with Network.start(data_dir=tmp_path) as network:
        assert [record["data"] for record in network.client.read_records()] == [1]


def test_copies_of_a_stopped_network_are_independent(tmp_path: Path) -> None:
    with Network.start(validators=4, data_dir=tmp_path) as network:
        network.client.submit_records([{"kind": "bet", "data": 0}])
    with Network.start(from_dir=tmp_path) as first, Network.start(from_dir=tmp_path, hostile=1) as second:
        for data, copy in enumerate([first, second], 1):
            copy.client.submit_records([{"kind": "bet", "data": data}])
            assert [record["data"] for record in copy.client.read_records()] == [0, data]


def test_copy_of_a_running_network_starts_with_a_warning(tmp_path: Path) -> None:
    with Network.start(validators=4, data_dir=tmp_path / "original") as network:
        network.client.submit_records([{"kind": "bet", "data": 0}])
        shutil.copytree(network.data_dir, tmp_path / "copy", ignore=shutil.ignore_patterns("*partial"))
    with pytest.raises(WildgateError, match="wildgate up --from"):
        Network.attach(tmp_path / "copy")
    with pytest.warns(RuntimeWarning, match="the first 1 record of .* not proven complete"):
        Network.start(from_dir=tmp_path / "copy").close()


def test_network_starts_from_snapshot(tmp_path: Path) -> None:
    with Network.start(validators=4) as network:
        network.client.submit_records([{"kind": "bet", "data": 0}])
        network.save_snapshot(tmp_path / "seeded.snapshot")
        network.client.submit_records([{"kind": "bet", "data": 1}])
    with Network.start(from_snapshot=tmp_path / "seeded.snapshot") as restored:
        restored.client.submit_records([{"kind": "bet", "data": 2}])
        assert [record["data"] for record in restored.client.read_records()] == [0, 2]


def test_attached_network_keeps_running(wildgate_network: Network) -> None:
    Network.attach(wildgate_network.data_dir).close()
    assert all(map(is_running, list_pids(wildgate_network)))


def test_start_failure_has_its_cause() -> None:
    with pytest.raises(WildgateError, match="no-such-preset"):
        Network.start(scenario="no-such-preset")


def test_missing_binary_names_the_variable(monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> None:
    monkeypatch.setenv("WILDGATE_BINARY", str(tmp_path / "missing"))
    with pytest.raises(WildgateError, match="WILDGATE_BINARY"):
        Network.start()


def test_fault_ends_when_its_block_raises(wildgate_network: Network) -> None:
    validator = Client(wildgate_network.read_descriptor()["validators"][3]["url"], timeout_s=1)
    with pytest.raises(TimeoutError), wildgate_network.inject_fault("pause", validators=[3]):
        validator.get_status()
    validator.timeout_s = 60
    assert validator.get_status()["network_id"] == wildgate_network.read_descriptor()["network_id"]


def test_fault_that_already_ended_can_be_ended(wildgate_network: Network) -> None:
    with wildgate_network.inject_fault("beacon_stall", operators=[0]):
        wildgate_network.heal_faults()
    assert wildgate_network.client.get_status()["ready"]


def test_invalid_fault_is_refused(wildgate_network: Network) -> None:
    with pytest.raises(ApiError, match="99"):
        wildgate_network.start_fault("crash", validators=[99])


def test_fixture_starts_a_network_and_a_failure_shows_its_seed(pytester: pytest.Pytester) -> None:
    pytester.makepyfile("def test_count(wildgate_client): assert wildgate_client.get_status()['record_count'] == 1")
    result = pytester.runpytest_subprocess("--wildgate-validators=4", "--wildgate-seed=11")
    result.assert_outcomes(failed=1)
    result.stdout.fnmatch_lines(["*assert 0 == 1*", "seed 11, 4 validators"])


def test_fresh_networks_are_separate_and_a_failure_shows_its_faults(pytester: pytest.Pytester) -> None:
    pytester.makepyfile("""
        import pytest

        pytestmark = pytest.mark.wildgate(validators=4, seed=1)

        @pytest.mark.parametrize("index", range(2))
        def test_first_position(wildgate_fresh_network, index):
            assert wildgate_fresh_network.client.submit_records([{"kind": "bet", "data": 1}])["first_position"] == 0

        @pytest.mark.wildgate(seed=12)
        def test_failure(wildgate_fresh_network):
            wildgate_fresh_network.force_draw("table/1", [wildgate_fresh_network.advance_round()])
            wildgate_fresh_network.start_fault("beacon_stall", operators=[1])
            with wildgate_fresh_network.inject_fault("pause", validators=[3]):
                assert False
    """)
    result = pytester.runpytest_subprocess(
        "--strict-markers", "--wildgate-beacon-mode=on_demand", "--wildgate-allow-forced-draws"
    )
    result.assert_outcomes(passed=2, failed=1)
    result.stdout.fnmatch_lines(["seed 12, 4 validators", "fault in force: *beacon_stall*", "fault ended *pause*"])
