//! Measures how late proposals and their votes arrive while views fail. A producer's probes do not cross those links.
//!
//! A delayed message arrives in the end and a lost one does not, so these delays tell a slow network from a partition.

use std::collections::BTreeMap;
use std::time::Duration;

use wildgate_types::{Block, Rank, ValidatorIndex, View};

use crate::context::Context;

/// A message of an older view counts from the start of the oldest one that is kept.
const MAX_VIEW_COUNT: usize = 1_024;
/// A proposal is overdue after this multiple of its expected delay.
const JITTER_FACTOR: u32 = 2;
/// The delays of this many proposers are not expected of the others. Each sample takes a view, so it does not grow with `f`.
const MAX_OUTLIER_COUNT: usize = 3;
/// Refusals and sync responses name no view, so their delay is unknown. While they arrive too late, each view adds this.
const LATE_RESPONSE_STEP: Duration = Duration::from_millis(5);

#[derive(Clone, Copy)]
struct ViewStart {
    time: Duration,
    /// The longest delay of a proposal that had arrived by `time`.
    max_proposal_delay: Duration,
}

/// By sender: its highest rank, and the time from the start of that rank's view to its first message of that rank.
#[derive(Default)]
struct SenderDelays(BTreeMap<ValidatorIndex, (Rank, Duration)>);

impl SenderDelays {
    fn record_delay(&mut self, sender: ValidatorIndex, rank: Rank, delay: Duration) {
        if self.0.get(&sender).is_none_or(|&(highest_rank, _)| highest_rank < rank) {
            self.0.insert(sender, (rank, delay));
        }
    }

    fn get_delay(&self, sender: ValidatorIndex) -> Duration {
        self.0.get(&sender).map_or(Duration::ZERO, |&(_, delay)| delay)
    }

    fn list_delays(&self) -> impl Iterator<Item = Duration> {
        self.0.values().map(|&(_, delay)| delay)
    }
}

/// The state since the last commit.
#[derive(Default)]
pub(crate) struct ProposalDelays {
    view_starts: BTreeMap<View, ViewStart>,
    max_proposal_delay: Duration,
    proposals: SenderDelays,
    votes: SenderDelays,
    response_delay: Duration,
    late_response_view: Option<View>,
}

impl ProposalDelays {
    pub fn record_view(&mut self, now: Duration, view: View) {
        self.view_starts.insert(view, ViewStart { time: now, max_proposal_delay: self.max_proposal_delay });
        if self.view_starts.len() > MAX_VIEW_COUNT {
            self.view_starts.pop_first();
        }
    }

    fn find_view_start(&self, view: View) -> Option<ViewStart> {
        self.view_starts.range(view..).next().map(|(_, &start)| start)
    }

    /// A delay counts only if it recurs: the proposals that TCP delivers after an outage are all late, but only once.
    pub fn record_proposal(&mut self, now: Duration, block: &Block) {
        if let Some(ViewStart { time, max_proposal_delay }) = self.find_view_start(block.rank.view) {
            // A follower learns of commits late, so only a view's first proposal counts.
            let rank = Rank { step: 0, ..block.rank };
            self.proposals.record_delay(block.proposer, rank, max_proposal_delay.min(now - time));
            self.max_proposal_delay = self.max_proposal_delay.max(now - time);
        }
    }

    pub fn record_vote(&mut self, now: Duration, sender: ValidatorIndex, rank: Rank) {
        if let Some(start) = self.find_view_start(rank.view) {
            self.votes.record_delay(sender, rank, now - start.time);
        }
    }

    /// A refusal or a sync response has arrived in a view that has no use for it. Only a leader is refused, so it counts
    /// for each view since the previous one, up to one rotation of the leaders.
    pub fn record_late_response(&mut self, context: &Context) {
        let view_count = self.late_response_view.replace(context.view).map_or(1, |previous_view| {
            let later_views = self.view_starts.keys().rev().take_while(|&&view| view > previous_view);
            later_views.take(context.committee.get_validator_count()).count()
        });
        self.response_delay += LATE_RESPONSE_STEP * view_count as u32;
    }

    /// The delay of the current leader's latest proposal, or a longer one that several proposers have reached.
    fn find_expected_delay(&self, context: &Context) -> Duration {
        let mut delays: Vec<_> = self.proposals.list_delays().collect();
        delays.sort_unstable();
        let outlier_count = context.committee.get_fault_limit().min(MAX_OUTLIER_COUNT);
        let common_delay = delays.into_iter().nth_back(outlier_count).unwrap_or_default();
        common_delay.max(self.proposals.get_delay(context.leader))
    }

    /// Whether the current view is too recent for its first proposal to have arrived.
    pub fn is_proposal_in_transit(&self, context: &Context) -> bool {
        let max_delay = self.find_expected_delay(context) * JITTER_FACTOR;
        self.find_view_start(context.view).is_some_and(|start| context.now < start.time + max_delay)
    }

    /// The expected delay of the current leader's proposal, or the longest of a response to this validator's messages.
    pub fn find_longest_delay(&self, context: &Context) -> Duration {
        self.votes
            .list_delays()
            .fold(self.find_expected_delay(context).max(self.response_delay), Duration::max)
    }
}
