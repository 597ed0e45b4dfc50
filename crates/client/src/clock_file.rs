//! Keeps the commit times of a writer's draws across a crash of its process. `docs/formats.md` has the format.
//!
//! It matters for the times that have not reached the operators: without it, those draws can become late. A thread
//! fsyncs it, and nothing waits for that, since the operators store a time before a header states its cutoff.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::mpsc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use rustix::time::{ClockId, clock_gettime};
use wildgate_directory::boot_id::get_boot_id;
use wildgate_directory::data_dir::sync_parent_directories;
use wildgate_producer::CommitTime;
use wildgate_types::{Digest, Height, ProducerClock, encode_value, hash_parts};

const FORMAT_VERSION: u32 = 3;
/// Bounds the fsyncs under a stream of draws.
const SYNC_INTERVAL: Duration = Duration::from_millis(500);

/// Starts a thread that fsyncs `file` after each request, and ends with the returned sender.
fn start_sync_thread(file: File, path: &Path) -> io::Result<mpsc::SyncSender<()>> {
    let (sender, requests) = mpsc::sync_channel(1);
    let mut new_path = Some(path.to_owned());
    std::thread::Builder::new().name("clock-file".into()).spawn(move || {
        for () in requests {
            match file.sync_data().and_then(|()| new_path.as_deref().map_or(Ok(()), sync_parent_directories))
            {
                Ok(()) => new_path = None,
                Err(error) => tracing::warn!(%error, "cannot sync the commit times of draws"),
            }
            std::thread::sleep(SYNC_INTERVAL);
        }
    })?;
    Ok(sender)
}

/// It excludes a suspension of the machine, so an age on it is a lower bound.
fn read_monotonic_time_us() -> u64 {
    Duration::try_from(clock_gettime(ClockId::Monotonic)).unwrap_or_default().as_micros() as u64
}

#[derive(BorshSerialize, BorshDeserialize)]
struct StoredCommit {
    clock: ProducerClock,
    block_hash: Option<Digest>,
    /// On the monotonic clock. `u64::MAX` if it is unknown, which gives an age of 0.
    time_us: u64,
}

pub struct ClockFile {
    file: File,
    network_id: Digest,
    boot_id: Option<Digest>,
    sync_requests: mpsc::SyncSender<()>,
    /// What the file held when it was opened.
    commits: Vec<StoredCommit>,
}

impl ClockFile {
    /// Creates the file if it is absent.
    pub fn open(path: &Path, network_id: Digest) -> io::Result<Self> {
        let mut file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let sync_requests = start_sync_thread(file.try_clone()?, path)?;
        let mut clock_file =
            Self { file, network_id, boot_id: get_boot_id(), sync_requests, commits: Vec::new() };
        clock_file.commits = clock_file.decode_commits(&bytes).unwrap_or_default();
        Ok(clock_file)
    }

    /// `None` if `bytes` are damaged, of another network or of a later version.
    fn decode_commits(&self, bytes: &[u8]) -> Option<Vec<StoredCommit>> {
        let entries: Vec<(ProducerClock, Option<Digest>)> = match u32::deserialize(&mut &bytes[..]).ok()? {
            1 => self
                .decode_content::<Vec<ProducerClock>>(bytes)?
                .into_iter()
                .map(|clock| (clock, None))
                .collect(),
            2 => {
                let entries = self.decode_content::<Vec<(ProducerClock, Option<Digest>, Height)>>(bytes)?;
                entries.into_iter().map(|(clock, block_hash, _)| (clock, block_hash)).collect()
            }
            FORMAT_VERSION => {
                let (boot_id, commits) = self.decode_content::<(Option<Digest>, Vec<StoredCommit>)>(bytes)?;
                if boot_id.is_some() && boot_id == self.boot_id {
                    return Some(commits);
                }
                commits.into_iter().map(|commit| (commit.clock, commit.block_hash)).collect()
            }
            _ => return None,
        };
        let build_commit = |(clock, block_hash)| StoredCommit { clock, block_hash, time_us: u64::MAX };
        Some(entries.into_iter().map(build_commit).collect())
    }

    fn decode_content<Content: BorshSerialize + BorshDeserialize>(&self, bytes: &[u8]) -> Option<Content> {
        let (version, content) = <(u32, Content)>::deserialize(&mut &bytes[..]).ok()?;
        bytes.starts_with(&self.encode_content(version, &content)).then_some(content)
    }

    fn encode_content(&self, version: u32, content: &impl BorshSerialize) -> Vec<u8> {
        let bytes = encode_value(&(version, content));
        [&bytes[..], &hash_parts(&[&self.network_id.0, &bytes]).0].concat()
    }

