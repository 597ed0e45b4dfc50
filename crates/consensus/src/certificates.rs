//! The chain, the block tree and the certificates for them: what is verified, what is deferred, and what commits.
//!
//! A certificate has an effect only once its block and that block's ancestors are stored. Until then it is a
//! target for `sync`, so a block that no peer serves holds nothing up.

use std::sync::Arc;

use wildgate_types::limits::MAX_URGENT_SYNC_BLOCK_COUNT;
use wildgate_types::{
    Block, BlsSignature, CertificateError, CommitProof, CommittedSegment, Committee, Digest, History,
    LogRecord, QuorumCertificate, Rank, SegmentError, SyncInfo, TimeoutCertificate, ValidatorIndex, Verified,
    View, Vote, VoteData, VotingState,
};

use crate::chain::{Branch, ChainState};
use crate::effects::{Effects, Volatile};
use crate::interface::Event;
use crate::safety::Safety;
use crate::tree::BlockTree;

pub(crate) struct Certificates {
    committee: Arc<Committee>,
    safety: Safety,
    chain: ChainState,
    tree: BlockTree,
    /// The certificate that committed the end of `chain`.
    commit_certificate: Option<QuorumCertificate>,
    /// The highest verified certificate whose block was missing.
    target: Option<Verified<QuorumCertificate>>,
    /// The highest view that a verified quorum certificate proves, with or without its block.
    highest_claimed_view: View,
    /// For the replica, which passes them on to the other parts.
    pub new_commits: Vec<CommittedSegment>,
}

impl Certificates {
    pub fn restore(
        safety: Safety,
        chain: ChainState,
        mut uncommitted: Vec<Block>,
        history: &dyn History,
        effects: &mut Effects,
    ) -> Self {
        let mut certificates = Self {
            committee: chain.get_committee().clone(),
            safety,
            chain,
            tree: BlockTree::default(),
            commit_certificate: None,
            target: None,
            highest_claimed_view: View::default(),
            new_commits: Vec::new(),
        };
        if let Some(CommitProof { child, certificate }) = history.get_latest_proof() {
            certificates.safety.record_certificate(&Verified::assume_verified(certificate.clone()), effects);
            certificates.commit_certificate = Some(certificate);
            uncommitted.push(child);
        }
        uncommitted.sort_by_key(Block::get_height);
        for block in &uncommitted {
            certificates.tree.insert_block(&certificates.chain, block.compute_hash(), block);
        }
        certificates.safety.restore_lock(&uncommitted, effects);
        certificates
    }

    pub fn get_safety(&self) -> &Safety {
        &self.safety
    }

    pub fn get_voting_state(&self) -> &VotingState {
        self.safety.get_state()
    }

    /// See `Safety::sign_vote`. A refusal is reported with its reason.
    pub fn sign_vote(
        &mut self,
        data: VoteData,
        parent_rank: Rank,
        signing_hint: &[u8],
        effects: &mut Effects,
    ) -> Option<Volatile<Vote>> {
        let result = self.safety.sign_vote(data, parent_rank, signing_hint, effects);
        result.map_err(|refusal| effects.report_event(Event::RefusedVote(refusal))).ok()
    }

    /// See `Safety::record_vote`. After a refusal, the block's certificate cannot be deferred.
    pub fn record_unsigned_vote(&mut self, data: VoteData, parent_rank: Rank) {
        _ = self.safety.record_vote(data, parent_rank);
    }

    pub fn sign_timeout(&mut self, view: View, effects: &mut Effects) -> Volatile<BlsSignature> {
        self.safety.sign_timeout(view, effects)
    }

    pub fn defer_certificate(&mut self, sender: ValidatorIndex, certificate: &QuorumCertificate) -> bool {
        self.safety.defer_certificate(sender, certificate)
    }

    pub fn mark_key_shared(&mut self) {
        self.safety.mark_key_shared();
    }

    /// Call once `n - f` other validators have shown their sync info after the loss of the voting state.
    pub fn bound_lost_votes(&mut self, effects: &mut Effects) {
        self.safety.bound_lost_votes(self.get_proven_view().max(self.highest_claimed_view), effects);
    }

    /// The vote of the highest certificate, verified or deferred.
    pub fn get_highest_vote(&self) -> &VoteData {
        self.safety.get_highest_vote()
    }

    pub fn get_chain(&self) -> &ChainState {
        &self.chain
    }

    /// The highest verified certificate whose block is stored.
    pub fn get_highest(&self) -> &QuorumCertificate {
        self.safety.get_highest_certificate()
    }

    /// Whether `hash` is the last committed block or one of its stored descendants.
    pub fn contains_block(&self, hash: &Digest) -> bool {
        self.tree.contains_block(&self.chain, hash)
    }

