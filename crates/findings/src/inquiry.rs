//! What the supervisor asks a node, and the node's answer.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use wildgate_api::Receipt;
use wildgate_payload::{DecodedBatch, RecordFields};
use wildgate_types::{Height, Position, Round};

use crate::finding::{MAX_POSITION_COUNT, MAX_RECORD_COUNT, cut_record};
use crate::{DrawContext, FaultId, FindingSettings, Observation, ReadFilter, SavedDraw, compute_fingerprint};

/// Every node takes an `Inquiry` by `POST` on this path, with the control token.
pub const INQUIRY_PATH: &str = "/internal/inquiry";
/// An operator likewise takes a list of `Observation::Replicated` on this path.
pub const REPLICATION_PATH: &str = "/internal/observations";
/// A gateway refers to at most twice this many of its latest `Observation::DrawsUnseen`.
pub(crate) const DRAW_LIST_CAPACITY: usize = 1 << 10;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Inquiry {
    /// The process that gave the last answer, and the number of its observations that have arrived.
    pub acknowledged: Option<(u64, u64)>,
    pub probes: Vec<ReadProbe>,
    /// The node keeps the reads from this time on beyond their retention, because a later probe may concern them.
    pub retained_unix_ms: Option<u64>,
    /// The late bets of other gateways. Only a gateway gets any.
    pub bets: Vec<BetProbe>,
    /// Only a gateway gets any.
    #[serde(default)]
    pub draws: Vec<DrawProbe>,
    /// The `content_hash` and `deadline_unix_ms` of each storm that answers can still withdraw. Only a gateway gets any.
    #[serde(default)]
    pub storms: Vec<(u64, u64)>,
    /// The records to describe. Only a gateway gets any.
    pub receipts: Vec<Receipt>,
    /// Only a gateway gets one.
    pub copy_search: Option<CopySearch>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct InquiryAnswer {
    /// Differs after a restart that has lost the observer's state.
    pub process_id: u64,
    pub unix_ms: u64,
    /// The node's clock at this answer; `None` if its process has ended.
    pub clock_unix_ms: Option<u64>,
    /// The node's clock without a large step forward that has not lasted yet; `None` if its process has ended.
    pub confirmed_unix_ms: Option<u64>,
    /// The process's observations so far, of which `observations` are the last.
    pub observation_count: u64,
    /// Each with the time at which it was made.
    pub observations: Vec<(u64, Observation)>,
    /// The observations that this process has had no memory for.
    pub dropped_count: u64,
    /// For each probe.
    pub reads: Vec<ReadSummary>,
    /// For each of `Inquiry::draws`.
    #[serde(default)]
    pub draw_times: Vec<DrawTimes>,
    /// The positions of the inquiry's bets at whose arrival the draw was ready on this gateway, or at one of whose
    /// attempts it was scheduled and not due.
    pub deferred_bets: BTreeSet<Position>,
    /// By the position of a bet, when this gateway committed its draw.
    pub commit_times: BTreeMap<Position, u64>,
    /// By the position of a bet, the earliest arrival at this gateway of an attempt that may have preceded its draw.
    pub attempt_times: BTreeMap<Position, u64>,
    /// The positions of those that it can decide only once it has read the other gateways' batches, or with `may_claim`.
    pub undecided_bets: BTreeSet<Position>,
    /// The positions of those that it would explain with `may_claim`.
    pub claimable_bets: BTreeSet<Position>,
    /// The positions of those whose first attempt may have found this gateway down before their draw.
    pub unchecked_bets: BTreeSet<Position>,
    /// The positions of those with `is_foreign` whose saved attempt this gateway knows the arrival of.
    pub admitted_bets: BTreeSet<Position>,
    /// One of several running gateways has read the others' batches up to this height.
    pub observed_height: Option<Height>,
    /// The height of the last bet or draw that such a gateway knows of.
    pub saved_height: Height,
    /// The requests that each fault has selected on this gateway.
    pub selection_counts: BTreeMap<FaultId, u64>,
    /// The writes that a crash has interrupted, and that the gateway has not searched its log for.
    pub interrupted_count: u64,
    /// The earliest arrival of a refused or open draw that is reported as `DrawRepeated` once it is saved.
    pub unsaved_draw_unix_ms: Option<u64>,
    /// For the first receipts; `None` if its records cannot be read now.
    pub descriptions: Vec<Option<WriteDescription>>,
    pub copies: Vec<RecordCopy>,
    /// The search has covered the blocks up to this height.
    pub searched_height: Height,
    pub committed_height: Height,
}

/// Asks for a gateway's times of a draw and of a second one that repeats it, since the reporting gateway may lag.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DrawProbe {
    pub first_position: Position,
    pub first_round: Round,
    pub ready_height: Option<Height>,
    pub second_position: Position,
    pub second_height: Height,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DrawTimes {
    /// Of the first draw.
    pub ready_unix_ms: Option<u64>,
    /// Of the second draw.
    pub saved_unix_ms: Option<u64>,
}

/// Asks whether a gateway has refused or held a bet before a draw was saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BetProbe {
    pub position: Position,
    pub height: Height,
    /// Of the request and of the record.
    pub fingerprints: [u64; 2],
    /// Whether the request has an idempotency key. Otherwise an equal bet has the same `fingerprints`.
    pub is_keyed: bool,
    pub draw_position: Position,
    pub draw_saved_unix_ms: u64,
    pub draw_height: Height,
    pub draw_round: Round,
    /// From `DrawContext::find_ready_height`.
    pub ready_height: Option<Height>,
    /// The latest possible.
    pub arrival_unix_ms: u64,
    /// The bet may have arrived this much earlier, by the errors of its gateway's measurement and of the clocks' offset.
    pub clock_error_ms: u64,
    /// Whether the bet's own gateway gets the probe too.
    pub is_provisional: bool,
    /// Whether no gateway is known to have committed the draw before the bet's arrival.
    pub is_draw_unseen: bool,
    /// Whether the bet may end the deferral of an equal bet with another idempotency key. One gateway at a time gets it.
    pub may_claim: bool,
    /// Whether `ready_height` is that of a later draw, so that the bet may have arrived between two draws.
    pub is_merged: bool,
    /// Of the `Observation::DrawsUnseen` with its draw, if the bet is compared with several.
    pub draw_list_hash: Option<u64>,
    /// Whether the arrival is that of a refused attempt on a gateway that has not saved the bet.
    pub is_foreign: bool,
    /// Set by the inspector, since one bet can have several reports.
    pub report_index: u64,
}

