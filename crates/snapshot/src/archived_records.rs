//! The records whose shards release 0.5.0 has removed, and their move from the gateways' logs to the archive.

use std::io::ErrorKind;
use std::path::PathBuf;

use anyhow::{Context, Result};
use wildgate_consensus::Checkpoint;
use wildgate_control::retention::{AuditedPrefix, RetentionIndex};
use wildgate_directory::data_dir::{
    DataDir, PRIVATE_DIRECTORY_MODE, create_directories, fsync_paths, list_directory,
};
use wildgate_directory::disk_space::read_free_bytes;
use wildgate_directory::role::Role;
use wildgate_scenario::Scenario;
use wildgate_storage::{Archive, ArchiveWriter, Floors, LogReader, StorageError};
use wildgate_types::{Block, BlockData, Committee, Digest, Height, StoredPayload};

use crate::archived_keys::ArchivedKeys;
use crate::stored_logs::StoredLogs;

/// The heights from an index's floor to its audited height.
pub struct ArchivedRecords {
    archive: Archive,
    /// Empty once a launch has upgraded the directory.
    gateway_logs: Vec<LogReader>,
    /// How many of the first `gateway_logs` are those of gateways 0 and 1. Any other only cached what it had served.
    full_log_count: usize,
    index: RetentionIndex,
}

impl ArchivedRecords {
    pub fn open(data_dir: &DataDir, network_id: Digest) -> Result<Self> {
        let (index, mut gateway_logs) = (RetentionIndex::read_from(data_dir)?, Vec::new());
        let mut full_log_count = 0;
        if index.needs_upgrade() && index.prefix_heights.len() > 1 {
            for directory in
                list_directory(&data_dir.get_role_dir(Role::Gateway))?.iter().filter(|path| path.is_dir())
            {
                match LogReader::open(directory, network_id) {
                    Err(StorageError::Io { cause, .. }) if cause.kind() == ErrorKind::NotFound => {}
                    result => {
                        let log = result.with_context(|| {
                        format!(
                            "{} may have the only copy of records; restore it from a backup, or delete it to go on without them",
                            directory.display()
                        )
                    })?;
                        let is_full = directory.ends_with("0") || directory.ends_with("1");
                        gateway_logs.insert(if is_full { 0 } else { gateway_logs.len() }, log);
                        full_log_count += usize::from(is_full);
                    }
                }
            }
        }
        Ok(Self {
            archive: Archive::open(&data_dir.get_archive_dirs(), network_id)?,
            gateway_logs,
            full_log_count,
            index,
        })
    }

    pub fn contains_height(&self, height: Height) -> bool {
        height <= self.index.get_audited_height()
    }

    /// `None` if every copy is absent or damaged.
    pub fn read_payloads(&self, block: &Block) -> Result<Option<Vec<StoredPayload>>> {
        self.find_payloads(block, &self.gateway_logs)
    }

    fn find_payloads(&self, block: &Block, gateway_logs: &[LogReader]) -> Result<Option<Vec<StoredPayload>>> {
        if block.batches.is_empty() {
            return Ok(Some(Vec::new()));
        }
        let height = block.get_height();
        if let Some(payloads) = self.archive.read_payloads(block)? {
            return Ok(Some(payloads));
        }
        for log in gateway_logs.iter().filter(|log| log.get_committed_height() >= height) {
            if let Some(BlockData::Payloads(payloads)) = log.read_block_data(height, block.compute_hash())? {
                return Ok(Some(payloads));
            }
        }
        Ok(None)
    }

    /// The end of the shortest prefix after which every record is intact, and a warning if that is above the floor.
    pub fn find_copy_start(
        &self,
        read_block: impl Fn(Height) -> Option<Block>,
    ) -> Result<(Height, Option<String>)> {
        for range in self.index.prefix_heights.windows(2).rev() {
            for height in (range[0].0 + 1..=range[1].0).map(Height) {
                let block = read_block(height)
                    .with_context(|| format!("cannot read the block at height {height}"))?;
                if self.read_payloads(&block)?.is_none() {
                    let warning = format!(
                        "it starts after height {}, because release 0.5.0 removed the shards of height {height}, and \
                         no copy of its records is intact",
                        range[1]
                    );
                    return Ok((range[1], Some(warning)));
                }
            }
        }
        Ok((self.index.get_removed_height(), None))
    }
}

/// The copies that release 0.5.0 had, and so fit in `retain`. A further one must not move the floor.
pub fn count_budgeted_copies(scenario: &Scenario) -> usize {
    scenario.get_node_count(Role::Gateway).into()
}

