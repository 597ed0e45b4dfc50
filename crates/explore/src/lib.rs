//! `wildgate explore`: runs an app's tests under many fault schedules, and shrinks each failure to a scenario file.
//!
//! 1. A run without faults gives the [`profile`] of the app's requests, and the CPU time of a run.
//! 2. The [`search`] runs the [`directed`] schedules, which aim at those requests, and [`random`] ones.
//! 3. Each group of failures is replayed and [shrunk](shrink), and gets a status.
//!
//! Every run is a child process `wildgate run`, so the scenario file of a failure repeats exactly what was run.

mod baseline;
mod directed;
mod failure;
mod options;
mod output;
mod periodic;
mod profile;
mod progress;
mod random;
mod run_permits;
mod run_result;
mod runner;
mod schedule;
mod search;
mod shrink;
mod simplify;
mod test_command;

use std::ffi::OsString;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use futures::future::LocalBoxFuture;
use itertools::Itertools;
use tokio::time::Instant;
pub use tokio_util::sync::CancellationToken;
use wildgate_report::Exploration;
use wildgate_scenario::Scenario;

pub use crate::options::ExploreOptions;
use crate::profile::Profile;
use crate::progress::Progress;
use crate::runner::Runner;
use crate::schedule::Schedule;
pub use crate::test_command::CommandFactory;
use crate::test_command::TestCommand;

const DEFAULT_TIME_LIMIT: Duration = Duration::from_secs(290);
/// A slow suite gets the time of this many runs, if that is more.
const MIN_DEFAULT_RUN_COUNT: u32 = 12;
/// The parts of the time limit after which the search ends, with and without a failure. The rest is for shrinking.
const SEARCH_SHARES: [f64; 2] = [0.6, 0.8];

const HEAL_NOTE: &str = "the command sends requests after it has ended all faults with `heal`, so a passing run has no \
    result; let each test end only its own faults";

/// Ends early, with what it has found, once `interruption` is cancelled. It leaves no process.
#[inline(never)]
pub fn explore_app(
    options: ExploreOptions,
    command: Vec<OsString>,
    create_command: CommandFactory,
    interruption: CancellationToken,
) -> LocalBoxFuture<'static, Result<Exploration>> {
    Box::pin(async move {
        let scenario = options.create_scenario()?;
        let runner =
            Runner::new(scenario, TestCommand::new(&options, command, create_command)?, options.run_timeout)?;
        output::prepare_directory(&options.report_dir, options.network.scenario.as_deref().map(Path::new))?;
        let exploration = run_steps(&options, runner, &interruption).await?;
        exploration.write_files(&options.report_dir)?;
        Ok(exploration)
    })
}

async fn run_steps(
    options: &ExploreOptions,
    mut runner: Runner,
    interruption: &CancellationToken,
) -> Result<Exploration> {
    let (start_time, progress) = (Instant::now(), Progress::new());
    let baseline = baseline::measure_baseline(&mut runner, options, &progress, interruption).await?;
    let time_limit =
        options.time_limit.unwrap_or(DEFAULT_TIME_LIMIT.max(MIN_DEFAULT_RUN_COUNT * baseline.duration));
    let schedules = list_schedules(options, &runner.scenario, &runner.profile);
    let schedule_count = schedules.len();
    let deadlines = SEARCH_SHARES.map(|share| start_time + time_limit.mul_f64(share));
    let (mut results, mut unchecked_count) =
        search::run_schedules(&runner, schedules, deadlines, &progress, interruption).await;
    let searched_count = results.len();
    if runner.profile.has_request_after_heal {
        progress.print_line(HEAL_NOTE);
        unchecked_count += results.iter().filter(|result| result.failures.is_empty()).count();
    }
    periodic::discard_uncontrolled_results(&mut results, &progress);
    results.insert(0, baseline);
    let groups = search::group_failures(results);
    let shrunk =
        shrink::shrink_groups(&runner, options, groups, start_time + time_limit, &progress, interruption);
    let mut failures = shrunk.await;
    progress.finish();
    failures.sort_by_key(|failure| failure.status);
    let failures = output::write_failures(&runner, &options.report_dir, failures)?;
    Ok(Exploration {
        seed: runner.scenario.get_seed(),
        duration_ms: start_time.elapsed().as_millis() as u64,
        schedule_count,
        searched_count,
        unchecked_count,
        run_count: runner.get_run_count(),
        is_interrupted: interruption.is_cancelled(),
        failures,
    })
}

/// The broad schedules and the few periodic ones come first. The others alternate, so that a time limit cuts each family alike.
fn list_schedules(options: &ExploreOptions, scenario: &Scenario, profile: &Profile) -> Vec<Schedule> {
    let seed = scenario.get_seed();
    let create_schedule = |fault| Schedule::new(seed, [fault]);
    let broad = directed::list_broad_faults(profile, scenario).into_iter().map(create_schedule);
    let long_delay = options.get_long_delay();
    let draw_wait =
        directed::create_draw_wait_fault(profile, long_delay).filter(|_| options.long_delay.is_none());
    let long = draw_wait.into_iter().chain(directed::list_long_faults(profile, scenario, long_delay));
    let long = long.map(create_schedule);
    let aimed = directed::list_aimed_faults(profile).into_iter().map(create_schedule);
    let random =
        (1..=options.runs).map(|index| random::generate_schedule(seed, index, profile, scenario, options));
    let random = random.filter(|schedule| !schedule.faults.is_empty());
    let periodic = periodic::list_schedules(options, scenario, profile);
    broad.chain(periodic).chain(long.interleave(aimed.interleave(random))).collect()
}
