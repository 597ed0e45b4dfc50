//! Which requests each fault has selected, and which test sent them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use wildgate_api::activity::{MAX_SELECTED_REQUEST_COUNT, SelectedRequest, SelectionEvent};
use wildgate_scenario::fault::{FaultId, FaultRecord};
pub use wildgate_trace::TestRun;
use wildgate_trace::{Attribution, attribute_request};

/// The latest selections, among which a test finds its own.
const MAX_RECENT_SELECTION_COUNT: usize = 20_000;
/// The latest faults that keep their first requests after their end.
const MAX_FAULT_COUNT: usize = 1_000;
/// The names and keys of the latest tests.
const MAX_TEST_BYTES: usize = 2 << 20;
const TEST_OVERHEAD_BYTES: usize = 128;

/// A test that has ended: the body of `POST /v1/tests`.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct TestResult {
    pub name: String,
    /// The record keys that the test has used. A trailing `*` matches a prefix. Without any, the answer covers all
    /// requests during the test that are on no other test's keys.
    pub keys: Vec<String>,
    /// The time since the test started. Unlike a start time, it does not depend on the caller's clock.
    pub duration_ms: u64,
    /// Asks for `diagnostics`.
    #[serde(default)]
    pub is_failed: bool,
}

fn count_bytes(test: &TestRun) -> usize {
    TEST_OVERHEAD_BYTES + test.keys.iter().chain([&test.name]).map(String::len).sum::<usize>()
}

/// `None` unless `test`, which has just ended, may have sent the request.
fn attribute_to_test<'a>(
    tests: &'a VecDeque<TestRun>,
    test: &TestRun,
    keys: &[&str],
    unix_ms: u64,
) -> Option<Attribution<'a>> {
    // Another machine's clock may date a request after the end.
    let time_us = unix_ms.saturating_mul(1_000).min(test.end_us);
    let is_possible = test.get_times_us().contains(&time_us)
        && (test.keys.is_empty() || keys.iter().any(|key| test.has_key(key)));
    is_possible
        .then(|| attribute_request(tests, keys, time_us, false))
        .filter(|attribution| attribution.has_test(test))
}

fn attribute_selection<'a>(tests: &'a VecDeque<TestRun>, event: &SelectionEvent) -> Option<Attribution<'a>> {
    let keys = Vec::from_iter(event.request.key.iter().chain(&event.other_keys).map(String::as_str));
    attribute_to_test(tests, tests.back()?, &keys, event.request.time_unix_ms)
}

#[derive(Default)]
pub struct AttributionLog {
    first_selections: BTreeMap<FaultId, Vec<SelectionEvent>>,
    active_fault_ids: BTreeSet<FaultId>,
    recent_selections: VecDeque<SelectionEvent>,
    tests: VecDeque<TestRun>,
    test_bytes: usize,
}

impl AttributionLog {
    /// The faults in force keep their first requests, however many later ones there are.
    pub fn set_active_faults(&mut self, ids: impl IntoIterator<Item = FaultId>) {
        self.active_fault_ids = ids.into_iter().collect();
    }

    pub fn add_selection(&mut self, event: SelectionEvent) {
        let first_selections = self.first_selections.entry(event.fault_id).or_default();
        if let Some(position) = event.request.position {
            let first = first_selections.iter_mut().find(|known| known.id == event.id);
            let recent = self.recent_selections.iter_mut().rfind(|known| known.id == event.id);
            first.into_iter().chain(recent).for_each(|known| known.request.position = Some(position));
            return;
        }
        if first_selections.len() < MAX_SELECTED_REQUEST_COUNT {
            first_selections.push(event.clone());
        }
        self.recent_selections.push_back(event);
        if self.recent_selections.len() > MAX_RECENT_SELECTION_COUNT {
            self.recent_selections.pop_front();
        }
        if self.first_selections.len() > MAX_FAULT_COUNT + self.active_fault_ids.len() {
            self.first_selections.extract_if(.., |id, _| !self.active_fault_ids.contains(id)).next();
        }
    }

