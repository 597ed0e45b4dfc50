//! Refuses an attempt whose key may have been saved and then forgotten, which only happens with `retain`.
//!
//! An attempt has one deadline, the end of its write's retry window, and is refused if a `KeyHorizon` is later.
//! So none is admitted after its key was forgotten, or after a later attempt of its write has got 422. A delay before the
//! gateway is not visible here: the tombstone of that 422 refuses such an attempt.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use axum::http::{HeaderMap, StatusCode};
use borsh::{BorshDeserialize, BorshSerialize};
use wildgate_api::{Problem, ProblemCode};
use wildgate_http::measure_request_age;
use wildgate_node::tracer::get_monotonic_time_us;
use wildgate_types::Retention;

const RETRY_AGE_HEADER: &str = "wildgate-retry-age";

/// At `time_us`, the gateway may have forgotten, or refused with 422, any write that was older than `retry_window_s`.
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

    /// Without a stated age, the attempt may be the last one of the window. Its key then lasts for the margin.
    fn is_expired_at(self, horizon: KeyHorizon) -> bool {
        let window = Duration::from_secs(horizon.retry_window_s.into());
        let default_age = window.saturating_sub(Retention::compute_retry_margin(window));
        let age = self.retry_age_ms.map_or(default_age, Duration::from_millis);
        Duration::from_micros(horizon.time_us) + age > Duration::from_micros(self.arrival_us) + window
    }

    /// Call it after a lookup has not found the key. `retry_window_s` is the one in force, and `horizon` that of the
    /// forgotten keys. No gateway has answered 422 for an age after `last_refusal_us`, which this updates.
    pub fn check_new_key(
        self,
        now_us: u64,
        last_refusal_us: &AtomicU64,
        retry_window_s: Option<u32>,
        horizon: Option<KeyHorizon>,
    ) -> Result<(), Problem> {
        // Any 422 since the arrival may be this write's, because a proxy's delay makes the attempt seem younger.
        // Otherwise the arrival counts, so that the answer to an old retry does not depend on other requests.
        let has_refusal_followed = last_refusal_us.load(Ordering::Relaxed) >= self.arrival_us;
        let time_us = if has_refusal_followed { now_us } else { self.arrival_us };
        let refusal_horizon = retry_window_s.map(|retry_window_s| KeyHorizon { time_us, retry_window_s });
        let is_expired_by = |limit_us: u64| {
            let mut horizons = horizon.into_iter().chain(refusal_horizon);
            horizons
                .any(|other| self.is_expired_at(KeyHorizon { time_us: other.time_us.min(limit_us), ..other }))
        };
        if !is_expired_by(u64::MAX) {
            return Ok(());
        }
        // 422 is final, so it needs an attempt that was already too old when it arrived.
        let Some(age_ms) = self.retry_age_ms.filter(|_| is_expired_by(self.arrival_us)) else {
            return Err(Problem::create_unavailable(
                "retry_window_s may have ended while this attempt waited in the gateway, so its key may have expired",
            ));
        };
        last_refusal_us.fetch_max(now_us, Ordering::Relaxed);
        Err(create_expired_key(format!(
            "the first attempt preceded this one by {age_ms} ms, so its key may have expired; the log shows whether the write was saved, unless `retain` has removed its records"
        )))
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
    fn wait_beyond_the_deadline_is_refused_only_if_a_refusal_has_followed_the_arrival() {
        for (window_s, retry_age_ms, deadline_us) in
            [(1, None, 1_000_010), (8, None, 2_000_010), (8, Some(3_000), 5_000_010)]
        {
            let attempt = AttemptAge { arrival_us: 10, retry_age_ms };
            let list_admissions = |now_us| {
                [9, 10, 11, deadline_us].map(|last_refusal_us| {
                    attempt.check_new_key(now_us, &last_refusal_us.into(), Some(window_s), None).is_ok()
                })
            };
            assert_eq!(list_admissions(deadline_us), [true; 4]);
            assert_eq!([deadline_us + 1, 9_000_000].map(list_admissions), [[true, false, false, false]; 2]);
        }
    }

    /// The attempts of 50 writes are decided in any order, among removals of keys and takeovers of the lease.
    #[test]
    fn write_is_never_admitted_after_its_refusal_or_its_forgotten_key() {
        let mut outcome_counts = [0; 3];
        for seed in 0..400 {
            let mut rng = StdRng::seed_from_u64(seed);
            let window_s: u32 = rng.random_range(1..12);
            let window = Duration::from_secs(window_s.into());
            let (window_ms, margin_ms) =
                (window.as_millis() as u64, Retention::compute_retry_margin(window).as_millis() as u64);
            let first_times_ms = Vec::from_iter((0..50).map(|_| rng.random_range(0..10 * window_ms)));
            let mut decisions = Vec::new();
            for (write_index, first_time_ms) in first_times_ms.iter().enumerate() {
                let states_age = rng.random_bool(0.7);
                for attempt_index in 0..4 {
                    let max_age_ms = if states_age { 2 * window_ms } else { window_ms };
                    // The gateway does not see the time that a first attempt spends in a proxy.
                    let max_transit_ms = window_ms - margin_ms;
                    let age_ms =
                        rng.random_range(0..=if attempt_index == 0 { max_transit_ms } else { max_age_ms });
                    let arrival_ms = first_time_ms + age_ms;
                    let retry_age_ms = (states_age && attempt_index > 0).then_some(age_ms);
                    let wait_ms = if rng.random() { 0 } else { rng.random_range(0..3 * window_ms) };
                    let attempt = AttemptAge { arrival_us: arrival_ms * 1_000, retry_age_ms };
                    decisions.push((arrival_ms + wait_ms, write_index, attempt));
                }
            }
            decisions.sort_by_key(|(time_ms, ..)| *time_ms);
            let (last_refusal_us, mut horizon) = (AtomicU64::new(0), None);
            let (mut is_saved, mut is_refused) = ([false; 50], [false; 50]);
            for (time_ms, write_index, attempt) in decisions {
                let now_us = time_ms * 1_000;
                match rng.random_range(0..50) {
                    0 => last_refusal_us.store(now_us, Ordering::Relaxed),
                    1..5 => horizon = Some(KeyHorizon { time_us: now_us, retry_window_s: window_s }),
                    _ => {}
                }
                let expiry_us = (first_times_ms[write_index] + window_ms + margin_ms) * 1_000;
                if is_saved[write_index] && horizon.is_none_or(|horizon| horizon.time_us <= expiry_us) {
                    continue;
                }
                let result = attempt.check_new_key(now_us, &last_refusal_us, Some(window_s), horizon);
                let is_timely = now_us == attempt.arrival_us && attempt.retry_age_ms <= Some(window_ms);
                assert!(result.is_ok() || !is_timely, "seed={seed}: a timely attempt is refused");
                match result.map_err(|problem| problem.status) {
                    Ok(()) => {
                        assert!(!is_saved[write_index] && !is_refused[write_index], "seed={seed}");
                        (is_saved[write_index], outcome_counts[0]) = (true, outcome_counts[0] + 1);
                    }
                    Err(422) => {
                        assert!(attempt.retry_age_ms > Some(window_ms), "seed={seed}: 422 within the window");
                        (is_refused[write_index], outcome_counts[1]) = (true, outcome_counts[1] + 1);
                    }
                    Err(_) => outcome_counts[2] += 1,
                }
            }
        }
        assert!(outcome_counts.iter().all(|count| *count > 1_000), "{outcome_counts:?}");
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
