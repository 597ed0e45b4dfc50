//! The clock readings that decide whether a draw is late.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use proptest::prelude::*;
use wildgate_beacon::*;
use wildgate_types::*;

use crate::fixture::{
    SEED, build_block, build_proptest_config, create_committee, create_ledger, get_parameters, get_time_ms,
    sign_round,
};
use crate::ledger::{build_draw_header, build_header};

const ALL_OPERATORS: &[u8] = &[0, 1, 2];

/// A chain, and the readings that each operator stores.
struct TestNetwork {
    ledger: BeaconLedger,
    operators: [BTreeMap<ProducerId, StoredReadings>; 3],
    now: Duration,
    published_round: Option<PublishedRound>,
    /// By operator.
    early_rounds: [Option<EarlyRound>; 3],
    drift_rounds: Vec<EarlyRound>,
    batch_rounds: BTreeMap<Height, BatchRounds>,
}

struct TestWriter {
    producer: ProducerId,
    readings: DrawReadings,
}

fn start_writer(index: u16, covering_clocks: Vec<CoveringClock>) -> TestWriter {
    let producer = ProducerId(index);
    static PROCESS_COUNT: AtomicU64 = AtomicU64::new(0);
    let nonce = hash_parts(&[&PROCESS_COUNT.fetch_add(1, Ordering::Relaxed).to_le_bytes()]);
    TestWriter { producer, readings: DrawReadings::new(create_committee(), producer, nonce, covering_clocks) }
}

impl TestNetwork {
    fn new() -> Self {
        Self {
            ledger: create_ledger(2, get_parameters()),
            operators: Default::default(),
            now: Duration::ZERO,
            published_round: None,
            early_rounds: [None; 3],
            drift_rounds: Vec::new(),
            batch_rounds: BTreeMap::new(),
        }
    }

    fn append_header(&mut self, header: BatchHeader) {
        self.ledger.append_block(&build_block(&self.ledger, &[], vec![header]));
    }

    /// Commits a batch of `writer` in round 4, with a draw on `round`.
    fn append_draw(&mut self, writer: &mut TestWriter, round: u64) {
        self.append_header(build_draw_header(writer.producer.0, 4, 0));
        let position = Position(100 * self.ledger.get_height().0);
        writer.readings.record_batch(&self.ledger, position, &[Round(round)].into());
        self.batch_rounds.insert(self.ledger.get_height(), [(position, [Round(round)].into())].into());
    }

    /// Lets `INQUIRY_TIMEOUT` pass, and exchanges the lists of `writer` with `operators`.
    fn exchange_readings(&mut self, writer: &mut TestWriter, unix_ms: u64, operators: &[u8]) {
        self.now += INQUIRY_TIMEOUT;
        let signer =
            Ed25519Signer::new(&NodeKeys::derive_from_seed(SEED, Peer::Producer(writer.producer)).ed25519);
        for list in
            writer.readings.update_readings(self.now, unix_ms, &self.ledger, &|hash| signer.sign_digest(hash))
        {
            for &operator in operators {
                let set = self.operators[usize::from(operator)].entry(list.producer).or_default();
                set.remove_covered(list.covered_height);
                list.readings.iter().for_each(|&reading| _ = set.insert_reading(reading));
                let reply = ReadingList {
                    readings: set.list_readings().into_iter().take(limits::MAX_READING_COUNT).collect(),
                    published_round: self.published_round,
                    early_rounds: Vec::from_iter(self.early_rounds[usize::from(operator)]),
                    drift_rounds: self.drift_rounds.clone(),
                    ..list.clone()
                };
                writer.readings.record_reply(self.now, unix_ms, &self.ledger, OperatorIndex(operator), reply);
            }
        }
    }

    fn build_cutoff_header(&self, writer: &mut TestWriter, round: u64) -> BatchHeader {
        let notice = Some(DrawNotice::Cutoffs(writer.readings.take_cutoffs(&self.ledger)));
        BatchHeader { notice, ..build_header(writer.producer.0, round, self.ledger.get_height().0) }
    }

