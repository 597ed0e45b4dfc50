//! Selects the validators that a leader asks for votes. The others are *learners*: they get certified blocks in bundles.
//!
//! A vote costs a wake-up, a signature and an fsync, and a certificate needs only a quorum of them. A learner stores
//! the same blocks and shards, several at a time and without an fsync. Whenever votes are late, all validators are
//! asked, so liveness does not depend on the selection. See `journal/learners.md`.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use wildgate_types::limits::MAX_BUNDLE_PROPOSAL_COUNT;
use wildgate_types::{Block, Message, ValidatorIndex};

use crate::context::Context;
use crate::effects::{Effects, Volatile};
use crate::signed_proposal::SignedProposal;
use crate::signer_history::SignerHistory;
use crate::timing::RETRANSMISSION_INTERVAL;
use crate::view::count_remaining_blocks;

/// A view's first blocks go to all validators, whose votes show which of them answer.
const FULL_STEP_COUNT: u32 = 3;
/// The learners become voters again over a view's last blocks, so that none lacks the next leader's parent.
const RAMP_BLOCK_COUNT: usize = 4;
/// Beyond a quorum, one voter is asked for each this many validators, so that a few slow ones delay no certificate.
const MARGIN_DIVISOR: usize = 25;
/// In smaller networks the learners would save little.
pub(crate) const MIN_LEARNER_NETWORK_SIZE: usize = 50;
/// A voter is replaced once it has left more requests in a row unanswered.
const MAX_MISSED_COUNT: u8 = 2;
/// After this many blocks with late votes, a view has no learners. That bounds the delay by voters that stop in turn.
const MAX_FALLBACK_COUNT: u32 = 8;
/// Votes are late after this multiple of the median voting time of the view's first blocks. Hostile voters could raise
/// that of later blocks step by step.
const FALLBACK_FACTOR: f64 = 1.5;
/// Nor are they late before this multiple of the time by which half of the voters have answered. On saturated cores that
/// time grows too, and further voters would only add to the load.
const FALLBACK_HALF_TIME_FACTOR: f64 = 3.0;
/// A voter is late after this multiple of the time by which half of the voters have answered. Hostile ones are too few to
/// raise that time.
const LATE_VOTE_FACTOR: f64 = 1.75;
/// A validator that has signed no recent certificate ranks as if it had been late this often, since its share may be invalid.
const UNPROVEN_LATE_COUNT: u32 = 4;
/// The latest proposals whose votes are timed.
const TIMED_ROUND_COUNT: usize = 4;
/// Bounds how far a learner's reads are behind.
const MAX_BUNDLE_DELAY: Duration = Duration::from_millis(500);
/// Bounds a bundle's size and the leader's memory. The cost of larger shards is in their bytes, which learners get too.
const MAX_SHARD_BYTES: usize = 64 << 10;
/// Distant validators answer at very different times, and share no cores. So all of them vote.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(2);

/// Whether honest leaders select learners in a network of this size and round trip.
pub(crate) fn has_network_learners(context: &Context) -> bool {
    context.committee.get_validator_count() >= context.min_learner_network_size
        && context.timing.get_round_trip() <= MAX_ROUND_TRIP
}

#[derive(Clone, Copy, Default)]
struct Follower {
    is_learner: bool,
    /// The requests for a vote since its last one.
    missed_count: u8,
    /// Its late votes, and the fallbacks that it has not voted before.
    late_count: u32,
    /// The last certified proposals that it has not been sent.
    backlog_count: usize,
}

/// The votes for one proposal.
struct Round {
    step: u32,
    start_time: Duration,
    /// Until half of the voters have answered.
    awaited_count: usize,
    /// From `start_time` until then.
    half_time: Option<Duration>,
}

/// The state of one view.
#[derive(Default)]
pub(crate) struct Learners {
    /// By validator.
    followers: Vec<Follower>,
    /// The proposals that some learner lacks, oldest first.
    certified: VecDeque<SignedProposal>,
    /// The latest first.
    rounds: VecDeque<Round>,
    full_voting_times: [Duration; FULL_STEP_COUNT as usize],
    fallback_count: u32,
}

