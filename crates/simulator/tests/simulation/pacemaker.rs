//! Timeouts: when leaders are deposed, and how long recovery takes.

use std::time::Duration;

use wildgate_consensus::Input;
use wildgate_simulator::{Cluster, ClusterConfig};
use wildgate_types::{Message, Peer};

use crate::support::*;

fn drop_proposals(cluster: &mut Cluster) {
    cluster.set_filter(|_, _, message| !matches!(message, Message::Proposal(_)));
}

#[test]
fn recovery_time_does_not_depend_on_the_length_of_an_outage() {
    for outage in [10, 60, 2 * 3_600].map(Duration::from_secs) {
        let mut cluster = start_cluster(1, 4, 8);
        wait_for_height(&mut cluster, 20);
        cut_power(&mut cluster, 0..2);
        cluster.run_for(outage);
        cluster.heal_faults();
        let recovery_time = assert_live_and_safe(&mut cluster);
        assert!(recovery_time < 2 * SECOND, "{recovery_time:?} after {outage:?}");
    }
}

/// The duration of a view after `outage` without the messages that `is_dropped` selects.
fn measure_view_after_outage(
    outage: Duration,
    has_producer: bool,
    is_dropped: fn(&Message) -> bool,
) -> Duration {
    let mut cluster = start_cluster(1, 4, 4);
    wait_for_height(&mut cluster, 20);
    if !has_producer {
        cluster.crash_producer(0);
    }
    cluster.set_filter(move |_, _, message| !is_dropped(message));
    cluster.run_for(outage);
    let mut measure_view = || {
        let (start_time, view_count) = (cluster.get_time(), cluster.get_leaders().len());
        assert!(cluster.run_until(outage, |cluster| cluster.get_leaders().len() > view_count));
        cluster.get_time() - start_time
    };
    let (_, duration) = (measure_view(), measure_view());
    cluster.heal_faults();
    let recovery_time = assert_live_and_safe(&mut cluster);
    assert!(recovery_time < 5 * SECOND, "{recovery_time:?} after {outage:?}");
    duration
}

/// A cap on the backoff would stop commits under any delay above it, so the backoff is bounded by the outage.
#[test]
fn backoff_grows_with_the_root_of_the_time_that_views_fail() {
    for outage_s in [100, 2_500, 10_000_u32] {
        let (outage, root) = (outage_s * SECOND, outage_s.isqrt() * SECOND);
        let duration = measure_view_after_outage(outage, false, |it| matches!(it, Message::Proposal(_)));
        assert!((root..root * 8 / 5).contains(&duration), "{duration:?} after {outage:?} without a producer");
        // No reply states the delay of the proposal after a view's first certificate. So each view lasts `T` and adds 10 ms
        // to it, from about 0.6 s on: `T = sqrt(0.6^2 + 2 * 0.01 * outage)`, which is 0.141 to 0.154 times the root.
        let duration = measure_view_after_outage(
            outage,
            true,
            |it| matches!(it, Message::Proposal(proposal) if proposal.block.parent_certificate.vote.rank.view == proposal.block.rank.view),
        );
        assert!(
            (root * 2 / 15..root * 2 / 11).contains(&duration),
            "{duration:?} after {outage:?} with a producer"
        );
    }
}

/// `stalls/slow_networks.rs` requires the growth for proposals that are late instead of lost.
#[test]
fn lost_proposals_do_not_raise_the_backoff_of_a_producer() {
    for outage in [100, 2_500, 10_000].map(Duration::from_secs) {
        let duration = measure_view_after_outage(outage, true, |it| matches!(it, Message::Proposal(_)));
        assert!((SECOND / 2..SECOND).contains(&duration), "{duration:?} after {outage:?}");
    }
}

#[test]
fn slow_network_deposes_no_leader() {
    let mut cluster = start_cluster(1, 4, 8);
    wait_for_height(&mut cluster, 3);
    (0..4).for_each(|endpoint| cluster.set_send_delay(endpoint, SECOND / 4));
    wait_for_height(&mut cluster, 40);
    assert_eq!(cluster.build_statistics().view_changes, 0);
}

#[test]
fn suspecting_every_leader_does_not_prevent_a_commit() {
    let mut cluster = start_cluster(1, 7, 32);
    drop_proposals(&mut cluster);
    wait_until(&mut cluster, |cluster| get_replica(cluster, 0).get_view().attempt >= 14);
    for peer in list_validators(0..7) {
        cluster.queue_input(cluster.get_producer_endpoint(0), Input::Disconnected(Peer::Validator(peer)));
    }
    cluster.heal_faults();
    assert_live_and_safe(&mut cluster);
}

/// The view changes after a batch never reaches the leader.
fn count_view_changes_after_lost_batch(does_producer_die: bool) -> u64 {
    let mut cluster = start_cluster(1, 7, 32);
    wait_for_height(&mut cluster, 3);
    cluster.set_filter(|_, _, message| !matches!(message, Message::Batch(_)));
    cluster.run_for(cluster.get_config().tuning.block_interval * 2);
    if does_producer_die {
        cluster.crash_producer(0);
    }
    cluster.run_for(10 * SECOND);
    cluster.build_statistics().view_changes
}

#[test]
fn leader_is_not_deposed_for_the_batch_of_a_dead_producer() {
    assert_eq!(count_view_changes_after_lost_batch(true), 0);
    assert!(count_view_changes_after_lost_batch(false) > 0);
}

#[test]
fn validators_that_missed_a_view_join_those_that_time_out_in_it() {
    let mut cluster = start_cluster(1, 7, 4);
    wait_for_height(&mut cluster, 4);
    let view = *cluster.get_leaders().keys().next_back().unwrap();
    let knower = (0..7).find(|&endpoint| get_replica(&cluster, endpoint).get_view() == view).unwrap();
    // Three validators miss the end of the epoch, and their own timeouts would draw no sync info.
    let incoming = get_leader(&cluster).to_usize();
    let lagging: Vec<_> = (0..7).filter(|endpoint| ![knower, incoming].contains(endpoint)).take(3).collect();
    let is_lagging =
        move |peer| matches!(peer, Peer::Validator(index) if lagging.contains(&index.to_usize()));
    cluster.set_filter(move |sender, recipient, message| match message {
        Message::SyncInfo(_) => !is_lagging(recipient),
        Message::Proposal(proposal) => proposal.block.rank.view > view,
        Message::Timeout(timeout) => !is_lagging(sender) || timeout.view >= view,
        _ => true,
    });
    wait_until(&mut cluster, |cluster| {
        (0..7).all(|endpoint| get_replica(cluster, endpoint).get_view() >= view)
    });
    cluster.heal_faults();
    assert_live_and_safe(&mut cluster);
}

#[test]
fn idle_leader_does_not_pause_until_a_new_round_shows() {
    let mut config = ClusterConfig::new(1, 4);
    (config.parameters.epoch_length, config.parameters.beacon_period_s) = (1_000, 10);
    let mut cluster = Cluster::new(config);
    cluster.set_batch_interval(None);
    cluster.run_for(SECOND * 21 / 2);
    let chain = get_replica(&cluster, get_leader(&cluster).to_usize()).get_chain();
    assert_eq!(chain.get_ledger().get_state(chain.get_height()).map(|state| state.round.0), Some(2));
}
