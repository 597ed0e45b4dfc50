//! Tells a launch that is stuck from one whose nodes are still reading, fetching or indexing a long log.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;
use wildgate_plan::READY_TIMEOUT;
use wildgate_types::{Height, Peer};

use crate::Supervisor;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// The chain grows without end even beside a stuck node, so only the sync of the stored chain is progress.
#[derive(Default)]
struct SyncProgress {
    heights: BTreeMap<Peer, Height>,
    /// The highest among the nodes' first heights above 0.
    stored_height: Height,
}

impl SyncProgress {
    /// Returns whether `height` is progress.
    fn record_height(&mut self, node: Peer, height: Height) -> bool {
        let previous = self.heights.entry(node).or_default();
        if *previous == Height(0) {
            self.stored_height = self.stored_height.max(height);
        }
        let is_progress = height.min(self.stored_height) > *previous;
        *previous = height.max(*previous);
        is_progress
    }
}

impl Supervisor {
    /// Returns `false` if the network is not ready, and no node has made progress for `READY_TIMEOUT`.
    pub(crate) async fn wait_while_progressing(&self) -> bool {
        let (mut sync, mut progress_time) = (SyncProgress::default(), Instant::now());
        while progress_time.elapsed() < READY_TIMEOUT {
            tokio::select! {
                () = self.wait_until_ready() => return true,
                () = self.environment.progress_reported.notified() => progress_time = Instant::now(),
                () = tokio::time::sleep(SAMPLE_INTERVAL) => {}
            }
            for (&identity, node) in &self.state.lock().nodes {
                if sync.record_height(identity, node.handle.status.borrow().report.committed_height) {
                    progress_time = Instant::now();
                }
            }
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use wildgate_types::ValidatorIndex;

    use super::*;

    #[test]
    fn only_the_sync_of_the_stored_chain_is_progress() {
        let mut sync = SyncProgress::default();
        let samples = [
            (0, 0, false),
            (0, 900, true),
            (0, 901, false),
            (1, 10, true),
            (1, 10, false),
            (1, 905, true),
            (1, 906, false),
        ];
        for (index, height, expected) in samples {
            let is_progress = sync.record_height(Peer::Validator(ValidatorIndex(index)), Height(height));
            assert_eq!(is_progress, expected, "index is {index}, height is {height}");
        }
    }
}
