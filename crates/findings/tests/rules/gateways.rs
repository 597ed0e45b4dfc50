//! Bets on `OTHER_GATEWAY`, which learns of the commits and the batches of `GATEWAY` late.

use std::ops::Range;

use wildgate_api::Receipt;
use wildgate_findings::FindingName::{BetAfterDraw, Redraw};
use wildgate_findings::{Inquiry, NotableRecords, Refusal, RefusedRequest};
use wildgate_types::{Height, Peer, Position, Round};

use crate::network::*;

const BET_RECEIPT: Receipt = Receipt { first_position: Position(2), record_count: 1, height: Height(3) };

fn create_network() -> Network {
    let network = Network::new();
    for gateway in [GATEWAY, OTHER_GATEWAY] {
        network.get_observer(gateway).track_foreign_batches();
    }
    network
}

fn inspect_record(network: &Network, record: &serde_json::Value, key: &str) -> NotableRecords {
    let record = parse_record(record);
    let texts = [(record.as_bytes(), record.get_draw_round().is_some())];
    network.get_observer(OTHER_GATEWAY).inspect_records(texts, hash_key(key), true, network, network.unix_ms)
}

fn observe_draw(network: &Network, receipt: &Receipt) {
    let (observer, draw) = (network.get_observer(OTHER_GATEWAY), create_draw("a", 2));
    observer.observe_saved(inspect_record(network, &draw, "draw"), receipt, network, network.unix_ms);
    observer.observe_foreign_draw(parse_record(&draw).as_bytes(), receipt.first_position);
}

/// Other records stand for the bet, and for any before it, in the log.
fn commit_bet(network: &mut Network, notable: NotableRecords) {
    while network.get_moment().height < BET_RECEIPT.height {
        network.save_record(create_bet("other", 1));
    }
    network.get_observer(OTHER_GATEWAY).observe_saved(notable, &BET_RECEIPT, network, network.unix_ms);
}

fn build_summary(is_late: bool, draw_position: u64) -> Summary {
    Vec::from_iter(is_late.then(|| (BetAfterDraw, vec![draw_position, BET_RECEIPT.first_position.0])))
}

#[test]
fn bet_is_not_late_if_another_gateway_had_the_draw_ready() {
    for (ready_unix_ms, is_late) in [(100, false), (101, true)] {
        let mut network = create_network();
        let receipt = network.save_record(create_draw("a", 2));
        observe_draw(&network, &receipt);
        network.unix_ms = 100;
        let notable = inspect_record(&network, &create_bet("t", 1), "bet");
        network.ready_rounds.insert(2);
        network.get_observer(GATEWAY).observe_commit(receipt.height.get_next(), ready_unix_ms);
        commit_bet(&mut network, notable);
        assert_eq!(network.exit_app(), build_summary(is_late, 0), "ready_unix_ms={ready_unix_ms}");
    }
}

#[test]
fn bet_is_not_late_if_another_gateway_had_served_the_round() {
    for (served_unix_ms, is_late) in [(100, false), (101, true)] {
        let mut network = create_network();
        let receipt = network.save_record(create_draw("a", 2));
        observe_draw(&network, &receipt);
        network.unix_ms = 100;
        let notable = inspect_record(&network, &create_bet("t", 1), "bet");
        network.get_observer(GATEWAY).observe_served_round(Round(2), served_unix_ms);
        commit_bet(&mut network, notable);
        assert_eq!(network.exit_app(), build_summary(is_late, 0), "served_unix_ms={served_unix_ms}");
    }
}

