//! Runs `wildgate run` for one schedule, within a limit on the concurrent runs.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::File;
use std::io::BufReader;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use itertools::Itertools;
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use tempfile::TempDir;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;
use wildgate_control::Scenario;

use crate::ExploreOptions;
use crate::failure::{Failure, Group, KnownOutput, parse_junit};
use crate::profile::Profile;
use crate::progress::Progress;
use crate::schedule::Schedule;

/// Returns a command of the `wildgate` binary that gets SIGTERM if this process is killed.
pub type CommandFactory = fn() -> Command;

pub const OUTPUT_FILE_NAME: &str = "output.log";
/// What `wildgate run` itself prints, which must not pass for a message of the app.
pub const RUN_LOG_NAME: &str = "wildgate.log";
const JUNIT_PLACEHOLDER: &str = "{junit}";
/// The permits of a run without faults. One that waits for its faults has the same CPU time in a longer time, and takes fewer.
const RUN_WEIGHT: u32 = 4;
const TARGET_CPU_UTILIZATION: f64 = 0.75;
const MAX_JOBS_PER_CORE: usize = 2;
const MAX_DEFAULT_JOB_COUNT: usize = 16;
/// A run hangs after this multiple of the time without faults, the margin, and what its faults may add.
const TIMEOUT_FACTOR: u32 = 3;
const TIMEOUT_MARGIN: Duration = Duration::from_secs(10);
const QUOTED_LINE_COUNT: usize = 30;

#[derive(Clone)]
pub struct RunResult {
    pub schedule: Schedule,
    /// Sorted by their groups.
    pub failures: Vec<Failure>,
    pub duration: Duration,
    /// Has the command's output and the reports of `wildgate run`.
    pub directory: Rc<TempDir>,
    command_exit_code: i32,
}

impl RunResult {
    pub fn find_failure(&self, group: &Group) -> Option<&Failure> {
        self.failures.iter().find(|failure| failure.group == *group)
    }
}

/// The fields of `report.json` that tell a failure.
#[derive(Deserialize)]
struct RunReport {
    command_exit_code: i32,
    finding_counts: BTreeMap<String, u64>,
    checks: Vec<Check>,
}

#[derive(Deserialize)]
struct Check {
    kind: String,
    name: String,
    verdict: String,
    detail: String,
}

#[derive(Clone, Copy, Default)]
pub struct RunOptions<'a> {
    /// The only test to run, if `--select-test` tells how.
    pub test: Option<&'a str>,
    /// No other run loads the machine meanwhile.
    pub is_alone: bool,
}

pub struct Runner {
    pub scenario: Scenario,
    pub profile: Profile,
    pub baseline_duration: Duration,
    command: Vec<OsString>,
    test_selection: Vec<String>,
    create_command: CommandFactory,
    port: Option<u16>,
    run_timeout: Option<Duration>,
    known_output: KnownOutput,
    baseline_cpu_time: Duration,
    permits: Semaphore,
    permit_count: u32,
    has_light_runs: bool,
    run_count: Cell<usize>,
}

fn read_text(path: &Path) -> String {
    String::from_utf8_lossy(&std::fs::read(path).unwrap_or_default()).into_owned()
}

fn quote_output(path: &Path) -> String {
    read_text(path).lines().tail(QUOTED_LINE_COUNT).join("\n")
}

/// Of the descendants that have ended.
fn measure_child_cpu_time() -> Result<Duration> {
    let stat = procfs::process::Process::myself()?.stat()?;
    Ok(Duration::from_secs_f64((stat.cutime + stat.cstime) as f64 / procfs::ticks_per_second() as f64))
}

impl Runner {
    pub fn new(
        options: &ExploreOptions,
        scenario: Scenario,
        command: Vec<OsString>,
        create_command: CommandFactory,
    ) -> Result<Self> {
        let selection = options.select_test.as_deref();
        let test_selection =
            shlex::split(selection.unwrap_or_default()).context("--select-test has an unclosed quote")?;
        ensure!(
            selection.is_none_or(|text| text.contains("{test}")),
            "--select-test lacks {{test}}, as in '-k {{test}}'"
        );
        Ok(Self {
            scenario,
            profile: Profile::default(),
            baseline_duration: Duration::ZERO,
            command,
            test_selection,
            create_command,
            port: options.network.port,
            run_timeout: options.run_timeout,
            known_output: KnownOutput::default(),
            baseline_cpu_time: Duration::ZERO,
            permits: Semaphore::new(RUN_WEIGHT as usize),
            permit_count: RUN_WEIGHT,
            has_light_runs: false,
            run_count: Cell::new(0),
        })
    }

    pub fn get_run_count(&self) -> usize {
        self.run_count.get()
    }

    pub fn can_select_test(&self) -> bool {
        !self.test_selection.is_empty()
    }

