//! Torn writes and corruption, at every offset of a small log.

use std::fs;
use std::path::PathBuf;

use proptest::prelude::*;
use tempfile::{TempDir, tempdir};
use wildgate_storage::*;
use wildgate_types::*;

use crate::chain::*;

const BLOCK_COUNT: u32 = 5;
const FILE_HEADER_BYTES: usize = 52;

struct Fixture {
    directory: TempDir,
    path: PathBuf,
    chain: Chain,
    /// The file without its zeroed tail.
    bytes: Vec<u8>,
    /// The end offset of each vote's write.
    vote_ends: Vec<usize>,
}

impl Fixture {
    fn new() -> Self {
        let (directory, chain) = (tempdir().unwrap(), Chain::new(BLOCK_COUNT));
        let path = directory.path().join(LOG_FILE_NAME);
        let append_vote = |block| {
            // Opening fsyncs the previous vote, and an append without an fsync zeroes nothing ahead.
            Log::open(directory.path(), NETWORK_ID).unwrap().append(&build_vote_records(block)).unwrap();
            fs::metadata(&path).unwrap().len() as usize
        };
        let vote_ends = chain.blocks.iter().map(append_vote).collect();
        Self { bytes: fs::read(&path).unwrap(), directory, path, chain, vote_ends }
    }

    fn read_snapshot(&self, bytes: &[u8]) -> LogReader {
        // A new file, because ext4 flushes one that is rewritten through truncation.
        fs::remove_file(&self.path).unwrap();
        fs::write(&self.path, bytes).unwrap();
        let snapshot = LogReader::open(self.directory.path(), NETWORK_ID).unwrap();
        self.chain.assert_prefix(&snapshot);
        snapshot
    }

    fn open_log(&self) -> Log {
        Log::open(self.directory.path(), NETWORK_ID).unwrap()
    }

    fn flip_byte(&self, offset: usize) -> Vec<u8> {
        let mut bytes = self.bytes.clone();
        bytes[offset] ^= 1 << (offset % 8);
        bytes
    }

    fn get_last_vote_offset(&self) -> usize {
        self.vote_ends[self.vote_ends.len() - 2]
    }

    fn find_data_offset(&self, height: Height) -> usize {
        let data = encode_value(&build_data(&self.chain.blocks[height.to_usize() - 1]).unwrap());
        self.bytes.windows(data.len()).position(|window| window == data).unwrap() + data.len() / 2
    }
}

fn count_votes(log: &LogReader) -> usize {
    log.get_voting_state().map_or(0, |state| state.last_voted.step as usize)
}

#[test]
fn truncation_at_any_offset_keeps_exactly_the_complete_votes() {
    let fixture = Fixture::new();
    for size in FILE_HEADER_BYTES..=fixture.bytes.len() {
        let snapshot = fixture.read_snapshot(&fixture.bytes[..size]);
        assert_eq!(snapshot.get_damage().corrupt_offset, None);
        assert_eq!(count_votes(&snapshot), fixture.vote_ends.partition_point(|&end| end <= size));
    }
}

#[test]
fn a_flipped_bit_before_the_last_fsync_never_restores_an_old_voting_state() {
    let fixture = Fixture::new();
    for offset in FILE_HEADER_BYTES..fixture.get_last_vote_offset() {
        let snapshot = fixture.read_snapshot(&fixture.flip_byte(offset));
        let damage = snapshot.get_damage();
        if damage.damaged_data_count == 1 {
            fixture.chain.assert_complete(&snapshot);
        } else {
            assert!(damage.corrupt_offset.is_some_and(|start| start <= offset as u64), "offset {offset}");
            assert_eq!(snapshot.get_voting_state(), None);
            let intact_vote_count = fixture.vote_ends.partition_point(|&end| end <= offset);
            assert!(snapshot.get_committed_height().to_usize() + 2 >= intact_vote_count);
        }
    }
}

#[test]
fn a_write_whose_later_part_reached_the_disk_first_is_torn_not_corrupt() {
    let fixture = Fixture::new();
    let start = fixture.get_last_vote_offset();
    for end in start + 1..fixture.bytes.len() {
        let mut bytes = fixture.bytes.clone();
        bytes[start..end].fill(0);
        let snapshot = fixture.read_snapshot(&bytes);
        assert_eq!(
            (snapshot.get_damage().corrupt_offset, count_votes(&snapshot)),
            (None, BLOCK_COUNT as usize - 1)
        );
    }
}

#[test]
fn damaged_data_in_the_last_write_does_not_lose_its_vote() {
    let fixture = Fixture::new();
    let snapshot =
        fixture.read_snapshot(&fixture.flip_byte(fixture.find_data_offset(Height(BLOCK_COUNT.into()))));
    fixture.chain.assert_complete(&snapshot);
    assert_eq!(snapshot.get_damage(), Damage { damaged_data_count: 1, ..Damage::default() });
}

