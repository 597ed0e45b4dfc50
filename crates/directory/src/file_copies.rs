//! `file-copies/`: a second copy of each file without which a network cannot resume. A temporary directory has none.
//!
//! A copy is written before its original, so it is never the older one. Renaming it to the original is therefore safe at
//! any time, without the directory's lock: the result equals a crash just after the write.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::Serialize;

use crate::data_dir::{
    DataDir, JOIN_FILE_NAME, ignore_not_found, is_present, replace_contents, write_json_durably,
};

pub(crate) const COPY_DIRECTORY_NAME: &str = "file-copies";

/// `path` is a file directly in a data directory.
pub fn get_copy_path(path: &Path) -> PathBuf {
    path.with_file_name(COPY_DIRECTORY_NAME).join(path.file_name().unwrap_or_default())
}

fn list_original_paths(data_dir: &DataDir) -> [PathBuf; 5] {
    [
        data_dir.get_genesis_path(),
        data_dir.get_settings_path(),
        data_dir.get_history_path(),
        data_dir.get_rendezvous_path(),
        data_dir.get_path().join(JOIN_FILE_NAME),
    ]
}

/// Writes the copies that are absent or differ. Call it with the lock, once the launch has accepted the originals.
pub fn store_file_copies(data_dir: &DataDir) -> Result<()> {
    for path in list_original_paths(data_dir) {
        let content =
            ignore_not_found(fs::read(&path)).with_context(|| format!("cannot read {}", path.display()))?;
        let copy_path = get_copy_path(&path);
        if let Some(content) = content
            && !fs::read(&copy_path).is_ok_and(|copy| copy == content)
        {
            replace_contents(&copy_path, true, |file| file.write_all(&content))?;
        }
    }
    Ok(())
}

/// As `write_json_durably`, for a file of `data_dir` that [`store_file_copies`] copies.
pub fn write_json_with_copy(data_dir: &DataDir, path: &Path, value: &impl Serialize) -> Result<()> {
    if is_present(&data_dir.get_copy_dir())? {
        write_json_durably(&get_copy_path(path), value)?;
    }
    write_json_durably(path, value)
}

/// Replaces each absent original by its copy. A damaged one stays, since it may be the user's edit.
pub fn restore_absent_files(data_dir: &DataDir) -> Result<()> {
    for path in list_original_paths(data_dir) {
        let copy_path = get_copy_path(&path);
        if matches!(path.try_exists(), Ok(false)) && copy_path.exists() {
            ignore_not_found(fs::rename(&copy_path, &path))
                .with_context(|| format!("cannot restore {} from {}", path.display(), copy_path.display()))?;
        }
    }
    Ok(())
}
