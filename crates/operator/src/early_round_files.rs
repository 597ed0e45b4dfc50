//! `early-rounds-*.jsonl`: a second record of the rounds that were signed before their due time.
//!
//! Each process writes a file with a random name. So a backup that is restored over the directory replaces none that
//! was written after it. The clock covers all other rounds.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use wildgate_directory::data_dir::{list_directory, remove_file, replace_contents};
use wildgate_operator_core::{IMPORT_TIME_US, LogEntry, LogWrite};
use wildgate_types::{Digest, Round, RoundRange};

use crate::log_file::encode_lines;

const NAME_PREFIX: &str = "early-rounds-";

#[derive(Serialize, Deserialize)]
struct EarlyRange {
    network_id: Digest,
    range: RoundRange,
}

pub(crate) struct EarlyRoundFiles {
    directory: PathBuf,
    network_id: Digest,
    /// `None` until this process has an early round.
    own_path: Option<PathBuf>,
}

/// Makes the stopped operator in `directory` count `rounds` as signed.
pub fn store_early_rounds(directory: &Path, network_id: Digest, rounds: &BTreeSet<Round>) -> Result<()> {
    let entries =
        rounds.iter().map(|&round| LogEntry::Rounds { range: round.into(), time_us: IMPORT_TIME_US });
    EarlyRoundFiles::new(directory, network_id).apply_write(&LogWrite::Append(entries.collect()), Round(0))
}

impl EarlyRoundFiles {
    pub fn new(directory: &Path, network_id: Digest) -> Self {
        Self { directory: directory.to_owned(), network_id, own_path: None }
    }

    fn list_paths(&self) -> Result<Vec<PathBuf>> {
        let mut paths = list_directory(&self.directory)?;
        paths.retain(|path| path.file_name().unwrap_or_default().to_string_lossy().starts_with(NAME_PREFIX));
        Ok(paths)
    }

    /// Skips damaged lines, since the main file has their rounds too.
    pub fn read_entries(&self) -> Result<Vec<LogEntry>> {
        let mut entries = Vec::new();
        for path in self.list_paths()? {
            let bytes = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
            let lines = bytes.split(|byte| *byte == b'\n');
            let ranges = lines.filter_map(|line| serde_json::from_slice::<EarlyRange>(line).ok());
            entries.extend(
                ranges
                    .filter(|early| early.network_id == self.network_id)
                    .map(|EarlyRange { range, .. }| LogEntry::Rounds { range, time_us: IMPORT_TIME_US }),
            );
        }
        Ok(entries)
    }

    /// Stores the ranges of `write` that end after `last_regular_round`. A replacement must include `read_entries`.
    pub fn apply_write(&mut self, write: &LogWrite, last_regular_round: Round) -> Result<()> {
        let (LogWrite::Append(entries) | LogWrite::Replace { entries, .. }) = write;
        let ranges = entries.iter().filter_map(|entry| match *entry {
            LogEntry::Rounds { range, .. } if range.last > last_regular_round => {
                Some(EarlyRange { network_id: self.network_id, range })
            }
            _ => None,
        });
        let text = encode_lines(&Vec::from_iter(ranges))?;
        let mut obsolete_paths = Vec::new();
        if let LogWrite::Replace { .. } = write {
            (obsolete_paths, self.own_path) = (self.list_paths()?, None);
        }
        if !text.is_empty() {
            self.store_lines(&text)?;
        }
        obsolete_paths.iter().try_for_each(|path| remove_file(path))
    }

    fn store_lines(&mut self, text: &str) -> Result<()> {
        if let Some(path) = &self.own_path {
            let append_lines = || {
                let mut file = File::options().append(true).open(path)?;
                file.write_all(text.as_bytes())?;
                file.sync_data()
            };
            return append_lines().with_context(|| format!("cannot append to {}", path.display()));
        }
        let path = self.directory.join(format!("{NAME_PREFIX}{:016x}.jsonl", rand::random::<u64>()));
        replace_contents(&path, true, |file| file.write_all(text.as_bytes()))?;
        self.own_path = Some(path);
        Ok(())
    }
}
