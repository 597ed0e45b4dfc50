//! Gives the client the rounds of all producers' stored draws, which it keeps only in memory, and only up to a limit.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use wildgate_beacon::BatchRounds;
use wildgate_payload::{DecodedBatch, read_draw};
use wildgate_types::{Height, History, KeptDraw, Round};

use crate::local_log::LocalLog;
use crate::maintenance::FULL_COPY_COUNT;
use crate::state::Gateway;

/// Watching the status would wake a thread at each commit.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The blocks that one call of `set_batch_rounds` covers.
const MAX_LOADED_BLOCK_COUNT: usize = 256;
/// Divided by the square of the number of writers: the blocks that `fetch_new_draws` fetches in one `POLL_INTERVAL`.
const FETCH_COUNT_SCALE: usize = 1_000;

/// Scans the log, newest block first, at the start and whenever the client asks for it.
pub(crate) async fn request_stored_rounds(gateway: Arc<Gateway>) {
    if gateway.producer.0 >= FULL_COPY_COUNT {
        tokio::spawn(fetch_new_draws(gateway.clone()));
    }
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
    let writer_count = gateway.chain_index.get_committee().get_genesis().writers.len();
    let mut height = gateway.chain_index.get_committed_height();
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let last_height = std::mem::replace(&mut height, gateway.chain_index.get_committed_height());
        let find_draws = |height| {
            let block = gateway.log.read_block(height)?;
            let batch_index = block.list_headers().position(|header| header.draw_count > 0)?;
            Some((height, batch_index))
        };
        let batches = (last_height.0 + 1..=height.0).rev().map(Height).filter_map(find_draws);
        for (height, batch_index) in batches.take(FETCH_COUNT_SCALE.div_ceil(writer_count.pow(2))) {
            if let Err(error) = gateway.payloads.fetch_payload(height, batch_index).await {
                tracing::debug!("cannot fetch the draws at height {height}: {error:#}");
            }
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
