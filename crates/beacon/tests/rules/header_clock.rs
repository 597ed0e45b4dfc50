//! The clock readings that decide whether a draw is late.

use wildgate_beacon::{BeaconLedger, CLOCK_MARGIN_MS, HeaderClock};
use wildgate_types::{BatchHeader, Height, Position, ProducerId, Round, WriterClock};

use crate::fixture::{build_block, create_committee, create_ledger, get_parameters, get_time_ms};
use crate::ledger::build_draw_header;

fn create_clock(covering_clocks: Vec<WriterClock>) -> HeaderClock {
    HeaderClock::new(&create_committee(), ProducerId(0), covering_clocks)
}

fn append_header(ledger: &mut BeaconLedger, header: BatchHeader) {
    ledger.append_block(&build_block(ledger, &[], vec![header]));
}

fn build_empty_header(clock: &mut HeaderClock, ledger: &BeaconLedger, unix_ms: u64) -> BatchHeader {
    BatchHeader { clock: clock.read_clock(ledger, unix_ms, Round(0)), ..BatchHeader::default() }
}

fn is_late(ledger: &BeaconLedger, round: u64, height: u64) -> bool {
    ledger.get_draw_state(Round(round), Position(100 * height), Height(height)).is_late
}

#[test]
fn a_draw_is_late_if_an_operator_that_is_slightly_ahead_had_reached_its_round() {
    for (lead_ms, expected) in [(CLOCK_MARGIN_MS + 1, false), (CLOCK_MARGIN_MS, true), (1, true)] {
        let (mut ledger, mut clock) = (create_ledger(2, get_parameters()), create_clock(Vec::new()));
        let unix_ms = get_time_ms(5) - lead_ms;
        assert_eq!(clock.read_clock(&ledger, unix_ms, Round(0)).unwrap().round, Round(4));
        append_header(&mut ledger, build_draw_header(0, 4, 0));
        let header = build_empty_header(&mut clock, &ledger, unix_ms);
        append_header(&mut ledger, header);
        assert_eq!(is_late(&ledger, 5, 1), expected, "lead_ms is {lead_ms}");
    }
}

#[test]
fn a_leader_that_holds_a_crashed_writers_headers_cannot_change_a_flag() {
    for (included_count, is_log_lost) in
        [0, 1, 2].into_iter().flat_map(|count| [(count, false), (count, true)])
    {
        let (mut ledger, mut clock) = (create_ledger(2, get_parameters()), create_clock(Vec::new()));
        // The draws at heights 1 and 2 are covered in rounds 4 and 5, and the one at height 3 is not.
        let held_headers = [4, 5].map(|round| {
            append_header(&mut ledger, build_draw_header(0, 4, 0));
            build_empty_header(&mut clock, &ledger, get_time_ms(round))
        });
        append_header(&mut ledger, build_draw_header(0, 4, 0));

        let (mut successor, unix_ms) = (create_clock(clock.take_covering_clocks().unwrap()), get_time_ms(9));
        let restored = if is_log_lost { create_ledger(2, get_parameters()) } else { ledger.clone() };
        let fence = build_empty_header(&mut successor, &restored, unix_ms);
        for header in held_headers.into_iter().take(included_count).chain([fence]) {
            append_header(&mut ledger, header);
        }
        for _ in 0..2 {
            if successor.is_header_needed(&ledger, Round(0)) {
                let header = build_empty_header(&mut successor, &ledger, unix_ms);
                assert!(!successor.is_header_needed(&ledger, Round(0)), "one header is in flight");
                append_header(&mut ledger, header);
            }
        }
        assert_eq!(ledger.list_uncovered_heights(ProducerId(0)).count(), 0);
        let flags = [(5, 1), (5, 2), (6, 2), (6, 3)].map(|(round, height)| is_late(&ledger, round, height));
        assert_eq!(flags, [false, true, false, true], "included_count is {included_count}");
    }
}
