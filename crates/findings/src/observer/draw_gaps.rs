//! The draws that a gateway lacks: those that it has skipped, and those whose state was lost with its machine.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use wildgate_payload::Record;
use wildgate_types::Position;

use super::events::Event;
use super::{DrawContext, NodeObserver};
use crate::draw::{DrawSummary, parse_key};
use crate::{LocatedRecords, Observation, SavedDraw};

/// A write within this time of a start without state may repeat a request that was lost with that state.
const LOST_REQUEST_PERIOD_MS: u64 = 60_000;

#[derive(Serialize, Deserialize)]
pub(super) enum GapEvent {
    DrawsSkipped,
    StateLost { unix_ms: u64 },
    DrawsRestored,
    WriteCounted,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct DrawGaps {
    /// These two are cleared once a write has counted as unchecked. A skipped draw can stay pending for any time.
    has_skipped_draw: bool,
    loss_unix_ms: Option<u64>,
    is_restoring: bool,
}

impl DrawGaps {
    pub fn apply_event(&mut self, event: &GapEvent) {
        match *event {
            GapEvent::DrawsSkipped => self.has_skipped_draw = true,
            GapEvent::StateLost { unix_ms } => (self.loss_unix_ms, self.is_restoring) = (Some(unix_ms), true),
            GapEvent::DrawsRestored => self.is_restoring = false,
            GapEvent::WriteCounted => (self.has_skipped_draw, self.loss_unix_ms) = (false, None),
        }
    }

    fn has_uncounted_gap(&self, unix_ms: u64) -> bool {
        let is_relevant = |loss_ms| self.is_restoring || unix_ms < loss_ms + LOST_REQUEST_PERIOD_MS;
        self.has_skipped_draw || self.loss_unix_ms.is_some_and(is_relevant)
    }
}

impl NodeObserver {
    /// The gateway has not read some draws of the log.
    pub fn observe_skipped_draws(&self) {
        if !self.draws.lock().gaps.has_skipped_draw {
            self.record_event(Event::GapChanged(GapEvent::DrawsSkipped));
        }
    }

    /// The gateway has restarted without the events of its earlier processes. `restore_draws` must follow for each
    /// batch of its log, and then `end_draw_restoration`.
    pub fn observe_state_loss(&self, unix_ms: u64) {
        self.record_event(Event::GapChanged(GapEvent::StateLost { unix_ms }));
    }

    pub fn is_restoring_draws(&self) -> bool {
        self.draws.lock().gaps.is_restoring
    }

    /// Later writes are compared with the draws of `batch`, which give no observation themselves.
    pub fn restore_draws(&self, batch: &LocatedRecords, context: &impl DrawContext, unix_ms: u64) {
        let restore_draw = |index: usize| {
            let (summary, _) = DrawSummary::parse_record(batch.records.get_record(index)?, &self.settings)?;
            let draw = SavedDraw {
                position: Position(batch.first_position.0 + index as u64),
                height: batch.height,
                round: summary.round,
                arrival_unix_ms: unix_ms,
                saved_unix_ms: unix_ms,
                due_unix_ms: unix_ms.max(context.get_policy().get_due_time_ms(summary.round).unwrap_or(0)),
            };
            if !self.draws.lock().restore_draw(summary, draw, context) {
                self.observe_skipped_draws();
            }
            Some((summary.id_hash, draw))
        };
        self.record_draw_ids(batch.records.list_draw_indexes().filter_map(restore_draw).collect());
    }

    pub fn end_draw_restoration(&self) {
        self.record_event(Event::GapChanged(GapEvent::DrawsRestored));
    }

    /// Call when an attempt arrives. The first one with a bet or a draw after each gap counts as unchecked.
    pub fn check_skipped_draws(&self, records: &[Record], unix_ms: u64) {
        let is_comparable =
            |record: &Record| record.get_draw_round().is_some() || self.is_bet(record.as_bytes());
        if self.draws.lock().gaps.has_uncounted_gap(unix_ms) && records.iter().any(is_comparable) {
            let records = records.iter().filter(|record| is_comparable(record));
            let keys = BTreeSet::from_iter(records.filter_map(|record| parse_key(record.as_bytes())));
            self.record_observation(Observation::RecordsUnchecked { keys: Vec::from_iter(keys) }, unix_ms);
            self.record_event(Event::GapChanged(GapEvent::WriteCounted));
        }
    }
}
