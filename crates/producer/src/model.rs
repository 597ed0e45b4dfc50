//! What a client reports to its owner.

pub use wildgate_api::Receipt;
use wildgate_beacon::MAX_ROUND_ADVANCE;
use wildgate_types::limits::{MAX_BATCH_RECORD_COUNT, MAX_REQUEST_BYTES};
use wildgate_types::{CommittedSegment, Height, ProducerId, Round, StoredPayload, ValidatorIndex, View};

use crate::{MAX_IDEMPOTENCY_KEY_BYTES, MAX_PENDING_OUTCOME_BYTES, MAX_QUEUED_BYTES, ProducerPhase};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WriteError {
    #[error(
        "the request has {record_count} records of {text_bytes} bytes in all and a key of {key_bytes} bytes; \
         expected 1 to {MAX_BATCH_RECORD_COUNT} records of at most {MAX_REQUEST_BYTES} bytes and a key of at \
         most {MAX_IDEMPOTENCY_KEY_BYTES} bytes"
    )]
    RequestSize { record_count: usize, text_bytes: usize, key_bytes: usize },
    #[error(
        "records[{record_index}]: field `draw.round` is {round}, which is already due or committed (the \
         current round is {current_round}); a new draw must name a future round, such as `next_draw_round`. If \
         this is the retry of a write whose outcome is unknown, do not draw again: send it with `allow_late=true`"
    )]
    PublicRound { record_index: usize, round: Round, current_round: Round },
    #[error(
        "records[{record_index}]: field `draw.round` is {round}; on demand, expected at most {MAX_ROUND_ADVANCE} \
         above the current round, {current_round}"
    )]
    DistantRound { record_index: usize, round: Round, current_round: Round },
    #[error(
        "the request has an idempotency key, but this client looks up no keys and would save a repeat again; write \
         through a gateway, or call `with_own_key_index` if the caller looks them up"
    )]
    UnindexedKey,
    #[error("the network's beacon_mode is \"periodic\"; advancing a round requires \"on_demand\"")]
    PeriodicBeacon,
    #[error("the network's allow_forced_draws is false; only a new network can set it")]
    ForcedDrawsDisabled,
    #[error(
        "a forced outcome may wait for the next draw on key {key:?}, and only a gateway can apply it; send the draw to a \
         gateway, or use `submit_request`, which refuses it only if one does"
    )]
    UnforcedDraw { key: String },
    #[error(
        "the forced outcomes that wait for a draw would have {byte_count} bytes; the limit is {MAX_PENDING_OUTCOME_BYTES}"
    )]
    ForcedOutcomeSize { byte_count: usize },
    #[error("the client has not caught up with the chain, and does not know which rounds are public")]
    NotActive,
    #[error("this writer does not hold the write lease")]
    LeaseNotHeld,
    #[error("the write queue holds {queued_bytes} bytes; the limit is {MAX_QUEUED_BYTES}")]
    QueueFull { queued_bytes: usize },
    #[error(
        "another process with the same writer key has started generation {generation} and takes the writes"
    )]
    Superseded { generation: u64 },
    /// The only error after which a queued request may still be saved.
    #[error("the client has stopped: {cause}")]
    Stopped { cause: String },
}

/// Newly committed blocks, which follow those of the previous `Commit`.
#[derive(Clone, Debug)]
pub struct Commit {
    pub segment: CommittedSegment,
    /// By block and batch: the payload, if this client sealed it.
    pub payloads: Vec<Vec<Option<StoredPayload>>>,
}

#[derive(Clone, Debug)]
pub enum ChainEvent {
    Committed(Box<Commit>),
    ViewEntered { view: View, leader: ValidatorIndex },
}

impl ChainEvent {
    pub fn count_blocks(&self) -> u32 {
        match self {
            Self::Committed(commit) => commit.segment.blocks.len() as u32,
            Self::ViewEntered { .. } => 0,
        }
    }
}

/// Who holds the write lease in the verified chain. A producer's generation identifies one tenure.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LeaseState {
    /// No producer holds it, or another process with this producer's key does.
    Vacant,
    Own {
        generation: u64,
    },
    Foreign {
        holder: ProducerId,
        generation: u64,
    },
}

/// Published after the events and the receipts up to `committed_height`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClientStatus {
    pub phase: ProducerPhase,
    pub lease: LeaseState,
    /// The batches that the holder of `lease` has committed in its tenure.
    pub lease_batch_count: u64,
    pub committed_height: Height,
    pub view: View,
    pub leader: Option<ValidatorIndex>,
    /// False while the limit on a leader's uncommitted bytes grows again after a failed view.
    pub has_maximum_window: bool,
    pub counters: ClientCounters,
    /// Increases when the client has room for due rounds that it had to drop. Its owner then requests all rounds again.
    pub round_rescan_count: u64,
    /// The cutoff of a draw at this height waits until the client's owner calls `set_batch_rounds`, or another producer states it.
    pub required_payload_height: Option<Height>,
}

/// Totals since the client started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClientCounters {
    pub records_saved: u64,
    pub requests_saved: u64,
    pub batches_sent: u64,
    pub batches_resent: u64,
    pub beacon_entries_submitted: u64,
    pub progress_requests: u64,
    /// Reports from validators that failed verification.
    pub invalid_reports: u64,
}

impl ClientCounters {
    pub fn list_totals(&self) -> [(&'static str, u64); 7] {
        [
            ("records_saved", self.records_saved),
            ("requests_saved", self.requests_saved),
            ("batches_sent", self.batches_sent),
            ("batches_resent", self.batches_resent),
            ("beacon_entries_submitted", self.beacon_entries_submitted),
            ("progress_requests", self.progress_requests),
            ("invalid_reports", self.invalid_reports),
        ]
    }
}
