//! What each machine stores, and how it answers a proposer.

use serde::{Deserialize, Serialize};
use wildgate_control::history::Incarnation;

use super::{Epoch, Proposal, Request, Response, Version, VoterId};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Acceptor<V> {
    machine: usize,
    voter: VoterId,
    promised_epoch: Epoch,
    accepted: Option<Box<Proposal<V>>>,
}

impl<V: Clone> Acceptor<V> {
    pub fn new(machine: usize, incarnation: Incarnation) -> Self {
        let voter = VoterId { incarnation, generation: None };
        Self { machine, voter, promised_epoch: Epoch::default(), accepted: None }
    }

    pub fn get_voter(&self) -> VoterId {
        self.voter
    }

    pub fn get_promised_epoch(&self) -> Epoch {
        self.promised_epoch
    }

    /// It may not be committed.
    pub fn get_accepted(&self) -> Option<&Proposal<V>> {
        self.accepted.as_deref()
    }

    fn get_accepted_version(&self) -> Version {
        self.accepted.as_ref().map_or(Version::default(), |proposal| proposal.version)
    }

    /// Also returns the proposal that `request` shows to be committed, which may be older than one returned before.
    /// `store` must make a changed state durable, and return whether it did. Otherwise the state stays as it is.
    pub fn handle_request(
        &mut self,
        request: &Request<V>,
        store: impl FnOnce(&Self) -> bool,
    ) -> (Response<V>, Option<Proposal<V>>) {
        let (mut next, mut committed) = (self.clone(), None);
        let known_version = match request {
            Request::Probe { known_version } => Some(*known_version),
            Request::Prepare { epoch, known_version } => {
                next.promised_epoch = next.promised_epoch.max(*epoch);
                Some(*known_version)
            }
            Request::Accept { epoch, proposal, committed_version } => {
                if *epoch >= next.promised_epoch {
                    committed = next.accept_proposal(*epoch, proposal.as_deref(), *committed_version);
                }
                None
            }
        };
        let summarize_state =
            |state: &Self| (state.voter, state.promised_epoch, state.get_accepted_version());
        if summarize_state(&next) != summarize_state(self) && store(&next) {
            *self = next;
        }
        let accepted_version = self.get_accepted_version();
        let is_unknown = known_version.is_some_and(|version| version < accepted_version);
        let proposal = self.accepted.as_ref().filter(|_| is_unknown).cloned();
        (
            Response { voter: self.voter, promised_epoch: self.promised_epoch, accepted_version, proposal },
            committed,
        )
    }

    fn accept_proposal(
        &mut self,
        epoch: Epoch,
        proposal: Option<&Proposal<V>>,
        committed_version: Version,
    ) -> Option<Proposal<V>> {
        let committed = self
            .get_accepted()
            .into_iter()
            .chain(proposal)
            .find(|known| known.version == committed_version)
            .cloned();
        self.promised_epoch = epoch;
        if let Some(proposal) = proposal.filter(|proposal| proposal.version > self.get_accepted_version()) {
            self.accepted = Some(Box::new(proposal.clone()));
        }
        let find_generation = |proposal: &Proposal<V>| {
            proposal.membership.find_generation(self.machine, self.voter.incarnation)
        };
        self.voter.generation = self.voter.generation.max(committed.as_ref().and_then(find_generation));
        committed
    }
}
