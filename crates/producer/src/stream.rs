//! One producer's stream of signed batches: numbering, fencing and the in-flight window.
//!
//! A stream starts with a fence, an empty batch of the next generation with a random nonce. Once it
//! is committed, no batch of an earlier process with this writer key can ever be.
//!
//! A running stream fences itself again to take the write lease, and after another producer has taken that from it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use wildgate_payload::SealedPayload;
use wildgate_types::limits::{MAX_IN_FLIGHT_BATCH_COUNT, MAX_IN_FLIGHT_PAYLOAD_BYTES};
use wildgate_types::{
    Batch, BatchHeader, BatchNumber, Committee, Digest, Ed25519Signature, Ed25519Signer, NodeKeys, Peer,
    ProducerId, SignedBatchHeader, WriterMacKey, build_lease_nonce,
};

use crate::deadline::PendingBatch;

/// A writer's keys.
pub struct HeaderSigner {
    /// Signs the hash of a batch header.
    pub sign_hash: Box<dyn Fn(&Digest) -> Ed25519Signature + Send>,
    /// By validator.
    pub mac_keys: Vec<WriterMacKey>,
}

impl HeaderSigner {
    pub fn new(committee: &Committee, producer: ProducerId, keys: &NodeKeys) -> Self {
        let signer = Ed25519Signer::new(&keys.ed25519);
        Self {
            sign_hash: Box::new(move |hash| signer.sign_digest(hash)),
            mac_keys: WriterMacKey::derive_keys(committee, Peer::Producer(producer), keys),
        }
    }
}

pub(crate) struct InFlightBatch<Attachment> {
    pub batch: Batch,
    pub pending: PendingBatch,
    /// Whether the current leader has been sent it. Such batches precede the others.
    pub is_delivered: bool,
    pub encoded_bytes: usize,
    /// See `BatchHeader::compute_weighted_size`.
    pub weighted_bytes: usize,
    hash: Digest,
    attachment: Attachment,
}

