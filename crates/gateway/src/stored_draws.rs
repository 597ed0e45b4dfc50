//! Requests the rounds of all writers' stored draws, which the client keeps only in memory, and only up to a limit.

use std::sync::Arc;
use std::time::Duration;

use wildgate_payload::DecodedBatch;
use wildgate_types::{Height, History, Round};

use crate::identity::list_draw_rounds;
use crate::local_log::LocalLog;
use crate::state::Gateway;

/// Watching the status would wake a thread at each commit.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Scans the log, newest block first, at the start and whenever the client asks for it.
pub(crate) async fn request_stored_rounds(gateway: Arc<Gateway>) {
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
