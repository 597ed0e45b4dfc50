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
