//! Read access to a log, concurrent with its writer.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use wildgate_types::{
    Block, BlockData, CommitProof, Digest, Height, History, QuorumCertificate, ValidatorIndex, VotingState,
};

use crate::active_file::ActiveFile;
use crate::durability::fsync_file;
use crate::error::IoContext as _;
use crate::height_table::HeightTable;
use crate::index::MISSING_DATA;
use crate::sealed::SealedSegments;
use crate::{Damage, LOG_FILE_NAME, StorageError};

pub(crate) struct LogState {
    pub network_id: Digest,
    /// A rotation extends `sealed` first, so every height up to the base of any `file` is there.
    pub file: RwLock<Arc<ActiveFile>>,
    pub sealed: SealedSegments,
    /// Held while the name of the log does not refer to `file`.
    pub rename_lock: Mutex<()>,
    damage: Damage,
}

/// A cheap handle. One from [`crate::Log::get_reader`] sees each append at once, fsynced or not.
#[derive(Clone)]
pub struct LogReader(pub(crate) Arc<LogState>);

impl LogReader {
    pub(crate) fn new(directory: &Path, network_id: Digest, file: Arc<ActiveFile>, damage: Damage) -> Self {
        let sealed =
            SealedSegments::new(directory, file.base.as_ref().map_or(&[], |stored| &stored.base.segments));
        Self(Arc::new(LogState {
            network_id,
            file: RwLock::new(file),
            sealed,
            rename_lock: Mutex::new(()),
            damage,
        }))
    }

    /// A snapshot of the log in `directory`, which a node may be writing. Takes no lock and changes nothing,
    /// so its index is in memory. Its sealed heights become unreadable if the node's files are deleted.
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
        let (file, end) = ActiveFile::replay_file(file, &path, network_id, heights, |_| {})?;
        Ok(Self::new(directory, network_id, Arc::new(file), end.damage))
    }

    pub(crate) fn get_file(&self) -> Arc<ActiveFile> {
        self.0.file.read().clone()
    }

    /// Damage to the active file since the log was opened, which only opening it again repairs. An IO error is none.
    pub fn find_new_damage(&self) -> Option<StorageError> {
        let file = self.get_file();
        let damage = file.find_new_damage()?;
        let _guard = self.0.rename_lock.lock();
        Arc::ptr_eq(&file, &self.get_file()).then_some(damage)
    }

    /// Makes durable what a process that has exited has written.
    pub fn fsync_active_file(&self) -> Result<(), StorageError> {
        let frames = &self.get_file().frames;
        fsync_file(&frames.file).name_operation("fsync", &frames.path)
    }

    pub fn get_directory(&self) -> &Path {
        &self.0.sealed.directory
    }

    /// A random number that only this log and its copies have.
    pub fn get_salt(&self) -> u32 {
        self.get_file().frames.salt
    }

    pub fn get_damage(&self) -> Damage {
        self.0.damage
    }

    pub fn get_committed_height(&self) -> Height {
        self.get_file().index.lock().get_committed_height()
    }

    /// The latest voting state; `None` if none was appended, or if it was lost to corruption.
    pub fn get_voting_state(&self) -> Option<VotingState> {
        self.get_file().index.lock().voting_state.clone()
    }

    /// Whether `certificate` has a vote of `owner` that is later than this log's voting state.
    pub fn lacks_vote(&self, owner: ValidatorIndex, certificate: &QuorumCertificate) -> bool {
        let last_voted = self.get_file().index.lock().voting_state.as_ref().map(|state| state.last_voted);
        last_voted < Some(certificate.vote.rank) && certificate.aggregate.signers.contains(owner)
    }

    /// The blocks that descend from the committed block, parents first.
    pub fn list_uncommitted_blocks(&self) -> Vec<Block> {
        self.get_file().index.lock().list_uncommitted_blocks()
    }

    /// The data of the committed block at `height`; `None` if it has no batches, or if its data is missing or
    /// cannot be read now. Data that fails its checksum becomes missing.
    pub fn read_data(&self, height: Height) -> Option<BlockData> {
        self.read_valid_data(height, Some)
    }

    /// Whether the index has data for `height`. Only a read detects damage.
    pub fn has_data(&self, height: Height) -> bool {
        let file = self.get_file();
        if height <= file.get_base_height() {
            return self.0.sealed.has_data(height);
        }
        file.read_entry(height).is_ok_and(|entry| entry.is_some_and(|entry| entry.data != MISSING_DATA))
    }

    /// Like [`Self::has_data`], for a block that may be uncommitted.
    pub fn has_block_data(&self, height: Height, hash: Digest) -> bool {
        let entry = self.get_file().index.lock().get_uncommitted_entry(height, hash);
        entry.map_or_else(|| self.has_data(height), |entry| entry.data != MISSING_DATA)
    }

    /// Like [`Self::read_data`]. Data for which `validate_data` returns `None` becomes missing too, until the next start.
    pub fn read_valid_data<T>(
        &self,
        height: Height,
        validate_data: impl FnOnce(BlockData) -> Option<T>,
    ) -> Option<T> {
        let (file, sealed) = (self.get_file(), &self.0.sealed);
        let result = if height > file.get_base_height() {
            file.read_valid_data(height, validate_data)
        } else if sealed.has_data(height) {
            sealed.read_data(height).and_then(|data| match data.and_then(validate_data) {
                None => sealed.mark_missing(height).map(|()| None),
                data => Ok(data),
            })
        } else {
            Ok(None)
        };
        result.inspect_err(|error| tracing::warn!(%height, "{error}")).ok()?
    }

    /// The data of a block that may be uncommitted. `None` if it is missing or damaged, which a failed read does not show.
    pub fn read_block_data(&self, height: Height, hash: Digest) -> Result<Option<BlockData>, StorageError> {
        let file = self.get_file();
        if height > file.get_base_height() {
            file.read_block_data(height, hash)
        } else {
            self.0.sealed.read_data(height)
        }
    }

    /// The number of committed blocks that have batches but no data. A sealed segment counts as one until
    /// [`Self::list_missing_heights`] has passed it.
    pub fn count_missing_heights(&self) -> usize {
        self.get_file().index.lock().missing_count + self.0.sealed.count_missing_heights()
    }

    /// The lowest `limit` of those heights from `first_height` on.
    pub fn list_missing_heights(&self, first_height: Height, limit: usize) -> Vec<Height> {
        let (file, first_height) = (self.get_file(), first_height.max(self.get_floors().data_height));
        let mut heights = self.0.sealed.list_missing_heights(first_height, file.get_base_height(), limit);
        heights.extend(file.index.lock().list_missing_heights(first_height, limit - heights.len()));
        heights
    }
}

