//! The sync info for a view must reach its leader, whichever message carried it to the voters.

use wildgate_consensus::ShareCollector;
use wildgate_simulator::CheapSigner;
use wildgate_types::{Message, Peer, Rank, ShareSigner, TimeoutCertificate, View};

use crate::support::*;

#[test]
fn timeout_certificate_inside_a_proposal_reaches_the_new_leader() {
    let mut cluster = start_cluster(1, 7, 32);
    wait_for_height(&mut cluster, 3);
    let (leaders, committee) = (list_leaders(&cluster), cluster.get_committee().clone());
    let (new_leader, sender, view) = (leaders[1], leaders[2], get_view(&cluster, leaders[0]));
    // The hostile `sender` was the only relay that received these timeouts.
    let digest = TimeoutCertificate::hash_message(&committee, view);
    let mut collector = ShareCollector::new(digest);
    leaders[2..]
        .iter()
        .for_each(|&signer| collector.insert_share(signer, CheapSigner(signer).sign_share(&digest)));
    let aggregate = collector.build_aggregate(&committee).unwrap();

    let rank = Rank { view: View::new(view.epoch, view.attempt + 2), step: 1 };
    let mut message = sign_proposal(&cluster, build_block(&cluster, sender, rank));
    let Message::Proposal(proposal) = &mut message else { unreachable!() };
    proposal.timeout_certificate = Some(TimeoutCertificate { view, aggregate });
    cluster.mark_byzantine(sender);
    // The new leader must not learn of its view from the old one's replies, or from the sender's replica.
    let excluded = [leaders[0], sender].map(Peer::Validator);
    cluster.set_filter(move |from, _, message| {
        !excluded.contains(&from)
            || matches!(message, Message::Proposal(proposal) if proposal.block.rank == rank)
    });
    let voters: Vec<_> = leaders[3..].iter().copied().map(Peer::Validator).collect();
    cluster.send_message(sender.to_usize(), &voters, message);
    cluster.run_for(3 * cluster.get_config().max_latency);
    // Voters may also ignore the certificate, but must not leave the leader behind and then depose it.
    let voter_view = leaders[3..].iter().map(|&voter| get_view(&cluster, voter)).max().unwrap();
    assert_eq!(get_view(&cluster, new_leader), voter_view);
    cluster.heal_faults();
    assert_live_and_safe(&mut cluster);
}
