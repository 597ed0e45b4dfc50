//! The first pass: genesis, certificates, links, producer streams, beacon entries and leaders.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Context as _;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use wildgate_api::{BeaconState, Draw, HeightSummary};
use wildgate_beacon::{BeaconLedger, DrawRequest};
use wildgate_consensus::{BlockError, Checkpoint, LightClient, get_schedule_seed};
use wildgate_types::counts::format_count;
use wildgate_types::{
    Block, CertificateError, ChainTotals, CommitProof, Committee, Digest, Epoch, FormatVersion, Genesis,
    GenesisError, Height, Position, QuorumCertificate, ValidatorIndex, View,
};

use crate::export::ExportedDraw;
use crate::report::AuditError;
use crate::{AuditReport, LeaderTotals, Promise, Verdict};

/// The blocks whose certificates are verified in parallel.
const WINDOW_BLOCK_COUNT: usize = 512;

/// An unknown format version cannot be checked; any other defect makes every certificate meaningless.
pub fn verify_genesis(genesis: Genesis) -> Result<Arc<Committee>, AuditError> {
    let convert_error = |error| match error {
        GenesisError::FormatVersion(_) => AuditError::from(error),
        _ => AuditError::Violation(Promise::Saved, format!("the genesis is invalid: {error}")),
    };
    let committee = Committee::new(genesis).map_err(convert_error)?;
    committee.get_genesis().verify_keys().map_err(convert_error)?;
    Ok(Arc::new(committee))
}

/// Verifies that a quorum committed the parent of `proof.child`.
fn verify_proof(committee: &Committee, proof: &CommitProof) -> Result<(), AuditError> {
    proof.verify_commit(committee).map_err(|error| {
        let height = proof.get_committed_height();
        AuditError::Violation(
            Promise::Saved,
            format!("the commit proof of height {height} is invalid: {error}"),
        )
    })
}

fn get_broken_promise(error: &BlockError) -> Promise {
    match error {
        BlockError::Proposer { .. } => Promise::Leaders,
        BlockError::RepeatedRound(_) | BlockError::BeaconEntry(_) => Promise::Beacon,
        BlockError::Sequence { .. } | BlockError::Batch(_) => Promise::Integrity,
        _ => Promise::Agreement,
    }
}

/// What the first pass has counted.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ChainCounts {
    /// Of the epochs before `last_attempts`.
    earlier_leaders: LeaderTotals,
    /// The highest attempt of each further epoch that committed a block.
    last_attempts: BTreeMap<Epoch, u32>,
    missing_height_count: u64,
    /// Invalid signatures that hostile leaders put in their blocks; later certificates cover those heights.
    forged_certificate_count: u64,
}

/// A chain whose blocks are all verified. It keeps the blocks with batches for the second pass.
pub struct VerifiedChain {
    light_client: LightClient,
    totals: ChainTotals,
    /// That of the checkpoint which the chain continues; 0 for genesis.
    start_height: Height,
    /// By height, from `start_height`.
    hashes: Vec<Digest>,
    batch_blocks: Vec<Block>,
    counts: ChainCounts,
}

impl VerifiedChain {
    /// The chain at genesis, or at the encoded `checkpoint` with its `counts`.
    pub fn new(
        committee: &Arc<Committee>,
        checkpoint: Option<&[u8]>,
        counts: ChainCounts,
    ) -> anyhow::Result<Self> {
        let Checkpoint { chain, totals } = match checkpoint {
            Some(bytes) => Checkpoint::decode_state(committee.clone(), None, bytes)
                .context("the checkpoint is invalid")?,
            None => Checkpoint::new(committee.clone(), None),
        };
        Ok(Self {
            totals,
            start_height: chain.get_height(),
            hashes: vec![chain.get_hash()],
            light_client: LightClient::from_chain(chain, View::default()),
            batch_blocks: Vec::new(),
            counts,
        })
    }

