//! A timeline in the terms of the pages: one time origin, and each leader's turn with what was wrong with it.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use serde::Serialize;
use wildgate_api::activity::SelectedRequest;
use wildgate_control::timeline::{LeaderTurn, Outage, OutageCause, Sample};
use wildgate_control::{Role, Timeline};
use wildgate_directives::{LossMode, RECEIPT_TIMEOUT, RequestAction};
use wildgate_scenario::{Effect, FaultRecord, FaultType, UnfiredFault};
use wildgate_types::{BeaconMode, Behavior};

/// Times are in milliseconds since the network became ready.
#[derive(Clone, Debug, Default, Serialize)]
pub struct FaultSummary {
    pub id: u64,
    pub fault_type: FaultType,
    pub description: String,
    /// The scenario's `at`; `None` for a fault that was injected through the control API.
    pub scheduled_ms: Option<u64>,
    /// `None` if the fault has not fired.
    pub start_ms: Option<u64>,
    pub end_ms: Option<u64>,
    /// Why a scheduled fault never fired.
    pub unfired_reason: Option<String>,
    /// Whether a fault that never fired has no further start in the schedule.
    pub is_cancelled: bool,
    /// The requests that a request fault selected; `None` for other faults.
    pub request_count: Option<u64>,
    /// The first 100 of them.
    pub selected_requests: Vec<SelectedRequest>,
    /// Whether a request fault that had to select a request selected none.
    #[serde(skip)]
    pub is_unmatched: bool,
    /// The time of each of `selected_requests`.
    #[serde(skip)]
    pub selection_times_ms: Vec<u64>,
    /// The longest time for which the fault delays a selected write's answer or a selected draw's round.
    #[serde(skip)]
    pub max_delay_ms: u64,
}

/// The turn of a leader that was hostile, had a fault or was deposed.
#[derive(Clone, Debug, Serialize)]
pub struct IrregularTurn {
    #[serde(flatten)]
    pub turn: LeaderTurn,
    pub behaviors: BTreeSet<Behavior>,
    /// The leader's other faults during the turn.
    pub fault_types: BTreeSet<String>,
    /// The type and the times of each of those faults.
    #[serde(skip)]
    fault_spans_ms: Vec<(String, Range<u64>)>,
}

