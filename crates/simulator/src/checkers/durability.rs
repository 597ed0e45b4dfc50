//! Durable: a vote leaves only after its voting state, its block and its shards are fsynced.

use wildgate_types::{ValidatorIndex, VoteData};

use super::{CheckResult, require_condition};
use crate::disk::SimulatedDisk;

pub(super) fn check_vote(signer: ValidatorIndex, data: &VoteData, disk: &SimulatedDisk) -> CheckResult {
    // The block holds its parent's certificate, from which a restart restores the lock. See
    // `SignatureMonitor::check_restored_lock`.
    let is_state_synced = disk.find_synced_state().is_some_and(|state| state.last_voted >= data.rank);
    require_condition(is_state_synced && disk.is_block_synced(&data.block), || {
        format!("validator {signer} sent its vote of rank {} before the fsync", data.rank)
    })
}

/// An invalid certificate shows no holder of the `parent` block, so each voter on it must be one.
pub(super) fn check_forged_parent(
    signer: ValidatorIndex,
    parent: &VoteData,
    disk: &SimulatedDisk,
) -> CheckResult {
    require_condition(disk.is_block_synced(&parent.block), || {
        format!(
            "validator {signer} voted on an invalid certificate of rank {} without that block's shards",
            parent.rank
        )
    })
}
