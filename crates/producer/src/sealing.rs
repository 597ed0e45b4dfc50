//! The compression and erasure coding of one batch, which a driver runs outside the producer.

use std::time::Duration;

use wildgate_payload::{Record, Request, SealError, SealedPayload, seal_batch};
use wildgate_types::{Committee, Round};

use crate::queue::QueuedWrite;

/// The requests of one batch. Results must reach the producer in the order of the jobs.
pub struct SealJob<Reply> {
    pub(crate) writes: Vec<QueuedWrite<Reply>>,
    pub(crate) start_time: Duration,
}

/// A sealed batch with the record count and the reply handle of each request.
pub struct SealedWrites<Reply> {
    pub(crate) sealed: SealedPayload,
    pub(crate) replies: Vec<(u32, Reply)>,
    pub(crate) draw_rounds: Vec<Round>,
    /// The size of the requests in the queue.
    pub(crate) queued_bytes: usize,
    pub(crate) start_time: Duration,
}

impl<Reply> SealJob<Reply> {
    pub fn seal_writes(self, committee: &Committee) -> Result<SealedWrites<Reply>, SealError> {
        self.seal_writes_with(|requests| seal_batch(committee, requests))
    }

    /// `seal_requests` replaces `seal_batch`, for a driver that models its cost and does not read payloads.
    pub fn seal_writes_with(
        self,
        seal_requests: impl FnOnce(&[Request]) -> Result<SealedPayload, SealError>,
    ) -> Result<SealedWrites<Reply>, SealError> {
        let queued_bytes = self.writes.iter().map(|write| write.byte_count).sum();
        let split_write = |QueuedWrite { request, reply, .. }| {
            let record_count = request.records.len() as u32;
            (request, (record_count, reply))
        };
        let (requests, replies): (Vec<_>, _) = self.writes.into_iter().map(split_write).unzip();
        let records = requests.iter().flat_map(|request| &request.records);
        let draw_rounds = records.filter_map(Record::get_draw_round).collect();
        let sealed = seal_requests(&requests)?;
        Ok(SealedWrites { sealed, replies, draw_rounds, queued_bytes, start_time: self.start_time })
    }
}
