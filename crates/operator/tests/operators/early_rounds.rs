//! Each operator lists the early rounds that the other two have computed.

use wildgate_operator::{EARLY_ROUND_MERGE_THRESHOLD, EarlyRoundSnapshot, Recipient};
use wildgate_types::{EarlyRound, Height, Message, OperatorIndex, Peer, ProducerId, Round};

use crate::cluster::{Cluster, PRODUCER, get_validator};
use crate::faults::{build_drift, build_leak_fault, build_list, run_with_faults};

fn get_operator(index: u8) -> Peer {
    Peer::Operator(OperatorIndex(index))
}

/// The clocks of operators 0 and 1 are 1,200 rounds ahead.
fn run_with_drift() -> Cluster {
    run_with_faults(&[0, 1], &build_drift(-3_600_000, 0.0), 1)
}

fn find_early_round(cluster: &Cluster, index: usize, round: u64) -> Option<EarlyRound> {
    let early_rounds = cluster.operators[index].list_early_rounds(Round(round - 1));
    early_rounds.first().copied().filter(|early| early.first_round <= Round(round))
}

fn compute_round(cluster: &mut Cluster, round: u64) -> EarlyRound {
    cluster.operators[0].handle_request(cluster.unix_ms, Recipient::Http, Round(round));
    cluster.run_for(100);
    find_early_round(cluster, 0, round).unwrap()
}

#[test]
fn an_operator_that_did_not_sign_an_early_round_lists_it() {
    let mut cluster = run_with_drift();
    let early = compute_round(&mut cluster, 10);
    assert_eq!(find_early_round(&cluster, 2, 10), Some(early));
    assert_eq!(cluster.operators[2].read_round(cluster.unix_ms, Round(10)), None);
}

#[test]
fn a_connection_repeats_the_early_rounds() {
    let mut cluster = run_with_drift();
    let early = compute_round(&mut cluster, 10);
    cluster.restart_operator(1);
    cluster.operators[0].handle_connection(cluster.unix_ms, get_operator(1));
    cluster.run_for(1);
    assert_eq!(find_early_round(&cluster, 1, 10), Some(early));
}

#[test]
fn a_merged_range_replaces_the_entries_within_it() {
    let mut cluster = run_with_drift();
    let [_, last] = [15, 20].map(|round| compute_round(&mut cluster, round));
    let merged = EarlyRound { first_round: Round(10), ..last };
    let message = Message::EarlyRound(EarlyRound { saved_height: Height(7), ..merged });
    cluster.operators[2].handle_message(cluster.unix_ms, get_operator(0), &message);
    for round in 10..=20 {
        assert_eq!(find_early_round(&cluster, 2, round), Some(merged));
    }
}

/// Otherwise an operator that has missed readings would flag draws that preceded the round.
#[test]
fn an_operator_that_did_not_sign_keeps_the_announced_height() {
    let mut cluster = run_with_drift();
    let early = EarlyRound { saved_height: Height(7), ..compute_round(&mut cluster, 10) };
    cluster.restart_operator(2);
    cluster.operators[2].handle_message(cluster.unix_ms, get_operator(0), &Message::EarlyRound(early));
    assert_eq!(find_early_round(&cluster, 2, 10), Some(early));
}

#[test]
fn a_new_entry_of_a_long_list_keeps_its_height() {
    let mut cluster = run_with_faults(&[0, 1], &build_drift(-36_000_000, 0.0), 1);
    let rounds = (1_000..).step_by(2).take(EARLY_ROUND_MERGE_THRESHOLD);
    let mut entries = Vec::from_iter(rounds.map(|round| compute_round(&mut cluster, round)));
    let expected = EarlyRound { saved_height: Height(7), ..compute_round(&mut cluster, 1_001) };
    entries.push(expected);
    cluster.restart_operator(2);
    for early in entries {
        cluster.operators[2].handle_message(cluster.unix_ms, get_operator(0), &Message::EarlyRound(early));
    }
    assert_eq!(find_early_round(&cluster, 2, 1_001), Some(expected));
}

/// Operator 1 computes round 10 from a partial, and its resulting messages are lost.
fn compute_isolated_round() -> Cluster {
    let mut cluster = run_with_drift();
    cluster.operators[0].handle_request(cluster.unix_ms, Recipient::Http, Round(10));
    for (_, message) in cluster.operators[0].take_messages() {
        cluster.operators[1].handle_message(cluster.unix_ms, get_operator(0), &message);
    }
    cluster.operators[1].take_messages();
    cluster
}