    fn cover_draws(&mut self, writer: &mut TestWriter, round: u64, operators: &[u8]) {
        for _ in 0..3 {
            self.exchange_readings(writer, get_time_ms(round), operators);
            self.append_header(self.build_cutoff_header(writer, round));
            loop {
                if let Some(height) = writer.readings.get_required_payload_height() {
                    assert!(!writer.readings.has_ready_cutoff());
                    writer.readings.set_batch_rounds(self.batch_rounds[&height].clone());
                }
                if !writer.readings.has_ready_cutoff() {
                    break;
                }
                self.append_header(self.build_cutoff_header(writer, round));
            }
        }
        assert!(!self.ledger.has_uncovered_draw() && !writer.readings.has_ready_cutoff());
    }

    fn is_late(&self, round: u64, height: u64) -> bool {
        self.ledger.get_draw_state(Round(round), Position(100 * height), Height(height)).is_late
    }
}

#[test]
fn a_draw_is_late_if_an_operator_that_is_slightly_ahead_had_reached_its_round() {
    for (lead_ms, expected) in [(CLOCK_MARGIN_MS + 1, false), (CLOCK_MARGIN_MS, true), (1, true)] {
        let (mut network, mut writer) = (TestNetwork::new(), start_writer(0, Vec::new()));
        network.append_header(build_draw_header(0, 4, 0));
        network.exchange_readings(&mut writer, get_time_ms(5) - lead_ms, ALL_OPERATORS);
        network.cover_draws(&mut writer, 9, ALL_OPERATORS);
        assert_eq!(network.is_late(5, 1), expected, "lead_ms is {lead_ms}");
    }
}

#[test]
fn a_header_states_a_reading_only_once_two_operators_have_stored_it() {
    let (mut network, mut writer) = (TestNetwork::new(), start_writer(0, Vec::new()));
    network.append_header(build_draw_header(0, 4, 0));
    for operators in [&[][..], &[1], &[1], &[2]] {
        network.exchange_readings(&mut writer, get_time_ms(4), operators);
        network.append_header(network.build_cutoff_header(&mut writer, 4));
        assert!(network.ledger.has_uncovered_draw());
    }
    // The last step has started the wait for the third operator.
    network.cover_draws(&mut writer, 9, &[]);
    assert!(!network.is_late(5, 1));
}

#[test]
fn a_restarted_writer_keeps_the_readings_that_reached_no_operator() {
    for (is_file_kept, expected) in [(true, false), (false, true)] {
        let (mut network, mut writer) = (TestNetwork::new(), start_writer(0, Vec::new()));
        network.append_header(build_draw_header(0, 4, 0));
        network.exchange_readings(&mut writer, get_time_ms(4), &[]);
        let clocks = writer.readings.take_covering_clocks().filter(|_| is_file_kept).unwrap_or_default();
        network.cover_draws(&mut start_writer(0, clocks), 9, ALL_OPERATORS);
        assert_eq!(network.is_late(5, 1), expected);
    }
}

#[test]
fn an_operator_can_neither_invent_a_reading_nor_move_one_to_another_writer() {
    let mut network = TestNetwork::new();
    network.append_header(build_draw_header(1, 4, 0));
    network.append_header(build_draw_header(0, 4, 0));
    network.append_header(build_draw_header(1, 4, 0));
    network.exchange_readings(&mut start_writer(1, Vec::new()), get_time_ms(4), &[0]);
    let moved = network.operators[0][&ProducerId(1)].list_readings()[0];
    for reading in [moved, SignedReading { author: ProducerId(9), ..moved }] {
        let mut writer = start_writer(0, Vec::new());
        network.operators[0].insert(ProducerId(0), StoredReadings::default());
        network.operators[0].get_mut(&ProducerId(0)).unwrap().insert_reading(reading);
        (0..2).for_each(|_| network.exchange_readings(&mut writer, get_time_ms(9), ALL_OPERATORS));
        assert_eq!(
            writer
                .readings
                .take_cutoffs(&network.ledger)
                .iter()
                .map(|cutoff| cutoff.clock.round.0)
                .collect::<Vec<_>>(),
            [9]
        );
    }
}

#[test]
fn after_an_outage_of_the_operators_each_header_covers_the_draws_of_one_round() {
    let (mut network, mut writer) = (TestNetwork::new(), start_writer(0, Vec::new()));
    for round in 4..34 {
        (0..3).for_each(|_| network.append_header(build_draw_header(0, round, 0)));
        network.exchange_readings(&mut writer, get_time_ms(round), &[]);
    }
    network.exchange_readings(&mut writer, get_time_ms(34), ALL_OPERATORS);
    for round in 4..34 {
        let clock = WriterClock { round: Round(round), verified_height: Height(3 * (round - 3)) };
        assert_eq!(
            writer.readings.take_cutoffs(&network.ledger),
            [Cutoff { producer: writer.producer, clock }]
        );
    }
    assert!(!writer.readings.has_ready_cutoff());
}

