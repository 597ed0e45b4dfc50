//! Serves the findings of the collected trace, and stores them when the network stops.

use std::io::Write;
use std::time::Duration;

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use serde::Deserialize;
use tokio::time::{Instant, sleep, timeout};
use wildgate_api::Problem;
use wildgate_directory::data_dir::{
    READABLE_DIRECTORY_MODE, READABLE_FILE_MODE, create_directories, recreate_file,
};
use wildgate_findings::FindingList;
use wildgate_trace::Event;

use crate::Supervisor;
use crate::control::SupervisorExtractor;

/// How long a request waits for the findings that the app's next request may decide.
const DECISION_TIMEOUT: Duration = Duration::from_millis(2_500);
const DECISION_INTERVAL: Duration = Duration::from_millis(100);
/// A machine that does not answer delays a stop by at most this, and then counts as unchecked.
const STOP_TIMEOUT: Duration = Duration::from_secs(1);
/// Version 1 has no suspected findings, and no requests in a finding.
const FINDINGS_FORMAT_VERSION: u32 = 2;

/// The content of `findings.json`.
#[derive(serde::Serialize)]
struct FindingsFile<'a> {
    format_version: u32,
    #[serde(flatten)]
    list: &'a FindingList,
}

impl Supervisor {
    /// On all keys, from the entries that are collected.
    pub(crate) fn list_all_findings(&self, is_final: bool) -> FindingList {
        self.list_findings(None, is_final).0
    }

    /// Also returns whether a further finding may follow soon.
    fn list_findings(&self, key: Option<&str>, is_final: bool) -> (FindingList, bool) {
        self.trace.collected.lock().list_findings(key, is_final)
    }

    /// The findings on each of `keys`, once none is undecided or `DECISION_TIMEOUT` has passed. Without a collection, they
    /// have an unchecked request.
    pub(crate) async fn wait_for_findings(&self, keys: &[Option<&str>], is_final: bool) -> Vec<FindingList> {
        if is_final {
            self.record_event(Event::AppExit);
        }
        let deadline = Instant::now() + DECISION_TIMEOUT;
        loop {
            // A machine that has just won an election collects only after its first commit.
            let is_collected = self.collect_trace().await;
            let (mut lists, undecided): (Vec<_>, Vec<_>) =
                keys.iter().map(|key| self.list_findings(*key, is_final)).unzip();
            if (is_collected && !undecided.contains(&true)) || Instant::now() >= deadline {
                for list in lists.iter_mut().filter(|_| !is_collected) {
                    list.unchecked_request_count += 1;
                    list.unattributed_request_count += 1;
                }
                return lists;
            }
            sleep(DECISION_INTERVAL).await;
        }
    }

    /// The findings of a network that stops. They are kept next to its logs, and its trace is deleted.
    pub(crate) async fn close_findings(&self) -> FindingList {
        // Only a present or former coordinator of a ready network has a sampler.
        if self.sampler.get().is_none() {
            return FindingList::default();
        }
        self.record_event(Event::AppExit);
        // The local nodes' entries are in memory, so they always arrive.
        let duration = if self.get_settings().is_spread() { STOP_TIMEOUT } else { Duration::MAX };
        let is_complete = timeout(duration, self.collect_trace()).await.is_ok();
        let (data_dir, mut list) = (&self.environment.data_dir, self.list_all_findings(true));
        list.unchecked_request_count += u64::from(!is_complete);
        let file = FindingsFile { format_version: FINDINGS_FORMAT_VERSION, list: &list };
        let write_file = || -> anyhow::Result<()> {
            self.environment.lock.check_held()?;
            crate::trace::remove_trace_files(data_dir)?;
            create_directories(&data_dir.get_observation_dir(), READABLE_DIRECTORY_MODE)?;
            let mut output = recreate_file(&data_dir.get_findings_path(), READABLE_FILE_MODE)?;
            Ok(output.write_all(&serde_json::to_vec_pretty(&file)?)?)
        };
        if let Err(error) = write_file() {
            tracing::warn!(%error, "cannot write {}", data_dir.get_findings_path().display());
        }
        list
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct FindingQuery {
    key: Option<String>,
    #[serde(default, rename = "final")]
    is_final: bool,
}

pub(crate) async fn get_findings(
    State(supervisor): SupervisorExtractor,
    query: Result<Query<FindingQuery>, QueryRejection>,
) -> Result<Json<FindingList>, Problem> {
    let Query(FindingQuery { key, is_final }) =
        query.map_err(|rejection| Problem::new(StatusCode::BAD_REQUEST, rejection.body_text()))?;
    Ok(Json(supervisor.wait_for_findings(&[key.as_deref()], is_final).await.swap_remove(0)))
}
