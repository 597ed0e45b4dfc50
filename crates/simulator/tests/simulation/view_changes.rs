//! What a change of leader costs, and how a view ends.

use wildgate_consensus::{Input, ShareCollector};
use wildgate_simulator::{CheapSigner, Cluster, ClusterConfig, DiskFault};
use wildgate_types::{
    Behavior, Epoch, Height, Message, Peer, QuorumCertificate, Rank, ShareSigner, SyncInfo, SyncResponse,
    Timeout, ValidatorIndex, View,
};

use crate::support::*;

#[test]
fn view_change_costs_each_validator_about_one_check() {
    let mut cluster = start_cluster(1, 100, 32);
    wait_for_height(&mut cluster, 8);
    let (height, previous_count) = (cluster.get_committed_height(), cluster.count_pairings());
    cluster.crash_validator(get_leader(&cluster).to_usize(), DiskFault::Keep);
    wait_for_height(&mut cluster, height.0 + 2);
    assert_eq!(cluster.build_statistics().view_changes, 1);
    let pairing_count = cluster.count_pairings() - previous_count;
    assert!(pairing_count < 150, "{pairing_count} pairing checks");
}

#[test]
fn leader_finishes_its_view_four_blocks_after_its_epoch() {
    let mut cluster = start_cluster(1, 7, 8);
    // The view's length holds under a load that gives every block a batch.
    cluster.set_batch_interval(Some(cluster.get_config().tuning.block_interval / 10));
    wait_for_height(&mut cluster, 29);
    let epochs: Vec<_> =
        cluster.list_committed_blocks().take(28).map(|block| block.rank.view.epoch.0).collect();
    assert_eq!(epochs, [&[0; 12][..], &[1; 8], &[2; 8]].concat());
    assert_eq!(cluster.build_statistics().view_changes, 0);
}

/// The blocks of the first view, while the next epoch's leader and another follower send each validator the result of
/// `build_message` for their index.
fn count_first_view_blocks(build_message: impl Fn(&Cluster, ValidatorIndex) -> Option<Message>) -> usize {
    const EPOCH_LENGTH: u32 = 16;
    let (mut cluster, next_view) = (start_cluster(1, 19, EPOCH_LENGTH), View::new(Epoch(1), 0));
    cluster.set_batch_interval(Some(cluster.get_config().tuning.block_interval / 10));
    wait_for_height(&mut cluster, EPOCH_LENGTH.into());
    let outgoing = get_leader(&cluster);
    let incoming = get_replica(&cluster, outgoing.to_usize()).get_chain().compute_leader(next_view).unwrap();
    let validators: Vec<_> = cluster.get_committee().list_validators().collect();
    let follower = *validators.iter().find(|index| ![outgoing, incoming].contains(index)).unwrap();
    while !cluster.get_leaders().contains_key(&next_view) {
        for sender in [incoming, follower] {
            let Some(message) = build_message(&cluster, sender) else { continue };
            let recipients = validators.iter().filter(|&&index| index != sender);
            let recipients: Vec<_> = recipients.copied().map(Peer::Validator).collect();
            cluster.send_message(sender.to_usize(), &recipients, message);
        }
        cluster.run_for(cluster.get_config().tuning.block_interval / 2);
    }
    wait_for_height(&mut cluster, (2 * EPOCH_LENGTH).into());
    cluster.list_committed_blocks().take_while(|block| block.rank.view < next_view).count()
}

#[test]
fn sync_info_timeouts_and_proposals_for_other_views_do_not_end_the_trailing_blocks() {
    let build_sync_info =
        |cluster: &Cluster| get_replica(cluster, get_leader(cluster).to_usize()).build_sync_info();
    let block_counts = [
        count_first_view_blocks(|cluster, _| Some(Message::SyncInfo(build_sync_info(cluster)))),
        count_first_view_blocks(|cluster, _| {
            let (view, sync_info) = (View::new(Epoch(1), 0), build_sync_info(cluster));
            Some(Message::Timeout(Timeout { view, signature: Default::default(), sync_info }))
        }),
        count_first_view_blocks(|cluster, sender| {
            let rank = Rank { view: View::new(Epoch(u64::MAX), 0), step: 1 };
            Some(sign_proposal(cluster, build_block(cluster, sender, rank)))
        }),
    ];
    assert_eq!(block_counts, [count_first_view_blocks(|_, _| None); 3]);
}

#[test]
fn leader_that_stalls_after_its_epoch_is_left_without_a_timeout_certificate() {
    let mut cluster = start_cluster(1, 7, 8);
    cluster.set_filter(|_, _, message| {
        !matches!(message, Message::Proposal(proposal) if proposal.block.rank.view.epoch == Epoch(0) && proposal.block.rank.step > 9)
    });
    wait_for_height(&mut cluster, 11);
    assert_eq!(cluster.list_committed_blocks().nth(9).unwrap().rank.view, View::new(Epoch(1), 0));
    assert_live_and_safe(&mut cluster);
}

