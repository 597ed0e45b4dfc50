//! The requests that wait for a batch, and the rules for admitting them.

use std::collections::{BTreeSet, VecDeque};
use std::ops::DerefMut;

use wildgate_beacon::{DrawGate, RoundRefusal};
use wildgate_consensus::ChainState;
use wildgate_payload::{Record, Request};
use wildgate_types::limits::{MAX_BATCH_RECORD_COUNT, MAX_IDEMPOTENCY_KEY_BYTES, MAX_REQUEST_BYTES};
use wildgate_types::{ForcedOutcome, Height, Parameters, Round};

use crate::forcing::list_draw_keys;
use crate::{MAX_PENDING_OUTCOME_BYTES, WriteError};

const MIB: usize = 1 << 20;
/// Holds 30 s of 20,000 single-record requests per second, at 400 bytes a record.
pub const MAX_QUEUED_BYTES: usize = 384 * MIB;
/// The memory of a request besides its content: its queue slot, its allocations and its receipt channel.
const REQUEST_OVERHEAD_BYTES: usize = 128;
/// The compressed size of a full batch. Several of them fill a block with little waste.
const TARGET_PAYLOAD_BYTES: usize = MIB;
/// The uncompressed size of a full batch, however well it compresses.
const MAX_BATCH_BYTES: usize = 4 * MIB;

pub(crate) struct QueuedWrite<Reply> {
    /// It has no records if the write only advances a round, forces a draw, confirms the lease or is a tombstone.
    pub request: Request,
    pub instruction: Option<Box<ForcedOutcome>>,
    pub reply: Reply,
    pub byte_count: usize,
}

impl<Reply> QueuedWrite<Reply> {
    fn count_instruction_bytes(&self) -> usize {
        self.instruction.as_deref().map_or(0, ForcedOutcome::count_bytes)
    }
}

fn list_draw_rounds(request: &Request) -> impl Iterator<Item = Round> {
    request.records.iter().filter_map(Record::get_draw_round)
}

/// Separate from the producer, so that callers append under a lock of its own, and the driver wakes per batch.
pub struct WriteQueue<Reply> {
    parameters: Parameters,
    writes: VecDeque<QueuedWrite<Reply>>,
    byte_count: usize,
    /// The uncompressed size that is expected to give `TARGET_PAYLOAD_BYTES`.
    batch_bytes: usize,
    pub gate: DrawGate,
    closing_error: Option<WriteError>,
    /// The generation in which this producer holds the write lease. The queue is emptied when it loses that.
    pub(crate) lease_generation: Option<u64>,
    /// Set it to make the producer take the write lease.
    pub is_lease_requested: bool,
    /// The keys of the committed instructions of `force_draw` that no draw has used.
    pub(crate) forced_keys: BTreeSet<String>,
    /// Set it to a height that another producer has seen committed. The producer then gets that commit without delay.
    pub awaited_height: Height,
}

/// Lets the producer lock a queue that callers share for short steps only, never while it signs or verifies.
pub trait QueueAccess<Reply> {
    fn lock_queue(&mut self) -> impl DerefMut<Target = WriteQueue<Reply>>;
}

impl<Reply> QueueAccess<Reply> for WriteQueue<Reply> {
    fn lock_queue(&mut self) -> impl DerefMut<Target = Self> {
        self
    }
}

impl<Reply> WriteQueue<Reply> {
    pub fn new(chain: &ChainState, unix_ms: u64) -> Self {
        let parameters = *chain.get_committee().get_parameters();
        Self {
            parameters,
            writes: VecDeque::new(),
            byte_count: 0,
            batch_bytes: TARGET_PAYLOAD_BYTES,
            gate: DrawGate::new(chain.get_ledger(), unix_ms),
            closing_error: None,
            lease_generation: None,
            is_lease_requested: false,
            forced_keys: BTreeSet::new(),
            awaited_height: Height(0),
        }
    }

