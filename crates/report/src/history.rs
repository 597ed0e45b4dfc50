//! A timeline in the terms of the pages: one time origin, and each leader's turn with what was wrong with it.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::Serialize;
use wildgate_api::activity::SelectedRequest;
use wildgate_control::timeline::{LeaderTurn, Outage, Sample};
use wildgate_control::{FaultRecord, FaultType, Role, Timeline, UnfiredFault};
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
}

/// The turn of a leader that was hostile, had a fault or was deposed.
#[derive(Clone, Debug, Serialize)]
pub struct IrregularTurn {
    #[serde(flatten)]
    pub turn: LeaderTurn,
    pub behaviors: BTreeSet<Behavior>,
    /// The leader's other faults during the turn.
    pub fault_types: BTreeSet<String>,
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
    let (mut behaviors, mut fault_types) = (BTreeSet::new(), BTreeSet::new());
    for (record, span_ms) in faults {
        if has_overlap(span_ms, &(turn.start_ms..turn.end_ms))
            && record.has_target(Role::Validator, turn.leader)
        {
            match record.fault.get_type() {
                FaultType::Hostile => behaviors.extend(record.fault.list_behaviors()),
                fault_type => fault_types.extend([fault_type.to_string()]),
            }
        }
    }
    let is_irregular = turn.is_timed_out || !behaviors.is_empty() || !fault_types.is_empty();
    is_irregular.then_some(IrregularTurn { turn, behaviors, fault_types })
}

impl RunHistory {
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
            is_unmatched: record.is_unmatched(),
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
