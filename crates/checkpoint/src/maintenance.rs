//! The one task that changes a log's sealed segments: it removes, seals, restores and scrubs them, in that order.
//!
//! No step is needed for safety, so a failed one is logged and repeated later, and the others still run.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context as _;
use tokio::sync::{oneshot, watch};
use wildgate_directives::NodeFaults;
use wildgate_node::heap::trim_heap;
use wildgate_node::node_process::BelowRetention;
use wildgate_node::progress::report_progress;
use wildgate_node::{
    HOUSEKEEPING_INTERVAL, NodeConfig, ThreadPriority, lower_thread_priority, wait_for_housekeeping,
};
use wildgate_storage::{Floors, LogReader, Rotation, SharedLog, run_with_offloaded_fsyncs};
use wildgate_types::{Committee, Height, Peer, Retention};

use crate::HistoryFetcher;
use crate::boundaries::{MAX_SEGMENT_HEIGHT_COUNT, SegmentLimits};
use crate::join::measure_extent;
use crate::sealing::{SealSchedule, check_free_space, seal_segments};

const RETRY_DELAY: Duration = Duration::from_secs(4);
/// The rate at which all nodes together read full segments again.
const SCRUB_BYTES_PER_S: f64 = 8e6;
/// One rotation lists the restored segments of this many times `MAX_SEGMENT_HEIGHT_COUNT` heights.
const RESTORED_RANGE_COUNT: usize = 16;

pub trait MaintainedLog: SharedLog + Send + Sync + 'static {
    /// `None` while the node has no file.
    fn get_reader(&self) -> Option<LogReader>;

    /// Blocks have been restored, or data has been found damaged.
    fn request_repair(&self);
}

pub fn compute_floors(retention: Retention) -> Floors {
    Floors { block_height: retention.first_height, data_height: retention.first_shard_height }
}

#[derive(Clone)]
pub struct Maintenance {
    owner: Peer,
    directory: PathBuf,
    limits: SegmentLimits,
    faults: watch::Receiver<NodeFaults>,
}

/// Runs `work` on spare CPU time, and returns its memory afterwards.
async fn run_in_background<T: Send + 'static>(
    work: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    let (sender, receiver) = oneshot::channel();
    std::thread::Builder::new().name("segments".to_owned()).spawn(move || {
        lower_thread_priority(ThreadPriority::Background);
        _ = sender.send(run_with_offloaded_fsyncs(work));
        trim_heap();
    })?;
    receiver.await?
}

impl Maintenance {
    pub fn new(config: &NodeConfig, committee: Arc<Committee>, faults: watch::Receiver<NodeFaults>) -> Self {
        let limits = SegmentLimits { committee, segment_bytes: config.tuning.segment_bytes };
        Self { owner: config.identity, directory: config.data_dir.clone(), limits, faults }
    }

    /// Returns once the peers may have removed the log's next block. The next process then joins from a checkpoint.
    pub async fn maintain_log(self, log: Arc<impl MaintainedLog>, fetcher: HistoryFetcher) -> BelowRetention {
        let validator_count = self.limits.committee.get_validator_count();
        let mut schedule = SealSchedule::new(self.owner, validator_count, Instant::now());
        let scrub_interval = Duration::from_secs_f64(self.limits.segment_bytes as f64 / SCRUB_BYTES_PER_S);
        let scrubbed_count = HOUSEKEEPING_INTERVAL.div_duration_f64(scrub_interval).ceil() as usize;
        // Both start at random, so that nodes do not scrub together, and a node that often restarts covers its log.
        let mut scrub_time = Instant::now() + scrub_interval.mul_f64(rand::random());
        let mut scrub_index = usize::from(rand::random::<u16>());
        let mut applied_floors = Floors::default();
        let mut delay = Some(Duration::ZERO);
        // A validator first commits what it had deferred, which may reach the retained height.
        let exit_time = Instant::now() + HOUSEKEEPING_INTERVAL;
        loop {
            match delay.take() {
                Some(delay) => tokio::time::sleep(delay).await,
                None => wait_for_housekeeping().await,
            }
            let (Some(reader), retention) = (log.get_reader(), self.faults.borrow().retention) else {
                continue;
            };
            let (height, floors) = (reader.get_committed_height(), compute_floors(retention));
            // The extent visits all uncommitted blocks, so the comparison of the heights comes first.
            if Instant::now() >= exit_time
                && height < retention.first_height
                && measure_extent(&reader, retention).is_below_retention()
            {
                let first_height = retention.first_height;
                return BelowRetention(format!(
                    "its log ends at height {height}, below the retained height {first_height}"
                ));
            }
            let fill = self.limits.compute_fill(reader.get_sealed_height(), reader.measure_unsealed());
            let mut results = Vec::new();
            if [applied_floors, reader.get_floors()] != [floors; 2] {
                let reader = reader.clone();
                let result = run_in_background(move || Ok(reader.apply_floors(floors)?)).await;
                results.push(result.inspect(|()| applied_floors = floors));
                log.request_repair();
            }
            if schedule.poll_turn(Instant::now(), fill, height) {
                let (log, reader, Self { owner, directory, limits, .. }) =
                    (log.clone(), reader.clone(), self.clone());
                let seal = move || {
                    check_free_space(&directory, &limits, &reader)?;
                    seal_segments(&*log, owner, &directory, &limits)
                };
                results.push(run_in_background(seal).await.context("cannot seal a segment"));
                // The active file may have had heights below the floors.
                applied_floors = Floors::default();
            }
            if !reader.has_all_blocks() {
                results.push(
                    self.restore_blocks(&log, &reader, &fetcher).await.context("cannot restore old blocks"),
                );
                log.request_repair();
                delay = Some(Duration::ZERO);
            } else if Instant::now() >= scrub_time {
                let indexes = scrub_index..scrub_index + scrubbed_count;
                (scrub_time, scrub_index) = (Instant::now() + scrub_interval, indexes.end);
                results.push(
                    scrub_segments(&*log, reader, indexes, self.limits.committee.clone(), self.owner).await,
                );
            }
            for error in results.into_iter().filter_map(Result::err) {
                tracing::warn!("{error:#}");
                delay = Some(RETRY_DELAY);
            }
        }
    }

