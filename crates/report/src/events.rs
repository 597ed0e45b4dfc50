//! The intervals that are drawn below the plots, each in a named lane.

use std::ops::Range;

use wildgate_control::Role;
use wildgate_control::timeline::{Outage, OutageCause, Sample};
use wildgate_scenario::FaultType;
use wildgate_types::BeaconMode;

use crate::format::{format_count, format_nodes};
use crate::history::{FaultSummary, IrregularTurn, RunHistory, has_overlap};

/// A network has no beacon value until its first round is committed, which takes less than this.
const BEACON_STARTUP_MS: u64 = 10_000;

/// In the order of the lanes, which is also how likely each is to explain a slow write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum EventKind {
    FailedWrites,
    Outage,
    LeaderTurn,
    Restart,
    Fault,
    /// It explains only the writes that it selected.
    RequestFault,
    BeaconFault,
    BeaconState,
}

#[derive(Clone, Debug)]
pub(crate) struct TimelineEvent {
    pub kind: EventKind,
    pub lane: String,
    pub span_ms: Range<u64>,
    /// A color class of `assets/theme.css`.
    pub class: &'static str,
    pub description: String,
}

pub(crate) fn describe_outage(cause: &OutageCause) -> String {
    match cause {
        OutageCause::NoQuorum { voter_count, quorum } => {
            format!("no quorum: {voter_count} of the {quorum} validators that a commit needs could vote")
        }
        OutageCause::GatewayUnavailable { indexes } => {
            format!("{} not accepting writes", format_nodes("gateway", indexes))
        }
        OutageCause::Restart { indexes } => {
            format!("{} restarting and catching up", format_nodes("validator", indexes))
        }
        OutageCause::NodeLost { role, indexes } => {
            format!("{} lost without a fault", format_nodes(&role.to_string(), indexes))
        }
    }
}

fn convert_outage(outage: &Outage, now_ms: u64) -> TimelineEvent {
    let (kind, lane, class) = match outage.cause {
        OutageCause::NoQuorum { .. } => (EventKind::Outage, "no quorum", "bad"),
        OutageCause::GatewayUnavailable { .. } => (EventKind::Outage, "gateway down", "bad"),
        OutageCause::NodeLost { .. } => (EventKind::Restart, "node lost", "bad"),
        OutageCause::Restart { .. } => (EventKind::Restart, "restarts", "accent"),
    };
    let span_ms = outage.start_ms..outage.end_ms.unwrap_or(now_ms);
    TimelineEvent { kind, lane: lane.to_owned(), span_ms, class, description: describe_outage(&outage.cause) }
}

pub(crate) fn convert_turn(
    IrregularTurn { turn, behaviors, fault_types, .. }: &IrregularTurn,
) -> TimelineEvent {
    let names: Vec<_> =
        behaviors.iter().map(ToString::to_string).chain(fault_types.iter().cloned()).collect();
    let state = if names.is_empty() { "honest".to_owned() } else { names.join(", ") };
    let outcome = if turn.is_timed_out { "was deposed in" } else { "led" };
    TimelineEvent {
        kind: EventKind::LeaderTurn,
        lane: format!("leader: {state}"),
        span_ms: turn.start_ms..turn.end_ms,
        class: if turn.is_timed_out { "warning" } else { "muted" },
        description: format!("validator {} ({state}) {outcome} view {}", turn.leader, turn.view),
    }
}

pub(crate) fn is_beacon_fault(fault: &FaultSummary) -> bool {
    fault.fault_type.get_target_role() == Role::Operator
        || matches!(fault.fault_type, FaultType::WithholdRound | FaultType::LeakRound)
}

/// When a request fault acted: from each selection until its delay ended. Spans that touch are merged.
fn list_effect_spans(fault: &FaultSummary, samples: &[Sample], end_ms: u64) -> Vec<Range<u64>> {
    // The other faults delay a request only for as long as its client waits.
    let is_delay_known =
        matches!(fault.fault_type, FaultType::HoldWrite | FaultType::WithholdRound | FaultType::DelayReceipt);
    let delay_ms = if is_delay_known { fault.max_delay_ms } else { 0 };
    let mut spans_ms = Vec::<Range<u64>>::new();
    for Range { start, end } in fault.list_selection_spans(samples) {
        let end = end.saturating_add(delay_ms).min(end_ms).max(start);
        match spans_ms.last_mut().filter(|last| last.end >= start) {
            Some(last) => last.end = last.end.max(end),
            None => spans_ms.push(start..end),
        }
    }
    spans_ms
}

