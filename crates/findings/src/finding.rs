//! Defects of the app, as the control API and the reports list them.

use std::collections::BTreeMap;
use std::fmt;

use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize};
use wildgate_payload::write_positioned_record;
use wildgate_trace::Entry;
use wildgate_types::names::Name;
use wildgate_types::{Height, Position};

/// A list has at most this many findings of one name.
pub const MAX_FINDING_COUNT: usize = 100;
pub(crate) const MAX_POSITION_COUNT: usize = 100;
pub(crate) const MAX_RECORD_COUNT: usize = 3;
const MAX_RECORD_BYTES: usize = 1_000;

/// A kind of defect in the app. A finding is proven if the requests show it, and suspected if it depends on a
/// fact that they do not show. Any finding is only suspected if a crash or pause of a gateway, or a
/// half-close behind a proxy, may hide a request or a response.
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
    ///
    /// It applies within 60 s of that outcome. It is only suspected if a page served the first copy in
    /// between, if the app saves those records at other times too, or if a truncated response had status 200.
    /// Writes with one `Wildgate-Operation` need only the same kinds and keys.
    DuplicateWrite,
    /// The app never learned the outcome of a write, by a retry or by reading it back
    ///
    /// It is only suspected if a read served the write, or while the app may still retry: for 1.2 s, or three
    /// times its longest pause. It stays suspected if its test fails in that time, since a test's timeout ends
    /// its requests. It is also only suspected if a truncated response had status 200, or if another
    /// record with its `kind` and `key` may have replaced it, unless it is a bet or a draw. A write that the app
    /// cancels within 1 s is not abandoned.
    AbandonedWrite,
    /// The app saved two draws with one `id` and `key`
    ///
    /// A repeat that Wildgate has seen is always proven. If the ids outgrow their share of `retain`, one
    /// suspected finding says that the oldest were forgotten.
    RepeatedDrawId,
    /// The app stopped waiting for a pending and overdue draw, and repeated it on a later round
    ///
    /// The second draw has the `key`, `kind` and parameters of the first, which was 2 s overdue. It is only
    /// suspected if the app requests the first draw or its beacon value afterwards.
    Redraw,
    /// The app first sent a bet after a draw on its key was saved, while that draw was pending
    ///
    /// It is only suspected if the bet may have arrived earlier or may be a retry, if its key has several
    /// draws and no `scope` is set, or if only one of the two has a pointer of `scope`. A lottery, whose draw
    /// names a round at least two after `next_draw_round`, may take bets until that round is due. With rounds on
    /// demand that is at once, so its bets are suspected.
    BetAfterDraw,
    /// The app took records, heights, draws or values from one validator or operator
    ///
    /// The app read no proof, and did not compare the answers of `f + 1` validators or two operators. It is
    /// only suspected for a beacon round, whose signature the app may verify, if it read a proof from another
    /// node, and if enough nodes gave different positions at different times. It is reported once for each key.
    UnverifiedRead,
    /// The app repeated a refused request many times before its `Retry-After` had passed
    ///
    /// That is 8 times with one idempotency key, or 50 times on one connection. It is only suspected if
    /// the attempts differ in their records, or if several then get an answer or none does, as with separate
    /// tasks. Requests with different values of `Wildgate-Operation` are no repeats.
    RetryStorm,
    /// The app waited for an overdue draw, and never got its outcome
    ///
    /// It is always only suspected.
    AbandonedDraw,
    /// After an unknown outcome, the app sent a draw again without `allow_late`, or on another round
    ///
    /// It is proven only if a resend got `round_due` before the app took the later round. It is reported once
    /// for each key.
    UnsafeDrawRetry,
    /// The app sent the first attempt of a draw with `allow_late`
    ///
    /// It is always only suspected, and is reported once for each key, up to 8,192 keys.
    NeedlessAllowLate,
    /// The app resumed a stream beyond a record that it had not received
    ///
    /// It is proven only if both streams have the same `Wildgate-Operation`. A record that any stream of that
    /// operation has sent counts as received.
    SkippedEvents,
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
            Self::AbandonedDraw => {
                "Keep waiting until the draw is ready, because a refund lets whoever delays a round cancel its outcome."
            }
            Self::UnsafeDrawRetry => {
                "After an unknown outcome, resend the same record with the same Idempotency-Key and allow_late=true."
            }
            Self::NeedlessAllowLate => {
                "Set allow_late only after an unknown outcome, so that a draw on a public round is refused."
            }
            Self::SkippedEvents => "Resume a stream with the id of its last complete event in Last-Event-ID.",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Finding {
    pub name: FindingName,
    /// The records concerned, at most 100.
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
    /// The test that sent the request, if only one can have.
    pub test: Option<String>,
    /// What the trace does not show about a suspected finding; `None` for a proven one.
    #[serde(default)]
    pub open_fact: Option<String>,
    /// The trace entries of its requests, each write with at most 10 of its records.
    #[serde(default)]
    #[schemars(with = "Vec<BTreeMap<String, serde_json::Value>>")]
    pub requests: Vec<Entry>,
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
            open_fact: None,
            requests: Vec::new(),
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
        text.extend(self.open_fact.iter().map(|fact| format!(" The trace does not show {fact}.")));
        escape_controls(&text)
    }
}

