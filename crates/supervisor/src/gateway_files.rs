//! The files in memory through which the counters of this machine's gateways outlive their processes.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use axum::http::Method;
use parking_lot::Mutex;
use wildgate_directives::FaultId;
use wildgate_directives::shared_counters::{
    COUNTERS_PATH, CounterProposal, CounterResponse, CounterShare, SharedCounters,
};
use wildgate_node::node_process::counter_file::{CounterFile, create_counter_file};
use wildgate_types::Peer;

use crate::Supervisor;

const SETTLEMENT_INTERVAL: Duration = Duration::from_millis(250);

struct GatewayFile {
    file: Arc<File>,
    /// While it is false, only the supervisor uses `file`.
    has_process: bool,
}

/// By gateway index. Like the gateways, the files end with the supervisor's process.
static COUNTER_FILES: Mutex<BTreeMap<u16, GatewayFile>> = Mutex::new(BTreeMap::new());

/// The counter file for a new process of `node`; none unless it is a gateway.
pub(crate) fn prepare_start(node: Peer) -> io::Result<Vec<Arc<File>>> {
    let Peer::Producer(gateway) = node else { return Ok(Vec::new()) };
    let mut files = COUNTER_FILES.lock();
    let file = files.get(&gateway.0).map(|entry| entry.file.clone());
    let file = file.map_or_else(|| create_counter_file().map(Arc::new), Ok)?;
    files.insert(gateway.0, GatewayFile { file: file.clone(), has_process: true });
    Ok(vec![file])
}

/// Call it once the process of `node` has been reaped.
pub(crate) fn record_exit(node: Peer) {
    if let Peer::Producer(gateway) = node {
        COUNTER_FILES.lock().entry(gateway.0).and_modify(|entry| entry.has_process = false);
    }
}

/// One proposal for each unsettled share that an ended process has left in a file of this machine.
fn list_settlements(fault_id: FaultId, counters: &SharedCounters) -> Vec<CounterProposal> {
    let mut proposals = Vec::new();
    for (&gateway, entry) in COUNTER_FILES.lock().iter().filter(|(_, entry)| !entry.has_process) {
        let mut file = CounterFile(entry.file.clone());
        let shares = counters.list_unsettled_shares(gateway, |share_id, counter_id| {
            file.change_counters(None, |counters| counters.get_used_turns(share_id, counter_id)).ok()?
        });
        // A share without any known turn may be that of a running process on another machine.
        for (share_id, used_turns) in shares.into_iter().filter(|(_, used_turns)| !used_turns.is_empty()) {
            // With this id and sequence, a repeat has an effect only after a late proposal of the process.
            let sequence = counters.shares[&share_id].sequence;
            proposals.push(CounterProposal {
                fault_id,
                share_id: !share_id,
                share: CounterShare { sequence, gateway, is_final: true, ..CounterShare::default() },
                limits: BTreeMap::new(),
                abandoned_shares: [(share_id, used_turns)].into(),
            });
        }
    }
    proposals
}

impl Supervisor {
    /// Gives the other gateways the unused turns of those that stay down. A failed proposal is repeated in the next interval.
    pub(crate) async fn return_abandoned_turns(&self) -> Result<()> {
        loop {
            tokio::time::sleep(SETTLEMENT_INTERVAL).await;
            let proposals = {
                let plan = &self.state.lock().plan;
                let list_proposals = |id| Some(list_settlements(id, plan.get_shared_counters(id)?));
                Vec::from_iter(plan.list_records().filter_map(|record| list_proposals(record.id)).flatten())
            };
            for proposal in proposals {
                let body = serde_json::to_vec(&proposal)?.into();
                if let Ok(None) =
                    self.call_controller::<CounterResponse>(&Method::POST, COUNTERS_PATH, &body).await
                {
                    _ = self.commit_change(|plan, _| Ok(plan.replace_shared_counters(proposal))).await;
                }
            }
        }
    }
}
