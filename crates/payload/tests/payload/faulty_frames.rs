//! Payloads of version 2 whose frames and group roots a faulty writer has chosen, and signed.

use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;
use wildgate_payload::*;
use wildgate_types::merkle::{MerkleTree, hash_leaf};
use wildgate_types::*;

use crate::create_committee;

const GROUP_RECORD_COUNT: usize = 64;

#[derive(Clone, Debug)]
enum Fault {
    None,
    AlteredRoot(Index),
    MissingRoot,
    FurtherRoot,
    /// The first frame has text, or lacks the end of the directory.
    MovedDirectoryEnd(Index),
    AlteredDirectoryByte(Index, u8),
    AlteredPayloadByte(Index, u8),
}

fn generate_fault() -> impl Strategy<Value = Fault> {
    prop_oneof![
        Just(Fault::None),
        any::<Index>().prop_map(Fault::AlteredRoot),
        Just(Fault::MissingRoot),
        Just(Fault::FurtherRoot),
        any::<Index>().prop_map(Fault::MovedDirectoryEnd),
        any::<(Index, u8)>().prop_map(|(index, byte)| Fault::AlteredDirectoryByte(index, byte)),
        any::<(Index, u8)>().prop_map(|(index, byte)| Fault::AlteredPayloadByte(index, byte)),
    ]
}

fn compute_records_root(records: &[String]) -> Digest {
    MerkleTree::new(records.iter().map(|record| hash_leaf(record.as_bytes())).collect()).get_root()
}

/// The text is split at `frame_ends`, which may lie within a record or give an empty frame.
fn build_payload(records: &[String], frame_ends: &[Index], fault: &Fault) -> Vec<u8> {
    let sizes = Vec::from_iter(records.iter().map(|record| record.len() as u32));
    let mut content = encode_value(&(vec![(None::<String>, records.len() as u32)], sizes, Vec::<u32>::new()));
    let (mut first_frame_end, text) = (content.len(), records.concat());
    let mut roots = Vec::from_iter(records.chunks(GROUP_RECORD_COUNT).map(compute_records_root));
    match fault {
        Fault::AlteredRoot(index) => index.get_mut(&mut roots).0[0] ^= 1,
        Fault::MissingRoot => _ = roots.pop(),
        Fault::FurtherRoot => roots.push(roots[0]),
        Fault::MovedDirectoryEnd(index) => first_frame_end = index.index(content.len() + text.len()),
        Fault::AlteredDirectoryByte(index, byte) => *index.get_mut(&mut content) = *byte,
        Fault::None | Fault::AlteredPayloadByte(..) => {}
    }
    content.extend(text.bytes());
    let locate_end = |end: &Index| first_frame_end + end.index(content.len() - first_frame_end + 1);
    let mut offsets = vec![0, first_frame_end, content.len()];
    offsets.extend(frame_ends.iter().map(locate_end));
    offsets.sort_unstable();
    let mut payload = encode_value(&(2_u8, roots));
    for ends in offsets.windows(2) {
        payload.extend(zstd::bulk::compress(&content[ends[0]..ends[1]], 1).unwrap());
    }
    if let Fault::AlteredPayloadByte(index, byte) = fault {
        *index.get_mut(&mut payload) = *byte;
    }
    payload
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 1_000, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn every_reader_of_an_accepted_payload_gets_the_signed_records(
        record_count in 1..300_usize,
        frame_ends in prop::collection::vec(any::<Index>(), 0..4),
        fault in generate_fault(),
        ranges in prop::collection::vec((any::<Index>(), 1..=MAX_EXCERPT_RECORD_COUNT), 4),
    ) {
        let committee = create_committee(4, 2);
        let records = Vec::from_iter((0..record_count).map(|index| format!(r#"{{"kind":"a","data":{index}}}"#)));
        let payload = build_payload(&records, &frame_ends, &fault);
        let empty_batch = seal_batch(&committee, &[]).unwrap();
        let header = BatchHeader {
            record_count: record_count as u32,
            records_root: compute_records_root(&records),
            payload_size: payload.len() as u32,
            shards_root: encode_shards(&committee, &payload).get_root(),
            ..empty_batch.build_header(ProducerId(0), BatchNumber::default(), Digest::default())
        };
        let (batch, stored) = verify_payload(&committee, &header, payload.clone().into());
        let is_accepted = !batch.is_placeholder();
        prop_assert_eq!(decode_copy(&committee, &header, &payload).is_some(), is_accepted);
        if matches!(fault, Fault::None) {
            prop_assert_eq!(is_accepted, frame_ends.len() < record_count.div_ceil(GROUP_RECORD_COUNT));
        }
        prop_assert!(!is_accepted || batch.list_records().eq(records.iter().map(String::as_bytes)));
        for (start, length) in ranges {
            let start = start.index(record_count);
            let indexes = start..record_count.min(start + length);
            let excerpt = encode_excerpt(&stored.bytes, indexes.clone())
                .and_then(|bytes| decode_excerpt(&header, indexes.clone(), &bytes));
            for part in [excerpt, DecodedBatch::from_verified_range(&stored.bytes, indexes.clone())] {
                prop_assert_eq!(part.is_some(), is_accepted);
                prop_assert!(part.is_none_or(|part| part.list_records().eq(batch.list_range(indexes.clone()))));
            }
        }
    }
}
