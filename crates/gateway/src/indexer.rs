//! Keeps the `KeyIndex` complete: from the log after a start or a failure, and then from receipts.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{FutureExt, Stream, StreamExt, stream};
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;
use wildgate_client::ProducerPhase;
use wildgate_node::progress::report_progress;
use wildgate_payload::DecodedBatch;
use wildgate_server::Store;
use wildgate_storage::StorageError;
use wildgate_types::Height;

use crate::identity::IndexUpdate;
use crate::key_index::{Checkpoint, IndexError, KeyIndex};
use crate::state::Gateway;
use crate::write_table::{MAX_UNINDEXED_WRITE_COUNT, SavedRequests};

const UPDATE_INTERVAL: Duration = Duration::from_millis(250);
/// After a power loss, writes wait until the heights since the last fsync are indexed again: 20 ms per second of full load.
const FSYNC_INTERVAL: Duration = Duration::from_secs(4);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The writes that are moved per acquisition of the lock that admissions take.
const WRITES_PER_LOCK: usize = 256;
/// The heights of one update from the log.
const HEIGHTS_PER_UPDATE: u64 = 16;

pub(crate) struct Indexer {
    gateway: Arc<Gateway>,
    path: PathBuf,
    /// Saved writes that the `WriteTable` still holds. They outlive a failed update.
    update: IndexUpdate,
}

impl Indexer {
    pub fn new(gateway: Arc<Gateway>, path: PathBuf) -> Self {
        Self { gateway, path, update: IndexUpdate::default() }
    }

