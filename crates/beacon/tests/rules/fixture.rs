//! A network whose operators' keys the tests hold.

use std::sync::{Arc, LazyLock};

use proptest::test_runner::{Config, RngSeed};
use wildgate_beacon::{BeaconLedger, get_due_time_ms, sign_attestation};
use wildgate_types::*;

pub const SEED: u64 = 3;

pub fn build_proptest_config() -> Config {
    Config { rng_seed: RngSeed::Fixed(SEED), ..Config::default() }
}

/// A period of 3 s and a lag of 4.
pub fn get_parameters() -> Parameters {
    Parameters::new(4, 1_700_000_000)
}

pub fn get_time_ms(round: u64) -> u64 {
    get_due_time_ms(&get_parameters(), Round(round))
}

fn create_group_signer() -> BlsSigner {
    BlsSigner::new(&ByteArray([9; 32])).unwrap()
}

pub fn sign_round(round: u64) -> BlsSignature {
    create_group_signer().sign_message(&hash_round(Round(round)).0, BEACON_DST)
}

pub fn create_committee() -> Arc<Committee> {
    let mut genesis = generate_genesis(SEED, Digest::default(), get_parameters(), 4, 2);
    genesis.beacon_public_key = create_group_signer().derive_public_key();
    Arc::new(Committee::new(genesis).unwrap())
}

pub fn build_attestation(
    committee: &Committee,
    operator: u8,
    round: u64,
    group_signature: BlsSignature,
) -> BeaconAttestation {
    let operator = OperatorIndex(operator);
    let signer = Ed25519Signer::new(&NodeKeys::derive_from_seed(SEED, Peer::Operator(operator)).ed25519);
    sign_attestation(
        committee,
        operator,
        |statement| signer.sign_digest(statement),
        Round(round),
        group_signature,
    )
}

pub fn build_entry(
    committee: &Committee,
    operators: [u8; 2],
    round: u64,
    group_signature: BlsSignature,
) -> BeaconEntry {
    let signers =
        operators.map(|operator| build_attestation(committee, operator, round, group_signature).signer);
    BeaconEntry { round: Round(round), group_signature, signers }
}

/// The ledger verifies nothing, so this entry only has a value that is distinct for each round.
pub fn build_unsigned_entry(round: u64) -> BeaconEntry {
    let mut group_signature = BlsSignature::default();
    group_signature.0[..8].copy_from_slice(&round.to_be_bytes());
    let signers = [0, 2]
        .map(|index| OperatorSignature { operator: OperatorIndex(index), signature: Default::default() });
    BeaconEntry { round: Round(round), group_signature, signers }
}

pub fn compute_value(round: u64) -> Digest {
    compute_beacon_value(&build_unsigned_entry(round).group_signature)
}

pub fn create_ledger(format_version: u32, parameters: Parameters) -> BeaconLedger {
    static GENESIS: LazyLock<Genesis> = LazyLock::new(|| create_committee().get_genesis().clone());
    let (genesis, keys) =
        (Genesis { format_version, parameters, ..GENESIS.clone() }, GenesisKeys::new(&GENESIS).unwrap());
    BeaconLedger::new(&Committee::with_scheme(genesis, Box::new(keys)).unwrap())
}

/// The next block of `ledger`. Its first position is 100 times its height.
pub fn build_block(ledger: &BeaconLedger, rounds: &[u64], headers: Vec<BatchHeader>) -> Block {
    let vote = VoteData { height: ledger.get_height(), ..VoteData::default() };
    Block {
        rank: Default::default(),
        proposer: Default::default(),
        proposer_time_ms: 0,
        first_position: Position(100 * ledger.get_height().get_next().0),
        parent_certificate: QuorumCertificate { vote, aggregate: Default::default() },
        beacon_entries: rounds.iter().copied().map(build_unsigned_entry).collect(),
        batches: headers
            .into_iter()
            .map(|header| SignedBatchHeader { header, signature: Default::default() })
            .collect(),
    }
}
