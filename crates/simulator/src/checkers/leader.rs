//! One leader per view, for live, restarted and synced validators alike.

use std::collections::BTreeMap;

use wildgate_types::{ValidatorIndex, View};

use super::{CheckResult, require_condition};

#[derive(Default)]
pub(crate) struct LeaderChecker {
    pub leaders: BTreeMap<View, ValidatorIndex>,
}

impl LeaderChecker {
    pub fn check_leader(&mut self, view: View, leader: ValidatorIndex) -> CheckResult {
        let first = *self.leaders.entry(view).or_insert(leader);
        require_condition(first == leader, || format!("view {view} has leaders {first} and {leader}"))
    }
}
