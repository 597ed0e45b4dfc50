"""Runs the image's contents as a container engine would, and a client in another network namespace."""

import hashlib
import io
import json
import os
import signal
import subprocess
import tarfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

import pytest

from conftest import create_virtual_environment, find_package, run_command

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="creating namespaces needs root")

SERVER_ADDRESS, CLIENT_ADDRESS = "10.0.0.1", "10.0.0.2"
CONTROL_TOKEN = "control-token-of-the-image-test"
CLIENT_SCRIPT = f"""
import pytest, wildgate
with wildgate.Network.connect("http://{SERVER_ADDRESS}:8081", "{CONTROL_TOKEN}") as network:
    with pytest.raises(wildgate.ApiError, match="HTTP 401"):
        wildgate.Client("http://{SERVER_ADDRESS}:8080").submit_records([{{"kind": "bet", "data": 0}}])
    with network.inject_fault("crash", validators="leader"):
        network.client.submit_records([{{"kind": "bet", "data": 1}}])
    print(len(list(network.client.read_records())))
"""


def unpack_image(root: Path) -> Any:
    """Returns the container's configuration."""
    with tarfile.open(find_package("*.oci.tar")) as archive:

        def read_file(name: str) -> bytes:
            file = archive.extractfile(name)
            assert file
            return file.read()

        def read_blob(descriptor: Any) -> bytes:
            content = read_file("blobs/" + descriptor["digest"].replace(":", "/"))
            assert descriptor["digest"] == f"sha256:{hashlib.sha256(content).hexdigest()}"
            return content

        manifest = json.loads(read_blob(json.loads(read_file("index.json"))["manifests"][0]))
        for layer in manifest["layers"]:
            with tarfile.open(fileobj=io.BytesIO(read_blob(layer))) as files:
                files.extractall(root, numeric_owner=True, filter="fully_trusted")
        return json.loads(read_blob(manifest["config"]))["config"]


def enter_network(pid: int) -> list[str]:
    return ["nsenter", f"--target={pid}", "--net"]


@pytest.fixture
def namespace_pids() -> Iterator[list[int]]:
    """Processes that hold the server's and the client's network namespace, which are linked only to each other."""
    with ExitStack() as holders:
        pids = []
        for _ in range(2):
            command = ["unshare", "--net", "sh", "-c", "echo; exec cat"]
            holder = holders.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
            assert holder.stdout
            assert holder.stdout.readline()
            pids.append(holder.pid)
        run_command(*enter_network(pids[0]), *f"ip link add eth0 type veth peer name eth0 netns {pids[1]}".split())
        for pid, address in zip(pids, [SERVER_ADDRESS, CLIENT_ADDRESS], strict=True):
            script = f"ip address add {address}/30 dev eth0 && ip link set eth0 up && ip link set lo up"
            run_command(*enter_network(pid), "sh", "-c", script)
        yield pids


@contextmanager
def run_container(root: Path, config: Any, network_pid: int) -> Iterator[None]:
    """Starts the image's default command as PID 1, waits for its health check, and stops it with SIGTERM."""
    user_id, group_id = config["User"].split(":")
    variables = [*config["Env"], f"WILDGATE_CONTROL_TOKEN={CONTROL_TOKEN}"]
    as_user = [f"--setuid={user_id}", f"--setgid={group_id}"]
    mount_script = """
        mkdir -p proc dev && touch dev/null && mount --bind /dev/null dev/null && mount -t proc proc proc && exec "$@"
    """
    unshare, nsenter = (run_command("which", name).strip() for name in ("unshare", "nsenter"))
    command = [
        *[*enter_network(network_pid), unshare, "--pid", "--mount", "--kill-child", "sh", "-c", mount_script, "sh"],
        *["env", "-i", *variables, unshare, "--root=.", f"--wd={config['WorkingDir']}", *as_user],
        *[*config["Entrypoint"], *config["Cmd"], "--validators=7"],
    ]
    with subprocess.Popen(command, cwd=root, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE) as engine:
        init_pid = None
        try:
            assert engine.stdout
            assert b"ready" in engine.stdout.readline()
            init_pid = int(Path(f"/proc/{engine.pid}/task/{engine.pid}/children").read_text())
            enter_container = [nsenter, f"--target={init_pid}", "--net", "--pid", "--mount", "--root", "--wd", *as_user]
            run_command("env", "-i", *variables, *enter_container, *config["Healthcheck"]["Test"][1:])
            yield
            os.kill(init_pid, signal.SIGTERM)
            assert engine.wait(60) == 0
        finally:
            if init_pid and engine.poll() is None:
                os.kill(init_pid, signal.SIGKILL)
            engine.kill()


@pytest.mark.parametrize("user", [None, "1000:1000", "1000680000:0"])
def test_image_serves_another_host_across_a_restart(
    tmp_path: Path, namespace_pids: list[int], user: str | None
) -> None:
    server_pid, client_pid = namespace_pids
    bin_directory = create_virtual_environment(tmp_path / "venv", "pytest", find_package("sdk-only/*.whl"))
    root = tmp_path / "root"
    config = unpack_image(root)
    config["User"] = user or config["User"]
    for expected_record_count in (1, 2):
        with run_container(root, config, server_pid):
            output = run_command(*enter_network(client_pid), bin_directory / "python", "-c", CLIENT_SCRIPT)
            assert int(output) == expected_record_count