    /// Names `test` in its requests, and returns the first of them for each fault. Its times are Unix times.
    pub fn add_test(&mut self, test: TestRun) -> BTreeMap<FaultId, Vec<SelectedRequest>> {
        while let Some(oldest) =
            self.tests.pop_front_if(|_| self.test_bytes + count_bytes(&test) > MAX_TEST_BYTES)
        {
            self.test_bytes -= count_bytes(&oldest);
        }
        // A test without keys may be concurrent with the sender, which has not ended yet.
        let has_keys = !test.keys.is_empty();
        let get_name =
            |attribution: Attribution| attribution.get_name().filter(|_| has_keys).map(String::from);
        self.test_bytes += count_bytes(&test);
        self.tests.push_back(test);
        for event in self.first_selections.values_mut().flatten().filter(|_| has_keys) {
            if let Some(attribution) = attribute_selection(&self.tests, event) {
                event.request.test = get_name(attribution);
            }
        }
        let mut own_requests = BTreeMap::<_, Vec<_>>::new();
        for event in &self.recent_selections {
            let Some(attribution) = attribute_selection(&self.tests, event) else { continue };
            let requests = own_requests.entry(event.fault_id).or_default();
            if requests.len() < MAX_SELECTED_REQUEST_COUNT {
                requests.push(SelectedRequest { test: get_name(attribution), ..event.request.clone() });
            }
        }
        own_requests
    }

    /// Whether `test` may have sent a request on `keys` at `unix_ms`.
    pub fn may_have_request(&self, test: &TestRun, keys: &[&str], unix_ms: u64) -> bool {
        attribute_to_test(&self.tests, test, keys, unix_ms).is_some()
    }

    pub fn list_tests(&self) -> Vec<TestRun> {
        self.tests.iter().cloned().collect()
    }

    /// Sets the `selected_requests` of each record.
    pub fn complete_records(&self, records: &mut [FaultRecord]) {
        for record in records {
            let Some(events) = self.first_selections.get(&record.id) else { continue };
            record.selected_requests = events.iter().map(|event| event.request.clone()).collect();
            record.selected_requests.sort_by_key(|request| request.time_unix_ms);
            // A gateway reports its count once a second.
            record.request_count = record.request_count.max(Some(events.len() as u64));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_event(id: u64, position: Option<u64>) -> SelectionEvent {
        let key = Some(format!("table/{}", id % 1_000));
        SelectionEvent {
            id,
            fault_id: 1,
            request: SelectedRequest { time_unix_ms: id, key, position, ..Default::default() },
            other_keys: BTreeSet::new(),
        }
    }

    fn create_test(name: &str, key: &str, start_unix_ms: u64) -> TestRun {
        TestRun {
            name: name.into(),
            keys: vec![key.into()],
            start_us: 1_000 * start_unix_ms,
            end_us: 9_000_000,
            is_failed: false,
        }
    }

    #[test]
    fn test_gets_its_own_requests_beyond_the_first_hundred() {
        let mut log = AttributionLog::default();
        (0..2_000).for_each(|id| log.add_selection(create_event(id, None)));
        log.add_selection(create_event(1_500, Some(7)));
        let requests = log.add_test(create_test("late", "table/500", 1_000)).remove(&1).unwrap();
        assert_eq!(
            requests,
            [SelectedRequest { test: Some("late".into()), ..create_event(1_500, Some(7)).request }]
        );

        log.add_test(create_test("early", "table/9*", 0));
        let named_count =
            log.first_selections[&1].iter().filter(|event| event.request.test.is_some()).count();
        assert_eq!((log.first_selections[&1].len(), named_count), (100, 11));
    }

    #[test]
    fn fault_in_force_keeps_its_requests_beside_any_number_of_later_faults() {
        let mut log = AttributionLog::default();
        log.set_active_faults([1]);
        for id in 1..=3_000 {
            log.add_selection(SelectionEvent { fault_id: id, ..create_event(id, None) });
        }
        assert!(log.first_selections.into_keys().eq([1].into_iter().chain(2_001..=3_000)));
    }

    #[test]
    fn memory_is_bounded() {
        let mut log = AttributionLog::default();
        (0..100).for_each(|_| _ = log.add_test(create_test("long", &"k".repeat(60_000), 0)));
        (0..30_000)
            .for_each(|id| log.add_selection(SelectionEvent { fault_id: id, ..create_event(id, None) }));
        assert_eq!(log.tests.len(), MAX_TEST_BYTES / 60_132);
        assert_eq!(log.recent_selections.len(), MAX_RECENT_SELECTION_COUNT);
        assert_eq!(log.first_selections.len(), MAX_FAULT_COUNT);
    }
}
