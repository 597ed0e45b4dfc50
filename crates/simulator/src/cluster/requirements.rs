//! The checks of liveness and latency that a scenario or a test requests.

use std::time::Duration;

use super::Cluster;
use crate::checkers::LivenessGoal;
use crate::{Invariant, RequestTimes, ServiceBounds, ServiceReport};

impl Cluster {
    /// Runs until the liveness invariant is met, and returns how long that took. Past `timeout` it
    /// records a failure.
    pub fn require_progress(&mut self, timeout: Duration) -> Duration {
        let goal = LivenessGoal { start_time: self.get_time(), start_height: self.get_committed_height() };
        let find_stalled = |cluster: &Self| {
            cluster.find_stalled_producer(&goal).or_else(|| cluster.find_stalled_validator(&goal))
        };
        self.run_until(timeout, |cluster| find_stalled(cluster).is_none());
        if let Some(peer) = find_stalled(self).filter(|_| !self.failures.contains_key(&Invariant::Agreement))
        {
            let detail = format!("{peer} made no progress in {timeout:?} from height {}", goal.start_height);
            self.checkers.record_verdict(Invariant::Live, Err(detail));
            self.collect_failures();
        }
        self.get_time() - goal.start_time
    }

    /// Runs until every request has a receipt, and returns how long that took. Past `timeout` it records a
    /// failure.
    pub fn require_receipts(&mut self, timeout: Duration) -> Duration {
        let start_time = self.get_time();
        let count_pending = |cluster: &Self| {
            cluster.producers.iter().map(|process| process.pending_send_times.len()).sum::<usize>()
        };
        if !self.run_until(timeout, |cluster| count_pending(cluster) == 0) {
            let detail = format!("{} requests have no receipt after {timeout:?}", count_pending(self));
            self.checkers.record_verdict(Invariant::Live, Err(detail));
            self.collect_failures();
        }
        self.get_time() - start_time
    }

    /// Covers the requests that were sent from `start_time` on, except those that a crashed producer held.
    pub fn measure_service(&self, start_time: Duration) -> ServiceReport {
        let receipt_time = self.get_time();
        let pending = self.producers.iter().enumerate().flat_map(|(producer_index, process)| {
            let send_times = process.pending_send_times.iter();
            send_times.map(move |&send_time| RequestTimes { producer_index, send_time, receipt_time })
        });
        let requests =
            self.receipts.iter().copied().chain(pending).filter(|request| request.send_time >= start_time);
        let refused_count = self.refused_send_times.iter().filter(|&&time| time >= start_time).count();
        ServiceReport::new(&requests.collect::<Vec<_>>(), refused_count)
    }

    /// Records a failure if the requests that were sent from `start_time` until now exceed `bounds`.
    pub fn require_service(&mut self, start_time: Duration, bounds: ServiceBounds) -> ServiceReport {
        let report = self.measure_service(start_time);
        self.checkers.record_verdict(Invariant::Timely, report.check_bounds(bounds));
        self.collect_failures();
        report
    }
}
