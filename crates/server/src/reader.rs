//! Locates and loads the committed batches that the routes read.

use std::sync::Arc;

use axum::Extension;
use axum::body::Bytes;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use tokio::sync::Semaphore;
use wildgate_api::Problem;
use wildgate_http::ResponseBudget;
use wildgate_payload::MAX_EXCERPT_RECORD_COUNT;
use wildgate_types::counts::format_count;
use wildgate_types::{BatchHeader, Block, Height, Position, Span};

use crate::batch_cache::{BatchCache, BatchLocation, BatchSlot};
use crate::loaded_batch::{EntryKind, LoadedBatch};
use crate::round_waiters::RoundWaiters;
use crate::scheduler::{BatchAccess, LogRegion, ReadScheduler, ReadSize};
use crate::shared_scan::SharedScans;
use crate::{ChainIndex, LogSource, ReadLimits};

/// Each proof that is being built holds a batch and a thread.
const MAX_CONCURRENT_PROOF_COUNT: usize = 2;
/// A read of at most one in this many of a batch's records fetches only those.
const MIN_EXCERPT_RATIO: usize = 2;
/// The length of `LogRegion::Tail`.
const TAIL_RECORD_COUNT: u64 = 1 << 17;
/// Interpolation finds a block in two or three steps under a steady load. Bisection then bounds the steps under any other.
const INTERPOLATION_STEP_COUNT: usize = 4;

/// The state of the read routes.
#[derive(Clone)]
pub(crate) struct ReadState {
    pub index: Arc<ChainIndex>,
    pub source: Arc<dyn LogSource>,
    pub cache: Arc<BatchCache>,
    pub shared_scans: Arc<SharedScans>,
    pub round_waiters: Arc<RoundWaiters>,
    pub scheduler: Arc<ReadScheduler>,
    pub budget: Arc<ResponseBudget>,
    /// By `BatchAccess`.
    proof_permits: [Arc<Semaphore>; 2],
    access: BatchAccess,
    pub region: LogRegion,
}

pub(crate) enum ReadError {
    Failed(Problem),
    /// A read with `BatchAccess::Local` has reached this batch.
    FetchRequired(Arc<BatchSlot>),
}

impl From<Problem> for ReadError {
    fn from(problem: Problem) -> Self {
        Self::Failed(problem)
    }
}

impl ReadState {
    pub fn new(index: Arc<ChainIndex>, source: Arc<dyn LogSource>, limits: ReadLimits) -> Self {
        Self {
            round_waiters: Arc::new(RoundWaiters::new(index.clone(), limits.tail_runtime.clone())),
            index,
            cache: Arc::new(BatchCache::new(source.clone(), limits.max_cached_bytes)),
            source,
            shared_scans: Arc::default(),
            scheduler: Arc::new(ReadScheduler::new(&limits)),
            budget: Arc::new(ResponseBudget::new(limits.max_response_bytes)),
            proof_permits: std::array::from_fn(|_| Arc::new(Semaphore::new(MAX_CONCURRENT_PROOF_COUNT))),
            access: BatchAccess::Local,
            region: LogRegion::Backlog,
        }
    }

    /// A node that has not caught up would answer from a stale log.
    pub fn check_readable(&self) -> Result<(), Problem> {
        self.index.read_readiness().check_readable()
    }

    pub fn check_retained(&self, position: Position) -> Result<(), Problem> {
        self.index.read_retained().check_position(position)
    }

    pub fn find_region(&self, position: Position) -> LogRegion {
        let is_tail = self.get_end_position().0.saturating_sub(position.0) <= TAIL_RECORD_COUNT;
        if is_tail { LogRegion::Tail } else { LogRegion::Backlog }
    }

    /// A request that has reached the tail stays there, so that it catches up after a burst of commits.
    pub fn update_region(&mut self, position: Position) {
        if self.region == LogRegion::Backlog {
            self.region = self.find_region(position);
        }
    }

    /// Runs `read` when the scheduler allows it.
    pub async fn schedule_read<T: Send + 'static, Read: Future<Output = T> + Send + 'static>(
        &self,
        size: ReadSize,
        read: impl FnOnce(Self) -> Read,
    ) -> T {
        self.scheduler.run_read(self.region, self.access, size, read(self.clone())).await
    }

