//! Keeps the data directory within `retain`. See `crates/supervisor/README.md`.
//!
//! The supervisor deletes no history itself. It audits a prefix of the chain, stores that, and then raises the floors in the
//! nodes' directives. The retry window and the audit take precedence over the size, and an excess is reported.

mod plan;

use std::os::unix::process::CommandExt as _;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use tokio::process::Command;
use tokio::task::spawn_blocking;
use wildgate_control::retention::{
    AUDIT_PREFIX_COMMAND, AuditedPrefix, PrefixRequest, RetentionIndex, RetentionState,
};
use wildgate_control::settings::Settings;
use wildgate_directory::data_dir::DataDir;
use wildgate_directory::disk_space::measure_directory;
use wildgate_directory::ownership::execute_as_root;
use wildgate_directory::role::Role;
use wildgate_node::run_at_low_priority;
use wildgate_scenario::Scenario;
use wildgate_storage::list_segment_files;
use wildgate_types::{Height, KeptDraw, Peer, Retention};

use self::plan::{NetworkFiles, advance_ages, find_aged_height, limit_prefix_count};
use crate::Supervisor;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A directory with many files is measured less often, so that this takes a fixed share of a core.
const INTERVAL_PER_MEASUREMENT_TIME: u32 = 50;
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(4);
/// Nodes look at their floors once per second.
const REMOVAL_DELAY: Duration = Duration::from_millis(1_250);
/// A failed audit is repeated after this many times its duration, so that it takes a bounded share of a core.
const RETRY_DELAY_PER_AUDIT_TIME: u32 = 4;
/// Removal starts this share below `retain`: sealing copies a segment, and the log grows during an audit.
const HEADROOM_DIVISOR: u64 = 4;
/// An audit holds its blocks and keys in memory, and frees nothing until it ends.
const AUDIT_STEP_DIVISOR: u64 = 8;
const KEY_FILE_DIVISOR: u64 = 16;

/// What the directives and the network's state show of `retention/`.
#[derive(Default)]
pub(crate) struct RetentionFloors {
    pub retention: Retention,
    pub kept_draws: Vec<KeptDraw>,
    excess_cause: Option<String>,
}

impl RetentionFloors {
    /// The floors also hold in a copy of the network that has no `retain`.
    pub fn read_from(data_dir: &DataDir, scenario: &Scenario) -> Result<Self> {
        let index = RetentionIndex::read_from(data_dir)?;
        let prefix = AuditedPrefix::read_from(data_dir, index.get_audited_height())?;
        if scenario.retain.is_none() && prefix.is_none() {
            return Ok(Self::default());
        }
        let retention = Retention {
            first_height: index.get_removed_height().get_next(),
            first_shard_height: index.get_audited_height().get_next(),
            first_shard_position: prefix.as_ref().map(|prefix| prefix.end_position).unwrap_or_default(),
            retry_window_s: Some(scenario.get_retry_window().as_secs() as u32),
            key_file_bytes: scenario.get_retain_share(KEY_FILE_DIVISOR),
        };
        Ok(Self {
            retention,
            kept_draws: prefix.map(|prefix| prefix.kept_draws).unwrap_or_default(),
            excess_cause: None,
        })
    }

    pub fn describe_state(&self, scenario: &Scenario) -> Option<RetentionState> {
        Some(RetentionState {
            limit_bytes: scenario.retain?.as_u64(),
            first_shard_position: self.retention.first_shard_position.0,
            retry_window_s: self.retention.retry_window_s?,
            excess_cause: self.excess_cause.clone(),
        })
    }
}

