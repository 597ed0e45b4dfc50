//! The retry policy, which is the same in every SDK.

use std::time::Duration;

use tokio::time::Instant;

use crate::Error;
use crate::endpoint::HttpEndpoint;
use crate::gateways::{Server, remove_credentials};

pub(crate) const DEFAULT_RETRY_TIMEOUT: Duration = Duration::from_secs(120);
pub(crate) const FIRST_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Doubles each time that it expires, so that a slow server still succeeds and a lost response is noticed early.
const FIRST_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub(crate) struct Deadline {
    start_time: Instant,
    timeout: Duration,
}

impl Deadline {
    pub fn new(timeout: Duration) -> Self {
        Self { start_time: Instant::now(), timeout }
    }

    pub fn get_elapsed(&self) -> Duration {
        self.start_time.elapsed()
    }

    pub fn get_remaining(&self) -> Duration {
        self.timeout.saturating_sub(self.get_elapsed())
    }

    pub fn create_error(&self, url: &str, source: Error) -> Error {
        Error::RetryTimeout {
            url: remove_credentials(url),
            timeout: self.timeout,
            write: None,
            source: source.into(),
        }
    }
}

/// Another server may have taken a gateway's address, so such a refusal is final only if all gateways answer so.
fn is_access_refused(error: &Error) -> bool {
    matches!(error.get_status(), Some(401 | 403 | 421))
}

/// Repeats `send_attempt`, which must be idempotent, until it succeeds, is refused, or `deadline` has passed.
/// It waits only after an attempt has failed on every server.
pub(crate) async fn retry_request<'a, T, F>(
    endpoint: &'a HttpEndpoint,
    deadline: Deadline,
    mut send_attempt: impl FnMut(&'a Server) -> F,
) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    let pool = &endpoint.pool;
    let (mut backoff, mut attempt_timeout) = (FIRST_RETRY_DELAY, FIRST_ATTEMPT_TIMEOUT);
    loop {
        // Jitter keeps the clients of a restarted gateway from returning all at once.
        let mut delay = backoff.mul_f64(rand::random_range(0.5..=1.0));
        let (mut index, mut untried_count) = (pool.get_current_index(), pool.servers.len());
        let (mut has_timeout, mut retryable_error) = (false, None);
        let error = loop {
            let timeout = attempt_timeout.min(deadline.get_remaining());
            let error = match tokio::time::timeout(timeout, send_attempt(&pool.servers[index])).await {
                Ok(Err(error)) if error.is_retryable() || is_access_refused(&error) => error,
                Ok(result) => return result,
                Err(_) => {
                    has_timeout = true;
                    endpoint.replace_connections()?;
                    Error::AttemptTimeout(timeout)
                }
            };
            delay = delay.max(error.get_retry_after());
            // All gateways share one queue for keyed writes, so a 429 is no reason to change.
            if matches!(error.get_status(), Some(408 | 429)) {
                break error;
            }
            (index, untried_count) = (pool.fail_over(index), untried_count - 1);
            let is_last = untried_count == 0 || deadline.get_remaining().is_zero();
            if !is_access_refused(&error) {
                retryable_error = Some(error);
            } else if is_last && retryable_error.is_none() {
                return Err(error);
            }
            if let Some(error) = retryable_error.take_if(|_| is_last) {
                break error;
            }
        };
        tokio::time::sleep(delay.min(deadline.get_remaining())).await;
        if deadline.get_remaining().is_zero() {
            return Err(deadline.create_error(&pool.get_current().url, error));
        }
        backoff = MAX_RETRY_DELAY.min(backoff * 2);
        if has_timeout {
            attempt_timeout *= 2;
        }
    }
}