#[test]
fn an_operator_cannot_displace_a_reading_with_those_of_covered_draws() {
    let mut network = TestNetwork::new();
    let list = collect_old_readings(&mut network);
    network.append_header(build_draw_header(0, 2_000, 0));
    let (height, mut successor) = (network.ledger.get_height(), start_writer(0, Vec::new()));
    network.exchange_readings(&mut successor, get_time_ms(2_000), &[1, 2]);
    successor.readings.record_reply(network.now, 0, &network.ledger, OperatorIndex(0), list);
    network.cover_draws(&mut successor, 2_001, &[]);
    assert!(!network.is_late(2_001, height.0));
}

#[test]
fn another_writer_takes_over_only_old_draws() {
    let (mut network, mut writer) = (TestNetwork::new(), start_writer(1, Vec::new()));
    [4, 5].into_iter().for_each(|round| network.append_header(build_draw_header(0, round, 0)));
    for (round, expected) in [(3, None), (4, Some(Height(1))), (5, Some(Height(2)))] {
        (0..2).for_each(|_| {
            network.exchange_readings(&mut writer, get_time_ms(round + TAKEOVER_ROUND_COUNT), ALL_OPERATORS)
        });
        assert_eq!(
            writer.readings.take_cutoffs(&network.ledger).pop().map(|cutoff| cutoff.clock.verified_height),
            expected
        );
    }
}

/// Covers a draw of writer 0 in each of `MAX_READING_COUNT` rounds. Returns the readings, as an operator has seen them.
fn collect_old_readings(network: &mut TestNetwork) -> ReadingList {
    let mut writer = start_writer(0, Vec::new());
    let cover_draw = |round| {
        network.append_header(build_draw_header(0, round, 0));
        network.exchange_readings(&mut writer, get_time_ms(round), ALL_OPERATORS);
        network.append_header(network.build_cutoff_header(&mut writer, round));
        *network.operators[0][&ProducerId(0)].list_readings().last().unwrap()
    };
    let readings = (1..=limits::MAX_READING_COUNT as u64).map(cover_draw).collect();
    ReadingList { readings, ..ReadingList::default() }
}

/// Operator 0 replies last, with the old readings. With `is_behind`, the successor has only the first block by then.
#[test]
fn replayed_readings_do_not_evict_a_timely_one() {
    let mut network = TestNetwork::new();
    let old_list = collect_old_readings(&mut network);
    network.append_header(build_draw_header(0, 2_000, 0));
    network.exchange_readings(&mut start_writer(0, Vec::new()), get_time_ms(2_000), ALL_OPERATORS);
    let timely_clock = WriterClock { round: Round(2_000), verified_height: network.ledger.get_height() };
    for (successor_index, is_behind) in [(0, false), (1, false), (0, true)] {
        let (ledger, operators) = (network.ledger.clone(), network.operators.clone());
        let (mut run, mut successor) = (
            TestNetwork {
                ledger,
                operators,
                batch_rounds: BTreeMap::new(),
                drift_rounds: Vec::new(),
                ..network
            },
            start_writer(successor_index, Vec::new()),
        );
        if is_behind {
            run.ledger = TestNetwork::new().ledger;
            run.append_header(build_draw_header(0, 1, 0));
        }
        for _ in 0..3 {
            run.exchange_readings(&mut successor, get_time_ms(2_040), &[1, 2]);
            successor.readings.record_reply(run.now, 0, &run.ledger, OperatorIndex(0), old_list.clone());
        }
        assert!(
            run.operators[1][&ProducerId(0)]
                .list_readings()
                .iter()
                .any(|reading| reading.clock == timely_clock),
            "is_behind is {is_behind}"
        );
        run.ledger = network.ledger.clone();
        run.exchange_readings(&mut successor, get_time_ms(2_040), &[]);
        let clocks =
            Vec::from_iter(successor.readings.take_cutoffs(&run.ledger).iter().map(|cutoff| cutoff.clock));
        assert_eq!(clocks, [timely_clock], "successor_index is {successor_index}, is_behind is {is_behind}");
    }
}

