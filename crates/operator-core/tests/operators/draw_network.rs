//! The production operators, cutoff collectors and ledger on a seeded network, with disks and clocks that can fail.
//!
//! Blocks commit at once, and signatures are placeholders. Each call of an operator's signer is recorded.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wildgate_beacon::{BatchRounds, BeaconLedger, CommitTime, CutoffCollector, get_current_round};
use wildgate_directives::{BeaconFaults, DrawCommit};
use wildgate_operator_core::{LogContent, LogEntry, LogWrite, Now, Operator, OperatorSigner, Recipient};
use wildgate_types::*;

use crate::cluster::SEED;
use crate::faults::build_leak_fault;

const TICK_MS: u64 = 20;
pub const PERIOD_MS: u64 = 3_000;
/// Round 1 is due then, at the network's time 0.
const GENESIS_UNIX_MS: u64 = 1_700_000_000_000;
pub const ALL_OPERATORS: [usize; 3] = [0, 1, 2];

struct AcceptingScheme;

impl SignatureScheme for AcceptingScheme {
    fn aggregate_shares(&self, _: &[BlsSignature]) -> Option<BlsSignature> {
        None
    }

    fn verify_claims(&self, _: &[AggregateClaim]) -> bool {
        true
    }

    fn verify_writer(&self, _: ProducerId, _: &Digest, _: &Ed25519Signature) -> bool {
        true
    }

    fn verify_operator(&self, _: OperatorIndex, _: &Digest, _: &Ed25519Signature) -> bool {
        true
    }

    fn build_beacon_hint(&self, _: &[(Round, BlsSignature)]) -> BeaconHint {
        BeaconHint::default()
    }

    fn verify_beacon_rounds(&self, _: &[(Round, BlsSignature)], _: &[u8]) -> bool {
        true
    }
}

static COMMITTEE: LazyLock<Arc<Committee>> = LazyLock::new(|| {
    let genesis =
        generate_genesis(SEED, Digest::default(), Parameters::new(4, GENESIS_UNIX_MS / 1_000), 4, 2);
    Arc::new(Committee::with_scheme(genesis, Box::new(AcceptingScheme)).unwrap())
});

/// The operators that have signed each round.
type RoundSigners = Arc<Mutex<BTreeMap<Round, BTreeSet<usize>>>>;

struct RecordingSigner {
    index: usize,
    signers: RoundSigners,
}

impl OperatorSigner for RecordingSigner {
    fn sign_partial(&self, round: Round) -> BlsSignature {
        self.signers.lock().entry(round).or_default().insert(self.index);
        BlsSignature::default()
    }

    fn combine_partials(&self, _: [(OperatorIndex, BlsSignature); 2]) -> Option<BlsSignature> {
        Some(BlsSignature::default())
    }

    fn sign_statement(&self, _: &Digest) -> Ed25519Signature {
        Ed25519Signature::default()
    }

    fn forge_signature(&self, _: [u8; 2], _: Round) -> BlsSignature {
        BlsSignature::default()
    }
}

/// How a process ends. Each kind loses what the previous ones lose.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Failure {
    Crash,
    /// The monotonic clock restarts, and the write in progress may be lost.
    PowerLoss,
    Wipe,
}

/// What the machines of operators and producers have in common.
#[derive(Default)]
pub struct Machine {
    pub is_paused: bool,
    pub clock_offset_ms: i64,
    /// The network's time at the last boot.
    pub boot_ms: u64,
    /// Each message with its arrival time, in the order of sending.
    inbox: VecDeque<(u64, Peer, Message)>,
}

impl Machine {
    fn read_clocks(&self, time_ms: u64) -> Now {
        let unix_ms = (GENESIS_UNIX_MS + time_ms).saturating_add_signed(self.clock_offset_ms);
        Now { unix_ms, uptime: Duration::from_millis(time_ms - self.boot_ms) }
    }

    fn pop_message(&mut self, time_ms: u64) -> Option<(Peer, Message)> {
        let (_, sender, message) = self.inbox.pop_front_if(|(arrival_ms, ..)| *arrival_ms <= time_ms)?;
        Some((sender, message))
    }
}

#[derive(Default)]
pub struct OperatorNode {
    pub machine: Machine,
    process: Option<Operator>,
    pub file: LogContent,
    /// With its completion time.
    write: Option<(u64, LogWrite)>,
    pub has_disk_error: bool,
    /// It sends this for both rounds of each answer, and counts as a signer of every round.
    pub false_answer: Option<Round>,
    pub write_count: usize,
    /// The process has outlived a replacement, so its next start distrusts the file.
    pub is_superseded: bool,
    has_other_directory: bool,
}

