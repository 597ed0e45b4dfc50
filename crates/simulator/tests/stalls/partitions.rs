//! Partitions among the validators, all of which the producer reaches. These runs have no CPU model.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use wildgate_consensus::MAX_UNCERTIFIED_COPY_COUNT;
use wildgate_simulator::{Cluster, DiskFault, Partition, ServiceBounds};
use wildgate_types::*;

use crate::measurement::{assert_service, build_default_config, check_seeds};
use crate::support::*;

/// Validators `0..separated_count` are cut off from the others.
pub fn start_partition(seed: u64, validator_count: usize, separated_count: usize) -> Cluster {
    let mut cluster = Cluster::new(build_default_config(seed, validator_count));
    cluster.set_batch_interval(Some(SECOND / 5));
    wait_for_height(&mut cluster, 5);
    let groups = (0..validator_count).map(|index| u8::from(index < separated_count)).collect();
    cluster.set_partition(Partition { groups, is_one_way: false });
    cluster
}

#[test]
fn stall_beside_a_partition_is_linear_in_the_delay_of_a_needed_voter() {
    for (validator_count, delay_s) in [(4, 2), (4, 5), (4, 30), (10, 3), (10, 30), (31, 5)] {
        check_seeds(3, |seed| {
            let mut cluster = start_partition(seed, validator_count, (validator_count - 1) / 3);
            cluster.set_send_delay(validator_count - 1, delay_s * SECOND);
            let max_stall = 15 * delay_s * SECOND;
            assert_service(
                &mut cluster,
                4 * max_stall,
                ServiceBounds { max_stall, max_p99_latency: 2 * max_stall },
            );
        });
    }
}

/// Three leaders in a row only answer probes. During the partition, the `isolated_count` leaders after them reach nobody either.
fn check_leaders_without_proposals(isolated_count: usize, reply_delay: Duration, max_stall: Duration) {
    check_seeds(3, |seed| {
        let mut cluster = start_partition(seed, 10, 5);
        cluster.run_for(300 * SECOND);
        let members = list_leaders(&cluster)[1..4].to_vec();
        let first_member = members[0];
        let mut groups: Vec<_> = (0..10).map(|index| u8::from(index < 5)).collect();
        for (leader, group) in list_leaders(&cluster)[4..][..isolated_count].iter().zip(2..) {
            groups[leader.to_usize()] = group;
        }
        cluster.set_partition(Partition { groups, is_one_way: false });
        for &member in &members {
            cluster.mark_byzantine(member);
            cluster.set_send_delay(member.to_usize(), reply_delay);
        }
        cluster.set_filter(move |sender, _, message| {
            matches!(message, Message::ProbeReply { .. })
                || !members.iter().any(|&member| sender == member.into())
        });
        if isolated_count > 0 {
            cluster.run_for(60 * SECOND);
        }
        wait_until(&mut cluster, |cluster| get_leader(cluster) == first_member);
        cluster.set_partition(Partition::default());
        assert_service(&mut cluster, 5 * SECOND, ServiceBounds { max_stall, max_p99_latency: max_stall });
    });
}

#[test]
fn leaders_without_proposals_do_not_use_the_backoff_of_a_long_partition() {
    check_leaders_without_proposals(0, SECOND / 5, SECOND);
}

#[test]
fn leaders_without_proposals_do_not_use_the_backoff_after_an_honest_leader_failed_like_them() {
    check_leaders_without_proposals(1, Duration::ZERO, SECOND);
}

#[test]
fn leaders_without_proposals_get_a_bounded_backoff_after_all_leaders_failed_like_them() {
    check_leaders_without_proposals(6, SECOND / 5, 2 * SECOND);
}

/// Ends the outage of `cluster` after `outage_s` seconds. The next two leaders then propose, and receive no votes.
fn assert_recovery_with_faulty_leaders(mut cluster: Cluster, outage_s: u32) {
    cluster.set_batch_interval(Some(SECOND));
    cluster.run_for(outage_s * SECOND);
    let members: Vec<Peer> = list_leaders(&cluster)[..2].iter().map(|&leader| leader.into()).collect();
    cluster.set_filter(move |_, recipient, message| {
        !(matches!(message, Message::Vote(_)) && members.contains(&recipient))
    });
    cluster.set_partition(Partition::default());
    let saved_height = cluster.get_saved_height(0);
    let is_saved = cluster.run_until(2 * SECOND, |cluster| cluster.get_saved_height(0) > saved_height);
    assert!(is_saved, "no receipt within 2 s of an outage of {outage_s} s");
}

#[test]
fn recovery_time_with_faulty_leaders_does_not_depend_on_the_length_of_a_partition() {
    for partition_s in [30, 3_000] {
        assert_recovery_with_faulty_leaders(start_partition(1, 7, 3), partition_s);
    }
}

#[test]
fn recovery_time_with_faulty_leaders_does_not_depend_on_how_long_only_votes_were_lost() {
    for outage_s in [30, 1_000, 3_000] {
        check_seeds(3, |seed| {
            let mut cluster = start_partition(seed, 7, 0);
            cluster.set_filter(|_, _, message| !matches!(message, Message::Vote(_)));
            assert_recovery_with_faulty_leaders(cluster, outage_s);
        });
    }
}