impl<Attachment> InFlightBatch<Attachment> {
    pub fn get_header(&self) -> &BatchHeader {
        &self.batch.signed_header.header
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProducerPhase {
    /// The fence is not committed yet; writes wait.
    Fencing,
    Active,
    /// Another process with this writer key committed `generation`. The client has stopped.
    Superseded {
        generation: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum LeaseStage {
    None,
    /// The next fence is a lease fence. It follows the commit of the batches in flight, which it would invalidate.
    Requested,
    Held,
}

pub(crate) struct BatchStream<Attachment> {
    committee: Arc<Committee>,
    producer: ProducerId,
    signer: HeaderSigner,
    nonce: Digest,
    phase: ProducerPhase,
    /// Whether the generation of `next_number` is committed, and may be extended.
    is_fenced: bool,
    lease: LeaseStage,
    next_number: BatchNumber,
    previous: Digest,
    in_flight: VecDeque<InFlightBatch<Attachment>>,
}

impl<Attachment> BatchStream<Attachment> {
    /// `committed_generation` is the highest one that the caller knows of; it may be stale.
    pub fn new(
        committee: Arc<Committee>,
        producer: ProducerId,
        signer: HeaderSigner,
        nonce: Digest,
        committed_generation: u64,
    ) -> Self {
        let next_number = BatchNumber { generation: committed_generation + 1, sequence: 0 };
        let (phase, in_flight) = (ProducerPhase::Fencing, VecDeque::new());
        let (is_fenced, lease) = (false, LeaseStage::None);
        Self {
            committee,
            producer,
            signer,
            nonce,
            phase,
            is_fenced,
            lease,
            next_number,
            previous: nonce,
            in_flight,
        }
    }

    pub fn request_lease(&mut self) {
        if self.lease == LeaseStage::None {
            self.lease = LeaseStage::Requested;
        }
    }

    pub fn holds_lease(&self) -> bool {
        self.lease == LeaseStage::Held
    }

    /// Another producer's lease fence has ended this generation. Returns the headers in flight, which are never committed.
    pub fn revoke_lease(&mut self) -> Vec<BatchHeader> {
        self.lease = LeaseStage::None;
        self.start_generation(self.next_number.generation);
        self.in_flight.drain(..).map(|sent| sent.batch.signed_header.header).collect()
    }

    fn start_generation(&mut self, committed_generation: u64) {
        self.next_number = BatchNumber { generation: committed_generation.saturating_add(1), sequence: 0 };
        self.is_fenced = false;
    }

    fn is_extendable(&self) -> bool {
        self.is_fenced && self.lease != LeaseStage::Requested
    }

    pub fn get_phase(&self) -> ProducerPhase {
        self.phase
    }

    pub fn list_in_flight(&self) -> impl Iterator<Item = &InFlightBatch<Attachment>> {
        self.in_flight.iter()
    }

    /// Whether the next batch must be the fence.
    pub fn is_fence_due(&self) -> bool {
        !matches!(self.phase, ProducerPhase::Superseded { .. })
            && !self.is_extendable()
            && self.in_flight.is_empty()
    }

    /// See `BatchHeader::compute_weighted_size`.
    pub fn sum_in_flight_bytes(&self) -> usize {
        self.in_flight.iter().map(|sent| sent.weighted_bytes).sum()
    }

    pub fn get_oldest(&self) -> Option<PendingBatch> {
        self.in_flight.front().map(|oldest| oldest.pending)
    }

    pub fn list_delivered(&self) -> impl Iterator<Item = &InFlightBatch<Attachment>> {
        self.in_flight.iter().take_while(|sent| sent.is_delivered)
    }

    /// A new leader receives the batches that start within `window_bytes` at once. Only those within `first_bytes` count
    /// as delivered, and the rest are left to `deliver_batches`.
    pub fn record_handover(&mut self, first_bytes: usize, window_bytes: usize) {
        let (mut offset, mut backlog_bytes) = (0, 0);
        for sent in &mut self.in_flight {
            sent.is_delivered = offset < first_bytes;
            if offset < first_bytes.max(window_bytes) {
                backlog_bytes += sent.weighted_bytes;
            }
            offset += sent.weighted_bytes;
        }
        self.in_flight.iter_mut().for_each(|sent| sent.pending.backlog_bytes = backlog_bytes);
    }

    /// Returns the further batches that start within `window_bytes`. Their time starts no earlier than `start_time`.
    pub fn deliver_batches(&mut self, window_bytes: usize, start_time: Duration) -> Vec<Batch> {
        let (mut batches, mut offset) = (Vec::new(), 0);
        for sent in &mut self.in_flight {
            let is_within_window = offset < window_bytes;
            offset += sent.weighted_bytes;
            if is_within_window && !std::mem::replace(&mut sent.is_delivered, true) {
                sent.pending.start_time = sent.pending.start_time.max(start_time);
                sent.pending.backlog_bytes = sent.pending.backlog_bytes.max(offset);
                batches.push(sent.batch.clone());
            }
        }
        batches
    }

    /// Raises the start time of each batch after the oldest that is among the last `unsent_bytes` for the leader, since its wait
    /// for the uplink is not the leader's. Returns the unsent bytes of the oldest batch.
    pub fn postpone_unsent_batches(&mut self, mut unsent_bytes: usize, start_time: Duration) -> usize {
        for sent in self.in_flight.iter_mut().skip(1).rev().filter(|sent| sent.is_delivered) {
            if unsent_bytes > 0 {
                sent.pending.start_time = sent.pending.start_time.max(start_time);
            }
            unsent_bytes = unsent_bytes.saturating_sub(sent.encoded_bytes);
        }
        unsent_bytes
    }

    /// Whether a leader will accept one more batch. While an earlier one waits, requests collect into full batches.
    pub fn is_window_open(&self) -> bool {
        self.is_extendable()
            && self.in_flight.back().is_none_or(|newest| newest.is_delivered)
            && self.in_flight.len() < MAX_IN_FLIGHT_BATCH_COUNT
            && self.sum_in_flight_bytes() < MAX_IN_FLIGHT_PAYLOAD_BYTES
    }

    /// Appends a batch to the stream. Its first record arrived at `start_time`. `attachment` is returned when it commits.
    pub fn sign_batch(
        &mut self,
        start_time: Duration,
        sealed: SealedPayload,
        complete_header: impl FnOnce(&mut BatchHeader),
        attachment: Attachment,
    ) {
        if self.is_fence_due() {
            if self.is_fenced {
                self.start_generation(self.next_number.generation);
            }
            let is_lease_fence = self.lease == LeaseStage::Requested;
            self.previous = if is_lease_fence { build_lease_nonce(self.nonce) } else { self.nonce };
        }
        let mut header = sealed.build_header(self.producer, self.next_number, self.previous);
        complete_header(&mut header);
        let hash = header.compute_hash(&self.committee);
        self.previous = hash;
        self.next_number.sequence += 1;
        let signature = (self.signer.sign_hash)(&hash);
        let batch = Batch {
            signed_header: SignedBatchHeader { header, signature },
            shards: sealed.shards,
            writer_macs: self.signer.mac_keys.iter().map(|key| key.compute_mac(&hash, &signature)).collect(),
        };
        self.in_flight.push_back(InFlightBatch {
            encoded_bytes: borsh::object_length(&batch).expect("no collection has 2^32 elements"),
            weighted_bytes: batch.signed_header.header.compute_weighted_size(&self.committee),
            batch,
            pending: PendingBatch { start_time, backlog_bytes: 0 },
            is_delivered: false,
            hash,
            attachment,
        });
    }

    /// Takes every committed header, in order. Returns the attachment if the batch is from this stream.
    pub fn apply_committed_header(&mut self, header: &BatchHeader) -> Option<Attachment> {
        let generation = header.number.generation;
        if header.producer != self.producer || generation < self.next_number.generation {
            return None;
        }
        // Another process may have used the same number, so only the hash identifies the batch.
        let hash = header.compute_hash(&self.committee);
        if let Some(committed) = self.in_flight.pop_front_if(|oldest| oldest.hash == hash) {
            (self.phase, self.is_fenced) = (ProducerPhase::Active, true);
            if header.is_lease_fence() {
                self.lease = LeaseStage::Held;
            }
            return Some(committed.attachment);
        }
        self.in_flight.clear();
        if self.phase == ProducerPhase::Fencing {
            self.start_generation(generation);
        } else {
            // Fencing back would make two live processes supersede each other forever.
            self.phase = ProducerPhase::Superseded { generation };
            (self.is_fenced, self.lease) = (false, LeaseStage::None);
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use wildgate_types::{ByteArray, Parameters, generate_genesis};

    use super::*;

    fn create_stream(nonce: u8, committed_generation: u64) -> BatchStream<u32> {
        let genesis = generate_genesis(1, Digest::default(), Parameters::new(4, 0), 4, 1);
        let keys = NodeKeys::derive_from_seed(1, Peer::Producer(ProducerId(0)));
        let committee = Arc::new(Committee::new(genesis).unwrap());
        let signer = HeaderSigner::new(&committee, ProducerId(0), &keys);
        BatchStream::new(committee, ProducerId(0), signer, ByteArray([nonce; 32]), committed_generation)
    }

    fn sign_header(stream: &mut BatchStream<u32>, payload_size: u32) -> BatchHeader {
        let mut sealed = wildgate_payload::seal_batch(&stream.committee, &[]).unwrap();
        sealed.payload = vec![0; payload_size as usize].into();
        stream.sign_batch(Duration::ZERO, sealed, |_| {}, payload_size);
        stream.deliver_batches(usize::MAX, Duration::ZERO).remove(0).signed_header.header
    }

    fn create_active_stream() -> (BatchStream<u32>, BatchHeader) {
        let mut stream = create_stream(1, 0);
        let fence = sign_header(&mut stream, 0);
        assert!(!stream.is_window_open());
        assert_eq!(stream.apply_committed_header(&fence), Some(0));
        (stream, fence)
    }

    #[test]
    fn chains_batches_to_the_fence() {
        let (mut stream, fence) = create_active_stream();
        let header = sign_header(&mut stream, 7);
        assert_eq!(header.number, BatchNumber { generation: 1, sequence: 1 });
        assert_eq!(header.previous, fence.compute_hash(&stream.committee));
        assert_eq!(
            stream.apply_committed_header(&BatchHeader { producer: ProducerId(1), ..header.clone() }),
            None
        );
        assert_eq!(stream.apply_committed_header(&header), Some(7));
    }

    #[test]
    fn stale_process_does_not_adopt_the_fence_of_its_predecessor() {
        let (_, old_fence) = create_active_stream();
        let mut successor = create_stream(2, 0);
        assert_eq!(sign_header(&mut successor, 0).number, old_fence.number);
        assert_eq!(successor.apply_committed_header(&old_fence), None);
        assert!(successor.is_fence_due());
        let fence = sign_header(&mut successor, 0);
        assert_eq!(fence.number, BatchNumber { generation: 2, sequence: 0 });
        assert_eq!(successor.apply_committed_header(&fence), Some(0));
        assert_eq!(successor.get_phase(), ProducerPhase::Active);
    }

    #[test]
    fn superseded_process_stops_competing() {
        let (mut stream, _) = create_active_stream();
        sign_header(&mut stream, 7);
        assert_eq!(stream.apply_committed_header(&sign_header(&mut create_stream(2, 1), 0)), None);
        assert_eq!(stream.get_phase(), ProducerPhase::Superseded { generation: 2 });
        assert!(!stream.is_fence_due() && !stream.is_window_open());
        assert_eq!(stream.list_in_flight().count(), 0);
    }

    #[test]
    fn window_closes_at_the_batch_count_and_at_the_byte_limit() {
        for (payload_size, expected_count) in [(1, MAX_IN_FLIGHT_BATCH_COUNT), (5 << 20, 4)] {
            let (mut stream, _) = create_active_stream();
            while stream.is_window_open() {
                sign_header(&mut stream, payload_size);
            }
            assert_eq!(stream.list_in_flight().count(), expected_count);
        }
    }
}
