//! Passes what a node sees of the app to its supervisor, as counters, and to `wildgate run`, as a file.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::Result;
use tokio::sync::watch;
use wildgate_types::Peer;

use crate::data_dir::open_log;
use crate::node_process::encode_line;
use crate::{AppEvent, BEACON_USE_COUNTER, FaultId, Observation, format_request_counter, get_unix_time_ms};

/// What one process appends to its observation file.
const MAX_OBSERVATION_BYTES: usize = 64 << 20;

/// The default records no events.
#[derive(Clone, Default)]
pub struct AppRecorder {
    counters: watch::Sender<BTreeMap<String, u64>>,
    file: Option<Arc<ObservationFile>>,
}

struct ObservationFile {
    node: Peer,
    file: File,
    byte_count: AtomicUsize,
}

impl AppRecorder {
    /// Appends events to the file at `path`.
    pub fn create_with_file(node: Peer, path: &Path) -> Result<Self> {
        let file = ObservationFile { node, file: open_log(path)?, byte_count: AtomicUsize::new(0) };
        Ok(Self { file: Some(Arc::new(file)), ..Self::default() })
    }

    pub fn is_recording(&self) -> bool {
        self.file
            .as_ref()
            .is_some_and(|file| file.byte_count.load(Ordering::Relaxed) <= MAX_OBSERVATION_BYTES)
    }

    /// The event is in the file on return, so it survives a crash fault.
    pub fn record_event(&self, event: AppEvent) {
        let Some(ObservationFile { node, file, byte_count }) = self.file.as_deref() else { return };
        let encode_event =
            |event| encode_line(&Observation { node: *node, unix_ms: get_unix_time_ms(), event });
        let mut line = encode_event(event);
        let start = byte_count.fetch_add(line.len(), Ordering::Relaxed);
        if start > MAX_OBSERVATION_BYTES {
            return;
        }
        if start + line.len() > MAX_OBSERVATION_BYTES {
            line = encode_event(AppEvent::Truncated);
        }
        // A full disk also fails the node's own log, which reports it.
        let _ = { file }.write_all(&line);
    }

    /// For the path of a receipt, where a busy disk could block even an unsynced write. A crash may lose the event.
    pub fn record_in_background(&self, event: AppEvent) {
        if self.is_recording() {
            let recorder = self.clone();
            tokio::task::spawn_blocking(move || recorder.record_event(event));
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
