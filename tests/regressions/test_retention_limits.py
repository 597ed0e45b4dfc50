"""`retain` saves no key twice after a pause, removes nothing from another network, and survives a power loss."""

import http.client
import json
import os
import shutil
import signal
import time
from contextlib import closing, suppress
from functools import partial
from urllib.parse import urlsplit

import pytest

from harness.conditions import require_setup, wait_until
from harness.disks import Ext4Image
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
    records = [BET | {"kind": "payout"}]
    connection.request("POST", "/v1/records", json.dumps({"records": records}), headers)
    position = network.save_records(records, key="bet")["first_position"]

    def has_removed_shards():
        state = network.get_state()["retention"]
        if not state["excess_cause"]:
            network.retry_write([build_bet(os.urandom(24 << 10).hex())])
        return state["first_shard_position"] > position

    require_setup(wait_until(has_removed_shards, 180), "the record still has shards")
    network.restart_gateway(gateways=[0], disk="wipe")
    require_setup(network.retry_write().status == 200, "the wiped gateway saves no write")
    send_signal([pid], signal.SIGCONT)

    # A gateway that is behind the floor restarts, which can close the connection first.
    with suppress(ConnectionError):
        response = connection.getresponse()
        body = json.loads(response.read())
        assert (response.status, body.get("code")) in [(503, None), (422, "retry_window_expired")], (
            f"the key was saved at position {position}, and the attempt got {body}"
        )
    assert network.retry_write(index=1).status == 200
    first_position = max(position + 1, network.get_status()["first_position"])
    page = network.call_node(f"/v1/records?kind=payout&from={first_position}")
    assert page.status == 410 or page.body["records"] == []
    # It also finds a second record that `retain` has removed since.
    network.assert_command("audit")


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
    for name in ("retention", "retention-copy"):
        shutil.rmtree(copy.directory / name)
    copy.assert_launch()
    assert copy.read_values() == values


@pytest.mark.needs("root", "mkfs.ext4")
def test_power_loss_during_removal_loses_no_retained_record(stack, tmp_path, start_network):
    disk = Ext4Image(stack, tmp_path / "disk.img", "128M")
    scenario = 'data_shards = 2\nretain = "20MiB"\nretry_window = "1s"\n'
    network = start_network(scenario, directory=disk.mount_point / "network")
    values_by_position = {}

    def has_raised_floor(previous_floor):
        state = network.get_state()["retention"]
        if not state["excess_cause"]:
            value = os.urandom(24 << 10).hex()
            values_by_position[network.retry_write([build_bet(value)]).require_body()["first_position"]] = value
        return state["first_shard_position"] > previous_floor

    # The nodes remove their files within about a second of the new floor.
    for delay_s in (0, 0.3, 0.7, 1.5):
        floor = network.get_state()["retention"]["first_shard_position"]
        require_setup(wait_until(partial(has_raised_floor, floor), 180), f"the floor stays at {floor}")
        time.sleep(delay_s)
        disk.discard_unsynced_writes()
        network.kill_nodes()
        disk.remount_image()
        network.assert_launch()

        assert network.get_status()["record_count"] == len(values_by_position)
        for position, value in values_by_position.items():
            response = network.call_node(f"/v1/records?from={position}&limit=1")
            if response.status == 410:
                assert position < network.get_state()["retention"]["first_shard_position"]
            else:
                assert response.body["records"][0]["data"] == value, f"position {position} has changed"
        network.assert_command("audit")
