//! A simulated gateway: signs a stream of batches, and follows the chain with the production `Follower`.
//!
//! It has no disk, so each start is that of a wiped gateway.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use wildgate_consensus::{Envelope, FollowError, Follower};
use wildgate_types::{
    Announcement, Batch, BatchHeader, BatchNumber, BeaconEntry, Blob, CommittedSegment, Committee, Digest,
    Message, Peer, ProducerId, Progress, ShardSet, SignedBatchHeader, ValidatorIndex, View,
    compute_shard_size, count_distinct_shards,
};

use crate::scheme::sign_digest;

const MAX_IN_FLIGHT_COUNT: usize = 6;
const RESEND_INTERVAL: Duration = Duration::from_secs(1);
const PAYLOAD_BYTES: usize = 2;
const RECORDS_PER_BATCH: u32 = 3;
/// The validators in a first poll; each poll without progress doubles it.
const FIRST_POLL_WIDTH: usize = 2;
const MAX_POLL_DELAY: Duration = Duration::from_secs(1);

struct SentBatch {
    batch: Batch,
    hash: Digest,
    send_time: Duration,
}

#[derive(Default)]
pub(crate) struct ProducerOutput {
    pub envelopes: Vec<Envelope>,
    pub signed_hashes: Vec<Digest>,
    /// The segments that the follower accepted.
    pub committed: Vec<CommittedSegment>,
    /// When each batch that has just been saved was signed.
    pub saved_send_times: Vec<Duration>,
}

pub(crate) struct Producer {
    pub output: ProducerOutput,
    id: ProducerId,
    committee: Arc<Committee>,
    follower: Follower,
    block_interval: Duration,
    nonce: Digest,
    next_number: BatchNumber,
    previous: Digest,
    is_fenced: bool,
    in_flight: VecDeque<SentBatch>,
    turn: Option<(View, ValidatorIndex)>,
    resend_time: Duration,
    poll_time: Duration,
    failed_poll_count: u32,
    poll_cursor: usize,
}

impl Producer {
    pub fn new(committee: Arc<Committee>, id: ProducerId, nonce: Digest, block_interval: Duration) -> Self {
        Self {
            output: ProducerOutput::default(),
            id,
            follower: Follower::new(committee.clone()),
            committee,
            block_interval,
            nonce,
            next_number: BatchNumber { generation: 1, sequence: 0 },
            previous: nonce,
            is_fenced: false,
            in_flight: VecDeque::new(),
            turn: None,
            resend_time: Duration::ZERO,
            poll_time: Duration::ZERO,
            failed_poll_count: 0,
            poll_cursor: 0,
        }
    }

    /// Signs and sends the next batch, unless the window is full or the fence is uncommitted.
    pub fn send_batch(&mut self, now: Duration, beacon_entry: Option<BeaconEntry>) {
        if self.in_flight.len() >= if self.is_fenced { MAX_IN_FLIGHT_COUNT } else { 1 } {
            return;
        }
        let shard = Blob::from(vec![
            self.next_number.sequence as u8;
            compute_shard_size(PAYLOAD_BYTES, &self.committee)
        ]);
        let shards = ShardSet::new(vec![shard; count_distinct_shards(&self.committee)]);
        let header = BatchHeader {
            producer: self.id,
            number: self.next_number,
            previous: self.previous,
            record_count: RECORDS_PER_BATCH,
            draw_count: 0,
            payload_size: PAYLOAD_BYTES as u32,
            records_root: Digest::default(),
            shards_root: shards.get_root(),
            beacon_entries: beacon_entry.into_iter().collect(),
        };
        let hash = header.compute_hash(&self.committee);
        (self.previous, self.next_number.sequence) = (hash, self.next_number.sequence + 1);
        let signed_header =
            SignedBatchHeader { header, signature: sign_digest(Peer::Producer(self.id), &hash) };
        if self.in_flight.is_empty() {
            self.resend_time = now + RESEND_INTERVAL;
            self.reset_polls(now);
        }
        let batch = Batch { signed_header, shards: shards.into_shards() };
        self.in_flight.push_back(SentBatch { batch, hash, send_time: now });
        self.output.signed_hashes.push(hash);
        self.transmit_batches(self.in_flight.len() - 1, true);
    }