#[test]
fn an_isolated_operator_serves_no_early_round_that_only_it_lists() {
    let mut cluster = compute_isolated_round();
    assert_eq!((0..3).filter_map(|index| find_early_round(&cluster, index, 10)).count(), 1);
    cluster.operators[1].handle_request(cluster.unix_ms, Recipient::Peer(PRODUCER), Round(10));
    assert!(cluster.operators[1].take_messages().is_empty());
    assert_eq!(cluster.operators[1].read_round(cluster.unix_ms, Round(10)), None);

    cluster.restart_operator(0);
    cluster.run_for(1_000);
    assert!(cluster.operators[1].read_round(cluster.unix_ms, Round(10)).is_some());
    assert_eq!(cluster.list_deliveries(1, 10).count(), 1);
}

#[test]
fn an_unacknowledged_round_is_released_at_its_due_time() {
    let mut cluster = compute_isolated_round();
    let due_time_ms = cluster.get_due_time_ms(10);
    for (unix_ms, expected) in [(due_time_ms - 1, false), (due_time_ms, true)] {
        cluster.operators[1].handle_timer(unix_ms);
        assert_eq!(cluster.operators[1].read_round(unix_ms, Round(10)).is_some(), expected);
    }
}

/// The last round and the `saved_height` of each range that operator 0 reports.
fn list_drift_steps(cluster: &Cluster) -> Vec<(u64, u64)> {
    let steps = cluster.operators[0].list_drift_rounds(cluster.unix_ms);
    steps.iter().map(|step| (step.published.round.0, step.saved_height.0)).collect()
}

fn leak_round(cluster: &mut Cluster, indexes: &[usize], round: u64, height: u64) {
    for &index in indexes {
        cluster.operators[index].select_round(
            cluster.unix_ms,
            &build_leak_fault(),
            Round(round),
            Height(height),
        );
    }
    cluster.run_for(1);
}

/// Operator 2 drifts, and gets neither the reading nor the selection before the partial of operator 0.
#[test]
fn a_partial_that_overtakes_its_selection_exempts_the_selected_draw() {
    let mut cluster = run_with_faults(&[2], &build_drift(-3_600_000, 0.0), 1);
    // The second draw follows the leak.
    for (indexes, height) in [(&[0][..], 7), (&[0, 1, 2], 9)] {
        leak_round(&mut cluster, indexes, 10, height);
        for index in 0..3 {
            assert_eq!(find_early_round(&cluster, index, 10).unwrap().saved_height, Height(7));
        }
    }
}

#[test]
fn a_drift_is_reported_only_while_two_operators_drift() {
    for healed_index in [0, 1] {
        let mut cluster = run_with_drift();
        assert_eq!(list_drift_steps(&cluster), [(1_201, 0)]);
        cluster.set_faults(&[healed_index], &Default::default());
        assert_eq!(list_drift_steps(&cluster), []);

        leak_round(&mut cluster, &[0, 1, 2], 600, 1);
        assert!(find_early_round(&cluster, 0, 600).is_some());
        assert_eq!(list_drift_steps(&cluster), []);
        let published = cluster.operators[0].get_published_round(cluster.unix_ms);
        assert!(published.is_none_or(|published| published.round <= Round(2)));
    }
}

#[test]
fn the_drift_of_a_lost_peer_expires() {
    let mut cluster = run_with_drift();
    cluster.restart_operator(1);
    cluster.run_through_round(4);
    assert_eq!(list_drift_steps(&cluster), []);
}

#[test]
fn a_running_drift_exempts_the_draws_that_preceded_each_of_its_rounds() {
    let mut cluster = run_with_drift();
    for (height, round) in [(7, 3), (9, 4)] {
        cluster.operators[0].record_readings(ProducerId(0), &build_list(height));
        cluster.run_through_round(round);
    }
    assert_eq!(list_drift_steps(&cluster), [(1_201, 0), (1_203, 7), (1_204, 9)]);
}

