//! Builds the trace that a network would record. Rounds are 3 s apart, and round 1 is due at the start.

use std::collections::BTreeMap;
use std::ops::Range;

use serde_json::{Value, json};
use wildgate_findings::{Checker, FindingList, FindingName, FindingSettings, summarize_records};
use wildgate_payload::Record;
use wildgate_trace::*;
use wildgate_types::Round;

pub const GATEWAY: Node = Node::Gateway(0);
pub const OTHER_GATEWAY: Node = Node::Gateway(1);
pub const FAULT_ID: FaultId = 1;
pub const START_US: u64 = 1_000_000_000;
const PERIOD_MS: i64 = 3_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Level {
    Proven,
    Suspected,
}
pub use Level::*;

pub type Summary = Vec<(Level, FindingName, Vec<u64>)>;

pub fn summarize_list(list: &FindingList) -> Summary {
    let get_level = |open_fact: &Option<String>| if open_fact.is_some() { Suspected } else { Proven };
    list.list_all()
        .map(|finding| (get_level(&finding.open_fact), finding.name, finding.positions.clone()))
        .collect()
}

/// Removes the fields that depend on the records' text.
pub fn remove_evidence((mut list, has_undecided): (FindingList, bool)) -> (FindingList, bool) {
    list.list_all_mut().for_each(|finding| (finding.records, finding.requests) = Default::default());
    (list, has_undecided)
}

pub fn create_bet(key: &str, data: impl Into<Value>) -> Value {
    json!({"kind": "bet", "key": key, "data": data.into()})
}

pub fn create_bets(amounts: &[u32]) -> Vec<Value> {
    amounts.iter().map(|amount| create_bet("t", *amount)).collect()
}

pub fn create_draw(id: &str, round: u64) -> Value {
    json!({"kind": "spin", "key": "t", "data": {}, "draw": {"id": id, "round": round, "type": "shuffle", "size": 9, "count": 2}})
}

pub fn change_field(mut record: Value, pointer: &str, value: Value) -> Value {
    *record.pointer_mut(pointer).unwrap() = value;
    record
}

/// A request's node and id.
pub type Sent = (Node, RequestId);

pub struct Trace {
    pub entries: Vec<Entry>,
    pub settings: FindingSettings,
    pub fault_limit: u16,
    pub now_us: u64,
    pub has_periodic_rounds: bool,
    /// These apply to the following entries.
    pub node: Node,
    pub clock_error_us: u32,
    pub connection: u64,
    pub operation: Option<&'static str>,
    pub uncovered_heights: Vec<Range<u64>>,
    pub height: u64,
    pub record_count: u64,
    record_hashes: BTreeMap<Sent, Vec<Fingerprint>>,
}

impl Trace {
    pub fn new() -> Self {
        Self::with_settings(json!({}))
    }

    pub fn with_settings(settings: Value) -> Self {
        let mut trace = Self {
            entries: Vec::new(),
            settings: serde_json::from_value(settings).unwrap(),
            fault_limit: 1,
            now_us: START_US,
            has_periodic_rounds: true,
            node: GATEWAY,
            clock_error_us: 0,
            connection: 0,
            operation: None,
            uncovered_heights: Vec::new(),
            height: 0,
            record_count: 0,
            record_hashes: BTreeMap::new(),
        };
        trace.add_entry(Node::Supervisor, Event::Clock { unix_ms: 5_000 });
        trace.add_entry(
            Node::Supervisor,
            Event::FaultStart { fault: FAULT_ID, description: "selecting".into(), effect: None },
        );
        trace
    }

    /// Each entry takes 1 µs.
    pub fn add_entry(&mut self, node: Node, event: Event) {
        self.now_us += 1;
        self.entries.push(Entry { time_us: self.now_us, clock_error_us: self.clock_error_us, node, event });
    }

    pub fn advance_time(&mut self, duration_ms: u64) {
        self.now_us += duration_ms * 1_000;
    }

    pub fn start_fault(&mut self, description: &str, effect: FaultEffect) {
        self.add_entry(
            Node::Supervisor,
            Event::FaultStart { fault: 2, description: description.into(), effect: Some(effect) },
        );
    }

    pub fn start_gap(&mut self, node: Node, cause: GapCause) {
        self.add_entry(node, Event::GapStart { cause, age_us: 0 });
    }

    pub fn add_gap(&mut self, node: Node, cause: GapCause, duration_ms: u64) {
        self.start_gap(node, cause);
        self.advance_time(duration_ms);
        self.add_entry(node, Event::GapEnd { cause });
    }

