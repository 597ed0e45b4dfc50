//! Everything that was signed on the network, and the certificates that the hostile validators can form from it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use wildgate_simulator::CheapSigner;
use wildgate_types::*;

type Shares = BTreeMap<ValidatorIndex, BlsSignature>;

/// The certified blocks of a run, which show what the fuzzer reached.
#[derive(Debug, Default)]
pub struct Coverage {
    pub commit_proof_count: usize,
    pub forged_parent_count: usize,
    pub hostile_batch_count: usize,
    pub hostile_entry_count: usize,
}

pub struct Traffic {
    pub committee: Arc<Committee>,
    /// Validators `0..hostile_count` are hostile, and sign anything.
    pub hostile_count: u16,
    pub blocks: BTreeMap<Digest, Block>,
    /// In order of first appearance.
    pub block_hashes: Vec<Digest>,
    pub last_votes: BTreeMap<ValidatorIndex, Digest>,
    pub nonces: BTreeMap<ValidatorIndex, u64>,
    pub batches: BTreeMap<BatchNumber, Batch>,
    pub attestations: BTreeMap<Round, BTreeMap<OperatorIndex, BeaconAttestation>>,
    /// The blocks whose batches or beacon entries break a rule, with that rule.
    pub invalid_blocks: BTreeMap<Digest, &'static str>,
    votes: BTreeMap<Digest, Shares>,
    timeouts: BTreeMap<View, Shares>,
    /// The validators that were sent their valid shard of each batch of a block.
    shard_holders: BTreeSet<(Digest, ValidatorIndex)>,
    /// The validators that were sent a block in a bundle.
    learners: BTreeSet<(Digest, ValidatorIndex)>,
}

impl Traffic {
    pub fn new(committee: Arc<Committee>, hostile_count: u16) -> Self {
        Self {
            committee,
            hostile_count,
            blocks: BTreeMap::new(),
            block_hashes: Vec::new(),
            last_votes: BTreeMap::new(),
            nonces: BTreeMap::new(),
            batches: BTreeMap::new(),
            attestations: BTreeMap::new(),
            invalid_blocks: BTreeMap::new(),
            votes: BTreeMap::new(),
            timeouts: BTreeMap::new(),
            shard_holders: BTreeSet::new(),
            learners: BTreeSet::new(),
        }
    }

    pub fn record_message(&mut self, sender: Peer, recipient: ValidatorIndex, message: &Message) {
        match (sender, message) {
            (Peer::Validator(sender), Message::Proposal(proposal)) => {
                self.record_proposal(sender, recipient, proposal)
            }
            (Peer::Validator(sender), Message::ProposalBundle(proposals)) => {
                for proposal in proposals {
                    self.record_proposal(sender, recipient, proposal);
                    let hash = proposal.block.compute_hash();
                    self.last_votes.insert(recipient, hash);
                    self.learners.insert((hash, recipient));
                }
            }
            (Peer::Validator(sender), Message::Vote(vote)) => {
                self.record_vote(sender, vote.data.block, vote.signature)
            }
            (Peer::Validator(sender), Message::Timeout(timeout)) => {
                self.timeouts.entry(timeout.view).or_default().insert(sender, timeout.signature);
            }
            (Peer::Validator(sender), Message::StatusRequest { nonce }) => {
                self.nonces.insert(sender, *nonce);
            }
            (_, Message::Batch(batch)) => {
                self.batches.insert(batch.signed_header.header.number, batch.clone());
            }
            (Peer::Operator(operator), Message::Attestation(attestation, _)) => {
                self.attestations.entry(attestation.round).or_default().insert(operator, *attestation);
            }
            _ => {}
        }
    }

    fn record_proposal(&mut self, sender: ValidatorIndex, recipient: ValidatorIndex, proposal: &Proposal) {
        let (block, hash) = (&proposal.block, proposal.block.compute_hash());
        if self.blocks.insert(hash, block.clone()).is_none() {
            self.block_hashes.push(hash);
        }
        self.record_vote(sender, hash, proposal.signature);
        self.shard_holders.insert((hash, sender));
        let is_valid =
            |(header, shard): (_, &Shard)| shard.verify_path(&self.committee, header, recipient).is_ok();
        if proposal.shards.len() >= block.batches.len()
            && block.list_headers().zip(&proposal.shards).all(is_valid)
        {
            self.shard_holders.insert((hash, recipient));
        }
    }

    fn record_vote(&mut self, voter: ValidatorIndex, hash: Digest, signature: BlsSignature) {
        self.votes.entry(hash).or_default().insert(voter, signature);
        self.last_votes.insert(voter, hash);
    }

    /// Starts with the block of `hash`.
    pub fn list_ancestors(&self, hash: Digest) -> impl Iterator<Item = &Block> {
        std::iter::successors(self.blocks.get(&hash), |block| self.blocks.get(&block.get_parent()))
    }

