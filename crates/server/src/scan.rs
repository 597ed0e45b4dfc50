//! Reads consecutive records or draws into pages, and into the chunks of a stream.

use axum::body::Bytes;
use tokio::time::Instant;
use wildgate_api::Problem;
use wildgate_payload::LabelFilter;
use wildgate_types::Position;

use crate::ResponseEditor;
use crate::loaded_batch::{EntryKind, LoadedBatch};
use crate::reader::{ReadError, ReadState};
use crate::scheduler::ReadSize;

/// Bounds the time for which a scan holds entries back, or holds a permit of the scheduler.
const MAX_OUTPUT_BATCH_COUNT: usize = 256;
/// A chunk of an unfiltered stream may end with the batch that reaches this. A larger buffer would be copied as it grows, leave
/// the processor's cache, and be faulted in again after each trim of the heap.
const MIN_STREAM_CHUNK_BYTES: usize = 64 << 10;

/// A page of draws that starts further from the end of the log is bulk work, such as for all draws of a round: it takes
/// few bytes from each of many batches. It runs in `LogRegion::Backlog`, and caches only the batches within this distance.
const DRAW_TAIL_RECORD_COUNT: u64 = 1 << 14;
/// About 0.3 ms of work. All draws of a round become ready together, and a thread that resolves them for a whole time
/// slice delays the last votes of each block. See `journal/background-bursts.md`.
const DRAW_COUNT_PER_YIELD: usize = 64;
/// About what an event adds to its record.
const ENTRY_OVERHEAD_BYTES: usize = 64;

/// A matching record, with what is needed to render it.
pub(crate) struct ScannedRecord<'a> {
    pub reader: &'a ReadState,
    pub editor: Option<&'a dyn ResponseEditor>,
    pub batch: &'a LoadedBatch,
    /// In `batch`.
    pub index: usize,
}

/// What a route reads, and how it renders that.
pub(crate) struct ScanFormat {
    pub kind: EntryKind,
    /// A page is `{"NAME": [...]}`. A stream has no name.
    pub page_name: Option<&'static str>,
    /// An entry of a page ends with a comma.
    pub write_entry: fn(&mut Vec<u8>, ScannedRecord<'_>),
}

#[derive(Clone)]
pub(crate) struct Scan {
    pub format: &'static ScanFormat,
    pub filter: LabelFilter,
    /// The first position that has not been examined.
    pub position: Position,
    /// The most entries of one page or chunk.
    pub limit: usize,
}

/// A page or chunk that is being written.
#[derive(Default)]
pub(crate) struct ScanOutput {
    pub bytes: Vec<u8>,
    entry_count: usize,
    /// The batches that were examined since the first entry.
    batch_count: usize,
}

impl ScanOutput {
    pub fn count_batch(&mut self) {
        self.batch_count += usize::from(self.entry_count > 0);
    }

    pub fn is_overdue(&self) -> bool {
        self.batch_count >= MAX_OUTPUT_BATCH_COUNT
    }
}

/// A page, or whole events of a stream.
pub(crate) struct Chunk {
    pub bytes: Bytes,
    /// Where the scan continues.
    pub next_position: Position,
}

/// Of up to `record_count` records of `batch` from `position` on.
fn estimate_output_bytes(batch: &LoadedBatch, position: Position, record_count: usize) -> usize {
    let records = batch.records.list_range(batch.find_index(position)..usize::MAX).take(record_count);
    records.map(|record| record.len() + ENTRY_OVERHEAD_BYTES).sum()
}

impl Scan {
    /// Reads one page or chunk by itself. Without a filter, each batch that it loads gives it entries.
    ///
    /// A chunk ends early only once it has run for as long as it has waited since `queue_time`. Otherwise a stream would get
    /// a fraction of the share of each reader of pages, and fall behind the writes.
    pub async fn read_unfiltered(
        mut self,
        reader: ReadState,
        queue_time: Instant,
    ) -> Result<Chunk, ReadError> {
        let min_end_time = self.format.page_name.is_none().then(|| Instant::now() + queue_time.elapsed());
        let (mut output, max_bytes) = (ScanOutput::default(), reader.budget.get_page_limit(1));
        let (editor, end_position) = (reader.source.get_editor(), reader.get_end_position());
        while !output.is_overdue() {
            let Some(slot) = reader.locate_batch(self.position, self.format.kind).await? else {
                self.position = self.position.max(end_position);
                break;
            };
            let is_transient =
                !slot.is_loaded() && self.is_draw_backlog(slot.location.positions.end, end_position);
            let batch = match self.format.kind {
                EntryKind::Record => {
                    let record_count = self.limit - output.entry_count;
                    let batch = reader.load_records(&slot, self.position, record_count).await?;
                    // Growing the buffer step by step would copy most of it again.
                    output
                        .bytes
                        .reserve(estimate_output_bytes(&batch, self.position, record_count).min(max_bytes));
                    batch
                }
                EntryKind::Draw => reader.load_batch(&slot).await?,
            };
            if self.append_matches(&reader, editor.as_deref(), &batch, &mut output, max_bytes)
                || (output.bytes.len() >= MIN_STREAM_CHUNK_BYTES
                    && min_end_time.is_some_and(|time| Instant::now() >= time))
            {
                break;
            }
            if is_transient {
                reader.cache.release_slot(slot);
            }
        }
        Ok(self.finish_output(&reader, output)?)
    }

