//! How long a restarted validator waits for blocks.

use wildgate_consensus::Phase;
use wildgate_types::{Evidence, Message, SyncResponse};

use crate::fixture::*;

#[test]
fn validator_stops_waiting_for_a_certificate_that_its_peers_have_lost() {
    let mut fixture = Fixture::new(Setup { is_first_start: false, ..Setup::new(4, 3) });
    let durable_evidence = fixture.replica.build_evidence();
    fixture.build_block(0, Vec::new());
    let evidence = Evidence { highest_certificate: fixture.certificate.clone(), ..durable_evidence.clone() };
    (0..3).for_each(|peer| {
        fixture.deliver_message(peer, Message::Status { nonce: 1, evidence: evidence.clone() })
    });
    fixture.run_for(SECOND);
    assert_eq!(fixture.replica.get_phase(), Phase::CatchingUp);
    let response = SyncResponse { committed: None, uncommitted: Vec::new(), evidence: durable_evidence };
    (0..3).for_each(|peer| fixture.deliver_message(peer, Message::SyncResponse(response.clone())));
    fixture.run_for(SECOND);
    assert_eq!(fixture.replica.get_phase(), Phase::Repairing);
}