#[test]
fn leader_that_hides_the_end_of_its_view_from_its_successor_costs_one_view() {
    let mut probe = start_cluster(1, 7, 8);
    wait_for_height(&mut probe, 14);
    let [outgoing, incoming] = [0, 1].map(|epoch| probe.get_leaders()[&View::new(Epoch(epoch), 0)]);
    let mut cluster = start_cluster(1, 7, 8);
    cluster.set_filter(move |sender, recipient, message| {
        let is_last_certificate =
            matches!(message, Message::SyncInfo(sync_info) if sync_info.highest_certificate.vote.height >= Height(12));
        sender != Peer::Validator(outgoing) || (recipient != Peer::Validator(incoming) && !is_last_certificate)
    });
    wait_for_height(&mut cluster, 14);
    assert_eq!(cluster.get_leaders()[&View::new(Epoch(1), 0)], incoming);
    assert!(cluster.build_statistics().view_changes <= 1);
    assert_live_and_safe(&mut cluster);
}

#[test]
fn certificate_that_ends_an_epoch_commits_nothing_on_a_forged_parent_certificate() {
    let mut cluster = start_cluster(1, 4, 4);
    wait_for_height(&mut cluster, 3);
    let leaders = list_leaders(&cluster);
    let (leader, target) = (leaders[0], leaders[3]);
    cluster.set_filter(move |_, recipient, message| {
        recipient != Peer::Validator(target)
            || matches!(message, Message::Proposal(proposal) if proposal.block.rank.step <= 5)
    });
    wait_for_height(&mut cluster, 4);
    let mut block = build_block(&cluster, leader, Rank { step: 6, ..Rank::default() });
    block.parent_certificate.aggregate.signature = Default::default();
    let vote = block.build_vote_data();
    let message = vote.hash_message(cluster.get_committee());
    let mut collector = ShareCollector::new(message);
    leaders[..3]
        .iter()
        .for_each(|&signer| collector.insert_share(signer, CheapSigner(signer).sign_share(&message)));
    let aggregate = collector.build_aggregate(cluster.get_committee()).unwrap();
    let sync_info = SyncInfo {
        highest_certificate: QuorumCertificate { vote, aggregate },
        commit_certificate: None,
        timeout_certificate: None,
    };
    let response = SyncResponse { committed: None, uncommitted: vec![block], sync_info: sync_info.clone() };
    for message in [Message::SyncInfo(sync_info), Message::SyncResponse(response)] {
        cluster.queue_input(target.to_usize(), Input::Message(Peer::Validator(leader), message));
        cluster.run_for(SECOND / 1_000);
    }
    let replica = get_replica(&cluster, target.to_usize());
    assert_eq!(replica.find_certified_path().unwrap().pop().unwrap().build_vote_data(), vote);
    assert!(replica.get_chain().get_height() < Height(4));
}

#[test]
fn bare_quorum_commits_after_restarts_at_each_height_of_a_view() {
    for epoch_length in [2, 3, 8] {
        for (height, restart_mask) in (2..=14).flat_map(|height| (1..8).map(move |mask| (height, mask))) {
            let mut cluster = start_cluster(height, 4, epoch_length);
            wait_for_height(&mut cluster, height);
            let mut validators = list_leaders(&cluster);
            let silent = validators.remove(height as usize % 4);
            cluster.set_behaviors(&[silent], &[Behavior::Silent]);
            for index in (0..3).filter(|index| restart_mask >> index & 1 == 1) {
                cluster.crash_validator(validators[index].to_usize(), DiskFault::PowerLoss);
            }
            cluster.heal_faults();
            assert_live_and_safe(&mut cluster);
        }
    }
}

#[test]
fn repairing_validator_resigns_once_the_others_commit_without_it() {
    let mut config = ClusterConfig::new(1, 4);
    (config.parameters.epoch_length, config.should_trace) = (4, true);
    config.repair_durations = TIMEOUT..2 * TIMEOUT;
    let mut cluster = Cluster::new(config);
    wait_for_height(&mut cluster, 3);
    cluster.crash_validator(0, DiskFault::Keep);
    cluster.restart_validator(0);
    wait_for_height(&mut cluster, 20);
    let line_count = cluster.get_trace().len();
    wait_for_height(&mut cluster, 150);
    let timeouts: Vec<_> =
        cluster.get_trace()[line_count..].iter().filter(|line| line.contains("TimedOut")).collect();
    assert!(
        !timeouts.is_empty() && timeouts.iter().all(|line| line.contains("LeaderResigned")),
        "{timeouts:?}"
    );
}

/// How long the leader of view 1.0 keeps it once its proposals after `last_step` are lost.
fn measure_stall(last_step: u32) -> std::time::Duration {
    let mut cluster = start_cluster(1, 4, 32);
    let view = View::new(Epoch(1), 0);
    cluster.set_filter(move |_, _, message| {
        !matches!(message, Message::Proposal(proposal) if proposal.block.rank.view == view && proposal.block.rank.step > last_step)
    });
    wait_until(&mut cluster, |cluster| {
        cluster.get_leaders().get(&view).is_some_and(|leader| {
            get_replica(cluster, leader.to_usize()).build_sync_info().highest_certificate.vote.rank.step
                == last_step
        })
    });
    let start_time = cluster.get_time();
    wait_until(&mut cluster, |cluster| cluster.get_leaders().contains_key(&view.get_next_attempt()));
    cluster.get_time() - start_time
}

#[test]
fn leader_has_more_time_once_it_has_committed_promptly() {
    let interval = ClusterConfig::new(1, 4).tuning.block_interval;
    let [early, late] = [1, 25].map(measure_stall);
    assert!(early < 2 * interval && (3 * interval..6 * interval).contains(&late), "{early:?} {late:?}");
}
