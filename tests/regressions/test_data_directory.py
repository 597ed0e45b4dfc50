"""Data directories that are removed, renamed, copied, restored or shared with other users."""

import json
import os
import shutil
import signal
import tarfile
import time

import pytest

from harness.conditions import repeat_in_background, require_setup, wait_until
from harness.copies import assert_launch_is_refused
from harness.disks import mount_fuse
from harness.network import Network
from harness.processes import BINARY, REPOSITORY, is_running, kill_at_exit, run_process, run_tool, start_process
from harness.records import build_bet


def remove_open_directory(directory):
    """A running network may create a file in `directory` during a removal, which then leaves that file."""
    is_removed = wait_until(lambda: shutil.rmtree(directory, ignore_errors=True) or not directory.exists(), 15, 0)
    require_setup(is_removed, f"cannot remove {directory}")


def remove_running_network(network):
    """Returns the process id of the removed network's supervisor."""
    network.save_records()
    time.sleep(1.2)
    remove_open_directory(network.directory)
    return network.descriptor["supervisor_pid"]


def assert_audit_after_resume(network):
    network.assert_launch()
    network.save_records()
    network.stop_nodes()
    network.assert_command("audit")


def test_removed_network_overwrites_successor(start_network):
    for index in range(3):
        network = start_network(directory=f"network-{index}")
        pid = remove_running_network(network)
        network.start_nodes("--validators", 4)
        wait_until(lambda pid=pid: not is_running(pid), 15)

        network.assert_command("status")
        network.assert_command("audit")
        network.stop_nodes()
        assert_audit_after_resume(network)


def test_removed_network_overwrites_restored_backup(tmp_path, start_network):
    for index in range(3):
        network, backup = start_network(directory=f"network-{index}"), tmp_path / f"backup-{index}"
        network.save_records()
        network.stop_nodes()
        shutil.copytree(network.directory, backup)
        network.start_nodes()
        pid = remove_running_network(network)
        shutil.copytree(backup, network.directory)
        wait_until(lambda pid=pid: not is_running(pid), 15)

        for name in "history.json", "network.json":
            assert (network.directory / name).read_text() == (backup / name).read_text()
        assert_audit_after_resume(network)


def test_renamed_network_wipes_successor(stack, start_network, create_network):
    network, renamed = start_network(validator_count=7), create_network("renamed")
    stack.enter_context(kill_at_exit(network.descriptor["supervisor_pid"]))
    network.directory.rename(renamed.directory)
    network.start_nodes("--validators", 4)
    network.save_records()

    renamed.run_command("fault", "crash", "--validators", "0,1", "--disk", "wipe")
    assert len(list(network.directory.glob("validators/*/chain.log"))) == 4
    renamed.run_command("heal")
    renamed.stop_nodes()
    network.assert_command("audit")
    network.stop_nodes()
    network.assert_launch()


@pytest.mark.needs("root", "fuse-overlayfs")
def test_removed_directory_keeps_running_on_fuse_overlayfs(stack, tmp_path, start_network):
    names = ["lowerdir", "upperdir", "workdir"]
    for name in names:
        (tmp_path / name).mkdir()
    options = ",".join(f"{name}={tmp_path / name}" for name in names)
    mount_point = mount_fuse(stack, tmp_path / "mount", "fuse-overlayfs", "-o", options)
    network = start_network(directory=mount_point / "network")
    stack.enter_context(kill_at_exit(network.descriptor["supervisor_pid"]))

    remove_open_directory(network.directory)
    assert wait_until(lambda: not is_running(network.get_pid()), 15)


