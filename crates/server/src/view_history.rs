//! The latest views that ended with a timeout certificate, as one node saw them.

use std::collections::VecDeque;

use wildgate_api::timed_out_views::TimedOutViews;
use wildgate_types::View;

/// 128 KiB per node. It covers an hour with one view change a second.
const MAX_ENTRY_COUNT: usize = 4_096;

#[derive(Default)]
pub(crate) struct ViewHistory {
    /// The current view, and the Unix time in milliseconds at which the node entered it.
    current: Option<(View, u64)>,
    pub entries: VecDeque<TimedOutViews>,
}

impl ViewHistory {
    pub fn enter_view(&mut self, view: View, unix_ms: u64) {
        if self.current.is_some_and(|(current, _)| view <= current) {
            return;
        }
        let Some((previous, start_unix_ms)) = self.current.replace((view, unix_ms)) else { return };
        // Each attempt after an epoch's first is started by one certificate.
        let attempts = if previous.epoch == view.epoch { previous.attempt } else { 0 }..view.attempt;
        if !attempts.is_empty() {
            self.entries.drain(..(self.entries.len() + 1).saturating_sub(MAX_ENTRY_COUNT));
            let span_unix_ms = start_unix_ms..unix_ms;
            self.entries.push_back(TimedOutViews { epoch: view.epoch, attempts, span_unix_ms });
        }
    }
}

#[cfg(test)]
mod tests {
    use wildgate_types::Epoch;

    use super::*;

    #[test]
    fn skipped_attempts_are_recorded_and_epoch_changes_are_not() {
        let mut history = ViewHistory::default();
        for (epoch, attempt, unix_ms) in [(0, 2, 10), (0, 3, 20), (0, 3, 25), (1, 0, 30), (2, 2, 40)] {
            history.enter_view(View { epoch: Epoch(epoch), attempt }, unix_ms);
        }
        let expected = [
            TimedOutViews { epoch: Epoch(0), attempts: 2..3, span_unix_ms: 10..20 },
            TimedOutViews { epoch: Epoch(2), attempts: 0..2, span_unix_ms: 30..40 },
        ];
        assert_eq!(history.entries, expected);
    }
}
