//! The beacon value that seeds the leader schedule of an epoch.

use wildgate_types::{Digest, Epoch, Height, Parameters};

use crate::BeaconLedger;

pub fn get_epoch_start(parameters: &Parameters, epoch: Epoch) -> Height {
    Height(epoch.0.saturating_mul(parameters.epoch_length.into()))
}

/// The beacon value that seeds `epoch`; `None` selects the rotation. `ledger` must have reached the
/// epoch's first height.
pub fn get_schedule_seed(parameters: &Parameters, ledger: &BeaconLedger, epoch: Epoch) -> Option<Digest> {
    ledger.get_state(get_epoch_start(parameters, epoch)).map(|state| state.value)
}
