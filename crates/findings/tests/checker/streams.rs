//! `skipped_events`.

use wildgate_findings::FindingName::SkippedEvents;
use wildgate_trace::*;

use crate::trace::*;

/// The stream has sent position 0. Position 1 has another key, and position 2 has its key.
fn break_stream(query: &str, operation: Option<&'static str>, delivery: Delivery) -> Trace {
    let mut trace = Trace::new();
    trace.operation = operation;
    let stream = trace.send_read(&format!("/v1/records/stream?{query}"));
    trace.save_records(None, &[create_bet("t", 1), create_bet("u", 2), create_bet("t", 3)]);
    trace.serve_events(stream, 0..1);
    trace.end_request(stream, Response { status: Some(200), delivery, ..Response::default() });
    trace
}

fn resume_stream(trace: &mut Trace, query: &str, last_event_id: Option<u64>) {
    trace.send_request(Request {
        target: format!("/v1/records/stream?{query}").into(),
        last_event_id,
        ..Request::default()
    });
}

#[test]
fn stream_skips_events_only_beyond_a_record_of_its_filter() {
    for (filter, from, last_event_id, skipped_position) in [
        ("key=t", 3, None, Some(2)),
        ("key=t&kind=bet", 0, Some(2), Some(2)),
        ("kind=bet", 2, None, Some(1)),
        ("", 2, None, Some(1)),
        ("key_prefix=t", 3, None, Some(2)),
        ("key_prefix=&kind=bet", 2, None, Some(1)),
        ("key_prefix=t", 2, None, None),
        ("key=t", 2, None, None),
        ("key=t", 3, Some(0), None),
        ("", 1, None, None),
        ("", 0, None, None),
    ] {
        let mut trace = break_stream(filter, None, Delivery::Sent);
        trace.node = OTHER_GATEWAY;
        resume_stream(&mut trace, &format!("{filter}&from={from}"), last_event_id);
        let expected =
            Vec::from_iter(skipped_position.map(|position| (Suspected, SkippedEvents, vec![position])));
        assert_eq!(trace.finish_app(), expected, "{filter} {from} {last_event_id:?}");
    }
}

#[test]
fn operation_tells_a_resumed_stream_from_another_consumers() {
    for (operation, expected) in [("display", vec![(Proven, SkippedEvents, vec![2])]), ("other", vec![])] {
        let mut trace = break_stream("key=t", Some("display"), Delivery::Sent);
        trace.operation = Some(operation);
        resume_stream(&mut trace, "key=t&from=3", None);
        assert_eq!(trace.finish_app(), expected);
    }
}

#[test]
fn pages_or_a_complete_resumption_withdraw_the_finding() {
    let consumers: [fn(&mut Trace); 3] = [
        |trace| {
            trace.read_page("&key=t", 1);
            resume_stream(trace, "key=t&from=3", None);
        },
        |trace| {
            resume_stream(trace, "key=t&from=3", None);
            trace.read_page("&key=t", 1);
        },
        |trace| {
            resume_stream(trace, "key=t&from=3", None);
            resume_stream(trace, "key=t", Some(0));
        },
    ];
    for consume_log in consumers {
        let mut trace = break_stream("key=t", None, Delivery::Sent);
        consume_log(&mut trace);
        assert_eq!(trace.finish_app(), []);
    }
}

#[test]
fn stream_that_its_client_has_closed_is_not_resumed() {
    let mut trace = break_stream("key=t", None, Delivery::Lost);
    resume_stream(&mut trace, "key=t&from=3", None);
    assert_eq!(trace.finish_app(), []);
}

#[test]
fn events_on_another_stream_of_its_consumer_are_not_skipped() {
    for (operation, from, is_resumed_first, is_skipped) in [
        ("display", 0, false, false),
        ("display", 0, true, false),
        ("display", 3, false, true),
        ("other", 0, false, true),
    ] {
        let mut trace = Trace::new();
        (trace.node, trace.operation) = (OTHER_GATEWAY, Some(operation));
        let other = trace.send_read(&format!("/v1/records/stream?key=t&from={from}"));
        (trace.node, trace.operation) = (GATEWAY, Some("display"));
        let stream = trace.send_read("/v1/records/stream?key=t");
        trace.save_records(None, &create_bets(&[1, 2, 3, 4]));
        trace.serve_events(stream, 0..1);
        (!is_resumed_first).then(|| trace.serve_events(other, from..4));
        trace.end_request(stream, Response { status: Some(200), ..Response::default() });
        resume_stream(&mut trace, "key=t&from=4", None);
        is_resumed_first.then(|| trace.serve_events(other, from..4));
        let expected = Vec::from_iter(is_skipped.then(|| (Proven, SkippedEvents, vec![1])));
        assert_eq!(trace.finish_app(), expected, "{operation} {from} {is_resumed_first}");
    }
}
