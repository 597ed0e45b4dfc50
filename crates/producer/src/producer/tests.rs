use wildgate_payload::{Record, Request, seal_batch};
use wildgate_types::{
    AggregateSignature, BeaconEntry, Block, BlsSignature, CommitProof, CommittedSegment, Cutoff,
    CutoffAnswer, CutoffQuery, CutoffReply, DrawNotice, Epoch, FormatVersion, NodeKeys, OperatorIndex,
    OperatorSignature, Parameters, Position, ProducerClock, QuorumCertificate, Rank, ShareSigner,
    SignedBatchHeader, SignerSet, SyncInfo, TimeoutCertificate, View, VoteSigner, generate_genesis,
};

use super::*;
use crate::WriteQueue;

mod deadlines;
mod transfers;
mod windows;

const SEED: u64 = 1;
/// After the Unix time of the tests, so that no round is due.
const BEACON_GENESIS_TIME_S: u64 = 1_000;
const INTERVAL: Duration = Duration::from_millis(80);

/// A producer, and a chain in view 0.0 that the test extends as the validators would.
struct Fixture {
    producer: Producer<()>,
    queue: WriteQueue<()>,
    committee: Arc<Committee>,
    blocks: Vec<Block>,
    certificate: QuorumCertificate,
    now: Now,
}

impl Fixture {
    /// The producer's fence is committed at height 1, and its output so far is discarded.
    fn start_active() -> Self {
        Self::start_producer(ProducerId(0))
    }

    fn start_producer(producer: ProducerId) -> Self {
        let (mut fixture, fence) = Self::start_fencing(producer);
        fixture.append_block(vec![fence]);
        fixture.append_block(Vec::new());
        fixture.deliver_progress(0, fixture.build_progress(1));
        fixture.producer.handle_timer(fixture.now);
        assert_eq!(fixture.producer.get_status().phase, ProducerPhase::Active);
        fixture
    }

    /// Also returns the fence, which is sent and not committed.
    fn start_fencing(producer: ProducerId) -> (Self, SignedBatchHeader) {
        let genesis = generate_genesis(
            SEED,
            Digest::default(),
            Parameters::new(4, BEACON_GENESIS_TIME_S),
            4,
            producer.0 + 1,
        );
        let (committee, now) = (Arc::new(Committee::new(genesis).unwrap()), create_time(Duration::ZERO));
        let keys = NodeKeys::derive_from_seed(SEED, Peer::Producer(producer));
        let config = ProducerConfig {
            producer,
            signer: HeaderSigner::new(&committee, producer, &keys),
            nonce: Digest::default(),
            block_interval: INTERVAL,
            takes_lease: false,
            commit_times: Vec::new(),
        };
        let mut producer = Producer::new(config, LightClient::new(committee.clone()), now);
        let mut queue = WriteQueue::new(producer.light_client.get_chain(), now.unix_ms);
        let fence = list_sent_batches(producer.poll_output(now, &mut queue)).remove(0).1;
        committee.list_validators().for_each(|validator| producer.handle_connected(now, validator));
        let certificate = QuorumCertificate::create_genesis(&committee).into_inner();
        (Self { producer, queue, committee, blocks: Vec::new(), certificate, now }, fence)
    }

    fn poll_output(&mut self) -> ProducerOutput<()> {
        self.producer.poll_output(self.now, &mut self.queue)
    }

    fn sign_with_quorum(&self, message: &Digest) -> AggregateSignature {
        let signers = [0, 1, 2].map(ValidatorIndex);
        let shares = signers.map(|index| sign_share(index, message));
        let signature = self.committee.get_scheme().aggregate_shares(&shares).unwrap();
        AggregateSignature { signers: SignerSet::new(4, signers), signature }
    }

    fn append_block(&mut self, batches: Vec<SignedBatchHeader>) {
        let block = Block {
            rank: Rank { view: View::default(), step: self.blocks.len() as u32 + 1 },
            proposer: ValidatorIndex(0),
            proposer_time_ms: 0,
            first_position: self.blocks.last().map_or(Position(0), Block::get_end_position),
            parent_certificate: self.certificate.clone(),
            beacon_entries: Vec::new(),
            batches,
        };
        let vote = block.build_vote_data();
        self.certificate =
            QuorumCertificate { vote, aggregate: self.sign_with_quorum(&vote.hash_message(&self.committee)) };
        self.blocks.push(block);
    }

    /// Reports the blocks from `first_height` on; the last block is only certified.
    fn build_progress(&self, first_height: usize) -> Progress {
        let (child, blocks) = self.blocks[first_height - 1..].split_last().unwrap();
        let proof = CommitProof { child: child.clone(), certificate: self.certificate.clone() };
        Progress {
            committed: Some(CommittedSegment { blocks: blocks.to_vec(), proof }),
            sync_info: SyncInfo {
                highest_certificate: self.certificate.clone(),
                commit_certificate: None,
                timeout_certificate: None,
            },
            next_proposal_delay_us: None,
        }
    }

