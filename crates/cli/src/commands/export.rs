//! `wildgate export`: the verified log, with its proofs, as one file.

use std::fs::Permissions;
use std::io::{BufWriter, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use wildgate_audit::{AuditReport, Verdict, export_log};

use super::audit::print_report;
use crate::arguments::DataDirArguments;
use crate::output::OutputArguments;

#[derive(clap::Args)]
#[command(after_help = "Exit code 0: written, 1: a promise is broken, 2: could not check or write.")]
pub struct Arguments {
    /// The JSON Lines file to write; it is replaced only if the network passes the audit
    file: PathBuf,
    #[command(flatten)]
    data_dir: DataDirArguments,
    #[command(flatten)]
    output: OutputArguments,
}

fn export_to_file(data_dir: &Path, path: &Path) -> Result<AuditReport> {
    let describe_failure = || format!("cannot write {}", path.display());
    // The rename would replace a device or a pipe instead of writing to it.
    ensure!(path.is_file() || !path.exists(), "{}: it is not a regular file", describe_failure());
    let path = &path.canonicalize().or_else(|_| std::path::absolute(path))?;
    let directory = path.parent().with_context(describe_failure)?;
    // An export holds no secrets, so the umask decides who may read it.
    let file = tempfile::Builder::new().permissions(Permissions::from_mode(0o666)).tempfile_in(directory);
    let file = file.with_context(describe_failure)?;
    let mut output = BufWriter::new(file.as_file());
    let report = export_log(data_dir, &mut output)?;
    output.flush().with_context(describe_failure)?;
    drop(output);
    if report.verdict == Verdict::Passed {
        file.as_file().sync_all().with_context(describe_failure)?;
        file.persist(path).with_context(describe_failure)?;
    }
    Ok(report)
}

pub fn run_export(arguments: &Arguments) -> ExitCode {
    print_report(arguments.output, export_to_file(arguments.data_dir.get_path(), &arguments.file))
}
