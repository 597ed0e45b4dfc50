//! `wildgate run`. Standard output belongs to the user's command, so this writes to standard error.

use std::ffi::OsString;
use std::io::IsTerminal;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use rustix::process::Signal;
use wildgate_audit::{AuditReport, audit_run};
use wildgate_control::{ConfirmedBlock, DataDir, LaunchedNetwork, StopSignals};
use wildgate_node::process_limits::explain_process_limit;
use wildgate_node::raise_descriptor_limit;
use wildgate_report::{Check, CheckKind, FailureLevel, Interruption, RunReport, Verdict};
use wildgate_types::Height;

use crate::arguments::{DataDirArguments, LaunchArguments};
use crate::output::print_diagnostic;
use crate::run_report::{
    FinishedRun, SUPERVISOR_CHECK_NAME, check_supervisor, create_report, create_unobserved_snapshot,
    fetch_failure_logs, prepare_report_directory, print_if_failed, recreate_report_directory,
};
use crate::trace_file::{has_served_read, write_trace_file};
use crate::user_command::{CommandOutcome, convert_signal, run_user_command};

/// After a stop signal, a CI runner waits only a few seconds before it sends SIGKILL.
const INTERRUPTED_STEP_TIMEOUT: Duration = Duration::from_millis(500);
const REPORT_CHECK_NAME: &str = "report";
/// The network broke a promise, its supervisor failed, or a report could not be written.
const FAILURE_EXIT_CODE: u8 = 1;
/// With `--fail-on-inconclusive`, or with `--fail-on-findings` and an incomplete trace. The audit uses 1 and 2.
pub(super) const INCONCLUSIVE_EXIT_CODE: u8 = 3;
/// With `--fail-on-findings`.
pub(super) const FINDINGS_EXIT_CODE: u8 = 4;

#[derive(Clone, Copy, clap::ValueEnum)]
enum FindingLevel {
    Proven,
    Suspected,
}

#[derive(clap::Args)]
pub struct Arguments {
    /// Write report.json, junit.xml, report.html and trace.jsonl to this directory
    #[arg(long, value_name = "DIR")]
    report_dir: Option<PathBuf>,
    /// Exit with 3 if nothing failed, but the run did not test its scenario, as when it saved no record or a fault never fired
    #[arg(long)]
    fail_on_inconclusive: bool,
    /// Exit with 4 if nothing else failed, but the run has a proven finding about the app or, with =suspected, any
    #[arg(long, value_name = "LEVEL", value_enum, ignore_case = true, num_args = 0..=1, require_equals = true, default_missing_value = "proven")]
    fail_on_findings: Option<FindingLevel>,
    /// Print the report as one line of JSON, after the command's own output
    #[arg(long)]
    json: bool,
    /// For `explore`, whose scenario files are temporary.
    #[arg(long, hide = true)]
    repeat_command: Option<String>,
    #[command(flatten)]
    data_dir: DataDirArguments,
    /// The command, which gets WILDGATE_URL and WILDGATE_DATA_DIR
    #[arg(last = true, required = true, value_name = "COMMAND")]
    command: Vec<OsString>,
    #[command(flatten)]
    launch: LaunchArguments,
    /// Whether the data directory held a network before this run.
    #[arg(skip)]
    is_resumed: bool,
}

