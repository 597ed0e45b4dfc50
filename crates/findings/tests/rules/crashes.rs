//! A gateway that continues from the events of its earlier process.

use wildgate_findings::FindingName::*;
use wildgate_findings::Observation;

use crate::network::*;

#[test]
fn retry_or_read_just_before_a_crash_resolves_its_write() {
    let resolutions: [fn(&Network); 2] =
        [|network| network.answer_retry("first"), |network| network.read_back(0)];
    for (resolve, compacts) in resolutions.into_iter().flat_map(|resolve| [(resolve, false), (resolve, true)])
    {
        let mut network = Network::with_event_log(compacts);
        network.lose_records("first", &[create_bet("t", 1)]);
        network.advance_time(3_000);
        resolve(&network);
        network.lose_records("abandoned", &[create_bet("t", 2)]);
        network.crash_gateway(100);
        assert_eq!(network.finish_app(), [(AbandonedWrite, vec![1])]);
    }
}

#[test]
fn pending_draw_and_its_abandoned_wait_outlive_a_crash() {
    for compacts in [false, true] {
        let mut network = Network::with_event_log(compacts);
        network.save_record(create_draw("a", 2));
        network.wait_for_draw(0, 10_000);
        network.crash_gateway(100);
        network.save_record(create_bet("t", 1));
        network.save_record(create_draw("b", 6));
        assert_eq!(network.finish_app(), [(Redraw, vec![0, 2]), (BetAfterDraw, vec![0, 1])]);
    }
}

#[test]
fn outage_is_no_pause_of_a_wait_or_of_retries() {
    let mut network = Network::with_event_log(false);
    network.save_record(create_draw("a", 2));
    network.get_observer(GATEWAY).start_draw_wait(0, network.unix_ms);
    network.lose_records("first", &[create_bet("u", 1)]);
    network.observe(Observation::RetryWithheld { key_hash: hash_key("first") });
    network.advance_time(10_000);
    network.crash_gateway(10_000);
    network.save_record(create_draw("b", 9));
    assert_eq!(summarize_list(network.list_findings(None, false).0), []);
    network.advance_time(1_000);
    network.wait_for_draw(0, 5_000);
    assert_eq!(network.finish_app(), [(AbandonedWrite, vec![1])]);
}

#[test]
fn write_in_flight_at_a_crash_is_judged_if_it_was_saved() {
    let bet = create_bet("t", 1);
    for (is_saved, retry_key, expected) in [
        (true, None, vec![(AbandonedWrite, vec![0])]),
        (true, Some("other"), vec![(DuplicateWrite, vec![0, 1])]),
        (true, Some("first"), vec![]),
        (false, Some("other"), vec![]),
    ] {
        let mut network = Network::with_event_log(false);
        network.start_write("first", &bet);
        if is_saved {
            network.save_records("first", std::slice::from_ref(&bet));
        }
        network.crash_gateway(100);
        match retry_key {
            Some("first") => network.answer_retry("first"),
            Some(key) => _ = network.save_records(key, std::slice::from_ref(&bet)),
            None => {}
        }
        assert_eq!(network.finish_app(), expected);
    }
}

#[test]
fn retry_of_a_bet_that_was_in_flight_before_the_draw_and_the_crash_is_not_late() {
    let (mut network, bet) = (Network::with_event_log(false), create_bet("t", 1));
    network.start_write("first", &bet);
    network.save_record(create_draw("a", 2));
    network.crash_gateway(100);
    network.save_records("first", &[bet]);
    assert_eq!(network.exit_app(), []);
}
