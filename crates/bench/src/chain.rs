//! Reads the log and the heights back: after the load, and with `retain` during it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use serde::Serialize;
use wildgate_api::HeightSummary;
use wildgate_consensus::Schedule;
use wildgate_sdk::{BeaconState, Client, Error, LeaderSource};
use wildgate_types::{Committee, Epoch, Height, Position};

use crate::ledger::split_buckets;
use crate::load::Load;

const CONCURRENT_READ_COUNT: usize = 4;
const PAGE_HEIGHT_COUNT: usize = 1_000;
/// Short, so that the reads do not reach the gateway in bursts.
const FOLLOW_INTERVAL: Duration = Duration::from_millis(100);

/// Reads the run's records and heights once each.
pub(crate) struct LogReader {
    client: Client,
    load: Arc<Load>,
    /// See `Ledger::start_check`.
    tag: Option<Arc<str>>,
    /// The first position that is not checked.
    position: AtomicU64,
    /// The records that `check_new_records` has read, and the time that it has taken.
    read_totals: Mutex<(u64, Duration)>,
    /// Consecutive. They are read during the load only if the network removes history.
    heights: Mutex<Vec<HeightSummary>>,
}

impl LogReader {
    pub fn new(client: Client, load: Arc<Load>, position: u64, tag: Option<&str>) -> Self {
        let (read_totals, heights) = Default::default();
        Self { client, load, tag: tag.map(Arc::from), position: position.into(), read_totals, heights }
    }

    /// In records per second, over the reads during and after the load.
    pub fn compute_read_rate(&self) -> f64 {
        let (record_count, duration) = *self.read_totals.lock();
        if record_count == 0 { 0.0 } else { record_count as f64 / duration.as_secs_f64() }
    }

    /// Compares the further records up to the log's end with the receipts. Differences become violations of the ledger.
    pub async fn check_new_records(&self) -> Result<()> {
        let start_time = Instant::now();
        let end_position = self.client.get_status().await?.record_count;
        let start_position = self.position.fetch_max(end_position, Ordering::Relaxed);
        let check_range = |positions| {
            let (client, load, tag) = (self.client.clone(), self.load.clone(), self.tag.clone());
            let task = tokio::spawn(async move {
                let mut check = load.ledger.start_check(positions, tag.as_deref());
                while !check.positions.is_empty() {
                    let (from, limit) = (check.positions.start, check.positions.end - check.positions.start);
                    check.check_page(&client.read_record_page(Position(from), limit as usize).await?)?;
                }
                anyhow::Ok(())
            });
            async { task.await? }
        };
        let checks = futures::stream::iter(split_buckets(start_position..end_position)).map(check_range);
        checks.buffer_unordered(CONCURRENT_READ_COUNT).try_collect::<()>().await?;
        if end_position > start_position {
            let (record_count, duration) = &mut *self.read_totals.lock();
            *record_count += end_position - start_position;
            *duration += start_time.elapsed();
        }
        Ok(())
    }

    /// Reads the records and the heights from `height` on before `retain` removes them, until `is_done` is set.
    pub async fn follow_log(&self, mut height: Height, is_done: &AtomicBool) -> Result<()> {
        while !is_done.load(Ordering::Relaxed) {
            self.check_new_records().await?;
            let page = match self.client.read_heights(height, PAGE_HEIGHT_COUNT).await {
                // The heights before the run may be gone already.
                Err(Error::Problem(problem))
                    if problem.get_first_height().is_some() && self.heights.lock().is_empty() =>
                {
                    height = problem.get_first_height().unwrap_or(height);
                    continue;
                }
                result => result?,
            };
            height = Height(height.0 + page.len() as u64);
            self.heights.lock().extend(page);
            tokio::time::sleep(FOLLOW_INTERVAL).await;
        }
        Ok(())
    }

    async fn read_heights(&self, from: Height, limit: usize) -> Result<Vec<HeightSummary>, Error> {
        let stored = {
            let heights = self.heights.lock();
            let index = heights.binary_search_by_key(&from, |summary| summary.height);
            index.map(|index| heights[index..].iter().take(limit).cloned().collect())
        };
        match stored {
            Ok(page) => Ok(page),
            Err(_) => self.client.read_heights(from, limit).await,
        }
    }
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
    log: &LogReader,
    committee: &Committee,
    (start_height, end_height): (Height, Height),
    hostile_validators: &BTreeSet<u16>,
) -> Result<ChainSummary> {
    let (mut summary, mut last_attempts) = (ChainSummary::default(), BTreeMap::new());
    let mut height = start_height;
    while height < end_height {
        let page = log.read_heights(height.get_next(), (end_height.0 - height.0) as usize).await?;
        height = page.last().with_context(|| format!("the gateway has no height after {height}"))?.height;
        for entry in page {
            summary.block_count += 1;
            summary.missing_beacon_count += u64::from(entry.beacon == BeaconState::Missing);
            summary.rotation_block_count += u64::from(entry.leader_source == LeaderSource::Rotation);
            last_attempts.insert(entry.view.epoch, entry.view.attempt);
        }
    }
    for (epoch, last_attempt) in last_attempts {
        let Some(schedule) = read_schedule(log, committee, epoch).await? else { continue };
        for attempt in 0..=last_attempt {
            summary.turn_count += 1;
            summary.hostile_turn_count +=
                u64::from(hostile_validators.contains(&schedule.get_leader(attempt).0));
        }
    }
    Ok(summary)
}

/// `None` for an epoch whose start `retain` had removed before the run.
pub(crate) async fn read_schedule(
    log: &LogReader,
    committee: &Committee,
    epoch: Epoch,
) -> Result<Option<Schedule>> {
    let height = Height(epoch.0 * u64::from(committee.get_parameters().epoch_length));
    let mut page = match log.read_heights(height, 1).await {
        Err(Error::Problem(problem)) if problem.get_first_height().is_some() => return Ok(None),
        result => result?,
    };
    let seed = match page.pop().map(|entry| entry.beacon) {
        Some(BeaconState::Value { value, .. }) => Some(value),
        _ => None,
    };
    Ok(Some(Schedule::new(committee, epoch, seed)))
}
