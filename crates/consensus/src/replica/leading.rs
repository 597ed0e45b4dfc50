//! The leader's part: pacing and building proposals, and turning votes into certificates.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use wildgate_types::{
    BeaconEntry, Block, Message, Misconduct, Peer, Position, Proposal, QuorumCertificate, Rank, ShardSet,
    ValidatorIndex, Verified, Vote,
};

use super::Replica;
use super::handover::HEAD_START_UNITS;
use crate::batch_pool::PooledBatch;
use crate::pacemaker::{BURST_BLOCK_COUNT, IDLE_BLOCK_INTERVAL};
use crate::rate_limiter::RateLimiter;
use crate::work::compute_transfer_time;
use crate::{Event, ShareCollector, TimeoutCause, Violation};

/// An entry costs every validator a pairing check, which doubles its block's cost. Under load, entries are
/// therefore this many blocks apart, and as far from the start of a view.
const BEACON_ENTRY_SPACING: usize = 5;
const PROPOSAL_RESEND_INTERVAL: Duration = Duration::from_millis(500);

/// The proposal that is collecting votes.
struct OpenProposal {
    block: Block,
    shards: Vec<ShardSet>,
    own_vote: Vote,
    collector: ShareCollector,
    /// Each validator's first vote at this rank, to prove a second one.
    first_votes: BTreeMap<ValidatorIndex, Vote>,
    resend_time: Duration,
    has_probed: bool,
}

pub(super) struct LeaderState {
    /// When the view started or its last certificate formed.
    ready_time: Duration,
    last_proposal_time: Option<Duration>,
    has_proposed_batch: bool,
    pub last_batch_time: Duration,
    pace: RateLimiter,
    open: Option<OpenProposal>,
    /// The proposals since the view started or since one had a beacon entry.
    plain_block_count: usize,
    /// Whether the next proposal, which would carry the last certificate, is far off.
    is_idle: bool,
    /// Their votes are ignored for the rest of the view, so each costs at most one search.
    invalid_signers: BTreeSet<ValidatorIndex>,
    /// A recovering validator is waiting for the next view.
    pub has_recovering_peer: bool,
    pub is_progress_due: bool,
}

impl LeaderState {
    pub fn new(now: Duration) -> Self {
        Self {
            ready_time: now,
            last_proposal_time: None,
            has_proposed_batch: false,
            last_batch_time: Duration::ZERO,
            pace: RateLimiter::default(),
            open: None,
            plain_block_count: 0,
            is_idle: false,
            invalid_signers: BTreeSet::new(),
            has_recovering_peer: false,
            is_progress_due: true,
        }
    }
}

/// What the next block would hold.
struct Draft {
    first_position: Position,
    beacon_entry: Option<BeaconEntry>,
    batches: Vec<PooledBatch>,
    /// Whether an ancestor has input that needs more blocks to commit.
    has_uncommitted_input: bool,
    /// Whether an announced batch is neither in the block nor in an ancestor.
    is_batch_missing: bool,
}

impl Replica {
    pub(super) fn handle_vote(&mut self, sender: ValidatorIndex, vote: Vote) {
        let leading = &mut self.current.leading;
        let Some(open) = leading.open.as_mut().filter(|open| open.block.rank == vote.data.rank) else {
            return;
        };
        let first_vote = *open.first_votes.entry(sender).or_insert(vote);
        if vote.data == open.own_vote.data && !leading.invalid_signers.contains(&sender) {
            open.collector.offer_share(sender, vote.signature, self.signer_history.is_proven(sender));
            // A view's first blocks are urgent, and later ones can afford one more pairing check each.
            if open.block.rank.step > BURST_BLOCK_COUNT && !open.has_probed {
                open.has_probed = open.collector.probe_reserve(&self.committee);
            }
        }
        if first_vote.data != vote.data {
            self.double_votes.insert(sender, [first_vote, vote]);
        }
    }

    pub(super) fn advance_leader(&mut self) {
        if !self.is_leader() {
            return;
        }
        self.settle_lock();
        let view = self.current.view;
        let open = self.current.leading.open.as_ref();
        let is_deferrable = open.is_some_and(|open| self.is_deferrable(&open.own_vote.data));
        let has_new_certificate = self.form_certificate();
        if self.current.view > view {
            return self.hand_over_view(self.pacemaker.get_unit().mul_f64(HEAD_START_UNITS));
        }
        if !self.is_view_outdated() {
            self.advance_proposal();
        }
        if has_new_certificate && self.current.leading.open.is_none() {
            self.report_double_vote();
        }
        // A certificate that validators cannot defer is best verified while they would wait anyway.
        let is_awaited = self.current.leading.is_idle || !is_deferrable;
        if has_new_certificate && is_awaited && self.current.leading.open.is_none() {
            self.send_message(self.list_followers(), Message::Evidence(self.build_evidence()));
        }
    }