@pytest.mark.parametrize("is_upgraded", [False, True], ids=["new", "upgraded"])
def test_older_binary_truncates_logs(create_network, is_upgraded):
    """A draw puts a `notice` in the log, which release 0.2.0 cannot decode."""
    earlier_binary = os.environ.get("WILDGATE_BINARY_0_2") or pytest.skip("needs release 0.2.0 in WILDGATE_BINARY_0_2")
    network, earlier = create_network(), create_network(binary=earlier_binary)
    if is_upgraded:
        earlier.start_nodes("--validators", 4)
        earlier.stop_nodes()
    network.start_nodes("--validators", 4)
    network.get_draw(network.save_draw("roll"), wait_s=20)
    network.save_values(range(20))
    network.stop_nodes()
    earlier.launch_nodes()
    earlier.stop_nodes()

    network.assert_launch()
    assert network.get_status()["record_count"] == 21


@pytest.mark.parametrize("keeps_copies", [False, True])
def test_up_replaces_partly_deleted_network(network, keeps_copies):
    network.save_records()
    network.stop_nodes()
    shutil.rmtree(network.directory / "validators")
    if not keeps_copies:
        shutil.rmtree(network.directory / "file-copies")
    (network.directory / "history.json").unlink()
    paths = [network.directory / name for name in ("gateways/0/chain.log", "genesis.json", "keys/validator-0.json")]
    contents = {path: path.read_bytes() for path in paths}

    assert network.launch_nodes("--validators", 4).returncode == 1
    assert [path for path in paths if path.read_bytes() != contents[path]] == []


def test_launch_deletes_copy_of_temporary_directory(tmp_path, monkeypatch, start_network):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    script = 'cp -a "$WILDGATE_DATA_DIR" "$WILDGATE_DATA_DIR.kept"'
    result = run_process(BINARY, "run", "--validators", 4, "--", "sh", "-c", script)
    [copy] = require_setup(list(tmp_path.glob("*.kept")), result.stderr)

    start_network()
    assert copy.exists()


def test_interrupted_resume_loses_descriptor(start_network):
    network = start_network(validator_count=31)
    network.save_records()
    network.stop_nodes()
    url, log_path = network.get_url(), network.directory / "logs/supervisor.log"
    start_count = log_path.read_text().count("started")
    with start_process(*network.build_command("up", "--json")) as launcher:
        has_started = wait_until(lambda: log_path.read_text().count("started") > start_count, 30, 0.001)
        require_setup(has_started, "the resume started no node")
        os.kill(int((network.directory / "supervisor.pid").read_text()), signal.SIGKILL)
        launcher.kill()
    network.stop_nodes()

    network.assert_command("audit")
    network.assert_launch()
    assert network.get_url() == url


def test_running_copy_does_not_start(tmp_path, start_network, create_network):
    network, copy, receipts = start_network(validator_count=100), create_network("copy"), []

    def save_records():
        receipts.append(network.save_records([build_bet(os.urandom(60).hex()) for _ in range(50)]))

    with repeat_in_background(save_records, 0.01), tarfile.open(tmp_path / "backup.tgz", "w:gz") as archive:
        time.sleep(5)
        expected_count = 50 * len(receipts)
        archive.add(network.directory, ".")
    network.stop_nodes()
    shutil.unpack_archive(tmp_path / "backup.tgz", copy.directory)

    assert_launch_is_refused(copy, "cannot be proven complete")
    restored = create_network("restored")
    restored.assert_launch("--from", copy.directory)
    assert restored.get_status()["record_count"] >= expected_count


def test_failed_copy_blocks_directory(network, create_network):
    """A limit on the size of files stands for a full disk."""
    network.save_records()
    network.stop_nodes()
    limited = create_network("copy", prefix=["prlimit", "--fsize=2048"])
    result = limited.run_command("up", "--detach", "--from", network.directory, restore_signals=False)
    require_setup(result.returncode != 0, "the first launch succeeded despite RLIMIT_FSIZE")

    copy = create_network("copy")
    copy.assert_launch("--from", network.directory)
    assert copy.get_status()["record_count"] == 1


