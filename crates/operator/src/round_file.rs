//! Stores an operator's highest published round, since the clock may step back across a restart of all nodes.

use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use wildgate_node::data_dir::write_json;
use wildgate_types::{Digest, PublishedRound};

use crate::state_file::read_state_file;

const FORMAT_VERSION: u32 = 1;
const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct RoundFileContent {
    format_version: u32,
    network_id: Digest,
    published: PublishedRound,
}

pub(crate) struct RoundFile {
    pub path: PathBuf,
    pub network_id: Digest,
}

impl RoundFile {
    pub fn read_round(&self) -> anyhow::Result<Option<PublishedRound>> {
        let content = read_state_file::<RoundFileContent>(&self.path, FORMAT_VERSION)?;
        Ok(content.filter(|content| content.network_id == self.network_id).map(|content| content.published))
    }

    /// Writes each new result of `get_round`, without an fsync.
    pub async fn write_rounds(self, get_round: impl Fn() -> Option<PublishedRound>) {
        let mut stored = None;
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let Some(published) =
                get_round().filter(|&published| stored.replace(published) != Some(published))
            else {
                continue;
            };
            let content =
                RoundFileContent { format_version: FORMAT_VERSION, network_id: self.network_id, published };
            let path = self.path.clone();
            if let Ok(Err(error)) = tokio::task::spawn_blocking(move || write_json(&path, &content)).await {
                tracing::warn!("cannot store round {}: {error:#}", published.round);
            }
        }
    }
}
