//! `wildgate explore`

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::pin::pin;
use std::process::{Command, ExitCode};

use anyhow::Result;
use rustix::process::Signal;
use wildgate_control::StopSignals;
use wildgate_explore::{CancellationToken, ExploreOptions, explore_app};
use wildgate_report::Verdict;

use super::run::{FINDINGS_EXIT_CODE, INCONCLUSIVE_EXIT_CODE};
use crate::command_reaper::set_parent_exit_signal;
use crate::output::{OutputArguments, print_diagnostic};
use crate::user_command::convert_signal;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    output: OutputArguments,
    /// The test command, as for `run`. {junit} in an argument becomes the path for its JUnit file
    #[arg(last = true, required = true, value_name = "COMMAND")]
    command: Vec<OsString>,
    #[command(flatten)]
    options: ExploreOptions,
}

fn create_command() -> Command {
    let mut command = Command::new("/proc/self/exe");
    command.arg0("wildgate");
    set_parent_exit_signal(&mut command, Signal::TERM);
    command
}

pub async fn run_explore(Arguments { output, command, options }: Arguments) -> Result<ExitCode> {
    let (mut signals, interruption) = (StopSignals::new()?, CancellationToken::new());
    let report_path = options.report_dir.join("report.html");
    let mut exploration = pin!(explore_app(options, command, create_command, interruption.clone()));
    let (result, signal_exit_code) = tokio::select! {
        result = &mut exploration => (result, None),
        stop = signals.receive_signal() => {
            interruption.cancel();
            (exploration.await, Some(convert_signal(stop.signal.as_raw())))
        }
    };
    let exploration = match (result, signal_exit_code) {
        (Err(_), Some(exit_code)) => return Ok(exit_code.into()),
        (result, _) => result?,
    };
    print_diagnostic(format_args!("wildgate: report at {}", report_path.display()));
    let exit_code = match exploration.get_verdict() {
        Verdict::Passed => 0,
        Verdict::Inconclusive => INCONCLUSIVE_EXIT_CODE,
        Verdict::Failed => FINDINGS_EXIT_CODE,
    };
    output.print_verdict(&exploration, signal_exit_code.unwrap_or(exit_code))
}
