//! Scripted cases of the `late` flag. Each network starts 1 s after round 2 is due, and a round takes 3 s.

use wildgate_beacon::{CLOCK_MARGIN_MS, LOWER_ANSWER_TIMEOUT, TAKEOVER_ROUND_COUNT};
use wildgate_directives::BeaconFaults;
use wildgate_operator_core::{LogEntry, RESERVATION_LEAD_MS};
use wildgate_types::limits::MAX_CUTOFF_QUERY_COUNT;
use wildgate_types::{ByteArray, ProducerId, Round};

use crate::draw_network::{ALL_OPERATORS, DrawNetwork, Failure, PERIOD_MS};
use crate::faults::{build_drift, build_stall};

const FAILURES: [Failure; 3] = [Failure::Crash, Failure::PowerLoss, Failure::Wipe];
const TIMEOUT_MS: u64 = LOWER_ANSWER_TIMEOUT.as_millis() as u64;

pub fn restart_operators(network: &mut DrawNetwork, indexes: &[usize], failure: Failure) {
    network.stop_operators(indexes, failure);
    network.start_operators(indexes);
}

/// Operators 0 and 1 sign `round` on request during a drift, which then ends.
pub fn publish_early_round(network: &mut DrawNetwork, round: u64) {
    network.set_faults(&[0, 1], &build_drift(-3_600_000, 0.0));
    network.request_round(0, round);
    network.run_for(200);
    network.set_faults(&[0, 1], &BeaconFaults::default());
    assert!(network.is_known(round));
}

#[test]
fn a_draw_is_late_within_the_clock_margin_of_its_round_and_neither_flag_waits_for_a_timeout() {
    for (lead_ms, expected) in [(CLOCK_MARGIN_MS + 40, false), (CLOCK_MARGIN_MS, true), (0, true)] {
        let mut network = DrawNetwork::new(1);
        network.run_for(2_000 - lead_ms);
        let draw = network.save_draw(3);
        assert!(network.wait_for_cutoffs() <= 400);
        assert_eq!(network.is_late(draw), expected, "lead_ms is {lead_ms}");
    }
}

#[test]
fn a_slow_write_delays_a_round_only_beyond_the_reservation_lead() {
    let mut network = DrawNetwork::new(1);
    network.max_write_ms = RESERVATION_LEAD_MS - 20;
    for round in 3..20 {
        network.run_for((round - 1) * PERIOD_MS - network.time_ms);
        assert!(network.is_known(round) && !network.is_known(round + 1), "round is {round}");
    }
}

#[test]
fn an_operator_with_a_failing_disk_neither_signs_nor_answers() {
    let mut network = DrawNetwork::new(1);
    (0..2).for_each(|index| network.operators[index].has_disk_error = true);
    let draw = network.save_draw(3);
    network.run_past_round(5);
    assert!(!network.is_known(3) && network.cutoffs.is_empty());
    network.operators[0].has_disk_error = false;
    network.run_for(1_000);
    assert!((3..=5).all(|round| network.is_known(round)) && !network.is_late(draw));
}

#[test]
fn a_stream_of_draws_and_the_requests_for_old_rounds_cause_few_writes() {
    let mut network = DrawNetwork::new(1);
    network.stop_operators(&ALL_OPERATORS, Failure::Crash);
    network.run_past_round(200);
    network.start_operators(&ALL_OPERATORS);
    let previous_count = network.operators[0].write_count;
    for round in 1..=150 {
        network.save_draw(300);
        network.request_round(0, round);
        network.run_for(20);
    }
    assert!(network.is_known(140));
    assert!(network.operators[0].write_count - previous_count <= 15);
}

#[test]
fn a_delayed_answer_describes_the_time_of_the_commit() {
    let mut network = DrawNetwork::new(1);
    network.producers[0].machine.clock_offset_ms = -3_000;
    network.pause_operators(&ALL_OPERATORS, true);
    let draws = [network.save_draw(2), network.save_draw(3)];
    network.run_for(30_000);
    network.pause_operators(&ALL_OPERATORS, false);
    network.request_round(0, 3);
    network.wait_for_cutoffs();
    assert!(network.is_known(3));
    assert_eq!(draws.map(|draw| network.is_late(draw)), [true, false]);
}

