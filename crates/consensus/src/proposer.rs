//! The leader's part: paces and builds proposals, and turns votes into certificates.

use std::collections::BTreeSet;
use std::time::Duration;

use wildgate_types::{Block, Message, QuorumCertificate, Rank, ValidatorIndex, Vote, VoteData};

use crate::certificates::Certificates;
use crate::context::Context;
use crate::deferral::is_deferrable;
use crate::draft::{Draft, Pools};
use crate::effects::Effects;
use crate::interface::{Event, Violation};
use crate::misconduct::MisconductReporter;
use crate::on_demand::is_draw_waiting;
use crate::open_proposal::OpenProposal;
use crate::rate_limiter::RateLimiter;
use crate::signer_history::SignerHistory;
use crate::timers::Timer;
use crate::timing::{BACKLOG_WAIT_FACTOR, BATCH_WAIT_FACTOR, BURST_BLOCK_COUNT, IDLE_BLOCK_INTERVAL};
use crate::view::count_remaining_blocks;
use crate::voter::store_proposal;

#[derive(Clone, Copy)]
struct NewCertificate {
    is_deferrable: bool,
}

/// The state of one view that this validator leads.
#[derive(Default)]
pub(crate) struct Proposer {
    /// When the view started or its last certificate formed.
    ready_time: Duration,
    last_proposal_time: Option<Duration>,
    last_batch_time: Duration,
    has_proposed_batch: bool,
    pace: RateLimiter,
    open: Option<OpenProposal>,
    /// Set from the forming of a certificate until the next step has decided whether to broadcast it.
    new_certificate: Option<NewCertificate>,
    /// Their votes are ignored for the rest of the view, so each costs at most one search.
    invalid_signers: BTreeSet<ValidatorIndex>,
    /// The validators that have shown a deferred certificate.
    deferred_senders: BTreeSet<ValidatorIndex>,
    /// One of those was invalid. Its sender is not to blame, so the further ones are left to their senders.
    has_invalid_deferred: bool,
    /// A recovering validator is waiting for a later epoch.
    pub has_recovering_peer: bool,
}

impl Proposer {
    pub fn new(now: Duration) -> Self {
        Self { ready_time: now, ..Self::default() }
    }

    pub fn record_batch(&mut self, now: Duration) {
        self.last_batch_time = now;
    }

