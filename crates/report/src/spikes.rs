//! Finds the slowest writes of a run, and what happened while each one waited.

use std::cmp::Reverse;
use std::ops::Range;

use wildgate_control::timeline::{Sample, SlowWrite};

use crate::events::{EventKind, TimelineEvent, convert_turn, is_beacon_fault};
use crate::history::{FaultSummary, RunHistory, has_overlap};

const MAX_SPIKE_COUNT: usize = 8;
/// The timeline knows a send time only to within this.
const SEND_TIME_ERROR_MS: u64 = 100;
const MAX_CAUSE_COUNT: usize = 3;
/// A spike is at least this many times the run's usual latency.
const MIN_SPIKE_RATIO: f64 = 3.0;

pub(crate) struct Spike {
    pub write: SlowWrite,
    /// The most likely first.
    pub causes: Vec<String>,
}

fn get_wait_ms(write: &SlowWrite) -> Range<u64> {
    write.send_ms..write.send_ms + write.latency_ms
}

/// Ordering never waits on the beacon, so its faults are no cause. Nor is a leader's fault at another time of its turn.
fn list_causes(wait_ms: &Range<u64>, history: &RunHistory, events: &[TimelineEvent]) -> Vec<TimelineEvent> {
    let can_delay = |event: &&TimelineEvent| {
        matches!(event.kind, EventKind::Outage | EventKind::Restart | EventKind::Fault)
    };
    let turns = history.leader_turns.iter().filter_map(|turn| turn.restrict_faults(wait_ms));
    let causes = events.iter().filter(can_delay).cloned().chain(turns.map(|turn| convert_turn(&turn)));
    let mut causes = Vec::from_iter(causes.filter(|event| has_overlap(&event.span_ms, wait_ms)));
    let measure_overlap_ms =
        |span_ms: &Range<u64>| span_ms.end.min(wait_ms.end).saturating_sub(span_ms.start.max(wait_ms.start));
    causes.sort_by_key(|event| (event.kind, Reverse(measure_overlap_ms(&event.span_ms))));
    causes
}

/// Whether `fault` selected a request when `write` was sent, and delays a request for a large part of its wait.
fn has_delayed(fault: &FaultSummary, write: &SlowWrite, samples: &[Sample]) -> bool {
    let send_span_ms = write.send_ms.saturating_sub(SEND_TIME_ERROR_MS)..write.send_ms + SEND_TIME_ERROR_MS;
    !is_beacon_fault(fault)
        && fault.max_delay_ms > write.latency_ms / 4
        && fault.list_selection_spans(samples).iter().any(|span_ms| has_overlap(span_ms, &send_span_ms))
}

