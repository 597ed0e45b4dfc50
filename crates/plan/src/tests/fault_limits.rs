//! A seeded model of the fault limits, with machines that lag behind the controller's plan or lose their disks.

use rand::rngs::StdRng;
use rand::{Rng as _, SeedableRng};

use super::*;

const VALIDATOR_COUNT: u16 = 10;
const MAX_MACHINE_COUNT: usize = 5;

#[derive(Clone)]
struct Machine {
    /// `None` for a replacement that has not reached the controller.
    plan: Option<FaultPlan>,
    is_isolated: bool,
    /// Whether it has answered since the last deferral.
    has_answered: bool,
}

/// Validator `i` is on machine `i % machines.len()`.
struct Model {
    scenario: Scenario,
    committed: FaultPlan,
    machines: Vec<Machine>,
    /// The validators whose disks have been changed, until they recover.
    lost_disks: BTreeMap<u16, Disk>,
    fault_ids: BTreeSet<FaultId>,
    replacement_count: usize,
}

impl Model {
    fn new(machine_count: usize) -> Self {
        let wipe = json!({"type": "crash", "disk": "wipe", "validators": [0, 1], "duration": "1s"});
        let scenario = parse_scenario(json!({"validators": VALIDATOR_COUNT, "faults": [wipe]}));
        let committed = create_ready_plan(&scenario);
        let machine = Machine { plan: Some(committed.clone()), is_isolated: false, has_answered: true };
        Self {
            scenario,
            committed,
            machines: vec![machine; machine_count],
            lost_disks: BTreeMap::new(),
            fault_ids: BTreeSet::new(),
            replacement_count: 0,
        }
    }

    fn list_validators(&self, machine: usize) -> Vec<u16> {
        (machine as u16..VALIDATOR_COUNT).step_by(self.machines.len()).collect()
    }

    fn change_plan<T>(&mut self, change: impl FnOnce(&mut FaultPlan, &Scenario) -> T) -> T {
        let missing_machines = (0..self.machines.len()).filter(|index| !self.machines[*index].has_answered);
        let missing = missing_machines.flat_map(|machine| self.list_validators(machine)).collect();
        if self.committed.can_resolve_deferred_losses(&self.scenario, &missing) {
            self.committed.resolve_deferred_losses(&self.scenario, &missing, Timestamp::default());
        }
        let previous = self.committed.clone();
        let output = change(&mut self.committed, &self.scenario);
        if self.committed.defer_new_losses(&previous, &self.scenario, &(0..VALIDATOR_COUNT).collect()) {
            self.machines.iter_mut().for_each(|machine| machine.has_answered = false);
        }
        output
    }

    fn start_fault(&mut self, fault: Value) {
        if let Ok(id) = self.change_plan(|plan, scenario| request_fault(plan, scenario, fault)) {
            assert!(self.fault_ids.insert(id), "two faults have id {id}");
        }
    }

    fn start_launch(&mut self) {
        let reported = PersistentFaultState::default();
        self.committed = FaultPlan::create_launch(&self.scenario, Some(&self.committed), &reported, true);
        self.committed.ready_clock_ms = Some(0);
        self.change_plan(|plan, scenario| advance_clock(plan, scenario, 0));
    }

    /// The machine installs the committed plan, and reports its losses and recoveries.
    fn exchange_plan(&mut self, machine: usize) {
        let (validators, mut plan) = (self.list_validators(machine), self.committed.clone());
        match &self.machines[machine].plan {
            Some(previous) => plan.lasting.merge_facts(&previous.lasting),
            None => validators.iter().for_each(|index| plan.lasting.set_state_lost(*index, true)),
        }
        for index in validators {
            self.lost_disks.extend(plan.list_due_losses(index).map(|(_, disk)| (index, disk)));
        }
        self.committed.lasting.merge_facts(&plan.lasting);
        self.machines[machine] = Machine { plan: Some(plan), is_isolated: false, has_answered: true };
    }

    fn recover_validators(&mut self, machine: usize) {
        let validators = self.list_validators(machine);
        let Some(plan) = &mut self.machines[machine].plan else { return };
        for index in validators {
            let is_down = plan.list_records().any(|record| {
                record.fault.destroys_validator_state() && record.has_target(Role::Validator, index)
            });
            if !is_down {
                plan.lasting.set_state_lost(index, false);
                self.lost_disks.remove(&index);
            }
        }
    }

    /// Does nothing if the machine's loss would exceed the limit together with those that have started.
    fn replace_machine(&mut self, machine: usize) {
        let (validators, mut lost) = (self.list_validators(machine), self.committed.lasting.list_lost());
        lost.extend(self.lost_disks.keys().chain(&validators));
        if lost.len() <= self.scenario.get_fault_limit().into() {
            self.lost_disks.extend(validators.into_iter().map(|index| (index, Disk::Wipe)));
            self.machines[machine].plan = None;
            self.replacement_count += 1;
        }
    }

    fn is_within_limits(&self) -> bool {
        let plans = self.machines.iter().filter_map(|machine| machine.plan.as_ref());
        let hostile = plans.flat_map(|plan| plan.lasting.past_behaviors.keys());
        let rolled_back =
            self.lost_disks.iter().filter(|(_, disk)| **disk == Disk::Rollback).map(|(index, _)| index);
        self.lost_disks.len().max(BTreeSet::from_iter(hostile.chain(rolled_back)).len())
            <= self.scenario.get_fault_limit().into()
    }
}

fn generate_fault(generator: &mut StdRng) -> Value {
    let targets: Vec<_> =
        (0..generator.random_range(1..=3)).map(|_| generator.random_range(0..VALIDATOR_COUNT)).collect();
    match generator.random_range(0..8) {
        0 => json!({"type": "hostile", "behaviors": ["equivocate"], "validators": targets}),
        1 | 2 => json!({"type": "crash", "disk": "rollback", "validators": targets}),
        _ => json!({"type": "crash", "disk": "wipe", "validators": targets}),
    }
}

#[test]
fn random_faults_launches_partitions_and_replacements_stay_within_the_limits() {
    let (mut accepted_counts, mut replacement_count) = ([0; MAX_MACHINE_COUNT], 0);
    for seed in 0..400 {
        let (mut generator, machine_count) =
            (StdRng::seed_from_u64(seed), seed as usize % MAX_MACHINE_COUNT + 1);
        let mut model = Model::new(machine_count);
        for step in 0..1_000 {
            let machine = generator.random_range(0..machine_count);
            match generator.random_range(0..100) {
                0 => model.start_launch(),
                1..4 => model.machines.iter_mut().for_each(|machine| machine.is_isolated = false),
                4..6 => model.machines[machine].is_isolated = true,
                6..8 => model.change_plan(|plan, _| plan.heal_all()),
                8..14 => model.replace_machine(machine),
                14..40 => model.recover_validators(machine),
                40..45 => model.start_fault(generate_fault(&mut generator)),
                45..55 => model.change_plan(|_, _| ()),
                _ if !model.machines[machine].is_isolated => model.exchange_plan(machine),
                _ => {}
            }
            assert!(model.is_within_limits(), "seed {seed}, step {step}: {:?}", model.lost_disks);
        }
        accepted_counts[machine_count - 1] += model.fault_ids.len();
        replacement_count += model.replacement_count;
    }
    assert!(accepted_counts.iter().all(|count| *count >= 400), "{accepted_counts:?}");
    assert!(replacement_count >= 100, "replacement_count is {replacement_count}");
}
