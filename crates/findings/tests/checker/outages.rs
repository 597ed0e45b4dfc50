//! The checker's cost after thousands of lost writes, and the retries that share their records.

use std::time::Instant;

use serde_json::json;
use wildgate_findings::Checker;
use wildgate_findings::FindingName::*;
use wildgate_trace::*;

use crate::trace::*;

/// Visiting every lost write for each record would take 10^10 steps.
#[test]
fn equal_records_after_many_lost_writes_take_linear_time() {
    const LOST_COUNT: usize = 20_000;
    let create_heartbeat = |data: u32| json!({"kind": "heartbeat", "key": "server", "data": data});
    for (lost_records, has_operations) in [(&[0][..], false), (&[0, 1], false), (&[0], true)] {
        let mut trace = Trace::new();
        let lost =
            trace.create_write(None, &Vec::from_iter(lost_records.iter().copied().map(create_heartbeat)));
        let send_request = |trace: &mut Trace, request: &Request| {
            let sent = trace.send_request(request.clone());
            trace.change_request(|request| {
                request.operation = has_operations.then(|| sent.1.to_string().into())
            });
            sent
        };
        let attempts = Vec::from_iter((0..LOST_COUNT).map(|_| send_request(&mut trace, &lost)));
        attempts.iter().for_each(|sent| trace.disconnect_request(*sent));
        for sent in attempts {
            let receipt = trace.commit_write(sent);
            trace.report_saved(sent, receipt);
        }
        let request = trace.create_write(None, &vec![create_heartbeat(0); 1_000]);
        for _ in 0..500 {
            let sent = send_request(&mut trace, &request);
            trace.complete_write(sent);
        }
        let (mut checker, start_time) = (Checker::new(trace.settings.clone(), 1), Instant::now());
        trace.entries.drain(..).for_each(|entry| checker.push_entry(entry));
        checker.advance_watermark(trace.now_us);
        assert!(
            start_time.elapsed().as_secs() < 20,
            "{lost_records:?} {has_operations}: {:?}",
            start_time.elapsed()
        );
    }
}

#[test]
fn retry_that_shares_the_records_of_its_write_is_saved_with_its_own_time() {
    let mut trace = Trace::new();
    let attempts = [(); 2].map(|()| {
        trace.advance_time(5_000);
        let sent = trace.send_write(Some("draw"), &[create_draw("weekly", 11)]);
        trace.change_request(|request| request.target = "/v1/records?allow_late=true".into());
        trace.disconnect_request(sent);
        sent
    });
    let receipt = trace.commit_write(attempts[1]);
    trace.report_saved(attempts[1], receipt);
    trace.answer_retry("draw", &[create_draw("weekly", 11)], receipt);
    trace.change_request(|request| request.target = "/v1/records?allow_late=true".into());
    // The round is due at 30 s.
    for (amount, time_ms) in [(1, 29_990), (2, 30_010)] {
        trace.now_us = START_US + time_ms * 1_000;
        trace.save_record(create_bet("t", amount));
    }
    assert_eq!(trace.finish_app(), [(Proven, BetAfterDraw, vec![0, 2])]);
}