    /// If this succeeds, a write that is pushed under the same lock is committed in the tenure `generation` or never.
    pub fn check_lease(&self, generation: u64) -> Result<(), WriteError> {
        self.get_closing_error().map_or(Ok(()), Err)?;
        (self.lease_generation == Some(generation)).then_some(()).ok_or(WriteError::LeaseNotHeld)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub(crate) fn has_full_batch(&self) -> bool {
        self.byte_count >= self.batch_bytes
    }

    pub fn get_closing_error(&self) -> Option<WriteError> {
        self.closing_error.clone()
    }

    /// Returns whether the request can change the output of `Producer::poll_output`.
    pub fn push_request(&mut self, request: Request, reply: Reply, unix_ms: u64) -> Result<bool, WriteError> {
        self.push_write(request, false, reply, unix_ms)
    }

    /// Like `push_request`. With `allow_late`, a draw may name a round that is already public.
    pub fn push_write(
        &mut self,
        request: Request,
        allow_late: bool,
        reply: Reply,
        unix_ms: u64,
    ) -> Result<bool, WriteError> {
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
        self.check_draws(&request, allow_late, unix_ms)?;
        let byte_count = request.count_bytes() + size_of_val(&request.records[..]) + REQUEST_OVERHEAD_BYTES;
        self.check_capacity(byte_count)?;
        let (was_empty, was_full) = (self.is_empty(), self.has_full_batch());
        self.byte_count += byte_count;
        self.gate.hold_rounds(list_draw_rounds(&request));
        self.writes.push_back(QueuedWrite { request, instruction: None, reply, byte_count });
        Ok(was_empty || was_full != self.has_full_batch())
    }

    /// Whether the queue admits the rounds of the draws in `request`.
    pub fn check_draws(
        &mut self,
        request: &Request,
        allow_late: bool,
        unix_ms: u64,
    ) -> Result<(), WriteError> {
        for (record_index, record) in request.records.iter().enumerate() {
            let Some(round) = record.get_draw_round() else { continue };
            self.gate.check_round(round, allow_late, unix_ms).map_err(|refusal| match refusal {
                RoundRefusal::Public(current_round) => {
                    WriteError::PublicRound { record_index, round, current_round }
                }
                RoundRefusal::Distant(current_round) => {
                    WriteError::DistantRound { record_index, round, current_round }
                }
            })?;
        }
        Ok(())
    }

    pub fn check_capacity(&self, byte_count: usize) -> Result<(), WriteError> {
        if self.byte_count + byte_count > MAX_QUEUED_BYTES {
            return Err(WriteError::QueueFull { queued_bytes: self.byte_count });
        }
        Ok(())
    }

    /// Closes the next on-demand round and returns it. `reply` gets a receipt without records.
    pub fn push_round_advance(&mut self, reply: Reply) -> Result<Round, WriteError> {
        let round = self.gate.find_round_to_advance().ok_or(WriteError::PeriodicBeacon)?;
        self.push_control_write(None, reply)?;
        self.gate.close_round(round);
        Ok(round)
    }

    /// Closes the on-demand rounds up to `round`.
    pub fn push_round_closure(&mut self, round: Round, reply: Reply) -> Result<(), WriteError> {
        self.gate.find_round_to_advance().ok_or(WriteError::PeriodicBeacon)?;
        self.push_control_write(None, reply)?;
        self.gate.close_round(round);
        Ok(())
    }

    /// Forces the next draw on `key` that is sealed after `reply` has its receipt, which has no records.
    pub fn push_forced_outcome(
        &mut self,
        key: String,
        outcome: Vec<i64>,
        reply: Reply,
    ) -> Result<(), WriteError> {
        self.parameters.allow_forced_draws.then_some(()).ok_or(WriteError::ForcedDrawsDisabled)?;
        self.lease_generation.ok_or(WriteError::LeaseNotHeld)?;
        let instruction = ForcedOutcome { key, outcome, record_index: None };
        let byte_count = instruction.count_bytes();
        if byte_count > MAX_PENDING_OUTCOME_BYTES {
            return Err(WriteError::ForcedOutcomeSize { byte_count });
        }
        self.push_control_write(Some(Box::new(instruction)), reply)
    }

    /// `reply` gets a receipt without records if the tenure `generation` outlasts this call.
    pub fn push_lease_confirmation(&mut self, generation: u64, reply: Reply) -> Result<(), WriteError> {
        self.check_lease(generation)?;
        self.push_control_write(None, reply)
    }

    /// Saves a request with `idempotency_key` and no records, in the tenure `generation` or never.
    pub fn push_tombstone(
        &mut self,
        idempotency_key: String,
        generation: u64,
        reply: Reply,
    ) -> Result<(), WriteError> {
        self.check_lease(generation)?;
        let request = Request { idempotency_key: Some(idempotency_key), records: Vec::new() };
        self.push_without_records(request, None, reply)
    }

    /// `reply` gets a receipt without records, and this producer then knows all that was committed before this call.
    pub fn push_barrier(&mut self, reply: Reply) -> Result<(), WriteError> {
        self.push_control_write(None, reply)
    }

    /// The keys of the draws in `request` for which a test can force an outcome.
    pub fn list_forcible_keys(&self, request: &Request) -> Vec<String> {
        let records = request.records.iter().filter(|_| self.parameters.allow_forced_draws);
        list_draw_keys(records).into_iter().map(|(_, key)| key).collect()
    }

    pub fn has_forced_outcome(&self, key: &str) -> bool {
        self.forced_keys.contains(key)
    }

    fn push_control_write(
        &mut self,
        instruction: Option<Box<ForcedOutcome>>,
        reply: Reply,
    ) -> Result<(), WriteError> {
        self.push_without_records(Request { idempotency_key: None, records: Vec::new() }, instruction, reply)
    }

    fn push_without_records(
        &mut self,
        request: Request,
        instruction: Option<Box<ForcedOutcome>>,
        reply: Reply,
    ) -> Result<(), WriteError> {
        self.get_closing_error().map_or(Ok(()), Err)?;
        let key_bytes = request.idempotency_key.as_ref().map_or(0, String::len);
        let byte_count =
            key_bytes + instruction.as_deref().map_or(0, ForcedOutcome::count_bytes) + REQUEST_OVERHEAD_BYTES;
        self.check_capacity(byte_count)?;
        self.byte_count += byte_count;
        self.writes.push_back(QueuedWrite { request, instruction, reply, byte_count });
        Ok(())
    }

    /// Removes the oldest requests, up to one batch. A request is never split.
    pub(crate) fn take_batch(&mut self) -> Vec<QueuedWrite<Reply>> {
        let (mut writes, mut byte_count, mut instruction_bytes) = (Vec::new(), 0, 0);
        while let Some(write) = self.writes.pop_front_if(|write| {
            let has_room = byte_count + write.byte_count <= self.batch_bytes
                && instruction_bytes + write.count_instruction_bytes() <= MAX_PENDING_OUTCOME_BYTES;
            byte_count == 0 || has_room
        }) {
            byte_count += write.byte_count;
            instruction_bytes += write.count_instruction_bytes();
            self.gate.take_rounds(list_draw_rounds(&write.request));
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
        self.discard_writes();
    }

    pub(crate) fn discard_writes(&mut self) {
        (self.writes, self.byte_count) = (VecDeque::new(), 0);
    }
}

#[cfg(test)]
mod tests {
    use wildgate_types::{BeaconMode, Committee, Digest, generate_genesis};

    use super::*;

    /// Round 2 is due, and round 3 is not.
    const UNIX_MS: u64 = 4_000;

    fn create_queue() -> WriteQueue<()> {
        create_queue_in_mode(BeaconMode::Periodic)
    }

    fn create_queue_in_mode(beacon_mode: BeaconMode) -> WriteQueue<()> {
        let genesis =
            generate_genesis(1, Digest::default(), Parameters { beacon_mode, ..Parameters::new(4, 0) }, 4, 1);
        WriteQueue::new(&ChainState::new(Committee::new(genesis).unwrap().into()), UNIX_MS)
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
    fn refuses_a_draw_whose_round_is_due() {
        let mut queue = create_queue();
        let results = [2, 3].map(|round| queue.push_request(create_draw(round), (), UNIX_MS).is_ok());
        assert_eq!(results, [false, true]);
        assert!(queue.push_write(create_draw(2), true, (), UNIX_MS).is_ok());
    }

    #[test]
    fn refuses_a_due_round_after_the_clock_steps_back() {
        assert!(matches!(
            create_queue().push_request(create_draw(2), (), 0),
            Err(WriteError::PublicRound { .. })
        ));
    }

    #[test]
    fn releases_an_on_demand_round_only_with_its_last_queued_draw() {
        let mut queue = create_queue_in_mode(BeaconMode::OnDemand);
        for request in [create_draw(1), create_request(MIB), create_draw(1)] {
            queue.push_request(request, (), UNIX_MS).unwrap();
        }
        let take_batch =
            |queue: &mut WriteQueue<()>| (queue.take_batch().len(), queue.gate.get_releasable_round().0);
        assert_eq!(take_batch(&mut queue), (1, 0));
        assert!(matches!(
            queue.push_request(create_draw(1), (), UNIX_MS),
            Err(WriteError::PublicRound { .. })
        ));
        assert_eq!([take_batch(&mut queue), take_batch(&mut queue)], [(1, 0), (1, 1)]);
        assert_eq!(queue.push_round_advance(()), Ok(Round(2)));
        assert!(matches!(
            queue.push_request(create_draw(u64::MAX), (), UNIX_MS),
            Err(WriteError::DistantRound { .. })
        ));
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
