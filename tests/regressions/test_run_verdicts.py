"""A run passes only if it has made every check that was requested."""

import shutil
import subprocess
import time

import pytest

from harness.conditions import require_setup, wait_until
from harness.fleet import Fleet
from harness.processes import BINARY, start_process


@pytest.fixture
def start_fleet_run(stack, tmp_path):
    def start_fleet_run(machine_count, scenario, *options):
        """Returns the fleet, its `join` commands, the `run` command and its network."""
        fleet, scenario_path = Fleet(stack, tmp_path), tmp_path / "scenario.toml"
        scenario_path.write_text(scenario)
        joins = fleet.join_machines(machine_count)
        run = fleet.start_launch("run", machine_count, "--scenario", scenario_path, *options)
        return fleet, joins, run, run.read_network()

    return start_fleet_run


@pytest.mark.parametrize("blocked_path", ["report", "report/report.json/file", "report/trace.jsonl/file"])
def test_run_fails_if_its_report_cannot_be_written(tmp_path, start_run, blocked_path):
    run = start_run(options=["--report-dir", "report"])
    run.save_records()
    (tmp_path / "report").rmdir()
    (tmp_path / blocked_path).parent.mkdir(parents=True, exist_ok=True)
    (tmp_path / blocked_path).touch()
    assert (run.finish_run()["verdict"], run.process.returncode) == ("failed", 1)


def test_loss_of_the_gateways_machine_fails_a_run_that_checks_findings(start_fleet_run):
    _, joins, run, network = start_fleet_run(4, "validators = 4", "--fail-on-findings")
    network.retry_write().require_body()
    joins[0].kill_processes()
    assert (run.finish_run()["verdict"], run.process.returncode) == ("inconclusive", 3)


@pytest.mark.parametrize("machine_count", [2, 4], ids=["no_majority", "takeover"])
def test_loss_of_the_controller_passes_no_run_with_a_finding(start_fleet_run, machine_count):
    _, joins, run, network = start_fleet_run(machine_count, "validators = 8", "--fail-on-findings")
    network.retry_write().require_body()
    network.get_json("/v1/records", role="validators", index=0)
    require_setup(wait_until(lambda: "unverified_read" in network.list_verdicts(), 30), "no finding is proven")
    joins[network.get_controller_index()].kill_processes()
    assert run.finish_run()["verdict"] != "passed"
    assert run.process.returncode != 0


def test_bench_audits_after_a_reinstallation(tmp_path):
    binary = shutil.copy(BINARY, tmp_path / "wildgate")
    new_binary = shutil.copy(BINARY, tmp_path / "new")
    command = [binary, "bench", "--validators=4", "--rate=10", "--duration=3s"]
    with start_process(*command, stderr=subprocess.STDOUT, cwd=tmp_path) as process:
        require_setup(any("offering" in line for line in process.stdout), "the load has not started")
        new_binary.replace(binary)
        output = process.stdout.read()
        assert process.wait() == 0, output


def test_reboot_of_the_controller_keeps_an_untested_fault(start_fleet_run):
    scenario = 'validators = 8\n[[faults]]\ntype = "drop_request"\nkey = "absent"\nduration = "1s"'
    fleet, joins, run, network = start_fleet_run(4, scenario, "--fail-on-inconclusive")
    require_setup(wait_until(lambda: not network.get_state()["faults"], 30), "the fault has not ended")
    # A machine that starts within 1 s of a fault's end still gets that fault.
    time.sleep(2)
    index = network.get_controller_index()
    joins[index].kill_processes()
    fleet.join_machine(index).wait_for_message("this machine has started")
    network.require_command("status", "--wait", "60s")
    network.retry_write().require_body()
    assert run.finish_run()["verdict"] != "passed"


def test_reboot_of_a_gateways_machine_proves_no_late_bet(start_fleet_run):
    fleet, joins, run, network = start_fleet_run(4, "validators = 4\ngateways = 2")
    network.inject_fault("beacon_stall")
    joins[0].kill_processes()
    require_setup(network.write_records(key="bet", index=0).status == 0, "gateway 0 has answered")
    network.save_draw("spin", index=1)
    time.sleep(0.5)
    network.save_records(key="bet", index=1)
    require_setup("bet_after_draw" not in network.list_verdicts(), "the bet is proven late during the outage")
    fleet.join_machine(0)
    network.wait_for_gateway()
    assert not run.finish_run()["finding_counts"], "a timely bet is proven late"
