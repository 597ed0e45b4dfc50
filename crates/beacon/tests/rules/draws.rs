//! Draw requests, and the distribution of their outcomes.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use wildgate_beacon::{DrawKind, DrawRequest, MAX_SHUFFLE_SIZE, RandomStream, compute_outcome};
use wildgate_types::{ByteArray, Digest, Round};

use crate::fixture::build_proptest_config;

const VALUE: Digest = ByteArray([7; 32]);

fn draw_outcome(record_index: u32, kind: DrawKind, count: u32) -> Vec<i64> {
    let request = DrawRequest { id: "id".to_owned(), round: Round(1), kind, count };
    compute_outcome(&VALUE, record_index.to_string().as_bytes(), &request)
}

/// Pearson's statistic against the uniform distribution. Each of the categories must occur.
fn compute_chi_squared<Sample: Ord>(samples: impl Iterator<Item = Sample>, category_count: usize) -> f64 {
    let mut counts = BTreeMap::<Sample, f64>::new();
    samples.for_each(|sample| *counts.entry(sample).or_default() += 1.0);
    assert_eq!(counts.len(), category_count);
    let expected = counts.values().sum::<f64>() / category_count as f64;
    counts.values().map(|count| (count - expected).powi(2) / expected).sum()
}

// The bounds below are the 0.999 quantiles of the chi-squared distribution; the samples are fixed.

#[test]
fn all_orders_of_a_four_card_deck_are_equally_likely() {
    let orders = (0..48_000).map(|index| draw_outcome(index, DrawKind::Shuffle { size: 4 }, 4));
    assert!(compute_chi_squared(orders, 24) < 49.7);
}

#[test]
fn dice_are_independent_within_a_draw_and_between_draws_on_one_round() {
    let roll_dice = |index| draw_outcome(index, DrawKind::Integers { min: 1, max: 6 }, 2);
    assert!(compute_chi_squared((0..36_000).map(roll_dice), 36) < 66.6);
    let pairs = (0..36_000).map(|index| (roll_dice(2 * index)[0], roll_dice(2 * index + 1)[0]));
    assert!(compute_chi_squared(pairs, 36) < 66.6);
}

#[test]
fn a_range_of_three_quarters_of_two_to_the_64_has_no_modulo_bias() {
    // Plain reduction would put half of the samples in the lowest third.
    let kind = DrawKind::Integers { min: i64::MIN, max: (1 << 62) - 1 };
    assert!(compute_chi_squared(draw_outcome(0, kind, 9_000).into_iter().map(|value| value >> 62), 3) < 13.8);
}

#[test]
fn the_full_range_of_i64_is_uniform() {
    let outcome = draw_outcome(0, DrawKind::Integers { min: i64::MIN, max: i64::MAX }, 10_000);
    assert!(compute_chi_squared(outcome.into_iter().map(|value| value >> 60), 16) < 37.7);
}

#[test]
fn the_largest_shuffle_does_not_allocate_its_deck() {
    let outcome = draw_outcome(0, DrawKind::Shuffle { size: MAX_SHUFFLE_SIZE }, 10_000);
    assert_eq!(BTreeSet::from_iter(outcome).len(), 10_000);
}

#[test]
fn weighted_indexes_follow_their_weights() {
    let outcome = draw_outcome(0, DrawKind::Weighted { weights: vec![0, 1, 0, 3, 0] }, 10_000);
    let count_index = |index| outcome.iter().filter(|value| **value == index).count();
    assert_eq!(count_index(1) + count_index(3), 10_000);
    // 3.3 standard deviations.
    assert!(count_index(1).abs_diff(2_500) < 143, "index 1 occurs {} times", count_index(1));
}

#[test]
fn equal_weights_give_the_outcome_of_integers_even_at_the_largest_sum() {
    let expected = draw_outcome(0, DrawKind::Integers { min: 0, max: 6 }, 100);
    assert_eq!(draw_outcome(0, DrawKind::Weighted { weights: vec![1; 7] }, 100), expected);
    let outcome = draw_outcome(0, DrawKind::Weighted { weights: vec![u64::MAX / 3; 3] }, 9_000);
    assert!(compute_chi_squared(outcome.into_iter(), 3) < 13.8);
}

#[test]
fn a_draw_permits_exactly_its_possible_outcomes() {
    for (kind, possible, impossible) in [
        (DrawKind::Shuffle { size: 3 }, [2, 0], [[1, 1], [0, 3], [-1, 0]]),
        (DrawKind::Integers { min: -1, max: 1 }, [-1, -1], [[-2, 0], [0, 2], [i64::MAX, 0]]),
        (DrawKind::Weighted { weights: vec![1, 0, 1] }, [2, 2], [[0, 1], [0, 3], [-1, 0]]),
    ] {
        let request = DrawRequest { id: "id".to_owned(), round: Round(1), kind, count: 2 };
        assert!(request.permits_outcome(&possible) && !request.permits_outcome(&possible[..1]));
        assert!(!impossible.iter().any(|outcome| request.permits_outcome(outcome)), "{request:?}");
    }
}

