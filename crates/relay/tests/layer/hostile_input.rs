//! What a hostile relay, member or origin can and cannot cause.

use wildgate_consensus::Envelope;
use wildgate_types::*;

use crate::network::*;

type Replies = Vec<(ValidatorIndex, EncryptedReply)>;

/// Starts a block, and returns the messages of `kind`, none of which has arrived.
fn hold_transfers(network: &mut Network, step: u32, kind: &'static str) -> Vec<Transfer> {
    network.filter = Box::new(
        move |transfer| !matches!(&transfer.2, Message::Relay(message) if <&str>::from(message) == kind),
    );
    network.propose_block(LEADER, build_rank(step));
    network.deliveries.clear();
    network.list_transfers(kind)
}

/// The decodable results of changing one byte of `message`.
fn list_alterations(message: &Message) -> Vec<Message> {
    let bytes = encode_value(message);
    let alter_byte = |index: usize| {
        let mut altered = bytes.clone();
        altered[index] ^= 1;
        borsh::from_slice(&altered).ok().filter(|message| matches!(message, Message::Relay(_)))
    };
    (0..bytes.len()).filter_map(alter_byte).collect()
}

#[test]
fn an_altered_misdirected_or_replayed_entry_is_not_delivered() {
    let mut network = Network::new(16, 1);
    let entries = hold_transfers(&mut network, 1, "entry");
    let (relay, member, message) = entries[0].clone();
    let alterations = list_alterations(&message);
    assert!(alterations.len() > 200);
    alterations.into_iter().for_each(|altered| network.inject_transfer((relay, member, altered)));
    network.inject_transfer((relay, entries[1].1, message));
    assert_eq!(network.deliveries, []);
    for _ in 0..2 {
        network.inject_transfer(entries[0].clone());
        assert_eq!(network.deliveries.iter().filter(|delivery| delivery.1 == member).count(), 1);
    }
}

#[test]
fn entries_may_be_reordered_but_not_replayed_after_many_others_or_after_a_restart_of_their_origin() {
    let mut network = Network::new(16, 1);
    let first = hold_transfers(&mut network, 1, "entry")[0].clone();
    let second = hold_transfers(&mut network, 2, "entry")[0].clone();
    [second, first.clone()].into_iter().for_each(|entry| network.inject_transfer(entry));
    assert_eq!(network.deliveries.iter().filter(|delivery| delivery.1 == first.1).count(), 2);
    network.filter = Box::new(|_| true);
    for step in 3..80 {
        if step == 75 {
            network.start_layer(LEADER, 2);
        }
        network.finish_round();
        network.propose_block(LEADER, build_rank(step));
        assert_eq!(network.list_repliers(LEADER).len(), 15);
        network.deliveries.clear();
        network.inject_transfer(first.clone());
        assert_eq!(network.deliveries, [], "step {step}");
    }
}

#[test]
fn a_relay_can_neither_read_nor_alter_nor_replay_a_reply() {
    let mut network = Network::new(16, 1);
    let (relay, _, list) = hold_transfers(&mut network, 1, "reply_list")[0].clone();
    let Message::Relay(RelayMessage::ReplyList { replies: old_replies, .. }) = list else { unreachable!() };
    let Message::Proposal(proposal) = build_proposal(build_rank(1), LEADER).message else { unreachable!() };
    let hash = proposal.block.compute_hash();
    assert!(!encode_value(&old_replies).windows(32).any(|bytes| bytes == hash.0));
    let edits: [&dyn Fn(&mut Replies); 4] = [
        &|replies| replies.clone_from(&old_replies),
        &|replies| replies.iter_mut().for_each(|(_, reply)| reply.id.sequence += 1),
        &|replies| {
            replies.iter_mut().for_each(|(_, reply)| reply.ciphertext = reply.ciphertext.slice(1..).into())
        },
        &|replies| {
            let first = replies[0].0;
            (replies[0].0, replies[1].0) = (replies[1].0, first);
            replies.truncate(2);
        },
    ];
    for (step, edit_replies) in (2..).zip(edits) {
        let mut list = hold_transfers(&mut network, step, "reply_list")
            .into_iter()
            .find(|list| list.0 == relay)
            .unwrap();
        let Message::Relay(RelayMessage::ReplyList { replies, .. }) = &mut list.2 else { unreachable!() };
        edit_replies(replies);
        network.inject_transfer(list);
        assert_eq!(network.deliveries, [], "step {step}");
    }
    let list = hold_transfers(&mut network, 6, "reply_list")[0].clone();
    network.inject_transfer(list.clone());
    let reply_count = network.deliveries.len();
    network.inject_transfer(list);
    assert!(reply_count >= 3 && network.deliveries.len() == reply_count);
}