    /// Returns only if the index has an unknown format.
    pub async fn maintain_index(mut self) -> anyhow::Result<()> {
        loop {
            let Err(error) = self.serve_index().await;
            if matches!(error.downcast_ref(), Some(IndexError::FormatVersion(_))) {
                return Err(error.context(format!("cannot open {}", self.path.display())));
            }
            tracing::warn!("writes are refused: {error:#}");
            self.set_pending(format!("{error:#}"));
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    fn set_pending(&self, cause: String) {
        tracing::info!("{cause}");
        self.gateway.set_store_error(Store::KeyIndex, Some(cause));
        self.gateway.writes.table.set_index(None);
    }

    async fn serve_index(&mut self) -> anyhow::Result<std::convert::Infallible> {
        let open_index = || {
            let path = self.path.clone();
            async { Ok(spawn_blocking(move || KeyIndex::open(&path)).await??) }
        };
        let index = self.retry_disk_operation(None, open_index).await?;
        let mut height = self.wait_for_fence().await?;
        let index = self.discard_foreign_index(index).await?;
        self.set_pending(format!("indexing heights {} to {height}", index.get_height().get_next()));
        self.retry_disk_operation(Some(&index), || self.index_log(&index, height)).await?;
        self.gateway.writes.table.set_index(Some(index.clone()));
        self.gateway.set_store_error(Store::KeyIndex, None);
        tracing::info!(%height, "accepting writes");
        let (mut fsynced_height, mut fsync_time) = (Height(0), Instant::now());
        loop {
            tokio::time::sleep(UPDATE_INTERVAL).await;
            if let Some(error) = self.gateway.writes.table.take_lookup_error() {
                return Err(error.into());
            }
            let update_index = async {
                height = self.index_receipts(&index, height).await?;
                if height > fsynced_height && fsync_time.elapsed() >= FSYNC_INTERVAL {
                    let index = index.clone();
                    spawn_blocking(move || index.fsync_file()).await??;
                    (fsynced_height, fsync_time) = (height, Instant::now());
                }
                anyhow::Ok(())
            };
            let cause = match update_index.await {
                Err(error) if matches!(error.downcast_ref(), Some(IndexError::Damage(_))) => {
                    return Err(error);
                }
                // After a failed write, `index` and the `WriteTable` still have every key, so retries are answered.
                result => result.err().map(|error| format!("{error:#}")),
            };
            self.gateway.set_store_error(Store::KeyIndex, cause.clone());
            if let Some(cause) = cause {
                tracing::warn!("new writes are refused: {cause}");
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
    }

    /// Returns a height above which earlier processes have saved nothing.
    async fn wait_for_fence(&self) -> anyhow::Result<Height> {
        let mut status = self.gateway.client.watch_status();
        if status.borrow().phase == ProducerPhase::Fencing {
            self.set_pending("waiting for the validators to commit its fence".to_owned());
        }
        Ok(status.wait_for(|status| status.phase != ProducerPhase::Fencing).await?.committed_height)
    }

    /// Repeats `operation` while the disk fails it, and answers reads and retries meanwhile.
    async fn retry_disk_operation<T, F: Future<Output = anyhow::Result<T>>>(
        &self,
        index: Option<&KeyIndex>,
        operation: impl Fn() -> F,
    ) -> anyhow::Result<T> {
        // Not polled during `operation`, so it must hold no lock across an await. Its blocking tasks continue.
        let mut log_scan = std::pin::pin!(self.read_unstored_requests(index).fuse());
        loop {
            let cause = match operation().await {
                Err(error) if is_disk_error(&error) => format!("{error:#}"),
                result => return result,
            };
            tracing::warn!("new writes are refused: {cause}");
            self.gateway.set_store_error(Store::KeyIndex, Some(cause));
            // The scan fetches missing blocks one by one, so `operation` is much faster once there is space.
            if let Ok(result) = tokio::time::timeout(RETRY_DELAY, &mut log_scan).await {
                let requests = result?;
                self.gateway.writes.table.set_partial_index(index.cloned(), requests);
                self.gateway.chain_index.allow_reads();
            }
        }
    }

    /// Returns the requests that `index` lacks. The retry of a request beyond
    /// `MAX_UNINDEXED_WRITE_COUNT` is refused like a new write.
    async fn read_unstored_requests(&self, index: Option<&KeyIndex>) -> anyhow::Result<SavedRequests> {
        let first_height = index.map_or(Height(0), KeyIndex::get_height).get_next();
        let last_height = self.wait_for_fence().await?;
        let (mut updates, mut requests) =
            (self.stream_updates(first_height, last_height), SavedRequests::new());
        while requests.len() < MAX_UNINDEXED_WRITE_COUNT
            && let Some(result) = updates.next().await
        {
            for (identity, receipt) in result?.0.requests {
                // As in `KeyIndex::find_request`, the first request with a key counts.
                requests.entry(identity.key_hash).or_insert((identity.records_hash, receipt));
            }
        }
        Ok(requests)
    }

    /// The writer's requests in the order of the log. Each update comes with its last height.
    fn stream_updates(
        &self,
        first_height: Height,
        last_height: Height,
    ) -> impl Stream<Item = anyhow::Result<(IndexUpdate, Height)>> {
        let read_update = move |start: u64| {
            let (gateway, end) = (self.gateway.clone(), last_height.0.min(start + HEIGHTS_PER_UPDATE - 1));
            spawn_blocking(move || {
                read_own_requests(&gateway, start..=end).map(|update| (update, Height(end)))
            })
        };
        let starts = (first_height.0..=last_height.0).step_by(HEIGHTS_PER_UPDATE as usize);
        stream::iter(starts)
            .map(read_update)
            .buffered(self.gateway.payloads.thread_count)
            .map(|result| result?)
    }

    /// A file from another network, writer or copy of this network would give receipts for unsaved records.
    async fn discard_foreign_index(&self, index: KeyIndex) -> anyhow::Result<KeyIndex> {
        let is_own = |stored: Checkpoint| {
            build_checkpoint(&self.gateway, stored.height, stored.anchor_height)
                .is_ok_and(|own| own == stored)
        };
        if index.get_checkpoint().is_none_or(is_own) {
            return Ok(index);
        }
        tracing::warn!("{} does not match the committed chain; it is rebuilt", self.path.display());
        Ok(spawn_blocking(move || index.clear_entries()).await??)
    }

    /// Completes `index` up to `last_height`, with whatever the gateway's writer has saved.
    async fn index_log(&self, index: &KeyIndex, last_height: Height) -> anyhow::Result<()> {
        let (gateway, first_height) = (&self.gateway, index.get_height().get_next());
        let log = gateway.log.clone();
        spawn_blocking(move || log.write_records(&[])).await??;
        gateway.payloads.fetch_missing(first_height, |block| gateway.has_own_records(block)).await?;

        let mut updates = self.stream_updates(first_height, last_height);
        while let Some(result) = updates.next().await {
            let ((update, height), index) = (result?, index.clone());
            let checkpoint = build_checkpoint(gateway, height, height.max(index.get_anchor_height()))?;
            spawn_blocking(move || index.write_update(&update, checkpoint)).await??;
            report_progress();
        }
        for round in index.list_draw_rounds() {
            gateway.client.request_round(round).await;
        }
        Ok(())
    }

    /// Moves the saved writes from memory to `index`. Returns the height up to which it is then complete.
    async fn index_receipts(&mut self, index: &KeyIndex, indexed_height: Height) -> anyhow::Result<Height> {
        // Read first: the receipts up to this height have been issued. A successor's writes bring none.
        let status = self.gateway.client.get_status();
        let height =
            if status.phase == ProducerPhase::Active { status.committed_height } else { indexed_height };
        while !self.gateway.writes.table.take_saved_writes(&mut self.update, WRITES_PER_LOCK) {
            tokio::task::yield_now().await;
        }
        if height == indexed_height && self.update.requests.is_empty() && self.update.draw_rounds.is_empty() {
            return Ok(height);
        }
        let receipt_heights = self.update.requests.iter().map(|(_, receipt)| receipt.height);
        let anchor_height = receipt_heights.fold(height.max(index.get_anchor_height()), Height::max);
        let checkpoint = build_checkpoint(&self.gateway, height, anchor_height)?;
        let (index, update) = (index.clone(), std::mem::take(&mut self.update));
        let (result, update) =
            spawn_blocking(move || (index.write_update(&update, checkpoint), update)).await?;
        if let Err(error) = result {
            self.update = update;
            return Err(error.into());
        }
        for requests in update.requests.chunks(WRITES_PER_LOCK) {
            self.gateway.writes.table.evict_keys(requests);
            tokio::task::yield_now().await;
        }
        Ok(height)
    }
}

fn is_disk_error(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(IndexError::Io(_)))
        || matches!(error.downcast_ref(), Some(StorageError::Io { .. } | StorageError::Failed { .. }))
}

fn build_checkpoint(gateway: &Gateway, height: Height, anchor_height: Height) -> anyhow::Result<Checkpoint> {
    let anchor_hash = gateway.log.read_committed_block(anchor_height)?.compute_hash();
    Ok(Checkpoint { producer: gateway.producer, height, anchor_height, anchor_hash })
}

fn read_own_requests(gateway: &Gateway, heights: impl Iterator<Item = u64>) -> anyhow::Result<IndexUpdate> {
    let mut update = IndexUpdate::default();
    for height in heights.map(Height) {
        let block = gateway.log.read_committed_block(height)?;
        if !gateway.has_own_records(&block) {
            continue;
        }
        let payloads = gateway.log.read_written_payloads(height);
        for (batch_index, (position, header)) in block.locate_headers().enumerate() {
            if gateway.is_own_batch(header) {
                let batch = match payloads.as_ref().and_then(|payloads| payloads.get(batch_index)) {
                    Some(payload) => Arc::new(DecodedBatch::from_verified_payload(header, &payload.bytes)),
                    None => Handle::current().block_on(gateway.payloads.load_batch(
                        height,
                        batch_index,
                        header,
                    ))?,
                };
                update.add_batch(&batch, position, height);
            }
        }
    }
    Ok(update)
}
