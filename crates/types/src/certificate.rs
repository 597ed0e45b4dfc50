//! Aggregated votes and timeouts.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::Deref;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{
    AggregateClaim, BlsSignature, Committee, Digest, Domain, Epoch, Height, Rank, ValidatorIndex, View,
};

/// A bitmap of validators: validator `i` is bit `i % 8` of byte `i / 8`, least significant bit first.
///
/// A vote copies its block's certificate six times, so the bitmap of up to 128 validators needs no allocation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignerSet(
    #[serde(serialize_with = "hex::serialize", deserialize_with = "decode_hex_bitmap")] pub Bitmap,
);

type Bitmap = SmallVec<[u8; 16]>;

fn decode_hex_bitmap<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Bitmap, D::Error> {
    hex::deserialize(deserializer).map(Bitmap::from_vec)
}

impl BorshSerialize for SignerSet {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&self.0[..], writer)
    }
}

impl BorshDeserialize for SignerSet {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let byte_count = u32::deserialize_reader(reader)?;
        (0..byte_count).map(|_| u8::deserialize_reader(reader)).collect::<Result<_, _>>().map(Self)
    }
}

impl SignerSet {
    /// Every element of `signers` must be below `validator_count`.
    pub fn new(validator_count: usize, signers: impl IntoIterator<Item = ValidatorIndex>) -> Self {
        let mut bitmap = Bitmap::from_elem(0, validator_count.div_ceil(8));
        signers.into_iter().for_each(|signer| bitmap[signer.to_usize() / 8] |= 1 << (signer.0 % 8));
        Self(bitmap)
    }

    pub fn contains(&self, validator: ValidatorIndex) -> bool {
        self.0.get(validator.to_usize() / 8).is_some_and(|byte| byte >> (validator.0 % 8) & 1 == 1)
    }

    pub fn count_signers(&self) -> usize {
        self.0.iter().map(|byte| byte.count_ones() as usize).sum()
    }

    pub fn iter(&self) -> impl Iterator<Item = ValidatorIndex> + '_ {
        let bit_count = u16::try_from(self.0.len() * 8).unwrap_or(u16::MAX);
        (0..bit_count).map(ValidatorIndex).filter(|&validator| self.contains(validator))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AggregateSignature {
    pub signers: SignerSet,
    pub signature: BlsSignature,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CertificateError {
    #[error("the signer bitmap of {byte_count} bytes does not describe {validator_count} validators")]
    Bitmap { byte_count: usize, validator_count: usize },
    #[error("the certificate has {signer_count} signers; {required_count} are required")]
    SignerCount { signer_count: usize, required_count: usize },
    #[error("the aggregate signature is invalid")]
    Signature,
}

impl AggregateSignature {
    /// Checks the bitmap, but not the signature.
    pub fn check_signers(
        &self,
        committee: &Committee,
        required_count: usize,
    ) -> Result<(), CertificateError> {
        let (byte_count, validator_count) = (self.signers.0.len(), committee.get_validator_count());
        if byte_count != validator_count.div_ceil(8)
            || (validator_count..8 * byte_count)
                .any(|index| self.signers.contains(ValidatorIndex(index as u16)))
        {
            return Err(CertificateError::Bitmap { byte_count, validator_count });
        }
        let signer_count = self.signers.count_signers();
        if signer_count < required_count {
            return Err(CertificateError::SignerCount { signer_count, required_count });
        }
        Ok(())
    }

    pub fn verify_signers(
        &self,
        committee: &Committee,
        message: &Digest,
        required_count: usize,
    ) -> Result<(), CertificateError> {
        self.check_signers(committee, required_count)?;
        let is_valid = committee.get_scheme().verify_aggregate(message, &self.signers, &self.signature);
        is_valid.then_some(()).ok_or(CertificateError::Signature)
    }
}

/// A certificate whose signature this process has checked or produced.
#[derive(Clone, Debug, PartialEq, Eq, Deref)]
pub struct Verified<T>(T);

impl<T> Verified<T> {
    /// For a certificate that this process aggregated and verified, or read from its own log.
    pub fn assume_verified(certificate: T) -> Self {
        Self(certificate)
    }

    pub fn into_inner(self) -> T {
        self.0
    }
}

/// What a vote signs. It names the parent, so a certificate shows by itself which view it starts.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct VoteData {
    pub block: Digest,
    pub height: Height,
    pub rank: Rank,
    pub parent: Digest,
    pub parent_view: View,
}

impl VoteData {
    pub fn hash_message(&self, committee: &Committee) -> Digest {
        committee.hash_message(Domain::Vote, self)
    }

