//! Makes the last writes of stopped nodes visible to incremental backups.
//!
//! Nodes write in place, so a file can change and keep both its size and the second of its modification time, which are
//! all that `rsync` compares.

use std::path::Path;
use std::time::Duration;
use std::{fs, io};

use wildgate_node::data_dir::ignore_not_found;

/// Gives each file in `node_dir` a second that no earlier copy of it has. Call it after the node's process has ended.
pub(crate) fn advance_modification_times(node_dir: &Path) -> io::Result<()> {
    for entry in ignore_not_found(fs::read_dir(node_dir))?.into_iter().flatten() {
        let entry = entry?;
        let metadata = entry.metadata()?;
        if metadata.is_file() {
            fs::File::open(entry.path())?.set_modified(metadata.modified()? + Duration::from_secs(1))?;
        }
    }
    Ok(())
}
