//! Errors as `application/problem+json` (RFC 9457).

use std::num::NonZero;

use axum_core::response::{IntoResponse, Response};
use http::{HeaderValue, StatusCode, header};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use wildgate_types::{Height, Position};

use crate::Receipt;

pub const PROBLEM_CONTENT_TYPE: &str = "application/problem+json";

/// The body of every error response.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{status} {title}: {detail}")]
pub struct Problem {
    /// The reason phrase of `status`.
    pub title: String,
    pub status: u16,
    /// Names the field and the value that caused the error.
    pub detail: String,
    /// The cause of a write's 422.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub code: Option<ProblemCode>,
    /// With `idempotency_key_reused`, the receipt of the key's first request.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub receipt: Option<Receipt>,
    /// With 410 for a position, the first one that this node still has.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = u64, required = false)]
    first_position: Option<NonZero<u64>>,
    /// With 410 for a height, the first one that this node still has.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = u64, required = false)]
    first_height: Option<NonZero<u64>>,
    #[serde(skip)]
    retry_after_s: u32,
    /// With an `Option`, the padding would make every `Result` with a problem 8 bytes larger.
    #[serde(skip)]
    has_retry_after: bool,
    /// The fault that caused it. It is known only in the gateway.
    #[serde(skip)]
    pub fault_id: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ProblemCode {
    RoundDue,
    IdempotencyKeyReused,
    RetryWindowExpired,
}

impl Problem {
    pub fn new(status: StatusCode, detail: impl ToString) -> Self {
        let title = status.canonical_reason().unwrap_or("Error").to_owned();
        Self {
            title,
            status: status.as_u16(),
            detail: detail.to_string(),
            code: None,
            receipt: None,
            first_position: None,
            first_height: None,
            retry_after_s: 0,
            has_retry_after: false,
            fault_id: None,
        }
    }

    /// The 422 of a write.
    pub fn create_unprocessable(code: ProblemCode, receipt: Option<Receipt>, detail: impl ToString) -> Self {
        Self { code: Some(code), receipt, ..Self::new(StatusCode::UNPROCESSABLE_ENTITY, detail) }
    }

    pub fn create_removed_position(position: Position, first_position: Position) -> Self {
        let detail = format!(
            "position {position} was removed by `retain`; the log now starts at position {first_position}"
        );
        let mut problem = Self::new(StatusCode::GONE, detail);
        problem.first_position = NonZero::new(first_position.0);
        problem
    }

    pub fn create_removed_height(height: Height, first_height: Height) -> Self {
        let detail =
            format!("height {height} was removed by `retain`; the log now starts at height {first_height}");
        let mut problem = Self::new(StatusCode::GONE, detail);
        problem.first_height = NonZero::new(first_height.0);
        problem
    }

    /// For a descending page whose `from` another node may have, so that the records in between are not skipped.
    pub fn create_beyond_log(from: u64, record_count: u64) -> Self {
        Self::create_unavailable(format!(
            "`from` is {from}, but this node's log ends before position {record_count}; retry, or omit `from` to \
             start at its last record"
        ))
    }

    /// A 503 for a condition that is expected to end.
    pub fn create_unavailable(detail: impl ToString) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, detail).with_retry_after(1)
    }

    #[must_use]
    pub fn with_retry_after(self, seconds: u32) -> Self {
        Self { retry_after_s: seconds, has_retry_after: true, ..self }
    }

    #[must_use]
    pub fn with_fault(self, fault_id: u64) -> Self {
        Self { fault_id: Some(fault_id), ..self }
    }

    pub fn get_retry_after_s(&self) -> Option<u32> {
        self.has_retry_after.then_some(self.retry_after_s)
    }

    pub fn get_first_position(&self) -> Option<Position> {
        self.first_position.map(|position| Position(position.get()))
    }

    pub fn get_first_height(&self) -> Option<Height> {
        self.first_height.map(|height| Height(height.get()))
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.status).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
        let content_type = [(header::CONTENT_TYPE, HeaderValue::from_static(PROBLEM_CONTENT_TYPE))];
        let body = serde_json::to_string(&self).expect("a problem has only strings and integers");
        let mut response = (status, content_type, body).into_response();
        if let Some(seconds) = self.get_retry_after_s() {
            response.headers_mut().insert(header::RETRY_AFTER, seconds.into());
        }
        if status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        // For the trace of a read.
        if status == StatusCode::SERVICE_UNAVAILABLE {
            response.extensions_mut().insert(self);
        }
        response
    }
}
