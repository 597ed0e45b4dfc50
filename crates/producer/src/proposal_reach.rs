//! How far a view's proposals have come, by the replies to probes. Any `f` of those may be false.

use std::collections::{BTreeMap, BTreeSet};

use wildgate_types::{Committee, ProbeStatus, ValidatorIndex};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ProposalReach {
    /// No honest validator is known to have a proposal.
    Unproven,
    /// An honest validator has a proposal, and too many have none for a certificate.
    Partial,
    /// The leader may be waiting for slow proposals or votes.
    PossibleQuorum,
}

/// The senders of each claim, by their latest replies in one view.
#[derive(Default)]
pub(crate) struct ProposalReports {
    /// The highest step of each validator that has a proposal.
    received: BTreeMap<ValidatorIndex, u32>,
    /// These have a proposal, or expect a delayed one.
    reachable: BTreeSet<ValidatorIndex>,
    missing: BTreeSet<ValidatorIndex>,
    receiving: BTreeSet<ValidatorIndex>,
}

fn set_membership(set: &mut BTreeSet<ValidatorIndex>, validator: ValidatorIndex, is_member: bool) {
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
        match status.proposal_step {
            0 => self.received.remove(&sender),
            step => self.received.insert(sender, step),
        };
        set_membership(&mut self.reachable, sender, !status.is_proposal_missing);
        set_membership(&mut self.missing, sender, status.is_proposal_missing);
        let is_copy = status.proposal_step > certified_step;
        set_membership(&mut self.receiving, sender, status.is_receiving && !is_copy);
    }

    pub fn compute_reach(&self, fault_limit: usize) -> ProposalReach {
        if self.reachable.len() > fault_limit && self.missing.len() <= fault_limit {
            ProposalReach::PossibleQuorum
        } else if self.received.len() > fault_limit {
            ProposalReach::Partial
        } else {
            ProposalReach::Unproven
        }
    }

    pub fn get_proposal_step(&self, validator: ValidatorIndex) -> u32 {
        self.received.get(&validator).copied().unwrap_or_default()
    }

    pub fn is_proposal_missing(&self, validator: ValidatorIndex) -> bool {
        self.missing.contains(&validator)
    }

    /// Whether no certificate can form before a transfer from the leader ends.
    pub fn is_transfer_running(&self, fault_limit: usize) -> bool {
        self.receiving.len() > fault_limit
    }

    pub fn has_receiver(&self) -> bool {
        !self.receiving.is_empty()
    }
}

/// The reach of the failed views since the last commit.
#[derive(Default)]
pub(crate) struct ReachHistory {
    /// The leaders whose latest proposal reached no quorum.
    isolated_leaders: BTreeSet<ValidatorIndex>,
    /// Of the latest views in a row with `ProposalReach::Unproven`.
    unproven_view_count: usize,
}

impl ReachHistory {
    pub fn record_failure(&mut self, leader: ValidatorIndex, reach: ProposalReach) {
        set_membership(&mut self.isolated_leaders, leader, reach != ProposalReach::PossibleQuorum);
        self.unproven_view_count =
            if reach == ProposalReach::Unproven { self.unproven_view_count + 1 } else { 0 };
    }

    pub fn count_isolated_leaders(&self) -> usize {
        self.isolated_leaders.len()
    }

    /// Whether an honest leader's proposal was lost, and not just late. No timeout helps then.
    pub fn indicates_partition(&self, committee: &Committee) -> bool {
        self.isolated_leaders.len() > committee.get_fault_limit()
    }

    pub fn is_every_leader_unproven(&self, committee: &Committee) -> bool {
        self.unproven_view_count >= committee.get_validator_count()
    }
}
