mod deferred_losses;
mod fault_limits;

use proptest::prelude::*;
use serde_json::{Value, json};
use wildgate_directory::role::Role;
use wildgate_types::Behavior;

use super::*;
use crate::effects::compute_effects;

fn parse_scenario(value: Value) -> Scenario {
    serde_json::from_value(value).unwrap()
}

fn create_preset(name: &str, validator_count: u16, seed: u64) -> Scenario {
    let scenario =
        parse_scenario(json!({"preset": name, "validators": validator_count, "seed": seed})).expand_preset();
    validate_scenario(&scenario).unwrap();
    scenario
}

fn create_ready_plan(scenario: &Scenario) -> FaultPlan {
    FaultPlan { ready_clock_ms: Some(0), ..FaultPlan::new(scenario, PersistentFaultState::default()) }
}

fn advance_clock(plan: &mut FaultPlan, scenario: &Scenario, clock_ms: u64) {
    plan.remove_expired(clock_ms);
    plan.fire_due(scenario, &BTreeSet::new(), Timestamp { clock_ms, ..Timestamp::default() });
}

fn request_fault(plan: &mut FaultPlan, scenario: &Scenario, fault: Value) -> Result<FaultId, FieldError> {
    plan.start_requested(scenario, serde_json::from_value(fault).unwrap(), Timestamp::default())
}

/// Lets every validator that is not down recover its state.
fn recover_validators(plan: &mut FaultPlan) {
    for index in plan.lasting.list_lost() {
        let is_down = plan.list_records().any(|record| record.has_target(Role::Validator, index));
        plan.lasting.set_state_lost(index, is_down);
    }
}

#[test]
fn loss_limit_covers_ended_faults_until_their_targets_recover() {
    let scenario = parse_scenario(json!({"validators": 7}));
    let mut plan = create_ready_plan(&scenario);
    let create_fault = |indexes: Value, disk| json!({"type": "crash", "validators": indexes, "disk": disk});
    request_fault(&mut plan, &scenario, create_fault(json!([0, 1]), "wipe")).unwrap();
    plan.heal_all();
    let mut plan = FaultPlan::new(&scenario, plan.lasting);
    for (indexes, disk) in [(json!([2]), "wipe"), (json!([1, 2]), "rollback"), (json!("all"), "rollback")] {
        let error = request_fault(&mut plan, &scenario, create_fault(indexes, disk)).unwrap_err();
        assert!(error.to_string().contains("without their state"), "{error}");
    }
    request_fault(&mut plan, &scenario, create_fault(json!("all"), "keep")).unwrap();
    plan.heal_all();
    recover_validators(&mut plan);
    request_fault(&mut plan, &scenario, create_fault(json!([2, 3]), "wipe")).unwrap();
}

#[test]
fn wipe_must_leave_a_quorum_beside_lasting_withholders_of_votes() {
    let scenario = parse_scenario(json!({"validators": 7}));
    for (behavior, duration, wiped, is_accepted) in [
        ("silent", None, json!([1]), true),
        ("silent", None, json!([0, 1]), true),
        ("silent", None, json!([1, 2]), false),
        ("silent", Some("1m"), json!([1, 2]), true),
        ("censor", None, json!([1, 2]), true),
    ] {
        let mut plan = create_ready_plan(&scenario);
        let hostile =
            json!({"type": "hostile", "validators": [0], "behaviors": [behavior], "duration": duration});
        request_fault(&mut plan, &scenario, hostile).unwrap();
        let result = request_fault(
            &mut plan,
            &scenario,
            json!({"type": "crash", "disk": "wipe", "validators": wiped}),
        );
        assert_eq!(result.is_ok(), is_accepted, "{behavior} for {duration:?}, wipe of {wiped}: {result:?}");
    }
}

#[test]
fn lasting_withholder_of_votes_must_leave_a_quorum_beside_lost_validators() {
    let scenario = parse_scenario(json!({"validators": 4}));
    let mut plan = create_ready_plan(&scenario);
    let create_hostile = |behavior, duration: Option<&str>| json!({"type": "hostile", "validators": [3], "behaviors": [behavior], "duration": duration});
    request_fault(&mut plan, &scenario, json!({"type": "crash", "disk": "wipe", "validators": [1]})).unwrap();
    request_fault(&mut plan, &scenario, create_hostile("censor", None)).unwrap();
    request_fault(&mut plan, &scenario, create_hostile("silent", Some("1s"))).unwrap();
    let error = request_fault(&mut plan, &scenario, create_hostile("silent", None)).unwrap_err();
    assert!(error.to_string().contains("Not yet recovered: [1]"), "{error}");
    plan.heal_all();
    recover_validators(&mut plan);
    request_fault(&mut plan, &scenario, create_hostile("silent", None)).unwrap();
}

