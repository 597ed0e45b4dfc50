//! Restores this validator's missing shards: from a gateway's copy, or else from the shards of its peers.
//!
//! The validator votes after the first pass, after its first failure, or after `MAX_VOTE_DELAY`: no vote depends on
//! an old shard, so a longer abstention could only cost the quorum. The repair is complete only once the validator
//! durably holds every shard that it may have voted for before a loss.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use futures::StreamExt;
use tokio::sync::{Notify, watch};
use tokio::time::sleep;
use wildgate_payload::rebuild_shard;
use wildgate_shards::{FetchedBlock, OwnShards};
use wildgate_storage::StorageError;
use wildgate_types::{Block, BlockData, Height, History, LogRecord, Shard};

use crate::Validator;
use crate::offload::run_computation;
use crate::requests::DriverRequest;

/// Covers the repair after a restart. That of a wiped log grows with the log (journal/long-runs.md).
const MAX_VOTE_DELAY: Duration = Duration::from_secs(1);

/// Lets the peers commit the block too, and lets one request cover several missed blocks.
const MIN_PASS_DELAY: Duration = Duration::from_millis(500);
/// The delay doubles up to this while passes leave heights unrestored.
const MAX_PASS_DELAY: Duration = Duration::from_secs(16);

/// A leader that withholds shards makes a third of the validators repair, each with requests to a quarter
/// of them. The passes are spread over this time per validator; at once, they time out the next leader.
const SPREAD_PER_VALIDATOR: Duration = Duration::from_millis(40);

/// Writing a whole repaired log back at once would delay the fsyncs of the other validators on the disk.
const MAX_VOLATILE_BYTES: u64 = 2 << 20;

/// The signals from the driver to the repair.
#[derive(Default)]
pub(crate) struct RepairControl {
    start: Notify,
    demand: Notify,
    is_voting_allowed: AtomicBool,
    /// The committed height at which the validator was caught up and had its voting state; `None` while it is not.
    required_height: watch::Sender<Option<Height>>,
    /// The last `required_height` up to which all shards were durable.
    restored_height: AtomicU64,
}

impl RepairControl {
    /// The validator has caught up on the blocks.
    pub fn start_repair(&self) {
        self.start.notify_one();
    }

    /// Some committed heights have no shards.
    pub fn request_repair(&self) {
        self.demand.notify_one();
    }

    /// A validator that `is_caught_up` has committed every confirmed block that its lost votes were for.
    pub fn update_required_height(&self, is_caught_up: bool, committed_height: Height) {
        self.required_height.send_if_modified(|height| {
            let next = height.or(Some(committed_height)).filter(|_| is_caught_up);
            std::mem::replace(height, next) != next
        });
    }

    /// Until then a validator that has lost its state counts toward the limit on those.
    pub fn is_complete(&self) -> bool {
        self.required_height
            .borrow()
            .is_some_and(|height| height.0 <= self.restored_height.load(Ordering::Relaxed))
    }
}

fn allow_voting(validator: &Validator) {
    if !validator.repair.is_voting_allowed.swap(true, Ordering::Relaxed) {
        validator.send_request(DriverRequest::FinishRepair);
    }
}

async fn limit_vote_delay(validator: Arc<Validator>) {
    sleep(MAX_VOTE_DELAY).await;
    allow_voting(&validator);
}

/// Completes the repair if no height up to `required_height` lacks its shards.
fn update_restored_height(validator: &Validator) -> Result<(), StorageError> {
    let (control, required_height) = (&validator.repair, *validator.repair.required_height.borrow());
    if let Some(required_height) = required_height
        && !control.is_complete()
        && validator.reader.has_all_blocks()
        && validator.reader.list_missing_heights(Height(1), 1).iter().all(|&height| height > required_height)
    {
        validator.log.lock().fsync_file()?;
        control.restored_height.store(required_height.0, Ordering::Relaxed);
        validator.status.send_modify(|_| {});
    }
    Ok(())
}

