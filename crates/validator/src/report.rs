//! Tells the repair, the HTTP routes and the supervisor of the driver's state.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use wildgate_consensus::{Phase, Replica};
use wildgate_node::NodeReport;
use wildgate_types::{ValidatorIndex, View};

use crate::Validator;

/// After a commit, an event or a request, and always for a hostile validator.
const MIN_REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// For the counters that change with any message.
const MAX_REPORT_INTERVAL: Duration = Duration::from_secs(5);
/// A report that is nearly due goes out with any input, which saves the voting thread a wake-up.
const REPORT_SLACK: Duration = Duration::from_millis(300);

/// When the driver wakes the main thread for a report. That thread has no timer of its own.
#[derive(Default)]
pub(crate) struct ReportSchedule {
    last_time: Duration,
    pub due_time: Duration,
}

impl ReportSchedule {
    pub fn record_change(&mut self) {
        self.due_time = self.last_time + MIN_REPORT_INTERVAL;
    }

    /// Returns whether a report is due, which then counts as sent.
    pub fn poll_report(&mut self, now: Duration) -> bool {
        let is_due = now + REPORT_SLACK >= self.due_time;
        if is_due {
            *self = Self { last_time: now, due_time: now + MAX_REPORT_INTERVAL };
        }
        is_due
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct DriverStatus {
    phase: Phase,
    is_fresh: bool,
    is_recovering: bool,
    view: View,
    leader: ValidatorIndex,
}

impl DriverStatus {
    pub fn read_status(replica: &Replica) -> Self {
        Self {
            phase: replica.get_phase(),
            is_fresh: replica.is_fresh(),
            is_recovering: replica.is_recovering(),
            view: replica.get_view(),
            leader: replica.get_leader(),
        }
    }

    fn describe_pending(&self) -> Option<String> {
        match (self.phase, self.is_fresh) {
            (Phase::Active, true) => None,
            (Phase::Active, false) => Some("waiting for a commit at the last votes of a quorum".to_owned()),
            (phase, _) => Some(phase.to_string()),
        }
    }

    #[cold]
    pub fn publish_change(self, previous: Option<Self>, validator: &Validator) {
        let Self { phase, is_fresh, is_recovering, leader, .. } = self;
        let has_new_phase = previous.is_none_or(|old| {
            (old.phase, old.is_fresh, old.is_recovering) != (phase, is_fresh, is_recovering)
        });
        if has_new_phase {
            tracing::info!(height = %validator.chain_index.get_committed_height(), is_fresh, is_recovering, "{phase}");
            validator.chain_index.set_pending(self.describe_pending());
            validator
                .repair
                .update_required_height(is_fresh && !is_recovering, validator.reader.get_committed_height());
            if phase >= Phase::Repairing {
                validator.repair.start_repair();
            }
        }
        validator.status.send_if_modified(|status| {
            *status = Some(self);
            // A fault on "leader" must find the present one, so a new leader reports at once.
            has_new_phase || leader == validator.index
        });
    }
}

fn build_report(validator: &Validator) -> Option<NodeReport> {
    // The driver changes its status first, so that is at least as new as the counters.
    let counters = validator.list_counters();
    let status = (*validator.status.borrow())?;
    let pending = status.describe_pending();
    let background_work = if status.is_recovering {
        Some("recovering voting state".to_owned())
    } else {
        (!validator.repair.is_complete()).then(|| Phase::Repairing.to_string())
    };
    Some(NodeReport {
        is_ready: pending.is_none(),
        pending: pending.or(background_work),
        committed_height: validator.chain_index.get_committed_height(),
        view: status.view,
        leader: Some(status.leader),
        counters,
    })
}

pub(crate) async fn publish_reports(validator: Arc<Validator>, sender: watch::Sender<NodeReport>) {
    let mut status = validator.status.subscribe();
    loop {
        if let Some(report) = build_report(&validator) {
            sender.send_replace(report);
        }
        status.changed().await.expect("`validator` holds the sender");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_change_brings_the_next_report_forward() {
        let mut schedule = ReportSchedule::default();
        assert!(schedule.poll_report(Duration::ZERO));
        assert!(!schedule.poll_report(2 * MIN_REPORT_INTERVAL));
        assert!(schedule.poll_report(MAX_REPORT_INTERVAL));
        schedule.record_change();
        assert!(!schedule.poll_report(MAX_REPORT_INTERVAL + MIN_REPORT_INTERVAL / 2));
        assert!(schedule.poll_report(MAX_REPORT_INTERVAL + MIN_REPORT_INTERVAL));
    }
}
