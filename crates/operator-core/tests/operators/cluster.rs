//! Three operators whose messages and writes complete at once, on a simulated clock.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use wildgate_beacon::{AttestationPool, FAILED_CHECK_PAUSE, get_due_time_ms, verify_entries};
use wildgate_directives::BeaconFaults;
use wildgate_operator_core::{LogContent, LogEntry, Now, Operator, OperatorKeys};
use wildgate_types::{
    BeaconAttestation, BeaconMode, Committee, Digest, Message, NodeKeys, OperatorIndex, Parameters, Peer,
    ProducerId, Round, ValidatorIndex, generate_genesis,
};

pub const SEED: u64 = 7;
pub const VALIDATOR_COUNT: u16 = 4;
pub const PRODUCER: Peer = Peer::Producer(ProducerId(0));

pub fn get_validator(index: u16) -> Peer {
    Peer::Validator(ValidatorIndex(index))
}

pub fn create_committee(parameters: Parameters) -> Arc<Committee> {
    Arc::new(
        Committee::new(generate_genesis(SEED, Digest::default(), parameters, VALIDATOR_COUNT, 1)).unwrap(),
    )
}

pub struct Delivery {
    pub unix_ms: u64,
    pub recipient: Peer,
    pub attestation: BeaconAttestation,
}

pub struct Cluster {
    pub committee: Arc<Committee>,
    pub operators: Vec<Operator>,
    pub unix_ms: u64,
    pub deliveries: Vec<Delivery>,
    /// This operator's partial signatures are sent under the next round's number.
    pub corrupt_operator: Option<usize>,
}

pub fn build_time(unix_ms: u64) -> Now {
    Now { unix_ms, uptime: Duration::from_millis(unix_ms) }
}

fn create_operator(committee: &Arc<Committee>, index: usize, keys: &NodeKeys, unix_ms: u64) -> Operator {
    let (index, signer) = (OperatorIndex(index as u8), Box::new(OperatorKeys::new(keys).unwrap()));
    let log_content = LogContent { entries: vec![LogEntry::Complete], ..LogContent::default() };
    Operator::new(committee.clone(), index, signer, build_time(unix_ms), log_content)
}

fn derive_keys(index: usize) -> NodeKeys {
    NodeKeys::derive_from_seed(SEED, Peer::Operator(OperatorIndex(index as u8)))
}

impl Cluster {
    /// Starts 1 ms before round 1 is due.
    pub fn new() -> Self {
        Self::with_mode(BeaconMode::Periodic)
    }

    pub fn with_mode(beacon_mode: BeaconMode) -> Self {
        let committee = create_committee(Parameters {
            beacon_mode,
            ..Parameters::new(VALIDATOR_COUNT.into(), 1_700_000_000)
        });
        let unix_ms = get_due_time_ms(committee.get_parameters(), Round(1)) - 1;
        let operators =
            (0..3).map(|index| create_operator(&committee, index, &derive_keys(index), unix_ms)).collect();
        Self { committee, operators, unix_ms, deliveries: Vec::new(), corrupt_operator: None }
    }

    /// Operators 0 and 2 hold the same share.
    pub fn with_duplicate_share() -> Self {
        let mut cluster = Self::new();
        let keys = NodeKeys { bls: derive_keys(0).bls, ..derive_keys(2) };
        cluster.operators[2] = create_operator(&cluster.committee, 2, &keys, cluster.unix_ms);
        cluster.operators.iter_mut().for_each(|operator| operator.set_duplicate_share(true));
        cluster
    }

    pub fn get_due_time_ms(&self, round: u64) -> u64 {
        get_due_time_ms(self.committee.get_parameters(), Round(round))
    }

    pub fn restart_operator(&mut self, index: usize) {
        self.operators[index] = create_operator(&self.committee, index, &derive_keys(index), self.unix_ms);
    }

    pub fn set_faults(&mut self, indexes: &[usize], faults: &BeaconFaults) {
        for &index in indexes {
            self.operators[index].set_faults(self.unix_ms, faults.clone());
        }
        self.deliver_messages();
    }

    pub fn heal_all(&mut self) {
        self.set_faults(&[0, 1, 2], &BeaconFaults::default());
    }

    pub fn request_round(&mut self, round: u64) {
        self.send_from_producer(&Message::AttestationRequest { round: Round(round) });
    }

    pub fn send_from_producer(&mut self, message: &Message) {
        self.operators.iter_mut().for_each(|operator| {
            operator.handle_message(build_time(self.unix_ms), PRODUCER, message.clone())
        });
        self.deliver_messages();
    }

    /// Runs until 1 ms before the round after `round` is due, waking only when an operator asks to.
    pub fn run_through_round(&mut self, round: u64) {
        self.run_for(self.get_due_time_ms(round + 1).saturating_sub(self.unix_ms + 1));
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        let end_ms = self.unix_ms + duration_ms;
        while self.unix_ms < end_ms {
            let delays = self.operators.iter().map(|operator| operator.get_timer_delay_ms(self.unix_ms));
            self.unix_ms = end_ms.min(self.unix_ms + delays.min().unwrap());
            self.operators.iter_mut().for_each(|operator| operator.handle_timer(self.unix_ms));
            self.deliver_messages();
        }
    }

    pub fn complete_writes(&mut self, index: usize) {
        while self.operators[index].poll_log_write(build_time(self.unix_ms)).is_some() {
            self.operators[index].handle_write_result(self.unix_ms, true);
        }
    }

    fn deliver_messages(&mut self) {
        let mut has_messages = true;
        while std::mem::take(&mut has_messages) {
            (0..self.operators.len()).for_each(|index| self.complete_writes(index));
            for sender in 0..self.operators.len() {
                for (recipient, message) in self.operators[sender].take_messages() {
                    has_messages = true;
                    self.deliver_message(sender, recipient, message);
                }
            }
        }
    }

    fn deliver_message(&mut self, sender: usize, recipient: Peer, mut message: Message) {
        if let Message::PartialSignature { round, .. } = &mut message
            && self.corrupt_operator == Some(sender)
        {
            *round = round.get_next();
        }
        match (recipient, message) {
            (Peer::Operator(index), message) => {
                let sender = Peer::Operator(OperatorIndex(sender as u8));
                self.operators[index.to_usize()].handle_message(build_time(self.unix_ms), sender, message);
            }
            (_, Message::Attestation(attestation, _)) => {
                self.deliveries.push(Delivery { unix_ms: self.unix_ms, recipient, attestation });
            }
            (_, message) => panic!("{recipient} received {message:?}"),
        }
    }

    pub fn list_deliveries(&self, operator: u8, round: u64) -> impl Iterator<Item = &Delivery> {
        self.deliveries.iter().filter(move |Delivery { attestation, .. }| {
            attestation.signer.operator.0 == operator && attestation.round.0 == round
        })
    }

    /// The rounds for which `recipient` can build a valid entry from what it has received.
    pub fn list_entry_rounds(&self, recipient: Peer) -> Vec<u64> {
        let mut pool = AttestationPool::new(self.committee.clone());
        let (mut rounds, mut now) = (BTreeSet::new(), Duration::ZERO);
        for delivery in self.deliveries.iter().filter(|delivery| delivery.recipient == recipient) {
            pool.insert(delivery.attestation);
            now += FAILED_CHECK_PAUSE;
            pool.verify_rounds(now, &[delivery.attestation.round]);
            if let Some(entry) = pool.build_entry(delivery.attestation.round) {
                verify_entries(&self.committee, &[entry]).unwrap();
                rounds.insert(entry.round.0);
            }
        }
        rounds.into_iter().collect()
    }
}
