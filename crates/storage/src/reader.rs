//! Read access to a log, concurrent with its writer.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use wildgate_types::{Block, BlockData, CommitProof, Digest, Height, History, VotingState};

use crate::error::IoContext as _;
use crate::frame::{BodyCodec, DataBody, FileHeader, FrameFile};
use crate::height_table::HeightTable;
use crate::index::{Index, MISSING_DATA, NO_BATCHES};
use crate::replay::{Replay, ReplayEvent};
use crate::{Damage, LOG_FILE_NAME, StorageError};

pub(crate) struct SharedLog {
    pub frames: FrameFile,
    pub index: Mutex<Index>,
    damage: Damage,
}

/// A cheap handle. One from [`crate::Log::get_reader`] sees each append at once, fsynced or not.
#[derive(Clone)]
pub struct LogReader(pub(crate) Arc<SharedLog>);

impl LogReader {
    /// A snapshot of the log in `directory`, which a node may be writing. Takes no lock and changes nothing,
    /// so its index is in memory.
    pub fn open(directory: &Path, network_id: Digest) -> Result<Self, StorageError> {
        let path = directory.join(LOG_FILE_NAME);
        let file = File::open(&path).name_operation("open", &path)?;
        Ok(Self::replay_file(file, &path, network_id, HeightTable::default(), |_| {})?.0)
    }

    /// Also returns the state that a writer continues from: the codec and the end offset.
    pub(crate) fn replay_file(
        file: File,
        path: &Path,
        expected: Digest,
        heights: HeightTable,
        mut visit_block: impl FnMut(&Block),
    ) -> Result<(Self, BodyCodec, u64), StorageError> {
        let FileHeader { network_id, salt } = FileHeader::read_header(&file, path)?;
        if network_id != expected {
            return Err(StorageError::Network { path: path.to_owned(), actual: network_id, expected });
        }
        let frames = FrameFile::new(file, salt);
        let visit_event = |event: ReplayEvent<'_>| {
            if let ReplayEvent::Committed(block) = event {
                visit_block(block);
            }
        };
        let Replay { index, codec, damage, end_offset } =
            Replay::read_log(&frames, Index::new(network_id, heights), visit_event)
                .name_operation("read", path)?;
        Ok((Self(Arc::new(SharedLog { frames, index: Mutex::new(index), damage })), codec, end_offset))
    }

    pub fn get_damage(&self) -> Damage {
        self.0.damage
    }

    pub fn get_committed_height(&self) -> Height {
        self.0.index.lock().get_committed_height()
    }

    /// The latest voting state; `None` if none was appended, or if it was lost to corruption.
    pub fn get_voting_state(&self) -> Option<VotingState> {
        self.0.index.lock().voting_state.clone()
    }

    /// The blocks that descend from the committed block, parents first.
    pub fn list_uncommitted_blocks(&self) -> Vec<Block> {
        self.0.index.lock().list_uncommitted_blocks()
    }

    /// The data of the committed block at `height`; `None` if it has no batches or its data is missing.
    /// Data that turns out to be damaged becomes missing.
    pub fn read_data(&self, height: Height) -> Option<BlockData> {
        let location = self.0.index.lock().read_entry(height)?.data;
        if [NO_BATCHES, MISSING_DATA].contains(&location) {
            return None;
        }
        let body: Option<DataBody> = self.0.frames.read_body(location);
        if body.is_none() {
            tracing::warn!(%height, offset = { location.offset }, "a data frame of the log is damaged");
            let mut index = self.0.index.lock();
            if index.read_entry(height)?.data == location {
                index.set_data(height, MISSING_DATA);
            }
        }
        body.map(|(_, _, data)| data)
    }

    /// The data of a block that this log holds but has not seen committed. A network can stop after
    /// a commit that only the leader and the gateway have learned of.
    pub fn read_uncommitted_data(&self, height: Height, hash: Digest) -> Option<BlockData> {
        let location = self.0.index.lock().get_uncommitted_entry(height, hash)?.data;
        let has_data = ![NO_BATCHES, MISSING_DATA].contains(&location);
        has_data.then(|| self.0.frames.read_body(location))?.map(|(_, _, data): DataBody| data)
    }

    /// The number of committed blocks that have batches but no data.
    pub fn count_missing_heights(&self) -> usize {
        self.0.index.lock().missing_count
    }

    /// The lowest `limit` of those heights from `first_height` on.
    pub fn list_missing_heights(&self, first_height: Height, limit: usize) -> Vec<Height> {
        self.0.index.lock().list_missing_heights(first_height, limit)
    }
}

impl History for LogReader {
    fn get_latest_proof(&self) -> Option<CommitProof> {
        self.0.index.lock().latest_proof.clone()
    }

    fn read_block(&self, height: Height) -> Option<Block> {
        let location = self.0.index.lock().read_entry(height)?.block;
        let block = self.0.frames.read_body(location);
        if block.is_none() {
            tracing::error!(%height, offset = { location.offset }, "a block frame of the log is damaged");
        }
        block
    }
}