/// `GATEWAY` commits a draw at `saved_unix_ms`. `OTHER_GATEWAY` gets a bet at 100 ms, and sees the draw only later.
fn judge_bet_on_unseen_draw(
    mut network: Network,
    saved_unix_ms: u64,
    reported_unix_ms: Option<u64>,
) -> Summary {
    let receipt = network.save_record(create_draw("a", 2));
    network.unix_ms = saved_unix_ms;
    network.get_observer(GATEWAY).observe_commit(receipt.height, network.get_node_time(GATEWAY));
    if let Some(unix_ms) = reported_unix_ms {
        network.get_observer(OTHER_GATEWAY).observe_remote_commit(receipt.height, unix_ms);
    }
    network.unix_ms = 100;
    let notable = inspect_record(&network, &create_bet("t", 1), "bet");
    commit_bet(&mut network, notable);
    observe_draw(&network, &receipt);
    network.get_observer(OTHER_GATEWAY).observe_foreign_height(BET_RECEIPT.height, &network, network.unix_ms);
    network.exit_app()
}

/// Its gateways are on two machines. The clock of `GATEWAY` is ahead by `offset_ms`.
fn create_skewed_network(offset_ms: i64, sample_delays_ms: [u64; 2]) -> Network {
    let mut network = create_network();
    network.clock_offsets_ms.extend([(GATEWAY, offset_ms), (OTHER_GATEWAY, 0)]);
    network.sample_delays_ms = sample_delays_ms;
    network
}

#[test]
fn bet_is_late_if_only_another_gateway_had_committed_the_draw() {
    for (saved_unix_ms, is_late) in [(100, true), (101, false)] {
        let findings = judge_bet_on_unseen_draw(create_network(), saved_unix_ms, None);
        assert_eq!(findings, build_summary(is_late, 0), "saved_unix_ms={saved_unix_ms}");
    }
}

#[test]
fn no_skew_or_error_of_its_measurement_changes_the_verdict_of_a_bet() {
    for offset_ms in [-50, -15, -1, 0, 1, 50, 5_000] {
        for delays_ms in [[0, 0], [0, 10], [10, 0], [5, 5]] {
            for (saved_unix_ms, reported_unix_ms, is_late) in [
                (101, None, false),
                (101, Some(101), false),
                // The error of each of the two offsets is one round trip, and 2 ms.
                (96 - 2 * (delays_ms[0] + delays_ms[1]), None, true),
                (100, Some(100), true),
            ] {
                let network = create_skewed_network(offset_ms, delays_ms);
                assert_eq!(
                    judge_bet_on_unseen_draw(network, saved_unix_ms, reported_unix_ms),
                    build_summary(is_late, 0),
                    "offset_ms={offset_ms}, delays_ms={delays_ms:?}, saved_unix_ms={saved_unix_ms}"
                );
            }
        }
    }
}

#[test]
fn refusal_explains_no_bet_after_another_gateway_has_saved_its_retry() {
    for (saved_key, is_late) in [("refused", true), ("second stake", false)] {
        let (mut network, bet) = (create_network(), create_bet("t", 1));
        network.get_observer(OTHER_GATEWAY).observe_deferral(Some("refused"), &[parse_record(&bet)], 0);
        network.save_records(saved_key, std::slice::from_ref(&bet));
        let receipt = network.save_record(create_draw("a", 2));
        observe_draw(&network, &receipt);
        let notable = inspect_record(&network, &bet, "new key");
        commit_bet(&mut network, notable);
        // The probes precede the read of the first batch.
        network.advance_time(2_000);
        let observer = network.get_observer(OTHER_GATEWAY);
        observer.observe_foreign_requests(&network.locate_block(Height(1)), &network, network.unix_ms);
        observer.observe_foreign_height(BET_RECEIPT.height, &network, network.unix_ms);
        assert_eq!(network.exit_app(), build_summary(is_late, 1), "saved_key={saved_key}");
    }
}

