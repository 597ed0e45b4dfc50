//! What an audit continues from, once `retain` has removed the start of the chain.

use std::sync::Arc;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use wildgate_control::DataDir;
use wildgate_control::retention::{AuditedPrefix, RemovedKeys};
use wildgate_findings::FindingList;
use wildgate_types::{Committee, Height, KeptDraw, Position};

use crate::DrawTotals;
use crate::chain::{ChainCounts, VerifiedChain};
use crate::records::{RecordTotals, locate_batches};

/// The idempotency keys of a prefix.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct PrefixKeys {
    pub end_position: Position,
    /// Those that were saved once.
    pub key_count: usize,
    pub has_lease: bool,
    /// Pairs of positions, ascending: release 0.5.0 could save a key from below the first again from the second on.
    pub expiries: Vec<(Position, Position)>,
    #[serde(skip)]
    pub removed_keys: RemovedKeys,
}

impl PrefixKeys {
    /// No gateway may save the key of the request at `position` again below the result.
    pub fn find_expiry(&self, position: Position) -> Position {
        if position < self.removed_keys.first_audited_position {
            return Position(0);
        }
        let index = self.expiries.partition_point(|(end_position, _)| *end_position <= position);
        self.expiries.get(index).map_or(Position(u64::MAX), |(_, expiry)| *expiry)
    }

    /// From this position on, a key applies to all gateways. `chain` must contain the end of the prefix.
    pub fn find_lease_position(&self, chain: &VerifiedChain) -> Option<Position> {
        let find_fence =
            || locate_batches(chain.list_batch_blocks()).find(|batch| batch.header.is_lease_fence());
        if self.has_lease { Some(Position(0)) } else { find_fence().map(|fence| fence.first_position) }
    }
}

/// The part of a prefix after `start_height`, at which the last launch that has audited it was ready.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct LaunchTotals {
    pub start_height: Height,
    pub draws: DrawTotals,
    pub findings: FindingList,
}

/// The content of `AuditedPrefix::totals`.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct PrefixTotals {
    pub chain: ChainCounts,
    /// Without the kept draws.
    pub records: RecordTotals,
    pub launch: LaunchTotals,
    pub keys: PrefixKeys,
}

/// The default is genesis.
#[derive(Default)]
pub(crate) struct Prefix {
    pub height: Height,
    pub checkpoint: Option<Vec<u8>>,
    pub kept_draws: Vec<KeptDraw>,
    pub totals: PrefixTotals,
}

impl Prefix {
    pub fn read_from(data_dir: &DataDir, height: Height) -> Result<Self> {
        let Some(stored) = AuditedPrefix::read_from(data_dir, height)? else { return Ok(Self::default()) };
        let describe_failure = || format!("cannot read the audited prefix of height {height}");
        let totals: Option<PrefixTotals> =
            serde_json::from_value(stored.totals).with_context(describe_failure)?;
        let mut totals = totals.unwrap_or_default();
        totals.keys.removed_keys = RemovedKeys::read_from(data_dir, height)?;
        Ok(Self { height, checkpoint: Some(stored.checkpoint), kept_draws: stored.kept_draws, totals })
    }

    pub fn start_chain(&self, committee: &Arc<Committee>) -> Result<VerifiedChain> {
        VerifiedChain::new(committee, self.checkpoint.as_deref(), self.totals.chain.clone())
    }
}
