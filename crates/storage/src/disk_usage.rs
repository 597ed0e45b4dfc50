//! Measures a node's directory while the node changes it.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::{FileExt as _, MetadataExt as _};
use std::path::Path;

use borsh::BorshDeserialize as _;
use wildgate_types::{Height, Peer};

use crate::LOG_FILE_NAME;
use crate::directory::{TEMPORARY_BLOCKS_FILE_NAME, TEMPORARY_LOG_FILE_NAME};
use crate::frame::{FILE_HEADER_BYTES, FRAME_HEADER_BYTES, FileHeader};
use crate::segment_files::{SegmentFiles, list_segment_files, parse_file_name};

/// The disk space that a node needs once its current rotation has ended.
#[derive(Default)]
pub struct LogUsage {
    /// Ascending.
    pub segments: Vec<SegmentFiles>,
    /// The active file, and the node's other files.
    pub other_bytes: u64,
}

pub(crate) fn count_allocated_bytes(metadata: &Metadata) -> u64 {
    const BLOCK_BYTES: u64 = 512;
    metadata.blocks() * BLOCK_BYTES
}

/// Reads only the start of the base frame, and so verifies no checksum.
fn read_sealed_height(file: &File, path: &Path) -> io::Result<Height> {
    if !FileHeader::read_header(file, path).map_err(io::Error::other)?.has_base {
        return Ok(Height(0));
    }
    let mut bytes = [0; 32];
    file.read_exact_at(&mut bytes, (FILE_HEADER_BYTES + FRAME_HEADER_BYTES) as u64)?;
    Ok(<(Peer, Height)>::deserialize(&mut &bytes[..])?.1)
}

/// Counts no height twice: a segment that is being sealed counts only as a part of the active file.
pub fn measure_log_usage(directory: &Path) -> io::Result<LogUsage> {
    let path = directory.join(LOG_FILE_NAME);
    let file = File::open(&path)?;
    let (sealed_height, mut segments) = (read_sealed_height(&file, &path)?, list_segment_files(directory)?);
    segments.retain(|segment| segment.last_height <= sealed_height);
    let is_other = |name: &str| {
        parse_file_name(name).is_none()
            && ![LOG_FILE_NAME, TEMPORARY_LOG_FILE_NAME, TEMPORARY_BLOCKS_FILE_NAME].contains(&name)
    };
    let entries = std::fs::read_dir(directory)?.flatten();
    let other_files = entries.filter(|entry| is_other(&entry.file_name().to_string_lossy()));
    let metadata = other_files.filter_map(|entry| entry.metadata().ok()).chain([file.metadata()?]);
    Ok(LogUsage { segments, other_bytes: metadata.map(|metadata| count_allocated_bytes(&metadata)).sum() })
}