#[test]
fn scheduled_wipe_is_postponed_until_earlier_ones_have_recovered() {
    let wipe = json!({"type": "crash", "disk": "wipe", "validators": [1], "at": "1s", "every": "10s", "duration": "1s"});
    let scenario = parse_scenario(json!({"validators": 4, "faults": [wipe]}));
    let mut plan = create_ready_plan(&scenario);
    plan.lasting.set_state_lost(0, true);
    advance_clock(&mut plan, &scenario, 1_000);
    assert!(plan.active.is_empty() && plan.list_unfired()[0].reason.contains("postponed"));
    assert_eq!(plan.get_next_start_ms(), Some(1_000 + POSTPONEMENT_MS));
    recover_validators(&mut plan);
    advance_clock(&mut plan, &scenario, 4_000);
    assert_eq!((plan.active.len(), plan.get_next_start_ms()), (1, Some(11_000)));
}

#[test]
fn only_the_scenarios_hostility_counts_as_healed() {
    let scenario =
        parse_scenario(json!({"validators": 7, "hostile": 1, "faults": [{"type": "beacon_stall"}]}));
    let mut plan = create_ready_plan(&scenario);
    let fault = json!({"type": "hostile", "validators": {"count": 1}, "behaviors": ["silent"]});
    let id = request_fault(&mut plan, &scenario, fault).unwrap();
    plan.end_fault(id);
    assert_eq!(plan.healed_hostility, []);
    plan.heal_all();
    assert_eq!(plan.healed_hostility.len(), 1);
}

#[test]
fn hostile_preset_mixes_all_behaviors_and_stalls_every_minute() {
    let scenario = create_preset("hostile", 100, 7);
    let mut plan = create_ready_plan(&scenario);
    assert_eq!(plan.lasting.past_behaviors.len(), 33);
    for behavior in &Behavior::list_even_mix() {
        let count =
            plan.lasting.past_behaviors.values().filter(|behaviors| behaviors.contains(behavior)).count();
        assert!((1..=2).contains(&count), "{behavior}: {count}");
    }
    for second in 0..180 {
        advance_clock(&mut plan, &scenario, second * 1_000);
        let is_stalled = plan.list_records().any(|record| record.fault.get_type() == FaultType::BeaconStall);
        assert_eq!(is_stalled, (15..45).contains(&(second % 60)), "second {second}");
    }
}

#[test]
fn seed_fixes_the_hostile_set_and_resume_keeps_it() {
    let scenario = create_preset("hostile", 100, 7);
    let plan = create_ready_plan(&scenario);
    assert_eq!(plan, create_ready_plan(&scenario));
    assert_ne!(plan.lasting, create_ready_plan(&create_preset("hostile", 100, 8)).lasting);
    assert_eq!(FaultPlan::new(&scenario, plan.lasting.clone()).active, plan.active);
}

#[test]
fn hostile_limit_covers_ended_faults() {
    let scenario = parse_scenario(json!({"validators": 7}));
    let mut plan = create_ready_plan(&scenario);
    let create_fault =
        |indexes: &[u16]| json!({"type": "hostile", "validators": indexes, "behaviors": ["silent"]});
    request_fault(&mut plan, &scenario, create_fault(&[0, 1])).unwrap();
    plan.heal_all();
    let error = request_fault(&mut plan, &scenario, create_fault(&[1, 2])).unwrap_err();
    assert!(error.to_string().contains("3 distinct validators"), "{error}");
    request_fault(&mut plan, &scenario, create_fault(&[1])).unwrap();
}

#[test]
fn counts_skip_hostile_validators_and_add_up() {
    let scenario = parse_scenario(json!({"hostile": 33}));
    let mut plan = create_ready_plan(&scenario);
    for count in [40, 27] {
        request_fault(&mut plan, &scenario, json!({"type": "crash", "validators": {"count": count}}))
            .unwrap();
    }
    assert_eq!(plan.list_records().flat_map(|record| &record.targets).collect::<BTreeSet<_>>().len(), 100);
    assert!(
        request_fault(&mut plan, &scenario, json!({"type": "pause", "validators": {"count": 68}})).is_err()
    );
}

