//! Derives a validator's state from its log in one pass.

use std::path::Path;
use std::sync::Arc;

use wildgate_consensus::ChainState;
use wildgate_node::progress::report_progress;
use wildgate_node::run_at_low_priority;
use wildgate_server::ChainIndex;
use wildgate_storage::{LOG_FILE_NAME, Log, PageFile};
use wildgate_types::{Committee, PageStore, ValidatorIndex};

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
) -> anyhow::Result<RestoredLog> {
    let is_long =
        directory.join(LOG_FILE_NAME).metadata().is_ok_and(|metadata| metadata.len() > MAX_INLINE_LOG_BYTES);
    let replay = || replay_log(directory, committee, owner);
    if is_long { run_at_low_priority(replay)? } else { replay() }
}

fn replay_log(
    directory: &Path,
    committee: &Arc<Committee>,
    owner: ValidatorIndex,
) -> anyhow::Result<RestoredLog> {
    let store: Arc<dyn PageStore> = Arc::new(PageFile::new(directory));
    let mut chain = ChainState::with_store(committee.clone(), Some(store.clone()));
    let chain_index = ChainIndex::with_store(committee.clone(), Some(store));
    let mut owner_check = OwnerCheck::default();
    let log = Log::open_and_visit(directory, committee.get_network_id(), |block| {
        chain.append_block(block);
        chain_index.append_block(block);
        owner_check.visit_block(block);
        report_progress();
    })?;
    owner_check.verify_owner(directory, &log, committee, owner)?;
    Ok(RestoredLog { log, chain, chain_index })
}
