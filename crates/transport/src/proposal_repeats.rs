//! Drops a repeated proposal while its earlier copy is in transit.
//!
//! The kernel's buffer can hold seconds of a slow link, and a copy behind it would delay the leader's next proposal.

use std::collections::BTreeMap;

use wildgate_types::{BlsSignature, Peer};

use crate::outbox::LARGE_FRAME_BYTES;

struct SentProposal {
    signature: BlsSignature,
    /// Whether the peer had `LARGE_FRAME_BYTES` unsent at the previous repeat.
    was_link_busy: bool,
}

#[derive(Default)]
pub(crate) struct ProposalRepeats {
    latest: BTreeMap<Peer, SentProposal>,
}

impl ProposalRepeats {
    /// Whether to send the proposal with `signature`. The first repeat after the link has drained is dropped too,
    /// since the vote may be in flight. `count_unsent_bytes` is called only for a repeat.
    pub fn admit_proposal(
        &mut self,
        peer: Peer,
        signature: BlsSignature,
        count_unsent_bytes: impl FnOnce() -> usize,
    ) -> bool {
        let Some(sent) = self.latest.get_mut(&peer).filter(|sent| sent.signature == signature) else {
            self.latest.insert(peer, SentProposal { signature, was_link_busy: false });
            return true;
        };
        let is_link_busy = count_unsent_bytes() >= LARGE_FRAME_BYTES;
        !std::mem::replace(&mut sent.was_link_busy, is_link_busy) && !is_link_busy
    }
}

#[cfg(test)]
mod tests {
    use wildgate_types::ValidatorIndex;

    use super::*;

    #[test]
    fn proposal_is_repeated_only_after_its_link_has_drained() {
        let (mut repeats, mut signatures) = (ProposalRepeats::default(), [BlsSignature::default(); 2]);
        signatures[1].0[0] = 1;
        // The peer, the proposal, the unsent bytes, and whether it is sent.
        let steps = [
            (0, 0, 0, true),
            (0, 0, 100, true),
            (0, 0, 1 << 20, false),
            (1, 0, 1 << 20, true),
            (0, 0, 0, false),
            (0, 0, 0, true),
            (0, 1, 1 << 20, true),
        ];
        for (index, (peer, proposal, unsent_bytes, expected)) in steps.into_iter().enumerate() {
            let is_sent =
                repeats.admit_proposal(ValidatorIndex(peer).into(), signatures[proposal], || unsent_bytes);
            assert_eq!(is_sent, expected, "step {index}");
        }
    }
}
