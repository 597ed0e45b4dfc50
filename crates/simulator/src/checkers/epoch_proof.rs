//! A timeout's sync info proves its epoch to any recipient that fetches the blocks. Liveness depends on that.

use std::collections::BTreeSet;

use wildgate_types::{Digest, Timeout, ValidatorIndex, VoteData};

use super::{CheckResult, require_condition};

#[derive(Default)]
pub(crate) struct EpochProofChecker {
    /// The blocks with an honest vote and an invalid certificate for their parent. Every certified block has such a vote.
    pub forged_parent_blocks: BTreeSet<Digest>,
}

impl EpochProofChecker {
    pub fn check_timeout(&self, sender: ValidatorIndex, timeout: &Timeout, epoch_length: u32) -> CheckResult {
        let (epoch, sync_info) = (timeout.view.epoch, &timeout.sync_info);
        let commits_epoch_start = |vote: &VoteData| {
            vote.rank.view.epoch.get_next() == epoch
                && vote.parent_view == vote.rank.view
                && vote.height.0 > epoch.0 * u64::from(epoch_length)
                && !self.forged_parent_blocks.contains(&vote.block)
        };
        let is_proven =
            sync_info.timeout_certificate.iter().any(|certificate| certificate.view.epoch >= epoch)
                || (sync_info.list_certificates()).any(|certificate| {
                    certificate.vote.rank.view.epoch >= epoch || commits_epoch_start(&certificate.vote)
                });
        require_condition(is_proven, || {
            format!(
                "validator {sender} timed out in view {} with sync info that does not prove its epoch",
                timeout.view
            )
        })
    }
}
