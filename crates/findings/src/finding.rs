//! Defects of the app, as the control API and the reports list them.

use std::collections::BTreeMap;
use std::fmt;

use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize};
use wildgate_types::names::Name;

/// A list has at most this many findings of one name.
pub const MAX_FINDING_COUNT: usize = 100;
pub(crate) const MAX_POSITION_COUNT: usize = 100;
pub(crate) const MAX_RECORD_COUNT: usize = 3;
const MAX_RECORD_BYTES: usize = 1_000;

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
    /// The app stopped waiting for a pending and overdue draw, and repeated it on a later round
    Redraw,
    /// The app first sent a bet after a draw on its key was saved, while that draw was pending
    BetAfterDraw,
    /// The app took records, heights, draws or values from one validator or operator
    UnverifiedRead,
    /// The app repeated a refused request many times before its `Retry-After` had passed
    RetryStorm,
}

impl<'de> Deserialize<'de> for FindingName {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Name::deserialize(deserializer).map(|name| name.0)
    }
}

impl FindingName {
    /// One sentence.
    pub fn describe_fix(self) -> &'static str {
        match self {
            Self::DuplicateWrite => {
                "Choose one Idempotency-Key for each write, and send that same key with every retry."
            }
            Self::AbandonedWrite => {
                "After a 504, a timeout or a lost connection, retry with the same Idempotency-Key until there is an answer."
            }
            Self::RepeatedDrawId => {
                "Give each draw its own id, and after an unknown outcome resend the same record with the same Idempotency-Key."
            }
            Self::Redraw => {
                "Keep waiting for the first draw, because whoever can delay a round could choose between the two outcomes."
            }
            Self::BetAfterDraw => {
                "Close the bets before you send the draw, because its value is public before it is ready."
            }
            Self::UnverifiedRead => "Read through the gateway, which verifies every answer.",
            Self::RetryStorm => {
                "After a 429 or 503, wait for the time in Retry-After before the next attempt."
            }
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Finding {
    pub name: FindingName,
    pub positions: Vec<u64>,
    /// What happened, followed by one sentence on the fix.
    pub detail: String,
    /// The description of the fault that provoked it.
    pub fault: Option<String>,
    /// The record's key or, for a read, the key in its filter.
    pub key: Option<String>,
    pub kind: Option<String>,
    pub idempotency_key: Option<String>,
    /// When the request arrived; `None` for a finding from the log alone.
    pub time_unix_ms: Option<u64>,
    /// The text of the first three records, each cut to 1,000 bytes.
    #[serde(default)]
    pub records: Vec<String>,
    /// The test that used `key` at that time.
    pub test: Option<String>,
}

impl Finding {
    /// `event` is a sentence without its period.
    pub fn new(
        name: FindingName,
        positions: impl IntoIterator<Item = u64>,
        event: impl fmt::Display,
    ) -> Self {
        Self {
            name,
            positions: positions.into_iter().take(MAX_POSITION_COUNT).collect(),
            detail: format!("{event}. {}", name.describe_fix()),
            fault: None,
            key: None,
            kind: None,
            idempotency_key: None,
            time_unix_ms: None,
            records: Vec::new(),
            test: None,
        }
    }

    /// `detail` without the fix.
    pub fn get_event(&self) -> &str {
        self.detail.trim_end_matches(self.name.describe_fix()).trim_end()
    }

    /// Everything but the name and the fix, which all findings of one name share.
    pub fn describe_event(&self) -> String {
        let mut text = self.get_event().to_owned();
        // Quoted, because an app's text may have control characters.
        text.extend(self.key.iter().map(|key| format!(" Key: {key:?}.")));
        text.extend(self.test.iter().map(|test| format!(" Test: {test:?}.")));
        text.extend(self.fault.iter().map(|fault| format!(" Provoked by {fault}.")));
        text
    }
}

pub(crate) fn cut_record(text: &[u8]) -> String {
    let text = String::from_utf8_lossy(&text[..text.len().min(MAX_RECORD_BYTES + 4)]);
    text[..text.floor_char_boundary(MAX_RECORD_BYTES)].to_owned()
}

/// The body of `GET {control_url}/v1/findings`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default)]
pub struct FindingList {
    /// At most 100 of one name, in the order of their first positions.
    pub findings: Vec<Finding>,
    /// The number of findings of each name, including those that are not listed.
    #[schemars(with = "BTreeMap<String, u64>")]
    pub finding_counts: BTreeMap<FindingName, u64>,
    /// The requests that may be a defect, and could not be checked.
    pub unchecked_request_count: u64,
    /// The part of `unchecked_request_count` whose record keys are lost. It is the same for every `key`.
    pub unattributed_request_count: u64,
}

impl FindingList {
    pub fn add_finding(&mut self, finding: Finding) {
        let count = self.finding_counts.entry(finding.name).or_default();
        *count += 1;
        if *count <= MAX_FINDING_COUNT as u64 {
            let get_order = |finding: &Finding| (finding.positions.first().copied(), finding.name);
            let index = self.findings.partition_point(|other| get_order(other) <= get_order(&finding));
            self.findings.insert(index, finding);
        }
    }

    pub fn count_findings(&self) -> u64 {
        self.finding_counts.values().sum()
    }

    /// Each name with its total count and its listed findings.
    pub fn list_groups(&self) -> impl Iterator<Item = (FindingName, u64, Vec<&Finding>)> {
        self.finding_counts.iter().map(|(&name, &count)| {
            (name, count, self.findings.iter().filter(|finding| finding.name == name).collect())
        })
    }

    /// Adds the findings with `name` that only `other` has.
    pub fn merge_group(&mut self, name: FindingName, other: &Self) {
        let Some(&other_count) = other.finding_counts.get(&name) else { return };
        let total_count = self.finding_counts.get(&name).map_or(other_count, |count| other_count.max(*count));
        for finding in other.findings.iter().filter(|finding| finding.name == name) {
            // The last position identifies it: a list that has forgotten the first record names a later one.
            let is_same =
                |own: &Finding| own.name == name && own.positions.last() == finding.positions.last();
            if !self.findings.iter().any(is_same) {
                self.add_finding(finding.clone());
            }
        }
        self.finding_counts.insert(name, total_count);
    }
}

/// For a terminal: each name with its fix and its first findings. Every line ends with a line break.
impl fmt::Display for FindingList {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        const MAX_PRINTED_COUNT: usize = 5;
        for (name, count, findings) in self.list_groups() {
            writeln!(formatter, "finding {name} ({count}): {}", name.describe_fix())?;
            for finding in findings.iter().take(MAX_PRINTED_COUNT) {
                writeln!(formatter, "  {}", finding.describe_event())?;
            }
            if let other_count @ 1.. = count.saturating_sub(MAX_PRINTED_COUNT as u64) {
                writeln!(formatter, "  and {other_count} more; --json lists up to {MAX_FINDING_COUNT}")?;
            }
        }
        Ok(())
    }
}
