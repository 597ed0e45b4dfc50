//! Who has sent a request, by its `User-Agent`.

use http::{HeaderMap, header};

pub const INTERNAL_USER_AGENT: &str = "wildgate-internal";
pub const SDK_USER_AGENT: &str = "wildgate-sdk";

/// Only the app's reads are traced, and selected by faults.
pub fn is_app_request(headers: &HeaderMap) -> bool {
    headers.get(header::USER_AGENT).is_none_or(|value| value != INTERNAL_USER_AGENT)
}

/// An SDK waits for `Retry-After`, so its equal requests before that are separate calls, and no retry storm.
pub fn is_sdk_request(headers: &HeaderMap) -> bool {
    headers.get(header::USER_AGENT).is_some_and(|value| value == SDK_USER_AGENT)
}
