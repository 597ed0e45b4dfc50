//! Gets the records of committed batches: from the local log, or from the validators' shards.
//!
//! A fetched payload is verified once, before it is stored; a stored one is only decompressed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::Context as _;
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use wildgate_client::shards::FetchedBlock;
use wildgate_client::{Client, Commit};
use wildgate_node::progress::report_progress;
use wildgate_payload::{DecodedBatch, SealedPayload, verify_payload};
use wildgate_types::{BatchHeader, Blob, Block, Committee, Height, LogRecord, Round};

use crate::local_log::{LocalLog, build_data_record};

/// A reader that has met a missing payload is expected to read on for this long.
const READER_LIFETIME: Duration = Duration::from_secs(10);
/// The payloads that are being fetched for readers, in total. A larger block is fetched alone.
const MAX_FETCH_BYTES: usize = 32 << 20;
/// A reader waits this long for `fetch_tail`, whose group may also have an unavailable block.
const MAX_TAIL_WAIT: Duration = Duration::from_secs(2);

pub(crate) struct PayloadStore {
    committee: Arc<Committee>,
    client: Client,
    log: Arc<LocalLog>,
    /// The groups of blocks that are decoded at once.
    pub thread_count: usize,
    /// Make the readers of one missing block share a fetch.
    fetch_locks: Mutex<BTreeMap<Height, Arc<tokio::sync::Mutex<()>>>>,
    /// The blocks that `fetch_tail` is fetching.
    tail_heights: watch::Sender<BTreeSet<Height>>,
    fetch_budget: Semaphore,
    fetched_block_count: AtomicU64,
    /// When a reader last met a missing payload.
    last_miss_time: Mutex<Option<Instant>>,
}

impl PayloadStore {
    pub fn new(committee: Arc<Committee>, client: Client, log: Arc<LocalLog>, thread_count: usize) -> Self {
        let fetch_budget = Semaphore::new(MAX_FETCH_BYTES);
        let (fetch_locks, tail_heights, fetched_block_count, last_miss_time) = Default::default();
        Self {
            committee,
            client,
            log,
            thread_count,
            fetch_locks,
            tail_heights,
            fetch_budget,
            fetched_block_count,
            last_miss_time,
        }
    }

    pub fn count_fetched_blocks(&self) -> u64 {
        self.fetched_block_count.load(Ordering::Relaxed)
    }

    pub fn has_recent_reader(&self) -> bool {
        self.last_miss_time.lock().is_some_and(|time| time.elapsed() < READER_LIFETIME)
    }

    /// Decompresses on the calling thread.
    pub async fn load_batch(
        &self,
        height: Height,
        batch_index: usize,
        header: &BatchHeader,
    ) -> anyhow::Result<Arc<DecodedBatch>> {
        let payload = match self.log.read_payload(height, batch_index) {
            Some(payload) => payload,
            None => {
                *self.last_miss_time.lock() = Some(Instant::now());
                self.fetch_payload(height, batch_index).await?
            }
        };
        Ok(Arc::new(DecodedBatch::from_verified_payload(header, &payload)))
    }

    fn get_fetch_lock(&self, height: Height) -> Arc<tokio::sync::Mutex<()>> {
        let mut locks = self.fetch_locks.lock();
        locks.retain(|_, lock| Arc::strong_count(lock) > 1);
        locks.entry(height).or_default().clone()
    }

    /// Unlike `load_batch`, it does not make the gateway fetch the rest of the log for a reader.
    pub async fn fetch_payload(&self, height: Height, batch_index: usize) -> anyhow::Result<Blob> {
        let _guard = self.get_fetch_lock(height).lock_owned().await;
        let mut tail_heights = self.tail_heights.subscribe();
        _ = timeout(MAX_TAIL_WAIT, tail_heights.wait_for(|heights| !heights.contains(&height))).await;
        if let Some(payload) = self.log.read_payload(height, batch_index) {
            return Ok(payload);
        }
        let block = self.log.read_committed_block(height)?;
        let _permit =
            self.fetch_budget.acquire_many(block.sum_payload_bytes().min(MAX_FETCH_BYTES) as u32).await;
        let group = self.client.get_fetcher().stream_groups([block]).try_concat().await?;
        // The reader is served even if the disk is full; the log's writer task reports that.
        let (group, _) = self.store_group(group).await?;
        let payload = group.into_iter().flat_map(|fetched| fetched.payloads).nth(batch_index);
        payload.with_context(|| format!("the block at height {height} has no batch {batch_index}"))
    }

