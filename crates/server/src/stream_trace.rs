//! Records the events of an app's stream in the trace, as far as its client can have received them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use axum::body::{Body, BodyDataStream, Bytes};
use futures::{StreamExt, stream};
use tokio::time::sleep;
use wildgate_http::{check_half_close, get_probe_interval};
use wildgate_node::tracer::record_event;
use wildgate_trace::{Delivery, Event};

use crate::request_trace::TracedRequest;

/// A comment, which clients ignore.
const PROBE_COMMENT: Bytes = Bytes::from_static(b": probe\n\n");

struct TracedStream {
    chunks: BodyDataStream,
    request: TracedRequest,
    start: u64,
    /// Follows the last event of `chunks`.
    position: Arc<AtomicU64>,
    /// Follows the last event that the connection has got.
    sent_position: u64,
    /// `split_event` ends chunks within an event, where no comment fits.
    is_at_event_boundary: bool,
    /// The chunk that waits for the probes after the client's FIN.
    held_chunk: Option<Bytes>,
    probe_count: usize,
    /// Whether that FIN came with the request, before any event. `None` without a FIN.
    is_close_immediate: Option<bool>,
}

/// `start` and `position` are those of the response's `ReadCursor::Stream`.
pub(crate) fn trace_stream(body: Body, request: TracedRequest, start: u64, position: Arc<AtomicU64>) -> Body {
    let state = TracedStream {
        chunks: body.into_data_stream(),
        request,
        start,
        position,
        sent_position: start,
        is_at_event_boundary: true,
        held_chunk: None,
        probe_count: 0,
        is_close_immediate: None,
    };
    Body::from_stream(stream::unfold(state, async |mut state| {
        let chunk = state.read_chunk().await;
        if !matches!(chunk, Some(Ok(_))) {
            state.request.end_request(Delivery::Sent);
        }
        Some((chunk?, state))
    }))
}

impl TracedStream {
    /// If a probe causes a reset, the connection drops the stream before `held_chunk` is recorded.
    async fn read_chunk(&mut self) -> Option<Result<Bytes, axum::Error>> {
        let chunk = match self.held_chunk.take() {
            Some(chunk) => {
                sleep(get_probe_interval(self.probe_count - 1)?).await;
                chunk
            }
            None => match self.chunks.next().await? {
                Ok(chunk) => chunk,
                Err(error) => return Some(Err(error)),
            },
        };
        if let Some(half_close) = check_half_close().await {
            self.is_close_immediate
                .get_or_insert(!half_close.may_be_timeout() && self.sent_position == self.start);
        }
        let needs_probe = self.is_close_immediate.is_some() && get_probe_interval(self.probe_count).is_some();
        if needs_probe && self.is_at_event_boundary {
            (self.held_chunk, self.probe_count) = (Some(chunk), self.probe_count + 1);
            return Some(Ok(PROBE_COMMENT));
        }
        self.is_at_event_boundary = chunk.ends_with(b"\n\n");
        self.record_events(needs_probe || self.is_close_immediate == Some(false));
        Some(Ok(chunk))
    }

    fn record_events(&mut self, is_unknown: bool) {
        let positions = self.sent_position..self.position.load(Ordering::Relaxed);
        if !positions.is_empty() && !self.request.is_ended() {
            self.sent_position = positions.end;
            let delivery = if is_unknown { Delivery::Unknown } else { Delivery::Sent };
            record_event(Event::Events { request: self.request.id, positions, delivery });
        }
    }
}
