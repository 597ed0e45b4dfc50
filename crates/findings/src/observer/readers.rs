//! What the app has read recently, and whether it looked a record up or only follows the log.
//!
//! A stream, or a loop that polls pages, gets every record whatever the writer knows. So it shows that the app has
//! seen a record, but not that the code which saved the record again had seen it.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use wildgate_payload::{LabelFilter, read_labels};
use wildgate_types::Height;

use super::events::Event;
use super::{Moment, NodeObserver};
use crate::recent_map::RecentMap;
use crate::{DrawWait, Inquiry, Observation, ReadProbe, ReadSummary, compute_fingerprint};

/// Longer than an attempt can wait, because a reader can get a record before its writer's attempt ends.
pub(crate) const READER_RETENTION_MS: u64 = 60_000;
const MAX_FILTER_COUNT: usize = 1 << 15;
/// Of one filter.
const MAX_PAGE_READER_COUNT: usize = 256;
const MAX_SERVED_RANGE_COUNT: usize = 1 << 12;
/// Of one reader.
const MAX_PASS_COUNT: usize = 32;
/// The pages of one reader that are kept beyond `READER_RETENTION_MS`.
const MAX_RETAINED_READ_COUNT: usize = 1 << 12;
/// A request that follows the log's last entries sooner than this only asks for the empty page that ends a pagination.
const MIN_POLL_INTERVAL_MS: u64 = 20;
/// A reader with this many polls that no refused write and no unknown outcome explains follows the log.
const FOLLOWER_POLL_COUNT: usize = 3;
/// Of the writes that follow one pass.
const MAX_WRITE_KIND_COUNT: usize = 16;
/// An app that asks for a draw again within this time, or within twice its longest pause, still waits for it.
const MIN_DRAW_PAUSE_MS: u64 = 2_000;
/// A node can notice that a client has left only after that client's next request, on another connection.
const DISCONNECT_DELAY_MS: u64 = 500;
/// The first positions of a write that are compared with the reads by position.
const MAX_PROBED_POSITION_COUNT: usize = 1_000;

/// A hash of a read's `key` and `kind`. Its lowest bit is set for a read of draws.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReadFilter(u64);

impl ReadFilter {
    pub fn new(filter: &LabelFilter, is_draws: bool) -> Self {
        Self::hash_labels(filter.list_labels(), is_draws)
    }

    fn hash_labels<'a>(labels: impl IntoIterator<Item = &'a [u8]>, is_draws: bool) -> Self {
        Self(
            labels.into_iter().fold(0, |hash, label| hash ^ compute_fingerprint(label)) << 1
                | u64::from(is_draws),
        )
    }

    /// The filters that the record with the canonical text `record` passes.
    pub(crate) fn list_matches(record: &[u8], is_draw: bool) -> impl Iterator<Item = Self> {
        let filters = Self::combine_label_filters(Self::list_label_filters(Some(record)));
        filters.into_iter().chain(filters.map(|filter| Self(filter.0 | u64::from(is_draw))))
    }

    /// The filters of `record`'s kind and of its key, for a read of records.
    pub(super) fn list_label_filters(record: Option<&[u8]>) -> [Self; 2] {
        record.map(read_labels).unwrap_or_default().map(|label| Self::hash_labels(label, false))
    }

    /// The filters of one route that a record passes: none, its kind, its key, and both.
    fn combine_label_filters([kind, key]: [Self; 2]) -> [Self; 4] {
        [Self(0), kind, key, Self(kind.0 ^ key.0)]
    }

    pub(crate) fn is_for_draws(self) -> bool {
        self.0 & 1 == 1
    }
}

/// An extension of a response, which has the matching entries from `start` up to the cursor's position.
#[derive(Clone)]
pub enum ReadCursor {
    /// `entry_end` follows the last entry, and equals `positions.start` if there is none.
    Page { filter: ReadFilter, positions: Range<u64>, entry_end: u64, is_at_end: bool },
    /// The stream advances `position`. Each advance needs a call of `observe_read`.
    Stream { filter: ReadFilter, start: u64, position: Arc<AtomicU64> },
}

/// Consecutive requests up to the log's end.
#[derive(Serialize, Deserialize)]
struct Pass {
    start: Moment,
    end_position: u64,
    is_restart: bool,
    is_unexplained_poll: bool,
    /// The matching writes until the next pass, and the filters of their kinds.
    write_count: usize,
    write_kinds: Vec<ReadFilter>,
}

