//! What the rules compare of two draws, and how their findings read.

use std::hash::{Hash, Hasher};

use serde::{Deserialize, Serialize};
use wildgate_payload::{RecordFields, read_labels};
use wildgate_types::{Position, Round};
use xxhash_rust::xxh3::Xxh3Default;

use crate::{Finding, FindingName, FindingSettings, compute_fingerprint};

/// The pending draws of one scope that later records are compared with. The earliest are kept.
pub(crate) const MAX_SCOPE_DRAW_COUNT: usize = 64;

/// The records of one scope belong together, as the bets and the draw of one hand do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Scope(pub u64);

impl Scope {
    /// `None` for a record with neither a key nor a scope value, which belongs with no other.
    pub fn identify_record(text: &[u8], settings: &FindingSettings) -> Option<Self> {
        let [_, key] = read_labels(text);
        // Without pointers, the record needs no parsing.
        let fields = (!settings.scope.is_empty()).then(|| RecordFields::parse_json(text).ok()).flatten();
        let value_hash = fields.and_then(|fields| settings.hash_scope_value(&fields));
        let key_hash = key.map(compute_fingerprint);
        (key_hash.is_some() || value_hash.is_some())
            .then(|| Self(key_hash.unwrap_or(0) ^ value_hash.unwrap_or(0).rotate_left(1)))
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct DrawSummary {
    pub scope: Option<Scope>,
    pub round: Round,
    /// Covers the scope too.
    pub id_hash: u64,
    /// Covers the record's kind and the draw's parameters.
    pub shape_hash: u64,
    pub data_hash: u64,
}

pub(crate) fn parse_key(text: &[u8]) -> Option<String> {
    RecordFields::parse_json(text).ok()?.key.map(Into::into)
}

pub(crate) fn hash_value(value: impl Hash) -> u64 {
    let mut hasher = Xxh3Default::new();
    value.hash(&mut hasher);
    hasher.finish()
}

impl DrawSummary {
    /// Also returns the draw's id. `None` if `text` has no draw, or its kind is ignored.
    pub fn parse_record(text: &[u8], settings: &FindingSettings) -> Option<(Self, String)> {
        let fields = RecordFields::parse_json(text).ok()?;
        let request = fields.draw.filter(|_| !settings.is_ignored_kind(&fields.kind))?;
        let scope = Scope::identify_record(text, settings);
        let summary = Self {
            scope,
            round: request.round,
            id_hash: hash_value((scope, &request.id)),
            shape_hash: hash_value((&fields.kind, &request.kind, request.count)),
            data_hash: compute_fingerprint(fields.data.get().as_bytes()),
        };
        Some((summary, request.id))
    }

    /// Whether `self` could replace `first`, which is in its scope. A draw of another shape has another purpose.
    pub fn is_repetition_of(&self, first: &Self) -> bool {
        self.shape_hash == first.shape_hash && self.round > first.round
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

pub(crate) fn create_repeated_id_finding(first: Position, second: Position, id: &str) -> Finding {
    Finding::new(
        FindingName::RepeatedDrawId,
        [first.0, second.0],
        describe_repeated_id(first.0, second.0, id),
    )
}

pub(crate) fn create_redraw_finding(first: (Position, Round), second: (Position, Round)) -> Finding {
    let [first, second] = [first, second].map(|(position, round)| (position.0, round.0));
    Finding::new(FindingName::Redraw, [first.0, second.0], describe_redraw(first, second))
}
