//! An undamaged log.

use std::fs;

use proptest::prelude::*;
use rustix::time::{ClockId, clock_gettime};
use tempfile::tempdir;
use wildgate_storage::*;
use wildgate_types::*;

use crate::chain::*;

#[test]
fn a_log_reads_the_same_while_open_and_after_reopening() {
    let (root, chain) = (tempdir().unwrap(), Chain::new(700));
    let directory = root.path().join("validators/0");
    let mut log = Log::open(&directory, NETWORK_ID).unwrap();
    assert_eq!(
        (log.get_voting_state(), log.get_latest_proof(), log.read_block(Height(0))),
        (None, None, None)
    );
    chain.append_votes(&mut log);
    chain.assert_complete(&log);
    drop(log);
    let log = Log::open(&directory, NETWORK_ID).unwrap();
    chain.assert_complete(&log);
    assert_eq!((log.get_damage(), log.count_missing_heights()), (Damage::default(), 0));
}

#[test]
fn late_data_fills_heights_whose_index_entries_have_left_memory() {
    let (directory, chain) = (tempdir().unwrap(), Chain::new(1_000));
    let mut log = Log::open(directory.path(), NETWORK_ID).unwrap();
    let mut records: Vec<_> = chain.blocks.iter().flat_map(build_vote_records).collect();
    let data: Vec<_> = records.extract_if(.., |record| matches!(record, LogRecord::Data { .. })).collect();
    log.append(&records).unwrap();
    for (index, records) in data.chunks(100).rev().enumerate() {
        assert_eq!(log.list_missing_heights(Height(0), 1), [Height(1)], "before group {index}");
        log.append(records).unwrap();
        chain.assert_prefix(&log);
    }
    assert_eq!(log.count_missing_heights(), 0);
    drop(log);
    let mut visited = Vec::new();
    let visit_event = |event: wildgate_storage::ReplayEvent<'_>| {
        if let wildgate_storage::ReplayEvent::Committed(block) = event {
            visited.push(block.clone());
        }
    };
    let log = Log::open_and_visit(directory.path(), NETWORK_ID, visit_event).unwrap();
    assert!(visited == chain.blocks[..998]);
    chain.assert_complete(&log);
    assert_eq!(log.count_missing_heights(), 0);
}

#[test]
fn a_vote_stores_its_certificate_once() {
    let (directory, chain) = (tempdir().unwrap(), Chain::new(5));
    chain.write_log(directory.path());
    let bytes = fs::read(directory.path().join(LOG_FILE_NAME)).unwrap();
    let certificate = encode_value(&chain.blocks[3].parent_certificate);
    assert_eq!(bytes.windows(certificate.len()).filter(|window| *window == certificate).count(), 1);
}

#[test]
fn orphans_are_ignored_and_late_data_fills_missing_heights() {
    let (directory, chain) = (tempdir().unwrap(), Chain::new(6));
    let orphan = Block { proposer_time_ms: 1, ..chain.blocks[0].clone() };
    let mut log = Log::open(directory.path(), NETWORK_ID).unwrap();
    let mut records = vec![LogRecord::Block(orphan.clone()), build_data_record(&orphan).unwrap()];
    records.extend(chain.blocks.iter().cloned().map(LogRecord::Block));
    records.extend([LogRecord::Commit(certify_block(&chain.blocks[5])), build_data_record(&orphan).unwrap()]);
    log.append(&records).unwrap();
    assert_eq!(log.list_missing_heights(Height(0), 9), [1, 2, 4, 5].map(Height));
    assert_eq!(log.list_missing_heights(Height(2), 2), [2, 4].map(Height));

    log.append(&[&chain.blocks[1], &chain.blocks[4]].map(|block| build_data_record(block).unwrap())).unwrap();
    for log in [log.get_reader(), LogReader::open(directory.path(), NETWORK_ID).unwrap()] {
        chain.assert_prefix(&log);
        assert_eq!(log.list_missing_heights(Height(0), 9), [1, 4].map(Height));
    }
}

#[test]
fn a_commit_of_unknown_blocks_is_refused_and_has_no_effect() {
    let (directory, chain) = (tempdir().unwrap(), Chain::new(6));
    let mut log = Log::open(directory.path(), NETWORK_ID).unwrap();
    let error = log.append(&[LogRecord::Commit(certify_block(&chain.blocks[3]))]).unwrap_err();
    assert!(matches!(error, StorageError::UnlinkedCommit { height: Height(3) }), "{error}");
    chain.append_votes(&mut log);
    chain.assert_complete(&LogReader::open(directory.path(), NETWORK_ID).unwrap());
}

