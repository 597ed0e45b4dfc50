//! The state at each height and the state of draws, with time from the producers.

use proptest::prelude::*;
use wildgate_beacon::{BeaconLedger, DrawState, TAKEOVER_ROUND_COUNT};
use wildgate_types::*;

use crate::fixture::{
    build_block, build_proptest_config, build_unsigned_entry, compute_value, create_ledger, get_parameters,
    get_time_ms,
};

const LAG: u64 = 4;

struct TestChain(BeaconLedger);

pub fn build_header(producer: u16, round: u64, verified_height: u64) -> BatchHeader {
    let clock = Some(ProducerClock { round: Round(round), verified_height: Height(verified_height) });
    BatchHeader { producer: ProducerId(producer), clock, ..BatchHeader::default() }
}

pub fn build_draw_header(producer: u16, round: u64, verified_height: u64) -> BatchHeader {
    BatchHeader { record_count: 1, draw_count: 1, ..build_header(producer, round, verified_height) }
}

impl TestChain {
    fn new(beacon_mode: BeaconMode) -> Self {
        Self(create_ledger(2, Parameters { beacon_mode, ..get_parameters() }))
    }

    /// Returns the round that the block decides, which shows `LAG` heights later.
    fn append_block(
        &mut self,
        rounds: &[u64],
        headers: impl IntoIterator<Item = BatchHeader>,
    ) -> Option<u64> {
        self.0.append_block(&build_block(&self.0, rounds, headers.into_iter().collect()));
        self.0.get_state(Height(self.0.get_height().0 + LAG)).map(|state| state.round.0)
    }

    fn append_clock(&mut self, rounds: &[u64], clock_round: u64) -> Option<u64> {
        self.append_block(rounds, [build_header(0, clock_round, self.0.get_height().0)])
    }

    fn publish_round(&mut self, round: u64) {
        self.append_block(&[round], []);
        (0..LAG).for_each(|_| _ = self.append_block(&[], []));
    }

    /// The state of a draw on `round` in the first record at `height`.
    fn get_draw_state(&self, round: u64, height: u64) -> DrawState {
        self.0.get_draw_state(Round(round), Position(100 * height), Height(height))
    }

    /// Whether that draw is late; `None` while it is pending.
    fn get_lateness(&self, round: u64, height: u64) -> Option<bool> {
        let state = self.get_draw_state(round, height);
        state.value.map(|_| state.is_late)
    }
}

#[test]
fn a_value_ages_out_after_two_rounds_and_a_backlog_does_not_show() {
    let mut chain = TestChain::new(BeaconMode::Periodic);
    let blocks = [(&[1][..], 1), (&[], 3), (&[], 4), (&[2], 20), (&[17], 20), (&[20], 20), (&[19], 20)];
    let decided = blocks.map(|(rounds, clock_round)| chain.append_clock(rounds, clock_round));
    assert_eq!(decided, [Some(1), Some(1), None, None, None, Some(20), Some(20)]);
}

#[test]
fn a_leader_cannot_select_an_old_round_or_missing_with_its_time() {
    let mut chain = TestChain::new(BeaconMode::Periodic);
    chain.append_clock(&[100], 100);
    for (old_round, proposer_time_ms) in [(7, get_time_ms(7)), (99, get_time_ms(99)), (8, 0), (9, u64::MAX)] {
        chain.0.append_block(&Block { proposer_time_ms, ..build_block(&chain.0, &[old_round], Vec::new()) });
        assert_eq!(chain.append_block(&[], []), Some(100));
    }
}

#[test]
fn a_leader_cannot_select_an_old_round_or_missing_with_the_held_header_of_a_stopped_producer() {
    for (clock_round, expected) in [(100, Some(100)), (200, None)] {
        let mut chain = TestChain::new(BeaconMode::Periodic);
        chain.append_clock(&[], 7);
        assert_eq!(chain.append_clock(&[100], clock_round), expected);
        for held_round in [7, 100] {
            assert_eq!(chain.append_block(&[], [build_header(1, held_round, 1)]), expected);
        }
    }
}

