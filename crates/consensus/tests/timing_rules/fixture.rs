//! A validator is named by its *attempt*: the one that it leads in epoch 0.

use std::sync::Arc;
use std::time::Duration;

use wildgate_consensus::*;
use wildgate_types::*;

pub const INTERVAL: Duration = Duration::from_millis(20);
pub const SECOND: Duration = Duration::from_secs(1);
const START_TIME: Duration = Duration::from_secs(100);
const SEED: u64 = 1;

pub struct Setup {
    pub validator_count: usize,
    pub attempt: u32,
    pub epoch_length: u32,
    pub beacon_mode: BeaconMode,
    /// Otherwise the validator has lost its voting state.
    pub is_first_start: bool,
    /// The rank of the last vote in the stored state, which has no certificate.
    pub last_voted: Option<Rank>,
    /// Of each batch.
    pub forced_outcomes: Vec<ForcedOutcome>,
}

impl Setup {
    pub fn new(validator_count: usize, attempt: u32) -> Self {
        let beacon_mode = BeaconMode::Periodic;
        Self {
            validator_count,
            attempt,
            epoch_length: 1_000,
            beacon_mode,
            is_first_start: true,
            last_voted: None,
            forced_outcomes: Vec::new(),
        }
    }
}

#[derive(Default)]
struct MemoryHistory(Vec<CommittedSegment>);

impl History for MemoryHistory {
    fn get_latest_proof(&self) -> Option<CommitProof> {
        self.0.last().map(|segment| segment.proof.clone())
    }

    fn read_block(&self, height: Height) -> Option<Block> {
        self.0.iter().flat_map(|segment| &segment.blocks).find(|block| block.get_height() == height).cloned()
    }
}

pub struct Fixture {
    pub replica: Replica,
    pub now: Duration,
    /// With the time of each.
    pub sent: Vec<(Duration, Envelope)>,
    pub events: Vec<Event>,
    /// Of the log records that the replica has appended.
    pub record_count: usize,
    /// For the last block of `build_block`.
    pub certificate: QuorumCertificate,
    committee: Arc<Committee>,
    schedule: Schedule,
    history: MemoryHistory,
    last_header: Option<BatchHeader>,
    forced_outcomes: Vec<ForcedOutcome>,
}

pub fn get_view(attempt: u32) -> View {
    View::new(Epoch(0), attempt)
}

fn create_signer(validator: ValidatorIndex) -> VoteSigner {
    VoteSigner::new(FormatVersion::V2, &NodeKeys::derive_from_seed(SEED, Peer::Validator(validator)).bls)
        .unwrap()
}

impl Fixture {
    pub fn start_replica(validator_count: usize, attempt: u32) -> Self {
        Self::new(Setup::new(validator_count, attempt))
    }

    pub fn new(setup: Setup) -> Self {
        let Setup {
            validator_count,
            attempt,
            epoch_length,
            beacon_mode,
            is_first_start,
            last_voted,
            forced_outcomes,
        } = setup;
        let allow_forced_draws = !forced_outcomes.is_empty();
        let parameters = Parameters {
            epoch_length,
            beacon_mode,
            allow_forced_draws,
            ..Parameters::new(validator_count, 1_000)
        };
        let genesis = generate_genesis(SEED, Digest::default(), parameters, validator_count as u16, 3);
        let committee = Arc::new(Committee::new(genesis).unwrap());
        let schedule = Schedule::new(&committee, Epoch(0), None);
        let index = schedule.get_leader(attempt);
        let config = ReplicaConfig {
            committee: committee.clone(),
            index,
            signer: Box::new(create_signer(index)),
            mac_keys: Vec::new(),
            tuning: Tuning { block_interval: INTERVAL, ..Tuning::new(4, 1) },
            nonce: 0,
            is_first_start,
        };
        let chain = ChainState::new(committee.clone());
        let voting_state = last_voted
            .map(|last_voted| VotingState { last_voted, ..VotingState::create_genesis(&committee) });
        let restored = Restored { chain, voting_state, uncommitted: Vec::new() };
        let history = MemoryHistory::default();
        let mut fixture = Self {
            replica: Replica::new(config, restored, &history, Now { elapsed: START_TIME, unix_ms: 0 }),
            now: START_TIME,
            sent: Vec::new(),
            events: Vec::new(),
            record_count: 0,
            certificate: QuorumCertificate::create_genesis(&committee).into_inner(),
            committee,
            schedule,
            history,
            last_header: None,
            forced_outcomes,
        };
        fixture.handle_input(Input::Timer);
        fixture
    }

