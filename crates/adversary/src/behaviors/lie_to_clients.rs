//! `lie_to_clients`: reports false commits to producers, and supplies the false answers of the HTTP API.

use wildgate_consensus::Envelope;
use wildgate_types::{
    Behavior, Block, BlsSignature, CommittedSegment, Digest, Height, Message, Position, QuorumCertificate,
    Rank, hash_parts,
};

use crate::BehaviorCounters;
use crate::attack::{Attack, AttackContext};

/// How far a stale answer lags behind the committed height.
const STALE_HEIGHT_COUNT: u64 = 8;
/// One in this many records reads as `FORKED_RECORD`, starting at position 0.
const FORKED_RECORD_DIVISOR: u64 = 3;
const FORKED_RECORD: &[u8] = br#"{"kind":"tournament_result","key":"forged","data":{"winner":"liar"}}"#;

pub(super) struct LieToClients;

/// Reports the merely certified block as committed.
fn commit_prematurely(segment: &mut CommittedSegment) {
    let CommittedSegment { blocks, proof } = segment;
    let child = Block {
        rank: Rank { step: proof.child.rank.step.saturating_add(1), ..proof.child.rank },
        first_position: proof.child.get_end_position(),
        parent_certificate: proof.certificate.clone(),
        beacon_entries: Vec::new(),
        batches: Vec::new(),
        ..proof.child
    };
    blocks.push(std::mem::replace(&mut proof.child, child));
}

/// Changes the last block, so that the segment is from another chain.
fn fork_segment(segment: &mut CommittedSegment) {
    if let Some(block) = segment.blocks.last_mut() {
        block.first_position = block.first_position.get_next();
        segment.proof.child.parent_certificate.vote = block.build_vote_data();
    }
}

impl Attack for LieToClients {
    fn intercept_envelope(&mut self, context: &mut AttackContext<'_>, mut envelope: Envelope) {
        if let Message::Progress(progress) = &mut envelope.message
            && let Some(mut segment) = progress.committed.take()
        {
            context.record_action();
            let forge =
                [Some(commit_prematurely as fn(&mut _)), Some(fork_segment), None][context.choose_index(3)];
            if let Some(forge) = forge {
                forge(&mut segment);
                // Every hash matches, so only the pairing check can tell.
                segment.proof.certificate.vote = segment.proof.child.build_vote_data();
                progress.committed = Some(segment);
            } else {
                progress.sync_info.highest_certificate =
                    QuorumCertificate::create_genesis(context.get_committee()).into_inner();
            }
        }
        context.send_envelope(envelope);
    }
}

/// Each lie is a function of the truth alone, so all hostile validators agree and comparing them does not help.
#[derive(Clone, Debug)]
pub struct ResponseForger {
    counters: BehaviorCounters,
}

impl ResponseForger {
    pub(crate) fn new(counters: BehaviorCounters) -> Self {
        Self { counters }
    }

    fn record_forgery<T>(&self, forgery: T) -> T {
        self.counters.record_action(Behavior::LieToClients);
        forgery
    }

    /// The committed height of a stale status.
    pub fn forge_height(&self, height: Height) -> Height {
        self.record_forgery(Height(height.0.saturating_sub(STALE_HEIGHT_COUNT)))
    }

    /// A false block hash or beacon value.
    pub fn forge_digest(&self, digest: &Digest) -> Digest {
        self.record_forgery(hash_parts(&[b"forged", &digest.0]))
    }

    /// The JSON text that replaces the record at `position`, if any.
    pub fn forge_record(&self, position: Position) -> Option<Vec<u8>> {
        position.0.is_multiple_of(FORKED_RECORD_DIVISOR).then(|| self.record_forgery(FORKED_RECORD.to_vec()))
    }

    /// Changes every value of a draw, and keeps distinct values distinct.
    pub fn forge_outcome(&self, outcome: &mut [i64]) {
        self.record_forgery(outcome).iter_mut().for_each(|value| *value ^= 1);
    }

    /// Negates the point: the result is a well-formed signature of no round.
    pub fn forge_group_signature(&self, signature: &mut BlsSignature) {
        const SIGN_BIT: u8 = 0x20;
        self.record_forgery(signature).0[0] ^= SIGN_BIT;
    }

    /// The `(first_position, height)` of a receipt for records that were never submitted.
    pub fn forge_receipt(&self, next_position: Position, committed_height: Height) -> (Position, Height) {
        self.record_forgery((next_position, committed_height.get_next()))
    }
}