/// Round 3 leaks, and operator 1 stores it only once it is due. Its clock is right, whatever that of operator 0 is.
#[test]
fn a_delayed_acknowledgement_shows_no_drift() {
    for offset_ms in [0, -3_600_000] {
        let mut cluster = run_with_faults(&[0], &build_drift(offset_ms, 0.0), 1);
        cluster.operators[1].restore_early_rounds(EarlyRoundSnapshot::default());
        leak_round(&mut cluster, &[0, 1], 3, 1);
        cluster.run_through_round(3);
        cluster.operators[1].set_stored_revision(u64::MAX);
        cluster.run_for(1);
        assert_eq!(list_drift_steps(&cluster), [], "offset_ms is {offset_ms}");
    }
}

#[test]
fn a_long_list_keeps_its_due_rounds_and_the_heights_of_new_ones() {
    let mut cluster = Cluster::new();
    let rounds = Vec::from_iter((10..).step_by(2).take(EARLY_ROUND_MERGE_THRESHOLD + 6));
    rounds.iter().for_each(|&round| leak_round(&mut cluster, &[0, 1], round, 1));
    cluster.unix_ms = cluster.get_due_time_ms(3_000);
    for round in 3_010..3_020 {
        leak_round(&mut cluster, &[0, 1], round, round);
    }
    assert!(rounds.iter().all(|&round| find_early_round(&cluster, 0, round).is_some()));
    for round in 3_010..3_020 {
        assert_eq!(find_early_round(&cluster, 0, round).unwrap().saved_height, Height(round));
    }
    assert_eq!(cluster.operators[0].list_early_rounds(Round(0)).len(), EARLY_ROUND_MERGE_THRESHOLD - 1 + 10);
}

/// Round 10 leaks after the draw at height 7. Then operator 0 restarts with its file, and operator 2 without one.
fn restart_after_leak(has_reading: bool) -> Cluster {
    let mut cluster = Cluster::new();
    if has_reading {
        cluster.operators[0].record_readings(ProducerId(0), &build_list(7));
    }
    leak_round_and_restart(cluster)
}

fn leak_round_and_restart(mut cluster: Cluster) -> Cluster {
    leak_round(&mut cluster, &[0, 1], 10, 7);
    let snapshot = cluster.operators[0].take_unsaved_early_rounds().unwrap();
    [0, 2].into_iter().for_each(|index| cluster.restart_operator(index));
    cluster.operators[0].restore_early_rounds(snapshot);
    cluster.operators[0].handle_connection(cluster.unix_ms, get_operator(2));
    cluster.run_for(1);
    cluster
}

#[test]
fn a_restarted_operator_announces_a_round_at_once_and_its_height_once_that_is_confirmed() {
    let mut cluster = restart_after_leak(true);
    let get_height = |cluster: &Cluster| find_early_round(cluster, 2, 10).map(|early| early.saved_height);
    assert_eq!(get_height(&cluster), Some(Height(0)));
    cluster.operators[0].record_readings(ProducerId(0), &build_list(7));
    cluster.run_for(1);
    assert_eq!(get_height(&cluster), Some(Height(7)));
}

#[test]
fn neither_another_operator_nor_a_second_computation_raises_an_announced_height() {
    let mut cluster = restart_after_leak(true);
    let early = EarlyRound { saved_height: Height(50), ..find_early_round(&cluster, 2, 10).unwrap() };
    cluster.operators[2].handle_message(cluster.unix_ms, get_operator(1), &Message::EarlyRound(early));
    cluster.operators[0].record_readings(ProducerId(0), &build_list(50));
    cluster.set_faults(&[0, 1], &build_drift(-3_600_000, 0.0));
    compute_round(&mut cluster, 10);
    assert!(cluster.operators[0].read_round(cluster.unix_ms, Round(10)).is_some());
    assert_eq!(find_early_round(&cluster, 2, 10).unwrap().saved_height, Height(7));
}