/// A signature check for each would let an operator occupy the thread that sends the batches. The signatures are false
/// here, so a check would void the reply, and the writer would wait for `INQUIRY_TIMEOUT`.
#[test]
fn readings_on_covered_draws_cost_no_signature_check() {
    let (mut network, mut writer) = (TestNetwork::new(), start_writer(0, Vec::new()));
    network.append_header(build_draw_header(0, 4, 0));
    network.cover_draws(&mut start_writer(0, Vec::new()), 4, ALL_OPERATORS);
    let old_reading = network.operators[0][&ProducerId(0)].list_readings()[0];
    network.append_header(build_draw_header(0, 9, 0));
    network.exchange_readings(&mut writer, get_time_ms(9), &[1, 2]);
    let readings = vec![SignedReading { signature: Default::default(), ..old_reading }];
    let list = ReadingList { readings, ..ReadingList::default() };
    writer.readings.record_reply(network.now, 0, &network.ledger, OperatorIndex(0), list);
    assert!(writer.readings.has_ready_cutoff());
}

#[test]
fn a_reading_from_another_chain_neither_covers_a_draw_nor_displaces_its_reading() {
    for (foreign_height, is_file_kept) in
        [1, 2, 3, 50].into_iter().flat_map(|height| [(height, false), (height, true)])
    {
        let (mut copy, mut writer) = (TestNetwork::new(), start_writer(0, Vec::new()));
        (0..foreign_height).for_each(|_| copy.append_header(build_draw_header(0, 3, 0)));
        copy.exchange_readings(&mut writer, get_time_ms(4), ALL_OPERATORS);
        let clocks = writer.readings.take_covering_clocks().filter(|_| is_file_kept).unwrap_or_default();
        let mut network = TestNetwork { operators: copy.operators, ..TestNetwork::new() };
        (0..2).for_each(|_| network.append_header(build_draw_header(0, 4, 0)));
        network.cover_draws(&mut start_writer(0, clocks), 9, ALL_OPERATORS);
        assert!(network.is_late(9, 1) && !network.is_late(10, 1), "foreign_height is {foreign_height}");
    }
}

#[test]
fn a_reading_without_an_anchor_covers_only_a_batch_from_before_the_upgrade() {
    let (author, clock) = (ProducerId(0), WriterClock { round: Round(4), verified_height: Height(1) });
    let hash = create_committee().hash_message(Domain::Reading, &Cutoff { producer: author, clock });
    let signature = Ed25519Signer::new(&NodeKeys::derive_from_seed(SEED, Peer::Producer(author)).ed25519)
        .sign_digest(&hash);
    for (batch_round, expected) in [(4, false), (5, true)] {
        let mut network = TestNetwork::new();
        network.operators[0].entry(author).or_default().insert_reading(SignedReading {
            author,
            clock,
            anchor: None,
            signature,
        });
        network.append_header(build_draw_header(0, batch_round, 0));
        network.cover_draws(&mut start_writer(0, Vec::new()), 9, ALL_OPERATORS);
        assert_eq!(network.is_late(5, 1), expected);
    }
}

#[test]
fn a_reading_of_a_clock_that_was_ahead_covers_only_its_own_draws() {
    for (is_file_kept, is_restarted_again) in [(true, false), (true, true), (false, false)] {
        let (mut network, mut writer) = (TestNetwork::new(), start_writer(0, Vec::new()));
        network.append_header(build_draw_header(0, 1_000, 0));
        network.exchange_readings(&mut writer, get_time_ms(1_000), ALL_OPERATORS);
        writer = start_writer(
            0,
            writer.readings.take_covering_clocks().filter(|_| is_file_kept).unwrap_or_default(),
        );
        network.append_header(build_draw_header(0, 4, 0));
        network.exchange_readings(&mut writer, get_time_ms(4), ALL_OPERATORS);
        if is_restarted_again {
            writer = start_writer(0, writer.readings.take_covering_clocks().unwrap());
        }
        network.cover_draws(&mut writer, 9, ALL_OPERATORS);
        assert_eq!([network.is_late(1_000, 1), network.is_late(5, 2)], [is_file_kept, false]);
    }
}

