"""The SDKs and the client commands report what happened to a request."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import wildgate
from harness.conditions import repeat_in_background, require_setup, wait_until
from harness.connections import build_internal_error, build_response, forward_request, run_proxy, run_slow_proxy
from harness.processes import (
    BINARY,
    REPOSITORY,
    is_running,
    list_process_tree,
    run_process,
    run_tool,
    run_typescript,
    send_signal,
    start_process,
)
from harness.records import BET, DIE


def submit_bet(language, url, token):
    """Returns "receipt", or the name and the status of the error."""
    if language == "typescript":
        source = """
            return new sdk.Client(argv[0], { token: argv[1], timeoutMs: 60000 }).submitRecords([JSON.parse(argv[2])])
              .then((receipt) => "first_position" in receipt && "receipt")
              .catch((error) => `${error.name} ${error.status}`);"""
        return run_typescript(source, url, token, json.dumps(BET))
    try:
        return "first_position" in wildgate.Client(url, token=token, timeout_s=60).submit_records([BET]) and "receipt"
    except wildgate.WildgateError as error:
        return f"{type(error).__name__} {getattr(error, 'status', '')}"


def wait_for_record_count(network, record_count):
    has_records = wait_until(lambda: network.get_status()["record_count"] >= record_count, 20, 0.05)
    require_setup(has_records, f"record_count did not reach {record_count}")


def test_api_error_after_unknown_attempt(start_network, language):
    """The receipt is lost, and the network resumes with another write token, so that the next attempt gets 401."""
    network = start_network(environment={"WILDGATE_WRITE_TOKEN": "a" * 32})
    network.inject_fault("lose_response", retry_window="30s")
    with ThreadPoolExecutor(1) as executor:
        call = executor.submit(submit_bet, language, network.get_url(), "a" * 32)
        wait_for_record_count(network, 1)
        network.stop_nodes()
        network.environment = {"WILDGATE_WRITE_TOKEN": "b" * 32}
        network.start_nodes()

    assert call.result().split()[0] in ("receipt", "UnknownOutcomeError")
    assert submit_bet(language, network.get_url(), "c" * 32) == "ApiError 401"


def test_api_error_after_status_500(network, language):
    replacements = [build_internal_error()]

    def replace_first_response(request):
        response = forward_request(network.get_url(), request)
        return replacements.pop() if replacements else response, False

    with run_proxy(replace_first_response) as proxy_url:
        assert submit_bet(language, proxy_url, "a" * 32).split()[0] in ("receipt", "UnknownOutcomeError")
    assert network.get_status()["record_count"] == 1


def test_draw_timeout_error_for_saved_draw(network, language):
    record = {"kind": "roll", "key": "table/7", "data": {}}

    def submit_draw():
        if language == "typescript":
            source = """
                return new sdk.Client(argv[0], { timeoutMs: 3000 })
                  .submitDraw(JSON.parse(argv[1]), "roll-1", JSON.parse(argv[2]), { idempotencyKey: "roll-1" })
                  .catch((error) => error.name);"""
            return run_typescript(source, network.get_url(), json.dumps(record), json.dumps(DIE))
        try:
            client = wildgate.Client(network.get_url(), timeout_s=3)
            return client.submit_draw(record, "roll-1", DIE, idempotency_key="roll-1")
        except (wildgate.WildgateError, TimeoutError) as error:
            return type(error).__name__

    fault_id = network.inject_fault("lose_response", key="table/7", retry_window="10s")
    require_setup(submit_draw() == "UnknownOutcomeError", "the first call had a known outcome")
    network.end_fault(fault_id)
    wait_for_record_count(network, 1)
    network.inject_fault("gateway_crash")
    assert submit_draw() == "UnknownOutcomeError"


def test_submit_in_batches_error_hides_saved_records(tmp_path, network, language):
    """The call saves nothing, or its error has the count of saved records."""
    records = [{"kind": "" if index == 29_000 else "result", "data": [index, "x" * 200]} for index in range(30_000)]
    if language == "typescript":
        (tmp_path / "records.json").write_text(json.dumps(records))
        source = """
            return new sdk.Client(argv[0]).submitInBatches(require(argv[1]))
              .catch((error) => error.message + JSON.stringify(error));"""
        description = run_typescript(source, network.get_url(), tmp_path / "records.json")
    else:
        with pytest.raises((wildgate.WildgateError, ValueError)) as error:
            wildgate.Client(network.get_url()).submit_in_batches(records)
        description = f"{error.value} {vars(error.value)}"

    saved_count = network.get_status()["record_count"]
    assert saved_count == 0 or str(saved_count) in description


def test_connect_accepts_unrelated_server(network, language):
    with run_proxy(lambda _: (build_response(200, body='{"status":"ok"}'), False)) as stub_url:
        arguments = network.descriptor["control_url"], network.descriptor["control_token"], stub_url
        if language == "typescript":
            source = "return sdk.Network.connect(argv[0], argv[1], { gatewayUrl: argv[2] }).then(() => 1, () => 0);"
            assert not run_typescript(source, *arguments)
        else:
            with pytest.raises(wildgate.WildgateError):
                wildgate.Network.connect(*arguments)


def can_attach(language, directory):
    if language == "typescript":
        return run_typescript("try { return Boolean(sdk.Network.attach(argv[0])); } catch { return false; }", directory)
    with contextlib.suppress(wildgate.WildgateError):
        return bool(wildgate.Network.attach(directory))


def test_attach_accepts_killed_network(network, language):
    assert can_attach(language, network.directory)
    pids = list_process_tree(network.descriptor["supervisor_pid"])
    os.kill(pids[0], signal.SIGKILL)
    require_setup(wait_until(lambda: not any(map(is_running, pids)), 60), f"one of {pids} outlived the supervisor")
    require_setup(network.run_command("status").returncode != 0, "the network is still running")
    assert not can_attach(language, network.directory)


def test_attach_accepts_stopped_machines(start_cluster, language):
    cluster = start_cluster(4, validator_count=4)
    directories = [cluster.directory, cluster.machines[0].directory]
    assert all(can_attach(language, directory) for directory in directories)
    cluster.require_command("down")
    for machine in cluster.machines:
        machine.launcher.wait(60)
    assert not any(can_attach(language, directory) for directory in directories)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_sdk_control_calls_lack_machine_failover(start_cluster, language, signal_number):
    """The first machine is lost, and another one adopts its gateway."""
    cluster = start_cluster(4, validator_count=4)
    cluster.inject_fault("refuse_write")
    cluster.machines[0].signal_processes(signal_number)
    cluster.adopt_gateway(cluster.machines[1])
    if language == "typescript":
        source = """
            const network = sdk.Network.attach(argv[0]);
            const hosts = await network.healFaults().catch((error) => error.unreachableMachines);
            return [hosts, await network.client.submitRecords([JSON.parse(argv[1])])];"""
        hosts, receipt = run_typescript(source, cluster.directory, json.dumps(BET))
    else:
        network = wildgate.Network.attach(cluster.directory)
        with pytest.raises(wildgate.UnconfirmedFaultError) as error:
            network.heal_faults()
        hosts, receipt = error.value.unreachable_machines, network.client.submit_records([BET])
    assert (hosts, receipt["first_position"]) == ([cluster.machines[0].name], 0)
    assert cluster.machines[1].get_state()["faults"] == []


def test_read_records_never_ends_beside_writer(network, language):
    """The reader spends 20 ms on each record, and so is slower than the writer."""
    network.save_records([BET] * 100)
    network.inject_fault("shorten_page", limit=10)
    with repeat_in_background(lambda: network.save_records([BET] * 10)):
        if language == "typescript":
            source = """
                const client = new sdk.Client(argv[0]), deadline = Date.now() + 20000;
                let recordCount = 0;
                for await (const _ of client.readRecords((await client.getStatus()).record_count - 100)) {
                  recordCount++;
                  await require("node:timers/promises").setTimeout(20);
                  if (Date.now() > deadline) return null;
                }
                return recordCount;"""
            record_count = run_typescript(source, network.get_url())
            assert record_count is not None, "the read did not end within 20 s"
        else:
            client, deadline, record_count = wildgate.Client(network.get_url()), time.monotonic() + 20, 0
            for _ in client.read_records(client.get_status()["record_count"] - 100):
                record_count += 1
                time.sleep(0.02)
                assert time.monotonic() <= deadline, "the read did not end within 20 s"
    assert record_count >= 100


@pytest.fixture(scope="module")
def lowest_urllib3_directory(tmp_path_factory):
    """Has the lowest version that the SDK accepts. A module's fixture runs outside the test's network namespace."""
    directory = tmp_path_factory.mktemp("urllib3")
    version = re.search(r'"urllib3>=(\d+\.\d+)', (REPOSITORY / "sdks/python/pyproject.toml").read_text())[1]
    run_tool(sys.executable, "-m", "pip", "install", "--target", directory, f"urllib3=={version}.*")
    return directory


@pytest.mark.parametrize("status", [303, 307])
def test_python_sdk_follows_redirects(lowest_urllib3_directory, network, status):
    def redirect_request(request):
        return build_response(status, f"Location: {network.get_url()}{request.split()[1].decode()}\r\n"), False

    source = f"""import sys, wildgate
