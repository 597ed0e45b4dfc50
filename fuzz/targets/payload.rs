//! The input is a payload, and also the content of one: its batch must have as many records as its header states.
#![no_main]

use std::sync::{Arc, LazyLock};

use wildgate_payload::{
    DecodedBatch, decode_batch, decode_excerpt, encode_excerpt, encode_shards, seal_batch,
};
use wildgate_types::{BatchHeader, BatchNumber, Committee, Digest, ProducerId};

static COMMITTEE: LazyLock<Arc<Committee>> =
    LazyLock::new(|| wildgate_fuzz::start_cluster(|_| {}).get_committee().clone());

fn check_payload(record_count: u8, draw_count: u8, payload: &[u8]) {
    let empty_batch = seal_batch(&COMMITTEE, &[]).unwrap();
    let mut header = BatchHeader {
        record_count: record_count.into(),
        draw_count: draw_count.into(),
        payload_size: payload.len() as u32,
        shards_root: encode_shards(&COMMITTEE, payload).get_root(),
        ..empty_batch.build_header(ProducerId(0), BatchNumber::default(), Digest::default())
    };
    header.records_root = DecodedBatch::from_verified_payload(&header, payload).build_tree().get_root();
    let batch = decode_batch(&COMMITTEE, &header, payload);
    assert_eq!(batch.list_records().count(), usize::from(record_count));
    assert!(batch.list_draw_indexes().all(|index| batch.parse_draw(index).is_some()));
    assert!(batch.list_requests().iter().all(|request| request.records.end <= batch.count_records()));
    for index in (0..batch.count_records()).step_by(50).filter(|_| !batch.is_placeholder()) {
        let bytes = encode_excerpt(payload, index..index + 1).unwrap();
        let excerpt = decode_excerpt(&header, index..index + 1, &bytes).unwrap();
        assert_eq!(excerpt.get_record(0), batch.get_record(index));
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let [record_count, draw_count, bytes @ ..] = input else { return };
    let compressed = [&[1], &zstd::bulk::compress(bytes, 1).unwrap()[..]].concat();
    check_payload(*record_count, *draw_count, &compressed);
    if !bytes.is_empty() {
        check_payload(*record_count, *draw_count, bytes);
    }
});