struct Remover<'a> {
    supervisor: &'a Supervisor,
    limit_bytes: u64,
    launch_height: Height,
    /// As stored, but for the ages.
    index: RetentionIndex,
    age_time: Instant,
    audit_failure: Option<AuditFailure>,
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
        let mut remover = Remover {
            supervisor: self,
            limit_bytes,
            launch_height,
            index,
            age_time: Instant::now(),
            audit_failure: None,
        };
        loop {
            let delay = remover.run_step().await.unwrap_or_else(|error| {
                tracing::warn!("cannot remove history: {error:#}");
                MAX_POLL_INTERVAL
            });
            tokio::time::sleep(delay).await;
        }
    }
}

/// Gives a backup an index, which then replaces a later one when the backup is restored over the directory.
/// A backup without `retain` has none, so this refuses the floors that another network has left.
pub(crate) fn create_index(data_dir: &DataDir, settings: &Settings) -> Result<()> {
    let (mut index, Settings { scenario, copy_id, .. }) = (RetentionIndex::read_from(data_dir)?, settings);
    // Without `retain`, only `--from` can have given a network floors.
    let is_own = index.copy_id == *copy_id && (scenario.retain.is_some() || *copy_id != 0);
    ensure!(
        is_own || index.get_audited_height() == Height(0),
        "{} is that of another network, as after a restore over its files, and would remove records; empty the \
         directory and restore the backup again",
        data_dir.get_retention_dir().display()
    );
    if scenario.retain.is_none() {
        return Ok(());
    }
    RetentionIndex::create_directory(data_dir)?;
    index.copy_id = *copy_id;
    index.write_to(data_dir)
}

fn list_files(data_dir: &DataDir, scenario: &Scenario) -> NetworkFiles {
    // A wiped node has no directory.
    let list_segments = |node| list_segment_files(&data_dir.get_node_dir(node)).unwrap_or_default();
    let [validators, gateways] = [Role::Validator, Role::Gateway]
        .map(|role| scenario.list_identities(role).map(list_segments).collect());
    NetworkFiles { validators, gateways }
}

