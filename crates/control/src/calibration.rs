//! Fits the block interval to the speed of this machine.

use std::hint::black_box;
use std::time::{Duration, Instant};

use wildgate_types::{BEACON_DST, BlsSigner, ByteArray, Tuning};

/// How many times longer this machine takes for a signature than the one that `Tuning::new` assumes, at least 1.
/// Blocks at the assumed rate would overload a slower machine, and time its honest leaders out.
fn measure_slowdown() -> f64 {
    const ASSUMED_SIGNING_TIME: Duration = Duration::from_micros(250);
    const SAMPLE_COUNT: usize = 40;
    const MAX_SLOWDOWN: f64 = 4.0;
    let signer = BlsSigner::new(&ByteArray([1; 32])).expect("the key is a non-zero scalar");
    let measure_signing = |index| {
        let start_time = Instant::now();
        black_box(signer.sign_message(&[index as u8; 32], BEACON_DST));
        start_time.elapsed()
    };
    // The minimum, because a moment of contention must not slow the network for its whole life.
    let signing_time = (0..SAMPLE_COUNT).map(measure_signing).min().unwrap_or_default();
    signing_time.div_duration_f64(ASSUMED_SIGNING_TIME).clamp(1.0, MAX_SLOWDOWN)
}

pub(crate) fn measure_tuning(validator_count: usize, core_count: usize) -> Tuning {
    let tuning = Tuning::new(validator_count, core_count);
    Tuning { block_interval: tuning.block_interval.mul_f64(measure_slowdown()) }
}
