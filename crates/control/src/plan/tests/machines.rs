//! The plans of several machines, under partitions, restarts and concurrent changes.

use rand::rngs::StdRng;
use rand::{Rng as _, SeedableRng};

use super::*;
use crate::placement::Placement;

const VALIDATOR_COUNT: u16 = 10;

/// A change that may start a fault, between two of its steps.
struct PendingStart {
    fault: Fault,
    progress: FaultStart,
    sent_plan: FaultPlan,
    /// The machines that have not received `sent_plan` yet.
    recipients: Vec<usize>,
    responses: Vec<(usize, FaultPlan)>,
}

struct Machine {
    plan: FaultPlan,
    start: Option<PendingStart>,
}

/// Validator `i` is on machine `i % machines.len()`. Only a plan's `lasting` survives a restart.
struct Model {
    scenario: Scenario,
    placement: Placement,
    machines: Vec<Machine>,
    /// Pairs of sender and recipient.
    cut_links: BTreeSet<(usize, usize)>,
    /// The validators whose disks have been changed, until they recover.
    lost_disks: std::collections::BTreeMap<u16, Disk>,
    fault_ids: BTreeSet<FaultId>,
}

impl Model {
    fn new(machine_count: usize) -> Self {
        let wipe = json!({"type": "crash", "disk": "wipe", "validators": [0, 1], "duration": "1s"});
        let scenario = parse_scenario(json!({"validators": VALIDATOR_COUNT, "faults": [wipe]}));
        let plan = FaultPlan::from_history(&scenario, &MachineHistory::new());
        Self {
            placement: Placement { hosts: vec![String::new(); machine_count], ..Placement::create_local() },
            machines: (0..machine_count).map(|_| Machine { plan: plan.clone(), start: None }).collect(),
            cut_links: BTreeSet::new(),
            lost_disks: Default::default(),
            fault_ids: BTreeSet::new(),
            scenario,
        }
    }

    fn list_validators(&self, machine: usize) -> Vec<u16> {
        (machine as u16..VALIDATOR_COUNT).step_by(self.machines.len()).collect()
    }

    fn change_disks(&mut self, machine: usize) {
        for index in self.list_validators(machine) {
            let losses = self.machines[machine].plan.list_due_losses(index);
            self.lost_disks.extend(losses.map(|(_, disk)| (index, disk)));
        }
    }

    fn recover_validators(&mut self, machine: usize) {
        for index in self.list_validators(machine) {
            let plan = &mut self.machines[machine].plan;
            // Only an active fault keeps the validator down.
            let active_plan = FaultPlan { expired_losses: Vec::new(), ..plan.clone() };
            if active_plan.list_due_losses(index).next().is_none() {
                plan.lasting.set_state_lost(index, false);
                self.lost_disks.remove(&index);
            }
        }
    }

    fn restart_machine(&mut self, machine: usize) {
        let mut plan = resume_plan(&self.scenario, self.machines[machine].plan.lasting.clone());
        plan.lasting.release_reservation(machine);
        self.machines[machine] = Machine { plan, start: None };
    }

    fn heal_faults(&mut self, machine: usize) {
        self.machines[machine].plan.heal_all();
        self.machines[machine].plan.version.record_change(machine, 0);
    }

    /// Delivers one message of the machine's pending start, or takes its next step. Without one, starts `fault`.
    fn advance_start(&mut self, machine: usize, fault: Fault) {
        let machine_count = self.machines.len();
        let (fault, mut progress, has_majority) = match self.machines[machine].start.take() {
            None => (fault, FaultStart::default(), true),
            Some(mut start) => {
                if let Some(recipient) = start.recipients.pop() {
                    if !self.cut_links.contains(&(machine, recipient)) {
                        self.machines[recipient].plan.merge_from(start.sent_plan.clone());
                        start.responses.push((recipient, self.machines[recipient].plan.clone()));
                    }
                    self.machines[machine].start = Some(start);
                    return;
                }
                let has_majority = self.merge_responses(machine, start.sent_plan.version, start.responses);
                (start.fault, start.progress, has_majority)
            }
        };
        let now = Moment { is_in_minority: !has_majority, machine, machine_count, ..Moment::default() };
        let Machine { plan, start } = &mut self.machines[machine];
        match progress
            .advance_start(plan, now, |plan, now| plan.start_requested(&self.scenario, fault.clone(), now))
        {
            StartStep::Finish(changed, result) => {
                *plan = *changed;
                plan.version.record_change(machine, 0);
                let is_unique = result.ok().is_none_or(|id| self.fault_ids.insert(id));
                // A single machine numbers the faults of each launch from 1.
                assert!(is_unique || machine_count == 1, "two faults have one id");
            }
            StartStep::Exchange | StartStep::Backoff => {
                let recipients = (0..machine_count).filter(|other| *other != machine).collect();
                *start = Some(PendingStart {
                    fault,
                    progress,
                    sent_plan: plan.clone(),
                    recipients,
                    responses: Vec::new(),
                });
            }
        }
    }

