//! The faults that aim at the requests of the run without faults. Each one is a schedule by itself, because one fault
//! can mask another, and a failure under one fault needs little shrinking.

use std::time::Duration;

use itertools::Itertools;
use serde_json::{Value, json};
use wildgate_control::{FaultFields, Scenario, TimeSpan};
use wildgate_types::BeaconMode;

use crate::profile::Profile;
use crate::schedule::create_fault;

/// Of the indexes of one family of requests, at most this many get a fault.
const MAX_INDEX_COUNT: u64 = 12;
/// A long fault applies to every record key only if that adds at most this much to a run.
const MAX_PER_KEY_WAIT: Duration = Duration::from_secs(40);

fn list_write_actions() -> [Value; 9] {
    [
        json!({"type": "lose_response"}),
        json!({"type": "save_late", "delay": "400ms"}),
        json!({"type": "hold_write", "delay": "300ms"}),
        json!({"type": "delay_receipt", "delay": "300ms"}),
        json!({"type": "drop_request"}),
        json!({"type": "refuse_write", "status": 503, "retry_after": "0s"}),
        json!({"type": "lose_response", "mode": "504"}),
        json!({"type": "truncate_response", "mode": "receipt"}),
        json!({"type": "refuse_write", "retry_after": "0s"}),
    ]
}

fn list_draw_actions() -> [Value; 3] {
    [
        json!({"type": "expire_round"}),
        json!({"type": "expire_round", "mode": "late"}),
        json!({"type": "withhold_round", "delay": "400ms"}),
    ]
}

fn list_read_actions() -> [Value; 2] {
    [
        json!({"type": "refuse_read", "retry_after": "0s"}),
        json!({"type": "truncate_response", "mode": "page"}),
    ]
}

/// Each acts after the stream's `after_events`.
fn list_stream_actions() -> [Value; 3] {
    [
        json!({"type": "break_stream", "wait_for_event": true}),
        json!({"type": "truncate_response", "mode": "stream"}),
        json!({"type": "break_stream"}),
    ]
}

/// The faults that select the first request of each kind on each key, so that each test of a suite meets them.
pub fn list_broad_faults(profile: &Profile, scenario: &Scenario) -> Vec<FaultFields> {
    let (each_kind, each_key) =
        (json!({"per_key": true, "once_per_kind": true}), json!({"per_key": true, "count": 1}));
    let (has_writes, has_draws) = (profile.write_count > 0, profile.count_draws() > 0);
    let (has_reads, has_streams) = (profile.read_count > 0, profile.stream_count > 0);
    let mut faults = Vec::new();
    let mut add_faults = |is_relevant: bool, actions: &[Value], selector: &Value| {
        faults.extend(actions.iter().filter(|_| is_relevant).map(|action| create_fault([action, selector])));
    };
    add_faults(has_writes, &list_write_actions(), &each_kind);
    add_faults(
        has_writes,
        &[json!({"type": "refuse_write", "retry_after": "1s", "retry_window": "900ms"})],
        &each_key,
    );
    add_faults(has_draws, &list_draw_actions(), &each_key);
    add_faults(
        has_draws && scenario.beacon_mode == BeaconMode::Periodic,
        &[json!({"type": "leak_round"})],
        &each_key,
    );
    add_faults(has_reads || has_streams, &list_read_actions(), &each_key);
    add_faults(has_reads, &[json!({"type": "shorten_page"})], &json!({"per_key": true, "count": 50}));
    add_faults(has_streams, &list_stream_actions(), &json!({"per_key": true, "count": 1, "after_events": 1}));
    add_faults(has_streams, &[json!({"type": "split_event"})], &json!({}));
    let has_hostile_validators =
        scenario.hostile > Some(0) || scenario.faults.iter().any(|fault| !fault.list_behaviors().is_empty());
    let liars = json!({"type": "hostile", "validators": {"count": scenario.get_fault_limit()}, "behaviors": ["lie_to_clients"]});
    add_faults(profile.validator_request_count > 0 && !has_hostile_validators, &[liars], &json!({}));
    let equivocation = json!({"type": "beacon_equivocation", "operators": [0]});
    add_faults(profile.operator_request_count > 0, &[equivocation], &json!({}));
    faults
}

