//! Returns a node's free heap pages to the operating system.
//!
//! glibc releases only the top of its heap. A leader holds the shards of all validators, so without
//! trimming every past leader would keep that peak. See `journal/allocator.md`.

use std::ffi::{OsStr, OsString};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use wildgate_types::Peer;

/// Pages that are still in use periodically are faulted in again this often.
const TRIM_INTERVAL: Duration = Duration::from_secs(4);
/// A heap is steady if it takes fewer page faults than this between two trims, which a follower's does.
const MAX_STEADY_FAULT_COUNT: u64 = 96;
/// A validator that takes this many, as for serving a sync, is trimmed without waiting for the interval.
const MIN_BURST_FAULT_COUNT: u64 = 256;
/// The free top that each arena of a gateway keeps. With the low value, each batch's buffers are faulted in anew, and
/// with the high one a dozen arenas would each keep their peak.
const LOW_TRIM_THRESHOLD_BYTES: i32 = 1 << 20;
const HIGH_TRIM_THRESHOLD_BYTES: i32 = 16 << 20;
/// A gateway that takes this many page faults between two trims has the high threshold for `HIGH_THRESHOLD_PERIOD`.
const MIN_CHURN_FAULT_COUNT: u64 = 4_000;
const HIGH_THRESHOLD_PERIOD: Duration = Duration::from_secs(60);
/// A gateway that uses this many cores is trimmed only once per `BUSY_TRIM_INTERVAL`, or after its peak has grown by
/// `MIN_BUSY_GROWTH_KIB`. A trim locks each thread's arena for up to 30 ms, and releases pages that the next batches
/// need. See `journal/gateway-game-load.md`.
const MIN_BUSY_CORES: f64 = 0.05;
const BUSY_TRIM_INTERVAL: Duration = Duration::from_secs(30);
const MIN_BUSY_GROWTH_KIB: i64 = 64 << 10;

/// glibc reads it when a process starts. `mallopt` cannot configure the thread cache.
pub const TUNABLES_VARIABLE: &str = "GLIBC_TUNABLES";
/// By default each thread's cache fills with up to 448 freed chunks, whose pages no trim releases. A validator's
/// CPU time is the same without it. See `journal/long-runs.md`.
const THREAD_CACHE_TUNABLE: &str = "glibc.malloc.tcache_count=0";

/// A node's `TUNABLES_VARIABLE`. The `inherited` settings come last, so they take precedence.
pub fn build_heap_tunables(identity: Peer, inherited: Option<OsString>) -> OsString {
    let own = matches!(identity, Peer::Validator(_)).then(|| THREAD_CACHE_TUNABLE.into());
    own.into_iter().chain(inherited).collect::<Vec<_>>().join(OsStr::new(":"))
}

/// Appends a comma to the value of `glibc.cpu.hwcaps` that child processes inherit. The loader of glibc 2.36 reads beyond
/// a value without one, and under gVisor it then crashes. Call this before the process has a second thread.
#[allow(unsafe_code)]
pub fn terminate_hwcaps_tunable() {
    let Ok(tunables) = std::env::var(TUNABLES_VARIABLE) else { return };
    let settings = tunables.split(':').map(|setting| {
        let needs_comma = setting.starts_with("glibc.cpu.hwcaps=") && !setting.ends_with(',');
        format!("{setting}{}", if needs_comma { "," } else { "" })
    });
    // SAFETY: no other thread exists that could read the environment.
    unsafe { std::env::set_var(TUNABLES_VARIABLE, Vec::from_iter(settings).join(":")) };
}

static ARE_TRIMS_SUSPENDED: AtomicBool = AtomicBool::new(false);

/// For a leader, whose next batch would fault the released pages in again. Explicit calls of [`trim_heap`] still act.
pub fn suspend_trims(is_suspended: bool) {
    ARE_TRIMS_SUSPENDED.store(is_suspended, Ordering::Relaxed);
}

/// A process's totals up to `time`.
#[derive(Clone, Copy)]
struct UsageSample {
    time: Instant,
    cpu_time: Duration,
    peak_resident_kib: i64,
}

pub(crate) struct HeapTrimmer {
    /// Whether a burst of growth is trimmed early. A gateway's heap grows and shrinks with each batch.
    trims_bursts: bool,
    is_gateway: bool,
    high_threshold_end: Instant,
    next_trim_time: Instant,
    trimmed_fault_count: u64,
    /// The growth before the last trim may have been in use then, and freed since.
    had_grown: bool,
    /// From when a trim was last due, with the peak at the last one that took place.
    previous_usage: UsageSample,
    confirmed_trim_time: Instant,
}

