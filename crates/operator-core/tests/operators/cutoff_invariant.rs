//! Seeded runs of random faults: a draw on a known value is always late, and a timely one is late only for a listed reason.

use rand::Rng;
use rand::seq::IndexedRandom;
use wildgate_directives::BeaconFaults;
use wildgate_operator_core::{LogContent, LogEntry};
use wildgate_types::{ProducerId, Round};

use crate::draw_network::{ALL_OPERATORS, DrawNetwork, Failure, OperatorNode, PERIOD_MS, SavedDraw};
use crate::faults::{build_drift, build_stall};

const STEP_COUNT: usize = 80;

#[derive(Clone, Copy, Debug)]
enum Action {
    SaveDraws,
    RequestRound,
    StopOperators(Failure),
    /// Keeps a copy of one operator's file.
    BackUpOperator,
    /// That operator returns to the copy, as a replaced machine or a snapshot does.
    RestoreOperator,
    ReplaceOperator,
    /// The process of the replaced machine continues.
    ResumeOriginal,
    PauseOperators,
    ResumeOperators,
    FailDisks,
    StallOperators,
    DriftOperators,
    LeakRound,
    StepClocks,
    StopProducer(Failure),
    PauseProducer,
    ResumeProducer,
    ChangeDelays,
    TakeLease,
    /// The holder crashes before it sees the commit of its draw, and the other producer takes the lease.
    FailHolder,
}

use Action::*;

const ORDINARY_ACTIONS: &[Action] = &[
    SaveDraws,
    SaveDraws,
    SaveDraws,
    RequestRound,
    ResumeOperators,
    ResumeOperators,
    ResumeProducer,
    StallOperators,
];
/// Each leaves every clock and every file intact.
const OUTAGE_ACTIONS: &[Action] = &[StopOperators(Failure::Crash), PauseOperators, FailDisks];
const LOSS_ACTIONS: &[Action] = &[
    StopOperators(Failure::PowerLoss),
    StopOperators(Failure::Wipe),
    StopProducer(Failure::Crash),
    StopProducer(Failure::PowerLoss),
    StopProducer(Failure::Wipe),
    PauseProducer,
    ChangeDelays,
];
const EARLY_ROUND_ACTIONS: &[Action] = &[DriftOperators, LeakRound, StepClocks];

struct RandomRun {
    network: DrawNetwork,
    /// Each with the time from its commit to the true due time of its round, and whether its producer was running.
    draws: Vec<(SavedDraw, i64, bool)>,
    backup: Option<(usize, LogContent)>,
    original: Option<(usize, OperatorNode)>,
}

impl RandomRun {
    /// Near the round of the true time or of an operator's clock, where most signatures are.
    fn select_round(&mut self) -> u64 {
        let network = &mut self.network;
        let offset_ms = network.operators[network.generator.random_range(0..3)].machine.clock_offset_ms;
        let offset = network.generator.random_range(0..=1) * offset_ms / PERIOD_MS as i64;
        network.get_due_round().saturating_add_signed(offset + network.generator.random_range(-2..=4)).max(1)
    }

