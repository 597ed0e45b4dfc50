//! While one honest validator is down, a member completes the quorum of any open probe, and so chooses its duration.

use std::time::Duration;

use wildgate_simulator::{DiskFault, ServiceBounds};
use wildgate_types::*;

use crate::coalition::*;
use crate::load::*;
use crate::measurement::check_seeds;
use crate::messages::sign_timeout;
use crate::support::*;

const ABSENT_INDEX: usize = 99;
const OUTAGE_DURATION: Duration = Duration::from_secs(30);

/// A member answers the latest probe from the first `fraction` of the measured time.
fn answer_old_probe(coalition: &mut Coalition, fraction: f64) {
    let (member, view) = (list_hostile()[0], View::default());
    let probe_ids = Vec::from_iter(coalition.traffic.borrow().probes.keys().copied());
    let last_id = probe_ids[0] + coalition.get_elapsed_time().mul_f64(fraction).as_nanos() as u64;
    let probe_id = probe_ids[probe_ids.partition_point(|&probe_id| probe_id <= last_id) - 1];
    let signature = sign_timeout(coalition.cluster.get_committee(), member, view);
    let reply =
        Message::ProbeReply { probe_id, view, signature: Some(signature), status: Default::default() };
    coalition.cluster.send_message(member.to_usize(), &[ProducerId(0).into()], reply);
}

/// For `OUTAGE_DURATION`, old replies keep the base timeout, and so every validator's timer, above the elapsed time.
/// The last reply, at `last_fraction`, is recent enough to fix the time of the leader's failure.
fn send_stale_replies(coalition: &mut Coalition, last_fraction: f64) {
    coalition.set_policy(
        |_, message| matches!(message, Message::ProbeReply { view, .. } if *view == View::default()),
    );
    coalition.traffic.borrow_mut().probes.clear();
    coalition.restart_measurement();
    while coalition.get_elapsed_time() < OUTAGE_DURATION {
        coalition.cluster.run_for(SECOND);
        answer_old_probe(coalition, 0.5);
    }
    answer_old_probe(coalition, last_fraction);
    assert!(coalition.get_max_base_timeout() > OUTAGE_DURATION);
}

/// Ends the outage. With 300 requests, the p99 is close to the longest gap.
fn check_recovery(mut coalition: Coalition, attack: &str, max_stall: Duration) {
    coalition.cluster.restart_validator(ABSENT_INDEX);
    coalition.restart_measurement();
    coalition.cluster.run_for(30 * SECOND);
    coalition.assert_service(attack, ServiceBounds { max_stall, max_p99_latency: max_stall });
}

/// A member leads during the outage and after it, and is silent.
fn check_postponed_failure(last_fraction: f64) {
    check_seeds(1, |seed| {
        let mut coalition = Coalition::start_seed(seed);
        coalition.cluster.set_batch_interval(Some(SECOND / 10));
        wait_until(&mut coalition.cluster, |cluster| !is_hostile(get_view_and_leader(cluster).1));
        coalition.set_policy(|_, message| matches!(message, Message::Vote(_)));
        wait_until(&mut coalition.cluster, |cluster| is_hostile(get_view_and_leader(cluster).1));
        coalition.cluster.crash_validator(ABSENT_INDEX, DiskFault::Keep);
        send_stale_replies(&mut coalition, last_fraction);
        coalition.cluster.run_for(SECOND / 10);
        check_recovery(coalition, &format!("a last stale reply at {last_fraction}"), BOUNDS.max_stall);
    });
}

#[test]
fn stale_reply_does_not_postpone_a_deadline_past_an_outage() {
    check_postponed_failure(0.79);
}

#[test]
fn stale_reply_does_not_postpone_a_missed_deadline() {
    check_postponed_failure(0.88);
}

/// After a stale reply, members vote and answer no probe, so each commit keeps its base timeout while the outage lasts.
#[test]
fn open_probes_do_not_extend_later_deadlines() {
    check_seeds(1, |seed| {
        let mut coalition = Coalition::start_seed(seed);
        coalition.cluster.set_batch_interval(Some(SECOND / 50));
        let is_delivered = |_: Peer, message: &Message| !matches!(message, Message::ProbeReply { view, .. } if *view != View::default());
        coalition.set_policy(|_, _| false);
        coalition.cluster.crash_validator(ABSENT_INDEX, DiskFault::Keep);
        coalition.traffic.borrow_mut().probes.clear();
        coalition.cluster.run_for(5 * SECOND / 2);
        coalition.set_policy(is_delivered);
        answer_old_probe(&mut coalition, 0.0);
        coalition.cluster.run_for(3 * SECOND / 2);
        assert!(coalition.get_max_base_timeout() > 5 * SECOND, "seed {seed}");
        coalition.cluster.restart_validator(ABSENT_INDEX);
        coalition.restart_measurement();
        coalition.cluster.run_for(3 * SECOND);
        coalition.cluster.set_behaviors(&list_hostile(), &[Behavior::SlowLeader]);
        coalition.cluster.run_for(20 * SECOND);
        coalition.assert_service("slow leaders after open probes", BOUNDS);
    });
}

/// Enough views fail to start the backoff. One more fails at a base timeout of 9 s, and a silent member leads next.
#[test]
fn stale_reply_does_not_become_the_backoff() {
    check_seeds(1, |seed| {
        let mut coalition = Coalition::start_seed(seed);
        let is_reply = |_: Peer, message: &Message| matches!(message, Message::ProbeReply { .. });
        coalition.cluster.set_batch_interval(Some(SECOND / 10));
        coalition.set_policy(is_reply);
        coalition.cluster.crash_validator(ABSENT_INDEX, DiskFault::Keep);
        wait_until(&mut coalition.cluster, |cluster| {
            let replica = get_replica(cluster, 0);
            let attempt = replica.get_view().attempt;
            attempt >= 5 && is_hostile(replica.get_schedule().get_leader(attempt + 1))
        });
        send_stale_replies(&mut coalition, 0.9);
        coalition.cluster.run_for(4 * SECOND);
        coalition.set_policy(is_reply);
        check_recovery(coalition, "a failure after a stale reply", BOUNDS.max_stall);
    });
}
