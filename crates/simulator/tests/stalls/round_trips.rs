//! Coalitions on a network with a uniform round trip, where the producer also sends its batches to a standby.

use std::time::Duration;

use rayon::prelude::*;
use wildgate_simulator::{Cluster, ClusterConfig, DiskFault, ServiceBounds};
use wildgate_types::*;

use crate::coalition::*;
use crate::load::*;
use crate::measurement::{check_seeds, count_actions};
use crate::support::*;

const DURATION: Duration = Duration::from_secs(30);
const MIN_ATTACK_COUNT: usize = 3;
const ROUND_TRIPS: [Duration; 2] = [Duration::from_millis(20), Duration::from_millis(80)];
/// The median latency is about this many round trips.
const LATENCY_ROUND_TRIP_COUNT: u32 = 5;
/// The restarted validator is a 34th faulty one, and a gap can exceed 1 s.
const RESTART_BOUNDS: ServiceBounds = ServiceBounds { max_p99_latency: Duration::from_secs(2), ..BOUNDS };

/// For each of `ROUND_TRIPS`, the members have `behavior` and `run_attack` runs the cluster. The p99 latency may exceed
/// `bounds` by `LATENCY_ROUND_TRIP_COUNT` round trips.
fn check_round_trips(
    attack: &str,
    behavior: Behavior,
    bounds: ServiceBounds,
    run_attack: impl Fn(&mut Coalition) + Sync,
) {
    ROUND_TRIPS.into_par_iter().for_each(|round_trip| {
        check_seeds(1, |seed| {
            let config = ClusterConfig { round_trip: Some(round_trip), ..build_load_config(seed) };
            let mut coalition = Coalition::new(start_load(Cluster::new(config)));
            coalition.cluster.set_behaviors(&list_hostile(), &[behavior]);
            run_attack(&mut coalition);
            let description = format!("{attack} with a round trip of {round_trip:?}");
            assert!(count_actions(&coalition.cluster, behavior) > 0, "{description}, seed {seed}");
            let max_p99_latency = bounds.max_p99_latency + round_trip * LATENCY_ROUND_TRIP_COUNT;
            coalition.assert_service(&description, ServiceBounds { max_p99_latency, ..bounds });
            coalition.assert_no_honest_leader_is_deposed();
        });
    });
}

/// A handover changes the recipient of batches once. Only with a standby do two recipients alternate.
fn is_alternating(recipients: &[ValidatorIndex]) -> bool {
    matches!(recipients, [.., first, second, third, fourth] if (first, second) == (third, fourth))
}

/// Runs for `DURATION`, and until members have had `MIN_ATTACK_COUNT` views.
fn check_behavior(behavior: Behavior) {
    check_round_trips(&behavior.to_string(), behavior, BOUNDS, |coalition| {
        let first_view = get_view_and_leader(&coalition.cluster).0;
        let count_views = |cluster: &Cluster| {
            cluster.get_leaders().range(first_view..).filter(|(_, leader)| is_hostile(**leader)).count()
        };
        while coalition.get_elapsed_time() < DURATION || count_views(&coalition.cluster) < MIN_ATTACK_COUNT {
            coalition.cluster.run_for(SECOND);
        }
        coalition.cluster.run_for(5 * SECOND);
        let has_standby = coalition.traffic.borrow().batch_recipients.windows(4).any(is_alternating);
        assert!(has_standby, "{behavior}: no standby received batches");
    });
}

#[test]
fn slow_leader_keeps_the_bounds() {
    check_behavior(Behavior::SlowLeader);
}

#[test]
fn raise_deadlines_keeps_the_bounds() {
    check_behavior(Behavior::RaiseDeadlines);
}

#[test]
fn silent_keeps_the_bounds() {
    check_behavior(Behavior::Silent);
}

#[test]
fn withhold_certificate_keeps_the_bounds() {
    check_behavior(Behavior::WithholdCertificate);
}

/// While a member leads and proposes nothing, the honest standby restarts and so loses the batches that it has received.
fn check_standby_restarts(disk_fault: DiskFault) {
    check_round_trips(
        &format!("standby restarts after {disk_fault:?}"),
        Behavior::StallLeader,
        RESTART_BOUNDS,
        |coalition| {
            let (traffic, mut restart_count) = (coalition.traffic.clone(), 0);
            while coalition.get_elapsed_time() < DURATION || restart_count < MIN_ATTACK_COUNT {
                traffic.borrow_mut().batch_recipients.clear();
                wait_until(&mut coalition.cluster, |_| is_alternating(&traffic.borrow().batch_recipients));
                let view_and_leader @ (_, leader) = get_view_and_leader(&coalition.cluster);
                let recipients =
                    traffic.borrow().batch_recipients.last_chunk::<2>().copied().expect("two alternate");
                let standby = recipients.into_iter().find(|&recipient| !is_hostile(recipient));
                if let Some(standby) = standby.filter(|&standby| {
                    is_hostile(leader)
                        && recipients.contains(&leader)
                        && list_leaders(&coalition.cluster).get(1) == Some(&standby)
                }) {
                    coalition.cluster.crash_validator(standby.to_usize(), disk_fault);
                    coalition.cluster.restart_validator(standby.to_usize());
                    restart_count += 1;
                    wait_until(&mut coalition.cluster, |cluster| {
                        get_view_and_leader(cluster) != view_and_leader
                    });
                }
            }
            coalition.cluster.run_for(5 * SECOND);
        },
    );
}

#[test]
fn crashed_standby_keeps_the_bounds() {
    check_standby_restarts(DiskFault::Keep);
}

/// The producer sees a new connection, and no end of the previous one.
#[test]
fn standby_after_a_power_loss_keeps_the_bounds() {
    check_standby_restarts(DiskFault::PowerLoss);
}

#[test]
#[should_panic(expected = "max_p99_latency is 1s")]
fn raise_deadlines_keeps_the_p99_bound_at_the_longest_round_trip() {
    let config = ClusterConfig { round_trip: Some(ROUND_TRIPS[1]), ..build_load_config(1) };
    let mut coalition = Coalition::new(start_load(Cluster::new(config)));
    coalition.cluster.set_behaviors(&list_hostile(), &[Behavior::RaiseDeadlines]);
    coalition.cluster.run_for(DURATION);
    coalition.assert_service("raise_deadlines without a congestion margin for round trips", BOUNDS);
}
