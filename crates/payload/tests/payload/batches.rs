use proptest::prelude::*;
use wildgate_payload::*;
use wildgate_types::limits::MAX_REQUEST_BYTES;
use wildgate_types::merkle::{MerkleTree, compute_root, hash_leaf};
use wildgate_types::*;

use crate::create_committee;

fn create_requests() -> Vec<Request> {
    let bet = r#"{"kind":"bet","data":{"amount":5}}"#;
    let draw =
        r#"{"kind":"roll","data":0,"draw":{"id":"a","round":9,"type":"integers","min":1,"max":6,"count":2}}"#;
    let parse_records =
        |records: &[&str]| records.iter().map(|text| Record::parse_json(text.as_bytes()).unwrap()).collect();
    vec![
        Request { idempotency_key: None, records: parse_records(&[bet]) },
        Request { idempotency_key: Some("retry-1".to_owned()), records: parse_records(&[bet, draw, bet]) },
    ]
}

fn seal_requests(committee: &Committee, requests: &[Request]) -> (BatchHeader, SealedPayload) {
    let sealed = seal_batch(committee, requests).unwrap();
    (sealed.build_header(ProducerId(0), BatchNumber::default(), Digest::default()), sealed)
}

/// `header` as a faulty writer would sign it for `payload`.
fn replace_payload(committee: &Committee, header: &BatchHeader, payload: &[u8]) -> BatchHeader {
    let shards_root = encode_shards(committee, payload).get_root();
    BatchHeader { payload_size: payload.len() as u32, shards_root, ..header.clone() }
}

fn compress_content(content: &[u8]) -> Vec<u8> {
    [vec![1], zstd::bulk::compress(content, 1).unwrap()].concat()
}

fn assert_placeholders(batch: &DecodedBatch, record_count: usize) {
    assert!(batch.is_placeholder() && batch.list_requests().is_empty());
    assert_eq!(batch.list_records().collect::<Vec<_>>(), vec![PLACEHOLDER_RECORD; record_count]);
}

#[test]
fn a_sealed_batch_decodes_to_its_requests_draws_and_proofs() {
    let (committee, requests) = (create_committee(7, 2), create_requests());
    let (header, sealed) = seal_requests(&committee, &requests);
    let batch = decode_batch(&committee, &header, &sealed.payload);
    assert_eq!((header.record_count, header.draw_count, batch.list_requests().len()), (4, 1, 2));
    for (span, request) in batch.list_requests().iter().zip(&requests) {
        assert_eq!(span.idempotency_key, request.idempotency_key);
        assert_eq!(
            hash_records(batch.list_range(span.records.clone()).map(wildgate_types::merkle::hash_leaf)),
            hash_records(request.records.iter().map(|record| record.get_leaf_hash()))
        );
    }
    assert_eq!(batch.list_draw_indexes().collect::<Vec<_>>(), [2]);
    assert_eq!(batch.parse_draw(2).unwrap().round, Round(9));
    assert_eq!((batch.parse_draw(1), batch.get_record(4)), (None, None));
    let root =
        compute_root(hash_leaf(requests[1].records[1].as_bytes()), 2, 4, &batch.build_tree().build_path(2));
    assert_eq!(root, Some(header.records_root));
}

#[test]
fn an_empty_batch_decodes() {
    let committee = create_committee(4, 1);
    let (header, sealed) = seal_requests(&committee, &[]);
    assert!(!decode_batch(&committee, &header, &sealed.payload).is_placeholder());
}

