//! The files in memory through which the counters of this machine's gateways outlive their processes.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use wildgate_node::node_process::counter_file::create_counter_file;
use wildgate_types::Peer;

/// Like the gateways, the files end with the supervisor's process.
static COUNTER_FILES: Mutex<BTreeMap<Peer, Arc<File>>> = Mutex::new(BTreeMap::new());

/// The counter file for a new process of `node`; none unless it is a gateway.
pub(crate) fn prepare_start(node: Peer) -> io::Result<Vec<Arc<File>>> {
    let Peer::Producer(_) = node else { return Ok(Vec::new()) };
    let mut files = COUNTER_FILES.lock();
    let file = files.get(&node).cloned().map_or_else(|| create_counter_file().map(Arc::new), Ok)?;
    files.insert(node, file.clone());
    Ok(vec![file])
}
