use super::*;

#[test]
fn wipe_keeps_its_disk_until_a_missing_machine_returns_with_its_own() {
    let wipe = json!({"type": "crash", "disk": "wipe", "validators": [1], "at": "1s", "duration": "1s"});
    let scenario = parse_scenario(json!({"validators": 4, "faults": [wipe]}));
    for is_replaced in [false, true] {
        let (previous, missing) = (create_ready_plan(&scenario), BTreeSet::from([0]));
        let mut plan = previous.clone();
        advance_clock(&mut plan, &scenario, 1_000);
        plan.defer_new_losses(&previous, &scenario, &missing);
        advance_clock(&mut plan, &scenario, 9_000);
        assert_eq!((plan.active.len(), plan.list_due_losses(1).count()), (1, 0));
        assert!(!plan.can_resolve_deferred_losses(&scenario, &missing));

        plan.lasting.set_state_lost(0, is_replaced);
        assert!(plan.can_resolve_deferred_losses(&scenario, &BTreeSet::new()));
        plan.resolve_deferred_losses(
            &scenario,
            &BTreeSet::new(),
            Timestamp { clock_ms: 9_000, ..Timestamp::default() },
        );
        let expected = if is_replaced { (0, None, Some(1_000)) } else { (1, Some(10_000), None) };
        assert_eq!(
            (plan.list_due_losses(1).count(), plan.get_next_end_ms(), plan.get_next_start_ms()),
            expected
        );
    }
}

#[test]
fn expired_wipe_stays_due_until_its_target_has_recovered() {
    let wipe = json!({"type": "crash", "disk": "wipe", "validators": [1], "at": "1s", "duration": "1ms"});
    let scenario = parse_scenario(json!({"validators": 4, "faults": [wipe]}));
    let mut plan = create_ready_plan(&scenario);
    advance_clock(&mut plan, &scenario, 1_000);
    advance_clock(&mut plan, &scenario, 1_001);
    assert_eq!((plan.active.len(), plan.list_due_losses(1).count()), (0, 1));
    plan.lasting.set_state_lost(1, false);
    assert_eq!(plan.list_due_losses(1).count(), 0);
    advance_clock(&mut plan, &scenario, 1_002);
    assert_eq!(plan.expired_losses, []);
}

#[test]
fn deferred_wipe_is_postponed_if_its_target_has_recovered_during_a_reboot() {
    let wipe = json!({"type": "crash", "disk": "wipe", "validators": [1], "at": "1s"});
    let scenario = parse_scenario(json!({"validators": 4, "faults": [wipe]}));
    let previous = create_ready_plan(&scenario);
    let mut plan = previous.clone();
    advance_clock(&mut plan, &scenario, 1_000);
    assert!(plan.defer_new_losses(&previous, &scenario, &BTreeSet::from([1])));
    plan.lasting.set_state_lost(1, false);
    plan.resolve_deferred_losses(&scenario, &BTreeSet::new(), Timestamp::default());
    assert_eq!((plan.active.len(), plan.get_next_start_ms()), (0, Some(1_000)));
}

#[test]
fn wipe_of_a_missing_validator_stays_deferred_and_an_earlier_wipe_is_not_deferred() {
    let wipe = json!({"type": "crash", "disk": "wipe", "validators": [1], "at": "1s"});
    let (scenario, missing) =
        (parse_scenario(json!({"validators": 4, "faults": [wipe]})), BTreeSet::from([1]));
    let previous = create_ready_plan(&scenario);
    let mut plan = previous.clone();
    advance_clock(&mut plan, &scenario, 1_000);
    assert!(!plan.clone().defer_new_losses(&plan, &scenario, &missing));
    assert!(plan.defer_new_losses(&previous, &scenario, &missing));
    plan.resolve_deferred_losses(&scenario, &missing, Timestamp::default());
    assert_eq!((plan.active.len(), plan.list_due_losses(1).count()), (1, 0));
}

proptest! {
    #[test]
    fn scheduled_wipes_keep_no_validator_down_for_an_unavailable_one(
        seed in 0..1_000_u64,
        unavailable in prop::collection::btree_set(0..31_u16, 1..12),
        // The controller notices a lost machine only after a timeout.
        detection_ms in 0..20_000_u64,
    ) {
        let wipe = json!({"type": "crash", "disk": "wipe", "validators": {"count": 3}, "every": "2s", "duration": "1s"});
        let scenario = parse_scenario(json!({"validators": 31, "seed": seed, "faults": [wipe]}));
        let mut plan = create_ready_plan(&scenario);
        for clock_ms in (0..40_000).step_by(500) {
            let known = if clock_ms >= detection_ms { unavailable.clone() } else { BTreeSet::new() };
            plan.remove_expired(clock_ms);
            plan.postpone_blocked_losses(&scenario, || known.clone());
            recover_validators(&mut plan);
            let previous = plan.clone();
            plan.fire_due(&scenario, &known, Timestamp { clock_ms, ..Timestamp::default() });
            plan.defer_new_losses(&previous, &scenario, &unavailable);
            let deferred_count = plan.list_records().filter(|record| record.is_disk_change_deferred).count();
            prop_assert!(deferred_count <= usize::from(known.is_empty()), "{deferred_count} at {clock_ms} ms");
        }
        let has_late_start = plan.schedule[0].next_start_ms >= Some(40_000);
        prop_assert_eq!(has_late_start, unavailable.len() + 3 <= 10);
    }
}