#[test]
fn neither_a_far_future_round_nor_one_wrong_clock_reading_hides_later_values() {
    let mut chain = TestChain::new(BeaconMode::Periodic);
    let blocks = [(&[5][..], 5), (&[], 1 << 30), (&[1 << 40], 5), (&[7], 6), (&[], 7)];
    let decided = blocks.map(|(rounds, clock_round)| chain.append_clock(rounds, clock_round));
    assert_eq!(decided, [Some(5), None, Some(5), Some(5), Some(7)]);
}

#[test]
fn a_draw_is_pending_until_its_producer_has_read_the_clock_after_the_commit() {
    for (covering_round, expected) in [(4, false), (5, true), (6, true)] {
        let mut chain = TestChain::new(BeaconMode::Periodic);
        chain.append_block(&[], [build_draw_header(0, 4, 0)]);
        chain.append_block(&[], [build_header(0, 4, 0), build_header(1, 4, 1)]);
        chain.publish_round(5);
        assert_eq!((chain.get_lateness(5, 1), chain.0.has_uncovered_draw()), (None, true));
        chain.append_block(&[], [build_header(0, covering_round, 1), build_header(0, 9, 2)]);
        assert_eq!((chain.get_lateness(5, 1), chain.0.has_uncovered_draw()), (Some(expected), false));
    }
}

#[test]
fn a_header_with_cutoffs_covers_only_the_draws_that_they_name() {
    let mut chain = TestChain::new(BeaconMode::Periodic);
    for producer in [0, 1, 0] {
        chain.append_block(&[], [build_draw_header(producer, 4, 0)]);
    }
    chain.publish_round(5);
    let cutoffs = [(4, 1), (5, 2)].map(|(round, height)| Cutoff {
        producer: ProducerId(0),
        clock: ProducerClock { round: Round(round), verified_height: Height(height) },
    });
    let header =
        BatchHeader { notice: Some(DrawNotice::Cutoffs(cutoffs.to_vec())), ..build_header(1, 99, 8) };
    chain.append_block(&[], [header]);
    assert_eq!([1, 2, 3].map(|height| chain.get_lateness(5, height)), [Some(false), None, None]);
}

#[test]
fn another_producer_covers_the_draws_of_a_silent_one_only_much_later() {
    let mut chain = TestChain::new(BeaconMode::Periodic);
    chain.append_block(&[], [build_draw_header(0, 4, 0)]);
    [5, 900].into_iter().for_each(|round| chain.publish_round(round));
    chain.append_block(&[], [build_header(1, 3 + TAKEOVER_ROUND_COUNT, 1), build_header(1, 99, 0)]);
    assert_eq!(chain.get_lateness(5, 1), None);
    chain.append_block(&[], [build_header(1, 4 + TAKEOVER_ROUND_COUNT, 1)]);
    assert_eq!([chain.get_lateness(5, 1), chain.get_lateness(900, 1)], [Some(true), Some(false)]);
}

#[test]
fn withholding_a_round_at_any_height_never_changes_the_value_of_a_draw() {
    const BLOCK_COUNT: u64 = 20;
    let (draw_round, draw_height) = (1_000, 3);
    for entry_height in 1..=BLOCK_COUNT + 1 {
        let mut chain = TestChain::new(BeaconMode::Periodic);
        for height in 1..=BLOCK_COUNT {
            let round = if height == entry_height { draw_round } else { draw_round + height };
            chain.append_block(&[round], [build_draw_header(0, 1, height - 1)]);
            let expected = DrawState {
                value: (height >= entry_height + LAG).then(|| compute_value(draw_round)),
                beacon_height: (height >= entry_height).then_some(Height(entry_height)),
                is_late: height >= entry_height && entry_height <= draw_height,
                ..DrawState::default()
            };
            assert_eq!(chain.get_draw_state(draw_round, draw_height), expected);
            assert_eq!(chain.0.get_published_round(Round(draw_round)).is_some(), expected.value.is_some());
        }
    }
}

