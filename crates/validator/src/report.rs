//! Tells the repair, the HTTP routes and the supervisor of the driver's state.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use wildgate_consensus::{Phase, Replica};
use wildgate_node::NodeReport;
use wildgate_types::{ValidatorIndex, View};

use crate::Validator;

const REPORT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct DriverStatus {
    phase: Phase,
    is_recovering: bool,
    view: View,
    leader: ValidatorIndex,
}

impl DriverStatus {
    pub fn read_status(replica: &Replica) -> Self {
        Self {
            phase: replica.get_phase(),
            is_recovering: replica.is_recovering(),
            view: replica.get_view(),
            leader: replica.get_leader(),
        }
    }

    fn describe_pending(&self) -> Option<String> {
        (self.phase != Phase::Active).then(|| self.phase.to_string())
    }

    #[cold]
    pub fn publish_change(self, previous: Option<Self>, validator: &Validator) {
        let Self { phase, is_recovering, leader, .. } = self;
        let has_new_phase =
            previous.is_none_or(|old| (old.phase, old.is_recovering) != (phase, is_recovering));
        if has_new_phase {
            tracing::info!(height = %validator.chain_index.get_committed_height(), is_recovering, "{phase}");
            validator.chain_index.set_pending(self.describe_pending());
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
    Some(NodeReport {
        is_ready: pending.is_none(),
        pending: pending.or_else(|| status.is_recovering.then(|| "recovering voting state".to_owned())),
        committed_height: validator.chain_index.get_committed_height(),
        view: status.view,
        leader: Some(status.leader),
        counters,
    })
}

pub(crate) async fn publish_reports(validator: Arc<Validator>, sender: watch::Sender<NodeReport>) {
    let mut status = validator.status.subscribe();
    // All validators start together, and should not all report during one block.
    let mut delay = REPORT_INTERVAL.mul_f64(rand::random());
    loop {
        if let Some(report) = build_report(&validator) {
            sender.send_if_modified(|previous| std::mem::replace(previous, report) != *previous);
        }
        let _ = tokio::time::timeout(std::mem::replace(&mut delay, REPORT_INTERVAL), status.changed()).await;
    }
}
