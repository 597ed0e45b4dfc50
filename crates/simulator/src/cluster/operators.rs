//! Drives the beacon operators.

use std::time::Duration;

use wildgate_beacon::{get_current_round, get_due_time_ms};
use wildgate_consensus::{Envelope, Input};
use wildgate_types::{BeaconEntry, Message, OperatorIndex, Peer, Round};

use super::{Cluster, START_UNIX_TIME};
use crate::operator::build_entry;

impl Cluster {
    /// The latest round that is due by the true clock.
    pub fn get_due_round(&self) -> Round {
        get_current_round(&self.config.parameters, self.read_clock().unix_ms)
    }

    /// A valid entry of `round`, even if it is not due.
    pub fn build_beacon_entry(&self, round: Round) -> BeaconEntry {
        build_entry(&self.committee, self.config.seed, round)
    }

    pub(super) fn run_operator(&mut self, operator: OperatorIndex, input: Input) {
        let due_round = self.get_due_round();
        let latest_round = self.operators[operator.to_usize()].get_latest_round(due_round);
        match input {
            Input::Message(peer, Message::AttestationRequest { round }) if Some(round) <= latest_round => {
                self.send_attestation(operator, round, peer);
            }
            Input::Timer => {
                if let Some(round) = latest_round {
                    for recipient in self.committee.list_validators() {
                        self.send_attestation(operator, round, Peer::Validator(recipient));
                    }
                }
                let due_time =
                    Duration::from_millis(get_due_time_ms(&self.config.parameters, due_round.get_next()));
                self.set_timer(self.find_endpoint(Peer::Operator(operator)), due_time - START_UNIX_TIME);
            }
            _ => {}
        }
    }

    fn send_attestation(&mut self, operator: OperatorIndex, round: Round, recipient: Peer) {
        let mode = self.operators[operator.to_usize()];
        let attestation =
            mode.build_attestation(&self.committee, self.config.seed, operator, round, recipient);
        let envelope = Envelope { recipients: vec![recipient], message: Message::Attestation(attestation) };
        self.queue_envelope(self.find_endpoint(Peer::Operator(operator)), envelope);
    }
}
