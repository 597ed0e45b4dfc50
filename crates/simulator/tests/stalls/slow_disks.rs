//! Other programs keep the disk busy, so that a round of votes is two slow fsyncs in a row.

use wildgate_simulator::{Cluster, ServiceBounds};
use wildgate_types::Behavior;

use crate::load::*;
use crate::measurement::{check_seeds, count_actions, search_failing_seed};
use crate::support::*;

fn set_mean_fsync_time(cluster: &mut Cluster, time_ms: u32) {
    cluster.set_fsync_delays(Some(MILLISECOND * time_ms / 2..=MILLISECOND * time_ms * 3 / 2));
}

fn assert_no_failed_view(seed: u64, fsync_time_ms: u32) {
    let mut cluster = Cluster::new(build_load_config(seed));
    set_mean_fsync_time(&mut cluster, fsync_time_ms);
    cluster.set_batch_interval(Some(REQUEST_INTERVAL));
    cluster.run_for(15 * SECOND);
    let service = cluster.require_service(SECOND, BOUNDS);
    let is_slow = service.p50_latency > MILLISECOND * fsync_time_ms * 15 / 2;
    assert!(cluster.get_failures().is_empty() && is_slow, "{service:?}");
    let views = Vec::from_iter(cluster.get_leaders().keys().filter(|view| view.attempt > 0));
    assert!(views.is_empty(), "seed {seed}: these views follow a failed one: {views:?}");
}

#[test]
fn slow_and_uneven_fsyncs_depose_no_leader() {
    check_seeds(6, |seed| assert_no_failed_view(seed, 40));
}

/// A known issue: the fsync margin is small, and the congestion margin has yet to grow.
#[test]
#[should_panic(expected = "these views follow a failed one")]
fn fsyncs_of_one_block_interval_depose_none_of_the_first_leaders() {
    search_failing_seed(|seed| assert_no_failed_view(seed, 20));
}

#[test]
fn leader_that_stops_after_the_disk_has_recovered_gets_no_fsync_margin() {
    check_seeds(2, |seed| {
        let mut cluster = start_load(Cluster::new(build_load_config(seed)));
        set_mean_fsync_time(&mut cluster, 100);
        cluster.run_for(3 * SECOND);
        cluster.set_fsync_delays(None);
        cluster.run_for(5 * SECOND);
        cluster.set_behaviors(&[get_leader(&cluster)], &[Behavior::Silent]);
        let start_time = cluster.get_time();
        cluster.run_for(2 * SECOND);
        let bounds = ServiceBounds { max_stall: 300 * MILLISECOND, ..BOUNDS };
        let service = cluster.require_service(start_time, bounds);
        assert!(
            count_actions(&cluster, Behavior::Silent) > 0 && cluster.get_failures().is_empty(),
            "{service:?}"
        );
    });
}
