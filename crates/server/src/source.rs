//! What the read routes require of the node that serves them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use futures::future::BoxFuture;
use wildgate_api::{Draw, HeightSummary, Problem, Status};
use wildgate_http::LatencyHistogram;
use wildgate_payload::{DecodedBatch, LabelFilter};
use wildgate_types::{BatchHeader, BlsSignature, Height, History, Position, Round};

/// A node's committed log. A block must be readable here before it is appended to the `ChainIndex`.
pub trait LogSource: History + Send + Sync + 'static {
    /// The records of the batch with `header`, which is at `batch_index` in the block at `height`.
    ///
    /// It is called on a runtime of the `ReadLimits`, behind a cache.
    fn load_batch<'a>(
        &'a self,
        height: Height,
        batch_index: usize,
        header: &'a BatchHeader,
    ) -> BoxFuture<'a, Result<Arc<DecodedBatch>, Problem>>;

    /// Only the records at `indexes` of that batch, if the node can get them for less than `load_batch` costs.
    fn load_excerpt<'a>(
        &'a self,
        _height: Height,
        _batch_index: usize,
        _header: &'a BatchHeader,
        _indexes: Range<usize>,
    ) -> BoxFuture<'a, Result<Option<DecodedBatch>, Problem>> {
        Box::pin(std::future::ready(Ok(None)))
    }

    /// Only the records at `indexes` of that batch, if the node stores its payload.
    fn decode_stored_range(
        &self,
        _height: Height,
        _batch_index: usize,
        _indexes: Range<usize>,
    ) -> Option<DecodedBatch> {
        None
    }

    /// Whether `load_batch` needs no other node for this batch.
    fn has_batch(&self, _height: Height, _batch_index: usize) -> bool {
        false
    }

    /// A position from `position` on, such that no record in between passes `filter`. A call does bounded work, so
    /// only a result equal to `position` means that its batch must be examined.
    fn find_candidate(&self, position: Position, _filter: &LabelFilter) -> Position {
        position
    }

    /// Whether the node implements `fetch_skipped_round`.
    fn can_fetch_skipped_rounds(&self) -> bool {
        false
    }

    /// The verified signature of a past round that the chain has skipped. The caller applies a timeout.
    fn fetch_skipped_round(&self, _round: Round) -> BoxFuture<'_, Option<BlsSignature>> {
        Box::pin(std::future::ready(None))
    }

    /// The node gives new draws a later round than this one, whatever its clock and its log show.
    fn get_taken_round(&self) -> Round {
        Round(0)
    }

    /// A reader waits for a draw on `round`, which is not committed.
    fn request_round(&self, _round: Round) {}

    /// Totals for `/metrics`. `behavior.censor` is rendered as `wildgate_behavior_total{name="censor"}`.
    fn list_counters(&self) -> BTreeMap<String, u64>;

    /// Current values for `/metrics`, besides those of the chain.
    fn list_gauges(&self) -> Vec<(&'static str, u64)> {
        Vec::new()
    }

    /// The node's own directory, whose size `/metrics` shows.
    fn get_directory(&self) -> Option<std::path::PathBuf> {
        None
    }

    fn get_write_latency(&self) -> Option<&LatencyHistogram> {
        None
    }

    /// The editor for the next response, if the node alters what it serves.
    fn get_editor(&self) -> Option<Arc<dyn ResponseEditor>> {
        None
    }
}

/// Alters responses after they are read from the log.
pub trait ResponseEditor: Send + Sync {
    fn edit_status(&self, status: &mut Status);

    fn edit_height(&self, summary: &mut HeightSummary);

    /// A replacement for the stored `record`. Both are the text of a non-empty JSON object.
    fn edit_record(&self, position: Position, record: &[u8]) -> Option<Vec<u8>>;

    fn edit_draw(&self, draw: &mut Draw);

    /// Edits a `/drand` round; its `randomness` is derived from `group_signature`.
    fn edit_round(&self, round: Round, group_signature: &mut BlsSignature);
}
