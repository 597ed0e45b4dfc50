//! Faults that a gateway applies to the requests that they select.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
pub use wildgate_trace::FaultId;
use wildgate_types::names::matches_pattern;
use wildgate_types::{Digest, Round};

use crate::NodeFaults;

/// After this time without a commit, a gateway answers a write with 504. The write stays queued.
pub const RECEIPT_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RequestFault {
    pub id: FaultId,
    /// Seeds the choices of `RequestLimit::Probability`, and the offsets at which a response is split or truncated.
    pub seed: u64,
    /// A scenario's fault selects only the requests that no injected fault has selected.
    pub is_from_scenario: bool,
    pub filter: RequestFilter,
    pub action: RequestAction,
    /// All gateways together have reached the count. Requests that are already selected stay affected.
    pub is_exhausted: bool,
    /// Only for a gateway, if the fault does not count `per_key`, and has several targets or the network has several machines.
    pub shared_counters: Option<crate::shared_counters::SharedCounters>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RequestFilter {
    /// A record's `kind`, or a prefix of it followed by `*`.
    pub kind: Option<String>,
    /// A record's `key`, or a prefix of it followed by `*`.
    pub key: Option<String>,
    /// The request's `Wildgate-Client`, or a prefix of it followed by `*`.
    pub client: Option<String>,
    /// Whether that record has a draw.
    pub has_draw: Option<bool>,
    /// `once_per_kind` and `RequestLimit::Count` apply to each record key, and to each filter of a read.
    pub per_key: bool,
    /// Selects a request only if it has a matching record of a kind that no selected request had.
    pub once_per_kind: bool,
    /// The matching requests that are left out first. They are counted as `per_key` and `once_per_kind` say.
    pub skip: u64,
    pub limit: Option<RequestLimit>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum RequestLimit {
    Count(u64),
    Probability(f64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RequestAction {
    LoseResponse {
        mode: LossMode,
        retry_window: Duration,
        /// Refuses the first retry after `retry_window`.
        retry_status: Option<u16>,
    },
    RefuseWrite {
        status: u16,
        retry_after_s: u32,
        /// The time for which the same body is refused again.
        retry_window: Duration,
    },
    RefuseRead {
        retry_after_s: u32,
    },
    ShortenPage {
        limit: u64,
    },
    /// Without a `delay`, until the fault ends.
    HoldWrite {
        delay: Option<Duration>,
    },
    BreakStream {
        after_events: u64,
        /// The stream stays open until a further event is ready, which it does not deliver.
        wait_for_event: bool,
    },
    SplitEvent,
    ExpireRound {
        mode: ExpiryMode,
    },
    /// Without a `delay`, until the fault ends.
    WithholdRound {
        delay: Option<Duration>,
    },
    LeakRound,
    DropRequest,
    SaveLate {
        delay: Duration,
    },
    DelayReceipt {
        delay: Duration,
    },
    TruncateResponse {
        target: TruncationTarget,
        /// The events that a stream delivers whole.
        after_events: u64,
    },
    /// Without a `delay`, until the fault ends.
    StallStream {
        delay: Option<Duration>,
        after_events: u64,
    },
    LagReads {
        delay: Duration,
    },
}

/// The responses that `RequestAction::TruncateResponse` selects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum TruncationTarget {
    #[default]
    Any,
    Receipt,
    Page,
    Stream,
}

/// What a client gets instead of its receipt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum LossMode {
    #[default]
    Reset,
    GatewayTimeout,
    /// No response for `RECEIPT_TIMEOUT`, and then 504.
    Hang,
}

/// When the round of a draw falls due.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExpiryMode {
    /// Before the draw's admission.
    #[default]
    Refuse,
    /// Before the draw's commit.
    Late,
}

impl RequestFilter {
    /// `kind` and `key` are those of a record, or of a read's filter.
    pub fn matches_labels(&self, kind: Option<&str>, key: Option<&str>, client: Option<&str>) -> bool {
        [(&self.kind, kind), (&self.key, key), (&self.client, client)].into_iter().all(|(pattern, text)| {
            pattern.as_ref().is_none_or(|pattern| text.is_some_and(|text| matches_pattern(pattern, text)))
        })
    }

    /// The count of requests that ends the fault.
    pub fn get_max_count(&self) -> Option<u64> {
        match self.limit {
            Some(RequestLimit::Count(count)) if !self.per_key => Some(count),
            _ => None,
        }
    }
}

/// The operators' route that takes a `RoundSelection`.
pub const ROUND_SELECTION_PATH: &str = "/v1/selected-rounds";

/// The rounds of the draws that a fault has selected on a gateway.
#[derive(Serialize, Deserialize)]
pub struct RoundSelection {
    pub fault_id: FaultId,
    pub rounds: BTreeSet<Round>,
    /// `None` until the draws are saved.
    pub commit: Option<DrawCommit>,
    /// Set if the draws may still be refused.
    pub provisional: Option<ProvisionalSelection>,
}

/// It withholds rounds independently of any other selection of the same fault.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ProvisionalSelection {
    /// Random.
    pub id: u64,
    pub has_ended: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct DrawCommit {
    /// That of the draws' block; `None` if they have a cutoff already.
    pub block_hash: Option<Digest>,
}

impl NodeFaults {
    pub fn find_request_fault(&self, id: FaultId) -> Option<&RequestFault> {
        self.requests.iter().find(|fault| fault.id == id)
    }
}

impl RequestAction {
    /// Whether the operators apply the action, to the rounds of draws.
    pub fn is_about_rounds(self) -> bool {
        matches!(self, Self::WithholdRound { .. } | Self::LeakRound | Self::DelayReceipt { .. })
    }

    pub fn selects_only_draws(self) -> bool {
        matches!(self, Self::WithholdRound { .. } | Self::LeakRound | Self::ExpireRound { .. })
    }

    pub fn truncates(self, response: TruncationTarget) -> bool {
        matches!(self, Self::TruncateResponse { target, .. } if target == response || target == TruncationTarget::Any)
    }

    pub fn is_about_open_streams(self) -> bool {
        matches!(self, Self::BreakStream { .. } | Self::SplitEvent | Self::StallStream { .. })
            || self.truncates(TruncationTarget::Stream)
    }

    pub fn is_about_reads(self) -> bool {
        matches!(self, Self::RefuseRead { .. } | Self::ShortenPage { .. } | Self::LagReads { .. })
            || self.is_about_open_streams()
            || self.truncates(TruncationTarget::Page)
    }

    pub fn is_about_writes(self) -> bool {
        !self.is_about_reads() || self.truncates(TruncationTarget::Receipt)
    }

    /// How long a selected request stays affected; `None` if that lasts until the fault ends.
    pub fn get_effect_duration(self) -> Option<Duration> {
        match self {
            Self::LoseResponse { mode: LossMode::Hang, retry_window, .. }
            | Self::LoseResponse { retry_status: Some(_), retry_window, .. } => {
                Some(retry_window + RECEIPT_TIMEOUT)
            }
            // A retry loop extends the window.
            Self::RefuseWrite { retry_window, retry_after_s: 1.., .. } if !retry_window.is_zero() => {
                Some(retry_window.max(MAX_LOOP_DURATION))
            }
            Self::LoseResponse { retry_window, .. } | Self::RefuseWrite { retry_window, .. } => {
                Some(retry_window)
            }
            Self::SplitEvent => None,
            Self::HoldWrite { delay } | Self::WithholdRound { delay } | Self::StallStream { delay, .. } => {
                delay
            }
            Self::SaveLate { delay } | Self::LagReads { delay } => Some(delay),
            // A draw's round is withheld for that long.
            Self::DelayReceipt { delay } => Some(2 * delay),
            Self::RefuseRead { .. }
            | Self::ShortenPage { .. }
            | Self::BreakStream { .. }
            | Self::ExpireRound { .. }
            | Self::DropRequest
            | Self::TruncateResponse { .. }
            | Self::LeakRound => Some(Duration::ZERO),
        }
    }
}

/// It exceeds the time for which `refuse_write` refuses the slowest retry loop beyond its `retry_window`.
pub const MAX_LOOP_DURATION: Duration = Duration::from_secs(8);

/// The counters of a `NodeReport` that describe the app. The supervisor reacts to their changes at once.
pub const APP_COUNTER_PREFIX: &str = "app.";
/// Positive once the app has saved a draw, or has read heights or beacon rounds.
pub const BEACON_USE_COUNTER: &str = "app.beacon_use";

/// The name of the counter of the requests that a fault has selected.
pub fn format_request_counter(id: FaultId) -> String {
    format!("{APP_COUNTER_PREFIX}requests_of_fault_{id}")
}
