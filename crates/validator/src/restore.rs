//! Derives a validator's state from its log in one pass.

use std::path::Path;
use std::sync::Arc;

use wildgate_checkpoint::{RestoredChain, compute_floors, open_log};
use wildgate_consensus::{ChainState, Checkpoint};
use wildgate_node::run_at_low_priority;
use wildgate_server::ChainIndex;
use wildgate_storage::{LOG_FILE_NAME, Log};
use wildgate_types::{Committee, Retention, ValidatorIndex};

use crate::shard_owner::OwnerCheck;

/// About 20 ms of work. A shorter replay is not worth the stack and allocator arena of a thread.
const MAX_INLINE_LOG_BYTES: u64 = 8 << 20;

pub(crate) struct RestoredLog {
    pub log: Log,
    pub chain: ChainState,
    pub chain_index: ChainIndex,
}

pub(crate) fn restore_log(
    directory: &Path,
    committee: &Arc<Committee>,
    owner: ValidatorIndex,
    retention: Retention,
) -> anyhow::Result<RestoredLog> {
    let is_long =
        directory.join(LOG_FILE_NAME).metadata().is_ok_and(|metadata| metadata.len() > MAX_INLINE_LOG_BYTES);
    let replay = || replay_log(directory, committee, owner, retention);
    if is_long { run_at_low_priority(replay)? } else { replay() }
}

fn replay_log(
    directory: &Path,
    committee: &Arc<Committee>,
    owner: ValidatorIndex,
    retention: Retention,
) -> anyhow::Result<RestoredLog> {
    let (mut restored, mut owner_check) = (RestoredChain::new(directory, committee), OwnerCheck::default());
    let log = open_log(directory, &mut restored, |block| owner_check.visit_block(block))?;
    log.apply_floors(compute_floors(retention))?;
    let Checkpoint { chain, totals } = restored.state;
    let chain_index =
        ChainIndex::from_state(committee.clone(), totals, chain.get_ledger().clone(), Some(restored.store));
    chain_index.set_retained(wildgate_server::RetainedLog::from_retention(retention));
    owner_check.verify_owner(directory, &log, committee, owner)?;
    Ok(RestoredLog { log, chain, chain_index })
}
