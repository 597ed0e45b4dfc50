//! The `late` flag with the production consensus, producer and operators. `Invariant::FairDraws` checks each draw.

use std::time::Duration;

use wildgate_simulator::{Cluster, ClusterConfig, DrawCounts, OperatorMode};

/// Runs 20 s with `mode` on `operators`, and replaces the producer halfway.
fn run_draws(operators: &[usize], mode: OperatorMode) -> DrawCounts {
    let mut config = ClusterConfig::new(1, 4);
    config.load.draw_probability = 0.5;
    let mut cluster = Cluster::new(config);
    operators.iter().for_each(|&index| cluster.set_operator_mode(index, mode));
    cluster.run_for(Duration::from_secs(10));
    cluster.start_producer(0);
    cluster.run_for(Duration::from_secs(10));
    assert_eq!(
        cluster.get_failures().keys().collect::<Vec<_>>(),
        Vec::<&wildgate_simulator::Invariant>::new()
    );
    cluster.get_draw_counts()
}

#[test]
fn two_early_operators_make_more_draws_known_and_each_is_late() {
    let [honest, early] = [&[][..], &[0, 1]].map(|operators| run_draws(operators, OperatorMode::Early));
    assert!(honest.known > 20 && early.known > 2 * honest.known, "{honest:?}, {early:?}");
    assert!(early.unknown_and_timely > 10, "{early:?}");
}

/// The draws name 7 rounds equally often, so the clock margin of half a period flags about a fourteenth of them.
#[test]
fn one_faulty_operator_makes_no_further_draws_late() {
    for mode in [OperatorMode::Honest, OperatorMode::Early, OperatorMode::Late, OperatorMode::Stalled] {
        let counts = run_draws(&[2], mode);
        assert!(counts.unknown_and_timely > 6 * counts.unknown_and_late, "mode is {mode:?}: {counts:?}");
    }
}