impl HeapTrimmer {
    pub fn new(identity: Peer) -> Self {
        Self {
            trims_bursts: matches!(identity, Peer::Validator(_)),
            is_gateway: matches!(identity, Peer::Producer(_)),
            high_threshold_end: Instant::now(),
            // All validators start together, and should not all trim during one block.
            next_trim_time: Instant::now() + TRIM_INTERVAL.mul_f64(rand::random()),
            trimmed_fault_count: 0,
            had_grown: false,
            confirmed_trim_time: Instant::now(),
            previous_usage: UsageSample {
                time: Instant::now(),
                cpu_time: Duration::ZERO,
                peak_resident_kib: 0,
            },
        }
    }

    pub fn trim_if_due(&mut self) {
        if ARE_TRIMS_SUSPENDED.load(Ordering::Relaxed) {
            return;
        }
        let Ok(usage) = getrusage(UsageWho::RUSAGE_SELF) else { return };
        let now = Instant::now();
        if !self.poll_trim(now, usage.minor_page_faults() as u64) {
            return;
        }
        if self.is_gateway {
            let cpu_time =
                Duration::from_micros((usage.user_time() + usage.system_time()).num_microseconds() as u64);
            let is_confirmed =
                self.confirm_trim(UsageSample { time: now, cpu_time, peak_resident_kib: usage.max_rss() });
            // A trim of an overloaded gateway's heap takes long, and the calling thread times the commits.
            let threshold_bytes = self.get_trim_threshold(now);
            tokio::task::spawn_blocking(move || {
                set_trim_threshold(threshold_bytes);
                if is_confirmed {
                    trim_heap();
                }
            });
        } else {
            trim_heap();
        }
    }

    /// Returns whether to trim now. `fault_count` is the process's total.
    fn poll_trim(&mut self, now: Instant, fault_count: u64) -> bool {
        let new_fault_count = fault_count.saturating_sub(self.trimmed_fault_count);
        let has_grown = new_fault_count > MAX_STEADY_FAULT_COUNT;
        let is_churn_new = new_fault_count >= MIN_CHURN_FAULT_COUNT && now >= self.high_threshold_end;
        if is_churn_new {
            self.high_threshold_end = now + HIGH_THRESHOLD_PERIOD;
        }
        let is_due = (now >= self.next_trim_time && (has_grown || self.had_grown))
            || is_churn_new
            || (self.trims_bursts && new_fault_count >= MIN_BURST_FAULT_COUNT);
        if is_due {
            (self.next_trim_time, self.trimmed_fault_count, self.had_grown) =
                (now + TRIM_INTERVAL, fault_count, has_grown);
        }
        is_due
    }

    /// Returns whether a gateway's due trim takes place. Otherwise it is due again after the interval.
    fn confirm_trim(&mut self, usage: UsageSample) -> bool {
        let previous = std::mem::replace(&mut self.previous_usage, usage);
        let is_deferred = usage.cpu_time - previous.cpu_time
            > (usage.time - previous.time).mul_f64(MIN_BUSY_CORES)
            && usage.peak_resident_kib < previous.peak_resident_kib + MIN_BUSY_GROWTH_KIB
            && usage.time < self.confirmed_trim_time + BUSY_TRIM_INTERVAL;
        if is_deferred {
            (self.previous_usage.peak_resident_kib, self.had_grown) = (previous.peak_resident_kib, true);
        } else {
            self.confirmed_trim_time = usage.time;
        }
        !is_deferred
    }

    fn get_trim_threshold(&self, now: Instant) -> i32 {
        if now < self.high_threshold_end { HIGH_TRIM_THRESHOLD_BYTES } else { LOW_TRIM_THRESHOLD_BYTES }
    }
}

#[allow(unsafe_code)]
fn set_trim_threshold(byte_count: i32) {
    // SAFETY: this stores one word under the main arena's lock. `free` works with the old and with the new value.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::mallopt(libc::M_TRIM_THRESHOLD, byte_count);
    }
}

/// For the end of a burst of allocations that will not recur soon.
#[allow(unsafe_code)]
pub fn trim_heap() {
    // SAFETY: `malloc_trim` has no preconditions, takes the arena locks and touches only free chunks.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::malloc_trim(0);
    }
}

