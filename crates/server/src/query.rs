//! Parses query strings and path segments, with errors that name the parameter and its value.

use std::fmt::Display;
use std::time::Duration;

use axum::extract::{FromRequestParts, Query};
use axum::http::request::Parts;
use axum::http::{StatusCode, Uri};
use wildgate_api::Problem;
use wildgate_api::schema::Order;
use wildgate_payload::LabelFilter;
use wildgate_types::Position;

use crate::descending_scan::LAST_POSITION;
use crate::scan::{Scan, ScanFormat};

pub const DEFAULT_PAGE_LIMIT: u64 = 1_000;
/// Longer waits are shortened, so that a request does not outlive the proxies on its path.
const MAX_WAIT: Duration = Duration::from_secs(60);

pub struct QueryParameters(Vec<(String, String)>);

impl<S: Sync> FromRequestParts<S> for QueryParameters {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        Self::parse_uri(&parts.uri)
    }
}

impl QueryParameters {
    pub fn parse_uri(uri: &Uri) -> Result<Self, Problem> {
        let Query(pairs) = Query::try_from_uri(uri).map_err(create_bad_request)?;
        Ok(Self(pairs))
    }

    /// A misspelled parameter would otherwise select the default silently.
    pub fn check_names(&self, expected: &[&str]) -> Result<(), Problem> {
        for (index, (name, _)) in self.0.iter().enumerate() {
            if !expected.contains(&name.as_str()) {
                return Err(create_bad_request(format!(
                    "unknown query parameter {name:?}; expected {expected:?}"
                )));
            }
            if self.0[..index].iter().any(|(earlier, _)| earlier == name) {
                return Err(create_bad_request(format!("query parameter {name} is repeated")));
            }
        }
        Ok(())
    }

    pub fn get_value(&self, name: &str) -> Option<&str> {
        self.0.iter().find(|(key, _)| key == name).map(|(_, value)| value.as_str())
    }

    pub fn parse_from(&self) -> Result<u64, Problem> {
        self.get_value("from").map_or(Ok(0), |value| parse_integer("from", value))
    }

    /// Returns `from`, and `limit` reduced to `max_limit`.
    pub fn parse_page(&self, max_limit: usize) -> Result<(u64, usize), Problem> {
        let limit =
            self.get_value("limit").map_or(Ok(DEFAULT_PAGE_LIMIT), |value| parse_integer("limit", value))?;
        if limit == 0 {
            return Err(create_bad_request("limit is 0; expected at least 1"));
        }
        Ok((self.parse_from()?, limit.min(max_limit as u64) as usize))
    }

    /// The scan for a page of at most `max_limit` entries.
    pub(crate) fn parse_page_scan(
        &self,
        format: &'static ScanFormat,
        max_limit: usize,
    ) -> Result<(Scan, Order), Problem> {
        self.check_names(&["from", "limit", "key", "key_prefix", "kind", "order"])?;
        let ((from, limit), order) = (self.parse_page(max_limit)?, self.parse_order()?);
        let starts_at_end = order == Order::Desc && self.get_value("from").is_none();
        let position = if starts_at_end { LAST_POSITION } else { Position(from) };
        Ok((Scan { format, filter: self.parse_filter(), position, limit }, order))
    }

    fn parse_order(&self) -> Result<Order, Problem> {
        match self.get_value("order") {
            None => Ok(Order::Asc),
            Some(value) if value.eq_ignore_ascii_case("asc") => Ok(Order::Asc),
            Some(value) if value.eq_ignore_ascii_case("desc") => Ok(Order::Desc),
            Some(value) => Err(create_bad_request(format!("order is {value:?}; expected asc or desc"))),
        }
    }

    pub fn parse_filter(&self) -> LabelFilter {
        LabelFilter::new(self.get_value("kind"), self.get_value("key"))
            .with_key_prefix(self.get_value("key_prefix"))
    }

    /// A duration with a unit, or a number of seconds.
    pub fn parse_wait(&self) -> Result<Duration, Problem> {
        self.check_names(&["wait"])?;
        let Some(value) = self.get_value("wait") else { return Ok(Duration::ZERO) };
        let has_unit = !value.ends_with(|last: char| last.is_ascii_digit());
        let text = value.to_ascii_lowercase() + if has_unit { "" } else { "s" };
        let wait = text.parse::<jiff::SignedDuration>().and_then(Duration::try_from).map_err(|error| {
            create_bad_request(format!(
                "wait is {value:?}; expected a duration such as 500ms or 10s: {error}"
            ))
        })?;
        Ok(wait.min(MAX_WAIT))
    }
}

/// Accepts the non-negative range of OpenAPI's `int64`.
pub(crate) fn parse_integer(name: &str, value: &str) -> Result<u64, Problem> {
    let integer = value.parse::<i64>().ok().and_then(|integer| integer.try_into().ok());
    integer.ok_or_else(|| {
        create_bad_request(format!("{name} is {value:?}; expected an integer from 0 to 2^63 - 1"))
    })
}

fn create_bad_request(detail: impl Display) -> Problem {
    Problem::new(StatusCode::BAD_REQUEST, detail)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_wait(value: &str) -> Option<Duration> {
        QueryParameters(vec![("wait".to_owned(), value.to_owned())]).parse_wait().ok()
    }

    #[test]
    fn wait_accepts_common_spellings_up_to_the_limit() {
        for value in ["1500ms", "1.5", "1.5S", "1s 500ms", "1.5 seconds"] {
            assert_eq!(parse_wait(value), Some(Duration::from_millis(1_500)), "{value}");
        }
        assert_eq!(parse_wait("0"), Some(Duration::ZERO));
        assert_eq!(parse_wait("2h"), Some(MAX_WAIT));
    }

    #[test]
    fn wait_refuses_negative_and_overflowing_values() {
        for value in ["", "soon", "-1s", "18446744073709551615s1000ms", "9223372036854775807s1000ms"] {
            assert_eq!(parse_wait(value), None, "{value}");
        }
    }
}
