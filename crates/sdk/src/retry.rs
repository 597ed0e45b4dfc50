//! The retry policy, which is the same in every SDK.

use std::time::Duration;

use tokio::time::Instant;

use crate::Error;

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

    pub fn get_remaining(&self) -> Duration {
        self.timeout.saturating_sub(self.start_time.elapsed())
    }

    pub fn create_error(&self, url: &str, source: Error) -> Error {
        Error::RetryTimeout { url: url.to_owned(), timeout: self.timeout, write: None, source: source.into() }
    }
}

/// Repeats `send_attempt`, which must be idempotent, until it succeeds, is refused, or `deadline` has passed.
pub(crate) async fn retry_request<T, F>(
    url: &str,
    deadline: Deadline,
    mut send_attempt: impl FnMut() -> F,
) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    let (mut backoff, mut attempt_timeout) = (FIRST_RETRY_DELAY, FIRST_ATTEMPT_TIMEOUT);
    loop {
        let timeout = attempt_timeout.min(deadline.get_remaining());
        let error = match tokio::time::timeout(timeout, send_attempt()).await {
            Ok(Err(error)) if error.is_retryable() => error,
            Ok(result) => return result,
            Err(_) => {
                attempt_timeout *= 2;
                Error::AttemptTimeout(timeout)
            }
        };
        // Jitter keeps the clients of a restarted gateway from returning all at once.
        let delay = backoff.mul_f64(rand::random_range(0.5..=1.0)).max(error.get_retry_after());
        tokio::time::sleep(delay.min(deadline.get_remaining())).await;
        if deadline.get_remaining().is_zero() {
            return Err(deadline.create_error(url, error));
        }
        backoff = MAX_RETRY_DELAY.min(backoff * 2);
    }
}
