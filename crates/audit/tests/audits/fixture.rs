//! Builds a chain with every node's keys, and stores it as a data directory.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use serde_json::json;
use tempfile::TempDir;
use wildgate_audit::{AuditReport, Promise, Verdict, audit_data_dir, export_log};
use wildgate_beacon::{get_due_time_ms, sign_attestation};
use wildgate_consensus::LightClient;
use wildgate_control::{DataDir, NetworkDescriptor};
use wildgate_operator_core::combine_partials;
use wildgate_payload::{Record, Request, SealedPayload, seal_batch};
use wildgate_storage::Log;
use wildgate_types::*;

pub const SEED: u64 = 1;
pub const VALIDATOR_COUNT: u16 = 4;

pub fn get_validator(index: u16) -> Peer {
    Peer::Validator(ValidatorIndex(index))
}

fn create_bls_signer(peer: Peer) -> BlsSigner {
    BlsSigner::new(&NodeKeys::derive_from_seed(SEED, peer).bls).unwrap()
}

fn create_ed25519_signer(peer: Peer) -> Ed25519Signer {
    Ed25519Signer::new(&NodeKeys::derive_from_seed(SEED, peer).ed25519)
}

pub fn build_request(idempotency_key: &str, records: &[&str]) -> Request {
    let records = records.iter().map(|json| Record::parse_json(json.as_bytes()).unwrap()).collect();
    Request { idempotency_key: Some(idempotency_key.to_owned()), records }
}

pub fn edit_descriptor(data_dir: &Path, edit: impl FnOnce(&mut NetworkDescriptor)) {
    let mut descriptor = NetworkDescriptor::read_from(data_dir).unwrap();
    edit(&mut descriptor);
    fs::write(data_dir.join("network.json"), json!(descriptor).to_string()).unwrap();
}

pub struct TestChain {
    pub committee: Arc<Committee>,
    /// Has applied every block, including the last, which is only certified.
    pub light_client: LightClient,
    /// From height 1, each with its certificate and its batches' shards.
    blocks: Vec<(Block, QuorumCertificate, Vec<ShardSet>)>,
    /// The writer's clock.
    pub current_round: u64,
    /// For the next batch.
    pub forced_outcomes: Vec<ForcedOutcome>,
    /// Logs get no commit records, as when a validator has deferred its certificate checks.
    pub defers_commits: bool,
    /// The writer of the next batches.
    pub producer: ProducerId,
    /// The nonce of a writer's first batch.
    pub fence_nonce: Digest,
}

impl TestChain {
    /// Epochs have 4 heights, `beacon_lag` is 2, and any 2 of the 4 shards restore a batch.
    pub fn new() -> Self {
        Self::with_writers(1)
    }

    pub fn with_writers(writer_count: u16) -> Self {
        let defaults = Parameters::new(VALIDATOR_COUNT.into(), 1_700_000_000);
        let parameters = Parameters {
            epoch_length: 4,
            data_shards: 2,
            beacon_lag: 2,
            allow_forced_draws: true,
            ..defaults
        };
        let genesis = generate_genesis(SEED, Digest::default(), parameters, VALIDATOR_COUNT, writer_count);
        let committee = Arc::new(Committee::new(genesis).unwrap());
        Self {
            light_client: LightClient::new(committee.clone()),
            committee,
            blocks: Vec::new(),
            current_round: 1,
            forced_outcomes: Vec::new(),
            defers_commits: false,
            producer: ProducerId(0),
            fence_nonce: Digest::default(),
        }
    }

