//! How far a turn's proposals have come, by the replies to probes. Any `f` of those may be false.

use std::collections::BTreeSet;

use wildgate_types::{ProbeStatus, ValidatorIndex};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ProposalReach {
    /// No honest validator is known to have a proposal.
    Unproven,
    /// An honest validator has a proposal, and too many have none for a certificate.
    Partial,
    /// The leader may be waiting for slow votes.
    PossibleQuorum,
}

/// The senders of each claim, by their latest replies in one view.
#[derive(Default)]
pub(crate) struct ProposalReports {
    received: BTreeSet<ValidatorIndex>,
    missing: BTreeSet<ValidatorIndex>,
    receiving: BTreeSet<ValidatorIndex>,
}

pub(crate) fn set_membership(set: &mut BTreeSet<ValidatorIndex>, validator: ValidatorIndex, is_member: bool) {
    if is_member {
        set.insert(validator);
    } else {
        set.remove(&validator);
    }
}

impl ProposalReports {
    /// `certified_step` is that of the view's highest certificate, or 0. A leader repeats its proposal until that has a
    /// certificate, so a `sender` that has a proposal above `certified_step` is receiving a copy.
    pub fn record_status(&mut self, sender: ValidatorIndex, status: ProbeStatus, certified_step: u32) {
        set_membership(&mut self.received, sender, !status.is_proposal_missing);
        set_membership(&mut self.missing, sender, status.is_proposal_missing);
        let is_copy = status.proposal_step > certified_step;
        set_membership(&mut self.receiving, sender, status.is_receiving && !is_copy);
    }

    pub fn compute_reach(&self, fault_limit: usize) -> ProposalReach {
        if self.received.len() <= fault_limit {
            ProposalReach::Unproven
        } else if self.missing.len() > fault_limit {
            ProposalReach::Partial
        } else {
            ProposalReach::PossibleQuorum
        }
    }

    /// Whether no certificate can form before a transfer from the leader ends.
    pub fn is_transfer_running(&self, fault_limit: usize) -> bool {
        self.receiving.len() > fault_limit
    }

    pub fn has_receiver(&self) -> bool {
        !self.receiving.is_empty()
    }
}