#[test]
fn bet_arrives_when_its_socket_receives_it() {
    for (queue_delay_ms, is_late, is_draw_read) in
        [(300, true, false), (301, false, false), (300, true, true), (301, false, true)]
    {
        let mut network = create_network();
        let receipt = network.save_record(create_draw("a", 2));
        network.get_observer(GATEWAY).observe_commit(receipt.height, 100);
        network.unix_ms = 400;
        if is_draw_read {
            observe_draw(&network, &receipt);
        }
        let mut notable = inspect_record(&network, &create_bet("t", 1), "bet");
        network
            .get_observer(OTHER_GATEWAY)
            .record_queue_delay(&mut notable, || queue_delay_ms..=queue_delay_ms);
        commit_bet(&mut network, notable);
        if !is_draw_read {
            observe_draw(&network, &receipt);
        }
        network.get_observer(OTHER_GATEWAY).observe_foreign_height(
            BET_RECEIPT.height,
            &network,
            network.unix_ms,
        );
        let expected = build_summary(is_late, 0);
        assert_eq!(
            network.exit_app(),
            expected,
            "queue_delay_ms={queue_delay_ms}, is_draw_read={is_draw_read}"
        );
    }
}

#[test]
fn bet_is_not_late_if_its_draw_was_ready_at_its_latest_arrival() {
    for (min_delay_ms, is_late) in [(100, false), (101, true)] {
        let mut network = create_network();
        let receipt = network.save_record(create_draw("a", 2));
        network.get_observer(GATEWAY).observe_commit(receipt.height, 100);
        network.get_observer(GATEWAY).observe_commit(receipt.height.get_next(), 300);
        network.unix_ms = 400;
        let mut notable = inspect_record(&network, &create_bet("t", 1), "bet");
        let observer = network.get_observer(OTHER_GATEWAY);
        observer.record_queue_delay(&mut notable, || min_delay_ms..=200);
        observe_draw(&network, &receipt);
        network.ready_rounds.insert(2);
        commit_bet(&mut network, notable);
        let observer = network.get_observer(OTHER_GATEWAY);
        observer.observe_foreign_height(BET_RECEIPT.height, &network, network.unix_ms);
        assert_eq!(network.exit_app(), build_summary(is_late, 0), "min_delay_ms={min_delay_ms}");
    }
}

#[test]
fn unknown_clock_offset_does_not_overflow_the_error_of_an_arrival() {
    let mut network = create_network();
    network.clock_offsets_ms.insert(OTHER_GATEWAY, 0);
    let receipt = network.save_record(create_draw("a", 2));
    observe_draw(&network, &receipt);
    network.unix_ms = 400;
    let mut notable = inspect_record(&network, &create_bet("t", 1), "bet");
    network.get_observer(OTHER_GATEWAY).record_queue_delay(&mut notable, || 0..=200);
    commit_bet(&mut network, notable);
    network.silent_node = Some(GATEWAY);
    network.advance_time(2_000);
    let probes = network.inspector.create_inquiry(GATEWAY, Vec::new(), false).bets;
    assert_eq!(Vec::from_iter(probes.iter().map(|probe| probe.clock_error_ms)), [u64::MAX]);
}

#[test]
fn equal_refused_bets_of_two_gateways_explain_one_bet_each() {
    let (mut network, bet) = (create_network(), create_bet("t", 1));
    for (gateway, key) in [(GATEWAY, "first"), (OTHER_GATEWAY, "second")] {
        network.get_observer(gateway).observe_deferral(Some(key), &[parse_record(&bet)], 0);
        network.get_observer(gateway).observe_foreign_height(Height(u64::MAX), &network, 0);
    }
    network.save_record(create_draw("a", 2));
    for expected in [vec![], vec![], vec![(BetAfterDraw, vec![0, 3])]] {
        network.save_record(bet.clone());
        assert_eq!(network.finish_app(), expected);
    }
}

#[test]
fn finding_does_not_describe_a_bet_that_another_gateway_has_explained() {
    let (mut network, bet) = (create_network(), create_bet("t", 1));
    network.get_observer(OTHER_GATEWAY).observe_deferral(Some("timely"), &[parse_record(&bet)], 0);
    network.save_record(create_draw("a", 2));
    network.save_records("timely", &[bet]);
    network.save_records("late", &[create_bet("t", 2)]);
    network.advance_time(2_000);
    let (list, _) = network.list_findings(None, true);
    assert_eq!(list.findings[0].idempotency_key.as_deref(), Some("late"));
}

