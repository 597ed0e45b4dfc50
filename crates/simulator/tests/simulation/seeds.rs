//! The quick fixed set of random scenarios.

use strum::VariantArray;
use wildgate_simulator::{Profile, SimulationOptions, Statistics, Summary, simulate_seed, simulate_seeds};
use wildgate_types::Behavior;

use crate::support::get_seed_multiplier;

pub fn check_seeds(validator_count: usize, seed_count: u64, profile: Profile) -> Summary {
    let options = SimulationOptions { validator_count: Some(validator_count), profile, should_trace: false };
    let summary = simulate_seeds(1..=seed_count * get_seed_multiplier(), options);
    assert!(summary.failures.is_empty(), "\n{summary}");
    summary
}

/// `forge_checkpoints` needs a hostile and a wiped validator at once, which four validators do not tolerate.
pub fn assert_behaviors_fired(statistics: &Statistics) {
    for behavior in Behavior::VARIANTS.iter().filter(|&&behavior| behavior != Behavior::ForgeCheckpoints) {
        assert!(statistics.behavior_actions.contains_key(behavior), "{behavior} did not fire");
    }
}

#[test]
fn invariants_hold_at_4_validators() {
    let statistics = check_seeds(4, 1_000, Profile::Chaos).statistics;
    assert_behaviors_fired(&statistics);
    assert!(statistics.checkpoint_joins > 50, "{statistics:?}");
    assert!(statistics.crashes > 0 && statistics.misconduct_proofs > 0 && statistics.rejected_messages > 0);
}

#[test]
fn invariants_hold_at_7_validators() {
    check_seeds(7, 300, Profile::Chaos);
}

#[test]
fn invariants_hold_at_100_validators() {
    check_seeds(100, 6, Profile::Chaos);
}

#[test]
fn view_change_costs_at_most_1000_messages_at_100_validators() {
    let statistics = check_seeds(100, 1, Profile::FailingLeaders).statistics;
    assert!(statistics.view_changes >= 20);
    assert!(statistics.view_change_messages <= 1_000 * statistics.view_changes, "{statistics:?}");
}

#[test]
fn seed_reproduces_its_trace_exactly() {
    let run_seed = |seed| simulate_seed(seed, SimulationOptions { should_trace: true, ..Default::default() });
    for seed in 0..20 {
        let summary = run_seed(seed);
        assert!(summary == run_seed(seed), "seed {seed} gave two traces");
        assert_ne!(summary.trace, run_seed(seed + 1).trace);
    }
}

#[test]
fn summary_does_not_depend_on_the_thread_count() {
    let run_seeds = |thread_count| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap();
        pool.install(|| simulate_seeds(0..=19, SimulationOptions::default()))
    };
    assert_eq!(run_seeds(1), run_seeds(3));
}