pub(crate) fn describe_repeated_id(first_position: u64, second_position: u64, id: &str) -> String {
    format!(
        "The draws at positions {first_position} and {second_position} have the same key and the id {id:?}"
    )
}

/// Each has a position and a round.
pub(crate) fn describe_redraw(first: (u64, u64), second: (u64, u64)) -> String {
    format!(
        "The draw at position {} on round {} repeats the one at position {} on round {}, which was pending and overdue",
        second.0, second.1, first.0, first.1
    )
}

/// An app's `text` for one line of a terminal.
pub fn escape_controls(text: &str) -> String {
    let mut output = String::with_capacity(text.len());
    for character in text.chars() {
        if character.is_control() {
            output.extend(character.escape_default())
        } else {
            output.push(character)
        }
    }
    output
}

pub(crate) fn cut_record(text: &[u8]) -> String {
    let text = String::from_utf8_lossy(&text[..text.len().min(MAX_RECORD_BYTES + 4)]);
    text[..text.floor_char_boundary(MAX_RECORD_BYTES)].to_owned()
}

/// `text` is canonical.
pub(crate) fn format_record(position: u64, height: u64, text: impl AsRef<[u8]>) -> String {
    let mut output = Vec::new();
    write_positioned_record(
        &mut output,
        Position(position),
        Height(height),
        cut_record(text.as_ref()).as_bytes(),
    );
    cut_record(&output)
}

/// The body of `GET {control_url}/v1/findings`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default)]
pub struct FindingList {
    /// The proven findings: at most 100 of one name, in the order of their first positions.
    pub findings: Vec<Finding>,
    /// The number of findings of each name, including those that are not listed.
    #[schemars(with = "BTreeMap<String, u64>")]
    pub finding_counts: BTreeMap<FindingName, u64>,
    /// The findings that depend on a fact which the trace does not show, as `findings` lists them.
    pub suspected_findings: Vec<Finding>,
    #[schemars(with = "BTreeMap<String, u64>")]
    pub suspected_counts: BTreeMap<FindingName, u64>,
    /// The parts of the trace that are lost, each of which may have had a defect.
    pub unchecked_request_count: u64,
    /// The part of `unchecked_request_count` whose record keys are lost. It is the same for every `key`.
    pub unattributed_request_count: u64,
}

impl FindingList {
    pub fn add_finding(&mut self, finding: Finding) {
        self.add_lazy_finding(finding.name, finding.open_fact.is_some(), || finding);
    }

    /// `create_finding` is called only if the list has space for it.
    pub(crate) fn add_lazy_finding(
        &mut self,
        name: FindingName,
        is_suspected: bool,
        create_finding: impl FnOnce() -> Finding,
    ) {
        let (findings, counts) = match is_suspected {
            true => (&mut self.suspected_findings, &mut self.suspected_counts),
            false => (&mut self.findings, &mut self.finding_counts),
        };
        let count = counts.entry(name).or_default();
        *count += 1;
        if *count <= MAX_FINDING_COUNT as u64 {
            let finding = create_finding();
            let get_order = |finding: &Finding| (finding.positions.first().copied(), finding.name);
            let index = findings.partition_point(|other| get_order(other) <= get_order(&finding));
            findings.insert(index, finding);
        }
    }

    /// The proven ones.
    pub fn count_findings(&self) -> u64 {
        self.finding_counts.values().sum()
    }

    pub fn count_suspected(&self) -> u64 {
        self.suspected_counts.values().sum()
    }

    /// The proven findings, and then the suspected ones.
    pub fn list_all(&self) -> impl Iterator<Item = &Finding> {
        self.findings.iter().chain(&self.suspected_findings)
    }

    pub fn list_all_mut(&mut self) -> impl Iterator<Item = &mut Finding> {
        self.findings.iter_mut().chain(&mut self.suspected_findings)
    }

    /// The groups of proven findings, and then those of suspected ones.
    pub fn list_groups(&self) -> impl Iterator<Item = FindingGroup<'_>> {
        let levels = [
            (false, &self.finding_counts, &self.findings),
            (true, &self.suspected_counts, &self.suspected_findings),
        ];
        levels.into_iter().flat_map(|(is_suspected, counts, findings)| {
            counts.iter().map(move |(&name, &count)| {
                let findings = findings.iter().filter(|finding| finding.name == name).collect();
                FindingGroup { name, is_suspected, count, findings }
            })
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

/// The findings with one name and level.
pub struct FindingGroup<'a> {
    pub name: FindingName,
    pub is_suspected: bool,
    /// It includes those that are not listed.
    pub count: u64,
    pub findings: Vec<&'a Finding>,
}

/// For a terminal: each name with its fix and its first findings. Every line ends with a line break.
impl fmt::Display for FindingList {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        const MAX_PRINTED_COUNT: usize = 5;
        for FindingGroup { name, is_suspected, count, findings } in self.list_groups() {
            let level = if is_suspected { "suspected" } else { "finding" };
            writeln!(formatter, "{level} {name} ({count}): {}", name.describe_fix())?;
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