/// 1 to `count - 1`, or an even sample of them with the first and the last.
fn sample_indexes(count: u64) -> impl Iterator<Item = u64> + Clone {
    let last = count.saturating_sub(1);
    let step_count = last.min(MAX_INDEX_COUNT);
    (0..step_count).map(move |step| 1 + step * (last - 1) / (step_count - 1).max(1))
}

/// The faults that select each later request in turn: the `N`th write of every kind, read, or event of a stream.
pub fn list_aimed_faults(profile: &Profile) -> Vec<FaultFields> {
    let count_per_key = |has_draw: bool| {
        let kinds = profile.kinds.values().filter(|kind| kind.has_draw || !has_draw);
        kinds.map(|kind| kind.get_max_count_per_key()).max().unwrap_or(0)
    };
    let aim_actions =
        |actions: &[Value], count: u64, create_selector: fn(u64) -> Value| -> Vec<FaultFields> {
            let pairs = sample_indexes(count).cartesian_product(actions);
            pairs.map(|(index, action)| create_fault([action, &create_selector(index)])).collect()
        };
    let event_count = if profile.stream_count > 0 { profile.count_writes_per_key() } else { 0 };
    let select_write = |skip| json!({"per_key": true, "once_per_kind": true, "skip": skip});
    let crash_numbers = [profile.write_count.div_ceil(2), 1, profile.write_count].into_iter().unique();
    let create_crash =
        |number| create_fault([&json!({"type": "gateway_crash", "at_write": number, "duration": "300ms"})]);
    let families = [
        crash_numbers.filter(|_| profile.write_count > 0).map(create_crash).collect(),
        aim_actions(&list_write_actions()[..6], count_per_key(false), select_write),
        aim_actions(&list_draw_actions(), count_per_key(true), select_write),
        aim_actions(
            &list_stream_actions()[..2],
            event_count,
            |index| json!({"per_key": true, "count": 1, "after_events": index + 1}),
        ),
        aim_actions(
            &list_read_actions()[..1],
            profile.read_count.div_ceil(profile.count_keys().max(1)),
            |skip| json!({"per_key": true, "count": 1, "skip": skip}),
        ),
    ];
    merge_evenly(families)
}

/// Orders the items by their relative index in their list.
fn merge_evenly<T>(lists: impl IntoIterator<Item = Vec<T>>) -> Vec<T> {
    let rank_items = |list: Vec<T>| {
        let length = list.len();
        list.into_iter().enumerate().map(move |(index, item)| (1_000 * index / length, item))
    };
    lists.into_iter().flat_map(rank_items).sorted_by_key(|(rank, _)| *rank).map(|(_, item)| item).collect()
}

/// The actions that keep one write or draw waiting for `delay`, most useful first.
pub fn list_long_actions(delay: Duration, has_draw: bool) -> Vec<Value> {
    let delay = TimeSpan::from(delay);
    let round_action = has_draw.then(|| json!({"type": "withhold_round", "delay": delay}));
    let write_actions = [
        json!({"type": "hold_write", "delay": delay}),
        json!({"type": "delay_receipt", "delay": delay}),
        json!({"type": "lose_response", "retry_window": delay}),
        json!({"type": "refuse_write", "status": 503, "retry_after": "1s", "retry_window": delay}),
    ];
    round_action.into_iter().chain(write_actions).collect()
}

