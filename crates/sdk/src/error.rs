//! The errors of the SDK.

use std::time::Duration;

use wildgate_api::{Problem, ProblemCode, Receipt};
use wildgate_types::counts::format_count;
use wildgate_types::{Position, Round};

use crate::{Client, Record, WriteIdentity};

/// The starts of the `detail` with which the gateway refuses a request's body or key at every attempt.
const CONTENT_REFUSAL_PREFIXES: [&str; 6] = [
    "records[",
    "request body: ",
    "the request has ",
    "the request body has ",
    "the JSON text ",
    "the header Idempotency-Key starts ",
];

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
    /// The request timed out, or a write ended earlier with an unknown outcome. If `write` is set, it may be saved, and
    /// repeating the call with it saves it at most once; on a network with `retain`, only within `retry_window_s`.
    #[error("{}{}", describe_attempts(url, *timeout, write.is_some(), source), describe_write(write.as_ref(), source))]
    RetryTimeout { url: String, timeout: Duration, write: Option<WriteIdentity>, source: Box<Error> },
    /// `submit_in_batches` saved its first `saved_count` records. See [`Error::get_unresolved_write`] for the others.
    #[error("the first {saved_count} records are saved")]
    PartialWrite { receipts: Vec<Receipt>, saved_count: usize, source: Box<Error> },
    /// The `source` of a `RetryTimeout`.
    #[error("the receipt has record_count {0}, which is not that of the request")]
    ReceiptCount(u32),
    /// The `source` of a `RetryTimeout`.
    #[error("no response within {0:?}")]
    AttemptTimeout(Duration),
    /// The `source` of a `RetryTimeout`.
    #[error("the connection closed before the end of the response")]
    TruncatedResponse,
    #[error("the draw at position {position} is still pending after {timeout:?}")]
    DrawTimeout { position: Position, timeout: Duration },
    #[error("the record stream has position {actual}; expected {expected}")]
    StreamGap { actual: Position, expected: Position },
    #[error("an event of the record stream has more than {0} bytes")]
    EventSize(usize),
    /// The failure of the request that a `Batcher` put this record in.
    #[error(transparent)]
    Batch(std::sync::Arc<Error>),
    /// In a `Batch`: the request's outcome is unknown, and the batcher has stopped.
    #[error("the batcher has stopped at a request of {}, which must be resent together", format_count(records.len() as u64, "record"))]
    UnresolvedBatch { records: Vec<Record>, source: Box<Error> },
    #[error("the batcher's task has ended")]
    BatcherClosed,
    /// A majority has stored the start or the end of faults, but `unreachable_machines` may not have applied it. They
    /// apply it once they answer. `fault_id` is `None` after `heal_faults`.
    #[error("the change of faults is stored, but these machines have not confirmed it: {}", unreachable_machines.join(", "))]
    UnconfirmedFault { fault_id: Option<wildgate_scenario::FaultId>, unreachable_machines: Vec<String> },
    /// Starting, finding, faulting or stopping a network failed.
    #[error(transparent)]
    Network(#[from] anyhow::Error),
}

fn describe_attempts(url: &str, timeout: Duration, has_write: bool, source: &Error) -> String {
    if has_write && source.is_final() {
        return format!("no receipt from {url}");
    }
    format!("no answer from {url} within the retry timeout of {timeout:?}")
}

fn describe_write(write: Option<&WriteIdentity>, source: &Error) -> String {
    let Some(WriteIdentity { idempotency_key, round }) = write else { return String::new() };
    let round = round.map(|round| format!(" and round {round}")).unwrap_or_default();
    if source.is_retry_window_expired() {
        return format!(
            "; the retry window has expired, so a repeat with the idempotency key {idempotency_key:?} could save it twice"
        );
    }
    format!(
        "; the write may still be saved, so repeat it with the idempotency key {idempotency_key:?}{round}"
    )
}

/// The index of the record that the gateway refused, and the rest of the `detail`.
fn split_record_index(problem: &Problem) -> Option<(usize, &str)> {
    let (index, cause) = problem.detail.strip_prefix("records[")?.split_once(']')?;
    Some((index.parse().ok()?, cause))
}

impl Error {
    /// The write that got no receipt and may still be saved.
    pub fn get_unresolved_write(&self) -> Option<&WriteIdentity> {
        match self {
            Self::RetryTimeout { write, .. } => write.as_ref(),
            Self::PartialWrite { source, .. } | Self::UnresolvedBatch { source, .. } => {
                source.get_unresolved_write()
            }
            Self::Batch(error) => error.get_unresolved_write(),
            _ => None,
        }
    }

