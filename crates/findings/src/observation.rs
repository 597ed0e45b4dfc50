//! The requests that a node reports because they may be a defect, or may explain one.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use wildgate_api::Receipt;
use wildgate_types::{Height, Peer, Position, Round};

use crate::inquiry::UnseenDraw;
use crate::{AnsweredRequest, BetProbe, ExpectedAnswers, Finding, ReadFilter};

pub type FaultId = u64;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Observation {
    /// The first attempt of a saved write ended without its receipt.
    ReceiptLost {
        attempt: Attempt,
        receipt: Receipt,
        cause: LossCause,
    },
    /// A fault keeps the receipt from a retry, which stays open until its `RetryLost`.
    RetryWithheld {
        key_hash: u64,
    },
    RetryLost {
        attempt: Attempt,
        was_withheld: bool,
    },
    /// A write got 503, which the gateway can send without knowing whether its idempotency key is saved.
    WriteRefused {
        attempt: Attempt,
    },
    /// A later request with this idempotency key learned that the key's write is saved.
    RetryAnswered {
        key_hash: u64,
    },
    /// Such a request was answered after its client's FIN, so the app may not have got the answer.
    RetryUnconfirmed {
        key_hash: u64,
        may_be_timeout: bool,
    },
    /// The retry that started at `start_unix_ms` gets its receipt, unless an `AnswerCancelled` exists for it. It
    /// exists only in `Replicated`.
    AnswerPrepared {
        key_hash: u64,
        start_unix_ms: u64,
    },
    /// That retry's client has disconnected during the replication.
    AnswerCancelled {
        key_hash: u64,
        start_unix_ms: u64,
    },
    /// A response had a record of the probed write at `position`. It exists only in `Replicated`.
    WriteRead {
        position: Position,
    },
    /// The records at `positions` that pass `filter` were sent after a FIN that may be their reader's timeout.
    ReadUnconfirmed {
        filter: ReadFilter,
        positions: Range<u64>,
        /// The height of the log at the response; `None` for a stream, which is no lookup.
        lookup_height: Option<Height>,
    },
    /// An operator's copy of an observation of `gateway`, which is on another machine.
    Replicated {
        gateway: Peer,
        observation: Box<Observation>,
    },
    /// A fault withholds the rounds of the draws in this write.
    RoundWithheld {
        receipt: Receipt,
        fault_id: FaultId,
    },
    /// A wait for the draw at `position` was ended at its client's FIN, although the client may still be waiting.
    WaitHalfClosed {
        position: Position,
    },
    /// `second` has the id and scope of `first`. `is_overdue` refers to `first`, at the arrival of `second`.
    DrawIdRepeated {
        first: SavedDraw,
        second: SavedDraw,
        id: String,
        is_overdue: bool,
    },
    /// `second` arrived while `first`, of the same scope, kind and parameters, was pending and overdue.
    DrawRepeated {
        first: SavedDraw,
        second: SavedDraw,
        has_equal_data: bool,
        /// From `DrawContext::find_ready_height` for `first`, if it is below the height of `second`.
        ready_height: Option<Height>,
    },
    /// The bet first arrived at this gateway after `draw` was saved and while it was pending.
    BetAfterDraw {
        draw: SavedDraw,
        bet: BetProbe,
        is_overdue: bool,
        /// The inspector sets it from `BetProbe::draw_list_hash`.
        #[serde(skip)]
        draw_list: Option<Arc<[UnseenDraw]>>,
    },
    /// Precedes the reports whose `BetProbe::draw_list_hash` is `hash`. `draws` are in ascending order.
    DrawsUnseen {
        hash: u64,
        draws: Vec<UnseenDraw>,
    },
    /// The gateway's process has ended, and with it every open attempt.
    GatewayRestarted,
    /// The process that crashed at `crash_height` had sent these records, so none is a retry after that crash.
    BatchInterrupted {
        positions: Range<u64>,
        crash_height: Height,
    },
    /// The gateway lacks what it needs to tell whether a bet or a draw is a defect, or whether a fault selects a request.
    WriteUnchecked,
    /// The same, for bets or draws with these record keys.
    RecordsUnchecked {
        keys: Vec<String>,
    },
    /// The finding holds unless the request gets the `expected` answers.
    RetryStorm {
        id: u64,
        finding: Box<Finding>,
        fault_id: Option<FaultId>,
        /// The keys of the request's records, or the one in its filter.
        keys: Vec<String>,
        expected: Box<ExpectedAnswers>,
    },
    /// The storm's request was refused again.
    RetryStormExtended {
        id: u64,
        expected: Box<ExpectedAnswers>,
    },
    /// This process alone has given the storm's expected answers, so a further refusal belongs to another storm.
    RetryStormWithdrawn {
        id: u64,
    },
    /// A request that has a storm on any gateway has succeeded.
    RequestAnswered {
        content_hash: u64,
        answer: AnsweredRequest,
    },
    /// A validator or operator answered a `GET` of this path and query.
    DirectRead {
        target: String,
        /// The round that an operator answered with.
        round: Option<Round>,
    },
}

/// One request to write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt {
    /// The fingerprint of its idempotency key.
    pub key_hash: Option<u64>,
    pub start_unix_ms: u64,
    pub end_unix_ms: u64,
    /// The height of the log at its end.
    pub end_height: Height,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LossCause {
    /// The fault lost the response, or held the write until its attempt had ended.
    Fault(FaultId),
    /// The gateway answered 504.
    GatewayTimeout,
    /// The client closed its connection.
    Disconnect,
    /// The receipt was sent after the client's FIN, so a proxy may have discarded it.
    HalfClose { may_be_timeout: bool },
    /// The gateway's process ended during the attempt.
    GatewayCrash,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedDraw {
    pub position: Position,
    pub height: Height,
    pub round: Round,
    pub arrival_unix_ms: u64,
    pub saved_unix_ms: u64,
    /// From this time on the draw is saved, and its round is due.
    pub due_unix_ms: u64,
}