#[test]
fn heal_cancels_scheduled_faults_and_reports_them_unfired() {
    let scenario = create_preset("beacon-outage", 4, 1);
    let mut plan = create_ready_plan(&scenario);
    plan.heal_all();
    advance_clock(&mut plan, &scenario, 20_000);
    assert!(plan.active.is_empty());
    assert_eq!(plan.list_unfired()[0].reason, "`heal` cancelled it");
    assert!(plan.list_unfired()[0].is_cancelled);
}

#[test]
fn repeated_command_returns_its_fault_and_changes_nothing() {
    let scenario = parse_scenario(json!({"validators": 4}));
    let mut plan = create_ready_plan(&scenario);
    let start_stall =
        |plan: &mut FaultPlan| request_fault(plan, &scenario, json!({"type": "beacon_stall"})).map(Some);
    let heal = |plan: &mut FaultPlan| {
        plan.heal_all();
        Ok::<_, FieldError>(None)
    };
    assert_eq!(plan.run_command_once(Some(7), heal).unwrap(), None);
    let ids =
        [Some(8), Some(8), None, None, Some(8)].map(|id| plan.run_command_once(id, start_stall).unwrap());
    assert_eq!(ids, [1, 1, 2, 3, 1].map(Some));
    plan.run_command_once(Some(7), heal).unwrap();
    assert_eq!((plan.active.len(), plan.heal_count), (3, 1));
}

#[test]
fn new_launch_keeps_the_hostile_validators_of_all_machines_and_reuses_no_requested_id() {
    let scenario = parse_scenario(json!({"validators": 10}));
    let [previous, other] = [1, 2].map(|index| {
        let mut plan = create_ready_plan(&scenario);
        request_fault(
            &mut plan,
            &scenario,
            json!({"type": "hostile", "validators": [index], "behaviors": ["censor"]}),
        )
        .unwrap();
        plan
    });
    let mut stored = json!(other.lasting);
    let reserved = json!({"type": "hostile", "validators": [3], "behaviors": ["censor"]});
    stored["reservations"] = json!({"0": {"sequence": 1, "faults": [[reserved, [3]]]}});
    let mut reported: PersistentFaultState = serde_json::from_value(stored).unwrap();
    reported.import_reservations();
    let mut plan = FaultPlan::create_launch(&scenario, Some(&previous), &reported, true);
    assert_eq!((plan.lasting.list_hostile(), plan.active.len()), (BTreeSet::from([1, 2, 3]), 0));
    assert_eq!(request_fault(&mut plan, &scenario, json!({"type": "beacon_stall"})).unwrap(), 2);
}

#[test]
fn fault_that_expires_during_its_commit_is_applied_once() {
    let scenario = parse_scenario(json!({"validators": 4}));
    let previous = create_ready_plan(&scenario);
    let mut committed = previous.clone();
    request_fault(&mut committed, &scenario, json!({"type": "gateway_crash", "duration": "1ms"})).unwrap();
    let count_faults = |known: &FaultPlan, clock_ms| {
        let mut plan = committed.clone();
        plan.remove_expired_since(known, clock_ms);
        plan.active.len()
    };
    assert_eq!(
        [count_faults(&previous, 20), count_faults(&committed, 20), count_faults(&previous, 5_000)],
        [1, 0, 0]
    );
}

#[test]
fn rollbacks_and_hostile_validators_share_the_fault_limit() {
    let scenario = parse_scenario(json!({"validators": 7}));
    let mut plan = create_ready_plan(&scenario);
    let create_hostility =
        |index| json!({"type": "hostile", "validators": [index], "behaviors": ["equivocate"]});
    let create_crash = |index, disk| json!({"type": "crash", "validators": [index], "disk": disk});
    let expect_refusal = |plan: &mut FaultPlan, fault| {
        let error = request_fault(plan, &scenario, fault).unwrap_err();
        assert!(error.to_string().contains("3 validators hostile or rolled back"), "{error}");
    };
    request_fault(&mut plan, &scenario, create_hostility(0)).unwrap();
    request_fault(&mut plan, &scenario, create_crash(1, "rollback")).unwrap();
    plan.heal_all();
    let mut plan = FaultPlan::new(&scenario, plan.lasting);
    expect_refusal(&mut plan, create_crash(2, "rollback"));
    expect_refusal(&mut plan, create_hostility(2));
    recover_validators(&mut plan);
    request_fault(&mut plan, &scenario, create_crash(1, "wipe")).unwrap();
    request_fault(&mut plan, &scenario, create_hostility(2)).unwrap();
    expect_refusal(&mut plan, create_crash(3, "rollback"));
    request_fault(&mut plan, &scenario, create_crash(0, "rollback")).unwrap();
}

