//! The gateway's copy of the committed log: a `Log` on disk, and the newest commits in memory.
//!
//! A commit is readable as soon as it is verified, and is written later. So no receipt waits for the
//! disk, and reads stay current while the disk is full. Whatever a crash loses is fetched again.

use std::collections::{BTreeSet, VecDeque};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use anyhow::Context as _;
use parking_lot::{Mutex, RwLock};
use wildgate_checkpoint::{MaintainedLog, RestoredChain, open_log};
use wildgate_client::Commit;
use wildgate_directory::data_dir::DataDir;
use wildgate_node::node_process::StorageDamage;
use wildgate_storage::{Archive, LOG_FILE_NAME, Log, LogReader, SharedLog, StorageError};
use wildgate_types::{
    Blob, Block, BlockData, CommitProof, Committee, Digest, Height, History, LogRecord, StoredPayload,
};

/// What the commits in memory hold.
#[derive(Clone, Copy, Default)]
pub(crate) struct UnwrittenSize {
    pub block_count: usize,
    pub payload_bytes: usize,
}

pub(crate) struct LocalLog {
    directory: PathBuf,
    network_id: Digest,
    /// `None` after a failed write, which leaves the file's tail unknown until it is opened again.
    writer: Mutex<Option<Log>>,
    /// `None` until the disk has had space to create the file.
    reader: RwLock<Option<LogReader>>,
    /// A commit leaves this queue only after `reader` has it.
    unwritten: Mutex<VecDeque<Arc<Commit>>>,
    /// The heights with a batch that this process has found undecodable. Any other stored placeholder is fetched
    /// again, because release 0.3.0 also stored them for valid batches.
    placeholder_heights: Mutex<BTreeSet<Height>>,
    /// With the handles that keep its paths valid if the data directory is renamed.
    archive: OnceLock<Archive>,
}

fn has_placeholder(payloads: &[StoredPayload]) -> bool {
    payloads.iter().any(|payload| payload.bytes.is_empty())
}

impl LocalLog {
    /// Unless `is_launch_complete`, a file that cannot be created is an error, so that the launch fails at once.
    pub fn open(
        directory: &Path,
        committee: &Arc<Committee>,
        is_launch_complete: bool,
    ) -> Result<(Self, RestoredChain), StorageError> {
        let mut chain = RestoredChain::new(directory, committee);
        let result = open_log(directory, &mut chain, |_| {});
        let is_empty = chain.state.chain.get_height() == Height(0);
        let log = match result {
            Err(StorageError::Io { cause, .. })
                if is_launch_complete
                    && is_empty
                    && matches!(cause.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) =>
            {
                None
            }
            result => Some(result?),
        };
        let log = Self {
            directory: directory.to_owned(),
            network_id: committee.get_network_id(),
            reader: RwLock::new(log.as_ref().map(Log::get_reader)),
            writer: Mutex::new(log),
            unwritten: Mutex::default(),
            placeholder_heights: Mutex::default(),
            archive: OnceLock::new(),
        };
        Ok((log, chain))
    }

    /// Makes the records without shards readable. An absent directory is an empty copy.
    pub fn open_archive(&self, network_dir: &DataDir) -> anyhow::Result<()> {
        _ = self.archive.set(Archive::open(&network_dir.get_archive_dirs(), self.network_id)?);
        Ok(())
    }

    fn find_archive(&self, height: Height) -> Option<&Archive> {
        self.archive.get().filter(|archive| archive.covers_height(height))
    }

    /// `None` if no copy is intact. After an error one may be.
    pub fn read_archived_payloads(&self, block: &Block) -> Result<Option<Vec<StoredPayload>>, StorageError> {
        self.find_archive(block.get_height()).map_or(Ok(None), |archive| archive.read_payloads(block))
    }

    pub fn into_writer(self) -> Option<Log> {
        self.writer.into_inner()
    }

    /// Reads only what has been written.
    pub fn get_reader(&self) -> Option<LogReader> {
        self.reader.read().clone()
    }

