//! Refuses an attempt whose key may have been saved and then forgotten, which only happens with `retain`.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use axum::http::{HeaderMap, StatusCode};
use borsh::{BorshDeserialize, BorshSerialize};
use wildgate_api::{Problem, ProblemCode};
use wildgate_http::measure_request_age;
use wildgate_node::tracer::get_monotonic_time_us;
use wildgate_types::Retention;

const RETRY_AGE_HEADER: &str = "wildgate-retry-age";

/// At `time_us`, each key that the gateway has forgotten was older than `retry_window_s` and its margin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct KeyHorizon {
    pub time_us: u64,
    pub retry_window_s: u32,
}

/// Times are in microseconds of the monotonic clock, which all gateways share, because `retain` needs a single machine.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct AttemptAge {
    /// No later than the kernel's reception of the request's first byte.
    arrival_us: u64,
    /// The value of `Wildgate-Retry-Age`.
    retry_age_ms: Option<u64>,
}

impl AttemptAge {
    /// Call it in the request's handler, after reading the body.
    pub fn measure_request(headers: &HeaderMap, retention: &Retention) -> Result<Self, Problem> {
        let parse_age = |value: &axum::http::HeaderValue| {
            value.to_str().ok().and_then(|text| text.parse().ok()).ok_or_else(|| {
                let detail =
                    format!("the header Wildgate-Retry-Age is {value:?}; expected a number of milliseconds");
                Problem::new(StatusCode::BAD_REQUEST, detail)
            })
        };
        // The age costs a system call.
        let can_forget_keys = retention.retry_window_s.is_some();
        let (time_us, age) = (get_monotonic_time_us(), can_forget_keys.then(measure_request_age));
        Ok(Self {
            arrival_us: time_us.saturating_sub(age.unwrap_or_default().as_micros() as u64),
            retry_age_ms: headers.get(RETRY_AGE_HEADER).map(parse_age).transpose()?,
        })
    }

    /// Call it after a lookup has not found the key. `retry_window_s` is the one in force.
    ///
    /// Once an attempt has got 422, no earlier one passes, so a read of the log then shows the write's outcome.
    /// No gateway has answered 422 for an age after `last_refusal_us`, which this updates.
    pub fn check_new_key(
        self,
        now_us: u64,
        last_refusal_us: &AtomicU64,
        retry_window_s: Option<u32>,
        horizon: Option<KeyHorizon>,
    ) -> Result<(), Problem> {
        let convert_window = |window_s: u32| Duration::from_secs(window_s.into());
        let retry_age = self.retry_age_ms.map(Duration::from_millis);
        let is_beyond_horizon = horizon.is_some_and(|horizon| {
            let window = convert_window(horizon.retry_window_s);
            // An attempt without the header may be the last one of the window.
            Duration::from_micros(horizon.time_us) + retry_age.unwrap_or(window)
                > Duration::from_micros(self.arrival_us) + window + Retention::compute_retry_margin(window)
        });
        let exceeds_window = |age| retry_window_s.is_some_and(|limit| age > convert_window(limit));
        let wait = Duration::from_micros(now_us.saturating_sub(self.arrival_us));
        let precedes_refusal = self.arrival_us <= last_refusal_us.load(Ordering::Relaxed);
        match retry_age {
            Some(age) if is_beyond_horizon || exceeds_window(age) => {
                last_refusal_us.fetch_max(now_us, Ordering::Relaxed);
                Err(create_expired_key(format!(
                    "the first attempt preceded this one by {} ms, so its key may have expired; read the log to learn whether the write was saved",
                    age.as_millis()
                )))
            }
            None if is_beyond_horizon => Err(Problem::create_unavailable(
                "this attempt reached the gateway over a quarter of retry_window_s ago, so its key may have expired",
            )),
            _ if precedes_refusal && exceeds_window(retry_age.unwrap_or_default() + wait) => {
                Err(Problem::create_unavailable(
                    "retry_window_s has ended while this attempt waited in the gateway",
                ))
            }
            _ => Ok(()),
        }
    }
}

pub(crate) fn create_expired_key(detail: String) -> Problem {
    Problem::create_unprocessable(ProblemCode::RetryWindowExpired, None, detail)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn no_retry_within_the_window_or_with_its_age_is_admitted_after_its_key_was_forgotten() {
        let (mut rng, mut admission_count) = (StdRng::seed_from_u64(1), 0);
        for _ in 0..20_000 {
            // A restored network may have a longer window than the one under which it forgot the key.
            let (earlier_window_s, has_header) = (rng.random_range(1..20), rng.random_bool(0.5));
            let window_s = earlier_window_s + if has_header { rng.random_range(0..20) } else { 0 };
            let window = Duration::from_secs(earlier_window_s.into());
            let lifetime_ms = (window + Retention::compute_retry_margin(window)).as_millis() as u64;
            let first_time_ms = rng.random_range(0..10_000);
            let age_ms = rng.random_range(0..=u64::from(window_s) * if has_header { 2_000 } else { 1_000 });
            let horizon_ms = rng.random_range(0..60_000);
            let attempt = AttemptAge {
                arrival_us: (first_time_ms + age_ms) * 1_000,
                retry_age_ms: has_header.then_some(age_ms),
            };
            let horizon = KeyHorizon { time_us: horizon_ms * 1_000, retry_window_s: earlier_window_s };
            let is_admitted =
                attempt.check_new_key(attempt.arrival_us, &0.into(), Some(window_s), Some(horizon)).is_ok();
            assert!(!is_admitted || first_time_ms + lifetime_ms >= horizon_ms, "{horizon:?}, {age_ms} ms");
            admission_count += usize::from(is_admitted);
        }
        assert!(admission_count > 2_000, "admission_count={admission_count}");
    }

    #[test]
    fn wait_within_the_window_refuses_nothing_while_no_key_is_forgotten() {
        assert!(AttemptAge::default().check_new_key(1_000_000, &1.into(), Some(1), None).is_ok());
    }

    #[test]
    fn wait_beyond_the_window_is_refused_only_if_a_refusal_has_followed_the_arrival() {
        let attempt = AttemptAge { arrival_us: 10, retry_age_ms: None };
        let is_admitted = |last_refusal_us: u64| {
            attempt.check_new_key(9_000_000, &last_refusal_us.into(), Some(1), None).is_ok()
        };
        assert_eq!([9, 10, 11].map(is_admitted), [true, false, false]);
    }

    #[test]
    fn no_earlier_attempt_is_admitted_after_a_retry_was_refused_for_its_age() {
        let (mut rng, mut refusal_count) = (StdRng::seed_from_u64(1), 0);
        let create_attempt = |age_ms: u64| AttemptAge {
            arrival_us: age_ms * 1_000,
            retry_age_ms: Some(age_ms).filter(|&age_ms| age_ms > 0),
        };
        for _ in 0..20_000 {
            let (window_s, age_ms) = (Some(rng.random_range(1..4)), rng.random_range(1..6_000));
            let earlier = create_attempt(if rng.random() { 0 } else { rng.random_range(0..age_ms) });
            let refusal_us = age_ms * 1_000 + rng.random_range(0..1_000_000);
            let last_refusal_us = &0.into();
            let result = create_attempt(age_ms).check_new_key(refusal_us, last_refusal_us, window_s, None);
            if result.is_err_and(|problem| problem.status == 422) {
                assert!(
                    earlier.check_new_key(refusal_us, last_refusal_us, window_s, None).is_err(),
                    "age_ms={age_ms}"
                );
                refusal_count += 1;
            }
        }
        assert!(refusal_count > 2_000, "refusal_count={refusal_count}");
    }
}
