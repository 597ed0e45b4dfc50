//! The observers and the inspector of a network, on a simulated clock. Each write has a block of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, LazyLock};

use parking_lot::Mutex;
use serde_json::{Value, json};
use wildgate_api::Receipt;
use wildgate_beacon::RoundPolicy;
use wildgate_findings::*;
use wildgate_payload::{DecodedBatch, LabelFilter, Record, Request, seal_batch};
use wildgate_types::*;

pub const GATEWAY: Peer = Peer::Producer(ProducerId(0));
pub const OTHER_GATEWAY: Peer = Peer::Producer(ProducerId(1));
pub const FAULT_ID: FaultId = 1;
const PERIOD_S: u32 = 3;

pub type Summary = Vec<(FindingName, Vec<u64>)>;

fn create_committee(beacon_mode: BeaconMode) -> Committee {
    let parameters = Parameters { beacon_mode, beacon_period_s: PERIOD_S, ..Parameters::new(4, 0) };
    Committee::new(generate_genesis(1, Digest::default(), parameters, 4, 1)).unwrap()
}

static COMMITTEE: LazyLock<Committee> = LazyLock::new(|| create_committee(BeaconMode::Periodic));

pub fn create_bet(key: &str, data: impl Into<Value>) -> Value {
    json!({"kind": "bet", "key": key, "data": data.into()})
}

pub fn create_draw(id: &str, round: u64) -> Value {
    json!({"kind": "spin", "key": "t", "data": {},
           "draw": {"id": id, "round": round, "type": "shuffle", "size": 9, "count": 1}})
}

pub fn parse_record(record: &Value) -> Record {
    Record::parse_json(record.to_string().as_bytes()).unwrap()
}

pub fn summarize_list(list: FindingList) -> Summary {
    list.findings.into_iter().map(|finding| (finding.name, finding.positions)).collect()
}

pub fn hash_key(idempotency_key: &str) -> u64 {
    compute_fingerprint(idempotency_key.as_bytes())
}

#[derive(Clone, Default)]
struct MemoryLog {
    lines: Arc<Mutex<Vec<u8>>>,
    /// Whether each line is replaced by a snapshot.
    compacts: bool,
}

impl EventLog for MemoryLog {
    fn append_line(&mut self, line: &[u8], create_snapshot: &dyn Fn() -> Vec<u8>) {
        match self.compacts {
            true => *self.lines.lock() = create_snapshot(),
            false => self.lines.lock().extend(line),
        }
    }
}

#[derive(Clone, Default)]
struct MemoryFile(Arc<Mutex<Vec<u8>>>);

impl SlotFile for MemoryFile {
    fn read_content(&self) -> io::Result<Vec<u8>> {
        Ok(self.0.lock().clone())
    }

    fn write_bytes(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut content = self.0.lock();
        let mut cursor = io::Cursor::new(&mut *content);
        cursor.set_position(offset);
        cursor.write_all(bytes)
    }

    fn truncate_content(&mut self, byte_count: u64) {
        self.0.lock().truncate(byte_count as usize);
    }
}

pub struct Network {
    /// Round 1 is due at 0.
    pub unix_ms: u64,
    /// Each of these nodes has a machine of its own, whose clock is ahead of `unix_ms` by this much.
    pub clock_offsets_ms: BTreeMap<Peer, i64>,
    /// The delays of the request and of the response that measure the offset of `GATEWAY`. Other nodes have the reverse.
    pub sample_delays_ms: [u64; 2],
    pub policy: RoundPolicy,
    pub ready_rounds: BTreeSet<u64>,
    pub faults: Vec<FaultSpan>,
    /// It answers no inquiry.
    pub silent_node: Option<Peer>,
    settings: FindingSettings,
    observers: BTreeMap<Peer, NodeObserver>,
    pub inspector: Inspector,
    /// By height, from 1.
    blocks: Vec<(Position, DecodedBatch)>,
    texts: Vec<Record>,
    streams: Vec<ReadFilter>,
    event_log: MemoryLog,
    draw_file: MemoryFile,
    is_gateway_down: bool,
    /// The blocks whose batch `OTHER_GATEWAY` has sent.
    pub failover_heights: BTreeSet<Height>,
}

impl DrawContext for Network {
    fn get_policy(&self) -> &RoundPolicy {
        &self.policy
    }

    fn is_pending(&self, draw: &SavedDraw) -> bool {
        !self.ready_rounds.contains(&draw.round.0)
    }