/// Round 100 is requested under a drift right after `interrupt`, and the operators process the reading at height 7 after `delay_ms`.
fn assert_exempt_reading(delay_ms: u64, interrupt: impl Fn(&mut Cluster)) {
    let mut cluster = Cluster::new();
    cluster.operators.iter_mut().for_each(|operator| operator.handle_connection(cluster.unix_ms, PRODUCER));
    interrupt(&mut cluster);
    cluster.set_faults(&[0, 1], &build_drift(-3_600_000, 0.0));
    cluster.operators[0].handle_request(cluster.unix_ms, Recipient::Http, Round(100));
    cluster.run_for(delay_ms);
    for operator in &mut cluster.operators {
        operator.handle_connection(cluster.unix_ms, PRODUCER);
        operator.record_readings(ProducerId(0), &build_list(7));
    }
    cluster.run_for(6_000);
    for index in 0..3 {
        let saved_height = find_early_round(&cluster, index, 100).unwrap().saved_height;
        assert_eq!(saved_height, Height(7), "the draw is not exempt");
    }
    assert!(list_drift_steps(&cluster).iter().all(|(_, height)| *height == 7));
}

fn resume_operators(cluster: &mut Cluster) {
    for index in 0..3 {
        cluster.restart_operator(index);
        cluster.operators[index].wait_for_readings(cluster.unix_ms);
    }
}

#[test]
fn a_paused_operator_processes_the_readings_before_a_drift() {
    assert_exempt_reading(4_500, |cluster| cluster.unix_ms += 20_000);
}

#[test]
fn a_restarted_operator_processes_the_readings_before_a_drift() {
    assert_exempt_reading(20_000, resume_operators);
}

#[test]
fn a_reconnected_operator_processes_the_readings_before_a_drift() {
    assert_exempt_reading(4_500, |cluster| {
        for index in 0..2 {
            cluster.operators[index].handle_disconnection(PRODUCER);
            cluster.operators[index].handle_connection(cluster.unix_ms, get_operator(2));
        }
    });
}

#[test]
fn only_a_drift_waits_for_readings_and_at_most_thirty_seconds() {
    let mut cluster = Cluster::new();
    resume_operators(&mut cluster);
    cluster.run_through_round(1);
    assert_eq!(cluster.list_entry_rounds(get_validator(0)), [1]);
    cluster.set_faults(&[0, 1], &build_drift(-3_600_000, 0.0));
    leak_round(&mut cluster, &[0, 1], 50, 1);
    assert!(cluster.operators[0].read_round(cluster.unix_ms, Round(50)).is_some());
    cluster.operators[0].handle_request(cluster.unix_ms, Recipient::Http, Round(100));
    cluster.run_for(26_000);
    assert_eq!(cluster.operators[0].read_round(cluster.unix_ms, Round(100)), None);
    cluster.run_for(3_000);
    assert!(cluster.operators[0].read_round(cluster.unix_ms, Round(100)).is_some());
}

const SECOND_WRITER: Peer = Peer::Producer(ProducerId(1));

fn connect_writer(cluster: &mut Cluster, writer: Peer) {
    cluster.operators.iter_mut().for_each(|operator| operator.handle_connection(cluster.unix_ms, writer));
    cluster.run_for(1);
}

fn answer_height_requests(cluster: &mut Cluster, writer: Peer, height: u64) {
    let anchor = build_list(height).readings[0].anchor.unwrap();
    for (index, _, request_id) in cluster.height_requests.extract_if(.., |(_, peer, _)| *peer == writer) {
        let reply = Message::HeightReply { request_id, height: Height(height), anchor };
        cluster.operators[index].handle_message(cluster.unix_ms, writer, &reply);
    }
    cluster.run_for(1);
}

/// Gateway 0 is connected, and the drift has reached `DRIFT_ROUND`.
fn resume_with_drift(gateway_count: u16) -> Cluster {
    let mut cluster = Cluster::new();
    resume_operators(&mut cluster);
    cluster.operators.iter_mut().for_each(|operator| operator.set_gateway_count(gateway_count));
    connect_writer(&mut cluster, PRODUCER);
    cluster.set_faults(&[0, 1], &build_drift(-3_600_000, 0.0));
    cluster
}

const DRIFT_ROUND: u64 = 1_201;

fn get_drift_height(cluster: &Cluster) -> Option<u64> {
    find_early_round(cluster, 0, DRIFT_ROUND).map(|early| early.saved_height.0)
}