#[test]
fn draw_on_demand_closes_bets_before_another_gateway_reads_it() {
    let (mut network, draw) = (create_network(), create_draw("a", 9));
    network.policy = Network::with_on_demand_rounds().policy;
    let receipt = network.save_record(draw.clone());
    network.get_observer(GATEWAY).observe_commit(receipt.height, network.unix_ms);
    let notable = inspect_record(&network, &create_bet("t", 1), "bet");
    commit_bet(&mut network, notable);
    let observer = network.get_observer(OTHER_GATEWAY);
    observer.observe_saved(inspect_record(&network, &draw, "draw"), &receipt, &network, network.unix_ms);
    observer.observe_foreign_draw(parse_record(&draw).as_bytes(), receipt.first_position);
    observer.observe_foreign_height(BET_RECEIPT.height, &network, network.unix_ms);
    assert_eq!(network.exit_app(), build_summary(true, 0));
}

#[test]
fn second_draw_hides_no_bet_that_followed_the_first() {
    for (saved_unix_ms, is_late) in [(100, true), (101, false)] {
        let mut network = create_network();
        network.unix_ms = 100;
        let notable = inspect_record(&network, &create_bet("t", 1), "bet");
        for (id, unix_ms) in [("a", saved_unix_ms), ("b", 200)] {
            network.unix_ms = unix_ms;
            let draw = create_draw(id, 2);
            let receipt = network.save_record(draw.clone());
            network.get_observer(GATEWAY).observe_commit(receipt.height, unix_ms);
            let observer = network.get_observer(OTHER_GATEWAY);
            observer.observe_saved(inspect_record(&network, &draw, id), &receipt, &network, 200);
            observer.observe_foreign_draw(parse_record(&draw).as_bytes(), receipt.first_position);
        }
        commit_bet(&mut network, notable);
        network.get_observer(OTHER_GATEWAY).observe_foreign_height(BET_RECEIPT.height, &network, 200);
        assert_eq!(network.exit_app(), build_summary(is_late, 0), "saved_unix_ms={saved_unix_ms}");
    }
}

#[test]
fn timely_bet_without_a_key_ends_no_refusal_of_an_equal_one() {
    let (mut network, bet) = (create_network(), parse_record(&create_bet("t", 1)));
    let refusal =
        Refusal { retry_after_s: 1, fault_id: None, connection_id: 0, arrival_unix_ms: 0, unix_ms: 0 };
    let request = RefusedRequest::Write { idempotency_key: None, body: b"body" };
    network.get_observer(GATEWAY).observe_refusal(request, refusal);
    let texts = [(bet.as_bytes(), false)];
    let notable =
        network.get_observer(OTHER_GATEWAY).inspect_records(texts, hash_key("body"), false, &network, 0);
    let receipt = network.save_record(create_draw("a", 2));
    network.get_observer(GATEWAY).observe_commit(receipt.height, network.unix_ms);
    observe_draw(&network, &receipt);
    commit_bet(&mut network, notable);
    for gateway in [GATEWAY, OTHER_GATEWAY] {
        network.get_observer(gateway).observe_foreign_height(Height(u64::MAX), &network, network.unix_ms);
    }
    network.advance_time(3_000);
    network.save_records("body", &[create_bet("t", 1)]);
    assert_eq!(network.finish_app(), []);
}

/// The app waits for a draw until 10,010 ms. `OTHER_GATEWAY` inspects a second one at 10,100 ms.
fn inspect_second_draw() -> (Network, NotableRecords) {
    let mut network = create_network();
    let receipt = network.save_record(create_draw("a", 2));
    observe_draw(&network, &receipt);
    network.wait_for_draw(0, 10_000);
    network.unix_ms = 10_100;
    let notable = inspect_record(&network, &create_draw("b", 6), "second");
    (network, notable)
}

