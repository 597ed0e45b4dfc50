//! What the gateway's tasks and routes share, and its account of itself.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use wildgate_api::Problem;
use wildgate_client::{Client, ProducerPhase, WriteError};
use wildgate_node::NodeReport;
use wildgate_payload::DecodedBatch;
use wildgate_server::{ChainIndex, LatencyHistogram, LogSource};
use wildgate_types::{BatchHeader, Block, CommitProof, Height, History, ProducerId};

use crate::activity::ActivityLog;
use crate::local_log::LocalLog;
use crate::payloads::PayloadStore;
use crate::trusted::TrustedValidator;
use crate::write_table::WriteTable;

pub(crate) struct Gateway {
    pub producer: ProducerId,
    pub client: Client,
    pub chain_index: Arc<ChainIndex>,
    pub log: Arc<LocalLog>,
    pub payloads: PayloadStore,
    pub writes: Mutex<WriteTable>,
    pub activity: Arc<ActivityLog>,
    pub write_latency: LatencyHistogram,
    pub buffered_body_bytes: AtomicUsize,
    pub trusted_validator: Option<Arc<TrustedValidator>>,
    /// For the supervisor.
    pub report: tokio::sync::watch::Sender<NodeReport>,
}

impl Gateway {
    /// Why a new write would get 503.
    pub fn get_pending(&self) -> Option<String> {
        self.describe_supersession().or_else(|| self.writes.lock().get_refusal().map(str::to_owned))
    }

    pub fn describe_supersession(&self) -> Option<String> {
        let ProducerPhase::Superseded { generation } = self.client.get_status().phase else { return None };
        Some(WriteError::Superseded { generation }.to_string())
    }

    pub fn publish_report(&self) {
        let (status, pending) = (self.client.get_status(), self.get_pending());
        self.report.send_replace(NodeReport {
            is_ready: pending.is_none(),
            pending,
            committed_height: status.committed_height,
            view: status.view,
            leader: status.leader,
            counters: self.list_counters(),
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
            batch.map_err(|error| Problem::create_unavailable(format!("{error:#}")))
        })
    }

    fn list_counters(&self) -> BTreeMap<String, u64> {
        let totals = self.client.get_status().counters.list_totals().into_iter();
        let totals = totals.chain([("blocks_fetched", self.payloads.count_fetched_blocks())]);
        let mut counters: BTreeMap<_, _> = totals.map(|(name, total)| (name.to_owned(), total)).collect();
        for (kind, count) in self.client.get_transport().get_sent_counts() {
            counters.insert(format!("messages_sent.{kind}"), count.message_count);
            counters.insert(format!("message_bytes_sent.{kind}"), count.byte_count);
        }
        counters
    }

    fn get_write_latency(&self) -> Option<&LatencyHistogram> {
        Some(&self.write_latency)
    }
}
