//! The layout of a data directory, and how its JSON files are read and written.

use std::fs;
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use wildgate_types::{GENESIS_FORMAT_VERSION, Genesis, NodeKeys, Peer};

use crate::file_copies::{COPY_DIRECTORY_NAME, get_copy_path};
use crate::role::Role;
use crate::working_directory::enter_directory;

/// The version of `network.json`, `settings.json` and the key files.
pub const FORMAT_VERSION: u32 = 1;
/// In a validator's directory. It only describes the log, and so is no data of its own.
pub const OWNER_FILE_NAME: &str = "owner.json";
/// In a gateway's directory.
pub const CLOCK_FILE_NAME: &str = "clocks.bin";
pub const JOIN_FILE_NAME: &str = "join.json";
pub const JOIN_LOCK_FILE_NAME: &str = "join.lock";
/// `mkfs` creates it at the root of a volume, where only root can read it.
const LOST_AND_FOUND_NAME: &str = "lost+found";
/// FUSE and NFS give such a name to a removed file that is still open.
const REMOVED_FILE_PREFIXES: [&str; 2] = [".fuse_hidden", ".nfs"];
const MARKER_EXTENSION: &str = "wildgate-marker";
const FSYNC_THREAD_COUNT: usize = 8;
/// For secrets, and for whatever is locked: a user who can open a file or directory can also lock it.
pub const PRIVATE_FILE_MODE: u32 = 0o600;
pub const PRIVATE_DIRECTORY_MODE: u32 = 0o700;
/// For logs and the directories above them, which other users may read but never change.
pub const READABLE_FILE_MODE: u32 = 0o644;
pub const READABLE_DIRECTORY_MODE: u32 = 0o755;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DataDir(PathBuf);

/// The secret keys of one node, as stored in `keys/`.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyFile {
    pub format_version: u32,
    pub identity: Peer,
    pub keys: NodeKeys,
}

impl KeyFile {
    pub fn read_from(path: &Path) -> Result<Self> {
        read_versioned_json(path)
    }
}

fn format_file_stem(identity: Peer) -> String {
    let (role, index) = Role::split_identity(identity);
    format!("{role}-{index}")
}

impl DataDir {
    pub fn new(path: &Path) -> Result<Self> {
        let path = std::path::absolute(path).with_context(|| format!("invalid data directory {path:?}"))?;
        ensure!(
            path.to_str().is_some(),
            "the path of data directory {path:?} is not UTF-8, which network.json requires"
        );
        Ok(Self(path))
    }

    /// Makes this the working directory. The result names it even after a rename or a removal.
    pub fn enter_directory(&self) -> Result<Self> {
        enter_directory(&self.0).map(Self)
    }

    pub fn get_path(&self) -> &Path {
        &self.0
    }

    pub fn get_descriptor_path(&self) -> PathBuf {
        self.0.join("network.json")
    }

    /// The name of `network.json` from the start of a resume until it is ready.
    pub fn get_previous_descriptor_path(&self) -> PathBuf {
        self.0.join("network.previous.json")
    }

    pub fn get_genesis_path(&self) -> PathBuf {
        self.0.join("genesis.json")
    }

    pub fn get_settings_path(&self) -> PathBuf {
        self.0.join("settings.json")
    }

    /// The name of `settings.json` until `--from` has written all other files.
    pub fn get_pending_settings_path(&self) -> PathBuf {
        self.0.join("settings.pending.json")
    }

    /// The network that machines join, in the directory of the command with `--machines`.
    pub fn get_rendezvous_path(&self) -> PathBuf {
        self.0.join("rendezvous.json")
    }

    /// The nodes' files of such a network from `--from`, by host.
    pub fn get_restored_machine_dir(&self) -> PathBuf {
        self.0.join("restored-machines")
    }

    /// The two copies of a machine's part in the replication of the fault plan.
    pub fn get_plan_paths(&self) -> [PathBuf; 2] {
        ["plan-0.bin", "plan-1.bin"].map(|name| self.0.join(name))
    }

    /// The state and the lock of `wildgate join`. They outlast a network's files, and so are no network paths.
    pub fn get_join_paths(&self) -> [PathBuf; 2] {
        [JOIN_FILE_NAME, JOIN_LOCK_FILE_NAME].map(|name| self.0.join(name))
    }

    pub fn get_history_path(&self) -> PathBuf {
        self.0.join("history.json")
    }

    /// See [`crate::file_copies`].
    pub fn get_copy_dir(&self) -> PathBuf {
        self.0.join(COPY_DIRECTORY_NAME)
    }

