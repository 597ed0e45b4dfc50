//! Counts the timeout certificates for views whose leader was neither hostile nor under a fault.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use wildgate_api::timed_out_views::{TIMED_OUT_VIEWS_PATH, TimedOutViews};
use wildgate_control::timeline::OutageCause;
use wildgate_control::{NetworkState, Timeline};
use wildgate_directory::role::Role;
use wildgate_node::build_http_client;
use wildgate_scenario::fault::{FaultRecord, FaultType};
use wildgate_types::{Committee, View};

use crate::chain::{LogReader, read_schedule};

const READ_TIMEOUT: Duration = Duration::from_secs(5);
/// The timeline's resolution. It may not show a restart that takes less.
const RESTART_RESOLUTION_MS: u64 = 1_000;

/// The views that ended with a timeout certificate, each with its span in Unix milliseconds.
pub(crate) type ViewSpans = BTreeMap<View, Range<u64>>;

/// Asks every validator that was never hostile, since a single one can miss the end of an epoch. `None` if none answers.
pub(crate) async fn read_timed_out_views(
    state: &NetworkState,
    load_unix_ms: Range<u64>,
) -> Result<Option<ViewSpans>> {
    let http = build_http_client().timeout(READ_TIMEOUT).build()?;
    let read_entries = async |url: &str| -> reqwest::Result<Vec<TimedOutViews>> {
        http.get(format!("{url}{TIMED_OUT_VIEWS_PATH}")).send().await?.json().await
    };
    // A fault may have stopped a validator. A certificate takes a quorum, so others have seen it.
    let validators = state.validators.iter().filter(|node| node.past_behaviors.is_empty());
    let answers = join_all(validators.map(|node| read_entries(&node.url))).await;
    let has_answer = answers.iter().any(Result::is_ok);
    let mut spans = merge_entries(answers.into_iter().flatten().flatten());
    spans.retain(|_, span| load_unix_ms.contains(&span.end));
    Ok(has_answer.then_some(spans))
}

/// The validator that left a view first gives its span.
fn merge_entries(entries: impl Iterator<Item = TimedOutViews>) -> ViewSpans {
    let mut spans = ViewSpans::new();
    for TimedOutViews { epoch, attempts, span_unix_ms } in entries {
        for attempt in attempts {
            let span = spans.entry(View { epoch, attempt }).or_insert(span_unix_ms.clone());
            if span_unix_ms.end < span.end {
                *span = span_unix_ms.clone();
            }
        }
    }
    spans
}

pub(crate) async fn count_honest_timeouts(
    log: &LogReader,
    committee: &Committee,
    views: &ViewSpans,
    timeline: &Timeline,
) -> Result<u64> {
    let mut count = 0;
    for (view, span) in views {
        let Some(schedule) = read_schedule(log, committee, view.epoch).await? else { continue };
        let leader = schedule.get_leader(view.attempt);
        count += u64::from(!is_under_fault(timeline, leader.0, span));
    }
    Ok(count)
}

fn is_under_fault(timeline: &Timeline, validator: u16, span_unix_ms: &Range<u64>) -> bool {
    timeline.faults.iter().any(|record| {
        record.has_target(Role::Validator, validator)
            && record.start_unix_ms <= span_unix_ms.end
            && find_effect_end(timeline, record, validator).is_none_or(|end| span_unix_ms.start <= end)
    })
}

/// The Unix time at which `record` ceased to affect `validator`. A crash lasts until the restart is complete.
fn find_effect_end(timeline: &Timeline, record: &FaultRecord, validator: u16) -> Option<u64> {
    let fault_end = record.end_unix_ms?;
    if record.fault.get_type() != FaultType::Crash {
        return Some(fault_end);
    }
    let (origin, min_end) = (timeline.ready_unix_ms.unwrap_or(0), fault_end + RESTART_RESOLUTION_MS);
    let restart = timeline.outages.iter().rfind(|outage| {
        matches!(&outage.cause, OutageCause::Restart { indexes } if indexes.contains(&validator))
            && origin + outage.start_ms <= min_end
    });
    restart.map_or(Some(min_end), |outage| Some(min_end.max(origin + outage.end_ms?)))
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use wildgate_control::timeline::Outage;
    use wildgate_types::Epoch;

    use super::*;

    #[test]
    fn each_view_counts_once_with_its_earliest_end() {
        let entries = [(0..2, 10..50), (1..2, 20..40), (1..2, 25..45)]
            .map(|(attempts, span_unix_ms)| TimedOutViews { epoch: Epoch(3), attempts, span_unix_ms });
        assert!(merge_entries(entries.into_iter()).into_values().eq([10..50, 20..40]));
    }

    #[test]
    fn fault_covers_only_its_targets_and_its_span_and_a_crash_also_its_restart() {
        let create_record = |fault_type, target: u16| {
            serde_json::from_value(json!({
                "id": 1, "fault": {"type": fault_type, "validators": [target]}, "targets": [target],
                "scheduled_ms": null, "start_unix_ms": 10_000, "end_unix_ms": 20_000,
            }))
            .unwrap()
        };
        let cause = OutageCause::Restart { indexes: [2].into() };
        let timeline = Timeline {
            ready_unix_ms: Some(5_000),
            faults: vec![create_record("pause", 1), create_record("crash", 2)],
            outages: vec![Outage { cause, start_ms: 15_500, end_ms: Some(19_000) }],
            ..Timeline::default()
        };
        for (validator, span, expected) in [
            (0, 12_000..13_000, false),
            (1, 8_000..9_000, false),
            (1, 9_000..10_500, true),
            (1, 20_500..21_000, false),
            (2, 23_000..25_000, true),
            (2, 24_500..25_000, false),
        ] {
            assert_eq!(is_under_fault(&timeline, validator, &span), expected, "{validator} {span:?}");
        }
    }
}
