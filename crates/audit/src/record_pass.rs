//! The second pass over a network's logs: it restores and verifies every batch, and recomputes the draws.

use rayon::prelude::*;
use wildgate_findings::{FindingSettings, LogInspector};
use wildgate_payload::{DecodedBatch, RecordFields, decode_batch};
use wildgate_types::{Blob, Height, KeptDraw};

use crate::DrawTotals;
use crate::app_findings::inspect_batch;
use crate::chain::VerifiedChain;
use crate::export_writer::ExportWriter;
use crate::network_logs::NetworkLogs;
use crate::prefix::{LaunchTotals, Prefix};
use crate::records::{LocatedBatch, RecordTotals, locate_batches, split_windows};
use crate::report::AuditError;

/// The outcomes of one batch that are in memory at one time: at most 10 MB.
const WINDOW_DRAW_COUNT: usize = 128;
const MIN_TASK_DRAW_COUNT: usize = 8;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum PendingDraws {
    Counted,
    /// They go to `RecordPass::pending_draws`, and a later audit counts them.
    Kept,
}

pub(crate) struct RecordPass<'a> {
    chain: &'a VerifiedChain,
    treatment: PendingDraws,
    start_height: Height,
    pub totals: RecordTotals,
    /// The draws after `start_height`.
    pub run_draws: DrawTotals,
    pub inspector: LogInspector,
    /// Ascending.
    pub pending_draws: Vec<KeptDraw>,
}

impl<'a> RecordPass<'a> {
    /// Continues the totals of `prefix`. Its findings count if `start_height` is in it, as it is for the launch that audited it.
    pub fn new(
        chain: &'a VerifiedChain,
        prefix: &Prefix,
        settings: FindingSettings,
        start_height: Height,
        treatment: PendingDraws,
    ) -> Self {
        let launch =
            if start_height < prefix.height { prefix.totals.launch.clone() } else { LaunchTotals::default() };
        let mut pass = Self {
            chain,
            treatment,
            start_height,
            totals: prefix.totals.records.clone(),
            run_draws: launch.draws,
            inspector: LogInspector::new(settings, start_height).with_findings(launch.findings),
            pending_draws: Vec::new(),
        };
        prefix.kept_draws.iter().for_each(|draw| pass.add_kept_draw(draw));
        pass
    }

    fn add_kept_draw(&mut self, kept: &KeptDraw) {
        let (record, mut totals) = (kept.record.as_bytes(), RecordTotals::default());
        let Some(request) = RecordFields::parse_json(record).ok().and_then(|fields| fields.draw) else {
            return;
        };
        let draw = self.chain.resolve_draw(kept.position, kept.height, record, &request);
        if draw.outcome.is_none() && self.treatment == PendingDraws::Kept {
            return self.pending_draws.push(kept.clone());
        }
        totals.add_draw(&draw, self.chain.get_ledger());
        self.append_totals(kept.height, totals);
    }

    fn append_totals(&mut self, height: Height, totals: RecordTotals) {
        if height > self.start_height {
            self.run_draws.append_totals(&totals.draws);
        }
        self.totals.append_batch(totals);
    }

    pub fn verify_records(
        &mut self,
        logs: &dyn NetworkLogs,
        output: &mut ExportWriter,
    ) -> Result<(), AuditError> {
        let (chain, treatment) = (self.chain, self.treatment);
        for blocks in split_windows(chain.list_batch_blocks()) {
            let payloads: Vec<_> = locate_batches(blocks).zip(logs.restore_payloads(blocks)?).collect();
            let verify = |(batch, payload): (LocatedBatch<'_>, Blob)| {
                let records = decode_batch(chain.get_committee(), batch.header, &payload);
                (total_batch(chain, &batch, &records, treatment), records)
            };
            let (batch_totals, records): (Vec<_>, Vec<_>) =
                payloads.into_par_iter().with_max_len(1).map(verify).unzip();
            for (batch, (totals, pending_draws)) in locate_batches(blocks).zip(batch_totals) {
                self.append_totals(batch.height, totals);
                self.pending_draws.extend(pending_draws);
            }
            let batches: Vec<_> = locate_batches(blocks).zip(records).collect();
            batches
                .iter()
                .for_each(|(batch, records)| inspect_batch(&mut self.inspector, chain, batch, records));
            output.write_records(chain, &batches)?;
        }
        Ok(())
    }
}

fn total_batch(
    chain: &VerifiedChain,
    batch: &LocatedBatch,
    records: &DecodedBatch,
    treatment: PendingDraws,
) -> (RecordTotals, Vec<KeptDraw>) {
    let (mut totals, mut pending_draws) = (RecordTotals::default(), Vec::new());
    totals.add_batch(batch.header, records.is_placeholder());
    totals.add_requests(batch, records.list_requests());
    let resolve_draw = |&index: &usize| {
        let (record, request) = records.get_record(index).zip(records.parse_draw(index))?;
        Some((record, chain.resolve_draw(batch.get_position(index), batch.height, record, &request)))
    };
    for indexes in Vec::from_iter(records.list_draw_indexes()).chunks(WINDOW_DRAW_COUNT) {
        let draws: Vec<_> =
            indexes.par_iter().with_min_len(MIN_TASK_DRAW_COUNT).filter_map(resolve_draw).collect();
        for (record, draw) in draws {
            if draw.outcome.is_none() && treatment == PendingDraws::Kept {
                let record = String::from_utf8_lossy(record).into_owned();
                pending_draws.push(KeptDraw { position: draw.position, height: batch.height, record });
            } else {
                totals.add_draw(&draw, chain.get_ledger());
            }
        }
    }
    (totals, pending_draws)
}
