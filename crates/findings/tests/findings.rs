//! Each rule reports its defect, and stays silent for the correct apps that resemble it.

use proptest::prelude::*;
use serde_json::{Value, json};
use wildgate_control::{FindingName, FindingSettings};
use wildgate_findings::{DrawTiming, Inspector, LoggedRecord, ObservedRun};
use wildgate_node::{AppEvent, LossCause, Observation, compute_fingerprint};
use wildgate_payload::Record;
use wildgate_types::{Height, OperatorIndex, Peer, ProducerId, Round, ValidatorIndex};

use FindingName::*;

const GATEWAY: Peer = Peer::Producer(ProducerId(0));
const END_UNIX_MS: u64 = 100_000;

/// A log in which each record has its own height, one above its position.
#[derive(Clone, Default)]
struct History {
    records: Vec<(Record, Option<DrawTiming>)>,
    observations: Vec<Observation>,
    settings: FindingSettings,
}

fn create_bet(key: &str, data: Value) -> Record {
    Record::parse_json(json!({"kind": "bet", "key": key, "data": data}).to_string().as_bytes()).unwrap()
}

fn create_draw(id: &str, round: u64) -> Value {
    json!({"kind": "spin", "key": "t", "data": {"hand": id},
           "draw": {"id": id, "round": round, "type": "shuffle", "size": 9, "count": 1}})
}

impl History {
    fn count_records(&self) -> u64 {
        self.records.len() as u64
    }

    fn observe_on(mut self, node: Peer, event: AppEvent) -> Self {
        self.observations.push(Observation { node, unix_ms: 0, event });
        self
    }

    fn save_bets(mut self, amounts: &[u32]) -> Self {
        self.records.extend(amounts.iter().map(|amount| (create_bet("t", json!(amount)), None)));
        self
    }

    fn save_draw(mut self, draw: Value, due_round: Option<u64>, ready_height: Option<u64>) -> Self {
        let timing = DrawTiming { ready_height: ready_height.map(Height), due_round: due_round.map(Round) };
        self.records.push((Record::parse_json(draw.to_string().as_bytes()).unwrap(), Some(timing)));
        self
    }

    /// Saves a write whose key has the hash of its first position, and loses its receipt.
    fn lose_bets(self, amounts: &[u32], cause: LossCause) -> Self {
        let start = self.count_records();
        let saved_count = start + amounts.len() as u64;
        let event = AppEvent::ReceiptLost {
            positions: start..saved_count,
            key_hash: Some(start),
            cause,
            end_unix_ms: 0,
            saved_count,
        };
        self.save_bets(amounts).observe_on(GATEWAY, event)
    }

    fn read_back(self, position: u64) -> Self {
        let (served, saved_count) = (position..position + 1, self.count_records());
        self.observe_on(GATEWAY, AppEvent::RecordsServed { positions: vec![served], saved_count })
    }

    fn defer_bet(self, amount: u32) -> Self {
        let fingerprints = vec![compute_fingerprint(create_bet("t", json!(amount)).as_bytes())];
        let saved_count = self.count_records();
        self.observe_on(GATEWAY, AppEvent::WriteDeferred { fingerprints, saved_count })
    }

    /// The later records were sent after the present ones were saved.
    fn mark_order(self) -> Self {
        let saved_count = self.count_records();
        self.observe_on(GATEWAY, AppEvent::SentAfterDraws { first_position: saved_count, saved_count })
    }

    fn read_directly(self, node: Peer, target: &str) -> Self {
        self.observe_on(node, AppEvent::DirectRead { target: target.to_owned() })
    }

    fn list_findings(self) -> Vec<(FindingName, Vec<u64>)> {
        let run = ObservedRun {
            observations: self.observations,
            fault_limit: 1,
            end_unix_ms: END_UNIX_MS,
            ..Default::default()
        };
        let mut inspector = Inspector::new(&self.settings, &run);
        for (position, (record, draw)) in (0..).zip(&self.records) {
            let (height, text) = (Height(position + 1), record.as_bytes());
            inspector.inspect_record(&LoggedRecord {
                position,
                height,
                producer: ProducerId(0),
                text,
                draw: *draw,
            });
        }
        inspector.list_findings().into_iter().map(|finding| (finding.name, finding.positions)).collect()
    }
}

fn lose_first_bets(amounts: &[u32]) -> History {
    History::default().lose_bets(amounts, LossCause::Fault(1))
}

#[test]
fn lost_write_is_resolved_by_a_retry_or_a_read() {
    assert_eq!(
        lose_first_bets(&[1, 2]).save_bets(&[3]).read_back(2).list_findings(),
        [(AbandonedWrite, vec![0, 1])]
    );
    assert_eq!(lose_first_bets(&[1, 2]).read_back(1).list_findings(), []);
    let answer = AppEvent::RetryAnswered { key_hash: 0 };
    assert_eq!(lose_first_bets(&[1]).observe_on(GATEWAY, answer.clone()).list_findings(), []);
    // Keys are scoped to a gateway.
    assert_eq!(
        lose_first_bets(&[1]).observe_on(Peer::Producer(ProducerId(1)), answer).list_findings().len(),
        1
    );
    assert_eq!(lose_first_bets(&[1]).observe_on(GATEWAY, AppEvent::Truncated).list_findings(), []);
}

