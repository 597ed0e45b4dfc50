//! Keeps the data directory within `retain`. See `crates/supervisor/README.md`.
//!
//! The supervisor audits a prefix of the chain, stores that, and then raises the floor in the nodes' directives. Nothing
//! else moves the floor. The retry window and the audit take precedence over the size, and an excess is reported.

mod limits;
mod plan;
mod usage;

use std::os::unix::process::CommandExt as _;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use tokio::process::Command;
use tokio::task::spawn_blocking;
use wildgate_control::retention::{
    AUDIT_PREFIX_COMMAND, AuditedPrefix, HeightAges, PrefixRequest, RetentionIndex, RetentionState,
};
use wildgate_control::settings::Settings;
use wildgate_directory::data_dir::{DataDir, remove_directory};
use wildgate_directory::disk_space::measure_data_dir;
use wildgate_directory::ownership::execute_as_root;
use wildgate_node::run_at_low_priority;
use wildgate_scenario::Scenario;
use wildgate_snapshot::{prepare_floor, repair_archive};
use wildgate_storage::Archive;
use wildgate_types::{Height, KeptDraw, Peer, Position, Retention};

use self::plan::{NetworkFiles, PendingPrefix, advance_ages, find_aged_height};
use self::usage::measure_files;
use crate::Supervisor;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A directory with many files is measured less often, so that this takes a fixed share of a core.
const INTERVAL_PER_MEASUREMENT_TIME: u32 = 50;
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(4);
/// How often the ages are stored, and the copies in `retention/` are compared.
const MIN_STORE_INTERVAL: Duration = Duration::from_secs(2);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(1_250);
/// A failed audit is repeated after this many times its duration, so that it takes a bounded share of a core.
const RETRY_DELAY_PER_AUDIT_TIME: u32 = 4;
/// Removal starts this share below `retain`: sealing copies a segment, and the log grows during an audit.
const HEADROOM_DIVISOR: u64 = 4;
/// An audit holds its blocks and keys in memory, and frees nothing until it ends.
const AUDIT_STEP_DIVISOR: u64 = 4;
const KEY_FILE_DIVISOR: u64 = 16;

const BACKLOG_CAUSE: &str = "the writes outpace the removal, or the retry window holds too many";

/// What the directives and the network's state show of `retention/`.
#[derive(Default)]
pub(crate) struct RetentionFloors {
    pub retention: Retention,
    pub kept_draws: Vec<KeptDraw>,
    first_shard_position: Position,
    excess_cause: Option<String>,
    has_failed_audit: bool,
}

impl RetentionFloors {
    /// The floor also holds in a copy of the network that has no `retain`.
    pub fn read_from(data_dir: &DataDir, scenario: &Scenario) -> Result<Self> {
        let index = RetentionIndex::read_from(data_dir)?;
        let prefix = AuditedPrefix::read_from(data_dir, index.get_audited_height())?;
        if scenario.retain.is_none() && prefix.is_none() {
            return Ok(Self::default());
        }
        let get_end = |prefix: &Option<AuditedPrefix>| {
            prefix.as_ref().map_or(Position(0), |prefix| prefix.end_position)
        };
        let retention = Retention {
            first_height: index.get_removed_height().get_next(),
            first_position: get_end(&AuditedPrefix::read_from(data_dir, index.get_removed_height())?),
            first_shard_height: index.get_audited_height().get_next(),
            is_full: false,
            retry_window_s: Some(scenario.get_retry_window().as_secs() as u32),
            key_file_bytes: scenario.get_retain_share(KEY_FILE_DIVISOR),
        };
        Ok(Self {
            retention,
            first_shard_position: get_end(&prefix),
            kept_draws: prefix.map(|prefix| prefix.kept_draws).unwrap_or_default(),
            excess_cause: None,
            has_failed_audit: false,
        })
    }

    pub fn describe_state(&self, scenario: &Scenario) -> Option<RetentionState> {
        Some(RetentionState {
            limit_bytes: scenario.retain?.as_u64(),
            first_shard_position: self.first_shard_position.0,
            retry_window_s: self.retention.retry_window_s?,
            excess_cause: self.excess_cause.clone(),
        })
    }
}

struct Remover<'a> {
    supervisor: &'a Supervisor,
    limit_bytes: u64,
    launch_height: Height,
    /// What the nodes have been told.
    index: RetentionIndex,
    ages: HeightAges,
    age_time: Instant,
    store_time: Instant,
    /// The archive's file that is compared next. It starts at random, so that short launches cover all files.
    archive_file_index: usize,
    audit_failure: Option<AuditFailure>,
    pending_prefix: PendingPrefix,
}

