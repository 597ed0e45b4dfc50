//! Records what the app has learned from this gateway, and when. It is inactive outside `wildgate run`.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rangemap::RangeSet;
use wildgate_api::{Problem, ProblemCode, Receipt};
use wildgate_node::{AppEvent, AppRecorder, FaultId, LossCause, compute_fingerprint, get_unix_time_ms};
use wildgate_payload::Record;
use wildgate_types::{Block, Round};

use crate::write_table::{Admission, SavedWrite};

/// After a refusal that no fault caused, or a restart, a write may be a retry of an unrecorded attempt.
const UNRECORDED_RETRY_PERIOD_MS: u64 = 30_000;

pub(crate) struct AppObserver {
    pub recorder: AppRecorder,
    /// The length of the log.
    saved_count: AtomicU64,
    /// The length of the log after its last block with a draw.
    draw_end: AtomicU64,
    /// The highest `draw_end` that an `AppEvent::SentAfterDraws` has.
    marked_draw_end: AtomicU64,
    /// Until this time, the first attempt of a write may be unrecorded.
    uncertain_until_unix_ms: AtomicU64,
    served_records: Mutex<RangeSet<u64>>,
    served_draws: Mutex<RangeSet<u64>>,
}

/// Follows one attempt to write. Dropping it unfinished means that the client has left, or that a fault lost the answer.
pub(crate) struct WriteWatch {
    observer: Arc<AppObserver>,
    key_hash: Option<u64>,
    start_unix_ms: u64,
    draw_end: u64,
    /// Present for a first attempt whose receipt is not delivered yet.
    receipt: Option<BoxFuture<'static, Option<Receipt>>>,
    /// Why the receipt will be lost, if that is known.
    cause: Option<LossCause>,
}

pub(crate) fn list_positions(receipt: &Receipt) -> Range<u64> {
    receipt.first_position.0..receipt.first_position.0 + u64::from(receipt.record_count)
}

impl AppObserver {
    pub fn new(recorder: AppRecorder, is_first_start: bool) -> Arc<Self> {
        let uncertain_until_unix_ms =
            if is_first_start { 0 } else { get_unix_time_ms() + UNRECORDED_RETRY_PERIOD_MS };
        Arc::new(Self {
            recorder,
            saved_count: AtomicU64::new(0),
            draw_end: AtomicU64::new(0),
            marked_draw_end: AtomicU64::new(0),
            uncertain_until_unix_ms: uncertain_until_unix_ms.into(),
            served_records: Mutex::default(),
            served_draws: Mutex::default(),
        })
    }

    /// Call before the block's records are readable.
    pub fn observe_block(&self, block: &Block) {
        let positions = block.first_position.0..block.first_position.0 + block.count_records();
        self.saved_count.store(positions.end, Ordering::Relaxed);
        if block.list_headers().any(|header| header.draw_count > 0) {
            self.draw_end.store(positions.end, Ordering::Relaxed);
            self.recorder.record_beacon_use();
            self.recorder.record_in_background(AppEvent::DrawsSaved { positions });
        }
    }

    pub fn observe_served(&self, positions: &[Range<u64>]) {
        self.record_first_reads(&self.served_records, positions, |positions, saved_count| {
            AppEvent::RecordsServed { positions, saved_count }
        });
    }

    pub fn observe_served_draws(&self, positions: &[Range<u64>]) {
        self.record_first_reads(&self.served_draws, positions, |positions, saved_count| {
            AppEvent::DrawsServed { positions, saved_count }
        });
    }

    pub fn observe_skipped_round(&self, round: Round) {
        let saved_count = self.saved_count.load(Ordering::Relaxed);
        self.recorder.record_event(AppEvent::SkippedRoundServed { round, saved_count });
    }

    /// Records an event for those of `positions` that are not in `served` yet.
    fn record_first_reads(
        &self,
        served: &Mutex<RangeSet<u64>>,
        positions: &[Range<u64>],
        create_event: fn(Vec<Range<u64>>, u64) -> AppEvent,
    ) {
        if !self.recorder.is_recording() {
            return;
        }
        let mut served = served.lock();
        let positions: Vec<_> = positions.iter().flat_map(|range| served.gaps(range)).collect();
        served.extend(positions.iter().cloned());
        if !positions.is_empty() {
            let saved_count = self.saved_count.load(Ordering::Relaxed);
            self.recorder.record_event(create_event(positions, saved_count));
        }
    }

