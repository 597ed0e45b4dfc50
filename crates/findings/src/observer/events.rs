//! The changes of an observer's state. A gateway stores each before it answers the request, and its next process
//! replays them, so a crash loses nothing that the app has done.

use std::ops::Range;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use wildgate_types::{Height, Position, Round};

use super::draw_gaps::GapEvent;
use super::draws::{DrawTable, NotableRecord};
use super::open_writes::OpenWriteTable;
use super::readers::ReaderTable;
use super::refused_records::RefusedRecord;
use super::{Moment, NodeObserver, NotableRecords, ObservationQueue, ReadFilter, SlotFile};
use crate::{Attempt, FaultId, FindingSettings, LossCause, Observation, SavedDraw};

/// Lines that outlive the process.
pub trait EventLog: Send {
    /// It may replace all lines, including `line`, by the one that `create_snapshot` returns.
    fn append_line(&mut self, line: &[u8], create_snapshot: &dyn Fn() -> Vec<u8>);
}

#[derive(Serialize, Deserialize)]
pub(super) enum Event {
    Observed {
        observation: Observation,
        unix_ms: u64,
    },
    Inquired {
        acknowledged_count: u64,
        now: Moment,
    },
    Restarted {
        unix_ms: u64,
    },
    /// The process was suspended from `start_unix_ms` on.
    Resumed {
        start_unix_ms: u64,
        unix_ms: u64,
    },
    RequestSelected {
        fault_id: FaultId,
    },
    PageServed {
        filter: ReadFilter,
        positions: Range<u64>,
        entry_end: u64,
        is_at_end: bool,
        now: Moment,
    },
    EventsServed {
        filter: ReadFilter,
        positions: Range<u64>,
        unix_ms: u64,
    },
    PositionServed {
        position: u64,
        height: Height,
    },
    RoundServed {
        round: Round,
        unix_ms: u64,
    },
    WaitStarted {
        position: u64,
        unix_ms: u64,
    },
    WaitEnded {
        position: u64,
        unix_ms: u64,
    },
    WaitRefused {
        position: u64,
        retry_after_ms: u64,
    },
    WriteDeferred {
        fingerprints: Vec<u64>,
        filters: Vec<ReadFilter>,
        /// Of the idempotency key, if the write has a bet.
        bet_key_hash: Option<u64>,
        unix_ms: u64,
    },
    WriteQueued {
        key_hash: u64,
        unix_ms: u64,
    },
    DeferralsEnded {
        fingerprints: Vec<u64>,
    },
    DeferredKeySaved {
        key_hash: u64,
    },
    RefusedRecordsChanged {
        entries: Vec<(u64, Option<RefusedRecord>)>,
    },
    BetExplained {
        position: Position,
        first_unix_ms: u64,
    },
    /// Every write has this event and `WriteEnded`, so they have no field names. The fields are the request's hash, its
    /// time and height, its `attempt_hash`, `draw_count` and notable records, the filters of its kind and key, its
    /// `queue_delay_ms`, the milliseconds since the arrival of its refused attempt, and its `is_log_stale`.
    WriteStarted(
        u64,
        (u64, Height),
        (u64, u64, Vec<(u64, NotableRecord)>),
        [ReadFilter; 2],
        #[serde(default)] u64,
        #[serde(default)] u64,
        #[serde(default)] bool,
    ),
    /// The request's hash, the log's height, and whether `AttemptLost` preceded it.
    WriteEnded(u64, Height, bool),
    BlockCommitted {
        height: Height,
        /// `None` for the only gateway, which gets no `BetProbe`.
        unix_ms: Option<u64>,
    },
    CommitReported {
        height: Height,
        unix_ms: u64,
    },
    AttemptLost {
        request_hash: u64,
        attempt: Attempt,
        cause: LossCause,
    },
    InterruptedWriteFound {
        request_hash: u64,
    },
    InterruptedWritesResolved,
    GapChanged(GapEvent),
    /// Each draw has its `DrawSummary::id_hash`. The pending draws are in the `SlotFile`.
    DrawsSaved {
        draws: Vec<(u64, SavedDraw)>,
        draw_count: u64,
        has_unstored_draw: bool,
    },
}

