//! The faults on an open event stream: they end it between or inside events, stall it, or deliver it in pieces.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use axum::body::{Body, BodyDataStream, Bytes};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};
use tokio::sync::watch;
use wildgate_directives::{FaultId, NodeFaults, RequestAction, RequestFault, TruncationTarget};

use super::RequestFaults;
use super::selection::{Selection, derive_fraction, is_match};
use super::summary::RequestSummary;
use crate::trusted::{find_stream_position, store_stream_position};

/// Lets a busy client read one piece before the next arrives.
const PIECE_INTERVAL: Duration = Duration::from_millis(50);
/// Only this many pieces of a chunk wait, so that a stream with a backlog keeps its throughput.
const MAX_PAUSE_COUNT: usize = 4;

pub(super) async fn wrap_stream(
    body: Body,
    faults: &Arc<RequestFaults>,
    request: RequestSummary<'static>,
    delivered_position: Arc<AtomicU64>,
) -> Body {
    let mut stream = FaultyStream {
        chunks: body.into_data_stream(),
        faults: faults.faults.clone(),
        request_faults: faults.clone(),
        request,
        states: BTreeMap::new(),
        is_broken: false,
        stall: None,
        uncut: Bytes::new(),
        event_count: 0,
        delivered_position,
        chunk: Bytes::new(),
        unsent: Bytes::new(),
        piece_lengths: Vec::new(),
        piece_index: 0,
    };
    stream.follow_faults().await;
    Body::from_stream(futures::stream::unfold(stream, async |mut stream| {
        Some((stream.read_piece().await?, stream))
    }))
}

/// The progress of one stream under one fault that matches it.
#[derive(Default)]
struct FaultState {
    /// The events that have reached the fault.
    event_count: u64,
    /// Present if a `split_event` has selected the stream.
    split_seed: Option<u64>,
}

struct FaultyStream {
    /// Each has whole events.
    chunks: BodyDataStream,
    faults: watch::Receiver<NodeFaults>,
    request_faults: Arc<RequestFaults>,
    request: RequestSummary<'static>,
    states: BTreeMap<FaultId, FaultState>,
    is_broken: bool,
    /// Completes when a `stall_stream` lets the stream continue.
    stall: Option<BoxFuture<'static, ()>>,
    /// The events of the last chunk that follow the stall.
    uncut: Bytes,
    event_count: u64,
    /// The position after the last event that is delivered whole.
    delivered_position: Arc<AtomicU64>,
    /// The part of the last chunk that no fault has cut off.
    chunk: Bytes,
    /// The rest of the chunk that is being delivered, and the lengths of that chunk's pieces except the last.
    unsent: Bytes,
    piece_lengths: Vec<usize>,
    piece_index: usize,
}

/// Injected faults come first.
fn list_faults(faults: &NodeFaults) -> impl Iterator<Item = &RequestFault> {
    let list_origin = |is_from_scenario| {
        faults.requests.iter().filter(move |fault| fault.is_from_scenario == is_from_scenario)
    };
    list_origin(false).chain(list_origin(true))
}

impl FaultyStream {
    async fn read_piece(&mut self) -> Option<Result<Bytes, axum::Error>> {
        while self.unsent.is_empty() {
            if self.is_broken {
                return None;
            }
            if let Some(stall) = self.stall.take() {
                stall.await;
            }
            if self.uncut.is_empty() {
                tokio::select! {
                    biased;
                    Ok(()) = self.faults.changed() => self.follow_faults().await,
                    chunk = self.chunks.next() => match chunk? {
                        Ok(chunk) => self.uncut = chunk,
                        Err(error) => return Some(Err(error)),
                    },
                }
            }
            if let Some(end_position) = self.select_lag().await {
                self.request_faults.read_lag.wait_until_visible(end_position).await;
            }
            let chunk = std::mem::take(&mut self.uncut);
            self.cut_chunk(chunk).await;
            self.chunk = self.unsent.clone();
        }
        if (1..=MAX_PAUSE_COUNT).contains(&self.piece_index) {
            tokio::time::sleep(PIECE_INTERVAL).await;
        }
        let length = self.piece_lengths.get(self.piece_index).copied().unwrap_or(self.unsent.len());
        self.piece_index += 1;
        let delivered = &self.chunk[..self.chunk.len() - self.unsent.len() + length];
        let event_end = memchr::memmem::rfind(delivered, b"\n\n").unwrap_or(0);
        store_stream_position(&delivered[..event_end], &self.delivered_position);
        Some(Ok(self.unsent.split_to(length)))
    }

    /// The position after the last event of `uncut`, if a `lag_reads` delays that event.
    async fn select_lag(&mut self) -> Option<u64> {
        let end_position =
            self.request_faults.read_lag.has_horizon().then(|| find_stream_position(&self.uncut))??;
        self.request_faults.select_horizon(&self.request, end_position).await.map(|_| end_position)
    }

    /// Starts to count under the new faults, and forgets the ended ones.
    async fn follow_faults(&mut self) {
        let faults = self.faults.borrow_and_update().clone();
        self.states.retain(|id, _| faults.find_request_fault(*id).is_some());
        for fault in list_faults(&faults) {
            if fault.action.is_about_open_streams()
                && !self.states.contains_key(&fault.id)
                && is_match(fault, &self.request, &self.request.labels[0])
            {
                self.states.insert(fault.id, FaultState::default());
                if fault.action == (RequestAction::BreakStream { after_events: 0, wait_for_event: false }) {
                    self.is_broken = self.is_broken || self.select_stream(fault).await.is_some();
                }
                self.select_stall(fault).await;
            }
        }
    }