#[test]
fn the_request_with_the_most_records_fits_in_a_batch() {
    let committee = create_committee(4, 1);
    let records = vec![r#"{"kind":"a","data":0}"#; (MAX_REQUEST_BYTES - 14) / 22].join(",");
    let records = parse_request_body(format!(r#"{{"records":[{records}]}}"#).as_bytes()).unwrap();
    let request = Request { idempotency_key: None, records };
    let (header, sealed) = seal_requests(&committee, std::slice::from_ref(&request));
    assert!(!DecodedBatch::from_verified_payload(&header, &sealed.payload).is_placeholder());
    assert_eq!(seal_batch(&committee, &[request.clone(), request]).unwrap_err().unit, "records");
}

#[test]
fn shards_that_are_not_a_codeword_read_as_placeholders_from_every_subset() {
    let committee = create_committee(7, 2);
    let (mut header, sealed) = seal_requests(&committee, &create_requests());
    let mut shards = sealed.shards;
    shards[6] = vec![7; shards[6].len()].into();
    header.shards_root = ShardSet::new(shards.clone()).get_root();
    for owners in (0..7).flat_map(|first| (0..first).map(move |second| [first, second])) {
        let chosen = owners.map(|owner| (ValidatorIndex(owner), shards[usize::from(owner)].clone()));
        let payload = restore_payload(&committee, &header, &chosen).unwrap();
        assert_placeholders(&decode_batch(&committee, &header, &payload), 4);
        assert!(rebuild_shard(&committee, &header, &payload, ValidatorIndex(0)).data.is_empty());
    }
}

/// Whether a validator takes a gateway's whole copy, and its excerpt, of a batch that other readers show as placeholders.
fn check_copies_of_wrong_encoding() -> [bool; 2] {
    let committee = create_committee(7, 2);
    let (mut header, mut sealed) = seal_requests(&committee, &create_requests());
    sealed.shards[6] = vec![7; sealed.shards[6].len()].into();
    header.shards_root = ShardSet::new(sealed.shards).get_root();
    assert_placeholders(&decode_batch(&committee, &header, &sealed.payload), 4);
    let excerpt = encode_excerpt(&sealed.payload, 0..1).unwrap();
    [decode_copy(&committee, &header, &sealed.payload), decode_excerpt(&header, 0..1, &excerpt)]
        .map(|batch| batch.is_some())
}

#[test]
fn copy_of_a_wrongly_encoded_batch_is_refused() {
    assert!(!check_copies_of_wrong_encoding()[0], "a validator shows the records of the copy");
}

/// A known issue: an excerpt proves nothing about the shards.
#[test]
#[should_panic(expected = "a validator shows the records of the excerpt")]
fn excerpt_of_a_wrongly_encoded_batch_is_refused() {
    assert!(!check_copies_of_wrong_encoding()[1], "a validator shows the records of the excerpt");
}

#[test]
fn a_header_that_misstates_its_payload_reads_as_placeholders() {
    let committee = create_committee(7, 2);
    let (header, sealed) = seal_requests(&committee, &create_requests());
    for header in [
        BatchHeader { record_count: 5, ..header.clone() },
        BatchHeader { draw_count: 0, ..header.clone() },
        BatchHeader { records_root: Digest::default(), ..header.clone() },
    ] {
        assert_placeholders(
            &decode_batch(&committee, &header, &sealed.payload),
            header.record_count as usize,
        );
        assert!(decode_copy(&committee, &header, &sealed.payload).is_none());
    }
}

#[test]
fn a_record_that_is_not_canonical_reads_as_a_placeholder() {
    let committee = create_committee(4, 1);
    let cases = [(r#"{"kind":"a","data":1}"#, false), (r#"{"kind":"a","data":1},{"kind":"b"}"#, true)];
    for (text, is_placeholder) in cases {
        let directory = (vec![(None::<String>, 1_u32)], vec![text.len() as u32], Vec::<u32>::new());
        let payload = compress_content(&[&encode_value(&directory), text.as_bytes()].concat());
        let records_root = MerkleTree::new(vec![hash_leaf(text.as_bytes())]).get_root();
        let header = BatchHeader { record_count: 1, records_root, ..seal_requests(&committee, &[]).0 };
        let batch = decode_batch(&committee, &replace_payload(&committee, &header, &payload), &payload);
        assert_eq!(batch.is_placeholder(), is_placeholder);
        let copy = decode_copy(&committee, &replace_payload(&committee, &header, &payload), &payload);
        assert_eq!(copy.is_none(), is_placeholder);
        let excerpt = encode_value(&vec![(text.as_bytes(), Vec::<Digest>::new())]);
        assert_eq!(decode_excerpt(&header, 0..1, &excerpt).is_none(), is_placeholder);
    }
}

#[test]
fn content_over_the_limit_is_not_decompressed() {
    let committee = create_committee(4, 1);
    let directory = (vec![(None::<String>, 1_u32)], vec![MAX_BATCH_CONTENT_BYTES as u32], Vec::<u32>::new());
    let payload = compress_content(&[encode_value(&directory), vec![b' '; MAX_BATCH_CONTENT_BYTES]].concat());
    let header = BatchHeader { record_count: 1, ..seal_requests(&committee, &[]).0 };
    assert_placeholders(&DecodedBatch::from_verified_payload(&header, &payload), 1);
}

proptest! {
    #[test]
    fn altered_content_gives_the_sealed_records_or_placeholders(index: prop::sample::Index, byte: u8) {
        let (committee, requests) = (create_committee(4, 2), create_requests());
        let (header, sealed) = seal_requests(&committee, &requests);
        let mut content = zstd::bulk::decompress(&sealed.payload[1..], 1 << 20).unwrap();
        *index.get_mut(&mut content) = byte;
        let payload = compress_content(&content);
        let batch = decode_batch(&committee, &replace_payload(&committee, &header, &payload), &payload);
        let expected = requests.iter().flat_map(|request| &request.records).map(Record::as_bytes);
        prop_assert!(batch.is_placeholder() || batch.list_records().eq(expected));
        prop_assert_eq!(batch.list_records().count(), 4);
    }
}

#[test]
fn an_altered_copy_gives_the_signed_records_or_none() {
    let committee = create_committee(7, 2);
    let (header, sealed) = seal_requests(&committee, &create_requests());
    let expected = decode_copy(&committee, &header, &sealed.payload).unwrap();
    let content = zstd::bulk::decompress(&sealed.payload[1..], 1 << 20).unwrap();
    for index in 0..content.len() {
        let mut altered = content.clone();
        altered[index] ^= 1;
        let payload = compress_content(&altered);
        if let Some(batch) =
            decode_copy(&committee, &replace_payload(&committee, &header, &payload), &payload)
        {
            assert!(batch.list_records().eq(expected.list_records()), "index {index}");
            assert!(batch.list_draw_indexes().eq(expected.list_draw_indexes()), "index {index}");
        }
    }
}

/// 200 records in four groups, of which each but the last fills a frame.
fn seal_grouped_batch(committee: &Committee) -> (BatchHeader, SealedPayload, DecodedBatch) {
    let parse_record =
        |index| Record::parse_json(format!(r#"{{"kind":"a","data":"{index:01100}"}}"#).as_bytes()).unwrap();
    let (header, sealed) = seal_requests(
        committee,
        &[Request { idempotency_key: None, records: (0..200).map(parse_record).collect() }],
    );
    let batch = decode_batch(committee, &header, &sealed.payload);
    assert!(sealed.payload[0] == 2 && !batch.is_placeholder());
    (header, sealed, batch)
}

#[test]
fn an_excerpt_decompresses_only_the_frames_of_its_records() {
    let (header, sealed, _) = seal_grouped_batch(&create_committee(4, 1));
    let mut payload = sealed.payload.to_vec();
    // The bit stream of the last frame then lacks its end mark.
    *payload.last_mut().unwrap() = 0;
    assert!(DecodedBatch::from_verified_payload(&header, &payload).is_placeholder());
    assert!(decode_excerpt(&header, 120..130, &encode_excerpt(&payload, 120..130).unwrap()).is_some());
    assert!(encode_excerpt(&payload, 199..200).is_none());
}

#[test]
fn an_altered_grouped_payload_gives_placeholders_or_the_same_records_and_paths() {
    let committee = create_committee(4, 1);
    let (header, sealed, expected) = seal_grouped_batch(&committee);
    let decode_payload =
        |payload: &[u8]| decode_copy(&committee, &replace_payload(&committee, &header, payload), payload);
    let list_excerpts = |payload: &[u8]| {
        [0..1, 100..164, 199..300, 300..301, usize::MAX - 1..usize::MAX]
            .map(|indexes| encode_excerpt(payload, indexes))
    };
    for index in 0..sealed.payload.len() {
        let mut altered = sealed.payload.to_vec();
        altered[index] ^= 1;
        let excerpts = list_excerpts(&altered);
        if let Some(batch) = decode_payload(&altered) {
            assert!(batch.list_records().eq(expected.list_records()), "index {index}");
            assert_eq!(excerpts, list_excerpts(&sealed.payload), "index {index}");
        }
        assert!(decode_payload(&sealed.payload[..index]).is_none(), "index {index}");
    }
}

#[test]
fn an_excerpt_decodes_only_unaltered_and_at_its_own_indexes() {
    let committee = create_committee(4, 1);
    for (record_count, padding_bytes) in
        [1, 31, 63, 64, 65, 97, 200].into_iter().flat_map(|count| [(count, 0), (count, 1_100)])
    {
        let parse_record = |index| {
            let draw = if index % 3 == 0 {
                r#","draw":{"id":"a","round":9,"type":"shuffle","size":6,"count":2}"#
            } else {
                ""
            };
            let padding = "x".repeat(padding_bytes);
            Record::parse_json(format!(r#"{{"kind":"a","data":"{index}{padding}"{draw}}}"#).as_bytes())
                .unwrap()
        };
        let request =
            Request { idempotency_key: None, records: (0..record_count).map(parse_record).collect() };
        let (header, sealed) = seal_requests(&committee, &[request]);
        let batch = decode_batch(&committee, &header, &sealed.payload);
        for start in 0..record_count {
            let indexes = start..record_count.min(start + 1 + start % MAX_EXCERPT_RECORD_COUNT);
            let bytes = encode_excerpt(&sealed.payload, indexes.clone()).unwrap();
            let excerpt = decode_excerpt(&header, indexes.clone(), &bytes).unwrap();
            assert!(excerpt.list_records().eq(batch.list_range(indexes.clone())));
            let draw_indexes = excerpt.list_draw_indexes().map(|index| start + index);
            assert!(draw_indexes.eq(indexes.clone().filter(|index| index % 3 == 0)));
            let range = DecodedBatch::from_verified_range(&sealed.payload, indexes.clone()).unwrap();
            assert!(
                range.list_records().eq(excerpt.list_records())
                    && range.list_draw_indexes().eq(excerpt.list_draw_indexes())
            );
            assert!(decode_excerpt(&header, start + 1..indexes.end + 1, &bytes).is_none());
            assert!(decode_excerpt(&header, start..indexes.end + 1, &bytes).is_none());
        }
        let bytes = encode_excerpt(&sealed.payload, 0..1).unwrap();
        for index in 0..bytes.len() {
            let mut altered = bytes.to_vec();
            altered[index] ^= 1;
            assert!(decode_excerpt(&header, 0..1, &altered).is_none(), "index {index}");
        }
    }
}

#[test]
fn data_with_a_marker_of_serde_json_is_admitted_and_decoded() {
    let committee = create_committee(4, 1);
    let draw = r#","draw":{"id":"a","round":9,"type":"shuffle","size":6,"count":2}"#;
    for data in [
        r#"{"$serde_json::private::RawValue":500}"#,
        r#"[{ "\u0024serde_json::private::RawValue2": "1" }]"#,
        r#"{"$serde_json::private::Number":"x"}"#,
    ] {
        for (name, suffix) in [("kind", ""), ("kind", draw), ("kind", r#","key":"\n""#), (r"\u006bind", "")] {
            let body = format!(r#"{{"records":[{{"{name}":"a","data":{data}{suffix}}}]}}"#);
            let request =
                Request { idempotency_key: None, records: parse_request_body(body.as_bytes()).unwrap() };
            let (header, sealed) = seal_requests(&committee, &[request]);
            let batch = decode_batch(&committee, &header, &sealed.payload);
            assert_eq!(RecordFields::parse_json(batch.get_record(0).unwrap()).unwrap().data.get(), data);
        }
        let text: JsonText = serde_json::from_reader(data.as_bytes()).unwrap();
        assert_eq!(serde_json::to_string(&[text]).unwrap(), format!("[{data}]"));
    }
}
