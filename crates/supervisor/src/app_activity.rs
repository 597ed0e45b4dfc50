//! Carries the nodes' counts of the app's requests into the fault plan and the fault log.

use wildgate_directives::format_request_counter;
use wildgate_directives::shared_counters::SharedCounters;
use wildgate_plan::AppCounters;

use crate::State;

impl State {
    fn sum_app_counters(&self) -> AppCounters {
        let mut totals = AppCounters::new();
        let mut add_counters = |report: &wildgate_node::NodeReport| {
            for (name, count) in report.list_app_counters() {
                *totals.entry(name.clone()).or_default() += count;
            }
        };
        self.nodes.values().for_each(|node| add_counters(&node.handle.status.borrow().report));
        self.links.list_remote_statuses().for_each(|status| add_counters(&status.report));
        totals
    }

    /// Also covers ended faults, whose last requests may be reported after their end.
    pub(crate) fn update_request_counts(&mut self) {
        let counters = self.sum_app_counters();
        for record in self.fault_log.iter_mut().filter(|record| record.request_count.is_some()) {
            let reported_count = counters.get(&format_request_counter(record.id)).copied();
            let committed_count =
                self.plan.get_shared_counters(record.id).map(SharedCounters::count_requests);
            record.request_count = record.request_count.max(reported_count).max(committed_count);
        }
    }

    /// The counters by which the controller ends faults.
    pub(crate) fn collect_app_counters(&self) -> AppCounters {
        let mut counters = self.sum_app_counters();
        // The log also has the requests that a gateway did not report before a crash.
        for record in self.fault_log.iter().filter(|record| record.end_unix_ms.is_none()) {
            let count = counters.entry(format_request_counter(record.id)).or_default();
            *count = record.request_count.unwrap_or(0).max(*count);
        }
        counters
    }
}
