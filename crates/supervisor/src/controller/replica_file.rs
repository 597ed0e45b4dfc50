//! Stores a machine's acceptor in two files, which it overwrites alternately and in place.
//!
//! A power loss can tear only the file that is being written. The files are allocated in advance, so faults can start
//! and end on a full disk. Each has a checksum on its first line, and JSON on its second.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use wildgate_control::history::Incarnation;
use wildgate_directory::data_dir::{DataDir, ignore_not_found, replace_contents};
use wildgate_plan::FaultPlan;
use wildgate_types::hash_parts;

use crate::replication::Acceptor;

/// Holds about 150 faults. A larger plan extends its file.
const RESERVED_BYTES: usize = 64 << 10;

#[derive(Serialize, Deserialize)]
struct StoredAcceptor<A> {
    sequence: usize,
    acceptor: A,
}

pub(super) struct ReplicaFile {
    paths: [PathBuf; 2],
    /// Of the last complete write.
    sequence: usize,
}

/// Returns the JSON in the file, unless its checksum differs. Creates the file if it is missing.
fn prepare_file(path: &Path) -> Result<Option<Vec<u8>>> {
    let mut bytes = ignore_not_found(fs::read(path))?.unwrap_or_default();
    // A write in place would also change a backup that was made of hard links.
    if bytes.len() < RESERVED_BYTES || path.metadata()?.nlink() > 1 {
        bytes.resize(bytes.len().max(RESERVED_BYTES), b'\n');
        replace_contents(path, true, |file| file.write_all(&bytes))?;
    }
    let mut lines = bytes.split(|byte| *byte == b'\n');
    let (checksum, json) = (lines.next().unwrap_or_default(), lines.next().unwrap_or_default());
    Ok((hash_parts(&[json]).to_string().as_bytes() == checksum).then(|| json.to_vec()))
}

impl ReplicaFile {
    /// Also returns the last acceptor that `incarnation` has stored.
    pub fn open_files(
        data_dir: &DataDir,
        incarnation: Incarnation,
    ) -> Result<(Self, Option<Acceptor<FaultPlan>>)> {
        let (mut file, mut acceptor) = (Self { paths: data_dir.get_plan_paths(), sequence: 0 }, None);
        for path in &file.paths {
            let read_file =
                || anyhow::Ok(prepare_file(path)?.map(|json| serde_json::from_slice(&json)).transpose()?);
            let stored: Option<StoredAcceptor<Acceptor<FaultPlan>>> =
                read_file().with_context(|| format!("cannot open {}", path.display()))?;
            if let Some(stored) = stored.filter(|stored| stored.sequence > file.sequence) {
                (file.sequence, acceptor) = (stored.sequence, Some(stored.acceptor));
            }
        }
        Ok((file, acceptor.filter(|acceptor| acceptor.get_voter().incarnation == incarnation)))
    }

    pub fn store_acceptor(&mut self, acceptor: &Acceptor<FaultPlan>) -> Result<()> {
        let sequence = self.sequence + 1;
        let (path, json) =
            (&self.paths[sequence % 2], serde_json::to_string(&StoredAcceptor { sequence, acceptor })?);
        let write_file = || {
            let mut file = OpenOptions::new().write(true).open(path)?;
            file.write_all(format!("{}\n{json}\n", hash_parts(&[json.as_bytes()])).as_bytes())?;
            file.sync_data()
        };
        write_file().with_context(|| format!("cannot write {}", path.display()))?;
        self.sequence = sequence;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn torn_write_leaves_the_previous_acceptor_and_another_incarnation_gets_none() {
        let directory = tempfile::tempdir().unwrap();
        let data_dir = DataDir::new(directory.path()).unwrap();
        let has_acceptor = |incarnation| ReplicaFile::open_files(&data_dir, incarnation).unwrap().1.is_some();
        assert!(!has_acceptor(7));
        for incarnation in [6, 7, 8] {
            let (mut file, _) = ReplicaFile::open_files(&data_dir, incarnation).unwrap();
            file.store_acceptor(&Acceptor::new(0, incarnation)).unwrap();
        }
        assert_eq!([6, 7, 8].map(has_acceptor), [false, false, true]);
        let path = &data_dir.get_plan_paths()[1];
        fs::write(path, &fs::read(path).unwrap()[..100]).unwrap();
        assert_eq!([6, 7, 8].map(has_acceptor), [false, true, false]);
    }
}
