//! The faults that need a periodic beacon, in a search whose other runs have rounds on demand.
//!
//! Rounds on demand do not age, so only a periodic beacon shows an app a stale or an early round.

use wildgate_scenario::{FaultFields, Scenario};
use wildgate_types::BeaconMode;

use crate::ExploreOptions;
use crate::directed::{list_broad_faults, list_long_faults};
use crate::profile::Profile;
use crate::progress::Progress;
use crate::run_result::RunResult;
use crate::schedule::Schedule;

/// The first schedule is a control run without faults.
pub fn list_schedules(options: &ExploreOptions, scenario: &Scenario, profile: &Profile) -> Vec<Schedule> {
    let list_faults = |scenario: &Scenario| -> Vec<FaultFields> {
        [list_broad_faults(profile, scenario), list_long_faults(profile, scenario, options.get_long_delay())]
            .concat()
    };
    let searched_faults = list_faults(scenario);
    let mut faults = list_faults(&Scenario { beacon_mode: BeaconMode::Periodic, ..scenario.clone() });
    faults.retain(|fault| !searched_faults.contains(fault));
    if faults.is_empty() || !profile.reads_beacon() || !options.can_change_beacon_mode() {
        return Vec::new();
    }
    let control = Schedule { overrides_beacon_mode: true, ..Schedule::new(scenario.get_seed(), []) };
    let schedules = faults.into_iter().map(|fault| control.replace_faults([fault]));
    [control.clone()].into_iter().chain(schedules).collect()
}

/// Keeps the periodic runs only if the control run has passed, since tests may depend on rounds on demand.
pub fn discard_uncontrolled_results(results: &mut Vec<RunResult>, progress: &Progress) {
    let is_periodic = |result: &RunResult| result.schedule.overrides_beacon_mode;
    let control = results.iter().find(|result| is_periodic(result) && result.schedule.faults.is_empty());
    if control.is_none_or(|result| result.command_exit_code != 0) && results.iter().any(is_periodic) {
        progress.print_line(
            "the runs with a periodic beacon are ignored, because none has passed without faults",
        );
        results.retain(|result| !is_periodic(result));
    }
}