    /// Returns whether they are from a majority.
    fn merge_responses(
        &mut self,
        machine: usize,
        sent_version: PlanVersion,
        responses: Vec<(usize, FaultPlan)>,
    ) -> bool {
        let mut majority = MajorityCount::new(&self.placement, VALIDATOR_COUNT);
        let mut has_majority = majority.add_machine(machine, true);
        for (responder, plan) in responses {
            self.machines[machine].plan.merge_from(plan);
            has_majority = majority.add_machine(responder, true);
        }
        if has_majority {
            self.machines[machine].plan.record_majority(sent_version, Some(machine));
        }
        has_majority
    }

    fn is_within_limits(&self) -> bool {
        let hostile = self.machines.iter().flat_map(|machine| machine.plan.lasting.past_behaviors.keys());
        let rolled_back =
            self.lost_disks.iter().filter(|(_, disk)| **disk == Disk::Rollback).map(|(index, _)| index);
        self.lost_disks.len().max(BTreeSet::from_iter(hostile.chain(rolled_back)).len())
            <= self.scenario.get_fault_limit().into()
    }
}

fn generate_fault(generator: &mut StdRng) -> Fault {
    let targets: Vec<_> =
        (0..generator.random_range(1..=3)).map(|_| generator.random_range(0..VALIDATOR_COUNT)).collect();
    let fault = match generator.random_range(0..8) {
        0 => json!({"type": "hostile", "behaviors": ["equivocate"], "validators": targets}),
        1 | 2 => json!({"type": "crash", "disk": "rollback", "validators": targets}),
        _ => json!({"type": "crash", "disk": "wipe", "validators": targets}),
    };
    serde_json::from_value(fault).unwrap()
}

#[test]
fn random_faults_restarts_and_partitions_stay_within_the_limits() {
    let mut accepted_counts = [0; 5];
    for seed in 0..400 {
        let (mut generator, machine_count) =
            (StdRng::seed_from_u64(seed), seed as usize % accepted_counts.len() + 1);
        let mut model = Model::new(machine_count);
        for step in 0..1_000 {
            let [machine, other] = [(); 2].map(|()| generator.random_range(0..machine_count));
            match generator.random_range(0..100) {
                0 => model.restart_machine(machine),
                1 => model.cut_links.clear(),
                2..8 => _ = model.cut_links.insert((machine, other)),
                8..12 => model.heal_faults(machine),
                12..24 => model.recover_validators(machine),
                _ => model.advance_start(machine, generate_fault(&mut generator)),
            }
            (0..machine_count).for_each(|machine| model.change_disks(machine));
            assert!(model.is_within_limits(), "seed {seed}, step {step}: {:?}", model.lost_disks);
        }
        accepted_counts[machine_count - 1] += model.fault_ids.len();
    }
    assert!(accepted_counts.iter().all(|count| *count >= 80), "{accepted_counts:?}");
}

/// A plan that a majority has held, with one fault.
fn create_running_plan(scenario: &Scenario) -> FaultPlan {
    let mut plan = create_ready_plan(scenario);
    plan.record_majority(plan.version, Some(0));
    request_fault(&mut plan, scenario, json!({"type": "pause", "validators": [0]})).unwrap();
    plan.version.record_change(0, 30_000);
    plan.record_majority(plan.version, Some(0));
    plan
}

#[test]
fn restarted_machine_takes_the_running_plan_even_after_its_own_changes_in_a_minority() {
    let scenario = parse_scenario(json!({"validators": 7}));
    // Only its term ranks a plan without changes above the restarted machine's.
    let mut unchanged = create_ready_plan(&scenario);
    unchanged.record_majority(unchanged.version, Some(0));
    for mut running in [create_running_plan(&scenario), unchanged] {
        let mut restarted = resume_plan(&scenario, running.lasting.clone());
        (0..10).for_each(|_| restarted.version.record_change(1, 0));
        assert!(!running.merge_from(restarted.clone()) && restarted.merge_from(running));
    }
}

