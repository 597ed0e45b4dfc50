//! The latest views that ended with a timeout certificate, as one node saw them.

use std::sync::Arc;

use wildgate_api::timed_out_views::TimedOutViews;
use wildgate_types::{PageStore, PagedMap, View};

/// Of one response. It covers an hour with one view change a second.
const MAX_LISTED_COUNT: usize = 4_096;

pub(crate) struct ViewHistory {
    /// The current view, and the Unix time in milliseconds at which the node entered it.
    current: Option<(View, u64)>,
    /// By the view that ended them: the first attempt that timed out, and the start and end in Unix milliseconds.
    entries: PagedMap<View, (u32, u64, u64)>,
}

impl ViewHistory {
    pub fn new(store: Option<Arc<dyn PageStore>>) -> Self {
        Self { current: None, entries: PagedMap::new(store) }
    }

    /// The latest `MAX_LISTED_COUNT` entries, ascending.
    pub fn list_entries(&self) -> Vec<TimedOutViews> {
        let build_entry =
            |(View { epoch, attempt }, (first_attempt, start_unix_ms, end_unix_ms))| TimedOutViews {
                epoch,
                attempts: first_attempt..attempt,
                span_unix_ms: start_unix_ms..end_unix_ms,
            };
        let entries = self.entries.list_up_to(self.current.unwrap_or_default().0);
        let mut entries: Vec<_> = entries.take(MAX_LISTED_COUNT).map(build_entry).collect();
        entries.reverse();
        entries
    }

    pub fn enter_view(&mut self, view: View, unix_ms: u64) {
        if self.current.is_some_and(|(current, _)| view <= current) {
            return;
        }
        let Some((previous, start_unix_ms)) = self.current.replace((view, unix_ms)) else { return };
        // Each attempt after an epoch's first is started by one certificate.
        let attempts = if previous.epoch == view.epoch { previous.attempt } else { 0 }..view.attempt;
        if !attempts.is_empty() {
            self.entries.insert_value(view, (attempts.start, start_unix_ms, unix_ms));
        }
    }
}

#[cfg(test)]
mod tests {
    use wildgate_types::Epoch;

    use super::*;

    #[test]
    fn skipped_attempts_are_recorded_and_epoch_changes_are_not() {
        let mut history = ViewHistory::new(None);
        for (epoch, attempt, unix_ms) in [(0, 2, 10), (0, 3, 20), (0, 3, 25), (1, 0, 30), (2, 2, 40)] {
            history.enter_view(View { epoch: Epoch(epoch), attempt }, unix_ms);
        }
        let expected = [
            TimedOutViews { epoch: Epoch(0), attempts: 2..3, span_unix_ms: 10..20 },
            TimedOutViews { epoch: Epoch(2), attempts: 0..2, span_unix_ms: 30..40 },
        ];
        assert_eq!(history.list_entries(), expected);
    }
}
