//! Reads the log and the heights back after the load.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt};
use serde::Serialize;
use wildgate_consensus::Schedule;
use wildgate_sdk::{BeaconState, Client, LeaderSource};
use wildgate_types::{Committee, Epoch, Height, Position};

use crate::ledger::LogScope;
use crate::load::Load;

const CONCURRENT_READ_COUNT: usize = 4;

/// Compares every record in `scope` with the receipts; differences become violations of the ledger.
pub(crate) async fn check_log(client: &Client, load: &Arc<Load>, scope: LogScope) -> Result<()> {
    let (indexes, scope) = (load.ledger.list_buckets(&scope.positions), Arc::new(scope));
    let check_bucket = |index| {
        let (client, load, scope) = (client.clone(), load.clone(), scope.clone());
        let task = tokio::spawn(async move {
            let mut check = load.ledger.start_check(index, &scope);
            while !check.positions.is_empty() {
                let (from, limit) = (check.positions.start, check.positions.end - check.positions.start);
                check.check_page(&client.read_record_page(Position(from), limit as usize).await?)?;
            }
            check.finish_check();
            anyhow::Ok(())
        });
        async { task.await? }
    };
    futures::stream::iter(indexes)
        .map(check_bucket)
        .buffer_unordered(CONCURRENT_READ_COUNT)
        .try_collect()
        .await
}

/// The faults that the load met, as the log shows them.
#[derive(Clone, Debug, Default, Serialize)]
pub struct ChainSummary {
    pub block_count: u64,
    /// Views, including those that committed nothing.
    pub turn_count: u64,
    pub hostile_turn_count: u64,
    pub missing_beacon_count: u64,
    pub rotation_block_count: u64,
}

/// Summarizes the heights after `start_height`, up to `end_height`.
pub(crate) async fn summarize_chain(
    client: &Client,
    committee: &Committee,
    (start_height, end_height): (Height, Height),
    hostile_validators: &BTreeSet<u16>,
) -> Result<ChainSummary> {
    let (mut summary, mut last_attempts) = (ChainSummary::default(), BTreeMap::new());
    let mut height = start_height;
    while height < end_height {
        let page = client.read_heights(height.get_next(), (end_height.0 - height.0) as usize).await?;
        height = page.last().with_context(|| format!("the gateway has no height after {height}"))?.height;
        for entry in page {
            summary.block_count += 1;
            summary.missing_beacon_count += u64::from(entry.beacon == BeaconState::Missing);
            summary.rotation_block_count += u64::from(entry.leader_source == LeaderSource::Rotation);
            last_attempts.insert(entry.view.epoch, entry.view.attempt);
        }
    }
    for (epoch, last_attempt) in last_attempts {
        let schedule = read_schedule(client, committee, epoch).await?;
        for attempt in 0..=last_attempt {
            summary.turn_count += 1;
            summary.hostile_turn_count +=
                u64::from(hostile_validators.contains(&schedule.get_leader(attempt).0));
        }
    }
    Ok(summary)
}

pub(crate) async fn read_schedule(client: &Client, committee: &Committee, epoch: Epoch) -> Result<Schedule> {
    let height = Height(epoch.0 * u64::from(committee.get_parameters().epoch_length));
    let seed = match client.read_heights(height, 1).await?.pop().map(|entry| entry.beacon) {
        Some(BeaconState::Value { value, .. }) => Some(value),
        _ => None,
    };
    Ok(Schedule::new(committee, epoch, seed))
}