    /// Has what is known of the history that `retain` has removed.
    pub fn get_retention_dir(&self) -> PathBuf {
        self.0.join("retention")
    }

    /// [`Self::get_retention_dir`], and the directory with a second copy of each of its files.
    pub fn get_retention_dirs(&self) -> [PathBuf; 2] {
        [self.get_retention_dir(), self.0.join("retention-copy")]
    }

    /// Has the retained records whose shards release 0.5.0 has removed.
    pub fn get_archive_dir(&self) -> PathBuf {
        self.0.join("retention-archive")
    }

    /// The copies of the archive. The second one exists only in a network with several gateways.
    pub fn get_archive_dirs(&self) -> [PathBuf; 2] {
        ["0", "1"].map(|name| self.get_archive_dir().join(name))
    }

    /// See [`crate::confirmation_file`].
    pub fn get_confirmation_dir(&self) -> PathBuf {
        self.0.join("confirmed-blocks")
    }

    pub fn get_lock_path(&self) -> PathBuf {
        self.0.join("supervisor.lock")
    }

    pub fn get_lease_path(&self) -> PathBuf {
        self.0.join("supervisor.lease")
    }

    pub fn get_lease_expiry_path(&self) -> PathBuf {
        self.0.join("supervisor.expired")
    }

    pub fn get_pid_path(&self) -> PathBuf {
        self.0.join("supervisor.pid")
    }

    /// The empty file whose metadata distinguishes this directory from its copies.
    pub fn get_marker_path(&self, id: u32) -> PathBuf {
        self.0.join(format!("{id:08x}.{MARKER_EXTENSION}"))
    }

    /// A second link to the confirmation file of `gateway_index`, on a file system without creation times.
    pub fn get_marker_link_path(&self, id: u32, gateway_index: usize) -> PathBuf {
        self.0.join(format!("{id:08x}-{gateway_index}.{MARKER_EXTENSION}"))
    }

    /// The recent votes of the validators on one of several machines. It is removed with the earlier markers.
    pub fn get_recent_votes_path(&self) -> PathBuf {
        self.0.join(format!("votes.{MARKER_EXTENSION}"))
    }

    /// Holds the disk space for the record of the stop. It is removed with the earlier markers.
    pub fn get_reserve_path(&self) -> PathBuf {
        self.0.join(format!("reserve.{MARKER_EXTENSION}"))
    }

    pub fn is_marker_path(&self, path: &Path) -> bool {
        path.parent() == Some(&self.0) && path.extension() == Some(MARKER_EXTENSION.as_ref())
    }

    pub fn get_key_dir(&self) -> PathBuf {
        self.0.join("keys")
    }

    pub fn get_role_dir(&self, role: Role) -> PathBuf {
        self.0.join(format!("{role}s"))
    }

    /// Creates the directory. A new one gets a `.gitignore`, because it will hold tokens and large logs.
    pub fn create_directory(&self) -> io::Result<()> {
        if self.0.is_dir() {
            return Ok(());
        }
        let new_count = self.0.ancestors().take_while(|path| !path.exists()).count();
        create_directories(&self.0, READABLE_DIRECTORY_MODE)?;
        // A new directory survives a power loss only once its parent is fsynced.
        for parent in self.0.ancestors().skip(1).take(new_count) {
            fs::File::open(parent)?.sync_all()?;
        }
        let mut options = fs::File::options();
        options
            .write(true)
            .create(true)
            .mode(READABLE_FILE_MODE)
            .open(self.get_gitignore_path())?
            .write_all(b"*\n")
    }

    pub fn get_gitignore_path(&self) -> PathBuf {
        self.0.join(".gitignore")
    }

    fn read_metadata(&self) -> Result<fs::Metadata> {
        fs::metadata(&self.0).with_context(|| format!("cannot read {}", self.0.display()))
    }

    /// Distinguishes this directory from its copies.
    pub fn read_inode(&self) -> Result<u64> {
        Ok(self.read_metadata()?.ino())
    }

    /// Distinguishes this directory from a snapshot of its file system, which has the same inode number.
    pub fn read_device(&self) -> Result<u64> {
        Ok(self.read_metadata()?.dev())
    }

