//! Verifies beacon entries on CPU time that no other thread needs. See `journal/beacon-load.md`.

use std::sync::Arc;
use std::thread::{self, JoinHandle};

use wildgate_beacon::verify_entries;
use wildgate_node::use_idle_time_only;
use wildgate_types::{BeaconEntry, Committee};

/// The replica makes a check itself if it gets no result, so a further one, or one without a thread, is dropped.
const MAX_THREAD_COUNT: usize = 4;

#[derive(Default)]
pub(crate) struct EntryChecks(Vec<JoinHandle<Option<Vec<BeaconEntry>>>>);

impl EntryChecks {
    #[cold]
    pub fn start_check(&mut self, committee: Arc<Committee>, entries: Vec<BeaconEntry>) {
        let run_check = move || {
            use_idle_time_only();
            verify_entries(&committee, &entries).is_ok().then_some(entries)
        };
        if self.0.len() < MAX_THREAD_COUNT {
            self.0.extend(thread::Builder::new().name("beacon-check".to_owned()).spawn(run_check));
        }
    }

    /// The entries of a check that has passed. The voting thread is not woken for it.
    pub fn take_valid_entries(&mut self) -> Option<Vec<BeaconEntry>> {
        self.0.extract_if(.., |thread| thread.is_finished()).find_map(|thread| thread.join().ok()?)
    }
}