/// The first line of a log. Its first field is the process id.
type Snapshot = (u64, ObservationQueue, DrawTable, ReaderTable, OpenWriteTable);

fn encode_line(value: &impl Serialize) -> Vec<u8> {
    let mut line = Vec::with_capacity(256);
    serde_json::to_writer(&mut line, value).expect("the keys of the observer's maps are integers");
    line.push(b'\n');
    line
}

impl NodeObserver {
    /// The observer that stored `lines`; `None` if there are none.
    pub fn replay_events(settings: FindingSettings, lines: &[u8]) -> serde_json::Result<Option<Self>> {
        let mut lines = lines.split_inclusive(|byte| *byte == b'\n');
        let Some(snapshot) = lines.next() else { return Ok(None) };
        let (process_id, queue, draws, readers, open_writes): Snapshot = serde_json::from_slice(snapshot)?;
        let observer = Self {
            process_id,
            queue: queue.into(),
            draws: draws.into(),
            readers: readers.into(),
            open_writes: open_writes.into(),
            ..Self::new(settings)
        };
        for line in lines {
            observer.apply_event(serde_json::from_slice(line)?);
        }
        Ok(Some(observer))
    }

    /// Continues from `lines`, which are the content of `log`, and from `draw_file`.
    pub fn with_event_log(
        settings: FindingSettings,
        lines: &[u8],
        mut log: Box<dyn EventLog>,
        draw_file: Box<dyn SlotFile>,
    ) -> std::io::Result<Self> {
        let observer = Self::replay_events(settings.clone(), lines)?.unwrap_or_else(|| {
            let observer = Self::new(settings);
            log.append_line(&observer.create_snapshot(), &|| observer.create_snapshot());
            observer
        });
        observer.draws.lock().load_pending_draws(draw_file)?;
        Ok(Self { event_log: Some(Mutex::new(log)), ..observer })
    }

    fn create_snapshot(&self) -> Vec<u8> {
        let (queue, draws) = (self.queue.lock(), self.draws.lock());
        encode_line(&(self.process_id, &*queue, &*draws, &*self.readers.lock(), &*self.open_writes.lock()))
    }

    /// The caller must hold no lock of a table.
    pub(super) fn record_event(&self, event: Event) {
        let Some(log) = &self.event_log else { return self.apply_event(event) };
        let line = encode_line(&event);
        let mut log = log.lock();
        self.apply_event(event);
        log.append_line(&line, &|| self.create_snapshot());
    }

    pub(super) fn interrupt_attempts(&self, restart_unix_ms: u64) {
        let attempts = self.open_writes.lock().interrupt_writes();
        self.draws.lock().record_restart(attempts, restart_unix_ms);
    }