#[test]
fn an_early_round_flags_only_the_later_blocks_that_name_it() {
    let mut network = DrawNetwork::new(1);
    network.pause_operators(&[1, 2], true);
    let earlier_draw = network.save_draw(50);
    network.run_for(1_000);
    network.pause_operators(&[1, 2], false);
    publish_early_round(&mut network, 50);
    let later_draws =
        [&[49, 51][..], &[50], &[40, 50, 60]].map(|rounds| network.save_draws(0, rounds)).concat();
    network.wait_for_cutoffs();
    assert!(!network.is_late(earlier_draw));
    let flags = Vec::from_iter(later_draws.into_iter().map(|draw| network.is_late(draw)));
    assert_eq!(flags, [false, false, true, true, true, false]);
}

#[test]
fn a_round_that_nobody_has_requested_flags_a_draw_only_while_two_operators_drift() {
    for (offsets_s, expected) in [([0, 600], false), ([600, 600], true), ([600, 3_600], true)] {
        let mut network = DrawNetwork::new(1);
        let earlier_draw = network.save_draw(50);
        network.run_for(100);
        for (index, offset_s) in offsets_s.into_iter().enumerate() {
            network.set_faults(&[index], &build_drift(-1_000 * offset_s, 0.0));
        }
        network.run_for(200);
        let draws = [earlier_draw, network.save_draw(50), network.save_draw(300)];
        network.wait_for_cutoffs();
        assert_eq!(
            draws.map(|draw| network.is_late(draw)),
            [false, expected, false],
            "offsets are {offsets_s:?}"
        );
        network.set_faults(&[0, 1], &BeaconFaults::default());
        let later_draw = network.save_draw(50);
        network.wait_for_cutoffs();
        assert!(!network.is_known(50) && !network.is_late(later_draw));
    }
}

#[test]
fn a_batch_with_more_rounds_than_a_query_holds_is_flagged_by_its_last_one() {
    let mut network = DrawNetwork::new(1);
    publish_early_round(&mut network, 99);
    let draws = network.save_draws(0, &Vec::from_iter(20..100));
    network.wait_for_cutoffs();
    assert!(network.is_late(draws[79]));
}

#[test]
fn an_early_round_stays_known_after_a_power_loss_or_the_loss_of_one_file() {
    for (indexes, failure) in [(&ALL_OPERATORS[..], Failure::PowerLoss), (&[0], Failure::Wipe)] {
        let mut network = DrawNetwork::new(1);
        publish_early_round(&mut network, 50);
        restart_operators(&mut network, indexes, failure);
        let draws = [network.save_draw(50), network.save_draw(49)];
        network.wait_for_cutoffs();
        assert_eq!(draws.map(|draw| network.is_late(draw)), [true, false], "failure is {failure:?}");
    }
}

#[test]
fn an_operator_without_its_file_answers_only_with_both_copies_even_after_a_restart() {
    let mut network = DrawNetwork::new(1);
    publish_early_round(&mut network, 50);
    network.pause_operators(&[1], true);
    restart_operators(&mut network, &[0], Failure::Wipe);
    let draw = network.save_draw(50);
    network.run_for(5_000);
    restart_operators(&mut network, &[0], Failure::Crash);
    network.run_for(5_000);
    assert!(network.cutoffs.is_empty() && network.is_known(network.get_due_round()));
    network.pause_operators(&[1], false);
    network.run_for(3_000);
    assert!(network.is_late(draw) && network.operators[0].file.entries.contains(&LogEntry::Complete));
}

