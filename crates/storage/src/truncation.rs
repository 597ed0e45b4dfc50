//! Returns the log of a stopped node to an earlier state. An audit that has the log open keeps reading all of it.

use std::io::Read as _;
use std::path::Path;

use wildgate_types::Height;

use crate::StorageError;
use crate::active_file::ActiveFile;
use crate::directory::LockedDirectory;
use crate::error::IoContext as _;
use crate::frame::FileHeader;
use crate::height_table::HeightTable;
use crate::replay::ReplayEvent;

/// Returns the log in `directory` to an earlier fsynced state, as a restore from an old backup would:
/// the last one with at most half of the heights that were committed after its checkpoint.
///
/// Returns the height that is then committed. A directory without a log is left as it is.
pub fn roll_back(directory: &Path) -> Result<Height, StorageError> {
    let (directory, mut fsync_points) = (LockedDirectory::acquire_lock(directory)?, Vec::new());
    let path = &directory.log_path;
    if !path.try_exists().name_operation("open", path)? {
        return Ok(Height(0));
    }
    let file = directory.open_log()?;
    let network_id = FileHeader::read_header(&file, path)?.network_id;
    let (file, _) = ActiveFile::replay_file(file, path, network_id, HeightTable::default(), |event| {
        if let ReplayEvent::FsyncPoint { offset, committed_height } = event {
            fsync_points.push((offset, committed_height));
        }
    })?;
    let (base_height, committed_height) = (file.get_base_height(), file.index.lock().get_committed_height());
    // A rotation's file starts with a copy of one state, and its prefixes are no earlier states.
    let is_state = |height: Height| height > base_height || file.base.is_none();
    let mut states = fsync_points.into_iter().filter(|&(_, height)| is_state(height)).peekable();
    let first_state = states.peek().copied().filter(|_| file.base.is_some());
    match states.rfind(|(_, height)| height.0 <= base_height.0.midpoint(committed_height.0)).or(first_state) {
        Some((offset, height)) => directory.replace_log(directory.open_log()?.take(offset)).map(|()| height),
        None => Ok(committed_height),
    }
}