    pub fn get_peer(&self, attempt: u32) -> Peer {
        Peer::Validator(self.schedule.get_leader(attempt))
    }

    pub fn handle_input(&mut self, input: Input) {
        self.replica.handle_input(Now { elapsed: self.now, unix_ms: 0 }, input, &self.history);
        let Output { messages, durable_messages, records, committed, events, .. } =
            self.replica.take_output();
        self.record_count += records.len();
        self.sent.extend(messages.into_iter().chain(durable_messages).map(|envelope| (self.now, envelope)));
        self.history.0.extend(committed);
        self.events.extend(events);
    }

    pub fn deliver_message(&mut self, attempt: u32, message: Message) {
        self.handle_input(Input::Message(self.get_peer(attempt), message));
    }

    pub fn deliver_producer_message(&mut self, producer: u16, message: Message) {
        self.handle_input(Input::Message(Peer::Producer(ProducerId(producer)), message));
    }

    /// Fires timers until `is_done` or for `timeout`, and returns the time that has passed.
    pub fn run_until(&mut self, timeout: Duration, is_done: impl Fn(&Self) -> bool) -> Duration {
        let start_time = self.now;
        while !is_done(self) && self.now < start_time + timeout {
            self.now = self.replica.get_next_deadline().clamp(self.now, start_time + timeout);
            self.handle_input(Input::Timer);
        }
        self.now - start_time
    }

    pub fn run_for(&mut self, duration: Duration) {
        self.run_until(duration, |_| false);
    }

    /// The time and the number of recipients of each message of `kind` that the replica has sent.
    pub fn list_sent(&self, kind: &str) -> Vec<(Duration, usize)> {
        let matching = self.sent.iter().filter(|(_, envelope)| <&str>::from(&envelope.message) == kind);
        matching.map(|(time, envelope)| (*time, envelope.recipients.len())).collect()
    }

    pub fn get_last_message(&self) -> Option<&Message> {
        self.sent.last().map(|(_, envelope)| &envelope.message)
    }

    pub fn find_timeout_cause(&self) -> Option<TimeoutCause> {
        self.events.iter().find_map(|event| match event {
            Event::TimedOut { cause, .. } => Some(*cause),
            _ => None,
        })
    }

    /// Signed by all other validators.
    fn sign_aggregate(&self, message: &Digest) -> AggregateSignature {
        let others = || self.committee.list_validators().filter(|&index| index != self.replica.get_index());
        let shares: Vec<_> = others().map(|index| create_signer(index).sign_share(message)).collect();
        let signature = self.committee.get_scheme().aggregate_shares(&shares).unwrap();
        AggregateSignature {
            signers: SignerSet::new(self.committee.get_validator_count(), others()),
            signature,
        }
    }

    pub fn sign_vote(&self, attempt: u32, data: VoteData) -> Vote {
        let signer = create_signer(self.schedule.get_leader(attempt));
        Vote { data, signature: signer.sign_share(&data.hash_message(&self.committee)) }
    }

    pub fn deliver_timeouts(&mut self, attempts: impl IntoIterator<Item = u32>, view: View) {
        let previous_view = view.attempt.checked_sub(1).map(get_view);
        let timeout_certificate = previous_view.map(|view| self.sign_timeout_certificate(view, view));
        let sync_info = SyncInfo { timeout_certificate, ..SyncInfo::create_genesis(&self.committee) };
        for attempt in attempts {
            let message = TimeoutCertificate::hash_message(&self.committee, view);
            let signature = create_signer(self.schedule.get_leader(attempt)).sign_share(&message);
            self.deliver_message(
                attempt,
                Message::Timeout(Timeout { view, signature, sync_info: sync_info.clone() }),
            );
        }
    }

