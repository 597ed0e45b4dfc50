use wildgate_directives::RequestFilter;
use wildgate_node::node_process::counter_file::create_counter_file;

use super::*;

const HOLD: RequestAction = RequestAction::HoldWrite { delay: None };

fn create_selector(seed: u64, action: RequestAction, filter: RequestFilter) -> Arc<RequestSelector> {
    let requests = vec![RequestFault {
        id: 1,
        seed,
        filter,
        action,
        is_from_scenario: false,
        is_exhausted: false,
        shared_counters: None,
    }];
    let faults = watch::channel(NodeFaults { requests, ..Default::default() }).1;
    let counters = CounterFile(create_counter_file().unwrap().into());
    Arc::new(RequestSelector::new(
        faults,
        AppRecorder::default(),
        counters,
        ActivityLog::new(),
        ControllerClient::from_sender(0, Arc::new(|_| unreachable!("the fault has no shared counters"))),
    ))
}

fn select_records(selector: &Arc<RequestSelector>, records: &str) -> Option<Selection> {
    let request = RequestSummary::from_write(None, format!(r#"{{"records":[{records}]}}"#).as_bytes());
    selector.list_candidates(&request)[0].select_request(|_| true).now_or_never().unwrap()
}

/// Each record is `KEY:KIND`, and spaces separate them.
fn confirm_write(selector: &Arc<RequestSelector>, records: &str) -> bool {
    let records = records.split(' ').filter_map(|record| record.split_once(':'));
    let records: Vec<_> =
        records.map(|(key, kind)| format!(r#"{{"key":"{key}","kind":"{kind}"}}"#)).collect();
    select_records(selector, &records.join(",")).map(|mut selection| selection.confirm_request()).is_some()
}

#[test]
fn kind_and_key_must_match_in_one_record() {
    let filter =
        RequestFilter { kind: Some("bet".into()), key: Some("table/*".into()), ..Default::default() };
    let selector = create_selector(0, HOLD, filter);
    for (records, is_selected) in [
        (r#"{"kind":"open"},{"kind":"b\u0065t","key":"table\/7"}"#, true),
        (r#"{"kind":"bet","key":"lobby"},{"kind":"open","key":"table/7"}"#, false),
        (r#"{"kind":"bets","key":"table/7"}"#, false),
        (r#"{"kind":"bet","key":null}"#, false),
        ("malformed", false),
    ] {
        assert_eq!(select_records(&selector, records).is_some(), is_selected, "{records}");
    }
}

#[test]
fn round_faults_take_only_the_rounds_of_matching_draws() {
    let filter = RequestFilter { key: Some("a".into()), ..Default::default() };
    let selector = create_selector(0, RequestAction::LeakRound, filter);
    assert!(select_records(&selector, r#"{"kind":"bet","key":"a"}"#).is_none());
    let records = r#"{"kind":"d","key":"a","draw":{"round":4}},{"kind":"d","key":"b","draw":{"round":5}}"#;
    assert_eq!(select_records(&selector, records).unwrap().rounds, [Round(4)].into());
}

#[test]
fn unconfirmed_selection_uses_neither_the_count_nor_its_kind() {
    let filter =
        RequestFilter { once_per_kind: true, limit: Some(RequestLimit::Count(2)), ..Default::default() };
    let selector = create_selector(0, HOLD, filter);
    assert!(select_records(&selector, r#"{"kind":"a"}"#).is_some());
    assert_eq!(
        ["1:a", "2:a", "3:b", "4:c"].map(|records| confirm_write(&selector, records)),
        [true, false, true, false]
    );
}

#[test]
fn skip_counts_requests_for_each_key_and_kind() {
    let filter = RequestFilter { per_key: true, once_per_kind: true, skip: 1, ..Default::default() };
    let selector = create_selector(0, HOLD, filter);
    assert_eq!(
        ["1:a 1:a", "2:a", "1:b", "1:a", "1:a", "3:a 1:b", "3:a"]
            .map(|records| confirm_write(&selector, records)),
        [false, false, false, true, false, true, true]
    );
}

#[test]
fn each_key_has_its_own_count_and_kinds() {
    let limit = Some(RequestLimit::Count(2));
    let selector = create_selector(
        0,
        HOLD,
        RequestFilter { per_key: true, once_per_kind: true, limit, ..Default::default() },
    );
    for (records, is_selected) in [
        ("1:a", true),
        ("1:a", false),
        ("1:a 2:a 3:a", true),
        ("3:a", false),
        ("1:b", true),
        ("1:c", false),
        ("2:c", true),
    ] {
        assert_eq!(confirm_write(&selector, records), is_selected, "{records}");
    }
}

#[test]
fn seed_and_key_fix_the_choices_of_a_probability_whatever_other_keys_send() {
    let list_choices = |seed, key: &str, other_count: usize| {
        let filter = RequestFilter { limit: Some(RequestLimit::Probability(0.2)), ..Default::default() };
        let selector = create_selector(seed, HOLD, filter);
        let is_selected = |_: &usize| {
            (0..other_count).for_each(|_| _ = confirm_write(&selector, "other:a"));
            confirm_write(&selector, &format!("{key}:a"))
        };
        (0..2_000).filter(is_selected).collect::<Vec<_>>()
    };
    let choices = list_choices(1, "a", 0);
    assert!((340..460).contains(&choices.len()));
    assert_eq!(choices, list_choices(1, "a", 3));
    assert_ne!(choices, list_choices(2, "a", 0));
    assert_ne!(choices, list_choices(1, "b", 0));
}

#[test]
fn retry_of_a_request_with_more_keys_than_counters_is_not_selected() {
    let filter = RequestFilter { per_key: true, limit: Some(RequestLimit::Count(1)), ..Default::default() };
    let selector = create_selector(0, HOLD, filter);
    let records = Vec::from_iter((0..250_000).map(|key| format!("{key}:a"))).join(" ");
    assert_eq!([confirm_write(&selector, &records), confirm_write(&selector, &records)], [true, false]);
}
