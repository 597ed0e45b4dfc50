//! One validator's state machine. It routes inputs to its parts, and alone changes the view.
//!
//! A handler only records what a message proves. A step then forms certificates, changes the view at most once,
//! and lets each part do what has become possible or due in that view.

mod handlers;
mod requests;
mod step;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use wildgate_beacon::AttestationPool;
use wildgate_types::{
    BeaconEntry, Block, BlsSignature, Committee, Digest, History, Message, Peer, ProducerId, Proposal,
    SyncInfo, ValidatorIndex, View, VotingState,
};

use crate::batch_pool::BatchPool;
use crate::budgets::Budgets;
use crate::certificates::Certificates;
use crate::chain::ChainState;
use crate::commit_checks::CommitChecks;
use crate::context::Context;
use crate::deferral::Deferral;
use crate::draft::Pools;
use crate::effects::Effects;
use crate::interface::{Input, Now, Output, Phase, ReplicaConfig, Restored, TimeoutCause};
use crate::learners::MIN_LEARNER_NETWORK_SIZE;
use crate::misconduct::MisconductReporter;
use crate::pacemaker::Pacemaker;
use crate::postponed_checks::PostponedChecks;
use crate::proposal_delays::ProposalDelays;
use crate::proposer::Proposer;
use crate::round_checks::{RoundChecks, is_entry_unverified};
use crate::safety::Safety;
use crate::schedule::Schedule;
use crate::serving::ProgressPublisher;
use crate::signer_history::SignerHistory;
use crate::slow_disk::SlowDisk;
use crate::startup::Startup;
use crate::sync::BlockSync;
use crate::timers::Timer;
use crate::timing::{Timing, compute_slow_path_factor};
use crate::view::ViewTracker;
use crate::voter::{HeldProposal, Voter};

/// The part of a message that is handled in the view that its sync info leads to.
#[expect(clippy::large_enum_variant, reason = "nearly all are proposals")]
enum ViewMessage {
    Proposal(Proposal),
    ProposalBundle(Vec<Proposal>),
    Timeout {
        sender: ValidatorIndex,
        view: View,
        signature: BlsSignature,
    },
    Probe {
        producer: ProducerId,
        probe_id: u64,
        view: View,
    },
    /// The producer has sent all of its uncommitted batches.
    Backlog,
}

pub struct Replica {
    context: Context,
    effects: Effects,
    certificates: Certificates,
    view: ViewTracker,
    pacemaker: Pacemaker,
    deferral: Deferral,
    commit_checks: CommitChecks,
    postponed_checks: PostponedChecks,
    voter: Voter,
    /// Present only while this validator leads.
    proposer: Option<Box<Proposer>>,
    held: HeldProposal,
    proposal_delays: ProposalDelays,
    slow_disk: SlowDisk,
    pools: Pools,
    sync: BlockSync,
    startup: Startup,
    budgets: Budgets,
    publisher: ProgressPublisher,
    signer_history: SignerHistory,
    misconduct: MisconductReporter,
}

