//! A writer's MAC stands for its signature only for that header, that signature and that validator.

use wildgate_types::*;

const WRITER: ProducerId = ProducerId(1);

fn derive_mac_keys(committee: &Committee, identity: Peer) -> Vec<WriterMacKey> {
    WriterMacKey::derive_keys(committee, identity, &NodeKeys::derive_from_seed(1, identity))
}

fn create_committee() -> Committee {
    Committee::new(generate_genesis(1, Digest::default(), Parameters::new(4, 0), 4, 2)).unwrap()
}

/// The signature is invalid, so only a MAC can make the batch pass.
fn create_unsigned_batch() -> SignedBatchHeader {
    let header =
        BatchHeader { producer: WRITER, clock: Some(ProducerClock::default()), ..Default::default() };
    SignedBatchHeader { header, signature: ByteArray([1; 64]) }
}

fn compute_mac(committee: &Committee, writer: ProducerId, batch: &SignedBatchHeader) -> WriterMac {
    derive_mac_keys(committee, Peer::Producer(writer))[2]
        .compute_mac(&batch.header.compute_hash(committee), &batch.signature)
}

fn verify_batch(
    committee: &Committee,
    validator: u16,
    batch: &SignedBatchHeader,
    mac: WriterMac,
) -> Result<(), BatchError> {
    let keys = derive_mac_keys(committee, Peer::Validator(ValidatorIndex(validator)));
    batch.verify_mac_or_signature(committee, &keys, &mac)
}

#[test]
fn mac_binds_the_writer_the_validator_the_header_and_the_signature() {
    let committee = create_committee();
    let batch = create_unsigned_batch();
    let mac = compute_mac(&committee, WRITER, &batch);
    assert_eq!(verify_batch(&committee, 2, &batch, mac), Ok(()));

    let other_signature = SignedBatchHeader { signature: ByteArray([2; 64]), ..batch.clone() };
    let other_header =
        SignedBatchHeader { header: BatchHeader { record_count: 1, ..batch.header.clone() }, ..batch };
    for (validator, batch, mac) in [
        (3, &batch, mac),
        (2, &other_signature, mac),
        (2, &other_header, mac),
        (2, &batch, compute_mac(&committee, ProducerId(0), &batch)),
        (2, &batch, WriterMac::default()),
    ] {
        assert!(matches!(verify_batch(&committee, validator, batch, mac), Err(BatchError::Signature { .. })));
    }
}

#[test]
fn valid_signature_needs_no_mac() {
    let committee = create_committee();
    let mut batch = create_unsigned_batch();
    let signer = Ed25519Signer::new(&NodeKeys::derive_from_seed(1, Peer::Producer(WRITER)).ed25519);
    batch.signature = signer.sign_digest(&batch.header.compute_hash(&committee));
    assert_eq!(verify_batch(&committee, 2, &batch, ByteArray([7; 16])), Ok(()));
}

#[test]
fn mac_does_not_lift_the_limits() {
    let committee = create_committee();
    let mut batch = create_unsigned_batch();
    batch.header.record_count = u32::MAX;
    let result = verify_batch(&committee, 2, &batch, compute_mac(&committee, WRITER, &batch));
    assert!(matches!(result, Err(BatchError::Limit { .. })));
}

#[test]
fn transport_key_of_small_order_gives_no_mac_keys() {
    let mut genesis = create_committee().get_genesis().clone();
    genesis.writers[0].transport_key = TransportKey::default();
    assert!(
        derive_mac_keys(&Committee::new(genesis).unwrap(), Peer::Validator(ValidatorIndex(0))).is_empty()
    );
}
