//! The checks of the network itself, after the load: its processes and its audit.

use std::path::Path;
use std::process::{Command, Output};

use anyhow::{Result, ensure};
use serde::Deserialize;
use wildgate_control::NetworkState;

use crate::host::run_on_cores;

/// The processes that exited without a fault. Those that had done so in `earlier_state` are left out.
pub(crate) fn list_failures(state: &NetworkState, earlier_state: Option<&NetworkState>) -> Vec<String> {
    let mut earlier_nodes = earlier_state.into_iter().flat_map(NetworkState::list_nodes);
    let nodes = state
        .list_nodes()
        .filter(|node| earlier_nodes.next().is_none_or(|earlier| earlier.failure != node.failure));
    nodes
        .filter_map(|node| Some(format!("{} {} failed: {}", node.role, node.index, node.failure.as_ref()?)))
        .collect()
}

/// Runs the command that a user would, on the network's `cores`. `saved_end` is the position after the
/// highest one that has a receipt.
pub(crate) fn run_audit(data_dir: &Path, cores: &[usize], saved_end: u64) -> Result<()> {
    let mut command = Command::new(wildgate_control::launcher::OWN_EXECUTABLE_PATH);
    command.args(["audit", "--json", "--data-dir"]).arg(data_dir);
    check_audit_output(&run_on_cores(cores, || command.output())??, saved_end)
}

/// The receipts were compared with the gateway's log only, so the validators must have committed as much.
fn check_audit_output(Output { status, stdout, stderr }: &Output, saved_end: u64) -> Result<()> {
    #[derive(Deserialize)]
    struct AuditTotals {
        record_count: u64,
    }
    let text = [&stdout[..], stderr].concat();
    ensure!(status.success(), "the audit ended with {status}:\n{}", String::from_utf8_lossy(&text).trim());
    let AuditTotals { record_count } = serde_json::from_slice(stdout)?;
    ensure!(
        record_count >= saved_end,
        "the audited log has {record_count} records, but a receipt names position {}",
        saved_end - 1
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn passed_audit_must_cover_every_receipt() {
        let stdout = br#"{"verdict": "passed", "record_count": 10}"#.to_vec();
        let output = Output { status: Default::default(), stdout, stderr: Vec::new() };
        check_audit_output(&output, 10).unwrap();
        assert!(check_audit_output(&output, 11).unwrap_err().to_string().contains("names position 10"));
    }
}
