use wildgate_findings::FindingName::UnverifiedRead;
use wildgate_types::{OperatorIndex, Peer, Round, ValidatorIndex};

use crate::network::*;

fn read_directly(get_node: fn(u8) -> Peer, reads: &[(u8, &str)]) -> Network {
    let network = Network::new();
    for (index, target) in reads {
        network.get_observer(get_node(*index)).observe_direct_read(target, None, 0);
    }
    network
}

fn read_validators(reads: &[(u8, &str)]) -> Network {
    read_directly(|index| Peer::Validator(ValidatorIndex(index.into())), reads)
}

#[test]
fn direct_read_is_verified_by_enough_other_nodes_or_by_a_proof() {
    let (page, finding) = ("/v1/records?limit=5&from=7", [(UnverifiedRead, vec![7])]);
    assert_eq!(read_validators(&[(0, page), (1, "/v1/records?to=9&from=7")]).exit_app(), finding);
    assert_eq!(read_validators(&[(0, page), (1, page)]).exit_app(), []);
    assert_eq!(read_validators(&[(0, page), (0, "/v1/proofs/7")]).exit_app(), []);
    let read_operators =
        |reads| read_directly(|index| Peer::Operator(OperatorIndex(index)), reads).exit_app();
    assert_eq!(read_operators(&[(0, "/public/3")]), [(UnverifiedRead, vec![])]);
    assert_eq!(read_operators(&[(0, "/public/3"), (2, "/public/3")]), []);
}

#[test]
fn comparison_of_another_resource_or_key_hides_no_direct_read() {
    for compared in ["/v1/heights", "/v1/records?key=other"] {
        let mut network = read_validators(&[(0, "/v1/records?key=table%2F1"), (0, compared), (1, compared)]);
        assert_eq!(network.list_findings(Some("table/1"), false), (Default::default(), true));
        network.advance_time(2_000);
        assert_eq!(
            summarize_list(network.list_findings(Some("table/1"), false).0),
            [(UnverifiedRead, vec![0])]
        );
    }
}

#[test]
fn any_number_of_compared_reads_neither_gives_a_finding_nor_hides_one() {
    let targets = Vec::from_iter((0..10_000).map(|index| format!("/v1/records?key=a&from={index}")));
    // The app replaces validator 1 by validator 2 for its last reads.
    let list_pair = |index: usize| [0, 1 + u8::from(index >= 9_000)].map(|node| (node, &targets[index][..]));
    let mut reads = Vec::from_iter((0..targets.len()).flat_map(list_pair));
    assert_eq!(read_validators(&reads).exit_app(), []);
    reads.push((0, "/v1/records?key=b&from=7"));
    assert_eq!(read_validators(&reads).exit_app(), [(UnverifiedRead, vec![7])]);
}

#[test]
fn comparison_does_not_depend_on_wait_or_on_the_form_of_the_query() {
    assert_eq!(read_validators(&[(0, "/v1/draws/7?wait=20s"), (1, "/v1/draws/7?wait=19s")]).exit_app(), []);
    let reads = [(0, "/v1/records?key=a%2Fb&limit=5"), (1, "/v1/records?from=0&limit=5&key=a/b")];
    assert_eq!(read_validators(&reads).exit_app(), []);
}

#[test]
fn latest_round_is_compared_only_with_the_same_round_or_at_the_same_time() {
    for (target, round, unix_ms, finding_count) in [
        ("/public/latest", 2, 3_000, 1),
        ("/public/latest", 2, 100, 0),
        ("/public/latest", 1, 2_000, 0),
        ("/public/1", 1, 9_000, 0),
    ] {
        let mut network = Network::new();
        let get_operator = |index| network.get_observer(Peer::Operator(OperatorIndex(index)));
        get_operator(0).observe_direct_read("/public/latest", Some(Round(1)), 0);
        get_operator(1).observe_direct_read(target, Some(Round(round)), unix_ms);
        assert_eq!(network.exit_app().len(), finding_count, "{target} at {unix_ms}");
    }
}

#[test]
fn validator_and_operator_are_no_comparison() {
    for (target, round) in [("/public/1", 1), ("/public/latest", 2)] {
        let mut network = Network::new();
        let validator = network.get_observer(Peer::Validator(ValidatorIndex(0)));
        validator.observe_direct_read("/drand/public/latest", Some(Round(1)), 0);
        network.get_observer(Peer::Operator(OperatorIndex(0))).observe_direct_read(
            target,
            Some(Round(round)),
            0,
        );
        assert_eq!(network.exit_app().len(), 2, "{target}");
    }
}

#[test]
fn new_round_may_fall_anywhere_in_a_comparison_of_three_validators() {
    for rounds in [[1, 1, 2], [1, 2, 2], [2, 1, 1]] {
        let mut network = Network::new();
        network.inspector = wildgate_findings::Inspector::new(Default::default(), 2, 2);
        for (index, round) in (0..).zip(rounds) {
            let validator = network.get_observer(Peer::Validator(ValidatorIndex(index)));
            validator.observe_direct_read("/drand/public/latest", Some(Round(round)), 0);
        }
        assert_eq!(network.exit_app(), [], "{rounds:?}");
    }
}
