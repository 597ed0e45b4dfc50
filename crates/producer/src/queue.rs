//! The requests that wait for a batch, and the rules for admitting them.

use std::collections::{BTreeSet, VecDeque};

use wildgate_beacon::get_current_round;
use wildgate_consensus::ChainState;
use wildgate_payload::{Record, Request};
use wildgate_types::limits::{MAX_BATCH_RECORD_COUNT, MAX_REQUEST_BYTES};
use wildgate_types::{Parameters, Round};

use crate::WriteError;

const MIB: usize = 1 << 20;
/// Holds 30 s of 20,000 single-record requests per second, at 400 bytes a record.
pub const MAX_QUEUED_BYTES: usize = 384 * MIB;
pub const MAX_IDEMPOTENCY_KEY_BYTES: usize = 255;
/// The memory of a request besides its content: its queue slot, its allocations and its receipt channel.
const REQUEST_OVERHEAD_BYTES: usize = 128;
/// The compressed size of a full batch. Several of them fill a block with little waste.
const TARGET_PAYLOAD_BYTES: usize = MIB;
/// The uncompressed size of a full batch, however well it compresses.
const MAX_BATCH_BYTES: usize = 4 * MIB;

pub(crate) struct QueuedWrite<Reply> {
    pub request: Request,
    pub reply: Reply,
    pub byte_count: usize,
}

/// Separate from the producer, so that writers append under a lock of its own, and the driver wakes per batch.
pub struct WriteQueue<Reply> {
    parameters: Parameters,
    writes: VecDeque<QueuedWrite<Reply>>,
    byte_count: usize,
    /// The uncompressed size that is expected to give `TARGET_PAYLOAD_BYTES`.
    batch_bytes: usize,
    /// Rounds that were committed before they were due.
    early_rounds: BTreeSet<Round>,
    closing_error: Option<WriteError>,
}

impl<Reply> WriteQueue<Reply> {
    pub fn new(chain: &ChainState, unix_ms: u64) -> Self {
        let mut queue = Self::create_empty(*chain.get_committee().get_parameters());
        let current_round = get_current_round(&queue.parameters, unix_ms);
        let mut last_round = Round(u64::MAX);
        while let Some(committed) = chain.get_ledger().get_latest_round(last_round)
            && committed.round > current_round
        {
            queue.record_committed_round(committed.round, unix_ms);
            last_round = Round(committed.round.0 - 1);
        }
        queue
    }

