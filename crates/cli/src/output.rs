//! Standard output: text for people, or one line of JSON with `--json`. Diagnostics go to standard error.

use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::Result;
use serde::Serialize;

use crate::blocking_stream::BlockingStream;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct OutputArguments {
    /// Print JSON instead of text
    #[arg(long)]
    pub json: bool,
}

impl OutputArguments {
    pub fn print_result(self, value: &impl Serialize, text: impl std::fmt::Display) -> Result<ExitCode> {
        let line = if self.json { serde_json::to_string(value)? } else { text.to_string() };
        print_text(&(line + "\n"))
    }

    /// Returns `exit_code` even if the reader of standard output has exited, so that a closed pipe
    /// cannot turn a failed check into a success.
    pub fn print_verdict(
        self,
        report: &(impl Serialize + std::fmt::Display),
        exit_code: u8,
    ) -> Result<ExitCode> {
        match self.print_result(report, report) {
            Err(error) if !is_broken_pipe(&error) => Err(error),
            _ => Ok(exit_code.into()),
        }
    }
}

/// Unlike `print!`, this returns an error instead of panicking if standard output is closed.
pub fn print_text(text: &str) -> Result<ExitCode> {
    BlockingStream(io::stdout()).write_all(text.as_bytes())?;
    Ok(ExitCode::SUCCESS)
}

/// Writes a line to standard error. Unlike `eprintln!`, this does not panic if that is closed or full.
pub fn print_diagnostic(line: impl std::fmt::Display) {
    let _ = BlockingStream(io::stderr()).write_all(format!("{line}\n").as_bytes());
}

/// Whether the reader of standard output has exited, as `head` does.
pub fn is_broken_pipe(error: &anyhow::Error) -> bool {
    error.chain().count() == 1
        && error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe)
}
