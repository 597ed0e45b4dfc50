//! A node's part. It keeps state only for open writes, pending draws, recent refusals and recent readers, each with a limit.

mod answers;
mod bet_probes;
mod draw_gaps;
mod draw_history;
mod draw_slots;
mod draws;
mod events;
mod open_writes;
pub(crate) mod readers;
mod refusals;
mod refused_records;
mod replication;
mod retry_periods;
mod suspensions;

use std::collections::{BTreeMap, VecDeque};
use std::hash::{BuildHasher, RandomState};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use http::{HeaderMap, header};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use wildgate_payload::LabelFilter;
use wildgate_types::{Height, Round};

use self::bet_probes::ForeignBatches;
pub use self::draw_slots::SlotFile;
use self::draws::DrawTable;
pub use self::draws::{DrawContext, NotableRecords};
use self::events::Event;
pub use self::events::EventLog;
use self::open_writes::OpenWriteTable;
pub use self::open_writes::WriteIdentity;
use self::readers::ReaderTable;
pub use self::readers::{ReadCursor, ReadFilter};
use self::refusals::RefusalTable;
pub use self::refusals::{MAX_LOOP_DURATION, Refusal, RefusedRequest};
use self::replication::Replication;
use crate::{FaultId, FindingSettings, Inquiry, InquiryAnswer, Observation, RecentMap, compute_fingerprint};

/// The `User-Agent` of Wildgate's own clients.
pub const INTERNAL_USER_AGENT: &str = "wildgate-internal";
pub const SDK_USER_AGENT: &str = "wildgate-sdk";
/// The observations between two inquiries. It exceeds the writes that can wait for a receipt at one time.
const MAX_QUEUED_COUNT: usize = 1 << 20;
pub(crate) const MAX_ANSWERED_COUNT: usize = 1 << 16;
const MAX_TARGET_BYTES: usize = 2_048;

/// Whether a read is the app's. Those of the dashboard, the timeline, the benchmark and other nodes are not: they affect
/// no finding, and no fault selects them.
pub fn is_app_request(headers: &HeaderMap) -> bool {
    headers.get(header::USER_AGENT).is_none_or(|value| value != INTERNAL_USER_AGENT)
}

/// An SDK waits for `Retry-After`, so its equal requests before that are separate calls, and no retry storm.
pub fn is_sdk_request(headers: &HeaderMap) -> bool {
    headers.get(header::USER_AGENT).is_some_and(|value| value == SDK_USER_AGENT)
}

/// A time, on the node's clock and in its log.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Moment {
    pub unix_ms: u64,
    pub height: Height,
}

#[derive(Default, Serialize, Deserialize)]
struct ObservationQueue {
    /// Each with its time.
    observations: VecDeque<(u64, Observation)>,
    acknowledged_count: u64,
    dropped_count: u64,
    /// Whether a direct read was observed since the last inquiry.
    has_direct_read: bool,
    last_inquiry: Option<Moment>,
    selection_counts: BTreeMap<FaultId, u64>,
}

impl ObservationQueue {
    fn add_observation(&mut self, observation: Observation, unix_ms: u64) {
        if self.observations.len() < MAX_QUEUED_COUNT {
            self.observations.push_back((unix_ms, observation));
        } else {
            self.dropped_count += 1;
        }
    }

    fn remove_acknowledged(&mut self, count: u64, now: Moment) {
        let removed_count =
            (count.saturating_sub(self.acknowledged_count) as usize).min(self.observations.len());
        self.observations.drain(..removed_count);
        self.observations.shrink_to(1 << 10);
        self.acknowledged_count += removed_count as u64;
        self.last_inquiry = Some(now);
    }
}

pub struct NodeObserver {
    settings: FindingSettings,
    /// The canonical text of a bet starts with one of these: a brace, and the label of its kind.
    bet_prefixes: Vec<Vec<u8>>,
    process_id: u64,
    queue: Mutex<ObservationQueue>,
    draws: Mutex<DrawTable>,
    /// It is locked before `event_log`.
    refusals: Mutex<RefusalTable>,
    has_retry_loop: AtomicBool,
    is_restarted: AtomicBool,
    /// Only a gateway has one. It is locked before `event_log`.
    last_heartbeat: Mutex<Option<suspensions::Heartbeat>>,
    readers: Mutex<ReaderTable>,
    open_writes: Mutex<OpenWriteTable>,
    /// Only one of several gateways has it. It is locked before `event_log`.
    foreign_batches: OnceLock<Mutex<ForeignBatches>>,
    replication: OnceLock<Replication>,
    /// Only a gateway has one. It is locked before any table.
    event_log: Option<Mutex<Box<dyn EventLog>>>,
    /// The fingerprints of the targets that were reported recently.
    direct_reads: Mutex<RecentMap<u64, bool, { 1 << 10 }>>,
}

impl Default for NodeObserver {
    fn default() -> Self {
        Self::new(FindingSettings::default())
    }
}