pub(crate) async fn run_repair(validator: Arc<Validator>) -> Result<(), StorageError> {
    let control = &validator.repair;
    control.start.notified().await;
    tokio::spawn(limit_vote_delay(validator.clone()));
    let validator_count = validator.committee.get_validator_count();
    let (mut delay, spread) = (MIN_PASS_DELAY, SPREAD_PER_VALIDATOR * validator_count as u32);
    let mut required_height = control.required_height.subscribe();
    loop {
        required_height.mark_unchanged();
        let is_complete = repair_missing_heights(&validator).await?;
        validator.reader.fsync_sealed_data()?;
        update_restored_height(&validator)?;
        allow_voting(&validator);
        delay = if is_complete { MIN_PASS_DELAY } else { MAX_PASS_DELAY.min(delay * 2) };
        let wait_for_demand = async {
            if validator.reader.count_missing_heights() == 0 {
                control.demand.notified().await;
            }
            sleep(delay + spread.mul_f64(rand::random())).await;
        };
        tokio::select! {
            () = wait_for_demand => {}
            _ = required_height.changed() => {}
        }
    }
}

/// Tries each missing height that is committed now once. Returns whether all were restored.
async fn repair_missing_heights(validator: &Validator) -> Result<bool, StorageError> {
    let reader = &validator.reader;
    let last_height = reader.get_committed_height();
    let find_next = |height: &Height| reader.list_missing_heights(height.get_next(), 1).pop();
    let heights = std::iter::successors(find_next(&Height(0)), find_next);
    let blocks =
        heights.take_while(|&height| height <= last_height).filter_map(|height| reader.read_block(height));
    let mut groups = std::pin::pin!(validator.own_shard_fetcher.stream_groups(blocks));
    let mut is_complete = true;
    while let Some(OwnShards { fetched, unavailable }) = groups.next().await {
        validator.counters.add_count("heights_repaired_from_gateway", "", fetched.len() as u64);
        store_shards(validator, fetched)?;
        let mut peer_groups = std::pin::pin!(validator.fetcher.stream_groups(unavailable));
        while let Some(group) = peer_groups.next().await {
            match group {
                Ok(blocks) => store_shards(validator, rebuild_shards(validator, blocks).await)?,
                Err(error) => {
                    if std::mem::replace(&mut is_complete, false) {
                        tracing::warn!("cannot repair shards yet: {error}");
                    }
                    allow_voting(validator);
                }
            }
        }
    }
    Ok(is_complete)
}

async fn rebuild_shards(validator: &Validator, blocks: Vec<FetchedBlock>) -> Vec<(Block, Vec<Shard>)> {
    let mut rebuilt = Vec::new();
    for FetchedBlock { block, payloads } in blocks {
        let (committee, owner) = (validator.committee.clone(), validator.index);
        let computation = run_computation(block.sum_payload_bytes(), move || {
            let batches = block.list_headers().zip(&payloads);
            let shards =
                batches.map(|(header, payload)| rebuild_shard(&committee, header, payload, owner)).collect();
            (block, shards)
        });
        rebuilt.push(computation.await);
    }
    rebuilt
}

/// The records become durable with the next vote at the latest; if they are lost before that, they are
/// repaired again.
fn store_shards(validator: &Validator, blocks: Vec<(Block, Vec<Shard>)>) -> Result<(), StorageError> {
    let build_record = |(block, shards): (Block, _)| LogRecord::Data {
        height: block.get_height(),
        block: block.compute_hash(),
        data: BlockData::Shards(shards),
    };
    let records: Vec<_> = blocks.into_iter().map(build_record).collect();
    let mut log = validator.log.lock();
    log.append(&records)?;
    validator.counters.add_count("heights_repaired", "", records.len() as u64);
    if log.count_volatile_bytes() > MAX_VOLATILE_BYTES {
        log.fsync_file()?;
    }
    drop(log);
    let reader = &validator.reader;
    if reader.count_volatile_sealed_bytes() as u64 > MAX_VOLATILE_BYTES {
        reader.fsync_sealed_data()
    } else {
        Ok(())
    }
}