#[test]
fn a_leak_that_overtakes_the_query_exempts_the_selected_draw() {
    for failure in [Failure::Crash, Failure::PowerLoss] {
        let mut network = DrawNetwork::new(1);
        network.producers[0].machine.is_paused = true;
        let selected_draw = network.save_draw(50);
        network.leak_round(&ALL_OPERATORS, selected_draw);
        network.run_for(200);
        restart_operators(&mut network, &ALL_OPERATORS, failure);
        let later_draw = network.save_draw(50);
        network.producers[0].machine.is_paused = false;
        network.wait_for_cutoffs();
        assert_eq!([selected_draw, later_draw].map(|draw| network.is_late(draw)), [false, true]);
    }
}

#[test]
fn one_operator_whose_wall_clock_is_ahead_flags_a_draw_only_if_another_is_unreachable_for_the_timeout() {
    for (pause_ms, expected) in [(TIMEOUT_MS - 500, false), (TIMEOUT_MS + 500, true)] {
        let mut network = DrawNetwork::new(1);
        network.operators[0].machine.clock_offset_ms = 30_000;
        network.run_for(100);
        network.pause_operators(&[1], true);
        let draw = network.save_draw(12);
        network.run_for(pause_ms);
        network.pause_operators(&[1], false);
        network.wait_for_cutoffs();
        assert_eq!(network.is_late(draw), expected, "pause_ms is {pause_ms}");
    }
}

#[test]
fn the_drift_of_one_operator_flags_no_draw_although_another_is_unreachable_or_has_lost_its_file() {
    for is_wiped in [false, true] {
        let mut network = DrawNetwork::new(1);
        network.set_faults(&[0], &build_drift(-30_000, 0.0));
        network.run_for(100);
        if is_wiped {
            restart_operators(&mut network, &[1], Failure::Wipe);
            network.run_for(2_000);
        } else {
            network.pause_operators(&[1], true);
        }
        let draw = network.save_draw(12);
        network.wait_for_cutoffs();
        assert!(!network.is_late(draw), "is_wiped is {is_wiped}");
    }
}

#[test]
fn a_drift_that_ends_just_before_a_round_does_not_flag_it() {
    let mut network = DrawNetwork::new(1);
    network.set_faults(&[0, 1], &build_drift(-30_000, 0.0));
    network.run_for(2_000 - RESERVATION_LEAD_MS / 2);
    network.set_faults(&[0, 1], &BeaconFaults::default());
    network.run_for(100);
    let draws = [network.save_draw(12), network.save_draw(13)];
    network.wait_for_cutoffs();
    assert_eq!(draws.map(|draw| (draw.was_known, network.is_late(draw))), [(true, true), (false, false)]);
}

#[test]
fn a_joint_drift_flags_a_draw_right_after_a_stall_or_a_larger_drift() {
    let drift = build_drift(-600_000, 0.0);
    let stall = BeaconFaults { stall: build_stall(false).stall, ..drift.clone() };
    for (first_faults, second_faults) in
        [(&drift, &stall), (&drift, &build_drift(-900_000, 0.0)), (&BeaconFaults::default(), &stall)]
    {
        let mut network = DrawNetwork::new(1);
        for faults in [first_faults, second_faults, &drift] {
            network.set_faults(&[0, 1], faults);
            network.run_for(100);
        }
        let draw = network.save_draw(50);
        network.wait_for_cutoffs();
        assert!(network.is_late(draw), "the faults were {first_faults:?} and {second_faults:?}");
    }
}

#[test]
fn a_restore_of_all_operators_keeps_the_flag_of_a_draw_without_a_cutoff() {
    let mut network = DrawNetwork::new(1);
    network.producers[0].is_censored = true;
    let draw = network.save_draw(4);
    network.run_past_round(5);
    network.stop_producer(0, Failure::Wipe);
    network.stop_operators(&ALL_OPERATORS, Failure::PowerLoss);
    network.operators.iter_mut().for_each(|node| node.file.may_be_stale = true);
    network.start_operators(&ALL_OPERATORS);
    network.start_producer(0);
    network.wait_for_cutoffs();
    assert!(!network.is_late(draw));
}

