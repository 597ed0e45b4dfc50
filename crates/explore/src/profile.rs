//! What an app sends without faults, from the trace of that run.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use wildgate_scenario::parse_duration;
use wildgate_trace::{Event, Node, Request};

/// Further kinds and clients get no fault of their own.
const MAX_NAME_COUNT: usize = 16;
/// The HTTP API shortens a longer `wait` to this.
const MAX_DRAW_WAIT: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub struct KindProfile {
    pub write_count: u64,
    pub has_draw: bool,
    /// The writes on each record key.
    key_counts: BTreeMap<Option<String>, u64>,
}

impl KindProfile {
    pub fn count_keys(&self) -> u64 {
        self.key_counts.len() as u64
    }

    pub fn get_max_count_per_key(&self) -> u64 {
        self.key_counts.values().copied().max().unwrap_or(0)
    }
}

#[derive(Debug, Default)]
pub struct Profile {
    pub kinds: BTreeMap<String, KindProfile>,
    /// The values of `Wildgate-Client`.
    pub clients: BTreeSet<String>,
    pub write_count: u64,
    /// The reads of a gateway, without streams.
    pub read_count: u64,
    pub stream_count: u64,
    pub reads_heights_or_rounds: bool,
    /// The longest `wait` of a read of a draw.
    pub max_draw_wait: Duration,
    /// The indexes of the validators that the app calls.
    pub validators: BTreeSet<u16>,
    pub operators: BTreeSet<u16>,
    /// No fault of a schedule reaches such a request.
    pub has_request_after_heal: bool,
    is_healed: bool,
    /// The records with each key.
    record_counts: BTreeMap<Option<String>, u64>,
    /// Whether a stream has no `key` filter, and so has the records of several keys.
    has_wide_stream: bool,
    /// The reads of each path with each filter.
    read_counts: BTreeMap<String, u64>,
}

impl Profile {
    pub fn add_event(&mut self, node: Node, event: &Event) {
        self.is_healed |= matches!(event, Event::Heal);
        let Event::Request(request) = event else { return };
        self.has_request_after_heal |= self.is_healed;
        match node {
            Node::Gateway(_) => self.add_gateway_request(request),
            Node::Validator(index) => _ = self.validators.insert(index),
            Node::Operator(index) => _ = self.operators.insert(index),
            Node::Supervisor => {}
        }
    }

    fn add_gateway_request(&mut self, request: &Request) {
        if self.clients.len() < MAX_NAME_COUNT {
            self.clients.extend(request.client.as_deref().map(String::from));
        }
        let Some(write) = &request.write else { return self.add_read(&request.target) };
        if write.is_waiting {
            return;
        }
        self.write_count += 1;
        let (mut seen_kinds, mut seen_labels) = (BTreeSet::new(), BTreeSet::new());
        for record in &write.records {
            *self.record_counts.entry(record.key.as_deref().map(String::from)).or_default() += 1;
            if self.kinds.len() == MAX_NAME_COUNT && !self.kinds.contains_key(record.kind.as_str()) {
                continue;
            }
            let kind = self.kinds.entry(record.kind.to_string()).or_default();
            kind.has_draw |= record.draw.is_some();
            kind.write_count += u64::from(seen_kinds.insert(&record.kind));
            *kind.key_counts.entry(record.key.as_deref().map(String::from)).or_default() +=
                u64::from(seen_labels.insert((&record.kind, &record.key)));
        }
    }

    fn add_read(&mut self, target: &str) {
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        self.reads_heights_or_rounds |= path == "/v1/heights" || path.starts_with("/drand");
        if path == "/v1/records/stream" {
            self.stream_count += 1;
            self.has_wide_stream |= !query.split('&').any(|parameter| parameter.starts_with("key="));
            return;
        }
        if let Some(text) = query.strip_prefix("wait=") {
            let wait = parse_duration(text).or_else(|_| parse_duration(&format!("{text}s")));
            self.max_draw_wait = self.max_draw_wait.max(wait.unwrap_or_default().min(MAX_DRAW_WAIT));
        }
        let filters = query
            .split('&')
            .filter(|parameter| parameter.starts_with("key") || parameter.starts_with("kind="));
        self.read_count += 1;
        *self.read_counts.entry([path].into_iter().chain(filters).collect()).or_default() += 1;
    }

    pub fn count_requests(&self) -> u64 {
        self.write_count
            + self.read_count
            + self.stream_count
            + (self.validators.len() + self.operators.len()) as u64
    }

    /// Whether the app reads the beacon other than through its draws.
    pub fn reads_beacon(&self) -> bool {
        self.reads_heights_or_rounds || !self.operators.is_empty()
    }

    pub fn count_draws(&self) -> u64 {
        self.kinds.values().filter(|kind| kind.has_draw).map(|kind| kind.write_count).sum()
    }

    pub fn count_keys(&self) -> u64 {
        self.kinds.values().flat_map(|kind| kind.key_counts.keys()).collect::<BTreeSet<_>>().len() as u64
    }

    /// An upper bound of the events of one stream.
    pub fn count_events(&self) -> u64 {
        let counts = self.record_counts.values().copied().filter(|_| self.stream_count > 0);
        if self.has_wide_stream { counts.sum() } else { counts.max().unwrap_or(0) }
    }

    pub fn count_reads_per_filter(&self) -> u64 {
        self.read_counts.values().copied().max().unwrap_or(0)
    }
}

impl fmt::Display for Profile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { write_count, read_count, stream_count, .. } = self;
        let (kind_count, draw_count) = (self.kinds.len(), self.count_draws());
        write!(
            formatter,
            "passed with writes={write_count} kinds={kind_count} draws={draw_count} reads={read_count} streams={stream_count}"
        )
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use wildgate_trace::{RecordSummary, Write};

    use super::*;

    /// Two tables with three bets and a spin each, one read and one stream.
    pub fn create_profile() -> Profile {
        let mut profile = Profile::default();
        let mut add_request = |request| profile.add_event(Node::Gateway(0), &Event::Request(request));
        for key in ["a", "b"] {
            for kind in ["bet", "bet", "bet", "spin"] {
                let draw = (kind == "spin").then(Box::default);
                let record =
                    RecordSummary { kind: kind.into(), key: Some(key.into()), draw, ..Default::default() };
                let write = Write { records: vec![record; 2], ..Write::default() };
                add_request(Request { write: Some(write), client: Some(key.into()), ..Request::default() });
            }
        }
        for target in ["/v1/records?key=a", "/v1/records/stream"] {
            add_request(Request { target: target.into(), ..Request::default() });
        }
        profile
    }

    #[test]
    fn longest_wait_for_a_draw_is_kept() {
        let mut profile = Profile::default();
        for (text, expected_ms) in
            [("soon", 0), ("500ms", 500), ("15", 15_000), ("2s", 15_000), ("5m", 60_000)]
        {
            profile.add_read(&format!("/v1/draws/7?wait={text}"));
            assert_eq!(profile.max_draw_wait, Duration::from_millis(expected_ms), "{text}");
        }
    }

    #[test]
    fn write_counts_once_for_each_kind_and_key() {
        let profile = create_profile();
        assert_eq!(profile.to_string(), "passed with writes=8 kinds=2 draws=2 reads=1 streams=1");
        assert_eq!((profile.kinds["bet"].get_max_count_per_key(), profile.count_keys()), (3, 2));
        assert_eq!((profile.count_events(), profile.count_reads_per_filter()), (16, 1));
    }
}
