//! The coordinator's trace: it merges the machines' pages in time order, stores the entries and feeds the checker.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use wildgate_findings::{Checker, FindingList};
use wildgate_node::get_unix_time_ms;
use wildgate_node::tracer::get_monotonic_time_us;
use wildgate_trace::{Entry, Event, FaultId, GapCause, Node, copy_entry};

use super::machine::TracePage;
use super::source::{EncodedEntry, TraceSource};
use super::store::TraceStore;

/// A smaller change of the wall clock gets no entry.
const MAX_CLOCK_ERROR_MS: u64 = 50;
/// The checker takes about this many entries at once, while they are in the processor's cache.
const BATCH_ENTRY_COUNT: usize = 16;
const STORE_BUFFER_BYTES: usize = 64 << 10;

pub(super) struct MachinePage {
    pub machine: usize,
    pub page: TracePage,
    /// `None` for this machine.
    pub round_trip_us: Option<RangeInclusive<u64>>,
}

/// The machines at one collection.
pub(super) struct MachineLayout {
    /// By machine: whether it has left the last request unanswered. The watermark passes such a machine.
    pub is_silent: Vec<bool>,
    /// By gateway.
    pub gateway_machines: Vec<usize>,
}

pub(crate) struct CollectedTrace {
    checker: Checker,
    /// By machine.
    pub(super) sources: Vec<TraceSource>,
    /// The entries after `watermark_us`.
    pending: Vec<EncodedEntry>,
    pub(super) watermark_us: u64,
    pub(super) store: TraceStore,
    /// By gateway: whether its machine is silent.
    is_gateway_silent: Vec<bool>,
    /// The last `Event::Clock`: the wall clock minus the monotonic one.
    pub(super) clock_offset_ms: u64,
    /// By fault: the requests that it has selected. A node's report lacks the last ones before its crash.
    pub selection_counts: BTreeMap<FaultId, u64>,
    /// The most findings that another coordinator has had.
    other_finding_count: u64,
    /// As the other machines are told.
    pub(super) finding_count: u64,
}

fn encode_event(time_us: u64, node: Node, event: Event) -> EncodedEntry {
    let mut bytes = Vec::new();
    Entry { time_us, clock_error_us: 0, node, event }.encode_binary(&mut bytes);
    EncodedEntry { time_us, clock_error_us: 0, machine: None, bytes: bytes.into() }
}

impl CollectedTrace {
    pub(super) fn new(checker: Checker, store: TraceStore, machine_count: usize) -> Self {
        Self {
            sources: (0..machine_count).map(TraceSource::new).collect(),
            checker,
            pending: Vec::new(),
            watermark_us: 0,
            store,
            is_gateway_silent: Vec::new(),
            clock_offset_ms: 0,
            selection_counts: BTreeMap::new(),
            other_finding_count: 0,
            finding_count: 0,
        }
    }

    /// As `Checker::list_findings`. A silent machine's gateways count as unchecked, and so do the findings that were
    /// lost with an earlier coordinator.
    pub fn list_findings(&self, key: Option<&str>, is_final: bool) -> (FindingList, bool) {
        let (mut list, has_undecided) = self.checker.list_findings(key, is_final);
        let lost_count = self.other_finding_count.saturating_sub(self.finding_count);
        let silent_count = self.is_gateway_silent.iter().filter(|is_silent| **is_silent).count() as u64;
        list.unchecked_request_count += lost_count + silent_count;
        list.unattributed_request_count += lost_count;
        (list, has_undecided)
    }

    /// Returns whether the count has changed.
    pub(super) fn update_finding_count(&mut self) -> bool {
        let finding_count = self.checker.list_findings(None, false).0.count_findings();
        std::mem::replace(&mut self.finding_count, finding_count) != finding_count
    }

    /// An entry before the watermark moves there.
    pub fn add_event(&mut self, time_us: u64, node: Node, event: Event) {
        self.pending.push(encode_event(time_us.max(self.watermark_us), node, event));
    }

    fn start_gap(&mut self, node: Node, cause: GapCause, start_us: u64) {
        let age_us = self.watermark_us.saturating_sub(start_us);
        self.add_event(start_us, node, Event::GapStart { cause, age_us });
    }

