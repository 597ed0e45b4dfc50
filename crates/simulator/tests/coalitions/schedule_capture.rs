//! Rounds that fell due before the run are never committed, and operators sign them for any peer. Leaders that
//! choose among them, and that stretch their views, must neither keep the lead nor raise the latency.

use wildgate_simulator::{Cluster, ServiceBounds};
use wildgate_types::{BeaconMode, Behavior, FormatVersion, Height};

use crate::measurement::*;
use crate::support::*;

/// The genesis is `downtime_s` in the past.
fn start_grinding(seed: u64, validator_count: usize, hostile_count: u16, downtime_s: u64) -> Cluster {
    let mut config = build_default_config(seed, validator_count);
    config.parameters.beacon_genesis_time_s -= downtime_s;
    start_coalition(config, hostile_count, &[Behavior::GrindSchedule])
}

/// Checks each window after the first hostile view, so that the percentile hides no late growth of the timers.
fn check_latency(validator_count: usize, hostile_count: u16, downtime_s: u64) {
    check_seeds(1, |seed| {
        let mut cluster = start_grinding(seed, validator_count, hostile_count, downtime_s);
        let has_hostile_leader = |cluster: &Cluster| {
            cluster.get_leaders().values().next_back().is_some_and(|leader| leader.0 < hostile_count)
        };
        assert!(
            cluster.run_until(600 * SECOND, has_hostile_leader),
            "seed {seed}: no hostile validator has led"
        );
        let bounds = ServiceBounds { max_stall: SECOND, max_p99_latency: SECOND };
        (0..3).for_each(|_| assert_service(&mut cluster, 30 * SECOND, bounds));
    });
}

#[test]
fn latency_is_bounded_with_33_of_100_grinding_without_downtime() {
    check_latency(100, 33, 0);
}

#[test]
fn latency_is_bounded_with_33_of_100_grinding_after_5_minutes_of_downtime() {
    check_latency(100, 33, 300);
}

#[test]
fn latency_is_bounded_with_3_of_100_grinding_after_an_hour_of_downtime() {
    check_latency(100, 3, 3_600);
}

#[test]
fn latency_is_bounded_with_10_of_31_grinding_after_an_hour_of_downtime() {
    check_latency(31, 10, 3_600);
}

#[test]
fn checks_of_old_rounds_do_not_stretch_the_deadlines_on_4_cores() {
    let measure_latency = |downtime_s: u64| {
        let mut config = build_machine_config(1, 100);
        config.parameters.beacon_genesis_time_s -= downtime_s;
        let mut cluster = start_coalition(config, 33, &[Behavior::GrindSchedule]);
        assert_bounded_delays(&mut cluster, 60 * SECOND);
        cluster.measure_service(SECOND).p99_latency
    };
    let (control, attacked) = rayon::join(|| measure_latency(0), || measure_latency(3_600));
    assert!(attacked < control * 3 / 2, "p99 latency {attacked:?}; {control:?} without old rounds");
}

/// Runs `cluster`, and returns for each epoch whether its first leader is one of the 10 hostile validators.
fn list_hostile_views(cluster: &mut Cluster) -> Vec<bool> {
    cluster.run_for(240 * SECOND);
    assert_live_and_safe(cluster);
    let first_leaders = cluster.get_leaders().iter().filter(|(view, _)| view.attempt == 0);
    first_leaders.map(|(_, leader)| leader.0 < 10).collect()
}

fn compute_share(views: &[bool]) -> f64 {
    let hostile_count = views.iter().filter(|&&is_hostile| is_hostile).count();
    println!("{hostile_count} of {} views are hostile", views.len());
    hostile_count as f64 / views.len() as f64
}

#[test]
fn old_rounds_give_grinding_leaders_no_more_views() {
    let share = compute_share(&list_hostile_views(&mut start_grinding(1, 31, 10, 3_600)));
    // Choosing among four values gives 0.6, and among all old rounds 1.
    assert!(share < 0.75, "hostile validators led {share:.2} of the epochs; expected less than 0.75");
}

#[test]
fn grinding_leaders_cannot_show_an_older_round_after_a_newer_one() {
    let mut cluster = start_grinding(1, 31, 10, 3_600);
    cluster.run_for(60 * SECOND);
    let chain = get_replica(&cluster, 30).get_chain();
    let states = (1..=chain.get_height().0).filter_map(|height| chain.get_ledger().get_state(Height(height)));
    let mut rounds: Vec<_> = states.map(|state| state.round).collect();
    rounds.dedup();
    assert!(rounds.len() > 5 && rounds.is_sorted(), "{rounds:?}");
}

#[test]
fn grind_schedule_chooses_colluding_successors_with_valid_blocks() {
    // Each view then spans a new round, so its leader has at least two choices.
    let mut config = build_default_config(1, 31);
    config.parameters.beacon_period_s = 1;
    let mut cluster = start_coalition(config, 10, &[Behavior::GrindSchedule]);
    let views = list_hostile_views(&mut cluster);
    let successors: Vec<_> = views.windows(2).filter(|pair| pair[0]).map(|pair| pair[1]).collect();
    // Chance gives 0.32, and two choices 0.54.
    let share = compute_share(&successors);
    assert!(
        share > 0.43,
        "{share:.2} of the hostile leaders had a hostile successor; expected more than 0.43"
    );
    assert_eq!(cluster.build_statistics().rejected_messages, 0);
}

#[test]
fn honest_network_with_a_past_genesis_shows_current_rounds() {
    let mut cluster = start_grinding(1, 31, 0, 86_400);
    assert_bounded_delays(&mut cluster, 10 * SECOND);
    let (chain, period_s) =
        (get_replica(&cluster, 0).get_chain(), cluster.get_config().parameters.beacon_period_s);
    let state = chain.get_ledger().get_state(chain.get_height()).expect("the beacon is healthy");
    assert!(state.round.0 > 86_400 / u64::from(period_s), "{state:?}");
}

#[test]
fn version_1_network_and_on_demand_network_serve_writes_under_grinding() {
    let (mut version_1, mut on_demand) = (build_default_config(1, 10), build_default_config(1, 10));
    version_1.format_version = FormatVersion::V1;
    on_demand.parameters.beacon_mode = BeaconMode::OnDemand;
    for config in [version_1, on_demand] {
        assert_bounded_delays(&mut start_coalition(config, 3, &[Behavior::GrindSchedule]), 30 * SECOND);
    }
}