def test_resume_refuses_unchanged_probability(create_network):
    network, scenario = create_network(), 'validators = 4\n[[faults]]\ntype = "refuse_write"\nprobability = {}'
    options = network.write_scenario(scenario.format(1 / 11))
    network.start_nodes(*options)
    network.stop_nodes()

    network.assert_launch(*options)
    network.stop_nodes()
    assert network.launch_nodes(*network.write_scenario(scenario.format(0.1))).returncode != 0


def test_replaced_lock_file_defeats_down(stack, network):
    stack.enter_context(kill_at_exit(network.descriptor["supervisor_pid"]))
    (network.directory / "supervisor.lock").unlink()
    network.stop_nodes()
    assert wait_until(lambda: not is_running(network.get_pid()), 3)


@pytest.mark.needs("flock")
def test_flock_on_directory_blocks_first_launch(tmp_path, create_network):
    network = create_network(prefix=["flock", "--close", tmp_path / "network"])
    network.directory.mkdir()
    network.assert_launch("--validators", 4)


def test_export_replaces_lock_file(stack, network):
    stack.enter_context(kill_at_exit(network.descriptor["supervisor_pid"]))
    assert network.run_command("export", network.directory / "supervisor.lock").returncode != 0


def test_down_on_hard_linked_copy_stops_original(network, create_network):
    copy = create_network("copy")
    # `cp` fails if the network renames a partial file meanwhile.
    run_process("cp", "-al", network.directory, copy.directory)
    require_setup((copy.directory / "supervisor.lock").exists(), "the copy has no supervisor.lock")
    copy.stop_nodes()
    network.assert_command("status")


@pytest.mark.needs("root")
@pytest.mark.parametrize(
    ("umask", "script"),
    [
        pytest.param(0o022, 'exec 9<"$1/gateways/0" && flock -w 20 9 && read line', id="lock"),
        pytest.param(0o000, 'exec 9<>"$1/network.json.wildgate-partial" && { read line; cat <&9; }', id="token"),
    ],
)
def test_temporary_directory_is_open_to_other_users(stack, public_directory, umask, script):
    def start_as_user(user_id, *command, **options):
        identity = {"user": user_id, "group": user_id, "extra_groups": []}
        return stack.enter_context(start_process(*command, cwd=public_directory, **identity, **options))

    command = [public_directory / "wildgate", "up", "--json", "--temporary", "--validators", 4]
    launcher = start_as_user(61_001, *command, env={"TMPDIR": str(public_directory)}, umask=umask)
    network = Network(None)
    network.descriptor = json.loads(launcher.stdout.readline())
    other_user = start_as_user(61_002, "sh", "-c", script, "sh", network.descriptor["data_dir"], umask=0)
    time.sleep(0.5)
    network.inject_fault("gateway_crash", duration="2s")
    time.sleep(3)

    assert wait_until(lambda: network.call_node("/readyz", timeout_s=3).status == 200, 17)
    assert network.descriptor["control_token"] not in other_user.communicate(timeout=30)[0]


@pytest.mark.needs("root", "setpriv")
def test_launch_as_root_locks_out_owner(create_network, public_directory):
    directory, binary = public_directory / "network", public_directory / "wildgate"
    owner = create_network(
        directory, binary=binary, prefix=("setpriv", "--reuid=61003", "--regid=61003", "--clear-groups")
    )
    owner.start_nodes("--validators", 4)
    owner.require_command("down")
    root = create_network(directory, binary=binary)
    root.start_nodes()
    root.restart_gateway(disk="wipe")
    root.wait_for_gateway()
    root.save_records()
    expected_values = root.read_values()
    os.kill(root.descriptor["supervisor_pid"], signal.SIGKILL)

    owner.assert_launch()
    assert owner.read_values() == expected_values