    /// Runs the command without faults, and reads its `profile`. It fails unless the command passes.
    pub async fn measure_baseline(
        &mut self,
        schedule: &Schedule,
        stop: &CancellationToken,
    ) -> Result<RunResult> {
        let start_cpu_time = measure_child_cpu_time()?;
        let result =
            self.run_schedule(schedule, RunOptions::default(), stop).await?.context("interrupted")?;
        let directory = result.directory.path();
        ensure!(
            result.command_exit_code == 0,
            "the command fails without faults, with exit code {}; its output ends with:\n{}",
            result.command_exit_code,
            quote_output(&directory.join(OUTPUT_FILE_NAME))
        );
        self.baseline_duration = result.duration;
        self.baseline_cpu_time = measure_child_cpu_time()? - start_cpu_time;
        self.known_output = KnownOutput::new(&read_text(&directory.join(OUTPUT_FILE_NAME)));
        let trace = File::open(directory.join("trace.jsonl")).context("the run wrote no trace")?;
        for entry in wildgate_trace::read_json_lines(BufReader::new(trace)) {
            let (_, entry) = entry?;
            self.profile.add_event(entry.node, &entry.event);
        }
        Ok(result)
    }

    fn set_job_count(&mut self, job_count: usize) {
        self.permit_count = job_count.min(u16::MAX.into()) as u32 * RUN_WEIGHT;
        self.permits = Semaphore::new(self.permit_count as usize);
    }

    /// Without `--jobs`, it takes the most runs that the cores allow and that pass side by side. Tests that share a port
    /// or a file pass only one at a time.
    pub async fn select_job_count(
        &mut self,
        options: &ExploreOptions,
        no_faults: &Schedule,
        progress: &Progress,
        stop: &CancellationToken,
    ) -> Result<()> {
        if let Some(job_count) = self.port.map(|_| 1).or(options.jobs.map(usize::from)) {
            self.set_job_count(job_count);
            return Ok(());
        }
        let core_count = std::thread::available_parallelism()?.get();
        let cores_per_run = self.baseline_cpu_time.div_duration_f64(self.baseline_duration);
        let job_count = (TARGET_CPU_UTILIZATION * core_count as f64 / cores_per_run) as usize;
        let mut job_count = job_count.clamp(1, MAX_DEFAULT_JOB_COUNT.min(MAX_JOBS_PER_CORE * core_count));
        while job_count > 1 {
            self.set_job_count(job_count);
            let results = self.run_schedules(vec![no_faults; job_count], RunOptions::default(), stop).await?;
            if results.iter().flatten().all(|result| result.command_exit_code == 0) {
                self.has_light_runs = true;
                return Ok(());
            }
            progress
                .print_line(format_args!("the command fails without faults in {job_count} concurrent runs"));
            job_count = if job_count > 3 { 2 } else { 1 };
        }
        self.set_job_count(1);
        Ok(())
    }

    /// The user's command, with `junit_path` for its placeholder and the arguments that select `test`.
    fn build_test_command(&self, junit_path: &Path, test: Option<&str>) -> Vec<OsString> {
        let replace_junit = |word: &OsString| match word.to_str() {
            Some(text) => text.replace(JUNIT_PLACEHOLDER, &junit_path.to_string_lossy()).into(),
            None => word.clone(),
        };
        // A JUnit name may start with those of its enclosing suites, which a runner's filter does not take.
        let name = test.and_then(|test| test.rsplit(" > ").next());
        let selection = name
            .into_iter()
            .flat_map(|name| self.test_selection.iter().map(move |word| word.replace("{test}", name).into()));
        self.command.iter().map(replace_junit).chain(selection).collect()
    }

    pub fn format_repeat_command(&self, scenario_path: &str, test: Option<&str>) -> Result<String> {
        let test_command = self.build_test_command(Path::new("tests.xml"), test);
        let test_words = Vec::from_iter(test_command.iter().map(|word| word.to_string_lossy()));
        let run_words = ["wildgate", "run", "--scenario", scenario_path, "--fail-on-findings", "--"];
        Ok(shlex::try_join(run_words.into_iter().chain(test_words.iter().map(AsRef::as_ref)))?)
    }

