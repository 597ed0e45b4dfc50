//! Locates and loads the committed batches that the routes read.

use std::ops::Range;
use std::sync::Arc;

use axum::body::Bytes;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use either::Either;
use futures::{FutureExt, Stream, TryStreamExt, stream};
use serde::Serialize;
use tokio::sync::Semaphore;
use wildgate_api::Problem;
use wildgate_payload::{DecodedBatch, LabelFilter};
use wildgate_types::{BatchHeader, Block, Height, Position};

use crate::budget::ResponseBudget;
use crate::scheduler::{ReadScheduler, ReadSize};
use crate::{ChainIndex, LogSource, ReadLimits};

/// Each proof that is being built holds a batch and a thread.
const MAX_CONCURRENT_PROOF_COUNT: usize = 2;

/// The state of the read routes.
#[derive(Clone)]
pub(crate) struct ReadState {
    pub index: Arc<ChainIndex>,
    pub source: Arc<dyn LogSource>,
    pub scheduler: Arc<ReadScheduler>,
    pub budget: Arc<ResponseBudget>,
    pub proof_permits: Arc<Semaphore>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum EntryKind {
    Record,
    Draw,
}

struct BatchLocation {
    height: Height,
    /// In its block.
    batch_index: usize,
    header: BatchHeader,
    positions: Range<Position>,
}

pub(crate) struct LoadedBatch {
    pub height: Height,
    pub first_position: Position,
    pub records: Arc<DecodedBatch>,
}

impl LoadedBatch {
    /// The index in this batch of the first record at or after `position`.
    pub fn find_index(&self, position: Position) -> usize {
        position.0.saturating_sub(self.first_position.0) as usize
    }

    pub fn get_position(&self, index: usize) -> Position {
        Position(self.first_position.0 + index as u64)
    }

    pub fn get_end_position(&self) -> Position {
        self.get_position(self.records.count_records())
    }