    fn deliver_progress(&mut self, sender: u16, progress: Progress) -> ProducerOutput<()> {
        self.producer.handle_message(
            self.now,
            Peer::Validator(ValidatorIndex(sender)),
            Message::Progress(progress),
        );
        self.poll_output()
    }

    /// Sends one batch without records, whose header states `byte_count`.
    fn send_payload(&mut self, byte_count: usize) {
        let sealed = seal_batch(&self.committee, &[]).unwrap();
        let sealed = SealedPayload { payload: vec![0; byte_count].into(), ..sealed };
        self.producer.send_batch(self.now, self.now.elapsed, sealed, Vec::new(), BatchDraws::default());
    }

    /// Sends one batch of requests with `record_counts`, and returns its header.
    fn send_requests(&mut self, record_counts: &[u32]) -> SignedBatchHeader {
        let record = Record::parse_json(br#"{"kind":"bet","data":1}"#).unwrap();
        let create_request =
            |&count: &u32| Request { idempotency_key: None, records: vec![record.clone(); count as usize] };
        let sealed =
            seal_batch(&self.committee, &record_counts.iter().map(create_request).collect::<Vec<_>>())
                .unwrap();
        let replies = record_counts.iter().map(|&count| (count, ())).collect();
        self.producer.send_batch(self.now, self.now.elapsed, sealed, replies, BatchDraws::default());
        let output = self.poll_output();
        assert_eq!(list_message_kinds(&output), ["batch"]);
        list_sent_batches(output).remove(0).1
    }
}

fn sign_share(signer: ValidatorIndex, message: &Digest) -> BlsSignature {
    let keys = NodeKeys::derive_from_seed(SEED, Peer::Validator(signer));
    VoteSigner::new(FormatVersion::V2, &keys.bls).unwrap().sign_share(message)
}

fn create_time(elapsed: Duration) -> Now {
    Now { elapsed, unix_ms: 0 }
}

fn list_message_kinds(output: &ProducerOutput<()>) -> Vec<&'static str> {
    output.messages.iter().map(|envelope| (&envelope.message).into()).collect()
}

fn list_sent_batches(output: ProducerOutput<()>) -> Vec<(Vec<Peer>, SignedBatchHeader)> {
    let get_batch = |Envelope { recipients, message }| match message {
        Message::Batch(batch) => Some((recipients, batch.signed_header)),
        _ => None,
    };
    output.messages.into_iter().filter_map(get_batch).collect()
}

#[test]
fn issues_receipts_on_the_commit_and_not_on_the_first_certificate() {
    let mut fixture = Fixture::start_active();
    let batches = vec![fixture.send_requests(&[2, 3]), fixture.send_requests(&[1])];
    fixture.append_block(batches);
    assert!(fixture.deliver_progress(0, fixture.build_progress(2)).receipts.is_empty());
    fixture.append_block(Vec::new());
    let receipts = fixture.deliver_progress(0, fixture.build_progress(1)).receipts;
    let expected = [(0, 2), (2, 3), (5, 1)].map(|(position, record_count)| Receipt {
        first_position: Position(position),
        record_count,
        height: Height(3),
    });
    assert_eq!(receipts.into_iter().map(|(_, receipt)| receipt).collect::<Vec<_>>(), expected);
    assert!(fixture.deliver_progress(1, fixture.build_progress(1)).events.is_empty());
}

#[test]
fn ignores_a_validator_for_a_while_after_a_forged_proof() {
    let mut fixture = Fixture::start_active();
    let header = fixture.send_requests(&[1]);
    fixture.append_block(vec![header]);
    fixture.append_block(Vec::new());
    let mut forged = fixture.build_progress(2);
    forged.committed.as_mut().unwrap().proof.certificate.aggregate =
        fixture.sign_with_quorum(&Digest::default());
    for _ in 0..100 {
        assert!(fixture.deliver_progress(3, forged.clone()).receipts.is_empty());
    }
    assert_eq!(fixture.producer.get_status().counters.invalid_reports, 1);
    assert_eq!(fixture.deliver_progress(2, fixture.build_progress(2)).receipts.len(), 1);
}

#[test]
fn requests_the_blocks_of_a_gap() {
    let mut fixture = Fixture::start_active();
    (0..3).for_each(|_| fixture.append_block(Vec::new()));
    let Envelope { recipients, message } =
        fixture.deliver_progress(2, fixture.build_progress(4)).messages.remove(0);
    assert_eq!(message, Message::ProgressRequest { first_height: Height(2) });
    assert!(recipients.contains(&Peer::Validator(ValidatorIndex(2))));
}