    fn create_empty(parameters: Parameters) -> Self {
        Self {
            parameters,
            writes: VecDeque::new(),
            byte_count: 0,
            batch_bytes: TARGET_PAYLOAD_BYTES,
            early_rounds: BTreeSet::new(),
            closing_error: None,
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    pub(crate) fn has_full_batch(&self) -> bool {
        self.byte_count >= self.batch_bytes
    }

    pub fn get_closing_error(&self) -> Option<WriteError> {
        self.closing_error.clone()
    }

    /// Returns whether the request can change the output of `Producer::poll_output`.
    pub fn push_request(&mut self, request: Request, reply: Reply, unix_ms: u64) -> Result<bool, WriteError> {
        self.get_closing_error().map_or(Ok(()), Err)?;
        let record_count = request.records.len();
        let text_bytes: usize = request.records.iter().map(|record| record.as_bytes().len()).sum();
        let key_bytes = request.idempotency_key.as_ref().map_or(0, String::len);
        if !(1..=MAX_BATCH_RECORD_COUNT as usize).contains(&record_count)
            || text_bytes > MAX_REQUEST_BYTES
            || key_bytes > MAX_IDEMPOTENCY_KEY_BYTES
        {
            return Err(WriteError::RequestSize { record_count, text_bytes, key_bytes });
        }
        self.check_draws(&request.records, unix_ms)?;
        let byte_count = request.count_bytes() + size_of_val(&request.records[..]) + REQUEST_OVERHEAD_BYTES;
        self.check_capacity(byte_count)?;
        let (was_empty, was_full) = (self.is_empty(), self.has_full_batch());
        self.byte_count += byte_count;
        self.writes.push_back(QueuedWrite { request, reply, byte_count });
        Ok(was_empty || was_full != self.has_full_batch())
    }

    pub fn check_capacity(&self, byte_count: usize) -> Result<(), WriteError> {
        if self.byte_count + byte_count > MAX_QUEUED_BYTES {
            return Err(WriteError::QueueFull { queued_bytes: self.byte_count });
        }
        Ok(())
    }

    /// A round's value is public once it is due or committed, so it must not decide a new draw.
    fn check_draws(&self, records: &[Record], unix_ms: u64) -> Result<(), WriteError> {
        let current_round = get_current_round(&self.parameters, unix_ms);
        for (record_index, record) in records.iter().enumerate() {
            if let Some(round) = record.get_draw_round()
                && (round <= current_round || self.early_rounds.contains(&round))
            {
                return Err(WriteError::PublicRound { record_index, round, current_round });
            }
        }
        Ok(())
    }

    pub(crate) fn record_committed_round(&mut self, round: Round, unix_ms: u64) {
        self.early_rounds.insert(round);
        self.early_rounds = self.early_rounds.split_off(&get_current_round(&self.parameters, unix_ms));
    }

    /// Removes the oldest requests, up to one batch. A request is never split.
    pub(crate) fn take_batch(&mut self) -> Vec<QueuedWrite<Reply>> {
        let (mut writes, mut byte_count) = (Vec::new(), 0);
        while let Some(write) = self
            .writes
            .pop_front_if(|write| byte_count == 0 || byte_count + write.byte_count <= self.batch_bytes)
        {
            byte_count += write.byte_count;
            writes.push(write);
        }
        self.byte_count -= byte_count;
        if self.writes.is_empty() {
            self.writes.shrink_to(2 * writes.len());
        }
        writes
    }

    /// Sizes later batches by the compression ratio of a sealed one.
    pub(crate) fn record_compression(&mut self, writes_bytes: usize, payload_bytes: usize) {
        let batch_bytes = TARGET_PAYLOAD_BYTES.saturating_mul(writes_bytes) / payload_bytes.max(1);
        // A little under the target, so that a block's byte limit holds a whole number of batches.
        self.batch_bytes = (batch_bytes / 16 * 15).clamp(TARGET_PAYLOAD_BYTES, MAX_BATCH_BYTES);
    }

    /// Fails the queued requests and all later ones with `error`.
    pub fn close_queue(&mut self, error: WriteError) {
        self.closing_error.get_or_insert(error);
        (self.writes, self.byte_count) = (VecDeque::new(), 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Round 2 is due, and round 3 is not.
    const UNIX_MS: u64 = 4_000;

    fn create_queue() -> WriteQueue<()> {
        WriteQueue::create_empty(Parameters::new(4, 0))
    }

    fn create_request(record_bytes: usize) -> Request {
        let json = format!(r#"{{"kind":"bet","data":"{}"}}"#, "x".repeat(record_bytes - 24));
        Request {
            idempotency_key: Some("k".repeat(36)),
            records: vec![Record::parse_json(json.as_bytes()).unwrap()],
        }
    }

    fn create_draw(round: u64) -> Request {
        let json = format!(
            r#"{{"kind":"d","data":0,"draw":{{"id":"a","round":{round},"type":"shuffle","size":4,"count":1}}}}"#
        );
        Request { idempotency_key: None, records: vec![Record::parse_json(json.as_bytes()).unwrap()] }
    }

    #[test]
    fn holds_thirty_seconds_of_full_load_and_then_refuses() {
        let (mut queue, request) = (create_queue(), create_request(400));
        let accepted_count =
            (0..).take_while(|_| queue.push_request(request.clone(), (), UNIX_MS).is_ok()).count();
        assert!((600_000..700_000).contains(&accepted_count), "accepted_count is {accepted_count}");
        assert!(matches!(
            queue.push_request(request.clone(), (), UNIX_MS),
            Err(WriteError::QueueFull { .. })
        ));
        queue.take_batch();
        assert!(queue.push_request(request, (), UNIX_MS).is_ok());
    }

    #[test]
    fn packs_requests_in_order_without_splitting_one() {
        let mut queue = create_queue();
        let large_request =
            Request { idempotency_key: None, records: vec![create_request(MIB).records[0].clone(); 3] };
        for request in [create_request(100), create_request(200), large_request, create_request(300)] {
            queue.push_request(request, (), UNIX_MS).unwrap();
        }
        let mut take_sizes = || -> Vec<_> {
            queue.take_batch().iter().map(|write| write.request.records[0].as_bytes().len()).collect()
        };
        assert_eq!([take_sizes(), take_sizes(), take_sizes()], [vec![100, 200], vec![MIB], vec![300]]);
        assert!(queue.is_empty() && queue.byte_count == 0);
    }

    #[test]
    fn refuses_a_draw_whose_round_is_due_or_committed() {
        let mut queue = create_queue();
        queue.record_committed_round(Round(9), UNIX_MS);
        let results = [2, 3, 9].map(|round| queue.push_request(create_draw(round), (), UNIX_MS).is_ok());
        assert_eq!(results, [false, true, false]);
    }

    #[test]
    fn refuses_a_request_that_no_batch_can_hold() {
        for record_count in [0, 20] {
            let records = vec![create_request(MIB).records[0].clone(); record_count];
            let result = create_queue().push_request(Request { idempotency_key: None, records }, (), UNIX_MS);
            assert!(matches!(result, Err(WriteError::RequestSize { .. })));
        }
    }
}
