//! Other programs keep the disk busy, so that a round of votes is two slow fsyncs in a row.

use wildgate_simulator::{Cluster, ServiceBounds};
use wildgate_types::Behavior;

use crate::load::*;
use crate::measurement::{check_seeds, count_actions};
use crate::support::*;

fn set_mean_fsync_time(cluster: &mut Cluster, time_ms: u32) {
    cluster.set_fsync_delays(Some(MILLISECOND * time_ms / 2..=MILLISECOND * time_ms * 3 / 2));
}

#[test]
fn slow_and_uneven_fsyncs_depose_no_leader() {
    check_seeds(6, |seed| {
        let mut cluster = Cluster::new(build_load_config(seed));
        set_mean_fsync_time(&mut cluster, 40);
        cluster.set_batch_interval(Some(REQUEST_INTERVAL));
        cluster.run_for(15 * SECOND);
        let service = cluster.require_service(SECOND, BOUNDS);
        assert!(cluster.get_failures().is_empty() && service.p50_latency > 300 * MILLISECOND, "{service:?}");
        let views = Vec::from_iter(cluster.get_leaders().keys().filter(|view| view.attempt > 0));
        assert!(views.is_empty(), "seed {seed}: these views follow a failed one: {views:?}");
    });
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