#[test]
fn draw_is_no_redraw_if_another_gateway_had_the_first_ready() {
    for (ready_unix_ms, expected) in [(10_100, vec![]), (10_101, vec![(Redraw, vec![0, 2])])] {
        let (mut network, notable) = inspect_second_draw();
        network.ready_rounds.insert(2);
        network.get_observer(GATEWAY).observe_commit(Height(2), ready_unix_ms);
        commit_bet(&mut network, notable);
        assert_eq!(network.finish_app(), expected, "ready_unix_ms={ready_unix_ms}");
    }
}

#[test]
fn draw_arrives_no_later_than_its_first_commit() {
    for (saved_unix_ms, expected) in [(9_000, vec![]), (10_050, vec![(Redraw, vec![0, 2])])] {
        let (mut network, notable) = inspect_second_draw();
        network.get_observer(GATEWAY).observe_commit(BET_RECEIPT.height, saved_unix_ms);
        commit_bet(&mut network, notable);
        assert_eq!(network.finish_app(), expected, "saved_unix_ms={saved_unix_ms}");
    }
}

/// Draw `index` is pending from `1_000 * index + 1_000` for 500 ms. `OTHER_GATEWAY` reads all after the bet's arrival.
fn save_bet_among_unseen_draws(draw_index: u64, is_late: bool) -> Network {
    let mut network = create_network();
    network.unix_ms = 1_000 * draw_index + if is_late { 1_499 } else { 1_500 };
    let notable = inspect_record(&network, &create_bet("t", 1), "bet");
    for index in 0..300 {
        let draw = create_draw(&index.to_string(), 2 + index);
        network.unix_ms = 1_000_000;
        let receipt = network.save_record(draw.clone());
        network.ready_rounds.insert(2 + index);
        network.save_record(create_bet("other", 1));
        network.get_observer(GATEWAY).observe_commit(receipt.height, 1_000 * index + 1_000);
        network.get_observer(GATEWAY).observe_commit(receipt.height.get_next(), 1_000 * index + 1_500);
        let observer = network.get_observer(OTHER_GATEWAY);
        observer.observe_saved(inspect_record(&network, &draw, "draw"), &receipt, &network, network.unix_ms);
        observer.observe_foreign_draw(parse_record(&draw).as_bytes(), receipt.first_position);
    }
    let receipt = network.save_record(create_bet("other", 1));
    let observer = network.get_observer(OTHER_GATEWAY);
    observer.observe_saved(notable, &receipt, &network, network.unix_ms);
    observer.observe_foreign_height(receipt.height, &network, network.unix_ms);
    let answer = observer.answer_inquiry(&Inquiry::default(), network.get_moment());
    assert_eq!(answer.observations.len(), 2, "expected one list of draws and one report of the bet");
    network
}

#[test]
fn bet_is_compared_with_each_draw_that_has_become_ready() {
    let draw_indexes = (0..20).chain([127, 128, 170, 171, 298, 299]);
    for (draw_index, is_late) in draw_indexes.flat_map(|index| [(index, false), (index, true)]) {
        let mut network = save_bet_among_unseen_draws(draw_index, is_late);
        network.advance_time(100_000);
        let ((list, _), is_merged) = (network.list_findings(None, true), (128..171).contains(&draw_index));
        let expected = (is_late && !is_merged).then(|| (BetAfterDraw, vec![2 * draw_index, 600]));
        assert_eq!(
            (list.unchecked_request_count, summarize_list(list)),
            (u64::from(is_merged && (is_late || draw_index < 170)), Vec::from_iter(expected)),
            "draw_index={draw_index}, is_late={is_late}"
        );
    }
}

