//! The short faults on the first requests of each key, and on the nodes that the app calls.

use serde_json::{Value, json};
use wildgate_control::Role;
use wildgate_scenario::{FaultFields, Scenario};
use wildgate_types::BeaconMode;

use super::actions::*;
use crate::profile::Profile;
use crate::schedule::create_fault;

/// Of the validators that the app calls, only this many get faults.
const MAX_VALIDATOR_COUNT: usize = 4;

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
    // Only an app that reads the beacon or single nodes gets these, and no other fault resembles them.
    let stall = json!({"type": "beacon_stall", "duration": "400ms", "duration_from": "beacon_request"});
    add_faults(profile.reads_heights_or_rounds, &[stall], &json!({}));
    let node_actions = [list_validator_actions(profile, scenario), list_operator_actions(profile, scenario)];
    add_faults(true, &node_actions.concat(), &json!({}));
    add_faults(has_writes, &list_write_actions(), &each_kind);
    add_faults(
        has_writes,
        &[json!({"type": "refuse_write", "retry_after": "1s", "retry_window": "900ms"})],
        &each_key,
    );
    // If every kind is delayed alike, none overtakes another.
    for kind in profile.kinds.keys().filter(|_| profile.kinds.len() > 1) {
        add_faults(
            true,
            &list_reordering_actions()[..1],
            &json!({"kind": kind, "per_key": true, "count": 1}),
        );
    }
    add_faults(has_draws, &list_draw_actions(), &each_key);
    add_faults(
        has_draws && scenario.beacon_mode == BeaconMode::Periodic,
        &[json!({"type": "leak_round"})],
        &each_key,
    );
    add_faults(has_reads || has_streams, &list_read_actions(), &each_key);
    add_faults(has_reads || has_streams, &[json!({"type": "refuse_read", "retry_after": "1s"})], &each_key);
    add_faults(
        has_reads,
        &[1, 2].map(|limit| json!({"type": "shorten_page", "limit": limit})),
        &json!({"per_key": true, "count": 50}),
    );
    // A consumer without an event has no `Last-Event-ID` to resume from.
    for event_count in [1, 0] {
        let selector = json!({"per_key": true, "count": 1, "after_events": event_count});
        add_faults(has_streams, &list_stream_actions(), &selector);
    }
    add_faults(has_streams, &[json!({"type": "split_event"})], &json!({}));
    add_faults(can_lag(profile, scenario), &[json!({"type": "lag_reads", "delay": "400ms"})], &json!({}));
    faults
}

/// A further gateway would change which one is the trusting gateway.
pub fn can_lag(profile: &Profile, scenario: &Scenario) -> bool {
    profile.write_count > 0
        && profile.read_count + profile.stream_count > 0
        && (scenario.trusted_validator.is_none() || scenario.gateways > Some(1))
}

/// Whether a further fault on validators is within the fault limit.
pub fn has_healthy_validators(scenario: &Scenario) -> bool {
    scenario.list_faults().iter().all(|fault| fault.get_target_role() != Role::Validator)
}

/// Each validator that the app reads lies, is down, or serves an old log.
fn list_validator_actions(profile: &Profile, scenario: &Scenario) -> Vec<Value> {
    let list_actions = |index| {
        [
            json!({"type": "hostile", "validators": [index], "behaviors": ["lie_to_clients"]}),
            json!({"type": "crash", "validators": [index], "at": "0s"}),
            json!({"type": "partition", "validators": [index], "at": "0s"}),
        ]
    };
    let indexes = profile.validators.iter().filter(|_| has_healthy_validators(scenario));
    indexes.take(MAX_VALIDATOR_COUNT).flat_map(list_actions).collect()
}

/// Each operator that the app reads lies, stalls, or publishes early.
fn list_operator_actions(profile: &Profile, scenario: &Scenario) -> Vec<Value> {
    let mut actions = Vec::new();
    for index in &profile.operators {
        actions.push(json!({"type": "beacon_equivocation", "operators": [index]}));
        actions.push(json!({"type": "beacon_stall", "operators": [index]}));
        if scenario.beacon_mode == BeaconMode::Periodic {
            actions.push(json!({"type": "beacon_drift", "operators": [index], "offset": "-4s"}));
        }
    }
    actions
}
