//! Replicates one value, the fault plan, on the machines of a network: Paxos without IO or a clock.
//!
//! Invariant: a value is committed only after machines with more than half of the validators have stored it, and every
//! later committed value derives from it.
//!
//! Each machine has an [`Acceptor`], which it stores before it responds. A machine that wants to be the controller
//! creates a [`Proposer`], which probes the machines, collects their promises for a higher epoch, adopts the latest
//! proposal among them, and then proposes one revision at a time.
//!
//! A fresh copy of a machine's directory has forgotten its predecessor's promises, and cannot tell whether it has a
//! predecessor. So it does not vote until a majority without it has committed its admission; see [`Membership`].
//! The invariant holds while the machines that have lost their directories, and are not admitted again, hold at most
//! `f` validators.

mod acceptor;
mod membership;
mod proposer;
mod weights;

use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::acceptor::Acceptor;
pub use self::membership::{Membership, VoterId};
pub use self::proposer::{Phase, Proposer};
pub use self::weights::VoteWeights;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Epoch {
    pub number: u64,
    /// Random, so that no two proposers share an epoch, even if they are on one machine or have stored nothing.
    proposer_id: u64,
}

/// The default is below the version of every proposal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version {
    pub epoch: Epoch,
    revision: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Proposal<V> {
    pub version: Version,
    pub membership: Membership,
    /// `None` in the proposals that choose a new network's first voters.
    pub value: Option<V>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(bound = "")]
pub enum Request<V> {
    /// Changes nothing, so that a machine without a majority does not depose a controller when it returns.
    Probe {
        known_version: Version,
    },
    Prepare {
        epoch: Epoch,
        known_version: Version,
    },
    /// `proposal` is `None` if the machine already has the latest one. It is the same for all machines, so it is encoded
    /// separately.
    Accept {
        epoch: Epoch,
        #[serde(skip)]
        proposal: Option<Arc<Proposal<V>>>,
        committed_version: Version,
    },
}

/// The acceptor's stored state after a request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Response<V> {
    pub voter: VoterId,
    promised_epoch: Epoch,
    pub accepted_version: Version,
    /// The accepted proposal, if it is above the request's `known_version`.
    proposal: Option<Box<Proposal<V>>>,
}

#[cfg(test)]
mod tests;
