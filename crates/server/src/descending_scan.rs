//! Reads a page with `order=desc`: the newest entries first.
//!
//! The indexes of labels and of draws search only forwards. So this scan lists the candidate batches of a window that
//! ends at its position, reads them in reverse, and doubles the window. See `journal/prefix-and-descending-reads.md`.

use std::ops::Range;
use std::time::Duration;

use axum::body::Bytes;
use axum::response::Response;
use futures::{StreamExt, TryStreamExt, stream};
use wildgate_api::Problem;
use wildgate_types::Position;

use crate::read_trace::ReadCursor;
use crate::reader::{ReadError, ReadState};
use crate::scan::{Scan, ScanOutput, ScannedRecord};
use crate::scheduler::{LogRegion, ReadSize};
use crate::shared_scan::find_candidate;

/// A scan that has loaded this many batches without a match returns its permit to the scheduler.
const MAX_MISS_COUNT: usize = 16;
/// A scan whose batches exceed this many records starts again as a bulk read of the backlog. It would otherwise read far
/// into the log at the priority of writes, and ahead of the lookups.
const MAX_SHORT_RECORD_COUNT: usize = 1 << 13;
/// A validator fetches each batch from other nodes, and these fetches overlap.
const MAX_CONCURRENT_LOAD_COUNT: usize = 6;

/// The position of a scan without `from`, which starts at the last record.
pub(crate) const LAST_POSITION: Position = Position(u64::MAX);
/// For a position that another node has served. It covers the lag of a gateway, and of a learner under load.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(1);

/// The page is empty only at the start of the log.
pub(crate) async fn read_descending_page(mut reader: ReadState, scan: Scan) -> Result<Response, Problem> {
    reader.check_readable()?;
    let end_position = if scan.position == LAST_POSITION {
        reader.get_end_position()
    } else {
        tokio::time::timeout(CATCH_UP_TIMEOUT, reader.wait_for_position(scan.position))
            .await
            .map_err(|_| Problem::create_beyond_log(scan.position.0, reader.get_end_position().0))?;
        scan.position.get_next()
    };
    let size = ReadSize::from_entry_count(end_position.0.min(scan.limit as u64));
    let mut cursor = DescendingScan { scan, end_position, max_record_count: MAX_SHORT_RECORD_COUNT };
    let mut queue = (reader.find_region(end_position), size);
    loop {
        reader.region = queue.0;
        let first_position = reader.index.read_retained().retention.first_position;
        let step = reader.schedule_batch_read(queue.1, |reader| cursor.clone().read_step(reader)).await;
        // A removal fails a step whose window it cuts, although the rest of that window may have matches.
        if step.is_err() && reader.check_retained(first_position).is_err() {
            continue;
        }
        let (position, page) = step?;
        if let Some(page) = page {
            let mut response = reader.build_json_response(page);
            response.extensions_mut().insert(ReadCursor::Page(position.0..end_position.0));
            return Ok(response);
        }
        (cursor.end_position, cursor.max_record_count) = (position, usize::MAX);
        queue = (LogRegion::Backlog, ReadSize::Bulk);
    }
}

#[derive(Clone)]
struct DescendingScan {
    scan: Scan,
    /// The positions below this one have not been examined.
    end_position: Position,
    /// Of the batches of one step.
    max_record_count: usize,
}