struct AuditFailure {
    cause: String,
    /// The retry ends there too, because a later end has further pending draws.
    min_height: Height,
    retry_time: Instant,
}

impl Supervisor {
    /// Runs for as long as the network. It was ready at `launch_height`.
    pub(crate) async fn enforce_retention(&self, launch_height: Height) -> Result<()> {
        let Some(limit_bytes) = self.get_settings().scenario.get_retain_share(1) else {
            return std::future::pending().await;
        };
        let index = RetentionIndex::read_from(&self.environment.data_dir)?;
        let mut ages = HeightAges::read_from(&self.environment.data_dir);
        // A restore over the directory can leave those of a longer chain.
        ages.height_ages.retain(|age| age.height <= launch_height);
        let mut remover = Remover {
            supervisor: self,
            limit_bytes,
            launch_height,
            index,
            ages,
            age_time: Instant::now(),
            store_time: Instant::now() + MIN_STORE_INTERVAL,
            archive_file_index: rand::random::<u16>().into(),
            audit_failure: None,
            pending_prefix: PendingPrefix::default(),
        };
        let remove_history = async {
            loop {
                let delay = remover.run_step().await.unwrap_or_else(|error| {
                    tracing::warn!("cannot remove history: {error:#}");
                    MAX_POLL_INTERVAL
                });
                tokio::time::sleep(delay).await;
            }
        };
        tokio::select! {
            never = remove_history => never,
            never = self.limit_growth(limit_bytes) => match never {},
        }
    }
}

/// Checks the floor before any node gets it, and stores the index in the current format.
///
/// That gives a backup an index, which then replaces a later one when the backup is restored over the directory.
/// A backup without `retain` has none, so this refuses the floor that another network has left.
pub(crate) fn create_index(data_dir: &DataDir, settings: &Settings) -> Result<()> {
    let (index, Settings { scenario, copy_id, .. }) = (RetentionIndex::read_from(data_dir)?, settings);
    // Without `retain`, only `--from` can have given a network a floor.
    let can_have_floor = scenario.retain.is_some() || *copy_id != 0;
    let has_floor = index.get_audited_height() > Height(0);
    ensure!(
        (can_have_floor && index.copy_id == *copy_id) || !has_floor,
        "{} is that of another network, as after a restore over its files, and would remove records; empty the \
         directory and restore the backup again",
        data_dir.get_retention_dir().display()
    );
    if !can_have_floor || settings.is_spread() {
        return Ok(());
    }
    let index = RetentionIndex::new(*copy_id, prepare_floor(data_dir, scenario, &index)?);
    if scenario.retain.is_none() && !has_floor {
        return Ok(());
    }
    index.write_to(data_dir)?;
    remove_unlisted_files(data_dir, &index)
}

fn remove_unlisted_files(data_dir: &DataDir, index: &RetentionIndex) -> Result<()> {
    index.remove_unlisted_files(data_dir)?;
    if index.prefix_heights.len() == 1 {
        return remove_directory(&data_dir.get_archive_dir());
    }
    let archive = Archive::open(&data_dir.get_archive_dirs(), data_dir.read_genesis()?.compute_network_id())?;
    Ok(archive.remove_files(index.get_removed_height())?)
}

impl Drop for Remover<'_> {
    /// So that the time of short launches adds up.
    fn drop(&mut self) {
        self.find_expired_height();
        let environment = &self.supervisor.environment;
        if let Err(error) =
            environment.lock.check_held().and_then(|()| self.ages.write_to(&environment.data_dir))
        {
            tracing::warn!("cannot store the ages of the heights: {error:#}");
        }
    }
}