impl Learners {
    pub fn is_learner(&self, validator: ValidatorIndex) -> bool {
        self.followers.get(validator.to_usize()).is_some_and(|follower| follower.is_learner)
    }

    pub fn has_learners(&self) -> bool {
        self.followers.iter().any(|follower| follower.is_learner)
    }

    /// Takes each vote of the view, even after its block's certificate.
    pub fn record_vote(&mut self, now: Duration, sender: ValidatorIndex, step: u32) {
        let Some(follower) = self.followers.get_mut(sender.to_usize()) else { return };
        let is_requested = std::mem::take(&mut follower.missed_count) > 0;
        match self.rounds.iter_mut().find(|round| round.step == step) {
            Some(round @ Round { half_time: None, .. }) => {
                round.awaited_count -= usize::from(is_requested);
                round.half_time = (round.awaited_count == 0).then_some(now - round.start_time);
            }
            Some(Round { start_time, half_time: Some(half_time), .. })
                if now <= *start_time + half_time.mul_f64(LATE_VOTE_FACTOR) => {}
            _ => follower.late_count = follower.late_count.saturating_add(1),
        }
    }

    /// Of the validators that are asked to vote for `block`, with the leader.
    fn count_voters(&self, context: &Context, block: &Block, remaining_count: usize) -> usize {
        let committee = &context.committee;
        let validator_count = committee.get_validator_count();
        let shard_bytes =
            block.sum_weighted_sizes(committee) / usize::from(committee.get_parameters().data_shards);
        let has_learners = context.allows_learners
            && has_network_learners(context)
            && block.rank.step > FULL_STEP_COUNT
            && self.fallback_count < MAX_FALLBACK_COUNT
            && shard_bytes <= MAX_SHARD_BYTES;
        let spare_count = validator_count - committee.get_quorum();
        let max_learner_count = if has_learners { spare_count - validator_count / MARGIN_DIVISOR } else { 0 };
        validator_count - max_learner_count * remaining_count.min(RAMP_BLOCK_COUNT) / RAMP_BLOCK_COUNT
    }

    /// Call before `block` is sent. Each learner that becomes a voter is sent its backlog.
    pub fn select_voters(
        &mut self,
        context: &Context,
        block: &Block,
        signer_history: &SignerHistory,
        invalid_signers: &BTreeSet<ValidatorIndex>,
        effects: &mut Effects,
    ) {
        self.followers.resize(context.committee.get_validator_count(), Follower::default());
        let remaining_count = count_remaining_blocks(context, &block.build_vote_data());
        let voter_count = self.count_voters(context, block, remaining_count as usize);
        let (step, start_time) = (block.rank.step, context.now);
        self.rounds.push_front(Round { step, start_time, awaited_count: voter_count / 2, half_time: None });
        self.rounds.truncate(TIMED_ROUND_COUNT);
        let is_faulty = |validator: ValidatorIndex| {
            self.followers[validator.to_usize()].missed_count > MAX_MISSED_COUNT
                || context.disconnected.contains(&validator)
                || invalid_signers.contains(&validator)
        };
        // The leader is last. Among equals the schedule decides, so its successors vote, and each epoch has other learners.
        let mut candidates = context.list_successors();
        candidates.pop();
        candidates.sort_by_cached_key(|&validator| {
            let Follower { late_count, is_learner, .. } = self.followers[validator.to_usize()];
            let penalty = if signer_history.is_proven(validator) { 0 } else { UNPROVEN_LATE_COUNT };
            (is_faulty(validator), late_count.saturating_add(penalty), is_learner)
        });
        // One validator that has signed no recent certificate votes too, so that it can prove its shares valid.
        let unproven = candidates.iter().copied().find(|&validator| !signer_history.is_proven(validator));
        for (index, validator) in candidates.into_iter().enumerate() {
            let is_voter = index + 1 < voter_count || Some(validator) == unproven;
            if is_voter {
                self.request_vote(validator, effects);
            }
            self.followers[validator.to_usize()].is_learner = !is_voter;
        }
    }

    fn request_vote(&mut self, validator: ValidatorIndex, effects: &mut Effects) {
        self.send_backlog(validator, effects);
        let follower = &mut self.followers[validator.to_usize()];
        (follower.is_learner, follower.missed_count) = (false, follower.missed_count.saturating_add(1));
    }

