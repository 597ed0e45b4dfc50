//! Derives a node's state from its checkpoint and its active file, in one pass.

use std::path::Path;
use std::sync::Arc;

use wildgate_consensus::Checkpoint;
use wildgate_node::progress::report_progress;
use wildgate_storage::{LOG_FILE_NAME, Log, PageFile, ReplayEvent, StorageError};
use wildgate_types::{Block, Committee, PageStore, View};

pub struct RestoredChain {
    /// After all committed blocks.
    pub state: Checkpoint,
    /// Has the old pages of `state`.
    pub store: Arc<dyn PageStore>,
    /// That of the last replayed block.
    pub view: View,
}

impl RestoredChain {
    /// The state at genesis.
    pub fn new(directory: &Path, committee: &Arc<Committee>) -> Self {
        let store: Arc<dyn PageStore> = Arc::new(PageFile::new(directory));
        Self { state: Checkpoint::new(committee.clone(), Some(store.clone())), store, view: View::default() }
    }

    pub(crate) fn load_checkpoint(&mut self, directory: &Path, bytes: &[u8]) -> Result<(), StorageError> {
        let committee = self.state.chain.get_committee().clone();
        self.state =
            Checkpoint::decode_state(committee, Some(self.store.clone()), bytes).map_err(|cause| {
                StorageError::Io {
                    operation: "decode the checkpoint in",
                    path: directory.join(LOG_FILE_NAME),
                    cause,
                }
            })?;
        Ok(())
    }
}

/// Opens the log in `directory`, and advances `chain` from genesis to its end. `visit_block` gets the replayed blocks.
pub fn open_log(
    directory: &Path,
    chain: &mut RestoredChain,
    mut visit_block: impl FnMut(&Block),
) -> Result<Log, StorageError> {
    let (network_id, mut result) = (chain.state.chain.get_committee().get_network_id(), Ok(()));
    let log = Log::open_and_visit(directory, network_id, |event| match event {
        ReplayEvent::Checkpoint(bytes) => result = chain.load_checkpoint(directory, bytes),
        ReplayEvent::Committed(block) if result.is_ok() => {
            chain.state.append_block(block);
            chain.view = block.rank.view;
            visit_block(block);
            report_progress();
        }
        _ => {}
    })?;
    result.map(|()| log)
}
