//! Draws one arbitrary message of a hostile validator, with real or forged certificates, and its recipients.

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_chacha::ChaCha8Rng;
use wildgate_consensus::Replica;
use wildgate_simulator::{CheapSigner, Cluster};
use wildgate_types::*;

use crate::traffic::Traffic;

pub struct Forger<'a> {
    pub generator: &'a mut ChaCha8Rng,
    pub traffic: &'a mut Traffic,
    pub cluster: &'a Cluster,
    /// The honest replica whose state the message is aimed at.
    pub target: &'a Replica,
}

/// The sender, and a message for each recipient.
type Transmission = (ValidatorIndex, Vec<(Peer, Message)>);

impl Forger<'_> {
    fn choose_item<T: Copy>(&mut self, items: &[T]) -> T {
        *items.choose(self.generator).unwrap()
    }

    fn forge_aggregate(&self) -> AggregateSignature {
        let committee = &self.traffic.committee;
        let signers = SignerSet::new(committee.get_validator_count(), committee.list_validators());
        AggregateSignature { signers, ..Default::default() }
    }

    /// A real or forged certificate for the target's last vote or its parent, or a real one for a recent block.
    fn draw_certificate(&mut self) -> QuorumCertificate {
        if self.generator.random_ratio(2, 5)
            && let Some(&hash) = self.traffic.last_votes.get(&self.target.get_index())
        {
            let ancestor_count = self.choose_item(&[1, 1, 1, 2]);
            let vote =
                self.traffic.list_ancestors(hash).take(ancestor_count).last().unwrap().build_vote_data();
            return match self.traffic.find_certificate(vote.block) {
                Some(certificate) if self.generator.random() => certificate,
                _ => QuorumCertificate { vote, aggregate: self.forge_aggregate() },
            };
        }
        let skipped_count = self.choose_item(&[0, 0, 0, 1, 1, 2, 3, 6]);
        let hashes = self.traffic.block_hashes.iter().rev();
        let certificate = hashes.filter_map(|&hash| self.traffic.find_certificate(hash)).nth(skipped_count);
        certificate.unwrap_or(QuorumCertificate::create_genesis(&self.traffic.committee).into_inner())
    }

    /// A view near the target's that a hostile validator leads.
    fn draw_view_and_leader(&mut self) -> Option<(View, ValidatorIndex)> {
        let view = self.target.get_view();
        let views = [view, view, view, view.get_next_attempt(), View::new(view.epoch.get_next(), 0)];
        let views =
            views.into_iter().filter_map(|view| Some((view, self.target.get_chain().compute_leader(view)?)));
        views.filter(|(_, leader)| leader.0 < self.traffic.hostile_count).choose(self.generator)
    }

    /// A rejected message mutes its sender, so most forgeries go only to validators that can defer their check.
    fn draw_recipients(&mut self, vote: &VoteData, is_real: bool) -> Vec<ValidatorIndex> {
        let (probability, traffic) = (self.choose_item(&[0.0, 0.5, 0.8, 1.0, 1.0]), &*self.traffic);
        let mut recipients: Vec<_> =
            traffic.committee.list_validators().skip(traffic.hostile_count.into()).collect();
        recipients
            .retain(|&index| index == self.target.get_index() || self.generator.random_bool(probability));
        if !is_real && self.generator.random_ratio(9, 10) {
            recipients.retain(|index| traffic.last_votes.get(index) == Some(&vote.block));
        }
        recipients
    }

    /// Usually the batches that continue the branch of `parent`, and sometimes an invalid list with its defect.
    fn draw_batches(&mut self, parent: Digest) -> (Vec<Batch>, Option<&'static str>) {
        let count = self.choose_item(&[0, 0, 1, 2]);
        let last_header = self.traffic.list_ancestors(parent).find_map(|block| block.list_headers().last());
        let last_number = last_header.map(|header| header.number);
        let later = self.traffic.batches.iter().filter(|(number, _)| Some(**number) > last_number);
        let mut batches: Vec<_> = later.take(count).map(|(_, batch)| batch.clone()).collect();
        let defect = match (self.generator.random_range(0..40), &mut batches[..]) {
            (0, [first, ..]) => {
                first.signed_header.header.record_count += 1;
                "an altered batch"
            }
            (1, [first, second]) => {
                *second = first.clone();
                "a repeated batch"
            }
            (2, [first, second]) => {
                std::mem::swap(first, second);
                "reordered batches"
            }
            _ => return (batches, None),
        };
        (batches, Some(defect))
    }

    /// Usually nothing or the entry of any published round, and sometimes an invalid entry with its defect.
    fn draw_entry(&mut self, parent: Digest) -> Option<(BeaconEntry, Option<&'static str>)> {
        let attestations = self.traffic.attestations.values().rev().take(3).choose(self.generator)?;
        let mut attestations = attestations.values();
        let (first, second) = (attestations.next()?, attestations.next()?);
        let BeaconAttestation { round, group_signature, signer } = *first;
        let entry = BeaconEntry { round, group_signature, signers: [signer, second.signer] };
        let mut earlier_entries = self.traffic.list_ancestors(parent).flat_map(Block::list_beacon_entries);
        let is_repeated = earlier_entries.any(|earlier| earlier.round == round);
        Some(match self.generator.random_range(0..80) {
            0 => (BeaconEntry { signers: [signer, signer], ..entry }, Some("one operator's signature twice")),
            1 => (BeaconEntry { round: Round(round.0 + 100), ..entry }, Some("another round's value")),
            2 if is_repeated => (entry, Some("a repeated round")),
            3..40 if !is_repeated => (entry, None),
            _ => return None,
        })
    }

    fn draw_block(
        &mut self,
        view_and_leader: (View, ValidatorIndex),
        certificate: QuorumCertificate,
    ) -> (Block, Vec<Batch>) {
        let ((view, proposer), parent) = (view_and_leader, certificate.vote);
        let step =
            if parent.rank.view == view { parent.rank.step + 1 } else { self.generator.random_range(1..4) };
        let (batches, batch_defect) = self.draw_batches(parent.block);
        let (entry, entry_defect) = self.draw_entry(parent.block).unzip();
        let block = Block {
            rank: Rank { view, step },
            proposer,
            proposer_time_ms: u64::from(self.generator.random_ratio(1, 30)),
            first_position: self
                .traffic
                .blocks
                .get(&parent.block)
                .map(Block::get_end_position)
                .unwrap_or_default(),
            parent_certificate: certificate,
            beacon_entries: entry.into_iter().collect(),
            batches: batches.iter().map(|batch| batch.signed_header.clone()).collect(),
        };
        if let Some(defect) = batch_defect.or(entry_defect.flatten()) {
            self.traffic.invalid_blocks.insert(block.compute_hash(), defect);
        }
        (block, batches)
    }

    /// The real timeout certificate that starts `view`, or a forged one if the target is overdue.
    fn draw_view_sync_info(&self, view: View) -> Option<TimeoutCertificate> {
        let view = View::new(view.epoch, view.attempt.checked_sub(1)?);
        let is_overdue = self.target.get_view_deadline().0 <= self.cluster.get_time();
        let forged = is_overdue.then(|| TimeoutCertificate { view, aggregate: self.forge_aggregate() });
        self.traffic.find_timeouts(view, self.traffic.committee.get_quorum()).or(forged)
    }

    /// Usually the shards of `recipient`; sometimes one is missing or corrupt.
    fn draw_shards(&mut self, sets: &[ShardSet], recipient: ValidatorIndex) -> Vec<Shard> {
        let mut shards: Vec<_> = sets.iter().map(|set| set.build_shard(recipient)).collect();
        match (self.generator.random_range(0..60), shards.last_mut()) {
            (0, _) => drop(shards.pop()),
            (1, Some(shard)) => shard.data = shard.data.iter().map(|byte| !byte).collect::<Vec<u8>>().into(),
            _ => {}
        }
        shards
    }

    fn draw_proposals(
        &mut self,
        view_and_leader: (View, ValidatorIndex),
        certificate: QuorumCertificate,
        recipients: Vec<ValidatorIndex>,
    ) -> Vec<(Peer, Message)> {
        let ((block, batches), timeout_certificate) =
            (self.draw_block(view_and_leader, certificate), self.draw_view_sync_info(view_and_leader.0));
        let sets: Vec<_> = batches.into_iter().map(|batch| ShardSet::new(batch.shards)).collect();
        let signature = self.sign_vote(block.proposer, &block).signature;
        let proposal = Proposal {
            block,
            shards: Vec::new(),
            signature,
            timeout_certificate,
            signing_hint: Default::default(),
        };
        let address_proposal = |recipient| {
            let shards = self.draw_shards(&sets, recipient);
            let proposal = Proposal { shards, ..proposal.clone() };
            let is_bundled = self.generator.random_ratio(1, 12);
            let message = if is_bundled {
                Message::ProposalBundle(vec![proposal])
            } else {
                Message::Proposal(proposal)
            };
            (Peer::Validator(recipient), message)
        };
        recipients.into_iter().map(address_proposal).collect()
    }

    fn sign_vote(&self, signer: ValidatorIndex, block: &Block) -> Vote {
        let data = block.build_vote_data();
        Vote { data, signature: CheapSigner(signer).sign_share(&data.hash_message(&self.traffic.committee)) }
    }

    /// The blocks above `height` up to the certified one, which are also presented as a committed segment.
    fn build_sync_response(&self, sync_info: SyncInfo, height: Height) -> SyncResponse {
        let certificate = &sync_info.highest_certificate;
        let ancestors = self.traffic.list_ancestors(certificate.vote.block);
        let mut uncommitted: Vec<_> =
            ancestors.take_while(|block| block.get_height() > height).cloned().collect();
        uncommitted.reverse();
        let committed = uncommitted.split_last().map(|(child, blocks)| CommittedSegment {
            blocks: blocks.to_vec(),
            proof: CommitProof { child: child.clone(), certificate: certificate.clone() },
        });
        SyncResponse { committed, uncommitted, sync_info }
    }

    /// Any message between validators but a proposal or a vote.
    fn draw_broadcast(
        &mut self,
        sender: ValidatorIndex,
        sync_info: SyncInfo,
        is_real: bool,
    ) -> Option<Message> {
        let (committee, view) = (self.traffic.committee.clone(), self.target.get_view());
        let is_leader = sender == self.target.get_leader();
        Some(match self.generator.random_range(0..8) {
            0 | 1 if is_real || is_leader => Message::SyncInfo(sync_info),
            2 | 3 if is_real => {
                let mut response = self.build_sync_response(sync_info, self.target.get_chain().get_height());
                if self.generator.random_ratio(9, 10) {
                    response.committed.take_if(|segment| segment.verify_commit(&committee).is_err());
                }
                Message::SyncResponse(response)
            }
            4 => Message::DeferredCertificate(sync_info.highest_certificate, Vec::new()),
            6 if is_real => Message::Status {
                nonce: *self.traffic.nonces.get(&self.target.get_index())?,
                sync_info,
                last_voted: Default::default(),
            },
            5 | 7 => {
                let view = sync_info
                    .timeout_certificate
                    .as_ref()
                    .map_or(view, |timeouts| timeouts.view.get_next_attempt());
                let signature =
                    CheapSigner(sender).sign_share(&TimeoutCertificate::hash_message(&committee, view));
                Message::Timeout(Timeout { view, signature, sync_info })
            }
            _ => return None,
        })
    }

    pub fn draw_transmission(&mut self) -> Option<Transmission> {
        let (view_and_leader, certificate) = (self.draw_view_and_leader(), self.draw_certificate());
        let any_sender = ValidatorIndex(self.generator.random_range(0..self.traffic.hostile_count));
        let sender = view_and_leader.map_or(any_sender, |(_, leader)| leader);
        let is_real = certificate.verify_quorum(&self.traffic.committee).is_ok();
        let recipients = self.draw_recipients(&certificate.vote, is_real);
        let mut timeout_certificate =
            self.traffic.find_timeouts(self.target.get_view(), self.traffic.committee.get_quorum());
        timeout_certificate.take_if(|_| self.generator.random());
        let sync_info = SyncInfo {
            highest_certificate: certificate.clone(),
            commit_certificate: None,
            timeout_certificate,
        };
        let messages = match self.generator.random_range(0..20) {
            0..10 => {
                let view_and_leader =
                    view_and_leader.filter(|(view, _)| certificate.vote.rank.view <= *view)?;
                self.draw_proposals(view_and_leader, certificate, recipients)
            }
            10 => {
                let SyncResponse { committed, sync_info, .. } =
                    self.build_sync_response(sync_info, self.cluster.get_saved_height(0));
                let progress = Progress { committed, sync_info, next_proposal_delay_us: None };
                vec![(Peer::Producer(ProducerId(0)), Message::Progress(progress))]
            }
            11 => {
                let block = &self.traffic.blocks[self.traffic.block_hashes.last()?];
                vec![(Peer::Validator(block.proposer), Message::Vote(self.sign_vote(sender, block)))]
            }
            _ => {
                let message = self.draw_broadcast(sender, sync_info, is_real)?;
                recipients
                    .into_iter()
                    .map(|recipient| (Peer::Validator(recipient), message.clone()))
                    .collect()
            }
        };
        Some((sender, messages))
    }
}