impl OperatorNode {
    fn apply_write(&mut self, write: LogWrite) {
        self.write_count += 1;
        match write {
            LogWrite::Replace { boot_time_us, entries } => {
                self.file = LogContent { boot_time_us: Some(boot_time_us), entries, ..LogContent::default() }
            }
            LogWrite::Append(entries) => self.file.entries.extend(entries),
        }
    }
}

#[derive(Default)]
pub struct ProducerNode {
    pub machine: Machine,
    process: Option<CutoffCollector>,
    /// `clocks.bin`, with the network's time to which its ages refer.
    pub file: (u64, Vec<CommitTime>),
    /// The leader commits none of its headers.
    pub is_censored: bool,
    pub censored_cutoffs: Vec<Cutoff>,
}

#[derive(Clone, Copy, Debug)]
pub struct SavedDraw {
    pub round: Round,
    position: Position,
    height: Height,
    block_hash: Digest,
    /// Two operators had signed the round before the commit.
    pub was_known: bool,
}

pub struct DrawNetwork {
    pub time_ms: u64,
    pub generator: ChaCha8Rng,
    /// The upper bounds of a message's delay and of a write's duration.
    pub max_delay_ms: u64,
    pub max_write_ms: u64,
    pub operators: [OperatorNode; 3],
    pub producers: [ProducerNode; 2],
    pub lease_holder: Option<ProducerId>,
    pub ledger: BeaconLedger,
    pub cutoffs: Vec<Cutoff>,
    pub payload_load_count: usize,
    payload_rounds: BatchRounds,
    signers: RoundSigners,
}

impl DrawNetwork {
    /// Starts every node, and runs until 1 s after round 2 is due.
    pub fn new(seed: u64) -> Self {
        let mut network = Self {
            time_ms: 0,
            generator: ChaCha8Rng::seed_from_u64(seed),
            max_delay_ms: TICK_MS,
            max_write_ms: TICK_MS,
            operators: Default::default(),
            producers: Default::default(),
            lease_holder: None,
            ledger: BeaconLedger::new(&COMMITTEE),
            cutoffs: Vec::new(),
            payload_load_count: 0,
            payload_rounds: BatchRounds::new(),
            signers: RoundSigners::default(),
        };
        network.operators.iter_mut().for_each(|node| node.file.entries.push(LogEntry::Complete));
        network.start_operators(&ALL_OPERATORS);
        (0..2).for_each(|index| network.start_producer(index));
        network.run_for(PERIOD_MS + 1_000);
        network
    }

    /// By the true time.
    pub fn get_due_round(&self) -> u64 {
        get_current_round(COMMITTEE.get_parameters(), GENESIS_UNIX_MS + self.time_ms).0
    }

    /// Has no effect on a running operator.
    pub fn start_operators(&mut self, indexes: &[usize]) {
        for &index in indexes {
            let (node, signer) =
                (&mut self.operators[index], RecordingSigner { index, signers: self.signers.clone() });
            let (now, index) = (node.machine.read_clocks(self.time_ms), OperatorIndex(index as u8));
            node.process.get_or_insert_with(|| {
                let content =
                    LogContent { has_other_directory: node.has_other_directory, ..node.file.clone() };
                Operator::new(COMMITTEE.clone(), index, Box::new(signer), now, content)
            });
        }
    }

    pub fn stop_operators(&mut self, indexes: &[usize], failure: Failure) {
        for &index in indexes {
            let node = &mut self.operators[index];
            (node.process, node.machine.is_paused) = (None, false);
            node.machine.inbox.clear();
            if let Some((_, write)) = node.write.take().filter(|_| self.generator.random()) {
                node.apply_write(write);
            }
            node.file.may_be_stale |= std::mem::take(&mut node.is_superseded);
            if failure >= Failure::PowerLoss {
                (node.machine.boot_ms, node.file.boot_time_us) = (self.time_ms, None);
            }
            if failure == Failure::Wipe {
                node.file = LogContent::default();
                // The other operators keep no partial of a round that they have not signed.
                self.signers.lock().retain(|_, signers| *signers != BTreeSet::from([index]));
            }
        }
    }

    /// Starts the operator on an empty machine. Returns the original, whose process is suspended.
    pub fn replace_operator(&mut self, index: usize) -> OperatorNode {
        let original = std::mem::take(&mut self.operators[index]);
        self.stop_operators(&[index], Failure::Wipe);
        self.operators[index].has_other_directory = true;
        self.start_operators(&[index]);
        original
    }

    /// The replacement disappears, and `original` continues without a restart.
    pub fn resume_original(&mut self, index: usize, mut original: OperatorNode) {
        self.stop_operators(&[index], Failure::Wipe);
        (original.is_superseded, original.file.may_be_stale) = (original.process.is_some(), true);
        self.operators[index] = OperatorNode { has_other_directory: true, ..original };
    }

