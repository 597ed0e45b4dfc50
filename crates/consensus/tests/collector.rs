use std::collections::BTreeSet;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use wildgate_consensus::ShareCollector;
use wildgate_types::{
    BlsSignature, ByteArray, Committee, Digest, FormatVersion, NodeKeys, Parameters, Peer, ShareSigner,
    ValidatorIndex, VoteSigner, generate_genesis,
};

const SEED: u64 = 7;
const VALIDATOR_COUNT: u16 = 10;

fn sign_share(index: u16, message: &Digest) -> BlsSignature {
    let keys = NodeKeys::derive_from_seed(SEED, Peer::Validator(ValidatorIndex(index)));
    VoteSigner::new(FormatVersion::V2, &keys.bls).unwrap().sign_share(message)
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 32, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn certificate_forms_exactly_at_a_quorum_of_valid_shares(
        arrival_order in Just((0..VALIDATOR_COUNT).collect::<Vec<_>>()).prop_shuffle(),
        invalid_signers in prop::collection::btree_set(0..VALIDATOR_COUNT, 0..6),
    ) {
        let parameters = Parameters::new(VALIDATOR_COUNT.into(), 0);
        let committee = Committee::new(generate_genesis(SEED, Digest::default(), parameters, VALIDATOR_COUNT, 1)).unwrap();
        let (message, quorum) = (ByteArray([1; 32]), committee.get_quorum());
        let mut collector = ShareCollector::new(message);
        let mut valid_signers = BTreeSet::new();
        for index in arrival_order {
            let signature = match (invalid_signers.contains(&index), index % 2) {
                (false, _) => sign_share(index, &message),
                (true, 0) => sign_share(index, &ByteArray([2; 32])),
                (true, _) => ByteArray([0xff; 48]),
            };
            collector.insert_share(ValidatorIndex(index), signature);
            collector.insert_share(ValidatorIndex(index), sign_share(index, &message));
            valid_signers.extend((!invalid_signers.contains(&index)).then_some(ValidatorIndex(index)));

            let aggregate = collector.build_aggregate(&committee);
            prop_assert_eq!(aggregate.is_some(), valid_signers.len() >= quorum);
            if let Some(aggregate) = aggregate {
                prop_assert_eq!(&aggregate.signers.iter().collect::<BTreeSet<_>>(), &valid_signers);
                prop_assert_eq!(aggregate.verify_signers(&committee, &message, quorum), Ok(()));
            }
        }
        prop_assert!(collector.take_invalid_signers().iter().all(|signer| invalid_signers.contains(&signer.0)));
    }
}
