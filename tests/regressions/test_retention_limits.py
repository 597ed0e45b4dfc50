"""`retain` saves no key twice after a pause, and removes nothing from another network."""

import http.client
import json
import os
import shutil
import signal
from contextlib import closing
from urllib.parse import urlsplit

from harness.conditions import require_setup, wait_until
from harness.processes import is_stopped, send_signal
from harness.records import BET, build_bet


def test_attempt_in_a_paused_gateway_is_not_saved_after_its_key_has_expired(stack, start_network):
    network = start_network('gateways = 2\ndata_shards = 2\nretain = "24MiB"\nretry_window = "1s"\n')
    require_setup(network.retry_write().status == 200, "gateway 0 saves no write")
    pid = network.get_pid(index=1)
    send_signal([pid], signal.SIGSTOP)
    stack.callback(send_signal, [pid], signal.SIGCONT)
    require_setup(wait_until(lambda: is_stopped(pid), 30), "gateway 1 still runs")
    address = urlsplit(network.get_url(index=1)).netloc
    connection = stack.enter_context(closing(http.client.HTTPConnection(address, timeout=60)))
    headers = network.build_headers("write_token") | {"Idempotency-Key": "bet", "Content-Type": "application/json"}
    connection.request("POST", "/v1/records", json.dumps({"records": [BET]}), headers)
    position = network.save_records(key="bet")["first_position"]

    def has_removed_shards():
        state = network.get_state()["retention"]
        if not state["excess_cause"]:
            network.retry_write([build_bet(os.urandom(24 << 10).hex())])
        return state["first_shard_position"] > position

    require_setup(wait_until(has_removed_shards, 180), "the record still has shards")
    network.restart_gateway(gateways=[0], disk="wipe")
    require_setup(network.retry_write().status == 200, "the wiped gateway saves no write")
    send_signal([pid], signal.SIGCONT)

    response = connection.getresponse()
    body = json.loads(response.read())
    assert response.status == 503, f"the key was saved at position {position}, and the attempt got {body}"
    assert "retry_window_s" in body["detail"]
    assert network.retry_write(index=1).status == 200


def test_backup_without_retain_keeps_its_history_if_restored_over_a_copy_with_it(start_network, create_network):
    backup, copy = start_network('data_shards = 2\n[tuning]\nsegment_size = "256KiB"\n'), create_network("copy")
    values = [os.urandom(24 << 10).hex() for _ in range(200)]
    backup.save_values(values)
    backup.assert_command("down")
    copy.start_nodes("--from", backup.directory, *copy.write_scenario('retain = "20MiB"\nretry_window = "1s"\n'))
    require_setup(wait_until(lambda: copy.get_state()["retention"]["first_shard_position"], 120), "no removal")
    copy.assert_command("down")
    shutil.copytree(backup.directory, copy.directory, dirs_exist_ok=True)

    result = copy.launch_nodes()
    assert result.returncode == 1, f"the log starts at {copy.get_status(role='validators').get('first_position')}"
    assert "retention is that of another network" in result.stderr
    shutil.rmtree(copy.directory / "retention")
    copy.assert_launch()
    assert copy.read_values() == values
