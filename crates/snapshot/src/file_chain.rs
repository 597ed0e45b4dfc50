//! The chain in a snapshot file: the certificate of the last commit proof, then each block up to the certified one.

use std::io::{Read, Write};

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use wildgate_control::snapshot::{SnapshotManifest, SnapshotWriter};
use wildgate_types::{Committee, QuorumCertificate};

use crate::chain::{Chain, FullBlock};

/// `blocks` starts after the first prefix of `manifest`, and ends with the block of `commit_certificate`.
pub fn write_snapshot(
    output: &mut dyn Write,
    manifest: &SnapshotManifest,
    commit_certificate: Option<&QuorumCertificate>,
    blocks: impl Iterator<Item = Result<FullBlock>>,
) -> Result<()> {
    const FAILURE: &str = "cannot write the snapshot";
    let mut writer = SnapshotWriter::new(output, manifest).context(FAILURE)?;
    commit_certificate.serialize(&mut writer).context(FAILURE)?;
    for block in blocks {
        block?.serialize(&mut writer).context(FAILURE)?;
    }
    writer.write_checksum().context(FAILURE)
}

pub(crate) fn read_file_chain<'a>(
    committee: &Committee,
    mut input: impl Read + Send + 'a,
) -> Result<Chain<'a>> {
    let commit_certificate = Option::<QuorumCertificate>::deserialize_reader(&mut input)?;
    Ok(Chain {
        highest_certificate: (commit_certificate.clone())
            .unwrap_or_else(|| QuorumCertificate::create_genesis(committee).into_inner()),
        commit_certificate,
        read_block: Box::new(move |_| Ok(FullBlock::deserialize_reader(&mut input)?)),
    })
}
