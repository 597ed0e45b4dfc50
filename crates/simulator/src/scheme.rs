//! Signatures that cost nanoseconds. They aggregate by addition as BLS does, but anyone could compute
//! them: the simulated adversary signs only through its own [`CheapSigner`].

use std::sync::Arc;

use wildgate_types::{
    AggregateClaim, BeaconHint, BlsSignature, ByteArray, Committee, Digest, Ed25519Signature, Genesis,
    GenesisOperator, GenesisValidator, GenesisWriter, OperatorIndex, Peer, ProducerId, Round, ShareSigner,
    SignatureScheme, SignerSet, ValidatorIndex, WriterMacKey, encode_value, hash_parts, hash_round,
};

use crate::ClusterConfig;

use crate::Operation;
use crate::costs::OperationCounter;

/// The finalizer of SplitMix64.
pub(crate) fn mix_bits(mut bits: u64) -> u64 {
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}

pub(crate) fn read_prefix<const LENGTH: usize>(bytes: &ByteArray<LENGTH>) -> u64 {
    u64::from_le_bytes(*bytes.0.first_chunk().expect("LENGTH is at least 8"))
}

fn compute_mac(signer: Peer, message: &Digest) -> u64 {
    let key = match signer {
        Peer::Validator(index) => 1 << 16 | u64::from(index.0),
        Peer::Producer(index) => 2 << 16 | u64::from(index.0),
        Peer::Operator(index) => 3 << 16 | u64::from(index.0),
    };
    mix_bits(read_prefix(message) ^ mix_bits(key))
}

/// The padding distinguishes a well-formed signature from arbitrary bytes.
fn encode_tag<const LENGTH: usize>(tag: u64) -> ByteArray<LENGTH> {
    let mut bytes = [0xa5; LENGTH];
    bytes[..8].copy_from_slice(&tag.to_le_bytes());
    ByteArray(bytes)
}

pub(crate) fn sign_digest<const LENGTH: usize>(signer: Peer, message: &Digest) -> ByteArray<LENGTH> {
    encode_tag(compute_mac(signer, message))
}

/// The group signature of `round` in the network of `seed`.
pub(crate) fn sign_round(seed: u64, round: Round) -> BlsSignature {
    encode_tag(mix_bits(seed) ^ read_prefix(&hash_round(round)))
}

/// Does not count as a pairing, so that the checkers can use it.
pub(crate) fn is_aggregate_valid(message: &Digest, signers: &SignerSet, signature: &BlsSignature) -> bool {
    let tags = signers.iter().map(|signer| compute_mac(Peer::Validator(signer), message));
    tags.reduce(u64::wrapping_add).map(encode_tag) == Some(*signature)
}

pub(crate) fn create_mac_key(producer: ProducerId, validator: ValidatorIndex) -> WriterMacKey {
    WriterMacKey::new(&hash_parts(&[&producer.0.to_le_bytes(), &validator.0.to_le_bytes()]))
}

pub struct CheapSigner(pub ValidatorIndex);

impl ShareSigner for CheapSigner {
    fn sign_share(&self, message: &Digest) -> BlsSignature {
        sign_digest(Peer::Validator(self.0), message)
    }
}

/// The signer of a simulated process, whose signatures cost CPU time.
pub(crate) struct CountingSigner {
    pub signer: CheapSigner,
    pub operations: Arc<OperationCounter>,
}

impl ShareSigner for CountingSigner {
    fn sign_share(&self, message: &Digest) -> BlsSignature {
        self.operations.add_count(Operation::Signature, 1);
        self.signer.sign_share(message)
    }
}

/// It has the size of a real one, and matches only `claims`.
fn create_beacon_hint(claims: &[(Round, BlsSignature)]) -> BeaconHint {
    BeaconHint(hash_parts(&[&encode_value(&claims)]).0.repeat(18 + 3 * claims.len()))
}

struct CheapScheme {
    seed: u64,
    operations: Arc<OperationCounter>,
}

impl SignatureScheme for CheapScheme {
    fn aggregate_shares(&self, shares: &[BlsSignature]) -> Option<BlsSignature> {
        self.operations.add_count(Operation::Aggregation, shares.len());
        let add_share = |sum: u64, share: &BlsSignature| {
            (encode_tag(read_prefix(share)) == *share).then(|| sum.wrapping_add(read_prefix(share)))
        };
        shares.iter().try_fold(0, add_share).filter(|_| !shares.is_empty()).map(encode_tag)
    }

    fn verify_claims(&self, claims: &[AggregateClaim]) -> bool {
        self.operations.add_count(Operation::Pairing, 1);
        self.operations.add_count(Operation::FurtherClaim, claims.len().saturating_sub(1));
        claims.iter().all(|claim| is_aggregate_valid(&claim.message, claim.signers, claim.signature))
    }

    fn verify_writer(&self, producer: ProducerId, message: &Digest, signature: &Ed25519Signature) -> bool {
        self.operations.add_count(Operation::Ed25519Check, 1);
        sign_digest(Peer::Producer(producer), message) == *signature
    }

    fn verify_operator(
        &self,
        operator: OperatorIndex,
        message: &Digest,
        signature: &Ed25519Signature,
    ) -> bool {
        self.operations.add_count(Operation::Ed25519Check, 1);
        sign_digest(Peer::Operator(operator), message) == *signature
    }

    fn verify_beacon_rounds(&self, claims: &[(Round, BlsSignature)], hint: &[u8]) -> bool {
        if hint != create_beacon_hint(claims).0 {
            self.operations.add_count(Operation::FinalExponent, 1);
            self.operations.add_count(Operation::SubgroupCheck, claims.len());
        }
        self.operations.add_count(Operation::BeaconPairing, 1);
        self.operations.add_count(Operation::FurtherRound, claims.len().saturating_sub(1));
        claims.iter().all(|(round, signature)| sign_round(self.seed, *round) == *signature)
    }

    fn build_beacon_hint(&self, claims: &[(Round, BlsSignature)]) -> BeaconHint {
        self.operations.add_count(Operation::BeaconHint, 1);
        self.operations.add_count(Operation::FurtherHintRound, claims.len().saturating_sub(1));
        create_beacon_hint(claims)
    }
}

/// A committee on the cheap scheme, and the counter of its operations.
pub(crate) fn create_committee(config: &ClusterConfig) -> (Committee, Arc<OperationCounter>) {
    let &ClusterConfig { seed, format_version, parameters, validator_count, producer_count, .. } = config;
    let create_validator = |index: usize| GenesisValidator {
        voting_key: encode_tag(mix_bits(mix_bits(seed) ^ index as u64)),
        possession_proof: Default::default(),
        transport_key: Default::default(),
    };
    let writer = GenesisWriter { signing_key: Default::default(), transport_key: Default::default() };
    let genesis = Genesis {
        format_version: format_version as u32,
        nonce: hash_parts(&[&seed.to_le_bytes()]),
        parameters,
        beacon_public_key: Default::default(),
        validators: (0..validator_count).map(create_validator).collect(),
        writers: vec![writer; producer_count],
        operators: std::array::from_fn(|_| GenesisOperator {
            signing_key: Default::default(),
            public_share: Default::default(),
            transport_key: Default::default(),
        }),
    };
    let operations = Arc::<OperationCounter>::default();
    let scheme = Box::new(CheapScheme { seed, operations: operations.clone() });
    (Committee::with_scheme(genesis, scheme).expect("the simulated parameters are in range"), operations)
}
