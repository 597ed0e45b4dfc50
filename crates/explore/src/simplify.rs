//! The schedules that are simpler than one that has failed.

use std::time::Duration;

use wildgate_scenario::{FaultFields, FaultType, TimeSpan};

use crate::profile::Profile;
use crate::schedule::{Schedule, count_failed_attempts};

/// A long delay is not shortened to less, because it would soon be at the threshold of the app's timeout.
const MIN_SHORTENED_DELAY: Duration = Duration::from_secs(1);
/// Of the requests that a fault with `per_key` can select, only this many get the fault by themselves.
const MAX_REQUEST_COUNT: usize = 32;
const CANDIDATES_PER_LIST: usize = 4;

/// Lists of simpler schedules. A list is tried only if none of the earlier ones has a schedule that fails.
pub fn list_simplifications(schedule: &Schedule, profile: &Profile) -> Vec<Vec<Schedule>> {
    let faults = &schedule.faults;
    let replace_fault = |index: usize, replacement: Option<FaultFields>| {
        schedule.replace_faults(
            faults[..index].iter().cloned().chain(replacement).chain(faults[index + 1..].iter().cloned()),
        )
    };
    let single_faults =
        faults.iter().filter(|_| faults.len() > 2).map(|fault| schedule.replace_faults([fault.clone()]));
    let removals = (0..faults.len()).map(|index| replace_fault(index, None));
    let edits = faults.iter().enumerate().flat_map(|(index, fault)| {
        simplify_fault(fault, profile).into_iter().map(move |simpler| replace_fault(index, Some(simpler)))
    });
    match faults.len() {
        1 => vec![removals.chain(edits).collect()],
        _ => vec![single_faults.collect(), removals.collect(), edits.collect()],
    }
}

fn simplify_fault(fault: &FaultFields, profile: &Profile) -> Vec<FaultFields> {
    if fault.once_per_kind.is_some() {
        let can_match = |kind: &&crate::profile::KindProfile| kind.write_count > fault.skip.unwrap_or(0);
        let kinds =
            profile.kinds.iter().filter(|(_, kind)| can_match(kind)).map(|(name, _)| Some(name.clone()));
        return kinds
            .map(|kind| FaultFields { kind, once_per_kind: None, count: Some(1), ..fault.clone() })
            .collect();
    }
    let shorten_span = |span: Option<TimeSpan>| {
        span.map(|span| span.to_duration() / 3)
            .filter(|delay| *delay >= MIN_SHORTENED_DELAY)
            .map(TimeSpan::from)
    };
    let candidates = [
        fault.count.filter(|count| *count > 1).map(|_| FaultFields { count: Some(1), ..fault.clone() }),
        fault.skip.filter(|skip| *skip > 0).map(|_| FaultFields { skip: None, ..fault.clone() }),
        (count_failed_attempts(fault) > 1).then(|| FaultFields { status: None, ..fault.clone() }),
        shorten_span(fault.delay).map(|delay| FaultFields { delay: Some(delay), ..fault.clone() }),
        shorten_span(fault.retry_window)
            .map(|window| FaultFields { retry_window: Some(window), ..fault.clone() }),
    ];
    candidates.into_iter().flatten().collect()
}

/// Like `list_simplifications`: the schedules in which a fault with `per_key` selects one request of the whole run.
pub fn list_single_selections(schedule: &Schedule, profile: &Profile) -> Vec<Vec<Schedule>> {
    let mut lists = Vec::new();
    for (index, fault) in schedule.faults.iter().enumerate().filter(|(_, fault)| fault.per_key.is_some()) {
        let request_count = match fault.kind.as_ref().and_then(|name| profile.kinds.get(name)) {
            Some(kind) => kind.write_count,
            None if fault.fault_type == FaultType::BreakStream => profile.stream_count,
            None => profile.count_requests(),
        };
        let create_schedule = |skip| {
            let mut faults = schedule.faults.clone();
            faults[index] = FaultFields { per_key: None, skip: (skip > 0).then_some(skip), ..fault.clone() };
            schedule.replace_faults(faults)
        };
        let skips = (fault.skip.unwrap_or(0)..request_count).take(MAX_REQUEST_COUNT);
        lists.extend(
            Vec::from_iter(skips.map(create_schedule)).chunks(CANDIDATES_PER_LIST).map(<[_]>::to_vec),
        );
    }
    lists
}
