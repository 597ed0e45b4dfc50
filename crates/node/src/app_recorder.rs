//! Counts what a node sees of the app, for its reports to the supervisor.

use std::collections::BTreeMap;
use std::fs::File;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::watch;
use wildgate_directives::{BEACON_USE_COUNTER, FaultId, RequestFault, format_request_counter};
use wildgate_trace::Event;

use crate::tracer::record_event;

/// How long the reports keep the count of an ended fault. Nodes report, and machines exchange reports, once a second.
const ENDED_FAULT_RETENTION: Duration = Duration::from_secs(5);

struct RequestCount {
    count: u64,
    /// The fault was in force at this time.
    active_time: Instant,
}

#[derive(Default)]
pub(crate) struct AppCounters {
    totals: BTreeMap<&'static str, u64>,
    requests: BTreeMap<FaultId, RequestCount>,
}

impl AppCounters {
    pub fn list_counts(&self) -> impl Iterator<Item = (String, u64)> {
        let requests = self.requests.iter().map(|(&id, entry)| (format_request_counter(id), entry.count));
        self.totals.iter().map(|(&name, &count)| (name.to_owned(), count)).chain(requests)
    }
}

#[derive(Clone, Default)]
pub struct AppRecorder {
    counters: watch::Sender<AppCounters>,
    /// For a `CounterFile`. Only a gateway has it.
    pub counter_file: Option<Arc<File>>,
}

impl AppRecorder {
    pub fn new(counter_file: Option<File>) -> Self {
        Self { counters: watch::Sender::default(), counter_file: counter_file.map(Arc::new) }
    }

    pub fn record_beacon_use(&self) {
        self.counters.send_if_modified(|counters| counters.totals.insert(BEACON_USE_COUNTER, 1).is_none());
    }

    /// The supervisor learns of the first request at once, and of the others at once only if `is_urgent`.
    /// Returns the fault's count.
    pub fn count_request(&self, fault_id: FaultId, is_urgent: bool) -> u64 {
        record_event(Event::Selection { fault: fault_id });
        let mut request_count = 0;
        self.counters.send_if_modified(|counters| {
            let create_entry = || RequestCount { count: 0, active_time: Instant::now() };
            let count = &mut counters.requests.entry(fault_id).or_insert_with(create_entry).count;
            *count += 1;
            request_count = *count;
            is_urgent || *count == 1
        });
        request_count
    }

    /// Call before each change of the faults, so that a report does not grow with every fault that has ended.
    pub(crate) fn remove_ended_counts(&self, active_faults: &[RequestFault], now: Instant) {
        self.counters.send_if_modified(|AppCounters { requests, .. }| {
            for fault in active_faults {
                requests.entry(fault.id).and_modify(|entry| entry.active_time = now);
            }
            requests.retain(|_, entry| now < entry.active_time + ENDED_FAULT_RETENTION);
            false
        });
    }

    pub(crate) fn watch_counters(&self) -> watch::Receiver<AppCounters> {
        self.counters.subscribe()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use wildgate_directives::RequestAction;

    #[test]
    fn count_of_a_fault_is_removed_only_some_time_after_its_end() {
        let recorder = AppRecorder::default();
        let faults = [1, 2].map(|id| {
            recorder.count_request(id, false);
            let (filter, action) = (Default::default(), RequestAction::SplitEvent);
            RequestFault {
                id,
                seed: 0,
                is_from_scenario: false,
                filter,
                action,
                is_exhausted: false,
                shared_counters: None,
            }
        });
        let end_time = Instant::now() + 10 * ENDED_FAULT_RETENTION;
        let list_names = |active_faults, now| {
            recorder.remove_ended_counts(active_faults, now);
            Vec::from_iter(recorder.watch_counters().borrow().list_counts().map(|(name, _)| name))
        };
        let names = [1, 2].map(format_request_counter);
        assert_eq!(list_names(&faults[..], end_time), names);
        assert_eq!(list_names(&faults[..1], end_time + ENDED_FAULT_RETENTION / 2), names);
        assert_eq!(list_names(&faults[..1], end_time + ENDED_FAULT_RETENTION), names[..1]);
    }
}
