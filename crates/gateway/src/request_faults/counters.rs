//! The counters with which one fault selects requests, in bounded memory.

use std::collections::HashMap;

/// Fills a hash table of 2^17 slots, which takes 2 MiB.
const GENERATION_SIZE: usize = 114_688;

/// A counter that is not used while `GENERATION_SIZE` others are may return to 0.
#[derive(Default)]
pub(super) struct CounterTable {
    young: HashMap<u64, u64>,
    old: HashMap<u64, u64>,
}

impl CounterTable {
    pub fn get_counter(&mut self, id: u64) -> &mut u64 {
        if self.young.len() == GENERATION_SIZE && !self.young.contains_key(&id) {
            std::mem::swap(&mut self.young, &mut self.old);
            self.young.clear();
        }
        self.young.entry(id).or_insert_with(|| self.old.get(&id).copied().unwrap_or(0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_the_counters_in_use_and_forgets_the_others() {
        let mut table = CounterTable::default();
        for id in 1..=500_000 {
            *table.get_counter(id) += 1;
            *table.get_counter(0) += u64::from(id % 1_000 == 0);
        }
        assert!(table.young.len() + table.old.len() <= 2 * GENERATION_SIZE);
        assert_eq!([0, 1, 400_000].map(|id| *table.get_counter(id)), [500, 0, 1]);
    }
}