impl Replica {
    pub fn new(config: ReplicaConfig, restored: Restored, history: &dyn History, now: Now) -> Self {
        let ReplicaConfig { committee, index, signer, mac_keys, tuning, nonce, is_first_start } = config;
        let Restored { chain, voting_state, uncommitted } = restored;
        let voting_state =
            voting_state.or_else(|| is_first_start.then(|| VotingState::create_genesis(&committee)));
        let safety = Safety::new(committee.clone(), index, signer, voting_state);
        let mut effects = Effects::new(index, now.elapsed);
        let (view, schedule) = (View::default(), Schedule::new(&committee, View::default().epoch, None));
        let leader = schedule.get_leader(view.attempt);
        let timing = Timing::new(tuning.block_interval);
        let mut replica = Self {
            certificates: Certificates::restore(safety, chain, uncommitted, history, &mut effects),
            effects,
            view: ViewTracker::default(),
            pacemaker: Pacemaker::new(now.elapsed, index),
            deferral: Deferral::default(),
            commit_checks: CommitChecks::new(now.elapsed),
            postponed_checks: PostponedChecks::default(),
            voter: Voter::default(),
            proposer: (leader == index).then(|| Box::new(Proposer::new(now.elapsed))),
            held: HeldProposal::default(),
            proposal_delays: ProposalDelays::default(),
            slow_disk: SlowDisk::default(),
            pools: Pools {
                batches: BatchPool::default(),
                attestations: AttestationPool::new(committee.clone()),
                round_checks: RoundChecks::default(),
            },
            sync: BlockSync::new(index),
            startup: Startup::new(nonce, is_first_start),
            budgets: Budgets::default(),
            publisher: ProgressPublisher::default(),
            signer_history: SignerHistory::new(committee.get_validator_count()),
            misconduct: MisconductReporter::default(),
            context: Context {
                slow_path_factor: compute_slow_path_factor(&tuning, committee.get_validator_count()),
                committee,
                index,
                mac_keys,
                now: now.elapsed,
                unix_ms: now.unix_ms,
                timing,
                view,
                leader,
                schedule,
                disconnected: BTreeSet::new(),
                allows_learners: true,
                // A lost relay would take its whole group out of the margin.
                min_learner_network_size: if tuning.has_relays {
                    usize::MAX
                } else {
                    MIN_LEARNER_NETWORK_SIZE
                },
            },
        };
        replica.update_view(None);
        // The driver's first `Input::Timer` runs the first step.
        replica.effects.timers.set_timer(Timer::NoCommit, now.elapsed + Duration::from_nanos(1));
        replica
    }

    pub fn handle_input(&mut self, now: Now, input: Input, history: &dyn History) {
        self.context.now = now.elapsed;
        self.context.unix_ms = now.unix_ms;
        self.context.timing.advance_time(now.elapsed, self.context.is_leader());
        let (mut source, mut view_message) = (None, None);
        match input {
            Input::Message(peer, _) if self.budgets.is_muted(now.elapsed, peer) => {}
            Input::Message(Peer::Validator(sender), Message::Vote(vote)) => {
                // Most of a leader's inputs are votes that change nothing else.
                if !self.handle_vote(sender, vote) && now.elapsed < self.get_next_deadline() {
                    return;
                }
            }
            Input::Message(peer, message) => {
                source = Some(peer);
                match self.handle_message(peer, message, history) {
                    Ok(remainder) => view_message = remainder,
                    Err(violation) => self.effects.violations.push((peer, violation)),
                }
            }
            Input::Connected(peer) => self.handle_connection(peer, true),
            Input::Disconnected(peer) => self.handle_connection(peer, false),
            Input::Timer => {}
            Input::ReadRequested => {
                self.budgets
                    .limit_read_commit(&self.context, || self.certificates.verify_commit(&mut self.effects));
            }
            Input::RoundTripMeasured(round_trip) => self.context.timing.set_round_trip(round_trip),
            Input::EntriesVerified(entries) => self.pools.attestations.insert_verified_entries(&entries),
            Input::SegmentRead { requester, segment } => {
                self.send_segment(requester, segment.map(|segment| *segment))
            }
            Input::ShardsRepaired => self.startup.finish_repair(),
        }
        self.effects.timers.advance_time(now.elapsed);
        while let Some((sender, sync_info)) = self.postponed_checks.take_due_sync_info(&self.effects.timers) {
            if let Err(violation) = self.apply_sync_info(sender.into(), &sync_info) {
                self.effects.report_violation(sender, violation);
            }
        }
        while self.run_step(source.take(), view_message.take()) {}
        let next_proposal_time = self.get_next_proposal_time();
        self.publisher.publish_reports(
            &self.context,
            &self.certificates,
            next_proposal_time,
            &mut self.effects,
        );
    }

    /// Declares that other code signs votes with this validator's key, or has done so. Such a vote is no evidence of
    /// a rollback, so the validator does not abstain for one. It counts toward `f` for the rest of the network's life.
    pub fn mark_key_shared(&mut self) {
        self.certificates.mark_key_shared();
    }

