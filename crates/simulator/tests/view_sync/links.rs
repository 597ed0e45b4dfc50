//! Loses honest nodes' messages, and records the timeouts that reach the coalition.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use rand_chacha::ChaCha8Rng;
use wildgate_types::{Message, Peer, ValidatorIndex, View};

use crate::messages::{INJECTED_PROBE_ID, Shares};

/// Applies to the messages that change views: timeouts, sync info, probes and their replies.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Loss {
    None,
    /// The first copy of each kind per sender, recipient and view.
    FirstCopy,
    /// 10% of them, and 0.05% of all other messages.
    Random,
}

impl Loss {
    pub const ALL: [Self; 3] = [Self::None, Self::FirstCopy, Self::Random];

    pub fn from_seed(seed: u64) -> Self {
        Self::ALL[seed as usize % Self::ALL.len()]
    }

    /// One message delay, and one retransmission per lost copy. No base timeout is part of it.
    pub fn get_max_leader_lag(self) -> Duration {
        Duration::from_millis(match self {
            Self::None => 100,
            Self::FirstCopy => 2_200,
            Self::Random => 5_200,
        })
    }
}

fn find_view(message: &Message) -> Option<View> {
    match message {
        Message::Timeout(timeout) => Some(timeout.view),
        Message::Probe(probe) => Some(probe.view),
        Message::ProbeReply { view, .. } => Some(*view),
        Message::SyncInfo(sync_info) => {
            let timeout_view = sync_info.timeout_certificate.as_ref().map(|certificate| certificate.view);
            Some(timeout_view.unwrap_or(sync_info.highest_certificate.vote.rank.view))
        }
        _ => None,
    }
}

pub struct Links {
    members: Vec<ValidatorIndex>,
    loss: Loss,
    /// Also loses the timeouts to the producer, so that it forms no certificate.
    are_probes_lost: bool,
    generator: ChaCha8Rng,
    first_copies: BTreeSet<(Peer, Peer, &'static str, View)>,
    pub shares: BTreeMap<View, Shares>,
    pub lost_count: u64,
    /// The validators whose base timeout a real probe has replaced.
    pub probed: BTreeSet<ValidatorIndex>,
}

impl Links {
    pub fn new(
        members: Vec<ValidatorIndex>,
        loss: Loss,
        are_probes_lost: bool,
        generator: ChaCha8Rng,
    ) -> Self {
        let (first_copies, shares, probed) = Default::default();
        Self { members, loss, are_probes_lost, generator, first_copies, shares, lost_count: 0, probed }
    }

    /// Returns whether `message` is delivered.
    pub fn filter_message(&mut self, sender: Peer, recipient: Peer, message: &Message) -> bool {
        let is_member = |peer| matches!(peer, Peer::Validator(index) if self.members.contains(&index));
        match (sender, recipient, message) {
            _ if is_member(sender) => return true,
            (_, _, Message::ProbeReply { probe_id: INJECTED_PROBE_ID, .. }) => return false,
            (_, _, Message::Probe(_)) | (_, Peer::Producer(_), Message::Timeout(_))
                if self.are_probes_lost =>
            {
                return false;
            }
            (_, Peer::Validator(index), Message::Probe(_)) => _ = self.probed.insert(index),
            (Peer::Validator(signer), _, Message::Timeout(timeout)) if is_member(recipient) => {
                self.shares.entry(timeout.view).or_default().insert(signer, timeout.signature);
            }
            _ => {}
        }
        let is_lost = match (self.loss, find_view(message)) {
            (Loss::None, _) | (Loss::FirstCopy, None) => false,
            (Loss::FirstCopy, Some(view)) => {
                self.first_copies.insert((sender, recipient, message.into(), view))
            }
            (Loss::Random, view) => self.generator.random_bool(if view.is_some() { 0.1 } else { 0.0005 }),
        };
        self.lost_count += u64::from(is_lost);
        !is_lost
    }
}
