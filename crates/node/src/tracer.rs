//! Records this process's entries of the trace. A process that is no node records nothing.

use std::fs::File;
use std::io;
use std::ops::RangeInclusive;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use wildgate_trace::{Entry, Event, Node, Request, RequestId};
use wildgate_types::{Height, Peer};

use crate::trace_buffer::{TraceBuffer, TraceHeader, TraceWriter};

/// What the supervisor tells a node about its trace.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TraceConfig {
    /// Above the ids of the requests and connections of the node's earlier processes.
    pub first_id: u64,
    /// If the gateway has crashed, the `TraceHeader::traced_height` of that process.
    pub crash_height: Option<Height>,
    /// This and `bet_kinds` are from the scenario's `[findings]`.
    pub scope: Vec<String>,
    pub bet_kinds: Vec<String>,
}

struct Tracer {
    node: Node,
    writer: TraceWriter,
    first_id: u64,
    request_count: AtomicU64,
}

static TRACER: OnceLock<Tracer> = OnceLock::new();

/// `CLOCK_MONOTONIC`, which the processes of a machine share.
pub fn get_monotonic_time_us() -> u64 {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1_000
}

pub fn convert_identity(identity: Peer) -> Node {
    match identity {
        Peer::Producer(index) => Node::Gateway(index.0),
        Peer::Validator(index) => Node::Validator(index.0),
        Peer::Operator(index) => Node::Operator(index.0.into()),
    }
}

pub(crate) fn start_tracer(identity: Peer, file: &File, config: &TraceConfig) -> io::Result<()> {
    let (node, writer) = (convert_identity(identity), TraceWriter::new(TraceBuffer::map_file(file)?));
    TRACER.get_or_init(|| Tracer { node, writer, first_id: config.first_id, request_count: 0.into() });
    Ok(())
}

pub fn get_trace_header() -> Option<&'static TraceHeader> {
    Some(TRACER.get()?.writer.buffer.get_header())
}

pub fn record_event(event: Event) {
    record_entry(event, |_| {});
}

/// `complete_event` runs after the entry's time is read.
fn record_entry(event: Event, complete_event: impl FnOnce(&mut Event)) {
    let Some(Tracer { node, writer, .. }) = TRACER.get() else { return };
    let mut entry = Entry { time_us: 0, clock_error_us: 0, node: *node, event };
    writer.append_entry(|output| {
        entry.time_us = get_monotonic_time_us();
        complete_event(&mut entry.event);
        entry.encode_binary(output);
    });
}

/// Sets the id and the ages of `request`, whose `connection` is an index within this process.
pub fn record_request(mut request: Request, arrival: RangeInclusive<Instant>) -> RequestId {
    let Some(tracer) = TRACER.get() else { return 0 };
    let id = tracer.first_id + tracer.request_count.fetch_add(1, Ordering::Relaxed);
    (request.id, request.connection) = (id, tracer.first_id + request.connection);
    // One age is measured before the entry's time and one after it, so a suspension between them widens the bounds.
    request.min_age_us = arrival.end().elapsed().as_micros() as u64;
    record_entry(Event::Request(request), |event| {
        if let Event::Request(request) = event {
            request.max_age_us = arrival.start().elapsed().as_micros() as u64;
        }
    });
    id
}
