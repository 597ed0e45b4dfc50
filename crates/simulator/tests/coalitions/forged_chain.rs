//! A leader needs no votes to extend a chain of forged certificates, and each one that the voters defer costs all
//! of them a pairing check when the next leader proposes.

use std::time::Duration;

use wildgate_consensus::Input;
use wildgate_simulator::{Cluster, ServiceBounds};
use wildgate_types::{BeaconMode, Block, Message, Peer, QuorumCertificate, Rank, View};

use crate::measurement::*;
use crate::support::*;

const VALIDATOR_COUNT: usize = 100;
const LAST_HONEST_STEP: u32 = 6;

fn build_forged_child(parent: &Block) -> Block {
    let aggregate = parent.parent_certificate.aggregate.clone();
    Block {
        rank: Rank { step: parent.rank.step + 1, ..parent.rank },
        parent_certificate: QuorumCertificate { vote: parent.build_vote_data(), aggregate },
        ..parent.clone()
    }
}

/// On 4 cores, the first leader proposes a forged block per `pause` up to the end of its epoch, and then stops.
fn send_forged_chain(beacon_mode: BeaconMode, pause: Duration) -> Cluster {
    let mut config = build_machine_config(1, VALIDATOR_COUNT);
    config.parameters.beacon_mode = beacon_mode;
    let mut cluster = Cluster::new(config);
    // Such a leader has no learners, so all validators vote for the forged chain's parent.
    let leader = get_replica(&cluster, 0).get_leader();
    cluster.mark_byzantine(leader);
    cluster.set_filter(|_, _, message| {
        let is_withheld = |rank: Rank| rank.view == View::default() && rank.step > LAST_HONEST_STEP;
        !matches!(message, Message::Proposal(proposal) if is_withheld(proposal.block.rank))
    });
    wait_for_height(&mut cluster, u64::from(LAST_HONEST_STEP) - 4);
    cluster.set_batch_interval(None);
    wait_for_height(&mut cluster, u64::from(LAST_HONEST_STEP) - 1);
    let mut block = build_block(&cluster, leader, Rank { view: View::default(), step: LAST_HONEST_STEP + 1 });
    cut_power(&mut cluster, leader.to_usize()..leader.to_usize() + 1);
    while block.get_height().0 < cluster.get_config().parameters.epoch_length.into() {
        let input = Input::Message(Peer::Validator(leader), sign_proposal(&cluster, block.clone()));
        (0..VALIDATOR_COUNT).for_each(|endpoint| cluster.queue_input(endpoint, input.clone()));
        cluster.run_for(pause);
        block = build_forged_child(&block);
    }
    cluster
}

fn check_forged_chain(beacon_mode: BeaconMode, pause: Duration, max_stall: Duration) {
    let mut cluster = send_forged_chain(beacon_mode, pause);
    cluster.set_batch_interval(Some(cluster.get_config().tuning.block_interval));
    assert_service(&mut cluster, 5 * SECOND, ServiceBounds { max_stall, max_p99_latency: max_stall });
    assert!(
        cluster.build_statistics().rejected_messages > 0,
        "no forged certificate was deferred or verified"
    );
}

#[test]
fn burst_of_forged_certificates_delays_writes_by_less_than_1_s() {
    for beacon_mode in [BeaconMode::Periodic, BeaconMode::OnDemand] {
        check_forged_chain(beacon_mode, Duration::ZERO, SECOND);
    }
}

#[test]
fn forged_certificates_on_an_idle_network_delay_the_next_write_by_less_than_1_s() {
    check_forged_chain(BeaconMode::Periodic, SECOND * 3 / 100, SECOND);
}
