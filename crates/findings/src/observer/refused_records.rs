//! Keeps the comparison of a refused bet or draw with the pending draws, which may be ready at its retry.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::NodeObserver;
use super::bet_probes::ArrivedBet;
use super::draws::{NotableRecord, NotableRecords, RETRY_PERIOD_MS};
use super::events::Event;
use crate::draw::Scope;
use crate::recent_map::RecentMap;

/// A record as of its first attempt. The fields without a comment are those of that attempt's `NotableRecords`.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct RefusedRecord {
    /// `None` for one of `NotableRecords::other_bets`.
    pub record: Option<NotableRecord>,
    pub draw_count: u64,
    pub arrival_unix_ms: u64,
    pub queue_delay_ms: u64,
    pub min_queue_delay_ms: u64,
    /// Of the latest attempt.
    refusal_unix_ms: u64,
}

impl RefusedRecord {
    fn is_active(&self, unix_ms: u64) -> bool {
        unix_ms <= self.refusal_unix_ms + RETRY_PERIOD_MS
    }
}

/// By `hash_refused_record`. The value is `None` once the record is saved.
pub(super) type RefusedRecords = RecentMap<u64, Option<RefusedRecord>, { 1 << 12 }>;

/// `record_hash` is a bet's fingerprint, or a draw's `id_hash`, since its retry may name another round.
pub(super) fn hash_refused_record([attempt_hash, record_hash]: [u64; 2]) -> u64 {
    xxh3_64_with_seed(&record_hash.to_le_bytes(), attempt_hash)
}

impl NodeObserver {
    /// A fault has refused the attempt that had `notable`.
    pub fn observe_refused_records(&self, notable: &NotableRecords, is_keyed: bool, unix_ms: u64) {
        // Another gateway can save the retry, and an equal body is then a new write.
        if !is_keyed && self.has_other_gateways() || notable.is_log_stale {
            return;
        }
        let NotableRecords {
            attempt_hash,
            draw_count,
            arrival_unix_ms,
            queue_delay_ms,
            min_queue_delay_ms,
            ..
        } = *notable;
        let create_entry = |hashes, record, draw_count| {
            let refused = RefusedRecord {
                record,
                draw_count,
                arrival_unix_ms,
                queue_delay_ms,
                min_queue_delay_ms,
                refusal_unix_ms: unix_ms,
            };
            (hash_refused_record(hashes), Some(refused))
        };
        let entries = notable.records.iter().filter_map(|(_, record)| {
            let hashes = match record {
                NotableRecord::LateBet { fingerprints, .. } => *fingerprints,
                NotableRecord::Draw { summary, .. } if record.may_repeat_draw() => {
                    [attempt_hash, summary.id_hash]
                }
                NotableRecord::Draw { .. } | NotableRecord::UncheckedBet { .. } => return None,
            };
            Some(create_entry(hashes, Some(record.clone()), draw_count))
        });
        let other_entries =
            notable.other_bets.iter().map(|bet| create_entry(bet.fingerprints, None, bet.draw_count));
        self.update_refused_records(entries.chain(other_entries).collect());
    }

    /// The refused attempt of the bet with `text`, which another writer has saved. `key_unix_ms` is the earliest arrival
    /// of its idempotency key, and `first_unix_ms` is as in `ArrivedBet`.
    pub(super) fn restore_refused_bet(
        &self,
        text: &[u8],
        fingerprints: [u64; 2],
        key_unix_ms: u64,
        first_unix_ms: Option<u64>,
        unix_ms: u64,
    ) -> Option<NotableRecords> {
        let hash = hash_refused_record(fingerprints);
        let (refused, scope) =
            (self.find_refused_record(hash, unix_ms)?, Scope::identify_record(text, &self.settings)?);
        let mut notable = NotableRecords { is_foreign: true, ..Default::default() };
        notable.restore_arrival(hash, &refused);
        notable.queue_delay_ms =
            notable.queue_delay_ms.max(refused.arrival_unix_ms.saturating_sub(key_unix_ms));
        match refused.record {
            Some(record) => notable.records.push((0, record)),
            None => notable.other_bets.push(ArrivedBet {
                index: 0,
                scope,
                fingerprints,
                is_keyed: true,
                is_foreign: true,
                draw_count: refused.draw_count,
                arrival: notable.get_arrival_bounds(),
                first_unix_ms,
            }),
        }
        Some(notable)
    }

    pub(super) fn update_refused_records(&self, entries: Vec<(u64, Option<RefusedRecord>)>) {
        if !entries.is_empty() {
            self.record_event(Event::RefusedRecordsChanged { entries });
        }
    }

    pub(super) fn find_refused_record(&self, hash: u64, unix_ms: u64) -> Option<RefusedRecord> {
        let refused = self.draws.lock().refused_records.get_value(&hash)?.clone();
        refused.filter(|refused| refused.is_active(unix_ms))
    }

    /// The value of `InquiryAnswer::unsaved_draw_unix_ms`.
    pub(super) fn find_unsaved_draw_time(&self, unix_ms: u64) -> Option<u64> {
        let table = self.draws.lock();
        let draws = table.refused_records.list_values().flatten().filter(|refused| {
            refused.is_active(unix_ms) && refused.record.as_ref().is_some_and(NotableRecord::may_repeat_draw)
        });
        let refused_unix_ms = draws.map(|refused| refused.arrival_unix_ms).min();
        drop(table);
        refused_unix_ms.into_iter().chain(self.open_writes.lock().find_repeated_draw_time()).min()
    }
}
