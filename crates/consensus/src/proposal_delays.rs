//! Measures how late the leaders' proposals arrive while views fail. A producer's probes do not cross those links.

use std::collections::BTreeMap;
use std::time::Duration;

use wildgate_types::{Block, Committee, ValidatorIndex, View};

/// A proposal of an older view counts from the start of the oldest one that is kept.
const MAX_VIEW_COUNT: usize = 1_024;

/// The state since the last commit.
#[derive(Default)]
pub(crate) struct ProposalDelays {
    start_times: BTreeMap<View, Duration>,
    /// By proposer: its latest view, and the time from that view's start to its first proposal.
    delays: BTreeMap<ValidatorIndex, (View, Duration)>,
}

impl ProposalDelays {
    pub fn record_view(&mut self, now: Duration, view: View) {
        self.start_times.insert(view, now);
        if self.start_times.len() > MAX_VIEW_COUNT {
            self.start_times.pop_first();
        }
    }

    pub fn record_proposal(&mut self, now: Duration, block: &Block) {
        let view = block.rank.view;
        if let Some((_, &start_time)) = self.start_times.range(view..).next()
            && self.delays.get(&block.proposer).is_none_or(|&(latest_view, _)| latest_view < view)
        {
            self.delays.insert(block.proposer, (view, now - start_time));
        }
    }

    /// The delay that more than `f` proposers have reached, so an honest one has.
    pub fn find_proven_delay(&self, committee: &Committee) -> Duration {
        committee.find_proven_value(self.delays.values().map(|&(_, delay)| delay)).unwrap_or_default()
    }
}