pub async fn run_with_network(mut arguments: Arguments) -> Result<ExitCode> {
    if let Some(path) = &arguments.data_dir.data_dir {
        arguments.is_resumed = DataDir::new(path)?.get_genesis_path().exists();
    }
    let options = arguments.launch.create_options(arguments.data_dir.data_dir.clone());
    if let Some(directory) = &arguments.report_dir {
        prepare_report_directory(directory, options.network.scenario.as_ref().map(Path::new))?;
    }
    let mut signals = StopSignals::new()?;
    let mut network =
        match LaunchedNetwork::start_with_interruption(options, signals.receive_signal()).await? {
            Ok(network) => network,
            Err(stop) => return Ok(convert_signal(stop.signal.as_raw()).into()),
        };
    network.get_restore_summary().inspect(|summary| print_diagnostic(summary));
    let descriptor = network.get_descriptor();
    print_diagnostic(format_args!("wildgate: ready with seed {}", descriptor.seed));
    // The URL contains the control token, which must not appear in a CI log.
    if std::io::stderr().is_terminal() {
        print_diagnostic(format_args!("wildgate: dashboard at {}", descriptor.dashboard_url));
    }
    let result = run_and_audit(&arguments, &mut network, &mut signals).await;
    let stop_result = network.stop().await;
    let (mut report, mut exit_code, stop_signal) = result?;
    if let Err(error) = stop_result
        && report.checks.iter().all(|check| check.name != SUPERVISOR_CHECK_NAME)
    {
        report.add_check(check_supervisor("the network did not stop cleanly", &error));
        write_reports(&mut report, arguments.report_dir.as_deref());
        if report.command_exit_code == 0 {
            exit_code = FAILURE_EXIT_CODE;
        }
    }
    if exit_code == 0 && report.checks.iter().any(|check| check.name == REPORT_CHECK_NAME) {
        exit_code = FAILURE_EXIT_CODE;
    }
    let exit_code = stop_signal.map_or(exit_code, |signal| convert_signal(signal.as_raw()));
    print_verdict(&report, exit_code);
    // A closed standard output must not hide the exit code.
    if arguments.json {
        let _ = crate::output::print_text(&(serde_json::to_string(&report)? + "\n"));
    }
    Ok(exit_code.into())
}

/// Returns the report, its exit code, and the stop signal that `run` received.
async fn run_and_audit(
    arguments: &Arguments,
    network: &mut LaunchedNetwork,
    signals: &mut StopSignals,
) -> Result<(RunReport, u8, Option<Signal>)> {
    let start_time = Instant::now();
    // If the network has stopped already, the command's outcome says so.
    let _ = network.request_final_snapshot().await;
    let initial_state = network.get_initial_state().clone();
    let initial_record_count = initial_state.confirmed_block.map_or(0, |block| block.record_count);
    let start_height = initial_state.committed_height;
    let (command_exit_code, interruption, mut stop_signal) =
        match run_user_command(&arguments.command, network, signals).await? {
            CommandOutcome::Exited(exit_code) => (exit_code, None, None),
            CommandOutcome::NotStarted { exit_code, cause } => {
                (exit_code, Some(Interruption::NotStarted(explain_process_limit(cause))), None)
            }
            CommandOutcome::Interrupted(signal) => {
                print_diagnostic(format_args!("wildgate: interrupted by signal {}", signal.as_raw()));
                (convert_signal(signal.as_raw()), Some(Interruption::Signal(signal.as_raw())), Some(signal))
            }
            CommandOutcome::NetworkStopped => {
                print_diagnostic("wildgate: the network was stopped while the command ran");
                (convert_signal(Signal::KILL.as_raw()), Some(Interruption::NetworkStopped), None)
            }
        };
    let duration_ms = start_time.elapsed().as_millis() as u64;
    let (snapshot, supervisor_error) = match network.take_snapshot().await {
        Ok(snapshot) => (snapshot, None),
        Err(error) => {
            (create_unobserved_snapshot(initial_state, initial_record_count, duration_ms), Some(error))
        }
    };
    let audit =
        audit_network(network, start_height, snapshot.state.confirmed_block, signals, &mut stop_signal).await;
    print_if_failed(fetch_failure_logs(network, &snapshot.state).await);
    // The command's exit can be noticed before the signal or the stop that caused it.
    let fatal_signal =
        stop_signal.map(Signal::as_raw).filter(|signal| convert_signal(*signal) == command_exit_code);
    let interruption = (interruption.or(fatal_signal.map(Interruption::Signal)))
        .or((snapshot.is_stopped && command_exit_code != 0).then_some(Interruption::NetworkStopped));
    let mut report_check = None;
    let report_directory = arguments.report_dir.as_deref().and_then(|directory| {
        recreate_report_directory(directory).map_err(|error| report_check = Some(check_report(&error))).ok()
    });
    let control = Some(network.get_control()).filter(|_| !snapshot.is_stopped);
    let mut trace_excerpt = Default::default();
    if let Some((control, directory)) = control.zip(report_directory) {
        let write_file =
            write_trace_file(control, directory, command_exit_code != 0, snapshot.timeline.ready_unix_ms);
        let result = tokio::select! {
            result = write_file => result,
            () = wait_for_interruption(signals, &mut stop_signal) => Err(anyhow!("a signal interrupted the run before trace.jsonl was complete")),
        };
        trace_excerpt = result.map_err(|error| report_check = Some(check_report(&error))).unwrap_or_default();
    }
    let is_read_only = initial_record_count > 0
        && audit.as_ref().is_ok_and(|audit| audit.record_count <= initial_record_count);
    let has_read_records = match control.filter(|_| is_read_only && command_exit_code == 0) {
        Some(control) => print_if_failed(has_served_read(control).await).unwrap_or(false),
        None => false,
    };
    let (report, exit_code) = report_run(
        arguments,
        report_check,
        &FinishedRun {
            data_dir: network.get_data_dir(),
            is_resumed: arguments.is_resumed,
            round_seed: network.get_round_seed(),
            repeat_command: arguments.repeat_command.as_deref(),
            report_directory,
            command_exit_code,
            interruption,
            findings: &snapshot.findings,
            initial_record_count,
            failure_level: match arguments.fail_on_findings {
                None => FailureLevel::None,
                Some(FindingLevel::Proven) => FailureLevel::Proven,
                Some(FindingLevel::Suspected) => FailureLevel::Suspected,
            },
            trace_excerpt,
            has_read_records,
            supervisor_error,
            state: &snapshot.state,
            timeline: &snapshot.timeline,
            audit: &audit,
        },
    )?;
    Ok((report, exit_code, stop_signal))
}

