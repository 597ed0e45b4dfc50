//! Stores the rounds that an operator has computed before their due times, since they stay public across its restart.

use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use wildgate_node::data_dir::write_json_durably;
use wildgate_types::{Digest, EarlyRound, Height, ReadingAnchor};

use crate::state_file::read_state_file;

const FORMAT_VERSION: u32 = 2;
const WRITE_RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Default)]
pub struct EarlyRoundSnapshot {
    /// See `EarlyRelease::revision`.
    pub revision: u64,
    pub rounds: Vec<EarlyRound>,
    /// They identify the chain to which each `saved_height` refers.
    pub anchors: Vec<ReadingAnchor>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct EarlyRoundFileContent {
    format_version: u32,
    network_id: Digest,
    rounds: Vec<EarlyRound>,
    /// One for each of `rounds`. Version 1 has neither these nor `anchors`.
    #[serde(default)]
    saved_heights: Vec<Height>,
    #[serde(default)]
    anchors: Vec<ReadingAnchor>,
}

pub(crate) struct EarlyRoundFile {
    pub path: PathBuf,
    pub network_id: Digest,
}

impl EarlyRoundFile {
    pub fn read_rounds(&self) -> anyhow::Result<EarlyRoundSnapshot> {
        let content = read_state_file::<EarlyRoundFileContent>(&self.path, FORMAT_VERSION)?
            .filter(|content| content.network_id == self.network_id);
        let Some(EarlyRoundFileContent { mut rounds, saved_heights, anchors, .. }) = content else {
            return Ok(EarlyRoundSnapshot::default());
        };
        rounds.iter_mut().zip(saved_heights).for_each(|(early, height)| early.saved_height = height);
        Ok(EarlyRoundSnapshot { revision: 0, rounds, anchors })
    }

    /// Writes each new value of `updates`, and then calls `confirm_revision`.
    pub async fn write_rounds(
        self,
        mut updates: watch::Receiver<EarlyRoundSnapshot>,
        confirm_revision: impl Fn(u64),
    ) {
        while updates.changed().await.is_ok() {
            let EarlyRoundSnapshot { revision, rounds, anchors } = updates.borrow_and_update().clone();
            let content = EarlyRoundFileContent {
                format_version: FORMAT_VERSION,
                network_id: self.network_id,
                saved_heights: rounds.iter().map(|early| early.saved_height).collect(),
                rounds,
                anchors,
            };
            let path = self.path.clone();
            let write_file = move || write_json_durably(&path, &content);
            match async { anyhow::Ok(tokio::task::spawn_blocking(write_file).await??) }.await {
                Ok(()) => confirm_revision(revision),
                Err(error) => {
                    tracing::warn!("cannot store the early rounds: {error:#}");
                    tokio::time::sleep(WRITE_RETRY_INTERVAL).await;
                    updates.mark_changed();
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use wildgate_types::{ByteArray, PublishedRound, Round};

    use super::*;

    #[test]
    fn version_1_is_read_without_heights() {
        let directory = tempfile::tempdir().unwrap();
        let file = EarlyRoundFile {
            path: directory.path().join("early-rounds.json"),
            network_id: ByteArray([1; _]),
        };
        let content = serde_json::json!({
            "format_version": 1,
            "network_id": "01".repeat(32),
            "rounds": [{"first_round": 7, "published": {"round": 9, "group_signature": "02".repeat(48)}}],
        });
        std::fs::write(&file.path, content.to_string()).unwrap();
        let published = PublishedRound { round: Round(9), group_signature: ByteArray([2; _]) };
        let expected = EarlyRound { first_round: Round(7), published, saved_height: Height(0) };
        assert_eq!(file.read_rounds().unwrap().rounds, [expected]);
    }
}