/// A draw that a gateway has read after a bet's arrival. The other fields are those of `BetProbe`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnseenDraw {
    pub saved: SavedDraw,
    pub ready_height: Option<Height>,
    pub is_merged: bool,
}

/// When a request's last byte arrived. A bet is late only if it is so at both times.
#[derive(Clone, Copy)]
pub(crate) struct ArrivalBounds {
    pub earliest_unix_ms: u64,
    pub latest_unix_ms: u64,
}

impl BetProbe {
    pub(crate) fn get_earliest_arrival(&self) -> u64 {
        self.arrival_unix_ms.saturating_sub(self.clock_error_ms)
    }

    pub(crate) fn replace_draw(self, draw: &UnseenDraw) -> Self {
        Self {
            draw_position: draw.saved.position,
            draw_saved_unix_ms: draw.saved.saved_unix_ms,
            draw_height: draw.saved.height,
            draw_round: draw.saved.round,
            ready_height: draw.ready_height,
            is_merged: draw.is_merged,
            ..self
        }
    }

    /// Of the record at `index` in the write with `receipt`.
    pub(crate) fn new(
        receipt: &Receipt,
        index: u64,
        fingerprints: [u64; 2],
        is_keyed: bool,
        arrival: ArrivalBounds,
        draw: &SavedDraw,
        context: &impl DrawContext,
    ) -> Self {
        Self {
            position: Position(receipt.first_position.0 + index),
            height: receipt.height,
            fingerprints,
            is_keyed,
            draw_position: draw.position,
            draw_saved_unix_ms: draw.saved_unix_ms,
            draw_height: draw.height,
            draw_round: draw.round,
            ready_height: context.find_ready_height(draw),
            arrival_unix_ms: arrival.latest_unix_ms,
            clock_error_ms: arrival.latest_unix_ms.saturating_sub(arrival.earliest_unix_ms),
            is_provisional: false,
            is_draw_unseen: false,
            may_claim: false,
            is_merged: false,
            draw_list_hash: None,
            is_foreign: false,
            report_index: 0,
        }
    }
}

