"""Exports and audits, and records that every reader must decode alike."""

import itertools
import json
import shutil
import signal
import subprocess
import time

import pytest

import wildgate
from harness.conditions import map_concurrently, repeat_in_background, require_setup, wait_until
from harness.processes import BINARY, kill_at_exit, run_process, send_signal, start_process
from harness.records import build_bet


def test_reserved_json_key_erases_confirmed_batch(start_network):
    """serde_json reserves the key, and a map from player names to stakes may have it."""
    network, confirmed, indexes = start_network("gateways = 2"), {}, itertools.count()

    def save_record(data):
        record = {"kind": "bet", "key": f"bet/{next(indexes)}", "data": data}
        position = network.save_records([record], record["key"])["first_position"]
        confirmed[position] = record
        return position

    def assert_records(records):
        actual = {
            record["position"]: {name: record.get(name) for name in ("kind", "key", "data")} for record in records
        }
        assert actual == confirmed

    def read_records(role, index):
        return wildgate.Client(network.get_url(role, index)).read_records()

    stakes, trigger_positions = {"$serde_json::private::RawValue": 500}, []
    with repeat_in_background(lambda: save_record({"ana": 500}), thread_count=8):
        for data in stakes, stakes, {"stakes": [stakes]}, stakes, stakes:
            time.sleep(0.1)
            trigger_positions.append(save_record(data))
    height = network.get_status()["committed_height"]
    network.wait_for_height(height, "gateways", [0, 1])
    network.wait_for_height(height, "validators", [0, 1, 3])

    for role, index in itertools.product(["gateways", "validators"], [0, 1]):
        assert_records(read_records(role, index))
    assert_records(map(json.loads, network.require_command("tail", "--from=0", "--no-follow").splitlines()))
    client = wildgate.Client(network.get_url())
    for position in trigger_positions:
        assert wildgate.verify_proof(client.get_proof(position), client.get_genesis())["record"] == confirmed[position]
    lines = map(json.loads, network.require_command("export", "-").splitlines())
    assert_records(json.loads(line["record"]) | line for line in lines if line["type"] == "record")
    wipe_id = network.inject_fault("gateway_crash", gateways=[0], disk="wipe")
    assert_records(read_records("validators", 3))
    network.end_fault(wipe_id)
    assert_records(read_records("gateways", 0))
    for position, record in confirmed.items():
        assert client.submit_records([record], idempotency_key=record["key"])["first_position"] == position


def test_audit_reports_empty_block_as_lost(start_network):
    for index, idle_time_s in enumerate([2.5, 3.5, 4.5]):
        network = start_network("seed = 1", validator_count=10, directory=f"network-{index}")
        network.save_records()
        time.sleep(idle_time_s)
        leader = network.get_status()["leader"]
        network.inject_fault("crash", validators="all")
        network.restart_gateway()
        time.sleep(1)
        network.stop_nodes()
        shutil.rmtree(network.directory / f"validators/{leader}")
        shutil.rmtree(network.directory / "gateways/0")
        network.assert_command("audit")


DRAW_LINE_EDITS = {
    "type_object": lambda line: line | {"type": {"record": None}},
    "status_object": lambda line: line | {"draw": line["draw"] | {"status": {"ready": None}}},
    "draw_array": lambda line: line | {"draw": list(line["draw"].values())},
    "line_array": lambda line: list(line.values()),
}
RECORD_LINE_EDITS = {
    "null_draw": lambda line: {"draw": None} | line,
    "uppercase_checksum": lambda line: line | {"checksum": line["checksum"].upper()},
}


