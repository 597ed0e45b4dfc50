//! The clock readings on one writer's draws, as a writer or an operator holds them.

use wildgate_types::limits::MAX_READING_COUNT;
use wildgate_types::{Height, SignedReading, WriterClock};

/// A reading states that the draws up to its height were saved before the round after its own. So it *implies*
/// each reading of a later round or a lower height. The set holds no implied one, and so ascends in both.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReadingSet(Vec<SignedReading>);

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

    /// The earliest readings, as many as one list holds.
    pub fn get_earliest_readings(&self) -> &[SignedReading] {
        &self.0[..self.0.len().min(MAX_READING_COUNT)]
    }

    /// Returns whether the set has changed. It has no size limit, or replayed readings could evict a timely one.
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
