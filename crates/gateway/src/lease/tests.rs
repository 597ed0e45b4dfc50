//! A seeded property test of the invariant: one idempotency key is saved once, through any gateway.
//!
//! It runs the real producers, block rules, write tables and indexes. A hostile leader keeps every batch that it has
//! ever received, and commits any that the rules allow, at any time. Each gateway learns of commits after an arbitrary delay,
//! which covers pauses and partitions. It takes the lease at random, so the invariant depends on no timeout.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom as _;
use rand::{Rng, SeedableRng};
use tempfile::NamedTempFile;
use wildgate_api::Receipt;
use wildgate_client::{LeaseState, ReceiptSender, SharedReceipt};
use wildgate_consensus::{ChainState, LightClient, Now};
use wildgate_payload::{DecodedBatch, Record, Request, seal_batch};
use wildgate_producer::{HeaderSigner, Producer, ProducerConfig, SealJob, WriteQueue};
use wildgate_types::*;

use crate::admission::ParsedWrite;
use crate::identity::{IndexUpdate, ShortHash};
use crate::key_files::KeyFiles;
use crate::key_index::KeyIndex;
use crate::key_index::tests::create_checkpoint;
use crate::write_table::{Admission, NewWrite, WriteTable, convert_write_error};

const KEY_SEED: u64 = 1;
const GATEWAY_COUNT: u16 = 3;
const SEED_COUNT: u64 = 96;
const STEP_COUNT: usize = 500;

/// The validators, with a hostile leader.
struct Validators {
    committee: Arc<Committee>,
    /// Includes the last block, which is only certified.
    chain: ChainState,
    blocks: Vec<Block>,
    certificate: QuorumCertificate,
    received_batches: Vec<SignedBatchHeader>,
    /// By `records_root` and `shards_root`.
    payloads: HashMap<(Digest, Digest), Blob>,
}

impl Validators {
    fn new() -> Self {
        let parameters = Parameters { epoch_length: 10_000, ..Parameters::new(4, 1_000_000) };
        let genesis = generate_genesis(KEY_SEED, Digest::default(), parameters, 4, GATEWAY_COUNT);
        let committee = Arc::new(Committee::new(genesis).unwrap());
        let certificate = QuorumCertificate::create_genesis(&committee).into_inner();
        let (blocks, received_batches, payloads) = Default::default();
        Self {
            chain: ChainState::new(committee.clone()),
            committee,
            blocks,
            certificate,
            received_batches,
            payloads,
        }
    }

    fn get_leader(&self) -> ValidatorIndex {
        self.chain.compute_leader(View::default()).unwrap()
    }

    /// Appends a block with a random valid selection of the received batches.
    fn append_block(&mut self, rng: &mut StdRng) {
        let mut block = Block {
            rank: Rank { view: View::default(), step: self.blocks.len() as u32 + 1 },
            proposer: self.get_leader(),
            proposer_time_ms: 0,
            first_position: self.chain.get_next_position(),
            parent_certificate: self.certificate.clone(),
            beacon_entries: Vec::new(),
            batches: Vec::new(),
        };
        for batch in self.received_batches.iter().filter(|_| rng.random_bool(0.7)) {
            block.batches.push(batch.clone());
            if self.chain.check_block(&block).is_err() {
                block.batches.pop();
            }
        }
        self.received_batches.retain(|batch| !block.batches.contains(batch));
        let (vote, signers) = (block.build_vote_data(), [0, 1, 2].map(ValidatorIndex));
        let shares = signers.map(|index| {
            let keys = NodeKeys::derive_from_seed(KEY_SEED, Peer::Validator(index));
            VoteSigner::new(FormatVersion::V2, &keys.bls)
                .unwrap()
                .sign_share(&vote.hash_message(&self.committee))
        });
        let signature = self.committee.get_scheme().aggregate_shares(&shares).unwrap();
        self.certificate = QuorumCertificate {
            vote,
            aggregate: AggregateSignature { signers: SignerSet::new(4, signers), signature },
        };
        self.chain.append_block(&block);
        self.blocks.push(block);
    }

    fn build_progress(&self, verified_height: Height) -> Option<Progress> {
        let (child, blocks) = self.blocks[verified_height.0 as usize..].split_last()?;
        let proof = CommitProof { child: child.clone(), certificate: self.certificate.clone() };
        let sync_info = SyncInfo {
            highest_certificate: self.certificate.clone(),
            commit_certificate: None,
            timeout_certificate: None,
        };
        let committed = Some(CommittedSegment { blocks: blocks.to_vec(), proof });
        (!blocks.is_empty()).then_some(Progress { committed, sync_info, next_proposal_delay_us: None })
    }