impl History for LogReader {
    fn get_latest_proof(&self) -> Option<CommitProof> {
        self.get_file().index.lock().latest_proof.clone()
    }

    fn read_block(&self, height: Height) -> Option<Block> {
        let (file, sealed) = (self.get_file(), &self.0.sealed);
        // A damaged segment is logged once, and not for each of its heights.
        let (is_reported, result) = if height > file.get_base_height() {
            (false, file.read_block(height))
        } else {
            (
                sealed.find_segment(height).is_some_and(|segment| segment.has_damaged_blocks()),
                sealed.read_block(height),
            )
        };
        if let (false, Err(error)) = (is_reported, &result) {
            tracing::error!(%height, "{error}");
        }
        result.ok()?
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frame::{FrameFile, Location};
    use crate::height_table::HeightEntry;
    use crate::index::Index;

    #[test]
    fn an_io_error_is_not_damage() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let location = Location { offset: 100, body_size: 10 };
        let mut heights = HeightTable::default();
        heights.push_entry(HeightEntry { block_hash: [0; 32], block: location, data: location });
        // The file is write-only, so every read fails.
        let frames = FrameFile::new(File::create(&file).unwrap(), file.path(), 0);
        let active_file = ActiveFile::new(frames, Index::new(Height(0), Digest::default(), heights), None);
        let reader =
            LogReader::new(Path::new("."), Digest::default(), Arc::new(active_file), Damage::default());
        assert_eq!((reader.read_data(Height(1)), reader.read_block(Height(1))), (None, None));
        assert_eq!(reader.count_missing_heights(), 0);
        assert!(reader.has_block_data(Height(1), Digest::default()));
        assert!(reader.find_new_damage().is_none());
    }
}