    /// Call after each fsync that had records to write. `end_time` is a `Now::elapsed`.
    pub fn record_fsync(&mut self, end_time: Duration, duration: Duration) {
        self.slow_disk.record_fsync(end_time, duration);
    }

    /// With `false`, this validator sends each of its further proposals to all validators.
    pub fn allow_learners(&mut self, is_allowed: bool) {
        self.context.allows_learners = is_allowed;
    }

    /// Lets a simulation of few validators have learners.
    pub fn set_min_learner_network_size(&mut self, validator_count: usize) {
        self.context.min_learner_network_size = validator_count;
    }

    pub fn take_output(&mut self) -> Output {
        std::mem::take(&mut self.effects.output)
    }

    /// The `Now::elapsed` at which the driver must pass `Input::Timer`, unless another input comes first.
    pub fn get_next_deadline(&self) -> Duration {
        self.effects.timers.get_next_deadline()
    }

    pub fn get_committee(&self) -> &Arc<Committee> {
        &self.context.committee
    }

    pub fn get_index(&self) -> ValidatorIndex {
        self.context.index
    }

    pub fn get_chain(&self) -> &ChainState {
        self.certificates.get_chain()
    }

    pub fn get_view(&self) -> View {
        self.context.view
    }

    pub fn get_leader(&self) -> ValidatorIndex {
        self.context.leader
    }

    /// The rank of the proposal for which this validator collects votes.
    pub fn get_open_rank(&self) -> Option<wildgate_types::Rank> {
        self.proposer.as_ref()?.get_open_rank()
    }

    /// The leaders of the current epoch.
    pub fn get_schedule(&self) -> &Schedule {
        &self.context.schedule
    }

    /// The producers that are connected.
    pub fn list_producers(&self) -> Vec<Peer> {
        self.publisher.list_producers()
    }

    pub fn get_phase(&self) -> Phase {
        self.startup.get_phase()
    }

    /// Whether a check of `entry` from `Output::entry_checks` is still of use.
    pub fn is_entry_unverified(&self, entry: &BeaconEntry) -> bool {
        is_entry_unverified(self.get_chain().get_ledger(), &self.pools.attestations, entry)
    }

    /// Whether the chain has every block that was confirmed before this start. No read is answered until then.
    pub fn is_fresh(&self) -> bool {
        self.startup.is_fresh()
    }

    /// Whether the validator abstains because it lost its voting state.
    pub fn is_recovering(&self) -> bool {
        self.certificates.get_safety().is_recovering()
    }

    /// The uncommitted blocks up to the one with `hash`, oldest first; `None` if that is not stored.
    pub fn find_path(&self, hash: Digest) -> Option<Vec<&Block>> {
        self.certificates.find_path(hash)
    }

    /// The uncommitted blocks up to the highest certified one; `None` while some are missing.
    pub fn find_certified_path(&self) -> Option<Vec<&Block>> {
        self.certificates.find_path(self.certificates.get_highest().vote.block)
    }

    /// The hashes of the uncommitted blocks up to the highest certified one, whose certificate may be deferred.
    pub fn list_uncommitted_hashes(&self) -> Vec<Digest> {
        let last_hash = self.certificates.get_highest_vote().block;
        let path = self.certificates.find_path(last_hash).unwrap_or_default();
        path.iter().map(|block| block.get_parent()).chain([last_hash]).skip(1).collect()
    }

    pub fn build_sync_info(&self) -> SyncInfo {
        self.certificates.build_sync_info(self.context.view)
    }

    /// When this validator gives up on the view unless there is progress, and why.
    pub fn get_view_deadline(&self) -> (Duration, TimeoutCause) {
        self.pacemaker.get_deadline(&self.context)
    }

    fn is_view_overdue(&self) -> bool {
        self.get_view_deadline().0 <= self.context.now
    }

    fn get_next_proposal_time(&self) -> Option<Duration> {
        Some(self.proposer.as_ref()?.get_paced_time(&self.context, &self.certificates))
    }
}
