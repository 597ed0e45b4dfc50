//! An unsigned log in memory, for the tests of the read routes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::{self, ThreadId};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use wildgate_api::Problem;
use wildgate_payload::{DecodedBatch, LabelFilter, Record, Request, seal_batch};
use wildgate_types::*;

use crate::reader::ReadState;
use crate::{ChainIndex, LogSource, ReadLimits};

pub(crate) struct TestLog {
    index: Arc<ChainIndex>,
    /// Each has one batch.
    blocks: Mutex<Vec<(Block, Blob)>>,
    runtime_thread: ThreadId,
    pub load_count: AtomicUsize,
    /// If set, the log has an exact index of labels, with pages of this size.
    pub index_page_batch_count: Mutex<Option<usize>>,
    /// A load at this height fails after a minute.
    pub damaged_height: Mutex<Option<Height>>,
}

impl TestLog {
    /// The reader caches only the batches in use.
    pub fn create_reader() -> (Arc<Self>, ReadState) {
        let genesis = generate_genesis(1, Digest::default(), Parameters::new(4, 0), 4, 1);
        let index = Arc::new(ChainIndex::new(Arc::new(Committee::new(genesis).unwrap())));
        index.set_pending(None);
        let ((blocks, load_count, index_page_batch_count, damaged_height), runtime_thread) =
            (Default::default(), thread::current().id());
        let log = Arc::new(Self {
            index: index.clone(),
            blocks,
            runtime_thread,
            load_count,
            index_page_batch_count,
            damaged_height,
        });
        let limits = ReadLimits::on_current_runtime(1, 32 << 20);
        (log.clone(), ReadState::new(index, log, limits))
    }

    pub fn append_batch(&self, texts: impl IntoIterator<Item = String>) {
        self.append_block(texts, Vec::new());
    }

    /// The entries of `rounds` have no valid signatures.
    pub fn append_block(&self, texts: impl IntoIterator<Item = String>, rounds: Vec<Round>) {
        let signers = [0, 1].map(|index| OperatorSignature {
            operator: OperatorIndex(index),
            signature: ByteArray::default(),
        });
        let create_entry = |round| BeaconEntry { round, group_signature: ByteArray::default(), signers };
        let committee = self.index.get_committee();
        let records = texts.into_iter().map(|text| Record::parse_json(text.as_bytes()).unwrap()).collect();
        let sealed = seal_batch(committee, &[Request { idempotency_key: None, records }]).unwrap();
        let header = sealed.build_header(ProducerId(0), BatchNumber::default(), Digest::default());
        let mut parent_certificate = QuorumCertificate::create_genesis(committee).into_inner();
        parent_certificate.vote.height = self.index.get_committed_height();
        let block = Block {
            rank: Rank::default(),
            proposer: ValidatorIndex(0),
            proposer_time_ms: 0,
            first_position: Position(self.index.get_record_count()),
            parent_certificate,
            beacon_entries: rounds.into_iter().map(create_entry).collect(),
            batches: vec![SignedBatchHeader { header, signature: ByteArray::default() }],
        };
        self.blocks.lock().push((block.clone(), sealed.payload));
        self.index.append_block(&block);
    }
}

impl History for TestLog {
    fn get_latest_proof(&self) -> Option<CommitProof> {
        assert_ne!(thread::current().id(), self.runtime_thread, "a proof is built on the runtime's thread");
        let mut child = self.blocks.lock().last()?.0.clone();
        child.parent_certificate.vote = child.build_vote_data();
        Some(CommitProof { certificate: child.parent_certificate.clone(), child })
    }

    fn read_block(&self, height: Height) -> Option<Block> {
        Some(self.blocks.lock().get(height.0.checked_sub(1)? as usize)?.0.clone())
    }
}

impl LogSource for TestLog {
    fn load_batch<'a>(
        &'a self,
        height: Height,
        _: usize,
        header: &'a BatchHeader,
    ) -> BoxFuture<'a, Result<Arc<DecodedBatch>, Problem>> {
        Box::pin(async move {
            self.load_count.fetch_add(1, Ordering::Relaxed);
            tokio::task::yield_now().await;
            let is_damaged = *self.damaged_height.lock() == Some(height);
            if is_damaged {
                tokio::time::sleep(std::time::Duration::from_secs(60)).await;
                return Err(Problem::create_unavailable("damaged"));
            }
            let payload = &self.blocks.lock()[height.0 as usize - 1].1;
            Ok(Arc::new(DecodedBatch::from_verified_payload(header, payload)))
        })
    }

    fn decode_stored_range(
        &self,
        height: Height,
        _: usize,
        indexes: std::ops::Range<usize>,
    ) -> Option<DecodedBatch> {
        DecodedBatch::from_verified_range(&self.blocks.lock()[height.0 as usize - 1].1, indexes)
    }

    fn has_batch(&self, height: Height, _: usize) -> bool {
        *self.damaged_height.lock() != Some(height)
    }

    fn find_candidate(&self, position: Position, filter: &LabelFilter) -> Position {
        let Some(page_batch_count) = *self.index_page_batch_count.lock() else { return position };
        let blocks = self.blocks.lock();
        let first_index = blocks.partition_point(|(block, _)| block.get_end_position() <= position);
        let page_end = (first_index + 1).next_multiple_of(page_batch_count).min(blocks.len());
        let misses = blocks[first_index..page_end].iter().take_while(|(block, payload)| {
            DecodedBatch::from_verified_payload(&block.batches[0].header, payload)
                .list_matches(0, filter)
                .next()
                .is_none()
        });
        misses.last().map_or(position, |(block, _)| block.get_end_position())
    }

    fn list_counters(&self) -> BTreeMap<String, u64> {
        BTreeMap::new()
    }
}