    /// Whether a network in this directory would write `path`, or remove it.
    pub fn is_network_path(&self, path: &Path) -> bool {
        let roles = [Role::Validator, Role::Gateway, Role::Operator];
        let is_node_file = |directory: PathBuf| {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            path.parent() == Some(&directory)
                && roles.iter().any(|role| name.starts_with(&format!("{role}-")))
        };
        let own_paths = [
            self.get_descriptor_path(),
            self.get_genesis_path(),
            self.get_settings_path(),
            self.get_history_path(),
            self.get_copy_dir(),
            self.get_archive_dir(),
            self.get_confirmation_dir(),
            self.get_rendezvous_path(),
            self.get_restored_machine_dir(),
            self.get_previous_descriptor_path(),
            self.get_pending_settings_path(),
            self.get_gitignore_path(),
            self.get_lock_path(),
            self.get_lease_path(),
            self.get_lease_expiry_path(),
            self.get_pid_path(),
            self.get_supervisor_log_path(),
            self.get_observation_dir(),
            self.get_trace_dir(),
        ];
        own_paths
            .into_iter()
            .chain(self.get_plan_paths())
            .chain(self.get_retention_dirs())
            .chain(roles.map(|role| self.get_role_dir(role)))
            .any(|own| path.starts_with(own))
            || self.is_marker_path(path)
            || is_node_file(self.get_key_dir())
            || is_node_file(self.get_log_dir())
    }

    /// Fails if a new network in this directory would replace a file.
    pub fn check_unused(&self) -> Result<()> {
        let directories = [self.0.clone(), self.get_key_dir(), self.get_log_dir()];
        let listings = directories.iter().map(|path| list_directory(path)).collect::<Result<Vec<_>>>()?;
        for path in listings.into_iter().flatten() {
            // A launch creates the empty lock file and the lease before this check, and keeps an existing `.gitignore`.
            let loses_nothing = [self.get_gitignore_path(), self.get_lease_path()].contains(&path)
                || (path == self.get_lock_path() && fs::symlink_metadata(&path)?.len() == 0);
            ensure!(
                loses_nothing || !self.is_network_path(&path),
                "{} exists, and a new network would replace it; use an empty --data-dir",
                path.display()
            );
        }
        Ok(())
    }

    pub fn get_log_dir(&self) -> PathBuf {
        self.0.join("logs")
    }

    pub fn has_node_data(&self, identity: Peer) -> Result<bool> {
        Ok(list_directory(&self.get_node_dir(identity))?.iter().any(|path| !path.ends_with(OWNER_FILE_NAME)))
    }

    /// Makes the files that were written once, or copied from another machine, survive a power loss.
    pub fn fsync_static_files(&self) -> Result<()> {
        let mut paths = list_directory(&self.get_key_dir())?;
        // A directory for clients has no settings, and a rendezvous has no genesis until its machines have joined.
        for path in [self.get_genesis_path(), self.get_settings_path(), self.get_key_dir(), self.0.clone()] {
            paths.extend(is_present(&path)?.then_some(path));
        }
        fsync_paths(&paths).with_context(|| format!("cannot fsync the files in {}", self.0.display()))
    }

    /// Makes the network's lasting files survive a power loss, which a program that copies them does not.
    pub fn fsync_copied_files(&self) -> Result<()> {
        let role_dirs = [Role::Validator, Role::Gateway, Role::Operator].map(|role| self.get_role_dir(role));
        let other_paths = [
            self.get_archive_dir(),
            self.get_copy_dir(),
            self.get_rendezvous_path(),
            self.get_restored_machine_dir(),
            self.0.join(JOIN_FILE_NAME),
        ];
        let roots = role_dirs.into_iter().chain(self.get_retention_dirs()).chain(other_paths);
        let (mut paths, mut index) = (Vec::from_iter(roots.chain(self.get_plan_paths())), 0);
        paths.retain(|path| path.exists());
        while let Some(path) = paths.get(index) {
            let entries = if path.is_dir() { list_directory(path)? } else { Vec::new() };
            paths.extend(entries.into_iter().filter(|entry| entry.is_dir() || entry.is_file()));
            index += 1;
        }
        if paths.is_empty() {
            return Ok(());
        }
        (fsync_paths(&paths).and_then(|()| sync_parent_directories(&self.get_history_path())))
            .with_context(|| format!("cannot fsync the files in {}", self.0.display()))?;
        self.fsync_static_files()
    }

    /// `keys/gateway-N.json` exists for every writer, including those without a gateway process.
    pub fn get_key_path(&self, identity: Peer) -> PathBuf {
        self.get_key_dir().join(format_file_stem(identity) + ".json")
    }

