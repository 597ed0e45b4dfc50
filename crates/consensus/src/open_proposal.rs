//! A leader's proposal while it collects votes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use wildgate_types::{
    Message, Proposal, QuorumCertificate, ValidatorIndex, Verified, Vote, VoteData, compute_transfer_time,
};

use crate::collector::ShareCollector;
use crate::context::Context;
use crate::draft::MAX_UNCERTIFIED_COPY_COUNT;
use crate::effects::Effects;
use crate::learners::Learners;
use crate::signed_proposal::SignedProposal;
use crate::timers::Timer;
use crate::timing::{BURST_BLOCK_COUNT, RETRANSMISSION_INTERVAL};

/// In grace periods: how long votes may still arrive after a refusal.
const REFUSAL_FACTOR: u32 = 2;
/// Votes that keep arriving extend that time by at most this factor, since hostile validators can space theirs.
const MAX_EXTENSION_FACTOR: u32 = 3;
/// Until the second copy of the empty block that follows failed views. While no vote is late, a producer ends such a view
/// before `RETRANSMISSION_INTERVAL`. A vote that only this copy brings is late, so later views have time for more copies.
const EARLY_RESEND_INTERVAL: Duration = Duration::from_millis(300);
/// Further early copies share this time after that one, so that they too are within the view.
const EARLY_RESEND_WINDOW: Duration = Duration::from_millis(200);

/// These receive each proposal first, as they lead next.
const PRIORITY_FOLLOWER_COUNT: usize = 3;
const FOLLOWER_ROTATION_FRACTION: f64 = 0.382;

pub(crate) struct OpenProposal {
    pub proposal: SignedProposal,
    pub collector: ShareCollector,
    /// Each validator's first vote at this rank, to prove a second one.
    first_votes: BTreeMap<ValidatorIndex, Vote>,
    refusers: BTreeSet<ValidatorIndex>,
    start_time: Duration,
    last_vote_time: Duration,
    has_probed: bool,
}

impl OpenProposal {
    pub fn new(context: &Context, proposal: SignedProposal) -> Self {
        let Vote { data, signature } = proposal.own_vote.get_local();
        let parent = &proposal.block.parent_certificate;
        let timeouts = proposal.timeout_certificate.as_ref().filter(|_| parent.vote.rank.view < context.view);
        let latest = timeouts.map_or(&parent.aggregate, |timeouts| &timeouts.aggregate);
        let mut collector = ShareCollector::new(data.hash_message(&context.committee))
            .with_recent_signers(latest.signers.clone());
        collector.insert_share(context.index, *signature);
        Self {
            proposal,
            collector,
            first_votes: BTreeMap::new(),
            refusers: BTreeSet::new(),
            start_time: context.now,
            last_vote_time: context.now,
            has_probed: false,
        }
    }

    pub fn get_vote_data(&self) -> &VoteData {
        &self.proposal.own_vote.get_local().data
    }

    pub fn get_parent_certificate(&self) -> &QuorumCertificate {
        &self.proposal.block.parent_certificate
    }

    /// Returns `sender`'s first vote at this rank, if `vote` conflicts with it.
    pub fn record_vote(&mut self, now: Duration, sender: ValidatorIndex, vote: Vote) -> Option<Vote> {
        self.last_vote_time = now;
        let first_vote = *self.first_votes.entry(sender).or_insert(vote);
        (first_vote.data != vote.data).then_some(first_vote)
    }

    /// Lets one validator per block prove its shares valid. A view's first blocks are too urgent for that check.
    pub fn probe_reserve(&mut self, context: &Context) {
        if self.proposal.block.rank.step > BURST_BLOCK_COUNT && !self.has_probed {
            self.has_probed = self.collector.probe_reserve(&context.committee);
        }
    }

    pub fn form_certificate(
        &mut self,
        context: &Context,
        effects: &mut Effects,
    ) -> Option<Verified<QuorumCertificate>> {
        let delay = context.timing.get_grace_period();
        let aggregate = self.collector.build_aggregate_with_reserve(&context.committee, context.now, delay);
        if let Some(time) = self.collector.get_reserve_time() {
            effects.timers.set_timer(Timer::ShareReserve, time);
        }
        let vote = *self.get_vote_data();
        Some(Verified::assume_verified(QuorumCertificate { vote, aggregate: aggregate? }))
    }

