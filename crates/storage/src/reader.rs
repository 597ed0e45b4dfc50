//! Read access to a log, concurrent with its writer.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt as _;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use wildgate_types::{
    Block, BlockData, CommitProof, Digest, Height, History, QuorumCertificate, ValidatorIndex, VotingState,
};

use crate::error::IoContext as _;
use crate::frame::{BodyCodec, DataBody, FileHeader, FrameFile, Location};
use crate::height_table::{HeightEntry, HeightTable};
use crate::index::{Index, MISSING_DATA, NO_BATCHES};
use crate::replay::{Replay, ReplayEvent};
use crate::{Damage, LOG_FILE_NAME, StorageError};

pub(crate) struct SharedLog {
    pub frames: FrameFile,
    pub index: Mutex<Index>,
    damage: Damage,
    /// The first block frame that a read has found damaged.
    damaged_block_offset: OnceLock<u64>,
}

/// The state that a writer continues from.
pub(crate) struct LogEnd {
    pub codec: BodyCodec,
    pub end_offset: u64,
    pub volatile_frames: Vec<Location>,
}

/// A cheap handle. One from [`crate::Log::get_reader`] sees each append at once, fsynced or not.
#[derive(Clone)]
pub struct LogReader(pub(crate) Arc<SharedLog>);

impl LogReader {
    /// A snapshot of the log in `directory`, which a node may be writing. Takes no lock and changes nothing,
    /// so its index is in memory.
    pub fn open(directory: &Path, network_id: Digest) -> Result<Self, StorageError> {
        Self::open_with_table(directory, network_id, HeightTable::default())
    }

    /// Like [`Self::open`], with the index in an unnamed file in `directory`, so that memory does not grow with the log.
    pub fn open_with_index_file(directory: &Path, network_id: Digest) -> Result<Self, StorageError> {
        Self::open_with_table(directory, network_id, HeightTable::with_directory(directory.to_owned()))
    }

    fn open_with_table(
        directory: &Path,
        network_id: Digest,
        heights: HeightTable,
    ) -> Result<Self, StorageError> {
        let path = directory.join(LOG_FILE_NAME);
        let file = File::open(&path).name_operation("open", &path)?;
        Ok(Self::replay_file(file, &path, network_id, heights, |_| {})?.0)
    }

