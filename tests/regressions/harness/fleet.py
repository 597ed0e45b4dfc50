"""Machines that run `wildgate join`, and the command with `--machines` that they join."""

import json
import os
import signal
import subprocess

from harness.conditions import require_setup, wait_until
from harness.namespaces import BRIDGE_ADDRESSES, Host, create_bridge
from harness.network import Network
from harness.processes import BINARY, is_running, list_process_tree, send_signal, start_process

TOKEN_VARIABLE = "WILDGATE_JOIN_TOKEN"
# Waits for its exit code on standard input.
APP_COMMAND = ["sh", "-c", 'echo "$WILDGATE_DATA_DIR"; read exit_code; exit "$exit_code"']


def format_loopback_host(index):
    """Without root, concurrent test processes share the loopback device."""
    return f"127.{os.getpid() >> 8 & 255}.{os.getpid() & 255}.{index + 1}"


def wait_for_exits(pids, timeout_s=30):
    return wait_until(lambda: not any(map(is_running, pids)), timeout_s)


def get_unpassed_verdicts(report):
    return {check["name"]: check["verdict"] for check in report["checks"] if check["verdict"] != "passed"}


class Command:
    """A `wildgate` process whose standard error goes to a file."""

    def __init__(self, stack, error_path, command, environment):
        self.error_path = error_path
        with error_path.open("w") as error_file:
            self.process = stack.enter_context(start_process(*command, stderr=error_file, env=os.environ | environment))

    def read_errors(self):
        return self.error_path.read_text()

    def wait_for_message(self, text):
        require_setup(wait_until(lambda: text in self.read_errors(), 60), f"no {text!r} in {self.read_errors()!r}")

    def wait_for_exit(self, timeout_s=60):
        return self.process.wait(timeout_s)

    def list_pids(self):
        return list_process_tree(self.process.pid)

    def kill_processes(self):
        pids = self.list_pids()
        # No process may react to the end of another.
        send_signal(pids, signal.SIGSTOP)
        # Children first: the kernel sends SIGHUP and SIGCONT to a stopped process group that loses its parent.
        send_signal(pids[::-1], signal.SIGKILL)
        self.process.wait()
        require_setup(wait_for_exits(pids), f"one of {pids} survived SIGKILL")

    def read_network(self):
        """Returns the network of `up --json`, or of `run` with `APP_COMMAND`, once it is ready."""
        line = require_setup(self.process.stdout.readline().strip(), self.read_errors())
        network = Network(self.error_path.parent / (json.loads(line)["data_dir"] if line[0] == "{" else line))
        network.read_descriptor()
        return network

    def finish_run(self):
        """Ends `APP_COMMAND`, and returns the report of `run --json`."""
        try:
            return json.loads(self.process.communicate("0\n", timeout=120)[0])
        except (subprocess.TimeoutExpired, json.JSONDecodeError) as error:
            raise AssertionError(self.read_errors()) from error


class Fleet:
    def __init__(self, stack, directory, index=0, hosts=None):
        """`hosts` are network namespaces; without them, the machines are loopback addresses."""
        self.stack, self.directory, self.hosts, self.command_count = stack, directory / f"fleet{index}", hosts, 0
        self.directory.mkdir()
        self.rendezvous = f"{BRIDGE_ADDRESSES[0] if hosts else format_loopback_host(250)}:{7300 + index}"
        self.environment = {TOKEN_VARIABLE: "0123456789abcdef"}

    @classmethod
    def create_with_namespaces(cls, stack, directory, machine_count):
        create_bridge()
        return cls(stack, directory, hosts=[Host(stack, index) for index in range(machine_count)])

    def get_machine_directory(self, index):
        return self.directory / f"machine{index}"

    def start_command(self, *command, environment=None):
        self.command_count += 1
        error_path = self.directory / f"command{self.command_count}.stderr"
        return Command(self.stack, error_path, command, self.environment | (environment or {}))

    def join_machine(self, index, *options, directory_index=None, environment=None):
        """In a namespace, the machine finds its own address."""
        prefix = self.hosts[index].prefix if self.hosts else ()
        options += () if self.hosts else ("--host", format_loopback_host(index))
        directory = self.get_machine_directory(index if directory_index is None else directory_index)
        arguments = ["join", "--rendezvous", self.rendezvous, "--data-dir", directory, *options]
        return self.start_command(*prefix, BINARY, *arguments, environment=environment)

    def join_machines(self, machine_count, *options):
        return [self.join_machine(index, *options) for index in range(machine_count)]

    def start_launch(self, subcommand, machine_count, *options):
        """`run` gets `APP_COMMAND`."""
        arguments = [subcommand, "--machines", machine_count, "--rendezvous", self.rendezvous, "--json", *options]
        return self.start_command(BINARY, *arguments, *(["--", *APP_COMMAND] if subcommand == "run" else []))