    /// The uncommitted blocks up to `hash`, oldest first; `None` if `hash` is unknown.
    pub fn find_path(&self, hash: Digest) -> Option<Vec<&Block>> {
        self.tree.find_path(&self.chain, hash)
    }

    /// The state after the stored block `hash`.
    pub fn create_branch(&self, hash: Digest) -> Branch<'_> {
        self.tree.create_branch(&self.chain, hash)
    }

    /// The highest view that this validator can prove to others.
    pub fn get_proven_view(&self) -> View {
        let timeouts = self.safety.get_state().timeout_certificate.as_ref();
        let after_timeouts =
            timeouts.map(|certificate| certificate.view.get_next_attempt()).unwrap_or_default();
        self.get_highest().vote.rank.view.max(after_timeouts).max(self.get_committed_view())
    }

    /// The rank of the certificate that committed the end of the chain.
    pub fn get_commit_rank(&self) -> Rank {
        self.commit_certificate.as_ref().map(|certificate| certificate.vote.rank).unwrap_or_default()
    }

    /// The view that the latest commit proves.
    pub fn get_committed_view(&self) -> View {
        let certificate = self.commit_certificate.as_ref();
        certificate.map(|certificate| self.get_view_proven_by(&certificate.vote)).unwrap_or_default()
    }

    fn get_view_proven_by(&self, vote: &VoteData) -> View {
        vote.get_proven_view(self.committee.get_parameters().epoch_length)
    }

    /// Whether a certificate for `vote` ends an epoch whose last height this validator has not committed, provided that
    /// the certificate in its block is valid too.
    pub fn ends_epoch(&self, vote: &VoteData) -> bool {
        self.get_view_proven_by(vote) > vote.rank.view.max(self.get_committed_view())
    }

    /// Whether a peer that holds a certificate for `vote` has blocks that this validator needs. With the block, it can
    /// tell by itself whether the certificate commits.
    pub fn is_ahead(&self, vote: &VoteData) -> bool {
        let known_rank =
            if self.ends_epoch(vote) { self.get_commit_rank() } else { self.get_highest().vote.rank };
        vote.rank > known_rank && !self.contains_block(&vote.block)
    }

    /// Whether blocks are missing that honest validators are known to hold: those that determine the leaders
    /// of a view in which they have signed, or those of a stored lock.
    pub fn is_behind(&self) -> bool {
        let target_view = self.target.as_ref().map(|target| target.vote.rank.view).unwrap_or_default();
        let epoch = self.get_proven_view().max(target_view).epoch;
        !self.chain.has_schedule(epoch) || !self.contains_block(&self.get_highest().vote.block)
    }

    /// Whether a verified certificate shows that more than `MAX_URGENT_SYNC_BLOCK_COUNT` blocks are missing.
    pub fn is_far_behind(&self) -> bool {
        self.target.as_ref().is_some_and(|target| {
            target.vote.height.0 > self.chain.get_height().0 + MAX_URGENT_SYNC_BLOCK_COUNT
                && self.is_ahead(&target.vote)
        })
    }

    /// The certificates that prove this validator's committed height and `view`, which is its current one.
    pub fn build_sync_info(&self, view: View) -> SyncInfo {
        let highest_certificate = self.get_highest().clone();
        // The highest certificate's block may carry a forged certificate, so only the commit's own proves a new epoch.
        let is_commit_implied = highest_certificate.vote.get_committed_height().is_some()
            && (self.get_committed_view() <= highest_certificate.vote.rank.view
                || self.get_commit_rank() == highest_certificate.vote.rank);
        SyncInfo {
            highest_certificate,
            commit_certificate: if is_commit_implied { None } else { self.commit_certificate.clone() },
            timeout_certificate: self.get_timeout_certificate(view).cloned(),
        }
    }

    /// The timeout certificate that starts `view` or a later one, unless a quorum certificate proves as much.
    pub fn get_timeout_certificate(&self, view: View) -> Option<&TimeoutCertificate> {
        let certificate = self.safety.get_state().timeout_certificate.as_ref();
        certificate.filter(|certificate| certificate.view.get_next_attempt() >= view)
    }

    /// Verifies `certificate` if it proves a later view.
    pub fn accept_timeout_certificate(
        &mut self,
        certificate: &TimeoutCertificate,
    ) -> Result<(), CertificateError> {
        if certificate.view >= self.get_proven_view() {
            self.apply_timeout_certificate(certificate.verify_quorum(&self.committee)?);
        }
        Ok(())
    }

    pub fn apply_timeout_certificate(&mut self, certificate: Verified<TimeoutCertificate>) {
        self.safety.record_timeout_certificate(certificate);
    }

    /// Whether a check of `certificate` can tell anything new. If so and it is valid, it cannot do so twice.
    pub fn is_informative(&self, certificate: &QuorumCertificate) -> bool {
        let vote = &certificate.vote;
        match self.tree.get_node(&vote.block) {
            Some(node) => {
                vote.rank > self.safety.get_highest_vote().rank
                    || (self.ends_epoch(vote) && node.is_parent_certified != Some(false))
            }
            None => {
                let is_highest = self.target.as_ref().is_none_or(|target| vote.rank > target.vote.rank);
                self.is_ahead(vote)
                    && (is_highest || self.get_view_proven_by(vote) > self.highest_claimed_view)
            }
        }
    }

    /// Verifies `certificate`, unless it is byte for byte a verified one, and applies it.
    pub fn accept_certificate(
        &mut self,
        certificate: &QuorumCertificate,
        effects: &mut Effects,
    ) -> Result<(), CertificateError> {
        let is_verified = certificate == self.get_highest() || self.target.as_deref() == Some(certificate);
        let certificate = if is_verified {
            Verified::assume_verified(certificate.clone())
        } else if self.ends_epoch(&certificate.vote)
            && let Some(certificate) = self.verify_with_parent(certificate)
        {
            certificate
        } else {
            certificate.verify_quorum(&self.committee)?
        };
        self.apply_certificate(certificate, effects);
        Ok(())
    }

    /// Verifies both certificates of a commit proof in one pairing check. `None` if either is invalid, or if
    /// only `certificate` needs a check.
    fn verify_with_parent(&mut self, certificate: &QuorumCertificate) -> Option<Verified<QuorumCertificate>> {
        let node = self.tree.get_node_mut(&certificate.vote.block)?;
        let parent = &node.block.parent_certificate;
        if certificate.vote.get_committed_height() <= Some(self.chain.get_height())
            || node.is_parent_certified.is_some()
            || parent == self.safety.get_highest_certificate()
        {
            return None;
        }
        let certificate = certificate.verify_with_parent(parent, &self.committee)?;
        node.is_parent_certified = Some(true);
        Some(certificate)
    }

    /// Records `certificate`, and commits if that needs no further pairing check or ends the epoch.
    pub fn apply_certificate(&mut self, certificate: Verified<QuorumCertificate>, effects: &mut Effects) {
        if self.safety.indicates_rollback(&certificate) {
            self.safety.mark_state_lost(effects);
        }
        let vote = certificate.vote;
        self.highest_claimed_view = self.highest_claimed_view.max(self.get_view_proven_by(&vote));
        let Some(node) = self.tree.get_node_mut(&vote.block) else {
            if self.target.as_ref().is_none_or(|target| vote.rank > target.vote.rank) {
                self.target = Some(certificate);
            }
            return;
        };
        if node.block.parent_certificate == *self.safety.get_highest_certificate() {
            node.is_parent_certified = Some(true);
        }
        let is_free = node.is_parent_certified.is_some();
        self.safety.record_certificate(&certificate, effects);
        if is_free || self.ends_epoch(&vote) {
            self.commit_with(&certificate, effects);
        }
    }

    /// Of the stored blocks with batches at the height after the highest certificate.
    pub fn count_uncertified_copies(&self) -> usize {
        self.tree.count_batch_blocks(self.get_highest().vote.height.get_next())
    }

    /// Adds a block to the tree and to the log, if it is new and its parent is known.
    pub fn store_block(&mut self, hash: Digest, block: &Block, effects: &mut Effects) {
        if self.tree.insert_block(&self.chain, hash, block) {
            effects.append_record(LogRecord::Block(block.clone()));
        }
    }

    /// Verifies and commits `segment`, if it extends the chain.
    pub fn accept_segment(
        &mut self,
        segment: &CommittedSegment,
        effects: &mut Effects,
    ) -> Result<(), SegmentError> {
        let next_height = self.chain.get_height().get_next();
        let has_gap = segment.blocks.first().is_some_and(|block| block.get_height() > next_height);
        if has_gap || segment.proof.get_committed_height() < next_height {
            return Ok(());
        }
        segment.verify_commit(&self.committee)?;
        let CommitProof { child, certificate } = &segment.proof;
        self.store_certified_blocks(segment.blocks.iter().chain([child]), effects);
        if let Some(node) = self.tree.get_node_mut(&certificate.vote.block) {
            node.is_parent_certified = Some(true);
        }
        self.apply_certificate(Verified::assume_verified(certificate.clone()), effects);
        Ok(())
    }

    /// Those of `blocks` that link a stored block to the missing one of `vote`, oldest first.
    fn find_branch<'a>(
        &self,
        blocks: impl DoubleEndedIterator<Item = &'a Block>,
        vote: &VoteData,
    ) -> Option<Vec<&'a Block>> {
        let mut blocks = blocks.rev().skip_while(|block| block.get_height() > vote.height);
        let (mut branch, mut hash) = (Vec::new(), vote.block);
        while !self.contains_block(&hash) {
            let block = blocks.next().filter(|block| block.compute_hash() == hash)?;
            branch.push(block);
            hash = block.get_parent();
        }
        branch.reverse();
        (!branch.is_empty()).then_some(branch)
    }

    /// Stores those of `blocks` that link a stored block to the missing one that `certificate` certifies.
    pub fn accept_branch(
        &mut self,
        blocks: &[Block],
        certificate: &QuorumCertificate,
        effects: &mut Effects,
    ) -> Result<(), CertificateError> {
        if let Some(branch) = self.find_branch(blocks.iter(), &certificate.vote) {
            self.accept_certificate(certificate, effects)?;
            self.store_certified_blocks(branch, effects);
            self.apply_certificate(Verified::assume_verified(certificate.clone()), effects);
        }
        Ok(())
    }

    /// The same for the highest verified certificate whose block is missing, which takes no further check of it.
    pub fn accept_target_branch<'a>(
        &mut self,
        blocks: impl DoubleEndedIterator<Item = &'a Block>,
        effects: &mut Effects,
    ) {
        if let Some(target) = self.target.clone()
            && let Some(branch) = self.find_branch(blocks, &target.vote)
        {
            self.store_certified_blocks(branch, effects);
            self.apply_certificate(target, effects);
        }
    }

    /// `blocks` must be a hash chain that ends in a block with a verified certificate.
    fn store_certified_blocks<'a>(
        &mut self,
        blocks: impl IntoIterator<Item = &'a Block>,
        effects: &mut Effects,
    ) {
        for block in blocks {
            let certificate = &block.parent_certificate;
            if self.safety.indicates_rollback(certificate)
                && certificate.verify_quorum(&self.committee).is_ok()
            {
                self.safety.mark_state_lost(effects);
            }
            self.store_block(block.compute_hash(), block, effects);
        }
    }

    /// Verifies the deferred certificates above `rank` from the highest down, until one is valid.
    pub fn verify_deferred_above(&mut self, rank: Rank, effects: &mut Effects) {
        if let Some(certificate) = self.safety.verify_deferred_above(rank, effects) {
            self.apply_certificate(certificate, effects);
        }
    }

    pub fn verify_deferred(&mut self, effects: &mut Effects) {
        self.verify_deferred_above(Rank::default(), effects);
    }

    /// Brings the committed chain up to date, normally with one pairing check. Returns whether it has grown.
    pub fn verify_commit(&mut self, effects: &mut Effects) -> bool {
        let previous_height = self.chain.get_height();
        let deferred = self.safety.get_highest_deferred().cloned();
        if let Some(certificate) = deferred.and_then(|certificate| self.verify_with_parent(&certificate)) {
            self.apply_certificate(certificate, effects);
        }
        self.verify_deferred(effects);
        self.commit_with(&Verified::assume_verified(self.get_highest().clone()), effects);
        self.chain.get_height() > previous_height
    }

    fn commit_with(&mut self, certificate: &Verified<QuorumCertificate>, effects: &mut Effects) {
        if certificate.vote.get_committed_height() > Some(self.chain.get_height())
            && let Some(proof) = self.verify_proof(certificate)
        {
            self.commit_blocks(proof, effects);
        }
    }

    /// The voters of a block are locked on its parent only if the block carries a valid certificate for it.
    fn verify_proof(&mut self, certificate: &Verified<QuorumCertificate>) -> Option<Verified<CommitProof>> {
        let node = self.tree.get_node_mut(&certificate.vote.block)?;
        let verify_parent = || node.block.parent_certificate.verify_quorum(&self.committee).is_ok();
        let is_parent_certified = *node.is_parent_certified.get_or_insert_with(verify_parent);
        let build_proof =
            || CommitProof { child: node.block.clone(), certificate: QuorumCertificate::clone(certificate) };
        is_parent_certified.then(|| Verified::assume_verified(build_proof()))
    }

    fn commit_blocks(&mut self, proof: Verified<CommitProof>, effects: &mut Effects) {
        self.safety.record_commit(&proof);
        let proof = proof.into_inner();
        let blocks: Vec<Block> =
            self.find_path(proof.child.get_parent()).into_iter().flatten().cloned().collect();
        blocks.iter().for_each(|block| self.chain.append_block(block));
        self.tree.prune_blocks(&self.chain);
        self.commit_certificate = Some(proof.certificate.clone());
        effects.append_record(LogRecord::Commit(proof.certificate.clone()));
        self.new_commits.push(CommittedSegment { blocks, proof });
    }
}
