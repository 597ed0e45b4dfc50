//! Certificate checks with real BLS keys, on the curve of each format version.

use ark_ff::{BigInteger, PrimeField};
use wildgate_types::*;

const SEED: u64 = 1;
const VALIDATOR_COUNT: u16 = 10;

const VERSIONS: [FormatVersion; 2] = [FormatVersion::V1, FormatVersion::V2];

fn derive_keys(validator: ValidatorIndex) -> NodeKeys {
    NodeKeys::derive_from_seed(SEED, Peer::Validator(validator))
}

fn create_genesis(version: FormatVersion, nonce: u8) -> Genesis {
    let parameters = Parameters::new(VALIDATOR_COUNT.into(), 0);
    let build_validator = |index| derive_keys(ValidatorIndex(index)).build_validator(version);
    Genesis {
        format_version: version as u32,
        validators: (0..VALIDATOR_COUNT).map(build_validator).collect(),
        ..generate_genesis(SEED, ByteArray([nonce; 32]), parameters, VALIDATOR_COUNT, 1)
    }
}

/// BLS12-381's encoding of the point at infinity. The usual one on BN254 is all zeros.
fn create_identity<const LENGTH: usize>(version: FormatVersion) -> ByteArray<LENGTH> {
    ByteArray(std::array::from_fn(|index| if index == 0 && version == FormatVersion::V1 { 0xc0 } else { 0 }))
}

fn negate_key_and_proof(version: FormatVersion, validator: &mut GenesisValidator) {
    let (key, proof) = (&mut validator.voting_key.0, &mut validator.possession_proof.0);
    if version == FormatVersion::V1 {
        key[0] ^= 0x20;
        proof[0] ^= 0x20;
    } else {
        let y0 = -ark_bn254::Fq::from_be_bytes_mod_order(&key[64..]);
        key[64..].copy_from_slice(&y0.into_bigint().to_bytes_be());
        proof[15] ^= 1;
    }
}

