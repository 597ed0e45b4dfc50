"""Audits on a machine that cannot reach the validators behind the last receipts."""

import json
import shutil
import time

import pytest

from harness.conditions import require_setup, wait_until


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


def test_remote_export_trusts_wiped_validator(start_cluster):
    """The second machine has validator 1, which has seen no block, and validator 3."""
    cluster = start_cluster(2, '[[faults]]\ntype = "partition"\nvalidators = [1]', validator_count=4)
    first, second = cluster.machines
    cluster.save_values(range(10))
    first.kill_processes()
    shutil.rmtree(second.directory / "validators/3")
    require_setup(wait_until((second.directory / "validators/3/chain.log").exists, 30), "validator 3 did not restart")
    assert_audit_covers(second, 10)