@pytest.mark.needs("root", "setpriv")
@pytest.mark.parametrize("operation", ["wipe", "copy"])
def test_lost_and_found_fails_wipe_and_copy(create_network, public_directory, operation):
    prefix = ("setpriv", "--reuid=61003", "--regid=61003", "--clear-groups")
    network, copy = (
        create_network(public_directory / name, binary=public_directory / "wildgate", prefix=prefix)
        for name in ("network", "copy")
    )
    network.start_nodes("--validators", 4)
    network.save_values([0])
    (path := network.directory / "gateways/0/lost+found").mkdir(0o700)
    if operation == "wipe":
        fault_id = network.inject_fault("gateway_crash", disk="wipe")
        assert list(path.parent.iterdir()) == [path]
        network.call_control(f"/v1/faults/{fault_id}", method="DELETE")
        assert wait_until(lambda: network.read_values() == [0], 40), network.get_state()["pending"]
    else:
        network.require_command("down")
        copy.assert_launch("--from", network.directory)
        assert copy.read_values() == [0]


@pytest.mark.needs("root")
def test_root_resume_cannot_start_private_binary(start_network, public_directory):
    binary = public_directory / "wildgate"
    binary.chmod(0o700)
    network = start_network(binary=binary)
    network.stop_nodes()
    run_tool("chown", "-R", "61003:61003", network.directory)

    network.assert_launch()
    network.restart_gateway(disk="wipe")
    network.wait_for_gateway()
    assert (network.directory / "gateways/0/chain.log").stat().st_uid == 61003


def test_bench_writes_nothing_to_another_network_on_its_port(stack, network, create_network):
    bench = stack.enter_context(start_process(*network.build_command("bench", "--duration", "60s", "--rate", 100)))
    require_setup(wait_until(lambda: network.get_status()["record_count"] > 10, 50), "`bench` saved no records")
    bench.send_signal(signal.SIGSTOP)
    network.require_command("down")
    other = create_network("other")
    other.start_nodes("--validators", 4, "--port", network.get_url().rpartition(":")[2])
    bench.send_signal(signal.SIGCONT)
    assert not wait_until(lambda: other.get_status()["record_count"], 5)


def restore_backup_with_wipe(network, backup_path, fault, stop_network):
    """The backup has 10 of the 20 records."""
    network.save_values(range(10))
    network.require_command("fault", *fault, "--disk", "wipe")
    network.require_command("fault", *fault, "--disk", "keep")
    stop_network()
    shutil.copytree(network.directory, backup_path)
    network.start_nodes()
    network.require_command("status", "--wait", "60s")
    network.save_values(range(10, 20))
    network.stop_nodes()
    shutil.copytree(backup_path, network.directory, dirs_exist_ok=True)


def assert_restore_is_repeated(network, backup_path, expected_values):
    """The launch must refuse the later log. As its error says, the backup is then restored into the empty directory."""
    assert_launch_is_refused(network, "as after a restore over later files")
    shutil.rmtree(network.directory)
    shutil.copytree(backup_path, network.directory)
    network.assert_launch()
    assert network.read_values() == expected_values


def test_restore_of_killed_network_keeps_log_of_wiped_node(network, create_network, tmp_path):
    restore_backup_with_wipe(network, tmp_path / "backup", ["gateway_crash"], network.kill_nodes)
    assert_launch_is_refused(network, "cannot be proven complete")
    restored = create_network("restored")
    restored.assert_launch("--from", tmp_path / "backup")
    assert restored.read_values() == list(range(10))


def test_audit_of_restored_killed_network_reports_loss(start_network, tmp_path):
    network = start_network('[[faults]]\ntype = "crash"\nvalidators = [3]', validator_count=8)
    network.save_values(range(3))
    network.kill_nodes()
    shutil.copytree(network.directory, tmp_path / "backup")
    network.start_nodes()
    network.require_command("heal")
    height = network.save_values(range(3, 13))[-1]["height"]
    has_records = wait_until(lambda: network.get_status(role="validators", index=3)["committed_height"] >= height, 60)
    require_setup(has_records, f"validator 3 did not reach height {height}")
    network.stop_nodes()
    shutil.copytree(tmp_path / "backup", network.directory, dirs_exist_ok=True)
    assert network.run_command("audit").returncode == 2
    assert_launch_is_refused(network, "cannot be proven complete")


