//! Predicts that this validator will lead soon, so that it has a leader's priority and connections in time.
//!
//! The forecast uses uncommitted blocks. A wrong one costs only handshakes.
//! See `journal/thousand-validators-on-one-machine.md` and `journal/scarce-cores.md`.

use wildgate_consensus::{Replica, Schedule, get_schedule_seed};
use wildgate_types::{Block, Committee, Digest, Epoch, View};

#[derive(Default)]
pub(crate) struct LeaderForecast {
    /// The last view that was checked.
    view: Option<View>,
    own_view_distance: usize,
    /// An unchecked block that decides the leaders of an epoch.
    deciding_block: Option<(Digest, Epoch)>,
    /// The next epoch, and the failed views that would precede this validator's in it.
    prediction: Option<(Epoch, usize)>,
}

impl LeaderForecast {
    /// Takes each block that the validator stores.
    pub fn record_block(&mut self, committee: &Committee, block: &Block) {
        let parameters = committee.get_parameters();
        let shown_height = block.get_height().0 + u64::from(parameters.beacon_lag);
        if shown_height.is_multiple_of(parameters.epoch_length.into()) {
            let epoch = Epoch(shown_height / u64::from(parameters.epoch_length));
            self.deciding_block = Some((block.compute_hash(), epoch));
        }
    }

    /// The fewest leaders that must fail before this validator leads, in this epoch or probably in the next.
    pub fn get_own_view_distance(&self) -> usize {
        self.own_view_distance
    }

    /// Returns `false` if neither the view nor the prediction has changed.
    pub fn update_distance(&mut self, replica: &Replica) -> bool {
        let (view, index) = (replica.get_view(), replica.get_index());
        if let Some((hash, epoch)) = self.deciding_block.take() {
            self.prediction =
                Some((epoch, predict_schedule(replica, hash, epoch).count_views_before(0, index)));
        } else if self.view == Some(view) {
            return false;
        }
        self.view = Some(view);
        self.prediction.take_if(|(epoch, _)| *epoch <= view.epoch);
        let distance = replica.get_schedule().count_views_before(view.attempt, index);
        self.own_view_distance = self.prediction.map_or(distance, |(_, predicted)| predicted.min(distance));
        true
    }
}

/// The leaders of `epoch` if the block with `hash` is committed.
fn predict_schedule(replica: &Replica, hash: Digest, epoch: Epoch) -> Schedule {
    let (committee, mut ledger) = (replica.get_committee(), replica.get_chain().get_ledger().clone());
    replica.find_path(hash).into_iter().flatten().for_each(|block| ledger.append_block(block));
    Schedule::new(committee, epoch, get_schedule_seed(committee.get_parameters(), &ledger, epoch))
}
