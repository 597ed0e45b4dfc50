"""Private network and mount namespaces, and test hosts on a bridge."""

import contextlib
import ctypes
import os
from pathlib import Path

from harness.conditions import require_setup
from harness.processes import run_tool, start_process

CLONE_FS, CLONE_NEWNS, CLONE_NEWNET = 0x200, 0x20000, 0x40000000
BRIDGE_ADDRESSES = ["10.88.0.1", "10.88.0.2"]
NAMESPACE_PATHS = [Path("/proc/thread-self/ns/net"), Path("/proc/thread-self/ns/mnt")]
INITIAL_NAMESPACES = {path.readlink() for path in NAMESPACE_PATHS}


def call_libc(name, *arguments):
    if getattr(ctypes.CDLL(None, use_errno=True), name)(*arguments) != 0:
        raise OSError(ctypes.get_errno(), f"{name}{arguments} failed")


@contextlib.contextmanager
def enter_private_namespaces():
    """Gives this thread and its descendants their own ports and mounts, which end with their last process."""
    working_directory = Path.cwd()
    with contextlib.ExitStack() as stack:
        files = [stack.enter_context(path.open()) for path in NAMESPACE_PATHS]
        call_libc("unshare", CLONE_NEWNET | CLONE_NEWNS)
        try:
            run_tool("mount", "--make-rprivate", "/")
            run_tool("ip", "link", "set", "lo", "up")
            yield
        finally:
            # setns refuses a mount namespace while the test's threads share this thread's root directory.
            call_libc("unshare", CLONE_FS)
            for file in files:
                call_libc("setns", file.fileno(), 0)
            os.chdir(working_directory)


def require_private_namespaces():
    namespaces = {path.readlink() for path in NAMESPACE_PATHS}
    require_setup(namespaces.isdisjoint(INITIAL_NAMESPACES), "the test is not in private namespaces")


def run_ip_commands(commands, prefix=()):
    require_private_namespaces()
    run_tool(*prefix, "ip", "-batch", "-", input_text="\n".join(commands) + "\n")


def create_bridge():
    address_commands = [f"address add {address}/24 dev bridge0" for address in BRIDGE_ADDRESSES]
    run_ip_commands(["link add bridge0 up type bridge", *address_commands, "address add fd77::1/64 dev bridge0 nodad"])


class Host:
    """A network namespace on the bridge."""

    def __init__(self, stack, index):
        self.address, self.ipv6_address, self.port_name = f"10.88.0.{11 + index}", f"fd77::{11 + index}", f"port{index}"
        holder = stack.enter_context(start_process("unshare", "--net", "sh", "-c", "echo; exec cat"))
        require_setup(holder.stdout.readline(), "`unshare --net` failed")
        self.prefix = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
        run_ip_commands([f"link add {self.port_name} master bridge0 up type veth peer name eth0 netns {holder.pid}"])
        commands = ["link set lo up", "link set eth0 up", f"address add {self.address}/24 dev eth0"]
        run_ip_commands([*commands, f"address add {self.ipv6_address}/64 dev eth0 nodad"], self.prefix)

    def drop_packets(self, source_hosts):
        """Silently drops the packets from exactly `source_hosts`."""
        rules = "".join(f"ip saddr {host.address} drop; " for host in source_hosts)
        script = (
            f"flush ruleset\ntable inet faults {{ chain input {{ type filter hook input priority 0; {rules}}}; }}\n"
        )
        run_tool(*self.prefix, "nft", "-f", "-", input_text=script)

    def limit_uplink(self, rate):
        run_tool(*self.prefix, *f"tc qdisc replace dev eth0 root tbf rate {rate} burst 256k latency 50ms".split())

    def limit_downlink(self, rate):
        run_tool(*f"tc qdisc replace dev {self.port_name} root tbf rate {rate} burst 128k latency 50ms".split())
