//! The `wildgate` binary: arguments and output. Every role of a network runs from it.

// These macros panic on a closed stream; `output` has replacements.
#![deny(clippy::print_stderr, clippy::print_stdout)]

mod arguments;
mod commands;
mod gateway_arguments;
mod init_process;
mod json_lines;
mod output;
mod repeat_command;
mod run_checks;
mod run_report;
mod user_command;

use std::process::ExitCode;

use clap::Parser;

/// A BFT testnet with hostile validators and a faulty randomness beacon
#[derive(Parser)]
#[command(name = "wildgate", version)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    commands::run_command(Cli::parse().command).unwrap_or_else(|error| {
        if output::is_broken_pipe(&error) {
            return ExitCode::SUCCESS;
        }
        output::print_diagnostic(format_args!("error: {error:#}"));
        ExitCode::FAILURE
    })
}
