"""Audits on a machine that cannot reach the validators behind the last receipts."""

import json
import shutil
import signal
import time

import pytest

from harness.conditions import map_concurrently, require_setup, wait_until
from harness.processes import send_signal, start_process
from harness.records import build_bet


def assert_audit_covers(machine, record_count):
    """An audit may also be inconclusive."""
    result = machine.run_command("audit", "--json")
    assert result.returncode == 2 or json.loads(result.stdout)["record_count"] == record_count


@pytest.mark.needs("root", "nft")
def test_export_on_former_gateway_machine_lacks_receipts(start_cluster):
    cluster = start_cluster(4, validator_count=8, has_namespaces=True)
    cluster.save_values(range(3))
    former, successor = cluster.machines[:2]
    # The machine's validators must reach its gateway's height.
    time.sleep(7)
    cluster.set_partition([former])
    cluster.adopt_gateway(successor)
    cluster.wait_for_gateway()
    cluster.save_values(range(3, 10))
    assert_audit_covers(former, 10)


@pytest.mark.parametrize("seed", [2, 4], ids=["follower", "first_leader"])
def test_remote_export_trusts_wiped_validator(start_cluster, seed):
    """The second machine has validator 1, which has seen no block, and validator 3."""
    cluster = start_cluster(2, f'seed = {seed}\n[[faults]]\ntype = "partition"\nvalidators = [1]', validator_count=4)
    first, second = cluster.machines
    cluster.save_values(range(10))
    first.kill_processes()
    shutil.rmtree(second.directory / "validators/3")
    require_setup(wait_until((second.directory / "validators/3/chain.log").exists, 30), "validator 3 did not restart")
    assert_audit_covers(second, 10)


@pytest.mark.needs("root", "nft")
def test_recovering_leader_commit_report_passes_audit(stack, create_cluster):
    """Validator 3 is the first leader. It is replaced, and syncs from the outdated validator 0 during the audit."""
    cluster = create_cluster(4, True)
    cluster.init_network("validators = 4\nseed = 4\nepoch_length = 256")
    former, successor, other, replaced = cluster.machines
    cluster.start_machines([former, replaced, successor, other])
    cluster.wait_for_ready()
    cluster.save_values(range(3))
    time.sleep(7)
    pids = [cluster.get_state()["validators"][0]["pid"]]
    cluster.set_partition([former])
    cluster.adopt_gateway(successor)
    cluster.wait_for_gateway()
    cluster.save_values(range(3, 10))
    replaced.kill_processes()
    cluster.install_fresh_copy(replaced)
    send_signal(pids, signal.SIGSTOP)
    cluster.set_partition([former, replaced])
    cluster.start_machines([replaced])
    time.sleep(6)
    audit = stack.enter_context(start_process(*former.build_command("audit", "--json")))
    time.sleep(3.5)
    send_signal(pids, signal.SIGCONT)
    output = audit.communicate(timeout=90)[0]
    assert audit.returncode == 2, output


def test_concurrent_remote_audits_fail(start_cluster):
    """An audit whose connections are displaced fails, or has a note on each validator that it did not hear."""
    cluster = start_cluster(2, validator_count=8)
    cluster.save_values(range(50))
    for result in map_concurrently(lambda machine: machine.run_command("audit", "--json"), cluster.machines * 16):
        assert result.returncode == 0, result.stderr
        assert json.loads(result.stdout)["notes"] == []


def test_audit_follows_killed_remote_export(start_cluster):
    """The export exceeds its pipe, so it has the lease when it is killed."""
    cluster = start_cluster(2, validator_count=4)
    cluster.save_records([build_bet("x" * 10_000)] * 200)
    with start_process(*cluster.machines[0].build_command("export", "-")) as export:
        require_setup(export.stdout.read(1), "the export has no output")
        export.kill()
    cluster.machines[1].assert_command("audit")


def test_blocked_export_displaces_remote_audit(stack, start_cluster):
    cluster = start_cluster(2, validator_count=4)
    cluster.save_records([build_bet("x" * 10_000)] * 200)
    for _ in range(3):
        export = stack.enter_context(start_process(*cluster.machines[0].build_command("export", "-")))
        stack.callback(export.kill)
        require_setup(export.stdout.read(1), "the export has no output")
    for _ in range(12):
        result = cluster.machines[1].run_command("audit", "--json")
        assert result.returncode == 0, result.stderr
        assert json.loads(result.stdout)["notes"] == []