try:
    print(wildgate.Client(sys.argv[1], timeout_s=10).submit_records([{BET}]))
except wildgate.ApiError as error:
    print(error.status)"""
    with run_proxy(redirect_request) as proxy_url:
        environment = os.environ | {"PYTHONPATH": f"{lowest_urllib3_directory}:{REPOSITORY}/sdks/python/src"}
        assert run_tool(sys.executable, "-c", source, proxy_url, env=environment).strip() == str(status)


def test_python_sdk_truncated_response_headers(network):
    pending_offsets, responses = [], []

    def truncate_response(request):
        responses.append(forward_request(network.get_url(), request))
        return (responses[-1][: pending_offsets.pop()], True) if pending_offsets else (responses[-1], False)

    with run_proxy(truncate_response) as proxy_url:
        client = wildgate.Client(proxy_url)
        client.submit_records([BET])
        for offset in range(len(responses[0]) - 1):
            pending_offsets.append(offset)
            assert client.submit_records([BET])["first_position"] == offset + 1


def test_python_sdk_slow_upload_never_saved(network):
    """The upload takes about 23 s, which exceeds the timeouts of the first two attempts."""
    with run_slow_proxy(network.get_url(), 700_000) as proxy_url:
        receipt = wildgate.Client(proxy_url).submit_records([{"kind": "replay", "data": "x" * 1_000_000}] * 16)
    assert receipt["first_position"] == 0


def test_typescript_fault_not_ended_after_synchronous_block(network):
    """The control API closes the idle connection after 120 s, while the event loop is blocked."""
    source = """
        const runProgram = () => require("node:child_process").execFileSync("sleep", ["123"]);
        return sdk.Network.attach(argv[0]).runWithFault({ type: "refuse_write" }, runProgram)
          .then(() => null, String);"""
    assert run_typescript(source, network.directory) is None
    assert network.get_state()["faults"] == []


def test_roulette_stream_fails_on_line_separator(network):
    source = """
        import { setTimeout as sleep } from "node:timers/promises";
        import { Gateway } from "./examples/roulette/gateway.ts";
        import { Table } from "./examples/roulette/table.ts";
        const table = new Table(new Gateway(process.argv[1], new AbortController().signal), "table/7"), lines = [];
        for (const player of ["Ana\\u2028Lee", "Ben"]) await table.placeBet({ player, numbers: [17], stakeCents: 100 });
        const error = await Promise.race([table.showActivity(lines).catch(String), sleep(3000, null)]);
        console.log(JSON.stringify([lines.length, error]));
        process.exit(0);"""
    output = run_tool("node", "--import=tsx", "--input-type=module", "-e", source, network.get_url(), cwd=REPOSITORY)
    assert json.loads(output) == [2, None]


def test_client_commands_omit_instance_header(stack, start_network, create_network):
    """While `submit`, `tail` and `draw` run, their network stops and a copy of it starts on the same ports."""
    original, copy = start_network('beacon_mode = "on_demand"'), create_network("copy")
    original.stop_nodes()
    shutil.copytree(original.directory, copy.directory)
    copy.start_nodes()
    copy.require_command("draw", "--min", 1000, "--max", 2000)
    copy.save_values(["only_in_copy"] * 2)
    copy.stop_nodes()
    original.start_nodes()
    original.inject_fault("beacon_stall")

    def start_command(*arguments):
        return stack.enter_context(start_process(*original.build_command(*arguments)))

    def read_output(process, input_text=None):
        try:
            return process.communicate(input_text, timeout=30)[0]
        except subprocess.TimeoutExpired:
            process.kill()
            return process.communicate()[0]

    line = '{"kind": "for_original", "data": 1}\n'
    draw = start_command("draw", "--min", 1, "--max", 6, "--json", "--wait", "25s")
    wait_for_record_count(original, 1)
    submit, tail = start_command("submit"), start_command("tail", "--from", 0, "--limit", 3)
    print(line, end="", file=submit.stdin, flush=True)
    wait_for_record_count(original, 2)
    time.sleep(1)
    original.stop_nodes()
    copy.start_nodes()
    require_setup(copy.get_url() == original.get_url(), "another program took the gateway's port")

    read_output(submit, line)
    assert "for_original" not in copy.require_command("export", "-")
    assert "only_in_copy" not in read_output(tail)
    read_output(draw)
    assert draw.returncode != 0


def test_control_client_follows_redirects(network):
    def redirect_deletion(request):
        if request.startswith(b"DELETE"):
            return build_response(303, "Location: /v1/faults\r\n"), False
        return forward_request(network.descriptor["control_url"], request), False

    network.inject_fault("refuse_write")
    with run_proxy(redirect_deletion) as proxy_url:
        environment = {"WILDGATE_CONTROL_TOKEN": network.descriptor["control_token"]}
        result = run_process(BINARY, "heal", "--control-url", proxy_url, env=environment)
    assert result.returncode != 0, result.stdout


def test_submit_reports_no_records_for_saved_file(network):
    """The request stays queued beyond the command's 120 s, and is saved when the pause ends."""
    pause_id = network.inject_fault("pause", validators=[0, 1])
    result = network.run_command("submit", input_text=f"{json.dumps(BET)}\n" * 3, timeout_s=180)
    network.end_fault(pause_id)
    wait_for_record_count(network, 3)

    assert result.returncode != 0
    assert not re.search("saved (no|0) records", result.stdout + result.stderr)
    assert "may still be saved" in result.stderr
    assert "idempotency key" not in result.stderr or "idempotency" in run_tool(BINARY, "submit", "--help")


