//! What a fault can see of a request.

use std::collections::BTreeSet;

use axum::http::HeaderMap;
use serde::Deserialize;
use wildgate_payload::{MAX_KEY_BYTES, MAX_KIND_BYTES};
use wildgate_types::Round;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A record of a write, or the filter of a read.
#[derive(Default, Deserialize)]
pub(super) struct Labels {
    pub kind: Option<String>,
    pub key: Option<String>,
    pub draw: Option<DrawSummary>,
}

#[derive(Deserialize)]
pub(super) struct DrawSummary {
    pub round: Round,
}

pub(super) struct RequestSummary<'a> {
    /// `None` for a write.
    route: Option<&'static str>,
    pub idempotency_key: Option<&'a str>,
    /// The header `Wildgate-Client`.
    pub client: Option<String>,
    pub labels: Vec<Labels>,
}

/// The same in every process, so that a seed repeats its choices.
pub(super) fn hash_text(seed: u64, text: Option<&str>) -> u64 {
    xxh3_64_with_seed(text.map_or(&[0xff], str::as_bytes), seed)
}

impl<'a> RequestSummary<'a> {
    /// A malformed `body` has no records.
    pub fn from_write(idempotency_key: Option<&'a str>, body: &[u8]) -> Self {
        #[derive(Deserialize)]
        struct WriteBody {
            records: Vec<Labels>,
        }
        let text = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
        let labels = serde_json::from_slice::<WriteBody>(text).map_or(Vec::new(), |body| body.records);
        Self { route: None, idempotency_key, client: None, labels }
    }

    /// Truncates the labels, which reports retain. A truncated one is still too long to equal a record's.
    pub fn from_read(route: &'static str, mut filter: Labels) -> Self {
        for (label, max_bytes) in [(&mut filter.kind, MAX_KIND_BYTES), (&mut filter.key, MAX_KEY_BYTES)] {
            if let Some(label) = label {
                label.truncate(label.ceil_char_boundary(max_bytes + 1));
            }
        }
        Self { route: Some(route), idempotency_key: None, client: None, labels: vec![filter] }
    }

    pub fn with_client(self, headers: &HeaderMap) -> Self {
        let client =
            headers.get("wildgate-client").map(|value| String::from_utf8_lossy(value.as_bytes()).into());
        Self { client, ..self }
    }

    /// Identifies what `per_key` and `probability` count separately: a record's key, or a route with its filter.
    pub fn hash_subject(&self, labels: &Labels) -> u64 {
        let filter_kind = self.route.and(labels.kind.as_deref());
        [self.route, labels.key.as_deref(), filter_kind].into_iter().fold(0, hash_text)
    }

    pub fn list_subjects(&self) -> WriteSubjects {
        let hash_subject = |labels| self.hash_subject(labels);
        WriteSubjects {
            records: self.labels.iter().map(hash_subject).collect(),
            draws: self.labels.iter().filter(|labels| labels.draw.is_some()).map(hash_subject).collect(),
        }
    }
}

#[derive(Default)]
pub(super) struct WriteSubjects {
    pub records: BTreeSet<u64>,
    pub draws: BTreeSet<u64>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn filter_is_truncated_after_the_first_character_beyond_the_limit() {
        for (key, expected_bytes) in
            [("k".repeat(MAX_KEY_BYTES), MAX_KEY_BYTES), ("é".repeat(15_000), MAX_KEY_BYTES + 2)]
        {
            let filter = Labels { kind: Some("k".repeat(500)), key: Some(key), draw: None };
            let Labels { kind, key, .. } = RequestSummary::from_read("/v1/records", filter).labels.remove(0);
            assert_eq!((kind.unwrap().len(), key.unwrap().len()), (MAX_KIND_BYTES + 1, expected_bytes));
        }
    }
}
