//! The leader's part: paces and builds proposals, and turns votes into certificates.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use wildgate_types::{Block, Message, ProducerId, QuorumCertificate, Rank, ValidatorIndex, Vote};

use crate::block_pacer::BlockPacer;
use crate::certificates::Certificates;
use crate::context::Context;
use crate::deferral::ShownCertificates;
use crate::draft::{Draft, Pools};
use crate::effects::{Effects, Volatile};
use crate::interface::{Event, Violation};
use crate::learners::Learners;
use crate::misconduct::MisconductReporter;
use crate::on_demand::is_draw_waiting;
use crate::open_proposal::OpenProposal;
use crate::signed_proposal::SignedProposal;
use crate::signer_history::SignerHistory;
use crate::timers::Timer;
use crate::timing::RETRANSMISSION_INTERVAL;
use crate::view::count_remaining_blocks;
use crate::voter::store_proposal;

/// A leader waits this fraction of its block interval for a batch that is due.
const BATCH_WAIT_DIVISOR: u32 = 4;
/// Anyone can claim to be recovering, so the blocks for that claim are this many least block intervals apart.
const RECOVERY_INTERVAL_FACTOR: u32 = 3;

/// The state of one view that this validator leads.
#[derive(Default)]
pub(crate) struct Proposer {
    /// When the view started or its last certificate formed.
    ready_time: Duration,
    last_proposal_time: Option<Duration>,
    /// When each producer's last batch arrived.
    batch_times: BTreeMap<ProducerId, Duration>,
    /// A producer has sent all of its uncommitted batches.
    has_backlog: bool,
    pacer: BlockPacer,
    open: Option<OpenProposal>,
    learners: Learners,
    /// Set from the forming of a certificate until the next step has sent the bundles, and decided whether to broadcast it.
    has_new_certificate: bool,
    /// Their votes are ignored for the rest of the view, so each costs at most one search.
    invalid_signers: BTreeSet<ValidatorIndex>,
    shown_certificates: ShownCertificates,
    /// A recovering validator is waiting for a later epoch.
    pub has_recovering_peer: bool,
}

impl Proposer {
    pub fn new(now: Duration) -> Self {
        Self { ready_time: now, ..Self::default() }
    }

    pub fn record_batch(&mut self, producer: ProducerId, now: Duration) {
        self.batch_times.insert(producer, now);
    }

    pub fn record_backlog(&mut self) {
        self.has_backlog = true;
    }

    /// The certificate that the followers need the blocks of.
    pub fn get_open_parent(&self) -> Option<&QuorumCertificate> {
        self.open.as_ref().map(OpenProposal::get_parent_certificate)
    }

    pub fn get_open_rank(&self) -> Option<Rank> {
        self.open.as_ref().map(|open| open.get_vote_data().rank)
    }

    /// Returns whether a quorum of votes has arrived.
    pub fn insert_vote(
        &mut self,
        context: &Context,
        sender: ValidatorIndex,
        vote: Vote,
        signer_history: &SignerHistory,
        misconduct: &mut MisconductReporter,
    ) -> bool {
        if vote.data.rank.view == context.view {
            self.learners.record_vote(context.now, sender, vote.data.rank.step);
        }
        let Some(open) = &mut self.open else { return false };
        if vote.data.rank != open.get_vote_data().rank {
            return false;
        }
        if let Some(first_vote) = open.record_vote(context.now, sender, vote) {
            misconduct.insert_double_vote(sender, [first_vote, vote]);
        }
        if vote.data == *open.get_vote_data() && !self.invalid_signers.contains(&sender) {
            open.collector.offer_share(sender, vote.signature, signer_history.is_proven(sender));
            open.probe_reserve(context);
        }
        open.collector.count_senders() >= context.committee.get_quorum()
    }

    /// `sender` has shown a verified certificate of `rank`.
    pub fn record_refusal(&mut self, sender: ValidatorIndex, rank: Rank) {
        if let Some(open) = &mut self.open
            && rank > open.get_parent_certificate().vote.rank
        {
            open.record_refusal(sender);
        }
    }

    /// Takes `certificate` as a refusal if it is valid and its block is stored or among `blocks`. Otherwise repeats the proposal,
    /// which makes `sender` verify the certificate, and then vote or show the blocks.
    pub fn handle_deferred_certificate(
        &mut self,
        sender: ValidatorIndex,
        certificate: QuorumCertificate,
        blocks: &[Block],
        certificates: &mut Certificates,
        effects: &mut Effects,
    ) {
        let Some(open) = &mut self.open else { return };
        let rank = certificate.vote.rank;
        if rank <= open.get_parent_certificate().vote.rank || !self.shown_certificates.insert_sender(sender) {
            return;
        }
        self.shown_certificates.check_certificate(certificate, blocks, certificates, effects);
        if rank <= certificates.get_highest().vote.rank {
            open.record_refusal(sender);
        } else {
            open.send_proposal(sender, effects);
        }
    }

