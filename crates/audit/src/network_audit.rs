//! Audits the network of a data directory, and optionally writes its export on the way.

use std::borrow::Cow;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use rayon::prelude::*;
use wildgate_control::lock::is_running;
use wildgate_control::{ConfirmedBlock, DataDir, NetworkDescriptor};
use wildgate_findings::LogInspector;
use wildgate_payload::{DecodedBatch, decode_batch};
use wildgate_types::{Blob, Committee, Height, ValidatorIndex};

use crate::app_findings::{inspect_batch, read_finding_settings};
use crate::chain::{VerifiedChain, verify_genesis};
use crate::confirmations::{check_confirmations, fetch_confirmations, read_history};
use crate::export::ChainLine;
use crate::export_writer::ExportWriter;
use crate::hostile_validators::list_hostile_validators;
use crate::local_logs::LocalLogs;
use crate::network_logs::{Head, NetworkLogs};
use crate::records::{LocatedBatch, RecordTotals, locate_batches, split_windows};
use crate::remote_logs::RemoteLogs;
use crate::repeated_keys::check_keys;
use crate::report::AuditError;
use crate::{AuditReport, Promise, Verdict};

/// The outcomes of one batch that are in memory at one time: at most 10 MB.
const WINDOW_DRAW_COUNT: usize = 128;
const MIN_TASK_DRAW_COUNT: usize = 8;

const PROMISES: [Promise; 8] = [
    Promise::Saved,
    Promise::Agreement,
    Promise::Beacon,
    Promise::Leaders,
    Promise::Durable,
    Promise::Integrity,
    Promise::Idempotency,
    Promise::Draws,
];

/// Audits the running or stopped network in `data_dir`, up to at least the last receipt that was issued
/// before the call. Needs neither a gateway's copy nor the operators.
pub fn audit_data_dir(data_dir: &Path) -> anyhow::Result<AuditReport> {
    audit_run(data_dir, Height(0), None)
}

/// Like [`audit_data_dir`], with findings only about the records after `start_height`.
/// The log must contain `confirmed`, the latest block of a running gateway.
pub fn audit_run(
    data_dir: &Path,
    start_height: Height,
    confirmed: Option<ConfirmedBlock>,
) -> anyhow::Result<AuditReport> {
    audit_network(data_dir, start_height, confirmed, ExportWriter(None), &mut |_| Ok(()))
}

/// Like [`audit_data_dir`], and writes the export to `output`. It is incomplete if the audit fails.
pub fn export_log(data_dir: &Path, output: &mut dyn Write) -> anyhow::Result<AuditReport> {
    audit_network(data_dir, Height(0), None, ExportWriter(Some(output)), &mut |_| Ok(()))
}

/// The logs of a network whose audit has passed.
pub(crate) struct AuditedLogs<'a> {
    pub committee: &'a Committee,
    pub logs: &'a dyn NetworkLogs,
    pub hostile_validators: &'a [ValidatorIndex],
    pub report: &'a AuditReport,
}

type ReadLogs<'a> = &'a mut dyn FnMut(&AuditedLogs) -> anyhow::Result<()>;

/// Like [`audit_data_dir`], and calls `read_logs` if the audit passes.
pub(crate) fn audit_and_read(data_dir: &Path, read_logs: ReadLogs) -> anyhow::Result<AuditReport> {
    audit_network(data_dir, Height(0), None, ExportWriter(None), read_logs)
}