    pub fn get_log_path(&self, identity: Peer) -> PathBuf {
        self.get_log_dir().join(format_file_stem(identity) + ".log")
    }

    pub fn get_supervisor_log_path(&self) -> PathBuf {
        self.get_log_dir().join("supervisor.log")
    }

    /// Exists only while the network is stopped.
    pub fn get_observation_dir(&self) -> PathBuf {
        self.get_log_dir().join("observations")
    }

    pub fn get_trace_dir(&self) -> PathBuf {
        self.get_log_dir().join("trace")
    }

    pub fn get_findings_path(&self) -> PathBuf {
        self.get_observation_dir().join("findings.json")
    }

    pub fn get_node_dir(&self, identity: Peer) -> PathBuf {
        let (role, index) = Role::split_identity(identity);
        self.get_role_dir(role).join(index.to_string())
    }

    pub fn read_genesis(&self) -> Result<Genesis> {
        read_json_up_to_version(&self.get_genesis_path(), GENESIS_FORMAT_VERSION)
    }
}

/// Makes these files and directories survive a power loss. `paths` must not be empty.
pub fn fsync_paths(paths: &[PathBuf]) -> io::Result<()> {
    // Concurrent calls of fsync share journal commits.
    let fsync_file = |path: &PathBuf| fs::File::open(path)?.sync_all();
    std::thread::scope(|scope| {
        let chunks = paths.chunks(paths.len().div_ceil(FSYNC_THREAD_COUNT));
        let threads = chunks.map(|chunk| {
            std::thread::Builder::new().spawn_scoped(scope, move || chunk.iter().try_for_each(fsync_file))
        });
        let threads = threads.collect::<io::Result<Vec<_>>>()?;
        threads.into_iter().try_for_each(|thread| thread.join().expect("fsync does not panic"))
    })
}

/// `None` if the file of the operation does not exist. No other error is taken for absence.
pub fn ignore_not_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Unlike `Path::exists`, this returns an error if `path` cannot be examined.
pub fn is_present(path: &Path) -> Result<bool> {
    path.try_exists().with_context(|| format!("cannot read {}", path.display()))
}

/// Omits `lost+found` and removed files. Empty if `path` does not exist.
pub fn list_directory(path: &Path) -> Result<Vec<PathBuf>> {
    let list_paths = || fs::read_dir(path)?.map(|entry| Ok(entry?.path())).collect();
    let paths: Option<Vec<_>> =
        ignore_not_found(list_paths()).with_context(|| format!("cannot read {}", path.display()))?;
    let is_listed = |path: &PathBuf| {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        name != LOST_AND_FOUND_NAME && !REMOVED_FILE_PREFIXES.iter().any(|prefix| name.starts_with(prefix))
    };
    Ok(paths.into_iter().flatten().filter(is_listed).collect())
}

/// As `fs::create_dir_all`, with at most the permissions of `mode` under any umask.
pub fn create_directories(path: &Path, mode: u32) -> io::Result<()> {
    fs::DirBuilder::new().recursive(true).mode(mode).create(path)
}

/// Makes the entries of `path`, of its node's directory and of that role's directory durable.
/// Skips a directory that this user cannot read, as above a symbolic link's target: Wildgate creates no such one.
pub fn sync_parent_directories(path: &Path) -> io::Result<()> {
    // The kernel resolves `..` after a link, such as the one to a node's working directory.
    let directories = [".", "..", "../.."].map(|name| path.with_file_name(name));
    directories.iter().try_for_each(|directory| match fs::File::open(directory) {
        Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(()),
        result => result?.sync_all(),
    })
}

/// Creates a new inode at `path`, so that no link to an earlier file, and no descriptor of it, gets the contents.
pub fn recreate_file(path: &Path, mode: u32) -> io::Result<fs::File> {
    ignore_not_found(fs::remove_file(path))?;
    fs::File::options().write(true).create_new(true).mode(mode).open(path)
}

pub fn remove_file(path: &Path) -> Result<()> {
    check_removal(path, fs::remove_file(path))
}

/// If `path` is a mount point, or has an entry that [`list_directory`] omits and that stays, removes only the others.
pub fn remove_directory(path: &Path) -> Result<()> {
    let result = fs::remove_dir_all(path);
    let must_stay = result.as_ref().is_err_and(|error| match error.kind() {
        ErrorKind::PermissionDenied => path.join(LOST_AND_FOUND_NAME).is_dir(),
        kind => matches!(kind, ErrorKind::ResourceBusy | ErrorKind::DirectoryNotEmpty),
    });
    if !must_stay {
        return check_removal(path, result);
    }
    let remove_entry =
        |entry: &PathBuf| if entry.is_dir() { remove_directory(entry) } else { remove_file(entry) };
    list_directory(path)?.iter().try_for_each(remove_entry)
}

