//! What the gateway's tasks and routes share, and its account of itself.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use futures::future::BoxFuture;
use wildgate_api::Problem;
use wildgate_client::Client;
use wildgate_directory::working_directory::expand_working_directory;
use wildgate_http::LatencyHistogram;
use wildgate_node::{NodeReport, SUPERSESSION_COUNTER};
use wildgate_payload::{DecodedBatch, LabelFilter};
use wildgate_server::{ChainIndex, LogSource, Readiness, Store};
use wildgate_types::{
    BatchHeader, Block, BlsSignature, CommitProof, Digest, Height, History, Position, ProducerId, Round,
};

use crate::activity::ActivityLog;
use crate::admission::WriteAdmitter;
use crate::label_index::LabelIndex;
use crate::local_log::LocalLog;
use crate::payloads::PayloadStore;
use crate::request_faults::RequestFaults;
use crate::skipped_rounds::SkippedRounds;
use crate::trusted::TrustedValidator;
use crate::write_trace::WriteTracer;

pub(crate) struct Gateway {
    pub producer: ProducerId,
    pub gateway_count: u16,
    /// That of a batch without requests.
    pub empty_shards_root: Digest,
    pub client: Client,
    pub chain_index: Arc<ChainIndex>,
    pub log: Arc<LocalLog>,
    pub payloads: PayloadStore,
    pub labels: Arc<LabelIndex>,
    pub skipped_rounds: Arc<SkippedRounds>,
    pub writes: Arc<WriteAdmitter>,
    pub activity: Arc<ActivityLog>,
    pub request_faults: Arc<RequestFaults>,
    pub write_tracer: WriteTracer,
    pub write_latency: LatencyHistogram,
    pub buffered_body_bytes: Arc<AtomicUsize>,
    pub trusted_validator: Option<Arc<TrustedValidator>>,
    /// For the supervisor.
    pub report: tokio::sync::watch::Sender<NodeReport>,
}

impl Gateway {
    /// See [`Readiness::set_store_error`](wildgate_server::Readiness::set_store_error).
    pub fn set_store_error(&self, store: Store, error: Option<String>) {
        let previous = self.chain_index.read_readiness().clone();
        self.chain_index.set_store_error(store, error.as_deref().map(expand_working_directory));
        if previous != *self.chain_index.read_readiness() {
            self.publish_report();
        }
    }

    /// Whether a gateway has written records or tombstones in the batch. Embedded clients have their own idempotency keys.
    pub fn is_gateway_batch(&self, header: &BatchHeader) -> bool {
        header.producer.0 < self.gateway_count && header.shards_root != self.empty_shards_root
    }

    pub fn has_gateway_records(&self, block: &Block) -> bool {
        block.list_headers().any(|header| self.is_gateway_batch(header))
    }

    pub fn publish_report(&self) {
        let status = self.client.get_status();
        let pending = self.chain_index.read_readiness().get_cause().map(str::to_owned);
        self.report.send_replace(NodeReport {
            is_ready: pending.is_none(),
            pending,
            committed_height: status.committed_height,
            view: status.view,
            leader: status.leader,
            counters: self.list_counters(),
            lacks_voting_state: false,
        });
    }
}

impl History for Gateway {
    fn get_latest_proof(&self) -> Option<CommitProof> {
        self.log.get_latest_proof()
    }

    fn read_block(&self, height: Height) -> Option<Block> {
        self.log.read_block(height)
    }
}

impl LogSource for Gateway {
    fn load_batch<'a>(
        &'a self,
        height: Height,
        batch_index: usize,
        header: &'a BatchHeader,
    ) -> BoxFuture<'a, Result<Arc<DecodedBatch>, Problem>> {
        Box::pin(async move {
            let batch = self.payloads.load_batch(height, batch_index, header).await;
            batch
                .map_err(|error| Problem::create_unavailable(expand_working_directory(&format!("{error:#}"))))
        })
    }

    fn decode_stored_range(
        &self,
        height: Height,
        batch_index: usize,
        indexes: Range<usize>,
    ) -> Option<DecodedBatch> {
        DecodedBatch::from_verified_range(&self.log.read_payload(height, batch_index)?, indexes)
    }

    fn has_batch(&self, height: Height, batch_index: usize) -> bool {
        self.log.has_payload(height, batch_index)
    }

    fn find_candidate(&self, position: Position, filter: &LabelFilter) -> Position {
        self.labels.find_candidate(position, filter)
    }

    fn can_fetch_skipped_rounds(&self) -> bool {
        true
    }

    fn fetch_skipped_round(&self, round: Round) -> BoxFuture<'_, Option<BlsSignature>> {
        Box::pin(self.skipped_rounds.fetch_signature(round))
    }

    /// The client tracks its own draws, whereas the producer of another may have stopped for good.
    fn request_round(&self, round: Round) {
        self.client.try_request_round(round);
    }

    fn get_taken_round(&self) -> Round {
        self.client.get_taken_round().max(self.request_faults.get_expiring_round())
    }

    fn list_counters(&self) -> BTreeMap<String, u64> {
        let totals = self.client.get_status().counters.list_totals().into_iter();
        let totals = totals.chain([("blocks_fetched", self.payloads.count_fetched_blocks())]);
        let mut counters: BTreeMap<_, _> = totals.map(|(name, total)| (name.to_owned(), total)).collect();
        if matches!(*self.chain_index.read_readiness(), Readiness::Superseded(_)) {
            counters.insert(SUPERSESSION_COUNTER.to_owned(), 1);
        }
        for (kind, count) in self.client.get_transport().get_sent_counts() {
            counters.insert(format!("messages_sent.{kind}"), count.message_count);
            counters.insert(format!("message_bytes_sent.{kind}"), count.byte_count);
        }
        counters
    }

    fn get_directory(&self) -> Option<std::path::PathBuf> {
        Some(self.log.get_reader()?.get_directory().to_owned())
    }

    fn get_write_latency(&self) -> Option<&LatencyHistogram> {
        Some(&self.write_latency)
    }
}
