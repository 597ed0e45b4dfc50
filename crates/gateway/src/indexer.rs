//! Keeps the `KeyIndex` complete: from the log after a start or a failure, and then from receipts.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context as _;
use futures::{StreamExt, stream};
use tokio::task::spawn_blocking;
use wildgate_client::ProducerPhase;
use wildgate_payload::DecodedBatch;
use wildgate_types::{BatchHeader, Block, Height, Position};

use crate::identity::IndexUpdate;
use crate::key_index::{IndexError, KeyIndex};
use crate::state::Gateway;

const UPDATE_INTERVAL: Duration = Duration::from_millis(250);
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
    has_been_ready: bool,
}

impl Indexer {
    pub fn new(gateway: Arc<Gateway>, path: PathBuf) -> Self {
        Self { gateway, path, update: IndexUpdate::default(), has_been_ready: false }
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

    /// Reads stay available once the gateway has caught up: they do not depend on this index.
    fn set_pending(&self, cause: String) {
        tracing::info!("{cause}");
        if !self.has_been_ready {
            self.gateway.chain_index.set_pending(Some(cause.clone()));
        }
        self.gateway.writes.lock().set_index(Err(cause));
        self.gateway.publish_report();
    }

    async fn serve_index(&mut self) -> anyhow::Result<std::convert::Infallible> {
        let path = self.path.clone();
        let index = spawn_blocking(move || KeyIndex::open(&path)).await??;
        let mut status = self.gateway.client.watch_status();
        if status.borrow().phase == ProducerPhase::Fencing {
            self.set_pending("waiting for the validators to commit its fence".to_owned());
        }
        // Earlier processes saved nothing above the fence.
        let mut height =
            status.wait_for(|status| status.phase != ProducerPhase::Fencing).await?.committed_height;
        self.index_log(&index, height).await?;
        self.gateway.writes.lock().set_index(Ok(index.clone()));
        self.gateway.chain_index.set_pending(self.gateway.describe_supersession());
        self.has_been_ready = true;
        tracing::info!(%height, "accepting writes");
        self.gateway.publish_report();
        loop {
            tokio::time::sleep(UPDATE_INTERVAL).await;
            if let Some(cause) = self.gateway.writes.lock().get_index_error() {
                anyhow::bail!(cause);
            }
            height = self.index_receipts(&index, height).await?;
        }
    }

    /// Completes `index` up to `last_height`, with whatever the gateway's writer has saved.
    async fn index_log(&self, index: &KeyIndex, last_height: Height) -> anyhow::Result<()> {
        let (gateway, first_height) = (&self.gateway, index.get_height().get_next());
        if !self.has_been_ready {
            self.set_pending(format!("indexing heights {first_height} to {last_height}"));
        }
        let log = gateway.log.clone();
        spawn_blocking(move || log.write_records(&[])).await??;
        gateway.payloads.fetch_missing(first_height, |block| has_own_records(gateway, block)).await?;

        let read_update = |start: u64| {
            let (gateway, end) = (gateway.clone(), last_height.0.min(start + HEIGHTS_PER_UPDATE - 1));
            spawn_blocking(move || {
                read_own_requests(&gateway, start..=end).map(|update| (update, Height(end)))
            })
        };
        let starts = (first_height.0..=last_height.0).step_by(HEIGHTS_PER_UPDATE as usize);
        let mut updates = stream::iter(starts).map(read_update).buffered(gateway.payloads.thread_count);
        while let Some(result) = updates.next().await {
            let ((update, height), index) = (result??, index.clone());
            spawn_blocking(move || index.write_update(&update, height)).await??;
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
        while !self.gateway.writes.lock().take_saved_writes(&mut self.update, WRITES_PER_LOCK) {
            tokio::task::yield_now().await;
        }
        if height == indexed_height && self.update.requests.is_empty() && self.update.draw_rounds.is_empty() {
            return Ok(height);
        }
        let (index, update) = (index.clone(), std::mem::take(&mut self.update));
        let (result, update) = spawn_blocking(move || (index.write_update(&update, height), update)).await?;
        if let Err(error) = result {
            self.update = update;
            return Err(error.into());
        }
        for requests in update.requests.chunks(WRITES_PER_LOCK) {
            self.gateway.writes.lock().evict_keys(requests);
            tokio::task::yield_now().await;
        }
        Ok(height)
    }
}

fn is_own_batch(gateway: &Gateway, header: &BatchHeader) -> bool {
    header.producer == gateway.producer && header.record_count > 0
}

fn has_own_records(gateway: &Gateway, block: &Block) -> bool {
    block.list_headers().any(|header| is_own_batch(gateway, header))
}

fn read_own_requests(gateway: &Gateway, heights: impl Iterator<Item = u64>) -> anyhow::Result<IndexUpdate> {
    let mut update = IndexUpdate::default();
    for height in heights.map(Height) {
        let block = gateway.log.read_committed_block(height)?;
        if !has_own_records(gateway, &block) {
            continue;
        }
        let payloads = gateway.log.read_written_payloads(height);
        let payloads = payloads.with_context(|| format!("the payloads of height {height} are damaged"))?;
        let mut position = block.first_position;
        for (header, payload) in block.list_headers().zip(payloads) {
            if is_own_batch(gateway, header) {
                update.add_batch(
                    &DecodedBatch::from_verified_payload(header, &payload.bytes),
                    position,
                    height,
                );
            }
            position = Position(position.0 + u64::from(header.record_count));
        }
    }
    Ok(update)
}
