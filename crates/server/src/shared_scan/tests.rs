use std::io::Write;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use rand::{Rng, SeedableRng};
use wildgate_payload::LabelFilter;
use wildgate_types::Height;

use super::queue::ScanQueue;
use super::*;
use crate::scan::{ScanFormat, ScannedRecord};
use crate::scan_cursor::ScanCursor;
use crate::test_log::TestLog;

const KEY_COUNT: u64 = 301;
const BATCH_RECORD_COUNT: u64 = 500;
const STREAM: ScanFormat = ScanFormat { kind: EntryKind::Record, page_name: None, write_entry };
const PAGE: ScanFormat = ScanFormat { page_name: Some("positions"), ..STREAM };

/// The padding makes chunks reach their size limits.
fn write_entry(output: &mut Vec<u8>, entry: ScannedRecord<'_>) {
    write!(output, "{:200},", entry.batch.get_position(entry.index).0).unwrap();
}

/// The key of a record is its position modulo `KEY_COUNT`.
fn append_batches(log: &TestLog, indexes: std::ops::Range<u64>) {
    for first in indexes.map(|index| index * BATCH_RECORD_COUNT) {
        let build_text = |position| format!(r#"{{"kind":"bet","key":"{}","data":0}}"#, position % KEY_COUNT);
        log.append_batch((first..first + BATCH_RECORD_COUNT).map(build_text));
    }
}

/// Without `key`, the filter selects every record by its kind.
fn create_scan(format: &'static ScanFormat, key: Option<u64>, from: u64) -> Scan {
    let filter = LabelFilter::new(Some("bet"), key.map(|key| key.to_string()).as_deref());
    Scan { format, filter, position: Position(from), limit: usize::MAX }
}

async fn read_page(reader: &ReadState, scan: Scan) -> Result<serde_json::Value, Problem> {
    let body = ScanCursor::new(reader.clone(), scan).read_page().await?.into_body();
    Ok(serde_json::from_slice(&axum::body::to_bytes(body, usize::MAX).await.unwrap()).unwrap())
}

/// Reads the stream up to `end`, with `delay` after each chunk, and compares it with the log.
async fn check_stream(reader: ReadState, key: Option<u64>, (from, end): (u64, u64), delay: Duration) {
    let expected: Vec<_> =
        (from..end).filter(|position| key.is_none_or(|key| position % KEY_COUNT == key)).collect();
    let (mut cursor, mut actual) = (ScanCursor::new(reader, create_scan(&STREAM, key, from)), Vec::new());
    while actual.len() < expected.len() {
        let chunk = cursor.wait_for_events().await.unwrap();
        let entries = str::from_utf8(&chunk).unwrap().split_terminator(',');
        actual.extend(entries.map(|entry| entry.trim().parse::<u64>().unwrap()));
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
    }
    assert_eq!(actual, expected, "key {key:?} from {from}");
}

#[tokio::test]
async fn streams_at_scattered_positions_share_their_loads() {
    const BATCH_COUNT: u64 = 200;
    let (log, reader) = TestLog::create_reader();
    append_batches(&log, 0..BATCH_COUNT);
    let end = BATCH_COUNT * BATCH_RECORD_COUNT;
    let start_stream =
        |key| tokio::spawn(check_stream(reader.clone(), Some(key), (key * 7_919 % end, end), Duration::ZERO));
    join_all((0..KEY_COUNT).map(start_stream)).await.into_iter().for_each(Result::unwrap);
    // Alone, each stream would load half of the batches on average.
    let load_count = log.load_count.load(Ordering::Relaxed) as u64;
    assert!(load_count < 4 * BATCH_COUNT, "load_count is {load_count}");
}

#[tokio::test(start_paused = true)]
async fn streams_of_any_speed_get_each_match_once_while_the_log_grows() {
    const BATCH_COUNT: u64 = 100;
    let (log, reader) = TestLog::create_reader();
    append_batches(&log, 0..80);
    let (mut rng, end) = (rand::rngs::SmallRng::seed_from_u64(1), BATCH_COUNT * BATCH_RECORD_COUNT);
    let start_stream = |_| {
        let key = rng.random_bool(0.9).then(|| rng.random_range(0..KEY_COUNT));
        let delay = Duration::from_millis(rng.random_range(0..3) * 200);
        tokio::spawn(check_stream(reader.clone(), key, (rng.random_range(0..end), end), delay))
    };
    let streams: Vec<_> = (0..100).map(start_stream).collect();
    for index in 80..BATCH_COUNT {
        tokio::time::sleep(Duration::from_millis(30)).await;
        append_batches(&log, index..index + 1);
    }
    let results = tokio::time::timeout(Duration::from_secs(3_600), join_all(streams)).await.unwrap();
    results.into_iter().for_each(Result::unwrap);
}

#[tokio::test]
async fn page_is_served_before_a_long_scan_from_a_lower_position_ends() {
    let (log, reader) = TestLog::create_reader();
    append_batches(&log, 0..150);
    let long_scan = read_page(&reader, create_scan(&PAGE, Some(KEY_COUNT), 0));
    let short_scan = read_page(&reader, Scan { limit: 3, ..create_scan(&PAGE, Some(0), 130 * KEY_COUNT) });
    let page = tokio::select! { biased; _ = long_scan => panic!("the long scan ended first"), page = short_scan => page };
    let positions = [130, 131, 132].map(|index| index * KEY_COUNT);
    assert_eq!(page.unwrap(), serde_json::json!({"positions": positions, "next_position": positions[2] + 1}));
    assert!(log.load_count.load(Ordering::Relaxed) < 75);
}

#[tokio::test]
async fn scans_load_only_the_batches_that_a_paged_index_selects() {
    let (log, reader) = TestLog::create_reader();
    *log.index_page_batch_count.lock() = Some(4);
    for index in 0..60 {
        log.append_batch([format!(r#"{{"kind":"bet","key":"{}","data":0}}"#, index % 25)]);
    }
    let pages = join_all([3, 12, 99].map(|key| read_page(&reader, create_scan(&PAGE, Some(key), 0)))).await;
    for (page, expected) in pages.into_iter().zip([&[3, 28, 53][..], &[12, 37], &[]]) {
        assert_eq!(page.unwrap(), serde_json::json!({"positions": expected, "next_position": 60}));
    }
    assert_eq!(log.load_count.load(Ordering::Relaxed), 5);
}

#[tokio::test(start_paused = true)]
async fn unreadable_batch_delays_and_fails_only_the_scans_that_reach_it() {
    let (log, reader) = TestLog::create_reader();
    append_batches(&log, 0..4);
    *log.damaged_height.lock() = Some(Height(2));
    let read_from = |from| read_page(&reader, create_scan(&PAGE, Some(0), from));
    let (before, after) = tokio::join!(
        read_from(0),
        tokio::time::timeout(Duration::from_secs(1), read_from(2 * BATCH_RECORD_COUNT))
    );
    assert!(before.is_err() && after.unwrap().is_ok());
    *log.damaged_height.lock() = None;
    read_from(0).await.unwrap();
}

#[test]
fn closed_streams_beyond_the_end_of_the_log_do_not_accumulate() {
    let mut queue = ScanQueue::default();
    for from in 0..10_000 {
        let (scan, sender) = (create_scan(&STREAM, None, from), mpsc::channel(1).0);
        let (end_position, output) = (Position(u64::MAX), ScanOutput::default());
        queue.insert_subscriber(Box::new(Subscriber {
            scan,
            end_position,
            output,
            sender,
            scanned_position: None,
        }));
    }
    assert!(queue.count_subscribers() < 1_000);
}

#[tokio::test]
async fn concurrent_readers_of_a_batch_share_one_load() {
    let (log, reader) = TestLog::create_reader();
    append_batches(&log, 0..1);
    let batches = join_all((0..50).map(|position| reader.load_batch_at(Position(position)))).await;
    assert!(batches.iter().all(Result::is_ok));
    assert_eq!(log.load_count.load(Ordering::Relaxed), 1);
}

#[tokio::test(start_paused = true)]
async fn stream_holds_no_event_back_while_its_next_batch_is_fetched() {
    let (log, reader) = TestLog::create_reader();
    append_batches(&log, 0..2);
    *log.damaged_height.lock() = Some(Height(2));
    let first_events = check_stream(reader, Some(7), (0, BATCH_RECORD_COUNT), Duration::ZERO);
    tokio::time::timeout(Duration::from_secs(1), first_events).await.unwrap();
}