    pub fn get_start_time(&self) -> Duration {
        self.start_time
    }

    pub fn record_refusal(&mut self, sender: ValidatorIndex) {
        self.refusers.insert(sender);
    }

    /// When a quorum of votes should have arrived. While votes arrive, a replacement would only wait behind the others.
    /// Once a quorum has answered, the further votes may all be hostile, and must not keep the proposal beyond the leader's deadline.
    fn get_late_time(&self, context: &Context) -> Duration {
        let is_first_block = self.get_parent_certificate().vote.rank.view < context.view;
        let attempt_count = if is_first_block { self.proposal.block.rank.step } else { 1 };
        let grace_period = context.timing.get_grace_period();
        let timeout = grace_period * REFUSAL_FACTOR * attempt_count;
        if 1 + self.first_votes.len() + self.refusers.len() >= context.committee.get_quorum() {
            return self.start_time + timeout;
        }
        (self.last_vote_time + grace_period)
            .clamp(self.start_time + timeout, self.start_time + timeout * MAX_EXTENSION_FACTOR)
    }

    /// Whether to give this proposal up for one on `highest`. Hostile validators can show ever higher
    /// certificates, so the votes get their time unless a quorum is out of reach. Without a refusal, late votes are
    /// only slow, and each validator that has voted would have to verify `highest` for the replacement.
    pub fn poll_replacement(&self, context: &Context, highest: &VoteData, effects: &mut Effects) -> bool {
        if highest.rank <= self.get_parent_certificate().vote.rank {
            return false;
        }
        highest.rank >= self.proposal.block.rank
            || self.refusers.len() > context.committee.get_fault_limit()
            || (!self.refusers.is_empty()
                && effects.timers.poll_timer(Timer::Refusal, self.get_late_time(context)))
    }

    /// Sends the proposal to each voter whose vote is missing, the next leaders first.
    pub fn broadcast_proposal(&self, context: &Context, learners: &Learners, effects: &mut Effects) {
        let transfer_time = compute_transfer_time(self.proposal.block.sum_weighted_sizes(&context.committee));
        let resend_time =
            self.find_early_resend_time(context).unwrap_or(context.now + RETRANSMISSION_INTERVAL);
        effects.timers.set_timer(Timer::ProposalResend, resend_time + transfer_time);
        for follower in self.list_followers(context, learners) {
            self.send_proposal(follower, effects);
        }
    }

    /// Lost votes do not lengthen views, so the count of early copies grows instead, with the logarithm of the failed views.
    /// With a fixed count, the loss of that many copies would stop commits.
    fn find_early_resend_time(&self, context: &Context) -> Option<Duration> {
        let copy_count = context.view.attempt.checked_ilog(MAX_UNCERTIFIED_COPY_COUNT)?;
        let copy_count = if self.get_parent_certificate().vote.rank.view < context.view {
            self.proposal.block.batches.is_empty().then_some(copy_count)?
        } else {
            // These blocks may be large, so their copies start later.
            copy_count.checked_sub(1)?
        };
        (0..copy_count)
            .map(|index| self.start_time + EARLY_RESEND_INTERVAL + EARLY_RESEND_WINDOW * index / copy_count)
            .find(|&time| time > context.now)
    }

    /// The order rotates, so that every honest validator signs some certificates; see `SignerHistory`.
    fn list_followers(&self, context: &Context, learners: &Learners) -> Vec<ValidatorIndex> {
        let mut followers = context.list_successors();
        followers.pop();
        followers.retain(|&follower| !learners.is_learner(follower));
        let others = followers.get_mut(PRIORITY_FOLLOWER_COUNT..).unwrap_or_default();
        let fraction = (f64::from(self.proposal.block.rank.step - 1) * FOLLOWER_ROTATION_FRACTION).fract();
        others.rotate_left((fraction * others.len() as f64) as usize);
        followers
    }

    /// Skips a `recipient` that has voted.
    pub fn send_proposal(&self, recipient: ValidatorIndex, effects: &mut Effects) {
        if self.collector.has_share(recipient) {
            return;
        }
        let signing_hint = self.proposal.signing_hint.clone();
        let proposal = self.proposal.build_proposal(recipient);
        let message = proposal.map(|proposal| Message::Proposal(Proposal { signing_hint, ..proposal }));
        effects.send_after_fsync([recipient], message);
    }
}