    /// Reads the heights that `proof` commits in ascending order, and passes each to `visit_block`
    /// once it is verified, together with the attachment that `read_block` returned for it.
    pub fn verify_blocks<Attachment: Sync>(
        self,
        proof: Option<&CommitProof>,
        mut read_block: impl FnMut(Height) -> Result<(Block, Attachment), AuditError>,
        mut visit_block: impl FnMut(&Block, HeightSummary, &Attachment) -> Result<(), AuditError>,
    ) -> Result<Self, AuditError> {
        let (committee, mut chain) = (&self.light_client.get_chain().get_committee().clone(), self);
        let end_height = proof.map_or(Height(0), CommitProof::get_committed_height);
        if chain.start_height > Height(0) && end_height <= chain.start_height {
            let detail = format!(
                "the chain ends at height {end_height}, and not above its checkpoint at height {}",
                chain.start_height
            );
            return Err(AuditError::Violation(Promise::Saved, detail));
        }
        let Some(proof) = proof else { return Ok(chain) };
        verify_proof(committee, proof)?;
        let mut heights = (chain.start_height.0 + 1..=end_height.0).map(Height).peekable();
        let mut window: Vec<(Block, Attachment)> = Vec::new();
        let mut unconfirmed_failure = None;
        while heights.peek().is_some() {
            for height in heights.by_ref().take(WINDOW_BLOCK_COUNT) {
                window.push(read_block(height)?);
            }
            // A block's certificate is in its child, so the window's last block waits for the next window.
            let last_child = heights.peek().is_none().then_some(&proof.child);
            let children = window.iter().skip(1).map(|(block, _)| block).chain(last_child);
            let children: Vec<_> = children.collect();
            let results: Vec<_> =
                children.par_iter().map(|child| child.parent_certificate.verify_quorum(committee)).collect();
            for (((block, attachment), child), result) in window.iter().zip(children).zip(results) {
                // An invalid signature was altered, unless the next certificate covers the block that carries it.
                let previous_failure = unconfirmed_failure.take();
                unconfirmed_failure = chain.check_certificate(result.err())?;
                let summary =
                    chain.append_block(block, &child.parent_certificate, unconfirmed_failure.is_some());
                let summary = summary
                    .map_err(|failure| previous_failure.or(unconfirmed_failure.take()).unwrap_or(failure))?;
                visit_block(block, summary, attachment)?;
            }
            window.drain(..window.len() - 1);
        }
        Ok(chain)
    }

    /// `error` is that of the next height's certificate. Returns the failure to report if the block that carries it turns
    /// out not to be the one that was committed.
    fn check_certificate(
        &mut self,
        error: Option<CertificateError>,
    ) -> Result<Option<AuditError>, AuditError> {
        let Some(error) = error else { return Ok(None) };
        // Not the height in the certificate, which may be the altered field.
        let height = self.get_height().get_next();
        let failure = AuditError::Violation(
            Promise::Saved,
            format!("the certificate of height {height} is invalid: {error}"),
        );
        // Voters always check the bitmap, and may defer the check of the signature at any height.
        if error != CertificateError::Signature {
            return Err(failure);
        }
        self.counts.forged_certificate_count += 1;
        Ok(Some(failure))
    }

    /// The contents are checked before the hash, because their errors name what was altered.
    fn append_block(
        &mut self,
        block: &Block,
        certificate: &QuorumCertificate,
        is_forged: bool,
    ) -> Result<HeightSummary, AuditError> {
        let height = self.get_height().get_next();
        let convert_error =
            |error| AuditError::Violation(get_broken_promise(&error), format!("height {height}: {error}"));
        self.light_client.get_chain().check_block(block).map_err(convert_error)?;
        if block.build_vote_data() != certificate.vote {
            let detail = format!(
                "height {height}: the block is not the one that its certificate names; a field, a beacon \
                 entry or a batch was altered or removed"
            );
            return Err(AuditError::Violation(Promise::Agreement, detail));
        }
        self.light_client.apply_trusted_block(block).map_err(convert_error)?;
        self.hashes.push(certificate.vote.block);
        self.totals.append_block(block);
        self.counts.last_attempts.insert(block.rank.view.epoch, block.rank.view.attempt);
        if !block.batches.is_empty() {
            self.batch_blocks.push(block.clone());
        }
        let committee = self.get_committee();
        let mut summary =
            HeightSummary::new(committee.get_parameters(), self.get_ledger(), block, certificate);
        if is_forged && committee.get_format_version() >= FormatVersion::V2 {
            summary.signer_count = committee.get_quorum() as u32;
        }
        self.counts.missing_height_count += u64::from(summary.beacon == BeaconState::Missing);
        Ok(summary)
    }

    /// The encoded checkpoint at the chain's height, and the counts with which a later audit continues from it.
    pub fn encode_end(&self, hostile_validators: &[ValidatorIndex]) -> (Vec<u8>, ChainCounts) {
        let mut counts = self.counts.clone();
        let last_epoch = counts.last_attempts.pop_last();
        counts.earlier_leaders = self.count_turns(&counts, Some(hostile_validators));
        counts.last_attempts = last_epoch.into_iter().collect();
        (Checkpoint::encode_parts(self.light_client.get_chain(), &self.totals), counts)
    }

