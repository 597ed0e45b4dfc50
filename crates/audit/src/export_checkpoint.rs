//! The checkpoint of an export. No block proves it, so the exporter signs it, and the audit also checks its contents.

use std::sync::Arc;

use anyhow::{Context, ensure};
use wildgate_consensus::Checkpoint;
use wildgate_control::{DataDir, KeyFile};
use wildgate_types::{
    CHECKPOINT_PART_BYTES, Committee, Digest, Domain, Ed25519Signature, Ed25519Signer, Peer, ProducerId,
    hash_value,
};

use crate::export::ChainLine;

/// The last writer of genesis, whose key every directory has.
pub fn get_auditor(committee: &Committee) -> ProducerId {
    ProducerId(committee.get_genesis().writers.len().saturating_sub(1) as _)
}

fn hash_checkpoint(committee: &Committee, checkpoint: &[u8]) -> Digest {
    hash_value(Domain::Checkpoint, &(committee.get_network_id(), checkpoint))
}

/// The parts of `checkpoint`, and then their signature.
pub fn build_checkpoint_lines(
    committee: &Committee,
    data_dir: &DataDir,
    checkpoint: &[u8],
) -> anyhow::Result<Vec<ChainLine<'static>>> {
    let path = data_dir.get_key_path(Peer::Producer(get_auditor(committee)));
    let keys = KeyFile::read_from(&path).context("cannot sign the export's checkpoint")?.keys;
    let signature = Ed25519Signer::new(&keys.ed25519).sign_digest(&hash_checkpoint(committee, checkpoint));
    ensure!(
        is_signed(committee, checkpoint, &signature),
        "{} is not a key of this network; restore it from a backup",
        path.display()
    );
    let parts =
        checkpoint.chunks(CHECKPOINT_PART_BYTES).map(|part| ChainLine::Checkpoint { part: part.to_vec() });
    Ok(parts.chain([ChainLine::CheckpointSignature { signature }]).collect())
}

fn is_signed(committee: &Committee, checkpoint: &[u8], signature: &Ed25519Signature) -> bool {
    let digest = hash_checkpoint(committee, checkpoint);
    committee.get_scheme().verify_writer(get_auditor(committee), &digest, signature)
}

/// Even a checkpoint with a valid `signature` cannot choose the outcome of a later draw, if it passes.
pub fn verify_checkpoint(
    committee: &Arc<Committee>,
    checkpoint: &[u8],
    signature: Option<&Ed25519Signature>,
) -> anyhow::Result<()> {
    ensure!(
        signature.is_none_or(|signature| is_signed(committee, checkpoint, signature)),
        "it does not match the signature of writer {}",
        get_auditor(committee)
    );
    let Checkpoint { chain, .. } = Checkpoint::decode_state(committee.clone(), None, checkpoint)?;
    ensure!(chain.get_height().0 > 0, "it is at height 0, where genesis determines the state");
    Ok(chain.get_ledger().verify_round_signatures(committee)?)
}
