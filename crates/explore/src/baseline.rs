//! The runs without faults, which give the app's profile and the count of concurrent runs.

use std::fs::File;
use std::io::BufReader;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio_util::sync::CancellationToken;
use wildgate_types::BeaconMode;

use crate::ExploreOptions;
use crate::failure::KnownOutput;
use crate::progress::Progress;
use crate::run_permits::RunPermits;
use crate::run_result::{OUTPUT_FILE_NAME, RunResult, quote_output, read_text};
use crate::runner::{RunOptions, Runner};
use crate::schedule::Schedule;

const TARGET_CPU_UTILIZATION: f64 = 0.75;
const MAX_JOBS_PER_CORE: usize = 2;
const MAX_DEFAULT_JOB_COUNT: usize = 16;

/// Of the descendants that have ended.
fn measure_child_cpu_time() -> Result<Duration> {
    let stat = procfs::process::Process::myself()?.stat()?;
    Ok(Duration::from_secs_f64((stat.cutime + stat.cstime) as f64 / procfs::ticks_per_second() as f64))
}

/// Also returns the run's CPU time.
async fn run_without_faults(runner: &Runner, stop: &CancellationToken) -> Result<(RunResult, Duration)> {
    let (schedule, start_cpu_time) =
        (Schedule::new(runner.scenario.get_seed(), []), measure_child_cpu_time()?);
    let result = runner.run_schedule(&schedule, RunOptions::default(), stop).await?.context("interrupted")?;
    Ok((result, measure_child_cpu_time()? - start_cpu_time))
}

/// A runner that writes a JUnit file may print nothing.
fn describe_failed_test(result: &RunResult) -> Option<String> {
    let (test, message) =
        result.failures.iter().find_map(|failure| Some((failure.test.as_ref()?, &failure.message)))?;
    Some(format!(", in test {test:?}: {message}"))
}

/// Prepares `runner` for runs with faults. It fails unless the command passes without any, and uses the network.
pub async fn measure_baseline(
    runner: &mut Runner,
    options: &ExploreOptions,
    progress: &Progress,
    stop: &CancellationToken,
) -> Result<RunResult> {
    progress.print_line(format_args!("running without faults, with seed {}", runner.scenario.get_seed()));
    let (mut result, mut cpu_time) = run_without_faults(runner, stop).await?;
    // The user's tests pass under `wildgate run`, whose default beacon is periodic.
    if result.command_exit_code != 0 && options.can_change_beacon_mode() {
        progress.print_line("the command fails with rounds on demand; trying a periodic beacon");
        runner.scenario.beacon_mode = BeaconMode::Periodic;
        (result, cpu_time) = run_without_faults(runner, stop).await?;
    }
    let output_path = result.directory.path().join(OUTPUT_FILE_NAME);
    ensure!(
        result.command_exit_code == 0,
        "the command fails without faults, with exit code {}{}; its output ends with:\n{}",
        result.command_exit_code,
        describe_failed_test(&result).unwrap_or_default(),
        quote_output(&output_path)
    );
    runner.baseline_duration = Some(result.duration);
    runner.known_output = KnownOutput::new(&read_text(&output_path));
    let trace = File::open(result.directory.path().join("trace.jsonl")).context("the run wrote no trace")?;
    for entry in wildgate_trace::read_json_lines(BufReader::new(trace)) {
        let (_, entry) = entry?;
        runner.profile.add_event(entry.node, &entry.event);
    }
    ensure!(
        runner.profile.count_requests() > 0,
        "the command sent no request to the network; it must use WILDGATE_URL, or attach through an SDK"
    );
    progress.print_line(format_args!("{} in {:.1} s", runner.profile, result.duration.as_secs_f64()));
    match options.network.port.map(|_| 1).or(options.jobs.map(usize::from)) {
        Some(job_count) => runner.permits = RunPermits::new(job_count, None),
        None => select_job_count(runner, &result, cpu_time, progress, stop).await?,
    }
    Ok(result)
}

/// Takes the most runs that the cores allow and that pass side by side. Tests that share a port or a file pass only
/// one at a time.
async fn select_job_count(
    runner: &mut Runner,
    baseline: &RunResult,
    cpu_time: Duration,
    progress: &Progress,
    stop: &CancellationToken,
) -> Result<()> {
    let core_count = std::thread::available_parallelism()?.get();
    let cores_per_run = cpu_time.div_duration_f64(baseline.duration);
    let job_count = (TARGET_CPU_UTILIZATION * core_count as f64 / cores_per_run) as usize;
    let mut job_count = job_count.clamp(1, MAX_DEFAULT_JOB_COUNT.min(MAX_JOBS_PER_CORE * core_count));
    // Even with one job, the runs that wait for their faults overlap, so at least two are tried side by side.
    loop {
        let trial_count = job_count.max(2);
        runner.permits = RunPermits::new(trial_count, None);
        let results =
            runner.run_schedules(vec![&baseline.schedule; trial_count], RunOptions::default(), stop).await?;
        if results.iter().flatten().all(|result| result.command_exit_code == 0) {
            runner.permits = RunPermits::new(job_count, Some(baseline.duration));
            runner.permits.record_duration(
                results.iter().flatten().map(|result| result.duration).max().unwrap_or_default(),
            );
            return Ok(());
        }
        progress
            .print_line(format_args!("the command fails without faults in {trial_count} concurrent runs"));
        if job_count <= 3 {
            runner.permits = RunPermits::new(1, None);
            return Ok(());
        }
        job_count = 2;
    }
}
