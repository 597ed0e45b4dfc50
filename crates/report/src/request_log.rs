//! Selects the requests of a key or a test from a trace, and describes each with its fault and its response.

use std::collections::{BTreeMap, HashMap};
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use wildgate_findings::escape_controls;
use wildgate_trace::{
    Delivery, Entry, Event, FaultId, GapCause, Node, Receipt, Request, RequestId, Response,
};
use wildgate_trace::{TestRun, attribute_request};
use wildgate_types::names::matches_pattern;

use crate::format::format_count;

const MAX_SHOWN_RECORD_COUNT: usize = 3;

/// A request, or an event of a node.
#[derive(Clone, Debug)]
pub struct RequestRow {
    /// Since the log's origin.
    pub time_us: u64,
    pub node: Node,
    pub request: String,
    pub records: Vec<String>,
    pub results: Vec<String>,
}

impl RequestRow {
    pub fn format_time(&self) -> String {
        format!("{:.3} s", self.time_us as f64 / 1e6)
    }
}

/// For a terminal: one line, and one for each record's text.
impl fmt::Display for RequestRow {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let arrow = if self.results.is_empty() { "" } else { " -> " };
        let line = format!(
            "{:>10}  {}  {}{arrow}{}",
            self.format_time(),
            self.node,
            self.request,
            self.results.join("; ")
        );
        writeln!(formatter, "{}", escape_controls(&line))?;
        self.records.iter().try_for_each(|text| writeln!(formatter, "{:14}{}", "", escape_controls(text)))
    }
}

/// A selected request that a further entry may be about.
struct TrackedRequest {
    row_index: u64,
    record_count: u64,
    is_open: bool,
    event_positions: Option<Range<u64>>,
}

/// Takes a trace's entries in order.
#[derive(Default)]
pub struct RequestLog {
    /// A record key, or a prefix that ends with `*`.
    key: Option<String>,
    /// Without any, every request is selected.
    tests: Vec<TestRun>,
    /// Those of the whole trace, which may have sent a request instead.
    all_tests: Arc<[TestRun]>,
    /// The origin of the rows' times; by default the time of the first entry.
    start_us: Option<u64>,
    faults: HashMap<FaultId, String>,
    requests: HashMap<(Node, RequestId), TrackedRequest>,
    /// The ends of the selected writes' positions, by their starts.
    positions: BTreeMap<u64, u64>,
    rows: BTreeMap<u64, RequestRow>,
    row_count: u64,
}

fn describe_positions(positions: &Range<u64>) -> String {
    match positions.end.saturating_sub(positions.start) {
        0 => "no position".to_owned(),
        1 => format!("position {}", positions.start),
        _ => format!("positions {} to {}", positions.start, positions.end - 1),
    }
}

fn describe_request(request: &Request) -> String {
    let write = request.write.as_ref();
    let mut fields = vec![format!("{} {}", if write.is_some() { "POST" } else { "GET" }, request.target)];
    fields.extend(write.map(|write| format_count(write.records.len() as u64, "record")));
    let labels = [
        ("Idempotency-Key", write.and_then(|write| write.idempotency_key.as_ref())),
        ("operation", request.operation.as_ref()),
        ("client", request.client.as_ref()),
    ];
    fields.extend(labels.into_iter().filter_map(|(name, value)| Some(format!("{name} {:?}", value?))));
    fields.extend(request.last_event_id.map(|id| format!("Last-Event-ID {id}")));
    fields.extend(write.filter(|write| write.is_waiting).map(|_| "waiting in a pipeline".to_owned()));
    fields.join(", ")
}

fn describe_gap(cause: GapCause) -> Option<[&'static str; 2]> {
    match cause {
        GapCause::Crash => Some(["is down", "is up again"]),
        GapCause::Pause => Some(["is paused", "runs again"]),
        GapCause::LostEntries => Some(["has requests that the trace has lost", "is traced again"]),
        GapCause::UnreadBytes => None,
    }
}

impl RequestLog {
    pub fn new(key: Option<String>, tests: Vec<TestRun>, all_tests: Arc<[TestRun]>) -> Self {
        Self { key, tests, all_tests, ..Self::default() }
    }

    pub fn with_origin(self, start_us: Option<u64>) -> Self {
        Self { start_us, ..self }
    }

