//! The files in memory through which the state of this machine's gateways outlives their processes.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use wildgate_findings::{FindingSettings, NodeObserver};
use wildgate_node::node_process::counter_file::{create_counter_file, create_memory_file};
use wildgate_node::node_process::event_file::read_event_lines;
use wildgate_types::Peer;

struct GatewayEvents {
    file: Arc<File>,
    draw_file: Arc<File>,
    /// Replayed since the gateway's last start.
    observer: Option<Arc<NodeObserver>>,
    /// The size of `file` at that replay. A process that was just starting then has changed it since.
    replayed_bytes: u64,
}

/// Like the gateways, the files end with the supervisor's process.
static COUNTER_FILE: Mutex<Option<Arc<File>>> = Mutex::new(None);
static EVENTS: Mutex<BTreeMap<Peer, GatewayEvents>> = Mutex::new(BTreeMap::new());

fn ensure_file(file: Option<Arc<File>>, create_file: fn() -> io::Result<File>) -> io::Result<Arc<File>> {
    file.map_or_else(|| create_file().map(Arc::new), Ok)
}

/// The event file, the draw file and the counter file for a new process of `node`; none unless it is a gateway.
pub(crate) fn prepare_start(node: Peer) -> io::Result<Vec<Arc<File>>> {
    let Peer::Producer(_) = node else { return Ok(Vec::new()) };
    let mut events = EVENTS.lock();
    let mut counter_file = COUNTER_FILE.lock();
    let counters = ensure_file(counter_file.clone(), create_counter_file)?;
    *counter_file = Some(counters.clone());
    let (file, draw_file) = events.remove(&node).map(|events| (events.file, events.draw_file)).unzip();
    let (file, draw_file) =
        (ensure_file(file, create_memory_file)?, ensure_file(draw_file, create_memory_file)?);
    let files = vec![file.clone(), draw_file.clone(), counters];
    events.insert(node, GatewayEvents { file, draw_file, observer: None, replayed_bytes: 0 });
    Ok(files)
}

/// The observer of a gateway that has no process; `None` if it has stored nothing on this machine.
pub(crate) fn replay_observer(
    node: Peer,
    settings: &FindingSettings,
) -> anyhow::Result<Option<Arc<NodeObserver>>> {
    let mut events = EVENTS.lock();
    let Some(GatewayEvents { file, observer, replayed_bytes, .. }) = events.get_mut(&node) else {
        return Ok(None);
    };
    let byte_count = file.metadata()?.len();
    if std::mem::replace(replayed_bytes, byte_count) != byte_count || observer.is_none() {
        *observer = NodeObserver::replay_events(settings.clone(), &read_event_lines(file)?.1)?.map(Arc::new);
    }
    Ok(observer.clone())
}
