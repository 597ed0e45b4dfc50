//! The files in `retention/`, which stand for the history that `retain` has removed. See `crates/supervisor/README.md`.
//!
//! The invariant: a node removes a height only after `index.json` lists an audited prefix of the chain that contains it.
//! The longest listed prefix is the floor of the shards, and the shortest one that of the blocks and the gateways' copies.

use std::fs::{File, TryLockError};
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use wildgate_directory::data_dir::{
    DataDir, PRIVATE_DIRECTORY_MODE, create_directories, fsync_paths, ignore_not_found, is_present,
    list_directory, read_versioned_json, remove_file, write_json_durably,
};
use wildgate_types::{Digest, Height, KeptDraw, Position};

/// The hidden command that audits the heights which are removed next.
pub const AUDIT_PREFIX_COMMAND: &str = "audit-prefix";
const FORMAT_VERSION: u32 = 1;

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
        Self { format_version: FORMAT_VERSION, height, hash, end_position, checkpoint, kept_draws, totals }
    }

    fn build_path(data_dir: &DataDir, height: Height, extension: &str) -> PathBuf {
        data_dir.get_retention_dir().join(format!("{height}.{extension}"))
    }

    /// The file with the newest idempotency keys of the prefix that ends at `height`. It may be absent.
    pub fn build_key_path(data_dir: &DataDir, height: Height) -> PathBuf {
        Self::build_path(data_dir, height, "keys")
    }

    /// `None` for height 0.
    pub fn read_from(data_dir: &DataDir, height: Height) -> Result<Option<Self>> {
        (height > Height(0))
            .then(|| read_versioned_json(&Self::build_path(data_dir, height, "json")))
            .transpose()
    }

    pub fn write_to(&self, data_dir: &DataDir) -> Result<()> {
        write_json_durably(&Self::build_path(data_dir, self.height, "json"), self)
    }
}

/// Every height up to `height` had been committed for `age_ms`, counting only the time for which the network has run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeightAge {
    pub height: Height,
    pub age_ms: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RetentionIndex {
    format_version: u32,
    /// The `Settings::copy_id` of the network that has written it.
    #[serde(default)]
    pub copy_id: u32,
    /// The last heights of the stored prefixes: ascending, and at least one. Height 0 has no file.
    pub prefix_heights: Vec<Height>,
    /// The oldest first.
    pub height_ages: Vec<HeightAge>,
}

impl Default for RetentionIndex {
    fn default() -> Self {
        Self {
            format_version: FORMAT_VERSION,
            copy_id: 0,
            prefix_heights: vec![Height(0)],
            height_ages: Vec::new(),
        }
    }
}

impl RetentionIndex {
    fn build_path(data_dir: &DataDir) -> PathBuf {
        data_dir.get_retention_dir().join("index.json")
    }

    /// The default if nothing was removed.
    pub fn read_from(data_dir: &DataDir) -> Result<Self> {
        let path = Self::build_path(data_dir);
        let index: Self = if is_present(&path)? { read_versioned_json(&path)? } else { Self::default() };
        anyhow::ensure!(!index.prefix_heights.is_empty(), "{} has no prefix_heights", path.display());
        Ok(index)
    }

    pub fn create_directory(data_dir: &DataDir) -> Result<()> {
        let directory = data_dir.get_retention_dir();
        create_directories(&directory, PRIVATE_DIRECTORY_MODE)
            .and_then(|()| fsync_paths(&[data_dir.get_path().to_owned()]))
            .with_context(|| format!("cannot create {}", directory.display()))
    }

    /// Also removes the files that the index does not list.
    pub fn write_to(&self, data_dir: &DataDir) -> Result<()> {
        write_json_durably(&Self::build_path(data_dir), self)?;
        let prefix_paths =
            self.prefix_heights.iter().map(|&height| AuditedPrefix::build_path(data_dir, height, "json"));
        let other_paths =
            [Self::build_path(data_dir), AuditedPrefix::build_key_path(data_dir, self.get_audited_height())];
        let listed_paths: Vec<_> = prefix_paths.chain(other_paths).collect();
        let paths = list_directory(&data_dir.get_retention_dir())?;
        paths.iter().filter(|path| !listed_paths.contains(path)).try_for_each(|path| remove_file(path))
    }

    /// No node keeps the blocks up to this height.
    pub fn get_removed_height(&self) -> Height {
        self.prefix_heights[0]
    }

    /// No validator keeps the shards up to this height.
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
    /// The first record that the validators' shards still protect.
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
            "{}; shards from position {first_shard_position}; a retry is exactly-once for {retry_window_s} s",
            bytesize::ByteSize(*limit_bytes)
        )?;
        excess_cause.iter().try_for_each(|cause| write!(formatter, "; EXCEEDED, because {cause}"))
    }
}
