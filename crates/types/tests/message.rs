//! The lists whose elements are several times larger in memory than on the wire have a length limit.

use wildgate_types::limits::{MAX_BLOCK_BATCH_COUNT, MAX_SHARD_REQUEST_HEIGHT_COUNT, MAX_VALIDATOR_COUNT};
use wildgate_types::{Batch, Blob, ByteArray, Height, Message, Proposal, Shard, encode_value};

/// The value whose encoding is all zeros: its lists are empty and its options absent.
fn create_empty<T: borsh::BorshDeserialize>() -> T {
    T::deserialize_reader(&mut std::io::repeat(0)).unwrap()
}

fn check_limit(max_count: usize, create_message: impl Fn(usize) -> Message) {
    let decode = |count| borsh::from_slice::<Message>(&encode_value(&create_message(count)));
    assert_eq!(decode(max_count).unwrap(), create_message(max_count));
    let error = decode(max_count + 1).unwrap_err().to_string();
    assert!(error.contains(&format!("the limit is {max_count}")), "{error}");
}

#[test]
fn only_a_proposal_encodes_the_macs_of_its_shards() {
    let shard = Shard { writer_mac: ByteArray([7; 16]), ..create_empty() };
    assert_eq!(encode_value(&shard), [0; 8]);
    let proposal = Proposal { shards: vec![shard, create_empty()], ..create_empty() };
    assert_eq!(borsh::from_slice::<Proposal>(&encode_value(&proposal)).unwrap(), proposal);
}

#[test]
fn overlong_lists_of_shards_are_refused() {
    let create_shards = |count| vec![create_empty::<Shard>(); count];
    let create_response = |blocks| Message::ShardResponse { request_id: 0, blocks };
    check_limit(MAX_BLOCK_BATCH_COUNT, |count| {
        Message::Proposal(Proposal { shards: create_shards(count), ..create_empty() })
    });
    check_limit(MAX_BLOCK_BATCH_COUNT, |count| create_response(vec![(Height(1), create_shards(count))]));
    check_limit(MAX_SHARD_REQUEST_HEIGHT_COUNT, |count| {
        create_response(vec![(Height(1), Vec::new()); count])
    });
    check_limit(MAX_VALIDATOR_COUNT, |count| {
        Message::Batch(Batch { shards: vec![Blob::default(); count], ..create_empty() })
    });
}
