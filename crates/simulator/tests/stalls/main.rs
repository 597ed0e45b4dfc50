//! Scripted coalitions of 33 validators against the pacemaker, at 20,000 records/s on 4 simulated cores.
//!
//! Each test asserts that its attack took place. `--nocapture` prints the measured values.

mod backoff;
mod coalition;
mod handshakes;
mod hidden_certificates;
mod hostile_producers;
mod lagging_validators;
mod load;
mod lost_leader_link;
mod lost_votes;
mod many_producers;
#[path = "../coalitions/measurement.rs"]
#[expect(dead_code, reason = "shared with other tests")]
mod measurement;
mod messages;
mod overload;
mod partitions;
mod pauses;
mod producers;
mod raised_deadlines;
mod restarted_producers;
mod restarted_validators;
mod restored_backoff;
mod round_trips;
mod slow_disks;
mod slow_networks;
mod stale_replies;
#[path = "../simulation/support.rs"]
#[expect(dead_code, reason = "shared with other tests")]
mod support;
mod transfers;
