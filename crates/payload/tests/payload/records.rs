use proptest::prelude::*;
use wildgate_payload::*;
use wildgate_types::limits::{MAX_RECORD_BYTES, MAX_REQUEST_BYTES};
use wildgate_types::{Height, Position, Round};

const VALID_RECORD: &str = r#"{"kind":"bet","data":1}"#;

fn parse_second_record(record: &str) -> Result<Record, RecordError> {
    let body = format!(r#"{{"records":[{VALID_RECORD},{record}]}}"#);
    parse_request_body(body.as_bytes()).map(|mut records| records.remove(1))
}

#[test]
fn data_is_kept_byte_for_byte_and_the_rest_is_canonical() {
    let data = "{ \"z\": 18446744073709551615,\n \"a\": [1.10, 1e400, \"\\u0041\"] }";
    let record = parse_second_record(&format!(r#"{{ "data" : {data}, "key": "t\/7", "kind": "b\u0065t" }}"#));
    assert_eq!(
        record.unwrap().as_bytes(),
        format!(r#"{{"kind":"bet","key":"t/7","data":{data}}}"#).as_bytes()
    );
    let record = parse_second_record(r#"{"kind":"bet","key":null,"draw":null,"data":1}"#).unwrap();
    assert_eq!(record.as_bytes(), VALID_RECORD.as_bytes());
}

#[test]
fn a_byte_order_mark_and_crlf_are_accepted() {
    let records = parse_request_body(format!("\u{feff}{{\"records\":\r\n[{VALID_RECORD}]}}\r\n").as_bytes());
    assert_eq!(records.unwrap(), [Record::parse_json(VALID_RECORD.as_bytes()).unwrap()]);
}

#[test]
fn a_draw_reports_its_round() {
    let draw = r#"{"id":"hand-81","round":12,"type":"shuffle","size":52,"count":5}"#;
    let record = parse_second_record(&format!(r#"{{"kind":"card_draw","data":{{}},"draw":{draw}}}"#));
    assert_eq!(record.unwrap().get_draw_round(), Some(Round(12)));
}

#[test]
fn errors_name_the_record_the_field_and_the_value() {
    let deep = format!(r#"{{"kind":"a","data":{}{}}}"#, "[".repeat(101), "]".repeat(101));
    let cases = [
        (r#"{"kind":7,"data":1}"#, "`kind` is 7"),
        (r#"{"kind":"","data":1}"#, "`kind` is \"\""),
        (r#"{"kind":"a","key":[1],"data":1}"#, "`key` is [1]"),
        (r#"{"kind":"a","dta":true}"#, "`dta` is true; the field is unknown"),
        (r#"{"kind":"a","data":1,"data":2}"#, "`data` is 2; the field is repeated"),
        (r#"{"kind":"a"}"#, "`data` is missing"),
        (r#"{"data":1}"#, "`kind` is missing"),
        (r#"["a",null,1]"#, "expected a record object"),
        (r#"{"kind":"a","data":1,"draw":3}"#, "`draw` is 3"),
        (
            r#"{"kind":"a","data":1,"draw":{"id":"x","round":1,"type":"shuffle","size":0,"count":1}}"#,
            "size is 0",
        ),
        (&deep, "at most 100 levels"),
    ];
    for (record, expected) in cases {
        let message = parse_second_record(record).unwrap_err().to_string();
        assert!(message.starts_with("records[1]: ") && message.contains(expected), "{message}");
    }
}

#[test]
fn the_body_must_be_one_object_with_records() {
    let repeated = format!(r#"{{"records":[{VALID_RECORD}],"records":[{VALID_RECORD}]}}"#);
    let trailing = format!(r#"{{"records":[{VALID_RECORD}]}}x"#);
    for body in
        ["", "[]", "{}", r#"{"records":[]}"#, r#"{"records":1}"#, r#"{"rows":[]}"#, &repeated, &trailing]
    {
        let message = parse_request_body(body.as_bytes()).unwrap_err().to_string();
        assert!(message.starts_with("request body: "), "{message}");
    }
}

#[test]
fn brackets_in_strings_and_wide_data_are_not_nesting() {
    let data = format!(r#"["\"{}",{}[]]"#, "[".repeat(500), "{},".repeat(500));
    assert!(parse_second_record(&format!(r#"{{"kind":"a","data":{data}}}"#)).is_ok());
}

#[test]
fn size_limits_are_exact() {
    let build_record = |size: usize| format!(r#"{{"kind":"a","data":"{}"}}"#, "x".repeat(size - 22));
    assert_eq!(
        parse_second_record(&build_record(MAX_RECORD_BYTES)).unwrap().as_bytes().len(),
        MAX_RECORD_BYTES
    );
    let error = parse_second_record(&build_record(MAX_RECORD_BYTES + 1)).unwrap_err();
    assert_eq!(error.to_string(), "records[1] has 1048577 bytes; the limit is 1048576");
    assert!(matches!(
        parse_request_body(&vec![b' '; MAX_REQUEST_BYTES + 1]),
        Err(RecordError::TooLarge { .. })
    ));
}

#[test]
fn position_and_height_are_spliced_in_front() {
    let mut output = Vec::new();
    write_positioned_record(&mut output, Position(5), Height(2), VALID_RECORD.as_bytes());
    assert_eq!(output, br#"{"position":5,"height":2,"kind":"bet","data":1}"#);
}

proptest! {
    #[test]
    fn an_altered_body_is_refused_or_gives_canonical_records(index: prop::sample::Index, byte: u8) {
        let mut body = br#"{"records":[{"kind":"a\n","key":"k","data":{"x":[1,"]"]},
            "draw":{"id":"x","round":1,"type":"integers","min":1,"max":6,"count":2}}]}"#.to_vec();
        *index.get_mut(&mut body) = byte;
        for record in parse_request_body(&body).unwrap_or_default() {
            prop_assert_eq!(&Record::parse_json(record.as_bytes()).unwrap(), &record);
        }
    }
}

#[test]
fn the_kind_of_placeholders_is_refused_in_new_records_and_read_in_old_ones() {
    for record in
        [str::from_utf8(PLACEHOLDER_RECORD).unwrap(), r#"{"kind":"wildgate\u002eundecodable","data":1}"#]
    {
        assert!(parse_second_record(record).unwrap_err().to_string().contains("reserved"));
        assert!(Record::parse_json(record.as_bytes()).is_err());
        assert!(RecordFields::parse_json(record.as_bytes()).is_ok());
    }
}

proptest! {
    #[test]
    fn a_filter_passes_exactly_the_records_with_equal_fields(
        [kind, other_kind] in proptest::array::uniform2(r#"[a"\\é]{1,2}"#),
        [key, other_key] in proptest::array::uniform2(proptest::option::of(r#"[a"\\\n]{0,2}"#)),
    ) {
        let json = serde_json::json!({"kind": kind, "key": key, "data": {"key": other_key}});
        let record = Record::parse_json(json.to_string().as_bytes()).unwrap();
        let is_match = |kind, key| LabelFilter::new(kind, key).is_match(record.as_bytes());
        prop_assert!(is_match(Some(&kind), key.as_deref()));
        prop_assert_eq!(is_match(Some(&other_kind), key.as_deref()), other_kind == kind);
        prop_assert_eq!(is_match(None, other_key.as_deref()), other_key.is_none() || other_key == key);
    }
}

#[test]
fn only_the_records_own_draw_is_read_from_its_text() {
    const NESTED: &str = r#"{"a":0,"draw":{"id":"b","round":2,"type":"shuffle","size":5,"count":1}}"#;
    const DRAWS: [&str; 3] = [
        "null",
        r#"{"id":",\"draw\":{\"id\":{","round":9,"type":"shuffle","size":52,"count":2}"#,
        r#"{"id":"a","round":9,"type":"weighted","weights":[1,2],"count":1}"#,
    ];
    for data in ["0".to_owned(), "{}".to_owned(), NESTED.to_owned(), format!("[{NESTED}]")] {
        for draw in DRAWS {
            let record =
                parse_second_record(&format!(r#"{{"kind":"a","draw":{draw},"data":{data}}}"#)).unwrap();
            let expected = RecordFields::parse_json(record.as_bytes()).unwrap().draw;
            assert_eq!(read_draw(record.as_bytes()), expected, "data={data}, draw={draw}");
        }
    }
}