#[test]
fn fault_that_the_majority_healed_before_its_restart_does_not_return() {
    let scenario = parse_scenario(json!({"validators": 7}));
    for has_next_term in [false, true] {
        let mut minority = create_running_plan(&scenario);
        let mut majority = minority.clone();
        majority.heal_all();
        majority.version.record_change(0, 31_000);
        majority.record_majority(majority.version, Some(0));
        let mut majority = resume_plan(&scenario, majority.lasting);
        majority.record_majority(majority.version, has_next_term.then_some(0));
        assert!(!majority.merge_from(minority.clone()) && minority.merge_from(majority));
        assert_eq!(minority.active, []);
    }
}

fn start_stall(plan: &mut FaultPlan, scenario: &Scenario, machine: usize) -> FaultId {
    let fault = serde_json::from_value(json!({"type": "beacon_stall"})).unwrap();
    plan.version.record_change(machine, 0);
    plan.start_requested(scenario, fault, Moment { machine, machine_count: 2, ..Moment::default() }).unwrap()
}

/// The plan has the fault 1 from the launch, and the fault 2 from a request.
fn create_plan_with_launch_fault() -> (Scenario, FaultPlan) {
    let scenario = parse_scenario(json!({"validators": 7, "faults": [{"type": "refuse_read"}]}));
    let mut plan = create_ready_plan(&scenario);
    plan.record_majority(plan.version, Some(0));
    assert_eq!(start_stall(&mut plan, &scenario, 0), 2);
    plan.record_majority(plan.version, Some(0));
    (scenario, plan)
}

/// Merges in both directions, and then into a copy of `winner` that never receives `loser`.
#[track_caller]
fn assert_merged_ids(winner: &FaultPlan, loser: &FaultPlan, expected_ids: &[FaultId]) {
    let [mut coordinator, mut follower, mut replaced] = [winner, winner, loser].map(FaultPlan::clone);
    assert!(!coordinator.merge_from(loser.clone()) && replaced.merge_from(winner.clone()));
    follower.merge_from(coordinator.clone());
    assert_eq!(Vec::from_iter(follower.list_records().map(|record| record.id)), expected_ids);
    coordinator.merge_from(follower.clone());
    assert!(coordinator == follower && replaced.active == follower.active);
}

#[test]
fn faults_that_either_side_of_a_partition_has_ended_stay_ended() {
    let (scenario, shared) = create_plan_with_launch_fault();
    for (winner_id, loser_id) in [(1, Some(2)), (2, Some(1)), (1, None), (2, None)] {
        let (mut winner, mut loser) = (shared.clone(), shared.clone());
        assert!(winner.end_fault(winner_id));
        let new_id = start_stall(&mut winner, &scenario, 0);
        match loser_id {
            Some(id) => assert!(loser.end_fault(id)),
            None => loser.heal_all(),
        }
        assert_merged_ids(&winner, &loser, &[new_id]);
    }
}

#[test]
fn end_applies_to_a_fault_of_the_other_side_unless_its_id_was_refused() {
    let (scenario, mut winner) = create_plan_with_launch_fault();
    let mut loser = winner.clone();
    let ids = [(); 2].map(|()| start_stall(&mut winner, &scenario, 0));
    assert!(!loser.end_fault(ids[0]));
    assert_merged_ids(&winner, &loser, &[1, 2, ids[0], ids[1]]);
    start_stall(&mut loser, &scenario, 1);
    assert!(loser.end_fault(ids[0]));
    assert_merged_ids(&winner, &loser, &[1, 2, ids[1]]);
}

#[test]
fn heal_on_the_losing_side_cancels_the_schedule_and_keeps_later_requests() {
    let faults = json!([{"type": "refuse_read", "at": "1s"}, {"type": "refuse_write", "at": "9s"}]);
    let scenario = parse_scenario(json!({"validators": 7, "faults": faults}));
    let mut winner = create_running_plan(&scenario);
    let mut loser = winner.clone();
    loser.heal_all();
    advance_clock(&mut winner, &scenario, 1_000);
    let id = start_stall(&mut winner, &scenario, 0);
    assert_merged_ids(&winner, &loser, &[id]);
    winner.merge_from(loser);
    assert_eq!((winner.heal_count, winner.get_next_start_ms()), (1, None));
}