    /// Returns whether a certificate formed.
    pub fn form_certificate(
        &mut self,
        context: &Context,
        certificates: &mut Certificates,
        signer_history: &mut SignerHistory,
        effects: &mut Effects,
    ) -> bool {
        let Some(open) = &mut self.open else { return false };
        let certificate = open.form_certificate(context, effects);
        for signer in open.collector.take_invalid_signers() {
            self.invalid_signers.insert(signer);
            effects.report_violation(signer, Violation::Share);
        }
        let Some(certificate) = certificate else { return false };
        open.collector.list_suspects().for_each(|suspect| signer_history.forget_signer(suspect));
        let voting_time = context.now - open.get_start_time();
        self.pacer.record_voting_time(voting_time);
        if let Some(open) = self.open.take() {
            self.learners.record_certificate(open.proposal, voting_time);
        }
        effects.timers.stop_timer(Timer::VoteFallback);
        effects.timers.stop_timer(Timer::ProposalResend);
        self.ready_time = context.now;
        self.has_new_certificate = true;
        certificates.apply_certificate(certificate, effects);
        true
    }

    /// Resends the open proposal, or gives it up. Returns whether it is still open.
    pub fn advance_open_proposal(
        &mut self,
        context: &Context,
        certificates: &Certificates,
        effects: &mut Effects,
    ) -> bool {
        self.open.take_if(|open| open.poll_replacement(context, &certificates.get_highest().vote, effects));
        let Some(open) = &mut self.open else { return false };
        if let Some(time) = self.learners.get_fallback_time(context)
            && effects.timers.poll_timer(Timer::VoteFallback, time)
        {
            for voter in self.learners.promote_learners(context, effects) {
                open.send_proposal(voter, effects);
            }
        }
        if effects.timers.has_expired(Timer::ProposalResend) {
            open.broadcast_proposal(context, &self.learners, effects);
        }
        true
    }

    /// Proposes the block of `rank` once it is due, and returns it.
    pub fn advance_proposal(
        &mut self,
        context: &Context,
        certificates: &mut Certificates,
        pools: &mut Pools,
        signer_history: &SignerHistory,
        rank: Rank,
        effects: &mut Effects,
    ) -> Option<Block> {
        let is_first_block = self.last_proposal_time.is_none();
        let draft = pools.create_draft(context, certificates)?;
        let is_paced = !is_draw_waiting(context, certificates, &draft);
        let time = if is_paced || is_first_block {
            self.get_proposal_time(context, certificates, &draft)
        } else {
            context.now
        };
        let has_new_certificate = std::mem::take(&mut self.has_new_certificate);
        if effects.timers.poll_timer(Timer::Proposal, time) {
            if is_paced {
                self.pacer.record_proposal(context);
            }
            let block = self.propose_block(context, certificates, signer_history, rank, draft, effects);
            if has_new_certificate {
                self.learners.send_due_bundles(context, self.pacer.compute_interval(context), effects);
            }
            return block;
        }
        // Before a pause, validators need the last certificate to answer reads of the last commit. On demand,
        // the pause after a draw's commit ends as soon as its round is released.
        let is_idle = time > context.now + RETRANSMISSION_INTERVAL / 2
            && time > self.get_paced_time(context, certificates) + context.timing.get_grace_period()
            && !certificates.get_chain().get_ledger().get_policy().is_draw_urgent();
        if has_new_certificate && is_idle {
            self.announce_pause(context, certificates, effects);
        } else if has_new_certificate {
            // Without input, the next proposal is later than the block interval.
            let interval = self.pacer.compute_interval(context).max(time - context.now);
            self.learners.send_due_bundles(context, interval, effects);
        }
        None
    }

    fn announce_pause(&mut self, context: &Context, certificates: &Certificates, effects: &mut Effects) {
        let sync_info = Message::SyncInfo(certificates.build_sync_info(context.view));
        if self.learners.has_learners() {
            // The certificate must follow the bundles with its block.
            self.learners.send_all_bundles(context, effects);
            effects.send_after_fsync(context.list_successors(), Volatile::new(sync_info));
        } else {
            effects.send_message(context.list_successors(), sync_info);
        }
    }

