//! The entry types. Only `Entry::time_us` is an absolute time, so a change of clock changes one field.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

/// Unique among the requests of one node, also across its restarts. It is below 2^53.
pub type RequestId = u64;
pub type FaultId = u64;

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    /// On `CLOCK_MONOTONIC` of the node's machine or, once collected, of the coordinator's.
    pub time_us: u64,
    /// The most by which `time_us` differs from the true time; 0 on the coordinator's machine.
    #[serde(default, skip_serializing_if = "is_default")]
    pub clock_error_us: u32,
    pub node: Node,
    #[serde(flatten)]
    pub event: Event,
}

/// The node that an entry is about.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    derive_more::Display,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Node {
    #[display("supervisor")]
    Supervisor,
    #[display("gateway {_0}")]
    Gateway(u16),
    #[display("validator {_0}")]
    Validator(u16),
    #[display("operator {_0}")]
    Operator(u16),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    /// The first entry of a trace file.
    Header(Header),
    /// The coordinator's wall clock. It dates findings for users, and no rule reads it.
    Clock {
        unix_ms: u64,
    },
    Request(Request),
    /// Ends a request, with or without a status. A stream has it at its end.
    Response(Response),
    /// A stream has sent the complete events of the records in `positions` that pass its filter.
    Events {
        request: RequestId,
        positions: Range<u64>,
        delivery: Delivery,
    },
    /// The write is saved, and its `Response` has had no receipt, or will have it only after `receipt_delay_ms`,
    /// which is the `delay` of a `delay_receipt`.
    Saved {
        request: RequestId,
        receipt: Receipt,
        receipt_delay_ms: u32,
    },
    /// A batch that an earlier process of this gateway has sent. It locates the writes that were open at the crash.
    Batch {
        first_position: u64,
        height: u64,
        hashes: Vec<Fingerprint>,
    },
    /// A gateway has committed `height`, from which `ready_rounds` have been committed for `beacon_lag` heights.
    /// It may be omitted for a height without a draw, without such a round and without a cutoff.
    Commit {
        height: u64,
        ready_rounds: Vec<u64>,
        /// For each producer, the heights whose draws have no cutoff yet, and so are pending whatever their rounds.
        #[serde(default, skip_serializing_if = "is_default")]
        uncovered_heights: Vec<Range<u64>>,
    },
    /// For the last `age_us` and until the `GapEnd` with this `cause`, the node's requests may be missing.
    /// Only gaps with `UnreadBytes` nest, and a `Crash` ends those and a `Pause`.
    GapStart {
        cause: GapCause,
        age_us: u64,
    },
    GapEnd {
        cause: GapCause,
    },
    FaultStart {
        fault: FaultId,
        description: String,
        effect: Option<FaultEffect>,
    },
    FaultEnd {
        fault: FaultId,
    },
    /// The request fault has selected a request. No rule reads it.
    Selection {
        fault: FaultId,
    },
    /// A test has ended. Each of `keys` is a record key, or a prefix that ends with `*`.
    Test {
        name: String,
        keys: Vec<String>,
        duration_ms: u64,
        is_failed: bool,
    },
    /// The app has exited, or the network stops. A later request revokes it.
    AppExit,
    /// The gap with `UnreadBytes` that was open `age_us` ago has hidden no request that the trace still lacks.
    GapRevocation {
        age_us: u64,
    },
    /// A command has ended all faults, and has cancelled the scheduled ones.
    Heal,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Header {
    pub format_version: u32,
    /// The most validators that can lie.
    pub fault_limit: u16,
    /// This and the following fields are the scenario's `[findings]`.
    pub ignore: Vec<String>,
    pub ignore_kinds: Vec<String>,
    pub bet_kinds: Vec<String>,
    pub scope: Vec<String>,
    /// Earlier entries were deleted at `trace_limit`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_truncated: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Request {
    pub id: RequestId,
    /// Unique as `id` is.
    pub connection: u64,
    /// The request arrived between `max_age_us` and `min_age_us` before the entry.
    #[serde(default, skip_serializing_if = "is_default")]
    pub min_age_us: u64,
    #[serde(default, skip_serializing_if = "is_default")]
    pub max_age_us: u64,
    /// The path and the query.
    pub target: SmolStr,
    /// It has `User-Agent: wildgate-sdk`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_from_sdk: bool,
    /// `Wildgate-Operation`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub operation: Option<SmolStr>,
    /// `Wildgate-Client`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub client: Option<SmolStr>,
    /// `Last-Event-ID`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub last_event_id: Option<u64>,
    /// `None` for a `GET`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub write: Option<Write>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Write {
    #[serde(default, skip_serializing_if = "is_default")]
    pub idempotency_key: Option<SmolStr>,
    /// `age_ms` of `Wildgate-Call`: the time since the call's first attempt.
    #[serde(default, skip_serializing_if = "is_default")]
    pub call_age_ms: Option<u64>,
    /// `seen_height` of `Wildgate-Call`: the highest height that the client had received before the call.
    #[serde(default, skip_serializing_if = "is_default")]
    pub seen_height: Option<u64>,
    /// A pipelined write that was seen before its turn. It gets no `Response`, may be repeated, and is followed by
    /// a further `Request` if it gets its turn.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_waiting: bool,
    /// Empty if the body is malformed, or was refused unparsed.
    pub records: Vec<RecordSummary>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct RecordSummary {
    pub kind: SmolStr,
    #[serde(default, skip_serializing_if = "is_default")]
    pub key: Option<SmolStr>,
    /// Of the canonical text.
    pub hash: Fingerprint,
    /// Of the value at the first pointer of the setting `scope` that the record has.
    #[serde(default, skip_serializing_if = "is_default")]
    pub scope_hash: Option<Fingerprint>,
    /// The canonical text, cut to 1,000 bytes. Only the first records of a write have it, and none under load.
    #[serde(default, skip_serializing_if = "is_default")]
    pub text: Option<String>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub draw: Option<Box<Draw>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Draw {
    pub id: SmolStr,
    pub round: u64,
    /// Of the draw's type, parameters and count.
    pub parameter_hash: Fingerprint,
    /// Of the record's `data`.
    pub data_hash: Fingerprint,
    #[serde(flatten)]
    pub timing: RoundTiming,
}

/// The state of a draw's round at the `Request` entry.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
pub struct RoundTiming {
    /// Negative if the round is due already; `None` if rounds do not follow a clock.
    #[serde(default, skip_serializing_if = "is_default")]
    pub due_in_ms: Option<i64>,
    /// The round is at least two after `next_draw_round`, as that of a lottery is.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_scheduled: bool,
    /// The round has been committed for `beacon_lag` heights.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_ready: bool,
}

/// A hash of 64 bits, in JSON as hex.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct Fingerprint(#[serde(with = "hex")] pub [u8; 8]);

impl From<u64> for Fingerprint {
    fn from(hash: u64) -> Self {
        Self(hash.to_be_bytes())
    }
}

/// It is recorded before its bytes are sent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(default)]
pub struct Response {
    pub request: RequestId,
    /// `None` if the connection has ended first.
    pub status: Option<u16>,
    pub delivery: Delivery,
    /// The `code` of a problem, such as `round_due`.
    #[serde(skip_serializing_if = "is_default")]
    pub code: Option<SmolStr>,
    #[serde(skip_serializing_if = "is_default")]
    pub retry_after_s: Option<u32>,
    /// The fault that has refused, held, or lost the request.
    #[serde(skip_serializing_if = "is_default")]
    pub fault: Option<FaultId>,
    /// The fault that withholds the round of a draw in the write.
    #[serde(skip_serializing_if = "is_default")]
    pub round_fault: Option<FaultId>,
    /// Of a write that is saved, also if the client does not get it.
    #[serde(skip_serializing_if = "is_default")]
    pub receipt: Option<Receipt>,
    /// The response has the records, draws or proof at those of these positions that pass the request's filter.
    #[serde(skip_serializing_if = "is_default")]
    pub positions: Option<Range<u64>>,
    /// The positions of the draws in the response that are `pending`.
    #[serde(skip_serializing_if = "is_default")]
    pub pending_positions: Vec<u64>,
    /// The round in a response of a drand route.
    #[serde(skip_serializing_if = "is_default")]
    pub round: Option<u64>,
}

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Delivery {
    #[default]
    Sent,
    Lost,
    /// It was sent after a half-close that may be a timeout behind a proxy.
    Unknown,
}

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
pub struct Receipt {
    pub first_position: u64,
    pub height: u64,
    /// An earlier request with this idempotency key has saved the records.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_replay: bool,
}

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum GapCause {
    /// The process is down, and its open requests have ended without a response. It ends once the node answers reads.
    Crash,
    /// The process is suspended. Its requests are recorded afterwards, with their ages.
    Pause,
    /// A connection has bytes that the node has not read, and may never read.
    UnreadBytes,
    /// Entries are lost, with a machine or in a full buffer. Only this counts in `unchecked_request_count`.
    LostEntries,
}

/// What a fault does to every request, by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultEffect {
    DelaysCommits,
    DelaysRounds,
    CrashesGateway,
}