    fn find_ready_height(&self, draw: &SavedDraw) -> Option<Height> {
        (!self.is_pending(draw)).then_some(draw.height.get_next())
    }
}

impl Network {
    pub fn new() -> Self {
        Self::with_settings(json!({}))
    }

    pub fn with_settings(settings: Value) -> Self {
        let settings: FindingSettings = serde_json::from_value(settings).unwrap();
        let others = (0..4).map(|index| Peer::Validator(ValidatorIndex(index)));
        let others = others.chain((0..3).map(|index| Peer::Operator(OperatorIndex(index))));
        let nodes = others.chain([GATEWAY, OTHER_GATEWAY]);
        let fault =
            FaultSpan { id: FAULT_ID, description: "selecting".into(), effect: None, times: 0..=u64::MAX };
        let mut network = Self {
            unix_ms: 0,
            clock_offsets_ms: BTreeMap::new(),
            sample_delays_ms: [0, 0],
            policy: RoundPolicy::new(&COMMITTEE),
            ready_rounds: BTreeSet::new(),
            faults: vec![fault],
            silent_node: None,
            observers: nodes.map(|node| (node, NodeObserver::new(settings.clone()))).collect(),
            inspector: Inspector::new(settings.clone(), 1, 2),
            settings,
            blocks: Vec::new(),
            texts: Vec::new(),
            streams: Vec::new(),
            event_log: MemoryLog::default(),
            draw_file: MemoryFile::default(),
            is_gateway_down: false,
            failover_heights: BTreeSet::new(),
        };
        network.inspect_nodes();
        network
    }

    pub fn with_on_demand_rounds() -> Self {
        Self { policy: RoundPolicy::new(&create_committee(BeaconMode::OnDemand)), ..Self::new() }
    }

    pub fn get_observer(&self, node: Peer) -> &NodeObserver {
        &self.observers[&node]
    }

    pub fn with_event_log(compacts: bool) -> Self {
        let mut network = Self { event_log: MemoryLog { compacts, ..MemoryLog::default() }, ..Self::new() };
        network.replay_gateway();
        network.inspect_nodes();
        network
    }

    fn replay_gateway(&mut self) {
        let (lines, log) = (self.event_log.lines.lock().clone(), Box::new(self.event_log.clone()));
        let draw_file = Box::new(self.draw_file.clone());
        let observer = NodeObserver::with_event_log(self.settings.clone(), &lines, log, draw_file);
        self.observers.insert(GATEWAY, observer.unwrap());
    }

    /// The sizes of the event log and of the draw file.
    pub fn count_stored_bytes(&self) -> (usize, usize) {
        (self.event_log.lines.lock().len(), self.draw_file.0.lock().len())
    }

    /// The supervisor answers for the gateway until `crash_gateway` restarts it.
    pub fn stop_gateway(&mut self) {
        let observer = NodeObserver::replay_events(self.settings.clone(), &self.event_log.lines.lock());
        self.observers.insert(GATEWAY, observer.unwrap().unwrap());
        self.is_gateway_down = true;
    }

    /// The gateway that saves writes and reads the log.
    fn get_running_gateway(&self) -> Peer {
        if self.is_gateway_down { OTHER_GATEWAY } else { GATEWAY }
    }

    pub fn crash_gateway(&mut self, outage_ms: u64) {
        self.unix_ms += outage_ms;
        self.is_gateway_down = false;
        self.replay_gateway();
        let observer = self.get_observer(GATEWAY);
        observer.observe_restart(self.unix_ms);
        let heights = (1..=self.blocks.len() as u64).map(Height);
        for height in heights.filter(|height| !self.failover_heights.contains(height)) {
            observer.observe_earlier_batch(&self.locate_block(height), self, self.unix_ms);
        }
        observer.end_interrupted_writes();
    }

    /// The gateway admits an attempt, which stays open.
    pub fn start_write(&self, idempotency_key: &str, record: &Value) {
        let (observer, records) = (self.get_observer(GATEWAY), [parse_record(record)]);
        let texts = [(records[0].as_bytes(), false)];
        let notable = observer.inspect_records(texts, hash_key(idempotency_key), true, self, self.unix_ms);
        observer.start_write(
            WriteIdentity::new(Some(idempotency_key), &records),
            &notable,
            self.get_moment(),
        );
    }

    /// The gateway loses its events too.
    pub fn restart_gateway(&mut self) {
        self.observers.insert(GATEWAY, NodeObserver::new(self.settings.clone()));
    }

