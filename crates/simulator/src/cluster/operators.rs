//! Drives each production `Operator`.

use std::time::Duration;

use wildgate_beacon::{get_current_round, get_period_ms};
use wildgate_consensus::{Envelope, Input};
use wildgate_operator_core::{LogContent, LogEntry, Now, Operator};
use wildgate_types::limits::OPERATOR_COUNT;
use wildgate_types::{BeaconEntry, Message, OperatorIndex, Peer, Round};

use super::{Cluster, START_UNIX_TIME};
use crate::operator::{CheapOperatorSigner, build_entry};
use crate::{DrawCounts, OperatorMode};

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

    pub fn get_draw_counts(&self) -> DrawCounts {
        self.checkers.draws.counts
    }

    pub fn set_operator_mode(&mut self, index: usize, mode: OperatorMode) {
        self.record_trace(format_args!("operator {index} is {mode:?}"));
        let faults = mode.build_faults(get_period_ms(&self.config.parameters));
        self.drive_operator(OperatorIndex(index as u8), |operator, now| {
            operator.set_faults(now.unix_ms, faults)
        });
    }

    fn read_operator_clock(&self) -> Now {
        Now { unix_ms: self.read_clock().unix_ms, uptime: self.get_time() }
    }

    pub(super) fn start_operators(&mut self) {
        for index in (0..OPERATOR_COUNT as u8).map(OperatorIndex) {
            let signer =
                CheapOperatorSigner { seed: self.config.seed, index, operations: self.operations.clone() };
            let log_content = LogContent { entries: vec![LogEntry::Complete], ..LogContent::default() };
            let now = self.read_operator_clock();
            self.operators.push(Operator::new(
                self.committee.clone(),
                index,
                Box::new(signer),
                now,
                log_content,
            ));
            self.set_timer(self.find_endpoint(Peer::Operator(index)), Duration::ZERO);
        }
    }

    pub(super) fn run_operator(&mut self, index: OperatorIndex, input: Input) {
        self.drive_operator(index, |operator, now| match input {
            Input::Message(peer, message) => operator.handle_message(now, peer, message),
            Input::Connected(peer) => operator.handle_connection(now.unix_ms, peer),
            _ => {}
        });
    }

    /// One turn of the real event loop, around `handle_input`. A write of the log takes no time.
    fn drive_operator(&mut self, index: OperatorIndex, handle_input: impl FnOnce(&mut Operator, Now)) {
        let (endpoint, now) = (self.find_endpoint(Peer::Operator(index)), self.read_operator_clock());
        let unix_ms = now.unix_ms;
        let (messages, delay_ms) = self.charge_handler(endpoint, |cluster| {
            let operator = &mut cluster.operators[index.to_usize()];
            handle_input(operator, now);
            operator.handle_timer(unix_ms);
            while operator.poll_log_write(now).is_some() {
                operator.handle_write_result(unix_ms, true);
            }
            (operator.take_messages(), operator.get_timer_delay_ms(unix_ms))
        });
        self.set_timer(endpoint, Duration::from_millis(unix_ms + delay_ms) - START_UNIX_TIME);
        for (recipient, message) in messages {
            if let Message::PartialSignature { round, .. } = message {
                self.checkers.draws.record_partial(index, round);
            }
            self.queue_envelope(endpoint, Envelope { recipients: vec![recipient], message });
        }
    }
}
