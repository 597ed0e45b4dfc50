//! Which messages take which route.

use std::collections::BTreeSet;

use rand::SeedableRng;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;
use wildgate_types::*;

use crate::network::*;

/// Each of `relays` forwards only the entries of the others, and replies to nothing.
fn set_hostile_relays(network: &mut Network, relays: BTreeSet<Peer>) {
    network.silent_members = relays.clone();
    network.filter =
        Box::new(move |(sender, recipient, _)| !relays.contains(sender) || relays.contains(recipient));
}

#[test]
fn each_member_gets_its_own_proposal_and_the_leader_has_two_messages_per_relay() {
    for (validator_count, relay_count) in [(4, 2), (5, 2), (100, 10), (1_000, 31)] {
        let mut network = Network::new(validator_count, 1);
        network.propose_block(LEADER, build_rank(1));
        assert_eq!(network.list_repliers(LEADER), network.list_members(LEADER));
        for (sender, recipient, message) in network.deliveries.iter().filter(|delivery| delivery.1 != LEADER)
        {
            assert_eq!((*sender, message), (LEADER, &build_proposal(build_rank(1), *recipient).message));
        }
        network.finish_round();
        assert_eq!(network.count_messages(LEADER), 2 * relay_count);
    }
}

#[test]
fn a_probe_reaches_every_validator_and_its_bytes_are_sent_once_per_relay() {
    let mut network = Network::new(100, 1);
    let probe = Message::Probe(Probe { probe_id: 7, ..decode_zeros() });
    network.broadcast_message(probe.clone());
    assert_eq!(network.list_repliers(PRODUCER), network.list_members(PRODUCER));
    assert_eq!(network.count_messages(PRODUCER), 20);
    let byte_count: usize =
        network.list_transfers("bundle").iter().map(|bundle| encode_value(&bundle.2).len()).sum();
    assert!(byte_count < 20 * encode_value(&probe).len() + 100 * 22, "{byte_count} bytes");
}

#[test]
fn first_entries_stay_within_home_groups_and_their_relays_are_the_prepared_signers() {
    let mut network = Network::new(100, 1);
    let signers = SignerSet::new(100, (33..100).map(ValidatorIndex));
    let relays = network.layers.get_mut(&LEADER).unwrap().prepare_own_view(&signers);
    assert!(relays.iter().all(|&relay| signers.contains(relay)), "{relays:?}");
    network.propose_block(LEADER, build_rank(1));
    for (sender, recipient, _) in network.list_transfers("entry") {
        let relay = *relays.iter().find(|&&relay| sender == relay.into()).unwrap();
        assert!(network.layers[&sender].list_home_group(relay).any(|member| recipient == member.into()));
    }
}

#[test]
fn members_of_a_stopped_relay_get_the_block_despite_a_quorum_and_the_next_one_at_once() {
    let mut network = Network::new(100, 1);
    network.propose_block(LEADER, build_rank(1));
    let relay = network.list_transfers("bundle")[0].1;
    set_hostile_relays(&mut network, [relay].into());
    network.propose_block(LEADER, build_rank(2));
    assert!(network.list_repliers(LEADER).len() <= 90);
    network.finish_round();
    assert_eq!(network.list_repliers(LEADER).len(), 98);
    assert_eq!(network.list_transfers("bundle").len(), 11);
    network.propose_block(LEADER, build_rank(3));
    network.now += INTERVAL / 4;
    for peer in network.list_members(LEADER) {
        network.layers.get_mut(&peer).unwrap().handle_timer(network.now, |_| false);
        network.send_envelopes(peer, Vec::new());
    }
    assert_eq!(network.list_repliers(LEADER).len(), 98);
}