#[test]
fn a_published_round_above_the_writers_clock_raises_the_cutoff_only_with_its_signature() {
    for (signed_round, expected) in [(8, true), (7, false)] {
        let (mut network, mut writer) = (TestNetwork::new(), start_writer(0, Vec::new()));
        network.published_round =
            Some(PublishedRound { round: Round(8), group_signature: sign_round(signed_round) });
        network.append_header(build_draw_header(0, 4, 0));
        network.cover_draws(&mut writer, 4, ALL_OPERATORS);
        assert_eq!([network.is_late(8, 1), network.is_late(9, 1)], [expected, false]);
        network.published_round = None;
        network.append_header(build_draw_header(0, 4, 0));
        let height = network.ledger.get_height().0;
        network.cover_draws(&mut writer, 4, ALL_OPERATORS);
        assert!(!network.is_late(5, height));
    }
}

fn build_early_round(round: u64, signed_round: u64, saved_height: u64) -> Option<EarlyRound> {
    let published = PublishedRound { round: Round(round), group_signature: sign_round(signed_round) };
    Some(EarlyRound { first_round: Round(round), published, saved_height: Height(saved_height) })
}

/// The batches alternate, so their cutoffs exceed one header.
#[test]
fn an_early_round_flags_only_the_later_batches_that_name_it() {
    let (mut network, mut writer) = (TestNetwork::new(), start_writer(0, Vec::new()));
    network.early_rounds[1] =
        build_early_round(10, 10, 1).map(|early| EarlyRound { first_round: Round(8), ..early });
    let draws =
        Vec::from_iter((1..=limits::MAX_CUTOFF_COUNT as u64 + 9).map(|height| (7 + height % 2, height)));
    draws.iter().for_each(|&(round, _)| network.append_draw(&mut writer, round));
    network.exchange_readings(&mut writer, get_time_ms(4), ALL_OPERATORS);
    let header = network.build_cutoff_header(&mut writer, 4);
    header.check_fields(&create_committee()).unwrap();
    network.append_header(header);
    network.cover_draws(&mut writer, 4, ALL_OPERATORS);
    for (round, height) in draws {
        assert_eq!(network.is_late(round, height), round == 8 && height > 1, "height is {height}");
    }
}

#[test]
fn another_process_flags_only_the_batches_that_name_an_early_round() {
    for successor_index in [0, 1] {
        let (mut network, mut writer) = (TestNetwork::new(), start_writer(0, Vec::new()));
        network.early_rounds.fill(build_early_round(1_000, 1_000, 0));
        let draws = [(8, 1), (1_000, 2), (8, 3)];
        draws.iter().for_each(|&(round, _)| network.append_draw(&mut writer, round));
        network.exchange_readings(&mut writer, get_time_ms(4), ALL_OPERATORS);
        network.cover_draws(&mut start_writer(successor_index, Vec::new()), 40, ALL_OPERATORS);
        let flags = draws.map(|(round, height)| network.is_late(round, height));
        assert_eq!(flags, [false, true, false], "successor_index is {successor_index}");
    }
}

#[test]
fn a_successor_needs_a_signature_before_an_early_round_is_due_and_two_reports_afterwards() {
    for (current_round, signed_round, report_count, expected) in
        [(5, 8, 1, true), (5, 7, 1, false), (9, 8, 1, false), (9, 8, 2, true)]
    {
        let (mut network, mut writer) = (TestNetwork::new(), start_writer(0, Vec::new()));
        network.early_rounds[..report_count].fill(build_early_round(8, signed_round, 0));
        network.append_draw(&mut writer, 8);
        network.exchange_readings(&mut writer, get_time_ms(4), ALL_OPERATORS);
        network.cover_draws(&mut start_writer(0, Vec::new()), current_round, ALL_OPERATORS);
        assert_eq!(network.is_late(8, 1), expected, "round {current_round}, {report_count} reports");
    }
}

fn build_drift_step(last_round: u64, saved_height: u64) -> EarlyRound {
    EarlyRound { first_round: Round(1), ..build_early_round(last_round, last_round, saved_height).unwrap() }
}

