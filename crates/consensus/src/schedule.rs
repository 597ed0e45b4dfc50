//! The leader of each view: a function of the epoch and of one committed beacon state.

pub(crate) use wildgate_beacon::get_epoch_start;
pub use wildgate_beacon::get_schedule_seed;
use wildgate_types::{Committee, Digest, Domain, Epoch, ValidatorIndex, hash_value};

/// The leaders of one epoch, by attempt.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Schedule {
    leaders: Vec<ValidatorIndex>,
}

impl Schedule {
    /// Sorting by hash gives a uniform permutation that depends on no library's generator.
    pub fn new(committee: &Committee, epoch: Epoch, seed: Option<Digest>) -> Self {
        let mut leaders: Vec<_> = committee.list_validators().collect();
        leaders.sort_by_cached_key(|validator| hash_value(Domain::Schedule, &(epoch, seed, validator)));
        if seed.is_none() {
            let first_leader = compute_rotation_leader(committee, epoch);
            leaders.sort_by_key(|&validator| validator != first_leader);
        }
        Self { leaders }
    }

    pub fn get_leader(&self, attempt: u32) -> ValidatorIndex {
        self.leaders[attempt as usize % self.leaders.len()]
    }

    /// The attempts from `attempt` on that precede the next one of `validator`.
    pub fn count_views_before(&self, attempt: u32, validator: ValidatorIndex) -> usize {
        let (earlier, later) = self.leaders.split_at(attempt as usize % self.leaders.len());
        later.iter().chain(earlier).take_while(|&&leader| leader != validator).count()
    }

    /// All validators, starting with the leader of the attempt after `attempt`.
    pub fn list_successors(&self, attempt: u32) -> Vec<ValidatorIndex> {
        let mut successors = self.leaders.clone();
        successors.rotate_left((attempt as usize + 1) % self.leaders.len());
        successors
    }
}

/// The rotation is in key order, so that hostile validators with adjacent indexes do not lead in a row.
fn compute_rotation_leader(committee: &Committee, epoch: Epoch) -> ValidatorIndex {
    let mut rotation: Vec<_> = committee.list_validators().collect();
    rotation.sort_by_key(|validator| &committee.get_genesis().validators[validator.to_usize()].voting_key);
    rotation[(epoch.0 % rotation.len() as u64) as usize]
}