    fn apply_action(&mut self, action: Action) {
        let rounds = [self.select_round(), self.select_round()];
        let network = &mut self.network;
        let (count, producer) = (network.generator.random_range(1..=3), network.generator.random_range(0..2));
        let indexes = Vec::from_iter(ALL_OPERATORS.choose_multiple(&mut network.generator, count).copied());
        let offset_ms = network.generator.random_range(-12_000..=12_000);
        match action {
            SaveDraws => {
                let draws = network.save_draws(producer, &rounds[..count.div_ceil(2)]);
                let compute_lead_ms =
                    |draw: SavedDraw| ((draw.round.0 - 1) * PERIOD_MS) as i64 - network.time_ms as i64;
                self.draws.extend(
                    draws
                        .into_iter()
                        .map(|draw| (draw, compute_lead_ms(draw), network.is_producer_running(producer))),
                );
            }
            RequestRound => network.request_round(indexes[0], rounds[0]),
            // The invariant allows for one lost file at a time.
            StopOperators(Failure::Wipe) => {
                if has_trusted_files(network) {
                    network.stop_operators(&indexes[..1], Failure::Wipe);
                }
            }
            BackUpOperator => self.backup = Some((indexes[0], network.operators[indexes[0]].file.clone())),
            RestoreOperator => {
                if let Some((index, file)) = self.backup.clone().filter(|_| has_trusted_files(network)) {
                    network.stop_operators(&[index], Failure::Wipe);
                    network.operators[index].file =
                        LogContent { boot_time_us: None, may_be_stale: true, ..file };
                }
            }
            ReplaceOperator => {
                if self.original.is_none() && has_trusted_files(network) {
                    self.original = Some((indexes[0], network.replace_operator(indexes[0])));
                }
            }
            ResumeOriginal => {
                if let Some((index, original)) = self.original.take() {
                    network.resume_original(index, original);
                }
            }
            StopOperators(failure) => network.stop_operators(&indexes, failure),
            PauseOperators => network.pause_operators(&indexes, true),
            ResumeOperators => resume_operators(network, &indexes),
            FailDisks => indexes.iter().for_each(|&index| network.operators[index].has_disk_error = true),
            StallOperators => network.set_faults(&indexes, &build_stall(offset_ms > 0)),
            DriftOperators => network.set_faults(&indexes, &build_drift(offset_ms, 0.0)),
            LeakRound => {
                self.draws.last().into_iter().for_each(|&(draw, ..)| network.leak_round(&indexes, draw))
            }
            StepClocks => {
                indexes
                    .iter()
                    .for_each(|&index| network.operators[index].machine.clock_offset_ms = offset_ms);
                network.producers[producer].machine.clock_offset_ms = -offset_ms.abs();
            }
            StopProducer(failure) => network.stop_producer(producer, failure),
            PauseProducer => network.producers[producer].machine.is_paused = true,
            ResumeProducer => resume_producer(network, producer),
            TakeLease => network.lease_holder = Some(ProducerId(producer as u16)),
            FailHolder => {
                (0..2).for_each(|index| resume_producer(network, index));
                network.lease_holder = Some(ProducerId(producer as u16));
                network.run_for(100);
                network.stop_producer(producer, Failure::Crash);
                let draw = network.save_draws(producer, &rounds[..1])[0];
                let lead_ms = ((draw.round.0 - 1) * PERIOD_MS) as i64 - network.time_ms as i64;
                self.draws.push((draw, lead_ms, true));
                network.run_for(700);
                network.lease_holder = Some(ProducerId(1 - producer as u16));
                network.run_for(count as u64 * 2_000);
                network.start_producer(producer);
            }
            ChangeDelays => {
                let mut select_limit_ms = || *[20, 200, 3_000].choose(&mut network.generator).unwrap();
                (network.max_delay_ms, network.max_write_ms) = (select_limit_ms(), select_limit_ms());
            }
        }
    }
}

fn has_trusted_files(network: &DrawNetwork) -> bool {
    network.operators.iter().all(|node| {
        node.file.entries.contains(&LogEntry::Complete) && !node.file.may_be_stale && !node.is_superseded
    })
}

fn resume_operators(network: &mut DrawNetwork, indexes: &[usize]) {
    network.pause_operators(indexes, false);
    network.start_operators(indexes);
    network.set_faults(indexes, &BeaconFaults::default());
    indexes.iter().for_each(|&index| network.operators[index].has_disk_error = false);
}

fn resume_producer(network: &mut DrawNetwork, index: usize) {
    network.producers[index].machine.is_paused = false;
    network.start_producer(index);
}

#[derive(Debug, Default)]
struct DrawCounts {
    known: usize,
    /// Known, and saved at least 1 s before the due time, so that no producer's clock flags them.
    known_early: usize,
    /// Not known, and saved at least 1 s before the due time, while their producer was running.
    timely: usize,
    timely_and_late: usize,
}