#[test]
fn a_drift_flags_only_the_rounds_that_it_had_reached_before_a_draw() {
    let (mut network, mut writer) = (TestNetwork::new(), start_writer(0, Vec::new()));
    [20, 21, 21, 31].into_iter().for_each(|round| network.append_draw(&mut writer, round));
    network.drift_rounds = vec![build_drift_step(20, 0), build_drift_step(30, 2)];
    network.cover_draws(&mut writer, 4, ALL_OPERATORS);
    let flags = [(20, 1), (21, 2), (21, 3), (31, 4)].map(|(round, height)| network.is_late(round, height));
    assert_eq!(flags, [true, false, true, false]);
}

/// The last reply of operator 0 precedes the end of the drift.
#[test]
fn a_reported_drift_flags_no_draw_that_follows_the_reply() {
    let (mut network, mut writer) = (TestNetwork::new(), start_writer(0, Vec::new()));
    network.drift_rounds = vec![build_drift_step(600, 0)];
    network.append_draw(&mut writer, 20);
    network.cover_draws(&mut writer, 4, ALL_OPERATORS);
    network.drift_rounds.clear();
    network.append_draw(&mut writer, 20);
    let height = network.ledger.get_height().0;
    network.cover_draws(&mut writer, 4, &[1, 2]);
    assert_eq!([1, height].map(|height| network.is_late(20, height)), [true, false]);
}

/// Round 8 is due. Operator 0 lists it, operator 1 does not, and operator 2 replies late or never.
#[test]
fn one_report_of_a_due_early_round_counts_unless_both_other_operators_refute_it() {
    for (signed_round, operators, expected) in
        [(8, &[0, 1][..], true), (8, ALL_OPERATORS, false), (7, &[0, 1], false)]
    {
        let (mut network, mut writer) = (TestNetwork::new(), start_writer(0, Vec::new()));
        network.early_rounds[0] = build_early_round(8, signed_round, 0);
        network.append_draw(&mut writer, 8);
        network.exchange_readings(&mut writer, get_time_ms(4), &[]);
        (0..2).for_each(|_| network.exchange_readings(&mut writer, get_time_ms(9), &[0, 1]));
        network.append_header(network.build_cutoff_header(&mut writer, 9));
        network.cover_draws(&mut writer, 9, operators);
        assert_eq!(
            network.is_late(8, 1),
            expected,
            "signed_round is {signed_round}, operators are {operators:?}"
        );
    }
}

/// A known issue: see `journal/late-flag.md`.
#[test]
#[should_panic(expected = "a false report flags a timely draw")]
fn an_operator_cannot_flag_a_due_round_while_another_is_unreachable() {
    let (mut network, mut writer) = (TestNetwork::new(), start_writer(0, Vec::new()));
    network.append_draw(&mut writer, 8);
    network.exchange_readings(&mut writer, get_time_ms(4), &[1]);
    network.early_rounds[0] = build_early_round(8, 8, 0);
    (0..2).for_each(|_| network.exchange_readings(&mut writer, get_time_ms(9), &[0, 1]));
    network.cover_draws(&mut writer, 9, &[0, 1]);
    assert!(!network.is_late(8, 1), "a false report flags a timely draw");
}

/// A known issue: see `journal/late-flag.md`.
#[test]
#[should_panic(expected = "the operator chooses the flag")]
fn the_only_operator_with_a_lost_writers_reading_cannot_change_the_flag() {
    let flags = [false, true].map(|is_hidden| {
        let mut network = TestNetwork::new();
        network.append_header(build_draw_header(0, 4, 0));
        network.exchange_readings(&mut start_writer(0, Vec::new()), get_time_ms(4), &[0]);
        network.operators[0].retain(|_, _| !is_hidden);
        network.cover_draws(&mut start_writer(0, Vec::new()), 9, ALL_OPERATORS);
        network.is_late(5, 1)
    });
    assert_eq!(flags[0], flags[1], "the operator chooses the flag");
}

/// A known issue: see `journal/late-flag.md`.
#[test]
#[should_panic(expected = "the leader chooses the flag")]
fn a_writer_that_returns_during_a_takeover_states_the_same_cutoff() {
    let flags = [0, 1].map(|first_index| {
        let (mut network, mut writers) =
            (TestNetwork::new(), [0, 1].map(|index| start_writer(index, Vec::new())));
        network.append_header(build_draw_header(0, 4, 0));
        network.exchange_readings(&mut writers[0], get_time_ms(4), &[]);
        let headers = [1, 0].map(|index| {
            (0..2)
                .for_each(|_| network.exchange_readings(&mut writers[index], get_time_ms(40), ALL_OPERATORS));
            network.build_cutoff_header(&mut writers[index], 40)
        });
        network.append_header(headers[first_index].clone());
        assert!(!network.ledger.has_uncovered_draw());
        network.is_late(5, 1)
    });
    assert_eq!(flags[0], flags[1], "the leader chooses the flag");
}