    /// When the votes for the latest proposal are late; `None` if all validators have been asked. Until half of the voters
    /// have answered, the result is a lower bound that lies ahead, for at most `RETRANSMISSION_INTERVAL`.
    pub fn get_fallback_time(&self, context: &Context) -> Option<Duration> {
        let Round { start_time, half_time, .. } = *self.rounds.front()?;
        let half_time = half_time.unwrap_or(context.now - start_time);
        let mut times = self.full_voting_times;
        let median = *times.select_nth_unstable(FULL_STEP_COUNT as usize / 2).1;
        let timeout = median
            .mul_f64(FALLBACK_FACTOR)
            .max(context.timing.get_min_block_interval() / 2)
            .max(half_time.mul_f64(FALLBACK_HALF_TIME_FACTOR).min(RETRANSMISSION_INTERVAL));
        self.has_learners().then(|| start_time + timeout)
    }

    /// Makes all learners voters, and returns them. The caller must send them the open proposal.
    pub fn promote_learners(&mut self, context: &Context, effects: &mut Effects) -> Vec<ValidatorIndex> {
        self.fallback_count += 1;
        for late_voter in self.followers.iter_mut().filter(|follower| follower.missed_count > 0) {
            late_voter.late_count = late_voter.late_count.saturating_add(1);
        }
        let learners: Vec<_> =
            context.committee.list_validators().filter(|&validator| self.is_learner(validator)).collect();
        learners.iter().for_each(|&learner| self.request_vote(learner, effects));
        learners
    }

    /// `proposal` has its certificate after `voting_time`.
    pub fn record_certificate(&mut self, proposal: SignedProposal, voting_time: Duration) {
        if let Some(time) = self.full_voting_times.get_mut(proposal.block.rank.step as usize - 1) {
            *time = voting_time;
        }
        self.certified.push_back(proposal);
        self.followers
            .iter_mut()
            .for_each(|follower| follower.backlog_count += usize::from(follower.is_learner));
        self.prune_proposals();
    }

    /// Call once per certificate. Serves the learners in rotation, so that each block has the same number of bundles.
    pub fn send_due_bundles(&mut self, context: &Context, block_interval: Duration, effects: &mut Effects) {
        let bundle_size =
            (MAX_BUNDLE_DELAY.div_duration_f64(block_interval) as usize).clamp(1, MAX_BUNDLE_PROPOSAL_COUNT);
        let get_backlog = |validator: &ValidatorIndex| self.followers[validator.to_usize()].backlog_count;
        let mut learners: Vec<_> =
            context.committee.list_validators().filter(|index| get_backlog(index) > 0).collect();
        learners.sort_by_key(|learner| std::cmp::Reverse(get_backlog(learner)));
        let full_count = learners.partition_point(|learner| get_backlog(learner) >= bundle_size);
        learners.truncate(full_count.max(learners.len().div_ceil(bundle_size)));
        learners.into_iter().for_each(|learner| self.send_backlog(learner, effects));
        self.prune_proposals();
    }

    /// Call before a pause.
    pub fn send_all_bundles(&mut self, context: &Context, effects: &mut Effects) {
        self.send_due_bundles(context, MAX_BUNDLE_DELAY, effects);
    }

    /// A bundle follows the fsync that the report of its commit waits for, so that it delays no receipt.
    fn send_backlog(&mut self, validator: ValidatorIndex, effects: &mut Effects) {
        let backlog_count = std::mem::take(&mut self.followers[validator.to_usize()].backlog_count);
        let backlog: Vec<_> = self.certified.range(self.certified.len() - backlog_count..).collect();
        for bundle in backlog.chunks(MAX_BUNDLE_PROPOSAL_COUNT) {
            let proposals = bundle.iter().map(|proposal| proposal.build_proposal(validator));
            effects.send_after_fsync(
                [validator],
                Volatile::collect_values(proposals).map(Message::ProposalBundle),
            );
        }
    }

    fn prune_proposals(&mut self) {
        let max_backlog_count = self.followers.iter().map(|follower| follower.backlog_count).max();
        self.certified.drain(..self.certified.len() - max_backlog_count.unwrap_or(0));
    }
}
