//! Locates and loads the committed batches that the routes read.

use std::sync::Arc;

use axum::http::StatusCode;
use tokio::sync::Semaphore;
use wildgate_api::Problem;
use wildgate_payload::DecodedBatch;
use wildgate_types::{Block, Height, Position};

use crate::{ChainIndex, LogSource};

/// Bounds a page's latency on a validator, which fetches the shards of each batch from its peers.
pub(crate) const MAX_PAGE_BATCH_COUNT: usize = 256;
/// Each proof that is being built holds a batch and a thread.
const MAX_CONCURRENT_PROOF_COUNT: usize = 2;

/// The state of the read routes.
#[derive(Clone)]
pub(crate) struct LogReader {
    pub index: Arc<ChainIndex>,
    pub source: Arc<dyn LogSource>,
    pub proof_permits: Arc<Semaphore>,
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
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum BatchFilter {
    HasRecords,
    HasDraws,
}

impl LogReader {
    pub fn new(index: Arc<ChainIndex>, source: Arc<dyn LogSource>) -> Self {
        Self { index, source, proof_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_PROOF_COUNT)) }
    }

    /// A node that has not caught up would answer from a stale log.
    pub fn check_ready(&self) -> Result<(), Problem> {
        match &self.index.read_state().pending {
            Some(pending) => Err(Problem::create_unavailable(format!("the node is not ready: {pending}"))),
            None => Ok(()),
        }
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
        self.load_next_batch(position, BatchFilter::HasRecords).await?.ok_or_else(|| {
            let record_count = self.index.get_record_count();
            let detail = format!("position {position} is not in the log, which has {record_count} records");
            Problem::new(StatusCode::NOT_FOUND, detail)
        })
    }

    /// The first batch that passes `filter` and has a record at or after `position`.
    pub async fn load_next_batch(
        &self,
        position: Position,
        filter: BatchFilter,
    ) -> Result<Option<LoadedBatch>, Problem> {
        let mut next_height = self.find_height(position)?;
        while let Some(height) = next_height {
            // Blocks and cached batches are read without suspending, and the node's other work shares this thread.
            tokio::task::coop::consume_budget().await;
            let block = self.read_block(height)?;
            let mut first_position = block.first_position;
            for (batch_index, header) in block.list_headers().enumerate() {
                let end_position = Position(first_position.0 + u64::from(header.record_count));
                let is_match = filter == BatchFilter::HasRecords || header.draw_count > 0;
                if is_match && end_position > position.max(first_position) {
                    let records = self.source.load_batch(height, batch_index, header).await?;
                    return Ok(Some(LoadedBatch { height, first_position, records }));
                }
                first_position = end_position;
            }
            next_height = self.index.find_next_draw_candidate(height);
        }
        Ok(None)
    }
}

pub(crate) fn create_unreadable(height: Height) -> Problem {
    Problem::create_unavailable(format!("the block at height {height} cannot be read from this node's log"))
}
