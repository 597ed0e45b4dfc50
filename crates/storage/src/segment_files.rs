//! The names of the files of sealed segments.

use std::collections::BTreeMap;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use wildgate_types::Height;

use crate::disk_usage::count_allocated_bytes;

pub const BLOCKS_EXTENSION: &str = "blocks";
pub const DATA_EXTENSION: &str = "data";

pub fn build_file_name(first_height: Height, last_height: Height, extension: &str) -> String {
    format!("{:010}-{:010}.{extension}", first_height.0, last_height.0)
}

/// The disk space of one segment's files in a node's directory. An absent one has 0 bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SegmentFiles {
    pub first_height: Height,
    pub last_height: Height,
    pub block_bytes: u64,
    pub data_bytes: u64,
    /// The later one of the two files, in seconds and nanoseconds.
    pub change_time: (i64, i64),
}

/// Ascending. It takes no lock, and includes a segment that the node is still sealing.
pub fn list_segment_files(directory: &Path) -> io::Result<Vec<SegmentFiles>> {
    let mut segments = BTreeMap::new();
    for entry in std::fs::read_dir(directory)? {
        let entry = entry?;
        let name = entry.file_name();
        let Some((first_height, last_height, extension)) = name.to_str().and_then(parse_file_name) else {
            continue;
        };
        let metadata = match entry.metadata() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            result => result?,
        };
        let empty = SegmentFiles { first_height, last_height, ..SegmentFiles::default() };
        let files = segments.entry((first_height, last_height)).or_insert(empty);
        *(if extension == BLOCKS_EXTENSION { &mut files.block_bytes } else { &mut files.data_bytes }) =
            count_allocated_bytes(&metadata);
        files.change_time = files.change_time.max((metadata.ctime(), metadata.ctime_nsec()));
    }
    Ok(segments.into_values().collect())
}

/// The first height, the last height and the extension.
pub fn parse_file_name(name: &str) -> Option<(Height, Height, &str)> {
    let (heights, extension) = name.split_once('.')?;
    let (first, last) = heights.split_once('-')?;
    let parts = (Height(first.parse().ok()?), Height(last.parse().ok()?), extension);
    [BLOCKS_EXTENSION, DATA_EXTENSION].contains(&extension).then_some(parts)
}