def test_export_audit_accepts_altered_record_lines(start_network):
    network = start_network('beacon_mode = "on_demand"')
    network.save_values(range(5))
    network.require_command("draw", "--min", 1, "--max", 6)
    lines = list(map(json.loads, network.require_command("export", "-").splitlines()))

    def audit_export(edit, required_field):
        edited = [edit(line) if line["type"] == "record" and required_field in line else line for line in lines]
        return run_process(BINARY, "audit", "-", input_text="\n".join(map(json.dumps, edited)) + "\n").returncode

    assert audit_export(lambda line: line, "record") == 0
    exit_codes = {name: audit_export(edit, "draw") for name, edit in DRAW_LINE_EDITS.items()}
    exit_codes |= {name: audit_export(edit, "record") for name, edit in RECORD_LINE_EDITS.items()}
    assert exit_codes == dict.fromkeys(exit_codes, 1)


def test_export_line_exceeds_audit_limit(tmp_path, start_network):
    """600 instructions wait while the validators are down, and are then committed together."""
    network, export_path = start_network("seed = 1\nallow_forced_draws = true"), tmp_path / "export.jsonl"

    def force_draw(index):
        return network.force_draw(f"table/{index % 6}", [index - 2**63] * 2_720).status

    for _ in range(3):
        network.inject_fault("crash", validators="all", duration="3s")
        require_setup(200 in map_concurrently(force_draw, range(600)), "no instruction was saved")
        network.save_records()

        network.assert_command("export", export_path)
        audit = run_process(BINARY, "audit", export_path)
        assert audit.returncode == 0, audit.stderr


@pytest.mark.parametrize(
    ("line_type", "index_lists"),
    [pytest.param("height", [[3], [2], [1], [0]] * 2, id="one"), pytest.param("record", [[0, 1, 2, 3]], id="all")],
)
def test_rollback_fails_concurrent_export(start_network, line_type, index_lists):
    """The reader of the export pauses at its first line of `line_type`, as a compressor may."""
    network = start_network('beacon_mode = "on_demand"')
    while (receipt := network.save_records([build_bet("x" * 20_000)]))["height"] < 600:
        pass
    for indexes in index_lists:
        with start_process(*network.build_command("export", "-"), stderr=subprocess.PIPE) as export:
            lines = map(json.loads, export.stdout)
            next(line for line in lines if line["type"] == line_type)
            for index in indexes:
                network.end_fault(network.inject_fault("crash", validators=[index], disk="rollback"))
                network.require_command("status", "--wait", "30s")
            positions = [line["position"] for line in lines if line["type"] == "record"]
            assert export.wait(60) == 0, export.stderr.read()
        assert positions[-1] == receipt["first_position"]


def test_export_ignores_known_confirmation(tmp_path, network):
    """Only the gateway and the last leader may have the proof of the last commit."""
    network.save_records()
    network.require_command("down")
    for index in range(4):
        copy = shutil.copytree(network.directory, tmp_path / f"copy-{index}")
        shutil.rmtree(copy / f"validators/{index}")
        shutil.rmtree(copy / "gateways")
        result = run_process(BINARY, "audit", "--json", "--data-dir", copy)
        assert (result.returncode, json.loads(result.stdout)["record_count"]) in [(0, 1), (2, 0)]


def test_export_from_lagging_machine_drops_records(tmp_path, start_cluster):
    cluster = start_cluster(4, validator_count=4)
    first, *_, lagging = cluster.machines
    lagging.require_command("down", "--local")
    cluster.retry_write().require_body()
    first.run_command("down")
    cluster.start_machines([lagging])
    assert lagging.run_command("export", tmp_path / "log.jsonl").returncode == 2


def test_audit_in_init_directory_omits_hostile_turns(start_cluster):
    cluster = start_cluster(2, "epoch_length = 8", validator_count=7)
    cluster.machines[0].require_command("fault", "hostile", "--validators", "1,2", "--behaviors", "withhold_data")

    def count_hostile_turns(directory):
        cluster.retry_write().require_body()
        result = run_process(BINARY, "audit", "--json", "--data-dir", directory)
        return json.loads(result.stdout)["leaders"]["hostile_turn_count"]

    require_setup(wait_until(lambda: count_hostile_turns(cluster.machines[0].directory), 120), "no hostile turn")
    assert count_hostile_turns(cluster.directory) > 0