#[test]
fn more_readings_than_one_list_holds_survive_a_restart_or_a_wipe() {
    const ROUND_COUNT: u64 = limits::MAX_READING_COUNT as u64 + 20;
    for (is_file_kept, operators) in [(true, &[][..]), (false, &[2])] {
        let (mut network, mut writer) = (TestNetwork::new(), start_writer(0, Vec::new()));
        for round in 1..=ROUND_COUNT {
            network.append_header(build_draw_header(0, round, 0));
            network.exchange_readings(&mut writer, get_time_ms(round), operators);
        }
        writer = start_writer(
            0,
            writer.readings.take_covering_clocks().filter(|_| is_file_kept).unwrap_or_default(),
        );
        for _ in 0..ROUND_COUNT / 16 + 3 {
            network.exchange_readings(&mut writer, get_time_ms(2_000), ALL_OPERATORS);
            (0..16).for_each(|_| network.append_header(network.build_cutoff_header(&mut writer, 2_000)));
        }
        assert!(!network.ledger.has_uncovered_draw());
        assert_eq!((1..=ROUND_COUNT).filter(|&round| network.is_late(round + 1, round)).count(), 0);
    }
}

#[test]
fn a_writer_that_is_behind_the_chain_waits_for_the_block_of_an_earlier_reading() {
    let (mut network, mut successor) = (TestNetwork::new(), start_writer(1, Vec::new()));
    network.append_header(build_draw_header(0, 4, 0));
    let earlier_ledger = network.ledger.clone();
    network.append_header(build_draw_header(0, 4, 0));
    network.exchange_readings(&mut start_writer(0, Vec::new()), get_time_ms(4), ALL_OPERATORS);
    let ledger = std::mem::replace(&mut network.ledger, earlier_ledger);
    (0..3).for_each(|_| network.exchange_readings(&mut successor, get_time_ms(40), ALL_OPERATORS));
    assert!(!successor.readings.has_ready_cutoff());
    network.ledger = ledger;
    network.cover_draws(&mut successor, 40, ALL_OPERATORS);
    assert!(!network.is_late(5, 1));
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, ..build_proptest_config() })]

    /// Each draw has a round increment and the operators that its reading reaches. Operator 0 may hide all that it
    /// has from the successor; otherwise any one operator may be down.
    #[test]
    fn a_leader_that_holds_a_lost_writers_headers_cannot_change_a_cutoff(
        draws in prop::collection::vec((0..2_u64, prop::sample::subsequence(ALL_OPERATORS, 0..=3)), 1..6),
        successor_index in 0..2_u16,
        absent_operator in prop::option::of(0..3_u8),
    ) {
        let list_flags = |included_count: usize| {
            let (mut network, mut writer) = (TestNetwork::new(), start_writer(0, Vec::new()));
            let (mut round, mut held_headers) = (4, Vec::new());
            for (increment, operators) in &draws {
                round += increment;
                network.append_header(build_draw_header(0, 4, 0));
                network.exchange_readings(&mut writer, get_time_ms(round), operators);
                held_headers.push(network.build_cutoff_header(&mut writer, round));
            }
            held_headers.into_iter().take(included_count).for_each(|header| network.append_header(header));
            if absent_operator.is_none() {
                network.operators[0].clear();
            }
            let operators: Vec<_> = (0..3).filter(|&operator| Some(operator) != absent_operator).collect();
            network.cover_draws(&mut start_writer(successor_index, Vec::new()), 40, &operators);
            let list_draw_flags = |height| Vec::from_iter((4..12).map(|round| network.is_late(round, height)));
            Vec::from_iter((1..=draws.len() as u64).map(list_draw_flags))
        };
        let expected = list_flags(0);
        for included_count in 1..=draws.len() {
            prop_assert_eq!(&list_flags(included_count), &expected, "included_count is {}", included_count);
        }
    }
}
