//! Which sets of machines may decide. A machine's vote counts once per validator that it runs.

use wildgate_control::settings::Settings;
use wildgate_directory::role::Role;

#[derive(Clone, Debug)]
pub struct VoteWeights {
    /// By machine index.
    pub(super) validator_counts: Vec<usize>,
    pub(super) quorum: usize,
    /// A machine that every quorum must include. A machine that alone has a quorum of the validators needs another one
    /// to remember that it has run.
    pub(super) witness_machine: Option<usize>,
}

impl VoteWeights {
    pub fn new(settings: &Settings) -> Self {
        let Settings { scenario, placement, .. } = settings;
        let (validator_count, quorum) = (scenario.get_node_count(Role::Validator), settings.get_quorum());
        let count_validators = |machine| placement.count_validators(machine, validator_count);
        let witness_machine =
            (count_validators(0) >= quorum).then(|| placement.get_machine(Role::Gateway.to_identity(0)));
        Self {
            validator_counts: (0..placement.hosts.len()).map(count_validators).collect(),
            quorum,
            witness_machine,
        }
    }

    pub(super) fn count_machines(&self) -> usize {
        self.validator_counts.len()
    }

    fn count_validators(&self, is_included: impl Fn(usize) -> bool) -> usize {
        let counts = self.validator_counts.iter().enumerate();
        counts.filter(|(machine, _)| is_included(*machine)).map(|(_, count)| count).sum()
    }

    pub(super) fn is_majority(&self, is_included: impl Fn(usize) -> bool) -> bool {
        2 * self.count_validators(is_included) > self.count_validators(|_| true)
    }

    pub(super) fn is_quorum(&self, is_included: impl Fn(usize) -> bool) -> bool {
        self.witness_machine.is_none_or(&is_included) && self.count_validators(is_included) >= self.quorum
    }
}
