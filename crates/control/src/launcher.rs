//! Starts a supervisor as a child process and holds the handle to it.
//!
//! The launcher writes JSON lines to the supervisor's standard input: a `LaunchRequest`, then
//! `LauncherMessage`s. The supervisor answers with one `LaunchResult`. Unless it was detached, it stops
//! the network at the end of its input, which also covers a launcher that was killed. A launcher that has
//! sent `ExpectSnapshot` gets a `NetworkSnapshot` as the last line of the output.
//!
//! With `--machines`, the child is a rendezvous. It sends no snapshot, and its `LaunchResult` may follow lines with one
//! JSON string each, which are notices for the user.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};
use wildgate_directory::data_dir::{DataDir, describe_exit};
use wildgate_directory::file_copies::restore_absent_files;
use wildgate_findings::FindingList;
use wildgate_node::node_process::encode_line;
use wildgate_scenario::Scenario;

use crate::Timeline;
use crate::access::AccessOptions;
use crate::control_client::ControlClient;
use crate::descriptor::NetworkDescriptor;
use crate::lease::get_expired_lease;
use crate::lock::STOP_TIMEOUT;
use crate::network_options::NetworkOptions;
use crate::rendezvous::{MachineOptions, RENDEZVOUS_COMMAND};
use crate::settings::select_scenario;
use crate::snapshot::{RestoreSource, RestoreSummary, check_restore_target};
use crate::state::NetworkState;
use crate::temporary_dir::{TemporaryDataDir, remove_orphaned_directories};

/// Unlike `current_exe`, it remains valid if the binary is reinstalled.
pub const OWN_EXECUTABLE_PATH: &str = "/proc/self/exe";
/// The hidden subcommand that calls `run_supervisor`.
pub const SUPERVISOR_COMMAND: &str = "supervise";
/// The first word of a supervisor's command line.
pub(crate) const PROCESS_NAME: &str = "wildgate";
/// The last line of a supervisor without `ExpectSnapshot` that was stopped together with all other machines.
pub const NETWORK_STOP_NOTICE: &str = "wildgate: stopping all machines";
/// How long a supervisor that no longer answers may take to exit.
const EXIT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Default)]
pub struct LaunchOptions {
    pub network: NetworkOptions,
    /// `None` is a temporary directory, which is removed when the network stops.
    pub data_dir: Option<PathBuf>,
    /// A snapshot file, or a stopped network's directory, to restore into `data_dir` first.
    pub from_dir: Option<PathBuf>,
    /// Selects the on-demand rounds of the copy of `from_dir`. The default is the seed that `network` sets, or else random.
    pub round_seed: Option<u64>,
    pub access: AccessOptions,
    /// The machine to start, of a network that `init_network` wrote.
    pub host: Option<String>,
    /// For a machine whose controller starts after it: how much longer it waits for that one before it campaigns itself.
    pub election_delay: Option<Duration>,
    pub machines: MachineOptions,
    /// Gets the progress and the warnings of a launch on `machines`.
    pub print_notice: Option<fn(String)>,
    /// The CPUs that the network may use; empty for those of this process.
    pub cores: Vec<usize>,
    /// Whether the network must survive its terminal, after `LaunchedNetwork::detach_supervisor`.
    pub is_detached: bool,
    /// Whether `machines` keep running without their rendezvous. It has no effect with a temporary directory.
    pub outlives_rendezvous: bool,
    /// The `wildgate` binary; `None` for the current executable.
    pub executable: Option<PathBuf>,
}

impl LaunchOptions {
    /// The directory, unless it is temporary, and `LaunchRequest::scenario` and `has_seed`.
    fn select_network(&self, source: Option<&Path>) -> Result<(Option<DataDir>, Scenario, bool)> {
        let data_dir = self.data_dir.as_deref().map(DataDir::new).transpose()?;
        data_dir.iter().try_for_each(restore_absent_files)?;
        if self.machines.machine_count.is_some() {
            ensure!(self.cores.is_empty(), "--cores cannot pin the machines of --machines");
            let (scenario, has_seed) =
                self.machines.select_scenario(&self.network, data_dir.as_ref(), source)?;
            return Ok((data_dir, scenario, has_seed));
        }
        let (data_dir, scenario) = match (source, &self.data_dir) {
            (Some(source), _) => {
                let (scenario, has_seed) =
                    RestoreSource::open_source(source)?.manifest.select_scenario(&self.network, source)?;
                data_dir.iter().try_for_each(check_restore_target)?;
                return Ok((data_dir, scenario, has_seed));
            }
            (None, Some(path)) => {
                let (data_dir, scenario) = select_scenario(path, &self.network, self.host.as_deref())?;
                (Some(data_dir), scenario)
            }
            (None, None) => {
                ensure!(self.host.is_none(), "host requires the data_dir that `wildgate init` wrote");
                (None, self.network.create_scenario()?)
            }
        };
        Ok((data_dir, scenario, false))
    }
}

