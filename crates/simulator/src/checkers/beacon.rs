//! One beacon state per height, from true values that two operators signed.

use std::collections::BTreeMap;

use wildgate_beacon::BeaconValue;
use wildgate_consensus::ChainState;
use wildgate_types::{Block, Height};

use super::{CheckResult, require_condition};
use crate::scheme::sign_round;

#[derive(Default)]
pub(super) struct BeaconChecker {
    states: BTreeMap<Height, Option<BeaconValue>>,
}

impl BeaconChecker {
    pub fn check_state(&mut self, chain: &ChainState) -> CheckResult {
        let height = chain.get_height();
        let state = chain.get_ledger().get_state(height);
        let first = *self.states.entry(height).or_insert(state);
        require_condition(first == state, || {
            format!("height {height} has beacon states {first:?} and {state:?}")
        })
    }
}

pub(super) fn check_entries(seed: u64, block: &Block) -> CheckResult {
    block.list_beacon_entries().try_for_each(|entry| {
        let [first, second] = entry.signers.map(|signer| signer.operator);
        require_condition(first != second && entry.group_signature == sign_round(seed, entry.round), || {
            format!("height {} has a false entry for round {}", block.get_height(), entry.round)
        })
    })
}
