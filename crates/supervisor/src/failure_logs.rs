//! Serves the logs of this machine's failed nodes, for the report of a run on another machine.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::Path;

use axum::Json;
use axum::extract::State;
use wildgate_types::Peer;

use crate::control::SupervisorExtractor;

const MAX_LOG_BYTES: u64 = 256 << 10;

fn read_log_tail(path: &Path) -> io::Result<String> {
    let (mut file, mut bytes) = (File::open(path)?, Vec::new());
    file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(MAX_LOG_BYTES)))?;
    file.take(MAX_LOG_BYTES).read_to_end(&mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}

/// Omits a log that cannot be read.
pub(crate) async fn list_failure_logs(State(supervisor): SupervisorExtractor) -> Json<Vec<(Peer, String)>> {
    let statuses = supervisor.list_local_statuses(&supervisor.state.lock());
    let failed_nodes = statuses.into_iter().filter(|(_, status)| status.failure.is_some());
    let read_log =
        |node| Some((node, read_log_tail(&supervisor.environment.data_dir.get_log_path(node)).ok()?));
    Json(failed_nodes.filter_map(|(node, _)| read_log(node)).collect())
}
