//! The rounds that an operator may have signed, each with a lower bound of the time of its first signature.

use std::collections::BTreeMap;

use wildgate_types::limits::MAX_SIGNED_RANGE_COUNT;
use wildgate_types::{Round, RoundRange};

/// Disjoint ranges by their first round, with their last round and their time in microseconds. Every approximation
/// adds rounds or lowers times, so it can only make a draw late.
#[derive(Clone, Default)]
pub(crate) struct SignedRounds(BTreeMap<Round, (Round, u64)>);

impl SignedRounds {
    pub fn contains_round(&self, round: Round) -> bool {
        self.0.range(..=round).next_back().is_some_and(|(_, (last, _))| *last >= round)
    }

    /// The rounds of `range` that are present keep their times.
    pub fn insert_range(&mut self, range: RoundRange, time_us: u64) {
        let mut gaps = Vec::new();
        let mut gap_end = Some(range.last);
        for (present, _) in self.list_overlaps(range) {
            let gap = present.last.0.checked_add(1).map(Round).zip(gap_end);
            gaps.extend(gap);
            gap_end = present.first.0.checked_sub(1).map(Round);
        }
        gaps.extend(gap_end.map(|last| (range.first, last)));
        let gaps = gaps.into_iter().filter(|(first, last)| first <= last);
        self.0.extend(gaps.map(|(first, last)| (first, (last, time_us))));
        while self.0.len() > MAX_SIGNED_RANGE_COUNT {
            self.merge_closest_ranges();
        }
    }

    /// Also lowers the times of the rounds of `range` that are present to `time_us`.
    pub fn lower_range(&mut self, range: RoundRange, time_us: u64) {
        let later_ranges =
            self.list_overlaps(range).filter(|(_, present_time_us)| *present_time_us > time_us);
        for (present, present_time_us) in Vec::from_iter(later_ranges) {
            self.0.remove(&present.first);
            if present.first < range.first {
                self.0.insert(present.first, (Round(range.first.0 - 1), present_time_us));
            }
            if range.last < present.last {
                self.0.insert(range.last.get_next(), (present.last, present_time_us));
            }
        }
        self.insert_range(range, time_us);
    }

    /// Among equally close pairs it merges the oldest, whose times the fewest queries still need.
    fn merge_closest_ranges(&mut self) {
        let pairs = self.list_ranges().zip(self.list_ranges().skip(1));
        let closest = pairs.min_by_key(|((lower, lower_time_us), (upper, upper_time_us))| {
            (upper.first.0 - lower.last.0, *lower_time_us.max(upper_time_us))
        });
        if let Some(((lower, lower_time_us), (upper, upper_time_us))) = closest {
            self.0.remove(&upper.first);
            self.0.insert(lower.first, (upper.last, lower_time_us.min(upper_time_us)));
        }
    }

    pub fn remove_rounds_after(&mut self, round: Round) {
        self.0.retain(|first, (last, _)| {
            *last = round.min(*last);
            *first <= round
        });
    }

    /// Ascending, with their times.
    pub fn list_ranges(&self) -> impl Iterator<Item = (RoundRange, u64)> {
        self.0.iter().map(|(&first, &(last, time_us))| (RoundRange { first, last }, time_us))
    }

    /// Descending, with their times.
    fn list_overlaps(&self, range: RoundRange) -> impl Iterator<Item = (RoundRange, u64)> {
        let entries = self.0.range(..=range.last).rev();
        entries
            .map(|(&first, &(last, time_us))| (RoundRange { first, last }, time_us))
            .take_while(move |(present, _)| range.first <= present.last.min(range.last))
    }

    /// The highest round of `range` that may have been signed before `time_us`.
    pub fn find_highest_round(&self, range: RoundRange, time_us: u64) -> Option<Round> {
        let (present, _) =
            self.list_overlaps(range).find(|(_, signing_time_us)| *signing_time_us < time_us)?;
        Some(present.last.min(range.last))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn build_range(first: u64, last: u64) -> RoundRange {
        RoundRange { first: Round(first), last: Round(last) }
    }

    proptest! {
        #[test]
        fn lookups_match_a_map_of_single_rounds(
            insertions in prop::collection::vec((0..40_u64, 0..40_u64, 0..12_u64, any::<bool>()), 0..12),
            (first, last, query_time_us) in (0..40_u64, 0..40_u64, 0..14_u64),
        ) {
            let (mut rounds, mut expected_times) = (SignedRounds::default(), BTreeMap::new());
            for (first, last, time_us, is_lowered) in insertions {
                let insert_range = if is_lowered { SignedRounds::lower_range } else { SignedRounds::insert_range };
                insert_range(&mut rounds, build_range(first, last), time_us);
                for round in first..=last {
                    let expected = expected_times.entry(round).or_insert(time_us);
                    *expected = if is_lowered { time_us.min(*expected) } else { *expected };
                }
            }
            let expected = (first..=last).rfind(|round| expected_times.get(round).is_some_and(|time_us| *time_us < query_time_us));
            prop_assert_eq!(rounds.find_highest_round(build_range(first, last), query_time_us), expected.map(Round));
            prop_assert_eq!(rounds.contains_round(Round(first)), expected_times.contains_key(&first));
        }
    }

    #[test]
    fn a_full_set_loses_no_round_and_adds_none_between_a_drift_and_the_due_rounds() {
        const DRIFT: u64 = 1_000_000;
        let (mut rounds, last_round) = (SignedRounds::default(), MAX_SIGNED_RANGE_COUNT as u64 / 2 + 100);
        for round in 1..=last_round {
            rounds.insert_range(Round(round).into(), round);
            rounds.insert_range(Round(DRIFT + round).into(), round);
        }
        assert_eq!(rounds.list_ranges().count(), MAX_SIGNED_RANGE_COUNT);
        for round in (1..=last_round).flat_map(|round| [round, DRIFT + round]).map(Round) {
            assert_eq!(rounds.find_highest_round(round.into(), round.0 % DRIFT + 1), Some(round));
        }
        assert_eq!(rounds.find_highest_round(build_range(last_round + 1, DRIFT), u64::MAX), None);
        assert_eq!(rounds.find_highest_round(Round(200).into(), 200), None);
    }

    #[test]
    fn the_highest_round_can_be_stored() {
        let mut rounds = SignedRounds::default();
        rounds.insert_range(Round(u64::MAX).into(), 1);
        rounds.insert_range(RoundRange::ALL, 2);
        let expected = [(build_range(1, u64::MAX - 1), 2), (Round(u64::MAX).into(), 1)];
        assert_eq!(Vec::from_iter(rounds.list_ranges()), expected);
    }
}
