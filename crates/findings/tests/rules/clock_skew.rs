//! The findings do not depend on the offset of a machine's clock.

use wildgate_findings::FindingName::*;
use wildgate_findings::{Attempt, FaultEffect, FaultSpan, LossCause, Observation};
use wildgate_types::{OperatorIndex, Peer, Round};

use crate::network::*;

const START_UNIX_MS: u64 = 30_000;
const OPERATORS: [Peer; 2] = [Peer::Operator(OperatorIndex(0)), Peer::Operator(OperatorIndex(1))];

fn create_skewed_networks(node: Peer) -> [Network; 4] {
    [-20_000, -400, 400, 20_000].map(|offset_ms| {
        let mut network = Network::with_on_demand_rounds();
        network.unix_ms = START_UNIX_MS;
        network.clock_offsets_ms.insert(node, offset_ms);
        network
    })
}

#[test]
fn refusal_by_a_skewed_gateway_explains_a_bet_only_before_the_draw() {
    for (is_refused_first, expected) in [(true, vec![]), (false, vec![(BetAfterDraw, vec![0, 1])])] {
        for mut network in create_skewed_networks(OTHER_GATEWAY) {
            let bet = create_bet("t", 1);
            let refusal_unix_ms =
                network.get_node_time(OTHER_GATEWAY) + if is_refused_first { 0 } else { 50 };
            network.save_record(create_draw("a", 1));
            network.get_observer(OTHER_GATEWAY).observe_deferral(
                Some("bet"),
                &[parse_record(&bet)],
                refusal_unix_ms,
            );
            network.advance_time(1_000);
            network.save_records("bet", &[bet]);
            assert_eq!(network.exit_app(), expected, "{:?}", network.clock_offsets_ms);
        }
    }
}

#[test]
fn wait_through_a_skewed_gateway_counts_only_if_it_outlasts_the_second_draw() {
    for (wait_ms, expected) in [(3_200, vec![]), (2_800, vec![(Redraw, vec![0, 1])])] {
        for mut network in create_skewed_networks(OTHER_GATEWAY) {
            network.save_record(create_draw("a", 1));
            let start_unix_ms = network.get_node_time(OTHER_GATEWAY);
            network.get_observer(OTHER_GATEWAY).start_draw_wait(0, start_unix_ms);
            network.advance_time(3_000);
            network.save_record(create_draw("b", 2));
            network.get_observer(OTHER_GATEWAY).end_draw_wait(0, true, start_unix_ms + wait_ms);
            assert_eq!(network.finish_app(), expected, "{:?}", network.clock_offsets_ms);
        }
    }
}

#[test]
fn read_of_a_skewed_node_is_judged_on_the_clock_of_the_coordinator() {
    for mut network in create_skewed_networks(OPERATORS[0]) {
        let read_latest = |network: &Network, node, round| {
            network.get_observer(node).observe_direct_read(
                "/public/latest",
                Some(Round(round)),
                network.get_node_time(node),
            )
        };
        read_latest(&network, OPERATORS[0], 1);
        network.advance_time(1_100);
        assert_eq!(network.list_findings(None, false), (Default::default(), true));
        assert_eq!(network.list_findings(None, true).0.findings[0].time_unix_ms, Some(START_UNIX_MS));
        read_latest(&network, OPERATORS[1], 2);
        assert_eq!(network.finish_app(), []);
    }
}

#[test]
fn finding_of_a_skewed_gateway_has_its_fault_and_the_time_of_the_coordinator() {
    for mut network in create_skewed_networks(OTHER_GATEWAY) {
        let (effect, times) = (Some(FaultEffect::DelaysCommits), START_UNIX_MS..=START_UNIX_MS + 2_000);
        network.faults.push(FaultSpan { id: 2, description: "pause".into(), effect, times });
        let start_unix_ms = network.get_node_time(OTHER_GATEWAY);
        network.advance_time(2_000);
        let attempt =
            Attempt { start_unix_ms, end_unix_ms: start_unix_ms + 2_000, ..network.create_attempt("bet", 0) };
        let receipt = network.save_records("bet", &[create_bet("t", 1)]);
        let loss = Observation::ReceiptLost { attempt, receipt, cause: LossCause::Disconnect };
        network.get_observer(OTHER_GATEWAY).record_observation(loss, attempt.end_unix_ms);
        assert_eq!(network.list_faults(), [Some("pause".into())]);
        assert_eq!(network.list_findings(None, true).0.findings[0].time_unix_ms, Some(START_UNIX_MS));
    }
}
