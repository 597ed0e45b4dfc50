//! `wildgate run`. Standard output belongs to the user's command, so this writes to standard error.

use std::ffi::OsString;
use std::io::IsTerminal;
use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use rustix::process::Signal;
use tokio::process::{Child, Command};
use wildgate_control::{LaunchOptions, Network, NetworkOptions, StopSignals, signal_process_and_group};
use wildgate_node::raise_descriptor_limit;
use wildgate_report::{CheckKind, RunReport, Verdict};

use crate::arguments::DataDirArguments;
use crate::run_report::{FinishedRun, create_report};

/// How long the command may clean up after a forwarded signal before it is killed.
const SIGNAL_GRACE_PERIOD: Duration = Duration::from_secs(1);
/// With `--fail-on-inconclusive`. The audit uses 1 and 2.
const INCONCLUSIVE_EXIT_CODE: u8 = 3;

#[derive(clap::Args)]
pub struct Arguments {
    /// Write report.json, junit.xml and report.html to this directory
    #[arg(long, value_name = "DIR")]
    report_dir: Option<PathBuf>,
    /// Exit with 3 if nothing failed, but a scheduled fault never fired or a node exited without a fault
    #[arg(long)]
    fail_on_inconclusive: bool,
    /// Print the report as one line of JSON, after the command's own output
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    data_dir: DataDirArguments,
    /// The command, which gets WILDGATE_URL and WILDGATE_DATA_DIR
    #[arg(last = true, required = true, value_name = "COMMAND")]
    command: Vec<OsString>,
    #[command(flatten)]
    network: NetworkOptions,
}

/// The shell's exit code for a process that `signal` ended.
fn to_exit_code(signal: i32) -> u8 {
    128 + signal as u8
}

pub async fn run_with_network(arguments: Arguments) -> Result<ExitCode> {
    if let Some(report_dir) = &arguments.report_dir {
        RunReport::prepare_directory(report_dir)
            .with_context(|| format!("cannot use --report-dir {}", report_dir.display()))?;
    }
    let mut signals = StopSignals::new()?;
    let (network, data_dir) = (arguments.network.clone(), arguments.data_dir.data_dir.clone());
    let mut network = tokio::select! {
        result = Network::start(LaunchOptions { network, data_dir, ..Default::default() }) => result?,
        signal = signals.receive_signal() => return Ok(to_exit_code(signal.as_raw()).into()),
    };
    let descriptor = network.get_descriptor();
    eprintln!("wildgate: ready with seed {}", descriptor.seed);
    // The URL contains the control token, which must not appear in a CI log.
    if std::io::stderr().is_terminal() {
        eprintln!("wildgate: dashboard at {}", descriptor.dashboard_url);
    }
    let result = run_and_audit(&arguments, &mut network, &mut signals).await;
    let stop_result = network.stop().await;
    result.and_then(|exit_code| stop_result.map(|()| exit_code.into()))
}

async fn run_and_audit(
    arguments: &Arguments,
    network: &mut Network,
    signals: &mut StopSignals,
) -> Result<u8> {
    let mut child = spawn_command(&arguments.command, network)?;
    let pid = child.id().context("the command has no pid")?;
    let outcome = wait_for_command(&mut child, pid, network, signals).await;
    // Ends the command after a signal, and what it left in the background otherwise.
    signal_process_and_group(pid, Signal::KILL);
    let signal = match outcome? {
        Outcome::Exited(exit_code) => {
            network.set_owned_process(None).await?;
            tokio::select! {
                result = check_run(arguments, network, exit_code) => return result,
                signal = signals.receive_signal() => signal,
            }
        }
        Outcome::Interrupted(signal) => signal,
    };
    Ok(to_exit_code(signal.as_raw()))
}

fn spawn_command(words: &[OsString], network: &Network) -> Result<Child> {
    let (program, arguments) = words.split_first().context("COMMAND is empty")?;
    let descriptor = network.get_descriptor();
    let mut command = Command::new(program);
    command
        .args(arguments)
        .env("WILDGATE_URL", &descriptor.gateway_url)
        .env("WILDGATE_DATA_DIR", network.get_data_dir());
    // Its own group lets its descendants be killed with it, but a background group cannot read the terminal.
    if !std::io::stdin().is_terminal() {
        command.process_group(0);
    }
    command.spawn().with_context(|| format!("cannot run {}", program.display()))
}

enum Outcome {
    Exited(u8),
    Interrupted(Signal),
}

async fn wait_for_command(
    child: &mut Child,
    pid: u32,
    network: &mut Network,
    signals: &mut StopSignals,
) -> Result<Outcome> {
    network.set_owned_process(Some(pid)).await?;
    tokio::select! {
        status = child.wait() => {
            let status = status?;
            let exit_code = status.signal().map_or(status.code().unwrap_or(1) as u8, to_exit_code);
            Ok(Outcome::Exited(exit_code))
        }
        signal = signals.receive_signal() => {
            signal_process_and_group(pid, signal);
            let _ = tokio::time::timeout(SIGNAL_GRACE_PERIOD, child.wait()).await;
            Ok(Outcome::Interrupted(signal))
        }
        result = network.wait_for_exit() => result.and(Err(anyhow!("the network was stopped while the command ran"))),
    }
}

/// Audits the network, and returns the exit code of the run.
async fn check_run(arguments: &Arguments, network: &Network, command_exit_code: u8) -> Result<u8> {
    let (state, timeline) =
        (network.get_control().get_state().await?, network.get_control().get_timeline().await?);
    raise_descriptor_limit()?;
    let data_dir = network.get_data_dir().to_owned();
    let audit = tokio::task::spawn_blocking(move || wildgate_audit::audit_data_dir(&data_dir)).await?;
    let audit_exit_code = match &audit {
        Ok(audit) => {
            eprintln!("{audit}");
            audit.get_exit_code()
        }
        Err(error) => {
            eprintln!("wildgate: the audit could not check the network: {error:#}");
            2
        }
    };
    let Arguments { network: options, command, .. } = arguments;
    let run = FinishedRun {
        options,
        command,
        command_exit_code,
        state: &state,
        timeline: &timeline,
        audit: &audit,
    };
    let report = create_report(&run)?;
    let exit_code = match (command_exit_code, audit_exit_code) {
        (0, 0) if arguments.fail_on_inconclusive && report.verdict != Verdict::Passed => {
            INCONCLUSIVE_EXIT_CODE
        }
        (0, _) => audit_exit_code,
        _ => command_exit_code,
    };
    if let Some(report_dir) = &arguments.report_dir {
        report.write_files(report_dir)?;
        eprintln!("wildgate: report at {}", report_dir.join("report.html").display());
    }
    print_verdict(&report, exit_code);
    // A closed standard output must not hide the exit code.
    if arguments.json {
        let _ = crate::output::print_text(&(serde_json::to_string(&report)? + "\n"));
    }
    Ok(exit_code)
}

/// Follows the audit's output, whose last line would otherwise read as the result of the run.
fn print_verdict(report: &RunReport, exit_code: u8) {
    for check in &report.checks {
        if check.verdict != Verdict::Passed && check.kind != CheckKind::Promise {
            eprintln!("wildgate: {}: {}", check.name, check.detail);
        }
    }
    match (report.verdict, exit_code) {
        (Verdict::Passed, _) => eprintln!("wildgate: run passed"),
        (verdict, 0) => {
            eprintln!("wildgate: run {verdict}; the exit code is 0 without --fail-on-inconclusive")
        }
        (verdict, _) => eprintln!("wildgate: run {verdict}; repeat it with: {}", report.repeat_command),
    }
}