#[test]
fn sends_a_new_leader_the_uncertified_batches_before_its_sync_info() {
    let mut fixture = Fixture::start_active();
    let headers = [fixture.send_requests(&[1]), fixture.send_requests(&[2])];
    fixture.append_block(headers[..1].to_vec());
    let mut progress = fixture.build_progress(2);
    let aggregate =
        fixture.sign_with_quorum(&TimeoutCertificate::hash_message(&fixture.committee, View::default()));
    progress.sync_info.timeout_certificate = Some(TimeoutCertificate { view: View::default(), aggregate });
    let output = fixture.deliver_progress(1, progress);
    assert_eq!(list_message_kinds(&output), ["batch", "sync_info", "batch"]);
    let leader = fixture.producer.light_client.get_chain().compute_leader(View::new(Epoch(0), 1)).unwrap();
    let expected = [&headers[1], &headers[0]].map(|header| (vec![Peer::Validator(leader)], header.clone()));
    assert_eq!(list_sent_batches(output), expected);
}

#[test]
fn repeats_what_a_reconnected_leader_or_a_lossy_link_missed() {
    let mut fixture = Fixture::start_active();
    fixture.send_requests(&[1]);
    let leader = fixture.producer.get_status().leader.unwrap();
    fixture.producer.handle_connected(fixture.now, ValidatorIndex((leader.0 + 1) % 4));
    assert!(fixture.poll_output().messages.is_empty());
    fixture.producer.handle_connected(fixture.now, leader);
    assert_eq!(list_message_kinds(&fixture.poll_output()), ["batch", "sync_info"]);
    fixture.now.elapsed += Duration::from_millis(1_500);
    fixture.producer.handle_timer(fixture.now);
    // The last batch is the standby's.
    assert_eq!(
        list_message_kinds(&fixture.poll_output()),
        ["progress_request", "batch", "sync_info", "probe", "batch"]
    );
}

/// Appends an empty block, and delivers the leader's report of the commit that it causes.
fn report_next_commit(fixture: &mut Fixture) -> ProducerOutput<()> {
    fixture.append_block(Vec::new());
    let progress = fixture.build_progress(fixture.blocks.len() - 1);
    let leader = fixture.producer.get_status().leader.unwrap();
    fixture.deliver_progress(leader.0, Progress { next_proposal_delay_us: Some(0), ..progress })
}

#[test]
fn late_producer_verifies_other_commits_together_and_its_own_at_once() {
    let mut fixture = Fixture::start_producer(ProducerId(30));
    for _ in 0..3 {
        assert!(report_next_commit(&mut fixture).events.is_empty());
    }
    fixture.now = create_time(Duration::from_secs(1));
    fixture.producer.handle_timer(fixture.now);
    assert_eq!(fixture.poll_output().events.len(), 1);
    assert_eq!(fixture.producer.get_status().committed_height, Height(4));

    let header = fixture.send_requests(&[1]);
    assert!(report_next_commit(&mut fixture).events.is_empty());
    fixture.append_block(vec![header]);
    fixture.append_block(Vec::new());
    let progress = Progress { next_proposal_delay_us: Some(0), ..fixture.build_progress(6) };
    let output = fixture.deliver_progress(fixture.producer.get_status().leader.unwrap().0, progress);
    assert_eq!((output.events.len(), output.receipts.len()), (1, 1));
}

#[test]
fn first_producers_verify_each_commit_at_once() {
    for producer in [0, 1].map(ProducerId) {
        assert_eq!(report_next_commit(&mut Fixture::start_producer(producer)).events.len(), 1);
    }
}

impl Fixture {
    fn commit_batches(&mut self, batches: Vec<SignedBatchHeader>) -> ProducerOutput<()> {
        self.append_block(batches);
        self.append_block(Vec::new());
        self.deliver_progress(0, self.build_progress(1))
    }

    /// Runs the seal jobs of `output`, and returns the headers that are then sent.
    fn seal_batches(&mut self, output: ProducerOutput<()>) -> Vec<SignedBatchHeader> {
        for job in output.seal_jobs {
            self.producer.handle_sealed_writes(
                self.now,
                job.seal_writes_with(|requests| seal_batch(&self.committee, requests)).unwrap(),
            );
        }
        list_sent_batches(self.poll_output()).into_iter().map(|(_, signed)| signed).collect()
    }

    /// Advances the monotonic clock by `elapsed`, and sets the wall clock to the due time of `round`.
    fn send_due_batches(&mut self, elapsed: Duration, round: u64) -> Vec<SignedBatchHeader> {
        let unix_ms = wildgate_beacon::get_due_time_ms(self.committee.get_parameters(), Round(round));
        self.now = Now { elapsed: self.now.elapsed + elapsed, unix_ms };
        let output = self.poll_output();
        self.seal_batches(output)
    }

