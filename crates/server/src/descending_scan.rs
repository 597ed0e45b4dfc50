//! Reads a page with `order=desc`: the newest entries first.
//!
//! The indexes of labels and of draws search only forwards. So this scan lists the candidate batches of a window that
//! ends at its position, reads them in reverse, and doubles the window. See `journal/prefix-and-descending-reads.md`.

use std::ops::Range;

use axum::body::Bytes;
use axum::response::Response;
use futures::{StreamExt, TryStreamExt, stream};
use wildgate_api::Problem;
use wildgate_types::Position;

use crate::read_trace::ReadCursor;
use crate::reader::{ReadError, ReadState};
use crate::scan::{Scan, ScanOutput, ScannedRecord};
use crate::scheduler::ReadSize;
use crate::shared_scan::find_candidate;

/// A scan that has loaded this many batches without a match returns its permit to the scheduler.
const MAX_MISS_COUNT: usize = 16;
/// A validator fetches each batch from other nodes, and these fetches overlap.
const MAX_CONCURRENT_LOAD_COUNT: usize = 6;

/// Starts at `scan.position`, or at the last record if that is lower. The page is empty only at the start of the log.
pub(crate) async fn read_descending_page(mut reader: ReadState, scan: Scan) -> Result<Response, Problem> {
    reader.check_readable()?;
    let end_position = reader.get_end_position().min(Position(scan.position.0.saturating_add(1)));
    let mut cursor = DescendingScan { scan, end_position };
    loop {
        reader.region = reader.find_region(cursor.end_position);
        let size = ReadSize::from_entry_count(cursor.end_position.0.min(cursor.scan.limit as u64));
        let (position, page) =
            reader.schedule_batch_read(size, |reader| cursor.clone().read_step(reader)).await?;
        if let Some(page) = page {
            let mut response = reader.build_json_response(page);
            response.extensions_mut().insert(ReadCursor::Page(position.0..end_position.0));
            return Ok(response);
        }
        cursor.end_position = position;
    }
}

#[derive(Clone)]
struct DescendingScan {
    scan: Scan,
    /// The positions below this one have not been examined.
    end_position: Position,
}

impl DescendingScan {
    /// Returns the new `end_position`, and the page unless the step has ended after `MAX_MISS_COUNT` batches.
    async fn read_step(mut self, reader: ReadState) -> Result<(Position, Option<Bytes>), ReadError> {
        let (mut output, max_bytes) = (ScanOutput::default(), reader.budget.get_page_limit(1));
        let editor = reader.source.get_editor();
        let (mut window_length, mut miss_count) = (1_u64, 0);
        'page: while self.end_position.0 > 0 {
            let first_position = reader.index.read_retained().first_position;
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
                miss_count += usize::from(output.bytes.is_empty());
                if output.is_overdue() {
                    break 'page;
                }
                if miss_count == MAX_MISS_COUNT {
                    return Ok((self.end_position, None));
                }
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

    use super::*;
    use crate::loaded_batch::EntryKind;
    use crate::scan::ScanFormat;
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
            let (from, limit) = (rng.random_range(0..1_100), [1, 7, 1_000][rng.random_range(0..3)]);
            let is_match = |&position: &u64| {
                keys.get(position as usize)
                    .is_some_and(|key| key.starts_with(prefix.as_deref().unwrap_or("")))
            };
            let (mut actual, mut next_position) = (Vec::new(), Some(from));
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
    async fn newest_match_loads_one_batch() {
        let (log, reader) = TestLog::create_reader();
        *log.index_page_batch_count.lock() = Some(4);
        (0..200).for_each(|index| log.append_batch([format_record(if index < 30 { "a" } else { "b" })]));
        assert_eq!(read_page(&reader, Some("a"), u64::MAX, 1).await.positions, [29]);
        assert_eq!(log.load_count.load(Ordering::Relaxed), 1);
    }
}
