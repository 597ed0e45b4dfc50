//! The findings from a log alone.

use serde_json::{Value, json};
use wildgate_findings::FindingName::*;
use wildgate_findings::{FindingList, LogInspector, LoggedDraw};
use wildgate_payload::Record;
use wildgate_types::{Height, Position, Round};

use crate::trace::{Proven, create_draw, summarize_list};

/// Each draw has its due round and its ready height, and is saved one height above its position.
fn inspect_log(draws: impl IntoIterator<Item = (Value, Option<u64>, Option<u64>)>) -> FindingList {
    let mut inspector = LogInspector::default();
    for (position, (record, due_round, ready_height)) in (0..).zip(draws) {
        inspector.inspect_draw(&LoggedDraw {
            position: Position(position),
            height: Height(position + 1),
            text: Record::parse_json(record.to_string().as_bytes()).unwrap().as_bytes(),
            ready_height: ready_height.map(Height),
            due_round: due_round.map(Round),
        });
    }
    inspector.list_findings()
}

#[test]
fn redraw_needs_an_overdue_draw_with_the_same_shape_and_id() {
    let is_redraw = |first_ready_height, second: Value, due_round| {
        let list =
            inspect_log([(create_draw("a", 5), Some(4), first_ready_height), (second, due_round, Some(20))]);
        summarize_list(&list).contains(&(Proven, Redraw, vec![0, 1]))
    };
    assert!(is_redraw(Some(20), create_draw("a", 8), Some(6)));
    assert!(is_redraw(None, create_draw("a", 6), Some(5)));
    assert!(is_redraw(Some(30), create_draw("a", 6), None));
    assert!(!is_redraw(Some(1), create_draw("a", 8), Some(6)), "the first was ready");
    assert!(!is_redraw(Some(9), create_draw("a", 6), Some(5)), "the first had the usual lag");
    assert!(!is_redraw(None, create_draw("a", 6), Some(4)), "both were planned ahead");
    assert!(!is_redraw(Some(21), create_draw("a", 6), None), "both were released together");
    for (pointer, value) in [("/draw/count", json!(3)), ("/draw/id", json!("another loot box"))] {
        let mut other = create_draw("a", 8);
        *other.pointer_mut(pointer).unwrap() = value;
        assert!(!is_redraw(None, other, Some(6)));
    }
}

#[test]
fn merged_list_has_each_repeated_id_once() {
    let inspect_ids = |ids: &[&str]| inspect_log(ids.iter().map(|id| (create_draw(id, 5), Some(4), None)));
    let mut list = inspect_ids(&["x", "b", "b", "a"]);
    list.merge_group(RepeatedDrawId, &inspect_ids(&["a", "b", "b", "a"]));
    assert_eq!(list.count_findings(), 2);
    assert_eq!(
        summarize_list(&list),
        [(Proven, RepeatedDrawId, vec![0, 3]), (Proven, RepeatedDrawId, vec![1, 2])]
    );
}