    async fn select_stream(&mut self, fault: &RequestFault) -> Option<Selection> {
        let mut selection =
            Box::pin(self.request_faults.selector.select_by_fault(fault, &self.request)).await?;
        selection.confirm_request();
        Some(selection)
    }

    fn has_event_count(&self, fault: &RequestFault, event_count: u64) -> bool {
        self.states.get(&fault.id).is_some_and(|state| state.event_count == event_count)
    }

    async fn select_stall(&mut self, fault: &RequestFault) {
        if let RequestAction::StallStream { delay, after_events } = fault.action
            && self.stall.is_none()
            && self.has_event_count(fault, after_events)
            && self.select_stream(fault).await.is_some()
        {
            self.stall = Some(self.request_faults.wait_for_end(fault.id, delay).boxed());
        }
    }

    /// The fraction of the next event after which a fault ends the stream.
    async fn select_truncation(&mut self, faults: &NodeFaults) -> Option<f64> {
        for fault in list_faults(faults) {
            if let RequestAction::TruncateResponse { after_events, .. } = fault.action
                && fault.action.truncates(TruncationTarget::Stream)
                && self.has_event_count(fault, after_events)
                && let Some(selection) = self.select_stream(fault).await
            {
                return Some(selection.get_truncation_fraction());
            }
        }
        None
    }

    async fn cut_chunk(&mut self, chunk: Bytes) {
        (self.piece_lengths, self.piece_index) = (Vec::new(), 0);
        if self.states.is_empty() || !chunk.starts_with(b"id:") {
            self.unsent = chunk;
            return;
        }
        let faults = self.faults.borrow().clone();
        let (mut event_start, mut piece_start) = (0, 0);
        for event_end in memchr::memmem::find_iter(&chunk, b"\n\n").map(|index| index + 2) {
            if self.select_break(&faults, true).await {
                break;
            }
            if let Some(fraction) = self.select_truncation(&faults).await {
                event_start += 1 + ((event_end - event_start - 1) as f64 * fraction) as usize;
                self.is_broken = true;
                break;
            }
            if let Some(seed) = self.select_split(&faults).await {
                for offset in choose_offsets(&chunk[event_start..event_end], seed, self.event_count) {
                    self.piece_lengths.push(event_start + offset - piece_start);
                    piece_start = event_start + offset;
                }
            }
            self.states.values_mut().for_each(|state| state.event_count += 1);
            (event_start, self.event_count) = (event_end, self.event_count + 1);
            if self.select_break(&faults, false).await {
                break;
            }
            for fault in list_faults(&faults) {
                self.select_stall(fault).await;
            }
            if self.stall.is_some() {
                self.uncut = chunk.slice(event_end..);
                break;
            }
        }
        self.unsent = chunk.slice(..event_start);
    }

    /// Whether a fault ends the stream here, before an event or after one.
    async fn select_break(&mut self, faults: &NodeFaults, is_before_event: bool) -> bool {
        for fault in list_faults(faults) {
            if let RequestAction::BreakStream { after_events, wait_for_event } = fault.action
                && wait_for_event == is_before_event
                && self.states.get(&fault.id).is_some_and(|state| {
                    state.event_count >= after_events && state.event_count.is_multiple_of(after_events)
                })
                && self.select_stream(fault).await.is_some()
            {
                self.is_broken = true;
                return true;
            }
        }
        self.is_broken = false;
        false
    }

    /// A `split_event` decides at the stream's first event under it.
    async fn select_split(&mut self, faults: &NodeFaults) -> Option<u64> {
        for fault in list_faults(faults) {
            if fault.action == RequestAction::SplitEvent && self.has_event_count(fault, 0) {
                let split_seed = self.select_stream(fault).await.map(|selection| selection.seed);
                self.states.entry(fault.id).and_modify(|state| state.split_seed = split_seed);
            }
            if let seed @ Some(_) = self.states.get(&fault.id).and_then(|state| state.split_seed) {
                return seed;
            }
        }
        None
    }
}

/// One offset is in the event's data, and inside a character if it has one of several bytes. The other is anywhere.
fn choose_offsets(event: &[u8], seed: u64, event_index: u64) -> Vec<usize> {
    let choose_offset = |choice_index: u64, range: Range<usize>| {
        range.start + (derive_fraction(seed, 2 * event_index + choice_index) * range.len() as f64) as usize
    };
    let data_start = memchr::memchr(b'{', event).map_or(1, |index| index + 1);
    let data_offset = choose_offset(0, data_start..event.len() - 2);
    let is_inside_character = |offset: &usize| event[*offset] & 0xc0 == 0x80;
    let character_offset =
        (data_offset..event.len()).chain(data_start..data_offset).find(is_inside_character);
    let mut offsets = vec![character_offset.unwrap_or(data_offset), choose_offset(1, 1..event.len())];
    offsets.sort_unstable();
    offsets.dedup();
    offsets
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn offsets_are_inside_the_event_and_one_splits_a_character() {
        let event = "id: 7\ndata: {\"position\":7,\"data\":\"Zoë\"}\n\n";
        let choices: Vec<_> = (0..500).map(|seed| choose_offsets(event.as_bytes(), seed, 0)).collect();
        assert!(choices.iter().all(|offsets| offsets.iter().any(|offset| !event.is_char_boundary(*offset))));
        let offsets: std::collections::BTreeSet<_> = choices.into_iter().flatten().collect();
        assert!(offsets.into_iter().eq(1..event.len()));
    }
}
