//! `wildgate export`: the verified log, with its proofs, as one file.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use atomic_write_file::AtomicWriteFile;
use wildgate_audit::{AuditReport, Verdict, export_log};

use super::audit::{UNCHECKED_EXIT_CODE, print_report};
use crate::arguments::DataDirArguments;
use crate::blocking_stream::BlockingStream;
use crate::output::{OutputArguments, print_diagnostic};
use crate::output_path::{
    check_output_descriptor, find_linked_descriptor, is_descriptor_link, resolve_output_path,
};

#[derive(clap::Args)]
#[command(after_help = "Exit code 0: written, 1: a promise is broken, 2: could not check or write.")]
pub struct Arguments {
    /// The JSON Lines file to write, or - for standard output. A file is replaced only if the network passes the audit
    file: PathBuf,
    #[command(flatten)]
    data_dir: DataDirArguments,
    #[command(flatten)]
    output: OutputArguments,
}

fn write_export(data_dir: &Path, output: impl Write) -> Result<AuditReport> {
    let mut output = BufWriter::new(output);
    let report = export_log(data_dir, &mut output)?;
    output.flush().context("cannot write the export")?;
    Ok(report)
}

fn export_to_file(data_dir: &Path, path: &Path) -> Result<AuditReport> {
    let describe_failure = || format!("cannot write {}", path.display());
    let (descriptor, path) = (find_linked_descriptor(path), resolve_output_path(path)?);
    if let Some(descriptor) = descriptor {
        return export_to_descriptor(data_dir, descriptor);
    }
    // The file has no name until it is complete, so a killed export leaves nothing.
    let mut file = AtomicWriteFile::open(path).with_context(describe_failure)?;
    let report = write_export(data_dir, &mut file)?;
    if report.verdict == Verdict::Passed {
        file.commit().with_context(describe_failure)?;
    }
    Ok(report)
}

/// Writes at the offset of `descriptor` and advances it, which a second `open` of its file would not do.
#[expect(unsafe_code)]
fn export_to_descriptor(data_dir: &Path, descriptor: RawFd) -> Result<AuditReport> {
    check_output_descriptor(descriptor)?;
    // SAFETY: `find_linked_descriptor` found it open, and the process closes no descriptor that it has inherited.
    let descriptor = unsafe { BorrowedFd::borrow_raw(descriptor) };
    write_export(data_dir, File::from(descriptor.try_clone_to_owned().context("cannot write the export")?))
}

/// The report goes to standard error, unless it would end up in a complete export that is named by a link.
fn export_to_standard_output(arguments: &Arguments) -> Result<u8> {
    check_output_descriptor(io::stdout().as_raw_fd())?;
    let report = write_export(arguments.data_dir.get_path(), BlockingStream(io::stdout().lock()))?;
    if report.verdict == Verdict::Passed && is_descriptor_link(&arguments.file, io::stderr()) {
        return Ok(report.get_exit_code());
    }
    print_diagnostic(if arguments.output.json {
        serde_json::to_string(&report)?
    } else {
        report.to_string()
    });
    Ok(report.get_exit_code())
}

pub fn run_export(arguments: &Arguments) -> ExitCode {
    // Replacing a redirected file would destroy its earlier and later contents.
    if arguments.file != Path::new("-") && !is_descriptor_link(&arguments.file, io::stdout()) {
        return print_report(
            arguments.output,
            export_to_file(arguments.data_dir.get_path(), &arguments.file),
        );
    }
    let result = export_to_standard_output(arguments);
    result
        .inspect_err(|error| print_diagnostic(format_args!("error: {error:#}")))
        .unwrap_or(UNCHECKED_EXIT_CODE)
        .into()
}