    /// Whether this is a scan of draws for which `position` is beyond `DRAW_TAIL_RECORD_COUNT`.
    pub fn is_draw_backlog(&self, position: Position, end_position: Position) -> bool {
        self.format.kind == EntryKind::Draw
            && end_position.0.saturating_sub(position.0) > DRAW_TAIL_RECORD_COUNT
    }

    pub fn estimate_unfiltered_size(&self, reader: &ReadState) -> ReadSize {
        let remaining_count = reader.get_end_position().0.saturating_sub(self.position.0);
        ReadSize::from_entry_count(match self.format.kind {
            EntryKind::Record => remaining_count.min(self.limit as u64),
            EntryKind::Draw => remaining_count,
        })
    }

    /// Advances through `batch`. Returns true if it stopped because `output` reached `self.limit` or `max_bytes`.
    pub fn append_matches(
        &mut self,
        reader: &ReadState,
        editor: Option<&dyn ResponseEditor>,
        batch: &LoadedBatch,
        output: &mut ScanOutput,
        max_bytes: usize,
    ) -> bool {
        for index in batch.list_matches(self.position, self.format.kind, &self.filter) {
            if self.append_entry(ScannedRecord { reader, editor, batch, index }, output, max_bytes) {
                self.position = batch.get_position(index + 1);
                return true;
            }
        }
        self.position = batch.get_end_position();
        output.count_batch();
        false
    }

    /// Returns true if `output` has reached `self.limit` or `max_bytes`.
    pub fn append_entry(&self, entry: ScannedRecord<'_>, output: &mut ScanOutput, max_bytes: usize) -> bool {
        let reader = entry.reader;
        if output.entry_count == 0 {
            self.open_page(&mut output.bytes);
        }
        (self.format.write_entry)(&mut output.bytes, entry);
        output.entry_count += 1;
        if self.format.kind == EntryKind::Draw && output.entry_count.is_multiple_of(DRAW_COUNT_PER_YIELD) {
            reader.scheduler.yield_core(reader.region);
        }
        output.entry_count == self.limit || output.bytes.len() >= max_bytes
    }

    fn open_page(&self, bytes: &mut Vec<u8>) {
        if let Some(name) = self.format.page_name {
            bytes.extend_from_slice(format!("{{\"{name}\":[").as_bytes());
        }
    }

    /// The result counts against the response budget.
    pub fn finish_output(&self, reader: &ReadState, output: ScanOutput) -> Result<Chunk, Problem> {
        let bytes = self.close_output(output, (!self.filter.is_empty()).then_some(self.position));
        Ok(Chunk { bytes: reader.budget.charge_body(bytes)?, next_position: self.position })
    }

    /// A page gets `next_position` as its last field.
    pub fn close_output(&self, output: ScanOutput, next_position: Option<Position>) -> Vec<u8> {
        let ScanOutput { mut bytes, entry_count, .. } = output;
        if self.format.page_name.is_some() {
            if entry_count == 0 {
                self.open_page(&mut bytes);
            }
            bytes.pop_if(|last| *last == b',');
            bytes.push(b']');
            if let Some(position) = next_position {
                bytes.extend_from_slice(format!(",\"next_position\":{position}").as_bytes());
            }
            bytes.push(b'}');
        }
        bytes
    }
}
