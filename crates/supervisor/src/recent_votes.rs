//! Keeps the validators' last votes outside their logs, so that an older log shows after this machine was killed.
//!
//! Each rank is that of an fsynced vote, so any earlier content of the file is true too, and it needs no fsync. A single
//! machine has all certificates, which show the same.

use std::collections::BTreeMap;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use wildgate_control::history::MachineHistory;
use wildgate_directory::data_dir::{DataDir, PRIVATE_FILE_MODE, recreate_file};
use wildgate_types::{Digest, Rank, encode_value, hash_parts};

use crate::Supervisor;
use crate::limits::get_validator_index;

const STORE_INTERVAL: Duration = Duration::from_secs(1);

type LastVotes = BTreeMap<u16, Rank>;

/// The file is overwritten in place. `marker_id` excludes the votes of a later launch, which a restore leaves.
fn compute_checksum(marker_id: u32, votes: &LastVotes) -> Digest {
    hash_parts(&[b"wildgate/v1/recent_votes", &marker_id.to_le_bytes(), &encode_value(votes)])
}

/// Empty unless the launch that wrote `history` was killed, and has left an intact file.
pub(crate) fn read_recent_votes(data_dir: &DataDir, history: &MachineHistory) -> LastVotes {
    let read_file = || {
        let bytes = std::fs::read(data_dir.get_recent_votes_path()).ok()?;
        let (checksum, votes): (Digest, LastVotes) = borsh::from_slice(&bytes).ok()?;
        (checksum == compute_checksum(history.marker.as_ref()?.get_id(), &votes)).then_some(votes)
    };
    read_file().unwrap_or_default()
}

impl Supervisor {
    fn list_last_votes(&self) -> LastVotes {
        let min_votes = Vec::from_iter(
            self.state
                .lock()
                .nodes
                .iter()
                .map(|(identity, node)| (*identity, node.handle.status.borrow().min_vote)),
        );
        let read_vote = |(identity, min_vote): (_, Rank)| {
            Some((
                get_validator_index(identity)?,
                min_vote.max(self.environment.trace.read_durable_vote(identity)),
            ))
        };
        min_votes.into_iter().filter_map(read_vote).collect()
    }

    async fn write_recent_votes(&self) -> Result<()> {
        self.environment.lock.check_held()?;
        let file =
            Arc::new(recreate_file(&self.environment.data_dir.get_recent_votes_path(), PRIVATE_FILE_MODE)?);
        loop {
            let (file, votes) = (Arc::clone(&file), self.list_last_votes());
            let bytes = encode_value(&(compute_checksum(self.environment.marker_id, &votes), votes));
            // After a failure, as on a full disk, the next write replaces the whole content.
            let _ = tokio::task::spawn_blocking(move || file.write_all_at(&bytes, 0)).await?;
            tokio::time::sleep(STORE_INTERVAL).await;
        }
    }

    /// No node depends on the file, so a failure does not stop the supervisor.
    pub(crate) async fn store_recent_votes(&self) -> std::convert::Infallible {
        if self.has_other_machines()
            && let Err(error) = self.write_recent_votes().await
        {
            tracing::warn!("cannot store the validators' recent votes: {error:#}");
        }
        std::future::pending().await
    }
}