#[test]
fn members_that_move_get_all_open_blocks_in_order() {
    let mut network = Network::new(100, 1);
    network.propose_block(LEADER, build_rank(1));
    let relay = network.list_transfers("bundle")[0].1;
    set_hostile_relays(&mut network, [relay].into());
    let (start_time, members) = (network.now, network.list_members(LEADER));
    network.deliveries.clear();
    // The retry of step 2 is due between steps 3 and 4, and that of step 3 after step 4.
    for (step, time_ms) in [(2, 0), (3, 40), (4, 60)] {
        network.now = start_time + std::time::Duration::from_millis(time_ms);
        network.layers.get_mut(&LEADER).unwrap().handle_timer(network.now, |_| false);
        network.send_envelopes(
            LEADER,
            members.iter().map(|&member| build_proposal(build_rank(step), member)).collect(),
        );
    }
    network.finish_round();
    for member in members.into_iter().filter(|&member| member != relay) {
        let messages = network
            .deliveries
            .iter()
            .filter(|delivery| delivery.1 == member)
            .map(|delivery| delivery.2.clone());
        assert!(
            messages.eq([2, 3, 4].map(|step| build_proposal(build_rank(step), member).message)),
            "{member}"
        );
    }
}

#[test]
fn members_of_a_stopped_relay_get_a_prepared_spare_from_their_home_group() {
    for seed in 0..8 {
        let mut network = Network::new(100, seed);
        let signers = SignerSet::new(100, (0..100).map(ValidatorIndex));
        let prepared = network.layers.get_mut(&LEADER).unwrap().prepare_own_view(&signers);
        set_hostile_relays(&mut network, prepared[..3].iter().map(|&relay| relay.into()).collect());
        network.propose_block(LEADER, build_rank(1));
        network.finish_round();
        assert_eq!(network.list_repliers(LEADER).len(), 96, "seed {seed}");
        for (sender, recipient, _) in network.list_transfers("entry") {
            let relay = *prepared.iter().find(|&&relay| sender == relay.into()).unwrap();
            assert!(network.layers[&sender].list_home_group(relay).any(|member| recipient == member.into()));
        }
    }
}

#[test]
fn a_proposal_that_overtakes_its_parent_waits_for_it_for_one_interval() {
    let mut network = Network::new(16, 1);
    network.filter = Box::new(|transfer| !matches!(transfer.2, Message::Relay(RelayMessage::Entry { .. })));
    let entries = [1, 2, 3, 4, 5, 6].map(|step| {
        let mut envelopes =
            Vec::from_iter((1..16).map(|index| build_proposal(build_rank(step), get_peer(index))));
        for envelope in &mut envelopes {
            let Message::Proposal(proposal) = &mut envelope.message else { unreachable!() };
            proposal.block.parent_certificate.vote.rank = build_rank(step - 1);
        }
        network.start_round(LEADER, envelopes);
        network.list_transfers("entry")[0].clone()
    });
    let list_steps = |deliveries: Vec<(Peer, Message)>| {
        Vec::from_iter(deliveries.into_iter().map(|(_, message)| match message {
            Message::Proposal(proposal) => proposal.block.rank.step,
            _ => unreachable!(),
        }))
    };
    let (now, layer) = (network.now, network.layers.get_mut(&entries[0].1).unwrap());
    let steps = [3, 2, 1, 6, 5].map(|step| {
        let (relay, _, entry) = entries[step - 1].clone();
        list_steps(layer.handle_message(now, relay, entry))
    });
    assert_eq!(steps, [&[][..], &[], &[1, 2, 3], &[], &[]]);
    assert_eq!(layer.get_next_deadline(), now + INTERVAL);
    assert_eq!(list_steps(layer.handle_timer(now + INTERVAL, |_| false)), [5, 6]);
    assert_eq!(layer.get_next_deadline(), std::time::Duration::MAX);
}

