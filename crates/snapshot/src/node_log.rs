//! The log of one stopped node.

use std::io::ErrorKind;

use anyhow::{Result, bail};
use wildgate_directory::data_dir::DataDir;
use wildgate_directory::role::Role;
use wildgate_storage::{LogReader, StorageError};
use wildgate_types::{Block, Committee, Digest, Height, History, Peer, QuorumCertificate, Recovery};

pub(crate) struct NodeLog {
    pub owner: Peer,
    pub reader: LogReader,
    /// The highest valid one.
    pub certificate: Option<QuorumCertificate>,
    /// Parents first.
    pub uncommitted_blocks: Vec<Block>,
}

impl NodeLog {
    /// `None` for a log that is absent or destroyed, which its node replaces. One that its node would refuse is an
    /// error, because it may have shards that the others lack.
    pub fn open_log(committee: &Committee, data_dir: &DataDir, owner: Peer) -> Result<Option<Self>> {
        let directory = data_dir.get_node_dir(owner);
        let reader = match LogReader::open_with_index_file(&directory, committee.get_network_id()) {
            Ok(reader) => reader,
            Err(StorageError::Io { cause, .. }) if cause.kind() == ErrorKind::NotFound => return Ok(None),
            Err(StorageError::CorruptHeader { .. }) => return Ok(None),
            Err(error) => {
                let (role, index) = Role::split_identity(owner);
                bail!("{role} {index} failed at start-up: {error}")
            }
        };
        let uncommitted_blocks = reader.list_uncommitted_blocks();
        let mut certificates: Vec<_> = (uncommitted_blocks.iter())
            .map(|block| block.parent_certificate.clone())
            .chain(reader.get_voting_state().map(|state| state.highest_certificate))
            .chain(reader.get_latest_proof().map(|proof| proof.certificate))
            .collect();
        certificates.sort_by_key(|certificate| certificate.vote.rank);
        let certificate =
            certificates.into_iter().rfind(|certificate| certificate.verify_quorum(committee).is_ok());
        Ok(Some(Self { owner, reader, certificate, uncommitted_blocks }))
    }

    pub fn has_voting_state(&self) -> bool {
        self.reader.get_voting_state().is_some_and(|state| state.recovery != Recovery::Unbounded)
    }

    pub fn get_certified_height(&self) -> Height {
        self.certificate.as_ref().map_or(Height(0), |certificate| certificate.vote.height)
    }

    /// The block with `hash`, committed or not.
    pub fn find_block(&self, height: Height, hash: Digest) -> Option<Block> {
        let is_match = |block: &Block| block.get_height() == height && block.compute_hash() == hash;
        let uncommitted_block = self.uncommitted_blocks.iter().find(|block| is_match(block)).cloned();
        uncommitted_block.or_else(|| self.reader.read_block(height).filter(is_match))
    }
}
