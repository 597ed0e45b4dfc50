//! Which entries are valid.

use wildgate_beacon::{EntryError, verify_entries};
use wildgate_types::{ByteArray, Committee, OperatorIndex, Round};

use crate::fixture::{build_entry, create_committee, sign_round};

fn verify_signed_entry(operators: [u8; 2], round: u64, signed_round: u64) -> Result<(), EntryError> {
    let committee = create_committee();
    verify_entries(&committee, &[build_entry(&committee, operators, round, sign_round(signed_round))])
}

#[test]
fn any_two_operators_make_a_valid_entry() {
    for operators in [[0, 1], [0, 2], [1, 2]] {
        assert_eq!(verify_signed_entry(operators, 5, 5), Ok(()));
    }
}

#[test]
fn a_repeated_descending_or_unknown_operator_is_refused() {
    assert!(matches!(verify_signed_entry([1, 1], 5, 5), Err(EntryError::Signers { .. })));
    assert!(matches!(verify_signed_entry([2, 0], 5, 5), Err(EntryError::Signers { .. })));
    let expected = EntryError::OperatorSignature { round: Round(5), operator: OperatorIndex(3) };
    assert_eq!(verify_signed_entry([0, 3], 5, 5), Err(expected));
}

#[test]
fn one_signature_under_two_indexes_is_refused() {
    let committee = create_committee();
    let mut entry = build_entry(&committee, [0, 1], 5, sign_round(5));
    entry.signers[1].signature = entry.signers[0].signature;
    let expected = EntryError::OperatorSignature { round: Round(5), operator: OperatorIndex(1) };
    assert_eq!(verify_entries(&committee, &[entry]), Err(expected));
}

#[test]
fn two_colluding_operators_cannot_certify_a_false_value() {
    assert_eq!(verify_signed_entry([0, 1], 5, 6), Err(EntryError::GroupSignature { round: Round(5) }));
    let committee = create_committee();
    let mut identity = ByteArray([0; 48]);
    identity.0[0] = 0xc0;
    assert!(verify_entries(&committee, &[build_entry(&committee, [0, 1], 5, identity)]).is_err());
}

#[test]
fn round_zero_is_refused() {
    assert_eq!(verify_signed_entry([0, 1], 0, 0), Err(EntryError::RoundZero));
}

#[test]
fn an_entry_of_another_network_with_the_same_keys_is_refused() {
    let committee = create_committee();
    let mut genesis = committee.get_genesis().clone();
    genesis.nonce.0[0] ^= 1;
    let entry = build_entry(&committee, [0, 1], 5, sign_round(5));
    let result = verify_entries(&Committee::new(genesis).unwrap(), &[entry]);
    assert!(matches!(result, Err(EntryError::OperatorSignature { .. })));
}