    /// The indexes of the entries at or after `position` that pass `filter`.
    pub fn list_matches(
        &self,
        position: Position,
        kind: EntryKind,
        filter: &LabelFilter,
    ) -> impl Iterator<Item = usize> {
        let first_index = self.find_index(position);
        match kind {
            EntryKind::Record => Either::Left(self.records.list_matches(first_index, filter)),
            EntryKind::Draw => Either::Right(self.records.list_draw_indexes().filter(move |&index| {
                index >= first_index
                    && self.records.get_record(index).is_some_and(|record| filter.is_match(record))
            })),
        }
    }
}

impl ReadState {
    pub fn new(index: Arc<ChainIndex>, source: Arc<dyn LogSource>, limits: ReadLimits) -> Self {
        Self {
            index,
            source,
            scheduler: Arc::new(ReadScheduler::new(limits.runtime, limits.concurrency)),
            budget: Arc::new(ResponseBudget::new(limits.max_response_bytes)),
            proof_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_PROOF_COUNT)),
        }
    }

    /// A node that has not caught up would answer from a stale log.
    pub fn check_readable(&self) -> Result<(), Problem> {
        self.index.read_readiness().check_readable()
    }

    /// Runs `read` when the scheduler allows it.
    pub async fn schedule_read<T: Send + 'static, Read: Future<Output = T> + Send + 'static>(
        &self,
        size: ReadSize,
        read: impl FnOnce(Self) -> Read,
    ) -> T {
        self.scheduler.run_read(size, read(self.clone())).await
    }

    /// A response that counts against the budget.
    pub fn encode_response(&self, value: &impl Serialize) -> Result<Response, Problem> {
        let body = serde_json::to_vec(value).expect("every response type has string keys");
        self.budget.charge_body(body).map(build_json_response)
    }

    pub fn read_block(&self, height: Height) -> Result<Block, Problem> {
        self.source.read_block(height).ok_or_else(|| create_unreadable(height))
    }

    /// The height of the block that contains `position`.
    fn find_height(&self, position: Position) -> Result<Option<Height>, Problem> {
        let Some(heights) = self.index.find_record_heights(position) else { return Ok(None) };
        let (mut low, mut high) = heights.into_inner();
        while low < high {
            let middle = low.midpoint(high);
            if self.read_block(Height(middle))?.get_end_position() > position {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        Ok(Some(Height(low)))
    }

    /// The batch that contains `position`.
    pub async fn load_batch_at(&self, position: Position) -> Result<LoadedBatch, Problem> {
        let location = self.locate_next_batch(position, EntryKind::Record).await?.ok_or_else(|| {
            let record_count = self.index.get_record_count();
            let detail = format!("position {position} is not in the log, which has {record_count} records");
            Problem::new(StatusCode::NOT_FOUND, detail)
        })?;
        load_batch(self.source.clone(), location).await
    }

    /// The batches that end after `position`, have an entry of `kind`, and may have a match of `filter`. Up to
    /// `load_count` of them are loaded at once, each in its own task.
    pub fn stream_batches(
        &self,
        position: Position,
        kind: EntryKind,
        filter: &LabelFilter,
        load_count: usize,
    ) -> impl Stream<Item = Result<LoadedBatch, Problem>> {
        let locate_batch = move |position| async move {
            let Some(location) = self.locate_candidate(position, kind, filter).await? else {
                return Ok(None);
            };
            let end_position = location.positions.end;
            Ok(Some((location, end_position)))
        };
        let start_load = |location| {
            let (task, batch) = load_batch(self.source.clone(), location).remote_handle();
            tokio::spawn(task);
            batch
        };
        stream::try_unfold(position, locate_batch).map_ok(start_load).try_buffered(load_count)
    }

    async fn locate_candidate(
        &self,
        position: Position,
        kind: EntryKind,
        filter: &LabelFilter,
    ) -> Result<Option<BatchLocation>, Problem> {
        let mut candidate = self.source.find_candidate(position, filter);
        while let Some(location) = self.locate_next_batch(candidate, kind).await? {
            candidate = self.source.find_candidate(candidate.max(location.positions.start), filter);
            if candidate < location.positions.end {
                return Ok(Some(location));
            }
        }
        Ok(None)
    }

    async fn locate_next_batch(
        &self,
        position: Position,
        kind: EntryKind,
    ) -> Result<Option<BatchLocation>, Problem> {
        let mut next_height = self.find_height(position)?;
        while let Some(height) = next_height {
            // Blocks are read without suspending, and other work shares this thread.
            tokio::task::coop::consume_budget().await;
            let block = self.read_block(height)?;
            let mut first_position = block.first_position;
            for (batch_index, header) in block.list_headers().enumerate() {
                let end_position = Position(first_position.0 + u64::from(header.record_count));
                let has_kind = kind == EntryKind::Record || header.draw_count > 0;
                if has_kind && end_position > position.max(first_position) {
                    let positions = first_position..end_position;
                    return Ok(Some(BatchLocation {
                        height,
                        batch_index,
                        header: header.clone(),
                        positions,
                    }));
                }
                first_position = end_position;
            }
            next_height = self.index.find_next_draw_candidate(height);
        }
        Ok(None)
    }
}

async fn load_batch(source: Arc<dyn LogSource>, location: BatchLocation) -> Result<LoadedBatch, Problem> {
    let BatchLocation { height, batch_index, header, positions } = location;
    let records = source.load_batch(height, batch_index, &header).await?;
    Ok(LoadedBatch { height, first_position: positions.start, records })
}

pub(crate) fn build_json_response(body: Bytes) -> Response {
    ([(header::CONTENT_TYPE, "application/json")], body).into_response()
}

pub(crate) fn create_unreadable(height: Height) -> Problem {
    Problem::create_unavailable(format!("the block at height {height} cannot be read from this node's log"))
}