    pub(super) fn add_pages(&mut self, pages: Vec<MachinePage>, layout: &MachineLayout) {
        for MachinePage { machine, page, round_trip_us } in pages {
            self.other_finding_count = self.other_finding_count.max(page.other_finding_count);
            let (first_index, start_us) = (self.pending.len(), self.sources[machine].watermark_us);
            // A machine can restart between two collections.
            if ![0, page.instance_id].contains(&self.sources[machine].instance_id) {
                self.add_machine_gaps(layout, |other| other == machine || layout.is_silent[other]);
            }
            let is_lost = self.sources[machine].add_page(page, round_trip_us, &mut self.pending);
            if is_lost {
                let end_us = self.pending.get(first_index).map_or(start_us, |entry| entry.time_us);
                self.start_gap(Node::Supervisor, GapCause::LostEntries, start_us);
                self.add_event(end_us, Node::Supervisor, Event::GapEnd { cause: GapCause::LostEntries });
            }
        }
        self.add_machine_gaps(layout, |machine| layout.is_silent[machine]);
        let (time_us, unix_ms) = (get_monotonic_time_us(), get_unix_time_ms());
        let offset_ms = unix_ms.saturating_sub(time_us / 1_000);
        if offset_ms.abs_diff(self.clock_offset_ms) > MAX_CLOCK_ERROR_MS {
            self.clock_offset_ms = offset_ms;
            // It precedes the pending entries, which it dates.
            let time_us =
                self.pending.iter().map(|entry| entry.time_us).min().unwrap_or(0).max(self.watermark_us);
            let event = Event::Clock { unix_ms: offset_ms + time_us / 1_000 };
            self.pending.insert(0, encode_event(time_us, Node::Supervisor, event));
        }
        let sources = self.sources.iter().zip(&layout.is_silent).filter(|(_, is_silent)| !**is_silent);
        self.consume_entries(
            sources.map(|(source, _)| source.watermark_us).min().unwrap_or_default(),
            layout,
        );
    }

    /// A silent machine may still deliver its entries. If it has lost them, its gateway's next process says so.
    fn add_machine_gaps(&mut self, layout: &MachineLayout, is_silent: impl Fn(usize) -> bool) {
        self.is_gateway_silent.resize(layout.gateway_machines.len(), false);
        for (index, &machine) in layout.gateway_machines.iter().enumerate() {
            let (node, cause, is_silent) = (Node::Gateway(index as u16), GapCause::Pause, is_silent(machine));
            match (std::mem::replace(&mut self.is_gateway_silent[index], is_silent), is_silent) {
                (false, true) => self.start_gap(node, cause, self.sources[machine].watermark_us),
                (true, false) => {
                    self.add_event(self.sources[machine].watermark_us, node, Event::GapEnd { cause })
                }
                _ => {}
            }
        }
    }

    fn consume_entries(&mut self, watermark_us: u64, layout: &MachineLayout) {
        let mut pending = std::mem::take(&mut self.pending);
        // The sort is stable, and precedes the delay, so late entries keep their order.
        pending.sort_by_key(|entry| entry.time_us);
        let previous_us = self.watermark_us;
        self.watermark_us = watermark_us.max(previous_us);
        let entry_count = pending.partition_point(|entry| entry.time_us <= self.watermark_us);
        let mut output = Vec::new();
        for (index, mut encoded) in pending.drain(..entry_count).enumerate() {
            encoded.delay_until(previous_us);
            if index % BATCH_ENTRY_COUNT == 0 {
                self.checker.advance_watermark(encoded.time_us.saturating_sub(1));
            }
            let EncodedEntry { time_us, clock_error_us, machine, bytes } = encoded;
            let mut add_gap_event = |node, event, output: &mut Vec<u8>| {
                let entry = Entry { time_us, clock_error_us, node, event };
                entry.encode_binary(output);
                self.checker.push_entry(entry);
            };
            let gap_start = |age_us| Event::GapStart { cause: GapCause::LostEntries, age_us };
            match Entry::decode_binary(&bytes) {
                // It is from a machine with another release.
                Err(_) => add_gap_event(Node::Supervisor, gap_start(0), &mut output),
                // A gateway that another machine has adopted never ends the gaps of its former process.
                Ok(Entry {
                    node: node @ Node::Gateway(gateway),
                    event: Event::GapStart { cause: GapCause::Crash | GapCause::Pause, age_us },
                    ..
                }) if machine
                    .zip(layout.gateway_machines.get(usize::from(gateway)))
                    .is_some_and(|(machine, owner)| machine != *owner) =>
                {
                    add_gap_event(node, gap_start(age_us), &mut output);
                    add_gap_event(node, Event::GapEnd { cause: GapCause::LostEntries }, &mut output);
                }
                Ok(entry) => {
                    if let Event::Selection { fault } = entry.event {
                        *self.selection_counts.entry(fault).or_default() += 1;
                    }
                    copy_entry(&bytes, time_us, clock_error_us, &mut output);
                    self.checker.push_entry(Entry { time_us, clock_error_us, ..entry });
                }
            }
            if output.len() >= STORE_BUFFER_BYTES {
                self.store.append_bytes(&output);
                output.clear();
            }
        }
        self.checker.advance_watermark(self.watermark_us);
        self.store.append_bytes(&output);
        pending.shrink_to(2 * entry_count);
        self.pending = pending;
    }
}
