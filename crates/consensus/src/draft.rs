//! Selects what a leader's next block would hold.

use wildgate_beacon::AttestationPool;
use wildgate_types::{BeaconEntry, CommittedSegment, Position};

use crate::batch_pool::{BatchPool, PooledBatch};
use crate::certificates::Certificates;
use crate::chain::ChainState;
use crate::context::Context;
use crate::work::PendingWork;

/// An entry costs every validator a pairing check, which doubles its block's cost. Under load, entries are
/// therefore this many blocks apart, and as far from the start of a view.
const BEACON_ENTRY_SPACING: usize = 5;

/// What producers and operators have sent for the next blocks.
pub(crate) struct Pools {
    pub batches: BatchPool,
    pub attestations: AttestationPool,
    pub work: PendingWork,
}

pub(crate) struct Draft<'a> {
    pub first_position: Position,
    pub beacon_entry: Option<BeaconEntry>,
    pub batches: Vec<&'a PooledBatch>,
    /// Whether an ancestor has input that needs more blocks to commit.
    pub has_uncommitted_input: bool,
    /// Whether an announced batch is neither in the block nor in an ancestor.
    pub is_batch_missing: bool,
    /// Whether any announced batch is uncommitted.
    pub is_work_pending: bool,
}

impl Pools {
    /// `chain` includes `segment`.
    pub fn remove_committed(&mut self, chain: &ChainState, segment: &CommittedSegment) {
        for entry in segment.blocks.iter().flat_map(|block| chain.get_ledger().list_first_entries(block)) {
            self.attestations.remove_committed(entry);
        }
        self.batches.prune_batches(chain);
        self.work.remove_committed(chain);
    }

    /// A child of the highest certified block; `None` while that is missing. `plain_block_count` is the leader's
    /// blocks since its view started or since one had a beacon entry.
    pub fn create_draft(
        &mut self,
        context: &Context,
        certificates: &Certificates,
        is_first_block: bool,
        plain_block_count: usize,
    ) -> Option<Draft<'_>> {
        let chain = certificates.get_chain();
        let ancestors = certificates.find_path(certificates.get_highest().vote.block)?;
        let mut branch = chain.create_branch(&ancestors);
        let batches = self.batches.select_batches(&mut branch, chain.get_height().to_usize());
        let is_batch_expected = !batches.is_empty() || is_first_block;
        let is_loaded = is_batch_expected && ancestors.iter().any(|block| !block.batches.is_empty());
        let spacing = BEACON_ENTRY_SPACING.min(context.committee.get_parameters().epoch_length as usize / 2);
        let has_batch_entry =
            batches.iter().any(|batch| !batch.signed_header.header.beacon_entries.is_empty());
        let is_work_pending = !self.work.is_empty();
        // Producers submit the rounds that this postpones.
        let may_add_entry =
            !has_batch_entry && !is_work_pending && (!is_loaded || plain_block_count >= spacing);
        let beacon_entry = if may_add_entry {
            self.attestations.select_entry(context.unix_ms, |round| branch.contains_round(round))
        } else {
            None
        };
        Some(Draft {
            first_position: branch.next_position,
            beacon_entry,
            batches,
            has_uncommitted_input: ancestors
                .iter()
                .any(|block| !block.batches.is_empty() || !block.beacon_entries.is_empty()),
            is_batch_missing: self.work.has_batch_from(|producer| {
                branch.get_cursor(producer).map(|cursor| cursor.next).unwrap_or_default()
            }),
            is_work_pending,
        })
    }
}
