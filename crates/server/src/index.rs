//! The in-memory index of a committed chain that the read routes share.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{RwLock, RwLockReadGuard};
use tokio::sync::{Notify, watch};
use wildgate_api::Problem;
use wildgate_beacon::BeaconLedger;
use wildgate_types::{Block, Committee, Height, PageStore, Position, ValidatorIndex, View};

use crate::signer_counts::SignerCounts;
use crate::view_history::ViewHistory;
use crate::{Readiness, Store};

/// The index has one entry per this many heights, and readers search the blocks in between.
const SPAN_HEIGHT_COUNT: u64 = 128;

/// The records and draws up to the end of one span.
#[derive(Clone, Copy, Default)]
struct Totals {
    record_count: u64,
    draw_count: u64,
}

/// 16 bytes per span of heights, and the beacon ledger.
pub struct ChainIndex {
    committee: Arc<Committee>,
    state: RwLock<IndexState>,
    readiness: RwLock<Readiness>,
    readiness_replaced: Notify,
    committed_height: watch::Sender<Height>,
    pub(crate) signer_counts: SignerCounts,
}

pub(crate) struct IndexState {
    committed_height: Height,
    /// By span; never empty. Span 0 is height 0 alone, and the last one ends at `committed_height`.
    totals: Vec<Totals>,
    pub ledger: BeaconLedger,
    pub view: View,
    pub leader: Option<ValidatorIndex>,
    pub view_history: ViewHistory,
}

impl ChainIndex {
    /// An index at height 0 that is not ready.
    pub fn new(committee: Arc<Committee>) -> Self {
        Self::with_store(committee, None)
    }

    /// Moves all but the recent history to `store`.
    pub fn with_store(committee: Arc<Committee>, store: Option<Arc<dyn PageStore>>) -> Self {
        let state = IndexState {
            committed_height: Height(0),
            totals: vec![Totals::default()],
            ledger: BeaconLedger::with_store(&committee, store.clone()),
            view: View::default(),
            leader: None,
            view_history: ViewHistory::new(store),
        };
        Self {
            committee,
            state: RwLock::new(state),
            readiness: RwLock::new(Readiness::CatchingUp("starting".to_owned())),
            readiness_replaced: Notify::new(),
            committed_height: watch::Sender::new(Height(0)),
            signer_counts: SignerCounts::default(),
        }
    }

    pub fn get_committee(&self) -> &Arc<Committee> {
        &self.committee
    }

    /// Appends the block at the height after `get_committed_height`.
    pub fn append_block(&self, block: &Block) {
        let mut state = self.state.write();
        assert_eq!(
            block.get_height(),
            state.get_committed_height().get_next(),
            "blocks are appended in order"
        );
        let draw_count: u64 = block.list_headers().map(|header| u64::from(header.draw_count)).sum();
        let draw_count = state.get_totals().draw_count + draw_count;
        state.committed_height = block.get_height();
        state.totals.truncate(locate_span(block.get_height()));
        state.totals.push(Totals { record_count: block.get_end_position().0, draw_count });
        state.ledger.append_block(block);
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

    pub fn read_readiness(&self) -> RwLockReadGuard<'_, Readiness> {
        self.readiness.read()
    }

    pub fn get_committed_height(&self) -> Height {
        self.read_state().get_committed_height()
    }

    pub fn get_record_count(&self) -> u64 {
        self.read_state().get_totals().record_count
    }

    /// The committed height, and the record count at that height.
    pub fn get_head(&self) -> (Height, u64) {
        let state = self.read_state();
        (state.get_committed_height(), state.get_record_count())
    }

    /// A few heights, among which is that of the block that contains `position`.
    pub(crate) fn find_record_heights(&self, position: Position) -> Option<RangeInclusive<u64>> {
        self.read_state().find_first_span(|totals| totals.record_count > position.0)
    }

    /// The first height after `height` whose span contains a draw.
    pub(crate) fn find_next_draw_candidate(&self, height: Height) -> Option<Height> {
        let (state, next_height) = (self.read_state(), height.get_next());
        let draw_count = state.totals.get(locate_span(next_height) - 1)?.draw_count;
        let span = state.find_first_span(|totals| totals.draw_count > draw_count)?;
        (next_height.0 <= *span.end()).then(|| next_height.max(Height(*span.start())))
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
        self.committed_height
    }

    pub fn get_record_count(&self) -> u64 {
        self.get_totals().record_count
    }

    fn get_totals(&self) -> Totals {
        self.totals[self.totals.len() - 1]
    }

    /// `is_reached` must be monotonic in the height, and false for height 0.
    fn find_first_span(&self, is_reached: impl Fn(&Totals) -> bool) -> Option<RangeInclusive<u64>> {
        let index = self.totals.partition_point(|totals| !is_reached(totals));
        let last_height = index as u64 * SPAN_HEIGHT_COUNT;
        (index < self.totals.len())
            .then(|| last_height + 1 - SPAN_HEIGHT_COUNT..=last_height.min(self.committed_height.0))
    }
}

fn locate_span(height: Height) -> usize {
    height.0.div_ceil(SPAN_HEIGHT_COUNT) as usize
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
            assert_eq!(index.find_record_heights(Position(2 * height - 1)).unwrap().last(), Some(height));
            assert_eq!(index.find_record_heights(Position(2 * height)), None);
            assert_eq!(index.find_next_draw_candidate(Height(height)), None);
        }
        assert!((0..1_200).all(|position| {
            index.find_record_heights(Position(position)).unwrap().contains(&(position / 2 + 1))
        }));
        let candidates =
            std::iter::successors(Some(Height(0)), |&height| index.find_next_draw_candidate(height));
        assert!(candidates.map(|height| height.0).eq((0..=128).chain(385..=600)));
    }
}