/// The slowest first. Writes that waited at the same time form one spike.
pub(crate) fn list_spikes(history: &RunHistory, events: &[TimelineEvent]) -> Vec<Spike> {
    let samples = &history.samples;
    let mut medians_ms: Vec<_> = samples.iter().filter_map(|sample| sample.latency_p50_ms).collect();
    medians_ms.sort_by(f64::total_cmp);
    // The lower quartile, because a stall can cover most of a run.
    let usual_ms = medians_ms.get(medians_ms.len() / 4).copied().unwrap_or(0.0);
    let mut writes: Vec<_> = samples.iter().filter_map(|sample| sample.slowest_write).collect();
    writes.retain(|write| write.latency_ms as f64 > usual_ms * MIN_SPIKE_RATIO);
    writes.sort_by_key(|write| Reverse(*write));
    let mut spikes = Vec::<Spike>::new();
    for write in writes {
        let wait_ms = get_wait_ms(&write);
        let is_listed = spikes.iter().any(|spike| has_overlap(&get_wait_ms(&spike.write), &wait_ms));
        if !is_listed && spikes.len() < MAX_SPIKE_COUNT {
            let request_faults = history.faults.iter().filter(|fault| has_delayed(fault, &write, samples));
            let causes = (request_faults.map(|fault| fault.description.clone()))
                .chain(list_causes(&wait_ms, history, events).into_iter().map(|event| event.description));
            spikes.push(Spike { write, causes: causes.take(MAX_CAUSE_COUNT).collect() });
        }
    }
    spikes
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use wildgate_control::timeline::LeaderTurn;
    use wildgate_directives::{LossMode, RequestAction};
    use wildgate_scenario::{Disk, Effect};
    use wildgate_types::Behavior;

    use super::*;
    use crate::events::list_events;
    use crate::fixtures::{create_fault, create_request_fault, create_timeline};

    #[test]
    fn spike_names_the_hostile_leader_and_not_the_beacon_fault() {
        let mut timeline = create_timeline(9);
        for (sample, latency_ms) in timeline.samples.iter_mut().zip([90, 90, 1_500, 700, 90, 90, 400, 90, 90])
        {
            sample.latency_p50_ms = Some(60.0);
            sample.slowest_write = Some(SlowWrite { latency_ms, send_ms: sample.start_ms });
        }
        let effect = Effect::Hostile { behaviors: vec![Behavior::StallLeader], censored_key: None };
        let hostile = create_fault(effect, 5..6, 0);
        timeline.faults =
            vec![hostile, create_fault(Effect::BeaconStall { release_backlog: true }, 0..3, 1_000)];
        let create_turn = |(start_ms, end_ms, leader)| LeaderTurn {
            start_ms,
            end_ms,
            leader,
            is_timed_out: leader == 5,
            ..Default::default()
        };
        timeline.leader_turns = [(0, 2_000, 1), (2_000, 3_400, 5), (3_400, 9_000, 2)].map(create_turn).into();
        let history = RunHistory::new(timeline, 0, Default::default());
        let events = list_events(&history, 9_000);
        let spikes = Vec::from_iter(
            list_spikes(&history, &events).into_iter().map(|spike| (spike.write.latency_ms, spike.causes)),
        );
        assert_eq!(
            spikes,
            [(1_500, vec!["validator 5 (stall_leader) was deposed in view 0.0".to_owned()]), (400, vec![])]
        );
    }

    #[test]
    fn spike_names_a_crash_of_the_leader_only_if_its_write_was_waiting() {
        for (crash_ms, expected_count) in [(2_000, 1), (5_300, 0)] {
            let mut timeline = create_timeline(9);
            timeline.samples[0].latency_p50_ms = Some(60.0);
            timeline.samples[1].slowest_write = Some(SlowWrite { latency_ms: 3_000, send_ms: 1_000 });
            timeline.faults = vec![create_fault(Effect::Crash { disk: Disk::Keep }, 5..6, crash_ms)];
            let turn = LeaderTurn { end_ms: 6_000, leader: 5, is_timed_out: true, ..Default::default() };
            timeline.leader_turns = vec![turn];
            let history = RunHistory::new(timeline, 0, Default::default());
            let causes = list_spikes(&history, &list_events(&history, 9_000)).remove(0).causes;
            assert_eq!(causes.iter().filter(|cause| cause.contains("deposed")).count(), expected_count);
        }
    }

    #[test]
    fn spike_names_only_the_request_fault_that_delayed_its_write() {
        let mut timeline = create_timeline(9);
        timeline.samples[0].latency_p50_ms = Some(60.0);
        timeline.samples[2].slowest_write = Some(SlowWrite { latency_ms: 1_060, send_ms: 2_500 });
        let hold = |delay_ms| RequestAction::HoldWrite { delay: Some(Duration::from_millis(delay_ms)) };
        let loss = RequestAction::LoseResponse {
            mode: LossMode::Reset,
            retry_window: Duration::ZERO,
            retry_status: None,
        };
        timeline.faults = vec![
            create_request_fault(hold(2_000), &[]),
            create_request_fault(hold(3_000), &[1_000]),
            create_request_fault(hold(10), &[2_500]),
            create_request_fault(loss, &[2_500]),
            create_request_fault(hold(1_000), &[2_510]),
        ];
        let history = RunHistory::new(timeline, 0, Default::default());
        let events = list_events(&history, 9_000);
        assert_eq!(list_spikes(&history, &events)[0].causes, [history.faults[4].description.clone()]);
    }
}