    /// Takes two pairing checks, so it runs only between rounds.
    fn report_double_vote(&mut self) {
        self.double_votes.retain(|&validator, &mut votes| {
            !self.reported.contains(&(validator, (&Misconduct::DoubleVote { validator, votes }).into()))
        });
        if let Some((validator, votes)) = self.double_votes.pop_first() {
            self.report_conflict(Misconduct::DoubleVote { validator, votes }, validator, &votes);
        }
    }

    /// Every validator but the leader, the next leaders first.
    pub(super) fn list_followers(&self) -> Vec<ValidatorIndex> {
        let mut followers = self.current.schedule.list_successors(self.current.view.attempt);
        followers.pop();
        followers
    }

    fn form_certificate(&mut self) -> bool {
        let Some(mut open) = self.current.leading.open.take() else { return false };
        self.admit_reserve_when_due(&mut open.collector, self.committee.get_quorum());
        let aggregate = open.collector.build_aggregate(&self.committee, self.committee.get_quorum());
        let (vote, invalid_signers) = (open.own_vote.data, open.collector.take_invalid_signers());
        self.current.leading.open = Some(open);
        self.current.leading.invalid_signers.extend(&invalid_signers);
        for signer in invalid_signers {
            self.report_violation(Peer::Validator(signer), Violation::Share);
        }
        let Some(aggregate) = aggregate else { return false };
        let leading = &mut self.current.leading;
        (leading.open, leading.ready_time, leading.is_progress_due) = (None, self.now.elapsed, true);

        self.apply_certificate(Verified::assume_verified(QuorumCertificate { vote, aggregate }));
        self.enter_proven_view();
        true
    }

    fn advance_proposal(&mut self) {
        let lock_rank = self.safety.get_lock().vote.rank;
        // A voter's reply may have shown a higher lock, which the open proposal does not extend.
        self.current.leading.open.take_if(|open| open.block.parent_certificate.vote.rank < lock_rank);
        if self.current.leading.open.is_some() {
            return self.resend_proposal();
        }
        let Some(rank) = self.get_next_rank().filter(|_| !self.is_abstaining()) else {
            return self.pacemaker.force_timeout(TimeoutCause::LeaderResigned);
        };

        let Some(draft) = self.can_vote().then(|| self.create_draft()).flatten() else { return };
        let time = self.get_proposal_time(&draft);
        self.current.leading.is_idle = time > self.now.elapsed + 2 * self.tuning.block_interval;
        if self.poll_timer(time) {
            self.propose_block(rank, draft);
        }
    }

    /// `None` after a restart that lost a proposal whose step is the only valid one.
    fn get_next_rank(&self) -> Option<Rank> {
        let (view, state) = (self.current.view, self.safety.get_state());
        let last_step = if state.last_voted.view == view { state.last_voted.step } else { 0 };
        let rank = Rank { view, step: last_step.checked_add(1)? };
        crate::safety::is_valid_successor(rank, state.lock.vote.rank).then_some(rank)
    }

    fn create_draft(&mut self) -> Option<Draft> {
        let ancestors = self.tree.find_path(&self.chain, self.safety.get_lock().vote.block)?;
        let mut branch = self.chain.create_branch(&ancestors);
        let batches = self.batches.select_batches(&mut branch, self.chain.get_height().to_usize());
        let is_batch_expected = !batches.is_empty() || self.current.leading.last_proposal_time.is_none();
        let is_loaded = is_batch_expected && ancestors.iter().any(|block| !block.batches.is_empty());
        let spacing = BEACON_ENTRY_SPACING.min(self.committee.get_parameters().epoch_length as usize / 2);
        let has_batch_entry =
            batches.iter().any(|batch| !batch.signed_header.header.beacon_entries.is_empty());
        // Producers submit the rounds that this postpones.
        let is_batch_late = !self.pacemaker.work.is_empty();
        let may_add_entry = !has_batch_entry
            && !is_batch_late
            && (!is_loaded || self.current.leading.plain_block_count >= spacing);
        let is_in_chain = |round| branch.contains_round(round);
        Some(Draft {
            first_position: branch.next_position,
            beacon_entry: may_add_entry
                .then(|| self.attestations.select_entry(self.now.unix_ms, is_in_chain))
                .flatten(),
            batches: batches.into_iter().cloned().collect(),
            is_batch_missing: self.pacemaker.work.has_batch_from(|producer| {
                branch.get_cursor(producer).map(|cursor| cursor.next).unwrap_or_default()
            }),
            has_uncommitted_input: ancestors
                .iter()
                .any(|block| !block.batches.is_empty() || !block.beacon_entries.is_empty()),
        })
    }

    /// The earliest time that the rate limit allows the next proposal.
    pub(super) fn get_paced_time(&self) -> Duration {
        // A turn's last block holds up the next leader, and commits nothing of its own.
        let lock = &self.safety.get_lock().vote;
        if lock.rank.view == self.current.view && self.count_remaining_blocks(lock) <= 1 {
            return Duration::ZERO;
        }
        self.current.leading.pace.get_ready_time(self.tuning.block_interval * BURST_BLOCK_COUNT)
    }

