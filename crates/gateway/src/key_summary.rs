//! Lets the `KeyIndex` open without reading its full segments.
//!
//! The summary and the filters that it names need no fsync, because each use verifies them: the next checkpoint entry
//! continues the summary's checksum, and each row of the filters has it as its seed. After any mismatch the summary is
//! removed, and the index is read from its start.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use wildgate_types::{Round, encode_value};

/// What the entries up to the end of a segment add up to, but for their filters.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct SegmentEnd {
    pub checksum: u32,
    pub draw_rounds: BTreeSet<Round>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredSummary {
    /// That of the index, which a rebuild in another format version changes too.
    pub salt: u32,
    pub segment_count: usize,
    pub end: SegmentEnd,
    /// The checksum at the end of each group's last segment.
    pub group_seeds: Vec<u32>,
}

fn build_summary_path(index_path: &Path) -> PathBuf {
    index_path.with_added_extension("summary")
}

pub(crate) fn build_group_path(index_path: &Path, group_index: usize) -> PathBuf {
    index_path.with_added_extension(format!("filters-{group_index}"))
}

pub(crate) fn remove_summary(index_path: &Path) {
    _ = std::fs::remove_file(build_summary_path(index_path));
}

impl StoredSummary {
    /// `None` if the file is absent or damaged.
    pub fn read_file(index_path: &Path) -> Option<Self> {
        let bytes = std::fs::read(build_summary_path(index_path)).ok()?;
        let (body, checksum) = bytes.split_last_chunk()?;
        (*checksum == crc32fast::hash(body).to_le_bytes()).then(|| borsh::from_slice(body).ok())?
    }

    pub fn write_file(&self, index_path: &Path) -> io::Result<()> {
        let mut bytes = encode_value(self);
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        std::fs::write(build_summary_path(index_path), bytes)
    }
}