    pub fn send_request(&mut self, request: Request) -> Sent {
        let (id, operation) = (self.entries.len() as u64, self.operation.map(Into::into));
        let records = request.write.iter().flat_map(|write| &write.records);
        self.record_hashes.insert((self.node, id), records.map(|record| record.hash).collect());
        self.add_entry(
            self.node,
            Event::Request(Request { id, connection: self.connection, operation, ..request }),
        );
        (self.node, id)
    }

    pub fn create_write(&self, key: Option<&str>, records: &[Value]) -> Request {
        let records = Vec::from_iter(
            records.iter().map(|record| Record::parse_json(record.to_string().as_bytes()).unwrap()),
        );
        let get_timing = |round: Round| {
            let due_in_ms = (round.0 as i64 - 1) * PERIOD_MS - (self.now_us - START_US) as i64 / 1_000;
            let due_in_ms = Some(due_in_ms).filter(|_| self.has_periodic_rounds);
            RoundTiming { due_in_ms, is_scheduled: due_in_ms >= Some(2_000 + 2 * PERIOD_MS), is_ready: false }
        };
        let records = summarize_records(&records, &self.settings, true, get_timing);
        let write = Write { idempotency_key: key.map(Into::into), records, ..Write::default() };
        Request { target: "/v1/records".into(), write: Some(write), ..Request::default() }
    }

    pub fn send_write(&mut self, key: Option<&str>, records: &[Value]) -> Sent {
        self.send_request(self.create_write(key, records))
    }

    pub fn send_read(&mut self, target: &str) -> Sent {
        self.send_request(Request { target: target.into(), ..Request::default() })
    }

    /// Changes the last request.
    pub fn change_request(&mut self, change: impl FnOnce(&mut Request)) {
        let get_request = |entry: &'_ mut Entry| matches!(entry.event, Event::Request(_));
        let index = self.entries.iter_mut().rposition(get_request).unwrap();
        let Event::Request(request) = &mut self.entries[index].event else { unreachable!() };
        change(request);
    }

    pub fn end_request(&mut self, (node, request): Sent, response: Response) {
        self.add_entry(node, Event::Response(Response { request, ..response }));
    }

    pub fn disconnect_request(&mut self, sent: Sent) {
        self.end_request(sent, Response { delivery: Delivery::Lost, ..Response::default() });
    }

    pub fn refuse_request(&mut self, sent: Sent, retry_after_s: u32) {
        let response = Response {
            status: Some(429),
            retry_after_s: Some(retry_after_s),
            fault: Some(FAULT_ID),
            ..Response::default()
        };
        self.end_request(sent, response);
    }

    pub fn answer_request(&mut self, sent: Sent, receipt: Option<Receipt>) {
        self.end_request(sent, Response { status: Some(200), receipt, ..Response::default() });
    }

    pub fn commit_write(&mut self, sent: Sent) -> Receipt {
        self.height += 1;
        self.add_entry(
            self.node,
            Event::Commit {
                height: self.height,
                ready_rounds: Vec::new(),
                uncovered_heights: self.uncovered_heights.clone(),
            },
        );
        let receipt = Receipt { first_position: self.record_count, height: self.height, is_replay: false };
        self.record_count += self.record_hashes[&sent].len() as u64;
        receipt
    }

    pub fn report_saved(&mut self, (node, request): Sent, receipt: Receipt) {
        self.add_entry(node, Event::Saved { request, receipt, receipt_delay_ms: 0 });
    }

    /// The restarted gateway of `sent` finds it in the log.
    pub fn report_batch(&mut self, sent: Sent, Receipt { first_position, height, .. }: Receipt) {
        self.add_entry(
            sent.0,
            Event::Batch { first_position, height, hashes: self.record_hashes[&sent].clone() },
        );
    }

    pub fn complete_write(&mut self, sent: Sent) -> Receipt {
        let receipt = self.commit_write(sent);
        self.answer_request(sent, Some(receipt));
        receipt
    }

    pub fn save_records(&mut self, key: Option<&str>, records: &[Value]) -> Receipt {
        let sent = self.send_write(key, records);
        self.complete_write(sent)
    }

    pub fn save_record(&mut self, record: Value) -> Receipt {
        self.save_records(Some(&format!("key {}", self.entries.len())), &[record])
    }

    pub fn refuse_records(&mut self, key: Option<&str>, records: &[Value]) {
        let sent = self.send_write(key, records);
        self.refuse_request(sent, 1);
    }