    fn transmit_batches(&mut self, first_index: usize, should_announce: bool) {
        for SentBatch { batch, .. } in self.in_flight.range(first_index..) {
            let recipients = self.follower.get_leader().map(Peer::Validator).into_iter().collect();
            self.output.envelopes.push(Envelope { recipients, message: Message::Batch(batch.clone()) });
            if should_announce {
                let BatchHeader { number, payload_size, .. } = batch.signed_header.header;
                let recipients = self.committee.list_validators().map(Peer::Validator).collect();
                let message = Message::Announcement(Announcement { number, payload_size, age_us: 0 });
                self.output.envelopes.push(Envelope { recipients, message });
            }
        }
    }

    pub fn handle_progress(&mut self, now: Duration, sender: ValidatorIndex, progress: &Progress) {
        if let Some(segment) = &progress.committed {
            match self.follower.apply_segment(segment) {
                Ok([]) | Err(FollowError::Segment(_) | FollowError::Block(_)) => {}
                Ok(blocks) => {
                    blocks
                        .iter()
                        .flat_map(|block| block.list_headers())
                        .for_each(|header| self.apply_header(now, header));
                    self.output
                        .committed
                        .push(CommittedSegment { blocks: blocks.to_vec(), proof: segment.proof.clone() });
                    self.reset_polls(now);
                }
                Err(FollowError::Gap { .. }) => self.request_progress(vec![Peer::Validator(sender)]),
            }
        }
        // Invalid evidence changes nothing, and the valid part of it still counts.
        let _ = self.follower.apply_evidence(&progress.evidence);
        self.follower.record_reporter(sender, progress.next_proposal_delay_us.is_some());
        let turn = self.follower.get_leader().map(|leader| (self.follower.get_view(), leader));
        if std::mem::replace(&mut self.turn, turn) != turn {
            self.transmit_batches(0, false);
        }
    }

    fn apply_header(&mut self, now: Duration, header: &BatchHeader) {
        if header.producer != self.id || header.number.generation < self.next_number.generation {
            return;
        }
        let hash = header.compute_hash(&self.committee);
        if let Some(sent) = self.in_flight.pop_front_if(|oldest| oldest.hash == hash) {
            self.output.saved_send_times.push(sent.send_time);
            (self.is_fenced, self.resend_time) = (true, now + RESEND_INTERVAL);
            let recipients = self.committee.list_validators().map(Peer::Validator).collect();
            let next = BatchNumber { sequence: header.number.sequence + 1, ..header.number };
            self.output.envelopes.push(Envelope { recipients, message: Message::Acknowledgement(next) });
        } else {
            // A predecessor used this generation.
            self.in_flight.clear();
            self.next_number = BatchNumber { generation: header.number.generation + 1, sequence: 0 };
            (self.previous, self.is_fenced) = (self.nonce, false);
        }
    }

    fn reset_polls(&mut self, now: Duration) {
        (self.poll_time, self.failed_poll_count) = (now + self.block_interval * 5 / 2, 0);
    }

    fn request_progress(&mut self, recipients: Vec<Peer>) {
        let first_height = self.follower.get_chain().get_height().get_next();
        self.output
            .envelopes
            .push(Envelope { recipients, message: Message::ProgressRequest { first_height } });
    }

    pub fn get_next_deadline(&self) -> Duration {
        if self.in_flight.is_empty() { Duration::MAX } else { self.poll_time.min(self.resend_time) }
    }

    pub fn handle_timer(&mut self, now: Duration) {
        if self.in_flight.is_empty() {
            return;
        }
        if self.resend_time <= now {
            self.resend_time = now + RESEND_INTERVAL;
            self.transmit_batches(0, true);
        }
        if self.poll_time <= now {
            let validator_count = self.committee.get_validator_count();
            let width = (FIRST_POLL_WIDTH << self.failed_poll_count.min(10)).min(validator_count);
            let indexes =
                (self.poll_cursor..self.poll_cursor + width).map(|index| (index % validator_count) as u16);
            self.request_progress(indexes.map(ValidatorIndex).map(Peer::Validator).collect());
            self.poll_cursor += width;
            self.failed_poll_count += 1;
            self.poll_time = now + (self.block_interval * self.failed_poll_count).min(MAX_POLL_DELAY);
        }
    }
}
