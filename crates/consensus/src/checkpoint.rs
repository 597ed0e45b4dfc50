//! The state that replaces the blocks up to a height, and the rule by which a node accepts one from its peers.
//!
//! Blocks have no state root, so no commit proof authenticates a checkpoint. Its encoding is a function of the chain
//! alone, and a node accepts the one whose hashes `f + 1` validators state, of whom one is honest.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use wildgate_types::{
    Block, ChainTotals, CheckpointId, Committee, Height, PageStore, ValidatorIndex, check_decoded_field,
};

use crate::chain::ChainState;

pub struct Checkpoint {
    pub chain: ChainState,
    pub totals: ChainTotals,
}

impl Checkpoint {
    /// The state at genesis. See [`ChainState::with_store`].
    pub fn new(committee: Arc<Committee>, store: Option<Arc<dyn PageStore>>) -> Self {
        Self { chain: ChainState::with_store(committee, store), totals: ChainTotals::default() }
    }

    /// `block` must be the next committed block.
    pub fn append_block(&mut self, block: &Block) {
        self.chain.append_block(block);
        self.totals.append_block(block);
    }

    /// Logs store these bytes, so a change of them needs a new version of the log's format.
    pub fn encode_state(&self) -> Vec<u8> {
        Self::encode_parts(&self.chain, &self.totals)
    }

    /// As [`Self::encode_state`], for a caller that holds the two fields apart.
    pub fn encode_parts(chain: &ChainState, totals: &ChainTotals) -> Vec<u8> {
        let mut bytes = Vec::new();
        (chain.encode_state(&mut bytes).and_then(|()| totals.serialize(&mut bytes)))
            .expect("a Vec accepts every write");
        bytes
    }

    /// Fails if the parts of `bytes` contradict each other. That does not authenticate them: a node takes them only from
    /// its own log, or if they match an id that a [`CheckpointTally`] lists.
    pub fn decode_state(
        committee: Arc<Committee>,
        store: Option<Arc<dyn PageStore>>,
        mut bytes: &[u8],
    ) -> io::Result<Self> {
        let chain = ChainState::decode_state(committee, store, &mut bytes)?;
        let totals = ChainTotals::try_from_slice(bytes)?;
        check_decoded_field("totals", totals.is_consistent(chain.get_height(), chain.get_next_position().0))?;
        Ok(Self { chain, totals })
    }
}

/// A node's log beside the oldest block that its peers keep.
#[derive(Clone, Copy)]
pub struct LogExtent {
    pub committed_height: Height,
    /// That of the highest block, committed or not.
    pub stored_height: Height,
    pub first_retained_height: Height,
}

impl LogExtent {
    /// Whether the peers may have removed the block after the committed ones.
    pub fn is_below_retention(self) -> bool {
        self.committed_height.get_next() < self.first_retained_height
    }

    /// Whether a node that has run before should try to start from its peers' checkpoint.
    pub fn needs_checkpoint(self) -> bool {
        self.stored_height == Height(0) || self.is_below_retention()
    }

    /// Whether the node cannot start without one. A log whose uncommitted blocks reach the retained ones can: it commits
    /// them when it verifies its deferred certificate. No checkpoint above those blocks need exist before it has voted.
    pub fn requires_checkpoint(self) -> bool {
        self.stored_height.get_next() < self.first_retained_height
    }

    /// A lower checkpoint would replace a block that may carry the lock, or be followed by removed blocks.
    pub fn get_min_checkpoint_height(self) -> Height {
        self.stored_height.max(Height(self.first_retained_height.0.saturating_sub(1)))
    }
}

/// Each validator's latest answer to `HistoryQuery::CheckpointIds`.
#[derive(Default)]
pub struct CheckpointTally {
    offers: BTreeMap<ValidatorIndex, Vec<CheckpointId>>,
}

impl CheckpointTally {
    pub fn insert_offer(&mut self, sender: ValidatorIndex, ids: Vec<CheckpointId>) {
        self.offers.insert(sender, ids);
    }

    pub fn count_replies(&self) -> usize {
        self.offers.len()
    }

    pub fn has_checkpoint(&self) -> bool {
        self.offers.values().any(|ids| !ids.is_empty())
    }

    /// The ids that more than `f` validators state, ascending, each with the validators that claim to have its parts.
    pub fn list_vouched(&self, committee: &Committee) -> Vec<(CheckpointId, Vec<ValidatorIndex>)> {
        let mut holders_by_id = BTreeMap::<_, Vec<_>>::new();
        for (&holder, id) in self.offers.iter().filter_map(|(holder, ids)| Some((holder, ids.last()?))) {
            holders_by_id.entry(id.clone()).or_default().push(holder);
        }
        holders_by_id.retain(|id, _| {
            self.offers.values().filter(|ids| ids.contains(id)).count() > committee.get_fault_limit()
        });
        holders_by_id.into_iter().collect()
    }
}