#[test]
fn cancelled_request_is_not_abandoned() {
    let list_findings = |wait_ms, end_unix_ms| {
        let (positions, cause) = (0..1, LossCause::Disconnect { wait_ms });
        let event = AppEvent::ReceiptLost { positions, key_hash: None, cause, end_unix_ms, saved_count: 0 };
        History::default().save_bets(&[1]).observe_on(GATEWAY, event).list_findings()
    };
    assert_eq!(list_findings(5_000, 0), [(AbandonedWrite, vec![0])]);
    assert_eq!(list_findings(50, 0), []);
    assert_eq!(list_findings(5_000, END_UNIX_MS - 10), []);
}

#[test]
fn duplicate_needs_every_record_again_before_the_outcome_is_known() {
    let regrouped = lose_first_bets(&[1, 2]).save_bets(&[2, 9, 1]).read_back(0);
    assert_eq!(regrouped.list_findings(), [(DuplicateWrite, vec![0, 1, 2, 4])]);
    assert_eq!(lose_first_bets(&[1, 2]).save_bets(&[1]).read_back(0).list_findings(), []);
    assert_eq!(lose_first_bets(&[1, 1]).save_bets(&[1]).read_back(0).list_findings(), []);
    assert_eq!(lose_first_bets(&[1]).read_back(0).save_bets(&[1]).list_findings(), []);
    assert_eq!(
        History::default()
            .save_bets(&[1])
            .lose_bets(&[1], LossCause::GatewayTimeout)
            .read_back(1)
            .list_findings(),
        []
    );
}

#[test]
fn duplicate_can_overtake_its_held_original() {
    let (positions, cause) = (1..2, LossCause::Fault(1));
    let loss = AppEvent::ReceiptLost { positions, key_hash: None, cause, end_unix_ms: 0, saved_count: 0 };
    let history = History::default().defer_bet(1).save_bets(&[1, 1]).observe_on(GATEWAY, loss);
    assert_eq!(history.list_findings(), [(DuplicateWrite, vec![0, 1])]);
}

#[test]
fn draw_id_is_repeated_only_within_one_key() {
    let first = History::default().save_draw(create_draw("a", 5), Some(4), Some(1));
    let mut other_table = create_draw("a", 6);
    assert_eq!(
        first.clone().save_draw(other_table.clone(), Some(5), None).list_findings(),
        [(RepeatedDrawId, vec![0, 1])]
    );
    other_table["key"] = json!("u");
    assert_eq!(first.save_draw(other_table, Some(5), None).list_findings(), []);
}

#[test]
fn redraw_needs_an_overdue_draw_of_the_same_shape() {
    let is_redraw = |first_ready_height, second: Value, due_round| {
        let history = History::default().save_draw(create_draw("a", 5), Some(4), first_ready_height);
        history.save_draw(second, due_round, Some(20)).list_findings() == [(Redraw, vec![0, 1])]
    };
    assert!(is_redraw(Some(20), create_draw("b", 8), Some(6)));
    assert!(is_redraw(None, create_draw("b", 6), Some(5)));
    assert!(is_redraw(Some(30), create_draw("b", 6), None));
    assert!(!is_redraw(Some(1), create_draw("b", 8), Some(6)), "the first was ready");
    assert!(!is_redraw(Some(9), create_draw("b", 6), Some(5)), "the first had the usual lag");
    assert!(!is_redraw(None, create_draw("b", 6), Some(4)), "both were planned ahead");
    assert!(!is_redraw(Some(21), create_draw("b", 6), None), "both were released together");
    let mut next_street = create_draw("b", 8);
    next_street["draw"]["count"] = json!(3);
    assert!(!is_redraw(None, next_street, Some(6)));
}

#[test]
fn concurrent_on_demand_draws_are_no_redraw() {
    let list_findings = |save_times: [u64; 2]| {
        let history = History::default().save_draw(create_draw("a", 1), None, Some(30));
        let mut history = history.save_draw(create_draw("b", 2), None, Some(9));
        history.observations.extend((0..).zip(save_times).map(|(position, unix_ms)| Observation {
            node: GATEWAY,
            unix_ms,
            event: AppEvent::DrawsSaved { positions: position..position + 1 },
        }));
        history.list_findings()
    };
    assert_eq!(list_findings([0, 1_100]), []);
    assert_eq!(list_findings([1, 0]), [], "events are recorded out of order");
    assert_eq!(list_findings([0, 2_000]), [(Redraw, vec![0, 1])]);
}

