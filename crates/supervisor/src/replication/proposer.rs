//! One attempt of a machine to become the controller, and its work as the controller.

use std::sync::Arc;

use wildgate_control::history::Incarnation;

use super::{Epoch, Membership, Proposal, Request, Response, Version, VoteWeights, VoterId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Probing,
    Preparing,
    Leading,
    /// The proposer has no majority. It sends nothing more.
    Ended,
    /// As `Ended`, because a machine has promised this higher epoch.
    Superseded(Epoch),
}

#[derive(Clone, Copy, Default)]
struct MachineProgress {
    /// From the last response in this phase. The responses of `Phase::Preparing` also count in `Phase::Leading`.
    voter: Option<VoterId>,
    accepted_version: Version,
    /// No response has followed the last `handle_failure`.
    has_failed: bool,
}

pub struct Proposer<V> {
    weights: VoteWeights,
    phase: Phase,
    /// In `Phase::Probing`, its number is the highest that a machine has promised.
    epoch: Epoch,
    /// The highest proposal in the responses, and then this proposer's last one.
    latest: Arc<Proposal<V>>,
    committed_version: Version,
    /// By machine index.
    machines: Vec<MachineProgress>,
    imported_incarnations: Vec<(usize, Incarnation)>,
}

impl<V: Clone> Proposer<V> {
    /// `proposer_id` must be random. The machine's own acceptor must get each request before any other does.
    pub fn new(weights: VoteWeights, known_epoch: Epoch, proposer_id: u64) -> Self {
        let machine_count = weights.count_machines();
        Self {
            weights,
            phase: Phase::Probing,
            epoch: Epoch { number: known_epoch.number, proposer_id },
            latest: Arc::new(Proposal {
                version: Version::default(),
                membership: Membership::new(machine_count),
                value: None,
            }),
            committed_version: Version::default(),
            machines: vec![MachineProgress::default(); machine_count],
            imported_incarnations: Vec::new(),
        }
    }

    pub fn get_phase(&self) -> Phase {
        self.phase
    }

    pub fn get_latest(&self) -> &Proposal<V> {
        &self.latest
    }

    /// The default until this proposer has committed a proposal.
    pub fn get_committed_version(&self) -> Version {
        self.committed_version
    }

    /// Every machine needs a request whenever this has changed.
    pub fn get_step(&self) -> (Phase, Version, Version) {
        let has_proposed = self.latest.version.epoch == self.epoch;
        (
            self.phase,
            if has_proposed { self.latest.version } else { Version::default() },
            self.committed_version,
        )
    }

    pub fn create_request(&self, machine: usize) -> Option<Request<V>> {
        let (epoch, known_version) = (self.epoch, self.latest.version);
        match self.phase {
            Phase::Probing => Some(Request::Probe { known_version }),
            Phase::Preparing => Some(Request::Prepare { epoch, known_version }),
            Phase::Leading => {
                let is_needed =
                    known_version.epoch == epoch && self.machines[machine].accepted_version != known_version;
                let proposal = is_needed.then(|| self.latest.clone());
                Some(Request::Accept { epoch, proposal, committed_version: self.committed_version })
            }
            Phase::Ended | Phase::Superseded(_) => None,
        }
    }

    /// `phase` is the one in which this proposer created the request. Responses may be late or repeated.
    pub fn handle_response(&mut self, machine: usize, phase: Phase, response: Response<V>) {
        let Response { voter, promised_epoch, accepted_version, proposal } = response;
        if phase != self.phase && (phase, self.phase) != (Phase::Preparing, Phase::Leading) {
            return;
        }
        if self.phase == Phase::Probing {
            self.epoch.number = self.epoch.number.max(promised_epoch.number);
        } else if promised_epoch > self.epoch {
            self.phase = Phase::Superseded(promised_epoch);
            return;
        } else if promised_epoch < self.epoch {
            // The machine cannot store its promise.
            return self.handle_failure(machine);
        }
        if let Some(proposal) = proposal.filter(|proposal| proposal.version > self.latest.version)
            && self.phase != Phase::Leading
        {
            self.latest = proposal.into();
        }
        self.machines[machine] = MachineProgress { voter: Some(voter), accepted_version, has_failed: false };
        self.advance_phase();
    }

    /// Call if `machine` does not answer in time, or follows another controller.
    pub fn handle_failure(&mut self, machine: usize) {
        if !std::mem::replace(&mut self.machines[machine].has_failed, true) {
            self.advance_phase();
        }
    }

    /// Call if a machine that has failed is expected to answer again.
    pub fn clear_failure(&mut self, machine: usize) {
        self.machines[machine].has_failed = false;
    }

