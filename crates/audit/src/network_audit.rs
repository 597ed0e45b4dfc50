//! Audits the network of a data directory, and optionally writes its export on the way.

use std::borrow::Cow;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use rayon::prelude::*;
use wildgate_api::Draw;
use wildgate_beacon::BeaconLedger;
use wildgate_control::{DataDir, NetworkDescriptor};
use wildgate_payload::decode_batch;
use wildgate_types::merkle::hash_leaf;
use wildgate_types::{Blob, Committee, ValidatorIndex};

use crate::chain::{VerifiedChain, verify_genesis};
use crate::export::{ChainLine, RecordLine, RecordTag, append_line, get_checksum};
use crate::local_logs::LocalLogs;
use crate::network_logs::{Head, NetworkLogs};
use crate::records::{LocatedBatch, RecordTotals, locate_batches, split_windows};
use crate::remote_logs::RemoteLogs;
use crate::report::Failure;
use crate::{AuditReport, EXPORT_FORMAT_VERSION, Promise, Verdict};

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
    audit_network(data_dir, ExportOutput(None))
}

/// Like [`audit_data_dir`], and writes the export to `output`. It is incomplete if the audit fails.
pub fn export_log(data_dir: &Path, output: &mut dyn Write) -> anyhow::Result<AuditReport> {
    audit_network(data_dir, ExportOutput(Some(output)))
}

struct ExportOutput<'a>(Option<&'a mut dyn Write>);

impl ExportOutput<'_> {
    fn write_text(&mut self, text: &[u8]) -> Result<(), Failure> {
        let result = self.0.as_mut().map_or(Ok(()), |output| output.write_all(text));
        Ok(result.context("cannot write the export")?)
    }

    fn write_line(&mut self, line: &ChainLine) -> Result<(), Failure> {
        let mut text = Vec::new();
        if self.0.is_some() {
            append_line(&mut text, line);
        }
        self.write_text(&text)
    }
}

fn audit_network(data_dir: &Path, mut output: ExportOutput) -> anyhow::Result<AuditReport> {
    let descriptor = NetworkDescriptor::read_from(data_dir)?;
    let data_dir = DataDir::new(data_dir)?;
    let genesis = data_dir.read_genesis()?;
    let network_id = genesis.compute_network_id();
    ensure!(
        network_id == descriptor.network_id,
        "genesis.json has network id {network_id}, but network.json has {}",
        descriptor.network_id
    );
    let hostile = descriptor.validators.iter().filter(|validator| !validator.behaviors.is_empty());
    let hostile: Vec<_> = hostile.map(|validator| ValidatorIndex(validator.index)).collect();
    AuditReport::collect_verdicts(&PROMISES, |report| {
        report.network_id = network_id;
        let committee = verify_genesis(genesis)?;
        let logs: Box<dyn NetworkLogs> = if descriptor.validators.iter().all(|node| node.data_dir.is_some()) {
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

        let mut totals = verify_records(&committee, logs.as_ref(), &chain, &mut output)?;
        totals.add_to_report(report);
        let detail = format!("{} batches were restored from the validators' shards", report.batch_count);
        report.set_verdict(Promise::Durable, Verdict::Passed, detail);
        if let count @ 1.. = report.undecodable_batch_count {
            report.notes.push(format!(
                "{count} batches were encoded wrongly by their writer and read as placeholders"
            ));
        }
        let detail = format!("{} keys were each saved once", totals.check_keys()?);
        report.set_verdict(Promise::Idempotency, Verdict::Passed, detail);
        Ok(())
    })
}

fn verify_chain(
    committee: &Arc<Committee>,
    logs: &dyn NetworkLogs,
    output: &mut ExportOutput,
) -> Result<VerifiedChain, Failure> {
    let proof = logs.get_proof();
    output.write_line(&ChainLine::Header {
        format_version: EXPORT_FORMAT_VERSION,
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
fn compare_heads(chain: &VerifiedChain, heads: &[Head]) -> Result<String, Failure> {
    if let Some(Head { owner, height, hash }) =
        heads.iter().find(|head| chain.get_hash(head.height) != Some(head.hash))
    {
        let expected = chain.get_hash(*height).map_or("no block".to_owned(), |hash| format!("block {hash}"));
        let detail = format!(
            "{owner} committed block {hash} at height {height}, where the longest chain has {expected}"
        );
        return Err(Failure::Violation(Promise::Agreement, detail));
    }
    let lowest_height = heads.iter().map(|head| head.height).min().unwrap_or_default();
    Ok(format!("{} logs hold the same blocks; the shortest ends at height {lowest_height}", heads.len()))
}

fn verify_records(
    committee: &Committee,
    logs: &dyn NetworkLogs,
    chain: &VerifiedChain,
    output: &mut ExportOutput,
) -> Result<RecordTotals, Failure> {
    let (mut totals, is_exporting) = (RecordTotals::default(), output.0.is_some());
    for blocks in split_windows(chain.list_batch_blocks()) {
        let batches: Vec<_> = locate_batches(blocks).zip(logs.restore_payloads(blocks)?).collect();
        let verify = |(batch, payload): (_, Blob)| {
            verify_batch(committee, chain.get_ledger(), &batch, &payload, is_exporting)
        };
        for (batch_totals, text) in batches.into_par_iter().with_max_len(1).map(verify).collect::<Vec<_>>() {
            totals.append_batch(batch_totals);
            output.write_text(&text)?;
        }
    }
    Ok(totals)
}

/// Also returns the batch's export lines, if `is_exporting`.
fn verify_batch(
    committee: &Committee,
    ledger: &BeaconLedger,
    batch: &LocatedBatch,
    payload: &[u8],
    is_exporting: bool,
) -> (RecordTotals, Vec<u8>) {
    let records = decode_batch(committee, batch.header, payload);
    let mut totals = RecordTotals::create_for_batch(batch.header, records.is_placeholder());
    totals.add_requests(batch, records.list_requests());
    let (mut draw_indexes, mut text) = (records.list_draw_indexes().peekable(), Vec::new());
    for (index, record) in records.list_records().enumerate() {
        let (position, height) = (batch.get_position(index), batch.height);
        let request = draw_indexes.next_if_eq(&index).and_then(|index| records.parse_draw(index));
        let draw = request.map(|request| {
            Draw::new(position, record, &request, ledger.get_draw_state(request.round, height))
        });
        draw.iter().for_each(|draw| totals.add_draw(draw));
        if is_exporting {
            let checksum = get_checksum(&hash_leaf(record));
            let record = Cow::Borrowed(str::from_utf8(record).expect("`decode_batch` parsed the record"));
            append_line(
                &mut text,
                &RecordLine { r#type: RecordTag::Record, position, height, checksum, record, draw },
            );
        }
    }
    (totals, text)
}