fn sign_aggregate(committee: &Committee, message: &Digest, signers: &[u16]) -> AggregateSignature {
    let signers = signers.iter().copied().map(ValidatorIndex);
    let sign_share = |signer| {
        VoteSigner::new(committee.get_format_version(), &derive_keys(signer).bls).unwrap().sign_share(message)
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
    for version in VERSIONS {
        let committee = Committee::new(create_genesis(version, 0)).unwrap();
        let mut certificate = sign_certificate(&committee, &[0, 1, 2, 3, 4, 5, 5]);
        let expected = CertificateError::SignerCount { signer_count: 6, required_count: 7 };
        assert_eq!(certificate.verify_quorum(&committee), Err(expected));
        certificate.aggregate.signers = create_valid_certificate(&committee).aggregate.signers;
        assert_eq!(certificate.verify_quorum(&committee), Err(CertificateError::Signature));
    }
}

#[test]
fn empty_short_and_overlong_bitmaps_are_refused() {
    for version in VERSIONS {
        let committee = Committee::new(create_genesis(version, 0)).unwrap();
        for bitmap in [vec![], vec![0xff], vec![0x3f, 0x02, 0], vec![0x3f, 0x06], vec![0xff; 10_000]] {
            let mut certificate = create_valid_certificate(&committee);
            certificate.aggregate.signers = SignerSet(bitmap.into());
            assert!(matches!(certificate.verify_quorum(&committee), Err(CertificateError::Bitmap { .. })));
        }
    }
}

#[test]
fn identity_signature_is_refused_even_for_identity_keys() {
    for version in VERSIONS {
        let committee = Committee::new(create_genesis(version, 0)).unwrap();
        let mut certificate = create_valid_certificate(&committee);
        certificate.aggregate.signature = create_identity(version);
        assert_eq!(certificate.verify_quorum(&committee), Err(CertificateError::Signature));

        let mut genesis = create_genesis(version, 0);
        (genesis.validators[3].voting_key, genesis.validators[3].possession_proof) =
            (create_identity(version), create_identity(version));
        assert_eq!(genesis.verify_keys(), Err(GenesisError::PossessionProof(3)));
    }
}

#[test]
fn key_without_a_proof_of_possession_is_refused() {
    for version in VERSIONS {
        let mut genesis = create_genesis(version, 0);
        genesis.verify_keys().unwrap();
        genesis.validators[1] = genesis.validators[0].clone();
        assert_eq!(Committee::new(genesis.clone()).err(), Some(GenesisError::RepeatedKey(1)));
        // The negation of another validator's key cancels it, and its owner knows no secret key for it.
        negate_key_and_proof(version, &mut genesis.validators[1]);
        Committee::new(genesis.clone()).unwrap();
        assert_eq!(genesis.verify_keys(), Err(GenesisError::PossessionProof(1)));
    }
}

#[test]
fn certificate_with_any_byte_altered_is_refused() {
    for version in VERSIONS {
        let committee = Committee::new(create_genesis(version, 0)).unwrap();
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
}

#[test]
fn certificate_is_valid_only_for_its_network_and_domain() {
    for version in VERSIONS {
        let committee = Committee::new(create_genesis(version, 0)).unwrap();
        let certificate = create_valid_certificate(&committee);
        assert!(certificate.verify_quorum(&Committee::new(create_genesis(version, 1)).unwrap()).is_err());

        let view = certificate.vote.rank.view;
        let aggregate = sign_aggregate(
            &committee,
            &TimeoutCertificate::hash_message(&committee, view),
            &[0, 1, 2, 3, 4, 5, 6],
        );
        let timeout = TimeoutCertificate { view, aggregate };
        timeout.verify_quorum(&committee).unwrap();
        assert!(
            TimeoutCertificate { view: view.get_next_attempt(), ..timeout }
                .verify_quorum(&committee)
                .is_err()
        );
        assert!(
            TimeoutCertificate { view, aggregate: certificate.aggregate }.verify_quorum(&committee).is_err()
        );
    }
}

#[test]
fn one_check_of_two_certificates_needs_both() {
    for version in VERSIONS {
        let committee = Committee::new(create_genesis(version, 0)).unwrap();
        let [first, second, minority] = [&[0, 1, 2, 3, 4, 5, 6][..], &[3, 4, 5, 6, 7, 8, 9], &[0, 1]]
            .map(|signers| sign_certificate(&committee, signers));
        let is_valid =
            |child: &QuorumCertificate, parent| child.verify_with_parent(parent, &committee).is_some();
        // Their sum is still the sum of two valid signatures.
        let mut swapped = [first.clone(), second.clone()];
        swapped[0].aggregate.signature = second.aggregate.signature;
        swapped[1].aggregate.signature = first.aggregate.signature;
        assert!(!is_valid(&swapped[0], &swapped[1]));
        for invalid in [&swapped[0], &minority] {
            assert!(is_valid(&second, &first) && !is_valid(&second, invalid) && !is_valid(invalid, &second));
        }
    }
}

#[test]
fn known_certificate_exempts_only_an_equal_parent_certificate() {
    let committee = Committee::new(create_genesis(FormatVersion::V2, 0)).unwrap();
    let (quorum, minority) = (&[0, 1, 2, 3, 4, 5, 6][..], &[0, 1][..]);
    let build_segment = |parent_signers, child_signers| {
        let mut certificate = QuorumCertificate::create_genesis(&committee).into_inner();
        let [block, child] = [(1, parent_signers), (2, child_signers)].map(|(step, signers)| {
            let block = Block {
                rank: Rank { step, ..Rank::default() },
                proposer: ValidatorIndex(0),
                proposer_time_ms: 0,
                first_position: Position(0),
                parent_certificate: certificate.clone(),
                beacon_entries: Vec::new(),
                batches: Vec::new(),
            };
            let vote = block.build_vote_data();
            let aggregate = sign_aggregate(&committee, &vote.hash_message(&committee), signers);
            certificate = QuorumCertificate { vote, aggregate };
            block
        });
        CommittedSegment { blocks: vec![block], proof: CommitProof { child, certificate } }
    };
    let known = build_segment(quorum, quorum).proof.child.parent_certificate;
    let results = [(quorum, quorum), (quorum, minority), (minority, quorum)].map(|(parent, child)| {
        build_segment(parent, child).verify_with_known(&committee, Some(&known)).is_ok()
    });
    assert_eq!(results, [true, false, false]);
}

#[test]
fn only_the_exact_genesis_certificate_needs_no_signers() {
    for version in VERSIONS {
        let committee = Committee::new(create_genesis(version, 0)).unwrap();
        let mut certificate = QuorumCertificate::create_genesis(&committee).into_inner();
        certificate.verify_quorum(&committee).unwrap();
        certificate.vote.rank.step = 1;
        assert!(certificate.verify_quorum(&committee).is_err());
    }
}

struct StoredChain(CommittedSegment);

impl History for StoredChain {
    fn get_latest_proof(&self) -> Option<CommitProof> {
        Some(self.0.proof.clone())
    }

    fn read_block(&self, height: Height) -> Option<Block> {
        self.0.blocks.get(height.to_usize() - 1).cloned()
    }
}

#[test]
fn segment_of_large_blocks_ends_at_the_first_proof_after_its_size_limit() {
    let committee = Committee::new(create_genesis(FormatVersion::V2, 0)).unwrap();
    let forced = ForcedOutcome {
        key: String::new(),
        outcome: vec![0; limits::SEGMENT_BYTES / 32],
        record_index: None,
    };
    let header = BatchHeader {
        clock: Some(ProducerClock::default()),
        forced_outcomes: vec![forced],
        ..BatchHeader::default()
    };
    let mut certificate = QuorumCertificate::create_genesis(&committee).into_inner();
    let [blocks @ .., child]: [Block; 8] = std::array::from_fn(|index| {
        let block = Block {
            rank: Rank { step: index as u32 + 1, ..Rank::default() },
            proposer: ValidatorIndex(0),
            proposer_time_ms: 0,
            first_position: Position(0),
            parent_certificate: certificate.clone(),
            beacon_entries: Vec::new(),
            batches: vec![SignedBatchHeader { header: header.clone(), signature: ByteArray::default() }],
        };
        let vote = block.build_vote_data();
        let aggregate = sign_aggregate(&committee, &vote.hash_message(&committee), &[0, 1, 2, 3, 4, 5, 6]);
        certificate = QuorumCertificate { vote, aggregate };
        block
    });
    let chain =
        StoredChain(CommittedSegment { blocks: blocks.into(), proof: CommitProof { child, certificate } });
    let results = [1, 5].map(|first_height| {
        let segment =
            chain.read_segment(&committee, Height(first_height), limits::SEGMENT_BLOCK_COUNT).unwrap();
        segment.verify_commit(&committee).unwrap();
        (segment.blocks.len(), segment.is_full())
    });
    assert_eq!(results, [(4, true), (3, false)]);
}