    /// Lets the earlier draws resolve from a later block, which it does not verify: a later audit does.
    pub fn look_ahead(&mut self, block: &Block) -> anyhow::Result<()> {
        self.light_client.apply_trusted_block(block)?;
        self.hashes.push(self.light_client.get_chain().get_hash());
        Ok(())
    }

    pub fn get_start_height(&self) -> Height {
        self.start_height
    }

    pub fn get_height(&self) -> Height {
        self.light_client.get_chain().get_height()
    }

    pub fn get_committee(&self) -> &Committee {
        self.light_client.get_chain().get_committee()
    }

    /// The draw of the `record` at `position`, as an export states it.
    pub fn resolve_draw(
        &self,
        position: Position,
        height: Height,
        record: &[u8],
        request: &DrawRequest,
    ) -> ExportedDraw {
        let state = self.get_ledger().get_draw_state(request.round, position, height);
        ExportedDraw::new(
            Draw::new(position, record, request, state),
            self.get_committee().get_format_version(),
        )
    }

    pub fn get_ledger(&self) -> &BeaconLedger {
        self.light_client.get_chain().get_ledger()
    }

    pub fn get_hash(&self, height: Height) -> Option<Digest> {
        self.hashes.get(height.0.checked_sub(self.start_height.0)? as usize).copied()
    }

    pub fn list_batch_blocks(&self) -> &[Block] {
        &self.batch_blocks
    }

    fn count_turns(
        &self,
        counts: &ChainCounts,
        hostile_validators: Option<&[ValidatorIndex]>,
    ) -> LeaderTotals {
        let chain = self.light_client.get_chain();
        let (mut totals, mut hostile_turn_count) =
            (counts.earlier_leaders, counts.earlier_leaders.hostile_turn_count.unwrap_or(0));
        for (&epoch, &last_attempt) in &counts.last_attempts {
            let seed = get_schedule_seed(chain.get_committee().get_parameters(), chain.get_ledger(), epoch);
            totals.epoch_count += 1;
            totals.rotation_epoch_count += u64::from(seed.is_none());
            totals.turn_count += u64::from(last_attempt) + 1;
            if let Some((hostile, schedule)) = hostile_validators.zip(chain.compute_schedule(epoch)) {
                let leaders = (0..=last_attempt).map(|attempt| schedule.get_leader(attempt));
                hostile_turn_count += leaders.filter(|leader| hostile.contains(leader)).count() as u64;
            }
        }
        LeaderTotals { hostile_turn_count: hostile_validators.map(|_| hostile_turn_count), ..totals }
    }

    /// Adds the totals and the verdicts that the chain alone establishes.
    pub fn add_to_report(&self, report: &mut AuditReport, hostile_validators: Option<&[ValidatorIndex]>) {
        let height = self.light_client.get_chain().get_height();
        report.committed_height = height;
        report.beacon_round_count = self.get_ledger().count_rounds() as u64;
        report.missing_height_count = self.counts.missing_height_count;
        report.leaders = self.count_turns(&self.counts, hostile_validators);

        let LeaderTotals { epoch_count, rotation_epoch_count, turn_count, hostile_turn_count } =
            report.leaders;
        let hostile_turns = hostile_turn_count.map_or(String::new(), |count| {
            format!(", {count} hostile ({}%)", (100 * count + turn_count / 2) / turn_count.max(1))
        });
        let (round_count, missing_count) = (report.beacon_round_count, report.missing_height_count);
        let forgeries = match self.counts.forged_certificate_count {
            0 => String::new(),
            count => {
                format!("; {count} of them only through a descendant, as their leader forged a certificate")
            }
        };
        let (heights, rounds) = (format_count(height.0, "height"), format_count(round_count, "valid round"));
        let (epochs, turns) = (format_count(epoch_count, "epoch"), format_count(turn_count, "turn"));
        for (promise, detail) in [
            (Promise::Saved, format!("a quorum certified and committed {heights}{forgeries}")),
            (Promise::Beacon, format!("{rounds}; missing at {}", format_count(missing_count, "height"))),
            (
                Promise::Leaders,
                format!("{epochs}, {rotation_epoch_count} by rotation; {turns}{hostile_turns}"),
            ),
        ] {
            report.set_verdict(promise, Verdict::Passed, detail);
        }
    }
}
