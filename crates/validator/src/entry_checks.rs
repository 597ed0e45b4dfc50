//! Verifies beacon entries on CPU time that no other thread needs. See `journal/beacon-check-cost.md`.

use std::sync::{Arc, OnceLock, Weak};
use std::thread;

use wildgate_beacon::HintedEntries;
use wildgate_node::use_idle_time_only;
use wildgate_types::BeaconEntry;

use crate::Validator;

/// The replica makes a check itself if it gets no result, so a further one, or one without a thread, is dropped.
const MAX_THREAD_COUNT: usize = 4;

struct EntryCheck {
    hinted: HintedEntries,
    /// A join or a lock would make the voting thread wait for idle CPU time.
    is_valid: OnceLock<bool>,
}

/// Returns `false` if `check` has been canceled.
fn run_check(check: &Weak<EntryCheck>, verify: impl FnOnce(&HintedEntries) -> bool) -> bool {
    check.upgrade().inspect(|check| _ = check.is_valid.set(verify(&check.hinted))).is_some()
}

#[derive(Default)]
pub(crate) struct EntryChecks(Vec<Arc<EntryCheck>>);

impl EntryChecks {
    #[cold]
    pub fn start_check(&mut self, validator: Arc<Validator>, hinted: HintedEntries) {
        let Some(check) = self.insert_check(hinted) else { return };
        let run_thread = move || {
            use_idle_time_only();
            if run_check(&check, |hinted| hinted.verify_entries(&validator.committee).is_ok()) {
                validator.transport.wake_poller();
            }
        };
        if thread::Builder::new().name("beacon-check".to_owned()).spawn(run_thread).is_err() {
            self.0.pop();
        }
    }

    fn insert_check(&mut self, hinted: HintedEntries) -> Option<Weak<EntryCheck>> {
        let check = Arc::new(EntryCheck { hinted, is_valid: OnceLock::new() });
        (self.0.len() < MAX_THREAD_COUNT).then(|| Arc::downgrade(self.0.push_mut(check)))
    }

    /// Cancels each check that has no entry for which `is_needed` holds, unless its thread has begun it.
    pub fn cancel_checks(&mut self, is_needed: impl Fn(&BeaconEntry) -> bool) {
        self.0.retain(|check| check.hinted.entries.iter().any(&is_needed));
    }

    /// The entries of a check that has passed.
    pub fn take_valid_entries(&mut self) -> Option<Vec<BeaconEntry>> {
        let mut finished = self.0.extract_if(.., |check| check.is_valid.get().is_some());
        finished.find(|check| check.is_valid.get() == Some(&true)).map(|check| check.hinted.entries.clone())
    }
}

#[cfg(test)]
mod tests {
    use wildgate_types::{OperatorIndex, OperatorSignature, Round};

    use super::*;

    #[test]
    fn only_a_check_with_a_needed_entry_runs_and_only_valid_entries_are_taken() {
        let signers = [OperatorSignature { operator: OperatorIndex(0), signature: Default::default() }; 2];
        let build_entries = |rounds: [u64; 2]| {
            rounds
                .map(|round| BeaconEntry {
                    round: Round(round),
                    group_signature: Default::default(),
                    signers,
                })
                .to_vec()
        };
        let mut checks = EntryChecks::default();
        let handles = [[1, 2], [2, 3], [3, 4]].map(|rounds| {
            checks
                .insert_check(HintedEntries { entries: build_entries(rounds), hint: Default::default() })
                .unwrap()
        });
        checks.cancel_checks(|entry| entry.round > Round(2));
        let has_run = handles.map(|check| run_check(&check, |hinted| hinted.entries[0].round != Round(2)));
        assert_eq!(has_run, [false, true, true]);
        assert_eq!([(); 2].map(|()| checks.take_valid_entries()), [Some(build_entries([3, 4])), None]);
    }
}