    /// A fault has refused or held an attempt with these `records`.
    pub fn observe_deferral(&self, records: &[Record]) {
        if self.recorder.is_recording() {
            let fingerprints = records.iter().map(|record| compute_fingerprint(record.as_bytes())).collect();
            let saved_count = self.saved_count.load(Ordering::Relaxed);
            self.recorder.record_event(AppEvent::WriteDeferred { fingerprints, saved_count });
        }
    }

    pub fn observe_refusal(&self, key: Option<&str>, problem: &Problem) {
        if matches!(problem.status, 429 | 503) {
            self.uncertain_until_unix_ms
                .store(get_unix_time_ms() + UNRECORDED_RETRY_PERIOD_MS, Ordering::Relaxed);
        }
        // This refusal also tells the app that the key's first write is saved.
        if problem.code == Some(ProblemCode::IdempotencyKeyReused) {
            self.record_answered_retry(key.map(|key| compute_fingerprint(key.as_bytes())));
        }
    }

    fn record_answered_retry(&self, key_hash: Option<u64>) {
        key_hash
            .into_iter()
            .for_each(|key_hash| self.recorder.record_event(AppEvent::RetryAnswered { key_hash }));
    }

    pub fn watch_admission(
        self: &Arc<Self>,
        key: Option<&str>,
        admission: &Admission,
        fault_id: Option<FaultId>,
    ) -> Option<Box<WriteWatch>> {
        let get_new_receipt = |result: Result<SavedWrite, Problem>| {
            result.ok().filter(|saved| saved.is_new).map(|saved| saved.receipt)
        };
        self.recorder.is_recording().then(|| {
            Box::new(WriteWatch {
                observer: self.clone(),
                key_hash: key.map(|key| compute_fingerprint(key.as_bytes())),
                start_unix_ms: get_unix_time_ms(),
                draw_end: self.draw_end.load(Ordering::Relaxed),
                receipt: matches!(admission, Admission::New(_) | Admission::Deferred(_))
                    .then(|| admission.clone().wait_for_commit().map(get_new_receipt).boxed()),
                cause: fault_id.map(LossCause::Fault),
            })
        })
    }
}

impl WriteWatch {
    /// Call when the write is saved, whether or not its client will get the receipt.
    pub fn observe_commit(&mut self, saved: &SavedWrite) {
        if !saved.is_new {
            self.receipt = None;
        }
        self.mark_order(&saved.receipt);
    }

    /// A gateway saves its writes in the order of their admission, so one mark covers all later ones.
    fn mark_order(&self, receipt: &Receipt) {
        let observer = &self.observer;
        if self.receipt.is_some()
            && self.draw_end > observer.marked_draw_end.load(Ordering::Relaxed)
            && self.start_unix_ms >= observer.uncertain_until_unix_ms.load(Ordering::Relaxed)
        {
            observer.marked_draw_end.fetch_max(self.draw_end, Ordering::Relaxed);
            let event = AppEvent::SentAfterDraws {
                first_position: receipt.first_position.0,
                saved_count: self.draw_end,
            };
            observer.recorder.record_in_background(event);
        }
    }

    pub fn finish_with_error(mut self) {
        self.cause.get_or_insert(LossCause::GatewayTimeout);
    }

    pub fn finish_with_receipt(mut self) {
        if self.receipt.take().is_none() {
            self.observer.record_answered_retry(self.key_hash);
        }
    }
}

impl Drop for WriteWatch {
    fn drop(&mut self) {
        let Some(mut receipt) = self.receipt.take() else { return };
        let (recorder, key_hash, end_unix_ms) =
            (self.observer.recorder.clone(), self.key_hash, get_unix_time_ms());
        let cause = self
            .cause
            .unwrap_or(LossCause::Disconnect { wait_ms: end_unix_ms.saturating_sub(self.start_unix_ms) });
        let saved_count = self.observer.saved_count.load(Ordering::Relaxed);
        let record_loss = move |receipt: Option<Receipt>| {
            if let Some(positions) = receipt.as_ref().map(list_positions) {
                recorder.record_event(AppEvent::ReceiptLost {
                    positions,
                    key_hash,
                    cause,
                    end_unix_ms,
                    saved_count,
                });
            }
        };
        // The app may exit as soon as its connection closes, so a known receipt is recorded before that.
        match (&mut receipt).now_or_never() {
            Some(receipt) => record_loss(receipt),
            None => _ = tokio::spawn(receipt.map(record_loss)),
        }
    }
}
