//! The in-memory index of a committed chain that the read routes share.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{RwLock, RwLockReadGuard};
use tokio::sync::{Notify, watch};
use wildgate_api::Problem;
use wildgate_beacon::BeaconLedger;
use wildgate_types::{
    Block, ChainTotals, Committee, Height, PageStore, Position, Span, ValidatorIndex, View,
};

use crate::signer_counts::SignerCounts;
use crate::view_history::ViewHistory;
use crate::{Readiness, RetainedLog, Store};

/// 16 bytes per span of heights, and the beacon ledger.
pub struct ChainIndex {
    committee: Arc<Committee>,
    state: RwLock<IndexState>,
    readiness: RwLock<Readiness>,
    retained: RwLock<RetainedLog>,
    readiness_replaced: Notify,
    committed_height: watch::Sender<Height>,
    pub(crate) signer_counts: SignerCounts,
}

pub(crate) struct IndexState {
    totals: ChainTotals,
    last_append_time: Instant,
    pub ledger: BeaconLedger,
    pub view: View,
    pub leader: Option<ValidatorIndex>,
    pub view_history: ViewHistory,
}

impl ChainIndex {
    /// An index at height 0 that is not ready.
    pub fn new(committee: Arc<Committee>) -> Self {
        Self::from_state(committee.clone(), ChainTotals::default(), BeaconLedger::new(&committee), None)
    }

    /// Continues from `totals` and `ledger`, which are of one height. Moves all but the recent views to `store`.
    pub fn from_state(
        committee: Arc<Committee>,
        totals: ChainTotals,
        ledger: BeaconLedger,
        store: Option<Arc<dyn PageStore>>,
    ) -> Self {
        let committed_height = watch::Sender::new(totals.get_height());
        let state = IndexState {
            totals,
            last_append_time: Instant::now(),
            ledger,
            view: View::default(),
            leader: None,
            view_history: ViewHistory::new(store),
        };
        Self {
            committee,
            state: RwLock::new(state),
            readiness: RwLock::new(Readiness::CatchingUp("starting".to_owned())),
            retained: RwLock::default(),
            readiness_replaced: Notify::new(),
            committed_height,
            signer_counts: SignerCounts::default(),
        }
    }

    pub fn get_committee(&self) -> &Arc<Committee> {
        &self.committee
    }

    /// Appends the block at the height after `get_committed_height`.
    pub fn append_block(&self, block: &Block) {
        self.append_observed_block(block, |_| {});
    }

    /// Calls `observe_ledger` after the ledger has taken `block`, and before any reader sees that.
    pub fn append_observed_block(&self, block: &Block, observe_ledger: impl FnOnce(&BeaconLedger)) {
        let mut state = self.state.write();
        state.totals.append_block(block);
        state.ledger.append_block(block);
        observe_ledger(&state.ledger);
        state.last_append_time = Instant::now();
        drop(state);
        self.committed_height.send_replace(block.get_height());
    }

    pub fn set_view(&self, view: View, leader: ValidatorIndex) {
        let mut state = self.state.write();
        (state.view, state.leader) = (view, Some(leader));
        state.view_history.enter_view(view, wildgate_node::get_unix_time_ms());
    }

    /// What a validator is waiting for; `None` makes it ready. Until then, reads of the log get 503.
    pub fn set_pending(&self, pending: Option<String>) {
        self.set_readiness(pending.map_or(Readiness::Ready, Readiness::CatchingUp));
    }

    pub fn set_readiness(&self, readiness: Readiness) {
        *self.readiness.write() = readiness;
        self.readiness_replaced.notify_waiters();
    }

    /// Cancels `wait` once the node refuses reads, because its log may then never advance.
    pub(crate) async fn wait_while_readable<T>(&self, wait: impl Future<Output = T>) -> Result<T, Problem> {
        let mut wait = std::pin::pin!(wait);
        loop {
            let replaced = self.readiness_replaced.notified();
            self.read_readiness().check_readable()?;
            tokio::select! {
                biased;
                output = &mut wait => return Ok(output),
                () = replaced => {}
            }
        }
    }

    /// See [`Readiness::set_store_error`].
    pub fn set_store_error(&self, store: Store, error: Option<String>) {
        self.readiness.write().set_store_error(store, error);
    }

    /// See [`Readiness::allow_reads`].
    pub fn allow_reads(&self) {
        self.readiness.write().allow_reads();
    }

