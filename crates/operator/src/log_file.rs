//! `signed-rounds.jsonl`, which stores a `SigningLog`. `docs/formats.md` has the format.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use crc32fast::Hasher;
use serde::{Deserialize, Serialize};
use wildgate_directory::boot_id::get_boot_id;
use wildgate_directory::data_dir::{ignore_not_found, replace_contents, sync_parent_directories};
use wildgate_node::ShareTenure;
use wildgate_operator_core::{IMPORT_TIME_US, LogContent, LogEntry, LogWrite};
use wildgate_types::{Digest, Round};

use crate::early_round_files::EarlyRoundFiles;
use crate::legacy_files::{ROUND_FILE_NAMES, import_legacy_files, remove_legacy_files};

const LOG_FILE_NAME: &str = "signed-rounds.jsonl";
const FORMAT_VERSION: u32 = 2;
/// The header is padded to this size, which is within one sector, so that it can be overwritten in place.
const HEADER_BYTES: usize = 384;

#[derive(Deserialize)]
struct VersionHeader {
    format_version: u32,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct FileHeader {
    format_version: u32,
    network_id: Digest,
    /// That of the kernel on whose uptime the file's latest times are based.
    boot_id: Option<Digest>,
    boot_time_us: u64,
    /// The `ShareTenure::id` of the writer. Release 0.5.0 stored neither this nor the next two fields.
    tenure_id: Option<u64>,
    /// At least this many bytes follow the header.
    #[serde(default)]
    length: usize,
    /// The CRC-32 of `FORMAT_VERSION`, `boot_time_us` and those bytes.
    checksum: Option<u32>,
}

impl FileHeader {
    fn with_empty_body(self) -> Self {
        let prefix = [&FORMAT_VERSION.to_le_bytes()[..], &self.boot_time_us.to_le_bytes()].concat();
        Self { length: 0, checksum: Some(crc32fast::hash(&prefix)), ..self }
    }

    fn extend_body(self, bytes: &[u8]) -> Self {
        let mut hasher = Hasher::new_with_initial(self.checksum.unwrap_or_default());
        hasher.update(bytes);
        Self { length: self.length + bytes.len(), checksum: Some(hasher.finalize()), ..self }
    }

    fn matches_body(self, body: &[u8]) -> bool {
        let compute_checksum = |bytes| self.with_empty_body().extend_body(bytes).checksum;
        self.checksum.is_none() || body.get(..self.length).and_then(compute_checksum) == self.checksum
    }

    fn encode_line(&self) -> serde_json::Result<String> {
        Ok(format!("{:1$}\n", serde_json::to_string(self)?, HEADER_BYTES - 1))
    }
}

pub(crate) fn encode_lines(values: &[impl Serialize]) -> serde_json::Result<String> {
    values.iter().map(|value| Ok(serde_json::to_string(value)? + "\n")).collect()
}

/// Whether the operator in `directory` may have a file with its signed rounds. Releases up to 0.3.0 wrote none.
pub fn may_have_round_file(directory: &Path) -> bool {
    let mut names = ROUND_FILE_NAMES.into_iter().chain([LOG_FILE_NAME]);
    names.any(|name| !matches!(directory.join(name).try_exists(), Ok(false)))
}

/// Gives the stopped operator in `directory` a complete log with the entries of its other files. No tenure continues it.
pub fn create_complete_log(directory: &Path, network_id: Digest) -> Result<()> {
    let tenure =
        ShareTenure { id: 0, previous_id: None, has_common_origin: false, has_other_directory: false };
    let mut file = LogFile::new(directory, network_id, tenure);
    let mut entries = file.read_content()?.entries;
    entries.push(LogEntry::Complete);
    // The imported commits have the time after `IMPORT_TIME_US`.
    file.replace_entries(IMPORT_TIME_US + 2, &entries)
}

pub(crate) struct LogFile {
    path: PathBuf,
    network_id: Digest,
    boot_id: Option<Digest>,
    tenure: ShareTenure,
    /// That of the last successful write.
    header: Option<FileHeader>,
    early_rounds: EarlyRoundFiles,
}

impl LogFile {
    pub fn new(directory: &Path, network_id: Digest, tenure: ShareTenure) -> Self {
        Self {
            path: directory.join(LOG_FILE_NAME),
            network_id,
            boot_id: get_boot_id(),
            tenure,
            header: None,
            early_rounds: EarlyRoundFiles::new(directory, network_id),
        }
    }

