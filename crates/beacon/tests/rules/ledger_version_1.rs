//! The state at each height in format version 1, which follows the leaders' time until a header has a clock.

use std::collections::BTreeSet;

use proptest::prelude::*;
use wildgate_beacon::{BeaconLedger, BeaconValue};
use wildgate_types::*;

use crate::fixture::{
    build_block, build_proptest_config, compute_value, create_ledger, get_parameters, get_time_ms,
};
use crate::ledger::{build_draw_header, build_header};

const LAG: usize = 4;
const MAX_AGE_MS: u64 = 6_000;

/// Each block's `proposer_time_ms` and rounds, from height 1.
type Blocks = [(u64, Vec<u64>)];

fn build_ledger(blocks: &Blocks) -> BeaconLedger {
    let mut ledger = create_ledger(1, get_parameters());
    blocks.iter().for_each(|(time_ms, rounds)| {
        let block = Block { proposer_time_ms: *time_ms, ..build_block(&ledger, rounds, Vec::new()) };
        ledger.append_block(&block);
    });
    ledger
}

/// The round that each block decides, which is shown `LAG` heights later.
fn list_decided_rounds(blocks: &Blocks) -> Vec<Option<u64>> {
    let ledger = build_ledger(blocks);
    let get_round = |height| ledger.get_state(Height((height + LAG) as u64)).map(|state| state.round.0);
    (1..=blocks.len()).map(get_round).collect()
}

#[test]
fn a_value_shows_beacon_lag_heights_after_its_entry() {
    let ledger = build_ledger(&[(get_time_ms(1), vec![]), (get_time_ms(1), vec![1])]);
    assert!((0..6).all(|height| ledger.get_state(Height(height)).is_none()));
    let expected = BeaconValue {
        round: Round(1),
        value: compute_value(1),
        committed_height: Height(2),
        operators: [0, 2].map(OperatorIndex),
    };
    assert_eq!(ledger.get_state(Height(6)), Some(expected));
}

#[test]
fn a_value_ages_out_after_two_periods_and_a_backlog_does_not_show() {
    let blocks = [
        (get_time_ms(1), vec![1]),
        (get_time_ms(1) + MAX_AGE_MS, vec![]),
        (get_time_ms(1) + MAX_AGE_MS + 1, vec![]),
        (get_time_ms(20), vec![2]),
        (get_time_ms(20), vec![20]),
        (get_time_ms(20), vec![3]),
    ];
    assert_eq!(list_decided_rounds(&blocks), [Some(1), Some(1), None, None, Some(20), Some(20)]);
}

#[test]
fn a_far_future_round_does_not_hide_the_next_value() {
    let far_round = 1 << 40;
    let blocks = [
        (get_time_ms(far_round), vec![far_round]),
        (get_time_ms(5), vec![]),
        (get_time_ms(6), vec![6]),
        (u64::MAX, vec![u64::MAX]),
        (get_time_ms(7), vec![7]),
    ];
    assert_eq!(list_decided_rounds(&blocks), [Some(far_round), None, Some(6), Some(u64::MAX), Some(7)]);
    assert_eq!(build_ledger(&blocks).get_latest_round(Round(9)).unwrap().round, Round(7));
}

#[test]
fn a_leader_cannot_make_a_healthy_beacon_show_as_missing_once_a_header_has_a_clock() {
    let far_round = 1 << 40;
    let mut ledger = build_ledger(&[(get_time_ms(far_round), vec![far_round]), (0, vec![])]);
    for (rounds, headers) in
        [(&[5][..], vec![build_header(0, 5, 2)]), (&[], vec![]), (&[], vec![BatchHeader::default()])]
    {
        ledger.append_block(&build_block(&ledger, rounds, headers));
    }
    let rounds = [1, 2, 3, 4, 5]
        .map(|height| ledger.get_state(Height(height + LAG as u64)).map(|state| state.round.0));
    assert_eq!(rounds, [Some(far_round), None, Some(5), Some(5), Some(5)]);
}

#[test]
fn only_the_draws_of_a_header_with_a_clock_wait_for_a_cutoff_and_are_proven() {
    let mut ledger = create_ledger(1, get_parameters());
    let old_header = BatchHeader { clock: None, ..build_draw_header(1, 0, 0) };
    let cutoffs = [(4, 2), (5, 3)].map(|(round, height)| Cutoff {
        producer: ProducerId(0),
        clock: ProducerClock { round: Round(round), verified_height: Height(height) },
    });
    let build_notice = |cutoffs| Some(DrawNotice::Cutoffs(cutoffs));
    let draw_header = BatchHeader { notice: build_notice(Vec::new()), ..build_draw_header(0, 4, 1) };
    let covering_header = BatchHeader { notice: build_notice(cutoffs.to_vec()), ..build_header(0, 5, 4) };
    for header in [old_header.clone(), draw_header.clone(), draw_header, old_header, covering_header] {
        ledger.append_block(&build_block(&ledger, &[], vec![header]));
    }
    let states =
        [1, 2, 3, 4].map(|height| ledger.get_draw_state(Round(5), Position(100 * height), Height(height)));
    let flags = states.map(|state| (state.is_late, state.is_late_unproven));
    assert_eq!(flags, [(false, true), (false, false), (true, false), (false, true)]);
}

#[test]
fn a_repeated_round_has_no_effect() {
    let blocks = [1, 2, 1].map(|round| (get_time_ms(2), vec![round]));
    assert_eq!(list_decided_rounds(&blocks), [Some(1), Some(2), Some(2)]);
    assert_eq!(build_ledger(&blocks).get_round(Round(1)).unwrap().height, Height(1));
}

/// The rule as `docs/formats.md` states it, searching the whole chain.
fn decide_round_by_definition(blocks: &Blocks) -> Option<u64> {
    let is_timely = |round: u64, time_ms: u64| get_time_ms(round).abs_diff(time_ms) <= MAX_AGE_MS;
    let mut seen_rounds = BTreeSet::new();
    let candidates: Vec<_> = blocks
        .iter()
        .filter_map(|(time_ms, rounds)| {
            rounds
                .iter()
                .copied()
                .filter(|round| seen_rounds.insert(*round) && is_timely(*round, *time_ms))
                .max()
        })
        .collect();
    let (deciding_time_ms, _) = blocks.last()?;
    candidates.last().copied().filter(|round| is_timely(*round, *deciding_time_ms))
}

proptest! {
    #![proptest_config(build_proptest_config())]

    #[test]
    fn the_state_at_every_height_matches_its_definition(
        blocks in prop::collection::vec(
            (get_time_ms(1)..get_time_ms(12), prop::collection::vec(1..12_u64, 0..3)), 1..20,
        ),
    ) {
        let expected: Vec<_> = (1..=blocks.len()).map(|end| decide_round_by_definition(&blocks[..end])).collect();
        prop_assert_eq!(list_decided_rounds(&blocks), expected);
    }
}
