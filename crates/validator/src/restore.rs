//! Derives a validator's state from its log in one pass.

use std::path::Path;
use std::sync::Arc;

use tokio::sync::oneshot;
use wildgate_api::ChainIndex;
use wildgate_consensus::ChainState;
use wildgate_node::spawn_background_thread;
use wildgate_storage::{LOG_FILE_NAME, Log, StorageError};
use wildgate_types::Committee;

/// About 20 ms of work. A shorter replay is not worth the stack and allocator arena of a thread.
const MAX_INLINE_LOG_BYTES: u64 = 8 << 20;

pub(crate) struct RestoredLog {
    pub log: Log,
    pub chain: ChainState,
    pub chain_index: ChainIndex,
}

/// Replays a long log at a low priority, so that validators that restart together do not delay the others.
pub(crate) async fn restore_log(directory: &Path, committee: &Arc<Committee>) -> anyhow::Result<RestoredLog> {
    if !directory.join(LOG_FILE_NAME).metadata().is_ok_and(|metadata| metadata.len() > MAX_INLINE_LOG_BYTES) {
        return Ok(replay_log(directory, committee)?);
    }
    let (directory, committee, (sender, result)) =
        (directory.to_owned(), committee.clone(), oneshot::channel());
    spawn_background_thread("replay", move || _ = sender.send(replay_log(&directory, &committee)))?;
    Ok(result.await??)
}

fn replay_log(directory: &Path, committee: &Arc<Committee>) -> Result<RestoredLog, StorageError> {
    let (mut chain, chain_index) = (ChainState::new(committee.clone()), ChainIndex::new(committee.clone()));
    let log = Log::open_and_visit(directory, committee.get_network_id(), |block| {
        chain.append_block(block);
        chain_index.append_block(block);
    })?;
    Ok(RestoredLog { log, chain, chain_index })
}
