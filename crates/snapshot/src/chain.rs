//! The chain that a restore writes, and its verification.

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use wildgate_types::{Blob, Block, CommitProof, Committee, Digest, Height, QuorumCertificate};

#[derive(BorshSerialize, BorshDeserialize)]
pub struct FullBlock {
    pub block: Block,
    /// One for each batch.
    pub payloads: Vec<Blob>,
}

/// The blocks from the first retained height to that of `highest_certificate`.
pub(crate) struct Chain<'a> {
    /// The restored validators lock on it, so its block stays in the chain.
    pub highest_certificate: QuorumCertificate,
    /// That of the last commit proof; `None` if nothing is committed.
    pub commit_certificate: Option<QuorumCertificate>,
    pub read_block: Box<dyn FnMut(Height) -> Result<FullBlock> + Send + 'a>,
}

impl Chain<'_> {
    pub fn get_committed_height(&self) -> Height {
        self.commit_certificate
            .as_ref()
            .and_then(|certificate| certificate.vote.get_committed_height())
            .unwrap_or_default()
    }

    /// Reads the child of the block with `parent_hash`. The certificate of the last block thereby covers all others.
    pub fn read_verified_block(
        &mut self,
        committee: &Committee,
        height: Height,
        parent_hash: Digest,
    ) -> Result<FullBlock> {
        let full_block = (self.read_block)(height).with_context(|| format!("cannot read height {height}"))?;
        let block = &full_block.block;
        ensure!(
            (block.get_height(), block.get_parent()) == (height, parent_hash)
                && block.batches.len() == full_block.payloads.len(),
            "the block at height {height} does not extend the chain"
        );
        if let Some(certificate) =
            self.commit_certificate.clone().filter(|commit| commit.vote.height == height)
        {
            let proof = CommitProof { child: block.clone(), certificate };
            proof.verify_commit(committee).context("the commit proof is invalid")?;
        }
        if self.highest_certificate.vote.height == height {
            ensure!(
                self.highest_certificate.vote == block.build_vote_data()
                    && self.highest_certificate.verify_quorum(committee).is_ok(),
                "the certificate of height {height} is invalid"
            );
        }
        Ok(full_block)
    }
}