    fn get_proposal_time(&self, draft: &Draft) -> Duration {
        let (leading, interval) = (&self.current.leading, self.tuning.block_interval);
        let paced_time = self.get_paced_time();
        // Producers aim at `paced_time`; a batch that just missed it would wait a whole interval, and so would each later one.
        let is_batch_due = paced_time > leading.ready_time && leading.last_batch_time < leading.ready_time;
        let busy_time = paced_time + if is_batch_due { interval / 4 } else { Duration::ZERO };
        let Some(last_proposal_time) = leading.last_proposal_time else {
            return self.get_first_proposal_time(draft);
        };
        if !draft.batches.is_empty() {
            return busy_time;
        }
        let is_urgent = draft.has_uncommitted_input
            || draft.beacon_entry.is_some()
            || self.chain.has_shallow_beacon_entry()
            || leading.has_recovering_peer;
        if draft.is_batch_missing && !leading.has_proposed_batch {
            // Producers are still sending their backlog. Empty blocks would slow that, and count as censorship.
            paced_time.max(last_proposal_time + self.pacemaker.get_unit())
        } else if !is_urgent {
            last_proposal_time + IDLE_BLOCK_INTERVAL
        } else {
            busy_time
        }
    }

    /// Busy producers send a new leader their batches in a row. One that misses this block waits a further round.
    fn get_first_proposal_time(&self, draft: &Draft) -> Duration {
        let (leading, interval) = (&self.current.leading, self.tuning.block_interval);
        let latest_time = leading.ready_time + interval / 4;
        if !draft.batches.is_empty() {
            latest_time.min(leading.last_batch_time + interval / 20)
        } else if draft.has_uncommitted_input || !self.pacemaker.work.is_empty() {
            latest_time
        } else {
            leading.ready_time
        }
    }

    fn propose_block(&mut self, rank: Rank, draft: Draft) {
        let (batches, shards): (_, Vec<_>) =
            draft.batches.into_iter().map(|batch| (batch.signed_header, batch.shards)).unzip();
        let block = Block {
            rank,
            proposer: self.index,
            proposer_time_ms: self.now.unix_ms,
            first_position: draft.first_position,
            parent_certificate: self.safety.get_lock().clone(),
            beacon_entries: draft.beacon_entry.into_iter().collect(),
            batches,
        };
        let data = block.build_vote_data();
        let Some(pending) = self.safety.sign_vote(data, block.parent_certificate.vote.rank) else { return };
        self.store_proposed_block(
            &data,
            &block,
            shards.iter().map(|set| set.build_shard(self.index)).collect(),
        );
        let own_vote = pending.persist_state(&mut self.output.records);
        let mut collector = ShareCollector::new(data.hash_message(&self.committee));
        collector.insert_share(self.index, own_vote.signature);

        let (leading, now) = (&mut self.current.leading, self.now.elapsed);
        leading.pace.charge_cost(now, self.tuning.block_interval);
        leading.last_proposal_time = Some(now);
        leading.has_proposed_batch |= !block.batches.is_empty();
        leading.plain_block_count =
            if block.list_beacon_entries().next().is_some() { 0 } else { leading.plain_block_count + 1 };
        leading.open = Some(OpenProposal {
            block,
            shards,
            own_vote,
            collector,
            first_votes: BTreeMap::new(),
            resend_time: now,
            has_probed: false,
        });
        self.output.events.push(Event::Proposed { rank });
        self.resend_proposal();
    }

    /// Sends the open proposal, when due, to each validator whose vote is missing.
    fn resend_proposal(&mut self) {
        let (now, interval) = (self.now.elapsed, PROPOSAL_RESEND_INTERVAL.max(2 * self.pacemaker.get_unit()));
        let Some(open) = &mut self.current.leading.open else { return };
        let is_due = open.resend_time <= now;
        if is_due {
            open.resend_time = now + interval + compute_transfer_time(open.block.sum_payload_bytes());
        }
        self.next_deadline = self.next_deadline.min(open.resend_time);
        if is_due {
            self.send_open_proposal(self.list_followers());
        }
    }

    /// Skips the `recipients` that have voted.
    pub(super) fn send_open_proposal(&mut self, recipients: impl IntoIterator<Item = ValidatorIndex>) {
        let Some(open) = self.current.leading.open.take() else { return };
        for recipient in recipients.into_iter().filter(|&index| !open.collector.has_share(index)) {
            let proposal = Proposal {
                block: open.block.clone(),
                shards: open.shards.iter().map(|set| set.build_shard(recipient)).collect(),
                signature: open.own_vote.signature,
                timeout_certificate: self.get_timeout_certificate().cloned(),
            };
            self.send_durable_message([recipient], Message::Proposal(proposal));
        }
        self.current.leading.open = Some(open);
    }
}
