//! Coalitions against several producers, an idle one, one that restarts, and its reading of the reports.

use std::time::Duration;

use rayon::prelude::*;
use wildgate_simulator::{Cluster, ClusterConfig};
use wildgate_types::*;

use crate::coalition::*;
use crate::load::*;
use crate::measurement::{check_seeds, count_actions};
use crate::support::*;

const DURATION: Duration = Duration::from_secs(20);

fn start_coalition(seed: u64, producer_count: usize, behavior: Behavior) -> Coalition {
    let config = ClusterConfig { producer_count, ..build_load_config(seed) };
    let mut coalition = Coalition::new(start_load(Cluster::new(config)));
    coalition.cluster.set_behaviors(&list_hostile(), &[behavior]);
    coalition
}

/// Calls `run_step` for `DURATION`, and until two members have led.
fn check_behaviors(name: &str, producer_count: usize, run_step: impl Fn(&mut Cluster) + Sync) {
    [Behavior::Silent, Behavior::RaiseDeadlines, Behavior::SplitViews, Behavior::WithholdCertificate]
        .into_par_iter()
        .for_each(|behavior| {
            check_seeds(1, |seed| {
                let mut coalition = start_coalition(seed, producer_count, behavior);
                let count_views = |cluster: &Cluster| {
                    cluster.get_leaders().values().filter(|&&leader| is_hostile(leader)).count()
                };
                // Each member can forge a certificate once a minute.
                let duration = if behavior == Behavior::RaiseDeadlines { 60 * SECOND } else { DURATION };
                while coalition.get_elapsed_time() < duration || count_views(&coalition.cluster) < 2 {
                    run_step(&mut coalition.cluster);
                }
                assert!(count_actions(&coalition.cluster, behavior) > 0, "seed {seed}: {behavior}");
                coalition.assert_service(&format!("{behavior} against {name}"), BOUNDS);
                coalition.assert_honest_leaders_stay();
                if producer_count == 1 {
                    coalition.assert_no_honest_leader_is_deposed();
                }
            });
        });
}

#[test]
fn five_producers_keep_the_bounds() {
    check_behaviors("five producers", 5, |cluster| cluster.run_for(SECOND));
}

#[test]
fn five_producers_keep_the_p99_bound_against_raise_deadlines() {
    check_seeds(4, |seed| {
        let mut coalition = start_coalition(seed, 5, Behavior::RaiseDeadlines);
        coalition.cluster.run_for(DURATION);
        coalition.assert_service("raise_deadlines against five producers for 20 s", BOUNDS);
    });
}

#[test]
fn five_producers_depose_no_honest_leader_after_withheld_certificates() {
    check_seeds(2, |seed| {
        let mut coalition = start_coalition(seed, 5, Behavior::WithholdCertificate);
        coalition.cluster.run_for(DURATION);
        coalition.assert_no_honest_leader_is_deposed();
    });
}

#[test]
fn rare_requests_keep_the_bounds() {
    check_behaviors("a request every 2 s", 1, |cluster| {
        cluster.set_batch_interval(Some(2 * SECOND));
        cluster.run_for(DURATION);
    });
}

#[test]
fn restarting_producer_keeps_the_bounds() {
    check_behaviors("a restart every 3 s", 1, |cluster| {
        cluster.crash_producer(0);
        cluster.start_producer(0);
        cluster.run_for(3 * SECOND);
    });
}

/// Every 2 ms a member reports, as leading and with `delay`. That cuts each outgoing view short, and in a member's view
/// it is the hint for sealing.
#[test]
fn false_hints_keep_the_bounds() {
    check_seeds(2, |seed| {
        let (mut coalition, delay_us) = (Coalition::start_seed(seed), [0, u32::MAX][seed as usize % 2]);
        coalition.cluster.set_behaviors(&list_hostile(), &[Behavior::SlowLeader]);
        let sync_info = SyncInfo::create_genesis(coalition.cluster.get_committee());
        let message = Message::Progress(Progress {
            committed: None,
            sync_info,
            next_proposal_delay_us: Some(delay_us),
        });
        let mut hint_count = 0;
        while coalition.get_elapsed_time() < DURATION || hint_count == 0 {
            let leader = Some(get_leader(&coalition.cluster)).filter(|&leader| is_hostile(leader));
            hint_count += u32::from(leader.is_some());
            coalition.cluster.send_message(
                leader.unwrap_or_default().to_usize(),
                &[ProducerId(0).into()],
                message.clone(),
            );
            coalition.cluster.run_for(2 * MILLISECOND);
        }
        coalition.assert_service(&format!("hints of {delay_us} us"), BOUNDS);
    });
}
