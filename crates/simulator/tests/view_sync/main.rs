//! Views synchronize despite unequal timers, lost messages and a coalition that acts at random.
//!
//! Each seed draws the coalition's actions and their frequencies. The coalition has only the timeouts that honest
//! validators send to its members.

mod coalition;
mod links;
#[path = "../stalls/messages.rs"]
mod messages;
#[path = "../simulation/support.rs"]
#[expect(dead_code, reason = "shared with other tests")]
mod support;

use std::collections::BTreeMap;
use std::time::Duration;

use rayon::prelude::*;
use wildgate_simulator::{Cluster, ClusterConfig};
use wildgate_types::{Height, View};

use crate::coalition::{ActionCounts, Coalition};
use crate::links::Loss;
use crate::support::*;

const VALIDATOR_COUNT: usize = 31;
const STEP_DURATION: Duration = Duration::from_millis(10);
const RUN_DURATION: Duration = Duration::from_secs(90);
const MAX_STALL: Duration = Duration::from_secs(80);
const MAX_FAILED_HONEST_VIEW_COUNT: usize = 20;

#[derive(Debug, Default)]
struct Measurement {
    seed: u64,
    longest_stall: Duration,
    /// From the first entry into a view with an honest leader, until that leader is in it.
    longest_leader_lag: Duration,
    /// The most views with an honest leader that started without a commit in between.
    failed_honest_view_count: usize,
    /// The largest difference between two honest validators' deadlines for one view.
    deadline_spread: Duration,
    view_change_count: u64,
    rejected_count: u64,
    lost_count: u64,
    actions: ActionCounts,
}

#[derive(Default)]
struct Observer {
    measurement: Measurement,
    entry_times: BTreeMap<View, Duration>,
    height: Height,
    /// The latest view at the last commit.
    commit_view: View,
}

impl Observer {
    fn record_step(&mut self, cluster: &Cluster) {
        let (measurement, now) = (&mut self.measurement, cluster.get_time());
        let (&view, &leader) = cluster.get_leaders().last_key_value().expect("an epoch has ended");
        if std::mem::replace(&mut self.height, cluster.get_committed_height()) < self.height {
            self.commit_view = view;
        }
        let leaders = cluster.get_leaders().range(self.commit_view..);
        let honest_count = leaders.filter(|(_, leader)| !cluster.is_byzantine(leader.to_usize())).count();
        measurement.failed_honest_view_count =
            measurement.failed_honest_view_count.max(honest_count.saturating_sub(1));
        if !cluster.is_byzantine(leader.to_usize()) && get_view(cluster, leader) < view {
            let lag = now - *self.entry_times.entry(view).or_insert(now);
            measurement.longest_leader_lag = measurement.longest_leader_lag.max(lag);
        }
        let replicas = (0..VALIDATOR_COUNT).filter_map(|endpoint| cluster.get_participant(endpoint));
        let deadlines = replicas
            .filter(|replica| replica.get_view() == view)
            .map(|replica| replica.get_view_deadline().0);
        let deadlines = deadlines.filter(|&deadline| deadline > now);
        let spread = deadlines.clone().max().unwrap_or_default() - deadlines.min().unwrap_or_default();
        measurement.deadline_spread = measurement.deadline_spread.max(spread);
    }
}

fn measure_seed(seed: u64, are_probes_lost: bool) -> Measurement {
    let mut config = ClusterConfig::new(seed, VALIDATOR_COUNT);
    config.parameters.epoch_length = 16;
    config.load.past_round_probability = 0.0;
    let mut cluster = Cluster::new(config);
    cluster.run_for(2 * SECOND);
    let mut coalition = Coalition::start_attack(&mut cluster, are_probes_lost);
    let (start_time, mut observer) = (cluster.get_time(), Observer::default());
    while cluster.get_time() < start_time + RUN_DURATION {
        coalition.run_step(&mut cluster);
        cluster.run_for(STEP_DURATION);
        observer.record_step(&cluster);
    }
    assert!(cluster.get_failures().is_empty(), "seed {seed}: {:?}", cluster.get_failures());
    let statistics = cluster.build_statistics();
    Measurement {
        seed,
        longest_stall: cluster.measure_service(start_time).longest_stall,
        view_change_count: statistics.view_changes,
        rejected_count: statistics.rejected_messages,
        lost_count: coalition.count_lost_messages(),
        actions: coalition.actions,
        ..observer.measurement
    }
}

fn check_seeds(seed_count: u64, are_probes_lost: bool) {
    let seeds = 1..=seed_count * get_seed_multiplier();
    let runs: Vec<_> = seeds.into_par_iter().map(|seed| measure_seed(seed, are_probes_lost)).collect();
    for loss in Loss::ALL {
        let runs = runs.iter().filter(|run| Loss::from_seed(run.seed) == loss);
        println!(
            "are_probes_lost {are_probes_lost}, loss {loss:?}: stall {:.2?}, leader lag {:.2?}, {:?} failed honest views",
            runs.clone().map(|run| run.longest_stall).max(),
            runs.clone().map(|run| run.longest_leader_lag).max(),
            runs.map(|run| run.failed_honest_view_count).max(),
        );
    }
    let exceeds_bound = |run: &&Measurement| {
        run.longest_stall > MAX_STALL
            || run.longest_leader_lag > Loss::from_seed(run.seed).get_max_leader_lag()
            || run.failed_honest_view_count > MAX_FAILED_HONEST_VIEW_COUNT
    };
    let failures: Vec<_> = runs.iter().filter(exceeds_bound).map(|run| format!("{run:.2?}\n")).collect();
    assert!(failures.is_empty(), "{} seeds exceed a bound:\n{}", failures.len(), failures.concat());

    for run in &runs {
        assert!(run.view_change_count > 0 && run.deadline_spread > 5 * SECOND, "{run:?}");
        assert_eq!(run.lost_count > 0, Loss::from_seed(run.seed) != Loss::None, "{run:?}");
    }
    let count_runs = |has_acted: fn(&Measurement) -> bool| runs.iter().filter(|run| has_acted(run)).count();
    let run_counts = [
        count_runs(|run| run.actions.hidden_certificate_count > 0),
        count_runs(|run| run.actions.refused_proposal_count > 0),
        count_runs(|run| run.rejected_count > 0),
    ];
    println!("runs with hidden certificates, refused proposals and rejected messages: {run_counts:?}");
    assert!(run_counts.iter().all(|&count| count * 8 >= runs.len()), "{run_counts:?} of {} runs", runs.len());
}

#[test]
fn views_synchronize_with_a_probing_producer() {
    check_seeds(24, false);
}

#[test]
fn views_synchronize_on_the_slow_path() {
    check_seeds(48, true);
}