    /// Makes `commit` readable, with no IO.
    pub fn push_commit(&self, commit: Arc<Commit>) {
        self.unwritten.lock().push_back(commit);
    }

    pub fn measure_unwritten(&self) -> UnwrittenSize {
        let mut size = UnwrittenSize::default();
        for commit in self.unwritten.lock().iter() {
            size.block_count += commit.segment.blocks.len();
            size.payload_bytes +=
                commit.payloads.iter().flatten().flatten().map(|payload| payload.bytes.len()).sum::<usize>();
        }
        size
    }

    /// Appends the commits in memory and then `data_records`. Blocks on the disk.
    pub fn write_records(&self, data_records: &[LogRecord]) -> Result<(), StorageError> {
        self.use_writer(|log| {
            let commits: Vec<_> = self.unwritten.lock().iter().cloned().collect();
            let mut child = log.get_latest_proof().map(|proof| proof.child);
            let mut records = Vec::new();
            for commit in &commits {
                append_commit_records(
                    &mut records,
                    commit,
                    child.replace(commit.segment.proof.child.clone()),
                );
            }
            log.append(&records)?;
            self.unwritten.lock().drain(..commits.len());
            self.placeholder_heights.lock().extend(data_records.iter().filter_map(|record| match record {
                LogRecord::Data { height, data: BlockData::Payloads(payloads), .. }
                    if has_placeholder(payloads) =>
                {
                    Some(*height)
                }
                _ => None,
            }));
            log.append(data_records)
        })
    }

    pub fn fsync_file(&self) -> Result<(), StorageError> {
        self.use_writer(Log::fsync_file)?;
        self.get_reader().map_or(Ok(()), |reader| reader.fsync_sealed_data())
    }

    /// Replays the log if a write has failed. Until then every write fails at once.
    pub fn reopen_failed_writer(&self) -> anyhow::Result<()> {
        if self.writer.lock().is_none() {
            let log = Log::open(&self.directory, self.network_id)?;
            let (height, reader) = (log.get_committed_height(), self.get_reader());
            anyhow::ensure!(
                reader.is_some() || height == Height(0),
                StorageDamage(format!("another process created {LOG_FILE_NAME}, with height {height}"))
            );
            let floors = reader.as_ref().map(LogReader::get_floors).unwrap_or_default();
            // The commits that were written before are no longer in memory.
            let previous_height = reader.map_or(Height(0), |reader| reader.get_committed_height());
            anyhow::ensure!(
                height >= previous_height,
                StorageDamage(format!(
                    "the height of {LOG_FILE_NAME} fell from {previous_height} to {height}"
                ))
            );
            log.apply_floors(floors)?;
            *self.reader.write() = Some(log.get_reader());
            *self.writer.lock() = Some(log);
        }
        Ok(())
    }

    fn use_writer(
        &self,
        operation: impl FnOnce(&mut Log) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        let mut writer = self.writer.lock();
        let mut log =
            writer.take().ok_or_else(|| StorageError::Failed { path: self.directory.join(LOG_FILE_NAME) })?;
        operation(&mut log)?;
        *writer = Some(log);
        Ok(())
    }

    pub fn read_committed_block(&self, height: Height) -> anyhow::Result<Block> {
        self.read_block(height)
            .with_context(|| format!("the block at height {height} cannot be read from the log"))
    }

    /// The verified payload of a committed batch; `None` if it has to be fetched.
    pub fn read_payload(&self, height: Height, batch_index: usize) -> Option<Blob> {
        let unwritten =
            self.find_unwritten(height, |commit, index| commit.payloads[index].get(batch_index)?.clone());
        let stored =
            unwritten.flatten().or_else(|| self.read_written_payloads(height)?.into_iter().nth(batch_index));
        stored.map(|stored| stored.bytes)
    }