    /// The certificate that the followers need the blocks of.
    pub fn get_open_parent(&self) -> Option<&QuorumCertificate> {
        self.open.as_ref().map(OpenProposal::get_parent_certificate)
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
        let Some(open) = &mut self.open else { return false };
        if vote.data.rank != open.get_vote_data().rank {
            return false;
        }
        if let Some(first_vote) = open.record_vote(sender, vote) {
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

    /// Takes `certificate` as a refusal if it is valid and its block is stored. Otherwise repeats the proposal,
    /// which makes `sender` verify the certificate, and then vote or show the blocks.
    pub fn handle_deferred_certificate(
        &mut self,
        sender: ValidatorIndex,
        certificate: QuorumCertificate,
        certificates: &mut Certificates,
        effects: &mut Effects,
    ) {
        let Some(open) = &mut self.open else { return };
        let rank = certificate.vote.rank;
        if rank <= open.get_parent_certificate().vote.rank || !self.deferred_senders.insert(sender) {
            return;
        }
        let may_verify = !self.has_invalid_deferred && certificates.contains_block(&certificate.vote.block);
        if rank > certificates.get_highest().vote.rank && may_verify {
            self.has_invalid_deferred = certificates.accept_certificate(&certificate, effects).is_err();
        }
        if rank <= certificates.get_highest().vote.rank {
            open.record_refusal(sender);
        } else {
            open.send_proposal(sender, effects);
        }
    }

    /// Whether the votes for the open proposal are late, perhaps because validators refuse it.
    pub fn is_round_late(&self, context: &Context) -> bool {
        self.open.as_ref().is_some_and(|open| open.get_late_time(context) <= context.now)
    }

    pub fn record_dropped_reply(&mut self, context: &Context) {
        if let Some(open) = &mut self.open {
            open.record_dropped_reply(context);
        }
    }

    /// Returns whether a certificate formed.
    pub fn form_certificate(
        &mut self,
        context: &Context,
        certificates: &mut Certificates,
        effects: &mut Effects,
    ) -> bool {
        let Some(open) = &mut self.open else { return false };
        let certificate = open.form_certificate(context, effects);
        for signer in open.collector.take_invalid_signers() {
            self.invalid_signers.insert(signer);
            effects.report_violation(signer, Violation::Share);
            // The reserve may be needed now, and no further input may come.
            effects.timers.set_timer(Timer::ShareReserve, context.now);
        }
        let Some(certificate) = certificate else { return false };
        self.open = None;
        self.ready_time = context.now;
        let is_deferrable = is_deferrable(context, certificates, &certificate.vote);
        self.new_certificate = Some(NewCertificate { is_deferrable });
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
        open.advance_resend(context, effects);
        true
    }

    /// Proposes the block of `rank` once it is due, and returns it.
    pub fn advance_proposal(
        &mut self,
        context: &Context,
        certificates: &mut Certificates,
        pools: &mut Pools,
        rank: Rank,
        effects: &mut Effects,
    ) -> Option<(Block, VoteData)> {
        let is_first_block = self.last_proposal_time.is_none();
        let draft = pools.create_draft(context, certificates)?;
        let is_paced = !is_draw_waiting(context, certificates, &draft);
        let time = if is_paced || is_first_block {
            self.get_proposal_time(context, certificates, &draft)
        } else {
            context.now
        };
        let new_certificate = self.new_certificate.take();
        if effects.timers.poll_timer(Timer::Proposal, time) {
            if is_paced {
                self.pace.charge_cost(context.now, context.timing.get_block_interval());
            }
            return self.propose_block(context, certificates, rank, draft, effects);
        }
        // A certificate that validators cannot defer is best verified while they would wait anyway. On demand,
        // the pause after a draw's commit ends as soon as its round is released.
        let is_idle = time > context.now + 2 * context.timing.get_block_interval()
            && !certificates.get_chain().get_ledger().get_policy().is_draw_urgent();
        if new_certificate.is_some_and(|certificate| is_idle || !certificate.is_deferrable) {
            let evidence = Message::Evidence(certificates.build_evidence(context.view));
            effects.send_message(context.list_successors(), evidence);
        }
        None
    }

    /// The earliest time that the block interval allows the next proposal.
    pub fn get_paced_time(&self, context: &Context, certificates: &Certificates) -> Duration {
        // A view's last block holds up the next leader, and commits nothing of its own.
        let highest = &certificates.get_highest().vote;
        if highest.rank.view == context.view && count_remaining_blocks(context, highest) <= 1 {
            return Duration::ZERO;
        }
        self.pace.get_ready_time(context.timing.get_block_interval() * BURST_BLOCK_COUNT)
    }

    fn get_proposal_time(
        &self,
        context: &Context,
        certificates: &Certificates,
        draft: &Draft<'_>,
    ) -> Duration {
        let Some(last_proposal_time) = self.last_proposal_time else {
            return self.get_first_proposal_time(context, draft);
        };
        let paced_time = self.get_paced_time(context, certificates);
        // Producers aim at `paced_time`. A batch that just missed it would wait a whole interval, and so would
        // each later one.
        let is_batch_due = paced_time > self.ready_time && self.last_batch_time < self.ready_time;
        let batch_wait_time = context.timing.scale_block_interval(BATCH_WAIT_FACTOR);
        let busy_time = if is_batch_due { paced_time + batch_wait_time } else { paced_time };
        if !draft.batches.is_empty() {
            return busy_time;
        }
        let is_urgent = draft.has_uncommitted_input
            || draft.beacon_entry.is_some()
            || certificates.get_chain().has_shallow_beacon_entry()
            || self.has_recovering_peer;
        if draft.is_batch_missing && !self.has_proposed_batch {
            // Producers are still sending their backlog. Empty blocks would slow that, and count as censorship.
            paced_time.max(last_proposal_time + context.timing.get_base_timeout())
        } else if is_urgent {
            busy_time
        } else {
            last_proposal_time + IDLE_BLOCK_INTERVAL
        }
    }

    /// Busy producers send a new leader their batches in a row. One that misses this block waits a further round.
    fn get_first_proposal_time(&self, context: &Context, draft: &Draft<'_>) -> Duration {
        let latest_time = self.ready_time + context.timing.scale_block_interval(BATCH_WAIT_FACTOR);
        if !draft.batches.is_empty() {
            latest_time.min(self.last_batch_time + context.timing.scale_block_interval(BACKLOG_WAIT_FACTOR))
        } else if draft.has_uncommitted_input || draft.is_work_pending {
            latest_time
        } else {
            self.ready_time
        }
    }

    fn propose_block(
        &mut self,
        context: &Context,
        certificates: &mut Certificates,
        rank: Rank,
        draft: Draft<'_>,
        effects: &mut Effects,
    ) -> Option<(Block, VoteData)> {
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
        let own_vote =
            certificates.safety.sign_vote(data, block.parent_certificate.vote.rank, effects).ok()?;

        self.last_proposal_time = Some(context.now);
        self.has_proposed_batch |= !block.batches.is_empty();
        let timeout_certificate = certificates.get_timeout_certificate(context.view).cloned();
        let open = OpenProposal::new(context, block.clone(), shards, timeout_certificate, own_vote);
        self.open.insert(open).advance_resend(context, effects);
        effects.report_event(Event::Proposed { rank });
        Some((block, data))
    }
}

/// The rank of the leader's next block; `None` after a restart that lost a proposal whose step is the only valid one.
pub(crate) fn find_next_rank(context: &Context, certificates: &Certificates) -> Option<Rank> {
    let last_voted = certificates.safety.get_state().last_voted;
    let last_step = if last_voted.view == context.view { last_voted.step } else { 0 };
    let rank = Rank { view: context.view, step: last_step.checked_add(1)? };
    (rank > last_voted && rank.is_successor_of(certificates.get_highest().vote.rank)).then_some(rank)
}