#[test]
fn the_type_may_have_any_letter_case() {
    let json = r#"{"id":"a","round":1,"type":"SHUFFLE","size":2,"count":1}"#;
    let request: DrawRequest = serde_json::from_str(json).unwrap();
    assert_eq!(serde_json::to_string(&request).unwrap(), json.to_lowercase());
}

#[test]
fn requests_keep_their_json_form() {
    for json in [
        r#"{"id":"hand-81","round":12,"type":"shuffle","size":52,"count":5}"#,
        r#"{"id":"w","round":1,"type":"weighted","weights":[0,18446744073709551615],"count":3}"#,
        r#"{"id":"r","round":1,"type":"integers","min":-9223372036854775808,"max":9223372036854775807,"count":2}"#,
    ] {
        let request: DrawRequest = serde_json::from_str(json).unwrap();
        assert_eq!((request.validate(), serde_json::to_string(&request).unwrap().as_str()), (Ok(()), json));
    }
}

#[test]
fn an_invalid_request_names_its_field() {
    for (fields, expected) in [
        (r#""id":"","round":1,"type":"shuffle","size":5,"count":1"#, "draw.id is 0"),
        (r#""id":"a","round":0,"type":"shuffle","size":5,"count":1"#, "draw.round is 0"),
        (r#""id":"a","round":1,"type":"shuffle","size":0,"count":1"#, "draw.size is 0"),
        (r#""id":"a","round":1,"type":"shuffle","size":4294967297,"count":1"#, "draw.size is 4294967297"),
        (r#""id":"a","round":1,"type":"shuffle","size":5,"count":6"#, "draw.count is 6; expected 1 to 5"),
        (r#""id":"a","round":1,"type":"shuffle","size":5,"count":0"#, "draw.count is 0"),
        (r#""id":"a","round":1,"type":"shuffle","count":1"#, "requires draw.size"),
        (r#""id":"a","round":1,"type":"shuffle","size":5,"count":1,"seed":1"#, "unknown field `seed`"),
        (r#""id":"a","round":1,"type":"integers","min":2,"max":1,"count":1"#, "draw.min is 2"),
        (r#""id":"a","round":1,"type":"integers","min":1,"max":2,"count":10001"#, "draw.count is 10001"),
        (r#""id":"a","round":1,"type":"integers","min":1,"max":2,"size":2,"count":1"#, "takes no draw.size"),
        (r#""id":"a","round":1,"type":"dice","count":1"#, "draw.type is \"dice\""),
        (r#""id":"a","round":1,"type":"weighted","count":1"#, "requires draw.weights"),
        (r#""id":"a","round":1,"type":"weighted","weights":[],"count":1"#, "length of draw.weights is 0"),
        (r#""id":"a","round":1,"type":"weighted","weights":[0,0],"count":1"#, "sum of draw.weights is 0"),
        (
            r#""id":"a","round":1,"type":"weighted","weights":[18446744073709551615,1],"count":1"#,
            "sum of draw.weights",
        ),
    ] {
        let message = match serde_json::from_str::<DrawRequest>(&format!("{{{fields}}}")) {
            Ok(request) => {
                assert!(compute_outcome(&VALUE, b"{}", &request).is_empty());
                request.validate().unwrap_err().to_string()
            }
            Err(error) => error.to_string(),
        };
        assert!(message.contains(expected), "{fields}: {message}");
    }
}

proptest! {
    #![proptest_config(build_proptest_config())]

    #[test]
    fn a_shuffle_equals_fisher_yates_on_a_whole_deck(seed: [u8; 32], size in 1..100_u64) {
        let (mut stream, mut deck) = (RandomStream::new(ByteArray(seed)), Vec::from_iter(0..size));
        for index in 0..size {
            deck.swap(index as usize, (index + stream.sample_up_to(size - 1 - index)) as usize);
        }
        prop_assert_eq!(RandomStream::new(ByteArray(seed)).into_shuffle(size).collect::<Vec<_>>(), deck);
    }

    #[test]
    fn integers_stay_within_their_inclusive_bounds(min: i64, width in prop_oneof![0..4_u64, any::<u64>()]) {
        let max = min.saturating_add_unsigned(width);
        let outcome = draw_outcome(0, DrawKind::Integers { min, max }, 20);
        prop_assert!(outcome.len() == 20 && outcome.iter().all(|value| (min..=max).contains(value)));
    }
}
