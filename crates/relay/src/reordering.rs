//! Delivers a leader's proposals in order, although they take different routes.
//!
//! A proposal that overtakes its parent would make the member dial the leader and request that block, while the leader's
//! retry is about to bring it.

use std::collections::BTreeMap;
use std::time::Duration;

use wildgate_types::{Message, Peer, Rank};

use crate::limits::OPEN_BROADCAST_COUNT;

struct HeldProposal {
    parent_rank: Rank,
    message: Message,
    deadline: Duration,
}

/// The state of one member.
pub(crate) struct ReorderBuffer {
    timeout: Duration,
    /// By origin: the highest rank of its delivered proposals.
    delivered_ranks: BTreeMap<Peer, Rank>,
    /// By origin and rank. Beyond `OPEN_BROADCAST_COUNT`, a proposal is delivered at once.
    held_proposals: BTreeMap<(Peer, Rank), HeldProposal>,
}

impl ReorderBuffer {
    pub fn new(timeout: Duration) -> Self {
        Self { timeout, delivered_ranks: BTreeMap::new(), held_proposals: BTreeMap::new() }
    }

    /// Like [`Self::deliver_message`], but holds a proposal whose parent is from the same view and has not been delivered.
    pub fn order_message(&mut self, now: Duration, origin: Peer, message: Message) -> Vec<(Peer, Message)> {
        let Message::Proposal(proposal) = &message else { return vec![(origin, message)] };
        let (rank, parent_rank) = (proposal.block.rank, proposal.block.parent_certificate.vote.rank);
        if parent_rank.view != rank.view
            || parent_rank <= self.delivered_ranks.get(&origin).copied().unwrap_or_default()
            || self.held_proposals.len() == OPEN_BROADCAST_COUNT
            || self.held_proposals.contains_key(&(origin, rank))
        {
            return self.deliver_message(origin, message);
        }
        self.held_proposals
            .insert((origin, rank), HeldProposal { parent_rank, message, deadline: now + self.timeout });
        Vec::new()
    }

    /// Returns `message`, followed by the proposals that have waited for it.
    pub fn deliver_message(&mut self, origin: Peer, message: Message) -> Vec<(Peer, Message)> {
        let Message::Proposal(proposal) = &message else { return vec![(origin, message)] };
        let delivered_rank = self.delivered_ranks.entry(origin).or_default();
        *delivered_rank = proposal.block.rank.max(*delivered_rank);
        let ready_proposals = self.held_proposals.extract_if(.., |&(sender, rank), held| {
            let is_ready = sender == origin && held.parent_rank <= *delivered_rank;
            if is_ready {
                *delivered_rank = rank.max(*delivered_rank);
            }
            is_ready
        });
        [message]
            .into_iter()
            .chain(ready_proposals.map(|(_, held)| held.message))
            .map(|message| (origin, message))
            .collect()
    }

    pub fn get_next_deadline(&self) -> Option<Duration> {
        self.held_proposals.values().map(|held| held.deadline).min()
    }

    /// Gives up the wait of each origin that has an expired proposal, from its lowest rank on.
    pub fn take_expired_proposals(&mut self, now: Duration) -> Vec<(Peer, Message)> {
        let mut deliveries = Vec::new();
        while let Some((&(origin, _), _)) = self.held_proposals.iter().find(|(_, held)| held.deadline <= now)
        {
            let lowest = self.held_proposals.extract_if((origin, Rank::default()).., |_, _| true).next();
            deliveries
                .extend(lowest.into_iter().flat_map(|(_, held)| self.deliver_message(origin, held.message)));
        }
        deliveries
    }
}
