//! Stores an operator's highest published round, since the clock may step back across a restart of all nodes.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use wildgate_node::data_dir::{
    PRIVATE_DIRECTORY_MODE, PRIVATE_FILE_MODE, create_directories, sync_parent_directories,
};
use wildgate_types::{Digest, PublishedRound};

use crate::state_file::read_state_file;

const FORMAT_VERSION: u32 = 1;
/// Bounds the fsyncs while rounds close on demand, and the retries.
const WRITE_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct RoundFileContent {
    format_version: u32,
    network_id: Digest,
    published: PublishedRound,
}

/// One write, padded to the file's length. A temporary file in every round would let `cp` and `tar` fail by chance.
fn write_in_place(path: &Path, content: &RoundFileContent) -> io::Result<()> {
    path.parent().map_or(Ok(()), |directory| create_directories(directory, PRIVATE_DIRECTORY_MODE))?;
    let mut file =
        File::options().write(true).create(true).truncate(false).mode(PRIVATE_FILE_MODE).open(path)?;
    let mut bytes = serde_json::to_vec(content)?;
    bytes.resize(bytes.len().max(file.metadata()?.len() as usize), b' ');
    file.write_all(&bytes)?;
    file.sync_data()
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

    /// Writes each new value of `updates` durably, and retries a failed write. No publication waits for it.
    pub async fn write_rounds(self, mut updates: watch::Receiver<Option<PublishedRound>>) {
        let (mut is_first_write, mut failed_round) = (true, None);
        while updates.changed().await.is_ok() {
            let Some(published) = *updates.borrow_and_update() else { continue };
            let content =
                RoundFileContent { format_version: FORMAT_VERSION, network_id: self.network_id, published };
            let path = self.path.clone();
            let write_file = move || {
                write_in_place(&path, &content)?;
                if is_first_write { sync_parent_directories(&path) } else { Ok(()) }
            };
            match async { tokio::task::spawn_blocking(write_file).await? }.await {
                Ok(()) => is_first_write = false,
                Err(error) => {
                    if failed_round.replace(published.round) != Some(published.round) {
                        tracing::warn!("cannot store round {}: {error:#}", published.round);
                    }
                    updates.mark_changed();
                }
            }
            tokio::time::sleep(WRITE_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use wildgate_types::{ByteArray, Round};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn each_round_is_written_to_the_same_inode() {
        let directory = tempfile::tempdir().unwrap();
        let open_file = |name| RoundFile { path: directory.path().join(name), network_id: ByteArray([1; _]) };
        let (file, link) = (open_file("round.json"), open_file("link.json"));
        std::fs::write(&file.path, "damaged ".repeat(100)).unwrap();
        std::fs::hard_link(&file.path, &link.path).unwrap();
        let (published, updates) = watch::channel(None);
        let mut writer = std::pin::pin!(file.write_rounds(updates));
        for round in [9, 10] {
            published.send_replace(Some(PublishedRound {
                round: Round(round),
                group_signature: ByteArray([2; _]),
            }));
            tokio::time::timeout(2 * WRITE_INTERVAL, &mut writer).await.unwrap_err();
            assert_eq!(link.read_round().unwrap(), *published.borrow());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_failed_write_is_retried() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("round.json");
        let open_file = || RoundFile { path: path.clone(), network_id: ByteArray([1; _]) };
        let published = Some(PublishedRound { round: Round(9), group_signature: ByteArray([2; _]) });
        std::fs::create_dir(&path).unwrap();
        let (sender, updates) = watch::channel(None);
        sender.send_replace(published);
        let mut writer = std::pin::pin!(open_file().write_rounds(updates));
        tokio::time::timeout(3 * WRITE_INTERVAL, &mut writer).await.unwrap_err();
        std::fs::remove_dir(&path).unwrap();
        tokio::time::timeout(3 * WRITE_INTERVAL, &mut writer).await.unwrap_err();
        assert_eq!(open_file().read_round().unwrap(), published);
    }
}
