//! What the audit of a network reads, wherever the nodes' logs are.

use wildgate_types::{Blob, Block, CommitProof, Digest, Height, Peer};

use crate::report::AuditError;

/// The highest block that a node has committed. Its hash covers all earlier ones.
pub(crate) struct Head {
    pub owner: Peer,
    pub height: Height,
    pub hash: Digest,
}

/// The logs of a network's nodes: files on this machine, or validators on others.
pub(crate) trait NetworkLogs {
    /// The proof of the longest chain; `None` if nothing is committed.
    fn get_proof(&self) -> Option<CommitProof>;

    fn read_block(&self, height: Height) -> Option<Block>;

    /// The longest chain covers every receipt only if it reaches this height.
    fn get_receipt_height(&self) -> Height;

    /// The heads that must lie on the longest chain.
    fn get_heads(&self) -> &[Head];

    /// `false` if the validators certainly lack the shards of this block, which is above the longest chain.
    fn may_hold_uncommitted(&self, _height: Height, _hash: Digest) -> bool {
        true
    }

    /// See [`wildgate_snapshot::ArchivedRecords::find_copy_start`].
    fn find_copy_start(&self) -> anyhow::Result<(Height, Option<String>)> {
        Ok((Height(0), None))
    }

    /// The payload of each batch of `blocks`, restored from verified shards. Where release 0.5.0 has removed those, it is
    /// the archive's copy.
    fn restore_payloads(&self, blocks: &[Block]) -> Result<Vec<Blob>, AuditError>;
}