    /// Whether the network may have forgotten the write's key, so that the write must not be repeated.
    pub fn is_retry_window_expired(&self) -> bool {
        match self {
            Self::Problem(problem) => problem.code == Some(ProblemCode::RetryWindowExpired),
            Self::RetryTimeout { source, .. }
            | Self::PartialWrite { source, .. }
            | Self::UnresolvedBatch { source, .. } => source.is_retry_window_expired(),
            Self::Batch(error) => error.is_retry_window_expired(),
            _ => false,
        }
    }

    /// All records of a `Batcher`'s unresolved write, for [`crate::Client::resend_records`].
    pub fn get_unresolved_records(&self) -> Option<&[Record]> {
        match self {
            Self::UnresolvedBatch { records, .. } => Some(records),
            Self::Batch(error) => error.get_unresolved_records(),
            _ => None,
        }
    }

    /// Makes this the error of a write that may still be saved.
    pub(crate) fn with_write(self, client: &Client, idempotency_key: &str, round: Option<Round>) -> Self {
        match self {
            Self::RetryTimeout { url, timeout, source, .. } => {
                let write = Some(WriteIdentity { idempotency_key: idempotency_key.to_owned(), round });
                Self::RetryTimeout { url, timeout, write, source }
            }
            source => {
                let error = client.endpoint.create_deadline().create_error(client.get_url(), source);
                error.with_write(client, idempotency_key, round)
            }
        }
    }

    /// For an error of [`Client::submit_draw`] whose key was generated for that call. Returns the refusal itself if no
    /// attempt of the call can have been admitted.
    #[must_use]
    pub fn resolve_new_draw(self) -> Self {
        match self {
            Self::RetryTimeout { write: Some(WriteIdentity { round: None, .. }), source, .. }
                if source.is_final() =>
            {
                *source
            }
            error => error,
        }
    }

    /// Whether an attempt with this error ends the retries.
    pub(crate) fn is_final(&self) -> bool {
        !self.is_retryable() && !matches!(self, Self::AttemptTimeout(_))
    }

    /// Whether the gateway refused the records themselves, so that it has saved no earlier attempt either.
    pub(crate) fn is_content_refused(&self) -> bool {
        let Self::Problem(problem) = self else { return false };
        problem.code.is_some_and(|code| code != ProblemCode::RetryWindowExpired)
            || CONTENT_REFUSAL_PREFIXES.iter().any(|prefix| problem.detail.starts_with(prefix))
    }

    /// Whether no gateway can have admitted an attempt with the same body.
    pub(crate) fn is_body_invalid(&self) -> bool {
        matches!(self, Self::Problem(problem) if problem.code.is_none()) && self.is_content_refused()
    }

    /// Whether the gateway refused the records after a lookup of their key. It reads no oversized body.
    pub(crate) fn is_key_checked(&self) -> bool {
        matches!(self, Self::Problem(problem) if !problem.detail.starts_with("the request body has "))
            && self.is_content_refused()
    }

    /// Makes the record index in a request's error relative to the whole input.
    pub(crate) fn offset_record_index(mut self, offset: usize) -> Self {
        if let Self::Problem(problem) = &mut self
            && let Some((index, cause)) = split_record_index(problem)
        {
            problem.detail = format!("records[{}]{cause}", offset.saturating_add(index));
        }
        self
    }

    pub(crate) fn is_connect_error(&self) -> bool {
        matches!(self, Self::Transport(error) if error.is_connect())
    }

    /// Whether a write may have been admitted although its attempt ended with this error.
    pub(crate) fn is_outcome_unknown(&self) -> bool {
        match self {
            // Only the body of a 422 tells whether the key's write is saved, and a proxy may have cut it.
            Self::Problem(problem) if problem.status == 422 => !self.is_content_refused(),
            Self::Problem(problem) => problem.status >= 500 && problem.status != 503,
            Self::Transport(error) => !error.is_connect() && !error.is_builder(),
            _ => true,
        }
    }

    pub(crate) fn get_retry_after(&self) -> Duration {
        let Self::Problem(problem) = self else { return Duration::ZERO };
        Duration::from_secs(problem.get_retry_after_s().unwrap_or(0).into())
    }

    /// Where the log now starts, if `retain` has removed the position of a read.
    pub fn get_first_position(&self) -> Option<Position> {
        let Self::Problem(problem) = self else { return None };
        problem.get_first_position()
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
            Self::TruncatedResponse => true,
            _ => false,
        }
    }
}
