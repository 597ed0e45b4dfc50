//! Drains the buffers of this machine's nodes, adds their gaps, and keeps the entries until a coordinator reads them.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use wildgate_findings::FindingSettings;
use wildgate_node::get_unix_time_ms;
use wildgate_node::trace_buffer::TraceReader;
use wildgate_node::tracer::{TraceConfig, convert_identity, get_monotonic_time_us};
use wildgate_trace::{Entry, Event, GapCause, Node};
use wildgate_types::{Height, Peer};

/// About 4 s of 50,000 requests/s. Only the pages that are not drained yet take memory.
const GATEWAY_BUFFER_BYTES: u64 = 64 << 20;
const NODE_BUFFER_BYTES: u64 = 2 << 20;
/// A gateway without a heartbeat for this long is suspended.
const HEARTBEAT_TIMEOUT_US: u64 = 250_000;
/// A page ends with the chunk that reaches this.
const PAGE_BYTES: usize = 2 << 20;

#[derive(Serialize, Deserialize)]
pub(crate) struct PageQuery {
    /// With `offset`, from the reader's last page.
    pub instance_id: u64,
    pub offset: u64,
    /// The `instance_id` of the reader.
    pub coordinator_id: u64,
    /// The reader's findings. A later coordinator that finds fewer reports the others as unchecked.
    pub finding_count: u64,
}

/// Consecutive entries of one machine, on its clock.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct TracePage {
    /// It changes when the supervisor restarts, and the offsets then start at 0.
    pub instance_id: u64,
    /// Above the requested offset if the entries there are deleted.
    pub offset: u64,
    pub next_offset: u64,
    /// The time of the drain for this page.
    pub now_us: u64,
    /// Later pages have no earlier entry, unless its node was suspended while it appended it.
    pub watermark_us: u64,
    /// The largest count that another coordinator has reported last.
    pub other_finding_count: u64,
    pub bytes: Vec<u8>,
}

impl TracePage {
    /// A gateway's trace is about as large as its batches, with which it shares the machine's uplink.
    pub fn encode_compressed(&self) -> Vec<u8> {
        let bytes = borsh::to_vec(self).expect("a Vec accepts every write");
        zstd::bulk::compress(&bytes, 1).expect("the output has room for incompressible input")
    }

    pub fn decode_compressed(bytes: &[u8]) -> std::io::Result<Self> {
        borsh::from_slice(&zstd::decode_all(bytes)?)
    }
}

/// The entries of one drain.
struct Chunk {
    watermark_us: u64,
    bytes: Vec<u8>,
}

struct NodeBuffer {
    reader: TraceReader,
    dropped_count: u64,
    is_paused: bool,
}

#[derive(Default)]
struct MachineState {
    buffers: BTreeMap<Peer, NodeBuffer>,
    /// Each node that has had a process, with its `TraceConfig::crash_height`.
    crash_heights: BTreeMap<Peer, Option<Height>>,
    /// The entries since the last drain.
    pending: Vec<u8>,
    drain_time_us: u64,
    chunks: VecDeque<Chunk>,
    /// Of the first chunk. An offset counts chunks.
    first_offset: u64,
    byte_count: usize,
    /// By the `instance_id` of a coordinator.
    finding_counts: BTreeMap<u64, u64>,
}

pub(crate) struct MachineTrace {
    pub(super) instance_id: u64,
    settings: FindingSettings,
    /// Whether a later coordinator may read the chunks again.
    is_spread: bool,
    state: Mutex<MachineState>,
}

/// Drop it once the node's process has exited.
pub(crate) struct ProcessTrace {
    machine: Arc<MachineTrace>,
    identity: Peer,
}

impl ProcessTrace {
    /// The buffer's header is the memory that the process shares with its supervisor.
    pub fn set_directive_barrier(&self, is_raised: bool) {
        if let Some(buffer) = self.machine.state.lock().buffers.get(&self.identity) {
            buffer.reader.buffer.get_header().has_unread_directive.store(is_raised, Ordering::Release);
        }
    }

