//! Gives the client the rounds of all producers' stored draws, which it keeps only in memory, and only up to a limit.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use wildgate_beacon::BatchRounds;
use wildgate_payload::{DecodedBatch, read_draw};
use wildgate_types::{Height, History, KeptDraw, ProducerId, Round};

use crate::local_log::LocalLog;
use crate::maintenance::FULL_COPY_COUNT;
use crate::state::Gateway;

/// Watching the status would wake a thread at each commit.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The blocks that one call of `set_batch_rounds` covers.
const MAX_LOADED_BLOCK_COUNT: usize = 256;
/// Divided by the square of the number of writers: the blocks with draws that a task fetches in one `POLL_INTERVAL`.
const FETCH_COUNT_SCALE: usize = 1_000;
/// A gateway asks the others whether they are ready at this interval.
const READINESS_INTERVAL: Duration = Duration::from_secs(5);

/// Scans the log, newest block first, at the start and whenever the client asks for it.
pub(crate) async fn request_stored_rounds(gateway: Arc<Gateway>) {
    if gateway.producer.0 >= FULL_COPY_COUNT {
        tokio::spawn(fetch_new_draws(gateway.clone()));
    }
    tokio::spawn(fetch_uncopied_draws(gateway.clone()));
    loop {
        let rescan_count = gateway.client.get_status().round_rescan_count;
        let first_height = gateway.chain_index.read_retained().retention.first_height.0.max(1);
        request_kept_rounds(&gateway).await;
        for height in (first_height..=gateway.chain_index.get_committed_height().0).rev().map(Height) {
            let mut rounds = list_stored_rounds(&gateway.log, height).unwrap_or_default();
            rounds.dedup();
            rounds.retain(|round| !gateway.chain_index.read_ledger(|ledger| ledger.contains_round(*round)));
            for round in rounds {
                gateway.client.request_round(round).await;
            }
            tokio::task::yield_now().await;
        }
        while gateway.client.get_status().round_rescan_count == rescan_count {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

/// Those of the draws that `retain` has removed while they were pending.
async fn request_kept_rounds(gateway: &Gateway) {
    let kept_draws = gateway.chain_index.read_retained().kept_draws.clone();
    for round in BTreeSet::from_iter(kept_draws.iter().filter_map(parse_round)) {
        if !gateway.chain_index.read_ledger(|ledger| ledger.contains_round(round)) {
            gateway.client.request_round(round).await;
        }
    }
}

fn parse_round(draw: &KeptDraw) -> Option<Round> {
    Some(read_draw(draw.record.as_bytes())?.round)
}

/// A gateway without a full copy fetches the latest blocks with draws, which requests their rounds. Those draws then
/// become ready even if their producers stop. It leaves out the blocks from before it was readable.
async fn fetch_new_draws(gateway: Arc<Gateway>) {
    while gateway.chain_index.read_readiness().check_readable().is_err() {
        tokio::time::sleep(POLL_INTERVAL / 10).await;
    }
    let mut height = gateway.chain_index.get_committed_height();
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let last_height = std::mem::replace(&mut height, gateway.chain_index.get_committed_height());
        let heights = (last_height.0 + 1..=height.0).rev().map(Height);
        let batches = heights.filter_map(|height| Some((height, find_draw_batch(&gateway, height)?)));
        for (height, batch_index) in batches.take(compute_fetch_count(&gateway)) {
            if let Err(error) = gateway.payloads.fetch_payload(height, batch_index).await {
                tracing::debug!("cannot fetch the draws at height {height}: {error:#}");
            }
        }
    }
}

fn compute_fetch_count(gateway: &Gateway) -> usize {
    FETCH_COUNT_SCALE.div_ceil(gateway.chain_index.get_committee().get_genesis().writers.len().pow(2))
}

/// The index of the block's first batch with a draw.
fn find_draw_batch(gateway: &Gateway, height: Height) -> Option<usize> {
    gateway.log.read_block(height)?.list_headers().position(|header| header.draw_count > 0)
}

/// Returns once this gateway is readable, and none is ready that keeps a full copy or has a lower index.
async fn wait_for_missing_copy(gateway: &Gateway) {
    while gateway.chain_index.read_readiness().check_readable().is_err()
        || has_ready_predecessor(gateway).await
    {
        tokio::time::sleep(READINESS_INTERVAL).await;
    }
}

async fn has_ready_predecessor(gateway: &Gateway) -> bool {
    if gateway.producer.0 < FULL_COPY_COUNT && gateway.chain_index.read_readiness().check_ready().is_ok() {
        return true;
    }
    let Some(router) = &gateway.writes.router else { return false };
    for index in 0..gateway.producer.0.max(FULL_COPY_COUNT) {
        if router.is_gateway_ready(ProducerId(index)).await {
            return true;
        }
    }
    false
}

/// A header does not name its draws' rounds. So while no gateway keeps a full copy, one fetches each block with draws
/// that its log lacks, newest first. It needs no disk space for that.
async fn fetch_uncopied_draws(gateway: Arc<Gateway>) {
    let mut fetched_height = Height(0);
    loop {
        tokio::time::sleep(READINESS_INTERVAL).await;
        wait_for_missing_copy(&gateway).await;
        let first_height =
            gateway.chain_index.read_retained().retention.first_shard_height.max(fetched_height.get_next());
        let (last_height, mut fetch_count, mut is_complete) =
            (gateway.chain_index.get_committed_height(), 0, true);
        for height in (first_height.0..=last_height.0).rev().map(Height) {
            tokio::task::yield_now().await;
            let is_missing = |index: &usize| gateway.log.read_payload(height, *index).is_none();
            let Some(batch_index) = find_draw_batch(&gateway, height).filter(is_missing) else { continue };
            if let Err(error) = gateway.payloads.fetch_payload(height, batch_index).await {
                tracing::debug!("cannot fetch the draws at height {height}: {error:#}");
                is_complete = false;
            }
            fetch_count += 1;
            if fetch_count % compute_fetch_count(&gateway) == 0 {
                tokio::time::sleep(POLL_INTERVAL).await;
                wait_for_missing_copy(&gateway).await;
            }
        }
        if is_complete {
            fetched_height = last_height;
        }
    }
}

/// Loads the payloads on which the cutoffs of another process's draws depend.
pub(crate) async fn supply_batch_rounds(gateway: Arc<Gateway>) {
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let status = gateway.client.get_status();
        let Some(first_height) = status.required_payload_height else { continue };
        let mut rounds = BatchRounds::new();
        for height in (first_height.0..=status.committed_height.0).take(MAX_LOADED_BLOCK_COUNT).map(Height) {
            if let Err(error) = load_batch_rounds(&gateway, height, &mut rounds).await {
                tracing::warn!("cannot load the draws at height {height}: {error:#}");
                break;
            }
            tokio::task::yield_now().await;
        }
        if !rounds.is_empty() {
            gateway.client.set_batch_rounds(rounds).await;
        }
    }
}

async fn load_batch_rounds(
    gateway: &Gateway,
    height: Height,
    rounds: &mut BatchRounds,
) -> anyhow::Result<()> {
    let retained = gateway.chain_index.read_retained().clone();
    if height < retained.retention.first_height {
        // A draw without a cutoff is pending, and so it is kept.
        let positions = gateway.chain_index.read_ledger(|ledger| ledger.list_uncovered_positions(height));
        for draw in retained.kept_draws.iter().filter(|draw| draw.height == height) {
            if let Some(&position) = positions.iter().filter(|&&position| position <= draw.position).max() {
                rounds.entry(position).or_default().extend(parse_round(draw));
            }
        }
        return Ok(());
    }
    let block = gateway.log.read_committed_block(height)?;
    for (batch_index, (position, header)) in block.locate_headers().enumerate() {
        if header.draw_count > 0 {
            let batch = gateway.payloads.load_batch(height, batch_index, header).await?;
            rounds.insert(position, batch.list_draw_rounds().collect());
        }
    }
    Ok(())
}

/// `None` without a draw or a stored payload. The fetch of a payload requests its rounds.
fn list_stored_rounds(log: &LocalLog, height: Height) -> Option<Vec<Round>> {
    let block = log.read_block(height)?;
    block.list_headers().find(|header| header.draw_count > 0)?;
    let mut rounds = Vec::new();
    for (header, payload) in block.list_headers().zip(log.read_payloads(height)?) {
        if header.draw_count > 0 {
            rounds.extend(DecodedBatch::from_verified_payload(header, &payload.bytes).list_draw_rounds());
        }
    }
    Some(rounds)
}
