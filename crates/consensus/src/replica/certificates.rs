//! Applies certificates: they raise the lock and commit blocks.

use wildgate_types::{
    Block, CertificateError, CommitProof, CommittedSegment, Digest, Evidence, LogRecord, Message,
    QuorumCertificate, TimeoutCertificate, ValidatorIndex, Verified,
};

use super::Replica;

impl Replica {
    /// The certificates that prove this validator's lock, committed height and view.
    pub fn build_evidence(&self) -> Evidence {
        let lock = self.safety.get_lock();
        Evidence {
            highest_certificate: lock.clone(),
            commit_certificate: self
                .commit_certificate
                .clone()
                .filter(|_| lock.vote.get_committed_height().is_none()),
            timeout_certificate: self.get_timeout_certificate().cloned(),
        }
    }

    /// The highest timeout certificate, unless a quorum certificate proves a view as high.
    pub(super) fn get_timeout_certificate(&self) -> Option<&TimeoutCertificate> {
        let certificate = self.safety.get_state().timeout_certificate.as_ref();
        certificate.filter(|certificate| {
            certificate.view >= self.current.view || certificate.view.get_next_attempt() == self.current.view
        })
    }

    /// Verifies only the parts of `evidence` that are news.
    pub(super) fn handle_evidence(
        &mut self,
        sender: ValidatorIndex,
        evidence: &Evidence,
    ) -> Result<(), CertificateError> {
        for certificate in evidence.list_certificates() {
            let is_deferred = sender == self.current.leader && self.defer_certificate(certificate);
            if !is_deferred && self.is_certificate_new(certificate) {
                self.accept_certificate(sender, certificate)?;
            }
        }
        let previous_view = self.current.view;
        if let Some(certificate) = &evidence.timeout_certificate {
            self.accept_timeout_certificate(certificate)?;
        }
        self.current.is_turn_over |= sender != self.current.leader && self.is_incoming_leader();
        self.enter_proven_view();
        // The sender may have hidden the evidence from the one validator that must act on it.
        if self.current.view > previous_view && sender != self.current.leader {
            self.send_message([self.current.leader], Message::Evidence(self.build_evidence()));
        }
        Ok(())
    }

    fn is_certificate_new(&self, certificate: &QuorumCertificate) -> bool {
        let pending_height = self.pending_commit.as_ref().map(|pending| pending.vote.height);
        // A certificate from an earlier view would only make a voter refuse the leader's block.
        let is_obsolete =
            certificate.vote.rank.view < self.current.view && self.can_vote() && !self.is_leader();
        (certificate.vote.rank > self.safety.get_lock_bound() && !is_obsolete)
            || (self.ends_epoch(certificate) && Some(certificate.vote.height) > pending_height)
    }

    /// Whether `certificate` proves the end of an epoch whose last height this validator has not committed.
    fn ends_epoch(&self, certificate: &QuorumCertificate) -> bool {
        self.get_view_proven_by(certificate) > certificate.vote.rank.view.max(self.get_committed_view())
    }

    /// Verifies `certificate`, unless it is byte for byte the lock, and applies it.
    pub(super) fn accept_certificate(
        &mut self,
        sender: ValidatorIndex,
        certificate: &QuorumCertificate,
    ) -> Result<(), CertificateError> {
        if certificate != self.safety.get_lock() {
            self.apply_certificate(certificate.verify_quorum(&self.committee)?);
            self.sync.suggest_source(sender);
            self.record_pairing_check();
        }
        Ok(())
    }

    /// Raises the lock, and commits if that needs no further pairing check or ends the epoch.
    pub(super) fn apply_certificate(&mut self, certificate: Verified<QuorumCertificate>) {
        let child = self.tree.get_block(&certificate.vote.block);
        let is_parent_verified =
            child.is_some_and(|child| child.parent_certificate == *self.safety.get_lock());
        self.check_own_signature(&certificate);
        let was_recovering = self.is_recovering();
        self.safety.raise_lock(&certificate);
        if was_recovering && !self.is_recovering() {
            self.persist_recovery();
        }
        if certificate.vote.get_committed_height() <= Some(self.chain.get_height()) {
            return;
        }
        let is_higher = |pending: &Verified<QuorumCertificate>| pending.vote.height < certificate.vote.height;
        if is_parent_verified || (self.ends_epoch(&certificate) && self.verify_parent(&certificate)) {
            self.commit_blocks(&certificate);
        } else if self.ends_epoch(&certificate) && self.pending_commit.as_ref().is_none_or(is_higher) {
            self.pending_commit = Some(certificate);
        }
    }

    /// Whether the block that `certificate` certifies is known, and carries a valid certificate. Only then are
    /// its voters locked on its parent.
    pub(super) fn verify_parent(&self, certificate: &QuorumCertificate) -> bool {
        let child = self.tree.get_block(&certificate.vote.block);
        child.is_some_and(|child| child.parent_certificate.verify_quorum(&self.committee).is_ok())
    }

    /// Adds a block to the tree and to the log, if it is new and its parent is known.
    pub(super) fn store_block(&mut self, hash: Digest, block: &Block) {
        if self.tree.insert_block(&self.chain, hash, block) {
            self.output.records.push(LogRecord::Block(block.clone()));
        }
        if let Some(certificate) = self.pending_commit.take_if(|pending| pending.vote.block == hash) {
            self.apply_certificate(certificate);
        }
    }

    /// Commits the ancestors of the block that `certificate` certifies, unless some are missing.
    /// That block's own certificate for its parent must be known to be valid.
    pub(super) fn commit_blocks(&mut self, certificate: &QuorumCertificate) {
        let path = self.tree.find_path(&self.chain, certificate.vote.block);
        let mut blocks: Vec<Block> = path.into_iter().flatten().cloned().collect();
        let Some(child) = blocks.pop() else { return };
        for block in &blocks {
            self.chain.append_block(block);
            block.list_beacon_entries().for_each(|entry| self.attestations.remove_committed(entry));
        }
        self.tree.prune_blocks(&self.chain);
        self.batches.prune_batches(&self.chain);
        self.pacemaker.work.remove_committed(&self.chain);
        self.record_leader_activity(certificate.vote.rank);
        self.pacemaker.record_commit(self.now.elapsed);
        self.commit_certificate = Some(certificate.clone());
        self.pending_commit = self.pending_commit.take().filter(|pending| self.ends_epoch(pending));
        self.output.records.push(LogRecord::Commit(certificate.clone()));
        let segment =
            CommittedSegment { blocks, proof: CommitProof { child, certificate: certificate.clone() } };
        self.queue_commit_for_producers(&segment);
        self.output.committed.push(segment);
    }
}
