//! An honest validator restarts behind the chain, within the rate limits, and the coalition then makes it necessary.

use std::time::Duration;

use wildgate_simulator::DiskFault;
use wildgate_types::*;

use crate::coalition::*;
use crate::load::*;
use crate::measurement::check_seeds;
use crate::support::*;

/// A validator is down for `downtime` and then has `recovery_time`, in which each member shows it the latest sync info
/// at the rate limit and serves no block. Then the members are silent for 3 s, so that each quorum needs it.
fn check_restarts(disk: DiskFault, downtime: Duration, recovery_time: Duration) {
    check_seeds(1, |seed| {
        let mut coalition = Coalition::start_seed(seed);
        for victim in list_honest().into_iter().take(3) {
            coalition.set_policy(|_, message| !matches!(message, Message::SyncResponse(_)));
            coalition.cluster.crash_validator(victim.to_usize(), disk);
            coalition.cluster.run_for(downtime);
            coalition.cluster.restart_validator(victim.to_usize());
            let height = get_replica(&coalition.cluster, victim.to_usize()).get_chain().get_height();
            assert!(height.0 + 64 < coalition.cluster.get_committed_height().0, "seed {seed}");
            let end_time = coalition.cluster.get_time() + recovery_time;
            while coalition.cluster.get_time() < end_time {
                for member in list_hostile() {
                    let sync_info = get_replica(&coalition.cluster, member.to_usize()).build_sync_info();
                    coalition.send_message(member, &[victim], Message::SyncInfo(sync_info));
                }
                coalition.cluster.run_for(125 * MILLISECOND);
            }
            coalition.set_policy(|_, _| false);
            coalition.cluster.run_for(3 * SECOND);
        }
        coalition.assert_service(&format!("restarts after {downtime:?} with {disk:?}"), BOUNDS);
    });
}

#[test]
fn false_sync_sources_do_not_keep_a_restarted_validator_behind() {
    check_restarts(DiskFault::Keep, 15 * SECOND, 2 * SECOND);
}

/// It abstains for up to three epochs.
#[test]
fn false_sync_sources_do_not_keep_a_wiped_validator_behind() {
    check_restarts(DiskFault::Wipe, 5 * SECOND, 10 * SECOND);
}
