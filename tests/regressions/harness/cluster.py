"""A network of several machines from `wildgate init`."""

import contextlib
import json
import os
import shutil
import signal
import subprocess

from harness.conditions import require_setup, wait_until
from harness.namespaces import Host, create_bridge
from harness.network import Network
from harness.processes import is_running, list_process_tree, send_signal


class Machine(Network):
    def __init__(self, directory, name, host):
        """`host` is the machine's network namespace, or None if `name` is a loopback address."""
        super().__init__(directory, prefix=host.prefix if host else ())
        self.name, self.host, self.launcher = name, host, None

    def boot_machine(self):
        """Returns None once the machine has started, or else the error output of `up --host`."""
        command = self.build_command("up", "--exit-on-stdin-close", "--json", "--host", self.name)
        pipe = subprocess.PIPE
        self.launcher = subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe, text=True)
        if self.launcher.stdout.readline():
            return None
        launcher, self.launcher = self.launcher, None
        return launcher.communicate()[1] or "no output"

    def wait_for_majority(self):
        has_majority = wait_until(lambda: self.call_control("/v1/descriptor?majority=true").status == 200, 60)
        require_setup(has_majority, f"machine {self.name} reaches no majority")

    def signal_processes(self, signal_number):
        pids = list_process_tree(self.launcher.pid)
        send_signal(pids, signal_number)
        return pids

    def kill_processes(self):
        if self.launcher:
            pids = self.signal_processes(signal.SIGKILL)
            self.launcher.communicate()
            self.launcher = None
            require_setup(wait_until(lambda: not any(map(is_running, pids)), 30), f"one of {pids} survived SIGKILL")


class Cluster(Network):
    """Its commands run in the directory of `init`, and its control requests go to the first machine."""

    def __init__(self, stack, directory, machine_count, has_namespaces):
        super().__init__(directory / "net")
        self.machines = []
        if has_namespaces:
            create_bridge()
        for index in range(machine_count):
            host = Host(stack, index) if has_namespaces else None
            # Without root, concurrent test processes share the loopback device.
            name = host.address if host else f"127.{os.getpid() >> 8 & 255}.{os.getpid() & 255}.{index + 1}"
            self.machines.append(Machine(directory / f"machine{index}", name, host))
            stack.callback(self.machines[-1].kill_processes)

    def init_network(self, scenario, *options, validator_machines=None):
        names = ",".join(machine.name for machine in validator_machines or self.machines)
        base_port = 10_000 + os.getpid() % 80 * 250
        self.require_command(
            "init", "--hosts", names, "--base-port", base_port, *self.write_scenario(scenario), *options
        )
        self.read_descriptor()
        for machine, entry in zip(self.machines, self.descriptor["machines"], strict=True):
            machine.descriptor = self.descriptor | {"control_url": entry["control_url"]}
            self.install_fresh_copy(machine)

    def install_fresh_copy(self, machine):
        shutil.rmtree(machine.directory, ignore_errors=True)
        shutil.copytree(self.directory / machine.name, machine.directory)

    def start_machines(self, machines):
        for machine in machines:
            error = machine.boot_machine()
            require_setup(error is None, f"machine {machine.name} did not start: {error}")

    def wait_for_ready(self):
        self.machines[0].require_command("status", "--wait", "80s")

    def find_controller(self):
        return self.machines[int(self.call_control("/v1/machine/controller").require_body())]

    @contextlib.contextmanager
    def pause_supervisors(self):
        """The nodes continue."""
        paths = [machine.directory / "network.json" for machine in self.machines]
        pids = [json.loads(path.read_text())["supervisor_pid"] for path in paths]
        send_signal(pids, signal.SIGSTOP)
        try:
            yield
        finally:
            send_signal(pids, signal.SIGCONT)

    def set_partition(self, isolated_machines):
        """Drops all packets between `isolated_machines` and the rest. An empty list ends the partition."""
        for machine in self.machines:
            is_isolated = machine in isolated_machines
            machine.host.drop_packets(peer.host for peer in self.machines if (peer in isolated_machines) != is_isolated)

    def end_partition(self):
        """Returns once every machine has applied the controller's plan."""
        self.set_partition([])
        for machine in self.machines:
            machine.wait_for_majority()
        self.wait_for_ready()

    def adopt_gateway(self, machine):
        """Moves gateway 0 to `machine`, and directs later requests to it."""
        key_path = self.directory / self.machines[0].name / "keys/gateway-0.json"
        adoption = json.loads(machine.require_command("adopt-gateway", key_path, "--json"))
        self.descriptor["gateways"][0]["url"] = adoption["url"]