impl Remover<'_> {
    /// Returns the delay until the next step.
    async fn run_step(&mut self) -> Result<Duration> {
        let (data_dir, scenario) =
            (self.supervisor.environment.data_dir.clone(), self.supervisor.get_settings().scenario.clone());
        let expired_height = self.find_expired_height();
        let target_bytes = self.get_target_bytes();
        let measure = move || {
            let (start_time, used_bytes) = (Instant::now(), measure_directory(data_dir.get_path()));
            (
                used_bytes,
                start_time.elapsed(),
                (used_bytes > target_bytes).then(|| list_files(&data_dir, &scenario)),
            )
        };
        let (used_bytes, duration, files) = spawn_blocking(|| run_at_low_priority(measure)).await??;
        let mut delay =
            (duration * INTERVAL_PER_MEASUREMENT_TIME).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
        let mut excess_cause = None;
        if let Some(files) = files {
            let obstacle = self.remove_history(&files, expired_height, used_bytes).await?;
            if obstacle.is_none() {
                delay = REMOVAL_DELAY;
            }
            excess_cause = (used_bytes > self.limit_bytes).then(|| {
                obstacle.unwrap_or_else(|| {
                    "the writes outpace the removal, or the retry window holds too many".to_owned()
                })
            });
        }
        let floors = &mut self.supervisor.state.lock().retention;
        if let Some(cause) = excess_cause.as_ref().filter(|_| floors.excess_cause.is_none()) {
            tracing::warn!(
                "the data directory has {used_bytes} bytes, which exceeds retain = {}, because {cause}",
                self.limit_bytes
            );
        }
        floors.excess_cause = excess_cause;
        Ok(delay)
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
            &mut self.index.height_ages,
            now - std::mem::replace(&mut self.age_time, now),
            height,
            min_age,
        )
    }

    /// Raises the floors, or returns why neither can be raised.
    async fn remove_history(
        &mut self,
        files: &NetworkFiles,
        expired_height: Height,
        used_bytes: u64,
    ) -> Result<Option<String>> {
        const READER_OBSTACLE: &str = "an audit, an export or a snapshot is reading the history";
        let (data_dir, scenario) =
            (&self.supervisor.environment.data_dir, &self.supervisor.get_settings().scenario);
        if RetentionIndex::try_lock_changes(data_dir)?.is_none() {
            return Ok(Some(READER_OBSTACLE.to_owned()));
        }
        let quorum = usize::from(scenario.get_node_count(Role::Validator) - scenario.get_fault_limit());
        let mut excess_bytes = used_bytes - self.get_target_bytes();
        let (mut heights, max_step_bytes) =
            (self.index.prefix_heights.clone(), excess_bytes.max(self.limit_bytes / AUDIT_STEP_DIVISOR));
        let removal = files.plan_shard_removal(
            (self.index.get_audited_height(), expired_height),
            quorum,
            excess_bytes,
            max_step_bytes,
        );
        if let Some(removal) = &removal
            && let Some(height) = self.audit_prefix(removal.end_height).await
        {
            heights.push(height);
            limit_prefix_count(&mut heights);
            // Beyond the size, the copies do not wait for the audits of further shards.
            let freed_bytes =
                if used_bytes > self.limit_bytes { removal.step_bytes } else { removal.total_bytes };
            excess_bytes = excess_bytes.saturating_sub(freed_bytes);
        }
        heights.drain(..files.count_dropped_prefixes(&heights, excess_bytes));
        if heights == self.index.prefix_heights {
            let window_s = scenario.get_retry_window().as_secs();
            return Ok(Some(match self.audit_failure.as_ref().filter(|_| removal.is_some()) {
                Some(AuditFailure { cause, .. }) => {
                    format!("the audit before the removal has failed: {cause}")
                }
                None => format!(
                    "the rest is within the retry window of {window_s} s or not sealed by a quorum; raise `retain`, or lower `retry_window`"
                ),
            }));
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
        let (data_dir, scenario, mut index) = (
            environment.data_dir.clone(),
            self.supervisor.get_settings().scenario.clone(),
            self.index.clone(),
        );
        index.prefix_heights = prefix_heights;
        let store_index = move || {
            let result =
                index.write_to(&data_dir).and_then(|()| RetentionFloors::read_from(&data_dir, &scenario));
            // A write that has failed may still have replaced the file.
            anyhow::Ok((RetentionIndex::read_from(&data_dir)?.prefix_heights, result))
        };
        let floors;
        (self.index.prefix_heights, floors) = spawn_blocking(store_index).await??;
        let RetentionFloors { retention, kept_draws, .. } = floors?;
        tracing::info!(
            "keeping the blocks from height {} and the shards from height {}",
            retention.first_height,
            retention.first_shard_height
        );
        {
            let floors = &mut self.supervisor.state.lock().retention;
            (floors.retention, floors.kept_draws) = (retention, kept_draws);
        }
        self.supervisor.send_directives()
    }

    /// The end of the new prefix; `None` after a failure.
    async fn audit_prefix(&mut self, min_height: Height) -> Option<Height> {
        let start_time = Instant::now();
        if self.audit_failure.as_ref().is_some_and(|failure| start_time < failure.retry_time) {
            return None;
        }
        let min_height = self.audit_failure.as_ref().map_or(min_height, |failure| failure.min_height);
        let draw_height = find_aged_height(
            &self.index.height_ages,
            self.supervisor.get_settings().scenario.get_retry_window(),
        );
        let request = PrefixRequest {
            min_height: min_height.0,
            launch_height: self.launch_height.0,
            draw_height: draw_height.0,
        };
        let result = run_audit_process(request).await;
        self.audit_failure = result.as_ref().err().map(|error| {
            tracing::warn!("the shards up to height {min_height} stay: {error:#}");
            let retry_time =
                Instant::now() + REMOVAL_DELAY + start_time.elapsed() * RETRY_DELAY_PER_AUDIT_TIME;
            AuditFailure { cause: format!("{error:#}"), min_height, retry_time }
        });
        result.ok()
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