    /// The commit rule: a certificate commits its block's parent if both are from one view, and if the
    /// block's own certificate for that parent is valid.
    pub fn get_committed_height(&self) -> Option<Height> {
        (self.height.0 > 1 && self.parent_view == self.rank.view).then(|| Height(self.height.0 - 1))
    }

    /// Whether the block's commit would end its epoch.
    pub fn is_at_epoch_end(&self, epoch_length: u32) -> bool {
        Epoch(self.height.0 / u64::from(epoch_length)) > self.rank.view.epoch
    }

    /// The latest view that a certificate for this vote proves to have started, if the certificate in its block is valid.
    ///
    /// A commit advances at most one epoch, even after `epoch_length` uncommitted blocks: recovery
    /// from a lost disk relies on each view having only two direct successors.
    pub fn get_proven_view(&self, epoch_length: u32) -> View {
        let view = self.rank.view;
        let committed_epoch =
            self.get_committed_height().map(|height| Epoch(height.0 / u64::from(epoch_length)));
        if committed_epoch > Some(view.epoch) { View::new(view.epoch.get_next(), 0) } else { view }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct QuorumCertificate {
    pub vote: VoteData,
    pub aggregate: AggregateSignature,
}

impl QuorumCertificate {
    /// The certificate of height 0, which has no signers.
    pub fn create_genesis(committee: &Committee) -> Verified<Self> {
        let vote = VoteData { block: committee.get_network_id(), ..VoteData::default() };
        Verified(Self { vote, aggregate: AggregateSignature::default() })
    }

    pub fn verify_quorum(&self, committee: &Committee) -> Result<Verified<Self>, CertificateError> {
        if *self != *Self::create_genesis(committee) {
            self.aggregate.verify_signers(
                committee,
                &self.vote.hash_message(committee),
                committee.get_quorum(),
            )?;
        }
        Ok(Verified(self.clone()))
    }

    /// Verifies this certificate and `parent` in one pairing check. `None` does not tell which is invalid, and
    /// the certificate of height 0 counts as invalid.
    pub fn verify_with_parent(&self, parent: &Self, committee: &Committee) -> Option<Verified<Self>> {
        let [parent_claim, claim] = [parent, self].map(|Self { vote, aggregate }| {
            aggregate.check_signers(committee, committee.get_quorum()).ok()?;
            let AggregateSignature { signers, signature } = aggregate;
            Some(AggregateClaim { message: vote.hash_message(committee), signers, signature })
        });
        committee.get_scheme().verify_claims(&[parent_claim?, claim?]).then(|| Verified(self.clone()))
    }
}

/// Aggregated requests to leave `view`. A quorum of them starts the next attempt.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TimeoutCertificate {
    pub view: View,
    pub aggregate: AggregateSignature,
}

impl TimeoutCertificate {
    pub fn hash_message(committee: &Committee, view: View) -> Digest {
        committee.hash_message(Domain::Timeout, &view)
    }

    pub fn verify_quorum(&self, committee: &Committee) -> Result<Verified<Self>, CertificateError> {
        let message = Self::hash_message(committee, self.view);
        self.aggregate.verify_signers(committee, &message, committee.get_quorum())?;
        Ok(Verified(self.clone()))
    }
}