def test_typescript_sdk_changes_large_number(network):
    source = 'return new sdk.Client(argv[0]).submitRecords([{ kind: "bet", data: [2 ** 60, -(2 ** 69), 1e21] }]);'
    run_typescript(source, network.get_url())
    assert network.get_json("/v1/records")["records"][0]["data"] == [2**60, -(2**69), 1e21]


def test_sdk_findings_hide_unchecked_requests(start_cluster):
    """The gateway's supervisor is paused, so the coordinator lacks the last write."""
    cluster = start_cluster(4, validator_count=4)
    cluster.retry_write([{"kind": "note", "data": {}}]).require_body()
    directory = cluster.machines[1].directory
    supervisor_pid = json.loads((cluster.machines[0].directory / "network.json").read_text())["supervisor_pid"]
    send_signal([supervisor_pid], signal.SIGSTOP)
    try:
        cluster.save_records()
        source = "return sdk.Network.attach(argv[0]).listFindings().catch((error) => error.message);"
        results = [run_typescript(source, directory)]
        try:
            results.append(wildgate.Network.attach(directory).list_findings())
        except wildgate.WildgateError as error:
            results.append(error)
    finally:
        os.kill(supervisor_pid, signal.SIGCONT)
    assert all("inconclusive" in str(result) for result in results), results