/// Keeps `path` if it has an entry, or is a symbolic link or a mount point.
pub fn remove_empty_directory(path: &Path) -> Result<()> {
    use ErrorKind::{DirectoryNotEmpty, NotADirectory, ResourceBusy};
    match fs::remove_dir(path) {
        Err(error) if matches!(error.kind(), DirectoryNotEmpty | NotADirectory | ResourceBusy) => Ok(()),
        result => check_removal(path, result),
    }
}

fn check_removal(path: &Path, result: io::Result<()>) -> Result<()> {
    ignore_not_found(result).map(drop).with_context(|| format!("cannot remove {}", path.display()))
}

/// `exited with STATUS`, and the error with which the process has ended its log, because that may be removed.
pub fn describe_exit(status: std::process::ExitStatus, log_path: &Path) -> String {
    let log = fs::read(log_path).unwrap_or_default();
    let last_line = log.trim_ascii_end().rsplit(|byte| *byte == b'\n').next().unwrap_or_default();
    // After a signal, the line can be that of an earlier process.
    match last_line.strip_prefix(b"error: ").filter(|_| status.code().is_some()) {
        Some(error) => format!("exited with {status}: {}", String::from_utf8_lossy(error)),
        None => format!("exited with {status}"),
    }
}

/// Opens a log file for appending.
pub fn open_log(path: &Path) -> Result<fs::File> {
    let open_file = || {
        path.parent().map_or(Ok(()), |parent| create_directories(parent, READABLE_DIRECTORY_MODE))?;
        fs::File::options().create(true).append(true).mode(READABLE_FILE_MODE).open(path)
    };
    open_file().with_context(|| format!("cannot open {}", path.display()))
}

pub fn read_versioned_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    read_json_up_to_version(path, FORMAT_VERSION)
}

/// Checks `format_version` first, so that a newer file is not reported as a malformed one.
pub fn read_json_up_to_version<T: DeserializeOwned>(path: &Path, max_version: u32) -> Result<T> {
    #[derive(Deserialize)]
    struct Header {
        format_version: u32,
    }
    let read_file = || {
        let bytes = fs::read(path)?;
        let Header { format_version } = serde_json::from_slice(&bytes)?;
        ensure!(
            (1..=max_version).contains(&format_version),
            "format_version is {format_version}; this release reads version {max_version} at most"
        );
        Ok(serde_json::from_slice(&bytes)?)
    };
    read_file().map_err(|error: anyhow::Error| {
        let is_lost = error.is::<serde_json::Error>() || !path.exists();
        let has_remedy = is_lost && get_copy_path(path).exists();
        let remedy = if has_remedy { " (without that file, `wildgate up` restores its copy)" } else { "" };
        error.context(format!("cannot read {}{remedy}", path.display()))
    })
}

/// Replaces `path` atomically with a file of mode 0600. The file is not fsynced.
pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    replace_file(path, value, false)
}

/// As `write_json`, and the new contents survive a power loss.
pub fn write_json_durably(path: &Path, value: &impl Serialize) -> Result<()> {
    replace_file(path, value, true)
}

fn replace_file(path: &Path, value: &impl Serialize, is_durable: bool) -> Result<()> {
    replace_contents(path, is_durable, |file| {
        file.write_all((serde_json::to_string_pretty(value)? + "\n").as_bytes())
    })
}

/// Replaces `path` atomically with a file of mode 0600 that `write_contents` fills.
pub fn replace_contents(
    path: &Path,
    is_durable: bool,
    write_contents: impl FnOnce(&mut fs::File) -> io::Result<()>,
) -> Result<()> {
    let write_file = || -> Result<()> {
        let directory = path.parent().context("the path has no parent directory")?;
        create_directories(directory, PRIVATE_DIRECTORY_MODE)?;
        // A fixed name, so that the next write removes what a killed process left.
        let partial_path = path.with_added_extension("wildgate-partial");
        let mut file = recreate_file(&partial_path, PRIVATE_FILE_MODE)?;
        write_contents(&mut file)?;
        if is_durable {
            file.sync_all()?;
        }
        fs::rename(partial_path, path)?;
        if is_durable {
            fs::File::open(directory)?.sync_all()?;
        }
        Ok(())
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}
