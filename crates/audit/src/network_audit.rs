//! Audits the network of a data directory, and optionally writes its export on the way.

use std::borrow::Cow;
use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, anyhow, ensure};
use wildgate_control::lock::is_running;
use wildgate_control::open_file::OpenFile;
use wildgate_control::retention::RetentionIndex;
use wildgate_control::{ConfirmedBlock, DataDir, NetworkDescriptor};
use wildgate_types::counts::{format_batch_count, format_count};
use wildgate_types::{CommitProof, Committee, Height, ValidatorIndex};

use crate::app_findings::read_finding_settings;
use crate::chain::{VerifiedChain, verify_genesis};
use crate::confirmations::{check_confirmations, fetch_confirmations, read_history};
use crate::export::ChainLine;
use crate::export_writer::ExportWriter;
use crate::hostile_validators::list_hostile_validators;
use crate::local_logs::LocalLogs;
use crate::network_logs::{Head, NetworkLogs};
use crate::prefix::Prefix;
use crate::record_pass::{PendingDraws, RecordPass};
use crate::remote_logs::RemoteLogs;
use crate::repeated_keys::check_keys;
use crate::report::AuditError;
use crate::{AuditReport, Promise, Verdict};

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
    audit_network(data_dir, start_height, confirmed, ExportWriter(None), None)
}

/// Like [`audit_data_dir`], and writes the export to `output`. It is incomplete if the audit fails.
pub fn export_log(data_dir: &Path, output: &mut dyn Write) -> anyhow::Result<AuditReport> {
    audit_network(data_dir, Height(0), None, ExportWriter(Some(output)), None)
}

/// The logs of a network whose audit has passed.
pub(crate) struct AuditedLogs<'a> {
    pub data_dir: &'a DataDir,
    pub committee: &'a Committee,
    pub logs: &'a dyn NetworkLogs,
    pub hostile_validators: &'a [ValidatorIndex],
    pub report: &'a AuditReport,
    /// The logs have every block and payload above it.
    pub start_height: Height,
}

type ReadLogs<'a> = &'a mut dyn FnMut(&AuditedLogs) -> anyhow::Result<()>;

/// Like [`audit_data_dir`], and calls `read_logs` if the audit passes.
pub(crate) fn audit_and_read(data_dir: &Path, read_logs: ReadLogs) -> anyhow::Result<AuditReport> {
    audit_network(data_dir, Height(0), None, ExportWriter(None), Some(read_logs))
}

fn audit_network(
    data_dir: &Path,
    start_height: Height,
    confirmed: Option<ConfirmedBlock>,
    output: ExportWriter,
    read_logs: Option<ReadLogs>,
) -> anyhow::Result<AuditReport> {
    let descriptor = NetworkDescriptor::read_from(data_dir)?;
    let directory = OpenFile::new(File::open(data_dir)?, data_dir)?;
    // Sealed files are opened by their paths, so they would seem to be lost while the directory has another name.
    let (link, path) = (directory.get_descriptor_link(), std::path::absolute(data_dir)?);
    let result =
        audit_directory(DataDir::new(&link)?, descriptor, start_height, confirmed, output, read_logs);
    ensure!(
        directory.is_at_path()?,
        "{} was renamed or removed during the audit; repeat the command with its present path",
        data_dir.display()
    );
    let expand_link = |text: &str| text.replace(&*link.to_string_lossy(), &path.to_string_lossy());
    let mut report = result.map_err(|error| anyhow!(expand_link(&format!("{error:#}"))))?;
    for text in report.notes.iter_mut().chain(report.promises.iter_mut().map(|result| &mut result.detail)) {
        *text = expand_link(text);
    }
    Ok(report)
}