#[test]
fn recovery_time_with_faulty_leaders_does_not_depend_on_how_long_second_votes_were_lost() {
    let mut cluster = start_partition(1, 7, 0);
    cluster.set_filter(|_, _, message| !matches!(message, Message::Vote(vote) if vote.data.rank.step > 1));
    assert_recovery_with_faulty_leaders(cluster, 1_000);
}

/// A known issue: no reply tells a view's lost second proposal from a late one.
#[test]
#[should_panic(expected = "no receipt within 2 s")]
fn recovery_time_with_faulty_leaders_does_not_depend_on_how_long_second_proposals_were_lost() {
    let mut cluster = start_partition(1, 7, 0);
    cluster.set_filter(
        |_, _, message| !matches!(message, Message::Proposal(proposal) if proposal.block.rank.step > 1),
    );
    assert_recovery_with_faulty_leaders(cluster, 1_000);
}

#[test]
fn failed_views_store_a_bounded_number_of_copies_of_a_batch() {
    check_seeds(3, |seed| {
        let (mut cluster, copy_count) = (start_partition(seed, 4, 2), Rc::new(Cell::new(0)));
        let (counter, mut ranks) = (copy_count.clone(), BTreeSet::new());
        cluster.set_filter(move |_, _, message| {
            if let Message::Proposal(Proposal { block, shards, .. }) = message {
                counter.update(|count| count + u32::from(!shards.is_empty() && ranks.insert(block.rank)));
            }
            true
        });
        cluster.run_for(120 * SECOND);
        assert!(get_replica(&cluster, 0).get_view().attempt > 50, "seed {seed}");
        assert!(copy_count.get() <= 2 * (MAX_UNCERTIFIED_COPY_COUNT + 1), "seed {seed}: {copy_count:?}");
        cluster.heal_faults();
        assert_live_and_safe(&mut cluster);
    });
}

#[test]
fn fast_commit_ends_the_vote_backoff_while_the_slow_validator_remains() {
    check_seeds(3, |seed| {
        let mut cluster = start_partition(seed, 7, 2);
        cluster.set_send_delay(6, 20 * SECOND);
        cluster.run_for(400 * SECOND);
        cluster.set_partition(Partition::default());
        cluster.set_batch_interval(Some(10 * SECOND));
        cluster.run_for(100 * SECOND);
        let view = get_view(&cluster, get_leader(&cluster));
        cluster.set_filter(move |_, _, message| !matches!(message, Message::Proposal(proposal) if proposal.block.rank.view == view));
        cluster.set_batch_interval(Some(SECOND / 5));
        assert_service(
            &mut cluster,
            60 * SECOND,
            ServiceBounds { max_stall: 5 * SECOND, max_p99_latency: 5 * SECOND },
        );
    });
}

/// The producer and the leader crash after the first receipt that follows a partition of `partition_s` seconds.
fn assert_leader_replacement_without_producer(partition_s: u32) {
    let mut cluster = start_partition(1, 7, 3);
    cluster.run_for(partition_s * SECOND);
    cluster.set_partition(Partition::default());
    let saved_height = cluster.get_saved_height(0);
    wait_until(&mut cluster, |cluster| cluster.get_saved_height(0) > saved_height);
    assert_prompt_replacement(&mut cluster);
}

/// Crashes the producer and the leader.
fn assert_prompt_replacement(cluster: &mut Cluster) {
    cluster.crash_producer(0);
    cluster.crash_validator(get_leader(cluster).to_usize(), DiskFault::Keep);
    let (start_time, start_height) = (cluster.get_time(), cluster.get_committed_height());
    assert!(
        cluster.run_until(600 * SECOND, |cluster| cluster.get_committed_height().0 >= start_height.0 + 4)
    );
    let stall = cluster.get_time() - start_time;
    assert!(stall <= 20 * SECOND, "the leader's replacement took {stall:?}");
}

#[test]
fn crashed_leader_is_replaced_promptly_without_a_producer() {
    assert_leader_replacement_without_producer(0);
}

#[test]
fn crashed_leader_is_replaced_promptly_without_a_producer_after_a_partition() {
    assert_leader_replacement_without_producer(60);
}

#[test]
fn crashed_leader_is_replaced_promptly_after_a_partition_that_an_idle_producer_spans() {
    let mut config = build_default_config(1, 7);
    // Each beacon round would give the producer a batch.
    config.parameters.beacon_period_s = 3_600;
    let mut cluster = Cluster::new(config);
    wait_for_height(&mut cluster, 5);
    cluster.set_batch_interval(None);
    cluster.run_for(10 * SECOND);
    cluster.set_partition(Partition { groups: vec![0, 0, 0, 1, 1, 1, 1], is_one_way: false });
    cluster.set_filter(|_, _, message| {
        assert!(!matches!(message, Message::Batch(_)), "the producer is not idle");
        true
    });
    cluster.run_for(600 * SECOND);
    cluster.set_partition(Partition::default());
    cluster.run_for(5 * SECOND);
    assert_prompt_replacement(&mut cluster);
}
