//! Which validators have ever been hostile.

use std::time::Duration;

use wildgate_control::{ControlClient, NetworkDescriptor, NetworkState};
use wildgate_types::ValidatorIndex;

const STATE_TIMEOUT: Duration = Duration::from_secs(5);

fn fetch_state(descriptor: &NetworkDescriptor) -> anyhow::Result<NetworkState> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let client = ControlClient::new(descriptor)?;
    runtime.block_on(async { tokio::time::timeout(STATE_TIMEOUT, client.get_state()).await? })
}

/// No supervisor updates the `network.json` that `init` writes, so on several machines this also asks the network.
pub(crate) fn list_hostile_validators(
    descriptor: &NetworkDescriptor,
    notes: &mut Vec<String>,
) -> Vec<ValidatorIndex> {
    let mut reported = Vec::new();
    if descriptor.validators.iter().any(|node| node.data_dir.is_none()) {
        match fetch_state(descriptor) {
            Ok(state) => reported = state.validators,
            Err(error) => {
                notes.push(format!("only network.json tells which validators were hostile: {error:#}"))
            }
        }
    }
    let is_reported =
        |index| reported.iter().any(|node| node.index == index && !node.past_behaviors.is_empty());
    let hostile =
        descriptor.validators.iter().filter(|node| !node.behaviors.is_empty() || is_reported(node.index));
    hostile.map(|node| ValidatorIndex(node.index)).collect()
}
