//! Keeps the `KeyFiles` complete while this gateway holds the write lease: from the log up to its lease fence, and
//! then from receipts. A standby follows the log, so that little is left to index when it takes the lease.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{FutureExt, Stream, StreamExt, stream};
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;
use wildgate_client::{LeaseState, ProducerPhase};
use wildgate_directory::data_dir::DataDir;
use wildgate_node::progress::report_progress;
use wildgate_payload::DecodedBatch;
use wildgate_server::Store;
use wildgate_storage::{LogReader, StorageError};
use wildgate_types::Height;

use crate::expired_keys::ExpiredKeys;
use crate::identity::{IndexUpdate, SavedRequest};
use crate::key_files::KeyFiles;
use crate::key_index::{Checkpoint, IndexError};
use crate::lease::WriteRouter;
use crate::maintenance::FULL_COPY_COUNT;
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
    directory: PathBuf,
    /// It has the hashes of the removed keys.
    network_dir: DataDir,
    /// Saved writes that the `WriteTable` still holds. They outlive a failed update.
    update: IndexUpdate,
    /// The tenure of `update`, and of the writes in the `WriteTable`.
    lease_generation: Option<u64>,
    /// The height and the time of the last fsync.
    last_fsync: (Height, Instant),
}

impl Indexer {
    pub fn new(gateway: Arc<Gateway>, directory: PathBuf, network_dir: DataDir) -> Self {
        Self {
            gateway,
            directory,
            network_dir,
            update: IndexUpdate::default(),
            lease_generation: None,
            last_fsync: (Height(0), Instant::now()),
        }
    }