@pytest.mark.parametrize("fault", [["gateway_crash"], ["crash", "--validators", 3]], ids=["gateway", "validator"])
def test_restore_keeps_log_of_wiped_node(start_network, tmp_path, fault):
    network = start_network(validator_count=8)
    restore_backup_with_wipe(network, tmp_path / "backup", fault, network.stop_nodes)
    assert network.run_command("audit").returncode == 2
    assert_restore_is_repeated(network, tmp_path / "backup", list(range(10)))
    network.assert_command("audit")


@pytest.mark.parametrize("is_killed", [False, True])
def test_restore_keeps_log_of_node_wiped_before_resume(start_network, tmp_path, is_killed):
    def save_on_all_validators(values):
        network.require_command("heal")
        network.require_command("status", "--wait", "60s")
        height = network.save_values(values)[-1]["height"]
        has_block = wait_until(lambda: network.get_status(role="validators", index=3)["committed_height"] >= height, 60)
        require_setup(has_block, f"validator 3 did not reach height {height}")

    network = start_network('[[faults]]\ntype = "crash"\nvalidators = [3]')
    save_on_all_validators(range(5))
    network.inject_fault("crash", validators=[3], disk="wipe")
    (network.kill_nodes if is_killed else network.stop_nodes)()
    network.start_nodes()
    network.stop_nodes()
    shutil.copytree(network.directory, tmp_path / "backup")
    network.start_nodes()
    save_on_all_validators(range(5, 15))
    network.stop_nodes()
    shutil.copytree(tmp_path / "backup", network.directory, dirs_exist_ok=True)
    assert_restore_is_repeated(network, tmp_path / "backup", list(range(5)))


def test_restore_keeps_log_of_read_only_gateway(network, tmp_path):
    def stop_without_log():
        """On a full disk, a wiped gateway creates only empty files."""
        (network.directory / "gateways/0").mkdir()
        (network.directory / "gateways/0/idempotency.index").touch()
        network.stop_nodes()

    restore_backup_with_wipe(network, tmp_path / "backup", ["gateway_crash"], stop_without_log)
    assert_restore_is_repeated(network, tmp_path / "backup", list(range(10)))


def test_restore_keeps_log_of_unstarted_node(start_network, tmp_path):
    def run_healed(values):
        network.assert_launch()
        network.assert_command("heal")
        network.assert_command("status", "--wait", "60s")
        network.save_values(values)

    network = start_network('[[faults]]\ntype = "crash"\nvalidators = [3]')
    network.stop_nodes()
    shutil.copytree(network.directory, tmp_path / "backup")
    # As in a backup of 0.2.0, which lacks the field.
    history_path = tmp_path / "backup/history.json"
    history_path.write_text(json.dumps(json.loads(history_path.read_text()) | {"has_committed": False}))
    run_healed(range(60))
    network.stop_nodes()
    shutil.copytree(tmp_path / "backup", network.directory, dirs_exist_ok=True)
    assert_restore_is_repeated(network, tmp_path / "backup", [])
    network.stop_nodes()
    run_healed(range(3))
    assert network.read_values() == list(range(3))
    network.assert_command("audit")


def test_launch_deletes_returned_validator_logs(network, tmp_path):
    network.save_values(range(10))
    # The gateway's log must reach its last receipt.
    time.sleep(1.5)
    network.require_command("fault", "gateway_crash")
    height = network.get_state()["validators"][0]["report"]["committed_height"]
    has_advanced = wait_until(
        lambda: network.get_state()["validators"][0]["report"]["committed_height"] > height + 3, 60
    )
    require_setup(has_advanced, "the validators have not passed the gateway's height")
    (network.directory / "validators").rename(tmp_path / "volume")
    network.stop_nodes()
    shutil.rmtree(network.directory / "validators", ignore_errors=True)
    (tmp_path / "volume").rename(network.directory / "validators")
    network.assert_launch()
    assert network.read_values() == list(range(10))


