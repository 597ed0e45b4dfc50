//! Bounds the work that peers and readers can cause.
//!
//! A valid certificate is verified only if it is news, so the budgets are for invalid ones and for requests.
//! Every budget that drops a peer's message is that peer's own.

use std::collections::BTreeMap;
use std::time::Duration;

use strum::EnumCount as _;
use wildgate_types::{Block, Height, Peer, TokenBucket, View};

use crate::context::Context;
use crate::interface::Violation;

/// A peer that violated the protocol is ignored this long.
const MUTE_DURATION: Duration = Duration::from_secs(1);
/// A validator that sent an invalid certificate causes no check for this long, except in a view that it leads.
pub(crate) const CHECK_SUSPENSION: Duration = Duration::from_secs(60);
/// Between the checks that any validators' status requests cause.
const STATUS_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// Between a validator's replies of one kind to a peer in another view, while its own view stays the same. An honest peer
/// repeats its message once a second.
const VIEW_REPLY_INTERVAL: Duration = Duration::from_millis(900);

/// Readers make all validators together commit at most once in this time, each after a first few commits.
const READ_COMMIT_INTERVAL: Duration = Duration::from_millis(5);
const READ_COMMIT_BURST_COUNT: u32 = 3;

// Each peer has a budget of one second of cost per second for small replies, and another for blocks.
const REPLY_BURST: Duration = Duration::from_millis(200);
const REPLY_COST: Duration = Duration::from_millis(20);
const BLOCK_BURST: Duration = Duration::from_secs(1);
const NEW_BLOCK_COST: Duration = Duration::from_micros(50);
/// The cost of a block that the peer has been sent before.
/// An honest peer asks for a committed block twice only if the response was lost or late.
const REPEATED_BLOCK_COST: Duration = Duration::from_millis(10);
/// A new connection makes all blocks new again at most this often.
const LOG_LOSS_INTERVAL: Duration = Duration::from_secs(20);

/// The reply to a message from another view.
#[derive(Clone, Copy, strum::EnumCount)]
pub(crate) enum ViewReply {
    SyncInfo,
    StatusRequest,
}

#[derive(Default)]
struct PeerBudget {
    mute_end_time: Duration,
    check_resume_time: Duration,
    forwarding_resume_time: Duration,
    replies: TokenBucket,
    /// By `ViewReply`: this validator's view at the last one, and when it may be repeated in that view.
    view_replies: [(View, Duration); ViewReply::COUNT],
    blocks: TokenBucket,
    /// The highest committed block that was sent since the peer last counted as having lost its log.
    served_height: Height,
    /// The peer has reconnected, so `served_height` is reset as soon as `log_losses` allows.
    is_reset_pending: bool,
    log_losses: TokenBucket,
}

#[derive(Default)]
pub(crate) struct Budgets {
    peers: BTreeMap<Peer, PeerBudget>,
    status_checks: TokenBucket,
    read_commits: TokenBucket,
}

impl Budgets {
    pub fn is_muted(&self, now: Duration, peer: Peer) -> bool {
        self.peers.get(&peer).is_some_and(|budget| now < budget.mute_end_time)
    }

    pub fn allows_checks(&self, now: Duration, peer: Peer) -> bool {
        self.peers.get(&peer).is_none_or(|budget| budget.check_resume_time <= now)
    }

    pub fn record_violation(&mut self, now: Duration, peer: Peer, violation: &Violation) {
        let budget = self.peers.entry(peer).or_default();
        budget.mute_end_time = now + MUTE_DURATION;
        if violation.is_forgery() {
            budget.check_resume_time = now + CHECK_SUSPENSION;
        }
    }

    pub fn allows_forwarding(&self, now: Duration, peer: Peer) -> bool {
        self.peers.get(&peer).is_none_or(|budget| budget.forwarding_resume_time <= now)
    }

    /// `peer` has forwarded an invalid batch. Its writer may be at fault, so the peer's other messages still count.
    pub fn suspend_forwarding(&mut self, now: Duration, peer: Peer) {
        self.peers.entry(peer).or_default().forwarding_resume_time = now + MUTE_DURATION;
    }

    /// The peer may be a new process with an empty log.
    pub fn record_connection(&mut self, peer: Peer) {
        if let Some(budget) = self.peers.get_mut(&peer) {
            budget.is_reset_pending = budget.served_height > Height(0);
        }
    }

    /// Charges `peer` for a small reply, unless it is over its budget.
    pub fn reserve_reply(&mut self, now: Duration, peer: Peer) -> bool {
        self.peers.entry(peer).or_default().replies.reserve_cost(now, REPLY_COST, REPLY_BURST)
    }

    /// The same for `reply`, unless `peer` has just been sent it in this view.
    pub fn reserve_view_reply(&mut self, context: &Context, peer: Peer, reply: ViewReply) -> bool {
        let PeerBudget { replies, view_replies, .. } = self.peers.entry(peer).or_default();
        let (view, repeat_time) = &mut view_replies[reply as usize];
        let is_allowed = (*view != context.view || *repeat_time <= context.now)
            && replies.reserve_cost(context.now, REPLY_COST, REPLY_BURST);
        if is_allowed {
            (*view, *repeat_time) = (context.view, context.now + VIEW_REPLY_INTERVAL);
        }
        is_allowed
    }

    /// The same for a reply with blocks, which `charge_blocks` then charges for.
    pub fn reserve_blocks(&mut self, now: Duration, peer: Peer) -> bool {
        self.peers.entry(peer).or_default().blocks.get_ready_time(BLOCK_BURST) <= now
            && self.reserve_reply(now, peer)
    }

    pub fn charge_blocks(&mut self, now: Duration, peer: Peer, blocks: &[Block]) {
        let budget = self.peers.entry(peer).or_default();
        if budget.is_reset_pending && budget.log_losses.reserve_cost(now, LOG_LOSS_INTERVAL, Duration::ZERO) {
            (budget.served_height, budget.is_reset_pending) = (Height(0), false);
        }
        for height in blocks.iter().map(Block::get_height) {
            let is_repeated = height <= budget.served_height;
            budget.blocks.charge_cost(now, if is_repeated { REPEATED_BLOCK_COST } else { NEW_BLOCK_COST });
            budget.served_height = budget.served_height.max(height);
        }
    }

    /// Runs `commit_blocks`, which returns whether it committed any, unless readers are over their budget.
    pub fn limit_read_commit(&mut self, context: &Context, commit_blocks: impl FnOnce() -> bool) {
        let cost = READ_COMMIT_INTERVAL * context.committee.get_validator_count() as u32;
        if self.read_commits.get_ready_time(cost * READ_COMMIT_BURST_COUNT) <= context.now && commit_blocks()
        {
            self.read_commits.charge_cost(context.now, cost);
        }
    }

    pub fn reserve_status_check(&mut self, now: Duration) -> bool {
        self.status_checks.reserve_cost(now, STATUS_CHECK_INTERVAL, Duration::ZERO)
    }
}
