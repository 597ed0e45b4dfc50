//! The flags of draws while an operator's file or process lacks signatures of its share.

use crate::cutoffs::{publish_early_round, restart_operators};
use crate::draw_network::{ALL_OPERATORS, DrawNetwork, Failure};

fn restore_operators(network: &mut DrawNetwork, has_common_origin: bool) {
    network.stop_operators(&ALL_OPERATORS, Failure::PowerLoss);
    for node in &mut network.operators {
        (node.file.may_be_stale, node.file.has_common_origin) = (true, has_common_origin);
    }
}

#[test]
fn a_replaced_process_clears_no_flag_although_the_third_operator_restarts_or_loses_its_file() {
    for failure in [Failure::Crash, Failure::PowerLoss, Failure::Wipe] {
        let mut network = DrawNetwork::new(1);
        let original = network.replace_operator(0);
        network.run_for(2_000);
        restart_operators(&mut network, &[2], failure);
        network.run_for(2_000);
        publish_early_round(&mut network, 50);
        network.resume_original(0, original);
        network.pause_operators(&[1], true);
        let draw = network.save_draw(50);
        network.run_for(5_000);
        restart_operators(&mut network, &[0], Failure::Crash);
        network.pause_operators(&[1], false);
        network.wait_for_cutoffs();
        assert!(network.is_late(draw), "failure is {failure:?}");
    }
}

#[test]
fn a_replacement_signs_no_round_until_both_others_have_fenced_the_original() {
    let mut network = DrawNetwork::new(1);
    network.pause_operators(&[2], true);
    network.replace_operator(0);
    (0..2).for_each(|index| network.operators[index].machine.clock_offset_ms = 3_600_000);
    for is_paused in [true, false] {
        network.pause_operators(&[2], is_paused);
        network.run_for(3_000);
        network.request_round(0, 50);
        network.run_for(500);
        assert_eq!(network.is_known(50), !is_paused);
    }
}

#[test]
fn a_replacement_whose_clock_is_behind_the_previous_token_answers_beside_one_other_operator() {
    let mut network = DrawNetwork::new(1);
    for clock_offset_ms in [3_600_000, 0] {
        network.operators[0].machine.clock_offset_ms = clock_offset_ms;
        restart_operators(&mut network, &[0], Failure::Wipe);
        network.run_for(4_000);
    }
    network.stop_operators(&[1], Failure::Crash);
    network.save_draw(50);
    assert!(network.wait_for_cutoffs() <= 400);
}

#[test]
fn two_files_of_a_common_origin_decide_the_flags_without_the_third() {
    for absent_index in ALL_OPERATORS {
        let mut network = DrawNetwork::new(1);
        publish_early_round(&mut network, 50);
        restore_operators(&mut network, true);
        network.start_operators(&[(absent_index + 1) % 3, (absent_index + 2) % 3]);
        let draws = [network.save_draw(50), network.save_draw(4)];
        network.wait_for_cutoffs();
        assert_eq!(draws.map(|draw| network.is_late(draw)), [true, false], "absent_index is {absent_index}");
    }
}

#[test]
fn a_draw_that_waits_for_the_third_copy_is_late_only_if_its_round_was_signed_before_it() {
    let mut network = DrawNetwork::new(1);
    restore_operators(&mut network, false);
    network.start_operators(&[0, 1]);
    network.run_past_round(3);
    network.producers[0].machine.clock_offset_ms = -3_000;
    let draws = [network.save_draw(3), network.save_draw(4)];
    network.run_past_round(6);
    assert!(network.is_known(4) && network.cutoffs.is_empty());
    network.start_operators(&[2]);
    network.wait_for_cutoffs();
    assert_eq!(draws.map(|draw| network.is_late(draw)), [true, false]);
}