impl DescendingScan {
    /// Returns the new `end_position`, and the page unless the step has ended at `MAX_MISS_COUNT` or `max_record_count`.
    async fn read_step(mut self, reader: ReadState) -> Result<(Position, Option<Bytes>), ReadError> {
        let (mut output, max_bytes) = (ScanOutput::default(), reader.budget.get_page_limit(1));
        let editor = reader.source.get_editor();
        let (mut window_length, mut miss_count, mut record_count) = (1_u64, 0, 0);
        let mut restart_position = self.end_position;
        'page: while self.end_position.0 > 0 {
            let first_position = reader.index.read_retained().retention.first_position;
            if self.end_position <= first_position {
                if output.bytes.is_empty() {
                    reader.check_retained(Position(self.end_position.0 - 1))?;
                }
                break;
            }
            let window_start =
                Position(self.end_position.0.saturating_sub(window_length)).max(first_position);
            let window = window_start..self.end_position;
            let candidates = self.list_candidates(&reader, window.clone()).await?;
            let loads =
                stream::iter(candidates.into_iter().rev()).map(|position| reader.load_batch_at(position));
            let mut batches = loads.buffered(MAX_CONCURRENT_LOAD_COUNT.min(self.scan.limit));
            while let Some(batch) = batches.try_next().await? {
                let end_index = batch.find_index(self.end_position);
                let matches =
                    batch.list_matches(batch.first_position, self.scan.format.kind, &self.scan.filter);
                for index in Vec::from_iter(matches.take_while(|&index| index < end_index)).into_iter().rev()
                {
                    let entry =
                        ScannedRecord { reader: &reader, editor: editor.as_deref(), batch: &batch, index };
                    if self.scan.append_entry(entry, &mut output, max_bytes) {
                        self.end_position = batch.get_position(index);
                        break 'page;
                    }
                }
                self.end_position = batch.first_position;
                output.count_batch();
                record_count += batch.records.count_records();
                if output.bytes.is_empty() {
                    (miss_count, restart_position) = (miss_count + 1, self.end_position);
                }
                if output.is_overdue() {
                    break 'page;
                }
                if (miss_count == MAX_MISS_COUNT || record_count > self.max_record_count)
                    && self.end_position.0 > 0
                {
                    return Ok((restart_position, None));
                }
                // Other reads share this thread, and a stored batch is loaded without suspending.
                tokio::task::yield_now().await;
            }
            self.end_position = self.end_position.min(window.start);
            window_length = window_length.saturating_mul(2);
        }
        let page = self.scan.close_output(output, self.end_position.0.checked_sub(1).map(Position));
        Ok((self.end_position, Some(reader.budget.charge_body(page)?)))
    }

    /// One position of each batch that may have a match in `window`, ascending.
    async fn list_candidates(
        &self,
        reader: &ReadState,
        window: Range<Position>,
    ) -> Result<Vec<Position>, Problem> {
        let (mut candidates, mut position) = (Vec::new(), window.start);
        while position < window.end {
            tokio::task::coop::consume_budget().await;
            let candidate = find_candidate(reader, &self.scan, position).await?;
            if candidate == position {
                candidates.push(position);
                position = reader.locate_batch_at(position).await?.location.positions.end;
            } else {
                position = candidate;
            }
        }
        Ok(candidates)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::sync::atomic::Ordering;

    use rand::{Rng, SeedableRng};
    use wildgate_payload::LabelFilter;
    use wildgate_types::Height;

    use super::*;
    use crate::loaded_batch::EntryKind;
    use crate::retained::RetainedLog;
    use crate::scan::ScanFormat;
    use crate::scheduler::BatchAccess;
    use crate::test_log::TestLog;

    const FORMAT: ScanFormat = ScanFormat {
        kind: EntryKind::Record,
        page_name: Some("positions"),
        write_entry: |output, entry| write!(output, "{},", entry.batch.get_position(entry.index)).unwrap(),
    };

    #[derive(serde::Deserialize)]
    struct Page {
        positions: Vec<u64>,
        next_position: Option<u64>,
    }

    async fn read_page(reader: &ReadState, key_prefix: Option<&str>, from: u64, limit: usize) -> Page {
        let filter = LabelFilter::default().with_key_prefix(key_prefix);
        let scan = Scan { format: &FORMAT, filter, position: Position(from), limit };
        let body = read_descending_page(reader.clone(), scan).await.unwrap().into_body();
        serde_json::from_slice(&axum::body::to_bytes(body, usize::MAX).await.unwrap()).unwrap()
    }

    fn format_record(key: impl std::fmt::Display) -> String {
        format!(r#"{{"kind":"bet","key":"{key}","data":0}}"#)
    }

    #[tokio::test]
    async fn pages_have_each_match_once_in_descending_order() {
        let ((log, reader), mut rng) = (TestLog::create_reader(), rand::rngs::SmallRng::seed_from_u64(1));
        let mut keys = Vec::new();
        for _ in 0..300 {
            let batch =
                Vec::from_iter((0..rng.random_range(1..6)).map(|_| rng.random_range(0..400).to_string()));
            log.append_batch(batch.iter().map(format_record));
            keys.extend(batch);
        }
        for _ in 0..60 {
            *log.index_page_batch_count.lock() = rng.random_bool(0.5).then_some(4);
            let prefix = rng.random_bool(0.8).then(|| rng.random_range(0..70).to_string());
            let (from, limit) =
                (rng.random_range(0..keys.len() as u64), [1, 7, 1_000][rng.random_range(0..3)]);
            let is_match =
                |&position: &u64| keys[position as usize].starts_with(prefix.as_deref().unwrap_or(""));
            let (first_position, from) =
                if rng.random_bool(0.2) { (LAST_POSITION.0, keys.len() as u64 - 1) } else { (from, from) };
            let (mut actual, mut next_position) = (Vec::new(), Some(first_position));
            while let Some(position) = next_position {
                let page = read_page(&reader, prefix.as_deref(), position, limit).await;
                assert!(
                    page.positions.len() <= limit
                        && (!page.positions.is_empty() || page.next_position.is_none())
                );
                actual.extend(page.positions);
                next_position = page.next_position;
            }
            assert_eq!(actual, Vec::from_iter((0..=from).rev().filter(is_match)), "{prefix:?} from {from}");
        }
    }

    #[tokio::test]
    async fn page_from_beyond_the_log_waits_for_its_first_record_or_is_refused() {
        let (log, reader) = TestLog::create_reader();
        log.append_batch(["a"].map(format_record));
        let append_records = async { log.append_batch(["b", "c"].map(format_record)) };
        let (page, ()) = tokio::join!(biased; read_page(&reader, None, 2, 10), append_records);
        assert_eq!(page.positions, [2, 1, 0]);
        assert_eq!(read_page(&reader, None, LAST_POSITION.0, 1).await.positions, [2]);
        let scan = Scan { format: &FORMAT, filter: LabelFilter::default(), position: Position(3), limit: 1 };
        assert_eq!(read_descending_page(reader, scan).await.unwrap_err().status, 503);
    }

    #[tokio::test]
    async fn only_a_long_scan_waits_for_the_bulk_reads_of_the_backlog() {
        let (log, reader) = TestLog::create_reader();
        (0..20).for_each(|_| {
            log.append_batch((0..1_000).map(|index| format_record(if index == 0 { "a" } else { "b" })))
        });
        let bulk_read = reader.scheduler.run_read(
            LogRegion::Backlog,
            BatchAccess::Local,
            ReadSize::Bulk,
            std::future::pending::<()>(),
        );
        assert_eq!(read_page(&reader, Some("a"), u64::MAX, 2).await.positions, [19_000, 18_000]);
        let mut long_scan = std::pin::pin!(read_page(&reader, Some("a"), u64::MAX, 20));
        assert!(tokio::time::timeout(std::time::Duration::from_millis(300), &mut long_scan).await.is_err());
        drop(bulk_read);
        assert_eq!(long_scan.await.positions, Vec::from_iter((0..20).rev().map(|index| index * 1_000)));
    }

    #[tokio::test]
    async fn removal_during_the_scan_keeps_the_remaining_matches() {
        for load_count in 0..15 {
            let (log, reader) = TestLog::create_reader();
            (0..15).for_each(|_| log.append_batch([format_record("a")]));
            let remove_history = async {
                while log.load_count.load(Ordering::Relaxed) < load_count {
                    tokio::task::yield_now().await;
                }
                let (first_height, first_position) = (Height(4), Position(3));
                let retention =
                    wildgate_types::Retention { first_height, first_position, ..Default::default() };
                reader.index.set_retained(RetainedLog::from_retention(retention));
            };
            let (page, ()) = tokio::join!(read_page(&reader, Some("a"), u64::MAX, 20), remove_history);
            assert_eq!(page.positions[..12], Vec::from_iter((3..15).rev()), "removal at load {load_count}");
        }
    }

    #[tokio::test]
    async fn newest_match_loads_one_batch() {
        let (log, reader) = TestLog::create_reader();
        *log.index_page_batch_count.lock() = Some(4);
        (0..200).for_each(|index| log.append_batch([format_record(if index < 30 { "a" } else { "b" })]));
        assert_eq!(read_page(&reader, Some("a"), u64::MAX, 1).await.positions, [29]);
        assert_eq!(log.load_count.load(Ordering::Relaxed), 1);
    }
}