/// A copy beyond the budgeted ones is started only if twice `retain` is free, since a full disk stops the validators.
fn create_copy_directories(data_dir: &DataDir, scenario: &Scenario) -> Result<Vec<PathBuf>> {
    let mut directories = data_dir.get_archive_dirs().to_vec();
    let is_short_of_space = (read_free_bytes(data_dir.get_path()).zip(scenario.get_retain_share(1)))
        .is_some_and(|(free_bytes, retain_bytes)| free_bytes / 2 < retain_bytes);
    if is_short_of_space && !directories[1].exists() {
        directories.truncate(count_budgeted_copies(scenario));
    }
    for directory in &directories {
        create_directories(directory, PRIVATE_DIRECTORY_MODE)
            .and_then(|()| fsync_paths(&[data_dir.get_archive_dir(), data_dir.get_path().to_owned()]))
            .with_context(|| format!("cannot create {}", directory.display()))?;
    }
    Ok(directories)
}

pub(crate) fn create_archive_writer(
    data_dir: &DataDir,
    scenario: &Scenario,
    network_id: Digest,
) -> Result<ArchiveWriter> {
    Ok(ArchiveWriter::new(create_copy_directories(data_dir, scenario)?, network_id))
}

/// Restores what one copy of a file lacks from the other one. See [`Archive::repair_file`].
pub fn repair_archive(data_dir: &DataDir, scenario: &Scenario, file_index: usize) -> Result<()> {
    let directories = create_copy_directories(data_dir, scenario)?;
    if directories.len() < 2 {
        return Ok(());
    }
    let network_id = data_dir.read_genesis()?.compute_network_id();
    Ok(Archive::open(&directories, network_id)?.repair_file(file_index)?)
}

/// Moves the records without shards to the archive, and returns the new `prefix_heights`. It can be repeated after a failure.
///
/// Release 0.5.0 started the log after the records that a wiped gateway had lost, so that becomes the floor.
pub(crate) fn move_to_archive(data_dir: &DataDir, scenario: &Scenario) -> Result<Vec<Height>> {
    let logs = StoredLogs::open_logs(data_dir, scenario)?;
    let network_id = logs.committee.get_network_id();
    let (records, mut writer) = (
        ArchivedRecords::open(data_dir, network_id)?,
        create_archive_writer(data_dir, scenario, network_id)?,
    );
    let mut keys = ArchivedKeys::read_from(data_dir, scenario, records.index.get_audited_height())?;
    let (mut lost_height, mut has_record) = (None, false);
    for range in records.index.prefix_heights.windows(2) {
        for height in (range[0].0 + 1..=range[1].0).map(Height) {
            let block = logs.read_committed_block(height)?;
            let payloads = records.read_payloads(&block)?;
            has_record = has_record
                || (block.get_end_position() > block.first_position
                    && records
                        .find_payloads(&block, &records.gateway_logs[..records.full_log_count])?
                        .is_some());
            if !has_record && payloads.is_none() {
                lost_height = Some(height);
            }
            // A repetition writes each file again, since an interruption may have left it in only one copy.
            if let Some(payloads) = payloads.filter(|payloads| !payloads.is_empty()) {
                writer.append_payloads(&block, &payloads)?;
                keys.add_block(&block, &payloads);
            }
        }
        writer.finish_file()?;
        // So the move needs space for only one prefix.
        let floors = Floors { block_height: Height(0), data_height: range[1].get_next() };
        records.gateway_logs.iter().try_for_each(|log| log.apply_floors(floors))?;
    }
    writer.remove_other_files()?;
    keys.write_file()?;
    let mut heights = records.index.prefix_heights;
    if let Some(height) = lost_height {
        let count = heights.partition_point(|&end| end < height);
        if heights[count] > height {
            write_inner_prefix(data_dir, &logs, [heights[count - 1], height, heights[count]])?;
            heights.insert(count, height);
        }
        heights.drain(..count);
    }
    Ok(heights)
}

/// Stores the prefix that ends at `height`, between two stored ones. Its totals leave out the heights after the lower one.
fn write_inner_prefix(
    data_dir: &DataDir,
    logs: &StoredLogs,
    [lower_height, height, upper_height]: [Height; 3],
) -> Result<()> {
    let (committee, lower) =
        (Committee::new(data_dir.read_genesis()?)?.into(), AuditedPrefix::read_from(data_dir, lower_height)?);
    let mut state = match &lower {
        Some(lower) => Checkpoint::decode_state(committee, None, &lower.checkpoint)?,
        None => Checkpoint::new(committee, None),
    };
    for height in (lower_height.0 + 1..=height.0).map(Height) {
        state.append_block(&logs.read_committed_block(height)?);
    }
    let end_position = logs.read_committed_block(height)?.get_end_position();
    let mut prefix = AuditedPrefix::new(height, state.chain.get_hash(), end_position, state.encode_state());
    prefix.totals = lower.map(|lower| lower.totals).unwrap_or_default();
    prefix.kept_draws =
        AuditedPrefix::read_from(data_dir, upper_height)?.map_or(Vec::new(), |upper| upper.kept_draws);
    prefix.kept_draws.retain(|draw| draw.height <= height);
    prefix.write_to(data_dir)
}