fn audit_network(
    data_dir: &Path,
    start_height: Height,
    confirmed: Option<ConfirmedBlock>,
    mut output: ExportWriter,
    read_logs: ReadLogs,
) -> anyhow::Result<AuditReport> {
    let descriptor = NetworkDescriptor::read_from(data_dir)?;
    let data_dir = DataDir::new(data_dir)?;
    let genesis = data_dir.read_genesis()?;
    let network_id = genesis.compute_network_id();
    ensure!(
        network_id == descriptor.network_id,
        "genesis.json has network id {network_id}, but network.json has {}",
        descriptor.network_id
    );
    let mut confirmations = Vec::from_iter(read_history(&data_dir)?.confirmed_blocks);
    confirmations.extend(confirmed);
    let machines = fetch_confirmations(&descriptor)?;
    let remote_blocks = machines.iter().flatten().copied();
    AuditReport::collect_verdicts(&PROMISES, |report| {
        report.network_id = network_id;
        let committee = verify_genesis(genesis)?;
        let hostile = list_hostile_validators(&descriptor, &mut report.notes);
        let has_local_logs = descriptor.validators.iter().all(|node| node.data_dir.is_some());
        let logs: Box<dyn NetworkLogs> = if has_local_logs {
            Box::new(LocalLogs::open_logs(&committee, &data_dir, &descriptor, &hostile, &mut report.notes)?)
        } else {
            Box::new(RemoteLogs::fetch_chain(
                &committee,
                &data_dir,
                &descriptor,
                &hostile,
                &mut report.notes,
            )?)
        };
        let chain = verify_chain(&committee, logs.as_ref(), &mut output)?;
        chain.add_to_report(report, Some(&hostile));
        report.set_verdict(Promise::Agreement, Verdict::Passed, compare_heads(&chain, logs.get_heads())?);
        // A later block shows no loss: the directory may be an intact backup of a network that has continued.
        // If the directory is stopped, nor does a different block: the network may have resumed an earlier backup.
        let conflicting_block = remote_blocks
            .clone()
            .find(|block| chain.get_hash(block.height).is_some_and(|hash| hash != block.hash));
        if conflicting_block.is_some() && (!has_local_logs || is_running(&data_dir)?) {
            confirmations.extend(conflicting_block);
        }
        check_confirmations(&confirmations, &chain, logs.as_ref())?;

        let mut inspector = LogInspector::new(read_finding_settings(&data_dir), start_height);
        let mut run_draws = crate::DrawTotals::default();
        let mut totals =
            verify_records(logs.as_ref(), &chain, start_height, &mut run_draws, &mut inspector, &mut output)?;
        report.run_draws = Some(run_draws);
        report.findings = inspector.list_findings();
        totals.add_to_report(report, chain.get_committee().get_format_version());
        let detail = format!("{} batches were restored from the validators' shards", report.batch_count);
        report.set_verdict(Promise::Durable, Verdict::Passed, detail);
        if let count @ 1.. = report.undecodable_batch_count {
            report.notes.push(format!(
                "{count} batches were encoded wrongly by their writer and read as placeholders"
            ));
        }
        let key_count = check_keys(&mut totals, logs.as_ref(), &chain, &descriptor, &mut report.notes)?;
        let detail = format!("{key_count} keys were each saved once");
        report.set_verdict(Promise::Idempotency, Verdict::Passed, detail);
        let blocks = confirmations
            .into_iter()
            .chain(remote_blocks)
            .filter(|block| block.height > report.committed_height);
        // A later block with no more records than the chain can also belong to another history.
        let uncovered = blocks.filter(|block| {
            block.record_count > report.record_count || !logs.may_hold_uncommitted(block.height, block.hash)
        });
        let receipt_height = uncovered.map(|block| block.height).fold(logs.get_receipt_height(), Height::max);
        if let Some(ConfirmedBlock { height, hash, .. }) = conflicting_block {
            let detail = format!(
                "another machine confirmed block {hash} at height {height}, where the logs of this stopped \
                 directory have a different block; if it is a backup, audit it while the network is stopped"
            );
            report.set_verdict(Promise::Saved, Verdict::Inconclusive, detail);
        } else if receipt_height > report.committed_height {
            let detail = format!(
                "records up to height {receipt_height} may have receipts, but the logs prove only height {}; audit again \
                 once the network commits, after `wildgate up` or `wildgate heal`",
                report.committed_height
            );
            report.set_verdict(Promise::Saved, Verdict::Inconclusive, detail);
        }
        if report.promises.iter().all(|result| result.verdict == Verdict::Passed) {
            read_logs(&AuditedLogs {
                committee: &committee,
                logs: logs.as_ref(),
                hostile_validators: &hostile,
                report,
            })?;
        }
        Ok(())
    })
}

