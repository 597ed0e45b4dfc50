//! Predicts that this validator will lead soon, so that in a network without a mesh it can connect to all in time.
//!
//! The forecast uses uncommitted blocks. A wrong one costs only handshakes.
//! See `journal/thousand-validators-on-one-machine.md`.

use std::collections::BTreeMap;

use wildgate_consensus::{Replica, Schedule, get_schedule_seed};
use wildgate_storage::LogReader;
use wildgate_types::{Block, Committee, Digest, Epoch, View};

#[derive(Default)]
pub(crate) struct TurnForecast {
    /// The last view that was checked.
    view: Option<View>,
    /// An unchecked block that decides the leaders of an epoch.
    deciding_block: Option<(Digest, Epoch)>,
}

impl TurnForecast {
    /// Takes each block that the validator stores.
    pub fn record_block(&mut self, committee: &Committee, block: &Block) {
        let parameters = committee.get_parameters();
        let shown_height = block.get_height().0 + u64::from(parameters.beacon_lag);
        if shown_height.is_multiple_of(parameters.epoch_length.into()) {
            let epoch = Epoch(shown_height / u64::from(parameters.epoch_length));
            self.deciding_block = Some((block.compute_hash(), epoch));
        }
    }

    /// Returns whether the validator has become the next leader of this epoch, or one of the first two of the next.
    pub fn poll_turn(&mut self, replica: &Replica, log: &LogReader) -> bool {
        let (view, index) = (replica.get_view(), replica.get_index());
        let is_successor = self.view.replace(view) != Some(view)
            && replica.get_schedule().get_leader(view.attempt.saturating_add(1)) == index;
        let Some((hash, epoch)) = self.deciding_block.take() else { return is_successor };
        let schedule = predict_schedule(replica, log, hash, epoch);
        is_successor || (0..2).any(|attempt| schedule.get_leader(attempt) == index)
    }
}

/// The leaders of `epoch` if the block with `hash` is committed.
fn predict_schedule(replica: &Replica, log: &LogReader, hash: Digest, epoch: Epoch) -> Schedule {
    let blocks: BTreeMap<_, _> =
        log.list_uncommitted_blocks().into_iter().map(|block| (block.compute_hash(), block)).collect();
    let path: Vec<_> =
        std::iter::successors(blocks.get(&hash), |block| blocks.get(&block.get_parent())).collect();
    let (committee, mut ledger) = (replica.get_committee(), replica.get_chain().get_ledger().clone());
    path.into_iter().rev().for_each(|block| ledger.append_block(block));
    Schedule::new(committee, epoch, get_schedule_seed(committee.get_parameters(), &ledger, epoch))
}
