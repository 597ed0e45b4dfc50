//! Separates a data directory from a copy that was made with hard links, as by `cp -al`, and from the
//! descriptors of frozen nodes whose lease has expired.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result};
use wildgate_directory::confirmation_file::close_confirmation_files;
use wildgate_directory::data_dir::{DataDir, ignore_not_found, list_directory, replace_contents};
use wildgate_scenario::Scenario;

use crate::lock::DirectoryLock;

fn separate_file(path: &Path, may_be_open: bool) -> Result<()> {
    let metadata = ignore_not_found(fs::symlink_metadata(path))
        .with_context(|| format!("cannot read {}", path.display()))?;
    if metadata.is_some_and(|metadata| metadata.is_file() && (may_be_open || metadata.nlink() > 1)) {
        replace_contents(path, true, |file| io::copy(&mut fs::File::open(path)?, file).map(drop))?;
    }
    Ok(())
}

/// Gives its own inode to each file that is changed in place.
pub fn separate_hard_links(data_dir: &DataDir, scenario: &Scenario, lock: &DirectoryLock) -> Result<()> {
    // Each receipt of the earlier network is then for a block that the copies below have.
    if lock.is_takeover() {
        close_confirmation_files(data_dir)?;
    }
    let mut paths = vec![data_dir.get_supervisor_log_path()];
    for identity in scenario.list_processes() {
        paths.push(data_dir.get_log_path(identity));
        paths.extend(list_directory(&data_dir.get_node_dir(identity))?);
    }
    paths.iter().try_for_each(|path| separate_file(path, lock.is_takeover()))
}