def test_list_findings_fails_for_unrelated_key(network):
    network.inject_fault("beacon_stall")
    network.restart_gateway()
    network.wait_for_gateway()
    network.save_draw("spin")
    network.save_records(key="bet")
    assert network.list_verdicts() == {"suspected bet_after_draw": 1}
    assert [wildgate.Network.attach(network.directory).list_findings(key) for key in ("table", "other")] == [[], []]
    assert run_typescript('return sdk.Network.attach(argv[0]).listFindings({ key: "other" });', network.directory) == []


def test_long_idempotency_key_fails_in_batches(network):
    key, records = "é" * 127, [{"kind": "bet", "data": "x" * 1_000}] * 5_000
    receipts = wildgate.Client(network.get_url()).submit_in_batches(records, idempotency_key=key)
    source = """
        const records = Array(5000).fill({ kind: "bet", data: "x".repeat(1000) });
        return new sdk.Client(argv[0]).submitInBatches(records, { idempotencyKey: argv[1] });"""
    assert run_typescript(source, network.get_url(), key) == receipts
    for _ in range(2):
        network.assert_command("submit", "--idempotency-key", key, input_text=json.dumps(BET))
    assert network.get_status()["record_count"] == 5_001


def test_submit_accepts_empty_idempotency_key(network):
    result = network.run_command("submit", "--idempotency-key=", input_text=json.dumps(BET))
    assert "expected 1 to 255 bytes" in result.stderr


