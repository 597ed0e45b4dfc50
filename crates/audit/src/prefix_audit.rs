//! Audits the heights that `retain` removes next, and stores the prefix from which later audits continue.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, anyhow, bail};
use wildgate_control::retention::{AuditedPrefix, PrefixRequest, RetentionIndex};
use wildgate_control::settings::Settings;
use wildgate_control::{DataDir, NetworkDescriptor};
use wildgate_directory::data_dir::read_versioned_json;
use wildgate_types::{CommitProof, Committee, Height, History};

use crate::app_findings::read_finding_settings;
use crate::chain::VerifiedChain;
use crate::export_writer::ExportWriter;
use crate::hostile_validators::list_hostile_validators;
use crate::local_logs::LocalLogs;
use crate::network_audit::{compare_heads, verify_chain};
use crate::network_logs::NetworkLogs;
use crate::prefix::{LaunchTotals, Prefix, PrefixKeys, PrefixTotals};
use crate::record_pass::{PendingDraws, RecordPass};
use crate::records::KeyUse;
use crate::repeated_keys::{check_keys, find_batch};
use crate::report::AuditError;

/// Each gateway's directive has the kept draws. A prefix with more of them waits for the beacon.
const MAX_KEPT_DRAW_BYTES: usize = 1 << 20;

/// Extends the longest listed prefix to the first height from `min_height` on that has a commit proof, and returns that
/// height. It does not change the index.
pub fn audit_prefix(data_dir: &Path, request: PrefixRequest) -> anyhow::Result<Height> {
    match extend_prefix(&DataDir::new(data_dir)?, request) {
        Ok(height) => Ok(height),
        Err(AuditError::Violation(promise, detail)) => bail!("the promise `{promise}` is broken: {detail}"),
        Err(AuditError::Unchecked(error)) => Err(error),
    }
}

impl History for LocalLogs {
    fn get_latest_proof(&self) -> Option<CommitProof> {
        self.get_proof()
    }

    fn read_block(&self, height: Height) -> Option<wildgate_types::Block> {
        NetworkLogs::read_block(self, height)
    }
}

fn extend_prefix(data_dir: &DataDir, request: PrefixRequest) -> Result<Height, AuditError> {
    let [min_height, launch_height, draw_height] =
        [request.min_height, request.launch_height, request.draw_height].map(Height);
    let (descriptor, index) =
        (NetworkDescriptor::read_from(data_dir.get_path())?, RetentionIndex::read_from(data_dir)?);
    // The launch has verified the keys.
    let (committee, notes) = (Arc::new(Committee::new(data_dir.read_genesis()?)?), &mut Vec::new());
    let hostile = list_hostile_validators(&descriptor, notes);
    // The network goes on without that many disks, and so must the removal.
    let max_unreadable_count = committee.get_fault_limit();
    let logs =
        LocalLogs::open_snapshots(&committee, data_dir, &descriptor, &hostile, notes, max_unreadable_count)?;
    let mut prefix = Prefix::read_from(data_dir, index.get_audited_height())?;
    if prefix.totals.launch.start_height != launch_height {
        prefix.totals.launch = LaunchTotals::default();
    }
    let segment = logs.read_segment(&committee, min_height, 1).filter(|segment| !segment.blocks.is_empty());
    let proof = segment.with_context(|| format!("no log proves the commit of height {min_height}"))?.proof;
    let (height, end_position) = (proof.get_committed_height(), proof.child.first_position);
    let mut chain = verify_chain(&committee, &logs, &prefix, Some(&proof), &mut ExportWriter(None))?;
    let (checkpoint, counts) = chain.encode_end(&hostile);
    let head = logs.get_proof().context("no log has a commit proof")?;
    look_ahead(&mut chain, &logs, draw_height.min(head.get_committed_height()))?;

    let mut pass =
        RecordPass::new(&chain, &prefix, read_finding_settings(data_dir), launch_height, PendingDraws::Kept);
    pass.verify_records(&logs, &mut ExportWriter(None))?;
    let RecordPass { totals: mut records, run_draws, inspector, pending_draws, .. } = pass;
    if pending_draws.iter().map(|draw| draw.record.len()).sum::<usize>() > MAX_KEPT_DRAW_BYTES {
        return Err(anyhow!(
            "{} draws up to height {height} were still pending one retry window ago",
            pending_draws.len()
        )
        .into());
    }
    look_ahead(&mut chain, &logs, head.get_committed_height())?;
    compare_heads(&chain, logs.get_heads())?;
    let keys = prefix.totals.keys;
    let key_count = check_keys(&mut records, &keys, &logs, &chain, &descriptor, notes)?;
    let mut keys =
        PrefixKeys { end_position, key_count, has_lease: keys.find_lease_position(&chain).is_some(), ..keys };
    let scenario = read_versioned_json::<Settings>(&data_dir.get_settings_path())?.scenario;
    let is_gateway_key = |&KeyUse(_, position): &KeyUse| {
        let producer = find_batch(&chain, position).2.header.producer;
        descriptor.gateways.iter().any(|gateway| gateway.index == producer.0)
    };
    let key_uses = std::mem::take(&mut records.key_uses).into_iter().filter(is_gateway_key);
    keys.removed_keys.is_complete |= prefix.height == Height(0);
    keys.removed_keys.retry_window_s = Some(scenario.get_retry_window().as_secs() as u32);
    let retain_bytes = scenario.get_retain_share(1).unwrap_or(u64::MAX);
    keys.removed_keys.add_keys(key_uses.map(|KeyUse(hash, position)| (hash, position)), retain_bytes);
    keys.removed_keys.write_to(data_dir, height)?;

    let launch =
        LaunchTotals { start_height: launch_height, draws: run_draws, findings: inspector.list_findings() };
    let mut stored = AuditedPrefix::new(height, proof.child.get_parent(), end_position, checkpoint);
    stored.totals = serde_json::to_value(PrefixTotals { chain: counts, records, launch, keys })?;
    stored.kept_draws = pending_draws;
    stored.write_to(data_dir)?;
    Ok(height)
}

fn look_ahead(chain: &mut VerifiedChain, logs: &dyn NetworkLogs, last_height: Height) -> anyhow::Result<()> {
    for height in (chain.get_height().0 + 1..=last_height.0).map(Height) {
        chain.look_ahead(
            &logs.read_block(height).with_context(|| format!("cannot read the block at height {height}"))?,
        )?;
    }
    Ok(())
}