/// The draw is saved at 10 ms, and `OTHER_GATEWAY` refuses an attempt at 100 ms. `GATEWAY` saves the bet once the draw is ready.
#[test]
fn refused_bet_is_judged_although_another_gateway_saves_it() {
    for (admission_unix_ms, is_late) in [(Some(300), true), (Some(9), false), (None, false)] {
        for is_draw_read in [false, true] {
            let (mut network, bet) = (create_network(), create_bet("t", 1));
            let receipt = network.save_record(create_draw("a", 2));
            network.get_observer(GATEWAY).observe_commit(receipt.height, 10);
            if is_draw_read {
                observe_draw(&network, &receipt);
            }
            network.unix_ms = 100;
            let (observer, notable) =
                (network.get_observer(OTHER_GATEWAY), inspect_record(&network, &bet, "bet"));
            observer.observe_deferral(Some("bet"), &[parse_record(&bet)], 100);
            observer.observe_refused_records(&notable, true, 100);
            if !is_draw_read {
                observe_draw(&network, &receipt);
            }
            network.ready_rounds.insert(2);
            network.save_record(create_bet("other", 1));
            network.get_observer(GATEWAY).observe_commit(Height(2), 200);
            if let Some(unix_ms) = admission_unix_ms {
                network.unix_ms = unix_ms;
                network.start_write("bet", &bet);
            }
            network.unix_ms = 300;
            let height = network.save_records("bet", &[bet]).height;
            network.get_observer(GATEWAY).observe_foreign_height(height, &network, network.unix_ms);
            assert!(network.list_findings(None, true).1, "a final list must wait for OTHER_GATEWAY");
            let observer = network.get_observer(OTHER_GATEWAY);
            observer.observe_foreign_requests(&network.locate_block(height), &network, network.unix_ms);
            observer.observe_foreign_height(height, &network, network.unix_ms);
            let (list, has_undecided) = network.list_findings(None, true);
            assert_eq!(
                (has_undecided, list.unchecked_request_count, summarize_list(list)),
                (false, u64::from(admission_unix_ms.is_none()), build_summary(is_late, 0)),
                "admission_unix_ms={admission_unix_ms:?}, is_draw_read={is_draw_read}"
            );
        }
    }
}

#[test]
fn key_of_a_saved_write_explains_no_bet_on_another_gateway() {
    let (mut network, bet) = (create_network(), create_bet("other", 1));
    network.get_observer(GATEWAY).observe_deferral(Some("1"), &[parse_record(&bet)], 0);
    network.save_records("1", &[bet]);
    let receipt = network.save_record(create_draw("a", 2));
    observe_draw(&network, &receipt);
    network.unix_ms = 100;
    let notable = inspect_record(&network, &create_bet("t", 1), "1");
    commit_bet(&mut network, notable);
    assert_eq!(network.exit_app(), build_summary(true, 1));
}

/// `GATEWAY` has no admission time, as after a crash, and its report reaches the inspector last.
#[test]
fn report_of_a_refused_attempt_hides_no_report_of_the_saved_one() {
    let (mut network, bet) = (create_network(), create_bet("t", 1));
    let receipt = network.save_record(create_draw("a", 2));
    observe_draw(&network, &receipt);
    network.advance_time(1_000);
    let (observer, notable) = (network.get_observer(OTHER_GATEWAY), inspect_record(&network, &bet, "bet"));
    observer.observe_deferral(Some("bet"), &[parse_record(&bet)], network.unix_ms);
    observer.observe_refused_records(&notable, true, network.unix_ms);
    let height = network.save_records("bet", &[bet]).height;
    let observer = network.get_observer(OTHER_GATEWAY);
    observer.observe_foreign_requests(&network.locate_block(height), &network, network.unix_ms);
    network.silent_node = Some(GATEWAY);
    network.advance_time(1_000);
    network.silent_node = None;
    assert_eq!(network.finish_app(), [(BetAfterDraw, vec![0, 1])]);
}

#[test]
#[should_panic(expected = "the timely bet is unchecked")]
fn timely_bet_among_over_256_unseen_draws_is_checked() {
    let mut network = save_bet_among_unseen_draws(150, false);
    network.advance_time(100_000);
    let (list, _) = network.list_findings(None, true);
    assert_eq!(list.unchecked_request_count, 0, "the timely bet is unchecked");
}