fn verify_chain(
    committee: &Arc<Committee>,
    logs: &dyn NetworkLogs,
    output: &mut ExportWriter,
) -> Result<VerifiedChain, AuditError> {
    let proof = logs.get_proof();
    output.write_line(&ChainLine::Header {
        format_version: committee.get_genesis().format_version,
        network_id: committee.get_network_id(),
        genesis: Cow::Borrowed(committee.get_genesis()),
    })?;
    output.write_line(&ChainLine::Commit { proof: proof.as_ref().map(Cow::Borrowed) })?;
    VerifiedChain::verify_blocks(
        committee,
        proof.as_ref(),
        |height| {
            Ok((
                logs.read_block(height)
                    .with_context(|| format!("cannot read the block at height {height}"))?,
                (),
            ))
        },
        |block, summary, ()| output.write_line(&ChainLine::Height { summary, block: Cow::Borrowed(block) }),
    )
}

/// Returns the detail of the verdict. A node that lags agrees.
fn compare_heads(chain: &VerifiedChain, heads: &[Head]) -> Result<String, AuditError> {
    if let Some(Head { owner, height, hash }) =
        heads.iter().find(|head| chain.get_hash(head.height) != Some(head.hash))
    {
        let expected = chain.get_hash(*height).map_or("no block".to_owned(), |hash| format!("block {hash}"));
        let detail = format!(
            "{owner} committed block {hash} at height {height}, where the longest chain has {expected}"
        );
        return Err(AuditError::Violation(Promise::Agreement, detail));
    }
    let lowest_height = heads.iter().map(|head| head.height).min().unwrap_or_default();
    Ok(format!("{} logs hold the same blocks; the shortest ends at height {lowest_height}", heads.len()))
}

fn verify_records(
    logs: &dyn NetworkLogs,
    chain: &VerifiedChain,
    start_height: Height,
    run_draws: &mut crate::DrawTotals,
    inspector: &mut LogInspector,
    output: &mut ExportWriter,
) -> Result<RecordTotals, AuditError> {
    let mut totals = RecordTotals::default();
    for blocks in split_windows(chain.list_batch_blocks()) {
        let payloads: Vec<_> = locate_batches(blocks).zip(logs.restore_payloads(blocks)?).collect();
        let verify = |(batch, payload): (LocatedBatch<'_>, Blob)| {
            let records = decode_batch(chain.get_committee(), batch.header, &payload);
            (total_batch(chain, &batch, &records), records)
        };
        let (batch_totals, records): (Vec<_>, Vec<_>) =
            payloads.into_par_iter().with_max_len(1).map(verify).unzip();
        for (batch, batch_totals) in locate_batches(blocks).zip(batch_totals) {
            if batch.height > start_height {
                run_draws.append_totals(&batch_totals.draws);
            }
            totals.append_batch(batch_totals);
        }
        let batches: Vec<_> = locate_batches(blocks).zip(records).collect();
        batches.iter().for_each(|(batch, records)| inspect_batch(inspector, chain, batch, records));
        output.write_records(chain, &batches)?;
    }
    Ok(totals)
}

fn total_batch(chain: &VerifiedChain, batch: &LocatedBatch, records: &DecodedBatch) -> RecordTotals {
    let mut totals = RecordTotals::default();
    totals.add_batch(batch.header, records.is_placeholder());
    totals.add_requests(batch, records.list_requests());
    let resolve_draw = |&index: &usize| {
        let (record, request) = records.get_record(index).zip(records.parse_draw(index))?;
        Some(chain.resolve_draw(batch.get_position(index), batch.height, record, &request))
    };
    for indexes in Vec::from_iter(records.list_draw_indexes()).chunks(WINDOW_DRAW_COUNT) {
        let draws: Vec<_> =
            indexes.par_iter().with_min_len(MIN_TASK_DRAW_COUNT).filter_map(resolve_draw).collect();
        draws.iter().for_each(|draw| totals.add_draw(draw));
    }
    totals
}