#[test]
fn an_early_round_between_the_rounds_of_a_large_batch_flags_only_the_draws_up_to_a_named_one() {
    for (step, early_rounds, late_count) in [(1, &[200][..], 0), (2, &[21, 55, 97], 0), (2, &[24, 55, 97], 3)]
    {
        let mut network = DrawNetwork::new(1);
        early_rounds.iter().for_each(|&round| publish_early_round(&mut network, round));
        let draws = network.save_draws(0, &Vec::from_iter((20..100).step_by(step).chain([300])));
        network.wait_for_cutoffs();
        let expected = Vec::from_iter((0..draws.len()).map(|index| index < late_count));
        assert_eq!(Vec::from_iter(draws.into_iter().map(|draw| network.is_late(draw))), expected);
    }
}

#[test]
fn a_successor_states_the_cutoff_of_a_header_that_the_leader_holds() {
    for (failure, has_takeover) in
        FAILURES.into_iter().flat_map(|failure| [(failure, false), (failure, true)])
    {
        let mut network = DrawNetwork::new(1);
        network.stop_producer(1, Failure::Crash);
        network.producers[0].is_censored = true;
        let draw = network.save_draw(4);
        network.run_for(500);
        network.stop_producer(0, failure);
        network.run_past_round(5);
        restart_operators(&mut network, &[1, 2], Failure::PowerLoss);
        restart_operators(&mut network, &[0], failure);
        network.start_producer(usize::from(has_takeover));
        network.wait_for_cutoffs();
        assert_eq!(network.cutoffs, network.producers[0].censored_cutoffs, "failure is {failure:?}");
        assert!(!network.is_late(draw) && network.payload_load_count == 0);
    }
}

#[test]
fn a_time_that_reached_no_operator_survives_in_the_producers_file() {
    for (failure, expected) in FAILURES.into_iter().zip([false, false, true]) {
        let mut network = DrawNetwork::new(1);
        network.stop_operators(&ALL_OPERATORS, Failure::PowerLoss);
        let draw = network.save_draw(4);
        network.run_for(100);
        network.stop_producer(0, failure);
        network.run_past_round(6);
        network.start_operators(&ALL_OPERATORS);
        network.start_producer(0);
        network.wait_for_cutoffs();
        assert_eq!(network.is_late(draw), expected, "failure is {failure:?}");
    }
}

#[test]
fn a_stored_time_of_another_chain_covers_no_draw() {
    for block_hash in [Some(ByteArray([1; _])), None] {
        let mut network = DrawNetwork::new(1);
        network.pause_operators(&ALL_OPERATORS, true);
        network.save_draw(4);
        network.run_for(100);
        let mut file = network.producers[0].file.clone();
        file.1[0].block_hash = block_hash;

        let mut network = DrawNetwork::new(1);
        network.stop_producer(0, Failure::Crash);
        network.run_past_round(4);
        let draw = network.save_draw(4);
        network.producers[0].file = file;
        network.start_producer(0);
        network.wait_for_cutoffs();
        assert!(network.is_late(draw));
    }
}

#[test]
fn another_producer_takes_over_only_old_draws_and_uses_its_own_commit_times() {
    let mut network = DrawNetwork::new(1);
    network.stop_producer(0, Failure::Wipe);
    let draw = network.save_draw(4);
    network.run_past_round(1 + TAKEOVER_ROUND_COUNT);
    assert!(network.cutoffs.is_empty());
    network.wait_for_cutoffs();
    assert!(!network.is_late(draw));
}

#[test]
fn the_holder_of_the_lease_takes_over_at_once_only_the_draws_of_a_former_holder() {
    for was_holder in [true, false] {
        let mut network = DrawNetwork::new(1);
        network.lease_holder = was_holder.then_some(ProducerId(0));
        network.stop_producer(0, Failure::Crash);
        let draw = network.save_draw(4);
        network.run_for(1_000);
        assert!(network.cutoffs.is_empty());
        network.lease_holder = Some(ProducerId(1));
        assert_eq!(network.wait_for_cutoffs() < LOWER_ANSWER_TIMEOUT.as_millis() as u64 + 500, was_holder);
        assert!(!network.is_late(draw));
    }
}

