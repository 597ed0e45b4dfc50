//! A saved record with the request that saved it, in a form that is cheap to keep. Only a finding or a filtered read decodes it.

use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use wildgate_trace::{Node, RecordSummary, Request, SmolStr};

use crate::checker::attempts::SavedWrite;
use crate::checker::context::Context;
use crate::checker::exchange::{Bounds, End, Exchange, MAX_LISTED_RECORD_COUNT};
use crate::checker::report::Description;
use crate::{Finding, FindingName};

/// The node, the request's time, its clock's error, the request without records, and its end.
type EncodedExchange = (Node, u64, u32, Request, End);

enum Evidence {
    /// Its response is still to come, or the load is so low that a finding shows the whole write.
    Whole(Arc<Exchange>),
    /// The logged records, and from `exchange_offset` on an `EncodedExchange`.
    Encoded { bytes: Box<[u8]>, exchange_offset: u32 },
}

/// What the records of one write share.
pub struct LoggedWrite {
    pub id: u64,
    pub height: u64,
    pub saved_time: Bounds,
    /// Of a `delay_receipt`.
    pub receipt_delay_ms: u32,
    pub operation: Option<SmolStr>,
    evidence: OnceLock<Evidence>,
}

#[derive(Clone)]
pub struct LoggedRecord {
    pub write: Arc<LoggedWrite>,
    pub position: u64,
    /// In the records of `Evidence::Whole`, or in the bytes of `Evidence::Encoded`.
    offset: u32,
}

/// Creates the `LoggedRecord`s of one write. They can be decoded once it is dropped.
pub struct RecordLogger<'a> {
    pub saved: &'a SavedWrite<'a>,
    commit_time: Bounds,
    /// `None` for `Evidence::Whole`.
    end: Option<&'a End>,
    write: Option<Arc<LoggedWrite>>,
    bytes: &'a mut Vec<u8>,
}

fn decode_value<T: BorshDeserialize>(bytes: &[u8], offset: u32) -> T {
    T::deserialize(&mut &bytes[offset as usize..]).expect("`RecordLogger` has encoded it")
}

impl<'a> RecordLogger<'a> {
    /// `bytes` is an empty buffer.
    pub fn new(
        saved: &'a SavedWrite,
        commit_time: Bounds,
        is_under_load: bool,
        bytes: &'a mut Vec<u8>,
    ) -> Self {
        let records = saved.exchange.list_records();
        let has_text = records.first().is_some_and(|record| record.text.is_some());
        let is_listed = has_text && !is_under_load && records.len() <= MAX_LISTED_RECORD_COUNT;
        Self { saved, commit_time, end: saved.exchange.end.get().filter(|_| !is_listed), write: None, bytes }
    }

    pub fn log_record(&mut self, index: usize, position: u64) -> LoggedRecord {
        let SavedWrite { exchange, receipt, receipt_delay_ms, .. } = self.saved;
        let write = self.write.get_or_insert_with(|| {
            Arc::new(LoggedWrite {
                id: exchange.write_id,
                height: receipt.height,
                saved_time: self.commit_time,
                receipt_delay_ms: *receipt_delay_ms,
                operation: exchange.request.operation.clone(),
                evidence: OnceLock::new(),
            })
        });
        let offset = self.end.map_or(index, |_| {
            let offset = self.bytes.len();
            exchange.list_records()[index].serialize(self.bytes).expect("a Vec accepts every write");
            offset
        });
        LoggedRecord { write: write.clone(), position, offset: offset as u32 }
    }
}

impl Drop for RecordLogger<'_> {
    fn drop(&mut self) {
        let (Some(write), exchange) = (&self.write, self.saved.exchange) else { return };
        write.evidence.get_or_init(|| {
            let Some(end) = self.end else { return Evidence::Whole(exchange.clone()) };
            let (exchange_offset, request) = (self.bytes.len() as u32, exchange.copy_request(Vec::new()));
            (exchange.node, exchange.time_us, exchange.clock_error_us, request, end)
                .serialize(self.bytes)
                .expect("a Vec accepts every write");
            Evidence::Encoded { bytes: self.bytes[..].into(), exchange_offset }
        });
        self.bytes.clear();
    }
}

impl LoggedRecord {
    fn get_evidence(&self) -> &Evidence {
        self.write.evidence.get().expect("its `RecordLogger` is dropped")
    }

    pub fn decode_summary(&self) -> RecordSummary {
        match self.get_evidence() {
            Evidence::Whole(exchange) => exchange.list_records()[self.offset as usize].clone(),
            Evidence::Encoded { bytes, .. } => decode_value(bytes, self.offset),
        }
    }

    /// The record's kind and key, with which its encoding starts.
    pub fn decode_labels(&self) -> (SmolStr, Option<SmolStr>) {
        match self.get_evidence() {
            Evidence::Whole(exchange) => {
                let RecordSummary { kind, key, .. } = &exchange.list_records()[self.offset as usize];
                (kind.clone(), key.clone())
            }
            Evidence::Encoded { bytes, .. } => decode_value(bytes, self.offset),
        }
    }

    pub fn decode_key(&self) -> Option<SmolStr> {
        self.decode_labels().1
    }

    /// It may lack the write's other records.
    pub fn decode_exchange(&self) -> Arc<Exchange> {
        let (node, time_us, clock_error_us, mut request, end): EncodedExchange = match self.get_evidence() {
            Evidence::Whole(exchange) => return exchange.clone(),
            Evidence::Encoded { bytes, exchange_offset } => decode_value(bytes, *exchange_offset),
        };
        request.write.get_or_insert_default().records.push(self.decode_summary());
        Arc::new(Exchange { end: end.into(), ..Exchange::new(node, time_us, clock_error_us, request) })
    }

    /// Whether its write has `operation`; `None` unless both have one.
    pub fn shares_operation(&self, operation: &Option<SmolStr>) -> Option<bool> {
        Some(operation.as_ref()? == self.write.operation.as_ref()?)
    }

    /// A finding on this record, which follows `earlier`.
    pub fn create_finding(
        &self,
        (name, event, mut positions): (FindingName, String, Vec<u64>),
        earlier: Option<&Self>,
        context: &Context,
    ) -> Finding {
        let decode_record = |record: &Self| {
            (Some((record.position, record.write.height)), record.decode_summary(), record.decode_exchange())
        };
        let (earlier, own) = (earlier.map(decode_record), decode_record(self));
        positions.sort_unstable();
        Description {
            name,
            event,
            positions,
            fault: None,
            subject: (&own.2, Some(&own.1)),
            records: earlier
                .iter()
                .chain([&own])
                .map(|(location, summary, _)| (*location, summary))
                .collect(),
            other_requests: earlier.iter().map(|(_, _, exchange)| &**exchange).collect(),
        }
        .create_finding(context)
    }
}