/// A page with entries that its reader had not got before.
#[derive(Serialize, Deserialize)]
struct FirstRead {
    end_position: u64,
    moment: Moment,
    /// Whether the reader was polling beside the writes of others when it got a probed write in this page.
    is_ambiguous: bool,
}

/// Requests of which each continues where the last ended, or starts over.
#[derive(Serialize, Deserialize)]
struct PageReader {
    start_position: u64,
    /// The `from` of a request that continues.
    next_positions: Range<u64>,
    /// The end of the last entry of any page.
    entry_end: u64,
    /// Never empty.
    passes: VecDeque<Pass>,
    /// In position order, for at least `READER_RETENTION_MS`.
    first_reads: VecDeque<FirstRead>,
    /// Since the reader last started over.
    unexplained_poll_count: usize,
    /// Whether a fault has refused or held a matching write since the last pass, which the next one may look for.
    has_deferred_write: bool,
    /// Whether a poll has continued from a later position than the first request, so that the reader never starts over.
    has_cursor: bool,
    /// These three describe the last page.
    is_at_end: bool,
    was_empty: bool,
    last_unix_ms: u64,
}

impl PageReader {
    fn is_recent(&self, unix_ms: u64) -> bool {
        self.last_unix_ms + READER_RETENTION_MS > unix_ms
    }

    fn find_pass_index(&self, positions: &Range<u64>) -> Option<usize> {
        let index = self.passes.iter().position(|pass| pass.end_position > positions.start);
        index.filter(|_| self.start_position < positions.end)
    }

    fn find_first_read_index(&self, positions: &Range<u64>) -> usize {
        self.first_reads.partition_point(|read| read.end_position <= positions.start)
    }

    fn get_end_position(&self) -> u64 {
        self.passes.back().map_or(self.start_position, |pass| pass.end_position)
    }

    fn add_page(&mut self, positions: &Range<u64>, entry_end: u64, is_at_end: bool, now: Moment) {
        let is_restart = !self.next_positions.contains(&positions.start);
        let is_poll = self.is_at_end
            && (is_restart || self.was_empty || now.unix_ms >= self.last_unix_ms + MIN_POLL_INTERVAL_MS);
        let end_position = self.get_end_position().max(positions.end);
        if is_poll || is_restart || self.passes.is_empty() {
            // Other clients' refusals must not explain the polls of a consumer with a cursor.
            let is_search =
                std::mem::take(&mut self.has_deferred_write) && positions.start == self.start_position;
            let is_unexplained_poll = is_poll && !is_search;
            self.unexplained_poll_count = match is_restart {
                true => 0,
                false => self.unexplained_poll_count + usize::from(is_unexplained_poll),
            };
            self.has_cursor |= is_poll && positions.start > self.start_position;
            if self.passes.len() == MAX_PASS_COUNT {
                self.passes.pop_front();
            }
            let (write_count, write_kinds) = Default::default();
            self.passes.push_back(Pass {
                start: now,
                end_position,
                is_restart,
                is_unexplained_poll,
                write_count,
                write_kinds,
            });
        }
        self.was_empty = entry_end == positions.start;
        if let Some(pass) = self.passes.back_mut() {
            pass.end_position = end_position;
            // An app that reads its state again before each write gets its last write, in any page of the pass.
            pass.is_unexplained_poll &= !(pass.is_restart && !self.was_empty && entry_end > self.entry_end);
        }
        if !self.was_empty && entry_end > self.entry_end {
            self.entry_end = entry_end;
            self.first_reads.push_back(FirstRead {
                end_position: entry_end,
                moment: now,
                is_ambiguous: false,
            });
        }
        self.next_positions = entry_end..positions.end + 1;
        (self.is_at_end, self.last_unix_ms) = (is_at_end, now.unix_ms);
    }

    fn remove_expired_reads(&mut self, expiry_unix_ms: u64, unix_ms: u64) {
        let count_expired = |unix_ms| {
            self.first_reads.partition_point(|read| read.moment.unix_ms + READER_RETENTION_MS < unix_ms)
        };
        let excess_count = count_expired(unix_ms).saturating_sub(MAX_RETAINED_READ_COUNT);
        self.first_reads.drain(..count_expired(expiry_unix_ms).max(excess_count));
    }