    /// Replaces one damaged file of blocks, or extends the log downward. The repair then fetches the data.
    async fn restore_blocks(
        &self,
        log: &Arc<impl MaintainedLog>,
        reader: &LogReader,
        fetcher: &HistoryFetcher,
    ) -> anyhow::Result<()> {
        let describe_failure = |height| format!("no validator has sent those up to height {height}");
        if let Some(range) = reader.find_damaged_segment() {
            let blocks = fetcher.fetch_blocks(range.first_height, (range.last_height, range.last_hash)).await;
            let (blocks, reader) =
                (blocks.with_context(|| describe_failure(range.last_height))?, reader.clone());
            return run_in_background(move || Ok(reader.restore_blocks(&blocks)?)).await;
        }
        let floor = reader.get_floors().block_height.max(Height(1));
        let mut rotation = log.with_log(|log| Rotation::new(log, self.owner))?;
        let initial_end = rotation.get_history_end();
        for _ in 0..RESTORED_RANGE_COUNT {
            let end @ (end_height, _) = rotation.get_history_end();
            if end_height < floor {
                break;
            }
            let first_height =
                Height(end_height.0 - (end_height.0 - 1) % MAX_SEGMENT_HEIGHT_COUNT).max(floor);
            let Some(blocks) = fetcher.fetch_blocks(first_height, end).await else { break };
            let (limits, mut blocks) = (self.limits.clone(), blocks.into_iter());
            rotation = run_in_background(move || {
                let take_segment =
                    || Some(limits.take_segment(&mut blocks).0).filter(|segment| !segment.is_empty());
                let segments: Vec<_> = std::iter::from_fn(take_segment).collect();
                segments.iter().rev().try_for_each(|segment| rotation.prepend_blocks(segment))?;
                Ok(rotation)
            })
            .await?;
            report_progress();
        }
        anyhow::ensure!(rotation.get_history_end() != initial_end, describe_failure(initial_end.0));
        let log = log.clone();
        run_in_background(move || {
            let checkpoint = rotation.get_reader().read_checkpoint()?.context("the log has no checkpoint")?;
            Ok(rotation.finish(&checkpoint, &*log)?)
        })
        .await
    }
}

/// A start checks only the active file, so this finds the damage in segments that nobody reads.
async fn scrub_segments(
    log: &impl MaintainedLog,
    reader: LogReader,
    indexes: Range<usize>,
    committee: Arc<Committee>,
    owner: Peer,
) -> anyhow::Result<()> {
    let segments = reader.list_segments();
    if segments.is_empty() {
        return Ok(());
    }
    let has_missing_data = run_in_background(move || {
        for index in indexes.take(segments.len()) {
            let height = segments[index % segments.len()].first_height;
            if let Err(error) =
                reader.scrub_segment(height).and_then(|()| reader.scrub_owner(height, &committee, owner))
            {
                tracing::warn!("{error}");
            }
        }
        Ok(reader.count_missing_heights() > 0)
    });
    if has_missing_data.await? {
        log.request_repair();
    }
    Ok(())
}
