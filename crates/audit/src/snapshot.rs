//! Writes the chain that an audit has verified as a snapshot.

use std::io::Write;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use wildgate_control::snapshot::{NODE_FILES_PATH, NodeFiles, SnapshotManifest};
use wildgate_control::{ControlClient, DataDir, NetworkDescriptor};
use wildgate_payload::encode_shards;
use wildgate_snapshot::{FullBlock, check_copy, write_snapshot};
use wildgate_types::{Block, Committee, Height, Peer};

use crate::AuditReport;
use crate::confirmations::read_history;
use crate::network_audit::{AuditedLogs, audit_and_read};
use crate::records::split_windows;
use crate::report::AuditError;

const MACHINE_TIMEOUT: Duration = Duration::from_secs(5);
/// Any two operators that sign a round include one of these.
const MIN_OPERATOR_COUNT: usize = 2;
/// The blocks that are in memory at one time.
const WINDOW_BLOCK_COUNT: u64 = 1_024;

/// Like [`crate::audit_data_dir`], and writes a snapshot to `output` if the audit passes.
pub fn save_snapshot(data_dir: &Path, output: &mut dyn Write) -> Result<AuditReport> {
    let (descriptor, directory) = (NetworkDescriptor::read_from(data_dir)?, DataDir::new(data_dir)?);
    check_copy(&directory, &read_history(&directory)?, descriptor.machines.len() == 1)?;
    audit_and_read(data_dir, &mut |audited| {
        // After the chain, so that the operators' files have every round that was signed before its last block.
        let mut manifest = SnapshotManifest::read_directory(audited.data_dir)?;
        manifest.read_prefixes(audited.data_dir, audited.start_height)?;
        if descriptor.machines.len() > 1 || manifest.node_files.is_empty() {
            let mut node_files = fetch_node_files(&descriptor)?;
            node_files.retain(|remote| manifest.node_files.iter().all(|local| local.node != remote.node));
            manifest.node_files.extend(node_files);
        }
        let operators = manifest.node_files.iter().filter(|files| matches!(files.node, Peer::Operator(_)));
        ensure!(
            operators.count() >= MIN_OPERATOR_COUNT,
            "cannot read the signed rounds: the machines of fewer than {MIN_OPERATOR_COUNT} operators answer"
        );
        for validator in audited.hostile_validators {
            manifest.past_behaviors.entry(validator.0).or_default();
        }
        let certificate = audited.logs.get_proof().map(|proof| proof.certificate);
        write_snapshot(output, &manifest, certificate.as_ref(), list_full_blocks(audited))
    })
}

fn fetch_node_files(descriptor: &NetworkDescriptor) -> Result<Vec<NodeFiles>> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let client = ControlClient::new(descriptor)?;
    let responses: Vec<Vec<_>> = runtime.block_on(client.query_machines(NODE_FILES_PATH, MACHINE_TIMEOUT));
    Ok(responses.into_iter().flatten().collect())
}

/// The committed blocks, and the certified child of the last one.
fn list_full_blocks(audited: &AuditedLogs) -> impl Iterator<Item = Result<FullBlock>> {
    let child = audited.logs.get_proof().map(|proof| proof.child);
    let end_height = child.as_ref().map_or(0, |child| child.get_height().0);
    let read_block = move |height: u64| {
        let block =
            if height == end_height { child.clone() } else { audited.logs.read_block(Height(height)) };
        block.with_context(|| format!("cannot read the block at height {height}"))
    };
    let windows = (audited.start_height.0 + 1..=end_height).step_by(WINDOW_BLOCK_COUNT as usize).flat_map(
        move |first_height| {
            let heights = first_height..=end_height.min(first_height + WINDOW_BLOCK_COUNT - 1);
            match heights.map(&read_block).collect::<Result<Vec<_>>>() {
                Ok(blocks) => split_windows(&blocks).map(|window| Ok(window.to_vec())).collect(),
                Err(error) => vec![Err(error)],
            }
        },
    );
    windows.flat_map(|blocks| match blocks.and_then(|blocks| attach_payloads(audited, blocks)) {
        Ok(blocks) => blocks.into_iter().map(Ok).collect(),
        Err(error) => vec![Err(error)],
    })
}

fn attach_payloads(audited: &AuditedLogs, blocks: Vec<Block>) -> Result<Vec<FullBlock>> {
    let batch_blocks: Vec<_> = blocks.iter().filter(|block| !block.batches.is_empty()).cloned().collect();
    let mut payloads = match audited.logs.restore_payloads(&batch_blocks) {
        Ok(payloads) => payloads.into_iter(),
        Err(AuditError::Violation(_, detail)) => anyhow::bail!(detail),
        Err(AuditError::Unchecked(error)) => return Err(error),
    };
    let attach_to_block = |block: Block| {
        let full_block = FullBlock { payloads: payloads.by_ref().take(block.batches.len()).collect(), block };
        // The audit has encoded the other payloads again.
        if audited.report.undecodable_batch_count > 0
            || full_block.block.get_height() > audited.report.committed_height
        {
            check_encoding(audited.committee, &full_block)?;
        }
        Ok(full_block)
    };
    blocks.into_iter().map(attach_to_block).collect()
}

/// A restore encodes the shards from the payload, so it cannot reproduce those that a faulty writer has altered.
fn check_encoding(committee: &Committee, FullBlock { block, payloads }: &FullBlock) -> Result<()> {
    for (header, payload) in block.list_headers().zip(payloads) {
        ensure!(
            encode_shards(committee, payload).get_root() == header.shards_root,
            "a snapshot cannot hold height {}: the shards of producer {} are not those of any payload",
            block.get_height(),
            header.producer
        );
    }
    Ok(())
}
