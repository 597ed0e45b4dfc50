//! Stores an operator's highest published round, since the clock may step back across a restart of all nodes.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use wildgate_node::data_dir::{PRIVATE_DIRECTORY_MODE, PRIVATE_FILE_MODE, create_directories};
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

/// One write, padded to the file's length. A temporary file in every round would let `cp` and `tar` fail by chance.
fn write_in_place(path: &Path, content: &RoundFileContent) -> io::Result<()> {
    path.parent().map_or(Ok(()), |directory| create_directories(directory, PRIVATE_DIRECTORY_MODE))?;
    let mut file =
        File::options().write(true).create(true).truncate(false).mode(PRIVATE_FILE_MODE).open(path)?;
    let mut bytes = serde_json::to_vec(content)?;
    bytes.resize(bytes.len().max(file.metadata()?.len() as usize), b' ');
    file.write_all(&bytes)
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
            if let Ok(Err(error)) = tokio::task::spawn_blocking(move || write_in_place(&path, &content)).await
            {
                tracing::warn!("cannot store round {}: {error:#}", published.round);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use wildgate_types::{ByteArray, Round};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn each_round_is_written_to_the_same_inode() {
        let directory = tempfile::tempdir().unwrap();
        let open_file = |name| RoundFile { path: directory.path().join(name), network_id: ByteArray([1; _]) };
        let (file, link) = (open_file("round.json"), open_file("link.json"));
        std::fs::write(&file.path, "damaged ".repeat(100)).unwrap();
        std::fs::hard_link(&file.path, &link.path).unwrap();
        let published = Cell::new(None);
        let mut writer = std::pin::pin!(file.write_rounds(|| published.get()));
        for round in [9, 10] {
            published.set(Some(PublishedRound { round: Round(round), group_signature: ByteArray([2; _]) }));
            tokio::time::timeout(2 * POLL_INTERVAL, &mut writer).await.unwrap_err();
            assert_eq!(link.read_round().unwrap(), published.get());
        }
    }
}