def test_submit_sends_partial_request_after_input_error(network):
    text = "".join(json.dumps({"kind": "bet", "data": value}) + "\n" for value in range(100))
    assert network.run_command("submit", "--idempotency-key=load", input_text=text[:-5]).returncode == 1
    network.assert_command("submit", "--idempotency-key=load", input_text=text)
    assert network.get_status()["record_count"] == 100


@pytest.mark.parametrize("options", [[], ["--idempotency-key=load"]])
def test_submit_never_saves_on_slow_uplink(network, options):
    """The proxy takes 4 s for a request, and gives the gateway's 408 to one of over 2 MB."""

    def delay_request(request):
        if len(request) > 2_000_000:
            oversized_lengths.append(len(request))
            return build_response(408), False
        time.sleep(4 * request.startswith(b"POST"))
        return forward_request(network.get_url(), request), False

    text, oversized_lengths = (json.dumps({"kind": "bet", "data": "x" * 100_000}) + "\n") * 30, []
    with run_proxy(delay_request) as url:
        run_process(BINARY, "submit", "--url", url, *options, input_text=text, timeout_s=200)
    assert (network.get_status()["record_count"], oversized_lengths) == (30, [])


def test_pytest_plugin_omits_diagnostics(tmp_path):
    (tmp_path / "test_game.py").write_text("""
import pytest

def test_dynamic_fixture(request):
    assert not request.getfixturevalue("wildgate_network")

@pytest.fixture
def checked_client(wildgate_client):
    yield wildgate_client
    assert False

@pytest.mark.parametrize("is_last", [False, True])
def test_teardown(checked_client, is_last):
    pass
""")
    options = ["-q", "-p", "wildgate.pytest_plugin", "--wildgate-validators=4", "--wildgate-seed=7"]
    environment = os.environ | {"PYTEST_DISABLE_PLUGIN_AUTOLOAD": "1"}
    result = run_process(sys.executable, "-m", "pytest", *options, cwd=tmp_path, env=environment)
    assert result.stdout.count("seed 7, 4 validators") == 3, result.stdout


def test_paused_coordinator_leaves_fault_in_force(start_cluster):
    cluster = start_cluster(4, validator_count=4)
    network, coordinator = wildgate.Network.attach(cluster.directory), cluster.machines[1]
    try:
        with pytest.raises(wildgate.UnconfirmedFaultError) as error, network.inject_fault("refuse_write"):
            coordinator.signal_processes(signal.SIGSTOP)
        assert error.value.unreachable_machines == [coordinator.name]
        assert cluster.write_records().status == 200
    finally:
        coordinator.signal_processes(signal.SIGCONT)


def test_client_of_a_network_fails_over_to_a_verifying_gateway(start_network, language):
    network = start_network("gateways = 3\ntrusted_validator = 0")
    descriptor = json.loads((network.directory / "network.json").read_text())
    assert descriptor["gateway_urls"] == [gateway["url"] for gateway in descriptor["gateways"][:2]]
    network.inject_fault("gateway_crash", gateways=[0])
    if language == "typescript":
        source = """
            const { client } = sdk.Network.attach(argv[0]);
            await client.submitRecords([JSON.parse(argv[1])]);
            return (await client.getStatus()).record_count;"""
        assert run_typescript(source, network.directory, json.dumps(BET)) == 1
        return
    with wildgate.Network.attach(network.directory) as attached:
        attached.client.submit_records([BET])
        assert attached.client.get_status()["record_count"] == 1