#[test]
fn a_successor_loads_the_payloads_if_a_round_was_signed_early() {
    let mut network = DrawNetwork::new(1);
    publish_early_round(&mut network, 50);
    network.stop_producer(0, Failure::Crash);
    let draws = [49, 50, 51].map(|round| network.save_draw(round));
    network.start_producer(0);
    network.wait_for_cutoffs();
    assert_eq!(
        (draws.map(|draw| network.is_late(draw)), network.payload_load_count),
        ([false, true, false], 1)
    );
}

#[test]
fn a_producers_clock_that_was_ahead_flags_only_the_draws_of_that_time() {
    let mut network = DrawNetwork::new(1);
    network.producers[0].machine.clock_offset_ms = 3_600_000;
    let first_draw = network.save_draw(4);
    network.run_for(20);
    network.producers[0].machine.clock_offset_ms = 0;
    network.wait_for_cutoffs();
    let second_draw = network.save_draw(4);
    network.wait_for_cutoffs();
    assert_eq!([first_draw, second_draw].map(|draw| network.is_late(draw)), [true, false]);
}

#[test]
fn the_draws_of_a_long_outage_keep_their_flags_across_a_restart_of_the_producer() {
    let mut network = DrawNetwork::new(1);
    network.stop_operators(&[0, 1], Failure::Crash);
    let save_draw = |_| {
        network.run_for(100);
        network.save_draw(network.get_due_round() + 2)
    };
    let draws = Vec::from_iter((0..20 * MAX_CUTOFF_QUERY_COUNT).map(save_draw));
    network.run_for(30_000);
    assert!(network.producers[0].file.1.len() < 2 * MAX_CUTOFF_QUERY_COUNT);
    network.stop_producer(0, Failure::Crash);
    network.start_producer(0);
    network.start_operators(&[0, 1]);
    assert!(network.wait_for_cutoffs() < 15_000);
    assert!(draws.into_iter().all(|draw| !network.is_late(draw)));
}

#[test]
fn the_file_is_bounded_and_keeps_every_round() {
    let mut network = DrawNetwork::new(1);
    publish_early_round(&mut network, 1_000);
    for _ in 0..20_000 {
        network.save_draw(2_000);
        network.run_for(20);
    }
    let entries = &network.operators[0].file.entries;
    assert!(entries.len() < 13_000, "the file has {} entries", entries.len());
    assert!(
        entries
            .iter()
            .any(|entry| matches!(entry, LogEntry::Rounds { range, .. } if range.first == Round(1_000)))
    );
}

/// An open bug: see `journal/trust-in-signed-rounds.md`.
#[test]
#[should_panic(expected = "a draw on a known value is not late")]
fn an_early_round_stays_known_although_the_monotonic_clocks_of_its_signers_stop() {
    let mut network = DrawNetwork::new(1);
    publish_early_round(&mut network, 50);
    network.pause_operators(&[0, 1], true);
    let draw = network.save_draw(50);
    network.run_for(3_000);
    (0..2).for_each(|index| network.operators[index].machine.boot_ms += 3_000);
    network.pause_operators(&[0, 1], false);
    network.wait_for_cutoffs();
    assert!(network.is_late(draw), "a draw on a known value is not late");
}

/// An open bug: see `journal/trust-in-signed-rounds.md`.
#[test]
#[should_panic(expected = "a draw on a known value is not late")]
fn a_round_that_a_hostile_operator_gets_from_a_clock_beyond_the_margin_is_late() {
    let mut network = DrawNetwork::new(1);
    network.operators[0].false_answer = Some(Round(0));
    network.operators[1].machine.clock_offset_ms = 3_000;
    network.run_for(200);
    let draw = network.save_draw(3);
    assert!(draw.was_known);
    network.wait_for_cutoffs();
    assert!(network.is_late(draw), "a draw on a known value is not late");
}
