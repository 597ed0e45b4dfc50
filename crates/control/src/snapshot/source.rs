//! The argument of `--from`: a snapshot file, or the directory of a network that is not running.

use std::fmt;
use std::fs::File;
use std::io::{BufReader, Take};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use wildgate_directory::data_dir::DataDir;
use wildgate_types::counts::{format_count, select_form};

use super::{SnapshotFile, SnapshotManifest};
use crate::lock::acquire_read_lock;
use crate::settings::Settings;

pub enum ChainLocation {
    File(Take<BufReader<File>>),
    /// Its network cannot start while `lock` exists.
    Directory {
        data_dir: DataDir,
        lock: Option<File>,
    },
}

pub struct RestoreSource {
    pub manifest: SnapshotManifest,
    pub chain: ChainLocation,
}

impl RestoreSource {
    pub fn open_source(path: &Path) -> Result<Self> {
        if !path.is_dir() {
            let SnapshotFile { manifest, chain } = SnapshotFile::open_file(path)?;
            return Ok(Self { manifest, chain: ChainLocation::File(chain) });
        }
        let (data_dir, name) = (DataDir::new(path)?, path.display());
        let lock = acquire_read_lock(&data_dir)?;
        let settings =
            Settings::read_resumable(&data_dir)?.with_context(|| format!("--from {name} has no network"))?;
        ensure!(
            settings.placement.hosts.len() == 1,
            "--from {name} is one machine of a network from `wildgate init`; use a file from `wildgate snapshot`"
        );
        let manifest = SnapshotManifest::read_directory(&data_dir)?;
        Ok(Self { manifest, chain: ChainLocation::Directory { data_dir, lock } })
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RestoreSummary {
    pub source: PathBuf,
    pub record_count: u64,
    /// Why the source may have had more confirmed records; `None` if the restore is proven complete.
    pub incompleteness_cause: Option<String>,
}

impl fmt::Display for RestoreSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (records, source) = (format_count(self.record_count, "record"), self.source.display());
        match &self.incompleteness_cause {
            None => write!(formatter, "wildgate: restored all {records} of {source}"),
            Some(cause) => write!(
                formatter,
                "warning: restored the first {records} of {source}, which {} not proven complete: {cause}",
                select_form(self.record_count, "is", "are")
            ),
        }
    }
}
