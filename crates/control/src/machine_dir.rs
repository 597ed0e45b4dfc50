//! Finds a machine's directory from a `--data-dir` that is either that directory or the output of `init`.

use std::path::Path;

use anyhow::{Result, bail, ensure};
use wildgate_directory::data_dir::{DataDir, is_present};
use wildgate_directory::file_copies::restore_absent_files;

use crate::descriptor::NetworkDescriptor;

/// Whether this is the directory that `init` or a rendezvous writes for clients. It has no nodes of its own.
pub(crate) fn is_client_dir(data_dir: &DataDir) -> Result<bool> {
    Ok(is_present(&data_dir.get_descriptor_path())?
        && !is_present(&data_dir.get_settings_path())?
        && !is_present(&data_dir.get_history_path())?)
}

/// The directory that `up --host` starts: `path/HOST`, unless `path` is a machine's directory itself.
pub(crate) fn select_host_dir(path: &Path, host: &str) -> Result<DataDir> {
    let (outer, nested) = (DataDir::new(path)?, DataDir::new(&path.join(host))?);
    restore_absent_files(&nested)?;
    if !nested.get_path().is_dir() || !is_present(&nested.get_settings_path())? {
        return Ok(outer);
    }
    if !is_present(&outer.get_settings_path())? {
        return Ok(nested);
    }
    // A repeated `scp -r` puts an unused copy inside its existing target.
    ensure!(
        !is_present(&nested.get_history_path())?
            && outer.read_genesis()?.compute_network_id() == nested.read_genesis()?.compute_network_id(),
        "{} and {} hold different machine directories; move the second one elsewhere",
        outer.get_path().display(),
        nested.get_path().display()
    );
    Ok(outer)
}

/// The directory for a command that acts on this machine only: `path`, or the `path/HOST` that has been launched.
pub fn find_local_machine(path: &Path) -> Result<DataDir> {
    let data_dir = DataDir::new(path)?;
    if !is_client_dir(&data_dir)? {
        return Ok(data_dir);
    }
    let mut launched_dirs = Vec::new();
    for machine in NetworkDescriptor::read_from(path)?.machines {
        let machine_dir = DataDir::new(&path.join(machine.host))?;
        if is_present(&machine_dir.get_history_path())? {
            launched_dirs.push(machine_dir);
        }
    }
    match &launched_dirs[..] {
        [machine_dir] => Ok(machine_dir.clone()),
        _ => bail!(
            "{} machines were launched in {}; set --data-dir to the directory of one machine",
            launched_dirs.len(),
            path.display()
        ),
    }
}