#[test]
fn a_relay_forwards_only_for_its_current_and_previous_leaders() {
    let mut network = Network::new(16, 1);
    let bundle = hold_transfers(&mut network, 1, "bundle")[0].clone();
    for (leader, is_forwarded) in [(1, true), (2, false), (0, true)] {
        network.layers.get_mut(&bundle.1).unwrap().set_leader(ValidatorIndex(leader));
        network.transfers.clear();
        network.inject_transfer(bundle.clone());
        assert_eq!(!network.list_transfers("entry").is_empty(), is_forwarded, "leader {leader}");
    }
}

#[test]
fn a_bundle_with_a_repeated_unknown_or_oversized_member_is_not_forwarded() {
    let mut network = Network::new(16, 1);
    let max_bytes = limits::MAX_RELAYED_MESSAGE_BYTES;
    for (members, byte_count, expected_count) in
        [([2, 2], 1, 0), ([2, 16], 1, 0), ([2, 3], 2 * max_bytes, 0), ([2, 3], max_bytes, 2)]
    {
        let suffixes = members.map(|member| (ValidatorIndex(member), vec![0; byte_count].into())).into();
        let bundle = RelayMessage::Bundle { id: decode_zeros(), prefix: Blob::default(), suffixes };
        network.inject_transfer((LEADER, get_peer(1), Message::Relay(bundle)));
        assert_eq!(network.transfers.len(), expected_count, "{members:?} with {byte_count} bytes");
    }
}

#[test]
fn a_relay_collects_one_small_reply_per_forwarded_entry() {
    let mut network = Network::new(16, 1);
    let (member, relay, message) = hold_transfers(&mut network, 1, "reply")[0].clone();
    let Message::Relay(RelayMessage::Reply { origin, id, reply }) = message.clone() else { unreachable!() };
    let oversized = RelayMessage::Reply {
        origin,
        id,
        reply: EncryptedReply { ciphertext: vec![0; 5_000].into(), ..reply.clone() },
    };
    for (sender, message) in [
        (LEADER, message.clone()),
        (member, Message::Relay(oversized)),
        (member, message.clone()),
        (member, message),
    ] {
        network.inject_transfer((sender, relay, message));
    }
    network.layers.get_mut(&relay).unwrap().handle_timer(INTERVAL, |_| false);
    let lists = network.layers.get_mut(&relay).unwrap().take_envelopes();
    let [Envelope { message: Message::Relay(RelayMessage::ReplyList { replies, .. }), .. }] = &lists[..]
    else {
        panic!("{lists:?}")
    };
    let others: Vec<_> = replies
        .iter()
        .filter(|(sender, _)| relay != (*sender).into())
        .map(|(sender, reply)| (Peer::from(*sender), reply))
        .collect();
    assert_eq!(others, [(member, &reply)]);
}

#[test]
fn a_member_accepts_a_burst_of_eight_entries_from_a_validator() {
    let mut network = Network::new(16, 1);
    let accepted_count = (1..=20).filter(|&step| {
        network.propose_block(LEADER, build_rank(step));
        !network.deliveries.is_empty()
    });
    assert_eq!(accepted_count.count(), 8);
}
