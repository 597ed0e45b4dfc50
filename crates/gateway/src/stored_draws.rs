//! Gives the client the rounds of all writers' stored draws, which it keeps only in memory, and only up to a limit.

use std::sync::Arc;
use std::time::Duration;

use wildgate_beacon::BatchRounds;
use wildgate_payload::DecodedBatch;
use wildgate_types::{Height, History, Round};

use crate::identity::list_draw_rounds;
use crate::local_log::LocalLog;
use crate::state::Gateway;

/// Watching the status would wake a thread at each commit.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The blocks that one call of `set_batch_rounds` covers.
const MAX_LOADED_BLOCK_COUNT: usize = 256;

/// Scans the log, newest block first, at the start and whenever the client asks for it.
pub(crate) async fn request_stored_rounds(gateway: Arc<Gateway>) {
    tokio::spawn(supply_batch_rounds(gateway.clone()));
    loop {
        let rescan_count = gateway.client.get_status().round_rescan_count;
        for height in (1..=gateway.chain_index.get_committed_height().0).rev().map(Height) {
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

/// Loads the payloads on which the cutoffs of another process's draws depend.
async fn supply_batch_rounds(gateway: Arc<Gateway>) {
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
    let block = gateway.log.read_committed_block(height)?;
    for (batch_index, (position, header)) in block.locate_headers().enumerate() {
        if header.draw_count > 0 {
            let batch = gateway.payloads.load_batch(height, batch_index, header).await?;
            rounds.insert(position, list_draw_rounds(&batch).collect());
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
            rounds.extend(list_draw_rounds(&DecodedBatch::from_verified_payload(header, &payload.bytes)));
        }
    }
    Some(rounds)
}
