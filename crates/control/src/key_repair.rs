//! Writes damaged or absent key files again, from the seed or from `file-copies/keys.json`.

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use wildgate_directory::data_dir::{
    DataDir, FORMAT_VERSION, KeyFile, is_present, read_versioned_json, write_json_durably,
};

use crate::settings::Settings;

/// The keys of this machine that do not derive from the seed. Each was compared with genesis.
#[derive(Serialize, Deserialize)]
struct KeyCopies {
    format_version: u32,
    keys: Vec<KeyFile>,
}

/// Fails if this machine has no valid form of a key that it needs. Without `keeps_copies`, it writes only key files.
pub fn repair_key_files(data_dir: &DataDir, settings: &Settings, keeps_copies: bool) -> Result<()> {
    let (genesis, copy_path) = (data_dir.read_genesis()?, data_dir.get_copy_dir().join("keys.json"));
    let copies = read_versioned_json::<KeyCopies>(&copy_path).map_or(Vec::new(), |file| file.keys);
    let mut keys = Vec::new();
    for owner in settings.list_key_owners() {
        let path = data_dir.get_key_path(owner);
        if !settings.needs_key(settings.machine, owner) && !is_present(&path)? {
            continue;
        }
        let stored = KeyFile::read_from(&path).ok();
        let key = match settings.derive_seeded_key(&genesis, owner) {
            Some(key) => key,
            None => {
                let copy = copies.iter().find(|key| key.identity == owner);
                let is_valid = |key: &&KeyFile| {
                    key.identity == owner
                        && (stored.as_ref() == copy
                            || key.keys.matches_genesis(&genesis, owner, settings.has_duplicate_share))
                };
                let key = stored.iter().chain(copy).find(is_valid).with_context(|| {
                    format!(
                        "{} is damaged or absent, and has no valid copy; restore it from a backup, or from the output of `wildgate init`",
                        path.display()
                    )
                })?;
                keys.push(key.clone());
                key.clone()
            }
        };
        if stored.as_ref() != Some(&key) {
            tracing::warn!("the key file of {owner} is damaged or absent, and is written again");
            write_json_durably(&path, &key)?;
        }
    }
    if keeps_copies && keys != copies {
        write_json_durably(&copy_path, &KeyCopies { format_version: FORMAT_VERSION, keys })?;
    }
    Ok(())
}
