//! Drives each production `Producer` as a gateway does, under an open-loop load.
//!
//! A producer has no disk, so each start is that of a wiped gateway. Its reply handle is the send time.

use std::collections::VecDeque;
use std::sync::{LazyLock, mpsc};
use std::time::Duration;

use rand::Rng;
use wildgate_consensus::{Input, LightClient};
use wildgate_payload::{Record, Request, SealedPayload};
use wildgate_producer::{
    ChainEvent, Commit, HeaderSigner, Producer, ProducerConfig, ProducerOutput, Receipt, SealJob, WriteQueue,
};
use wildgate_types::{
    Blob, ByteArray, Committee, Digest, Height, Peer, ProducerId, Round, ShardSet, compute_shard_size,
    count_distinct_shards, encode_value, hash_parts,
};

use super::threads::{ThreadEffect, Work};
use super::{Cluster, fast_path};
use crate::checkers::{LivenessGoal, RequestTimes};
use crate::network::ScheduledEvent;
use crate::scheme::{create_mac_key, sign_digest};
use crate::{Operation, ProcessIndex};

/// Of the mean size in the benchmark's `mixed` workload.
static RECORD: LazyLock<Record> = LazyLock::new(|| {
    let json = format!(r#"{{"kind":"bet","data":"{}"}}"#, "x".repeat(256));
    Record::parse_json(json.as_bytes()).expect("the record is valid")
});

fn build_draw(round: u64) -> Record {
    let draw = format!(r#"{{"id":"1","round":{round},"type":"integers","min":1,"max":6,"count":1}}"#);
    Record::parse_json(format!(r#"{{"kind":"draw","data":0,"draw":{draw}}}"#).as_bytes())
        .expect("the record is valid")
}

pub(super) struct RunningProducer {
    pub producer: Producer<Duration>,
    queue: WriteQueue<Duration>,
    /// The hashes that the writer's key has signed.
    signed_hashes: mpsc::Receiver<Digest>,
}

#[derive(Default)]
pub(super) struct ProducerProcess {
    pub running: Option<RunningProducer>,
    start_time: Duration,
    next_request_time: Duration,
    committed_height: Height,
    /// The send times of the requests without a receipt, oldest first.
    pub pending_send_times: VecDeque<Duration>,
    last_saved_send_time: Option<Duration>,
}

impl ProducerProcess {
    pub fn is_running_since(&self, time: Duration) -> bool {
        self.running.is_some() && self.start_time <= time
    }
}

/// Has the sizes of a real payload and valid Merkle paths, but no content.
fn build_payload(
    committee: &Committee,
    record_count: usize,
    byte_count: usize,
    fill_byte: u8,
) -> SealedPayload {
    let shard = Blob::from(vec![fill_byte; compute_shard_size(byte_count, committee)]);
    let shards = ShardSet::new(vec![shard; count_distinct_shards(committee)]);
    SealedPayload {
        payload: vec![0; byte_count].into(),
        shard_tree: shards.get_tree().clone(),
        shards: shards.into_shards(),
        records_root: Digest::default(),
        record_count: record_count as u32,
        draw_count: 0,
    }
}

impl Cluster {
    /// Starts the producer at `index` with no state, as a successor of any earlier process.
    pub fn start_producer(&mut self, index: usize) {
        self.record_trace(format_args!("producer {index} starts"));
        self.stop_producer(index);
        let (id, now) = (ProducerId(index as u16), self.read_clock());
        let (hash_sender, signed_hashes) = mpsc::channel();
        let sign_header = move |hash: &Digest| {
            hash_sender.send(*hash).expect("the receiver lives as long as the producer");
            sign_digest(Peer::Producer(id), hash)
        };
        let mac_keys =
            self.committee.list_validators().map(|validator| create_mac_key(id, validator)).collect();
        let config = ProducerConfig {
            takes_lease: false,
            producer: id,
            signer: HeaderSigner { sign_hash: Box::new(sign_header), mac_keys },
            nonce: ByteArray(self.generator.random()),
            block_interval: self.config.tuning.block_interval,
            commit_times: Vec::new(),
        };
        let light_client = LightClient::new(self.committee.clone());
        let queue = WriteQueue::new(light_client.get_chain(), now.unix_ms);
        let mut producer = Producer::new(config, light_client, now);
        producer.set_round_trip(self.config.round_trip.unwrap_or_default());
        let running = RunningProducer { producer, queue, signed_hashes };
        self.producers[index] =
            ProducerProcess { running: Some(running), start_time: now.elapsed, ..Default::default() };
        self.start_relay_layer(self.get_producer_endpoint(index));
        self.notify_validators(Input::Connected(Peer::Producer(id)));
        for endpoint in 0..self.validators.len() {
            if self.get_participant(endpoint).is_some() {
                self.queue_input(
                    self.get_producer_endpoint(index),
                    Input::Connected(self.identities[endpoint]),
                );
            }
        }
        self.set_timer(self.get_producer_endpoint(index), Duration::ZERO);
        self.schedule_request(index, now.elapsed);
    }

    pub(super) fn stop_producer(&mut self, index: usize) {
        self.producers[index].running = None;
        self.producers[index].pending_send_times.clear();
        for thread in
            [self.get_producer_endpoint(index), self.get_http_thread(index), self.get_sealing_thread(index)]
        {
            self.discard_work(thread);
        }
    }

    pub fn get_producer_endpoint(&self, index: usize) -> ProcessIndex {
        self.find_endpoint(Peer::Producer(ProducerId(index as u16)))
    }

    pub fn is_producer_running(&self, index: usize) -> bool {
        self.producers[index].running.is_some()
    }

    /// The highest height that the producer at `index` has verified, and so has issued receipts for.
    pub fn get_saved_height(&self, index: usize) -> Height {
        self.producers[index].committed_height
    }

    /// One for each saved request of any producer, in the order of the receipts.
    pub fn get_receipts(&self) -> &[RequestTimes] {
        &self.receipts
    }

    /// Replaces the request that is scheduled.
    pub(super) fn schedule_request(&mut self, index: usize, time: Duration) {
        self.producers[index].next_request_time = time;
        self.network.schedule_event(time, self.get_producer_endpoint(index), ScheduledEvent::Request);
    }

    /// The load generator, which runs outside the machine.
    pub(super) fn send_request(&mut self, index: usize) {
        let (now, process) = (self.get_time(), &mut self.producers[index]);
        let Some(interval) = self.request_interval else { return };
        if process.running.is_none() || process.next_request_time != now {
            return;
        }
        process.pending_send_times.push_back(now);
        let next_time = now + self.generator.random_range(interval / 2..=interval * 3 / 2);
        self.schedule_request(index, next_time);
        let thread = self.get_http_thread(index);
        self.charge_operation(thread, Operation::RecordParsing, self.config.load.records_per_request);
        self.push_effect(thread, ThreadEffect::QueueRequest { producer_index: index, send_time: now });
    }

    pub(super) fn queue_request(&mut self, index: usize, send_time: Duration) {
        let (unix_ms, due_round, load) = (self.read_clock().unix_ms, self.get_due_round(), self.config.load);
        let process = &mut self.producers[index];
        let Some(RunningProducer { producer, queue, .. }) = &mut process.running else { return };
        if due_round.0 > 0 && self.generator.random_bool(load.past_round_probability) {
            producer.request_round(Round(self.generator.random_range(1..=due_round.0)));
        }
        let mut records = vec![RECORD.clone(); load.records_per_request];
        if load.draw_probability > 0.0 && self.generator.random_bool(load.draw_probability) {
            records[0] =
                build_draw((due_round.0 + self.generator.random_range(0..=6)).saturating_sub(1).max(1));
        }
        match queue.push_write(Request { idempotency_key: None, records }, true, send_time, unix_ms) {
            Ok(true) => self.queue_work(self.get_producer_endpoint(index), Work::Input(Input::Timer)),
            Ok(false) => {}
            Err(_) => {
                process.pending_send_times.retain(|&time| time != send_time);
                self.refused_send_times.push(send_time);
            }
        }
    }

    pub(super) fn issue_receipt(&mut self, producer_index: usize) {
        let process = &mut self.producers[producer_index];
        let send_time = process.pending_send_times.pop_front().expect("each receipt has a request");
        process.last_saved_send_time = Some(send_time);
        self.receipts.push(RequestTimes { producer_index, send_time, receipt_time: self.get_time() });
        self.record_trace(format_args!("receipt for the request of {:.6}", send_time.as_secs_f64()));
    }

    pub(super) fn run_producer(&mut self, index: usize, work: Work) {
        let (endpoint, now) = (self.get_producer_endpoint(index), self.read_clock());
        let result = self.charge_handler(endpoint, |cluster| {
            let RunningProducer { producer, queue, signed_hashes } =
                cluster.producers[index].running.as_mut()?;
            match work {
                Work::Sealed(writes) => producer.handle_sealed_writes(now, *writes),
                Work::Input(Input::Message(sender, message)) => producer.handle_message(now, sender, message),
                Work::Input(Input::Connected(Peer::Validator(peer))) => producer.handle_connected(now, peer),
                Work::Input(Input::Disconnected(Peer::Validator(peer))) => producer.handle_disconnected(peer),
                Work::Input(_) => {}
            }
            if producer.get_status().required_payload_height.is_some() {
                producer.set_batch_rounds(cluster.checkers.draws.saved_rounds.clone());
            }
            producer.handle_timer(now);
            let output = producer.poll_output(now, queue);
            signed_hashes.try_iter().for_each(|hash| cluster.checkers.integrity.record_signed_batch(hash));
            Some((output, producer.get_next_deadline()))
        });
        if let Some((output, deadline)) = result {
            self.set_timer(endpoint, deadline);
            self.apply_producer_output(index, output);
        }
    }

    fn apply_producer_output(&mut self, index: usize, output: ProducerOutput<Duration>) {
        let ProducerOutput { events, receipts, mut messages, seal_jobs, .. } = output;
        if !self.config.has_fast_path {
            fast_path::drop_producer_messages(&mut messages);
        }
        let (endpoint, http_thread) = (self.get_producer_endpoint(index), self.get_http_thread(index));
        for event in events {
            self.throttles[endpoint].limits.credit_all(event.count_blocks());
            if let ChainEvent::Committed(commit) = event {
                self.check_producer_commit(index, &commit, &receipts);
            }
        }
        for (_, receipt) in receipts {
            self.charge_operation(http_thread, Operation::RecordReceipt, receipt.record_count as usize);
            self.push_effect(http_thread, ThreadEffect::IssueReceipt { producer_index: index });
        }
        self.route_envelopes(endpoint, messages);
        seal_jobs.into_iter().for_each(|job| self.run_seal_job(index, job));
    }

    /// `receipts` has those of `commit`, with the send time of each request.
    fn check_producer_commit(&mut self, index: usize, commit: &Commit, receipts: &[(Duration, Receipt)]) {
        let (segment, process) = (&commit.segment, &mut self.producers[index]);
        let previous_height =
            std::mem::replace(&mut process.committed_height, segment.proof.get_committed_height());
        self.checkers.check_commit(self.config.seed, &self.committee, previous_height, segment);
        for block in &segment.blocks {
            let mut position = block.first_position.0;
            for header in block.list_headers().filter(|header| header.record_count > 0) {
                if let Ok(first) =
                    receipts.binary_search_by_key(&position, |(_, receipt)| receipt.first_position.0)
                {
                    self.statistics.saved_batches += 1;
                    self.statistics.total_receipt_latency_us +=
                        (self.network.now - receipts[first].0).as_micros() as u64;
                }
                position += u64::from(header.record_count);
            }
        }
    }

    fn run_seal_job(&mut self, index: usize, job: SealJob<Duration>) {
        let (mut record_count, fill_byte) = (0, self.generator.random());
        let seal_requests = |requests: &[Request]| {
            record_count = requests.iter().map(|request| request.records.len()).sum();
            let byte_count = (record_count * self.config.load.payload_bytes_per_record).max(1);
            let mut payload = build_payload(&self.committee, record_count, byte_count, fill_byte);
            let records = requests.iter().flat_map(|request| &request.records);
            payload.draw_count = records.clone().filter_map(Record::get_draw_round).count() as u32;
            if payload.draw_count > 0 {
                let rounds = Vec::from_iter(records.map(Record::get_draw_round));
                payload.records_root = hash_parts(&[&encode_value(&rounds)]);
                self.checkers.draws.record_batch(payload.records_root, rounds);
            }
            Ok(payload)
        };
        let writes = job.seal_writes_with(seal_requests).expect("seal_requests does not fail");
        let (endpoint, thread) = (self.get_producer_endpoint(index), self.get_sealing_thread(index));
        self.charge_operation(thread, Operation::RecordSealing, record_count);
        self.push_effect(
            thread,
            ThreadEffect::QueueWork { endpoint, work: Box::new(Work::Sealed(Box::new(writes))) },
        );
    }

    pub(super) fn find_stalled_producer(&self, goal: &LivenessGoal) -> Option<Peer> {
        let is_stalled = |process: &ProducerProcess| {
            process.running.is_some() && !goal.is_producer_live(process.last_saved_send_time)
        };
        let index = self.producers.iter().position(is_stalled).filter(|_| self.request_interval.is_some())?;
        Some(Peer::Producer(ProducerId(index as u16)))
    }
}