impl Remover<'_> {
    /// Returns the delay until the next step.
    async fn run_step(&mut self) -> Result<Duration> {
        let (data_dir, scenario) =
            (self.supervisor.environment.data_dir.clone(), self.supervisor.get_settings().scenario.clone());
        let (expired_height, removed_height) = (self.find_expired_height(), self.index.get_removed_height());
        // A full disk must not prevent the removal.
        if let Err(error) = self.refresh_files().await {
            tracing::warn!("{error:#}");
        }
        let measure = move || {
            let start_time = Instant::now();
            (
                measure_data_dir(&data_dir),
                measure_files(&data_dir, &scenario, removed_height),
                start_time.elapsed(),
            )
        };
        let (used_bytes, files, duration) = spawn_blocking(|| run_at_low_priority(measure)).await??;
        let delay = (duration * INTERVAL_PER_MEASUREMENT_TIME).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
        let excess_bytes = files.count_all_bytes().saturating_sub(self.get_target_bytes());
        if excess_bytes == 0 {
            let has_archive = self.index.prefix_heights.len() > 1;
            let archive_cause = if has_archive { "the second copy in retention-archive/, " } else { "" };
            let cause = format!(
                "{} bytes are in files that are not the network's, temporary, {archive_cause}or not yet removed by their node",
                used_bytes.saturating_sub(files.count_all_bytes())
            );
            self.report_size(used_bytes, cause);
            return Ok(delay);
        }
        let result = self.remove_history(&files, expired_height, excess_bytes).await;
        let obstacle = result.unwrap_or_else(|error| Some(format!("the removal has failed: {error:#}")));
        let delay = if obstacle.is_some() { delay } else { MIN_POLL_INTERVAL };
        self.report_size(used_bytes, obstacle.unwrap_or(BACKLOG_CAUSE.to_owned()));
        Ok(delay)
    }

    /// `cause` applies if `used_bytes` exceeds the size.
    fn report_size(&self, used_bytes: u64, cause: String) {
        let excess_cause = (used_bytes > self.limit_bytes).then_some(cause);
        let floors = &mut self.supervisor.state.lock().retention;
        if let Some(cause) = excess_cause.as_ref().filter(|_| floors.excess_cause.is_none()) {
            tracing::warn!(
                "the data directory has {used_bytes} bytes, which exceeds retain = {}, because {cause}",
                self.limit_bytes
            );
        }
        floors.excess_cause = excess_cause;
    }

    /// Stores the ages, and repairs the other files of `retention/` and one of the archive, if that is due.
    async fn refresh_files(&mut self) -> Result<()> {
        let (start_time, environment) = (Instant::now(), &self.supervisor.environment);
        if start_time < self.store_time {
            return Ok(());
        }
        environment.lock.check_held()?;
        let (data_dir, index, ages) = (environment.data_dir.clone(), self.index.clone(), self.ages.clone());
        let (scenario, file_index) =
            (self.supervisor.get_settings().scenario.clone(), self.archive_file_index);
        self.archive_file_index += 1;
        let refresh_all = move || {
            ages.write_to(&data_dir).and(index.write_to(&data_dir))?;
            if index.prefix_heights.len() == 1 {
                return Ok(());
            }
            repair_archive(&data_dir, &scenario, file_index)
        };
        let result = spawn_blocking(refresh_all).await?;
        self.store_time =
            Instant::now() + MIN_STORE_INTERVAL.max(start_time.elapsed() * INTERVAL_PER_MEASUREMENT_TIME);
        result
    }

    fn get_target_bytes(&self) -> u64 {
        self.limit_bytes - self.limit_bytes / HEADROOM_DIVISOR
    }

    /// The highest height whose writes no client may retry any more.
    fn find_expired_height(&mut self) -> Height {
        let state = self.supervisor.state.lock();
        // A hostile validator may state any height.
        let gateways = state.nodes.iter().filter(|(identity, _)| matches!(identity, Peer::Producer(_)));
        let height = gateways
            .map(|(_, node)| node.handle.status.borrow().report.committed_height)
            .max()
            .unwrap_or_default();
        let now = Instant::now();
        let window = self.supervisor.get_settings().scenario.get_retry_window();
        let min_age = window + Retention::compute_retry_margin(window);
        advance_ages(
            &mut self.ages.height_ages,
            now - std::mem::replace(&mut self.age_time, now),
            height,
            min_age,
        )
    }

    /// Raises the floor, or returns why it stays.
    async fn remove_history(
        &mut self,
        files: &NetworkFiles,
        expired_height: Height,
        excess_bytes: u64,
    ) -> Result<Option<String>> {
        const READER_OBSTACLE: &str = "an audit, an export or a snapshot is reading the history";
        let (data_dir, settings) = (&self.supervisor.environment.data_dir, self.supervisor.get_settings());
        if RetentionIndex::try_lock_changes(data_dir)?.is_none() {
            return Ok(Some(READER_OBSTACLE.to_owned()));
        }
        let mut heights = self.index.prefix_heights.clone();
        if let Some(floor) = files.select_floor(&heights[1..], excess_bytes) {
            // Release 0.5.0 has audited these prefixes.
            heights.retain(|&height| height >= floor);
        } else {
            let mut ends = files.list_sealed_ends(settings.get_quorum());
            // A joining node needs a checkpoint above the floor.
            let max_height = ends.pop().unwrap_or_default().min(expired_height);
            ends.retain(|&end| end <= max_height);
            let step_bytes = excess_bytes.min(self.limit_bytes / AUDIT_STEP_DIVISOR);
            if self.pending_prefix.0.is_none()
                && let Some(end_height) = files.select_floor(&ends, step_bytes)
            {
                match self.audit_prefix(end_height).await {
                    Ok(height) => self.pending_prefix.0 = Some(height),
                    Err(cause) => {
                        return Ok(Some(format!("the audit before the removal has failed: {cause}")));
                    }
                }
            }
            let Some(height) = self.pending_prefix.take_removable(max_height) else {
                return Ok(Some(format!(
                    "the rest is within the retry window of {} s or not sealed by a quorum; raise `retain`, or lower `retry_window`",
                    settings.scenario.get_retry_window().as_secs()
                )));
            };
            heights = vec![height];
        }
        let Some(_lock) = RetentionIndex::try_lock_changes(data_dir)? else {
            return Ok(Some(READER_OBSTACLE.to_owned()));
        };
        self.store_heights(heights).await?;
        Ok(None)
    }

    async fn store_heights(&mut self, prefix_heights: Vec<Height>) -> Result<()> {
        let Supervisor { environment, .. } = self.supervisor;
        environment.lock.check_held()?;
        let (data_dir, scenario) =
            (environment.data_dir.clone(), self.supervisor.get_settings().scenario.clone());
        let index = RetentionIndex::new(self.index.copy_id, prefix_heights);
        // After a failure no node has the new floor, and the former one still has its files.
        let write_index = move || {
            index.write_to(&data_dir)?;
            let floors = RetentionFloors::read_from(&data_dir, &scenario)?;
            if let Err(error) = remove_unlisted_files(&data_dir, &index) {
                tracing::warn!("{error:#}");
            }
            anyhow::Ok((index, floors))
        };
        let floors;
        (self.index, floors) = spawn_blocking(write_index).await??;
        tracing::info!("keeping the history from height {}", floors.retention.first_height);
        {
            let state = &mut self.supervisor.state.lock().retention;
            let retention = Retention { is_full: state.retention.is_full, ..floors.retention };
            *state = RetentionFloors { retention, excess_cause: state.excess_cause.take(), ..floors };
        }
        self.supervisor.send_directives()
    }

    /// The end of the new prefix, or the cause of the last failure.
    async fn audit_prefix(&mut self, min_height: Height) -> Result<Height, String> {
        let start_time = Instant::now();
        if let Some(failure) = self.audit_failure.as_ref().filter(|failure| start_time < failure.retry_time) {
            return Err(failure.cause.clone());
        }
        let min_height = self.audit_failure.as_ref().map_or(min_height, |failure| failure.min_height);
        let draw_height = find_aged_height(
            &self.ages.height_ages,
            self.supervisor.get_settings().scenario.get_retry_window(),
        );
        let request = PrefixRequest {
            min_height: min_height.0,
            launch_height: self.launch_height.0,
            draw_height: draw_height.0,
        };
        let result = run_audit_process(request).await;
        self.audit_failure = result.as_ref().err().map(|error| {
            tracing::warn!("the history up to height {min_height} stays: {error:#}");
            let retry_time =
                Instant::now() + MIN_RETRY_DELAY + start_time.elapsed() * RETRY_DELAY_PER_AUDIT_TIME;
            AuditFailure { cause: format!("{error:#}"), min_height, retry_time }
        });
        self.supervisor.state.lock().retention.has_failed_audit = result.is_err();
        result.map_err(|error| format!("{error:#}"))
    }
}

/// A process returns all its memory afterwards. It inherits the data directory as its working directory.
async fn run_audit_process(request: PrefixRequest) -> Result<Height> {
    let mut command = Command::new("/proc/self/exe");
    execute_as_root(command.as_std_mut().arg0("wildgate"));
    let heights = [request.min_height, request.launch_height, request.draw_height];
    command.arg(AUDIT_PREFIX_COMMAND).args(heights.map(|height| height.to_string()));
    let output =
        command.stdin(Stdio::null()).kill_on_drop(true).output().await.context("cannot start the audit")?;
    if !output.status.success() {
        let message = String::from_utf8_lossy(&output.stderr);
        bail!("{}", message.trim().strip_prefix("error: ").map_or(output.status.to_string(), str::to_owned));
    }
    Ok(Height(String::from_utf8_lossy(&output.stdout).trim().parse()?))
}