#[test]
fn a_later_round_does_not_strand_draws_on_earlier_ones() {
    let mut chain = TestChain::new(BeaconMode::OnDemand);
    chain.append_block(&[], [build_draw_header(0, 50, 0)]);
    (1..=50).rev().for_each(|round| chain.publish_round(round));
    assert!((1..=50).all(|round| chain.get_draw_state(round, 1).value == Some(compute_value(round))));
}

#[test]
fn an_on_demand_draw_is_late_only_after_the_block_that_closes_its_round() {
    let mut chain = TestChain::new(BeaconMode::OnDemand);
    for (producer, closed_round) in [(1, 0), (0, 1), (1, 0), (1, 0)] {
        chain.append_block(&[], [build_draw_header(producer, closed_round, 0)]);
    }
    chain.publish_round(1);
    assert_eq!(
        [1, 2, 3, 4].map(|height| chain.get_lateness(1, height)),
        [false, false, true, true].map(Some)
    );
    assert_eq!(
        [0, 7].map(|closed_round| chain.0.find_next_draw_round(u64::MAX, Round(closed_round)).0),
        [2, 8]
    );
}

#[test]
fn the_next_draw_round_skips_what_is_committed_ahead_of_the_clock() {
    let mut chain = TestChain::new(BeaconMode::Periodic);
    chain.append_block(&[2, 3, 5], []);
    assert_eq!(
        [0, 4].map(|closed_round| chain.0.find_next_draw_round(get_time_ms(1), Round(closed_round)).0),
        [4, 6]
    );
}

#[test]
fn a_round_stays_due_after_the_clock_steps_back_only_if_operators_and_a_producer_agreed() {
    let (mut chain, unix_ms) = (TestChain::new(BeaconMode::Periodic), get_time_ms(3));
    let get_rounds = |chain: &TestChain| {
        [chain.0.get_due_round(unix_ms).0, chain.0.find_next_draw_round(unix_ms, Round(0)).0]
    };
    chain.append_clock(&[], 50);
    chain.append_clock(&[1 << 40], 3);
    assert_eq!(get_rounds(&chain), [3, 4]);
    chain.append_clock(&[20], 20);
    chain.append_clock(&[], 3);
    assert_eq!(get_rounds(&chain), [20, 21]);
}

#[test]
fn an_unverified_repetition_of_a_round_is_not_a_first_entry() {
    let mut chain = TestChain::new(BeaconMode::Periodic);
    let false_entry = BeaconEntry { round: Round(1), ..build_unsigned_entry(2) };
    for rounds in [&[1][..], &[]] {
        let header = BatchHeader { beacon_entries: vec![false_entry], ..build_header(0, 1, 0) };
        let block = build_block(&chain.0, rounds, vec![header]);
        chain.0.append_block(&block);
        assert!(chain.0.list_first_entries(&block).eq(&block.beacon_entries));
    }
}

#[test]
fn an_instruction_waits_until_a_header_assigns_it_to_a_draw() {
    let mut chain = TestChain::new(BeaconMode::Periodic);
    let build_forcing_header = |value, record_index| BatchHeader {
        forced_outcomes: vec![ForcedOutcome { key: "table".to_owned(), outcome: vec![value], record_index }],
        ..build_draw_header(0, 1, 0)
    };
    chain.append_block(&[], [build_forcing_header(1, None), build_forcing_header(2, None)]);
    assert_eq!(chain.0.get_pending_outcomes()["table"].outcome, [2]);
    chain.append_block(&[], [build_forcing_header(2, Some(0))]);
    assert!(chain.0.get_pending_outcomes().is_empty());
    // An index beyond its own batch must not reach the draw of another.
    chain.append_block(&[], [build_forcing_header(3, Some(100))]);
    assert_eq!(
        [1, 2, 4].map(|height| chain.get_draw_state(2, height).forced_outcome),
        [None, Some(vec![2]), None]
    );
}