    pub fn pause_operators(&mut self, indexes: &[usize], is_paused: bool) {
        indexes.iter().for_each(|&index| self.operators[index].machine.is_paused = is_paused);
    }

    /// Has no effect on a running producer.
    pub fn start_producer(&mut self, index: usize) {
        let node = &mut self.producers[index];
        let (write_ms, times) = &node.file;
        let convert_time = |time: &CommitTime| {
            let age = time.age + Duration::from_millis(self.time_ms - write_ms);
            CommitTime { age: if *write_ms >= node.machine.boot_ms { age } else { Duration::ZERO }, ..*time }
        };
        let (uptime, times) =
            (node.machine.read_clocks(self.time_ms).uptime, times.iter().map(convert_time).collect());
        node.process.get_or_insert_with(|| CutoffCollector::new(ProducerId(index as u16), uptime, times));
    }

    pub fn is_producer_running(&self, index: usize) -> bool {
        self.producers[index].process.is_some() && !self.producers[index].machine.is_paused
    }

    pub fn stop_producer(&mut self, index: usize, failure: Failure) {
        let node = &mut self.producers[index];
        (node.process, node.machine.is_paused, node.is_censored) = (None, false, false);
        node.machine.inbox.clear();
        if failure >= Failure::PowerLoss {
            node.machine.boot_ms = self.time_ms;
        }
        if failure == Failure::Wipe {
            node.file.1.clear();
        }
    }

    /// Passes an input to each of the operators that runs.
    fn drive_operators(&mut self, indexes: &[usize], handle_input: impl Fn(&mut Operator, Now)) {
        for &index in indexes {
            let OperatorNode { process, machine, .. } = &mut self.operators[index];
            if let Some(operator) = process.as_mut().filter(|_| !machine.is_paused) {
                handle_input(operator, machine.read_clocks(self.time_ms));
            }
        }
    }

    pub fn set_faults(&mut self, indexes: &[usize], faults: &BeaconFaults) {
        self.drive_operators(indexes, |operator, now| operator.set_faults(now.unix_ms, faults.clone()));
    }

    /// As a client of the drand routes does.
    pub fn request_round(&mut self, index: usize, round: u64) {
        self.drive_operators(&[index], |operator, now| {
            operator.handle_request(now.unix_ms, Recipient::Http, Round(round))
        });
    }

    pub fn leak_round(&mut self, indexes: &[usize], draw: SavedDraw) {
        self.drive_operators(indexes, |operator, now| {
            operator.select_round(
                now,
                &build_leak_fault(),
                draw.round,
                Some(DrawCommit { block_hash: Some(draw.block_hash) }),
            )
        });
    }

    pub fn is_known(&self, round: u64) -> bool {
        let mut signers = self.signers.lock().get(&Round(round)).cloned().unwrap_or_default();
        signers.extend(self.operators.iter().position(|node| node.false_answer.is_some()));
        signers.len() >= 2
    }

    fn append_header(&mut self, producer: usize, record_count: u32, cutoffs: Vec<Cutoff>) -> Block {
        let height = self.ledger.get_height();
        let header = BatchHeader {
            producer: ProducerId(producer as u16),
            clock: Some(ProducerClock { round: Round(self.get_due_round()), verified_height: height }),
            notice: Some(DrawNotice::Cutoffs(cutoffs)),
            record_count,
            draw_count: record_count,
            ..BatchHeader::default()
        };
        let vote = VoteData { height, ..VoteData::default() };
        let block = Block {
            rank: Default::default(),
            proposer: Default::default(),
            proposer_time_ms: self.time_ms,
            first_position: Position(100 * height.0),
            parent_certificate: QuorumCertificate { vote, aggregate: Default::default() },
            beacon_entries: Vec::new(),
            batches: vec![SignedBatchHeader { header, signature: Default::default() }],
        };
        self.ledger.append_block(&block);
        block
    }

    /// Commits one batch of `producer` with a draw on each of `rounds`. If that producer is down, its earlier process sent it.
    pub fn save_draws(&mut self, producer: usize, rounds: &[u64]) -> Vec<SavedDraw> {
        let block = self.append_header(producer, rounds.len() as u32, Vec::new());
        let round_set = BTreeSet::from_iter(rounds.iter().copied().map(Round));
        if let Some(collector) = &mut self.producers[producer].process {
            collector.record_batch(block.first_position, &round_set);
        }
        self.payload_rounds.insert(block.first_position, round_set);
        let build_draw = |(position, &round)| SavedDraw {
            round: Round(round),
            position: Position(position),
            height: block.get_height(),
            block_hash: block.compute_hash(),
            was_known: self.is_known(round),
        };
        (block.first_position.0..).zip(rounds).map(build_draw).collect()
    }