    /// A writer may read its whole state twice between writes, so polls that start over must be consecutive.
    fn is_follower(&self) -> bool {
        let count_consecutive = |count: &mut usize, pass: &Pass| {
            *count = if pass.is_unexplained_poll { *count + 1 } else { 0 };
            Some(*count)
        };
        self.unexplained_poll_count >= FOLLOWER_POLL_COUNT
            || self.passes.iter().scan(0, count_consecutive).any(|count| count == FOLLOWER_POLL_COUNT)
    }

    /// Whether the polls before the write had new entries, but are not the reads of an app that reads before each
    /// write: the writes outnumber them by over a quarter, and none is of the probed write's kind.
    fn is_polling_beside_writers(&self, probe: &ReadProbe) -> bool {
        let is_unrelated = |pass: &&Pass| {
            pass.is_restart
                && pass.write_kinds.len() < MAX_WRITE_KIND_COUNT
                && !pass.write_kinds.iter().any(|kind| probe.filters.contains(kind))
        };
        // The last of these passes has the probed write itself.
        let passes = self.passes.iter().rev().skip_while(|pass| pass.start.unix_ms >= probe.start_unix_ms);
        let passes = passes.skip(1).take_while(is_unrelated);
        let (poll_count, write_count) =
            passes.fold((0, 0), |counts, pass| (counts.0 + 1, counts.1 + pass.write_count));
        poll_count >= 2 * FOLLOWER_POLL_COUNT && 4 * write_count > 5 * poll_count
    }

