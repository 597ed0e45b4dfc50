//! The part of a network that one machine gets.

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use wildgate_control::settings::Settings;
use wildgate_control::spread_network::SpreadNetwork;
use wildgate_control::{DataDir, KeyFile, Role};
use wildgate_directory::data_dir::write_json_durably;
use wildgate_types::Genesis;

const COMPRESSION_LEVEL: i32 = 1;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Share {
    pub instance_id: String,
    /// Whether the machine removes its data when the network ends.
    pub is_temporary: bool,
    /// The compressed JSON of the settings and the genesis.
    common_files: Vec<u8>,
    machine: usize,
    /// The JSON of the machine's `KeyFile`s.
    keys: Vec<u8>,
}

impl Share {
    /// The part that is the same for all machines, which is encoded only once.
    pub fn create_template(network: &SpreadNetwork, instance_id: String, is_temporary: bool) -> Result<Self> {
        let json = serde_json::to_vec(&(&network.settings, &network.genesis))?;
        let common_files = zstd::encode_all(&json[..], COMPRESSION_LEVEL)?;
        Ok(Self { instance_id, is_temporary, common_files, machine: 0, keys: Vec::new() })
    }

    /// A replacement also gets the key of each gateway, since its predecessor may have adopted any.
    pub fn select_machine(
        &self,
        network: &SpreadNetwork,
        machine: usize,
        is_replacement: bool,
    ) -> Result<Self> {
        let gateways = Vec::from_iter(
            network.settings.scenario.list_identities(Role::Gateway).filter(|_| is_replacement),
        );
        let keys = (network.keys.iter()).filter(|key| {
            network.settings.needs_key(machine, key.identity) || gateways.contains(&key.identity)
        });
        Ok(Self { machine, keys: serde_json::to_vec(&Vec::from_iter(keys))?, ..self.clone() })
    }

    /// Writes the files that `init` writes for a machine, except its descriptor.
    pub fn write_files(&self, data_dir: &DataDir) -> Result<()> {
        let (settings, genesis): (Settings, Genesis) =
            serde_json::from_slice(&zstd::decode_all(&self.common_files[..])?)?;
        let keys: Vec<KeyFile> = serde_json::from_slice(&self.keys)?;
        let settings = Settings { machine: self.machine, ..settings };
        settings.write_files(data_dir, &genesis, &keys)?;
        let mut other_keys = keys.iter().filter(|key| !settings.needs_key(self.machine, key.identity));
        other_keys.try_for_each(|key| write_json_durably(&data_dir.get_key_path(key.identity), key))
    }
}
