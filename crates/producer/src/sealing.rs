//! The compression and erasure coding of one batch, which a driver runs outside the producer.

use std::time::Duration;

use wildgate_payload::{Record, Request, SealError, SealedPayload};
use wildgate_types::{ForcedOutcome, Round};

use crate::forcing::list_draw_keys;
use crate::queue::QueuedWrite;

/// The requests of one batch. Results must reach the producer in the order of the jobs.
pub struct SealJob<Reply> {
    pub(crate) writes: Vec<QueuedWrite<Reply>>,
    pub(crate) releasable_round: Round,
    pub(crate) allow_forced_draws: bool,
    pub(crate) start_time: Duration,
}

/// What a batch's header needs to know about its draws.
#[derive(Default)]
pub(crate) struct BatchDraws {
    pub rounds: Vec<Round>,
    /// The highest round that the batch may close on demand.
    pub releasable_round: Round,
    /// By record index; empty unless draws can be forced.
    pub keys: Vec<(u32, String)>,
    pub instructions: Vec<ForcedOutcome>,
}

/// A sealed batch with the record count and the reply handle of each request.
pub struct SealedWrites<Reply> {
    pub(crate) sealed: SealedPayload,
    pub(crate) replies: Vec<(u32, Reply)>,
    pub(crate) draws: BatchDraws,
    /// The size of the requests in the queue.
    pub(crate) queued_bytes: usize,
    pub(crate) start_time: Duration,
}

impl<Reply> SealJob<Reply> {
    /// `seal_requests` is `seal_batch`, or a model of its cost.
    pub fn seal_writes_with(
        mut self,
        seal_requests: impl FnOnce(&[Request]) -> Result<SealedPayload, SealError>,
    ) -> Result<SealedWrites<Reply>, SealError> {
        let queued_bytes = self.writes.iter().map(|write| write.byte_count).sum();
        let instructions =
            self.writes.iter_mut().filter_map(|write| Some(*write.instruction.take()?)).collect();
        let split_write = |QueuedWrite { request, reply, .. }| {
            let record_count = request.records.len() as u32;
            (request, (record_count, reply))
        };
        let (mut requests, replies): (Vec<_>, _) = self.writes.into_iter().map(split_write).unzip();
        requests.retain(|request| !request.records.is_empty() || request.idempotency_key.is_some());
        let list_records = || requests.iter().flat_map(|request| &request.records);
        let draws = BatchDraws {
            rounds: list_records().filter_map(Record::get_draw_round).collect(),
            releasable_round: self.releasable_round,
            keys: if self.allow_forced_draws { list_draw_keys(list_records()) } else { Vec::new() },
            instructions,
        };
        let sealed = seal_requests(&requests)?;
        Ok(SealedWrites { sealed, replies, draws, queued_bytes, start_time: self.start_time })
    }
}
