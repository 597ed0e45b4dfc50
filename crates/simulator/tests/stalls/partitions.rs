//! Partitions among the validators, all of which the producer reaches. These runs have no CPU model.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;

use wildgate_consensus::MAX_UNCERTIFIED_COPY_COUNT;
use wildgate_simulator::{Cluster, DiskFault, Partition, ServiceBounds};
use wildgate_types::*;

use crate::measurement::{assert_service, build_default_config, check_seeds};
use crate::support::*;

/// Validators `0..separated_count` are cut off from the others.
fn start_partition(seed: u64, validator_count: usize, separated_count: usize) -> Cluster {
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

#[test]
fn leaders_without_proposals_do_not_use_the_backoff_of_a_long_partition() {
    check_seeds(3, |seed| {
        let mut cluster = start_partition(seed, 10, 5);
        cluster.run_for(300 * SECOND);
        let members = list_leaders(&cluster)[1..4].to_vec();
        let first_member = members[0];
        for &member in &members {
            cluster.mark_byzantine(member);
            cluster.set_send_delay(member.to_usize(), SECOND / 5);
        }
        cluster.set_filter(move |sender, _, message| {
            matches!(message, Message::ProbeReply { .. })
                || !members.iter().any(|&member| sender == member.into())
        });
        wait_until(&mut cluster, |cluster| get_leader(cluster) == first_member);
        cluster.set_partition(Partition::default());
        assert_service(
            &mut cluster,
            5 * SECOND,
            ServiceBounds { max_stall: SECOND, max_p99_latency: SECOND },
        );
    });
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
    cluster.crash_producer(0);
    cluster.crash_validator(get_leader(&cluster).to_usize(), DiskFault::Keep);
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
#[should_panic(expected = "the leader's replacement took")]
fn crashed_leader_is_replaced_promptly_without_a_producer_after_a_partition() {
    assert_leader_replacement_without_producer(60);
}