    /// Those that the file held when it was opened, with their present ages.
    pub(crate) fn list_commit_times(&self) -> Vec<CommitTime> {
        let now_us = read_monotonic_time_us();
        let convert_commit = |&StoredCommit { clock, block_hash, time_us }: &StoredCommit| CommitTime {
            height: clock.verified_height,
            block_hash,
            clock_round: clock.round,
            age: Duration::from_micros(now_us.saturating_sub(time_us)),
        };
        self.commits.iter().map(convert_commit).collect()
    }

    /// One system call, which a crash cannot divide. The rest of a longer list may follow.
    pub(crate) fn write_commit_times(&self, times: &[CommitTime]) -> io::Result<()> {
        let now_us = read_monotonic_time_us();
        let convert_time = |&CommitTime { height, block_hash, clock_round, age }: &CommitTime| StoredCommit {
            clock: ProducerClock { round: clock_round, verified_height: height },
            block_hash,
            time_us: now_us.saturating_sub(age.as_micros() as u64),
        };
        let commits = Vec::from_iter(times.iter().map(convert_time));
        self.file.write_all_at(&self.encode_content(FORMAT_VERSION, &(self.boot_id, commits)), 0)?;
        // If the channel is full, the queued request covers this write.
        _ = self.sync_requests.try_send(());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use wildgate_types::{ByteArray, Round};

    use super::*;

    const AGE: Duration = Duration::from_millis(700);
    const COMMIT: CommitTime = CommitTime {
        height: Height(9),
        block_hash: Some(ByteArray([7; 32])),
        clock_round: Round(5),
        age: Duration::ZERO,
    };

    fn open_file(directory: &tempfile::TempDir, id_byte: u8) -> ClockFile {
        ClockFile::open(&directory.path().join("clocks.bin"), ByteArray([id_byte; 32])).unwrap()
    }

    #[test]
    fn returns_the_last_times_unless_they_are_damaged_or_of_another_network() {
        let directory = tempfile::tempdir().unwrap();
        let (file, start_time) = (open_file(&directory, 1), Instant::now());
        assert_eq!(file.list_commit_times(), []);
        file.write_commit_times(&[COMMIT; 2]).unwrap();
        file.write_commit_times(&[CommitTime { age: AGE, ..COMMIT }]).unwrap();
        let times = open_file(&directory, 1).list_commit_times();
        assert_eq!(times, [CommitTime { age: times[0].age, ..COMMIT }]);
        assert!((AGE..=AGE + start_time.elapsed()).contains(&times[0].age), "{times:?}");
        assert_eq!(open_file(&directory, 2).list_commit_times(), []);
        file.file.write_all_at(&[4], 45).unwrap();
        assert_eq!(open_file(&directory, 1).list_commit_times(), []);
    }

    #[test]
    fn a_time_of_another_boot_keeps_its_clock_round_and_has_age_zero() {
        let directory = tempfile::tempdir().unwrap();
        let file = ClockFile { boot_id: Some(ByteArray([3; 32])), ..open_file(&directory, 1) };
        file.write_commit_times(&[CommitTime { age: AGE, ..COMMIT }]).unwrap();
        assert_eq!(open_file(&directory, 1).list_commit_times(), [COMMIT]);
    }

    #[test]
    fn versions_1_and_2_are_read_with_age_zero() {
        let directory = tempfile::tempdir().unwrap();
        let file = open_file(&directory, 1);
        let clock = ProducerClock { round: COMMIT.clock_round, verified_height: COMMIT.height };
        file.file.write_all_at(&file.encode_content(1, &vec![clock]), 0).unwrap();
        assert_eq!(open_file(&directory, 1).list_commit_times(), [CommitTime { block_hash: None, ..COMMIT }]);
        file.file
            .write_all_at(&file.encode_content(2, &vec![(clock, COMMIT.block_hash, Height(4))]), 0)
            .unwrap();
        assert_eq!(open_file(&directory, 1).list_commit_times(), [COMMIT]);
    }

    #[test]
    fn the_file_of_release_0_4_0_is_read() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("clocks.bin");
        let fixture_path = "../cli/tests/fixtures/release-0.4.0/killed/data/gateways/0/clocks.bin";
        std::fs::copy(Path::new(env!("CARGO_MANIFEST_DIR")).join(fixture_path), &path).unwrap();
        let network_id = "c0ec4a6f3603afa1d386284caf66c439300400a8b1771c11b33fa26f19fa4ee6".parse().unwrap();
        let block_hash = "868b3af6520c9046eaf78dc08e9d91a779efbc9c1e306ece16477be41df3129d".parse().ok();
        let expected =
            CommitTime { height: Height(93), block_hash, clock_round: Round(8), age: Duration::ZERO };
        assert_eq!(ClockFile::open(&path, network_id).unwrap().list_commit_times(), [expected]);
    }
}