def test_launch_keeps_earlier_log_of_wiped_node(network, tmp_path):
    directory = network.directory / "gateways/0"
    network.save_values(range(3))
    network.stop_nodes()
    shutil.copytree(directory, tmp_path / "backup")
    network.start_nodes()
    network.require_command("fault", "gateway_crash", "--disk", "wipe")
    network.stop_nodes()
    shutil.copytree(tmp_path / "backup", directory)
    network.assert_command("audit")
    with (directory / "chain.log").open("rb") as log:
        network.assert_launch()
        assert os.fstat(log.fileno()).st_nlink == 1, "the launch removed the restored log"


def test_restore_over_upgrade_keeps_stale_files(create_network):
    network, backup = create_network(), REPOSITORY / "crates/cli/tests/fixtures/release-0.3.0/data"
    shutil.copytree(backup, network.directory)
    network.start_nodes()
    for value in range(100):
        network.save_values([value])
    network.stop_nodes()
    shutil.copytree(backup, network.directory, dirs_exist_ok=True)
    assert network.run_command("export", "-").returncode == 0
    network.assert_launch()
    network.assert_command("audit")


def test_restore_over_upgrade_keeps_stale_owner_file(start_network, tmp_path):
    """The backup is given the files of 0.3.0. After the wipe, `owner.json` names only the new log."""
    network, backup = start_network("data_shards = 1"), tmp_path / "backup"
    network.save_values(range(3))
    network.stop_nodes()
    shutil.copytree(network.directory, backup, ignore=shutil.ignore_patterns("owner.json", "receipt.bin"))
    history_path = backup / "history.json"
    history_path.write_text(json.dumps(json.loads(history_path.read_text()) | {"format_version": 1}))
    network.start_nodes()
    network.end_fault(network.inject_fault("crash", validators=[0], disk="wipe"))
    require_setup(network.wait_for_recovery(60), "validator 0 did not recover")
    network.stop_nodes()
    shutil.copytree(backup, network.directory, dirs_exist_ok=True)
    network.assert_launch()
    assert network.read_values() == [0, 1, 2]


def test_export_to_descriptor_changes_network_file(network):
    network.stop_nodes()
    expected_content = (path := network.directory / "genesis.json").read_bytes()
    result = run_process("sh", "-c", '"$@" 3>>"$0"', path, *network.build_command("export", "/dev/fd/3"))
    assert path.read_bytes() == expected_content
    assert "belongs to a network's data" in result.stderr


@pytest.mark.parametrize("name", ["genesis.json", "validators/0/chain.log", "logs/validator-0.log"])
def test_export_appends_to_network_file(network, tmp_path, name):
    def run_export(target, descriptor, path):
        return run_process("sh", "-c", f'"$@" {descriptor}>>"$0"', path, *network.build_command("export", target))

    network.stop_nodes()
    expected_content = (network_path := network.directory / name).read_bytes()
    (link_path := tmp_path / "link").hardlink_to(network_path)
    for target, descriptor in [("-", 1), ("/dev/stdout", 1), ("/dev/fd/3", 3)]:
        for path in [network_path, link_path]:
            result = run_export(target, descriptor, path)
            assert network_path.read_bytes() == expected_content
            assert result.returncode == 2
            assert "belongs to a network's data" in result.stderr
        assert run_export(target, descriptor, network.directory / "export.jsonl").returncode == 0


def test_export_appends_to_link_of_other_network(network, start_network, tmp_path):
    other_path = start_network(directory="other").directory / "genesis.json"
    expected_content = other_path.read_bytes()
    (link_path := tmp_path / "link").hardlink_to(other_path)
    result = run_process("sh", "-c", '"$@" >>"$0"', link_path, *network.build_command("export", "-"))
    assert (result.returncode, other_path.read_bytes()) == (2, expected_content)
    assert "2 hard links" in result.stderr
    network.assert_command("export", link_path)
    assert other_path.read_bytes() == expected_content
