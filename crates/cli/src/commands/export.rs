//! `wildgate export`: the verified log, with its proofs, as one file.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use atomic_write_file::AtomicWriteFile;
use wildgate_audit::{AuditReport, Verdict, export_log};
use wildgate_control::DataDir;

use super::audit::{UNCHECKED_EXIT_CODE, print_report};
use crate::arguments::DataDirArguments;
use crate::blocking_stream::BlockingStream;
use crate::output::{OutputArguments, print_diagnostic};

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

/// Whether `path` is among the files of any network, which need not be the exported one.
fn is_network_file(path: &Path) -> bool {
    let mut data_dirs = path.ancestors().skip(1).filter_map(|directory| DataDir::new(directory).ok());
    data_dirs.any(|data_dir| data_dir.get_genesis_path().exists() && data_dir.is_network_path(path))
}

/// Fails if `descriptor` may be open on a file of any network. An inode does not name its other hard links.
fn check_output_descriptor(descriptor: RawFd) -> Result<()> {
    let link = Path::new("/proc/self/fd").join(descriptor.to_string());
    let (Ok(path), Ok(file)) = (link.read_link(), link.metadata()) else { return Ok(()) };
    if file.is_file() {
        let (name, link_count) = (path.display(), file.nlink());
        ensure!(!is_network_file(&path), "cannot write {name}: the file belongs to a network's data");
        ensure!(
            link_count <= 1,
            "cannot write {name}: the file has {link_count} hard links, and it is unknown whether one belongs to a \
             network's data; pass its path as FILE, which replaces only that link"
        );
    }
    Ok(())
}

fn write_export(data_dir: &Path, output: impl Write) -> Result<AuditReport> {
    let mut output = BufWriter::new(output);
    let report = export_log(data_dir, &mut output)?;
    output.flush().context("cannot write the export")?;
    Ok(report)
}

/// Follows symbolic links, also those in the directory of a file that does not exist.
fn resolve_path(path: &Path) -> io::Result<PathBuf> {
    let path = std::path::absolute(path)?;
    match (path.parent(), path.file_name()) {
        (Some(directory), Some(name)) if !path.exists() => Ok(directory.canonicalize()?.join(name)),
        _ => path.canonicalize(),
    }
}

/// The file that an atomic write of `path` replaces. Fails unless that is safe to replace.
pub(super) fn resolve_output_path(path: &Path) -> Result<PathBuf> {
    let describe_failure = || format!("cannot write {}", path.display());
    // The rename would replace a device or a pipe instead of writing to it.
    ensure!(path.is_file() || !path.exists(), "{}: it is not a regular file", describe_failure());
    let path = resolve_path(path).with_context(describe_failure)?;
    ensure!(!is_network_file(&path), "{}: the path belongs to a network's data", describe_failure());
    Ok(path)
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

/// Whether `path` is a link such as `/dev/stdout` to the regular file that is open as `descriptor`.
fn is_descriptor_link(path: &Path, descriptor: impl AsRawFd) -> bool {
    let open_path = Path::new("/proc/self/fd").join(descriptor.as_raw_fd().to_string()).canonicalize();
    path.is_symlink()
        && path.is_file()
        && open_path.is_ok_and(|open_path| path.canonicalize().ok() == Some(open_path))
}

/// The descriptor of a regular file that `path` names, as `/dev/fd/3` does, or `/dev/stderr` through another link.
fn find_linked_descriptor(path: &Path) -> Option<RawFd> {
    let follow_link = |link: &PathBuf| Some(link.parent()?.join(link.read_link().ok()?));
    // A cycle of links is no file.
    std::iter::successors(path.is_file().then(|| path.to_owned()), follow_link).find_map(|link| {
        let descriptor = link.file_name()?.to_str()?.parse().ok()?;
        is_descriptor_link(&link, descriptor).then_some(descriptor)
    })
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