    /// Runs `read` with local access, and again with remote access if it needs that. In between it holds no permit
    /// and no output.
    pub async fn read_batches<T, Read: Future<Output = Result<T, ReadError>>>(
        &self,
        read: impl Fn(Self) -> Read,
    ) -> Result<T, Problem> {
        let mut result = read(self.clone()).await;
        loop {
            match result {
                Ok(output) => return Ok(output),
                Err(ReadError::Failed(problem)) => return Err(problem),
                Err(ReadError::FetchRequired(slot)) => {
                    // A queued read must not keep the batch in the cache.
                    let failure = slot.watch_failure();
                    drop(slot);
                    let reader = Self { access: BatchAccess::Remote, ..self.clone() };
                    result = failure.run_read(read(reader)).await;
                }
            }
        }
    }

    /// `schedule_read` within `read_batches`.
    pub async fn schedule_batch_read<
        T: Send + 'static,
        Read: Future<Output = Result<T, ReadError>> + Send + 'static,
    >(
        &self,
        size: ReadSize,
        read: impl Fn(Self) -> Read,
    ) -> Result<T, Problem> {
        self.read_batches(|reader| self.scheduler.run_read(reader.region, reader.access, size, read(reader)))
            .await
    }

    pub fn get_proof_permits(&self) -> Arc<Semaphore> {
        self.proof_permits[self.access as usize].clone()
    }

    /// Call it within `read_batches`.
    pub async fn load_batch(&self, slot: &Arc<BatchSlot>) -> Result<Arc<LoadedBatch>, ReadError> {
        if self.access == BatchAccess::Local && self.cache.needs_fetch(slot) {
            return Err(ReadError::FetchRequired(slot.clone()));
        }
        Ok(self.cache.load_batch(slot).await?)
    }

    /// Like `load_batch`, but the result may have only the `record_count` records from `position` on.
    pub async fn load_records(
        &self,
        slot: &Arc<BatchSlot>,
        position: Position,
        record_count: usize,
    ) -> Result<Arc<LoadedBatch>, ReadError> {
        let BatchLocation { height, batch_index, header, positions } = &slot.location;
        let start = position.0.saturating_sub(positions.start.0) as usize;
        let indexes = start..start.saturating_add(record_count).min(header.record_count as usize);
        let is_small =
            record_count <= MAX_EXCERPT_RECORD_COUNT.min(header.record_count as usize / MIN_EXCERPT_RATIO);
        let records = if !is_small || slot.is_loaded() {
            None
        } else if self.access == BatchAccess::Remote && self.cache.needs_fetch(slot) {
            self.source.load_excerpt(*height, *batch_index, header, indexes).await?
        } else if slot.reserve_partial_read() {
            self.source.decode_stored_range(*height, *batch_index, indexes)
        } else {
            None
        };
        match records {
            Some(records) => {
                Ok(Arc::new(LoadedBatch::new(*height, position.max(positions.start), Arc::new(records))))
            }
            None => self.load_batch(slot).await,
        }
    }

    /// A response that counts against the budget.
    pub fn encode_response(&self, value: &impl Serialize) -> Result<Response, Problem> {
        let body = serde_json::to_vec(value).expect("every response type has string keys");
        self.budget.charge_body(body).map(|body| self.build_json_response(body))
    }

    pub fn build_json_response(&self, body: Bytes) -> Response {
        let budget = Extension(self.budget.as_ref().clone());
        ([(header::CONTENT_TYPE, "application/json")], budget, body).into_response()
    }

    pub fn get_end_position(&self) -> Position {
        Position(self.index.get_record_count())
    }

    /// Returns once the log has a record at `position`.
    pub async fn wait_for_position(&self, position: Position) {
        let mut commits = self.index.watch_commits();
        commits.wait_for(|_| self.get_end_position() > position).await.expect("the index holds the sender");
    }

    pub fn read_block(&self, height: Height) -> Result<Block, Problem> {
        self.index.read_retained().check_height(height)?;
        self.source.read_block(height).ok_or_else(|| create_unreadable(height))
    }

    /// The block that contains `position`. A validator reads each candidate from its disk.
    fn find_block(&self, position: Position) -> Result<Option<Block>, Problem> {
        let Some(Span { mut heights, mut positions }) = self.index.find_span(position) else {
            return Ok(None);
        };
        {
            let retained = self.index.read_retained();
            retained.check_position(position)?;
            heights.start = heights.start.max(retained.retention.first_height.0);
            positions.start = positions.start.max(retained.retention.first_position.0);
        }
        let mut step_count = 0;
        loop {
            step_count += 1;
            let (offset, length) = if step_count <= INTERPOLATION_STEP_COUNT {
                (position.0 - positions.start, positions.end - positions.start)
            } else {
                (1, 2)
            };
            let height = heights.start + (heights.end - heights.start) * offset / length;
            let block = self.read_block(Height(height))?;
            if position < block.first_position {
                (heights.end, positions.end) = (height, block.first_position.0);
            } else if position >= block.get_end_position() {
                (heights.start, positions.start) = (height + 1, block.get_end_position().0);
            } else {
                return Ok(Some(block));
            }
        }
    }