#[test]
fn a_drift_starts_once_every_gateway_has_reported_its_height() {
    let mut cluster = resume_with_drift(2);
    answer_height_requests(&mut cluster, PRODUCER, 5);
    assert_eq!(get_drift_height(&cluster), None);
    connect_writer(&mut cluster, SECOND_WRITER);
    answer_height_requests(&mut cluster, SECOND_WRITER, 7);
    assert_eq!(get_drift_height(&cluster), Some(7));
    assert!(cluster.operators[0].read_round(cluster.unix_ms, Round(DRIFT_ROUND)).is_some());

    connect_writer(&mut cluster, PRODUCER);
    answer_height_requests(&mut cluster, PRODUCER, 9);
    assert_eq!(get_drift_height(&cluster), Some(7), "a later reply has raised the height of a public round");
}

#[test]
fn a_drift_waits_for_a_connected_embedded_client() {
    let mut cluster = resume_with_drift(1);
    connect_writer(&mut cluster, SECOND_WRITER);
    answer_height_requests(&mut cluster, PRODUCER, 5);
    cluster
        .operators
        .iter_mut()
        .for_each(|operator| _ = operator.record_readings(ProducerId(0), &build_list(7)));
    answer_height_requests(&mut cluster, SECOND_WRITER, 7);
    assert_eq!(get_drift_height(&cluster), Some(7));
}

#[test]
fn the_height_reply_of_an_embedded_client_exempts_no_draw() {
    let mut cluster = resume_with_drift(1);
    connect_writer(&mut cluster, SECOND_WRITER);
    answer_height_requests(&mut cluster, SECOND_WRITER, 216);
    answer_height_requests(&mut cluster, PRODUCER, 5);
    assert_eq!(get_drift_height(&cluster), Some(5));
}

#[test]
fn the_reading_of_an_embedded_client_exempts_draws_only_above_its_first_height() {
    for (height, process_nonce, expected) in [(216, 1, 5), (217, 2, 5), (217, 1, 217)] {
        let mut cluster = resume_with_drift(1);
        for reply_height in [216, height] {
            connect_writer(&mut cluster, SECOND_WRITER);
            answer_height_requests(&mut cluster, SECOND_WRITER, reply_height);
        }
        let mut list = build_list(height);
        list.readings[0].anchor.as_mut().unwrap().process_nonce = process_nonce;
        cluster.operators.iter_mut().for_each(|operator| _ = operator.record_readings(ProducerId(1), &list));
        answer_height_requests(&mut cluster, PRODUCER, 5);
        assert_eq!(get_drift_height(&cluster), Some(expected));
    }
}

/// The restored chain ends at height 5. A client that was paused across the restore verifies its buffered commits up
/// to height 230. They release its replies to the operators' earlier processes.
#[test]
fn buffered_commits_of_an_abandoned_chain_exempt_no_draw() {
    let mut cluster = Cluster::new();
    connect_writer(&mut cluster, SECOND_WRITER);
    let earlier_requests = std::mem::take(&mut cluster.height_requests);
    assert_eq!(earlier_requests.iter().filter(|(_, peer, _)| *peer == SECOND_WRITER).count(), 3);
    resume_operators(&mut cluster);
    cluster.operators.iter_mut().for_each(|operator| operator.set_gateway_count(1));
    connect_writer(&mut cluster, PRODUCER);
    answer_height_requests(&mut cluster, PRODUCER, 5);
    connect_writer(&mut cluster, SECOND_WRITER);
    cluster.height_requests = earlier_requests;
    answer_height_requests(&mut cluster, SECOND_WRITER, 216);
    let list = build_list(230);
    cluster.operators.iter_mut().for_each(|operator| _ = operator.record_readings(ProducerId(1), &list));
    cluster.set_faults(&[0, 1], &build_drift(-3_600_000, 0.0));
    assert_eq!(get_drift_height(&cluster).unwrap(), 5, "the abandoned chain exempts draws");
}

/// A known issue in README.md. The client saved a draw at height 7 before the restart, and no gateway runs.
#[test]
#[should_panic(expected = "the drift flags the client's draw")]
fn a_drift_without_a_gateway_exempts_a_draw_from_before_the_restart() {
    let mut cluster = resume_with_drift(1);
    cluster.operators.iter_mut().for_each(|operator| operator.handle_disconnection(PRODUCER));
    connect_writer(&mut cluster, SECOND_WRITER);
    let list = build_list(7);
    cluster.operators.iter_mut().for_each(|operator| _ = operator.record_readings(ProducerId(1), &list));
    cluster.run_for(7_000);
    assert_eq!(get_drift_height(&cluster).unwrap(), 7, "the drift flags the client's draw");
}