    pub fn set_retained(&self, retained: RetainedLog) {
        *self.retained.write() = retained;
    }

    pub fn read_retained(&self) -> RwLockReadGuard<'_, RetainedLog> {
        self.retained.read()
    }

    pub fn read_readiness(&self) -> RwLockReadGuard<'_, Readiness> {
        self.readiness.read()
    }

    pub fn get_committed_height(&self) -> Height {
        self.read_state().get_committed_height()
    }

    /// The time since this node has learned of a commit. Even an idle network commits about once per second.
    pub(crate) fn get_commit_age(&self) -> Duration {
        self.read_state().last_append_time.elapsed()
    }

    pub fn get_record_count(&self) -> u64 {
        self.read_state().get_record_count()
    }

    /// The committed height, and the record count at that height.
    pub fn get_head(&self) -> (Height, u64) {
        let state = self.read_state();
        (state.get_committed_height(), state.get_record_count())
    }

    /// The span that contains `position`.
    pub(crate) fn find_span(&self, position: Position) -> Option<Span> {
        self.read_state().totals.find_span(position)
    }

    /// The first height after `height` whose span contains a draw.
    pub(crate) fn find_next_draw_candidate(&self, height: Height) -> Option<Height> {
        self.read_state().totals.find_next_draw_candidate(height)
    }

    /// Changes after each appended block.
    pub fn watch_commits(&self) -> watch::Receiver<Height> {
        self.committed_height.subscribe()
    }

    /// Checks `condition` now and after each appended block. Returns false if `timeout` passes first.
    pub async fn wait_until(&self, condition: impl Fn() -> bool, timeout: Duration) -> bool {
        let mut commits = self.watch_commits();
        tokio::time::timeout(timeout, commits.wait_for(|_| condition())).await.is_ok()
    }

    /// Lets the owner use this ledger instead of keeping a second one.
    pub fn read_ledger<T>(&self, read: impl FnOnce(&BeaconLedger) -> T) -> T {
        read(&self.read_state().ledger)
    }

    pub(crate) fn read_state(&self) -> RwLockReadGuard<'_, IndexState> {
        self.state.read()
    }
}

impl IndexState {
    pub fn get_committed_height(&self) -> Height {
        self.totals.get_height()
    }

    pub fn get_record_count(&self) -> u64 {
        self.totals.get_record_count()
    }
}

#[cfg(test)]
mod tests {
    use wildgate_payload::seal_batch;
    use wildgate_types::*;

    use super::*;

    #[test]
    fn spans_locate_every_record_and_skip_no_draw() {
        const DRAW_HEIGHTS: [u64; 4] = [1, 128, 385, 600];
        let genesis = generate_genesis(1, Digest::default(), Parameters::new(4, 0), 4, 1);
        let committee = Arc::new(Committee::new(genesis).unwrap());
        let index = ChainIndex::new(committee.clone());
        let sealed = seal_batch(&committee, &[]).unwrap();
        let mut parent_certificate = QuorumCertificate::create_genesis(&committee).into_inner();
        for height in 1..=600 {
            let mut header = sealed.build_header(ProducerId(0), BatchNumber::default(), Digest::default());
            (header.record_count, header.draw_count) = (2, DRAW_HEIGHTS.contains(&height).into());
            parent_certificate.vote.height = Height(height - 1);
            index.append_block(&Block {
                rank: Rank::default(),
                proposer: ValidatorIndex(0),
                proposer_time_ms: 0,
                first_position: Position(2 * (height - 1)),
                parent_certificate: parent_certificate.clone(),
                beacon_entries: Vec::new(),
                batches: vec![SignedBatchHeader { header, signature: ByteArray::default() }],
            });
            assert_eq!(index.find_span(Position(2 * height - 1)).unwrap().heights.last(), Some(height));
            assert!(index.find_span(Position(2 * height)).is_none());
            assert_eq!(index.find_next_draw_candidate(Height(height)), None);
        }
        assert!((0..1_200).all(|position| {
            let Span { heights, positions } = index.find_span(Position(position)).unwrap();
            heights.contains(&(position / 2 + 1)) && positions == (2 * heights.start - 2..2 * heights.end - 2)
        }));
        let candidates =
            std::iter::successors(Some(Height(0)), |&height| index.find_next_draw_candidate(height));
        assert!(candidates.map(|height| height.0).eq((0..=128).chain(385..=600)));
    }
}