/// A `hostile` fault is drawn as the turns of its validators.
fn convert_fault(
    fault: &FaultSummary,
    samples: &[Sample],
    now_ms: u64,
) -> impl Iterator<Item = TimelineEvent> {
    let end_ms = fault.end_ms.unwrap_or(now_ms);
    let (kind, spans_ms) = match (fault.start_ms, fault.request_count) {
        (Some(_), Some(_)) => (EventKind::RequestFault, list_effect_spans(fault, samples, end_ms)),
        (Some(start_ms), None) if fault.fault_type != FaultType::Hostile => {
            (EventKind::Fault, Vec::from_iter(std::iter::once(start_ms..end_ms)))
        }
        _ => (EventKind::Fault, Vec::new()),
    };
    spans_ms.into_iter().map(move |span_ms| TimelineEvent {
        kind: if is_beacon_fault(fault) { EventKind::BeaconFault } else { kind },
        lane: fault.fault_type.to_string(),
        span_ms,
        class: "fault",
        description: fault.description.clone(),
    })
}

fn convert_failed_writes(sample: &Sample) -> Option<TimelineEvent> {
    let describe_count =
        |(outcome, count): (&String, &u64)| format!("{}: {outcome}", format_count(*count, "attempt"));
    let counts: Vec<_> = sample.failed_write_counts.iter().map(describe_count).collect();
    (!counts.is_empty()).then(|| TimelineEvent {
        kind: EventKind::FailedWrites,
        lane: "failed writes".to_owned(),
        span_ms: sample.start_ms..sample.end_ms,
        class: "bad",
        description: counts.join(", "),
    })
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum BeaconCondition {
    Starting,
    Value,
    Missing,
    /// Heights show no value before the first draw, or while draws close rounds faster than heights show them.
    OnDemand,
}

/// Whether a fault or a lost operator can have kept a round from the chain during `sample`.
fn is_beacon_impaired(sample: &Sample, history: &RunHistory) -> bool {
    let is_during_sample = |start_ms: u64, end_ms: Option<u64>| {
        has_overlap(&(start_ms..end_ms.unwrap_or(u64::MAX)), &(sample.start_ms..sample.end_ms))
    };
    let has_fault = history.faults.iter().any(|fault| {
        is_beacon_fault(fault)
            && fault.fault_type != FaultType::LeakRound
            && fault.request_count != Some(0)
            && is_during_sample(fault.start_ms.unwrap_or(u64::MAX), fault.end_ms)
    });
    has_fault
        || history.outages.iter().any(|outage| {
            matches!(outage.cause, OutageCause::NodeLost { role: Role::Operator, .. })
                && is_during_sample(outage.start_ms, outage.end_ms)
        })
}

/// `None` if the sample has no height.
pub(crate) fn classify_beacon(sample: &Sample, history: &RunHistory) -> Option<BeaconCondition> {
    let is_stalled = |fault: &FaultSummary| {
        let span_ms = fault.start_ms.unwrap_or(u64::MAX)..fault.end_ms.unwrap_or(u64::MAX);
        fault.fault_type == FaultType::BeaconStall && has_overlap(&span_ms, &(0..sample.end_ms))
    };
    let had_value = |earlier: &Sample| {
        earlier.end_ms <= sample.start_ms
            && earlier.height_count > 0
            && earlier.missing_beacon_height_count == 0
    };
    let is_starting = || {
        sample.start_ms < BEACON_STARTUP_MS
            && !history.faults.iter().any(is_stalled)
            && !history.samples.iter().any(had_value)
    };
    (sample.height_count > 0).then(|| match sample.missing_beacon_height_count {
        0 => BeaconCondition::Value,
        _ if history.beacon_mode == BeaconMode::OnDemand && !is_beacon_impaired(sample, history) => {
            BeaconCondition::OnDemand
        }
        _ if is_starting() => BeaconCondition::Starting,
        _ => BeaconCondition::Missing,
    })
}

/// A sample without a height stays `Missing`, as the chain does. It shows no value, since no draw resolves in it.
fn list_beacon_events(history: &RunHistory) -> Vec<TimelineEvent> {
    let mut spans = Vec::<(BeaconCondition, Range<u64>)>::new();
    for sample in &history.samples {
        match (classify_beacon(sample, history), spans.last_mut()) {
            (None, Some((BeaconCondition::Missing, span_ms))) => span_ms.end = sample.end_ms,
            (Some(new), Some((last, span_ms))) if new == *last && span_ms.end == sample.start_ms => {
                span_ms.end = sample.end_ms;
            }
            (condition, _) => spans.extend(condition.map(|new| (new, sample.start_ms..sample.end_ms))),
        }
    }
    let create_event = |(condition, span_ms)| {
        let (lane, class, description) = match condition {
            BeaconCondition::Starting | BeaconCondition::OnDemand => return None,
            BeaconCondition::Value => ("beacon value", "good", "heights showed a beacon value"),
            BeaconCondition::Missing => ("beacon missing", "bad", "heights showed no beacon value"),
        };
        let (lane, description) = (lane.to_owned(), description.to_owned());
        Some(TimelineEvent { kind: EventKind::BeaconState, lane, span_ms, class, description })
    };
    spans.into_iter().filter_map(create_event).collect()
}

/// What has not ended is drawn up to `now_ms`.
pub(crate) fn list_events(history: &RunHistory, now_ms: u64) -> Vec<TimelineEvent> {
    let mut events = list_beacon_events(history);
    events.extend(history.samples.iter().filter_map(convert_failed_writes));
    events.extend(history.outages.iter().map(|outage| convert_outage(outage, now_ms)));
    events.extend(history.leader_turns.iter().map(convert_turn));
    events.extend(history.faults.iter().flat_map(|fault| convert_fault(fault, &history.samples, now_ms)));
    events
}

#[cfg(test)]
mod tests {
    use wildgate_control::Timeline;
    use wildgate_directives::RequestAction;
    use wildgate_scenario::Effect;

    use super::*;
    use crate::fixtures::{create_fault, create_request_fault, create_timeline};

    fn list_missing_spans(timeline: Timeline) -> Vec<(u64, u64)> {
        let events = list_beacon_events(&RunHistory::new(timeline, 0, BeaconMode::Periodic));
        let missing = events.iter().filter(|event| event.lane == "beacon missing");
        missing.map(|event| (event.span_ms.start, event.span_ms.end)).collect()
    }

    #[test]
    fn wait_for_the_first_beacon_value_is_missing_only_under_a_stall() {
        let mut timeline = create_timeline(6);
        for (sample, counts) in
            timeline.samples.iter_mut().zip([(3, 3), (3, 1), (3, 0), (3, 2), (0, 0), (3, 0)])
        {
            (sample.height_count, sample.missing_beacon_height_count) = counts;
        }
        assert_eq!(list_missing_spans(timeline.clone()), [(3_000, 5_000)]);
        timeline.faults.push(create_fault(Effect::BeaconStall { release_backlog: true }, 0..3, 0));
        assert_eq!(list_missing_spans(timeline), [(0, 2_000), (3_000, 5_000)]);
    }

    #[test]
    fn beacon_value_is_drawn_only_while_heights_commit() {
        let mut timeline = create_timeline(6);
        for (sample, height_count) in timeline.samples.iter_mut().zip([3, 3, 0, 3, 0, 0]) {
            (sample.height_count, sample.missing_beacon_height_count) = (height_count, 0);
        }
        let events = list_beacon_events(&RunHistory::new(timeline, 0, BeaconMode::Periodic));
        assert_eq!(Vec::from_iter(events.into_iter().map(|event| event.span_ms)), [0..2_000, 3_000..4_000]);
    }

    #[test]
    fn request_fault_is_drawn_when_it_fired() {
        let list_spans = |times_unix_ms: &[u64], unlisted_count| {
            let mut timeline = create_timeline(9);
            let action = RequestAction::HoldWrite { delay: Some(std::time::Duration::from_millis(500)) };
            let mut record = create_request_fault(action, times_unix_ms);
            record.request_count = Some(times_unix_ms.len() as u64 + unlisted_count);
            timeline.samples[6].selection_counts.insert(record.id, unlisted_count);
            timeline.faults.push(record);
            let events = list_events(&RunHistory::new(timeline, 0, BeaconMode::Periodic), 9_000);
            let holds = events.into_iter().filter(|event| event.lane == "hold_write");
            Vec::from_iter(holds.map(|event| (event.span_ms.start, event.span_ms.end)))
        };
        assert_eq!(list_spans(&[], 0), []);
        assert_eq!(list_spans(&[1_000, 1_200, 4_000], 0), [(1_000, 1_700), (4_000, 4_500)]);
        assert_eq!(list_spans(&[1_000], 7), [(1_000, 1_500), (6_000, 7_500)]);
    }
}