#[test]
fn a_lost_voting_state_stays_lost_until_a_new_one_is_appended() {
    let fixture = Fixture::new();
    for offset in [0, 9, 20, fixture.vote_ends[2], fixture.vote_ends[2] + 30] {
        fs::write(&fixture.path, fixture.flip_byte(offset)).unwrap();
        assert_eq!(fixture.open_log().get_voting_state(), None);
        let mut log = fixture.open_log();
        assert_eq!((log.get_voting_state(), log.get_damage()), (None, Damage::default()));
        assert_eq!(log.get_committed_height(), Height(u64::from(offset > FILE_HEADER_BYTES)));
        fixture.chain.append_votes(&mut log);
        drop(log);
        fixture.chain.assert_complete(&fixture.open_log());
    }
}

#[test]
fn damaged_data_is_missing_until_it_is_appended_again() {
    let fixture = Fixture::new();
    let mut log = fixture.open_log();
    fs::write(&fixture.path, fixture.flip_byte(fixture.find_data_offset(Height(2)))).unwrap();
    assert_eq!(log.read_data(Height(2)), None);
    assert_eq!(log.list_missing_heights(Height(0), 9), [Height(2)]);
    let snapshot = LogReader::open(fixture.directory.path(), NETWORK_ID).unwrap();
    assert_eq!(snapshot.list_missing_heights(Height(0), 9), [Height(2)]);

    log.append(&[build_data_record(&fixture.chain.blocks[1]).unwrap()]).unwrap();
    drop(log);
    let log = fixture.open_log();
    fixture.chain.assert_complete(&log);
    assert_eq!(log.count_missing_heights(), 0);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn a_log_with_any_overwritten_range_can_be_completed(
        start: prop::sample::Index,
        garbage in prop::collection::vec(any::<u8>(), 1..1_500),
    ) {
        let fixture = Fixture::new();
        let mut bytes = fixture.bytes.clone();
        let start = start.index(bytes.len());
        bytes.splice(start..bytes.len().min(start + garbage.len()), garbage);
        fs::write(&fixture.path, bytes).unwrap();
        let mut log = fixture.open_log();
        fixture.chain.assert_prefix(&log);
        fixture.chain.append_votes(&mut log);
        drop(log);
        fixture.chain.assert_complete(&fixture.open_log());
    }
}

#[test]
fn an_intact_frame_in_an_unknown_encoding_is_refused_and_kept() {
    let fixture = Fixture::new();
    let salt = u32::from_le_bytes(fixture.bytes[44..48].try_into().unwrap());
    for offset in [FILE_HEADER_BYTES, fixture.get_last_vote_offset()] {
        // The body of a block is not that of a commit, which is kind 4. Kind 99 does not exist.
        for kind in [4, 99] {
            let (mut bytes, mut hasher) = (fixture.bytes.clone(), crc32fast::Hasher::new_with_initial(salt));
            bytes[offset] = kind;
            hasher.update(&[&(offset as u64).to_le_bytes(), &bytes[offset..offset + 10]].concat());
            bytes[offset + 10..offset + 14].copy_from_slice(&hasher.finalize().to_le_bytes());
            fs::write(&fixture.path, &bytes).unwrap();
            let result = Log::open(fixture.directory.path(), NETWORK_ID);
            assert!(matches!(result, Err(StorageError::UnknownEncoding { .. })), "kind is {kind}");
            assert!(fs::read(&fixture.path).unwrap() == bytes);
        }
    }
}

#[test]
fn a_torn_shard_beside_an_intact_vote_is_missing_once_its_block_is_committed() {
    let (fixture, height) = (Fixture::new(), Height(BLOCK_COUNT.into()));
    fs::write(&fixture.path, fixture.flip_byte(fixture.find_data_offset(height))).unwrap();
    let mut log = fixture.open_log();
    for block in &Chain::new(BLOCK_COUNT + 2).blocks[height.to_usize()..] {
        log.append(&build_vote_records(block)).unwrap();
    }
    assert_eq!(log.list_missing_heights(Height(0), 9), [height]);
}

#[test]
fn damage_to_an_open_log_is_reported() {
    let damage_functions: [fn(&Fixture); 4] = [
        |fixture| fs::remove_file(&fixture.path).unwrap(),
        |fixture| drop(fixture.read_snapshot(&fixture.bytes)),
        |fixture| fs::write(&fixture.path, fixture.flip_byte(20)).unwrap(),
        |fixture| fs::write(&fixture.path, fixture.flip_byte(FILE_HEADER_BYTES + 30)).unwrap(),
    ];
    for damage_log in damage_functions {
        let fixture = Fixture::new();
        let log = fixture.open_log();
        assert!(log.find_new_damage().is_none());
        damage_log(&fixture);
        log.read_block(Height(1));
        assert!(log.find_new_damage().is_some());
    }
}

#[test]
fn an_overwrite_with_an_older_copy_is_reported_before_and_after_further_appends() {
    for later_count in [0, 100] {
        let (fixture, chain) = (Fixture::new(), Chain::new(200));
        let mut log = fixture.open_log();
        let append_votes = |log: &mut Log, blocks: &[Block]| {
            blocks.iter().for_each(|block| log.append(&build_vote_records(block)).unwrap());
        };
        append_votes(&mut log, &chain.blocks[BLOCK_COUNT as usize..100]);
        assert!(log.find_new_damage().is_none());
        fs::write(&fixture.path, &fixture.bytes).unwrap();
        append_votes(&mut log, &chain.blocks[100..][..later_count]);
        assert!(log.find_new_damage().is_some(), "later_count is {later_count}");
    }
}
