//! Certificate checks with real BLS keys.

use wildgate_types::*;

const SEED: u64 = 1;
const VALIDATOR_COUNT: u16 = 10;
/// The compressed encoding of the point at infinity starts with this byte, and the rest is zero.
const INFINITY_FLAGS: u8 = 0xc0;

fn create_genesis(nonce: u8) -> Genesis {
    generate_genesis(
        SEED,
        ByteArray([nonce; 32]),
        Parameters::new(VALIDATOR_COUNT.into(), 0),
        VALIDATOR_COUNT,
        1,
    )
}

fn create_committee() -> Committee {
    Committee::new(create_genesis(0)).unwrap()
}

fn create_identity<const LENGTH: usize>() -> ByteArray<LENGTH> {
    ByteArray(std::array::from_fn(|index| if index == 0 { INFINITY_FLAGS } else { 0 }))
}

fn sign_aggregate(committee: &Committee, message: &Digest, signers: &[u16]) -> AggregateSignature {
    let signers = signers.iter().copied().map(ValidatorIndex);
    let sign_share = |signer| {
        BlsSigner::new(&NodeKeys::derive_from_seed(SEED, Peer::Validator(signer)).bls)
            .unwrap()
            .sign_share(message)
    };
    let shares: Vec<_> = signers.clone().map(sign_share).collect();
    AggregateSignature {
        signers: SignerSet::new(VALIDATOR_COUNT.into(), signers),
        signature: committee.get_scheme().aggregate_shares(&shares).unwrap(),
    }
}

fn sign_certificate(committee: &Committee, signers: &[u16]) -> QuorumCertificate {
    let view = View::new(Epoch(1), 2);
    let (block, parent) = (ByteArray([1; 32]), ByteArray([2; 32]));
    let vote =
        VoteData { block, height: Height(40), rank: Rank { view, step: 3 }, parent, parent_view: view };
    QuorumCertificate { aggregate: sign_aggregate(committee, &vote.hash_message(committee), signers), vote }
}

fn create_valid_certificate(committee: &Committee) -> QuorumCertificate {
    let certificate = sign_certificate(committee, &[0, 1, 2, 3, 4, 5, 9]);
    certificate.verify_quorum(committee).unwrap();
    certificate
}

#[test]
fn repeated_signer_does_not_complete_a_quorum() {
    let committee = create_committee();
    let mut certificate = sign_certificate(&committee, &[0, 1, 2, 3, 4, 5, 5]);
    let expected = CertificateError::SignerCount { signer_count: 6, required_count: 7 };
    assert_eq!(certificate.verify_quorum(&committee), Err(expected));
    certificate.aggregate.signers = create_valid_certificate(&committee).aggregate.signers;
    assert_eq!(certificate.verify_quorum(&committee), Err(CertificateError::Signature));
}

#[test]
fn empty_short_and_overlong_bitmaps_are_refused() {
    let committee = create_committee();
    for bitmap in [vec![], vec![0xff], vec![0x3f, 0x02, 0], vec![0x3f, 0x06], vec![0xff; 10_000]] {
        let mut certificate = create_valid_certificate(&committee);
        certificate.aggregate.signers = SignerSet(bitmap);
        assert!(matches!(certificate.verify_quorum(&committee), Err(CertificateError::Bitmap { .. })));
    }
}

#[test]
fn identity_signature_is_refused_even_for_identity_keys() {
    let committee = create_committee();
    let mut certificate = create_valid_certificate(&committee);
    certificate.aggregate.signature = create_identity();
    assert_eq!(certificate.verify_quorum(&committee), Err(CertificateError::Signature));

    let mut genesis = create_genesis(0);
    (genesis.validators[3].voting_key, genesis.validators[3].possession_proof) =
        (create_identity(), create_identity());
    assert_eq!(genesis.verify_keys(), Err(GenesisError::PossessionProof(3)));
}

#[test]
fn key_without_a_proof_of_possession_is_refused() {
    const SIGN_BIT: u8 = 0x20;
    let mut genesis = create_genesis(0);
    genesis.verify_keys().unwrap();
    // The negation of another validator's key cancels it, and its owner knows no secret key for it.
    genesis.validators[1] = genesis.validators[0].clone();
    assert_eq!(Committee::new(genesis.clone()).err(), Some(GenesisError::RepeatedKey(1)));
    genesis.validators[1].voting_key.0[0] ^= SIGN_BIT;
    genesis.validators[1].possession_proof.0[0] ^= SIGN_BIT;
    assert_eq!(genesis.verify_keys(), Err(GenesisError::PossessionProof(1)));
}

#[test]
fn certificate_with_any_byte_altered_is_refused() {
    let committee = create_committee();
    let bytes = encode_value(&create_valid_certificate(&committee));
    for index in 0..bytes.len() {
        let mut altered = bytes.clone();
        altered[index] ^= 1;
        let certificate = borsh::from_slice::<QuorumCertificate>(&altered);
        assert!(
            !certificate.is_ok_and(|certificate| certificate.verify_quorum(&committee).is_ok()),
            "byte {index}"
        );
    }
}

#[test]
fn certificate_is_valid_only_for_its_network_and_domain() {
    let committee = create_committee();
    let certificate = create_valid_certificate(&committee);
    assert!(certificate.verify_quorum(&Committee::new(create_genesis(1)).unwrap()).is_err());

    let view = certificate.vote.rank.view;
    let aggregate = sign_aggregate(
        &committee,
        &TimeoutCertificate::hash_message(&committee, view),
        &[0, 1, 2, 3, 4, 5, 6],
    );
    let timeout = TimeoutCertificate { view, aggregate };
    timeout.verify_quorum(&committee).unwrap();
    assert!(
        TimeoutCertificate { view: view.get_next_attempt(), ..timeout }.verify_quorum(&committee).is_err()
    );
    assert!(TimeoutCertificate { view, aggregate: certificate.aggregate }.verify_quorum(&committee).is_err());
}

#[test]
fn only_the_exact_genesis_certificate_needs_no_signers() {
    let committee = create_committee();
    let mut certificate = QuorumCertificate::create_genesis(&committee).into_inner();
    certificate.verify_quorum(&committee).unwrap();
    certificate.vote.rank.step = 1;
    assert!(certificate.verify_quorum(&committee).is_err());
}
