//! `--from`: a new data directory with the history of a stopped network.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use wildgate_node::data_dir::{DataDir, fsync_paths, write_json_durably};

use crate::history::MachineHistory;
use crate::lock::acquire_read_lock;
use crate::network_options::NetworkOptions;
use crate::plan::FaultPlan;
use crate::role::Role;
use crate::scenario::Scenario;
use crate::settings::Settings;

/// Adds the new paths to `created`. The copy is writable by its owner only, even if the source is read-only.
fn copy_tree(source: &Path, target: &Path, created: &mut Vec<PathBuf>) -> io::Result<()> {
    created.push(target.to_owned());
    if !source.is_dir() {
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(target)?;
        return io::copy(&mut File::open(source)?, &mut file).map(drop);
    }
    fs::create_dir_all(target)?;
    fs::read_dir(source)?.try_for_each(|entry| {
        let name = entry?.file_name();
        copy_tree(&source.join(&name), &target.join(&name), created)
    })
}

/// Returns the new paths.
fn copy_stored_data(source: &DataDir, target: &DataDir) -> Result<Vec<PathBuf>> {
    let list_paths = |data_dir: &DataDir| {
        let role_dirs =
            [Role::Validator, Role::Gateway, Role::Operator].map(|role| data_dir.get_role_dir(role));
        role_dirs.into_iter().chain([data_dir.get_key_dir(), data_dir.get_genesis_path()])
    };
    let mut created = vec![target.get_path().to_owned()];
    for (from, to) in list_paths(source).zip(list_paths(target)).filter(|(from, _)| from.exists()) {
        copy_tree(&from, &to, &mut created)
            .with_context(|| format!("cannot copy {} to {}", from.display(), to.display()))?;
    }
    Ok(created)
}

/// Copies the network in `source` to `target`, with its own tokens and addresses. Returns its scenario.
pub(crate) fn copy_network(
    source: &DataDir,
    target: &DataDir,
    options: &NetworkOptions,
    is_lasting: bool,
) -> Result<Scenario> {
    let (source_name, target_name) = (source.get_path().display(), target.get_path().display());
    let _lock = acquire_read_lock(source)?;
    let stored =
        Settings::read_resumable(source)?.with_context(|| format!("--from {source_name} has no network"))?;
    ensure!(!stored.is_spread(), "--from {source_name} is one machine of a network from `wildgate init`");
    ensure!(
        !target.get_settings_path().exists(),
        "{target_name} already has a network; omit --from to resume it, or use another --data-dir"
    );
    target.check_unused()?;
    let scenario = options.derive_scenario(&stored.scenario, source.get_path())?;
    let mut history = MachineHistory::read_from(source)?;
    if scenario.list_faults() != stored.scenario.list_faults() {
        history.lasting.forget_schedule();
    }
    FaultPlan::new(&scenario, history.lasting.clone()).check_launch()?;

    target.create_directory().with_context(|| format!("cannot create {target_name}"))?;
    let created = copy_stored_data(source, target)?;
    // The validators will take what their logs hold as durable.
    if is_lasting {
        fsync_paths(&created).with_context(|| format!("cannot fsync the files in {target_name}"))?;
    }
    history.write_to(target)?;
    let settings = Settings { copy_id: rand::random(), ..Settings::new(scenario, stored.placement, None) };
    write_json_durably(&target.get_settings_path(), &settings)?;
    Ok(settings.scenario)
}
