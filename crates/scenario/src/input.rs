//! Durations and host names as users write them in scenario files, arguments and requests.

use std::borrow::Cow;
use std::fmt::{self, Display};
use std::str::FromStr;
use std::time::Duration;

use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
pub(crate) use wildgate_types::names::{Name, normalize_name, parse_name, suggest_name};

const MAX_TIME_SPAN_DAYS: i128 = 3_650;

/// A signed duration with millisecond resolution, written with a unit: `250ms`, `-2s`, `1m 30s`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct TimeSpan {
    pub milliseconds: i64,
}

impl TimeSpan {
    pub const fn from_milliseconds(milliseconds: i64) -> Self {
        Self { milliseconds }
    }

    /// A negative span yields zero.
    pub fn to_duration(self) -> Duration {
        Duration::from_millis(self.milliseconds.max(0).unsigned_abs())
    }
}

impl From<Duration> for TimeSpan {
    fn from(duration: Duration) -> Self {
        Self::from_milliseconds(duration.as_millis() as i64)
    }
}

impl FromStr for TimeSpan {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let normalized = text.trim().to_lowercase();
        if normalized == "0" {
            return Ok(Self::default());
        }
        let count_digits = |text: &str| text.bytes().take_while(u8::is_ascii_digit).count();
        if normalized.split(',').skip(1).any(|rest| count_digits(rest) == 3) {
            return Err(format!(
                "duration {text:?} is ambiguous; omit a thousands separator, or use a decimal point"
            ));
        }
        let duration: jiff::SignedDuration = normalized.parse().map_err(|_| {
            format!("invalid duration {text:?}; expected a number with a unit, such as \"250ms\", \"30s\" or \"2m\"")
        })?;
        if duration.as_millis().abs() > MAX_TIME_SPAN_DAYS * 86_400_000 {
            return Err(format!("duration {text:?} exceeds {MAX_TIME_SPAN_DAYS} days"));
        }
        Ok(Self::from_milliseconds(duration.as_millis() as i64))
    }
}

/// Parses a duration argument that must not be negative.
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    let span: TimeSpan = text.parse()?;
    (span.milliseconds >= 0).then(|| span.to_duration()).ok_or(format!("duration {text:?} is negative"))
}

impl Display for TimeSpan {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.milliseconds {
            milliseconds if milliseconds % 1_000 == 0 => write!(formatter, "{}s", milliseconds / 1_000),
            milliseconds => write!(formatter, "{milliseconds}ms"),
        }
    }
}

impl Serialize for TimeSpan {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for TimeSpan {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct TimeSpanVisitor;
        impl de::Visitor<'_> for TimeSpanVisitor {
            type Value = TimeSpan;

            fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str("a duration with a unit, such as \"250ms\", \"30s\" or \"2m\"")
            }

            fn visit_str<E: de::Error>(self, text: &str) -> Result<TimeSpan, E> {
                text.parse().map_err(E::custom)
            }
        }
        deserializer.deserialize_str(TimeSpanVisitor)
    }
}

impl JsonSchema for TimeSpan {
    fn schema_name() -> Cow<'static, str> {
        "Duration".into()
    }

    fn json_schema(_: &mut SchemaGenerator) -> Schema {
        let description = "A duration with a unit, such as \"250ms\", \"30s\", \"1m 30s\" or \"1.5 min\".";
        json_schema!({"description": description, "type": "string", "examples": ["250ms", "30s", "1m 30s"]})
    }
}

/// Replaces the Rust types and the terms of Serde's data model in a deserialization error.
pub fn translate_type_names(message: &str) -> String {
    const TRANSLATIONS: [(&str, &str); 10] = [
        ("expected a sequence", "expected a list in square brackets"),
        ("expected a boolean", "expected true or false"),
        ("expected u8", "expected an integer from 0 to 255"),
        ("expected u16", "expected an integer from 0 to 65535"),
        ("expected u32", "expected an integer from 0 to 2^32 - 1"),
        ("expected u64", "expected an integer of at least 0"),
        ("expected usize", "expected an integer of at least 0"),
        ("expected i64", "expected an integer"),
        ("expected f64", "expected a number"),
        ("expected struct FaultFields", "expected a fault with a `type`"),
    ];
    TRANSLATIONS.iter().fold(message.to_owned(), |message, (from, to)| message.replace(from, to))
}

/// A value that is well-formed but not allowed. `field` is a path such as `faults.2.delay`.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("`{field}` {problem}")]
pub struct FieldError {
    pub field: String,
    pub problem: String,
}

impl FieldError {
    /// The same error, for the entry `index` of a scenario's `faults`.
    pub fn locate_in_faults(self, index: usize) -> Self {
        Self { field: format!("faults.{index}.{}", self.field), ..self }
    }
}

/// Accepts a DNS name or the IP address of one machine, and returns it in lower case.
pub fn parse_host(host: &str) -> anyhow::Result<String> {
    let is_label = |label: &str| {
        !label.is_empty()
            && label.chars().all(|character| character.is_ascii_alphanumeric() || "-_".contains(character))
    };
    let is_valid = host
        .parse::<std::net::IpAddr>()
        .map_or(host.split('.').all(is_label), |address| !address.is_unspecified());
    anyhow::ensure!(is_valid, "expected a host name or an IP address, without a port");
    Ok(host.to_lowercase())
}

/// Fails with a `FieldError` unless the condition holds.
#[macro_export]
macro_rules! check_field {
    ($condition:expr, $field:expr, $($problem:tt)+) => {
        let is_valid: bool = $condition;
        if !is_valid {
            return Err($crate::input::FieldError { field: $field.to_string(), problem: format!($($problem)+) });
        }
    };
}
pub use check_field;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parse_duration_spellings() {
        for text in [
            "90s",
            "90 S",
            " 90 seconds ",
            "1m30s",
            "1m 30s",
            "1.5 min",
            "1,5 min",
            "1m, 30s",
            "90000ms",
            "PT1M30S",
            "00:01:30",
        ] {
            assert_eq!(text.parse(), Ok(TimeSpan::from_milliseconds(90_000)), "{text}");
        }
        assert_eq!("-250ms".parse(), Ok(TimeSpan::from_milliseconds(-250)));
    }

    #[test]
    fn reject_ambiguous_and_extreme_durations() {
        for text in ["90", "1:30", "1,500ms", "soon", "", "99999999h"] {
            assert!(text.parse::<TimeSpan>().unwrap_err().contains(&format!("{text:?}")), "{text}");
        }
        assert!(parse_duration("-1s").is_err());
    }
}
