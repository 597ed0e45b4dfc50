//! `check_trace_file`.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use wildgate_findings::FindingName::*;
use wildgate_findings::check_trace_file;
use wildgate_trace::*;

use crate::trace::*;

fn encode_file(trace: &Trace, is_truncated: bool) -> String {
    let event = Event::Header(Header { is_truncated, ..trace.settings.create_header(1) });
    let mut lines = Vec::new();
    Entry { time_us: START_US, clock_error_us: 0, node: Node::Supervisor, event }
        .encode_json_line(&mut lines);
    trace.entries.iter().for_each(|entry| entry.encode_json_line(&mut lines));
    String::from_utf8(lines).unwrap()
}

fn check_text(text: &str, settings: Option<Value>) -> Result<Summary, String> {
    let settings = settings.map(|settings| serde_json::from_value(settings).unwrap());
    let result = check_trace_file(text.as_bytes(), settings, None);
    result.map(|list| summarize_list(&list)).map_err(|error| error.to_string())
}

fn create_late_wager() -> Trace {
    let mut trace = Trace::with_settings(json!({"bet_kinds": ["wager"], "scope": "/table"}));
    trace.save_record(change_field(create_draw("a", 2), "/data", json!({"table": 1, "hand": 1})));
    trace.save_record(json!({"kind": "wager", "key": "t", "data": {"table": 1, "hand": 2}}));
    trace
}

#[test]
fn file_is_checked_with_its_own_settings_or_with_others() {
    let (text, late_bet) =
        (encode_file(&create_late_wager(), false), Ok(vec![(Proven, BetAfterDraw, vec![0, 1])]));
    assert_eq!(check_text(&text, None), late_bet);
    assert_eq!(check_text(&format!("\u{feff}\r\n{}", text.replace('\n', "\r\n\r\n")), None), late_bet);
    assert_eq!(check_text(&text, Some(json!({"scope": "/table"}))), Ok(vec![]));
    assert_eq!(check_text(&text, Some(json!({"bet_kinds": ["wager"], "scope": "/hand"}))), Ok(vec![]));
    assert_eq!(
        check_text(&text, Some(json!({"bet_kinds": ["wager"], "scope": ["/other", "/table"]}))),
        late_bet
    );
}

#[test]
fn truncated_file_is_inconclusive() {
    let text = encode_file(&create_late_wager(), true);
    assert_eq!(check_trace_file(text.as_bytes(), None, None).unwrap().unchecked_request_count, 1);
}

#[test]
fn damaged_file_gets_an_error_with_its_line() {
    let text = encode_file(&create_late_wager(), false);
    for (text, scope, expected) in [
        (String::new(), None, r#"line 1: expected an entry with "event": "header""#),
        (
            text[text.find('\n').unwrap()..].to_owned(),
            None,
            r#"line 2: expected an entry with "event": "header""#,
        ),
        (text[..text.len() - 9].to_owned(), None, "line 9: EOF while parsing"),
        (text.replace(r#""commit""#, r#""comit""#), None, "line 5: unknown variant `comit`"),
        (text.replace(r#""ignore":[]"#, r#""ignore":["redrow"]"#), None, "line 1: "),
        (
            text.replace(r#""text":"{"#, r#""text":""#),
            Some(json!({"scope": "/hand"})),
            "line 4: the trace lacks the whole text",
        ),
    ] {
        let error = check_text(&text, scope).unwrap_err();
        assert!(error.starts_with(expected), "{error}");
    }
}

fn replace_numbers(value: &mut Value, random: &mut ChaCha8Rng) {
    match value {
        Value::Number(_) if random.random_bool(0.03) => {
            *value = json!([0, 1, 2, 1 << 31, i64::MAX as u64, 1 << 63, u64::MAX].choose(random))
        }
        Value::Array(items) => items.iter_mut().for_each(|item| replace_numbers(item, random)),
        Value::Object(members) => members.values_mut().for_each(|member| replace_numbers(member, random)),
        _ => {}
    }
}

#[test]
fn edited_file_causes_no_panic() {
    let mut checked_count = 0;
    for seed in 0..200 {
        let mut trace = Trace::new();
        trace.entries = crate::model::generate_defective_trace(seed);
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let text = encode_file(&trace, false);
        let edit_line = |(line, index): (&str, u32)| {
            let mut value = serde_json::from_str(line).unwrap();
            replace_numbers(&mut value, &mut random);
            let is_kept = serde_json::from_value::<Entry>(value.clone()).is_ok() && random.random_bool(0.97);
            if index == 0 { format!("{line}\n") } else { format!("{value}\n").repeat(is_kept.into()) }
        };
        checked_count += usize::from(
            !check_text(&String::from_iter(text.lines().zip(0..).map(edit_line)), None).unwrap().is_empty(),
        );
    }
    assert!(checked_count > 150, "checked_count={checked_count}");
}
