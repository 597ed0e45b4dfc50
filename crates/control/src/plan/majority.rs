//! Decides whether the machines that answered an exchange of the plan are a majority.

use crate::placement::Placement;

pub struct MajorityCount<'a> {
    placement: &'a Placement,
    validator_count: u16,
    machine_count: usize,
    witnessed_validator_count: usize,
}

impl<'a> MajorityCount<'a> {
    pub fn new(placement: &'a Placement, validator_count: u16) -> Self {
        Self { placement, validator_count, machine_count: 0, witnessed_validator_count: 0 }
    }

    /// Call once for the sender and once for each machine that answers. Returns whether the
    /// [witnesses](crate::history::MachineHistory::is_witness) hold more than half of the validators, or no machine
    /// is left that could know more.
    pub fn add_machine(&mut self, machine: usize, is_witness: bool) -> bool {
        self.machine_count += 1;
        if is_witness {
            self.witnessed_validator_count += self.placement.count_validators(machine, self.validator_count);
        }
        2 * self.witnessed_validator_count > self.validator_count.into()
            || self.machine_count == self.placement.hosts.len()
    }
}
