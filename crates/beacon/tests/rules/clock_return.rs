//! The evidence on which the rounds of a brief clock step reopen.

use std::time::Duration;

use wildgate_beacon::ClockReturnDetector;
use wildgate_types::{OperatorIndex, Round};

use crate::fixture::{create_ledger, get_parameters, get_time_ms};
use Input::{Connection, Report, Sample, StaleReport};

#[derive(Clone, Copy, Debug)]
enum Input {
    /// The rounds of the wall clock and of the confirmed time.
    Sample(u64, u64),
    Connection(u8),
    /// An operator and its published round.
    Report(u8, u64),
    /// The same, in reply to the first request.
    StaleReport(u8, u64),
}

/// The clock steps from round 1 to round 100 before `inputs`, and is sampled twice at round 5 after them.
fn list_reopening_times(inputs: &[Input]) -> Vec<u64> {
    let policy = create_ledger(2, get_parameters()).get_policy();
    let (mut detector, mut times) = (ClockReturnDetector::default(), Vec::new());
    let mut request_ids = Vec::new();
    for (time_s, input) in
        (0..).zip([&[Sample(1, 1), Connection(0), Sample(100, 2)], inputs, &[Sample(5, 5); 2]].concat())
    {
        match input {
            Sample(round, confirmed) => {
                times.extend(detector.detect_return(policy, get_time_ms(round), get_time_ms(confirmed)));
                request_ids.extend(detector.poll_report_request(Duration::from_secs(time_s)));
            }
            Connection(index) => detector.record_connection(OperatorIndex(index)),
            Report(index, round) => detector.record_report(
                policy,
                OperatorIndex(index),
                *request_ids.last().unwrap_or(&0),
                Round(round),
            ),
            StaleReport(index, round) => {
                detector.record_report(policy, OperatorIndex(index), request_ids[0], Round(round))
            }
        }
    }
    times
}

#[test]
fn rounds_reopen_once_after_two_current_reports() {
    let inputs = [Connection(2), Sample(4, 4), Sample(5, 5), Report(0, 5), Report(1, 5)];
    assert_eq!(list_reopening_times(&inputs), [get_time_ms(5)]);
}

#[test]
fn rounds_reopen_before_the_operators_publish_a_further_round() {
    assert_eq!(list_reopening_times(&[Sample(5, 5), Report(0, 5), Report(1, 0)]), [get_time_ms(5)]);
}

#[test]
fn rounds_stay_closed_without_two_current_reports() {
    for inputs in [
        &[Sample(4, 4), Sample(5, 5), Report(0, 5), Report(0, 5)][..],
        &[Sample(4, 4), Sample(100, 4), Sample(5, 5), Report(0, 5), StaleReport(1, 4)],
        &[Sample(4, 4), Sample(5, 5), Report(0, 5), Report(1, 100)],
        &[Connection(1), Sample(4, 4), Sample(5, 5), Report(0, 5), Report(1, 5)],
        &[Sample(4, 4), Connection(1), Sample(5, 5), Report(0, 5), Report(1, 5)],
        &[Sample(3, 3), Sample(4, 4), Report(0, 4), Sample(100, 4), Sample(4, 4), Sample(5, 5), Report(1, 5)],
        &[Sample(100, 100), Sample(4, 4), Sample(5, 5), Report(0, 5), Report(1, 5)],
    ] {
        assert!(list_reopening_times(inputs).is_empty(), "{inputs:?}");
    }
}