    pub fn get_moment(&self) -> Moment {
        Moment { unix_ms: self.unix_ms, height: Height(self.blocks.len() as u64) }
    }

    pub fn get_node_time(&self, node: Peer) -> u64 {
        self.unix_ms.saturating_add_signed(self.clock_offsets_ms.get(&node).copied().unwrap_or(0))
    }

    pub fn count_records(&self) -> u64 {
        self.texts.len() as u64
    }

    /// The supervisor inspects once a second.
    pub fn advance_time(&mut self, duration_ms: u64) {
        let end_unix_ms = self.unix_ms + duration_ms;
        while (self.unix_ms / 1_000 + 1) * 1_000 <= end_unix_ms {
            self.unix_ms = (self.unix_ms / 1_000 + 1) * 1_000;
            self.inspect_nodes();
        }
        self.unix_ms = end_unix_ms;
    }

    pub fn observe(&self, observation: Observation) {
        self.get_observer(GATEWAY).record_observation(observation, self.unix_ms);
    }

    /// Takes 10 ms.
    pub fn save_records(&mut self, idempotency_key: &str, records: &[Value]) -> Receipt {
        let records = Vec::from_iter(records.iter().map(parse_record));
        let texts = records.iter().map(|record| (record.as_bytes(), record.get_draw_round().is_some()));
        let gateway = self.get_running_gateway();
        let notable = self.get_observer(gateway).inspect_records(
            texts,
            hash_key(idempotency_key),
            true,
            self,
            self.unix_ms,
        );
        self.advance_time(10);
        let (first_position, record_count) = (Position(self.count_records()), records.len() as u32);
        self.texts.extend(records.clone());
        let request = Request { idempotency_key: Some(idempotency_key.to_owned()), records };
        let sealed = seal_batch(&COMMITTEE, &[request]).unwrap();
        let header = sealed.build_header(ProducerId(0), BatchNumber::default(), Digest::default());
        self.blocks.push((first_position, DecodedBatch::from_verified_payload(&header, &sealed.payload)));
        for &filter in &self.streams {
            let position = Arc::new(AtomicU64::new(self.count_records()));
            self.get_observer(GATEWAY)
                .observe_read(ReadCursor::Stream { filter, start: 0, position }, self.get_moment());
        }
        let receipt = Receipt { first_position, record_count, height: self.get_moment().height };
        self.get_observer(gateway).observe_saved(notable, &receipt, self, self.unix_ms);
        self.failover_heights.extend(self.is_gateway_down.then_some(receipt.height));
        receipt
    }

    pub fn save_record(&mut self, record: Value) -> Receipt {
        self.save_records(&format!("write {}", self.count_records()), &[record])
    }

    /// An attempt that ends now.
    pub fn create_attempt(&self, idempotency_key: &str, wait_ms: u64) -> Attempt {
        let Moment { unix_ms, height } = self.get_moment();
        let key_hash = Some(hash_key(idempotency_key));
        Attempt { key_hash, start_unix_ms: unix_ms - wait_ms, end_unix_ms: unix_ms, end_height: height }
    }

    pub fn lose_records(&mut self, idempotency_key: &str, records: &[Value]) {
        let receipt = self.save_records(idempotency_key, records);
        let attempt = self.create_attempt(idempotency_key, 10);
        self.observe(Observation::ReceiptLost { attempt, receipt, cause: LossCause::Fault(FAULT_ID) });
    }

    pub fn answer_retry(&self, idempotency_key: &str) {
        self.observe(Observation::RetryAnswered { key_hash: hash_key(idempotency_key) });
    }

    /// Reads to the log's end, and returns the position after the last entry.
    pub fn read_page(&self, node: Peer, key: Option<&str>, from: u64, is_draws: bool) -> u64 {
        let (labels, end) = (LabelFilter::new(None, key), self.count_records());
        let last_entry =
            (from..end).rfind(|position| labels.is_match(self.texts[*position as usize].as_bytes()));
        let (filter, entry_end) =
            (ReadFilter::new(&labels, is_draws), last_entry.map_or(from, |position| position + 1));
        let cursor = ReadCursor::Page { filter, positions: from..end, entry_end, is_at_end: true };
        self.get_observer(node).observe_read(cursor, self.get_moment());
        entry_end
    }

