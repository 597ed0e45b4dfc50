//! The short faults on each later request in turn.

use itertools::Itertools;
use serde_json::{Value, json};
use wildgate_scenario::FaultFields;

use super::actions::*;
use crate::profile::Profile;
use crate::schedule::create_fault;

/// Of the indexes of one family of writes or events, at most this many get a fault.
const MAX_INDEX_COUNT: u64 = 32;
/// Most reads of a long sequence are polls, which take one path through the app.
const MAX_READ_INDEX_COUNT: u64 = 8;

/// 1 to `count - 1`, or an even sample of `max_count` of them. The first and the last come first, and each prefix of the
/// others is spread evenly, because the time limit may cut the list.
pub fn sample_indexes(count: u64, max_count: u64) -> impl Iterator<Item = u64> + Clone {
    let last = count.saturating_sub(1);
    let step_count = last.min(max_count);
    let steps =
        (0..step_count).sorted_by_key(|&step| (step != 0 && step + 1 != step_count, step.reverse_bits()));
    steps.map(move |step| 1 + step * (last - 1) / (step_count - 1).max(1))
}

fn aim_actions(
    actions: &[Value],
    indexes: impl Iterator<Item = u64>,
    create_selector: impl Fn(u64) -> Value,
) -> Vec<FaultFields> {
    indexes
        .cartesian_product(actions)
        .map(|(index, action)| create_fault([action, &create_selector(index)]))
        .collect()
}

/// The faults that select the `N`th write of every kind, the `N`th read, or the `N`th event of a stream.
pub fn list_aimed_faults(profile: &Profile) -> Vec<FaultFields> {
    let list_indexes = |count| sample_indexes(count, MAX_INDEX_COUNT);
    let count_per_key = |has_draw: bool| {
        let kinds = profile.kinds.values().filter(|kind| kind.has_draw || !has_draw);
        kinds.map(|kind| kind.get_max_count_per_key()).max().unwrap_or(0)
    };
    let select_on_each_key = |skip| json!({"per_key": true, "once_per_kind": true, "skip": skip});
    // With several keys, a fault on each of them delays all alike. These let a write overtake one on another key.
    let reorderings = profile.kinds.iter().filter(|_| profile.count_keys() > 1).map(|(name, kind)| {
        let indexes = [0].into_iter().chain(list_indexes(kind.write_count));
        aim_actions(
            &list_reordering_actions(),
            indexes,
            |skip| json!({"kind": name, "skip": skip, "count": 1}),
        )
    });
    merge_evenly([
        aim_actions(
            &[json!({"type": "gateway_crash", "duration": "300ms"})],
            list_indexes(profile.write_count + 1),
            |number| json!({"at_write": number}),
        ),
        aim_actions(&list_write_actions()[..7], list_indexes(count_per_key(false)), select_on_each_key),
        aim_actions(&list_draw_actions(), list_indexes(count_per_key(true)), select_on_each_key),
        aim_actions(
            &list_stream_actions()[..2],
            list_indexes(profile.count_events().saturating_sub(1)),
            |index| json!({"per_key": true, "count": 1, "after_events": index + 1}),
        ),
        aim_actions(
            &list_read_actions(),
            sample_indexes(profile.count_reads_per_filter(), MAX_READ_INDEX_COUNT),
            |skip| json!({"per_key": true, "count": 1, "skip": skip}),
        ),
        merge_evenly(reorderings),
    ])
}

/// Orders the items by their relative index in their list.
pub fn merge_evenly<T>(lists: impl IntoIterator<Item = Vec<T>>) -> Vec<T> {
    let rank_items = |list: Vec<T>| {
        let length = list.len();
        list.into_iter().enumerate().map(move |(index, item)| (1_000 * index / length, item))
    };
    lists.into_iter().flat_map(rank_items).sorted_by_key(|(rank, _)| *rank).map(|(_, item)| item).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sample_starts_with_the_first_and_the_last_index() {
        let list_indexes = |count| sample_indexes(count, 9).collect_vec();
        assert_eq!([0, 1, 2, 4].map(list_indexes), [vec![], vec![], vec![1], vec![1, 3, 2]]);
        assert_eq!(list_indexes(802), [1, 801, 401, 201, 601, 101, 501, 301, 701]);
    }
}