    /// Whether each machine has answered or failed.
    pub fn is_round_complete(&self) -> bool {
        self.machines.iter().all(|progress| progress.voter.is_some() || progress.has_failed)
    }

    pub fn is_voter(&self, machine: usize) -> bool {
        self.machines[machine].voter.is_some_and(|voter| self.latest.membership.is_voter(machine, voter))
    }

    /// Whether the selected machines that have answered can decide. All machines together can without a majority of
    /// voters, because no machine is left that knows more.
    pub fn is_sufficient(&self, is_selected: impl Fn(usize) -> bool) -> bool {
        let is_included = |machine: usize| self.machines[machine].voter.is_some() && is_selected(machine);
        let has_votes = if self.latest.membership.has_voters {
            self.weights.is_majority(|machine| is_included(machine) && self.is_voter(machine))
        } else {
            // A slow machine may be the only one that knows of an earlier launch.
            self.weights.is_quorum(is_included) && self.is_round_complete()
        };
        has_votes || (0..self.machines.len()).all(is_included)
    }

    fn advance_phase(&mut self) {
        match self.phase {
            Phase::Probing if self.is_sufficient(|_| true) => {
                (self.phase, self.epoch.number) = (Phase::Preparing, self.epoch.number + 1);
                self.machines.iter_mut().for_each(|progress| progress.voter = None);
                return;
            }
            Phase::Preparing if self.is_sufficient(|_| true) => self.phase = Phase::Leading,
            Phase::Leading if self.has_pending_proposal() && self.is_latest_stored() => {
                self.committed_version = self.latest.version
            }
            Phase::Superseded(_) => return,
            _ => {}
        }
        if self.is_round_complete() && !self.is_sufficient(|machine| !self.machines[machine].has_failed) {
            self.phase = Phase::Ended;
        }
    }

    /// The first voters are on a quorum before any value is, so that no quorum takes the network for a new one.
    fn is_latest_stored(&self) -> bool {
        let has_stored = |machine: usize| self.machines[machine].accepted_version == self.latest.version;
        self.is_sufficient(has_stored) && (self.latest.value.is_some() || self.weights.is_quorum(has_stored))
    }

    fn has_pending_proposal(&self) -> bool {
        self.latest.version.epoch == self.epoch && self.latest.version != self.committed_version
    }

    pub fn can_propose(&self) -> bool {
        self.phase == Phase::Leading && !self.has_pending_proposal()
    }

    /// Whether the next proposal may have a value.
    pub fn can_propose_value(&self) -> bool {
        let has_committed_voters =
            self.latest.membership.has_voters && self.latest.version == self.committed_version;
        self.can_propose() && (self.latest.value.is_some() || has_committed_voters)
    }

    /// Whether a proposal is due although the value stays: after the election, and for a change of the voters.
    pub fn needs_proposal(&self) -> bool {
        let membership = &self.latest.membership;
        self.can_propose()
            && (self.latest.version.epoch != self.epoch
                || self
                    .list_answering_machines()
                    .any(|(machine, voter)| membership.needs_admission(machine, voter))
                || (!membership.has_voters && self.weights.is_majority(|machine| self.is_voter(machine))))
    }

    fn list_answering_machines(&self) -> impl Iterator<Item = (usize, VoterId)> {
        let answering = self.machines.iter().enumerate().filter(|(_, progress)| !progress.has_failed);
        answering.filter_map(|(machine, progress)| Some((machine, progress.voter?)))
    }

    /// Adds what a machine has recorded under a release without a controller. Only the first proposal uses it.
    pub fn import_incarnations(&mut self, incarnations: impl IntoIterator<Item = (usize, Incarnation)>) {
        self.imported_incarnations.extend(incarnations);
    }

    /// Requires `can_propose`, and for a `value` also `can_propose_value`. Returns the proposal's version.
    pub fn propose_value(&mut self, value: Option<V>) -> Version {
        assert!(if value.is_some() { self.can_propose_value() } else { self.can_propose() });
        let mut membership = self.latest.membership.clone();
        for (machine, incarnation) in std::mem::take(&mut self.imported_incarnations) {
            if self.latest.version == Version::default() {
                membership.import_incarnation(machine, incarnation);
            }
        }
        membership.has_voters |= self.weights.is_majority(|machine| self.is_voter(machine));
        self.list_answering_machines().for_each(|(machine, voter)| membership.admit_machine(machine, voter));
        let version = Version { epoch: self.epoch, revision: self.latest.version.revision + 1 };
        let value = value.or_else(|| self.latest.value.clone());
        self.latest = Arc::new(Proposal { version, membership, value });
        version
    }
}