    /// The earliest time that the block interval allows the next proposal.
    pub fn get_paced_time(&self, context: &Context, certificates: &Certificates) -> Duration {
        // A view's last block holds up the next leader, and commits nothing of its own.
        let highest = &certificates.get_highest().vote;
        if highest.rank.view == context.view && count_remaining_blocks(context, highest) <= 1 {
            return Duration::ZERO;
        }
        self.pacer.get_ready_time(context)
    }

    fn get_proposal_time(
        &self,
        context: &Context,
        certificates: &Certificates,
        draft: &Draft<'_>,
    ) -> Duration {
        let Some(last_proposal_time) = self.last_proposal_time else {
            // A batch that misses the first block waits for a further one.
            let has_input = !draft.batches.is_empty() || draft.has_uncommitted_input;
            let wait_time = if self.has_backlog && has_input {
                Duration::ZERO
            } else {
                context.timing.get_grace_period()
            };
            return self.ready_time + wait_time;
        };
        let paced_time = self.get_paced_time(context, certificates);
        // Producers aim at `paced_time`. A batch that just misses a block waits for the next one, which matters
        // unless that follows at once.
        let grace_period = self.pacer.compute_interval(context) / BATCH_WAIT_DIVISOR;
        // Each producer that sent a batch for the previous block is awaited, or the last to get a report would miss all.
        let active_time = self.ready_time.saturating_sub(self.pacer.compute_interval(context) * 3 / 2);
        let is_awaited = |time: &Duration| (active_time..self.ready_time).contains(time);
        let is_batch_due = paced_time + 2 * grace_period > self.ready_time
            && (self.batch_times.values().all(|&time| time < self.ready_time)
                || self.batch_times.values().any(is_awaited));
        let is_urgent = !draft.batches.is_empty()
            || draft.has_uncommitted_input
            || draft.beacon_entry.is_some()
            || certificates.get_chain().has_shallow_beacon_entry();
        if is_urgent {
            if is_batch_due { paced_time.max(self.ready_time) + grace_period } else { paced_time }
        } else if self.has_recovering_peer {
            let interval = context.timing.get_min_block_interval() * RECOVERY_INTERVAL_FACTOR;
            paced_time.max(last_proposal_time + interval.min(RETRANSMISSION_INTERVAL))
        } else {
            last_proposal_time + RETRANSMISSION_INTERVAL
        }
    }

    fn propose_block(
        &mut self,
        context: &Context,
        certificates: &mut Certificates,
        signer_history: &SignerHistory,
        rank: Rank,
        draft: Draft<'_>,
        effects: &mut Effects,
    ) -> Option<Block> {
        let (batches, shards): (_, Vec<_>) =
            draft.batches.iter().map(|batch| (batch.signed_header.clone(), batch.shards.clone())).unzip();
        let block = Block {
            rank,
            proposer: context.index,
            proposer_time_ms: context.unix_ms,
            first_position: draft.first_position,
            parent_certificate: certificates.get_highest().clone(),
            beacon_entries: draft.beacon_entry.into_iter().collect(),
            batches,
        };
        let data = block.build_vote_data();
        let own_shards = shards.iter().map(|set| set.build_shard(context.index)).collect();
        store_proposal(certificates, &data, &block, own_shards, effects);
        let signing_hint = certificates.get_safety().build_signing_hint(&data);
        let own_vote =
            certificates.sign_vote(data, block.parent_certificate.vote.rank, &signing_hint, effects)?;

        self.last_proposal_time = Some(context.now);
        let timeout_certificate = certificates.get_timeout_certificate(context.view).cloned();
        self.learners.select_voters(context, &block, signer_history, &self.invalid_signers, effects);
        if let Some(time) = self.learners.get_fallback_time(context) {
            effects.timers.set_timer(Timer::VoteFallback, time);
        }
        let proposal =
            SignedProposal { block: block.clone(), shards, timeout_certificate, own_vote, signing_hint };
        self.open.insert(OpenProposal::new(context, proposal)).broadcast_proposal(
            context,
            &self.learners,
            effects,
        );
        effects.report_event(Event::Proposed { rank });
        Some(block)
    }
}

/// The rank of the leader's next block; `None` after a restart that lost a proposal whose step is the only valid one.
pub(crate) fn find_next_rank(context: &Context, certificates: &Certificates) -> Option<Rank> {
    let last_voted = certificates.get_voting_state().last_voted;
    let last_step = if last_voted.view == context.view { last_voted.step } else { 0 };
    let rank = Rank { view: context.view, step: last_step.checked_add(1)? };
    (rank > last_voted && rank.is_successor_of(certificates.get_highest().vote.rank)).then_some(rank)
}