    /// Reads a log whose records all have `key`, in pages of one record, up to an empty page.
    pub fn read_short_pages(&self, key: &str) {
        let (filter, record_count) =
            (ReadFilter::new(&LabelFilter::new(None, Some(key)), false), self.count_records());
        for from in 0..=record_count {
            let entry_end = record_count.min(from + 1);
            let cursor = ReadCursor::Page {
                filter,
                positions: from..entry_end,
                entry_end,
                is_at_end: entry_end == record_count,
            };
            self.get_observer(GATEWAY).observe_read(cursor, self.get_moment());
        }
    }

    pub fn read_back(&self, from: u64) {
        self.read_page(GATEWAY, None, from, false);
    }

    pub fn open_stream(&mut self, key: Option<&str>) {
        self.streams.push(ReadFilter::new(&LabelFilter::new(None, key), false));
    }

    pub fn close_streams(&mut self) {
        self.streams.clear();
    }

    pub fn wait_for_draw(&mut self, position: u64, duration_ms: u64) {
        self.get_observer(GATEWAY).start_draw_wait(position, self.unix_ms);
        self.advance_time(duration_ms);
        self.get_observer(GATEWAY).end_draw_wait(position, true, self.unix_ms);
    }

    pub fn locate_block(&self, height: Height) -> LocatedRecords<'_> {
        let (first_position, records) = &self.blocks[height.0 as usize - 1];
        LocatedRecords { first_position: *first_position, height, records }
    }

    fn answer_inquiry(&self, node: Peer, inquiry: &Inquiry) -> InquiryAnswer {
        if node == GATEWAY && self.is_gateway_down {
            return self.get_observer(node).answer_after_exit(inquiry);
        }
        let now = Moment { unix_ms: self.get_node_time(node), ..self.get_moment() };
        let mut answer = self.get_observer(node).answer_inquiry(inquiry, now);
        let describe_write = |receipt: &Receipt| {
            Some(self.locate_block(receipt.height).describe_write(receipt, &self.settings))
        };
        answer.descriptions.extend(inquiry.receipts.iter().map(describe_write));
        if let Some(search) = &inquiry.copy_search {
            for height in (search.first_height.0..=answer.committed_height.0).map(Height) {
                answer.copies.extend(self.locate_block(height).list_copies(search));
                answer.searched_height = height;
            }
        }
        answer
    }

    fn inspect_nodes(&mut self) {
        for (machine_index, &node) in self.clock_offsets_ms.keys().enumerate() {
            let unix_ms = self.get_node_time(node);
            let [first_ms, second_ms] = self.sample_delays_ms;
            let (request_ms, response_ms) =
                if node == GATEWAY { (first_ms, second_ms) } else { (second_ms, first_ms) };
            let round_trip = self.unix_ms - request_ms..=self.unix_ms + response_ms;
            self.inspector.clocks.add_sample(node, machine_index, unix_ms, round_trip);
        }
        for _ in 0..3 {
            let probes = self.inspector.list_probes(true);
            let ask_node = |&node: &Peer| {
                let inquiry =
                    self.inspector.create_inquiry(node, probes.clone(), node == self.get_running_gateway());
                (node, self.answer_inquiry(node, &inquiry), inquiry)
            };
            let nodes = self.observers.keys().filter(|node| self.silent_node != Some(**node));
            // The supervisor asks all nodes concurrently.
            for (node, answer, inquiry) in Vec::from_iter(nodes.map(ask_node)) {
                self.inspector.apply_answer(node, &inquiry, answer);
            }
        }
        self.inspector.end_inspection(&self.faults);
    }

    pub fn list_findings(&mut self, key: Option<&str>, is_final: bool) -> (FindingList, bool) {
        self.inspect_nodes();
        self.inspector
            .list_findings(&ListOptions { key, is_final, exit_age_ms: 0, faults: &self.faults }, self.unix_ms)
    }

    /// The findings if the app exits now.
    pub fn exit_app(&mut self) -> Summary {
        let (list, _) = self.list_findings(None, true);
        assert_eq!(list.unchecked_request_count, 0);
        summarize_list(list)
    }

    /// The findings if the app exits after it has done nothing for 5 s.
    pub fn finish_app(&mut self) -> Summary {
        self.advance_time(5_000);
        self.exit_app()
    }

    /// The fault that each finding names.
    pub fn list_faults(&mut self) -> Vec<Option<String>> {
        self.advance_time(5_000);
        self.list_findings(None, true).0.findings.into_iter().map(|finding| finding.fault).collect()
    }
}
