//! `wildgate snapshot`: one file from which `--from` starts the network again.

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use atomic_write_file::AtomicWriteFile;
use wildgate_audit::{AuditReport, Verdict, save_snapshot};
use wildgate_directory::data_dir::PRIVATE_FILE_MODE;

use super::audit::print_report;
use crate::arguments::DataDirArguments;
use crate::output::OutputArguments;
use crate::output_path::{find_linked_descriptor, resolve_output_path};

#[derive(clap::Args)]
#[command(after_help = "Exit code 0: written, 1: a promise is broken, 2: could not check or write.")]
pub struct Arguments {
    /// The file to write. It is replaced only if the network passes the audit
    file: PathBuf,
    #[command(flatten)]
    data_dir: DataDirArguments,
    #[command(flatten)]
    output: OutputArguments,
}

fn write_file(Arguments { file: path, data_dir, .. }: &Arguments) -> Result<AuditReport> {
    let describe_failure = || format!("cannot write {}", path.display());
    ensure!(
        path != Path::new("-") && find_linked_descriptor(path).is_none(),
        "{}: a snapshot has secret keys, and is not written to an open descriptor; pass the path of a file",
        describe_failure()
    );
    // The file has no name until it is complete, so a killed command leaves nothing.
    let mut file = AtomicWriteFile::open(resolve_output_path(path)?).with_context(describe_failure)?;
    // It will hold the nodes' secret keys.
    file.set_permissions(Permissions::from_mode(PRIVATE_FILE_MODE)).with_context(describe_failure)?;
    let report = save_snapshot(data_dir.get_path(), &mut file)?;
    if report.verdict == Verdict::Passed {
        file.commit().with_context(describe_failure)?;
    }
    Ok(report)
}

pub fn run_snapshot(arguments: &Arguments) -> ExitCode {
    print_report(arguments.output, write_file(arguments))
}
