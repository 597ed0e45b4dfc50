//! Writes valid inputs for each target to `corpus/`, from which the fuzzer starts.

use std::path::Path;

use wildgate_fuzz::{NETWORK_ID, start_cluster};
use wildgate_payload::{Request, parse_request_body, seal_batch};
use wildgate_storage::{LOG_FILE_NAME, Log};
use wildgate_types::{Block, BlockData, LogRecord, StoredPayload, VotingState, encode_value};

const REQUEST_BODY: &[u8] = br#"{"records": [{"kind": "bet", "key": "\u00e9", "data": {"a": [1.5e3, null]}},
    {"kind": "deal", "data": "x", "draw": {"id": "a", "round": 9, "type": "integers", "min": 1, "max": 6, "count": 2}}]}"#;

fn write_input(target: &str, bytes: &[u8]) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(target);
    std::fs::create_dir_all(&directory).unwrap();
    std::fs::write(directory.join(crc32fast::hash(bytes).to_string()), bytes).unwrap();
}

fn write_log_file() {
    let cluster = start_cluster(|_| {});
    let directory = tempfile::tempdir().unwrap();
    let mut log = Log::open(directory.path(), NETWORK_ID).unwrap();
    let mut state = VotingState::create_genesis(cluster.get_committee());
    state.highest_certificate.vote.block = NETWORK_ID;
    for block in cluster.list_committed_blocks().take(5) {
        let block = Block { parent_certificate: state.highest_certificate.clone(), ..block.clone() };
        let vote = block.build_vote_data();
        let data =
            BlockData::Payloads(vec![StoredPayload { bytes: vec![1, 2, 3].into(), ..Default::default() }]);
        let records = [
            LogRecord::Block(block),
            LogRecord::Data { height: vote.height, block: vote.block, data },
            LogRecord::VotingState(state.clone()),
            LogRecord::Commit(state.highest_certificate.clone()),
        ];
        log.append(&records).and_then(|()| log.fsync_file()).unwrap();
        state.highest_certificate.vote = vote;
    }
    let file = std::fs::read(directory.path().join(LOG_FILE_NAME)).unwrap();
    // Only direct writes leave zeros after the last frame.
    let size = file.len().min(file.iter().rposition(|&byte| byte != 0).unwrap() + 16);
    write_input("log_file", &file[..size]);
}

fn write_payload() {
    let records = parse_request_body(REQUEST_BODY).unwrap();
    let requests = [Request { idempotency_key: Some("key".to_owned()), records }];
    let sealed = seal_batch(start_cluster(|_| {}).get_committee(), &requests).unwrap();
    let counts = [sealed.record_count as u8, sealed.draw_count as u8];
    write_input("payload", &[&counts, &zstd::decode_all(&sealed.payload[1..]).unwrap()[..]].concat());
}

/// Payload version 2, with four frames of text.
fn write_grouped_payload() {
    let record = format!(r#"{{"kind":"a","data":"{}"}}"#, "x".repeat(1_100));
    let body = format!(r#"{{"records":[{}]}}"#, vec![record; 200].join(","));
    let requests = [Request { idempotency_key: None, records: parse_request_body(body.as_bytes()).unwrap() }];
    let sealed = seal_batch(start_cluster(|_| {}).get_committee(), &requests).unwrap();
    write_input("payload", &[&[200, 0], &sealed.payload[..]].concat());
}

fn main() {
    start_cluster(|message| write_input("peer_messages", &encode_value(message)));
    write_log_file();
    write_payload();
    write_grouped_payload();
    write_input("request_body", REQUEST_BODY);
    write_input("export", include_bytes!("../../docs/vectors/export.jsonl"));
}