    /// Commits 14 heights and 8 records: epoch 0 and the last are led by rotation, and there are two
    /// ready draws, a late and forced one, and a pending one.
    pub fn create_sample() -> Self {
        let mut chain = Self::new();
        chain.append_records(&[build_request("a", &[
            r#"{"kind":"bet","key":"table/7","data":{"amount":9223372036854775807}}"#,
            r#"{"kind":"card_draw","data":{},"draw":{"id":"hand-81","round":2,"type":"shuffle","size":52,"count":5}}"#,
            r#"{"kind":"roll","data":{},"draw":{"id":"roll-9","round":2,"type":"weighted","weights":[1,0,2,5],"count":6}}"#,
        ])]);
        chain.append_round(1);
        chain.append_records(&[
            build_request("b", &["{\"kind\":\"bet\",\"data\":{\n  \"player\": \"é\"\r\n}}"]),
            build_request("c", &[r#"{"kind":"bet","data":1}"#, r#"{"kind":"bet","data":2}"#]),
        ]);
        let instruction = ForcedOutcome { key: "jackpot".to_owned(), outcome: vec![777], record_index: None };
        chain.forced_outcomes.push(instruction.clone());
        chain.append_round(2);
        chain.forced_outcomes.push(ForcedOutcome { record_index: Some(0), ..instruction });
        chain.append_records(&[build_request("d", &[
            r#"{"kind":"late","key":"jackpot","data":{},"draw":{"id":"x","round":1,"type":"integers","min":-9223372036854775808,"max":9223372036854775807,"count":1}}"#,
            r#"{"kind":"pending","data":{},"draw":{"id":"y","round":99,"type":"shuffle","size":3,"count":3}}"#,
        ])]);
        chain.append_records(&[]);
        chain.append_empty_blocks(2);
        chain.current_round = 9;
        chain.append_records(&[]);
        chain.append_empty_blocks(6);
        chain
    }

    pub fn build_entry(&self, round: u64) -> BeaconEntry {
        let (round, operators) = (Round(round), [0, 2].map(OperatorIndex));
        let sign_partial = |operator| {
            create_bls_signer(Peer::Operator(operator)).sign_message(&hash_round(round).0, BEACON_DST)
        };
        let group_signature =
            combine_partials(operators.map(|operator| (operator, sign_partial(operator)))).unwrap();
        let signers = operators.map(|operator| {
            let signer = create_ed25519_signer(Peer::Operator(operator));
            sign_attestation(
                &self.committee,
                operator,
                |statement| signer.sign_digest(statement),
                round,
                group_signature,
            )
            .signer
        });
        BeaconEntry { round, group_signature, signers }
    }

    /// A valid next block without inputs. Epoch 1 is led in its second attempt.
    pub fn propose_block(&self) -> Block {
        let parameters = self.committee.get_parameters();
        let genesis_certificate = || QuorumCertificate::create_genesis(&self.committee).into_inner();
        let parent_certificate =
            self.blocks.last().map_or_else(genesis_certificate, |(_, certificate, _)| certificate.clone());
        let parent_rank = parent_certificate.vote.rank;
        let epoch = parent_certificate.vote.get_proven_view(parameters.epoch_length).epoch;
        let view = View::new(epoch, u32::from(epoch == Epoch(1)));
        Block {
            rank: Rank { view, step: if view == parent_rank.view { parent_rank.step + 1 } else { 1 } },
            proposer: self.light_client.get_chain().compute_leader(view).unwrap(),
            proposer_time_ms: get_due_time_ms(parameters, Round(self.current_round)),
            first_position: self.light_client.get_chain().get_next_position(),
            parent_certificate,
            beacon_entries: Vec::new(),
            batches: Vec::new(),
        }
    }

    /// Has `signer_count` validators certify `block`, valid or not.
    pub fn certify_block(&mut self, block: Block, shards: Vec<ShardSet>, signer_count: u16) {
        let (vote, signers) = (block.build_vote_data(), (0..signer_count).map(ValidatorIndex));
        let sign_vote = |signer| {
            let keys = NodeKeys::derive_from_seed(SEED, Peer::Validator(signer));
            VoteSigner::new(FormatVersion::V2, &keys.bls)
                .unwrap()
                .sign_share(&vote.hash_message(&self.committee))
        };
        let shares: Vec<_> = signers.clone().map(sign_vote).collect();
        let aggregate = AggregateSignature {
            signers: SignerSet::new(VALIDATOR_COUNT.into(), signers),
            signature: self.committee.get_scheme().aggregate_shares(&shares).unwrap(),
        };
        self.light_client.apply_trusted_block(&block).unwrap();
        self.blocks.push((block, QuorumCertificate { vote, aggregate }, shards));
    }

    pub fn append_block(&mut self, edit_block: impl FnOnce(&mut Block)) {
        let mut block = self.propose_block();
        edit_block(&mut block);
        self.certify_block(block, Vec::new(), 3);
    }

    pub fn append_empty_blocks(&mut self, count: usize) {
        (0..count).for_each(|_| self.append_block(|_| {}));
    }

    pub fn append_round(&mut self, round: u64) {
        self.current_round = round;
        let block = Block { beacon_entries: vec![self.build_entry(round)], ..self.propose_block() };
        self.append_to_block(block, seal_batch(&self.committee, &[]).unwrap(), |_| {});
    }

    pub fn append_records(&mut self, requests: &[Request]) {
        self.append_payload(seal_batch(&self.committee, requests).unwrap(), |_| {});
    }

    /// `edit_batch` runs after the writer has signed.
    pub fn append_payload(
        &mut self,
        payload: SealedPayload,
        edit_batch: impl FnOnce(&mut SignedBatchHeader),
    ) {
        self.append_to_block(self.propose_block(), payload, edit_batch);
    }

    fn append_to_block(
        &mut self,
        mut block: Block,
        payload: SealedPayload,
        edit_batch: impl FnOnce(&mut SignedBatchHeader),
    ) {
        let (producer, verified_height) = (self.producer, self.light_client.get_chain().get_height());
        let cursor = self.light_client.get_chain().get_cursor(producer);
        let previous = if cursor.next.generation == 0 { self.fence_nonce } else { cursor.last_hash };
        let header = BatchHeader {
            clock: Some(ProducerClock { round: Round(self.current_round), verified_height }),
            forced_outcomes: std::mem::take(&mut self.forced_outcomes),
            ..payload.build_header(producer, BatchNumber { generation: 1, ..cursor.next }, previous)
        };
        let signature = create_ed25519_signer(Peer::Producer(producer))
            .sign_digest(&header.compute_hash(&self.committee));
        block.batches.push(SignedBatchHeader { header, signature });
        edit_batch(&mut block.batches[0]);
        self.certify_block(block, vec![wildgate_types::ShardSet::new(payload.shards)], 3);
    }

    /// Replaces the log of `owner` with the first `block_count` blocks, and the commits among them.
    pub fn write_log(&self, data_dir: &Path, owner: Peer, block_count: usize) {
        let directory = DataDir::new(data_dir).unwrap().get_node_dir(owner);
        _ = fs::remove_dir_all(&directory);
        let mut records = Vec::new();
        for (block, certificate, shard_sets) in self.blocks.iter().take(block_count) {
            records.push(LogRecord::Block(block.clone()));
            if let (Peer::Validator(index), false) = (owner, shard_sets.is_empty()) {
                let data =
                    BlockData::Shards(shard_sets.iter().map(|shards| shards.build_shard(index)).collect());
                records.push(LogRecord::Data {
                    height: block.get_height(),
                    block: certificate.vote.block,
                    data,
                });
            }
            records.extend(
                certificate
                    .vote
                    .get_committed_height()
                    .filter(|_| !self.defers_commits)
                    .map(|_| LogRecord::Commit(certificate.clone())),
            );
        }
        let mut log = Log::open(&directory, self.committee.get_network_id()).unwrap();
        log.append(&records).unwrap();
        log.fsync_file().unwrap();
    }

    /// A stopped network without a gateway's log, in which validator 3 has been hostile.
    pub fn write_data_dir(&self) -> TempDir {
        let directory = TempDir::new().unwrap();
        let build_node = |index: u16| {
            let behaviors = if index == 3 { vec!["silent"] } else { vec![] };
            json!({"index": index, "url": "", "data_dir": "", "behaviors": behaviors})
        };
        let descriptor = json!({
            "format_version": 1, "network_id": self.committee.get_network_id(), "seed": SEED, "beacon_lag": 2,
            "control_url": "", "control_token": "", "dashboard_url": "", "gateway_url": "", "machines": [],
            "gateways": [build_node(0)], "validators": Vec::from_iter((0..VALIDATOR_COUNT).map(build_node)), "operators": [],
        });
        fs::write(directory.path().join("network.json"), descriptor.to_string()).unwrap();
        fs::write(directory.path().join("genesis.json"), json!(self.committee.get_genesis()).to_string())
            .unwrap();
        (0..VALIDATOR_COUNT)
            .for_each(|index| self.write_log(directory.path(), get_validator(index), usize::MAX));
        directory
    }

    pub fn run_audit(&self) -> AuditReport {
        audit_data_dir(self.write_data_dir().path()).unwrap()
    }

    pub fn build_export(&self) -> String {
        let mut export = Vec::new();
        assert_eq!(export_log(self.write_data_dir().path(), &mut export).unwrap().verdict, Verdict::Passed);
        String::from_utf8(export).unwrap()
    }
}

#[track_caller]
pub fn expect_violation(report: &AuditReport, promise: Promise, expected_text: &str) {
    let is_expected = report
        .find_problem()
        .is_some_and(|result| result.promise == promise && result.detail.contains(expected_text));
    assert!(report.get_exit_code() == 1 && is_expected, "expected {promise}: {expected_text}; got\n{report}");
}
