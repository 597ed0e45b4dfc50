"""The Kubernetes manifest fits the API's schemas, and its commands run a network. No Kubernetes cluster takes part."""

import os

import kubernetes_validate
import pytest
import yaml

from harness.fleet import Fleet
from harness.processes import BINARY, REPOSITORY, run_tool

SERVICE, MACHINE_JOB, RUN_JOB = yaml.safe_load_all((REPOSITORY / "examples/kubernetes/wildgate.yaml").read_text())
KUBERNETES_VERSION = "1.34"


@pytest.mark.parametrize("resource", [SERVICE, MACHINE_JOB, RUN_JOB], ids=lambda resource: resource["metadata"]["name"])
def test_resource_fits_its_schema(resource):
    kubernetes_validate.validate(resource, KUBERNETES_VERSION, strict=True)
    with pytest.raises(kubernetes_validate.ValidationError):
        kubernetes_validate.validate(
            resource | {"spec": resource["spec"] | {"typo": 1}}, KUBERNETES_VERSION, strict=True
        )


@pytest.mark.needs("root")
def test_commands_run_a_network_under_the_pods_names(stack, tmp_path):
    """Each pod is a network namespace, and /etc/hosts has the names that the service would give them."""
    machine_count = MACHINE_JOB["spec"]["completions"]
    machine_pod, run_pod = (job["spec"]["template"]["spec"] for job in (MACHINE_JOB, RUN_JOB))
    assert machine_pod["subdomain"] == run_pod["subdomain"] == SERVICE["metadata"]["name"]
    names = [f"{MACHINE_JOB['metadata']['name']}-{index}" for index in range(machine_count)] + [run_pod["hostname"]]
    fleet = Fleet.create_with_namespaces(stack, tmp_path, len(names))
    lines = [f"{host.address} {name}.{run_pod['subdomain']}\n" for host, name in zip(fleet.hosts, names, strict=True)]
    (tmp_path / "hosts").write_text("".join(lines))
    run_tool("mount", "--bind", tmp_path / "hosts", "/etc/hosts")

    machines = []
    for index, host in enumerate(fleet.hosts[:-1]):
        arguments = [
            argument.replace("$(MACHINE_INDEX)", str(index)).replace("/data/", f"{fleet.get_machine_directory(index)}/")
            for argument in machine_pod["containers"][0]["args"]
        ]
        machines.append(fleet.start_command(*host.prefix, BINARY, *arguments))
    program, subcommand, *arguments = run_pod["containers"][0]["command"]
    (tmp_path / "wildgate").symlink_to(BINARY)
    environment = {"PATH": f"{tmp_path}:{os.environ['PATH']}"}
    command = [*fleet.hosts[-1].prefix, program, subcommand, "--validators=10", *arguments]
    run = fleet.start_command(*command, environment=environment)
    assert run.wait_for_exit(120) == 0, run.read_errors()
    assert [machine.wait_for_exit() for machine in machines] == [0] * machine_count