    /// Includes the files of earlier releases. A failed read or a later version is an error, because the next write
    /// would replace an intact file.
    pub fn read_content(&self) -> Result<LogContent> {
        let read_file = || self.decode_content(&ignore_not_found(fs::read(&self.path))?.unwrap_or_default());
        let mut content = read_file().with_context(|| format!("cannot read {}", self.path.display()))?;
        let legacy_entries = import_legacy_files(&self.path, self.network_id)?;
        content.may_be_stale |= !legacy_entries.is_empty();
        content.has_common_origin = self.tenure.has_common_origin;
        content.has_other_directory = self.tenure.has_other_directory;
        // The first entry of a round determines its time.
        content.entries.splice(..0, legacy_entries);
        content.entries.extend(self.early_rounds.read_entries()?);
        Ok(content)
    }

    /// The content lacks `LogEntry::Complete` if `bytes` are empty, damaged or of another network.
    fn decode_content(&self, bytes: &[u8]) -> Result<LogContent> {
        // A power loss can leave a partial last line, on which the operator has not acted.
        let mut lines = bytes.split_inclusive(|byte| *byte == b'\n').filter(|line| line.ends_with(b"\n"));
        let header_line = lines.next().unwrap_or_default();
        let (header, body) =
            (serde_json::from_slice::<FileHeader>(header_line).ok(), &bytes[header_line.len()..]);
        // A matching checksum proves this version, even if the header's digit is damaged.
        if !header.is_some_and(|header| header.checksum.is_some() && header.matches_body(body))
            && let Ok(VersionHeader { format_version }) = serde_json::from_slice(header_line)
        {
            ensure!(
                format_version <= FORMAT_VERSION,
                "format_version is {format_version}; this release reads version {FORMAT_VERSION} at most"
            );
        }
        let Some(header) = header.filter(|header| header.network_id == self.network_id) else {
            return Ok(LogContent::default());
        };
        let mut entries = Vec::from_iter(lines.map(|line| serde_json::from_slice::<LogEntry>(line).ok()));
        if entries.contains(&None) || !header.matches_body(body) {
            tracing::warn!("{} is damaged; copying the other operators' rounds", self.path.display());
            // A false round can only make a draw late, whereas a false commit time could clear a flag.
            entries.retain(|entry| matches!(entry, Some(LogEntry::Rounds { .. })));
        }
        let is_same_boot = self.boot_id.is_some() && header.boot_id == self.boot_id;
        let is_continued = |id| id == self.tenure.id || Some(id) == self.tenure.previous_id;
        Ok(LogContent {
            boot_time_us: is_same_boot.then_some(header.boot_time_us),
            entries: entries.into_iter().flatten().collect(),
            may_be_stale: !header.tenure_id.is_some_and(is_continued) || header.checksum.is_none(),
            ..LogContent::default()
        })
    }

    /// Blocks until `write` is durable. Most writes append, since a temporary file would let `cp` and `tar` fail by chance.
    /// Rounds after `last_regular_round` are early.
    pub fn apply_write(&mut self, write: LogWrite, last_regular_round: Round) -> Result<()> {
        match &write {
            LogWrite::Append(entries) => self
                .append_entries(entries)
                .with_context(|| format!("cannot append to {}", self.path.display()))?,
            LogWrite::Replace { boot_time_us, entries } => self.replace_entries(*boot_time_us, entries)?,
        }
        self.early_rounds.apply_write(&write, last_regular_round)
    }