    /// Is valid only if `signed_view` is `view`.
    pub fn sign_timeout_certificate(&self, view: View, signed_view: View) -> TimeoutCertificate {
        let message = TimeoutCertificate::hash_message(&self.committee, signed_view);
        TimeoutCertificate { view, aggregate: self.sign_aggregate(&message) }
    }

    /// Sync info that ends view 0.0.
    pub fn deliver_timeout_certificate(&mut self, attempt: u32, is_valid: bool) {
        let certificate = self.sign_timeout_certificate(get_view(0), get_view((!is_valid).into()));
        let sync_info = SyncInfo { timeout_certificate: Some(certificate), ..self.replica.build_sync_info() };
        self.deliver_message(attempt, Message::SyncInfo(sync_info));
    }

    /// The next batch of producer 0, which has no records.
    pub fn build_batch(&mut self, draw_count: u32) -> Batch {
        let shards = ShardSet::new(vec![vec![0; 2].into(); count_distinct_shards(&self.committee)]);
        let last_header = self.last_header.as_ref();
        let sequence = last_header.map_or(0, |header| header.number.sequence + 1);
        let header = BatchHeader {
            number: BatchNumber { generation: 1, sequence },
            previous: last_header.map(|header| header.compute_hash(&self.committee)).unwrap_or_default(),
            record_count: draw_count,
            draw_count,
            shards_root: shards.get_root(),
            clock: Some(ProducerClock::default()),
            forced_outcomes: self.forced_outcomes.clone(),
            ..BatchHeader::default()
        };
        let keys = NodeKeys::derive_from_seed(SEED, Peer::Producer(ProducerId(0)));
        let signature = Ed25519Signer::new(&keys.ed25519).sign_digest(&header.compute_hash(&self.committee));
        self.last_header = Some(header.clone());
        let signed_header = SignedBatchHeader { header, signature };
        Batch { signed_header, shards: shards.into_shards(), writer_macs: Vec::new() }
    }

    /// From producer 0, in the view of `attempt`. The default `sync_info` proves no view.
    pub fn deliver_probe(&mut self, attempt: u32, base_timeout: Duration, sync_info: Option<SyncInfo>) {
        let sync_info = sync_info.unwrap_or_else(|| SyncInfo::create_genesis(&self.committee));
        let (base_timeout_us, view) = (base_timeout.as_micros() as u32, get_view(attempt));
        self.deliver_producer_message(
            0,
            Message::Probe(Probe { probe_id: 0, base_timeout_us, min_view_duration_ms: 0, view, sync_info }),
        );
    }

    /// A child of `self.certificate` in the view of `attempt`. `self.certificate` then certifies it.
    pub fn build_block(&mut self, attempt: u32, batches: Vec<SignedBatchHeader>) -> Block {
        let block = Block {
            rank: Rank { view: get_view(attempt), step: self.certificate.vote.rank.step + 1 },
            proposer: self.schedule.get_leader(attempt),
            proposer_time_ms: 0,
            first_position: Position(0),
            parent_certificate: self.certificate.clone(),
            beacon_entries: Vec::new(),
            batches,
        };
        let vote = block.build_vote_data();
        let aggregate = self.sign_aggregate(&vote.hash_message(&self.committee));
        self.certificate = QuorumCertificate { vote, aggregate };
        block
    }

    pub fn build_proposal(&mut self, attempt: u32, has_batch: bool) -> Proposal {
        let batch = has_batch.then(|| self.build_batch(0));
        let build_shard =
            |batch: &Batch| ShardSet::new(batch.shards.clone()).build_shard(self.replica.get_index());
        let shards = batch.iter().map(build_shard).collect();
        let block = self.build_block(attempt, batch.into_iter().map(|batch| batch.signed_header).collect());
        let signature = self.sign_vote(attempt, block.build_vote_data()).signature;
        Proposal { block, shards, signature, timeout_certificate: None, signing_hint: Default::default() }
    }

    /// The leader of view 0.0 proposes its next block, and a block interval passes.
    pub fn propose_block(&mut self, has_batch: bool) {
        let proposal = self.build_proposal(0, has_batch);
        self.deliver_message(0, Message::Proposal(proposal));
        self.run_for(INTERVAL);
    }
}