#[derive(Serialize, Deserialize)]
pub struct LaunchRequest {
    pub data_dir: DataDir,
    pub is_temporary: bool,
    pub is_detached: bool,
    pub outlives_rendezvous: bool,
    /// The absolute path of `LaunchOptions::from_dir`.
    pub source: Option<PathBuf>,
    /// The content of the lease whose expiry the launcher has waited for.
    pub expired_lease: Option<Vec<u8>>,
    pub scenario: Scenario,
    /// Whether the user has chosen the scenario's seed. It is set only with `machines` or `source`.
    pub has_seed: bool,
    /// Set only with `source`.
    pub round_seed: Option<u64>,
    pub election_delay: Option<Duration>,
    pub machines: MachineOptions,
    pub port: Option<u16>,
    pub access: AccessOptions,
    pub cores: Vec<usize>,
}

#[derive(Serialize, Deserialize)]
pub enum LauncherMessage {
    Detach,
    /// After a stop, the supervisor sends its last state, and leaves a temporary directory for the launcher's audit.
    ExpectSnapshot,
}

#[derive(Serialize, Deserialize)]
pub struct LaunchResponse {
    #[serde(flatten)]
    pub descriptor: NetworkDescriptor,
    /// Lets a run have a report although the supervisor answers no request.
    pub initial_state: NetworkState,
    pub restore_summary: Option<RestoreSummary>,
}

pub type LaunchResult = Result<LaunchResponse, String>;

/// What a run's report needs from the supervisor.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NetworkSnapshot {
    pub state: NetworkState,
    pub timeline: Timeline,
    pub findings: FindingList,
    /// Whether this is the last state of a network that was stopped.
    pub is_stopped: bool,
}

/// A running network. Dropping the handle stops it in the background.
pub struct LaunchedNetwork {
    supervisor: Child,
    input: ChildStdin,
    output: BufReader<ChildStdout>,
    /// What the supervisor has written after the launch result.
    final_output: Vec<u8>,
    data_dir: DataDir,
    descriptor: NetworkDescriptor,
    initial_state: NetworkState,
    restore_summary: Option<RestoreSummary>,
    round_seed: Option<u64>,
    control: ControlClient,
    temporary_dir: Option<TemporaryDataDir>,
}

impl LaunchedNetwork {
    /// Starts or resumes a network, and returns once it is ready. One machine of several is
    /// returned without waiting for the others.
    pub async fn start(options: LaunchOptions) -> Result<Self> {
        let Ok(network) =
            Self::start_with_interruption(options, std::future::pending::<Infallible>()).await?;
        Ok(network)
    }