    /// The polls from a write's start until one has its record may be a search for that record.
    fn explain_polls(&mut self, probe: &ReadProbe) {
        let Some(index) = self.find_pass_index(&probe.positions) else { return };
        let (read_index, is_ambiguous) =
            (self.find_first_read_index(&probe.positions), self.is_polling_beside_writers(probe));
        if let Some(read) = self.first_reads.get_mut(read_index) {
            read.is_ambiguous |= is_ambiguous;
        }
        for pass in self.passes.range_mut(..=index).filter(|pass| pass.start.unix_ms >= probe.start_unix_ms) {
            if std::mem::take(&mut pass.is_unexplained_poll) && !pass.is_restart {
                self.unexplained_poll_count = self.unexplained_poll_count.saturating_sub(1);
            }
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
struct FilterReaders {
    /// The most recent last.
    page_readers: Vec<PageReader>,
    /// What streams and forgotten page readers got.
    served: RangeSet<u64>,
    last_unix_ms: u64,
}

impl FilterReaders {
    fn add_served(&mut self, positions: Range<u64>) {
        if !positions.is_empty() {
            self.served.insert(positions);
        }
        if let Some(first) = self.served.first().filter(|_| self.served.len() > MAX_SERVED_RANGE_COUNT) {
            self.served.remove(first.clone());
        }
    }

    /// A reader beyond `READER_RETENTION_MS` is kept only for a later probe, so no request continues it.
    fn take_page_reader(&mut self, from: u64, unix_ms: u64) -> PageReader {
        let readers = &self.page_readers;
        let index = readers
            .iter()
            .rposition(|reader| reader.is_recent(unix_ms) && reader.next_positions.contains(&from));
        let index = index.or_else(|| {
            readers.iter().rposition(|reader| {
                reader.is_recent(unix_ms) && reader.start_position == from && !reader.has_cursor
            })
        });
        if let Some(index) = index {
            return self.page_readers.remove(index);
        }
        if readers.len() == MAX_PAGE_READER_COUNT {
            let oldest = self.page_readers.remove(0);
            self.add_served(oldest.start_position..oldest.get_end_position());
        }
        PageReader {
            start_position: from,
            next_positions: from..from + 1,
            entry_end: from,
            passes: VecDeque::with_capacity(1),
            first_reads: VecDeque::new(),
            unexplained_poll_count: 0,
            has_deferred_write: false,
            has_cursor: false,
            is_at_end: false,
            was_empty: false,
            last_unix_ms: 0,
        }
    }

    /// Returns whether any reader is left.
    fn remove_expired(&mut self, unix_ms: u64) -> bool {
        self.page_readers.retain(|reader| reader.is_recent(unix_ms));
        self.last_unix_ms + READER_RETENTION_MS > unix_ms
    }

    fn add_reads(&self, probe: &ReadProbe, is_for_draws: bool, summary: &mut ReadSummary) {
        let positions = &probe.positions;
        summary.is_served |= self.served.overlaps(positions);
        let mut listings = Vec::new();
        for reader in &self.page_readers {
            let Some(index) = reader.find_pass_index(positions) else { continue };
            summary.is_served = true;
            if is_for_draws {
                let restarts = reader.passes.range(index..).filter(|pass| pass.is_restart);
                let restart_unix_ms = restarts.map(|pass| pass.start.unix_ms).max();
                summary.listed_unix_ms = summary.listed_unix_ms.max(restart_unix_ms);
            }
            let Some(read) = reader.first_reads.get(reader.find_first_read_index(positions)) else {
                continue;
            };
            if !reader.is_follower() {
                let height = if read.is_ambiguous {
                    &mut summary.ambiguous_height
                } else {
                    &mut summary.lookup_height
                };
                *height = height.iter().copied().chain([read.moment.height]).min();
            }
            if is_for_draws {
                listings.push((read.moment.unix_ms, reader.start_position));
            }
        }
        // A client that waits repeats its request or advances `from`. One read from an earlier position is another client's.
        let first_start = listings.iter().min().map_or(0, |(_, start)| *start);
        let times = listings.iter().filter(|(_, start)| *start >= first_start).map(|(unix_ms, _)| *unix_ms);
        summary.listed_unix_ms = summary.listed_unix_ms.max(times.max());
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct ReaderTable {
    by_filter: HashMap<ReadFilter, FilterReaders>,
    /// By position, the height at the first read of its draw or its proof.
    lookups: RecentMap<u64, Height, { 1 << 15 }>,
    /// By position, with the number of open requests.
    draw_waits: RecentMap<u64, (DrawWait, u32), { 1 << 15 }>,
    /// By position, `ReadSummary::earlier_waits`. A list stays short, since each entry doubles `DrawWait::max_pause_ms`.
    #[serde(default)]
    earlier_waits: RecentMap<u64, Vec<Range<u64>>, { 1 << 15 }>,
    /// Of the last inquiry.
    retained_unix_ms: Option<u64>,
}

impl ReaderTable {
    /// The time from which the age of a read is measured.
    fn get_expiry_time(&self, unix_ms: u64) -> u64 {
        self.retained_unix_ms
            .map_or(unix_ms, |retained_ms| unix_ms.min(retained_ms + READER_RETENTION_MS - 1))
    }

    fn get_readers(&mut self, filter: ReadFilter, unix_ms: u64) -> &mut FilterReaders {
        if self.by_filter.len() >= MAX_FILTER_COUNT && self.by_filter.len() == self.by_filter.capacity() {
            let mut times = Vec::from_iter(self.by_filter.values().map(|readers| readers.last_unix_ms));
            let median_unix_ms = *times.select_nth_unstable(self.by_filter.len() / 2).1;
            self.by_filter.retain(|_, readers| readers.last_unix_ms > median_unix_ms);
        }
        let readers = self.by_filter.entry(filter).or_default();
        readers.last_unix_ms = unix_ms;
        readers
    }

    fn list_page_readers(&mut self, filter: &ReadFilter) -> impl Iterator<Item = &mut PageReader> {
        self.by_filter.get_mut(filter).into_iter().flat_map(|readers| &mut readers.page_readers)
    }

    pub fn explain_next_polls(&mut self, deferred_filters: &[ReadFilter]) {
        for filter in deferred_filters {
            self.list_page_readers(filter).for_each(|reader| reader.has_deferred_write = true);
        }
    }

    /// `filters` is from `ReadFilter::list_label_filters`.
    pub fn count_write(&mut self, filters @ [kind, _]: [ReadFilter; 2]) {
        for filter in &ReadFilter::combine_label_filters(filters) {
            for pass in self.list_page_readers(filter).filter_map(|reader| reader.passes.back_mut()) {
                pass.write_count += 1;
                if pass.write_kinds.len() < MAX_WRITE_KIND_COUNT && !pass.write_kinds.contains(&kind) {
                    pass.write_kinds.push(kind);
                }
            }
        }
    }

    pub fn add_page(
        &mut self,
        filter: ReadFilter,
        positions: &Range<u64>,
        entry_end: u64,
        is_at_end: bool,
        now: Moment,
    ) {
        let expiry_unix_ms = self.get_expiry_time(now.unix_ms);
        let readers = self.get_readers(filter, now.unix_ms);
        let mut reader = readers.take_page_reader(positions.start, now.unix_ms);
        reader.add_page(positions, entry_end, is_at_end, now);
        reader.remove_expired_reads(expiry_unix_ms, now.unix_ms);
        readers.page_readers.push(reader);
    }

    pub fn add_events(&mut self, filter: ReadFilter, positions: Range<u64>, unix_ms: u64) {
        self.get_readers(filter, unix_ms).add_served(positions);
    }

    pub fn add_lookup(&mut self, position: u64, height: Height) {
        self.lookups.get_or_insert(position, || height);
    }

    pub fn start_wait(&mut self, position: u64, unix_ms: u64) {
        let new_wait = DrawWait {
            first_unix_ms: unix_ms,
            resumed_unix_ms: unix_ms,
            last_unix_ms: unix_ms,
            max_pause_ms: MIN_DRAW_PAUSE_MS,
            is_open: true,
        };
        let (wait, open_count) = self.draw_waits.get_or_insert(position, || (new_wait, 0));
        let pause_ms = if *open_count > 0 { 0 } else { unix_ms.saturating_sub(wait.last_unix_ms) };
        if pause_ms > wait.max_pause_ms {
            self.earlier_waits.get_or_default(position).push(wait.resumed_unix_ms..wait.last_unix_ms);
            wait.resumed_unix_ms = unix_ms;
        }
        wait.max_pause_ms = wait.max_pause_ms.max(2 * pause_ms);
        (wait.last_unix_ms, *open_count) = (unix_ms, *open_count + 1);
    }

    pub fn end_wait(&mut self, position: u64, unix_ms: u64) {
        if let Some(&entry) = self.draw_waits.get_value(&position) {
            let (wait, open_count) = self.draw_waits.get_or_insert(position, || entry);
            (wait.last_unix_ms, *open_count) = (wait.last_unix_ms.max(unix_ms), open_count.saturating_sub(1));
        }
    }

    pub fn extend_max_pause(&mut self, position: u64, retry_after_ms: u64) {
        if let Some((wait, _)) = self.draw_waits.get_value_mut(&position) {
            wait.max_pause_ms = wait.max_pause_ms.max(retry_after_ms + retry_after_ms.max(MIN_DRAW_PAUSE_MS));
        }
    }

    /// `None` if the app has never requested the draw at `position`.
    pub fn count_open_waits(&self, position: u64) -> Option<u32> {
        self.draw_waits.get_value(&position).map(|(_, open_count)| *open_count)
    }

    /// The gateway ran at `last_unix_ms` and restarts now. That outage, and a backoff as long, is no pause of the app.
    pub fn interrupt_waits(&mut self, last_unix_ms: u64, unix_ms: u64) {
        for (wait, open_count) in self.draw_waits.list_values_mut() {
            if std::mem::take(open_count) > 0 {
                wait.last_unix_ms = wait.last_unix_ms.max(last_unix_ms.saturating_sub(DISCONNECT_DELAY_MS));
            }
            if wait.last_unix_ms + wait.max_pause_ms >= last_unix_ms {
                wait.max_pause_ms += 2 * unix_ms.saturating_sub(wait.last_unix_ms);
            }
        }
    }

    /// The gateway was suspended from `start_unix_ms` until now, which is no pause of the app.
    pub fn extend_pauses(&mut self, start_unix_ms: u64, unix_ms: u64) {
        for (wait, _) in self.draw_waits.list_values_mut().filter(|(_, open_count)| *open_count == 0) {
            if wait.last_unix_ms + wait.max_pause_ms >= start_unix_ms {
                wait.max_pause_ms += unix_ms.saturating_sub(start_unix_ms.max(wait.last_unix_ms));
            }
        }
    }

    pub fn answer_probes(&mut self, inquiry: &Inquiry, unix_ms: u64) -> Vec<ReadSummary> {
        self.retained_unix_ms = inquiry.retained_unix_ms;
        let (probes, expiry_unix_ms) = (&inquiry.probes, self.get_expiry_time(unix_ms));
        self.by_filter.retain(|_, readers| readers.remove_expired(expiry_unix_ms));
        for probe in probes {
            for filter in &probe.filters {
                self.list_page_readers(filter).for_each(|reader| reader.explain_polls(probe));
            }
        }
        probes.iter().map(|probe| self.summarize_reads(probe, unix_ms)).collect()
    }

    pub fn summarize_reads(&self, probe: &ReadProbe, unix_ms: u64) -> ReadSummary {
        let positions = probe.positions.clone().take(MAX_PROBED_POSITION_COUNT);
        let lookup_height = positions.filter_map(|position| self.lookups.get_value(&position).copied()).min();
        let wait = self.draw_waits.get_value(&probe.positions.start).map(|&(wait, open_count)| DrawWait {
            last_unix_ms: wait.last_unix_ms.max(if open_count > 0 {
                unix_ms.saturating_sub(DISCONNECT_DELAY_MS)
            } else {
                0
            }),
            is_open: open_count > 0,
            ..wait
        });
        let earlier_waits = self.earlier_waits.get_value(&probe.positions.start).cloned().unwrap_or_default();
        let mut summary = ReadSummary {
            is_served: lookup_height.is_some(),
            lookup_height,
            wait,
            earlier_waits,
            ..ReadSummary::default()
        };
        for filter in &probe.filters {
            if let Some(readers) = self.by_filter.get(filter) {
                readers.add_reads(probe, filter.is_for_draws(), &mut summary);
            }
        }
        summary
    }
}

impl NodeObserver {
    pub fn observe_read(&self, cursor: ReadCursor, now: Moment) {
        match cursor {
            ReadCursor::Stream { filter, start, position } => {
                let (positions, unix_ms) = (start..position.load(Ordering::Relaxed), now.unix_ms);
                // Of many streams with one filter, only the first brings an event.
                let has_gap = || {
                    self.readers.lock().get_readers(filter, unix_ms).served.gaps(&positions).next().is_some()
                };
                if !positions.is_empty() && has_gap() {
                    self.record_event(Event::EventsServed { filter, positions: positions.clone(), unix_ms });
                    self.replicate_read(positions);
                }
            }
            ReadCursor::Page { filter, positions, entry_end, is_at_end } if positions.end < u64::MAX => {
                let event =
                    Event::PageServed { filter, positions: positions.clone(), entry_end, is_at_end, now };
                self.record_event(event);
                self.replicate_read(positions);
            }
            // No log is that long.
            ReadCursor::Page { .. } => {}
        }
    }

    /// Replaces `observe_read` for a response that follows a FIN that may be a timeout.
    pub fn observe_unconfirmed_read(&self, cursor: ReadCursor, now: Moment) {
        match cursor {
            ReadCursor::Page { filter, positions, entry_end, .. } if entry_end > positions.start => {
                self.observe_unconfirmed_entries(
                    filter,
                    positions.start..entry_end,
                    Some(now.height),
                    now.unix_ms,
                );
            }
            cursor => self.observe_read(cursor, now),
        }
    }

    /// The same, for `observe_lookup`.
    pub fn observe_unconfirmed_lookup(&self, position: u64, now: Moment) {
        let filter = ReadFilter::hash_labels([], false);
        self.observe_unconfirmed_entries(filter, position..position + 1, Some(now.height), now.unix_ms);
    }

    /// The entries at `positions` that pass `filter` were sent to a client that may have left.
    pub fn observe_unconfirmed_entries(
        &self,
        filter: ReadFilter,
        positions: Range<u64>,
        lookup_height: Option<Height>,
        unix_ms: u64,
    ) {
        if !positions.is_empty() {
            self.record_observation(
                Observation::ReadUnconfirmed { filter, positions, lookup_height },
                unix_ms,
            );
        }
    }

    /// The app has asked for the draw or the proof at `position`, which is in the log.
    pub fn observe_lookup(&self, position: u64, height: Height) {
        self.record_event(Event::PositionServed { position, height });
        self.replicate_read(position..position + 1);
    }

    /// A request for the draw at `position` has arrived. `end_draw_wait` must follow.
    pub fn start_draw_wait(&self, position: u64, unix_ms: u64) {
        self.check_suspension(unix_ms);
        self.record_event(Event::WaitStarted { position, unix_ms });
    }

    /// A request for the draw at `position` got `Retry-After`. That time, and a backoff as long, is no pause of the app.
    pub fn observe_refused_wait(&self, position: u64, retry_after_ms: u64) {
        self.record_event(Event::WaitRefused { position, retry_after_ms });
    }

    pub fn end_draw_wait(&self, position: u64, is_answered: bool, unix_ms: u64) {
        let unix_ms = if is_answered { unix_ms } else { unix_ms.saturating_sub(DISCONNECT_DELAY_MS) };
        self.record_event(Event::WaitEnded { position, unix_ms });
    }
}
