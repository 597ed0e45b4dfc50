//! `wildgate audit`, and the exit codes that it shares with `wildgate export`.

use std::fs::File;
use std::io::{self, BufReader};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use wildgate_audit::{AuditReport, audit_data_dir, audit_export};
use wildgate_types::Digest;

use crate::arguments::DataDirArguments;
use crate::blocking_stream::BlockingStream;
use crate::output::{OutputArguments, print_diagnostic};

pub const UNCHECKED_EXIT_CODE: u8 = 2;
const READ_BUFFER_BYTES: usize = 1 << 20;

#[derive(clap::Args)]
#[command(after_help = "Exit code 0: valid, 1: a promise is broken, 2: could not check.")]
pub struct Arguments {
    /// A file from `wildgate export`, or - for standard input [default: audit the data directory, running or stopped]
    file: Option<PathBuf>,
    /// Fail unless FILE is from the network with this id
    #[arg(long, value_name = "HEX", requires = "file")]
    network_id: Option<Digest>,
    #[command(flatten)]
    data_dir: DataDirArguments,
    #[command(flatten)]
    output: OutputArguments,
}

fn audit_file(path: &Path, network_id: Option<Digest>) -> Result<AuditReport> {
    ensure!(!path.is_dir(), "FILE is the directory {0}; use `--data-dir {0}`", path.display());
    let audit = || {
        let file = if path == Path::new("-") {
            io::stdin().as_fd().try_clone_to_owned()?.into()
        } else {
            File::open(path)?
        };
        audit_export(BufReader::with_capacity(READ_BUFFER_BYTES, BlockingStream(file)), network_id)
    };
    audit().with_context(|| format!("cannot audit {}", path.display()))
}

pub fn run_audit(arguments: &Arguments) -> ExitCode {
    let result = match &arguments.file {
        Some(path) => audit_file(path, arguments.network_id),
        None => audit_data_dir(arguments.data_dir.get_path()),
    };
    print_report(arguments.output, result)
}

pub fn print_report(output: OutputArguments, result: Result<AuditReport>) -> ExitCode {
    result.and_then(|report| output.print_verdict(&report, report.get_exit_code())).unwrap_or_else(|error| {
        print_diagnostic(format_args!("error: {error:#}"));
        UNCHECKED_EXIT_CODE.into()
    })
}
