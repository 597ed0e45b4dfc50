//! Passes what a node sees of the app to its supervisor: counters with each report, and observations on inquiry.

use std::collections::BTreeMap;
use std::sync::Arc;

use tokio::sync::watch;
use wildgate_findings::{FindingSettings, NodeObserver};

use crate::{BEACON_USE_COUNTER, DIRECT_READ_COUNTER, FaultId, format_request_counter, get_unix_time_ms};

#[derive(Clone, Default)]
pub struct AppRecorder {
    counters: watch::Sender<BTreeMap<String, u64>>,
    pub observer: Arc<NodeObserver>,
}

impl AppRecorder {
    pub fn new(settings: FindingSettings) -> Self {
        Self { counters: watch::Sender::default(), observer: Arc::new(NodeObserver::new(settings)) }
    }

    /// The supervisor sends a validator or operator an inquiry only once this counter has changed.
    pub fn record_direct_read(&self, target: &str) {
        if self.observer.observe_direct_read(target, get_unix_time_ms()) {
            self.counters
                .send_modify(|counters| *counters.entry(DIRECT_READ_COUNTER.to_owned()).or_default() += 1);
        }
    }

    pub fn record_beacon_use(&self) {
        self.counters
            .send_if_modified(|counters| counters.insert(BEACON_USE_COUNTER.to_owned(), 1).is_none());
    }

    /// The supervisor learns of the first request at once, and of the others at once only if `is_urgent`.
    /// Returns the fault's count.
    pub fn count_request(&self, fault_id: FaultId, is_urgent: bool) -> u64 {
        let mut request_count = 0;
        self.counters.send_if_modified(|counters| {
            let count = counters.entry(format_request_counter(fault_id)).or_default();
            *count += 1;
            request_count = *count;
            is_urgent || *count == 1
        });
        request_count
    }

    pub(crate) fn watch_counters(&self) -> watch::Receiver<BTreeMap<String, u64>> {
        self.counters.subscribe()
    }
}