    /// Returns only if the index has an unknown format.
    pub async fn maintain_index(mut self) -> anyhow::Result<()> {
        loop {
            let Err(error) = self.serve_index().await;
            if matches!(error.downcast_ref(), Some(IndexError::FormatVersion(_))) {
                return Err(
                    error.context(format!("cannot open idempotency.index in {}", self.directory.display()))
                );
            }
            tracing::warn!("writes are refused: {error:#}");
            self.set_pending(format!("{error:#}"));
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    fn set_pending(&self, cause: String) {
        tracing::info!("{cause}");
        self.gateway.set_store_error(Store::KeyIndex, Some(cause));
        self.gateway.writes.table.remove_index();
    }

    async fn open_index(&self) -> anyhow::Result<KeyFiles> {
        let directory = self.directory.clone();
        let first_height = self.gateway.chain_index.read_retained().retention.first_height;
        Ok(spawn_blocking(move || KeyFiles::open(&directory, first_height)).await??)
    }

    /// Gives the table the hashes of the keys below the present floor.
    async fn load_expired_keys(&self) -> anyhow::Result<()> {
        let (gateway, network_dir) = (self.gateway.clone(), self.network_dir.clone());
        let retention = gateway.chain_index.read_retained().retention;
        if gateway.writes.table.get_expiry_height() == retention.first_height {
            return Ok(());
        }
        spawn_blocking(move || {
            let keys = ExpiredKeys::read_from(&network_dir, retention).map_err(|error| {
                let (link, path) =
                    (network_dir.get_path(), network_dir.get_path().read_link().unwrap_or_default());
                anyhow::anyhow!(
                    format!("{error:#}").replace(&*link.to_string_lossy(), &path.to_string_lossy())
                )
            })?;
            gateway.writes.table.replace_expired_keys(keys);
            Ok(())
        })
        .await?
    }

    /// Removes the keys below the floor. The holder of the lease keeps them until it has their hashes.
    async fn expire_keys(&self, index: &KeyFiles) -> anyhow::Result<()> {
        let (index, retention) = (index.clone(), self.gateway.chain_index.read_retained().retention);
        let mut first_height = retention.first_height;
        if self.lease_generation.is_some() {
            if let Err(error) = self.load_expired_keys().await {
                tracing::warn!("the removed keys stay in the index: {error:#}");
            }
            first_height = self.gateway.writes.table.get_expiry_height();
        }
        if let Some(max_file_bytes) = retention.key_file_bytes {
            spawn_blocking(move || index.rotate_files(max_file_bytes, first_height)).await??;
        }
        Ok(())
    }

    async fn serve_index(&mut self) -> anyhow::Result<std::convert::Infallible> {
        let index = self.retry_disk_operation(None, || self.open_index()).await?;
        self.wait_for_fence().await?;
        self.wait_for_blocks().await;
        let mut index = self.discard_foreign_index(index).await?;
        loop {
            // A gateway without a full copy indexes nothing while another one holds the lease.
            if check_continuable(&self.gateway, &index).is_err() {
                drop(index);
                index = self.retry_disk_operation(None, || self.open_index()).await?;
            }
            let status = self.gateway.client.get_status();
            match status.lease {
                LeaseState::Own { generation } => {
                    self.serve_tenure(&index, generation, status.committed_height).await?
                }
                _ => self.follow_log(&index).await?,
            }
        }
    }

    fn set_tenure(&mut self, lease_generation: Option<u64>) {
        if std::mem::replace(&mut self.lease_generation, lease_generation) != lease_generation {
            self.gateway.writes.table.end_tenure();
            self.gateway.writes.table.replace_expired_keys(ExpiredKeys::default());
            self.update = IndexUpdate::default();
        }
    }

    /// Returns once this gateway holds the lease, or needs it while `index` ends below the floor. It requests the lease only
    /// with a current index, so that it can serve it at once.
    async fn follow_log(&mut self, index: &KeyFiles) -> anyhow::Result<()> {
        self.set_tenure(None);
        let gateway = self.gateway.clone();
        let router = gateway.writes.router.as_ref();
        let mut takeover =
            router.map_or_else(|| tokio::sync::watch::channel(true).1, WriteRouter::watch_takeover);
        let mut lease = gateway.client.watch_lease();
        while !matches!(*lease.borrow_and_update(), LeaseState::Own { .. }) {
            if gateway.client.get_status().phase != ProducerPhase::Active {
                // It is superseded.
                return std::future::pending().await;
            }
            gateway.writes.table.remove_index();
            gateway.set_store_error(Store::KeyIndex, None);
            if *takeover.borrow_and_update() {
                if check_continuable(&gateway, index).is_err() {
                    return Ok(());
                }
                let height = gateway.client.get_status().committed_height;
                self.retry_disk_operation(Some(index), || self.index_log(index, height)).await?;
                if *takeover.borrow() && gateway.chain_index.read_readiness().check_ready().is_ok() {
                    tracing::info!(%height, "taking the write lease");
                    gateway.client.request_lease();
                }
            } else if gateway.producer.0 < FULL_COPY_COUNT {
                let height = find_complete_height(&gateway, index.get_height());
                self.retry_disk_operation(Some(index), || self.index_heights(index, height)).await?;
                if let Err(error) = self.fsync_index(index).await {
                    tracing::warn!("{error:#}");
                }
            }
            tokio::select! {
                Ok(()) = lease.changed() => {}
                Ok(()) = takeover.changed() => {}
                () = tokio::time::sleep(UPDATE_INTERVAL) => {}
            }
        }
        Ok(())
    }

    /// Returns once another gateway has taken the lease. `height` must not be below the lease fence of `generation`.
    async fn serve_tenure(
        &mut self,
        index: &KeyFiles,
        generation: u64,
        mut height: Height,
    ) -> anyhow::Result<()> {
        self.set_tenure(Some(generation));
        // After a takeover the gateway stays ready, and its router holds the writes.
        if self.gateway.chain_index.read_readiness().check_ready().is_err() {
            self.set_pending(format!("indexing heights {} to {height}", index.get_height().get_next()));
        }
        self.retry_disk_operation(Some(index), || self.index_log(index, height)).await?;
        self.load_expired_keys().await?;
        self.gateway.writes.table.set_complete_index(index.clone(), generation);
        self.gateway.set_store_error(Store::KeyIndex, None);
        tracing::info!(%height, generation, "accepting writes");
        for round in index.list_draw_rounds() {
            self.gateway.client.request_round(round).await;
        }
        loop {
            tokio::time::sleep(UPDATE_INTERVAL).await;
            let status = self.gateway.client.get_status();
            // A superseded gateway still answers retries.
            if status.lease != (LeaseState::Own { generation }) && status.phase == ProducerPhase::Active {
                tracing::info!(lease = ?status.lease, "another gateway has taken the write lease");
                return Ok(());
            }
            if let Some(error) = self.gateway.writes.table.take_lookup_error() {
                return Err(error.into());
            }
            let update_index = async {
                height = self.index_receipts(index, generation, height).await?;
                self.fsync_index(index).await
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

    /// Expires keys, and fsyncs once per `FSYNC_INTERVAL`.
    async fn fsync_index(&mut self, index: &KeyFiles) -> anyhow::Result<()> {
        self.expire_keys(index).await?;
        let (height, (fsynced_height, fsync_time)) = (index.get_height(), self.last_fsync);
        if height != fsynced_height && fsync_time.elapsed() >= FSYNC_INTERVAL {
            let index = index.clone();
            spawn_blocking(move || index.fsync_file()).await??;
            self.last_fsync = (height, Instant::now());
        }
        Ok(())
    }

    /// Returns a height above which earlier processes have saved nothing.
    async fn wait_for_fence(&self) -> anyhow::Result<Height> {
        let mut status = self.gateway.client.watch_status();
        if status.borrow().phase == ProducerPhase::Fencing {
            self.set_pending("waiting for the validators to commit its fence".to_owned());
        }
        Ok(status.wait_for(|status| status.phase != ProducerPhase::Fencing).await?.committed_height)
    }

    /// After a join, the blocks below the checkpoint arrive in the background.
    async fn wait_for_blocks(&self) {
        let lacks_blocks = |reader: &LogReader| {
            reader.get_first_height()
                > self.gateway.chain_index.read_retained().retention.first_height.max(Height(1))
        };
        while let Some(reader) = self.gateway.log.get_reader().filter(lacks_blocks) {
            self.set_pending(format!("fetching the blocks below height {}", reader.get_first_height()));
            tokio::time::sleep(UPDATE_INTERVAL).await;
        }
    }

    /// Repeats `operation` while the disk fails it, and answers reads and retries meanwhile.
    async fn retry_disk_operation<T, F: Future<Output = anyhow::Result<T>>>(
        &self,
        index: Option<&KeyFiles>,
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
    async fn read_unstored_requests(&self, index: Option<&KeyFiles>) -> anyhow::Result<SavedRequests> {
        let first_height = index.map_or(Height(0), KeyFiles::get_height).get_next();
        let first_height = first_height.max(self.gateway.chain_index.read_retained().retention.first_height);
        let last_height = self.wait_for_fence().await?;
        let (mut updates, mut requests) =
            (self.stream_updates(first_height, last_height), SavedRequests::new());
        while requests.len() < MAX_UNINDEXED_WRITE_COUNT
            && let Some(result) = updates.next().await
        {
            let get_key =
                |request: &SavedRequest| (request.identity.key_hash, request.receipt.first_position);
            requests.extend(result?.0.requests.into_iter().map(|request| (get_key(&request), request)));
        }
        Ok(requests)
    }

    /// The gateways' requests in the order of the log. Each update comes with its last height.
    fn stream_updates(
        &self,
        first_height: Height,
        last_height: Height,
    ) -> impl Stream<Item = anyhow::Result<(IndexUpdate, Height)>> {
        let read_update = move |start: u64| {
            let (gateway, end) = (self.gateway.clone(), last_height.0.min(start + HEIGHTS_PER_UPDATE - 1));
            spawn_blocking(move || {
                read_gateway_requests(&gateway, start..=end).map(|update| (update, Height(end)))
            })
        };
        let starts = (first_height.0..=last_height.0).step_by(HEIGHTS_PER_UPDATE as usize);
        stream::iter(starts)
            .map(read_update)
            .buffered(self.gateway.payloads.thread_count)
            .map(|result| result?)
    }

    /// A file from another network or copy of this network would give receipts for unsaved records.
    async fn discard_foreign_index(&self, index: KeyFiles) -> anyhow::Result<KeyFiles> {
        let first_height = self.gateway.chain_index.read_retained().retention.first_height;
        let is_own = |stored: Checkpoint| {
            build_checkpoint(&self.gateway, stored.height, stored.anchor_height)
                .is_ok_and(|own| own == stored)
        };
        let mut checkpoints = index.list_checkpoints();
        checkpoints.retain(|checkpoint| checkpoint.anchor_height >= first_height);
        if checkpoints.into_iter().all(is_own) {
            return Ok(index);
        }
        tracing::warn!("idempotency.index does not match the committed chain; it is rebuilt");
        spawn_blocking(move || index.remove_files()).await??;
        self.open_index().await
    }

    /// Completes `index` up to `last_height`, and fetches the payloads that it needs.
    async fn index_log(&self, index: &KeyFiles, last_height: Height) -> anyhow::Result<()> {
        check_continuable(&self.gateway, index)?;
        let (gateway, first_height) = (&self.gateway, index.get_height().get_next());
        let log = gateway.log.clone();
        spawn_blocking(move || log.write_records(&[])).await??;
        let first_height = first_height.max(gateway.chain_index.read_retained().retention.first_shard_height);
        gateway.payloads.fetch_missing(first_height, |block| gateway.has_gateway_records(block)).await?;
        self.index_heights(index, last_height).await
    }

    async fn index_heights(&self, index: &KeyFiles, last_height: Height) -> anyhow::Result<()> {
        check_continuable(&self.gateway, index)?;
        let (gateway, first_height) = (&self.gateway, index.get_height().get_next());
        let mut updates = self.stream_updates(first_height, last_height);
        while let Some(result) = updates.next().await {
            let ((update, height), index) = (result?, index.clone());
            let checkpoint = build_checkpoint(gateway, height, height.max(index.get_anchor_height()))?;
            spawn_blocking(move || index.write_update(&update, checkpoint)).await??;
            report_progress();
        }
        Ok(())
    }

    /// Moves the saved writes from memory to `index`. Returns the height up to which it is then complete.
    async fn index_receipts(
        &mut self,
        index: &KeyFiles,
        generation: u64,
        indexed_height: Height,
    ) -> anyhow::Result<Height> {
        // Read first: the receipts up to this height have been issued. A successor's writes bring none.
        let status = self.gateway.client.get_status();
        let height = if status.lease == (LeaseState::Own { generation }) {
            status.committed_height
        } else {
            indexed_height
        };
        while !self.gateway.writes.table.take_saved_writes(
            &mut self.update,
            self.gateway.producer,
            WRITES_PER_LOCK,
        ) {
            tokio::task::yield_now().await;
        }
        if height == indexed_height && self.update.requests.is_empty() && self.update.draw_rounds.is_empty() {
            return Ok(height);
        }
        let receipt_heights = self.update.requests.iter().map(|request| request.receipt.height);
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

/// After this error the index is opened again, and then starts at the floor.
fn check_continuable(gateway: &Gateway, index: &KeyFiles) -> anyhow::Result<()> {
    let (height, first_height) =
        (index.get_height(), gateway.chain_index.read_retained().retention.first_height);
    anyhow::ensure!(
        height.get_next() >= first_height,
        "the index ends at height {height}, below the retained height {first_height}"
    );
    Ok(())
}

/// The height up to which the log has stored every payload above `indexed_height`.
fn find_complete_height(gateway: &Gateway, indexed_height: Height) -> Height {
    let Some(reader) = gateway.log.get_reader().filter(LogReader::has_all_blocks) else {
        return indexed_height;
    };
    let stored_height = reader.get_committed_height();
    let missing_height = reader.list_missing_heights(indexed_height.get_next(), 1).pop();
    missing_height.map_or(stored_height, |height| Height(height.0 - 1))
}

fn is_disk_error(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(IndexError::Io(_)))
        || matches!(error.downcast_ref(), Some(StorageError::Io { .. } | StorageError::Failed { .. }))
}

fn build_checkpoint(gateway: &Gateway, height: Height, anchor_height: Height) -> anyhow::Result<Checkpoint> {
    let anchor_hash = gateway.log.read_committed_block(anchor_height)?.compute_hash();
    Ok(Checkpoint { height, anchor_height, anchor_hash })
}

/// Release 0.5.0 has removed the shards of some retained heights. If their only copy is damaged, their keys are lost too.
fn check_lost_for_good(gateway: &Gateway, height: Height) -> anyhow::Result<()> {
    let first_height = gateway.chain_index.read_retained().retention.first_height;
    anyhow::ensure!(height >= first_height, "height {height} was removed while it was indexed");
    tracing::warn!("the records of height {height} are lost, so their idempotency keys are unknown");
    Ok(())
}

fn read_gateway_requests(
    gateway: &Gateway,
    heights: impl Iterator<Item = u64>,
) -> anyhow::Result<IndexUpdate> {
    let mut update = IndexUpdate::default();
    for height in heights.map(Height) {
        let block = gateway.log.read_committed_block(height)?;
        if !gateway.has_gateway_records(&block) {
            continue;
        }
        let mut payloads = gateway.log.read_written_payloads(height);
        if payloads.is_none() && height < gateway.chain_index.read_retained().retention.first_shard_height {
            // A read error is no loss, so it fails the update.
            payloads = gateway.log.read_archived_payloads(&block)?;
            if payloads.is_none() {
                check_lost_for_good(gateway, height)?;
                continue;
            }
        }
        for (batch_index, (position, header)) in block.locate_headers().enumerate() {
            if gateway.is_gateway_batch(header) {
                let batch = match payloads.as_ref().and_then(|payloads| payloads.get(batch_index)) {
                    Some(payload) => Arc::new(DecodedBatch::from_verified_payload(header, &payload.bytes)),
                    None => Handle::current().block_on(gateway.payloads.load_batch(
                        height,
                        batch_index,
                        header,
                    ))?,
                };
                update.add_batch(&batch, header.producer, position, height);
            }
        }
    }
    Ok(update)
}