fn audit_directory(
    data_dir: DataDir,
    descriptor: NetworkDescriptor,
    start_height: Height,
    confirmed: Option<ConfirmedBlock>,
    mut output: ExportWriter,
    read_logs: Option<ReadLogs>,
) -> anyhow::Result<AuditReport> {
    let _retention_lock = RetentionIndex::block_changes(&data_dir)?;
    let (genesis, index) = (data_dir.read_genesis()?, RetentionIndex::read_from(&data_dir)?);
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
        // Only a copy of the log needs the records that an earlier audit has covered.
        let is_copied = output.0.is_some() || read_logs.is_some();
        let audited_height = index.get_audited_height();
        let (prefix_height, omission) =
            if is_copied { logs.find_copy_start()? } else { (audited_height, None) };
        report.notes.extend(omission.map(|cause| format!("the copy lacks retained records: {cause}")));
        let prefix = Prefix::read_from(&data_dir, prefix_height)?;
        if audited_height > Height(0) {
            report
                .notes
                .push(format!("heights 1 to {audited_height} were audited before `retain` removed them"));
        }
        let blocks = (1..).map_while(|height| logs.read_block(Height(height)));
        output.write_header(&committee, &data_dir, prefix.checkpoint.as_deref(), blocks)?;
        let chain = verify_chain(&committee, logs.as_ref(), &prefix, logs.get_proof().as_ref(), &mut output)?;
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

        let settings = read_finding_settings(&data_dir);
        let mut pass = RecordPass::new(&chain, &prefix, settings, start_height, PendingDraws::Counted);
        pass.verify_records(logs.as_ref(), &mut output)?;
        let RecordPass { mut totals, run_draws, inspector, .. } = pass;
        report.run_draws = Some(run_draws);
        report.findings = inspector.list_findings();
        totals.add_to_report(report, chain.get_committee().get_format_version());
        let detail =
            format!("restored {} from the validators' shards", format_batch_count(report.batch_count));
        report.set_verdict(Promise::Durable, Verdict::Passed, detail);
        if let count @ 1.. = report.undecodable_batch_count {
            report.notes.push(format!(
                "placeholders replace {} that a writer encoded wrongly",
                format_batch_count(count)
            ));
        }
        let earlier_keys = Prefix::read_from(&data_dir, audited_height)?.totals.keys;
        let key_count =
            check_keys(&mut totals, &earlier_keys, logs.as_ref(), &chain, &descriptor, &mut report.notes)?;
        let detail = format!("{}, none saved twice", format_count(key_count as u64, "idempotency key"));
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
        if let Some(read_logs) = read_logs
            && report.promises.iter().all(|result| result.verdict == Verdict::Passed)
        {
            read_logs(&AuditedLogs {
                data_dir: &data_dir,
                committee: &committee,
                logs: logs.as_ref(),
                hostile_validators: &hostile,
                report,
                start_height: prefix_height,
            })?;
        }
        Ok(())
    })
}

/// Verifies the blocks after `prefix` that `proof` commits.
pub(crate) fn verify_chain(
    committee: &Arc<Committee>,
    logs: &dyn NetworkLogs,
    prefix: &Prefix,
    proof: Option<&CommitProof>,
    output: &mut ExportWriter,
) -> Result<VerifiedChain, AuditError> {
    output.write_line(&ChainLine::Commit { proof: proof.map(Cow::Borrowed) })?;
    prefix.start_chain(committee)?.verify_blocks(
        proof,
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
pub(crate) fn compare_heads(chain: &VerifiedChain, heads: &[Head]) -> Result<String, AuditError> {
    if let Some(Head { owner, height, hash }) = heads.iter().find(|head| {
        head.height >= chain.get_start_height() && chain.get_hash(head.height) != Some(head.hash)
    }) {
        let expected = chain.get_hash(*height).map_or("no block".to_owned(), |hash| format!("block {hash}"));
        let detail = format!(
            "{owner} committed block {hash} at height {height}, where the longest chain has {expected}"
        );
        return Err(AuditError::Violation(Promise::Agreement, detail));
    }
    let lowest_height = heads.iter().map(|head| head.height).min().unwrap_or_default();
    let logs = format_count(heads.len() as u64, "log");
    Ok(format!(
        "the same blocks in {logs} of validators and gateways; the shortest ends at height {lowest_height}"
    ))
}
