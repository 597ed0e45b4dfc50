//! Stores the rounds that an operator has computed before their due times, since they stay public across its restart.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use wildgate_node::data_dir::write_json_durably;
use wildgate_types::{Digest, EarlyRound};

use crate::state_file::read_state_file;

const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct EarlyRoundFileContent {
    format_version: u32,
    network_id: Digest,
    rounds: Vec<EarlyRound>,
}

pub(crate) struct EarlyRoundFile {
    pub path: PathBuf,
    pub network_id: Digest,
}

impl EarlyRoundFile {
    pub fn read_rounds(&self) -> anyhow::Result<Vec<EarlyRound>> {
        let content = read_state_file::<EarlyRoundFileContent>(&self.path, FORMAT_VERSION)?
            .filter(|content| content.network_id == self.network_id);
        Ok(content.map(|content| content.rounds).unwrap_or_default())
    }

    /// Writes each new value of `updates`.
    pub async fn write_rounds(self, mut updates: watch::Receiver<Vec<EarlyRound>>) {
        while updates.changed().await.is_ok() {
            let rounds = updates.borrow_and_update().clone();
            let content =
                EarlyRoundFileContent { format_version: FORMAT_VERSION, network_id: self.network_id, rounds };
            let path = self.path.clone();
            let write_file = move || write_json_durably(&path, &content);
            if let Ok(Err(error)) = tokio::task::spawn_blocking(write_file).await {
                tracing::warn!("cannot store the early rounds: {error:#}");
            }
        }
    }
}