    /// The batch that contains `position`.
    pub async fn load_batch_at(&self, position: Position) -> Result<Arc<LoadedBatch>, ReadError> {
        self.load_batch(&self.locate_batch_at(position).await?).await
    }

    pub async fn locate_batch_at(&self, position: Position) -> Result<Arc<BatchSlot>, Problem> {
        self.locate_batch(position, EntryKind::Record).await?.ok_or_else(|| {
            let record_count = self.index.get_record_count();
            let detail = format!(
                "position {position} is not in the log, which has {}",
                format_count(record_count, "record")
            );
            Problem::new(StatusCode::NOT_FOUND, detail)
        })
    }

    /// The first batch that ends after `position` and has an entry of `kind`.
    pub async fn locate_batch(
        &self,
        position: Position,
        kind: EntryKind,
    ) -> Result<Option<Arc<BatchSlot>>, Problem> {
        self.check_retained(position)?;
        let has_kind = |header: &BatchHeader| kind == EntryKind::Record || header.draw_count > 0;
        if let Some(slot) = self.cache.find_slot(position).filter(|slot| has_kind(&slot.location.header)) {
            return Ok(Some(slot));
        }
        let mut next_block = self.find_block(position)?;
        while let Some(block) = next_block {
            // Blocks are read without suspending, and other work shares this thread.
            tokio::task::coop::consume_budget().await;
            let height = block.get_height();
            for (batch_index, (start, header)) in block.locate_headers().enumerate() {
                let positions = start..Position(start.0 + u64::from(header.record_count));
                if has_kind(header) && positions.end > position.max(start) {
                    let location = BatchLocation { height, batch_index, header: header.clone(), positions };
                    return Ok(Some(self.cache.insert_slot(location)));
                }
            }
            next_block =
                self.index.find_next_draw_candidate(height).map(|next| self.read_block(next)).transpose()?;
        }
        Ok(None)
    }
}

pub(crate) fn create_unreadable(height: Height) -> Problem {
    Problem::create_unavailable(format!("the block at height {height} cannot be read from this node's log"))
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::test_log::TestLog;

    #[tokio::test]
    async fn large_batch_is_decompressed_whole_only_after_several_lookups() {
        let ((log, reader), mut rng) = (TestLog::create_reader(), rand::rngs::SmallRng::seed_from_u64(1));
        let texts = Vec::from_iter(
            (0..20_000).map(|_| format!(r#"{{"kind":"bet","data":{}}}"#, rng.random::<u64>())),
        );
        log.append_batch(texts.clone());
        let (slot, mut load_counts) = (reader.locate_batch_at(Position(0)).await.unwrap(), Vec::new());
        for position in (63..20_000).step_by(1_000).map(Position) {
            let batch = reader.load_records(&slot, position, 2).await.ok().unwrap();
            let index = batch.find_index(position);
            assert!(
                batch
                    .records
                    .list_range(index..index + 2)
                    .eq(texts[position.0 as usize..][..2].iter().map(String::as_bytes))
            );
            load_counts.push(log.load_count.load(std::sync::atomic::Ordering::Relaxed));
        }
        assert_eq!((load_counts[3], load_counts.last()), (0, Some(&1)));
    }

    #[tokio::test]
    async fn each_position_is_found_among_empty_small_and_large_blocks() {
        let ((log, reader), mut rng) = (TestLog::create_reader(), rand::rngs::SmallRng::seed_from_u64(1));
        let mut expected = Vec::new();
        for height in 1..=400 {
            let record_count = if rng.random_ratio(1, 60) { 500 } else { rng.random_range(0..3) };
            log.append_batch(vec![r#"{"kind":"bet","data":0}"#.to_owned(); record_count]);
            expected.extend(vec![Some(Height(height)); record_count]);
        }
        expected.push(None);
        for (position, height) in (0..).zip(expected) {
            assert_eq!(
                reader.find_block(Position(position)).unwrap().map(|block| block.get_height()),
                height
            );
        }
    }
}