#[test]
fn a_second_writer_another_network_and_another_version_are_refused() {
    let directory = tempdir().unwrap();
    let log = Log::open(directory.path(), NETWORK_ID).unwrap();
    assert!(matches!(Log::open(directory.path(), NETWORK_ID), Err(StorageError::Locked { .. })));
    assert!(matches!(roll_back(directory.path()), Err(StorageError::Locked { .. })));
    drop(log);
    let message = Log::open(directory.path(), Digest::default()).err().unwrap().to_string();
    assert!(message.contains(&format!("belongs to network {NETWORK_ID}")), "{message}");

    let mut header = encode_value(&(*b"wildgate", 3_u32, NETWORK_ID, 0_u32));
    header.extend(crc32fast::hash(&header).to_le_bytes());
    fs::write(directory.path().join(LOG_FILE_NAME), &header).unwrap();
    assert!(matches!(
        Log::open(directory.path(), NETWORK_ID),
        Err(StorageError::FormatVersion { version: 3, .. })
    ));
    assert_eq!(fs::read(directory.path().join(LOG_FILE_NAME)).unwrap(), header);
}

#[test]
fn a_rollback_leaves_an_earlier_intact_state() {
    let (directory, chain) = (tempdir().unwrap(), Chain::new(22));
    assert_eq!(roll_back(directory.path()).unwrap(), Height(0));
    chain.write_log(directory.path());
    assert_eq!(roll_back(directory.path()).unwrap(), Height(10));
    let log = Log::open(directory.path(), NETWORK_ID).unwrap();
    Chain::new(12).assert_complete(&log);
    assert_eq!(log.get_damage(), Damage::default());
}

#[test]
fn snapshots_of_a_log_that_is_being_written_are_valid_prefixes() {
    check_concurrent_snapshots(Log::append, 0);
    // The file lacks the one vote that waits for its fsync.
    check_concurrent_snapshots(Log::append_before_fsync, 1);
}

fn check_concurrent_snapshots(append_records: AppendFunction, max_lag: u64) {
    let (directory, chain) = (tempdir().unwrap(), Chain::new(600));
    let mut log = Log::open(directory.path(), NETWORK_ID).unwrap();
    let reader = log.get_reader();
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| chain.append_votes_with(&mut log, append_records));
        while !writer.is_finished() {
            let height = reader.get_committed_height();
            assert_eq!(reader.read_block(height).as_ref(), chain.blocks[..height.to_usize()].last());
            let snapshot = LogReader::open(directory.path(), NETWORK_ID).unwrap();
            chain.assert_prefix(&snapshot);
            assert!(snapshot.get_committed_height().0 + max_lag >= height.0);
            assert_eq!((snapshot.get_damage().corrupt_offset, snapshot.count_missing_heights()), (None, 0));
        }
    });
    chain.assert_complete(&reader);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn direct_and_buffered_writes_of_any_size_read_the_same(
        votes in prop::collection::vec(
            (prop_oneof![0..5_000_usize, 0..50_000_usize, 0..300_000_usize], any::<bool>(), 0..6),
            3..24,
        ),
    ) {
        let (directory, chain) = (tempdir().unwrap(), Chain::new(votes.len() as u32));
        let mut log = Log::open(directory.path(), NETWORK_ID).unwrap();
        let mut expected = Vec::new();
        let read_all_data = |log: &LogReader| -> Vec<_> {
            (1..=log.get_committed_height().0).map(|height| log.read_data(Height(height))).collect()
        };
        for (block, (shard_size, is_buffered, next_operation)) in chain.blocks.iter().zip(votes) {
            let (mut records, bytes) = (build_vote_records(block), (0..shard_size).map(|index| (index % 251) as u8));
            let data = BlockData::Shards(vec![Shard::new(Vec::from_iter(bytes).into(), vec![block.get_parent()])]);
            for record in &mut records {
                if let LogRecord::Data { data: stored, .. } = record {
                    *stored = data.clone();
                }
            }
            expected.push((!block.batches.is_empty()).then_some(data));
            let append_records: AppendFunction = if is_buffered { Log::append } else { Log::append_before_fsync };
            append_records(&mut log, &records).unwrap();
            let committed = &expected[..expected.len().saturating_sub(2)];
            prop_assert!(read_all_data(&log) == committed);
            if next_operation > 1 {
                log.fsync_file().unwrap();
            }
            if next_operation > 1 || is_buffered {
                let snapshot = LogReader::open(directory.path(), NETWORK_ID).unwrap();
                prop_assert_eq!(snapshot.get_damage(), Damage::default());
                prop_assert_eq!(snapshot.get_voting_state(), Some(build_voting_state(block)));
                prop_assert!(read_all_data(&snapshot) == committed);
            }
            if next_operation == 5 {
                drop(log);
                log = Log::open(directory.path(), NETWORK_ID).unwrap();
            }
        }
    }
}

#[test]
fn one_append_of_many_commits_takes_linear_time() {
    let records: Vec<_> = Chain::new(40_000).blocks.iter().flat_map(build_vote_records).collect();
    let read_cpu_time = || std::time::Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let [chunked_duration, whole_duration] = [100, records.len()].map(|chunk_size| {
        let directory = tempdir().unwrap();
        let (mut log, start_time) = (Log::open(directory.path(), NETWORK_ID).unwrap(), read_cpu_time());
        records.chunks(chunk_size).for_each(|chunk| log.append(chunk).unwrap());
        read_cpu_time() - start_time
    });
    assert!(whole_duration < 8 * chunked_duration, "{whole_duration:?}, and {chunked_duration:?} in chunks");
}