    /// Like `start`. If `interruption` completes first, its output is returned after the supervisor's exit or `STOP_TIMEOUT`.
    pub async fn start_with_interruption<Output>(
        options: LaunchOptions,
        interruption: impl Future<Output = Output>,
    ) -> Result<Result<Self, Output>> {
        let cleanup = tokio::task::spawn_blocking(remove_orphaned_directories);
        let source = options.from_dir.as_deref().map(std::path::absolute).transpose()?;
        ensure!(source.iter().all(|path| path.to_str().is_some()), "the path of --from is not UTF-8");
        let (data_dir, scenario, has_seed) = options.select_network(source.as_deref())?;
        let default_round_seed = if has_seed { scenario.get_seed() } else { rand::random() };
        let round_seed = source.is_some().then(|| options.round_seed.unwrap_or(default_round_seed));
        let has_machines = options.machines.machine_count.is_some();
        let executable = options.executable.unwrap_or_else(|| OWN_EXECUTABLE_PATH.into());
        let mut supervisor = Command::new(&executable)
            .arg0(if executable == Path::new(OWN_EXECUTABLE_PATH) {
                Path::new(PROCESS_NAME)
            } else {
                &executable
            })
            .arg(if has_machines { RENDEZVOUS_COMMAND } else { SUPERVISOR_COMMAND })
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .with_context(|| format!("cannot start {}", executable.display()))?;
        let mut input = supervisor.stdin.take().context("the supervisor has no standard input")?;
        // Only now, so that the supervisor can remove the directory if this process is killed.
        let (data_dir, temporary_dir) = match data_dir {
            Some(data_dir) => (data_dir, None),
            None => {
                let directory = TemporaryDataDir::create_directory()?;
                (DataDir::new(directory.get_path())?, Some(directory))
            }
        };
        let request = LaunchRequest {
            data_dir: data_dir.clone(),
            is_temporary: temporary_dir.is_some(),
            is_detached: options.is_detached,
            outlives_rendezvous: options.outlives_rendezvous && temporary_dir.is_none(),
            source,
            expired_lease: get_expired_lease(),
            scenario,
            has_seed,
            round_seed,
            election_delay: options.election_delay,
            machines: options.machines,
            port: options.network.port,
            access: options.access,
            cores: options.cores,
        };
        let output = supervisor.stdout.take().context("the supervisor has no standard output")?;
        let (mut output, final_output) = (BufReader::new(output), Vec::new());
        let request_launch = async {
            // If the supervisor has exited, the next read reports that with its cause.
            let _ = input.write_all(&encode_line(&request)).await;
            read_launch_result(&mut supervisor, &mut output, &data_dir, options.print_notice).await
        };
        let response = tokio::select! {
            response = request_launch => response,
            cause = interruption => {
                drop((input, output));
                // The supervisor has the directory's lock until it exits.
                let _ = tokio::time::timeout(STOP_TIMEOUT, supervisor.wait()).await;
                return Ok(Err(cause));
            }
        };
        let LaunchResponse { descriptor, initial_state, restore_summary } =
            omit_temporary_log(response, temporary_dir.as_ref())?;
        cleanup.await?;
        let control = ControlClient::new(&descriptor)?;
        Ok(Ok(Self {
            supervisor,
            input,
            output,
            final_output,
            data_dir,
            descriptor,
            initial_state,
            restore_summary,
            round_seed,
            control,
            temporary_dir,
        }))
    }

    /// The descriptor at launch. `NetworkDescriptor::read_from` has the present pids.
    pub fn get_descriptor(&self) -> &NetworkDescriptor {
        &self.descriptor
    }

    /// The state at launch.
    pub fn get_initial_state(&self) -> &NetworkState {
        &self.initial_state
    }

    /// `None` without `LaunchOptions::from_dir`.
    pub fn get_restore_summary(&self) -> Option<&RestoreSummary> {
        self.restore_summary.as_ref()
    }

    /// The `LaunchOptions::round_seed` that repeats this launch; `None` without `LaunchOptions::from_dir`.
    pub fn get_round_seed(&self) -> Option<u64> {
        self.round_seed
    }

    pub fn get_data_dir(&self) -> &Path {
        self.data_dir.get_path()
    }

    pub fn get_control(&self) -> &ControlClient {
        &self.control
    }

    /// Makes `take_snapshot` and the data directory available after something else has stopped the network.
    pub async fn request_final_snapshot(&mut self) -> Result<()> {
        Ok(self.input.write_all(&encode_line(&LauncherMessage::ExpectSnapshot)).await?)
    }

    /// Returns when the supervisor has stopped the nodes and sent its last state, or has exited. Cancel-safe.
    pub async fn wait_for_stop(&mut self) -> Result<()> {
        if !self.final_output.ends_with(b"\n") {
            self.output.read_until(b'\n', &mut self.final_output).await?;
        }
        Ok(())
    }

    /// Leaves the network running until `stop_network`.
    pub async fn detach_supervisor(mut self) -> Result<()> {
        Ok(self.input.write_all(&encode_line(&LauncherMessage::Detach)).await?)
    }

    /// Returns when something else stops the network. Cancel-safe.
    pub async fn wait_for_exit(&mut self) -> Result<()> {
        self.output.read_to_end(&mut self.final_output).await?;
        let result = wait_for_supervisor(&mut self.supervisor, &self.data_dir).await;
        omit_temporary_log(result, self.temporary_dir.as_ref())
    }