impl NodeObserver {
    pub fn new(settings: FindingSettings) -> Self {
        let bet_kinds = settings.bet_kinds.iter().filter(|kind| !settings.is_ignored_kind(kind));
        let create_prefix = |kind: &String| {
            b"{".iter().chain(LabelFilter::new(Some(kind), None).list_labels().flatten()).copied().collect()
        };
        Self {
            bet_prefixes: bet_kinds.map(create_prefix).collect(),
            settings,
            process_id: RandomState::new().hash_one(0),
            queue: Mutex::default(),
            draws: Mutex::default(),
            refusals: Mutex::default(),
            has_retry_loop: AtomicBool::default(),
            is_restarted: AtomicBool::default(),
            last_heartbeat: Mutex::default(),
            readers: Mutex::default(),
            open_writes: Mutex::default(),
            foreign_batches: OnceLock::new(),
            replication: OnceLock::new(),
            event_log: None,
            direct_reads: Mutex::default(),
        }
    }

    pub fn get_settings(&self) -> &FindingSettings {
        &self.settings
    }

    pub fn record_observation(&self, observation: Observation, unix_ms: u64) {
        self.replicate_observation(&observation);
        self.record_event(Event::Observed { observation, unix_ms });
    }

    /// This gateway starts before the app, whose requests all follow `now`.
    pub fn observe_launch(&self, now: Moment) {
        self.record_event(Event::Inquired { acknowledged_count: 0, now });
    }

    /// This gateway starts while the app may be running.
    pub fn observe_restart(&self, unix_ms: u64) {
        self.is_restarted.store(true, Ordering::Relaxed);
        self.record_event(Event::Restarted { unix_ms });
        if self.draws.lock().has_unstored_draw {
            self.observe_skipped_draws();
        }
    }

    pub fn observe_selection(&self, fault_id: FaultId) {
        self.record_event(Event::RequestSelected { fault_id });
    }

    /// It may have reached an earlier process. The launch counts as one.
    pub fn get_last_inquiry(&self) -> Option<Moment> {
        self.queue.lock().last_inquiry
    }

    /// This validator or operator has answered the app's `GET` of `target`. Returns whether the supervisor must be told
    /// to send an inquiry.
    pub fn observe_direct_read(&self, target: &str, round: Option<Round>, unix_ms: u64) -> bool {
        let target = &target[..target.floor_char_boundary(MAX_TARGET_BYTES)];
        let fingerprint = compute_fingerprint(target.as_bytes()) ^ round.map_or(0, |round| round.0);
        if std::mem::replace(self.direct_reads.lock().get_or_default(fingerprint), true) {
            return false;
        }
        self.record_observation(Observation::DirectRead { target: target.to_owned(), round }, unix_ms);
        !std::mem::replace(&mut self.queue.lock().has_direct_read, true)
    }

    /// The answer of a gateway whose process has ended, from its replayed events.
    pub fn answer_after_exit(&self, inquiry: &Inquiry) -> InquiryAnswer {
        // The gateway was down at least until these bets arrived.
        if let Some(unix_ms) = inquiry.bets.iter().map(|bet| bet.arrival_unix_ms).max() {
            self.interrupt_attempts(unix_ms);
        }
        let answer = self.answer_inquiry(inquiry, self.get_last_inquiry().unwrap_or_default());
        InquiryAnswer { interrupted_count: self.open_writes.lock().count_writes() as u64, ..answer }
    }

    /// The caller adds the parts that need the log.
    pub fn answer_inquiry(&self, inquiry: &Inquiry, now: Moment) -> InquiryAnswer {
        self.check_suspension(now.unix_ms);
        let summarize_reads = || self.readers.lock().answer_probes(inquiry, now.unix_ms);
        let reads = self.track_unread_writes(&inquiry.probes, now.unix_ms, summarize_reads);
        let acknowledged = inquiry.acknowledged.filter(|(process_id, _)| *process_id == self.process_id);
        self.record_event(Event::Inquired {
            acknowledged_count: acknowledged.map_or(0, |(_, count)| count),
            now,
        });
        self.report_storm_changes(&inquiry.storms, now.unix_ms);
        let mut answer = InquiryAnswer::default();
        self.add_foreign_heights(&mut answer);
        answer
            .draw_times
            .extend(inquiry.draws.iter().map(|probe| self.draws.lock().answer_draw_probe(probe)));
        inquiry.bets.iter().for_each(|bet| self.answer_bet_probe(bet, &mut answer));
        let interrupted_count = self.open_writes.lock().interrupted.len() as u64;
        let unsaved_draw_unix_ms = self.find_unsaved_draw_time(now.unix_ms);
        let mut queue = self.queue.lock();
        queue.has_direct_read = false;
        let observations = Vec::from_iter(queue.observations.iter().take(MAX_ANSWERED_COUNT).cloned());
        // The answer is complete only up to the first observation that it omits.
        let omitted = queue.observations.get(MAX_ANSWERED_COUNT);
        InquiryAnswer {
            process_id: self.process_id,
            unix_ms: omitted.map_or(now.unix_ms, |(unix_ms, _)| *unix_ms),
            observation_count: queue.acknowledged_count + observations.len() as u64,
            observations,
            dropped_count: queue.dropped_count,
            reads,
            selection_counts: queue.selection_counts.clone(),
            interrupted_count,
            unsaved_draw_unix_ms,
            committed_height: now.height,
            ..answer
        }
    }
}
