//! The input is the body of a write: an accepted one is JSON, and its records are canonical.
#![no_main]

use wildgate_payload::{Record, parse_request_body};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Ok(records) = parse_request_body(input) else { return };
    let text = std::str::from_utf8(input).unwrap().trim_start_matches('\u{feff}');
    serde_json::from_str::<wildgate_payload::JsonText<&str>>(text).unwrap();
    for record in records {
        assert_eq!(Record::parse_json(record.as_bytes()).unwrap(), record);
    }
});