/// Requires that each draw gets a cutoff once the faults end, and that each one on a known value is late.
fn run_seeds(action_groups: &[&[Action]], prepare_network: impl Fn(&mut DrawNetwork)) -> DrawCounts {
    let multiplier = std::env::var("WILDGATE_SEED_MULTIPLIER").map_or(1, |text| text.parse().unwrap());
    let mut counts = DrawCounts::default();
    for seed in 0..500 * multiplier {
        let mut run =
            RandomRun { network: DrawNetwork::new(seed), draws: Vec::new(), backup: None, original: None };
        prepare_network(&mut run.network);
        // Each run omits some faults, so that others occur more often.
        let mut actions = action_groups.concat();
        actions.retain(|_| run.network.generator.random_ratio(2, 3));
        actions.extend(ORDINARY_ACTIONS);
        for _ in 0..STEP_COUNT {
            let action = *actions.choose(&mut run.network.generator).unwrap();
            run.apply_action(action);
            let max_pause_ms = *[40, 400, 2_000].choose(&mut run.network.generator).unwrap();
            let pause_ms = run.network.generator.random_range(0..=max_pause_ms);
            run.network.run_for(pause_ms);
        }
        resume_operators(&mut run.network, &ALL_OPERATORS);
        (0..2).for_each(|index| resume_producer(&mut run.network, index));
        run.network.wait_for_cutoffs();
        for (draw, lead_ms, was_observed) in run.draws {
            let (is_late, is_early) = (run.network.is_late(draw), lead_ms >= 1_000);
            assert!(is_late || !draw.was_known, "seed {seed}: {draw:?} is not late");
            counts.known += usize::from(draw.was_known);
            counts.known_early += usize::from(draw.was_known && is_early);
            counts.timely += usize::from(!draw.was_known && is_early && was_observed);
            counts.timely_and_late += usize::from(!draw.was_known && is_early && was_observed && is_late);
        }
    }
    println!("{counts:?}");
    assert!(counts.known > 1_000 && counts.timely > 1_000, "the runs have too few draws: {counts:?}");
    counts
}

#[test]
fn a_draw_on_a_known_value_is_late_under_all_faults() {
    let counts = run_seeds(&[OUTAGE_ACTIONS, LOSS_ACTIONS, EARLY_ROUND_ACTIONS], |_| {});
    assert!(counts.known_early > 100, "the runs have too few early rounds: {counts:?}");
}

#[test]
fn a_draw_on_a_known_value_is_late_with_a_hostile_operator_and_clocks_within_the_margin() {
    run_seeds(&[OUTAGE_ACTIONS, LOSS_ACTIONS], |network| {
        network.operators[network.generator.random_range(0..3)].false_answer = Some(Round(0));
        for node in &mut network.operators {
            node.machine.clock_offset_ms = network.generator.random_range(-500..=500);
        }
    });
}

#[test]
fn a_draw_on_a_known_value_is_late_under_all_faults_and_takeovers_of_the_lease() {
    run_seeds(
        &[OUTAGE_ACTIONS, LOSS_ACTIONS, EARLY_ROUND_ACTIONS, &[TakeLease, TakeLease, FailHolder]],
        |_| {},
    );
}

#[test]
fn a_draw_on_a_known_value_is_late_although_an_operator_returns_to_an_old_file() {
    let restore_actions = &[BackUpOperator, RestoreOperator, RestoreOperator];
    let counts = run_seeds(&[OUTAGE_ACTIONS, LOSS_ACTIONS, EARLY_ROUND_ACTIONS, restore_actions], |_| {});
    assert!(counts.known_early > 100, "the runs have too few early rounds: {counts:?}");
}

#[test]
fn a_draw_on_a_known_value_is_late_although_a_replaced_process_resumes() {
    let actions = &[ReplaceOperator, ReplaceOperator, ResumeOriginal, DriftOperators, StepClocks, LeakRound];
    let counts =
        run_seeds(&[OUTAGE_ACTIONS, &[StopOperators(Failure::PowerLoss), ChangeDelays], actions], |_| {});
    assert!(counts.known_early > 100, "the runs have too few early rounds: {counts:?}");
}

#[test]
fn no_timely_draw_is_late_because_the_holder_of_the_lease_has_missed_its_commit() {
    assert_eq!(run_seeds(&[&[TakeLease, FailHolder]], |_| {}).timely_and_late, 0);
}

#[test]
fn no_timely_draw_is_late_under_outages_of_the_operators() {
    assert_eq!(run_seeds(&[OUTAGE_ACTIONS], |_| {}).timely_and_late, 0);
}

#[test]
fn no_timely_draw_is_late_because_one_operator_answers_with_the_highest_round() {
    let counts = run_seeds(&[], |network| {
        network.operators[network.generator.random_range(0..3)].false_answer = Some(Round(u64::MAX));
    });
    assert_eq!(counts.timely_and_late, 0);
}