#[test]
fn end_of_a_scheduled_fault_applies_to_the_same_start_in_the_same_term() {
    let faults = json!([{"type": "refuse_read", "at": "1s"}, {"type": "refuse_write", "at": "1s"}]);
    let scenario = parse_scenario(json!({"validators": 7, "faults": faults}));
    let start_schedule = |mut plan: FaultPlan, machine| {
        plan.ready_clock_ms = Some(0);
        plan.record_majority(plan.version, Some(0));
        plan.record_majority(plan.version, Some(0));
        plan.fire_due(&scenario, Moment { clock_ms: 1_000, machine, machine_count: 2, ..Moment::default() });
        plan.version.record_change(machine, 0);
        plan
    };
    let [mut loser, winner] = [0, 1].map(|machine| start_schedule(create_ready_plan(&scenario), machine));
    let mut ended = winner.clone();
    assert!(ended.end_fault(2));
    assert_merged_ids(&ended, &loser, &[5]);
    assert!(loser.end_fault(2));
    assert_merged_ids(&winner, &loser, &[5]);
    assert_merged_ids(&start_schedule(resume_plan(&scenario, winner.lasting), 1), &loser, &[7, 9]);
}

#[test]
fn ends_on_a_restarted_machine_apply_to_the_running_plan() {
    let (scenario, running) = create_plan_with_launch_fault();
    let mut restarted = resume_plan(&scenario, running.lasting.clone());
    assert!(restarted.end_fault(1) && restarted.end_fault(2));
    assert_merged_ids(&running, &restarted, &[]);
}

#[test]
fn end_does_not_apply_to_another_launch_fault_with_the_same_id() {
    let (scenario, mut earlier) = create_plan_with_launch_fault();
    earlier.heal_all();
    let mut next = resume_plan(&scenario, earlier.lasting.clone());
    next.record_majority(next.version, Some(0));
    assert_merged_ids(&next, &earlier, &[1]);

    // A restarted machine postpones the wipe, so its fault 1 is `refuse_read`.
    let wipe = json!({"type": "crash", "disk": "wipe", "validators": [0]});
    let scenario = parse_scenario(json!({"validators": 7, "faults": [wipe, {"type": "refuse_read"}]}));
    let mut running = create_ready_plan(&scenario);
    running.record_majority(running.version, Some(0));
    let mut restarted = resume_plan(&scenario, running.lasting.clone());
    assert!(restarted.end_fault(1));
    assert_merged_ids(&running, &restarted, &[1, 2]);
}

#[test]
fn end_on_a_fresh_copy_does_not_apply_to_a_fault_of_its_predecessor() {
    let (scenario, running) = create_plan_with_launch_fault();
    let mut fresh = FaultPlan::from_history(&scenario, &MachineHistory::new());
    assert!(start_stall(&mut fresh, &scenario, 0) == 2 && fresh.end_fault(2));
    assert_merged_ids(&running, &fresh, &[1, 2]);
}

#[test]
fn end_in_a_minority_does_not_apply_to_a_replacements_fault_with_the_same_id() {
    let (scenario, mut majority) = create_plan_with_launch_fault();
    let mut minority = majority.clone();
    let id = start_stall(&mut minority, &scenario, 0);
    assert!(minority.end_fault(id) && minority.end_fault(id));
    let fault = serde_json::from_value(json!({"type": "beacon_stall"})).unwrap();
    let now = Moment { unix_ms: 9_000, machine_count: 2, ..Moment::default() };
    assert_eq!(majority.start_requested(&scenario, fault, now).unwrap(), id);
    majority.version.record_change(0, 9_000);
    assert_merged_ids(&majority, &minority, &[1, 2, id]);

    majority.merge_from(minority);
    let mut ended = majority.clone();
    assert!(ended.end_fault(id));
    majority.version.record_change(0, 10_000);
    assert_merged_ids(&majority, &ended, &[1, 2]);
}

#[test]
fn restarted_majority_starts_the_launch_faults_that_an_outdated_minority_has_healed() {
    let (scenario, mut minority) = create_plan_with_launch_fault();
    minority.heal_all();
    let mut majority = minority.clone();
    start_stall(&mut majority, &scenario, 0);
    majority.record_majority(majority.version, Some(0));
    assert_merged_ids(&resume_plan(&scenario, majority.lasting), &minority, &[1]);
}