    pub(crate) fn replay_file(
        file: File,
        path: &Path,
        expected: Digest,
        heights: HeightTable,
        mut visit_block: impl FnMut(&Block),
    ) -> Result<(Self, LogEnd), StorageError> {
        let FileHeader { network_id, salt } = FileHeader::read_header(&file, path)?;
        if network_id != expected {
            return Err(StorageError::Network { path: path.to_owned(), actual: network_id, expected });
        }
        let frames = FrameFile::new(file, path, salt);
        let visit_event = |event: ReplayEvent<'_>| {
            if let ReplayEvent::Committed(block) = event {
                visit_block(block);
            }
        };
        let Replay { index, codec, damage, end_offset, volatile_frames } =
            Replay::read_log(&frames, Index::new(network_id, heights), visit_event)?;
        let log =
            SharedLog { frames, index: Mutex::new(index), damage, damaged_block_offset: OnceLock::new() };
        Ok((Self(Arc::new(log)), LogEnd { codec, end_offset, volatile_frames }))
    }

    /// Damage since the log was opened, which only opening it again repairs. An IO error is none.
    pub fn find_new_damage(&self) -> Option<StorageError> {
        let FrameFile { file, path, salt, .. } = &self.0.frames;
        let is_unlinked = match path.metadata() {
            Ok(named) => file.metadata().is_ok_and(|opened| opened.ino() != named.ino()),
            Err(error) => error.kind() == io::ErrorKind::NotFound,
        };
        let is_overwritten = match FileHeader::read_header(file, path) {
            Ok(header) => header.salt != *salt,
            Err(error) => !matches!(error, StorageError::Io { .. }),
        };
        let final_offset = self.0.frames.tail.read().get_final_offset();
        let probes = self.0.index.lock().overwrite_check.select_probes(final_offset);
        let is_rolled_back = probes.into_iter().flatten().any(|offset| self.0.frames.has_lost_frame(offset));
        if is_unlinked || is_overwritten || is_rolled_back {
            Some(StorageError::Replaced { path: path.clone() })
        } else if let Some(&offset) = self.0.damaged_block_offset.get() {
            Some(StorageError::DamagedFrame { path: path.clone(), offset })
        } else {
            self.0
                .index
                .lock()
                .heights
                .is_damaged
                .then(|| StorageError::DamagedHeightTable { path: path.clone() })
        }
    }

    /// A random number that only this log and its copies have.
    pub fn get_salt(&self) -> u32 {
        self.0.frames.salt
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

    /// Whether `certificate` has a vote of `owner` that is later than this log's voting state.
    pub fn lacks_vote(&self, owner: ValidatorIndex, certificate: &QuorumCertificate) -> bool {
        let last_voted = self.0.index.lock().voting_state.as_ref().map(|state| state.last_voted);
        last_voted < Some(certificate.vote.rank) && certificate.aggregate.signers.contains(owner)
    }

    /// The blocks that descend from the committed block, parents first.
    pub fn list_uncommitted_blocks(&self) -> Vec<Block> {
        self.0.index.lock().list_uncommitted_blocks()
    }

    /// `None` if `height` is not committed, or if its entry cannot be read now.
    fn read_entry(&self, height: Height) -> Option<HeightEntry> {
        let result = self.0.index.lock().read_entry(height);
        result.inspect_err(|error| tracing::warn!(%height, "cannot read the height table: {error}")).ok()?
    }

    /// The data of the committed block at `height`; `None` if it has no batches, or if its data is missing or
    /// cannot be read now. Data that fails its checksum becomes missing.
    pub fn read_data(&self, height: Height) -> Option<BlockData> {
        self.read_valid_data(height, Some)
    }

    /// Whether the index has data for `height`. Only a read detects damage.
    pub fn has_data(&self, height: Height) -> bool {
        self.read_entry(height).is_some_and(|entry| entry.data != MISSING_DATA)
    }

    /// Like [`Self::has_data`], for a block that may be uncommitted.
    pub fn has_block_data(&self, height: Height, hash: Digest) -> bool {
        let entry = self.0.index.lock().get_uncommitted_entry(height, hash);
        entry.map_or_else(|| self.has_data(height), |entry| entry.data != MISSING_DATA)
    }

    /// Like [`Self::read_data`]. Data for which `validate_data` returns `None` becomes missing too, until the next start.
    pub fn read_valid_data<T>(
        &self,
        height: Height,
        validate_data: impl FnOnce(BlockData) -> Option<T>,
    ) -> Option<T> {
        let location = self.read_entry(height)?.data;
        if [NO_BATCHES, MISSING_DATA].contains(&location) {
            return None;
        }
        let body = self.0.frames.read_body::<DataBody>(location);
        let data = match body.inspect_err(|error| tracing::warn!(%height, "{error}")) {
            Ok((_, _, data)) => validate_data(data),
            Err(StorageError::DamagedFrame { .. }) => None,
            Err(_) => return None,
        };
        if data.is_none() {
            let mut index = self.0.index.lock();
            // After an error, the next read of this height tries again.
            if index.read_entry(height).ok()??.data == location {
                index.set_data(height, MISSING_DATA).ok()?;
            }
        }
        data
    }

    /// The data of a block that may be uncommitted. `None` if it is missing or damaged, which a failed read does not show.
    pub fn read_block_data(&self, height: Height, hash: Digest) -> Result<Option<BlockData>, StorageError> {
        let mut index = self.0.index.lock();
        let entry =
            index.read_entry(height).name_operation("read the height table of", &self.0.frames.path)?;
        let location = entry.or_else(|| index.get_uncommitted_entry(height, hash)).map(|entry| entry.data);
        drop(index);
        let Some(location) = location.filter(|location| ![NO_BATCHES, MISSING_DATA].contains(location))
        else {
            return Ok(None);
        };
        match self.0.frames.read_body::<DataBody>(location) {
            Err(StorageError::DamagedFrame { .. }) => Ok(None),
            result => result.map(|(_, _, data)| Some(data)),
        }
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
        let result = self.0.frames.read_body(self.read_entry(height)?.block);
        if let Err(StorageError::DamagedFrame { offset, .. }) = result {
            self.0.damaged_block_offset.get_or_init(|| offset);
        }
        result.inspect_err(|error| tracing::error!(%height, "{error}")).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_io_error_is_not_damage() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let location = Location { offset: 100, body_size: 10 };
        let mut heights = HeightTable::default();
        heights.push_entry(HeightEntry { block_hash: [0; 32], block: location, data: location });
        // The file is write-only, so every read fails.
        let reader = LogReader(Arc::new(SharedLog {
            frames: FrameFile::new(File::create(&file).unwrap(), file.path(), 0),
            index: Mutex::new(Index::new(Digest::default(), heights)),
            damage: Damage::default(),
            damaged_block_offset: OnceLock::new(),
        }));
        assert_eq!((reader.read_data(Height(1)), reader.read_block(Height(1))), (None, None));
        assert_eq!(reader.count_missing_heights(), 0);
        assert!(reader.has_block_data(Height(1), Digest::default()));
        assert!(reader.find_new_damage().is_none());
    }
}