    fn is_selected(&self, request: &Request, time_us: u64) -> bool {
        let (path, query) = request.target.split_once('?').unwrap_or((&request.target, ""));
        let position = ["/v1/draws/", "/v1/proofs/"]
            .iter()
            .find_map(|prefix| path.strip_prefix(prefix)?.parse::<u64>().ok());
        let has_position = position.is_some_and(|position| {
            self.positions.range(..=position).next_back().is_some_and(|(_, end)| position < *end)
        });
        let find_parameter = |name: &str| {
            form_urlencoded::parse(query.as_bytes()).find(|(other, _)| other == name).map(|(_, value)| value)
        };
        let (filter, prefix) = (find_parameter("key"), find_parameter("key_prefix"));
        let records = request.write.iter().flat_map(|write| &write.records);
        let keys = records.filter_map(|record| record.key.as_deref());
        let keys = Vec::from_iter(keys.chain(filter.as_deref().or(prefix.as_deref())));
        let has_key = |pattern: &String| {
            has_position
                || keys.iter().any(|key| matches_pattern(pattern, key))
                || (filter.is_none() && prefix.as_deref().is_some_and(|prefix| pattern.starts_with(prefix)))
        };
        let is_in_test = |test: &TestRun| {
            test.get_times_us().contains(&time_us)
                && (has_position || attribute_request(&*self.all_tests, &keys, time_us, true).has_test(test))
        };
        self.key.as_ref().is_none_or(has_key) && (self.tests.is_empty() || self.tests.iter().any(is_in_test))
    }

    fn add_row(&mut self, entry: &Entry, request: String, records: Vec<String>) -> u64 {
        let time_us = entry.time_us.saturating_sub(self.start_us.unwrap_or(0));
        self.row_count += 1;
        self.rows.insert(
            self.row_count,
            RequestRow { time_us, node: entry.node, request, records, results: Vec::new() },
        );
        self.row_count
    }

    /// Returns false for an entry about a request that is not selected.
    pub fn add_entry(&mut self, entry: &Entry) -> bool {
        self.start_us.get_or_insert(entry.time_us);
        let is_in_time = self.tests.is_empty()
            || self.tests.iter().any(|test| test.get_times_us().contains(&entry.time_us));
        let note = match &entry.event {
            Event::Request(request) => {
                return self.is_selected(request, entry.time_us) && self.start_request(entry, request);
            }
            Event::Response(response) => return self.end_request(entry, response).is_some(),
            Event::Saved { request, receipt, .. } => {
                return self.add_late_receipt(entry, *request, *receipt).is_some();
            }
            Event::Events { request, positions, .. } => {
                let Some(tracked) = self.requests.get_mut(&(entry.node, *request)) else { return false };
                tracked.event_positions.get_or_insert(positions.clone()).end = positions.end;
                None
            }
            Event::FaultStart { fault, description, .. } => {
                self.faults.insert(*fault, description.clone());
                None
            }
            Event::Header(header) => {
                header.is_truncated.then_some("has deleted earlier requests at trace_limit")
            }
            Event::GapStart { cause, .. } => {
                if matches!(cause, GapCause::Crash | GapCause::LostEntries) {
                    self.close_requests(Some(entry.node), "no response");
                }
                describe_gap(*cause).map(|[start, _]| start).filter(|_| is_in_time)
            }
            Event::GapEnd { cause } => describe_gap(*cause).map(|[_, end]| end).filter(|_| is_in_time),
            _ => None,
        };
        note.map(|note| self.add_row(entry, note.to_owned(), Vec::new()));
        true
    }

    fn start_request(&mut self, entry: &Entry, request: &Request) -> bool {
        let records = request.write.as_ref().map_or(&[][..], |write| &write.records);
        let texts = records.iter().take(MAX_SHOWN_RECORD_COUNT).map(|record| {
            let labels = || {
                format!(
                    "kind {:?}{}",
                    record.kind,
                    String::from_iter(record.key.iter().map(|key| format!(", key {key:?}")))
                )
            };
            record.text.clone().unwrap_or_else(labels)
        });
        let row_index = self.add_row(entry, describe_request(request), texts.collect());
        if !request.write.as_ref().is_some_and(|write| write.is_waiting) {
            let tracked = TrackedRequest {
                row_index,
                record_count: records.len() as u64,
                is_open: true,
                event_positions: None,
            };
            self.requests.insert((entry.node, request.id), tracked);
        }
        true
    }

