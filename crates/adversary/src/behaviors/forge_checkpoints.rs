//! `forge_checkpoints`: answers a node that joins with an altered checkpoint, and with altered blocks.

use wildgate_types::{Behavior, CheckpointId, Height, HistoryReply};

use crate::BehaviorCounters;
use crate::attack::Attack;

/// It changes no message of the replica.
pub(super) struct ForgeCheckpoints;

impl Attack for ForgeCheckpoints {}

/// Applies `silent` or `forge_checkpoints` to the replies that a validator builds from its log.
#[derive(Clone)]
pub struct HistoryForger {
    pub(crate) behavior: Behavior,
    pub(crate) counters: BehaviorCounters,
}

/// The last 16 bytes of a checkpoint are its record and draw counts, so the result still decodes.
fn alter_part(part: &[u8]) -> Vec<u8> {
    let mut part = part.to_vec();
    part.iter_mut().rev().skip(15).take(1).for_each(|byte| *byte ^= 1);
    part
}

impl HistoryForger {
    /// `None` means no reply. For an even `request_id` all colluders vouch for one altered checkpoint. For an odd
    /// one they claim to have the true checkpoint, and then send the altered parts.
    pub fn edit_reply(
        &self,
        request_id: u64,
        mut reply: HistoryReply,
        read_part: impl Fn(Height, u32) -> Option<Vec<u8>>,
    ) -> Option<HistoryReply> {
        self.counters.record_action(self.behavior);
        match &mut reply {
            _ if self.behavior == Behavior::Silent => return None,
            HistoryReply::CheckpointIds(ids) if request_id.is_multiple_of(2) => {
                let id = ids.pop()?;
                let parts = (0..id.part_hashes.len() as u32).filter_map(|index| read_part(id.height, index));
                *ids = vec![CheckpointId::new(
                    id.height,
                    &Vec::from_iter(parts.flat_map(|part| alter_part(&part))),
                )];
            }
            HistoryReply::CheckpointPart(part) => *part = alter_part(part).into(),
            HistoryReply::Commit(segment) => segment.blocks.first_mut()?.proposer_time_ms += 1,
            HistoryReply::Blocks(blocks) => blocks.last_mut()?.proposer_time_ms += 1,
            HistoryReply::CheckpointIds(_) | HistoryReply::Unavailable => {}
        }
        Some(reply)
    }
}