#[test]
fn ends_of_outdated_minorities_reach_the_running_plan_through_restarted_machines() {
    for (is_heal, has_next_term) in [(false, false), (true, false), (false, true), (true, true)] {
        let (scenario, mut majority) = create_plan_with_launch_fault();
        let (mut minority, unchanged) = (majority.clone(), majority.clone());
        if is_heal {
            minority.heal_all();
        } else {
            assert!(minority.end_fault(1) && minority.end_fault(2));
        }
        let id = start_stall(&mut majority, &scenario, 0);
        majority.version.record_change(0, 9_000);
        majority.record_majority(majority.version, Some(0));
        let [mut first, mut second, mut next] =
            [(); 3].map(|()| resume_plan(&scenario, majority.lasting.clone()));
        assert!(!first.merge_from(minority) && !first.merge_from(unchanged) && !second.merge_from(first));
        if has_next_term {
            next.record_majority(next.version, Some(0));
            assert_merged_ids(&next, &second, &[1]);
        } else {
            assert_merged_ids(&majority, &second, &[id]);
            majority.merge_from(second);
            assert_eq!(majority.heal_count, u64::from(is_heal));
        }
    }
}

#[test]
fn heals_that_are_repeated_in_a_random_order_count_once() {
    for seed in 0..100 {
        let mut generator = StdRng::seed_from_u64(seed);
        let mut plans = [(); 2].map(|()| create_plan_with_launch_fault().1);
        let mut request_ids = BTreeSet::new();
        for _ in 0..20 {
            let (machine, request_id) = (generator.random_range(0..2), generator.random_range(0..8));
            plans[machine].merge_from(plans[1 - machine].clone());
            plans[machine].heal_request(Some(request_id));
            request_ids.insert(request_id);
            assert_eq!(plans[machine].heal_count, request_ids.len() as u64, "seed {seed}");
        }
    }
}

#[test]
fn end_applies_although_the_other_side_has_evicted_older_ends() {
    let (scenario, mut winner) = create_plan_with_launch_fault();
    let mut loser = winner.clone();
    loser.end_fault(2);
    for _ in 0..MAX_ACTIVE_FAULT_COUNT + 10 {
        let id = start_stall(&mut winner, &scenario, 0);
        winner.end_fault(id);
    }
    assert_eq!(json!(winner.ends).as_object().unwrap().len(), MAX_ACTIVE_FAULT_COUNT);
    assert_merged_ids(&winner, &loser, &[1]);
}

#[test]
fn replacement_counts_toward_a_majority_only_with_all_other_machines() {
    let placement = Placement { hosts: vec![String::new(); 3], ..Placement::create_local() };
    let count_machines = |witnesses: &[bool]| {
        let mut majority = MajorityCount::new(&placement, 9);
        (0..).zip(witnesses).any(|(machine, is_witness)| majority.add_machine(machine, *is_witness))
    };
    assert!(count_machines(&[true, true]) && !count_machines(&[false, true]));
    assert!(count_machines(&[false, false, true]));
}

#[test]
fn fresh_copy_adds_no_hostile_validator_to_those_of_an_earlier_launch() {
    let [scenario, earlier] = [1, 2].map(|seed| parse_scenario(json!({"seed": seed, "hostile": 33})));
    let stored = create_ready_plan(&earlier).lasting;
    let (resumed, fresh) =
        (resume_plan(&scenario, stored.clone()), FaultPlan::from_history(&scenario, &MachineHistory::new()));
    for (mut plan, other) in [(resumed.clone(), fresh.clone()), (fresh, resumed.clone())] {
        plan.merge_from(other);
        assert_eq!((plan.lasting.list_hostile(), &plan.active), (stored.list_hostile(), &resumed.active));
    }
}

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
            Moment { clock_ms: 9_000, ..Moment::default() },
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
    plan.resolve_deferred_losses(&scenario, &BTreeSet::new(), Moment::default());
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
    plan.resolve_deferred_losses(&scenario, &missing, Moment::default());
    assert_eq!((plan.active.len(), plan.list_due_losses(1).count()), (1, 0));
}

#[test]
fn start_is_refused_after_a_bounded_wait_for_the_reservation_of_a_stalled_machine() {
    let mut model = Model::new(3);
    let build_wipe = |validators: Vec<u16>| -> Fault {
        serde_json::from_value(json!({"type": "crash", "disk": "wipe", "validators": validators})).unwrap()
    };
    let fault_limit = model.scenario.get_fault_limit();
    model.machines.iter_mut().for_each(|machine| {
        machine.plan = create_ready_plan(&parse_scenario(json!({"validators": VALIDATOR_COUNT})))
    });
    // Two exchanges with two recipients each. Machine 0 then stalls before its last step.
    (0..6).for_each(|_| model.advance_start(0, build_wipe((0..fault_limit).collect())));
    let step_count = (1..100).find(|_| {
        model.advance_start(1, build_wipe(vec![fault_limit]));
        model.machines[1].start.is_none()
    });
    assert!(step_count > Some(1), "step_count is {step_count:?}");
    assert_eq!(model.machines[1].plan.active, []);
}
