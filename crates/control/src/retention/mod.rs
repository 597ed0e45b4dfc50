//! The files in `retention/`, which stand for the history that `retain` has removed. See `crates/supervisor/README.md`.
//!
//! The invariant: a node removes a height only after `index.json` lists an audited prefix of the chain that contains it.
//! That is the floor. Only a network of release 0.5.0 lists further prefixes, whose shards that release has removed.

mod files;
mod removed_keys;

use std::fs::{File, TryLockError};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use wildgate_directory::data_dir::{
    DataDir, PRIVATE_DIRECTORY_MODE, create_directories, fsync_paths, ignore_not_found, list_directory,
    remove_file,
};
use wildgate_types::{Digest, Height, KeptDraw, Position};

use self::files::{read_json, write_json};
pub use self::files::{read_retention_file, write_retention_file};
pub use self::removed_keys::{KeyHash, RemovedKeys};

/// The hidden command that audits the heights which are removed next.
pub const AUDIT_PREFIX_COMMAND: &str = "audit-prefix";
const PREFIX_FORMAT_VERSION: u32 = 1;
/// In version 1, the records without shards are in the gateways' logs.
const INDEX_FORMAT_VERSION: u32 = 2;
const INDEX_FILE_NAME: &str = "index.json";
const AGE_FILE_NAME: &str = "ages.json";

/// The arguments of `AUDIT_PREFIX_COMMAND`, in this order.
#[derive(Clone, Copy, clap::Args)]
pub struct PrefixRequest {
    /// The prefix ends at this height or soon after
    pub min_height: u64,
    /// The height at which the network was ready
    pub launch_height: u64,
    /// The draws that were still pending at this height are kept
    pub draw_height: u64,
}

/// The chain up to `height`, whose audit has passed.
#[derive(Clone, Serialize, Deserialize)]
pub struct AuditedPrefix {
    format_version: u32,
    pub height: Height,
    pub hash: Digest,
    pub end_position: Position,
    /// An encoded `wildgate_consensus::Checkpoint`.
    #[serde(with = "hex")]
    pub checkpoint: Vec<u8>,
    /// Ascending.
    pub kept_draws: Vec<KeptDraw>,
    /// What the audit has counted. Only it knows the fields.
    pub totals: serde_json::Value,
}

impl AuditedPrefix {
    pub fn new(height: Height, hash: Digest, end_position: Position, checkpoint: Vec<u8>) -> Self {
        let (kept_draws, totals) = Default::default();
        Self {
            format_version: PREFIX_FORMAT_VERSION,
            height,
            hash,
            end_position,
            checkpoint,
            kept_draws,
            totals,
        }
    }

    fn build_name(height: Height) -> String {
        format!("{height}.json")
    }

    /// The file with the newest idempotency keys of the prefix that ends at `height`. It may be absent.
    pub fn build_key_name(height: Height) -> String {
        format!("{height}.keys")
    }

    /// `None` for height 0.
    pub fn read_from(data_dir: &DataDir, height: Height) -> Result<Option<Self>> {
        if height == Height(0) {
            return Ok(None);
        }
        let name = Self::build_name(height);
        let prefix = read_json::<Self>(data_dir, &name)?.filter(|prefix| prefix.height == height);
        prefix.map(Some).with_context(|| {
            format!(
                "{} lists height {height}, but {name} is absent or of another height; restore the directory from a backup",
                data_dir.get_retention_dir().join(INDEX_FILE_NAME).display()
            )
        })
    }

    pub fn write_to(&self, data_dir: &DataDir) -> Result<()> {
        write_json(data_dir, &Self::build_name(self.height), self)
    }
}

/// Every height up to `height` had been committed for `age_ms`, counting only the time for which the network has run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeightAge {
    pub height: Height,
    pub age_ms: u64,
}

/// Their loss only delays the next removal.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct HeightAges {
    /// The oldest first.
    pub height_ages: Vec<HeightAge>,
}

impl HeightAges {
    pub fn read_from(data_dir: &DataDir) -> Self {
        read_json(data_dir, AGE_FILE_NAME).ok().flatten().unwrap_or_default()
    }

