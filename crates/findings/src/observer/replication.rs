//! Copies the observations that withdraw an `abandoned_write` to other machines, so that they outlive this one.

use std::collections::BTreeMap;
use std::ops::Range;

use parking_lot::Mutex;
use wildgate_types::Position;

use super::NodeObserver;
use super::readers::READER_RETENTION_MS;
use crate::{Observation, ReadProbe, ReadSummary};

pub(super) struct Replication {
    send_copy: Box<dyn Fn(Observation) + Send + Sync>,
    /// By end position, the probes of the writes that this gateway has not served, each with its last time.
    unread_writes: Mutex<BTreeMap<u64, (ReadProbe, u64)>>,
}

impl NodeObserver {
    /// Call at the start of a gateway on one of several machines. Its responses must wait for the copies' delivery.
    pub fn start_replication(&self, send_copy: impl Fn(Observation) + Send + Sync + 'static) {
        self.replication
            .get_or_init(|| Replication { send_copy: Box::new(send_copy), unread_writes: Mutex::default() });
    }

    pub(super) fn replicate_observation(&self, observation: &Observation) {
        if let Some(replication) = self.replication.get()
            && matches!(
                observation,
                Observation::RetryAnswered { .. }
                    | Observation::RetryUnconfirmed { .. }
                    | Observation::AnswerCancelled { .. }
                    | Observation::ReadUnconfirmed { .. }
            )
        {
            (replication.send_copy)(observation.clone());
        }
    }

    /// Sends an `Observation::AnswerPrepared`.
    pub fn prepare_answer(&self, key_hash: u64, start_unix_ms: u64) {
        if let Some(replication) = self.replication.get() {
            (replication.send_copy)(Observation::AnswerPrepared { key_hash, start_unix_ms });
        }
    }

    /// Returns the result of `summarize_reads`, which has a summary for each of `probes`.
    pub(super) fn track_unread_writes(
        &self,
        probes: &[ReadProbe],
        unix_ms: u64,
        summarize_reads: impl FnOnce() -> Vec<ReadSummary>,
    ) -> Vec<ReadSummary> {
        let Some(replication) = self.replication.get() else { return summarize_reads() };
        // Locked first, so that a concurrent read is either summarized or replicated.
        let mut writes = replication.unread_writes.lock();
        let summaries = summarize_reads();
        writes.retain(|_, (_, probed_unix_ms)| unix_ms < *probed_unix_ms + READER_RETENTION_MS);
        for (probe, _) in probes.iter().zip(&summaries).filter(|(_, summary)| !summary.is_served) {
            writes.entry(probe.positions.end).or_insert_with(|| (probe.clone(), unix_ms)).1 = unix_ms;
        }
        summaries
    }

    /// Call once the `ReaderTable` has a read of `positions`.
    pub(super) fn replicate_read(&self, positions: Range<u64>) {
        let Some(replication) = self.replication.get() else { return };
        let is_served = |_: &u64, (probe, unix_ms): &mut (ReadProbe, u64)| {
            probe.positions.start < positions.end
                && self.readers.lock().summarize_reads(probe, *unix_ms).is_served
        };
        for (_, (probe, _)) in replication.unread_writes.lock().extract_if(positions.start.., is_served) {
            (replication.send_copy)(Observation::WriteRead { position: Position(probe.positions.start) });
        }
    }
}