    /// `fetch_missing` for the blocks that readers are likely to need now, so that each is fetched once. One task calls it.
    pub async fn fetch_tail(&self, first_height: Height) -> anyhow::Result<()> {
        let claim_block = |block: &Block| {
            let height = block.get_height();
            let has_reader =
                self.fetch_locks.lock().get(&height).is_some_and(|lock| Arc::strong_count(lock) > 1);
            !has_reader && self.tail_heights.send_if_modified(|heights| heights.insert(height))
        };
        let result = self.fetch_missing(first_height, claim_block).await;
        self.tail_heights.send_modify(BTreeSet::clear);
        result
    }

    /// Fetches and stores the payloads that the log lacks, from `first_height` up to its current end, of the
    /// blocks that pass `filter`. Goes on past an unavailable block, and then returns the first error.
    pub async fn fetch_missing(
        &self,
        first_height: Height,
        filter: impl Fn(&Block) -> bool,
    ) -> anyhow::Result<()> {
        let heights = self
            .log
            .get_reader()
            .map_or_else(Vec::new, |reader| reader.list_missing_heights(first_height, usize::MAX));
        let read_error = Mutex::new(None);
        let read_block = |height| {
            self.log.read_committed_block(height).map_err(|error| *read_error.lock() = Some(error)).ok()
        };
        let blocks = heights.into_iter().filter_map(read_block).filter(filter);
        let groups = self.client.get_fetcher().stream_groups(blocks);
        let mut results = std::pin::pin!(
            groups.map(|group| async { self.store_group(group?).await }).buffer_unordered(self.thread_count)
        );
        let mut outcome = Ok(());
        while let Some(result) = results.next().await {
            match result {
                Ok((_, write_result)) => {
                    write_result?;
                    report_progress();
                }
                Err(error) => outcome = outcome.and(Err(error)),
            }
        }
        read_error.lock().take().map_or(outcome, Err)
    }

    /// Returns the verified group, and the result of writing it.
    async fn store_group(
        &self,
        mut group: Vec<FetchedBlock>,
    ) -> anyhow::Result<(Vec<FetchedBlock>, anyhow::Result<()>)> {
        let (committee, log) = (self.committee.clone(), self.log.clone());
        let (group, draw_rounds, write_result) = spawn_blocking(move || {
            let (records, draw_rounds) = verify_group(&committee, &mut group);
            let write_result = log.write_records(&records);
            (group, draw_rounds, write_result)
        })
        .await?;
        for fetched in &group {
            self.tail_heights.send_if_modified(|heights| heights.remove(&fetched.block.get_height()));
        }
        self.fetched_block_count.fetch_add(group.len() as u64, Ordering::Relaxed);
        // The gateway that wrote these draws may be gone.
        for round in draw_rounds {
            self.client.request_round(round).await;
        }
        Ok((group, write_result.map_err(Into::into)))
    }
}

/// Adds the payloads of other producers' empty batches, such as fences, which then need no fetch.
pub(crate) fn add_empty_payloads(commit: &mut Commit, empty: &SealedPayload) {
    let headers = commit.segment.blocks.iter().flat_map(Block::list_headers);
    for (header, payload) in headers.zip(commit.payloads.iter_mut().flatten()) {
        if header.record_count == 0 && header.shards_root == empty.shard_tree.get_root() {
            payload.get_or_insert_with(|| empty.build_stored_payload());
        }
    }
}

/// Empties each payload that does not match its header, so that it reads as placeholders. Returns the
/// group's data records, and the rounds that its draws name.
fn verify_group(committee: &Committee, group: &mut [FetchedBlock]) -> (Vec<LogRecord>, BTreeSet<Round>) {
    let (mut records, mut draw_rounds) = (Vec::new(), BTreeSet::new());
    for FetchedBlock { block, payloads } in group {
        let verify_batch = |(header, payload): (_, &mut Blob)| {
            let (batch, stored) = verify_payload(committee, header, payload.clone());
            draw_rounds.extend(batch.list_draw_rounds());
            *payload = stored.bytes.clone();
            stored
        };
        records
            .push(build_data_record(block, block.list_headers().zip(payloads).map(verify_batch).collect()));
    }
    (records, draw_rounds)
}
