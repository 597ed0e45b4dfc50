//! Drives each production `Operator`.

use std::time::Duration;

use wildgate_beacon::{get_current_round, get_period_ms};
use wildgate_consensus::{Envelope, Input};
use wildgate_operator::Operator;
use wildgate_types::limits::OPERATOR_COUNT;
use wildgate_types::{BeaconEntry, OperatorIndex, Peer, Round};

use super::{Cluster, START_UNIX_TIME};
use crate::OperatorMode;
use crate::operator::{CheapOperatorSigner, build_entry};

impl Cluster {
    /// The latest round that is due by the true clock.
    pub fn get_due_round(&self) -> Round {
        get_current_round(&self.config.parameters, self.read_clock().unix_ms)
    }

    /// A valid entry of `round`, even if it is not due.
    pub fn build_beacon_entry(&self, round: Round) -> BeaconEntry {
        build_entry(&self.committee, self.config.seed, round)
    }

    /// Makes the producer at `index` get `round` committed, as a saved draw does.
    pub fn request_round(&mut self, index: usize, round: Round) {
        if let Some(running) = &mut self.producers[index].running {
            running.producer.request_round(round);
        }
    }

    pub fn set_operator_mode(&mut self, index: usize, mode: OperatorMode) {
        self.record_trace(format_args!("operator {index} is {mode:?}"));
        let faults = mode.build_faults(get_period_ms(&self.config.parameters));
        self.drive_operator(OperatorIndex(index as u8), |operator, unix_ms| {
            operator.set_faults(unix_ms, faults)
        });
    }

    pub(super) fn start_operators(&mut self) {
        for index in (0..OPERATOR_COUNT as u8).map(OperatorIndex) {
            let signer =
                CheapOperatorSigner { seed: self.config.seed, index, operations: self.operations.clone() };
            let unix_ms = self.read_clock().unix_ms;
            self.operators.push(Operator::new(self.committee.clone(), index, Box::new(signer), unix_ms));
            self.set_timer(self.find_endpoint(Peer::Operator(index)), Duration::ZERO);
        }
    }

    pub(super) fn run_operator(&mut self, index: OperatorIndex, input: Input) {
        self.drive_operator(index, |operator, unix_ms| match input {
            Input::Message(peer, message) => operator.handle_message(unix_ms, peer, &message),
            Input::Connected(peer) => operator.handle_connection(unix_ms, peer),
            _ => {}
        });
    }

    /// One turn of the real event loop, around `handle_input`.
    fn drive_operator(&mut self, index: OperatorIndex, handle_input: impl FnOnce(&mut Operator, u64)) {
        let (endpoint, unix_ms) = (self.find_endpoint(Peer::Operator(index)), self.read_clock().unix_ms);
        let (messages, delay_ms) = self.charge_handler(endpoint, |cluster| {
            let operator = &mut cluster.operators[index.to_usize()];
            handle_input(operator, unix_ms);
            operator.handle_timer(unix_ms);
            (operator.take_messages(), operator.get_timer_delay_ms(unix_ms))
        });
        self.set_timer(endpoint, Duration::from_millis(unix_ms + delay_ms) - START_UNIX_TIME);
        for (recipient, message) in messages {
            self.queue_envelope(endpoint, Envelope { recipients: vec![recipient], message });
        }
    }
}
