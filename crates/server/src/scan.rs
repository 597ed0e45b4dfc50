//! Reads consecutive records or draws into pages, and into the chunks of a stream.

use std::ops::Range;
use std::pin::pin;

use axum::body::Bytes;
use futures::TryStreamExt;
use wildgate_api::Problem;
use wildgate_payload::LabelFilter;
use wildgate_types::Position;

use crate::ResponseEditor;
use crate::reader::{EntryKind, LoadedBatch, ReadState};
use crate::scheduler::ReadSize;

/// Bounds the time for which one scan holds a permit of the scheduler.
const MAX_STEP_BATCH_COUNT: usize = 256;
/// A filtered scan may use one record of each batch, so decompression is nearly all of its time.
const FILTERED_LOAD_COUNT: usize = 6;

/// A matching record, with what is needed to render it.
pub(crate) struct ScannedRecord<'a> {
    pub reader: &'a ReadState,
    pub editor: Option<&'a dyn ResponseEditor>,
    pub batch: &'a LoadedBatch,
    /// In `batch`.
    pub index: usize,
}

#[derive(Clone)]
pub(crate) struct Scan {
    pub kind: EntryKind,
    pub filter: LabelFilter,
    /// The first position that has not been examined.
    pub position: Position,
    /// The most entries of one step.
    pub limit: usize,
    pub write_entry: fn(&mut Vec<u8>, ScannedRecord<'_>),
}

impl Scan {
    /// `{"NAME": [...]}`, which is empty only at the end of the log. `write_entry` must end with a comma.
    pub async fn read_page(mut self, reader: &ReadState, name: &'static str) -> Result<Bytes, Problem> {
        let end_position = Position(reader.index.get_record_count());
        loop {
            let step_reader = reader.clone();
            let size = self.estimate_size(reader);
            let step = async move {
                let mut body = format!("{{\"{name}\":[").into_bytes();
                let entry_count = self.write_entries(&step_reader, &mut body).await?;
                if entry_count == 0 && self.position < end_position {
                    return Ok::<_, Problem>((self, None));
                }
                self.close_page(&mut body);
                Ok((self, Some(step_reader.budget.charge_body(body)?)))
            };
            match reader.scheduler.run_read(size, step).await? {
                (_, Some(page)) => return Ok(page),
                (scan, None) => self = scan,
            }
        }
    }

    fn close_page(&self, body: &mut Vec<u8>) {
        body.pop_if(|last| *last == b',');
        body.push(b']');
        if !self.filter.is_empty() {
            body.extend_from_slice(format!(",\"next_position\":{}", self.position).as_bytes());
        }
        body.push(b'}');
    }

    /// The entries of one step; empty if none matched. The position advances only on success.
    pub async fn read_chunk(&mut self, reader: &ReadState) -> Result<Bytes, Problem> {
        let (mut scan, step_reader) = (self.clone(), reader.clone());
        let step = async move {
            let mut chunk = Vec::new();
            scan.write_entries(&step_reader, &mut chunk).await?;
            Ok::<_, Problem>((scan.position, step_reader.budget.charge_body(chunk)?))
        };
        let (position, chunk) = reader.scheduler.run_read(self.estimate_size(reader), step).await?;
        self.position = position;
        Ok(chunk)
    }

    fn estimate_size(&self, reader: &ReadState) -> ReadSize {
        let remaining_count = reader.index.get_record_count().saturating_sub(self.position.0);
        let is_dense = self.kind == EntryKind::Record && self.filter.is_empty();
        ReadSize::from_entry_count(if is_dense {
            remaining_count.min(self.limit as u64)
        } else {
            remaining_count
        })
    }

    /// One step of the scan. Returns the number of entries that it appended to `output`.
    async fn write_entries(&mut self, reader: &ReadState, output: &mut Vec<u8>) -> Result<usize, Problem> {
        let (editor, max_bytes) = (reader.source.get_editor(), reader.budget.get_page_limit());
        let (mut entry_count, mut served) = (0, Vec::new());
        let end_position = Position(reader.index.get_record_count());
        let load_count = if self.filter.is_empty() { 1 } else { FILTERED_LOAD_COUNT.min(self.limit) };
        let mut batches = pin!(reader.stream_batches(self.position, self.kind, &self.filter, load_count));
        'batches: for _ in 0..MAX_STEP_BATCH_COUNT {
            let Some(batch) = batches.try_next().await? else {
                self.position = self.position.max(end_position);
                break;
            };
            for index in batch.list_matches(self.position, self.kind, &self.filter) {
                (self.write_entry)(
                    output,
                    ScannedRecord { reader, editor: editor.as_deref(), batch: &batch, index },
                );
                entry_count += 1;
                append_position(&mut served, batch.get_position(index));
                if entry_count == self.limit || output.len() >= max_bytes {
                    self.position = batch.get_position(index + 1);
                    break 'batches;
                }
            }
            self.position = batch.get_end_position();
        }
        reader.source.observe_served(&served);
        if self.kind == EntryKind::Draw {
            reader.source.observe_served_draws(&served);
        }
        Ok(entry_count)
    }
}

fn append_position(ranges: &mut Vec<Range<u64>>, Position(position): Position) {
    match ranges.last_mut() {
        Some(last) if last.end == position => last.end += 1,
        _ => ranges.push(position..position + 1),
    }
}
