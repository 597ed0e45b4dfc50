//! Records what the trace needs of the log: commits, ready rounds, cutoffs, and the batches that were open at a crash.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::runtime::Handle;
use wildgate_beacon::BeaconLedger;
use wildgate_findings::convert_leaf_hash;
use wildgate_node::tracer::{get_monotonic_time_us, get_trace_header, record_event};
use wildgate_trace::{Event, GapCause};
use wildgate_types::merkle::hash_leaf;
use wildgate_types::{Block, Committee, Height, History};

use crate::local_log::LocalLog;
use crate::state::Gateway;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(50);
/// A write has its position in the trace within this many heartbeats of its commit.
const TRACE_LAG_HEARTBEAT_COUNT: usize = 20;
/// Of other producers, after a crash. The holder of a forwarded write saves it in one of its next batches.
const MAX_FOREIGN_BATCH_COUNT: usize = 256;

pub(crate) struct CommitTracer {
    beacon_lag: u64,
    /// The rounds that are committed and not ready, each with the height of its entry.
    shallow_rounds: VecDeque<(Height, u64)>,
    /// Of this process's last `Event::Commit`.
    uncovered_heights: Option<Vec<Range<u64>>>,
}

impl CommitTracer {
    /// `log` ends at `height`.
    pub fn new(committee: &Committee, log: &LocalLog, height: Height) -> Self {
        let beacon_lag = committee.get_parameters().beacon_lag.into();
        let mut tracer = Self { beacon_lag, shallow_rounds: VecDeque::new(), uncovered_heights: None };
        let shallow_heights = (height.0.saturating_sub(beacon_lag) + 1..=height.0).map(Height);
        shallow_heights
            .filter_map(|height| log.read_block(height))
            .for_each(|block| tracer.add_rounds(&block));
        tracer
    }

    fn add_rounds(&mut self, block: &Block) {
        self.shallow_rounds
            .extend(block.list_beacon_entries().map(|entry| (block.get_height(), entry.round.0)));
    }

    /// Takes each block in order, before any response depends on it. `ledger` ends with it.
    pub fn record_commit(&mut self, block: &Block, ledger: &BeaconLedger) {
        self.add_rounds(block);
        let height = block.get_height().0;
        let ready_count =
            self.shallow_rounds.partition_point(|(entry, _)| entry.0 + self.beacon_lag <= height);
        let uncovered_heights = Vec::from_iter(ledger.list_uncovered_heights());
        if ready_count > 0
            || self.uncovered_heights.as_ref() != Some(&uncovered_heights)
            || block.list_headers().any(|header| header.draw_count > 0)
        {
            let ready_rounds = self.shallow_rounds.drain(..ready_count).map(|(_, round)| round).collect();
            self.uncovered_heights = Some(uncovered_heights.clone());
            record_event(Event::Commit { height, ready_rounds, uncovered_heights });
        }
    }
}

/// Ends the gap of an earlier process, and then tells the supervisor that this one is not suspended.
pub(crate) async fn send_heartbeats(
    gateway: Arc<Gateway>,
    crash_height: Option<Height>,
    read_runtime: Handle,
) {
    let Some(header) = get_trace_header() else { return };
    while gateway.chain_index.read_readiness().check_readable().is_err() {
        tokio::time::sleep(HEARTBEAT_INTERVAL / 5).await;
    }
    let mut heights = VecDeque::from([gateway.chain_index.get_committed_height(); TRACE_LAG_HEARTBEAT_COUNT]);
    if let Some(crash_height) = crash_height {
        let task = read_runtime.spawn(record_batches(gateway.clone(), crash_height, heights[0]));
        task.await.expect("the runtime lasts as long as the process");
        record_event(Event::GapEnd { cause: GapCause::Crash });
    }
    loop {
        heights.push_back(gateway.chain_index.get_committed_height());
        header.traced_height.store(heights.pop_front().unwrap_or_default().0, Ordering::Relaxed);
        header.heartbeat_us.store(get_monotonic_time_us(), Ordering::Relaxed);
        tokio::time::sleep(HEARTBEAT_INTERVAL).await;
    }
}

/// A write in a batch that cannot be loaded keeps its unknown outcome.
async fn record_batches(gateway: Arc<Gateway>, traced_height: Height, last_height: Height) {
    let mut foreign_count = 0;
    for height in (traced_height.0 + 1..=last_height.0).map(Height) {
        let Some(block) = gateway.read_block(height) else { continue };
        for (batch_index, (first_position, header)) in block.locate_headers().enumerate() {
            let is_own = header.producer == gateway.producer;
            if header.record_count == 0 || (!is_own && foreign_count == MAX_FOREIGN_BATCH_COUNT) {
                continue;
            }
            foreign_count += usize::from(!is_own);
            let Ok(batch) = gateway.payloads.load_batch(height, batch_index, header).await else { continue };
            let records = batch.list_range(0..header.record_count as usize);
            let hashes = records.map(|record| convert_leaf_hash(hash_leaf(record))).collect();
            record_event(Event::Batch { first_position: first_position.0, height: height.0, hashes });
        }
        // Reads share this thread.
        tokio::task::yield_now().await;
    }
}
