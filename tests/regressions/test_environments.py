"""Networks on the disks, mounts, sandboxes and proxies of CI runners and containers."""

import base64
import json
import os
import random
import socket

import pytest

from harness.conditions import require_setup, wait_until
from harness.connections import open_connection, send_request
from harness.disks import mount_fuse, mount_tmpfs
from harness.processes import BINARY, run_process, start_process
from harness.records import BET

NGINX_CONFIGURATION = """
daemon off; master_process off; pid nginx.pid; events {{}}
http {{
  access_log off; client_body_temp_path body; proxy_temp_path proxy;
  fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
  server {{ listen 127.0.0.1:{port}; location / {{ proxy_pass {url}; }} }}
}}
"""
WITHOUT_CAPABILITIES = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"]


@pytest.mark.needs("root")
def test_full_disk_blames_command(stack, tmp_path):
    generator, records_path = random.Random(1), tmp_path / "records.jsonl"
    records = ({"kind": "bet", "data": base64.b64encode(generator.randbytes(30_000)).decode()} for _ in range(400))
    records_path.write_text("".join(json.dumps(record) + "\n" for record in records))
    script = """"$0" submit "$1" >/dev/null &
        for _ in $(seq 600); do "$0" status | grep -q '[1-9] failed' && break; sleep 0.1; done; exit 1"""
    environment = os.environ | {"TMPDIR": str(mount_tmpfs(stack, tmp_path / "disk", "8m"))}
    command = [BINARY, "run", "--validators", 4, "--json", "--", "sh", "-c", script, BINARY, records_path]
    reason = json.loads(run_process(*command, env=environment).stdout)["reason"]
    assert "No space left" in reason, reason
    assert "kept every promise" not in reason, reason


@pytest.mark.needs("root", "bindfs", "setpriv")
def test_root_without_setuid_cannot_resume(stack, tmp_path, start_network):
    (tmp_path / "source").mkdir()
    options = ["--force-user=1000", "--force-group=1000", "--perms=a+rwX"]
    mount_point = mount_fuse(stack, tmp_path / "mount", "bindfs", *options, tmp_path / "source")
    network = start_network(directory=mount_point / "network", prefix=WITHOUT_CAPABILITIES)
    network.save_values([1])
    network.stop_nodes()
    network.assert_launch()
    assert network.read_values() == [1]


@pytest.mark.needs("root", "setpriv")
def test_root_without_setuid_keeps_the_files_of_another_owner(network):
    network.stop_nodes()
    run_process("chown", "-R", "61001:61001", network.directory)
    network.prefix = ["setpriv", "--bounding-set=-setuid,-setgid"]
    assert "cannot switch to user 61001" in network.launch_nodes().stderr
    assert {path.stat().st_uid for path in network.directory.rglob("*")} == {61_001}


@pytest.mark.needs("nginx")
@pytest.mark.parametrize("scenario", ["", "trusted_validator = 0"], ids=["verifying", "trusting"])
def test_stream_behind_nginx(stack, tmp_path, start_network, scenario):
    network = start_network(scenario)
    network.save_values(["first"])
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    (path := tmp_path / "nginx.conf").write_text(NGINX_CONFIGURATION.format(port=port, url=network.get_url()))
    stack.enter_context(start_process("nginx", "-p", tmp_path, "-e", "stderr", "-c", path))
    url = f"http://127.0.0.1:{port}"
    require_setup(wait_until(lambda: send_request(url, "/readyz").status == 200, 20), "nginx does not answer")
    with open_connection(url, timeout_s=20) as connection:
        connection.request("GET", "/v1/records/stream?from=0")
        assert any(b"first" in line for line in connection.getresponse())


@pytest.mark.needs("strace")
@pytest.mark.parametrize(
    "call", ["dup", "epoll_create1", "eventfd2", "memfd_create", "prctl", "recvmsg", "sendmsg", "setpgid", "socketpair"]
)
def test_failed_launch_names_the_refused_call(call):
    sandbox = ["strace", "-f", "-o", os.devnull, "-e", f"trace={call}", "-e", f"inject={call}:error=EPERM"]
    result = run_process(*sandbox, BINARY, "run", "--validators", 4, "--", "true")
    assert result.returncode == 1, result.stderr
    assert call in result.stderr, result.stderr


def test_failed_launch_names_the_character_of_a_token(create_network):
    network = create_network(environment={"WILDGATE_CONTROL_TOKEN": "secret\u200btoken"})
    error = network.launch_nodes("--validators", 4).stderr
    assert "character 7 of WILDGATE_CONTROL_TOKEN is U+200B" in error, error
    assert "secret" not in error, error


def test_if_match_is_ignored(network):
    assert network.call_node("/v1/records", {"records": [BET]}, headers={"If-Match": '"999"'}).status == 412
    assert network.save_records()["first_position"] == 0