#[test]
fn scenario_with_a_rollback_that_could_never_start_is_refused() {
    let rollback = json!({"type": "crash", "disk": "rollback", "validators": {"count": 1}, "at": "1s"});
    let check_scenario = |count| {
        validate_scenario(&parse_scenario(json!({"validators": 7, "hostile": count, "faults": [rollback]})))
    };
    check_scenario(1).unwrap();
    assert_eq!(check_scenario(2).unwrap_err().field, "faults.0.validators");
}

#[test]
fn another_division_of_the_hostile_count_reuses_the_stored_validators() {
    let create_fault =
        |count| json!({"type": "hostile", "validators": {"count": count}, "behaviors": ["censor"]});
    let stored =
        create_ready_plan(&parse_scenario(json!({"faults": [create_fault(30), create_fault(3)]}))).lasting;
    let plan = FaultPlan::new(&parse_scenario(json!({"hostile": 33})), stored.clone());
    assert_eq!((plan.list_unfired(), plan.lasting.list_hostile()), (Vec::new(), stored.list_hostile()));
    assert_eq!(plan.list_records().flat_map(|record| &record.targets).collect::<BTreeSet<_>>().len(), 33);
}

#[test]
fn overlapping_link_faults_combine() {
    let scenario = parse_scenario(json!({"validators": 5}));
    let mut plan = create_ready_plan(&scenario);
    for fault in [
        json!({"type": "partition", "validators": [1, 0]}),
        json!({"type": "partition", "validators": [4], "one_way": true}),
        json!({"type": "delay", "validators": "all", "delay": "10ms"}),
        json!({"type": "delay", "validators": [2], "delay": "5ms"}),
    ] {
        request_fault(&mut plan, &scenario, fault).unwrap();
    }
    let records: Vec<_> = plan.list_records().cloned().collect();
    for (index, blocked, delay_ms) in [(0, vec![2, 3, 4], 10), (2, vec![0, 1], 15), (4, vec![0, 1, 2, 3], 10)]
    {
        let links = compute_effects(&records, Role::Validator.to_identity(index), &scenario).faults.links;
        assert_eq!(links.blocked_validators, blocked.into_iter().map(ValidatorIndex).collect::<Vec<_>>());
        assert_eq!(links.delay.unwrap().delay.as_millis(), delay_ms);
    }
}

fn resume_plan(scenario: &Scenario, lasting: PersistentFaultState) -> FaultPlan {
    FaultPlan::create_launch(scenario, None, &lasting, true)
}

#[test]
fn resume_postpones_a_launch_wipe_until_ready_and_keeps_its_targets() {
    let wipe =
        json!({"type": "crash", "disk": "wipe", "validators": {"count": 5}, "duration": "1s", "every": "1m"});
    let scenario = parse_scenario(json!({"seed": 1, "faults": [wipe]}));
    let first = create_ready_plan(&scenario);
    let mut resumed = resume_plan(&scenario, PersistentFaultState::default());
    assert!(resumed.active.is_empty() && resumed.lasting.list_lost().is_empty());
    resumed.ready_clock_ms = Some(0);
    advance_clock(&mut resumed, &scenario, 0);
    assert_eq!((&resumed.active, resumed.get_next_start_ms()), (&first.active, Some(60_000)));
}

#[test]
fn copy_accepts_a_launch_fault_that_is_only_postponed() {
    let mut lasting = PersistentFaultState::default();
    lasting.set_state_lost(1, true);
    let check_launch = |disk, lasting: &PersistentFaultState| {
        let crash =
            json!({"type": "crash", "disk": disk, "validators": [0], "duration": "1s", "every": "1m"});
        FaultPlan::new(&parse_scenario(json!({"validators": 4, "faults": [crash]})), lasting.clone())
            .check_launch()
    };
    check_launch("wipe", &lasting).unwrap();
    check_launch("rollback", &lasting).unwrap();
    lasting.set_state_lost(1, false);
    lasting.past_behaviors.insert(2, [Behavior::Censor].into());
    assert!(check_launch("rollback", &lasting).unwrap_err().to_string().contains("it was refused"));
}

