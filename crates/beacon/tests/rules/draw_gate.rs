//! Which rounds a producer admits and closes.

use std::collections::VecDeque;

use wildgate_beacon::{BeaconLedger, CLOCK_MARGIN_MS, DrawGate, MAX_GRACE_MS, RoundClaim};
use wildgate_types::{BatchHeader, BeaconMode, DrawNotice, Parameters, Reservation, Round};

use crate::fixture::{build_block, create_ledger, get_parameters, get_time_ms};
use crate::ledger::build_header;

#[test]
fn a_round_is_refused_once_it_is_committed_or_due_within_the_margin() {
    let mut ledger = create_ledger(2, get_parameters());
    let unix_ms = get_time_ms(3) - CLOCK_MARGIN_MS;
    let mut gate = DrawGate::new(&ledger, unix_ms - 1);
    ledger.append_block(&build_block(&ledger, &[9], Vec::new()));
    gate.update_rounds(&ledger, unix_ms - 1);
    let mut admit_rounds = |allow_late, unix_ms| {
        [2, 3, 4, 9].map(|round| gate.check_round(Round(round), allow_late, unix_ms).is_ok())
    };
    assert_eq!(admit_rounds(false, unix_ms - 1), [false, true, true, false]);
    assert_eq!(admit_rounds(false, unix_ms), [false, false, true, false]);
    assert_eq!(admit_rounds(true, unix_ms), [true; 4]);
}

fn create_on_demand_gate() -> (DrawGate, BeaconLedger) {
    let ledger = create_ledger(2, Parameters { beacon_mode: BeaconMode::OnDemand, ..get_parameters() });
    (DrawGate::new(&ledger, 0), ledger)
}

/// Returns whether the draw is admitted. It then leaves the queue at once.
fn submit_draw(gate: &mut DrawGate, round: Round, unix_ms: u64) -> bool {
    let is_admitted = gate.check_round(round, false, unix_ms).is_ok();
    if is_admitted {
        gate.hold_rounds([round].into_iter());
        gate.take_rounds([round].into_iter());
    }
    is_admitted
}

#[test]
fn a_distant_client_is_refused_once_however_often_others_draw() {
    // The other client may name a later round than the next one, which takes those in between too.
    let cases = [30, 100, 700, MAX_GRACE_MS - 20].map(|delay_ms| [(delay_ms, 1), (delay_ms, 3)]);
    for (delay_ms, round_step) in cases.into_iter().flatten() {
        let (mut gate, ledger) = create_on_demand_gate();
        let (mut distant_round, mut results) = (Round(1), Vec::new());
        for unix_ms in (10..=10 * delay_ms).step_by(10) {
            gate.update_rounds(&ledger, unix_ms);
            let round = Round(gate.get_taken_round().0 + round_step);
            assert!(submit_draw(&mut gate, round, unix_ms));
            if unix_ms % delay_ms == 0 {
                let is_open = distant_round > gate.get_releasable_round();
                results.push(submit_draw(&mut gate, distant_round, unix_ms));
                assert_eq!(results.last(), Some(&is_open));
                distant_round = gate.get_taken_round().get_next();
            }
        }
        assert_eq!(
            results,
            [&[false][..], &[true; 9]].concat(),
            "delay_ms is {delay_ms}, round_step {round_step}"
        );

        // The last round closes without a further draw, and later rounds close at once again.
        let unix_ms = 10 * delay_ms + gate.get_closure_delay_ms().unwrap() + MAX_GRACE_MS;
        gate.update_rounds(&ledger, unix_ms);
        assert_eq!(gate.get_releasable_round(), gate.get_taken_round());
        gate.update_rounds(&ledger, unix_ms + 10_000);
        assert!(submit_draw(&mut gate, distant_round, unix_ms + 10_000));
        assert_eq!(gate.get_releasable_round(), distant_round);
    }
}

#[test]
fn a_held_round_is_not_closed_until_its_release() {
    let (mut gate, _) = create_on_demand_gate();
    gate.hold_rounds([Round(2)].into_iter());
    assert!((1..=3).all(|round| submit_draw(&mut gate, Round(round), 0)));
    assert_eq!(gate.get_releasable_round(), Round(1));
    gate.release_rounds([Round(2)].into_iter());
    assert_eq!(gate.get_releasable_round(), Round(3));
}

#[test]
fn a_distant_client_gets_its_draws_saved_while_others_draw_through_another_producer() {
    const COMMIT_DELAY_MS: u64 = 40;
    for (delay_ms, round_step) in [(150, 1), (150, 2), (1_500, 1)] {
        let (mut near_gate, mut ledger) = create_on_demand_gate();
        let (mut distant_gate, mut headers) =
            (DrawGate::new(&ledger, 0), VecDeque::<(u64, BatchHeader)>::new());
        let (mut distant_round, mut results) = (Round(1), Vec::new());
        for unix_ms in (10..=12 * delay_ms).step_by(10) {
            while let Some((_, header)) = headers.pop_front_if(|(time_ms, _)| *time_ms <= unix_ms) {
                for (index, gate) in [&mut near_gate, &mut distant_gate].into_iter().enumerate() {
                    let is_own = header.producer.to_usize() == index;
                    gate.record_claim(RoundClaim::from_header(&header, is_own).unwrap(), unix_ms);
                }
                ledger.append_block(&build_block(&ledger, &[], vec![header]));
            }
            near_gate.update_rounds(&ledger, unix_ms);
            distant_gate.update_rounds(&ledger, unix_ms);
            let near_round = Round(near_gate.get_taken_round().0 + round_step);
            assert!(submit_draw(&mut near_gate, near_round, unix_ms));
            if unix_ms % delay_ms == 0 {
                // A draw on a round that the other producer has closed is admitted, and then late.
                let is_open = distant_round > near_gate.get_releasable_round();
                results.push(submit_draw(&mut distant_gate, distant_round, unix_ms) && is_open);
                distant_round = distant_gate.get_taken_round().get_next();
            }
            for (index, gate) in [&mut near_gate, &mut distant_gate].into_iter().enumerate() {
                let grace_ms = gate.take_grace_request().unwrap_or(0) as u32;
                let notice = Some(DrawNotice::Reservation(Reservation {
                    taken_round: gate.get_taken_round(),
                    grace_ms,
                }));
                let header =
                    BatchHeader { notice, ..build_header(index as u16, gate.get_releasable_round().0, 0) };
                headers.push_back((unix_ms + COMMIT_DELAY_MS, header));
            }
        }
        assert_eq!((results[0], &results[2..]), (false, &[true; 10][..]), "delay_ms is {delay_ms}");
        assert!(
            ledger.get_clock_round() > Round(0) && near_gate.get_closure_delay_ms() <= Some(MAX_GRACE_MS)
        );
    }
}