#[test]
fn replies_within_an_eighth_of_the_interval_share_one_list() {
    let mut network = Network::new(100, 1);
    network.filter = Box::new(|transfer| !matches!(transfer.2, Message::Relay(RelayMessage::Reply { .. })));
    network.propose_block(LEADER, build_rank(1));
    network.now += INTERVAL / 9;
    for peer in network.list_members(LEADER) {
        network.layers.get_mut(&peer).unwrap().handle_timer(network.now, |_| false);
        network.send_envelopes(peer, Vec::new());
    }
    network.list_transfers("reply").into_iter().for_each(|reply| network.inject_transfer(reply));
    assert_eq!((network.list_transfers("reply_list").len(), network.list_repliers(LEADER).len()), (10, 99));
}

/// The invariant of the retries: whichever `f` validators are hostile, the origin gets every honest reply exactly once.
#[test]
fn every_honest_reply_arrives_once_and_direct_attempts_soon_end_with_a_third_hostile() {
    let (mut late_direct_count, block_count) = (0, 12);
    for seed in 0..20 {
        let mut network = Network::new(100, seed);
        let hostile = BTreeSet::from_iter(
            (1..100).map(get_peer).choose_multiple(&mut ChaCha8Rng::seed_from_u64(seed.into()), 33),
        );
        let honest: Vec<_> = (1..100).map(get_peer).filter(|peer| !hostile.contains(peer)).collect();
        set_hostile_relays(&mut network, hostile);
        for step in 1..=block_count {
            network.propose_block(LEADER, build_rank(step));
            network.finish_round();
            assert_eq!(network.list_repliers(LEADER), honest, "seed {seed}, step {step}");
            late_direct_count += usize::from(step > 4 && network.list_transfers("bundle").len() > 33);
        }
    }
    assert!(late_direct_count <= 2, "{late_direct_count} direct attempts after a view's fourth block");
}

#[test]
fn silent_members_get_no_direct_attempt_once_a_quorum_has_replied() {
    let mut network = Network::new(100, 1);
    network.silent_members = (1..=33).map(get_peer).collect();
    network.propose_block(LEADER, build_rank(1));
    network.finish_round();
    assert_eq!(network.list_transfers("bundle").len(), 10 + 4);
}

#[test]
fn members_that_keep_missing_are_seldom_retried_until_they_reply_or_are_needed() {
    let mut network = Network::new(100, 1);
    let mut is_retried = |step, silent_count| {
        network.silent_members = (1..=silent_count).map(get_peer).collect();
        network.propose_block(LEADER, build_rank(step));
        let bundle_count = network.list_transfers("bundle").len();
        network.finish_round();
        let has_entry = |bundle: &Transfer| matches!(&bundle.2, Message::Relay(RelayMessage::Bundle { suffixes, .. }) if suffixes[0].0 == ValidatorIndex(1));
        network.list_transfers("bundle")[bundle_count..].iter().any(has_entry)
    };
    assert_eq!(Vec::from_iter((1..=20).filter(|&step| is_retried(step, 20))), [1, 2, 3, 4, 16]);
    assert_eq!(
        [(21, 34), (22, 20), (23, 0), (24, 20)].map(|(step, count)| is_retried(step, count)),
        [true, false, false, true]
    );
}

#[test]
fn only_the_second_message_for_a_member_is_direct() {
    let mut network = Network::new(16, 1);
    let members = network.list_members(LEADER).into_iter().chain([get_peer(3)]);
    network.silent_members = [get_peer(3)].into();
    network.start_round(LEADER, members.map(|member| build_proposal(build_rank(1), member)).collect());
    assert_eq!((network.count_direct_messages(), network.list_transfers("bundle").len()), (1, 4));
}

#[test]
fn a_lost_reply_is_repeated_through_the_next_relay_without_a_second_delivery() {
    let mut network = Network::new(16, 1);
    network.filter =
        Box::new(|transfer| !matches!(transfer.2, Message::Relay(RelayMessage::ReplyList { .. })));
    network.propose_block(LEADER, build_rank(1));
    network.filter = Box::new(|_| true);
    network.finish_round();
    assert_eq!(network.list_repliers(LEADER), network.list_members(LEADER));
    assert_eq!(network.deliveries.len(), 2 * 15);
}