    pub fn write_to(&self, data_dir: &DataDir) -> Result<()> {
        write_json(data_dir, AGE_FILE_NAME, self)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RetentionIndex {
    format_version: u32,
    /// The `Settings::copy_id` of the network that has written it.
    #[serde(default)]
    pub copy_id: u32,
    /// The last heights of the stored prefixes: ascending, and at least one. Height 0 has no file.
    pub prefix_heights: Vec<Height>,
}

impl Default for RetentionIndex {
    fn default() -> Self {
        Self::new(0, vec![Height(0)])
    }
}

impl RetentionIndex {
    pub fn new(copy_id: u32, prefix_heights: Vec<Height>) -> Self {
        Self { format_version: INDEX_FORMAT_VERSION, copy_id, prefix_heights }
    }

    /// The default if the file is absent.
    pub fn read_from(data_dir: &DataDir) -> Result<Self> {
        let index: Self = read_json(data_dir, INDEX_FILE_NAME)?.unwrap_or_default();
        let (path, Self { format_version, prefix_heights, .. }) =
            (data_dir.get_retention_dir().join(INDEX_FILE_NAME), &index);
        ensure!(
            *format_version <= INDEX_FORMAT_VERSION,
            "cannot read {}: format_version is {format_version}; this release reads version {INDEX_FORMAT_VERSION} at most",
            path.display()
        );
        ensure!(
            !prefix_heights.is_empty() && prefix_heights.is_sorted_by(|first, second| first < second),
            "the prefix_heights of {} are empty or do not ascend; restore the directory from a backup",
            path.display()
        );
        Ok(index)
    }

    /// Whether the gateways' logs have the records without shards, which a launch moves to the archive.
    pub fn needs_upgrade(&self) -> bool {
        self.format_version < INDEX_FORMAT_VERSION
    }

    pub fn create_directory(data_dir: &DataDir) -> Result<()> {
        data_dir.get_retention_dirs().iter().try_for_each(|directory| {
            create_directories(directory, PRIVATE_DIRECTORY_MODE)
                .and_then(|()| fsync_paths(&[data_dir.get_path().to_owned()]))
                .with_context(|| format!("cannot create {}", directory.display()))
        })
    }

    /// The files that this index refers to.
    fn list_file_names(&self) -> Vec<String> {
        let heights = self.prefix_heights.iter().copied().filter(|&height| height > Height(0));
        let key_name = AuditedPrefix::build_key_name(self.get_audited_height());
        heights.map(AuditedPrefix::build_name).chain([key_name]).collect()
    }

    /// Also restores each absent or damaged copy of a listed file from the other one.
    pub fn write_to(&self, data_dir: &DataDir) -> Result<()> {
        Self::create_directory(data_dir)?;
        for name in self.list_file_names() {
            if let Some(content) = read_retention_file(data_dir, &name)? {
                write_retention_file(data_dir, &name, &content)?;
            }
        }
        write_json(data_dir, INDEX_FILE_NAME, self)
    }

    /// Removes the files of other heights. Call it after [`Self::write_to`].
    pub fn remove_unlisted_files(&self, data_dir: &DataDir) -> Result<()> {
        let names = self.list_file_names();
        let is_unlisted = |name: &str| {
            let (height, extension) = name.split_once('.').unwrap_or_default();
            height.parse::<u64>().is_ok()
                && matches!(extension.trim_end_matches(".wildgate-partial"), "json" | "keys")
                && !names.iter().any(|listed| listed == name)
        };
        for directory in data_dir.get_retention_dirs() {
            let mut paths = list_directory(&directory)?;
            paths.retain(|path| is_unlisted(&path.file_name().unwrap_or_default().to_string_lossy()));
            paths.iter().try_for_each(|path| remove_file(path))?;
        }
        Ok(())
    }

    /// The floor: no node keeps anything up to this height.
    pub fn get_removed_height(&self) -> Height {
        self.prefix_heights[0]
    }

    /// No node keeps shards or payloads up to this height. It is above the floor only in a network of release 0.5.0.
    pub fn get_audited_height(&self) -> Height {
        self.prefix_heights[self.prefix_heights.len() - 1]
    }

    /// Keeps a running supervisor from changing the index, and so from removing history, until the result is dropped.
    pub fn block_changes(data_dir: &DataDir) -> Result<Option<File>> {
        let path = data_dir.get_retention_dir();
        let lock_directory =
            || File::open(&path).and_then(|directory| directory.lock_shared().map(|()| directory));
        ignore_not_found(lock_directory()).with_context(|| format!("cannot lock {}", path.display()))
    }

    /// The lock that a change needs. `None` during [`Self::block_changes`].
    pub fn try_lock_changes(data_dir: &DataDir) -> Result<Option<File>> {
        let directory = File::open(data_dir.get_retention_dir())?;
        match directory.try_lock() {
            Err(TryLockError::WouldBlock) => Ok(None),
            result => Ok(result.map(|()| Some(directory))?),
        }
    }
}

/// The part of the network's state that `retain` adds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, schemars::JsonSchema)]
pub struct RetentionState {
    pub limit_bytes: u64,
    /// The first record that has shards. That is the log's first one, unless release 0.5.0 has removed shards.
    pub first_shard_position: u64,
    /// The time for which a retry with the same idempotency key is saved only once.
    pub retry_window_s: u32,
    /// Why the directory is larger than `limit_bytes`.
    pub excess_cause: Option<String>,
}

impl std::fmt::Display for RetentionState {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { limit_bytes, first_shard_position, retry_window_s, excess_cause } = self;
        write!(
            formatter,
            "{}; records with shards from position {first_shard_position}; a retry is exactly-once for {retry_window_s} s",
            bytesize::ByteSize(*limit_bytes)
        )?;
        excess_cause.iter().try_for_each(|cause| write!(formatter, "; EXCEEDED, because {cause}"))
    }
}
