//! The errors of the SDK.

use std::time::Duration;

use wildgate_api::Problem;
use wildgate_types::{Position, Round};

use crate::WriteIdentity;

#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The server answered with an error status.
    #[error(transparent)]
    Problem(#[from] Problem),
    #[error(transparent)]
    Transport(#[from] reqwest::Error),
    #[error("invalid JSON: {0}")]
    Json(#[from] serde_json::Error),
    /// The record was refused before it was sent.
    #[error(transparent)]
    Record(#[from] wildgate_payload::RecordError),
    #[error("url {0:?} is not an http or https URL")]
    Url(String),
    #[error("the idempotency key {0:?} has a control character, or a leading or trailing space")]
    IdempotencyKey(String),
    /// If the request was a write, it may still be saved; repeating the call with `write` saves it at most once.
    #[error("no answer from {url} within the retry timeout of {timeout:?}{}", describe_write(write))]
    RetryTimeout { url: String, timeout: Duration, write: Option<WriteIdentity>, source: Box<Error> },
    /// The `source` of a `RetryTimeout`.
    #[error("no response within {0:?}")]
    AttemptTimeout(Duration),
    #[error("the draw at position {position} is still pending after {timeout:?}")]
    DrawTimeout { position: Position, timeout: Duration },
    #[error("the record stream has position {actual}; expected {expected}")]
    StreamGap { actual: Position, expected: Position },
    #[error("an event of the record stream has more than {0} bytes")]
    EventSize(usize),
    /// The failure of the request that a `Batcher` put this record in.
    #[error(transparent)]
    Batch(std::sync::Arc<Error>),
    #[error("the batcher's task has ended")]
    BatcherClosed,
    /// Starting, finding, faulting or stopping a network failed.
    #[error(transparent)]
    Network(#[from] anyhow::Error),
}

fn describe_write(write: &Option<WriteIdentity>) -> String {
    let Some(WriteIdentity { idempotency_key, round }) = write else { return String::new() };
    let round = round.map(|round| format!(" and round {round}")).unwrap_or_default();
    format!(
        "; the write may still be saved, so repeat it with the idempotency key {idempotency_key:?}{round}"
    )
}

impl Error {
    /// The write that timed out and may still be saved.
    pub fn get_unresolved_write(&self) -> Option<&WriteIdentity> {
        match self {
            Self::RetryTimeout { write, .. } => write.as_ref(),
            Self::Batch(error) => error.get_unresolved_write(),
            _ => None,
        }
    }

    pub(crate) fn with_write(mut self, idempotency_key: &str, round: Option<Round>) -> Self {
        if let Self::RetryTimeout { write, .. } = &mut self {
            *write = Some(WriteIdentity { idempotency_key: idempotency_key.to_owned(), round });
        }
        self
    }

    /// Whether a write may have been admitted although its attempt ended with this error.
    pub(crate) fn is_outcome_unknown(&self) -> bool {
        match self {
            Self::Problem(problem) => problem.status >= 500 && problem.status != 503,
            Self::Transport(error) => !error.is_connect() && !error.is_builder(),
            _ => true,
        }
    }

    pub(crate) fn get_retry_after(&self) -> Duration {
        let Self::Problem(problem) = self else { return Duration::ZERO };
        Duration::from_secs(problem.get_retry_after_s().unwrap_or(0).into())
    }

    /// The HTTP status, if the server refused the request.
    pub fn get_status(&self) -> Option<u16> {
        match self {
            Self::Problem(problem) => Some(problem.status),
            Self::Batch(error) => error.get_status(),
            _ => None,
        }
    }

    /// Whether the same request may succeed later.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::Problem(problem) => matches!(problem.status, 408 | 429 | 502 | 503 | 504),
            Self::Transport(error) => !error.is_builder(),
            _ => false,
        }
    }
}
