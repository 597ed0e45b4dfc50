//! The paths and descriptors to which `export` and `snapshot` may write.

use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use wildgate_control::DataDir;
use wildgate_storage::has_log;

/// Whether `path` is among the files of any network, which need not be the exported one.
fn is_network_file(path: &Path) -> bool {
    let mut data_dirs = path.ancestors().skip(1).filter_map(|directory| DataDir::new(directory).ok());
    let has_network = |data_dir: &DataDir| {
        let paths = [data_dir.get_genesis_path(), data_dir.get_lock_path()];
        paths.into_iter().chain(data_dir.get_join_paths()).any(|path| path.exists())
    };
    // A node's directory may be elsewhere, behind a symbolic link.
    path.parent().is_some_and(has_log)
        || data_dirs.any(|data_dir| {
            has_network(&data_dir)
                && (data_dir.is_network_path(path) || data_dir.get_join_paths().iter().any(|own| own == path))
        })
}

/// Fails if `descriptor` may be open on a file of any network. An inode does not name its other hard links.
pub fn check_output_descriptor(descriptor: RawFd) -> Result<()> {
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

/// Follows symbolic links, also those in the directory of a file that does not exist.
fn resolve_path(path: &Path) -> io::Result<PathBuf> {
    let path = std::path::absolute(path)?;
    match (path.parent(), path.file_name()) {
        (Some(directory), Some(name)) if !path.exists() => Ok(directory.canonicalize()?.join(name)),
        _ => path.canonicalize(),
    }
}

/// The file that an atomic write of `path` replaces. Fails unless that is safe to replace.
pub fn resolve_output_path(path: &Path) -> Result<PathBuf> {
    let describe_failure = || format!("cannot write {}", path.display());
    // The rename would replace a device or a pipe instead of writing to it.
    ensure!(path.is_file() || !path.exists(), "{}: it is not a regular file", describe_failure());
    let resolved_path = resolve_path(path).with_context(describe_failure)?;
    // `keys/` may be a symbolic link too. With `..`, the unresolved path does not tell the file's directory.
    let is_linked_network_file = !path.components().any(|part| part == Component::ParentDir)
        && is_network_file(&std::path::absolute(path)?);
    ensure!(
        !is_network_file(&resolved_path) && !is_linked_network_file,
        "{}: the path belongs to a network's data",
        describe_failure()
    );
    Ok(resolved_path)
}

/// Whether `path` is a link such as `/dev/stdout` to the regular file that is open as `descriptor`.
pub fn is_descriptor_link(path: &Path, descriptor: impl AsRawFd) -> bool {
    let open_path = Path::new("/proc/self/fd").join(descriptor.as_raw_fd().to_string()).canonicalize();
    path.is_symlink()
        && path.is_file()
        && open_path.is_ok_and(|open_path| path.canonicalize().ok() == Some(open_path))
}

/// The descriptor of a regular file that `path` names, as `/dev/fd/3` does, or `/dev/stderr` through another link.
pub fn find_linked_descriptor(path: &Path) -> Option<RawFd> {
    let follow_link = |link: &PathBuf| Some(link.parent()?.join(link.read_link().ok()?));
    // A cycle of links is no file.
    std::iter::successors(path.is_file().then(|| path.to_owned()), follow_link).find_map(|link| {
        let descriptor = link.file_name()?.to_str()?.parse().ok()?;
        is_descriptor_link(&link, descriptor).then_some(descriptor)
    })
}