    fn apply_event(&self, event: Event) {
        match event {
            Event::Observed { observation, unix_ms } => {
                self.queue.lock().add_observation(observation, unix_ms)
            }
            Event::Inquired { acknowledged_count, now } => {
                self.open_writes.lock().advance_height(now.height);
                self.queue.lock().remove_acknowledged(acknowledged_count, now)
            }
            Event::Restarted { unix_ms } => {
                self.queue.lock().add_observation(Observation::GatewayRestarted, unix_ms);
                let last_unix_ms = self.get_last_inquiry().map_or(unix_ms, |moment| moment.unix_ms);
                self.readers.lock().interrupt_waits(last_unix_ms, unix_ms);
                self.interrupt_attempts(unix_ms);
            }
            Event::Resumed { start_unix_ms, unix_ms } => {
                self.readers.lock().extend_pauses(start_unix_ms, unix_ms)
            }
            Event::RequestSelected { fault_id } => {
                *self.queue.lock().selection_counts.entry(fault_id).or_default() += 1
            }
            Event::PageServed { filter, positions, entry_end, is_at_end, now } => {
                self.readers.lock().add_page(filter, &positions, entry_end, is_at_end, now)
            }
            Event::EventsServed { filter, positions, unix_ms } => {
                self.readers.lock().add_events(filter, positions, unix_ms)
            }
            Event::PositionServed { position, height } => self.readers.lock().add_lookup(position, height),
            Event::RoundServed { round, unix_ms } => self.draws.lock().add_served_round(round, unix_ms),
            Event::WaitStarted { position, unix_ms } => self.readers.lock().start_wait(position, unix_ms),
            Event::WaitEnded { position, unix_ms } => self.readers.lock().end_wait(position, unix_ms),
            Event::WaitRefused { position, retry_after_ms } => {
                self.readers.lock().extend_max_pause(position, retry_after_ms)
            }
            Event::WriteDeferred { fingerprints, filters, bet_key_hash, unix_ms } => {
                self.readers.lock().explain_next_polls(&filters);
                self.draws.lock().add_deferrals(&fingerprints, bet_key_hash, unix_ms);
            }
            Event::WriteQueued { key_hash, unix_ms } => {
                let mut table = self.draws.lock();
                let first_unix_ms = table.waiting_times.get_or_insert(key_hash, || unix_ms);
                *first_unix_ms = unix_ms.min(*first_unix_ms);
            }
            Event::DeferralsEnded { fingerprints } => self.draws.lock().end_deferrals(&fingerprints),
            Event::DeferredKeySaved { key_hash } => self.draws.lock().end_key_deferral(key_hash),
            Event::WriteStarted(
                request_hash,
                (unix_ms, height),
                (attempt_hash, draw_count, records),
                filters,
                queue_delay_ms,
                retry_delay_ms,
                is_log_stale,
            ) => {
                self.readers.lock().count_write(filters);
                let notable = NotableRecords {
                    records,
                    draw_count,
                    attempt_hash,
                    arrival_unix_ms: unix_ms.saturating_sub(retry_delay_ms),
                    queue_delay_ms,
                    is_log_stale,
                    ..Default::default()
                };
                self.open_writes.lock().start_write(request_hash, Moment { unix_ms, height }, notable);
            }
            Event::WriteEnded(request_hash, height, was_lost) => {
                self.open_writes.lock().end_write(request_hash, height, was_lost)
            }
            Event::BlockCommitted { height, unix_ms } => {
                self.open_writes.lock().advance_height(height);
                if let Some(unix_ms) = unix_ms {
                    self.draws.lock().commit_times.add_commit(height, unix_ms);
                }
            }
            Event::CommitReported { height, unix_ms } => {
                self.draws.lock().commit_times.add_commit(height, unix_ms)
            }
            Event::RefusedRecordsChanged { entries } => {
                let records = &mut self.draws.lock().refused_records;
                entries.into_iter().for_each(|(hash, record)| *records.get_or_default(hash) = record);
            }
            Event::BetExplained { position, first_unix_ms } => {
                *self.draws.lock().explained_bets.get_or_default(position) = first_unix_ms
            }
            Event::AttemptLost { request_hash, attempt, cause } => {
                self.open_writes.lock().add_loss(request_hash, attempt, cause)
            }
            Event::InterruptedWriteFound { request_hash } => {
                self.open_writes.lock().interrupted.remove(&request_hash);
            }
            Event::InterruptedWritesResolved => self.open_writes.lock().interrupted.clear(),
            Event::GapChanged(event) => self.draws.lock().gaps.apply_event(&event),
            Event::DrawsSaved { draws, draw_count, has_unstored_draw } => {
                self.draws.lock().add_draw_ids(draws, draw_count, has_unstored_draw)
            }
        }
    }
}
