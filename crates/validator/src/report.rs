//! Tells the repair, the HTTP routes and the supervisor of the driver's state.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tokio::sync::watch;
use wildgate_consensus::{Phase, Replica};
use wildgate_node::heap::suspend_trims;
use wildgate_node::{NodeReport, wait_for_housekeeping};
use wildgate_types::{Recovery, ValidatorIndex, View};

use crate::Validator;

/// For the counters that change with any message. A commit, an event or a request is reported at the next tick.
const MAX_SKIPPED_TICK_COUNT: usize = 4;

/// Whether the driver has news for the next report. Reports share the housekeeping's tick, so they need no wake-up.
#[derive(Default)]
pub(crate) struct ReportFlag(AtomicBool);

impl ReportFlag {
    pub fn record_change(&self) {
        self.0.store(true, Ordering::Release);
    }

    async fn wait_for_report(&self) {
        for _ in 0..=MAX_SKIPPED_TICK_COUNT {
            wait_for_housekeeping().await;
            if self.0.swap(false, Ordering::Acquire) {
                break;
            }
        }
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
        suspend_trims(leader == validator.index);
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
        lacks_voting_state: (validator.reader.get_voting_state())
            .is_none_or(|state| state.recovery == Recovery::Unbounded),
    })
}

pub(crate) async fn publish_reports(validator: Arc<Validator>, sender: watch::Sender<NodeReport>) {
    let mut status = validator.status.subscribe();
    loop {
        if let Some(report) = build_report(&validator) {
            sender.send_replace(report);
        }
        tokio::select! {
            result = status.changed() => result.expect("`validator` holds the sender"),
            () = validator.report_flag.wait_for_report() => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_change_brings_the_next_report_forward() {
        let flag = ReportFlag::default();
        wait_for_housekeeping().await;
        for (has_change, expected_s) in [(false, 5.0), (true, 1.0), (false, 5.0)] {
            let start_time = tokio::time::Instant::now();
            if has_change {
                flag.record_change();
            }
            flag.wait_for_report().await;
            assert_eq!(start_time.elapsed().as_secs_f64().round(), expected_s);
        }
    }
}
