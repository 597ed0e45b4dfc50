//! The file in memory through which the counters of this machine's gateways outlive their processes.

use std::fs::File;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use wildgate_node::node_process::counter_file::create_counter_file;
use wildgate_types::Peer;

/// Like the gateways, the file ends with the supervisor's process.
static COUNTER_FILE: Mutex<Option<Arc<File>>> = Mutex::new(None);

/// The counter file for a new process of `node`; none unless it is a gateway.
pub(crate) fn prepare_start(node: Peer) -> io::Result<Vec<Arc<File>>> {
    let Peer::Producer(_) = node else { return Ok(Vec::new()) };
    let mut counter_file = COUNTER_FILE.lock();
    let counters = counter_file.clone().map_or_else(|| create_counter_file().map(Arc::new), Ok)?;
    Ok(vec![counter_file.insert(counters).clone()])
}
