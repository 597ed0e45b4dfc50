//! `signed-rounds.jsonl`, which stores a `SigningLog`. `docs/formats.md` has the format.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use wildgate_directory::boot_id::get_boot_id;
use wildgate_directory::data_dir::{ignore_not_found, replace_contents, sync_parent_directories};
use wildgate_operator_core::{LogContent, LogEntry, LogWrite};
use wildgate_types::Digest;

use crate::legacy_files::{import_legacy_files, remove_legacy_files};

const LOG_FILE_NAME: &str = "signed-rounds.jsonl";
const FORMAT_VERSION: u32 = 1;

#[derive(Deserialize)]
struct VersionHeader {
    format_version: u32,
}

#[derive(Serialize, Deserialize)]
struct FileHeader {
    format_version: u32,
    network_id: Digest,
    /// That of the kernel on whose uptime the file's latest times are based.
    boot_id: Option<Digest>,
    boot_time_us: u64,
}

fn encode_lines(values: &[impl Serialize]) -> serde_json::Result<String> {
    values.iter().map(|value| Ok(serde_json::to_string(value)? + "\n")).collect()
}

#[derive(Clone)]
pub(crate) struct LogFile {
    path: PathBuf,
    network_id: Digest,
    boot_id: Option<Digest>,
}

impl LogFile {
    pub fn new(directory: &Path, network_id: Digest) -> Self {
        Self { path: directory.join(LOG_FILE_NAME), network_id, boot_id: get_boot_id() }
    }

    /// Includes the files of earlier releases. A failed read or a later version is an error, because the next write
    /// would replace an intact file.
    pub fn read_content(&self) -> Result<LogContent> {
        let read_file = || self.decode_content(&ignore_not_found(fs::read(&self.path))?.unwrap_or_default());
        let mut content = read_file().with_context(|| format!("cannot read {}", self.path.display()))?;
        // The first entry of a round determines its time.
        content.entries.splice(..0, import_legacy_files(&self.path, self.network_id)?);
        Ok(content)
    }

    /// The content lacks `LogEntry::Complete` if `bytes` are empty, damaged or of another network.
    fn decode_content(&self, bytes: &[u8]) -> Result<LogContent> {
        // A power loss can leave a partial last line, on which the operator has not acted.
        let mut lines = bytes.split_inclusive(|byte| *byte == b'\n').filter(|line| line.ends_with(b"\n"));
        let header_line = lines.next().unwrap_or_default();
        if let Ok(VersionHeader { format_version }) = serde_json::from_slice(header_line) {
            ensure!(
                format_version <= FORMAT_VERSION,
                "format_version is {format_version}; this release reads version {FORMAT_VERSION} at most"
            );
        }
        let header = serde_json::from_slice::<FileHeader>(header_line).ok();
        let Some(header) = header.filter(|header| header.network_id == self.network_id) else {
            return Ok(LogContent::default());
        };
        let mut entries = Vec::from_iter(lines.map(|line| serde_json::from_slice::<LogEntry>(line).ok()));
        if entries.contains(&None) {
            tracing::warn!("{} is damaged; copying the other operators' rounds", self.path.display());
            entries.retain(|entry| *entry != Some(LogEntry::Complete));
        }
        let is_same_boot = self.boot_id.is_some() && header.boot_id == self.boot_id;
        Ok(LogContent {
            boot_time_us: is_same_boot.then_some(header.boot_time_us),
            entries: entries.into_iter().flatten().collect(),
        })
    }

    /// Blocks until `write` is durable. Most writes append, since a temporary file would let `cp` and `tar` fail by chance.
    pub fn apply_write(&self, write: LogWrite) -> Result<()> {
        match write {
            LogWrite::Append(entries) => {
                let append_lines = || {
                    let mut file = File::options().append(true).open(&self.path)?;
                    file.write_all(encode_lines(&entries)?.as_bytes())?;
                    file.sync_data()
                };
                append_lines().with_context(|| format!("cannot append to {}", self.path.display()))
            }
            LogWrite::Replace { boot_time_us, entries } => {
                let (network_id, boot_id) = (self.network_id, self.boot_id);
                let header = FileHeader { format_version: FORMAT_VERSION, network_id, boot_id, boot_time_us };
                let text = encode_lines(&[header])? + &encode_lines(&entries)?;
                replace_contents(&self.path, true, |file| file.write_all(text.as_bytes()))?;
                remove_legacy_files(&self.path)?;
                sync_parent_directories(&self.path)
                    .with_context(|| format!("cannot sync the directories of {}", self.path.display()))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use wildgate_types::{ByteArray, Round};

    use super::*;

    fn build_entry(round: u64) -> LogEntry {
        LogEntry::Rounds { range: Round(round).into(), time_us: round }
    }

    /// Returns a file with round 1, `LogEntry::Complete` and round 2.
    fn create_file(directory: &Path) -> LogFile {
        let file = LogFile::new(directory, ByteArray([1; _]));
        let entries = vec![build_entry(1), LogEntry::Complete];
        file.apply_write(LogWrite::Replace { boot_time_us: 7, entries }).unwrap();
        file.apply_write(LogWrite::Append(vec![build_entry(2)])).unwrap();
        file
    }

    #[test]
    fn times_continue_only_in_the_same_boot_and_entries_only_in_the_same_network() {
        let directory = tempfile::tempdir().unwrap();
        let file = create_file(directory.path());
        let entries = vec![build_entry(1), LogEntry::Complete, build_entry(2)];
        assert_eq!(
            file.read_content().unwrap(),
            LogContent { boot_time_us: Some(7), entries: entries.clone() }
        );
        let rebooted_file = LogFile { boot_id: Some(ByteArray([3; _])), ..file };
        assert_eq!(rebooted_file.read_content().unwrap(), LogContent { boot_time_us: None, entries });
        let foreign_file = LogFile::new(directory.path(), ByteArray([2; _]));
        assert_eq!(foreign_file.read_content().unwrap(), LogContent::default());
    }

    #[test]
    fn a_partial_last_line_is_ignored_and_other_damage_makes_the_log_incomplete() {
        let directory = tempfile::tempdir().unwrap();
        let file = create_file(directory.path());
        let text = fs::read_to_string(&file.path).unwrap();
        for (damaged_text, expected) in [
            (&text[..text.len() - 1], vec![build_entry(1), LogEntry::Complete]),
            (&text.replace(r#""time_us":1"#, "damaged"), vec![build_entry(2)]),
            (&text[1..], vec![]),
            ("", vec![]),
        ] {
            fs::write(&file.path, damaged_text).unwrap();
            assert_eq!(file.read_content().unwrap().entries, expected, "{damaged_text}");
        }
    }

    #[test]
    fn a_later_version_and_a_failed_read_are_errors() {
        let directory = tempfile::tempdir().unwrap();
        let file = LogFile::new(directory.path(), ByteArray([1; _]));
        fs::write(&file.path, "{\"format_version\": 2}\n").unwrap();
        assert!(format!("{:#}", file.read_content().unwrap_err()).contains("format_version is 2"));
        fs::remove_file(&file.path).unwrap();
        fs::create_dir(&file.path).unwrap();
        assert!(file.read_content().is_err());
    }

    #[test]
    fn an_append_does_not_create_a_deleted_file() {
        let directory = tempfile::tempdir().unwrap();
        let file = create_file(directory.path());
        fs::remove_file(&file.path).unwrap();
        assert!(file.apply_write(LogWrite::Append(vec![build_entry(3)])).is_err());
    }
}
