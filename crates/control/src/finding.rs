//! Defects of the app, as reports list them, and the scenario's settings for them.

use std::fmt;

use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize};

use crate::input::{FieldError, Name, check_field};

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    JsonSchema,
    strum::Display,
    strum::VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum FindingName {
    /// The app saved the same records again under another idempotency key, or none, after an unknown outcome
    DuplicateWrite,
    /// The app never learned the outcome of a write, by a retry or by reading it back
    AbandonedWrite,
    /// The app saved two draws with one `id` and `key`
    RepeatedDrawId,
    /// The app saved a draw on a later round while an earlier one on its key was pending and overdue
    Redraw,
    /// The app first sent a bet after a draw on its key was saved, while that draw was pending
    BetAfterDraw,
    /// The app took records, heights, draws or values from one validator or operator
    UnverifiedRead,
}

impl<'de> Deserialize<'de> for FindingName {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Name::deserialize(deserializer).map(|name| name.0)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finding {
    pub name: FindingName,
    pub positions: Vec<u64>,
    /// What happened, followed by one sentence on the fix.
    pub detail: String,
    /// The description of the fault that provoked it.
    pub fault: Option<String>,
}

/// Everything but the name. The detail names the first positions.
impl fmt::Display for Finding {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.detail)?;
        self.fault.iter().try_for_each(|fault| write!(formatter, " Provoked by {fault}."))
    }
}

/// Adapts the findings to an app's records.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct FindingSettings {
    /// The findings that are not reported
    pub ignore: Vec<FindingName>,
    /// The record kinds that are bets
    pub bet_kinds: Vec<String>,
    /// A JSON pointer into `data`, such as "/hand_id". Records with one key belong together only if they have the same value there
    pub scope: Option<String>,
}

impl Default for FindingSettings {
    fn default() -> Self {
        Self { ignore: Vec::new(), bet_kinds: vec!["bet".to_owned()], scope: None }
    }
}

impl FindingSettings {
    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }

    pub(crate) fn validate_fields(&self) -> Result<(), FieldError> {
        if let Some(scope) = &self.scope {
            let is_pointer = scope.starts_with('/');
            check_field!(
                is_pointer,
                "findings.scope",
                "is {scope:?}; expected a JSON pointer into `data`, such as \"/hand_id\""
            );
        }
        Ok(())
    }
}
