//! `confirmed-blocks/MARKER-GATEWAY-HEIGHT-RECORDS-HASH`: an empty file, which its gateway renames before each receipt.
//!
//! A name is evidence that the tools which copy a directory cannot roll back unseen:
//!
//! - `rsync` copies a new name, although it skips a log that has kept its size and the second of its modification time.
//! - A backup that is restored over the directory leaves the later name, or has to create the earlier one as a new file.
//! - A launch that takes the directory over renames the file itself, after which the earlier gateway cannot.
//!
//! A rename has no fsync. It follows the commit, so after a power loss the name is still a confirmed block.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::PathBuf;

use anyhow::{Context, Result};
use wildgate_types::Height;

use crate::ConfirmedBlock;
use crate::data_dir::{
    DataDir, PRIVATE_DIRECTORY_MODE, PRIVATE_FILE_MODE, create_directories, ignore_not_found, list_directory,
    recreate_file, remove_file,
};

const CLOSED_EXTENSION: &str = "closed";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ConfirmationName {
    /// The id of the marker of its launch.
    pub marker_id: u32,
    pub gateway_index: u16,
    pub block: ConfirmedBlock,
}

impl ConfirmationName {
    /// The length is constant, so a rename needs no further space in the directory.
    fn format_name(&self) -> String {
        let ConfirmedBlock { height, hash, record_count } = self.block;
        format!("{:08x}-{}-{:020}-{record_count:020}-{hash}", self.marker_id, self.gateway_index, height.0)
    }

    fn parse_name(stem: &str) -> Option<Self> {
        let [marker_id, gateway_index, height, record_count, hash] =
            Vec::from_iter(stem.split('-')).try_into().ok()?;
        let (height, hash, record_count) =
            (Height(height.parse().ok()?), hash.parse().ok()?, record_count.parse().ok()?);
        Some(Self {
            marker_id: u32::from_str_radix(marker_id, 16).ok()?,
            gateway_index: gateway_index.parse().ok()?,
            block: ConfirmedBlock { height, hash, record_count },
        })
    }
}

/// Those of all launches, without the directory's other files.
pub fn list_confirmation_files(data_dir: &DataDir) -> Result<Vec<(PathBuf, ConfirmationName)>> {
    let parse_path = |path: PathBuf| {
        let name = ConfirmationName::parse_name(path.file_stem()?.to_str()?)?;
        Some((path, name))
    };
    Ok(list_directory(&data_dir.get_confirmation_dir())?.into_iter().filter_map(parse_path).collect())
}

/// Returns the files' paths by gateway index.
pub fn create_confirmation_files(
    data_dir: &DataDir,
    marker_id: u32,
    gateway_count: u16,
) -> Result<Vec<PathBuf>> {
    let directory = data_dir.get_confirmation_dir();
    let create_file = |gateway_index| {
        let name = ConfirmationName { marker_id, gateway_index, block: ConfirmedBlock::default() };
        let path = directory.join(name.format_name());
        recreate_file(&path, PRIVATE_FILE_MODE).map(|_| path)
    };
    let create_files = || {
        create_directories(&directory, PRIVATE_DIRECTORY_MODE)?;
        let paths = (0..gateway_count).map(create_file).collect::<io::Result<_>>()?;
        File::open(&directory)?.sync_all().map(|()| paths)
    };
    create_files().with_context(|| format!("cannot write {}", directory.display()))
}

pub fn remove_other_confirmation_files(data_dir: &DataDir, marker_id: u32) -> Result<()> {
    let files = list_confirmation_files(data_dir)?;
    files.iter().filter(|(_, name)| name.marker_id != marker_id).try_for_each(|(path, _)| remove_file(path))
}

/// Once it returns, the gateways that may still run in `data_dir` issue no receipt for a later block than the names have.
pub fn close_confirmation_files(data_dir: &DataDir) -> Result<()> {
    loop {
        let mut files = list_confirmation_files(data_dir)?;
        files.retain(|(path, _)| path.extension().is_none());
        if files.is_empty() {
            return Ok(());
        }
        for (path, _) in files {
            ignore_not_found(fs::rename(&path, path.with_extension(CLOSED_EXTENSION)))
                .with_context(|| format!("cannot rename {}", path.display()))?;
        }
    }
}

/// The side of one gateway.
pub struct ConfirmationFile {
    directory: File,
    name: ConfirmationName,
}

/// The file has another name or none, so the directory's logs may no longer be the ones that the validators write.
#[derive(Debug)]
pub struct LostConfirmationFile;

impl std::fmt::Display for LostConfirmationFile {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(
            "the gateway's file in confirmed-blocks/ was removed, or another launch has taken the directory over; \
             run `wildgate down` and `wildgate up`",
        )
    }
}

impl ConfirmationFile {
    pub fn open_file(data_dir: &DataDir, marker_id: u32, gateway_index: u16) -> Result<Self> {
        let (path, name) = (list_confirmation_files(data_dir)?.into_iter())
            .filter(|(_, name)| (name.marker_id, name.gateway_index) == (marker_id, gateway_index))
            .max_by_key(|(_, name)| name.block)
            .filter(|(path, _)| path.extension().is_none())
            .context(LostConfirmationFile)?;
        let directory = File::open(data_dir.get_confirmation_dir())
            .with_context(|| format!("cannot open {}", path.display()))?;
        Ok(Self { directory, name })
    }

    /// Ignores a `block` that is not above the stored one. After an outer error, `block` must get no receipt. An inner
    /// one, as of a failing disk, leaves an earlier name.
    pub fn record_block(&mut self, block: ConfirmedBlock) -> Result<io::Result<()>, LostConfirmationFile> {
        if block.height <= self.name.block.height {
            return Ok(Ok(()));
        }
        let (directory, name) = (&self.directory, ConfirmationName { block, ..self.name });
        let result = rustix::fs::renameat(directory, self.name.format_name(), directory, name.format_name());
        match result.map_err(io::Error::from) {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::StaleNetworkFileHandle) => {
                Err(LostConfirmationFile)
            }
            result => Ok(result.map(|()| self.name = name)),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use wildgate_types::ByteArray;

    use super::*;

    #[test]
    fn closed_name_has_the_last_block_that_may_have_a_receipt() {
        let build_block = |height: u64| ConfirmedBlock {
            height: Height(height),
            hash: ByteArray([height as u8; 32]),
            record_count: 3 * height,
        };
        for close_height in 1..50 {
            let directory = tempfile::tempdir().unwrap();
            let data_dir = DataDir::new(directory.path()).unwrap();
            create_confirmation_files(&data_dir, 7, 1).unwrap();
            let (mut file, barrier) =
                (ConfirmationFile::open_file(&data_dir, 7, 0).unwrap(), Barrier::new(2));
            let last_height = std::thread::scope(|scope| {
                let gateway = scope.spawn(|| {
                    let is_recorded = |height: &u64| {
                        let result = file.record_block(build_block(*height)).map(Result::unwrap);
                        if *height == close_height {
                            barrier.wait();
                        }
                        result.is_ok()
                    };
                    (1..close_height + 20).take_while(is_recorded).last().unwrap()
                });
                barrier.wait();
                close_confirmation_files(&data_dir).unwrap();
                gateway.join().unwrap()
            });
            let blocks = Vec::from_iter(
                list_confirmation_files(&data_dir).unwrap().iter().map(|(_, name)| name.block),
            );
            assert_eq!(blocks, [build_block(last_height)]);
            assert!(file.record_block(build_block(100)).is_err());
            assert!(ConfirmationFile::open_file(&data_dir, 7, 0).is_err());
        }
    }
}