    pub fn lose_response(&mut self, sent: Sent, receipt: Receipt) {
        self.end_request(
            sent,
            Response {
                delivery: Delivery::Lost,
                fault: Some(FAULT_ID),
                receipt: Some(receipt),
                ..Response::default()
            },
        );
    }

    pub fn lose_records(&mut self, key: Option<&str>, records: &[Value]) -> Receipt {
        let sent = self.send_write(key, records);
        let receipt = self.commit_write(sent);
        self.lose_response(sent, receipt);
        receipt
    }

    pub fn answer_retry(&mut self, key: &str, records: &[Value], receipt: Receipt) {
        let sent = self.send_write(Some(key), records);
        self.answer_request(sent, Some(Receipt { is_replay: true, ..receipt }));
    }

    pub fn serve_read(&mut self, target: &str, positions: Range<u64>, pending_positions: &[u64]) {
        let (sent, pending_positions) = (self.send_read(target), pending_positions.to_vec());
        self.end_request(
            sent,
            Response {
                status: Some(200),
                positions: Some(positions),
                pending_positions,
                ..Response::default()
            },
        );
    }

    pub fn read_page(&mut self, query: &str, from: u64) {
        self.serve_read(&format!("/v1/records?from={from}{query}"), from..self.record_count, &[]);
    }

    pub fn serve_events(&mut self, (node, request): Sent, positions: Range<u64>) {
        self.add_entry(node, Event::Events { request, positions, delivery: Delivery::Sent });
    }

    pub fn serve_round(&mut self, target: &str, round: u64) {
        let sent = self.send_read(target);
        self.end_request(sent, Response { status: Some(200), round: Some(round), ..Response::default() });
    }

    pub fn commit_round(&mut self, round: u64) {
        self.height += 1;
        self.add_entry(
            self.node,
            Event::Commit {
                height: self.height,
                ready_rounds: vec![round],
                uncovered_heights: self.uncovered_heights.clone(),
            },
        );
    }

    /// The draw is still pending after `wait_ms`.
    pub fn wait_for_draw(&mut self, position: u64, wait_ms: u64) {
        let sent = self.send_read(&format!("/v1/draws/{position}?wait={wait_ms}ms"));
        self.advance_time(wait_ms);
        let positions = Some(position..position + 1);
        self.end_request(
            sent,
            Response {
                status: Some(200),
                positions,
                pending_positions: vec![position],
                ..Response::default()
            },
        );
    }

    pub fn read_outcome(&mut self, position: u64) {
        self.serve_read(&format!("/v1/draws/{position}"), position..position + 1, &[]);
    }

    pub fn list_findings(&self, key: Option<&str>, is_final: bool) -> (FindingList, bool) {
        let [mut whole, mut split, mut loaded] =
            [(); 3].map(|()| Checker::new(self.settings.clone(), self.fault_limit));
        let mut lines = Vec::new();
        for entry in &self.entries {
            entry.encode_json_line(&mut lines);
            whole.push_entry(entry.clone());
            // Under load a write has no text, and the checker keeps its records encoded.
            let mut entry = entry.clone();
            if let Event::Request(Request { write: Some(write), .. }) = &mut entry.event {
                write.records.iter_mut().for_each(|record| record.text = None);
            }
            loaded.push_entry(entry);
        }
        for result in read_json_lines(&lines[..]) {
            let (_, entry) = result.unwrap();
            split.advance_watermark(entry.time_us - 1);
            split.push_entry(entry);
        }
        let [list, split_list, loaded_list] = [whole, split, loaded].map(|mut checker| {
            checker.advance_watermark(self.now_us);
            checker.list_findings(key, is_final)
        });
        assert_eq!(list, split_list);
        assert_eq!(remove_evidence(list.clone()), remove_evidence(loaded_list));
        list
    }

    /// While the app runs.
    pub fn list_live(&self) -> Summary {
        summarize_list(&self.list_findings(None, false).0)
    }

    pub fn exit_app(&self) -> Summary {
        summarize_list(&self.list_findings(None, true).0)
    }

    /// The app exits after a pause that exceeds its backoff.
    pub fn finish_app(&mut self) -> Summary {
        self.advance_time(100_000);
        // An entry lets the checker's state expire.
        self.add_entry(Node::Supervisor, Event::AppExit);
        self.exit_app()
    }

    pub fn list_faults(&mut self) -> Vec<Option<String>> {
        self.finish_app();
        self.list_findings(None, true).0.findings.into_iter().map(|finding| finding.fault).collect()
    }
}
