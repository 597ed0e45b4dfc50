//! Which messages go through relays, and which replies belong to them.

use wildgate_types::{Message, Peer, Probe, QuorumCertificate, Rank, Round, View};

/// From this attempt of an epoch on, a view's messages are direct until it has a certificate.
pub const FIRST_DIRECT_ATTEMPT: u32 = 8;

/// Names a broadcast among those of its origin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Topic {
    Proposal(Rank),
    /// With the rank of the highest certificate, and the view of the timeout certificate.
    SyncInfo(Rank, Option<View>),
    /// With the `probe_id`.
    Probe(u64),
    /// With the round of the first entry.
    Preview(Round),
    /// It replaces the previous one and is never repeated, so every member must get the latest. The layer echoes it.
    BacklogNotice,
}

impl Topic {
    /// `None` unless `origin` may send `message` through relays.
    pub(crate) fn from_broadcast(origin: Peer, message: &Message) -> Option<Self> {
        match (origin, message) {
            (Peer::Validator(_), Message::Proposal(proposal)) => Some(Self::Proposal(proposal.block.rank)),
            (Peer::Validator(_) | Peer::Producer(_), Message::SyncInfo(sync_info)) => Some(Self::SyncInfo(
                sync_info.highest_certificate.vote.rank,
                sync_info.timeout_certificate.as_ref().map(|certificate| certificate.view),
            )),
            (Peer::Producer(_), Message::Probe(probe)) => Some(Self::Probe(probe.probe_id)),
            (Peer::Producer(_), Message::BacklogNotice { .. }) => Some(Self::BacklogNotice),
            (Peer::Producer(_), Message::EntryPreview { entries, .. }) => {
                Some(Self::Preview(entries.first()?.round))
            }
            _ => None,
        }
    }

    pub(crate) fn is_answered_by(self, message: &Message) -> bool {
        match (self, message) {
            (Self::Proposal(rank), Message::Vote(vote)) => vote.data.rank == rank,
            // After a hostile view, all validators may refuse the next leader's first proposal.
            (Self::Proposal(_), Message::DeferredCertificate(..) | Message::SyncResponse(_)) => true,
            (Self::Probe(id), Message::ProbeReply { probe_id, .. }) => id == *probe_id,
            (Self::Preview(first_round), Message::PreviewVerified { round }) => first_round == *round,
            (Self::BacklogNotice, Message::BacklogNotice { .. }) => true,
            _ => false,
        }
    }

    /// Whether a member replies at once, so that a missing reply indicates a faulty route.
    pub(crate) fn has_prompt_reply(self) -> bool {
        matches!(self, Self::Proposal(_) | Self::Probe(_) | Self::BacklogNotice)
    }
}

/// The view of a broadcast, and its origin's highest certificate.
pub(crate) struct ViewState {
    pub view: View,
    pub certificate: QuorumCertificate,
}

impl ViewState {
    pub fn from_broadcast(message: &Message) -> Option<Self> {
        let (view, certificate) = match message {
            Message::Proposal(proposal) => (proposal.block.rank.view, &proposal.block.parent_certificate),
            Message::Probe(Probe { view, sync_info, .. }) => (*view, &sync_info.highest_certificate),
            Message::SyncInfo(sync_info) => {
                let certificate = &sync_info.highest_certificate;
                let next_view =
                    sync_info.timeout_certificate.as_ref().map(|timeout| timeout.view.get_next_attempt());
                (next_view.unwrap_or_default().max(certificate.vote.rank.view), certificate)
            }
            _ => return None,
        };
        Some(Self { view, certificate: certificate.clone() })
    }

    /// A retry ends with its view, so relays could otherwise lose a message in every one of many short views.
    pub fn requires_direct_messages(&self) -> bool {
        self.view.attempt >= FIRST_DIRECT_ATTEMPT && self.certificate.vote.rank.view < self.view
    }
}
