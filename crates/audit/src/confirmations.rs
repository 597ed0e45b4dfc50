//! Compares the chain with the blocks that gateways have confirmed, whose own logs may be gone.

use std::time::Duration;

use wildgate_control::history::MachineHistory;
use wildgate_control::{ConfirmedBlock, ControlClient, DataDir, NetworkDescriptor};
use wildgate_types::counts::format_count;

use crate::Promise;
use crate::chain::VerifiedChain;
use crate::network_logs::NetworkLogs;
use crate::report::AuditError;

const MACHINE_TIMEOUT: Duration = Duration::from_secs(2);

/// Those of the machines that respond, if there are several. Call it before the logs are opened, so that it lists no
/// block that is newer than they are.
pub(crate) fn fetch_confirmations(
    descriptor: &NetworkDescriptor,
) -> anyhow::Result<Vec<Vec<ConfirmedBlock>>> {
    if descriptor.machines.len() <= 1 {
        return Ok(Vec::new());
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    Ok(runtime.block_on(ControlClient::new(descriptor)?.list_confirmations(MACHINE_TIMEOUT)))
}

pub(crate) fn read_history(data_dir: &DataDir) -> anyhow::Result<MachineHistory> {
    // A directory for clients has no supervisor, and so no history.
    if !data_dir.get_history_path().exists() {
        return Ok(MachineHistory::default());
    }
    MachineHistory::read_from(data_dir)
}

pub(crate) fn check_confirmations(
    blocks: &[ConfirmedBlock],
    chain: &VerifiedChain,
    logs: &dyn NetworkLogs,
) -> Result<(), AuditError> {
    let is_lost = |block: &&ConfirmedBlock| match chain.get_hash(block.height) {
        Some(hash) => hash != block.hash,
        // An earlier audit has covered it.
        None if block.height < chain.get_start_height() => false,
        // The commit proof may have reached only the gateway; the validators will then commit the block again.
        None => !logs.may_hold_uncommitted(block.height, block.hash),
    };
    let Some(ConfirmedBlock { height, hash, record_count }) = blocks.iter().find(is_lost) else {
        return Ok(());
    };
    let records = format_count(*record_count, "record");
    let detail = format!(
        "confirmed records are lost: a gateway verified {records} up to block {hash} at height \
         {height}, and the log no longer has that block"
    );
    Err(AuditError::Violation(Promise::Durable, detail))
}