#[test]
fn launch_faults_are_suspended_only_while_they_could_block_a_recovery() {
    let hostility = json!({"type": "hostile", "validators": [0], "behaviors": ["silent"]});
    let partition = json!({"type": "partition", "validators": [1]});
    let scenario =
        parse_scenario(json!({"validators": 10, "faults": [hostility, partition, {"type": "beacon_stall"}]}));
    let mut plan = resume_plan(&scenario, PersistentFaultState::default());
    plan.lasting.set_state_lost(2, true);
    assert!(!plan.is_recovery_blocked(&scenario, 0));
    plan.lasting.set_state_lost(3, true);
    assert!(plan.is_recovery_blocked(&scenario, 0));
    plan.suspend_launch_faults();
    plan.ready_clock_ms = Some(0);
    advance_clock(&mut plan, &scenario, 1_000);
    assert_eq!(plan.active.len(), 1);
    recover_validators(&mut plan);
    advance_clock(&mut plan, &scenario, 2_000);
    assert_eq!((plan.active.len(), plan.list_unfired()), (3, Vec::new()));
}

#[test]
fn overdue_launch_suspends_only_faults_that_leave_no_honest_and_prompt_quorum() {
    let hostility = json!({"type": "hostile", "validators": [0], "behaviors": ["stall_leader"]});
    let delay = json!({"type": "delay", "validators": [0], "delay": "20s"});
    let crash = json!({"type": "crash", "validators": [1]});
    for (faults, expected) in [
        (json!([hostility, delay]), [false, false, false]),
        (json!([hostility, crash]), [false, true, true]),
        (json!([delay, crash]), [false, false, true]),
    ] {
        let scenario = parse_scenario(json!({"validators": 4, "faults": faults}));
        let plan = FaultPlan::new(&scenario, PersistentFaultState::default());
        assert_eq!(
            [0, 30_000, 90_000].map(|clock_ms| plan.is_recovery_blocked(&scenario, clock_ms)),
            expected
        );
        assert!(!create_ready_plan(&scenario).is_recovery_blocked(&scenario, 90_000));
    }
}

#[test]
fn launch_faults_that_outlast_the_ready_timeout_without_a_quorum_are_refused() {
    let check_faults =
        |faults| validate_scenario(&parse_scenario(json!({"validators": 4, "faults": faults})));
    let add_crash = |behavior| json!([{"type": "hostile", "validators": [0], "behaviors": [behavior]}, {"type": "crash", "validators": [1]}]);
    for (refused, accepted) in [
        (add_crash("invalid_signatures"), add_crash("censor")),
        (add_crash("hide_block"), add_crash("withhold_data")),
        ["10m", "1m"]
            .map(|duration| json!([{"type": "crash", "validators": "all", "duration": duration}]))
            .into(),
        ["10m", "1m"].map(|duration| json!([{"type": "gateway_crash", "duration": duration}])).into(),
        ["1h", "5s"].map(|delay| json!([{"type": "delay", "validators": "all", "delay": delay}])).into(),
    ] {
        assert!(check_faults(refused).unwrap_err().problem.contains("could never become ready"));
        check_faults(accepted).unwrap();
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 32, rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn chaos_loses_at_most_the_fault_limit_while_nothing_recovers(seed: u64, validator_count in 4u16..120) {
        let scenario = create_preset("chaos", validator_count, seed);
        let mut plan = create_ready_plan(&scenario);
        for clock_ms in (0..600_000).step_by(2_000) {
            advance_clock(&mut plan, &scenario, clock_ms);
        }
        prop_assert!(plan.lasting.list_lost().len() <= scenario.get_fault_limit().into());
    }

    #[test]
    fn chaos_never_affects_more_than_the_fault_limit(seed: u64, validator_count in 4u16..120) {
        let scenario = create_preset("chaos", validator_count, seed);
        let mut plan = create_ready_plan(&scenario);
        for clock_ms in (0..70_000).step_by(250) {
            recover_validators(&mut plan);
            advance_clock(&mut plan, &scenario, clock_ms);
            let records = plan.list_records().filter(|record| record.fault.get_target_role() == Role::Validator);
            let affected: BTreeSet<_> = records.flat_map(|record| &record.targets).collect();
            prop_assert!(affected.len() <= scenario.get_fault_limit().into());
        }
        prop_assert_eq!(plan.list_unfired(), []);
    }
}
