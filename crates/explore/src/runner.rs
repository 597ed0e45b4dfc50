//! Runs `wildgate run` for one schedule, and ends it at its timeout.

use std::cell::Cell;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::future::join_all;
use rustix::process::{Pid, Signal, kill_process};
use tokio_util::sync::CancellationToken;
use wildgate_control::temporary_dir::TemporaryDataDir;
use wildgate_scenario::Scenario;
use wildgate_types::BeaconMode;

use crate::failure::KnownOutput;
use crate::profile::Profile;
use crate::run_permits::RunPermits;
use crate::run_result::{RunOutcome, RunResult, read_failures};
use crate::schedule::Schedule;
use crate::test_command::TestCommand;

/// A run hangs after this multiple of the time without faults, the margin, and what its faults may add.
const TIMEOUT_FACTOR: u32 = 3;
const TIMEOUT_MARGIN: Duration = Duration::from_secs(10);
/// The variation of a run's duration without faults.
const MAX_SLOWDOWN: f64 = 1.5;

#[derive(Clone, Copy, Default)]
pub struct RunOptions<'a> {
    /// The only test to run, if `--select-test` tells how.
    pub test: Option<&'a str>,
    /// No other run loads the machine meanwhile.
    pub is_alone: bool,
}

pub struct Runner {
    pub scenario: Scenario,
    pub command: TestCommand,
    /// This and the next three fields come from the runs without faults.
    pub baseline_duration: Option<Duration>,
    pub profile: Profile,
    pub known_output: KnownOutput,
    pub permits: RunPermits,
    run_timeout: Option<Duration>,
    run_count: Cell<usize>,
    /// Has the directory of each run. If the search is killed, the next launch removes it.
    directory: TemporaryDataDir,
}

impl Runner {
    pub fn new(scenario: Scenario, command: TestCommand, run_timeout: Option<Duration>) -> Result<Self> {
        Ok(Self {
            scenario,
            command,
            baseline_duration: None,
            profile: Profile::default(),
            known_output: KnownOutput::default(),
            permits: RunPermits::new(1, None),
            run_timeout,
            run_count: Cell::new(0),
            directory: TemporaryDataDir::create_directory().context("cannot create a temporary directory")?,
        })
    }

    pub fn get_run_count(&self) -> usize {
        self.run_count.get()
    }

    /// An upper bound of what `schedule` adds to a run of a correct app.
    fn estimate_max_added_time(&self, schedule: &Schedule) -> Duration {
        // A delayed draw may need a later round, which is due in up to two periods.
        let is_periodic = self.scenario.beacon_mode == BeaconMode::Periodic || schedule.overrides_beacon_mode;
        let draw_count = self.profile.count_draws();
        let period = Duration::from_secs(self.scenario.get_parameters(0).beacon_period_s.into());
        let round_wait = if is_periodic && draw_count > 0 { 2 * period } else { Duration::ZERO };
        // The run without faults has waited for no round: neither for the first, nor for those of its draws.
        let round_count = if schedule.overrides_beacon_mode { draw_count + 1 } else { 0 };
        schedule.estimate_max_added_time(&self.profile, round_wait) + 2 * period.mul_f64(round_count as f64)
    }

    /// The longest run of a correct app under `schedule`, if a run without faults takes `baseline_duration`.
    pub fn compute_explained_duration(&self, schedule: &Schedule, baseline_duration: Duration) -> Duration {
        baseline_duration.mul_f64(MAX_SLOWDOWN) + self.estimate_max_added_time(schedule)
    }

    /// `None` if `stop` has ended the run. It returns only after the run's processes have ended.
    pub async fn run_schedule(
        &self,
        schedule: &Schedule,
        options: RunOptions<'_>,
        stop: &CancellationToken,
    ) -> Result<Option<RunResult>> {
        let typical_added_time = schedule.estimate_typical_added_time(&self.profile);
        let permits = self.permits.acquire_permits(typical_added_time, options.is_alone);
        let Some(mut permits) = stop.run_until_cancelled(permits).await.filter(|_| !stop.is_cancelled())
        else {
            return Ok(None);
        };
        let directory =
            tempfile::tempdir_in(self.directory.get_path()).context("cannot create a temporary directory")?;
        let scenario_text = schedule.format_scenario(&self.scenario)?;
        let command = self.command.build_run_command(&scenario_text, options.test, directory.path())?;
        let added_time = self.estimate_max_added_time(schedule);
        let timeout =
            self.baseline_duration.map(|duration| TIMEOUT_FACTOR * duration + TIMEOUT_MARGIN + added_time);
        let (start_time, timeout) = (Instant::now(), self.run_timeout.or(timeout).unwrap_or(Duration::MAX));
        let mut child =
            tokio::process::Command::from(command).spawn().context("cannot start `wildgate run`")?;
        let exit = tokio::select! {
            exit = stop.run_until_cancelled(tokio::time::timeout(timeout, child.wait())) => exit,
            never = self.permits.release_when_idle(&mut permits, typical_added_time), if !options.is_alone => match never {},
        };
        if let Some(pid) = child.id().and_then(|pid| Pid::from_raw(pid.cast_signed())) {
            kill_process(pid, Signal::TERM)?;
            child.wait().await?;
        }
        let Some(exit) = exit else { return Ok(None) };
        self.run_count.set(self.run_count.get() + 1);
        let hang = exit.is_err().then(|| format!("the command did not end within {} s", timeout.as_secs()));
        let RunOutcome { failures, command_exit_code, is_trace_complete } =
            read_failures(directory.path(), &self.known_output, hang)?;
        let duration = start_time.elapsed();
        if command_exit_code == 0 && !schedule.has_long_delay() {
            self.permits.record_duration(duration);
        }
        let explained_duration =
            self.compute_explained_duration(schedule, self.baseline_duration.unwrap_or(duration));
        Ok(Some(RunResult {
            schedule: schedule.clone(),
            failures,
            duration,
            directory: directory.into(),
            command_exit_code,
            is_trace_complete,
            excess_duration: duration.saturating_sub(explained_duration),
        }))
    }

    /// Runs all `schedules` side by side. `None` if `stop` has ended any of them.
    pub async fn run_schedules<'a>(
        &self,
        schedules: impl IntoIterator<Item = &'a Schedule>,
        options: RunOptions<'_>,
        stop: &CancellationToken,
    ) -> Result<Option<Vec<RunResult>>> {
        let runs = schedules.into_iter().map(|schedule| self.run_schedule(schedule, options, stop));
        join_all(runs).await.into_iter().collect()
    }
}
