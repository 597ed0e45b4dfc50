//! The faults that may exceed the app's own timeouts, retry limits and leases.

use std::time::Duration;

use serde_json::{Value, json};
use wildgate_control::Role;
use wildgate_scenario::{FaultFields, Scenario, TimeSpan};
use wildgate_types::BeaconMode;

use super::aimed::{merge_evenly, sample_indexes};
use super::broad::{can_lag, has_healthy_validators};
use crate::profile::Profile;
use crate::schedule::create_fault;

/// A long fault applies to every record key only if that adds at most this much to a run.
const MAX_PER_KEY_WAIT: Duration = Duration::from_secs(40);
/// Of the later writes of one kind, at most this many get a long fault.
const MAX_INDEX_COUNT: u64 = 12;
/// The time from a draw's admission until the app starts to wait for it, on a busy machine.
const DRAW_WAIT_MARGIN: Duration = Duration::from_secs(2);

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
pub fn list_long_faults(profile: &Profile, scenario: &Scenario, long_delay: Duration) -> Vec<FaultFields> {
    if long_delay.is_zero() {
        return Vec::new();
    }
    let delays = [long_delay / 3, long_delay, long_delay / 8];
    let mut faults = Vec::from_iter(delays.into_iter().flat_map(|delay| {
        [list_first_long_faults(profile, delay), list_outages(profile, scenario, delay)].concat()
    }));
    // One write at a time, so that the delays of a test do not add up.
    for delay in delays {
        faults.extend(merge_evenly(profile.kinds.iter().map(|(name, kind)| {
            let max_count = if delay == delays[0] { MAX_INDEX_COUNT } else { 3 };
            let actions = list_long_actions(delay, kind.has_draw);
            let indexes = [0].into_iter().chain(sample_indexes(kind.write_count, max_count));
            let selectors = indexes.map(|skip| json!({"kind": name, "skip": skip, "count": 1}));
            selectors
                .flat_map(|selector| [0, 1].map(|index| create_fault([&actions[index], &selector])))
                .collect()
        })));
    }
    let mut distinct_faults = Vec::new();
    for fault in faults {
        if !distinct_faults.contains(&fault) {
            distinct_faults.push(fault);
        }
    }
    distinct_faults
}

/// A read's `wait` is the only timeout of the app that its requests state. This fault keeps the first draw pending beyond
/// it. `None` if `long_delay` does so already.
pub fn create_draw_wait_fault(profile: &Profile, long_delay: Duration) -> Option<FaultFields> {
    let delay = profile.max_draw_wait + DRAW_WAIT_MARGIN;
    (delay > long_delay && profile.count_draws() > 0).then(|| {
        create_fault([&json!({"type": "withhold_round", "delay": TimeSpan::from(delay), "count": 1})])
    })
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
    if profile.read_count + profile.stream_count > 0 {
        let count = delay.as_secs().max(1);
        faults.push(create_fault([&json!({"type": "refuse_read", "retry_after": "1s", "count": count})]));
    }
    // An instance that waits while the others proceed is what a lease must survive.
    for client in profile.clients.iter().filter(|_| profile.clients.len() > 1) {
        let hold = json!({"type": "hold_write", "delay": span, "client": client, "once_per_kind": true});
        faults.push(create_fault([&hold]));
    }
    faults
}

/// The faults on nodes that affect all of the app's requests for `delay`.
fn list_outages(profile: &Profile, scenario: &Scenario, delay: Duration) -> Vec<FaultFields> {
    let (span, has_writes) = (TimeSpan::from(delay), profile.write_count > 0);
    let middle_write = json!({"at_write": profile.write_count.div_ceil(2), "duration": span});
    let blocking_count = (scenario.get_fault_limit() + 1).min(scenario.get_node_count(Role::Validator));
    let uses_beacon = profile.reads_beacon();
    let is_periodic = scenario.beacon_mode == BeaconMode::Periodic;
    let from_first_request = json!({"duration": span, "duration_from": "beacon_request"});
    // The app reads a stale beacon only if the delay outlasts the draws that precede the read.
    let lasting = json!({"duration": TimeSpan::from(3 * delay), "duration_from": "beacon_request"});
    let outages = [
        (has_writes, json!({"type": "gateway_crash", "gateways": [0]}), &middle_write),
        (
            has_writes && has_healthy_validators(scenario),
            json!({"type": "pause", "validators": {"count": blocking_count}}),
            &middle_write,
        ),
        (can_lag(profile, scenario), json!({"type": "lag_reads", "delay": span}), &Value::Null),
        (uses_beacon, json!({"type": "beacon_stall"}), &from_first_request),
        (uses_beacon && is_periodic, json!({"type": "beacon_delay", "delay": span}), &lasting),
    ];
    let outages = outages.into_iter().filter(|(is_relevant, ..)| *is_relevant);
    outages.map(|(_, action, timing)| create_fault([&action, timing])).collect()
}