    fn aggregate_shares(
        &self,
        message: Digest,
        shares: Option<&Shares>,
        required_count: usize,
    ) -> Option<AggregateSignature> {
        let mut shares = shares.cloned().unwrap_or_default();
        let hostile = (0..self.hostile_count).map(ValidatorIndex);
        shares.extend(hostile.map(|signer| (signer, CheapSigner(signer).sign_share(&message))));
        let signers = SignerSet::new(self.committee.get_validator_count(), shares.keys().copied());
        let signatures: Vec<_> = shares.into_values().collect();
        let signature = self.committee.get_scheme().aggregate_shares(&signatures)?;
        (signatures.len() >= required_count).then_some(AggregateSignature { signers, signature })
    }

    pub fn find_certificate(&self, hash: Digest) -> Option<QuorumCertificate> {
        let vote = self.blocks.get(&hash)?.build_vote_data();
        let (message, quorum) = (vote.hash_message(&self.committee), self.committee.get_quorum());
        Some(QuorumCertificate {
            vote,
            aggregate: self.aggregate_shares(message, self.votes.get(&hash), quorum)?,
        })
    }

    pub fn find_timeouts(&self, view: View, required_count: usize) -> Option<TimeoutCertificate> {
        let message = TimeoutCertificate::hash_message(&self.committee, view);
        let aggregate = self.aggregate_shares(message, self.timeouts.get(&view), required_count)?;
        Some(TimeoutCertificate { view, aggregate })
    }

    /// No honest validator may vote for a block with invalid contents, or without its shards.
    pub fn check_votes(&self) -> Result<(), String> {
        for (hash, block) in &self.blocks {
            for &voter in self.votes[hash].keys().filter(|voter| voter.0 >= self.hostile_count) {
                if let Some(defect) = self.invalid_blocks.get(hash) {
                    return Err(format!("validator {voter} voted for {defect} at rank {}", block.rank));
                }
                if !block.batches.is_empty() && !self.shard_holders.contains(&(*hash, voter)) {
                    return Err(format!("validator {voter} voted at rank {} without its shards", block.rank));
                }
            }
        }
        Ok(())
    }

    /// Checks every certificate and commit proof that the signed votes allow, whether or not a node formed it.
    pub fn check_certificates(&self, coverage: &mut Coverage) -> Result<(), String> {
        let mut certified: Vec<_> =
            self.block_hashes.iter().filter_map(|&hash| Some(self.find_certificate(hash)?.vote)).collect();
        certified.sort_by_key(|vote| vote.rank);
        if let Some(pair) = certified.windows(2).find(|pair| pair[0].rank == pair[1].rank) {
            return Err(format!("two certified blocks of rank {}", pair[0].rank));
        }
        let mut committed = None;
        for vote in certified {
            let block = &self.blocks[&vote.block];
            self.check_ancestors(&vote, committed)?;
            if block.parent_certificate.verify_quorum(&self.committee).is_err() {
                coverage.forged_parent_count += 1;
            } else if vote.get_committed_height().is_some() {
                committed = Some(block.parent_certificate.vote);
                coverage.commit_proof_count += 1;
            }
            if block.proposer.0 < self.hostile_count {
                coverage.hostile_batch_count += block.batches.len();
                coverage.hostile_entry_count += block.beacon_entries.len();
            }
        }
        Ok(())
    }

    /// The hostile validators, the voters of the parent of `child`, and its learners that voted for `child`. For those,
    /// the invariant `durable` checks that the parent and its shards were fsynced.
    fn count_parent_holders(&self, child: &VoteData) -> usize {
        let has_voted =
            |hash, validator| self.votes.get(&hash).is_some_and(|votes| votes.contains_key(&validator));
        let is_supporter = |&validator: &ValidatorIndex| {
            validator.0 < self.hostile_count
                || has_voted(child.parent, validator)
                || (self.learners.contains(&(child.parent, validator)) && has_voted(child.block, validator))
        };
        self.committee.list_validators().filter(is_supporter).count()
    }

    fn check_ancestors(&self, certified: &VoteData, committed: Option<VoteData>) -> Result<(), String> {
        let rank = certified.rank;
        if let Some(committed) = committed {
            let ancestor =
                self.list_ancestors(certified.block).find(|block| block.get_height() == committed.height);
            if ancestor.map(Block::compute_hash) != Some(committed.block) {
                return Err(format!(
                    "certified rank {rank} does not extend committed rank {}",
                    committed.rank
                ));
            }
        }
        if certified.height > Height(1) && self.count_parent_holders(certified) < self.committee.get_quorum()
        {
            return Err(format!(
                "the parent of certified rank {rank} has fewer than n - 2f honest voters and learners"
            ));
        }
        Ok(())
    }
}