    fn append_entries(&mut self, entries: &[LogEntry]) -> Result<()> {
        let previous_header = self.header.take().context("the previous write has failed")?;
        let (file, text) = (File::options().write(true).open(&self.path)?, encode_lines(entries)?);
        let end_offset = (HEADER_BYTES + previous_header.length) as u64;
        ensure!(file.metadata()?.len() == end_offset, "another program has changed its size");
        file.write_all_at(text.as_bytes(), end_offset)?;
        file.sync_data()?;
        // After the fsync, so that no power loss leaves a header that is ahead of its lines. The next fsync includes it.
        let header = previous_header.extend_body(text.as_bytes());
        file.write_all_at(header.encode_line()?.as_bytes(), 0)?;
        self.header = Some(header);
        Ok(())
    }

    fn replace_entries(&mut self, boot_time_us: u64, entries: &[LogEntry]) -> Result<()> {
        let body = encode_lines(entries)?;
        let header = FileHeader {
            format_version: FORMAT_VERSION,
            network_id: self.network_id,
            boot_id: self.boot_id,
            boot_time_us,
            tenure_id: Some(self.tenure.id),
            length: 0,
            checksum: None,
        };
        let header = header.with_empty_body().extend_body(body.as_bytes());
        let text = header.encode_line()? + &body;
        replace_contents(&self.path, true, |file| file.write_all(text.as_bytes()))?;
        self.header = Some(header);
        remove_legacy_files(&self.path)?;
        sync_parent_directories(&self.path)
            .with_context(|| format!("cannot sync the directories of {}", self.path.display()))
    }
}

#[cfg(test)]
mod tests {
    use wildgate_types::ByteArray;

    use super::*;

    const TENURE: ShareTenure =
        ShareTenure { id: u64::MAX, previous_id: None, has_common_origin: false, has_other_directory: false };
    const LAST_REGULAR_ROUND: Round = Round(10);

    fn build_entry(round: u64) -> LogEntry {
        LogEntry::Rounds { range: Round(round).into(), time_us: round }
    }

    fn open_file(directory: &Path, tenure: ShareTenure) -> LogFile {
        LogFile::new(directory, ByteArray([1; _]), tenure)
    }

    /// Returns a file with round 1, `LogEntry::Complete` and round 2.
    fn create_file(directory: &Path) -> LogFile {
        let mut file = open_file(directory, TENURE);
        let entries = vec![build_entry(1), LogEntry::Complete];
        file.apply_write(LogWrite::Replace { boot_time_us: 7, entries }, LAST_REGULAR_ROUND).unwrap();
        file.apply_write(LogWrite::Append(vec![build_entry(2)]), LAST_REGULAR_ROUND).unwrap();
        file
    }

    #[test]
    fn times_continue_only_in_the_same_boot_and_entries_only_in_the_same_network() {
        let directory = tempfile::tempdir().unwrap();
        let file = create_file(directory.path());
        let entries = vec![build_entry(1), LogEntry::Complete, build_entry(2)];
        let content = LogContent { boot_time_us: Some(7), entries, ..LogContent::default() };
        assert_eq!(file.read_content().unwrap(), content);
        let rebooted_file = LogFile { boot_id: Some(ByteArray([3; _])), ..file };
        assert_eq!(rebooted_file.read_content().unwrap(), LogContent { boot_time_us: None, ..content });
        let foreign_file = LogFile::new(directory.path(), ByteArray([2; _]), TENURE);
        assert_eq!(foreign_file.read_content().unwrap(), LogContent::default());
    }

    #[test]
    fn a_file_is_stale_unless_the_tenure_continues_that_of_its_writer() {
        let directory = tempfile::tempdir().unwrap();
        create_file(directory.path());
        for (previous_id, expected) in [(Some(TENURE.id), false), (Some(2), true), (None, true)] {
            let file = open_file(directory.path(), ShareTenure { id: 1, previous_id, ..TENURE });
            assert_eq!(file.read_content().unwrap().may_be_stale, expected, "previous_id is {previous_id:?}");
        }
    }