@pytest.mark.needs("strace")
def test_audit_reports_read_error_as_loss(start_network, tmp_path):
    """Every batch needs both remaining logs. strace counts per thread, and one thread reads the shorter log."""
    network = start_network("data_shards = 2")
    network.save_values(range(20))
    network.require_command("status", "--wait", "60s")
    network.stop_nodes()
    for index in (2, 3):
        shutil.rmtree(network.directory / f"validators/{index}")
    trace_path, command, exit_codes = tmp_path / "strace.log", network.build_command("audit"), set()
    for log_path in network.directory.glob("validators/*/chain.log"):
        prefix = ["strace", "-f", "-E", "RAYON_NUM_THREADS=1", "-o", trace_path, "-P", log_path]
        require_setup(run_process(*prefix, *command).returncode != 1, "a remaining log lacks a shard")
        injection = f"inject=pread64:error=EIO:when={trace_path.read_text().count('pread64(')}"
        result = run_process(*prefix, "-e", injection, *command)
        if "INJECTED" in trace_path.read_text():
            exit_codes.add(result.returncode)
    assert exit_codes == {2}


@pytest.mark.needs("strace")
def test_audit_during_resume_reports_loss(start_network, tmp_path):
    """strace stops the audit when it opens the last validator's log. Every batch needs the shards of two logs."""
    network = start_network("data_shards = 2")
    network.save_records()
    network.stop_nodes()
    (trace_path := tmp_path / "strace.log").touch()
    log_path = network.directory / "validators/3/chain.log"
    prefix = ["strace", "-D", "-f", "-E", "RAYON_NUM_THREADS=1", "-o", trace_path, "-P", log_path]
    # strace compares the path as text, and the audit opens it below its descriptor of the directory.
    prefix += [f"--trace-path=/proc/self/fd/{descriptor}/validators/3/chain.log" for descriptor in range(3, 32)]
    command = [*prefix, "-e", "inject=openat:signal=SIGSTOP:when=1", *network.build_command("audit")]
    with start_process(*command) as audit, kill_at_exit(audit.pid):
        require_setup(wait_until(lambda: "stopped by SIGSTOP" in trace_path.read_text(), 60), "the audit did not stop")
        network.start_nodes()
        network.save_values(range(5))
        network.require_command("status", "--wait", "60s")
        send_signal([audit.pid], signal.SIGCONT)
        output = audit.communicate(timeout=120)[0]
    assert audit.returncode == 0, output


def test_export_replaces_redirected_output(network, tmp_path):
    (path := tmp_path / "output.log").write_text("earlier line\n")
    with path.open("a") as output:
        subprocess.run(list(map(str, network.build_command("export", "/dev/stdout"))), stdout=output, check=True)
    first_line, header_line, *_ = path.read_text().splitlines()
    assert first_line == "earlier line"
    assert network.descriptor["network_id"] in header_line


def test_export_to_empty_output_includes_report(network, tmp_path):
    command = list(map(str, network.build_command("export", "/dev/stdout")))
    with (path := tmp_path / "log.jsonl").open("w") as output:
        subprocess.run(command, stdout=output, stderr=output, check=True)
        assert output.tell() == path.stat().st_size, "the file was replaced"
    assert run_process(BINARY, "audit", path).returncode == 0


@pytest.mark.parametrize(("link", "descriptor"), [("/dev/stderr", 2), ("/dev/fd/3", 3), ("/proc/$$/fd/3", 3)])
def test_export_replaces_file_of_descriptor(network, tmp_path, link, descriptor):
    network.save_records()
    network.stop_nodes()
    script = f'exec {descriptor}>"$0"; echo earlier >&{descriptor}; "$@" && echo later >&{descriptor}'
    command = network.build_command("export")
    run_process("sh", "-c", script.replace('"$@"', f'"$@" {link}'), path := tmp_path / "output.log", *command)
    assert path.read_text() == f"earlier\n{network.require_command('export', '-')}later\n"
