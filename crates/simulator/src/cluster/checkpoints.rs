//! Lets a wiped validator join from its peers' checkpoint, and checks the state that each start derives from one.

use rand::Rng;
use wildgate_consensus::{ChainState, Checkpoint, CheckpointTally};
use wildgate_types::{CheckpointId, CommittedSegment, Height, History, HistoryReply};

use super::Cluster;
use crate::checkers::require_condition;
use crate::{Invariant, ProcessIndex};

/// Fewer than a validator offers, since each costs a replay.
const OFFERED_COUNT: usize = 3;

impl Cluster {
    /// The heights of the latest checkpoints of `endpoint`, ascending. Validators seal a segment at different times.
    pub(super) fn list_checkpoint_heights(&self, endpoint: ProcessIndex) -> Vec<Height> {
        let Some(segment_length) = self.config.segment_length else { return Vec::new() };
        let disk = &self.validators[endpoint].disk;
        let sealed_height =
            disk.get_committed_height().0.saturating_sub(1 + endpoint as u64 % segment_length);
        let first_height = disk.get_base_height().0.max(segment_length);
        let heights =
            (first_height..=sealed_height.max(disk.get_base_height().0)).step_by(segment_length as usize);
        let heights: Vec<_> = heights.map(Height).collect();
        heights[heights.len().saturating_sub(OFFERED_COUNT)..].to_vec()
    }

    /// What `endpoint` answers, if it is running. `request_id` selects the tactic of `forge_checkpoints`.
    fn edit_reply(
        &self,
        endpoint: ProcessIndex,
        request_id: u64,
        reply: HistoryReply,
    ) -> Option<HistoryReply> {
        let Some(forger) = self.get_participant(endpoint)?.get_history_forger() else { return Some(reply) };
        let read_part =
            |height, _| Some(self.validators[endpoint].disk.build_checkpoint(&self.committee, height));
        forger.edit_reply(request_id, reply, read_part)
    }

    fn fetch_checkpoint(&self, request_id: u64, min_height: Height) -> Option<(Vec<u8>, CommittedSegment)> {
        let (mut tally, committee) = (CheckpointTally::default(), &self.committee);
        for (endpoint, process) in self.validators[..self.config.validator_count].iter().enumerate() {
            let build_id =
                |height| CheckpointId::new(height, &process.disk.build_checkpoint(committee, height));
            let ids = self.list_checkpoint_heights(endpoint).into_iter().map(build_id).collect();
            if let Some(HistoryReply::CheckpointIds(ids)) =
                self.edit_reply(endpoint, request_id, HistoryReply::CheckpointIds(ids))
            {
                tally.insert_offer(process.index, ids);
            }
        }
        let (id, holders) = tally.list_vouched(committee).pop().filter(|(id, _)| id.height >= min_height)?;
        holders.into_iter().find_map(|holder| {
            let disk = &self.validators[holder.to_usize()].disk;
            let reply = HistoryReply::CheckpointPart(disk.build_checkpoint(committee, id.height).into());
            match self.edit_reply(holder.to_usize(), request_id, reply)? {
                HistoryReply::CheckpointPart(part) if id.has_part(0, &part) => {
                    Some((part.to_vec(), disk.read_segment(committee, id.height.get_next(), 1)?))
                }
                _ => None,
            }
        })
    }

    /// The exchange takes no time and loses no message. Without a checkpoint, the validator syncs from genesis.
    pub(super) fn join_network(&mut self, endpoint: ProcessIndex) {
        let extent = self.measure_extent(endpoint);
        if self.config.segment_length.is_none() || !extent.needs_checkpoint() {
            return;
        }
        let request_id = self.generator.random();
        if let Some((checkpoint, commit)) =
            self.fetch_checkpoint(request_id, extent.get_min_checkpoint_height())
        {
            self.record_trace(format_args!(
                "{endpoint} joins at height {}",
                commit.proof.get_committed_height()
            ));
            self.statistics.checkpoint_joins += 1;
            let verdict = self.validators[endpoint].disk.install_checkpoint(checkpoint, commit);
            self.checkers.record_verdict(Invariant::Durable, verdict);
        }
    }

    /// Restores the blocks below the checkpoint from which `endpoint` has joined.
    pub(super) fn restore_history(&mut self, endpoint: ProcessIndex) {
        self.validators[endpoint].disk.restore_blocks(self.checkers.agreement.list_blocks());
    }

    /// The state of `endpoint` from its latest checkpoint and the later blocks. It must be that of a replay from genesis.
    pub(super) fn restore_chain(&mut self, endpoint: ProcessIndex) -> ChainState {
        let (disk, committee) = (&self.validators[endpoint].disk, &self.committee);
        let (sealed_height, height) =
            (self.list_checkpoint_heights(endpoint).pop(), disk.get_committed_height());
        let bytes = sealed_height.map(|sealed_height| disk.build_checkpoint(committee, sealed_height));
        let state = disk.replay_blocks(committee, bytes.as_deref(), height);
        if sealed_height.is_some() {
            let mut expected = Checkpoint::new(committee.clone(), None);
            self.checkers
                .agreement
                .list_blocks()
                .take(height.to_usize())
                .for_each(|block| expected.append_block(block));
            let verdict = require_condition(state.encode_state() == expected.encode_state(), || {
                format!(
                    "the checkpoint of validator {endpoint} gives another state at height {height} than the chain"
                )
            });
            self.checkers.record_verdict(Invariant::Agreement, verdict);
        }
        state.chain
    }
}
