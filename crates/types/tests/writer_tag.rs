//! A writer's tag stands for its signature only for that header, that signature and that validator.

use wildgate_types::*;

const WRITER: ProducerId = ProducerId(1);

fn derive_tag_keys(committee: &Committee, identity: Peer) -> Vec<WriterTagKey> {
    WriterTagKey::derive_keys(committee, identity, &NodeKeys::derive_from_seed(1, identity))
}

fn create_committee() -> Committee {
    Committee::new(generate_genesis(1, Digest::default(), Parameters::new(4, 0), 4, 2)).unwrap()
}

/// The signature is invalid, so only a tag can make the batch pass.
fn create_unsigned_batch(committee: &Committee) -> SignedBatchHeader {
    let header =
        BatchHeader { producer: WRITER, clock: WriterClock::create_initial(committee), ..Default::default() };
    SignedBatchHeader { header, signature: ByteArray([1; 64]) }
}

fn compute_tag(committee: &Committee, writer: ProducerId, batch: &SignedBatchHeader) -> WriterTag {
    derive_tag_keys(committee, Peer::Producer(writer))[2]
        .compute_tag(&batch.header.compute_hash(committee), &batch.signature)
}

fn verify_batch(
    committee: &Committee,
    validator: u16,
    batch: &SignedBatchHeader,
    tag: WriterTag,
) -> Result<(), BatchError> {
    let keys = derive_tag_keys(committee, Peer::Validator(ValidatorIndex(validator)));
    batch.verify_tag_or_signature(committee, &keys, &tag)
}

#[test]
fn tag_binds_the_writer_the_validator_the_header_and_the_signature() {
    let committee = create_committee();
    let batch = create_unsigned_batch(&committee);
    let tag = compute_tag(&committee, WRITER, &batch);
    assert_eq!(verify_batch(&committee, 2, &batch, tag), Ok(()));

    let other_signature = SignedBatchHeader { signature: ByteArray([2; 64]), ..batch.clone() };
    let other_header =
        SignedBatchHeader { header: BatchHeader { record_count: 1, ..batch.header.clone() }, ..batch };
    for (validator, batch, tag) in [
        (3, &batch, tag),
        (2, &other_signature, tag),
        (2, &other_header, tag),
        (2, &batch, compute_tag(&committee, ProducerId(0), &batch)),
        (2, &batch, WriterTag::default()),
    ] {
        assert!(matches!(verify_batch(&committee, validator, batch, tag), Err(BatchError::Signature { .. })));
    }
}

#[test]
fn valid_signature_needs_no_tag() {
    let committee = create_committee();
    let mut batch = create_unsigned_batch(&committee);
    let signer = Ed25519Signer::new(&NodeKeys::derive_from_seed(1, Peer::Producer(WRITER)).ed25519);
    batch.signature = signer.sign_digest(&batch.header.compute_hash(&committee));
    assert_eq!(verify_batch(&committee, 2, &batch, ByteArray([7; 16])), Ok(()));
}

#[test]
fn tag_does_not_lift_the_limits() {
    let committee = create_committee();
    let mut batch = create_unsigned_batch(&committee);
    batch.header.record_count = u32::MAX;
    let result = verify_batch(&committee, 2, &batch, compute_tag(&committee, WRITER, &batch));
    assert!(matches!(result, Err(BatchError::Limit { .. })));
}

#[test]
fn transport_key_of_small_order_gives_no_tag_keys() {
    let mut genesis = create_committee().get_genesis().clone();
    genesis.writers[0].transport_key = TransportKey::default();
    assert!(
        derive_tag_keys(&Committee::new(genesis).unwrap(), Peer::Validator(ValidatorIndex(0))).is_empty()
    );
}
