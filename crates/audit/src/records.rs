//! What the second pass keeps of each batch: counts, draws and idempotency keys.

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use wildgate_beacon::BeaconLedger;
use wildgate_payload::RequestSpan;
use wildgate_types::counts::{format_batch_count, format_count};
use wildgate_types::{BatchHeader, Block, Digest, FormatVersion, Height, Position, encode_value, hash_parts};

use crate::export::ExportedDraw;
use crate::{AuditReport, DrawTotals, LateDraw, MAX_LISTED_LATE_DRAW_COUNT, Promise, Verdict};

/// Enough batches per thread to even out their sizes, and few enough to bound memory.
const WINDOW_BATCH_COUNT_PER_THREAD: usize = 16;
const MAX_WINDOW_BATCH_COUNT: usize = 128;
/// A window ends with the block that brings its compressed payloads to this size.
const MAX_WINDOW_PAYLOAD_BYTES: usize = 16 << 20;

/// A chunk of export lines, which one thread reads or writes, ends with the line that brings it to this size.
pub const CHUNK_BYTES: usize = 256 << 10;
/// The chunks that are in memory at one time.
pub const WINDOW_CHUNK_COUNT: usize = 64;

/// Splits `blocks` into the runs whose records are in memory at one time.
pub fn split_windows(blocks: &[Block]) -> impl Iterator<Item = &[Block]> {
    let max_batch_count =
        (WINDOW_BATCH_COUNT_PER_THREAD * rayon::current_num_threads()).min(MAX_WINDOW_BATCH_COUNT);
    let (mut batch_count, mut byte_count) = (0, 0);
    blocks.split_inclusive(move |block| {
        batch_count += block.batches.len();
        byte_count += block.sum_payload_bytes();
        let is_full = batch_count >= max_batch_count || byte_count >= MAX_WINDOW_PAYLOAD_BYTES;
        if is_full {
            (batch_count, byte_count) = (0, 0);
        }
        is_full
    })
}

/// A committed batch and where its records are in the log.
#[derive(Clone, Copy)]
pub struct LocatedBatch<'a> {
    pub header: &'a BatchHeader,
    pub height: Height,
    pub first_position: Position,
}

impl LocatedBatch<'_> {
    pub fn get_position(&self, index: usize) -> Position {
        Position(self.first_position.0 + index as u64)
    }
}

pub fn locate_batches(blocks: &[Block]) -> impl Iterator<Item = LocatedBatch<'_>> {
    blocks.iter().flat_map(|block| {
        let height = block.get_height();
        block.locate_headers().map(move |(first_position, header)| LocatedBatch {
            header,
            height,
            first_position,
        })
    })
}

/// A hash of an idempotency key, with the position of its request.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct KeyUse(pub [u8; 16], pub Position);

/// The totals of one batch, or of the log up to some batch.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct RecordTotals {
    record_count: u64,
    batch_count: u64,
    undecodable_batch_count: u64,
    pub draws: DrawTotals,
    /// The draws that are neither `late` nor `late_unproven`. Release 0.5.0 did not count them.
    #[serde(default)]
    proven_draw_count: u64,
    #[serde(skip)]
    pub key_uses: Vec<KeyUse>,
}

fn extend_hash(hash: &mut Digest, bytes: &[u8]) {
    *hash = hash_parts(&[&hash.0, bytes]);
}

impl DrawTotals {
    /// `added` must be the totals of the next batch in the log.
    pub(crate) fn append_totals(&mut self, added: &Self) {
        if added.count > 0 {
            self.count += added.count;
            self.pending_count += added.pending_count;
            self.forced_count += added.forced_count;
            self.late_count += added.late_count;
            self.late.extend(added.late.iter().take(MAX_LISTED_LATE_DRAW_COUNT - self.late.len()).cloned());
            extend_hash(&mut self.outcomes_hash, &added.outcomes_hash.0);
        }
    }
}

impl RecordTotals {
    pub fn add_batch(&mut self, header: &BatchHeader, is_undecodable: bool) {
        self.record_count += u64::from(header.record_count);
        self.batch_count += 1;
        self.undecodable_batch_count += u64::from(is_undecodable);
    }

    pub fn add_draw(&mut self, draw: &ExportedDraw, ledger: &BeaconLedger) {
        self.proven_draw_count += u64::from(!draw.late && !ledger.lacks_clock(draw.position));
        self.draws.count += 1;
        self.draws.pending_count += u64::from(draw.outcome.is_none());
        self.draws.forced_count += u64::from(draw.forced == Some(true));
        if draw.late {
            self.draws.late_count += 1;
            self.draws.late.push(LateDraw { position: draw.position, round: draw.round });
        }
        extend_hash(&mut self.draws.outcomes_hash, &encode_value(&(draw.position, &draw.outcome)));
    }

    pub fn add_requests(&mut self, batch: &LocatedBatch, requests: &[RequestSpan]) {
        // A request without records is the tombstone of a refused key, which saves no write.
        let writes = requests.iter().filter(|request| !request.records.is_empty());
        self.key_uses.extend(writes.filter_map(|request| {
            let hash = hash_parts(&[request.idempotency_key.as_ref()?.as_bytes()]);
            Some(KeyUse(*hash.0.first_chunk()?, batch.get_position(request.records.start)))
        }));
    }

    /// `batch` must be the totals of the next batch in the log.
    pub fn append_batch(&mut self, batch: Self) {
        self.record_count += batch.record_count;
        self.batch_count += batch.batch_count;
        self.undecodable_batch_count += batch.undecodable_batch_count;
        self.proven_draw_count += batch.proven_draw_count;
        self.key_uses.extend(batch.key_uses);
        self.draws.append_totals(&batch.draws);
    }

    /// Each key's hash and ascending positions. Sorting needs 24 bytes per key, which is half of a hash table's.
    pub fn group_key_uses(
        &mut self,
    ) -> impl Iterator<Item = ([u8; 16], impl ExactSizeIterator<Item = Position>)> {
        self.key_uses.par_sort_unstable();
        self.key_uses
            .chunk_by(|first, second| first.0 == second.0)
            .map(|uses| (uses[0].0, uses.iter().map(|key_use| key_use.1)))
    }

    /// Adds the totals of the whole log, and the verdicts on its records and draws.
    pub fn add_to_report(&self, report: &mut AuditReport, format_version: FormatVersion) {
        let &Self { record_count, batch_count, undecodable_batch_count, .. } = self;
        (report.record_count, report.batch_count) = (record_count, batch_count);
        report.undecodable_batch_count = undecodable_batch_count;
        report.draws = self.draws.clone();
        let (records, batches) = (format_count(record_count, "record"), format_batch_count(batch_count));
        let detail = format!("the writers' signatures match {records} in {batches}");
        report.set_verdict(Promise::Integrity, Verdict::Passed, detail);
        let DrawTotals { count, pending_count, late_count, forced_count, .. } = self.draws;
        let forced = if forced_count > 0 { format!(", {forced_count} forced") } else { String::new() };
        let unproven_count = if format_version == FormatVersion::V1 {
            count.saturating_sub(late_count).saturating_sub(self.proven_draw_count)
        } else {
            0
        };
        report.draws.late_unproven_count = unproven_count;
        let unproven = if unproven_count > 0 {
            format!("; format version 1 cannot prove the `late` flag of {unproven_count}")
        } else {
            String::new()
        };
        let draws = format_count(count, "draw");
        let detail = format!("{draws}: {pending_count} pending, {late_count} late{forced}{unproven}");
        report.set_verdict(Promise::Draws, Verdict::Passed, detail);
    }
}