#[test]
fn a_repeated_proposal_and_the_votes_for_it_are_direct() {
    let mut network = Network::new(16, 1);
    network.silent_members = network.list_members(LEADER).into_iter().collect();
    network.propose_block(LEADER, build_rank(1));
    network.silent_members.clear();
    network.propose_block(LEADER, build_rank(1));
    assert_eq!((network.count_direct_messages(), network.transfers.len()), (30, 30));
}

#[test]
fn a_view_after_eight_failed_ones_is_direct_until_it_has_a_certificate() {
    let mut network = Network::new(16, 1);
    for (attempt, expected_count) in [(7, 0), (8, 30)] {
        network.propose_block(LEADER, Rank { view: View::new(Epoch(0), attempt), step: 1 });
        assert_eq!(network.count_direct_messages(), expected_count, "attempt {attempt}");
        network.finish_round();
    }
    let (view, mut sync_info) = (View::new(Epoch(0), 8), decode_zeros::<SyncInfo>());
    for (probe_id, expected_count) in [(1, 32), (2, 0)] {
        network.broadcast_message(Message::Probe(Probe {
            min_view_duration_ms: 0,
            probe_id,
            view,
            sync_info: sync_info.clone(),
            base_timeout_us: 0,
        }));
        assert_eq!(network.count_direct_messages(), expected_count, "probe {probe_id}");
        sync_info.highest_certificate.vote.rank.view = view;
    }
}

#[test]
fn deferred_certificates_and_one_repeat_for_each_use_relays() {
    let mut network = Network::new(100, 1);
    let members = network.list_members(LEADER);
    network.deferring_members = members.iter().copied().collect();
    network.propose_block(LEADER, build_rank(1));
    for chunk in members.chunks(50) {
        network.send_envelopes(
            LEADER,
            chunk.iter().map(|&member| build_proposal(build_rank(1), member)).collect(),
        );
    }
    assert_eq!((network.list_repliers(LEADER), network.count_direct_messages()), (members.clone(), 0));
    network.send_envelopes(LEADER, vec![build_proposal(build_rank(1), members[0])]);
    assert_eq!(network.count_direct_messages(), 2);
}

#[test]
fn large_messages_and_those_of_other_validators_are_direct() {
    let mut network = Network::new(16, 1);
    network.propose_block(get_peer(1), build_rank(1));
    assert_eq!(network.count_direct_messages(), 30);
    let mut envelopes: Vec<_> = (1..16).map(|index| build_proposal(build_rank(1), get_peer(index))).collect();
    let Message::Proposal(proposal) = &mut envelopes[7].message else { unreachable!() };
    proposal.shards[0].data = vec![0; limits::MAX_RELAYED_MESSAGE_BYTES].into();
    network.start_round(LEADER, envelopes);
    assert_eq!(network.count_direct_messages(), 30);
}

#[test]
fn every_member_ends_with_the_latest_backlog_notice() {
    let mut network = Network::new(16, 1);
    network.filter = Box::new(|transfer| !matches!(transfer.2, Message::Relay(RelayMessage::Entry { .. })));
    network.broadcast_message(Message::BacklogNotice { backlog_bytes: 1 << 21 });
    let held_entries = network.list_transfers("entry");
    network.broadcast_message(Message::BacklogNotice { backlog_bytes: 0 });
    network.finish_round();
    held_entries.into_iter().for_each(|entry| network.inject_transfer(entry));
    for member in network.list_members(PRODUCER) {
        let notices: Vec<_> = network
            .deliveries
            .iter()
            .filter(|delivery| delivery.1 == member)
            .map(|delivery| &delivery.2)
            .collect();
        assert_eq!(notices, [&Message::BacklogNotice { backlog_bytes: 0 }], "{member}");
    }
}
