//! What a fault can see of a request.

use serde::Deserialize;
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
        Self { route: None, idempotency_key, labels }
    }

    pub fn from_read(route: &'static str, filter: Labels) -> Self {
        Self { route: Some(route), idempotency_key: None, labels: vec![filter] }
    }

    /// Identifies what `per_key` and `probability` count separately: a record's key, or a route with its filter.
    pub fn hash_subject(&self, labels: &Labels) -> u64 {
        let filter_kind = self.route.and(labels.kind.as_deref());
        [self.route, labels.key.as_deref(), filter_kind].into_iter().fold(0, hash_text)
    }

    pub fn list_draw_subjects(&self) -> Vec<u64> {
        self.labels
            .iter()
            .filter(|labels| labels.draw.is_some())
            .map(|labels| self.hash_subject(labels))
            .collect()
    }
}
