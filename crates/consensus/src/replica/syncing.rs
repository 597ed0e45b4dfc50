//! Fetches the blocks that verified certificates name. A peer's claim alone starts no fetch.

use std::time::Duration;

use wildgate_types::limits::SEGMENT_BLOCK_COUNT;
use wildgate_types::{Block, Message, SyncResponse, ValidatorIndex, Verified};

use super::Replica;
use crate::Violation;

/// The timeout of the request that follows a full segment, which also has to cover storing that segment.
const BULK_TIMEOUT_UNITS: u32 = 8;

pub(super) struct SyncState {
    /// The peer that was asked, and when to give up on it.
    request: Option<(ValidatorIndex, Duration)>,
    /// The peer to ask next, in preference to the rotation.
    suggested_source: Option<ValidatorIndex>,
    /// Starts at the validator's own index, to spread requests over the peers.
    last_rotated_source: ValidatorIndex,
    has_full_segment: bool,
}

impl SyncState {
    pub fn new(index: ValidatorIndex) -> Self {
        Self { request: None, suggested_source: None, last_rotated_source: index, has_full_segment: false }
    }

    /// Ignored during a request, so that a peer that does not answer cannot keep nominating itself.
    pub fn suggest_source(&mut self, source: ValidatorIndex) {
        if self.request.is_none() {
            self.suggested_source = Some(source);
        }
    }
}

impl Replica {
    pub(super) fn is_missing_blocks(&self) -> bool {
        self.pending_commit.is_some() || self.is_behind_evidence()
    }

    /// Whether the blocks that the lock or the proven view requires are missing. Unlike the block of
    /// `pending_commit`, which may be orphaned, peers always serve these.
    pub(super) fn is_behind_evidence(&self) -> bool {
        self.is_view_outdated() || !self.tree.contains_block(&self.chain, &self.safety.get_lock().vote.block)
    }

    pub(super) fn advance_sync(&mut self) {
        if !self.is_missing_blocks() {
            self.sync.request = None;
            return;
        }
        if self.sync.request.is_some_and(|(_, deadline)| !self.poll_timer(deadline)) {
            return;
        }
        let source = self.sync.suggested_source.take().unwrap_or_else(|| self.rotate_sync_source());
        self.send_message(
            [source],
            Message::SyncRequest { first_height: self.chain.get_height().get_next() },
        );
        let unit_count = if std::mem::take(&mut self.sync.has_full_segment) { BULK_TIMEOUT_UNITS } else { 1 };
        let deadline = self.now.elapsed + self.pacemaker.get_unit() * unit_count;
        self.sync.request = Some((source, deadline));
        self.poll_timer(deadline);
    }

    /// The next connected signer of the lock: each honest one holds its block.
    fn rotate_sync_source(&mut self) -> ValidatorIndex {
        let (count, last) = (self.committee.get_validator_count() as u16, self.sync.last_rotated_source);
        let signers = &self.safety.get_lock().aggregate.signers;
        let others = (1..=count)
            .map(|offset| ValidatorIndex((last.0 + offset) % count))
            .filter(|&index| index != self.index);
        let source =
            others.min_by_key(|&index| (self.pacemaker.is_disconnected(index), !signers.contains(index)));
        self.sync.last_rotated_source = source.unwrap_or(last);
        self.sync.last_rotated_source
    }

    pub(super) fn handle_sync_response(
        &mut self,
        sender: ValidatorIndex,
        response: SyncResponse,
    ) -> Result<(), Violation> {
        if !self.is_missing_blocks() {
            return Ok(());
        }
        let SyncResponse { committed, uncommitted, evidence } = response;
        let previous_height = self.chain.get_height();
        if let Some(segment) =
            committed.filter(|segment| segment.proof.get_committed_height() > previous_height)
        {
            segment.verify_commit(&self.committee)?;
            self.store_certified_blocks(segment.blocks.iter().chain([&segment.proof.child]));
            self.apply_certificate(Verified::assume_verified(segment.proof.certificate.clone()));
            if segment.proof.get_committed_height() > self.chain.get_height() {
                self.commit_blocks(&segment.proof.certificate);
            }
        }
        let certificate = &evidence.highest_certificate;
        let hashes = uncommitted.iter().map(Block::compute_hash);
        let expected_hashes =
            uncommitted.iter().skip(1).map(Block::get_parent).chain([certificate.vote.block]);
        if !self.tree.contains_block(&self.chain, &certificate.vote.block) && hashes.eq(expected_hashes) {
            self.accept_certificate(sender, certificate)?;
            self.store_certified_blocks(&uncommitted);
        }
        self.handle_evidence(sender, &evidence)?;
        // After a useless response the deadline still runs, which paces the rotation.
        if self.chain.get_height() > previous_height {
            self.sync.request = None;
            self.sync.has_full_segment = self.chain.get_height().0 - previous_height.0 >= SEGMENT_BLOCK_COUNT;
            // A few full segments exhaust a peer's reply budget, so a long sync rotates.
            if !self.sync.has_full_segment {
                self.sync.suggest_source(sender);
            }
        }
        Ok(())
    }

    /// `blocks` must be a hash chain that ends in a block with a verified certificate.
    fn store_certified_blocks<'a>(&mut self, blocks: impl IntoIterator<Item = &'a Block>) {
        for block in blocks {
            self.check_own_signature(&block.parent_certificate);
            self.store_block(block.compute_hash(), block);
        }
    }
}
