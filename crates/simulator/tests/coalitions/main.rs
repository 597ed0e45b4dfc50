//! Bounds on stalls, latency and work while colluding validators are active, and a fuzzer of arbitrary messages.

mod arbitrary_messages;
mod beacon_load;
mod bounded_work;
mod delays;
mod forged_chain;
mod forger;
mod hidden_block;
#[expect(dead_code, reason = "shared with other tests")]
mod measurement;
mod relays;
mod schedule_capture;
mod stall_bounds;
#[path = "../simulation/support.rs"]
mod support;
mod traffic;
mod view_sync_info;