#[test]
#[should_panic(expected = "the late bet has no finding with delay_ms=5000")]
fn bet_after_many_unseen_draws_is_judged_within_few_inquiries() {
    for delay_ms in [100_000, 5_000] {
        let mut network = save_bet_among_unseen_draws(299, true);
        network.advance_time(delay_ms);
        assert_eq!(
            summarize_list(network.list_findings(None, true).0),
            [(BetAfterDraw, vec![598, 600])],
            "the late bet has no finding with delay_ms={delay_ms}"
        );
    }
}

#[test]
fn bet_is_unchecked_until_its_last_unseen_draw_is_probed() {
    for is_late in [false, true] {
        let mut network = save_bet_among_unseen_draws(299, is_late);
        let decided_list = (0..100).find_map(|_| {
            let (list, has_undecided) = network.list_findings(None, true);
            assert!(
                has_undecided || list.unchecked_request_count == 0,
                "a final list must wait for the probes"
            );
            (list.unchecked_request_count == 0).then_some(list)
        });
        let expected = Vec::from_iter(is_late.then(|| (BetAfterDraw, vec![598, 600])));
        assert_eq!(decided_list.map(summarize_list), Some(expected), "is_late={is_late}");
    }
}

fn create_bets(key: &str, values: Range<u64>) -> Vec<serde_json::Value> {
    values.map(|value| create_bet(key, value)).collect()
}

fn defer_records(network: &Network, gateway: Peer, idempotency_key: &str, records: &[serde_json::Value]) {
    let records = Vec::from_iter(records.iter().map(parse_record));
    network.get_observer(gateway).observe_deferral(Some(idempotency_key), &records, network.unix_ms);
}

/// Makes the calls of a gateway at which `refuse_write` selects an attempt.
fn refuse_record(network: &Network, gateway: Peer, idempotency_key: &str, record: &serde_json::Value) {
    let (observer, unix_ms, records) =
        (network.get_observer(gateway), network.unix_ms, [parse_record(record)]);
    let texts = [(records[0].as_bytes(), false)];
    let notable = observer.inspect_records(texts, hash_key(idempotency_key), true, network, unix_ms);
    observer.observe_deferral(Some(idempotency_key), &records, unix_ms);
    observer.observe_refused_records(&notable, true, unix_ms);
    observer.observe_refusal(
        RefusedRequest::Write { idempotency_key: Some(idempotency_key), body: b"body" },
        Refusal {
            retry_after_s: 1,
            fault_id: Some(FAULT_ID),
            connection_id: 0,
            arrival_unix_ms: unix_ms,
            unix_ms,
        },
    );
}

/// `GATEWAY` saves `record` after its refusals. `OTHER_GATEWAY` then gets a late bet with the same idempotency key.
fn judge_reused_key(refusing_gateways: &[Peer], record: &serde_json::Value) -> Summary {
    let mut network = create_network();
    refusing_gateways.iter().for_each(|gateway| refuse_record(&network, *gateway, "1", record));
    let height = network.save_records("1", std::slice::from_ref(record)).height;
    let observer = network.get_observer(OTHER_GATEWAY);
    observer.observe_foreign_requests(&network.locate_block(height), &network, network.unix_ms);
    let receipt = network.save_record(create_draw("a", 2));
    observe_draw(&network, &receipt);
    network.unix_ms = 100;
    let notable = inspect_record(&network, &create_bet("t", 1), "1");
    commit_bet(&mut network, notable);
    network.exit_app()
}

#[test]
fn key_of_a_refused_write_explains_no_bet_once_its_gateway_has_saved_it() {
    for record in [create_bet("other", 1), serde_json::json!({"kind": "note", "data": 1})] {
        for refusal_count in [1, 3] {
            let findings = judge_reused_key(&vec![GATEWAY; refusal_count], &record);
            assert_eq!(findings, build_summary(true, 1), "record={record}, refusal_count={refusal_count}");
        }
    }
}

