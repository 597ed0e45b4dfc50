//! The operator's own clock, which `beacon_drift` faults move away from Unix time.

use std::time::Duration;

use wildgate_directives::ClockDrift;

#[derive(Clone, Copy, Debug)]
pub struct Now {
    pub unix_ms: u64,
    /// The machine's monotonic clock, including suspensions. No fault and no step of the wall clock changes it.
    pub uptime: Duration,
}

/// The time that the operator's clock shows at `unix_ms`. A slow clock publishes late.
pub fn read_clock(drifts: &[ClockDrift], unix_ms: u64) -> u64 {
    let compute_lag_ms = |drift: &ClockDrift| {
        let elapsed_s = unix_ms.saturating_sub(drift.start_unix_ms) as f64 / 1_000.0;
        drift.offset_ms as f64 + drift.drift_ms_per_s * elapsed_s
    };
    unix_ms.saturating_add_signed(-drifts.iter().map(compute_lag_ms).sum::<f64>().ceil() as i64)
}

/// The least real time in which the clock's reading can advance by `clock_ms`; `u64::MAX` if the clock
/// stands or runs backward.
pub fn convert_to_real_ms(drifts: &[ClockDrift], clock_ms: u64) -> u64 {
    let rate = 1.0 - drifts.iter().map(|drift| drift.drift_ms_per_s).sum::<f64>() / 1_000.0;
    if rate > 0.0 { (clock_ms.saturating_sub(1) as f64 / rate + 1.0) as u64 } else { u64::MAX }
}
