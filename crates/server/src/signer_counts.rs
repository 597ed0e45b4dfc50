//! Verifies the signer counts that the read routes serve.
//!
//! A hostile leader can commit a certificate with an invalid signature and any bitmap. A quorum has signed
//! every committed block or a descendant, so only a claim of more than a quorum needs a pairing check.

use parking_lot::Mutex;
use wildgate_types::{Committee, QuorumCertificate};

/// By height: whether the certificate is valid, once a reader has asked for it.
#[derive(Default)]
pub(crate) struct SignerCounts(Mutex<Vec<Option<bool>>>);

impl SignerCounts {
    /// `certificate` must be the one that the committed chain has for its height.
    pub fn count_verified_signers(&self, committee: &Committee, certificate: &QuorumCertificate) -> u32 {
        let (claimed_count, quorum) = (certificate.aggregate.signers.count_signers(), committee.get_quorum());
        (if claimed_count > quorum && self.is_valid(committee, certificate) { claimed_count } else { quorum })
            as u32
    }

    fn is_valid(&self, committee: &Committee, certificate: &QuorumCertificate) -> bool {
        let index = certificate.vote.height.to_usize();
        if let Some(&Some(is_valid)) = self.0.lock().get(index) {
            return is_valid;
        }
        let is_valid = certificate.verify_quorum(committee).is_ok();
        let mut verdicts = self.0.lock();
        if verdicts.len() <= index {
            verdicts.resize(index + 1, None);
        }
        verdicts[index] = Some(is_valid);
        is_valid
    }
}

#[cfg(test)]
mod tests {
    use wildgate_types::*;

    use super::*;

    #[test]
    fn a_forged_certificate_counts_as_a_quorum() {
        let committee =
            Committee::new(generate_genesis(1, Digest::default(), Parameters::new(4, 0), 4, 1)).unwrap();
        let counts = SignerCounts::default();
        for (height, signer_count) in [(7, 4), (2, 3), (7, 4), (2, 3), (5, 1)] {
            let vote = VoteData { height: Height(height), ..VoteData::default() };
            let sign_vote = |index| {
                let keys = NodeKeys::derive_from_seed(1, Peer::Validator(ValidatorIndex(index)));
                VoteSigner::new(FormatVersion::V2, &keys.bls)
                    .unwrap()
                    .sign_share(&vote.hash_message(&committee))
            };
            let signature =
                committee.get_scheme().aggregate_shares(&Vec::from_iter((0..signer_count).map(sign_vote)));
            let signers = SignerSet::new(4, committee.list_validators());
            let certificate = QuorumCertificate {
                vote,
                aggregate: AggregateSignature { signers, signature: signature.unwrap() },
            };
            assert_eq!(
                counts.count_verified_signers(&committee, &certificate),
                u32::from(signer_count.max(3))
            );
        }
    }
}
