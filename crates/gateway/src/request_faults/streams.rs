//! `break_stream`: ends event streams between two events.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::body::{Body, BodyDataStream, Bytes};
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use futures::StreamExt;
use tokio::sync::watch;
use wildgate_node::{FaultId, NodeFaults, RequestAction};

use super::RequestFaults;
use super::selection::RequestSelector;

const STREAM_PATH: &str = "/v1/records/stream";

pub(crate) async fn break_streams(
    State(faults): State<Arc<RequestFaults>>,
    request: Request,
    next: Next,
) -> Response {
    let is_stream = request.uri().path() == STREAM_PATH;
    let response = next.run(request).await;
    if !is_stream || !response.status().is_success() {
        return response;
    }
    response.map(|body| {
        let stream = BreakableStream {
            chunks: body.into_data_stream(),
            faults: faults.faults.clone(),
            selector: faults.selector.clone(),
            event_counts: BTreeMap::new(),
            is_broken: false,
        };
        Body::from_stream(futures::stream::unfold(stream, async |mut stream| {
            Some((stream.read_chunk().await?, stream))
        }))
    })
}

struct BreakableStream {
    /// Each has whole events.
    chunks: BodyDataStream,
    faults: watch::Receiver<NodeFaults>,
    selector: Arc<RequestSelector>,
    /// The events that this stream has delivered under each fault.
    event_counts: BTreeMap<FaultId, u64>,
    is_broken: bool,
}

impl BreakableStream {
    async fn read_chunk(&mut self) -> Option<Result<Bytes, axum::Error>> {
        loop {
            self.follow_faults();
            if self.is_broken {
                return None;
            }
            tokio::select! {
                biased;
                Ok(()) = self.faults.changed() => {}
                chunk = self.chunks.next() => return Some(chunk?.map(|chunk| self.cut_chunk(chunk))),
            }
        }
    }

    /// Starts to count under the new faults, and forgets the ended ones.
    fn follow_faults(&mut self) {
        let faults = self.faults.borrow_and_update();
        self.event_counts.retain(|id, _| faults.find_request_fault(*id).is_some());
        for fault in &faults.requests {
            if let RequestAction::BreakStream { after_events } = fault.action
                && !self.event_counts.contains_key(&fault.id)
            {
                self.event_counts.insert(fault.id, 0);
                if after_events == 0 && !self.is_broken {
                    self.is_broken = self
                        .selector
                        .select_match(&faults, fault, &[])
                        .map(|selection| selection.confirm_request())
                        .is_some();
                }
            }
        }
    }

    fn cut_chunk(&mut self, chunk: Bytes) -> Bytes {
        if self.event_counts.is_empty() || !chunk.starts_with(b"id:") {
            return chunk;
        }
        let faults = self.faults.borrow();
        for event_end in memchr::memmem::find_iter(&chunk, b"\n\n").map(|index| index + 2) {
            for fault in &faults.requests {
                if let RequestAction::BreakStream { after_events } = fault.action
                    && let Some(count) = self.event_counts.get_mut(&fault.id)
                {
                    *count += 1;
                    if count.is_multiple_of(after_events)
                        && let Some(selection) = self.selector.select_match(&faults, fault, &[])
                    {
                        selection.confirm_request();
                        self.is_broken = true;
                        return chunk.slice(..event_end);
                    }
                }
            }
        }
        chunk
    }
}