    fn queue_draw(&mut self, round: u64) {
        let json = format!(
            r#"{{"kind":"d","data":0,"draw":{{"id":"a","round":{round},"type":"shuffle","size":4,"count":1}}}}"#
        );
        let request =
            Request { idempotency_key: None, records: vec![Record::parse_json(json.as_bytes()).unwrap()] };
        self.queue.push_request(request, (), self.now.unix_ms).unwrap();
    }
}

fn list_clocks(batches: &[SignedBatchHeader]) -> Vec<(u64, u64)> {
    batches
        .iter()
        .filter_map(|batch| batch.header.clock)
        .map(|clock| (clock.round.0, clock.verified_height.0))
        .collect()
}

#[test]
fn an_idle_producer_states_each_round_once_and_never_a_lower_one() {
    let mut fixture = Fixture::start_active();
    let batches = fixture.send_due_batches(INTERVAL, 7);
    assert_eq!(list_clocks(&batches), [(7, 1)]);
    assert!(fixture.send_due_batches(2 * INTERVAL, 8).is_empty(), "the last batch is uncommitted");
    let output = fixture.commit_batches(batches);
    let batches = fixture.seal_batches(output);
    assert_eq!(list_clocks(&batches), [(8, 3)]);
    fixture.commit_batches(batches);
    assert!([8, 2].iter().all(|&round| fixture.send_due_batches(2 * INTERVAL, round).is_empty()));
    assert_eq!(list_clocks(&[fixture.send_requests(&[1])]), [(8, 5)]);
}

#[test]
fn a_draw_is_covered_once_the_operators_reply_and_its_lag_blocks_get_a_deadline() {
    let mut fixture = Fixture::start_active();
    fixture.queue_draw(2);
    let batches = fixture.send_due_batches(INTERVAL, 1);
    fixture.now.elapsed += INTERVAL;
    let output = fixture.commit_batches(batches);
    assert!(output.seal_jobs.is_empty());
    for Envelope { recipients, message } in output.messages {
        let Message::CutoffRequest(CutoffRequest { producer, send_time_us, queries }) = message else {
            continue;
        };
        let build_answer = |CutoffQuery { height, block_hash, clock_round, .. }| CutoffAnswer {
            height,
            block_hash,
            clock_round,
            signed_round: Round(0),
        };
        let answers = queries.into_iter().map(build_answer).collect();
        let reply =
            CutoffReply { producer, send_time_us, max_due_round: Round(1), fencing_tokens: [0; _], answers };
        for operator in recipients {
            fixture.producer.handle_message(fixture.now, operator, Message::CutoffReply(reply.clone()));
        }
    }
    let output = fixture.poll_output();
    let batches = fixture.seal_batches(output);
    let cutoff = Cutoff {
        producer: ProducerId(0),
        clock: ProducerClock { round: Round(1), verified_height: Height(3) },
    };
    assert_eq!(batches[0].header.notice, Some(DrawNotice::Cutoffs(vec![cutoff])));
    fixture.commit_batches(batches);
    assert!(fixture.send_due_batches(10 * INTERVAL, 1).is_empty());

    // The light client trusts the contents of a committed block.
    let signers = [OperatorSignature { operator: OperatorIndex(0), signature: Default::default() }; 2];
    let mut batch = fixture.blocks[0].batches[0].clone();
    batch.header.producer = ProducerId(1);
    batch.header.clock = Some(ProducerClock { round: Round(1), verified_height: Height(0) });
    batch.header.beacon_entries.push(BeaconEntry {
        round: Round(2),
        group_signature: Default::default(),
        signers,
    });
    fixture.commit_batches(vec![batch]);
    for expected_count in [1, 1, 0] {
        assert!(fixture.send_due_batches(INTERVAL, 1).is_empty());
        let batches = fixture.send_due_batches(INTERVAL, 1);
        assert_eq!(batches.len(), expected_count);
        fixture.commit_batches(batches);
    }
}

#[test]
fn seals_no_further_small_batch_for_a_stalled_leader() {
    let mut fixture = Fixture::start_active();
    let batch_counts = [(); 6].map(|()| {
        let records = vec![Record::parse_json(br#"{"kind":"bet","data":1}"#).unwrap()];
        fixture.queue.push_request(Request { idempotency_key: None, records }, (), 0).unwrap();
        fixture.now.elapsed += INTERVAL;
        let output = fixture.poll_output();
        fixture.seal_batches(output).len()
    });
    assert_eq!(batch_counts, [1, 1, 1, 1, 0, 0]);
}