#[test]
#[should_panic(expected = "the late bet passed")]
fn key_of_a_refused_write_explains_no_bet_once_another_gateway_has_saved_it() {
    let findings = judge_reused_key(&[OTHER_GATEWAY], &create_bet("other", 1));
    assert_eq!(findings, build_summary(true, 1), "the late bet passed");
}

/// `GATEWAY` refuses the bet before the draw, and `OTHER_GATEWAY` after it. The probe follows the save on `GATEWAY`.
#[test]
fn saved_bet_keeps_the_arrival_of_its_first_refusal() {
    for first_data in [1, 2] {
        let (mut network, bet) = (create_network(), create_bet("t", 1));
        refuse_record(&network, GATEWAY, "bet", &create_bet("t", first_data));
        let receipt = network.save_record(create_draw("a", 2));
        network.get_observer(GATEWAY).observe_commit(receipt.height, network.unix_ms);
        observe_draw(&network, &receipt);
        network.advance_time(1_000);
        refuse_record(&network, OTHER_GATEWAY, "bet", &bet);
        let height = network.save_records("bet", &[bet]).height;
        let observer = network.get_observer(OTHER_GATEWAY);
        observer.observe_foreign_requests(&network.locate_block(height), &network, network.unix_ms);
        assert_eq!(network.finish_app(), [], "first_data={first_data}");
    }
}

#[test]
#[should_panic(expected = "the late bet passed with deferred_count=70000")]
fn key_of_a_saved_write_explains_no_bet_after_an_eviction() {
    for deferred_count in [1, 70_000] {
        let (mut network, bets) = (create_network(), create_bets("other", 0..1));
        defer_records(&network, GATEWAY, "1", &bets);
        defer_records(&network, GATEWAY, "2", &create_bets("unsaved", 0..deferred_count));
        network.save_records("1", &bets);
        let receipt = network.save_record(create_draw("a", 2));
        observe_draw(&network, &receipt);
        network.unix_ms = 100;
        let notable = inspect_record(&network, &create_bet("t", 1), "1");
        commit_bet(&mut network, notable);
        assert_eq!(
            network.exit_app(),
            build_summary(true, 1),
            "the late bet passed with deferred_count={deferred_count}"
        );
    }
}

/// `OTHER_GATEWAY` refuses `write_count` writes of `bet_count` bets before a draw. `GATEWAY` saves their retries after it,
/// with `data_offset` added to each `data`.
fn judge_failover(write_count: u64, bet_count: u64, data_offset: u64) -> Summary {
    let mut network = create_network();
    let create_write =
        |index, offset| create_bets("t", index * bet_count + offset..(index + 1) * bet_count + offset);
    for index in 0..write_count {
        defer_records(&network, OTHER_GATEWAY, &index.to_string(), &create_write(index, 0));
    }
    network.save_record(create_draw("a", 2));
    for index in 0..write_count {
        let height = network.save_records(&index.to_string(), &create_write(index, data_offset)).height;
        let observer = network.get_observer(OTHER_GATEWAY);
        observer.observe_foreign_requests(&network.locate_block(height), &network, network.unix_ms);
    }
    for gateway in [GATEWAY, OTHER_GATEWAY] {
        network.get_observer(gateway).observe_foreign_height(Height(u64::MAX), &network, network.unix_ms);
    }
    network.finish_app()
}

#[test]
#[should_panic(expected = "timely bets have a finding with data_offset=100")]
fn retry_with_other_data_on_another_gateway_is_not_late() {
    for data_offset in [0, 100] {
        assert_eq!(
            judge_failover(1, 6, data_offset),
            [],
            "timely bets have a finding with data_offset={data_offset}"
        );
    }
}

#[test]
#[should_panic(expected = "timely bets have a finding with write_count=24")]
fn retries_of_many_bets_on_another_gateway_are_not_late() {
    for write_count in [8, 24] {
        assert_eq!(
            judge_failover(write_count, 1_000, 0),
            [],
            "timely bets have a finding with write_count={write_count}"
        );
    }
}