    /// After `wait_for_exit`: whether the stop was requested for all machines of the network.
    pub fn was_network_stopped(&self) -> bool {
        self.final_output.ends_with(&encode_line(&NETWORK_STOP_NOTICE))
    }

    /// The present state or, after `request_final_snapshot`, the last one of a network that was stopped.
    pub async fn take_snapshot(&mut self) -> Result<NetworkSnapshot> {
        if let Ok(snapshot) = serde_json::from_slice(&self.final_output) {
            return Ok(snapshot);
        }
        let control = &self.control;
        let read_snapshot = async {
            // This also collects the faults' last request counts.
            let findings = control.list_final_findings().await?;
            let (state, timeline) = tokio::try_join!(control.get_state(), control.get_timeline())?;
            anyhow::Ok(NetworkSnapshot { state, timeline, findings, is_stopped: false })
        };
        let error = match read_snapshot.await {
            Ok(snapshot) => return Ok(snapshot),
            Err(error) => error,
        };
        let read_final_snapshot = async {
            self.wait_for_stop().await?;
            match serde_json::from_slice(&self.final_output) {
                Ok(snapshot) => Ok(Some(snapshot)),
                Err(_) => self.wait_for_exit().await.map(|()| None),
            }
        };
        tokio::time::timeout(EXIT_TIMEOUT, read_final_snapshot).await.unwrap_or(Ok(None))?.ok_or(error)
    }

    /// Returns once every process has exited and a temporary directory is removed.
    pub async fn stop(mut self) -> Result<()> {
        drop((self.input, self.output));
        let result = wait_for_supervisor(&mut self.supervisor, &self.data_dir).await;
        omit_temporary_log(result, self.temporary_dir.as_ref())
    }
}

/// An error must not refer to a log in a directory that is removed before anyone can read it.
fn omit_temporary_log<T>(result: Result<T>, directory: Option<&TemporaryDataDir>) -> Result<T> {
    let Some(directory) = directory else { return result };
    let reference = format!("; see {}", directory.get_path().display());
    result.map_err(|error| match error.to_string().split_once(&reference) {
        Some((cause, _)) => anyhow!("{cause}; --data-dir keeps the logs"),
        None => error,
    })
}

async fn wait_for_supervisor(supervisor: &mut Child, data_dir: &DataDir) -> Result<()> {
    let status = supervisor.wait().await?;
    let log_path = data_dir.get_supervisor_log_path();
    ensure!(
        status.success(),
        "the supervisor {}; see {}",
        describe_exit(status, &log_path),
        log_path.display()
    );
    Ok(())
}

async fn read_launch_result(
    supervisor: &mut Child,
    output: &mut BufReader<ChildStdout>,
    data_dir: &DataDir,
    print_notice: Option<fn(String)>,
) -> Result<LaunchResponse> {
    // The supervisor writes here only until it has opened its log. It would block if nothing read the pipe meanwhile.
    let errors = supervisor.stderr.as_mut().context("the supervisor has no standard error")?;
    let mut error_bytes = Vec::new();
    let read_result_line = async {
        let mut line = output.lines().next_line().await?;
        while let Some(Ok(notice)) = line.as_deref().map(serde_json::from_str::<String>) {
            print_notice.inspect(|print_notice| print_notice(notice));
            line = output.lines().next_line().await?;
        }
        anyhow::Ok(line)
    };
    let mut read_result_line = std::pin::pin!(read_result_line);
    let line = tokio::select! {
        line = &mut read_result_line => line?,
        result = errors.read_to_end(&mut error_bytes) => result.map(|_| read_result_line)?.await?,
    };
    let result = line.map(|line| serde_json::from_str::<LaunchResult>(&line)).transpose()?;
    if let Some(Ok(response)) = result {
        return Ok(response);
    }
    errors.read_to_end(&mut error_bytes).await?;
    if let Some(Err(message)) = result {
        supervisor.wait().await?;
        bail!(message);
    }
    let text = String::from_utf8_lossy(&error_bytes);
    ensure!(text.is_empty(), "the supervisor could not start: {}", text.trim().trim_start_matches("error: "));
    wait_for_supervisor(supervisor, data_dir).await?;
    bail!("the network was stopped before it was ready")
}