/// The faults that may exceed the app's timeouts and leases. Their delays step from an eighth of `long_delay` to all of
/// it, because a delay must also be below the timeout of the test.
pub fn list_long_faults(profile: &Profile, long_delay: Duration) -> Vec<FaultFields> {
    if long_delay.is_zero() {
        return Vec::new();
    }
    let delays = [long_delay / 3, long_delay, long_delay / 8];
    let mut faults =
        Vec::from_iter(delays.into_iter().flat_map(|delay| list_first_long_faults(profile, delay)));
    // One kind at a time, so that the delays of a test do not add up.
    for (delay, skip_share) in
        delays.into_iter().zip([0.5, 0.0, 1.0]).chain(delays.into_iter().zip([0.0, 0.5, 0.5]))
    {
        for (name, kind) in &profile.kinds {
            let skip = ((kind.write_count - 1) as f64 * skip_share).round() as u64;
            let selector = json!({"kind": name, "skip": skip, "count": 1});
            faults.extend(
                list_long_actions(delay, kind.has_draw)
                    .iter()
                    .take(2)
                    .map(|action| create_fault([action, &selector])),
            );
        }
    }
    let mut distinct_faults = Vec::new();
    for fault in faults {
        if !distinct_faults.contains(&fault) {
            distinct_faults.push(fault);
        }
    }
    distinct_faults
}

/// Those on the first write of each kind, on the first stream, and on each instance of the app.
fn list_first_long_faults(profile: &Profile, delay: Duration) -> Vec<FaultFields> {
    let selection_count = profile.count_keys() * profile.kinds.len() as u64;
    let per_key =
        (delay.as_secs_f64() * selection_count as f64 <= MAX_PER_KEY_WAIT.as_secs_f64()).then_some(true);
    let (each_kind, span) = (json!({"once_per_kind": true, "per_key": per_key}), TimeSpan::from(delay));
    let mut faults = Vec::new();
    if profile.write_count > 0 {
        let actions = list_long_actions(delay, profile.count_draws() > 0);
        faults.extend(actions.iter().map(|action| create_fault([action, &each_kind])));
    }
    if profile.stream_count > 0 {
        let stall =
            json!({"type": "stall_stream", "delay": span, "after_events": 1, "count": 1, "per_key": per_key});
        faults.push(create_fault([&stall]));
    }
    if profile.reads_heights_or_rounds {
        faults.push(create_fault([
            &json!({"type": "beacon_stall", "duration": span, "duration_from": "beacon_request"}),
        ]));
    }
    // An instance that waits while the others proceed is what a lease must survive.
    for client in profile.clients.iter().filter(|_| profile.clients.len() > 1) {
        let hold = json!({"type": "hold_write", "delay": span, "client": client, "once_per_kind": true});
        faults.push(create_fault([&hold]));
    }
    faults
}

#[cfg(test)]
mod tests {
    use wildgate_control::{Fault, FaultType};

    use super::*;
    use crate::profile::tests::create_profile;

    fn list_all_faults(profile: &Profile) -> Vec<FaultFields> {
        let long_faults = list_long_faults(profile, Duration::from_secs(12));
        [list_broad_faults(profile, &Scenario::default()), list_aimed_faults(profile), long_faults].concat()
    }

    #[test]
    fn every_fault_is_valid_and_each_bet_is_aimed_at() {
        let mut profile = create_profile();
        (profile.validator_request_count, profile.operator_request_count) = (1, 1);
        profile.reads_heights_or_rounds = true;
        let faults = list_all_faults(&profile);
        faults.iter().for_each(|fault| _ = Fault::try_from(fault.clone()).unwrap());
        let losses = faults.iter().filter(|fault| fault.fault_type == FaultType::LoseResponse);
        assert_eq!(losses.map(|fault| fault.skip.unwrap_or(0)).sorted().dedup().collect_vec(), [0, 1, 2]);
    }

    #[test]
    fn consumer_gets_no_fault_on_writes() {
        let faults = list_all_faults(&Profile { stream_count: 1, ..Profile::default() });
        assert!(faults.iter().any(|fault| fault.fault_type == FaultType::StallStream));
        assert!(faults.iter().all(|fault| fault.once_per_kind.is_none() && fault.kind.is_none()));
    }

    #[test]
    fn sample_has_the_first_and_the_last_index() {
        let list_indexes = |count| sample_indexes(count).collect_vec();
        assert_eq!([0, 1, 2, 4].map(list_indexes), [vec![], vec![], vec![1], vec![1, 2, 3]]);
        let indexes = list_indexes(1_000);
        assert_eq!((indexes.len() as u64, indexes[0], indexes.last()), (MAX_INDEX_COUNT, 1, Some(&999)));
    }
}
