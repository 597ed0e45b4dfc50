//! Holds the messages that a process does not read yet, because their sender is above the transport's rate limits.

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use wildgate_transport::{PeerBudget, RateLimits};
use wildgate_types::{Committee, Message, Peer};

use crate::ProcessIndex;

/// The sender's queue drops further messages, as the transport's does.
const MAX_HELD_MESSAGE_COUNT: usize = 8_192;

pub(crate) struct Delivery {
    pub sender: ProcessIndex,
    pub send_time: Duration,
    pub message: Rc<Message>,
}

/// The input of one process.
pub(crate) struct Throttle {
    pub limits: RateLimits,
    /// By sender.
    budgets: Vec<PeerBudget>,
    held: BTreeMap<ProcessIndex, VecDeque<Delivery>>,
}

impl Throttle {
    pub fn new(committee: &Committee, identity: Peer, process_count: usize) -> Self {
        let budgets = vec![PeerBudget::default(); process_count];
        Self { limits: RateLimits::new(committee, identity), budgets, held: BTreeMap::new() }
    }

    /// The validator `process` has stored a block of `proposer`.
    pub fn credit_block(&mut self, process: ProcessIndex, proposer: ProcessIndex) {
        if proposer == process {
            self.limits.credit_all(1);
        } else {
            self.limits.credit_proposer(&mut self.budgets[proposer]);
        }
    }

    pub fn has_held_messages(&self) -> bool {
        !self.held.is_empty()
    }

    /// Returns `delivery` unless it is held. `peer` is its sender.
    pub fn admit_delivery(&mut self, now: Duration, peer: Peer, delivery: Delivery) -> Option<Delivery> {
        let budget = &mut self.budgets[delivery.sender];
        if self.held.contains_key(&delivery.sender) || self.limits.is_exceeded(budget, now) {
            let queue = self.held.entry(delivery.sender).or_default();
            if queue.len() < MAX_HELD_MESSAGE_COUNT {
                queue.push_back(delivery);
            }
            return None;
        }
        charge_delivery(&self.limits, budget, peer, now, &delivery);
        Some(delivery)
    }

    /// Takes the held messages that the limits now allow. `identities` is by process.
    pub fn release_deliveries(&mut self, now: Duration, identities: &[Peer]) -> Vec<Delivery> {
        let mut released = Vec::new();
        self.held.retain(|&sender, queue| {
            let budget = &mut self.budgets[sender];
            while !self.limits.is_exceeded(budget, now)
                && let Some(delivery) = queue.pop_front()
            {
                charge_delivery(&self.limits, budget, identities[sender], now, &delivery);
                released.push(delivery);
            }
            !queue.is_empty()
        });
        released
    }
}

/// Each message takes one read and one decryption.
fn charge_delivery(
    limits: &RateLimits,
    budget: &mut PeerBudget,
    peer: Peer,
    now: Duration,
    delivery: &Delivery,
) {
    let byte_count = borsh::object_length(&*delivery.message).expect("a message has a bounded size");
    limits.charge_work(budget, peer, now, 2, byte_count);
    limits.charge_message(budget, peer, now, &delivery.message);
}
