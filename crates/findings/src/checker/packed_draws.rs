//! Draws of one write and round that no bet, other draw or read has concerned individually. They share one state, and
//! their records stay encoded, so each takes about a tenth of the memory and the time of a `SavedDraw`.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use wildgate_trace::{Node, RecordSummary, Request, Response};

use super::exchange::{Bounds, End, Exchange};
use super::saved_draw::{LoggedRecord, OVERDUE_US, Readiness, SavedDraw};

/// The node, and the request and the response, each with its time and its clock's error.
type EncodedExchange = (Node, (u64, u32, Request), (u64, u32, Response));

pub(super) struct PackedDraws {
    /// An `EncodedExchange` without records, and then the record of each of `members`.
    bytes: Vec<u8>,
    /// The position and the scope of each draw.
    pub members: Vec<(u64, u64)>,
    pub round: u64,
    pub height: u64,
    commit_time: Bounds,
    pub readiness: Option<Readiness>,
    /// As in `Waits`.
    pub requested_us: u64,
    pub has_outcome: bool,
}

impl PackedDraws {
    pub fn new(exchange: &Exchange, end: &End, round: u64, height: u64, commit_time: Bounds) -> Self {
        let request = (exchange.time_us, exchange.clock_error_us, exchange.copy_request(Vec::new()));
        let header = (exchange.node, request, (end.time_us, end.clock_error_us, &end.response));
        let bytes = borsh::to_vec(&header).expect("a Vec accepts every write");
        let (members, readiness, requested_us, has_outcome) = Default::default();
        Self { bytes, members, round, height, commit_time, readiness, requested_us, has_outcome }
    }

    pub fn push_draw(&mut self, position: u64, scope: u64, record: &RecordSummary) {
        record.serialize(&mut self.bytes).expect("a Vec accepts every write");
        self.members.push((position, scope));
    }

    /// Copies, since shrinking in place would leave fragments.
    pub fn release_capacity(&mut self) {
        (self.bytes, self.members) = (self.bytes.clone(), self.members.clone());
    }

    pub fn get_last_position(&self) -> u64 {
        self.members.last().map_or(0, |(position, _)| *position)
    }

    /// It holds whenever `SavedDraw::may_be_abandoned` does.
    pub fn may_be_abandoned(&self) -> bool {
        !self.has_outcome && self.requested_us >= self.commit_time.latest_us.saturating_add(OVERDUE_US)
    }

    pub fn decode_draws(&self) -> impl Iterator<Item = SavedDraw> {
        let mut bytes = &self.bytes[..];
        let (node, (time_us, clock_error_us, request), (end_us, end_error_us, response)) =
            EncodedExchange::deserialize(&mut bytes).expect("`new` has encoded it");
        let end = End { time_us: end_us, clock_error_us: end_error_us, response, is_crash: false };
        self.members.iter().map(move |&(position, _)| {
            let summary = RecordSummary::deserialize(&mut bytes).expect("`push_draw` has encoded it");
            let is_scheduled = summary.draw.as_ref().is_some_and(|draw| draw.timing.is_scheduled);
            let mut request = request.clone();
            request.write.get_or_insert_default().records.push(summary);
            let exchange = Arc::new(Exchange::new(node, time_us, clock_error_us, request));
            exchange.end.get_or_init(|| end.clone());
            let record = LoggedRecord { exchange, index: 0, position, height: self.height };
            let mut draw = SavedDraw::new(record, self.commit_time, 0, is_scheduled);
            draw.readiness = self.readiness;
            (draw.waits.requested_us, draw.waits.has_outcome) = (self.requested_us, self.has_outcome);
            draw
        })
    }
}