#[test]
fn a_stored_height_is_confirmed_by_an_idle_gateway_but_not_by_an_embedded_client() {
    let mut cluster = Cluster::new();
    connect_writer(&mut cluster, PRODUCER);
    answer_height_requests(&mut cluster, PRODUCER, 1);
    // These anchors of another process exceed the operator's limit.
    let mut list = build_list(7);
    for index in 0..1_000_u16 {
        let anchor = list.readings[0].anchor.as_mut().unwrap();
        anchor.process_nonce = 2;
        anchor.block_hash.0[..2].copy_from_slice(&index.to_le_bytes());
        cluster.operators[0].record_readings(ProducerId(0), &list);
    }
    let mut cluster = leak_round_and_restart(cluster);
    cluster.operators[0].record_readings(ProducerId(1), &list);
    assert_eq!(find_early_round(&cluster, 0, 10).unwrap().saved_height, Height(0));
    connect_writer(&mut cluster, PRODUCER);
    answer_height_requests(&mut cluster, PRODUCER, 9);
    assert_eq!(find_early_round(&cluster, 0, 10).unwrap().saved_height, Height(7));
}

#[test]
fn a_reply_from_before_a_pause_does_not_end_the_wait() {
    let mut cluster = resume_with_drift(1);
    cluster.unix_ms += 2_500;
    answer_height_requests(&mut cluster, PRODUCER, 5);
    answer_height_requests(&mut cluster, PRODUCER, 7);
    assert_eq!(get_drift_height(&cluster), Some(7));
}

#[test]
fn a_reply_on_a_closed_connection_does_not_end_the_wait() {
    for is_replaced in [false, true] {
        let mut cluster = resume_with_drift(2);
        connect_writer(&mut cluster, SECOND_WRITER);
        answer_height_requests(&mut cluster, PRODUCER, 5);
        if is_replaced {
            connect_writer(&mut cluster, PRODUCER);
        } else {
            cluster.operators.iter_mut().for_each(|operator| operator.handle_disconnection(PRODUCER));
        }
        answer_height_requests(&mut cluster, SECOND_WRITER, 5);
        connect_writer(&mut cluster, PRODUCER);
        answer_height_requests(&mut cluster, PRODUCER, 7);
        assert_eq!(get_drift_height(&cluster), Some(7), "is_replaced is {is_replaced}");
    }
}

#[test]
fn a_running_gateway_exempts_the_draws_of_an_absent_one() {
    let mut cluster = resume_with_drift(2);
    answer_height_requests(&mut cluster, PRODUCER, 7);
    cluster.run_for(8_000);
    assert_eq!(get_drift_height(&cluster), Some(7));
}

#[test]
fn the_anchor_of_a_height_reply_confirms_a_stored_leak_height() {
    for (process_nonce, expected) in [(1, 7), (2, 0)] {
        let mut cluster = Cluster::new();
        cluster.operators.iter_mut().for_each(|operator| operator.set_gateway_count(1));
        connect_writer(&mut cluster, PRODUCER);
        answer_height_requests(&mut cluster, PRODUCER, 1);
        let (mut cluster, mut list) = (leak_round_and_restart(cluster), build_list(7));
        list.readings[0].anchor.as_mut().unwrap().process_nonce = process_nonce;
        cluster.operators[0].record_readings(ProducerId(0), &list);
        assert_eq!(find_early_round(&cluster, 0, 10).unwrap().saved_height, Height(expected));
    }
}

/// A known issue: see `journal/bugs/stale-height-flags-timely-draw.md`.
#[test]
#[should_panic(expected = "the draw is not exempt")]
fn a_reading_that_follows_the_wait_is_exempt_from_a_drift() {
    assert_exempt_reading(35_000, resume_operators);
}

/// A known issue: see `journal/bugs/operator-restart-flags-selected-draw.md`.
#[test]
#[should_panic(expected = "the selected draw is not exempt")]
fn an_operator_that_restarts_before_any_reading_exempts_the_selected_draw() {
    let mut cluster = restart_after_leak(false);
    cluster.operators[0].record_readings(ProducerId(0), &build_list(7));
    let saved_height = find_early_round(&cluster, 0, 10).unwrap().saved_height;
    assert_eq!(saved_height, Height(7), "the selected draw is not exempt");
}
