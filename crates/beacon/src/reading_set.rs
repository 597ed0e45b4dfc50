//! The clock readings on one writer's draws, as a writer or an operator holds them.

use std::collections::BTreeMap;

use wildgate_types::limits::MAX_READING_COUNT;
use wildgate_types::{Height, SignedReading, WriterClock};

/// A reading states that the draws up to its height were saved before the round after its own. So it *implies*
/// each reading of a later round or a lower height on its chain. The set holds no implied one, and so ascends in both.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct ReadingSet(Vec<SignedReading>);

fn is_implied_by(clock: WriterClock, other: WriterClock) -> bool {
    other.round <= clock.round && other.verified_height >= clock.verified_height
}

impl ReadingSet {
    pub fn get_readings(&self) -> &[SignedReading] {
        &self.0
    }

    pub fn implies_clock(&self, clock: WriterClock) -> bool {
        let count = self.0.partition_point(|reading| reading.clock.round <= clock.round);
        self.0[..count].last().is_some_and(|reading| is_implied_by(clock, reading.clock))
    }

    pub fn contains_reading(&self, reading: &SignedReading) -> bool {
        let index = self.0.binary_search_by_key(&reading.clock.round, |other| other.clock.round);
        index.is_ok_and(|index| self.0[index] == *reading)
    }

    /// The earliest readings, which are stated next, and the latest one, so that a reachable operator receives them all.
    pub fn build_list(&self) -> Vec<SignedReading> {
        let Some((latest, others)) = self.0.split_last() else { return Vec::new() };
        others.iter().take(MAX_READING_COUNT - 1).chain([latest]).copied().collect()
    }

    /// Returns whether the set has changed.
    pub fn insert_reading(&mut self, reading: SignedReading) -> bool {
        if self.implies_clock(reading.clock) {
            return false;
        }
        self.0.retain(|other| !is_implied_by(other.clock, reading.clock));
        let index = self.0.partition_point(|other| other.clock.round < reading.clock.round);
        self.0.insert(index, reading);
        true
    }

    /// Drops the readings that concern no draw above `covered_height`.
    pub fn remove_covered(&mut self, covered_height: Height) {
        self.0.drain(..self.0.partition_point(|reading| reading.clock.verified_height <= covered_height));
    }
}

/// An operator's readings. It does not know the chain, so only a reading of the same process can imply another.
#[derive(Clone, Debug, Default)]
pub struct StoredReadings(BTreeMap<u64, ReadingSet>);

impl StoredReadings {
    /// Returns whether the readings have changed.
    pub fn insert_reading(&mut self, reading: SignedReading) -> bool {
        let key = reading.anchor.map_or(reading.clock.verified_height.0, |anchor| anchor.process_nonce);
        self.0.entry(key).or_default().insert_reading(reading)
    }

    /// Drops the readings that concern no draw above `covered_height`.
    pub fn remove_covered(&mut self, covered_height: Height) {
        self.0.values_mut().for_each(|set| set.remove_covered(covered_height));
        self.0.retain(|_, set| !set.0.is_empty());
    }

    /// In ascending order of height, and then of round.
    pub fn list_readings(&self) -> Vec<SignedReading> {
        let mut readings: Vec<_> = self.0.values().flat_map(ReadingSet::get_readings).copied().collect();
        readings.sort_by_key(|reading| (reading.clock.verified_height, reading.clock.round));
        readings
    }
}
