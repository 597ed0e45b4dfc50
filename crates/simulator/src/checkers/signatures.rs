//! The voting rules, checked against every vote that a validator ever sent, across crashes and wipes.

use std::collections::BTreeMap;

use wildgate_types::{Height, Rank, ValidatorIndex, VoteData};

use super::{Verdict, require_condition};

#[derive(Default)]
pub(super) struct SignatureMonitor {
    /// Each validator's votes by rank: what it signed and the lock after the vote.
    votes: BTreeMap<ValidatorIndex, BTreeMap<Rank, (VoteData, Rank)>>,
}

impl SignatureMonitor {
    /// A vote on an invalid certificate must be for a child of a block that the signer itself voted for:
    /// its last vote, or that block's parent. Otherwise the parent could be committed with too few shards, or
    /// conflict with a lock that the signer has not verified. If the vote's certificate would start the next
    /// epoch, the signer must have committed this epoch's last height, or nobody might know the next leaders.
    ///
    /// `parent` is the certificate's claim. All of it must match, since the lock rule trusts its rank.
    pub fn check_deferral(
        &self,
        signer: ValidatorIndex,
        rank: Rank,
        parent: &VoteData,
        epoch_length: u32,
        committed_height: Height,
    ) -> Verdict {
        let earlier_votes = self.votes.get(&signer).into_iter().flat_map(|votes| votes.range(..rank));
        let mut newest_first = earlier_votes.rev().map(|(_, (vote, _))| vote).peekable();
        let continues_vote =
            newest_first.peek().is_some_and(|last| [last.block, last.parent].contains(&parent.block));
        let epoch_end = Height((rank.view.epoch.0 + 1) * u64::from(epoch_length));
        let keeps_schedule_known =
            parent.rank.view != rank.view || parent.height < epoch_end || committed_height >= epoch_end;
        require_condition(
            continues_vote && keeps_schedule_known && newest_first.any(|vote| vote == parent),
            || format!("validator {signer} voted at rank {rank} on an invalid certificate"),
        )
    }

    /// The voting state omits a deferred lock, so a restart must restore it from the stored blocks.
    pub fn check_restored_lock(&self, signer: ValidatorIndex, restored_rank: Rank) -> Verdict {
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
    ) -> Verdict {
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
    use wildgate_types::ByteArray;

    use super::*;

    const SIGNER: ValidatorIndex = ValidatorIndex(0);
    const EPOCH_LENGTH: u32 = 4;

    fn create_child(parent: &VoteData) -> VoteData {
        let (height, rank) = (parent.height.get_next(), Rank { step: parent.rank.step + 1, ..parent.rank });
        VoteData { block: ByteArray([height.0 as u8; 32]), height, rank, parent: parent.block, ..*parent }
    }

    /// Whether the signer of `votes` may vote again in that view on an invalid certificate for `parent`.
    fn may_defer(votes: &[VoteData], parent: VoteData) -> bool {
        let mut monitor = SignatureMonitor::default();
        votes.iter().for_each(|vote| monitor.check_vote(SIGNER, vote, Rank::default(), false).unwrap());
        let rank = Rank { step: u32::MAX, ..Rank::default() };
        monitor.check_deferral(SIGNER, rank, &parent, EPOCH_LENGTH, Height(0)).is_ok()
    }

    #[test]
    fn deferral_requires_an_exact_recent_vote_before_the_epoch_end() {
        let chain: Vec<_> = std::iter::successors(Some(VoteData::default()), |vote| Some(create_child(vote)))
            .take(5)
            .collect();
        assert!(may_defer(&chain[1..=3], chain[3]) && may_defer(&chain[1..=3], chain[2]));
        assert!(!may_defer(&chain[1..=3], chain[1]), "the parent is older than the last vote's parent");
        assert!(!may_defer(&chain[3..=3], chain[2]), "the signer holds no shard of the parent");
        assert!(!may_defer(&chain[1..=4], chain[4]), "the parent ends the epoch");
        assert!(!may_defer(&chain[1..=3], VoteData { rank: chain[3].rank, ..chain[2] }), "the rank is false");
        assert!(!may_defer(&[], VoteData { height: Height(0), ..chain[1] }), "the parent is not genesis");
    }
}
