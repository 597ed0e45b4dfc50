//! Returns the log of a stopped node to an earlier state. An audit that has the log open keeps reading all of it.

use std::io::Read as _;
use std::path::Path;

use wildgate_types::Height;

use crate::StorageError;
use crate::directory::LockedDirectory;
use crate::error::IoContext as _;
use crate::frame::{FileHeader, FrameFile};
use crate::height_table::HeightTable;
use crate::index::Index;
use crate::replay::{Replay, ReplayEvent};

/// Returns the log in `directory` to an earlier fsynced state, as a restore from an old backup would:
/// the last one with at most half of the committed heights.
///
/// Returns the height that is then committed. A directory without a log is left as it is.
pub fn roll_back(directory: &Path) -> Result<Height, StorageError> {
    let (directory, mut fsync_points) = (LockedDirectory::acquire_lock(directory)?, Vec::new());
    let path = &directory.log_path;
    if !path.try_exists().name_operation("open", path)? {
        return Ok(Height(0));
    }
    let file = directory.open_log()?;
    let FileHeader { network_id, salt } = FileHeader::read_header(&file, path)?;
    let index = Index::new(network_id, HeightTable::default());
    let replay = Replay::read_log(&FrameFile::new(file, path, salt), index, |event| {
        if let ReplayEvent::FsyncPoint { offset, committed_height } = event {
            fsync_points.push((offset, committed_height));
        }
    })?;
    let committed_height = replay.index.get_committed_height();
    match fsync_points.iter().rfind(|(_, height)| height.0 <= committed_height.0 / 2) {
        Some(&(offset, height)) => directory.replace_log(directory.open_log()?.take(offset)).map(|()| height),
        None => Ok(committed_height),
    }
}