    fn build_run_command(
        &self,
        schedule: &Schedule,
        test: Option<&str>,
        directory: &Path,
    ) -> Result<Command> {
        let (scenario_path, junit_path) = (directory.join("scenario.toml"), directory.join("tests.xml"));
        std::fs::write(&scenario_path, schedule.format_scenario(&self.scenario)?)?;
        // pytest needs no placeholder. An option on its command line takes precedence over this one.
        let mut pytest_options = std::env::var_os("PYTEST_ADDOPTS").unwrap_or_default();
        pytest_options.push(format!(" --junitxml={}", shlex::try_quote(&junit_path.to_string_lossy())?));
        let mut command = (self.create_command)();
        command.arg("run").arg("--scenario").arg(scenario_path).arg("--report-dir").arg(directory);
        command.args(self.port.map(|port| format!("--port={port}")));
        command.arg("--repeat-command").arg(self.format_repeat_command("failure-N.toml", test)?);
        command
            .args(["--", "sh", "-c", r#"exec "$@" 2>&1"#, "sh"])
            .args(self.build_test_command(&junit_path, test));
        command.env("PYTEST_ADDOPTS", pytest_options).env_remove("WILDGATE_DATA_DIR");
        command.stdout(File::create(directory.join(OUTPUT_FILE_NAME))?);
        command.stderr(File::create(directory.join(RUN_LOG_NAME))?);
        // In a group of its own, a Ctrl-C does not look like a failure of the app.
        command.stdin(Stdio::null()).process_group(0);
        Ok(command)
    }

    fn get_weight(&self, schedule: &Schedule, is_alone: bool) -> u32 {
        if is_alone {
            return self.permit_count;
        }
        if !self.has_light_runs {
            return RUN_WEIGHT;
        }
        let expected_duration = self.baseline_duration + schedule.estimate_typical_added_time(&self.profile);
        let weight = f64::from(RUN_WEIGHT) * self.baseline_duration.div_duration_f64(expected_duration);
        (weight.round() as u32).max(1)
    }

    fn get_timeout(&self, schedule: &Schedule) -> Duration {
        self.run_timeout.unwrap_or_else(|| match self.baseline_duration {
            Duration::ZERO => Duration::MAX,
            duration => {
                TIMEOUT_FACTOR * duration + TIMEOUT_MARGIN + schedule.estimate_max_added_time(&self.profile)
            }
        })
    }

    /// `None` if `stop` has ended the run. It returns only after the run's processes have ended.
    pub async fn run_schedule(
        &self,
        schedule: &Schedule,
        options: RunOptions<'_>,
        stop: &CancellationToken,
    ) -> Result<Option<RunResult>> {
        let permits = self.permits.acquire_many(self.get_weight(schedule, options.is_alone));
        let Some(_permits) = stop.run_until_cancelled(permits).await.filter(|_| !stop.is_cancelled()) else {
            return Ok(None);
        };
        let directory =
            TempDir::with_prefix("wildgate-explore-").context("cannot create a temporary directory")?;
        let command = self.build_run_command(schedule, options.test, directory.path())?;
        let (start_time, timeout) = (Instant::now(), self.get_timeout(schedule));
        let mut child =
            tokio::process::Command::from(command).spawn().context("cannot start `wildgate run`")?;
        let exit = stop.run_until_cancelled(tokio::time::timeout(timeout, child.wait())).await;
        if let Some(pid) = child.id().and_then(|pid| Pid::from_raw(pid.cast_signed())) {
            kill_process(pid, Signal::TERM)?;
            child.wait().await?;
        }
        let Some(exit) = exit else { return Ok(None) };
        self.run_count.set(self.run_count.get() + 1);
        let hang = exit.is_err().then(|| format!("the command did not end within {} s", timeout.as_secs()));
        let (failures, command_exit_code) = self.read_failures(directory.path(), hang)?;
        let (schedule, duration) = (schedule.clone(), start_time.elapsed());
        Ok(Some(RunResult { schedule, failures, duration, directory: directory.into(), command_exit_code }))
    }

    fn read_failures(&self, directory: &Path, hang: Option<String>) -> Result<(Vec<Failure>, i32)> {
        let Ok(report) = serde_json::from_str::<RunReport>(&read_text(&directory.join("report.json"))) else {
            bail!(
                "`wildgate run` wrote no report; its output ends with:\n{}",
                quote_output(&directory.join(RUN_LOG_NAME))
            );
        };
        let exit_code = report.command_exit_code;
        let mut failures = match hang {
            Some(message) => vec![Failure::new(Group::Timeout, message)],
            None if exit_code == 0 => Vec::new(),
            None => parse_junit(&read_text(&directory.join("tests.xml"))),
        };
        if failures.is_empty() && exit_code != 0 {
            failures.push(
                self.known_output.find_failure(&read_text(&directory.join(OUTPUT_FILE_NAME)), exit_code),
            );
        }
        // A test that fails or times out abandons its open requests, whatever the cause.
        let findings = report
            .finding_counts
            .into_keys()
            .filter(|name| exit_code == 0 || !name.starts_with("abandoned_"));
        failures.extend(
            findings.map(|name| Failure::new(Group::Finding(name.clone()), format!("finding {name}"))),
        );
        for Check { kind, name, verdict, detail } in report.checks {
            if kind == "promise" && verdict == "failed" {
                let message = format!("the network broke its promise `{name}`: {detail}");
                failures.push(Failure::new(Group::BrokenPromise(name), message));
            }
        }
        failures.sort_by(|left, right| left.group.cmp(&right.group));
        Ok((failures, exit_code))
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