    pub fn save_draw(&mut self, round: u64) -> SavedDraw {
        self.save_draws(0, &[round])[0]
    }

    pub fn is_late(&self, draw: SavedDraw) -> bool {
        assert_eq!(self.ledger.find_uncovered_block_hash(draw.height), None, "{draw:?} has no cutoff");
        self.ledger.get_draw_state(draw.round, draw.position, draw.height).is_late
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / TICK_MS {
            self.time_ms += TICK_MS;
            (0..2).for_each(|index| self.run_producer(index));
            (0..3).for_each(|index| self.run_operator(index));
        }
    }

    /// Runs until 1 s after `round` is due.
    pub fn run_past_round(&mut self, round: u64) {
        self.run_for((round - 1) * PERIOD_MS + 1_000 - self.time_ms);
    }

    /// Runs until every draw has a cutoff, and returns how long that took.
    pub fn wait_for_cutoffs(&mut self) -> u64 {
        let start_ms = self.time_ms;
        while self.ledger.has_uncovered_draw() {
            assert!(self.time_ms < start_ms + 100_000, "a draw has no cutoff after 100 s");
            self.run_for(TICK_MS);
        }
        self.time_ms - start_ms
    }

    fn send_message(&mut self, sender: Peer, recipient: Peer, message: Message) {
        let arrival_ms = self.time_ms + self.generator.random_range(0..=self.max_delay_ms);
        let (machine, is_running) = match recipient {
            Peer::Operator(index) => {
                let node = &mut self.operators[index.to_usize()];
                (&mut node.machine, node.process.is_some())
            }
            Peer::Producer(index) => {
                let node = &mut self.producers[index.to_usize()];
                (&mut node.machine, node.process.is_some())
            }
            Peer::Validator(_) => return,
        };
        machine.inbox.extend(is_running.then_some((arrival_ms, sender, message)));
    }

    fn run_operator(&mut self, index: usize) {
        let node = &mut self.operators[index];
        let now = node.machine.read_clocks(self.time_ms);
        let Some(mut operator) = node.process.take_if(|_| !node.machine.is_paused) else { return };
        if let Some((_, write)) = node.write.take_if(|(end_ms, _)| *end_ms <= self.time_ms) {
            if !node.has_disk_error {
                node.apply_write(write);
            }
            operator.handle_write_result(now.unix_ms, !node.has_disk_error);
        }
        while let Some((sender, message)) = node.machine.pop_message(self.time_ms) {
            operator.handle_message(now, sender, message);
        }
        operator.handle_timer(now.unix_ms);
        if let Some(write) = operator.poll_log_write(now) {
            node.write = Some((self.time_ms + self.generator.random_range(0..=self.max_write_ms), write));
        }
        let (messages, false_answer) = (operator.take_messages(), node.false_answer);
        node.process = Some(operator);
        for (recipient, mut message) in messages {
            if let (Message::CutoffReply(reply), Some(round)) = (&mut message, false_answer) {
                reply
                    .answers
                    .iter_mut()
                    .for_each(|answer| (answer.clock_round, answer.signed_round) = (round, round));
            }
            self.send_message(Peer::Operator(OperatorIndex(index as u8)), recipient, message);
        }
    }

    fn run_producer(&mut self, index: usize) {
        let node = &mut self.producers[index];
        let Now { unix_ms, uptime } = node.machine.read_clocks(self.time_ms);
        let Some(collector) = node.process.as_mut().filter(|_| !node.machine.is_paused) else { return };
        while let Some((sender, message)) = node.machine.pop_message(self.time_ms) {
            if let (Peer::Operator(operator), Message::CutoffReply(reply)) = (sender, message) {
                collector.record_reply(uptime, operator, reply);
            }
        }
        if collector.get_required_payload_height().is_some() {
            self.payload_load_count += 1;
            collector.set_batch_rounds(&self.payload_rounds);
        }
        collector.set_lease_holder(self.lease_holder);
        let requests = collector.poll_requests(uptime, unix_ms, &self.ledger, true);
        if let Some(times) = collector.take_commit_times() {
            node.file = (self.time_ms, times);
        }
        if collector.has_ready_cutoff() {
            let cutoffs = collector.take_cutoffs();
            if node.is_censored {
                node.censored_cutoffs.extend(cutoffs);
            } else {
                self.cutoffs.extend(&cutoffs);
                self.append_header(index, 0, cutoffs);
            }
        }
        for request in requests {
            for operator in (0..3).map(OperatorIndex).map(Peer::Operator) {
                self.send_message(
                    Peer::Producer(ProducerId(index as u16)),
                    operator,
                    Message::CutoffRequest(request.clone()),
                );
            }
        }
    }
}