    /// The requests above `indexed_height`, up to `last_height`.
    fn read_requests(&self, indexed_height: Height, last_height: Height) -> IndexUpdate {
        let mut update = IndexUpdate::default();
        for block in self.blocks.iter().take(last_height.0 as usize).skip(indexed_height.0 as usize) {
            for (position, header) in block.locate_headers().filter(|(_, header)| header.record_count > 0) {
                let payload = &self.payloads[&(header.records_root, header.shards_root)];
                let batch = DecodedBatch::from_verified_payload(header, payload);
                update.add_batch(&batch, header.producer, position, block.get_height());
            }
        }
        update
    }
}

struct GatewayProcess {
    id: ProducerId,
    producer: Producer<ReceiptSender>,
    queue: WriteQueue<ReceiptSender>,
    seal_jobs: Vec<SealJob<ReceiptSender>>,
    table: WriteTable,
    index: KeyFiles,
}

impl GatewayProcess {
    /// It knows no block, like a wiped gateway.
    fn start_process(
        id: ProducerId,
        index_file: &NamedTempFile,
        validators: &Validators,
        rng: &mut StdRng,
        now: Now,
    ) -> Self {
        let committee = &validators.committee;
        let config = ProducerConfig {
            producer: id,
            signer: HeaderSigner::new(
                committee,
                id,
                &NodeKeys::derive_from_seed(KEY_SEED, Peer::Producer(id)),
            ),
            nonce: ByteArray(rng.random()),
            // With the longer one, writes are still in the queue when the lease is revoked.
            block_interval: Duration::from_millis(if rng.random() { 10 } else { 600 }),
            takes_lease: rng.random_bool(0.3),
            commit_times: Vec::new(),
        };
        Self {
            id,
            producer: Producer::new(config, LightClient::new(committee.clone()), now),
            queue: WriteQueue::new(&ChainState::new(committee.clone()), now.unix_ms),
            seal_jobs: Vec::new(),
            table: WriteTable::default(),
            index: KeyFiles::from_index(KeyIndex::open(index_file.path()).unwrap()),
        }
    }

    fn apply_output(&mut self, validators: &mut Validators, now: Now) {
        let output = self.producer.poll_output(now, &mut self.queue);
        self.seal_jobs.extend(output.seal_jobs);
        output.receipts.into_iter().for_each(|(reply, receipt)| reply.send_receipt(receipt));
        for envelope in output.messages {
            if let Message::Batch(batch) = envelope.message
                && !validators.received_batches.contains(&batch.signed_header)
            {
                validators.received_batches.push(batch.signed_header);
            }
        }
    }

    fn finish_seal_jobs(&mut self, validators: &mut Validators, now: Now) {
        for job in self.seal_jobs.drain(..) {
            let seal_requests = |requests: &[Request]| {
                let sealed = seal_batch(&validators.committee, requests)?;
                let header = sealed.build_header(self.id, BatchNumber::default(), Digest::default());
                validators.payloads.insert((header.records_root, header.shards_root), sealed.payload.clone());
                Ok(sealed)
            };
            self.producer.handle_sealed_writes(now, job.seal_writes_with(seal_requests).unwrap());
        }
    }

    /// The indexer's step. Until it runs, the table keeps the keys and the generation of a tenure that has ended.
    fn update_index(&mut self, validators: &Validators) {
        let status = self.producer.get_status();
        let LeaseState::Own { generation } = status.lease else { return self.table.end_tenure() };
        if self.table.get_lease_generation() != Some(generation) {
            self.table.end_tenure();
            let update = validators.read_requests(self.index.get_height(), status.committed_height);
            self.index.write_update(&update, create_checkpoint(status.committed_height)).unwrap();
            return self.table.set_complete_index(self.index.clone(), generation);
        }
        let mut update = IndexUpdate::default();
        self.table.take_saved_writes(&mut update, self.id, usize::MAX);
        self.index.write_update(&update, create_checkpoint(status.committed_height)).unwrap();
        self.table.evict_keys(&update.requests);
    }

