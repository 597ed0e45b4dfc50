//! The voting rules, checked against every vote that a validator ever sent, across crashes and wipes.

use std::collections::BTreeMap;

use wildgate_types::{Rank, ValidatorIndex, VoteData};

use super::{CheckResult, require_condition};

#[derive(Default)]
pub(crate) struct SignatureMonitor {
    /// Each validator's votes by rank: what it signed and the lock after the vote.
    votes: BTreeMap<ValidatorIndex, BTreeMap<Rank, (VoteData, Rank)>>,
    /// The blocks that each validator has stored from a bundle. They count as votes that were lost.
    learned_blocks: BTreeMap<ValidatorIndex, BTreeMap<Rank, VoteData>>,
}

impl SignatureMonitor {
    pub fn record_learned_block(&mut self, learner: ValidatorIndex, data: VoteData) {
        self.learned_blocks.entry(learner).or_default().insert(data.rank, data);
    }

    /// A vote on an invalid certificate must be for a child of the signer's last vote, of a sibling of it that the signer
    /// voted for, or of an ancestor from which the signer voted for every block. Otherwise the parent could be committed
    /// with too few shards, or conflict with a lock that the signer has not verified. A sibling cannot: it descends from
    /// each lock that the last vote descends from.
    ///
    /// `parent` is the certificate's claim. All of it must match, since the lock rule trusts its rank.
    pub fn check_deferral(&self, signer: ValidatorIndex, rank: Rank, parent: &VoteData) -> CheckResult {
        let earlier_votes = self.votes.get(&signer).into_iter().flat_map(|votes| votes.range(..rank));
        let mut expected_block = None;
        let is_last_sibling =
            earlier_votes.clone().next_back().is_some_and(|(_, (vote, _))| vote.parent == parent.parent)
                && earlier_votes.clone().any(|(_, (vote, _))| vote == parent);
        let continues_votes = earlier_votes.rev().any(|(_, (vote, _))| {
            let is_ancestor = expected_block.is_none_or(|block| block == vote.block);
            if is_ancestor {
                expected_block = Some(vote.parent);
            }
            is_ancestor && vote == parent
        });
        // Each vote since the learned block must be for a child or a sibling of it.
        let is_learned = self.learned_blocks.get(&signer).and_then(|blocks| blocks.get(&parent.rank))
            == Some(parent)
            && (self.votes.get(&signer).into_iter().flat_map(|votes| votes.range(..rank).rev()))
                .take_while(|(vote_rank, _)| **vote_rank >= parent.rank)
                .all(|(_, (vote, _))| [parent.block, parent.parent].contains(&vote.parent));
        require_condition(continues_votes || is_last_sibling || is_learned, || {
            format!("validator {signer} voted at rank {rank} on an invalid certificate")
        })
    }

    /// The voting state omits a deferred lock, so a restart must restore it from the stored blocks.
    pub fn check_restored_lock(&self, signer: ValidatorIndex, restored_rank: Rank) -> CheckResult {
        let last_vote = self.votes.get(&signer).and_then(|votes| votes.values().next_back());
        let lock_rank = last_vote.map(|(_, lock)| *lock).unwrap_or_default();
        require_condition(restored_rank >= lock_rank, || {
            format!(
                "validator {signer}, locked at rank {lock_rank}, restarted with a lock of rank {restored_rank}"
            )
        })
    }

    /// `is_lock` is whether the parent's certificate is valid, even if the validator never verified it.
    pub fn check_vote(
        &mut self,
        signer: ValidatorIndex,
        data: &VoteData,
        parent_rank: Rank,
        is_lock: bool,
    ) -> CheckResult {
        let (votes, rank) = (self.votes.entry(signer).or_default(), data.rank);
        if let Some((vote, _)) = votes.get(&rank) {
            return require_condition(vote.block == data.block, || {
                format!("validator {signer} signed two blocks of rank {rank}")
            });
        }
        let (last_rank, lock_rank) =
            votes.last_key_value().map(|(rank, (_, lock))| (*rank, *lock)).unwrap_or_default();
        votes.insert(rank, (*data, if is_lock { parent_rank } else { lock_rank }));
        require_condition(rank > last_rank, || {
            format!("validator {signer} voted at rank {rank} after rank {last_rank}")
        })?;
        require_condition(parent_rank >= lock_rank, || {
            format!(
                "validator {signer}, locked at rank {lock_rank}, voted at rank {rank} on a parent of rank {parent_rank}"
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use wildgate_types::{ByteArray, Epoch, Height, View};

    use super::*;

    const SIGNER: ValidatorIndex = ValidatorIndex(0);

    fn create_child(parent: &VoteData) -> VoteData {
        let (height, rank) = (parent.height.get_next(), Rank { step: parent.rank.step + 1, ..parent.rank });
        VoteData { block: ByteArray([height.0 as u8; 32]), height, rank, parent: parent.block, ..*parent }
    }

    /// Whether the signer of `votes` may vote in the next view on an invalid certificate for `parent`.
    fn may_defer(votes: &[VoteData], parent: VoteData) -> bool {
        let mut monitor = SignatureMonitor::default();
        votes.iter().for_each(|vote| monitor.check_vote(SIGNER, vote, Rank::default(), false).unwrap());
        let rank = Rank { view: View::new(Epoch(0), 1), step: 1 };
        monitor.check_deferral(SIGNER, rank, &parent).is_ok()
    }

    #[test]
    fn learned_block_counts_as_a_vote_until_a_vote_on_another_branch() {
        let learned = create_child(&VoteData::default());
        let child = create_child(&learned);
        for (vote, is_allowed) in [(child, true), (VoteData { parent: ByteArray([9; 32]), ..child }, false)] {
            let mut monitor = SignatureMonitor::default();
            monitor.record_learned_block(SIGNER, learned);
            monitor.check_vote(SIGNER, &vote, Rank::default(), false).unwrap();
            let rank = Rank { view: View::new(Epoch(0), 1), step: 1 };
            assert_eq!(monitor.check_deferral(SIGNER, rank, &learned).is_ok(), is_allowed);
        }
    }

    #[test]
    fn deferral_requires_an_exact_own_vote() {
        let chain: Vec<_> = std::iter::successors(Some(VoteData::default()), |vote| Some(create_child(vote)))
            .take(4)
            .collect();
        assert!(chain[1..=3].iter().all(|&parent| may_defer(&chain[1..=3], parent)));
        assert!(
            !may_defer(&[chain[1], chain[3]], chain[1]),
            "the signer did not vote for a block in between"
        );
        let sibling = VoteData { block: ByteArray([9; 32]), rank: chain[3].rank, ..chain[2] };
        assert!(may_defer(&[chain[1], chain[2], sibling], chain[2]));
        assert!(!may_defer(&[chain[1], sibling], chain[2]), "the signer did not vote for the parent");
        assert!(
            !may_defer(&[chain[1], chain[2], sibling, create_child(&sibling)], chain[2]),
            "the last vote is on another branch"
        );
        assert!(!may_defer(&chain[3..=3], chain[2]), "the signer holds no shard of the parent");
        assert!(!may_defer(&chain[1..=3], VoteData { rank: chain[3].rank, ..chain[2] }), "the rank is false");
        assert!(!may_defer(&[], VoteData { height: Height(0), ..chain[1] }), "the parent is not genesis");
    }
}