/// Returns `INTERRUPTED_STEP_TIMEOUT` after its call or after the first stop signal, which it records in `stop_signal`.
async fn wait_for_interruption(signals: &mut StopSignals, stop_signal: &mut Option<Signal>) {
    if stop_signal.is_none() {
        *stop_signal = Some(signals.receive_signal().await.signal);
    }
    tokio::time::sleep(INTERRUPTED_STEP_TIMEOUT).await;
}

async fn audit_network(
    network: &LaunchedNetwork,
    start_height: Height,
    confirmed: Option<ConfirmedBlock>,
    signals: &mut StopSignals,
    stop_signal: &mut Option<Signal>,
) -> Result<AuditReport> {
    raise_descriptor_limit()?;
    let data_dir = network.get_data_dir().to_owned();
    let audit_log = move || audit_run(&data_dir, start_height, confirmed);
    tokio::select! {
        audit = tokio::task::spawn_blocking(audit_log) => audit?,
        () = wait_for_interruption(signals, stop_signal) => Err(anyhow!("a signal interrupted the run before the audit was complete")),
    }
}

/// Prints the audit and writes the reports. Returns the report and the exit code of the run.
fn report_run(
    arguments: &Arguments,
    report_check: Option<Check>,
    run: &FinishedRun,
) -> Result<(RunReport, u8)> {
    let audit_exit_code = match run.audit {
        Ok(audit) => {
            // The run knows more about the app than its log shows.
            print_diagnostic(AuditReport { findings: Default::default(), ..audit.clone() });
            audit.get_exit_code()
        }
        Err(error) => {
            print_diagnostic(format_args!("wildgate: the audit could not check the network: {error:#}"));
            2
        }
    };
    let mut report = create_report(run)?;
    let may_lack_findings = arguments.fail_on_findings.is_some() && run.findings.unchecked_request_count > 0;
    let has_failed_check = report.checks.iter().any(|check| check.verdict == Verdict::Failed);
    let exit_code = match report.verdict {
        _ if run.command_exit_code != 0 => run.command_exit_code,
        Verdict::Failed if has_failed_check => FAILURE_EXIT_CODE,
        Verdict::Failed => FINDINGS_EXIT_CODE,
        Verdict::Inconclusive
            if audit_exit_code == 0 && (arguments.fail_on_inconclusive || may_lack_findings) =>
        {
            INCONCLUSIVE_EXIT_CODE
        }
        Verdict::Inconclusive | Verdict::Passed => audit_exit_code,
    };
    report_check.into_iter().for_each(|check| report.add_check(check));
    write_reports(&mut report, run.report_directory);
    Ok((report, exit_code))
}

