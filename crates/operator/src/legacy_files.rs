//! Converts an operator's files of releases 0.3.0 and 0.4.0 to entries of its `SigningLog`.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use anyhow::Result;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use wildgate_directory::data_dir::{read_json_up_to_version, remove_file};
use wildgate_operator_core::{IMPORT_TIME_US, LogEntry};
use wildgate_types::{Digest, ProducerClock, Round, RoundRange};

/// Each file's name and highest `format_version`.
const ROUND_FILE: (&str, u32) = ("round.json", 1);
const EARLY_ROUND_FILE: (&str, u32) = ("early-rounds.json", 2);
const READING_FILE: (&str, u32) = ("readings.json", 2);
pub(crate) const ROUND_FILE_NAMES: [&str; 2] = [ROUND_FILE.0, EARLY_ROUND_FILE.0];

#[derive(Deserialize)]
struct PublishedRound {
    round: Round,
}

#[derive(Deserialize)]
struct EarlyRound {
    first_round: Round,
    published: PublishedRound,
}

#[derive(Deserialize)]
struct ReadingAnchor {
    block_hash: Digest,
}

#[derive(Deserialize)]
struct Reading {
    clock: ProducerClock,
    /// Release 0.3.0 stored none, so its readings identify no block.
    anchor: Option<ReadingAnchor>,
}

#[derive(Deserialize)]
struct RoundFile {
    network_id: Digest,
    published: PublishedRound,
}

#[derive(Deserialize)]
struct EarlyRoundFile {
    network_id: Digest,
    rounds: Vec<EarlyRound>,
}

#[derive(Deserialize)]
struct ReadingFile {
    network_id: Digest,
    readings: BTreeMap<u16, Vec<Reading>>,
}

/// `None` if the file is absent or damaged. Damage also clears `is_intact`.
fn read_file<Content: DeserializeOwned>(
    log_path: &Path,
    (name, max_version): (&str, u32),
    is_intact: &mut bool,
) -> Result<Option<Content>> {
    match read_json_up_to_version(&log_path.with_file_name(name), max_version) {
        Err(error) if error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::NotFound) => Ok(None),
        Err(error) if error.is::<serde_json::Error>() => {
            tracing::warn!("ignoring a damaged file: {error:#}");
            *is_intact = false;
            Ok(None)
        }
        result => result.map(Some),
    }
}

/// Reads the files beside `log_path`. They have no times, so their rounds precede every commit, and the commits of
/// their readings precede every later round.
pub(crate) fn import_legacy_files(log_path: &Path, network_id: Digest) -> Result<Vec<LogEntry>> {
    let mut is_intact = true;
    let round_file = read_file::<RoundFile>(log_path, ROUND_FILE, &mut is_intact)?
        .filter(|file| file.network_id == network_id);
    let early_file = read_file::<EarlyRoundFile>(log_path, EARLY_ROUND_FILE, &mut is_intact)?
        .filter(|file| file.network_id == network_id);
    let reading_file = read_file::<ReadingFile>(log_path, READING_FILE, &mut is_intact)?
        .filter(|file| file.network_id == network_id);

    let due_range = round_file.map(|file| RoundRange { first: Round(1), last: file.published.round });
    let early_rounds = early_file.into_iter().flat_map(|file| file.rounds);
    let early_ranges =
        early_rounds.map(|early| RoundRange { first: early.first_round, last: early.published.round });
    let rounds = due_range
        .into_iter()
        .chain(early_ranges)
        .map(|range| LogEntry::Rounds { range, time_us: IMPORT_TIME_US });
    let readings = reading_file.into_iter().flat_map(|file| file.readings.into_values().flatten());
    let commits = readings.filter_map(|Reading { clock, anchor }| {
        Some(LogEntry::Commit {
            block_hash: anchor?.block_hash,
            time_us: IMPORT_TIME_US + 1,
            clock_round: clock.round,
        })
    });
    Ok(rounds.chain(commits).chain(due_range.filter(|_| is_intact).map(|_| LogEntry::Complete)).collect())
}

/// Call it once the log has their entries. They would otherwise pass for a complete log after its loss.
pub(crate) fn remove_legacy_files(log_path: &Path) -> Result<()> {
    [ROUND_FILE, EARLY_ROUND_FILE, READING_FILE]
        .into_iter()
        .try_for_each(|(name, _)| remove_file(&log_path.with_file_name(name)))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    const FIXTURE_PATH: &str =
        concat!(env!("CARGO_MANIFEST_DIR"), "/../cli/tests/fixtures/release-0.4.0/killed/data/operators/0");
    const NETWORK_ID: &str = "c0ec4a6f3603afa1d386284caf66c439300400a8b1771c11b33fa26f19fa4ee6";

    fn copy_fixture() -> tempfile::TempDir {
        let directory = tempfile::tempdir().unwrap();
        for (name, _) in [ROUND_FILE, EARLY_ROUND_FILE, READING_FILE] {
            fs::copy(Path::new(FIXTURE_PATH).join(name), directory.path().join(name)).unwrap();
        }
        directory
    }

    fn import_directory(directory: &tempfile::TempDir) -> Result<Vec<LogEntry>> {
        import_legacy_files(&directory.path().join("log"), NETWORK_ID.parse().unwrap())
    }

    #[test]
    fn the_files_of_release_0_4_0_give_a_complete_log_of_their_network_only() {
        let build_rounds = |first, last| LogEntry::Rounds {
            range: RoundRange { first: Round(first), last: Round(last) },
            time_us: 0,
        };
        let build_commit = |hash: &str| LogEntry::Commit {
            block_hash: hash.parse().unwrap(),
            time_us: 1,
            clock_round: Round(8),
        };
        let expected = [
            build_rounds(1, 9),
            build_rounds(8, 8),
            build_commit("868b3af6520c9046eaf78dc08e9d91a779efbc9c1e306ece16477be41df3129d"),
            build_commit("8c6e9347710b8893c893d66e7a0295de68fababd80b5a21a6f94a100b949de08"),
            LogEntry::Complete,
        ];
        let directory = copy_fixture();
        assert_eq!(import_directory(&directory).unwrap(), expected);
        assert_eq!(import_legacy_files(&directory.path().join("log"), Digest::default()).unwrap(), []);
    }

    #[test]
    fn a_damaged_file_leaves_the_log_incomplete_and_a_later_version_is_an_error() {
        for (name, _) in [ROUND_FILE, EARLY_ROUND_FILE] {
            let directory = copy_fixture();
            fs::write(directory.path().join(name), "damaged").unwrap();
            let entries = import_directory(&directory).unwrap();
            assert!(entries.len() == 3 && !entries.contains(&LogEntry::Complete), "{entries:?}");
            fs::write(directory.path().join(name), r#"{"format_version": 3}"#).unwrap();
            assert!(import_directory(&directory).is_err());
        }
    }
}
