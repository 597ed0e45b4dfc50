use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use reed_solomon_simd::engine::DefaultEngine;
use reed_solomon_simd::rate::{LowRateEncoder, RateEncoder};
use wildgate_payload::*;
use wildgate_types::*;

use crate::create_committee;

fn generate_payload(generator: &mut ChaCha8Rng, size: usize) -> Vec<u8> {
    generator.random_iter().take(size).collect()
}

fn build_header(committee: &Committee, payload: &[u8], shards: &ShardSet) -> BatchHeader {
    let empty = seal_batch(committee, &[]).unwrap();
    let header = empty.build_header(ProducerId(0), BatchNumber::default(), Digest::default());
    BatchHeader { payload_size: payload.len() as u32, shards_root: shards.get_root(), ..header }
}

#[test]
fn any_data_shards_restore_the_payload_and_rebuild_any_shard() {
    let mut generator = ChaCha8Rng::seed_from_u64(1);
    for (validator_count, data_shards) in
        [(4, 1), (4, 2), (6, 4), (7, 3), (100, 10), (100, 25), (100, 34), (1_000, 334)]
    {
        let committee = create_committee(validator_count, data_shards);
        for size in [0, 1, 129, 4_096, 4_097, generator.random_range(0..300_000)] {
            let payload = generate_payload(&mut generator, size);
            let shards = encode_shards(&committee, &payload);
            let header = build_header(&committee, &payload, &shards);
            let owners = committee.list_validators().choose_multiple(&mut generator, data_shards.into());
            let chosen: Vec<_> =
                owners.iter().map(|&owner| (owner, shards.build_shard(owner).data)).collect();
            assert_eq!(restore_payload(&committee, &header, &chosen).unwrap()[..], payload);
            assert!(restore_payload(&committee, &header, &chosen[1..]).is_err());

            let owner = ValidatorIndex(generator.random_range(0..validator_count));
            let rebuilt = rebuild_shard(&committee, &header, &payload, owner);
            assert_eq!(rebuilt, shards.build_shard(owner));
            rebuilt.verify_path(&committee, &header, owner).unwrap();

            let stored = StoredPayload { bytes: payload.into(), shard_tree: shards.get_tree().clone() };
            for owner in [owner.0, 0, data_shards - 1, data_shards, validator_count - 1].map(ValidatorIndex) {
                let encoded = SingleShardEncoder::new(&committee, owner).encode_shard(&stored);
                assert_eq!(encoded, shards.build_shard(owner), "shard {owner} of {size} bytes");
            }
        }
    }
}

#[test]
fn shards_equal_those_of_the_library_without_stripes() {
    let payload = generate_payload(&mut ChaCha8Rng::seed_from_u64(2), 123_457);
    let shards = encode_shards(&create_committee(100, 25), &payload).into_shards();
    let padded: Vec<u8> = shards[..25].iter().flat_map(|shard| shard.to_vec()).collect();
    assert_eq!(padded[..payload.len()], payload);
    assert!(padded[payload.len()..].iter().all(|&byte| byte == 0));

    let mut encoder = LowRateEncoder::new(25, 75, shards[0].len(), DefaultEngine::new(), None).unwrap();
    shards[..25].iter().for_each(|shard| encoder.add_original_shard(&shard[..]).unwrap());
    assert!(encoder.encode().unwrap().recovery_iter().eq(shards[25..].iter().map(|shard| &shard[..])));
}

#[test]
fn repeated_and_missized_shards_do_not_count() {
    let committee = create_committee(7, 2);
    let shards = encode_shards(&committee, b"payload");
    let header = build_header(&committee, b"payload", &shards);
    let first = (ValidatorIndex(3), shards.build_shard(ValidatorIndex(3)).data);
    let error =
        restore_payload(&committee, &header, &[first.clone(), first, (ValidatorIndex(0), Blob::default())]);
    assert_eq!(error, Err(RestoreError { shard_count: 1, shard_size: 4, required_count: 2 }));
}

#[test]
fn compact_batch_expands_to_the_shards_that_its_header_signs() {
    for (validator_count, data_shards, text_size) in [(4, 1, 1), (4, 1, 2), (7, 3, 1), (100, 25, 200_000)] {
        let committee = create_committee(validator_count, data_shards);
        let text: String = ChaCha8Rng::seed_from_u64(1)
            .sample_iter(rand::distr::Alphanumeric)
            .take(text_size)
            .map(char::from)
            .collect();
        let records =
            vec![Record::parse_json(format!(r#"{{"kind":"a","data":"{text}"}}"#).as_bytes()).unwrap()];
        let requests = [Request { idempotency_key: None, records }];
        let (compact, full) =
            (seal_compact_batch(&committee, &requests).unwrap(), seal_batch(&committee, &requests).unwrap());
        assert_eq!(compact.shards, [full.payload]);
        let header = compact.build_header(ProducerId(0), BatchNumber::default(), Digest::default());
        let expand_shards = |shards: Vec<Blob>| {
            let signed_header = SignedBatchHeader { header: header.clone(), signature: Default::default() };
            let mut batch = Batch { signed_header, shards, writer_macs: Vec::new() };
            expand_batch(&committee, &mut batch);
            batch.verify_shards(&committee).ok().map(ShardSet::into_shards)
        };
        assert_eq!(expand_shards(compact.shards).as_ref(), Some(&full.shards));
        assert_eq!(expand_shards(full.shards.clone()), Some(full.shards));
        for size in [compact.payload.len(), compact.payload.len() + 1] {
            assert_eq!(expand_shards(vec![vec![7; size].into()]), None);
        }
    }
}