/// Prints `error`, which concerns a file in `--report-dir`.
fn check_report(error: &anyhow::Error) -> Check {
    crate::print_error(format!("{error:#}"));
    Check::new(
        CheckKind::Process,
        REPORT_CHECK_NAME,
        Verdict::Failed,
        "a requested file could not be written",
    )
    .with_reason("A file in --report-dir could not be written")
}

fn write_reports(report: &mut RunReport, report_directory: Option<&Path>) {
    let Some(report_dir) = report_directory else { return };
    match report.write_files(report_dir) {
        Ok(()) => {
            print_diagnostic(format_args!("wildgate: report at {}", report_dir.join("report.html").display()))
        }
        Err(error) => report.add_check(check_report(&error)),
    }
}

/// The reports list each fault's first 100 requests.
fn print_selections(report: &RunReport) {
    const MAX_PRINTED_REQUEST_COUNT: usize = 3;
    for check in report.checks.iter().filter(|check| !check.requests.is_empty()) {
        print_diagnostic(format_args!("fault {}: {}", check.name, check.detail));
        for request in check.requests.iter().take(MAX_PRINTED_REQUEST_COUNT) {
            print_diagnostic(format_args!("  {request}"));
        }
    }
}

/// Follows the audit's output, whose last line would otherwise read as the result of the run.
fn print_verdict(report: &RunReport, exit_code: u8) {
    for check in &report.checks {
        if check.verdict != Verdict::Passed && check.kind != CheckKind::Promise {
            print_diagnostic(format_args!("wildgate: {}: {}", check.name, check.detail));
        }
    }
    let finding_count = report.findings.count_findings();
    if (report.verdict != Verdict::Passed || finding_count > 0) && !report.has_test_diagnostics {
        print_selections(report);
    }
    let suspected_count = report.findings.count_suspected();
    if finding_count + suspected_count > 0 {
        let suspected =
            if suspected_count > 0 { format!("; suspected: {suspected_count}") } else { String::new() };
        let advice = match (exit_code, finding_count) {
            (0, 0) => "; the exit code is 0 without --fail-on-findings=suspected",
            (0, _) => "; the exit code is 0 without --fail-on-findings",
            _ => "",
        };
        print_diagnostic(format_args!(
            "{}wildgate: findings about the app: {finding_count}{suspected}{advice}",
            report.findings
        ));
    }
    if report.verdict != Verdict::Passed {
        print_diagnostic(format_args!("wildgate: {}", report.reason));
    }
    match (report.verdict, exit_code) {
        (Verdict::Passed, _) => print_diagnostic("wildgate: run passed"),
        (verdict, 0) => print_diagnostic(format_args!(
            "wildgate: run {verdict}; the exit code is 0 without --fail-on-inconclusive"
        )),
        // The last line has the verdict, and a POSIX shell has no escape for a word's final line break.
        (verdict, _) if report.repeat_command.contains('\n') => print_diagnostic(format_args!(
            "{}\nwildgate: run {verdict}; repeat it with the command above",
            report.repeat_command
        )),
        (verdict, _) => print_diagnostic(format_args!(
            "wildgate: run {verdict}; repeat it with: {}",
            report.repeat_command
        )),
    }
}