#[test]
fn a_claim_of_an_earlier_release_neither_ends_nor_uses_its_instruction() {
    let mut chain = TestChain::new(BeaconMode::Periodic);
    for (outcome, record_index) in [(vec![1], None), (Vec::new(), Some(u32::MAX))] {
        let forced_outcomes = vec![ForcedOutcome { key: "table".to_owned(), outcome, record_index }];
        chain.append_block(&[], [BatchHeader { forced_outcomes, ..build_draw_header(0, 1, 0) }]);
    }
    assert_eq!(chain.0.get_pending_outcomes()["table"].outcome, [1]);
    assert_eq!(chain.get_draw_state(2, 2).forced_outcome, None);
}

/// The entries of a block, and its header's producer, round and distance to the verified height.
type TestBlock = (Vec<u64>, (u16, u64, u64));

/// The cutoff of the draw at `height` as `docs/formats.md` states it, searching the whole chain.
fn find_cutoff_by_definition(blocks: &[TestBlock], height: u64) -> Option<u64> {
    let (_, (draw_producer, draw_round, _)) = blocks[height as usize - 1];
    (1..).zip(blocks).skip(height as usize).find_map(|(header_height, &(_, (producer, round, distance)))| {
        let is_eligible = producer == draw_producer || round >= draw_round + TAKEOVER_ROUND_COUNT;
        (is_eligible && header_height >= height + distance).then_some(round)
    })
}

proptest! {
    #![proptest_config(build_proptest_config())]

    #[test]
    fn states_and_cutoffs_match_their_definitions(
        blocks in prop::collection::vec(
            (prop::collection::vec(1..30_u64, 0..3), (0..3_u16, prop_oneof![1..4_u64, 1..30_u64], 1..4_u64)), 1..30,
        ),
    ) {
        let (mut chain, mut committed, mut candidate) = (TestChain::new(BeaconMode::Periodic), Vec::new(), None);
        let mut clock_rounds = vec![0];
        for (height, &(ref rounds, (producer, round, distance))) in (1_u64..).zip(&blocks) {
            committed.extend(rounds.iter().copied());
            let unseen_rounds = &clock_rounds[height.saturating_sub(distance) as usize..];
            let previous_round = clock_rounds[height as usize - 1];
            let is_stale = unseen_rounds.iter().any(|&other| other != previous_round);
            let clock_round = if is_stale { round.max(previous_round) } else { round };
            clock_rounds.push(clock_round);
            candidate = candidate.max(committed.iter().copied().filter(|other| *other <= clock_round).max());
            let decided = chain.append_block(rounds, [build_draw_header(producer, round, height.saturating_sub(distance))]);
            prop_assert_eq!(decided, candidate.filter(|shown: &u64| shown.abs_diff(clock_round) <= 2));
        }
        chain.publish_round(1_000);
        for height in 1..=blocks.len() as u64 {
            let cutoff = find_cutoff_by_definition(&blocks, height);
            prop_assert_eq!(chain.get_lateness(1_000, height).is_some(), cutoff.is_some());
            for round in (1..31).filter(|round| !committed.contains(round)) {
                prop_assert_eq!(chain.get_draw_state(round, height).is_late, cutoff >= Some(round));
            }
        }
    }
}

#[test]
fn a_leader_adds_only_rounds_near_the_clock_and_later_ones_while_no_writer_is_at_work() {
    let list_admitted = |chain: &TestChain| {
        let (clock, height) = (chain.0.get_clock(), chain.0.get_height().get_next());
        Vec::from_iter((1..=20).filter(|&round| clock.admits_leader_entry(Round(round), height)))
    };
    let mut chain = TestChain::new(BeaconMode::Periodic);
    chain.append_clock(&[], 10);
    assert_eq!(list_admitted(&chain), Vec::from_iter(8..=12));
    (0..8).for_each(|_| _ = chain.append_block(&[], []));
    assert_eq!(list_admitted(&chain), Vec::from_iter(8..=20));
    let mut chain = TestChain::new(BeaconMode::OnDemand);
    chain.append_clock(&[], 10);
    assert_eq!(list_admitted(&chain), Vec::from_iter(8..=20));
}
