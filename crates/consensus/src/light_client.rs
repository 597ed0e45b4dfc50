//! A light client: tracks the committed chain, the view and its leader from untrusted reports.

use std::sync::Arc;

use wildgate_types::{
    Block, CertificateError, CommittedSegment, Committee, Height, QuorumCertificate, SegmentError, SyncInfo,
    TimeoutCertificate, ValidatorIndex, Verified, View, VoteData,
};

use crate::chain::{BlockError, ChainState};
use crate::commit_checks::count_spread_blocks;
use crate::schedule::get_epoch_start;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LightClientError {
    /// Not a lie: the blocks in between have to be requested.
    #[error("the segment starts at height {first_height}, but the chain ends at height {height}")]
    Gap { first_height: Height, height: Height },
    #[error(transparent)]
    Segment(#[from] SegmentError),
    #[error(transparent)]
    Block(#[from] BlockError),
}

pub struct LightClient {
    chain: ChainState,
    view: View,
    leader: Option<ValidatorIndex>,
    /// The previous epoch's last view and its leader, while that leader is finishing its view.
    outgoing: Option<(View, ValidatorIndex)>,
    /// Proves `view`, unless that is known only from trusted blocks.
    sync_info: SyncInfo,
}

impl LightClient {
    pub fn new(committee: Arc<Committee>) -> Self {
        Self::from_chain(ChainState::new(committee), View::default())
    }

    /// Continues a trusted `chain`, whose last block is from `view` or a later one.
    pub fn from_chain(chain: ChainState, view: View) -> Self {
        let sync_info = SyncInfo::create_genesis(chain.get_committee());
        Self { leader: chain.compute_leader(view), chain, view, outgoing: None, sync_info }
    }

    pub fn get_chain(&self) -> &ChainState {
        &self.chain
    }

    /// The highest view that a verified certificate proves, unless the previous leader is finishing its view.
    pub fn get_view(&self) -> View {
        self.outgoing.map_or(self.view, |(view, _)| view)
    }

    /// `None` while the chain has not reached the view's epoch, so that blocks have to be requested.
    pub fn get_leader(&self) -> Option<ValidatorIndex> {
        self.outgoing.map(|(_, leader)| leader).or(self.leader)
    }

    /// The leader after the one that `get_leader` names, unless the epoch ends first.
    pub fn compute_successor(&self) -> Option<ValidatorIndex> {
        if self.outgoing.is_some() {
            self.leader
        } else {
            self.chain.compute_leader(self.view.get_next_attempt())
        }
    }

    /// Whether an outgoing leader is in its last few blocks.
    pub fn is_handover_near(&self) -> bool {
        let committee = self.chain.get_committee();
        let epoch_start = get_epoch_start(committee.get_parameters(), self.view.epoch);
        self.outgoing.is_some()
            && self.chain.get_height().0 + 1 >= epoch_start.0 + count_spread_blocks(committee)
    }

    pub fn get_sync_info(&self) -> &SyncInfo {
        &self.sync_info
    }

    /// Stops waiting for an outgoing leader. Returns `false` if there is none.
    pub fn end_outgoing_view(&mut self) -> bool {
        self.outgoing.take().is_some()
    }

    /// Call after each report. An outgoing leader's view ends once it has stopped leading or its successor has started.
    pub fn record_reporter(&mut self, sender: ValidatorIndex, is_leading: bool) {
        let is_successor = self.leader == Some(sender);
        self.outgoing
            .take_if(|(_, leader)| if *leader == sender { !is_leading } else { is_successor && is_leading });
    }

    /// Verifies `segment` and returns its new blocks. A segment with none costs no pairing check.
    pub fn apply_segment<'a>(
        &mut self,
        segment: &'a CommittedSegment,
    ) -> Result<&'a [Block], LightClientError> {
        let height = self.chain.get_height();
        let known_count = segment.blocks.iter().take_while(|block| block.get_height() <= height).count();
        let new_blocks = &segment.blocks[known_count..];
        let Some(first) = new_blocks.first() else { return Ok(new_blocks) };
        if first.get_height() > height.get_next() {
            return Err(LightClientError::Gap { first_height: first.get_height(), height });
        }
        segment.verify_with_known(self.chain.get_committee(), Some(&self.sync_info.highest_certificate))?;
        new_blocks.iter().try_for_each(|block| self.apply_trusted_block(block))?;
        let certificate = &segment.proof.certificate;
        self.apply_certificate(certificate);
        // A higher certificate's block may carry a forged one, so only the commit's own proves a new epoch.
        let highest_rank = self.sync_info.highest_certificate.vote.rank;
        let is_needed = highest_rank > certificate.vote.rank
            && self.get_proven_view(&certificate.vote) > highest_rank.view;
        self.sync_info.commit_certificate = is_needed.then(|| certificate.clone());
        Ok(new_blocks)
    }

    /// Appends a block that is already known to be committed, such as one from the caller's own log.
    pub fn apply_trusted_block(&mut self, block: &Block) -> Result<(), BlockError> {
        self.chain.check_parent(block)?;
        self.chain.append_block(block);
        self.raise_view(block.rank.view);
        self.outgoing.take_if(|(view, _)| *view < block.rank.view);
        Ok(())
    }

    /// Verifies only the certificates that would raise the view.
    pub fn apply_sync_info(&mut self, sync_info: &SyncInfo) -> Result<(), CertificateError> {
        if let Some(certificate) = &sync_info.timeout_certificate
            && certificate.view.get_next_attempt() > self.view
        {
            self.apply_timeout_certificate(certificate.verify_quorum(self.chain.get_committee())?);
        }
        for certificate in sync_info.list_certificates() {
            if self.get_proven_view(&certificate.vote) > self.view {
                certificate.verify_quorum(self.chain.get_committee())?;
                self.apply_certificate(certificate);
            }
        }
        Ok(())
    }

    pub fn apply_timeout_certificate(&mut self, certificate: Verified<TimeoutCertificate>) {
        let next_view = certificate.view.get_next_attempt();
        self.outgoing.take_if(|(view, _)| *view < next_view);
        if next_view > self.view {
            self.sync_info.timeout_certificate = Some(certificate.into_inner());
            self.raise_view(next_view);
        }
    }

    /// `certificate` must be verified.
    fn apply_certificate(&mut self, certificate: &QuorumCertificate) {
        let get_order = |vote: &VoteData| (self.get_proven_view(vote), vote.rank);
        let (view, _) = get_order(&certificate.vote);
        if get_order(&certificate.vote) > get_order(&self.sync_info.highest_certificate.vote) {
            self.sync_info.highest_certificate = certificate.clone();
            self.sync_info.timeout_certificate.take_if(|timeouts| timeouts.view < view);
        }
        self.raise_view(view);
    }

    /// A certificate alone does not show that its epoch has ended, since its block may carry a forged one.
    fn get_proven_view(&self, vote: &VoteData) -> View {
        let view = vote.get_proven_view(self.chain.get_committee().get_parameters().epoch_length);
        if self.chain.has_schedule(view.epoch) { view } else { vote.rank.view }
    }

    fn raise_view(&mut self, view: View) {
        if view > self.view {
            let is_next_epoch = view == View::new(self.view.epoch.get_next(), 0);
            self.outgoing = self.leader.filter(|_| is_next_epoch).map(|leader| (self.view, leader));
        }
        if view > self.view || self.leader.is_none() {
            self.view = self.view.max(view);
            self.leader = self.chain.compute_leader(self.view);
        }
    }
}