    /// `None` if the attempt is refused.
    fn admit_write(&mut self, key: &str, now: Now) -> Option<Admission> {
        let records =
            vec![Record::parse_json(format!(r#"{{"kind":"bet","data":"{key}"}}"#).as_bytes()).unwrap()];
        let ParsedWrite { request, identity, origin, .. } =
            ParsedWrite::new(Some(key.to_owned()), Some(ShortHash::hash_key(key)), records, false, self.id);
        let enqueue_write = |generation: Option<u64>, _: &_| {
            let (reply, receipt) = SharedReceipt::create_channel();
            let result = self.queue.check_lease(generation.unwrap_or_default());
            result
                .and_then(|()| self.queue.push_request(request, reply, now.unix_ms))
                .map_err(convert_write_error)?;
            Ok(receipt)
        };
        self.table.admit_write(NewWrite { identity, draw_rounds: Vec::new(), origin }, enqueue_write).ok()
    }
}

/// What a run has exercised.
#[derive(Debug, Default)]
struct Coverage {
    saved_key_count: usize,
    /// The keys that one gateway has queued and another has saved.
    moved_key_count: usize,
    /// The receipts for a key in another gateway's stream.
    foreign_receipt_count: usize,
}

fn run_history(seed: u64, coverage: &mut Coverage) {
    let (mut rng, mut validators) = (StdRng::seed_from_u64(seed), Validators::new());
    let mut now = Now { elapsed: Duration::ZERO, unix_ms: 0 };
    let mut index_files = Vec::from_iter((0..GATEWAY_COUNT).map(|_| NamedTempFile::new().unwrap()));
    let mut gateways = Vec::from_iter((0..).zip(&index_files).map(|(index, file)| {
        GatewayProcess::start_process(ProducerId(index), file, &validators, &mut rng, now)
    }));
    let (mut keys, mut attempts) = (vec!["0".to_owned()], Vec::new());
    for _ in 0..STEP_COUNT {
        now.elapsed += Duration::from_millis(10);
        let index = rng.random_range(0..gateways.len());
        let gateway = &mut gateways[index];
        match rng.random_range(0..100) {
            0..20 => validators.append_block(&mut rng),
            20..45 => {
                if let Some(progress) =
                    validators.build_progress(gateway.producer.get_status().committed_height)
                {
                    let leader = Peer::Validator(validators.get_leader());
                    gateway.producer.handle_message(now, leader, Message::Progress(progress));
                    gateway.queue.awaited_height = Height(validators.blocks.len() as u64 - 1);
                }
            }
            45..60 => gateway.finish_seal_jobs(&mut validators, now),
            60..75 => gateway.update_index(&validators),
            75..95 => {
                // The app sends a new key or one of the latest, and retries on every gateway at once.
                keys.extend(rng.random_bool(0.4).then(|| keys.len().to_string()));
                let key = keys[keys.len().saturating_sub(6)..].choose(&mut rng).unwrap();
                for gateway in &mut gateways {
                    attempts.extend(
                        gateway.admit_write(key, now).map(|admission| (key.clone(), gateway.id, admission)),
                    );
                }
            }
            95..99 => gateway.queue.is_lease_requested = true,
            _ => {
                if rng.random_bool(0.5) {
                    index_files[index] = NamedTempFile::new().unwrap();
                }
                *gateway = GatewayProcess::start_process(
                    gateway.id,
                    &index_files[index],
                    &validators,
                    &mut rng,
                    now,
                );
            }
        }
        gateways.iter_mut().for_each(|gateway| gateway.apply_output(&mut validators, now));
    }
    check_history(seed, &validators, &attempts, coverage);
}

fn check_history(
    seed: u64,
    validators: &Validators,
    attempts: &[(String, ProducerId, Admission)],
    coverage: &mut Coverage,
) {
    let mut log = BTreeMap::new();
    for request in validators.read_requests(Height(0), Height(u64::MAX)).requests {
        let earlier = log.insert(request.identity.key_hash, request);
        assert_eq!(earlier, None, "seed {seed}: the key of {request:?} was saved twice");
    }
    coverage.saved_key_count += log.len();
    for (key, gateway, admission) in attempts {
        let receipt: Option<Receipt> = match admission {
            Admission::Saved(receipt) => Some(*receipt),
            Admission::New(receipt) | Admission::Pending(receipt) => receipt.get_result().flatten(),
            _ => unreachable!("a table defers no write"),
        };
        let saved = log.get(&ShortHash::hash_key(key));
        assert!(
            receipt.is_none() || receipt == saved.map(|saved| saved.receipt),
            "seed {seed}: key {key} got {receipt:?}, not {saved:?}"
        );
        let is_foreign = saved.is_some_and(|saved| saved.producer != *gateway);
        coverage.moved_key_count += usize::from(is_foreign && matches!(admission, Admission::New(_)));
        coverage.foreign_receipt_count += usize::from(is_foreign && receipt.is_some());
    }
}

#[test]
fn one_key_is_saved_once_under_crashes_wipes_delays_and_takeovers() {
    let mut coverage = Coverage::default();
    (0..SEED_COUNT).for_each(|seed| run_history(seed, &mut coverage));
    let Coverage { saved_key_count, moved_key_count, foreign_receipt_count } = coverage;
    println!("{coverage:?}");
    assert!(saved_key_count >= 200 && moved_key_count >= 20 && foreign_receipt_count >= 20, "{coverage:?}");
}