    pub fn read_durable_vote(&self) -> wildgate_types::Rank {
        self.machine.read_durable_vote(self.identity)
    }
}

fn append_event(output: &mut Vec<u8>, node: Node, time_us: u64, event: Event) {
    Entry { time_us, clock_error_us: 0, node, event }.encode_binary(output);
}

/// The gap is known at the end of `times_us`.
fn start_gap(output: &mut Vec<u8>, node: Node, cause: GapCause, times_us: Range<u64>) {
    let age_us = times_us.end.saturating_sub(times_us.start);
    append_event(output, node, times_us.end, Event::GapStart { cause, age_us });
}

fn append_loss(output: &mut Vec<u8>, node: Node, times_us: Range<u64>) {
    start_gap(output, node, GapCause::LostEntries, times_us.clone());
    append_event(output, node, times_us.end, Event::GapEnd { cause: GapCause::LostEntries });
}

impl NodeBuffer {
    /// `times_us` starts at the previous drain. Returns the last heartbeat.
    fn drain_entries(&mut self, node: Node, times_us: Range<u64>, output: &mut Vec<u8>) -> Option<u64> {
        self.reader.take_bytes(output);
        let header = self.reader.buffer.get_header();
        let dropped_count = header.dropped_count.load(Ordering::Relaxed);
        if std::mem::replace(&mut self.dropped_count, dropped_count) != dropped_count {
            append_loss(output, node, times_us);
        }
        Some(header.heartbeat_us.load(Ordering::Relaxed)).filter(|time_us| *time_us > 0)
    }
}

impl MachineTrace {
    pub fn new(settings: FindingSettings, is_spread: bool) -> Arc<Self> {
        let state = MachineState { drain_time_us: get_monotonic_time_us(), ..MachineState::default() };
        Arc::new(Self { instance_id: rand::random(), settings, is_spread, state: state.into() })
    }

    /// That of the current process of `identity`, if any.
    pub fn read_durable_vote(&self, identity: Peer) -> wildgate_types::Rank {
        let state = self.state.lock();
        let buffer = state.buffers.get(&identity);
        buffer.map(|buffer| buffer.reader.buffer.get_header().durable_vote.read_rank()).unwrap_or_default()
    }

    /// For a new process of `identity`. `has_predecessor` is set only for a gateway, if the app may have used it before.
    pub fn create_buffer(
        self: &Arc<Self>,
        identity: Peer,
        has_predecessor: bool,
    ) -> io::Result<(ProcessTrace, File, TraceConfig)> {
        let is_gateway = matches!(identity, Peer::Producer(_));
        let (reader, file) =
            TraceReader::create_buffer(if is_gateway { GATEWAY_BUFFER_BYTES } else { NODE_BUFFER_BYTES })?;
        let state = &mut *self.state.lock();
        let is_first_process = !state.crash_heights.contains_key(&identity);
        if is_first_process && has_predecessor && self.is_spread {
            // The gateway's last entries were lost with its machine, or stay on the one that it was adopted from.
            let (node, now_us) = (convert_identity(identity), get_monotonic_time_us());
            append_loss(&mut state.pending, node, state.drain_time_us..now_us);
            for cause in [GapCause::Crash, GapCause::Pause] {
                append_event(&mut state.pending, node, now_us, Event::GapEnd { cause });
            }
        }
        state.buffers.insert(identity, NodeBuffer { reader, dropped_count: 0, is_paused: false });
        let config = TraceConfig {
            // A process takes fewer ids than its lifetime has microseconds.
            first_id: if is_first_process && !has_predecessor { 0 } else { get_unix_time_ms() * 1_000 },
            crash_height: *state.crash_heights.entry(identity).or_default(),
            scope: self.settings.scope.clone(),
            bet_kinds: self.settings.bet_kinds.clone(),
        };
        Ok((ProcessTrace { machine: self.clone(), identity }, file, config))
    }

