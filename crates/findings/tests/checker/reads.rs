//! `unverified_read`.

use wildgate_findings::FindingName::UnverifiedRead;
use wildgate_trace::*;

use crate::trace::*;

fn read_validators(reads: &[(u16, &str)]) -> Trace {
    let mut trace = Trace::new();
    for (index, target) in reads {
        trace.node = Node::Validator(*index);
        trace.serve_read(target, 0..0, &[]);
    }
    trace
}

/// Each read has its node, its target, its round, and the pause before it.
fn read_rounds(fault_limit: u16, reads: &[(Node, &str, u64, u64)]) -> Summary {
    let mut trace = Trace::new();
    trace.fault_limit = fault_limit;
    for (node, target, round, pause_ms) in reads {
        trace.node = *node;
        trace.advance_time(*pause_ms);
        trace.serve_round(target, *round);
    }
    trace.exit_app()
}

#[test]
fn direct_read_is_verified_by_enough_other_nodes_or_by_a_proof() {
    let (page, finding) = ("/v1/records?limit=5&from=7", [(Proven, UnverifiedRead, vec![7])]);
    assert_eq!(read_validators(&[(0, page), (1, "/v1/records?limit=9&from=7")]).exit_app(), finding);
    assert_eq!(read_validators(&[(0, page), (1, page)]).exit_app(), []);
    assert_eq!(read_validators(&[(0, page), (0, "/v1/proofs/7")]).exit_app(), []);
    assert_eq!(read_validators(&[(0, "/v1/status")]).exit_app(), []);
}

#[test]
fn stream_of_a_validator_is_a_direct_read_once_it_has_an_event() {
    let mut trace = Trace::new();
    trace.node = Node::Validator(0);
    let stream = trace.send_read("/v1/records/stream?from=3");
    assert_eq!(trace.exit_app(), []);
    trace.serve_events(stream, 3..4);
    assert_eq!(trace.exit_app(), [(Proven, UnverifiedRead, vec![3])]);
}

#[test]
fn drand_client_of_one_operator_is_only_suspected() {
    let first = (Node::Operator(0), "/public/3", 3, 0);
    assert_eq!(read_rounds(1, &[first]), [(Suspected, UnverifiedRead, vec![])]);
    assert_eq!(read_rounds(1, &[first, (Node::Operator(2), "/public/3", 3, 0)]), []);
}

#[test]
fn comparison_of_another_resource_or_key_hides_no_direct_read() {
    for compared in ["/v1/heights", "/v1/records?key=other"] {
        let mut trace = read_validators(&[(0, "/v1/records?key=table%2F1"), (0, compared), (1, compared)]);
        assert_eq!(trace.list_findings(Some("table/1"), false), (Default::default(), true));
        trace.advance_time(2_000);
        assert_eq!(
            summarize_list(&trace.list_findings(Some("table/1"), false).0),
            [(Proven, UnverifiedRead, vec![0])]
        );
    }
}

#[test]
fn any_number_of_compared_reads_neither_gives_a_finding_nor_hides_one() {
    let targets = Vec::from_iter((0..10_000).map(|index| format!("/v1/records?key=a&from={index}")));
    // The app replaces validator 1 by validator 2 for its last reads.
    let list_pair = |index: usize| [0, 1 + u16::from(index >= 9_000)].map(|node| (node, &targets[index][..]));
    let mut reads = Vec::from_iter((0..targets.len()).flat_map(list_pair));
    assert_eq!(read_validators(&reads).exit_app(), []);
    reads.push((0, "/v1/records?key=b&from=7"));
    assert_eq!(read_validators(&reads).exit_app(), [(Proven, UnverifiedRead, vec![7])]);
}

#[test]
fn comparison_does_not_depend_on_wait_or_on_the_form_of_the_query() {
    assert_eq!(read_validators(&[(0, "/v1/draws/7?wait=20s"), (1, "/v1/draws/7?wait=19s")]).exit_app(), []);
    let reads = [(0, "/v1/records?key=a%2Fb&limit=5"), (1, "/v1/records?from=0&limit=5&key=a/b")];
    assert_eq!(read_validators(&reads).exit_app(), []);
}

#[test]
fn descending_page_is_compared_only_with_the_same_page() {
    let newest = "/v1/records?order=desc";
    assert_eq!(read_validators(&[(0, newest), (1, "/v1/records?order=DESC")]).exit_app(), []);
    assert_eq!(read_validators(&[(0, "/v1/records"), (1, "/v1/records?order=asc")]).exit_app(), []);
    for other in ["/v1/records", "/v1/records?order=desc&from=0"] {
        assert_eq!(
            read_validators(&[(0, newest), (1, other)]).exit_app(),
            [(Proven, UnverifiedRead, vec![])]
        );
    }
}

#[test]
fn page_resolves_a_lost_write_only_if_its_key_has_the_prefix() {
    for (query, finding_count) in [("&key_prefix=table/", 0), ("&key_prefix=user/", 1)] {
        let mut trace = Trace::new();
        trace.operation = Some("bet");
        trace.lose_records(Some("k"), &[create_bet("table/1", 1)]);
        trace.read_page(query, 0);
        assert_eq!(trace.finish_app().len(), finding_count, "{query}");
    }
}

#[test]
fn latest_round_is_compared_only_with_the_same_round_or_at_the_same_time() {
    for (target, round, pause_ms, finding_count) in [
        ("/public/latest", 2, 3_000, 1),
        ("/public/latest", 2, 100, 0),
        ("/public/latest", 1, 2_000, 0),
        ("/public/1", 1, 9_000, 0),
    ] {
        let reads =
            [(Node::Operator(0), "/public/latest", 1, 0), (Node::Operator(1), target, round, pause_ms)];
        assert_eq!(read_rounds(1, &reads).len(), finding_count, "{target} after {pause_ms} ms");
    }
}

#[test]
fn validator_and_operator_are_no_comparison() {
    let reads =
        [(Node::Validator(0), "/drand/public/latest", 1, 0), (Node::Operator(0), "/public/latest", 1, 0)];
    assert_eq!(read_rounds(1, &reads).len(), 2);
}

#[test]
fn new_round_may_fall_anywhere_in_a_comparison_of_three_validators() {
    for rounds in [[1, 1, 2], [1, 2, 2], [2, 1, 1]] {
        let reads = [0, 1, 2]
            .map(|index| (Node::Validator(index), "/drand/public/latest", rounds[usize::from(index)], 0));
        assert_eq!(read_rounds(2, &reads), [], "{rounds:?}");
    }
}
