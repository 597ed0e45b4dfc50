//! Which incarnation of each machine votes.
//!
//! The controller admits the incarnation that answers at a machine's address, with the next generation number. That
//! incarnation votes once it has learned that its admission is committed, and all others of that machine no longer do.
//! Generation 0 proves that no earlier incarnation has run the machine's nodes.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use wildgate_control::history::Incarnation;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoterId {
    pub incarnation: Incarnation,
    /// Of the last admission that this incarnation knows to be committed.
    pub generation: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Admission {
    incarnation: Incarnation,
    generation: u64,
}

/// Its size does not grow with the machines that run their first incarnation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// Whether voters have held a majority. Until then, machines with a quorum of the validators decide.
    pub(super) has_voters: bool,
    unadmitted_machines: BTreeSet<usize>,
    /// By machine index. An admission of generation 0 is left out once its machine has learned of it.
    admissions: BTreeMap<usize, Admission>,
}

impl Membership {
    pub(super) fn new(machine_count: usize) -> Self {
        Self {
            has_voters: false,
            unadmitted_machines: (0..machine_count).collect(),
            admissions: BTreeMap::new(),
        }
    }

    pub fn is_voter(&self, machine: usize, voter: VoterId) -> bool {
        match self.admissions.get(&machine) {
            Some(admission) => {
                admission.incarnation == voter.incarnation && voter.generation == Some(admission.generation)
            }
            None => voter.generation == Some(0) && !self.unadmitted_machines.contains(&machine),
        }
    }

    /// Whether `voter` has voted as `machine`, and another incarnation was admitted after it.
    pub fn is_replaced(&self, machine: usize, voter: VoterId) -> bool {
        self.admissions.get(&machine).is_some_and(|admission| {
            admission.incarnation != voter.incarnation
                && voter.generation.is_some_and(|generation| generation < admission.generation)
        })
    }

    pub(super) fn find_generation(&self, machine: usize, incarnation: Incarnation) -> Option<u64> {
        let admission = self.admissions.get(&machine)?;
        (admission.incarnation == incarnation).then_some(admission.generation)
    }

    pub(super) fn needs_admission(&self, machine: usize, voter: VoterId) -> bool {
        !self.is_voter(machine, voter) && self.find_generation(machine, voter.incarnation).is_none()
    }

    /// Call for each machine that answers.
    pub(super) fn admit_machine(&mut self, machine: usize, voter: VoterId) {
        if self.needs_admission(machine, voter) {
            let generation = match self.admissions.get(&machine) {
                Some(previous) => previous.generation + 1,
                None => u64::from(!self.unadmitted_machines.remove(&machine)),
            };
            self.admissions.insert(machine, Admission { incarnation: voter.incarnation, generation });
        } else if voter.generation == Some(0) && self.is_voter(machine, voter) {
            self.admissions.remove(&machine);
        }
    }

    /// Records that `incarnation` has run as `machine` under a release without a controller.
    pub(super) fn import_incarnation(&mut self, machine: usize, incarnation: Incarnation) {
        if self.unadmitted_machines.remove(&machine) {
            self.admissions.insert(machine, Admission { incarnation, generation: 0 });
        } else if let Some(admission) = self.admissions.get_mut(&machine)
            && admission.incarnation != incarnation
        {
            // Either incarnation may be the replacement.
            admission.generation = admission.generation.max(1);
        }
    }
}