impl IrregularTurn {
    /// The turn with only its faults during `span_ms`. `None` if its leader is honest and has only faults at other times.
    pub(crate) fn restrict_faults(&self, span_ms: &Range<u64>) -> Option<Self> {
        let faults =
            self.fault_spans_ms.iter().filter(|(_, fault_span_ms)| has_overlap(fault_span_ms, span_ms));
        let fault_types = BTreeSet::from_iter(faults.map(|(fault_type, _)| fault_type.clone()));
        (!fault_types.is_empty() || self.fault_types.is_empty() || !self.behaviors.is_empty())
            .then(|| Self { fault_types, ..self.clone() })
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct RunHistory {
    pub faults: Vec<FaultSummary>,
    pub outages: Vec<Outage>,
    pub leader_turns: Vec<IrregularTurn>,
    pub samples: Vec<Sample>,
    #[serde(skip)]
    pub beacon_mode: BeaconMode,
}

pub(crate) fn has_overlap(a: &Range<u64>, b: &Range<u64>) -> bool {
    a.start <= b.end && b.start <= a.end
}

pub(crate) fn is_gateway_outage(cause: &OutageCause) -> bool {
    matches!(
        cause,
        OutageCause::GatewayUnavailable { .. } | OutageCause::NodeLost { role: Role::Gateway, .. }
    )
}

pub(crate) fn describe_count(count: Option<u64>) -> String {
    count.map_or("unknown".to_owned(), |count| count.to_string())
}

/// The attempts to write that ended without a receipt. A gateway that is down cannot count its own.
pub(crate) fn describe_failed_writes(failed_count: u64, outages: &[Outage]) -> String {
    describe_observed_count(failed_count, outages.iter().any(|outage| is_gateway_outage(&outage.cause)))
}

fn describe_observed_count(count: u64, is_lower_bound: bool) -> String {
    match (count, is_lower_bound) {
        (_, false) => count.to_string(),
        (0, true) => "unknown".to_owned(),
        (_, true) => format!("at least {count}"),
    }
}

fn get_max_delay(record: &FaultRecord) -> Duration {
    let Effect::Request { action, .. } = record.fault.effect else { return Duration::ZERO };
    match action {
        RequestAction::HoldWrite { delay } | RequestAction::WithholdRound { delay } => {
            delay.unwrap_or(Duration::MAX)
        }
        RequestAction::DelayReceipt { delay } | RequestAction::SaveLate { delay } => delay,
        RequestAction::LoseResponse { mode: LossMode::Hang, .. } | RequestAction::ExpireRound { .. } => {
            RECEIPT_TIMEOUT
        }
        _ => Duration::ZERO,
    }
}

impl FaultSummary {
    /// When a request fault selected requests: the exact times of its first ones, and the samples with later ones.
    pub(crate) fn list_selection_spans(&self, samples: &[Sample]) -> Vec<Range<u64>> {
        let mut spans_ms = Vec::from_iter(self.selection_times_ms.iter().map(|&time_ms| time_ms..time_ms));
        if self.request_count > Some(spans_ms.len() as u64) {
            let listed_end_ms = spans_ms.last().map_or(0, |span_ms| span_ms.end);
            let later = samples.iter().filter(|sample| {
                sample.end_ms > listed_end_ms && sample.selection_counts.contains_key(&self.id)
            });
            spans_ms.extend(later.map(|sample| sample.start_ms.max(listed_end_ms)..sample.end_ms));
        }
        spans_ms
    }
}

fn summarize_unfired(UnfiredFault { fault, reason, is_cancelled, .. }: &UnfiredFault) -> FaultSummary {
    FaultSummary {
        fault_type: fault.get_type(),
        description: fault.describe_on(&fault.selector),
        scheduled_ms: Some(fault.at.unwrap_or_default().to_duration().as_millis() as u64),
        unfired_reason: Some(reason.clone()),
        is_cancelled: *is_cancelled,
        ..Default::default()
    }
}

fn classify_turn(turn: LeaderTurn, faults: &[(&FaultRecord, Range<u64>)]) -> Option<IrregularTurn> {
    let (mut behaviors, mut fault_spans_ms) = (BTreeSet::new(), Vec::new());
    for (record, span_ms) in faults {
        if has_overlap(span_ms, &(turn.start_ms..turn.end_ms))
            && record.has_target(Role::Validator, turn.leader)
        {
            match record.fault.get_type() {
                FaultType::Hostile => behaviors.extend(record.fault.list_behaviors()),
                fault_type => fault_spans_ms.push((fault_type.to_string(), span_ms.clone())),
            }
        }
    }
    let fault_types = BTreeSet::from_iter(fault_spans_ms.iter().map(|(fault_type, _)| fault_type.clone()));
    let is_irregular = turn.is_timed_out || !behaviors.is_empty() || !fault_types.is_empty();
    is_irregular.then_some(IrregularTurn { turn, behaviors, fault_types, fault_spans_ms })
}

impl RunHistory {
    /// Only a committed height shows the timeouts before it.
    pub(crate) fn describe_view_timeouts(&self, timeout_count: u64) -> String {
        let last_commit = self.samples.iter().rfind(|sample| sample.height_count > 0);
        let last_commit_ms = last_commit.map_or(0, |sample| sample.end_ms);
        let is_after_last_commit = |outage: &Outage| {
            matches!(outage.cause, OutageCause::NoQuorum { .. })
                && outage.end_ms.is_none_or(|end_ms| end_ms > last_commit_ms)
        };
        describe_observed_count(timeout_count, self.outages.iter().any(is_after_last_commit))
    }

    /// What has not ended counts up to `now_ms`. The time in which outages overlap counts once.
    pub(crate) fn measure_outage_ms(&self, now_ms: u64, is_counted: fn(&OutageCause) -> bool) -> u64 {
        let mut outages = Vec::from_iter(self.outages.iter().filter(|outage| is_counted(&outage.cause)));
        outages.sort_by_key(|outage| outage.start_ms);
        let (mut total_ms, mut counted_end_ms) = (0, 0);
        for outage in outages {
            let end_ms = outage.end_ms.unwrap_or(now_ms);
            total_ms += end_ms.saturating_sub(outage.start_ms.max(counted_end_ms));
            counted_end_ms = counted_end_ms.max(end_ms);
        }
        total_ms
    }

    /// Leaves out what ended before `start_ms`.
    pub(crate) fn new(timeline: Timeline, start_ms: u64, beacon_mode: BeaconMode) -> Self {
        let Timeline { ready_unix_ms, mut samples, mut outages, leader_turns, .. } = timeline;
        let to_elapsed_ms = |unix_ms: u64| unix_ms.saturating_sub(ready_unix_ms.unwrap_or(u64::MAX));
        let get_span_ms = |record: &FaultRecord| {
            to_elapsed_ms(record.start_unix_ms)..record.end_unix_ms.map_or(u64::MAX, to_elapsed_ms)
        };
        let mut records: Vec<_> =
            timeline.faults.iter().map(|record| (record, get_span_ms(record))).collect();
        records.retain(|(_, span_ms)| span_ms.end >= start_ms);
        samples.retain(|sample| sample.end_ms >= start_ms);
        outages.retain(|outage| outage.end_ms.is_none_or(|end_ms| end_ms >= start_ms));
        let fired = records.iter().map(|(record, span_ms)| FaultSummary {
            id: record.id,
            fault_type: record.fault.get_type(),
            description: record.to_string(),
            scheduled_ms: record.scheduled_ms,
            start_ms: Some(span_ms.start),
            end_ms: record.end_unix_ms.map(to_elapsed_ms),
            request_count: record.request_count,
            selected_requests: record.selected_requests.clone(),
            is_unmatched: record.is_unmatched(&timeline.faults),
            selection_times_ms: record
                .selected_requests
                .iter()
                .map(|request| to_elapsed_ms(request.time_unix_ms))
                .collect(),
            max_delay_ms: get_max_delay(record).as_millis().try_into().unwrap_or(u64::MAX),
            ..Default::default()
        });
        let turns = leader_turns.into_iter().filter(|turn| turn.end_ms >= start_ms);
        Self {
            faults: fired.chain(timeline.unfired_faults.iter().map(summarize_unfired)).collect(),
            outages,
            leader_turns: turns.filter_map(|turn| classify_turn(turn, &records)).collect(),
            samples,
            beacon_mode,
        }
    }
}