    #[test]
    fn a_partial_line_of_an_unconfirmed_append_is_ignored() {
        let directory = tempfile::tempdir().unwrap();
        let file = create_file(directory.path());
        let expected = file.read_content().unwrap();
        fs::write(&file.path, fs::read_to_string(&file.path).unwrap() + r#"{"rounds":"#).unwrap();
        assert_eq!(file.read_content().unwrap(), expected);
    }

    #[test]
    fn a_damaged_log_is_incomplete_and_keeps_its_intact_rounds() {
        let directory = tempfile::tempdir().unwrap();
        let file = create_file(directory.path());
        let text = fs::read_to_string(&file.path).unwrap();
        for (damaged_text, expected) in [
            (&text[..text.len() - 1], vec![build_entry(1)]),
            (&text.replace(r#""time_us":1"#, "damaged"), vec![build_entry(2)]),
            (&text[1..], vec![]),
            ("", vec![]),
        ] {
            fs::write(&file.path, damaged_text).unwrap();
            assert_eq!(file.read_content().unwrap().entries, expected, "{damaged_text}");
        }
    }

    #[test]
    fn no_truncation_or_changed_byte_gives_a_trusted_log_with_other_entries() {
        let directory = tempfile::tempdir().unwrap();
        let file = create_file(directory.path());
        let (bytes, intact) = (fs::read(&file.path).unwrap(), file.read_content().unwrap());
        for offset in 0..bytes.len() {
            let mut changed_bytes = bytes.clone();
            changed_bytes[offset] ^= 1;
            let zeroed_bytes = [&bytes[..offset], &vec![0; bytes.len() - offset]].concat();
            for damaged_bytes in [&bytes[..offset], &changed_bytes, &zeroed_bytes] {
                let content = file.decode_content(damaged_bytes).unwrap();
                let is_trusted = content.entries.contains(&LogEntry::Complete) && !content.may_be_stale;
                assert!(!is_trusted || content.entries == intact.entries, "offset is {offset}");
            }
        }
    }

    #[test]
    fn a_backup_that_is_restored_over_the_directory_removes_no_early_round() {
        let directory = tempfile::tempdir().unwrap();
        let mut file = create_file(directory.path());
        let backup = fs::read(&file.path).unwrap();
        file.apply_write(LogWrite::Append(vec![build_entry(3), build_entry(50)]), LAST_REGULAR_ROUND)
            .unwrap();
        fs::write(&file.path, backup).unwrap();
        let mut file = open_file(directory.path(), TENURE);
        let entries = file.read_content().unwrap().entries;
        assert_eq!(entries[3..], [LogEntry::Rounds { range: Round(50).into(), time_us: 0 }]);
        for (round, expected_file_count) in [(LAST_REGULAR_ROUND, 2), (Round(50), 1)] {
            file.apply_write(LogWrite::Replace { boot_time_us: 7, entries: entries.clone() }, round).unwrap();
            assert_eq!(fs::read_dir(directory.path()).unwrap().count(), expected_file_count);
        }
    }

    #[test]
    fn a_later_version_and_a_failed_read_are_errors() {
        let directory = tempfile::tempdir().unwrap();
        let file = open_file(directory.path(), TENURE);
        fs::write(&file.path, "{\"format_version\": 3}\n").unwrap();
        assert!(format!("{:#}", file.read_content().unwrap_err()).contains("format_version is 3"));
        fs::remove_file(&file.path).unwrap();
        fs::create_dir(&file.path).unwrap();
        assert!(file.read_content().is_err());
    }

    #[test]
    fn an_append_does_not_create_a_deleted_file() {
        let directory = tempfile::tempdir().unwrap();
        let mut file = create_file(directory.path());
        fs::remove_file(&file.path).unwrap();
        assert!(file.apply_write(LogWrite::Append(vec![build_entry(3)]), LAST_REGULAR_ROUND).is_err());
    }
}