    /// Returns a time up to which the chunks have every entry.
    pub(super) fn drain_buffers(&self) -> u64 {
        let state = &mut *self.state.lock();
        let watermark_us = get_monotonic_time_us();
        let previous_us = std::mem::replace(&mut state.drain_time_us, watermark_us);
        for (identity, buffer) in &mut state.buffers {
            let (node, output) = (convert_identity(*identity), &mut state.pending);
            let Some(heartbeat_us) = buffer.drain_entries(node, previous_us..watermark_us, output) else {
                continue;
            };
            let is_paused = heartbeat_us + HEARTBEAT_TIMEOUT_US < watermark_us;
            match (std::mem::replace(&mut buffer.is_paused, is_paused), is_paused) {
                (false, true) => start_gap(output, node, GapCause::Pause, heartbeat_us..watermark_us),
                (true, false) => {
                    append_event(output, node, watermark_us, Event::GapEnd { cause: GapCause::Pause })
                }
                _ => {}
            }
        }
        // The newest chunk stays whatever its size.
        if !state.pending.is_empty() {
            state.delete_chunks(|state| {
                self.is_spread && state.byte_count as u64 > self.settings.trace_limit.as_u64()
            });
            state.byte_count += state.pending.len();
            state.chunks.push_back(Chunk { watermark_us, bytes: std::mem::take(&mut state.pending) });
        }
        watermark_us
    }

    pub(super) fn read_page(&self, query: &PageQuery) -> TracePage {
        let &PageQuery { instance_id, offset, coordinator_id, finding_count } = query;
        let offset = if instance_id == self.instance_id { offset } else { 0 };
        let now_us = self.drain_buffers();
        let state = &mut *self.state.lock();
        state.finding_counts.insert(coordinator_id, finding_count);
        let other_counts = state.finding_counts.iter().filter(|(id, _)| **id != coordinator_id);
        let offset = offset.clamp(state.first_offset, state.first_offset + state.chunks.len() as u64);
        let mut page = TracePage {
            instance_id: self.instance_id,
            offset,
            next_offset: offset,
            now_us,
            watermark_us: now_us,
            other_finding_count: other_counts.map(|(_, count)| *count).max().unwrap_or_default(),
            bytes: Vec::new(),
        };
        let mut chunks = state.chunks.range_mut((offset - state.first_offset) as usize..);
        while let Some(chunk) = chunks.next() {
            if self.is_spread || !page.bytes.is_empty() {
                page.bytes.extend_from_slice(&chunk.bytes);
            } else {
                page.bytes = std::mem::take(&mut chunk.bytes);
                state.byte_count -= page.bytes.len();
            }
            page.next_offset += 1;
            if page.bytes.len() >= PAGE_BYTES && chunks.len() > 0 {
                page.watermark_us = chunk.watermark_us;
                break;
            }
        }
        state.delete_chunks(|state| !self.is_spread && state.first_offset < page.next_offset);
        page
    }
}

impl MachineState {
    fn delete_chunks(&mut self, should_delete: impl Fn(&Self) -> bool) {
        while should_delete(self)
            && let Some(chunk) = self.chunks.pop_front()
        {
            self.byte_count -= chunk.bytes.len();
            self.first_offset += 1;
        }
    }
}

impl Drop for ProcessTrace {
    fn drop(&mut self) {
        let (state, node) = (&mut *self.machine.state.lock(), convert_identity(self.identity));
        let Some(mut buffer) = state.buffers.remove(&self.identity) else { return };
        let now_us = get_monotonic_time_us();
        // A gateway without a heartbeat has not ended the gap of its predecessor.
        if let Some(heartbeat_us) =
            buffer.drain_entries(node, state.drain_time_us..now_us, &mut state.pending)
        {
            start_gap(&mut state.pending, node, GapCause::Crash, heartbeat_us..now_us);
            let traced_height = buffer.reader.buffer.get_header().traced_height.load(Ordering::Relaxed);
            state.crash_heights.insert(self.identity, Some(Height(traced_height)));
        }
    }
}