#[test]
fn draws_that_the_app_awaits_together_are_no_redraw() {
    let read_first = |history: History| {
        let (served, saved_count) = (0..1, history.count_records());
        history.observe_on(GATEWAY, AppEvent::DrawsServed { positions: vec![served], saved_count })
    };
    let save_second = |history: History| history.save_draw(create_draw("b", 8), Some(6), None);
    let first = History::default().save_draw(create_draw("a", 5), Some(4), None);
    assert_eq!(read_first(save_second(first.clone())).list_findings(), []);
    assert_eq!(read_first(save_second(read_first(first.clone()))).list_findings(), [(Redraw, vec![0, 1])]);

    let (positions, cause) = (0..1, LossCause::Fault(1));
    let loss = AppEvent::ReceiptLost { positions, key_hash: Some(0), cause, end_unix_ms: 0, saved_count: 1 };
    let lost = read_first(save_second(first.observe_on(GATEWAY, loss))).read_back(0);
    assert_eq!(lost.clone().list_findings(), [(Redraw, vec![0, 1])]);
    assert_eq!(lost.observe_on(GATEWAY, AppEvent::RetryAnswered { key_hash: 0 }).list_findings(), []);
}

#[test]
fn draw_is_not_pending_once_the_gateway_has_served_its_round() {
    let list_findings = |round, saved_count| {
        let history =
            History::default().save_draw(create_draw("a", 5), Some(4), None).mark_order().save_bets(&[1]);
        let event = AppEvent::SkippedRoundServed { round: Round(round), saved_count };
        history.save_draw(create_draw("b", 8), Some(6), None).observe_on(GATEWAY, event).list_findings()
    };
    assert_eq!(list_findings(5, 1), []);
    assert_eq!(list_findings(5, 2), [(BetAfterDraw, vec![0, 1])]);
    assert_eq!(list_findings(4, 1), [(Redraw, vec![0, 2]), (BetAfterDraw, vec![0, 1])]);
}

#[test]
fn bet_is_late_only_if_it_was_first_sent_after_the_draw_was_saved() {
    let save_draw =
        |history: History, ready_height| history.save_draw(create_draw("a", 5), Some(4), ready_height);
    let pending = save_draw(History::default(), None);
    assert_eq!(
        pending.clone().save_bets(&[1]).mark_order().save_bets(&[2, 3]).list_findings(),
        [(BetAfterDraw, vec![0, 2, 3])]
    );
    assert_eq!(pending.defer_bet(1).mark_order().save_bets(&[1]).list_findings().len(), 1);
    assert_eq!(
        save_draw(History::default().defer_bet(1), None).mark_order().save_bets(&[1]).list_findings(),
        []
    );
    assert_eq!(save_draw(History::default(), Some(1)).mark_order().save_bets(&[1]).list_findings(), []);
}

#[test]
fn settings_narrow_the_findings() {
    let mut history = History::default().save_draw(create_draw("a", 5), Some(4), None).mark_order();
    history.records.extend(["a", "b"].map(|hand| (create_bet("t", json!({"hand": hand})), None)));
    history.records.push((create_bet("u", json!({"hand": "a"})), None));
    let history = history.save_draw(create_draw("b", 8), Some(7), None);
    let list_findings = |settings| {
        History { settings: serde_json::from_value(settings).unwrap(), ..history.clone() }.list_findings()
    };
    assert_eq!(list_findings(json!({})), [(Redraw, vec![0, 4]), (BetAfterDraw, vec![0, 1, 2])]);
    assert_eq!(list_findings(json!({"scope": "/hand"})), [(BetAfterDraw, vec![0, 1])]);
    assert_eq!(list_findings(json!({"bet_kinds": ["wager"], "ignore": ["Redraw"]})), []);
}

#[test]
fn direct_read_is_verified_by_enough_other_nodes_or_by_a_proof() {
    let get_validator = |index| Peer::Validator(ValidatorIndex(index));
    let one_read = History::default().read_directly(get_validator(0), "/v1/records?limit=5&from=7");
    assert_eq!(
        one_read.clone().read_directly(get_validator(1), "/v1/records?from=9").list_findings(),
        [(UnverifiedRead, vec![7])]
    );
    assert_eq!(
        one_read.clone().read_directly(get_validator(1), "/v1/records?limit=5&from=7").list_findings(),
        []
    );
    assert_eq!(one_read.read_directly(get_validator(0), "/v1/proofs/7").list_findings(), []);
    let one_value = History::default().read_directly(Peer::Operator(OperatorIndex(0)), "/public/3");
    assert_eq!(one_value.clone().list_findings(), [(UnverifiedRead, vec![])]);
    assert_eq!(one_value.read_directly(Peer::Operator(OperatorIndex(2)), "/public/3").list_findings(), []);
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

    /// The amounts are few, so most writes equal an earlier one.
    #[test]
    fn app_that_resolves_each_write_has_no_finding(
        writes in prop::collection::vec((prop::collection::vec(0u32..2, 1..3), 0..3), 0..30),
    ) {
        let mut history = History::default();
        for (amounts, resolution) in writes {
            let start = history.count_records();
            history = match resolution {
                0 => history.save_bets(&amounts),
                1 => history.lose_bets(&amounts, LossCause::Fault(1)).read_back(start),
                _ => history.lose_bets(&amounts, LossCause::GatewayTimeout).save_bets(&amounts)
                    .observe_on(GATEWAY, AppEvent::RetryAnswered { key_hash: start }),
            };
        }
        prop_assert_eq!(history.list_findings(), []);
    }
}