/// Asks what the app has read of one write.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadProbe {
    pub positions: Range<u64>,
    pub filters: Vec<ReadFilter>,
    /// When the write was sent.
    pub start_unix_ms: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadSummary {
    /// Whether any response had a record of the write.
    pub is_served: bool,
    /// The height of the log at the first such response to a reader that does not follow the log anyway.
    pub lookup_height: Option<Height>,
    /// The same, for a reader that may follow the log or look the write up.
    pub ambiguous_height: Option<Height>,
    /// When a page of draws last had it.
    pub listed_unix_ms: Option<u64>,
    /// The requests for the draw at the first position.
    pub wait: Option<DrawWait>,
    /// The sequences of those requests that precede `DrawWait::resumed_unix_ms`, in Unix milliseconds.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub earlier_waits: Vec<Range<u64>>,
}

/// The app's requests for one draw by its position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DrawWait {
    pub first_unix_ms: u64,
    /// The start of the latest sequence of requests with no long pause.
    pub resumed_unix_ms: u64,
    /// The latest time at which the app is known to have been waiting.
    pub last_unix_ms: u64,
    pub is_open: bool,
    /// A longer pause ends the sequence.
    pub max_pause_ms: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopySearch {
    pub first_height: Height,
    pub fingerprints: BTreeSet<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordCopy {
    pub fingerprint: u64,
    pub position: u64,
    pub height: Height,
}

/// A write without its records of ignored kinds. `key` and `kind` are those of the first other one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteDescription {
    pub key: Option<String>,
    /// The distinct keys of all its records.
    pub keys: Vec<String>,
    pub kind: Option<String>,
    pub idempotency_key: Option<String>,
    /// The canonical text of the first records, cut for a finding.
    pub records: Vec<String>,
    /// The position and fingerprint of each of the first records.
    pub fingerprints: Vec<(u64, u64)>,
    /// The filters that one of the records passes, including the ignored records.
    pub filters: Vec<ReadFilter>,
}

/// A committed batch.
pub struct LocatedRecords<'a> {
    pub first_position: Position,
    pub height: Height,
    pub records: &'a DecodedBatch,
}

impl LocatedRecords<'_> {
    /// Of the request that has the record at `index`.
    pub fn find_idempotency_key(&self, index: usize) -> Option<&str> {
        let requests = self.records.list_requests();
        requests
            .get(requests.partition_point(|request| request.records.end <= index))?
            .idempotency_key
            .as_deref()
    }

    /// `receipt` must refer to records of this batch.
    pub fn describe_write(&self, receipt: &Receipt, settings: &FindingSettings) -> WriteDescription {
        let first_index = (receipt.first_position.0 - self.first_position.0) as usize;
        let mut description = WriteDescription {
            idempotency_key: self.find_idempotency_key(first_index).map(str::to_owned),
            ..WriteDescription::default()
        };
        let (mut filters, mut keys) = (BTreeSet::new(), BTreeSet::new());
        let texts = self.records.list_range(first_index..first_index + receipt.record_count as usize);
        for (position, text) in (receipt.first_position.0..).zip(texts) {
            let Ok(fields) = RecordFields::parse_json(text) else { continue };
            filters.extend(ReadFilter::list_matches(text, fields.draw.is_some()));
            if settings.is_ignored_kind(&fields.kind) {
                continue;
            }
            keys.extend(fields.key.as_deref().map(str::to_owned));
            if description.fingerprints.len() == MAX_POSITION_COUNT {
                continue;
            }
            description.fingerprints.push((position, compute_fingerprint(text)));
            if description.records.is_empty() {
                (description.kind, description.key) = (Some(fields.kind.into()), fields.key.map(Into::into));
            }
            if description.records.len() < MAX_RECORD_COUNT {
                description.records.push(cut_record(text));
            }
        }
        WriteDescription { filters: Vec::from_iter(filters), keys: Vec::from_iter(keys), ..description }
    }

    pub fn list_copies(&self, search: &CopySearch) -> impl Iterator<Item = RecordCopy> {
        let copies = (self.first_position.0..).zip(self.records.list_records()).map(|(position, text)| {
            RecordCopy { fingerprint: compute_fingerprint(text), position, height: self.height }
        });
        copies.filter(|copy| search.fingerprints.contains(&copy.fingerprint))
    }
}

/// As `GET /v1/records` shows it, and cut for a finding.
pub(crate) fn format_record(position: Position, height: Height, text: &[u8]) -> String {
    crate::finding::format_record(position.0, height.0, text)
}