    fn describe_receipt(&mut self, receipt: Receipt, record_count: u64) -> String {
        let positions = receipt.first_position..receipt.first_position.saturating_add(record_count);
        self.positions.extend(
            self.key
                .iter()
                .chain(self.tests.first().map(|test| &test.name))
                .map(|_| (positions.start, positions.end)),
        );
        format!(
            "{} at {}",
            if receipt.is_replay { "saved earlier" } else { "saved" },
            describe_positions(&positions)
        )
    }

    /// An open request's response repeats the receipt, unless its client leaves first.
    fn add_late_receipt(&mut self, entry: &Entry, id: RequestId, receipt: Receipt) -> Option<()> {
        let tracked = self.requests.get(&(entry.node, id))?;
        let (mut row_index, is_open, record_count) =
            (tracked.row_index, tracked.is_open, tracked.record_count);
        let result = self.describe_receipt(receipt, record_count);
        if !is_open {
            self.requests.remove(&(entry.node, id));
        }
        if !self.rows.contains_key(&row_index) {
            row_index = self.add_row(entry, "an earlier write".to_owned(), Vec::new());
        }
        self.rows.get_mut(&row_index).map(|row| row.results.push(result))
    }

    fn end_request(&mut self, entry: &Entry, response: &Response) -> Option<()> {
        let tracked = self.requests.remove(&(entry.node, response.request))?;
        let mut row = self.rows.remove(&tracked.row_index)?;
        let duration_us =
            entry.time_us.saturating_sub(self.start_us.unwrap_or(0)).saturating_sub(row.time_us);
        let status = response.status.map_or("no response".to_owned(), |status| status.to_string());
        let mut results = vec![format!("{status} after {} ms", duration_us / 1_000)];
        results.extend(response.code.as_ref().map(ToString::to_string));
        results.extend(response.retry_after_s.map(|seconds| format!("Retry-After {seconds} s")));
        results.extend(
            (response.delivery == Delivery::Unknown).then(|| "the client had half-closed".to_owned()),
        );
        let receipt = response.receipt.map(|receipt| self.describe_receipt(receipt, tracked.record_count));
        results.extend(receipt.into_iter().chain(row.results.pop()).next());
        results
            .extend(response.positions.as_ref().or(tracked.event_positions.as_ref()).map(describe_positions));
        results.extend(
            (!response.pending_positions.is_empty())
                .then(|| format!("{} pending", response.pending_positions.len())),
        );
        results.extend(response.round.map(|round| format!("round {round}")));
        let faults = response.fault.iter().chain(&response.round_fault).filter_map(|id| self.faults.get(id));
        results.extend(faults.map(|description| format!("fault {description}")));
        self.rows.insert(tracked.row_index, RequestRow { results, ..row });
        if tracked.record_count > 0
            && response.receipt.is_none()
            && matches!(response.status, None | Some(504))
        {
            self.requests
                .insert((entry.node, response.request), TrackedRequest { is_open: false, ..tracked });
        }
        Some(())
    }

    fn close_requests(&mut self, node: Option<Node>, result: &str) {
        for (_, tracked) in self
            .requests
            .extract_if(|(other, _), tracked| tracked.is_open && node.is_none_or(|node| node == *other))
        {
            let results = tracked.event_positions.iter().map(describe_positions).chain([result.to_owned()]);
            self.rows.entry(tracked.row_index).and_modify(|row| row.results.extend(results));
        }
    }

    /// Removes the rows whose requests have ended, in the order of their arrival.
    pub fn take_ended_rows(&mut self) -> Vec<RequestRow> {
        let open_requests = self.requests.values().filter(|tracked| tracked.is_open);
        let open_rows =
            open_requests.filter_map(|tracked| self.rows.remove_entry(&tracked.row_index)).collect();
        std::mem::replace(&mut self.rows, open_rows).into_values().collect()
    }

    pub fn into_rows(mut self) -> Vec<RequestRow> {
        self.close_requests(None, "still open");
        self.take_ended_rows()
    }
}