/// `malloc_trim` releases the free top of the main arena only, so this bounds that of the threads' arenas.
#[cfg(target_env = "gnu")]
pub(crate) fn configure_heap(identity: Peer) {
    let parameters: &[_] = match identity {
        // Its threads seldom allocate at the same time, and each arena would keep its own free pages. Only
        // `HeapTrimmer` returns pages, or an epoch's blocks and a leader's batches would be faulted in anew.
        // Fast bins would be merged at each large allocation, which touches their cold neighbors.
        Peer::Validator(_) => &[
            (libc::M_ARENA_MAX, 1),
            (libc::M_TRIM_THRESHOLD, 16 << 20),
            (libc::M_MMAP_THRESHOLD, 4 << 20),
            (libc::M_MXFAST, 0),
        ],
        // By default the trim threshold rises for good to twice the largest freed buffer. Fixing it also
        // fixes the mmap threshold, which gets the maximum that it would otherwise rise to.
        Peer::Producer(_) => {
            &[(libc::M_TRIM_THRESHOLD, LOW_TRIM_THRESHOLD_BYTES), (libc::M_MMAP_THRESHOLD, 32 << 20)]
        }
        Peer::Operator(_) => &[],
    };
    set_heap_parameters(parameters);
}

/// Several threads run the checker in turn, and each arena would keep its own peak. Its large tables stay mapped.
pub fn configure_supervisor_heap() {
    #[cfg(target_env = "gnu")]
    set_heap_parameters(&[
        (libc::M_ARENA_MAX, 1),
        (libc::M_MMAP_THRESHOLD, 1 << 20),
        (libc::M_TRIM_THRESHOLD, 2 << 20),
    ]);
}

#[cfg(target_env = "gnu")]
fn set_heap_parameters(parameters: &[(libc::c_int, libc::c_int)]) {
    for &(parameter, value) in parameters {
        // SAFETY: the process has not started another thread yet, and the values are within glibc's limits.
        #[allow(unsafe_code)]
        unsafe {
            libc::mallopt(parameter, value);
        }
    }
}

#[cfg(test)]
mod tests {
    use wildgate_types::{ProducerId, ValidatorIndex};

    use super::*;

    #[test]
    fn trims_after_growth_and_once_more_but_never_a_steady_heap() {
        let (mut trimmer, start_time) =
            (HeapTrimmer::new(Peer::Validator(ValidatorIndex(0))), Instant::now());
        let polls = [(0, 1_000), (0, 1_001), (1, 1_010), (2, 1_020), (3, 1_030), (4, 1_120)];
        let trims = polls.map(|(interval_count, fault_count)| {
            trimmer.poll_trim(start_time + TRIM_INTERVAL * interval_count, fault_count)
        });
        assert_eq!(trims, [true, false, true, false, false, true]);
    }

    #[test]
    fn busy_gateway_is_trimmed_only_after_growth_or_a_long_interval_or_once_its_load_has_ended() {
        let mut trimmer = HeapTrimmer::new(Peer::Producer(ProducerId(0)));
        let mut usage = trimmer.previous_usage;
        let samples = [
            (4, 0.02, 40),
            (4, 0.2, 80),
            (4, 2.0, 110),
            (4, 2.0, 150),
            (26, 0.2, 150),
            (4, 0.2, 160),
            (4, 0.0, 160),
        ];
        let trims = samples.map(|(elapsed_s, cores, peak_mib)| {
            usage.time += Duration::from_secs(elapsed_s);
            usage.cpu_time += Duration::from_secs(elapsed_s).mul_f64(cores);
            usage.peak_resident_kib = peak_mib << 10;
            trimmer.poll_trim(usage.time, 100 * peak_mib as u64) && trimmer.confirm_trim(usage)
        });
        assert_eq!(trims, [true, false, true, false, true, false, true]);
    }

    #[test]
    fn only_a_validator_has_no_thread_cache_and_inherited_tunables_come_last() {
        let validator = Peer::Validator(ValidatorIndex(0));
        assert_eq!(build_heap_tunables(validator, None), "glibc.malloc.tcache_count=0");
        assert_eq!(build_heap_tunables(validator, Some("a=1".into())), "glibc.malloc.tcache_count=0:a=1");
        assert_eq!(build_heap_tunables(Peer::Producer(ProducerId(0)), Some("a=1".into())), "a=1");
    }

    #[test]
    fn gateway_keeps_free_pages_only_for_a_period_after_heavy_churn() {
        let (mut trimmer, start_time) = (HeapTrimmer::new(Peer::Producer(ProducerId(0))), Instant::now());
        let polls = [(5, 1_000), (6, 9_000), (65, 10_000), (70, 11_000)];
        let thresholds = polls.map(|(elapsed_s, fault_count)| {
            let now = start_time + Duration::from_secs(elapsed_s);
            assert!(trimmer.poll_trim(now, fault_count));
            trimmer.get_trim_threshold(now) >> 20
        });
        assert_eq!(thresholds, [1, 16, 16, 1]);
    }
}
