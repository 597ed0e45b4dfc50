//! Verifies beacon entries on CPU time that no other thread needs. See `journal/beacon-load.md`.

use std::sync::{Arc, OnceLock};
use std::thread;

use wildgate_beacon::verify_entries;
use wildgate_node::use_idle_time_only;
use wildgate_types::BeaconEntry;

use crate::Validator;

/// The replica makes a check itself if it gets no result, so a further one, or one without a thread, is dropped.
const MAX_THREAD_COUNT: usize = 4;

/// The entries, if they are valid. A join or a lock would make the voting thread wait for idle CPU time.
type CheckResult = Arc<OnceLock<Option<Vec<BeaconEntry>>>>;

#[derive(Default)]
pub(crate) struct EntryChecks(Vec<CheckResult>);

impl EntryChecks {
    #[cold]
    pub fn start_check(&mut self, validator: Arc<Validator>, entries: Vec<BeaconEntry>) {
        let result = CheckResult::default();
        let thread_result = result.clone();
        let run_check = move || {
            use_idle_time_only();
            thread_result
                .get_or_init(|| verify_entries(&validator.committee, &entries).is_ok().then_some(entries));
            validator.transport.wake_poller();
        };
        if self.0.len() < MAX_THREAD_COUNT
            && thread::Builder::new().name("beacon-check".to_owned()).spawn(run_check).is_ok()
        {
            self.0.push(result);
        }
    }

    /// The entries of a check that has passed.
    pub fn take_valid_entries(&mut self) -> Option<Vec<BeaconEntry>> {
        self.0.extract_if(.., |result| result.get().is_some()).find_map(|result| result.get()?.clone())
    }
}
