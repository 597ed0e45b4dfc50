//! Which test has sent a request. Findings, selected requests and the listings of a trace all use [`attribute_request`].

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use wildgate_types::names::matches_pattern;

use crate::Event;

/// Covers the time that the report of a test takes to arrive, by which its start seems later.
const START_MARGIN_US: u64 = 250_000;
/// A test's duration is rounded to this.
const DURATION_ERROR_US: u64 = 1_000;

/// A test that has ended. Its times are on the clock of the requests that it is compared with.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TestRun {
    pub name: String,
    /// Record keys, or prefixes that end with `*`.
    pub keys: Vec<String>,
    pub start_us: u64,
    pub end_us: u64,
    pub is_failed: bool,
}

impl TestRun {
    /// `None` unless `event` is an `Event::Test`.
    pub fn parse_event(event: &Event, end_us: u64) -> Option<Self> {
        let Event::Test { name, keys, duration_ms, is_failed } = event else { return None };
        let start_us = end_us.saturating_sub(duration_ms.saturating_mul(1_000));
        Some(Self { name: name.clone(), keys: keys.clone(), start_us, end_us, is_failed: *is_failed })
    }

    /// The times at which the test may have run.
    pub fn get_times_us(&self) -> RangeInclusive<u64> {
        self.start_us.saturating_sub(START_MARGIN_US)..=self.end_us
    }

    pub fn has_key(&self, key: &str) -> bool {
        self.keys.iter().any(|pattern| matches_pattern(pattern, key))
    }
}

/// The tests that may have sent a request.
pub struct Attribution<'a>(Vec<&'a TestRun>);

impl<'a> Attribution<'a> {
    pub fn has_test(&self, test: &TestRun) -> bool {
        self.0.contains(&test)
    }

    /// `None` unless only one test may have sent the request. A test can be reported twice, as for its teardown.
    pub fn get_name(&self) -> Option<&'a str> {
        let name = &self.0.first()?.name;
        self.0.iter().all(|test| test.name == *name).then_some(name)
    }
}

/// Of the tests that ran at `time_us`, takes those with one of the request's `keys`. If there are none, it takes those
/// without keys, or the only one. That last rule needs `has_all_tests`, since a test is reported only at its end.
pub fn attribute_request<'a>(
    tests: impl IntoIterator<Item = &'a TestRun>,
    keys: &[&str],
    time_us: u64,
    has_all_tests: bool,
) -> Attribution<'a> {
    let has_key = |test: &&TestRun| keys.iter().any(|key| test.has_key(key));
    let mut tests = Vec::from_iter(tests.into_iter().filter(|test| test.get_times_us().contains(&time_us)));
    let is_key_known = tests.iter().any(has_key);
    tests.retain(|test| !is_key_known || has_key(test));
    // A test's margin ends at the test before it.
    let first_end_us = tests.iter().map(|test| test.end_us).min().unwrap_or_default();
    tests.retain(|test| {
        test.end_us == first_end_us || test.start_us.saturating_add(DURATION_ERROR_US) < first_end_us
    });
    let mut attribution = Attribution(tests);
    let has_only_test = has_all_tests && attribution.get_name().is_some();
    if !is_key_known && !has_only_test {
        attribution.0.retain(|test| test.keys.is_empty());
    }
    attribution
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn create_test(name: &str, key: Option<&str>, times_ms: [u64; 2]) -> TestRun {
        let [start_us, end_us] = times_ms.map(|time_ms| time_ms * 1_000);
        TestRun {
            name: name.into(),
            keys: Vec::from_iter(key.map(Into::into)),
            start_us,
            end_us,
            is_failed: false,
        }
    }

    #[test]
    fn concurrent_tests_get_only_the_requests_on_their_keys() {
        let tests =
            [create_test("a", Some("a*"), [1_000, 3_000]), create_test("b", Some("b"), [2_000, 4_000])];
        let find_name = |keys, time_ms: u64, has_all_tests| {
            attribute_request(&tests, keys, time_ms * 1_000, has_all_tests).get_name()
        };
        assert_eq!(find_name(&["wallet", "a/1"], 2_500, false), Some("a"));
        assert_eq!(find_name(&["b"], 1_900, false), Some("b"));
        assert_eq!([find_name(&["a", "b"], 2_500, true), find_name(&["wallet"], 2_500, true)], [None, None]);
        assert_eq!(
            [find_name(&["wallet"], 1_500, true), find_name(&["wallet"], 1_500, false)],
            [Some("a"), None]
        );
        assert_eq!([find_name(&["a"], 700, true), find_name(&["b"], 4_001, true)], [None, None]);
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

        /// The next test starts once the report of the previous one has arrived.
        #[test]
        fn request_of_consecutive_tests_belongs_to_its_sender_alone(
            times_ms in prop::collection::vec((1..400_u64, 0..250_u64), 1..8),
            key in prop::sample::select(vec![None, Some("shared"), Some("other")]),
        ) {
            let (mut tests, mut requests, mut start_ms) = (Vec::new(), Vec::new(), 1_000);
            for (index, (duration_ms, delay_ms)) in times_ms.into_iter().enumerate() {
                let end_ms = start_ms + duration_ms + delay_ms;
                tests.push(create_test(&index.to_string(), key, [start_ms + delay_ms, end_ms]));
                requests.extend([(index, start_ms), (index, start_ms + duration_ms)]);
                start_ms = end_ms + 1;
            }
            for (index, time_ms) in requests {
                prop_assert_eq!(attribute_request(&tests, &["shared"], time_ms * 1_000, true).0, [&tests[index]]);
            }
        }
    }
}