    /// Whether `read_payload` would succeed, unless the payload is damaged.
    pub fn has_payload(&self, height: Height, batch_index: usize) -> bool {
        let has_payload = |commit: &Commit, index: usize| {
            commit.payloads[index].get(batch_index).is_some_and(Option::is_some)
        };
        self.find_unwritten(height, has_payload) == Some(true)
            || self.find_archive(height).is_some()
            || self.get_reader().is_some_and(|reader| reader.has_data(height))
    }

    /// The payloads of all batches of a committed block; `None` if one has to be fetched.
    pub fn read_payloads(&self, height: Height) -> Option<Vec<StoredPayload>> {
        let unwritten =
            self.find_unwritten(height, |commit, index| commit.payloads[index].iter().cloned().collect());
        unwritten.flatten().or_else(|| self.read_written_payloads(height))
    }

    pub fn read_written_payloads(&self, height: Height) -> Option<Vec<StoredPayload>> {
        if let Some(archive) = self.find_archive(height)
            && let Ok(payloads @ Some(_)) = archive
                .read_payloads(&self.read_block(height)?)
                .inspect_err(|error| tracing::warn!("{error}"))
        {
            return payloads;
        }
        self.get_reader()?.read_valid_data(height, |data| match data {
            BlockData::Payloads(payloads) => (!has_placeholder(&payloads)
                || self.placeholder_heights.lock().contains(&height))
            .then_some(payloads),
            BlockData::Shards(_) => None,
        })
    }

    /// Calls `read` with the commit in memory that has `height`, and the index of that block in it.
    fn find_unwritten<T>(&self, height: Height, read: impl FnOnce(&Commit, usize) -> T) -> Option<T> {
        let unwritten = self.unwritten.lock();
        let commit = unwritten
            .get(unwritten.partition_point(|commit| commit.segment.proof.get_committed_height() < height))?;
        let index = height.0.checked_sub(commit.segment.blocks.first()?.get_height().0)?;
        Some(read(commit, index as usize))
    }
}

impl SharedLog for LocalLog {
    fn with_log<T>(&self, operation: impl FnOnce(&mut Log) -> T) -> Result<T, StorageError> {
        let result = self.writer.lock().as_mut().map(operation);
        result.ok_or_else(|| StorageError::Failed { path: self.directory.join(LOG_FILE_NAME) })
    }
}

impl MaintainedLog for LocalLog {
    fn get_reader(&self) -> Option<LogReader> {
        self.get_reader()
    }

    /// `fetch_missing_payloads` polls for missing data.
    fn request_repair(&self) {}
}

impl History for LocalLog {
    fn get_latest_proof(&self) -> Option<CommitProof> {
        let unwritten = self.unwritten.lock().back().map(|commit| commit.segment.proof.clone());
        unwritten.or_else(|| self.get_reader()?.get_latest_proof())
    }

    fn read_block(&self, height: Height) -> Option<Block> {
        let unwritten = self.find_unwritten(height, |commit, index| commit.segment.blocks[index].clone());
        unwritten.or_else(|| self.get_reader()?.read_block(height))
    }
}

pub(crate) fn build_data_record(block: &Block, payloads: Vec<StoredPayload>) -> LogRecord {
    LogRecord::Data {
        height: block.get_height(),
        block: block.compute_hash(),
        data: BlockData::Payloads(payloads),
    }
}

/// `previous_child` is the uncommitted block of the previous proof, which the log already has.
fn append_commit_records(records: &mut Vec<LogRecord>, commit: &Commit, previous_child: Option<Block>) {
    let Commit { segment, payloads } = commit;
    let blocks = segment.blocks.iter().chain([&segment.proof.child]);
    records.extend(
        blocks.filter(|&block| Some(block) != previous_child.as_ref()).cloned().map(LogRecord::Block),
    );
    for (block, payloads) in segment.blocks.iter().zip(payloads) {
        let complete_payloads: Option<Vec<_>> = payloads.iter().cloned().collect();
        records
            .extend(complete_payloads.filter(|all| !all.is_empty()).map(|all| build_data_record(block, all)));
    }
    records.push(LogRecord::Commit(segment.proof.certificate.clone()));
}
