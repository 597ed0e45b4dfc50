//! The faults that aim at the requests of the run without faults. Each one is a schedule by itself, because one fault
//! can mask another, and a failure under one fault needs little shrinking.

mod actions;
mod aimed;
mod broad;
mod long;

pub use self::aimed::list_aimed_faults;
pub use self::broad::list_broad_faults;
pub use self::long::{create_draw_wait_fault, list_long_actions, list_long_faults};

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use itertools::Itertools;
    use wildgate_scenario::{Fault, FaultFields, FaultType, Scenario};
    use wildgate_types::BeaconMode;

    use super::*;
    use crate::profile::Profile;
    use crate::profile::tests::create_profile;

    fn list_all_faults(profile: &Profile) -> Vec<FaultFields> {
        let scenario =
            Scenario { validators: Some(4), beacon_mode: BeaconMode::Periodic, ..Scenario::default() };
        let long_faults = list_long_faults(profile, &scenario, Duration::from_secs(12));
        [list_broad_faults(profile, &scenario), list_aimed_faults(profile), long_faults].concat()
    }

    #[test]
    fn every_fault_is_valid_and_every_type_is_used() {
        let mut profile = create_profile();
        (profile.validators, profile.operators) = ([2].into(), [1].into());
        profile.reads_heights_or_rounds = true;
        let faults = list_all_faults(&profile);
        faults.iter().for_each(|fault| _ = Fault::try_from(fault.clone()).unwrap());
        let is_unused = |fault_type: &&FaultType| faults.iter().all(|fault| fault.fault_type != **fault_type);
        let unused_types = <FaultType as clap::ValueEnum>::value_variants().iter().filter(is_unused);
        // An app cannot tell the delay of a validator from that of its write.
        assert_eq!(unused_types.collect_vec(), [&FaultType::Delay]);
    }

    #[test]
    fn each_write_and_event_is_aimed_at() {
        let faults = list_all_faults(&create_profile());
        let list_values = |fault_type, get_value: fn(&FaultFields) -> Option<u64>| {
            let faults = faults.iter().filter(|fault| fault.fault_type == fault_type);
            faults.filter_map(get_value).sorted().dedup().collect_vec()
        };
        assert_eq!(list_values(FaultType::LoseResponse, |fault| fault.skip), [1, 2]);
        assert_eq!(list_values(FaultType::HoldWrite, |fault| fault.skip), [0, 1, 2, 3, 4, 5]);
        assert_eq!(list_values(FaultType::GatewayCrash, |fault| fault.at_write), (1..=8).collect_vec());
        assert_eq!(list_values(FaultType::BreakStream, |fault| fault.after_events), (0..16).collect_vec());
    }

    #[test]
    fn draw_stays_pending_beyond_the_longest_wait() {
        let mut profile = create_profile();
        for (wait_s, expected_s) in [(5, None), (10, None), (15, Some(17))] {
            profile.max_draw_wait = Duration::from_secs(wait_s);
            let fault = create_draw_wait_fault(&profile, Duration::from_secs(12));
            assert_eq!(fault.map(|fault| crate::schedule::get_delay(&fault).as_secs()), expected_s);
        }
    }

    #[test]
    fn consumer_gets_no_fault_on_writes() {
        let mut profile = Profile::default();
        profile.stream_count = 1;
        let faults = list_all_faults(&profile);
        assert!(faults.iter().any(|fault| fault.fault_type == FaultType::StallStream));
        assert!(faults.iter().all(|fault| fault.once_per_kind.is_none() && fault.kind.is_none()));
    }
}
