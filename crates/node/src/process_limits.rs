//! The cores, threads, file descriptors and ports that a process, and the children that it starts, may use.

use std::ops::RangeInclusive;
use std::panic::PanicHookInfo;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::thread::CpuSet;
use tokio::runtime::Handle;

/// Restricts the calling thread, and the threads and processes that it starts later.
pub fn pin_to_cores(cores: &[usize]) -> Result<()> {
    let mut set = CpuSet::new();
    for &core in cores {
        ensure!(core < CpuSet::MAX_CPU, "core {core} is out of range; expected 0 to {}", CpuSet::MAX_CPU - 1);
        set.set(core);
    }
    rustix::thread::sched_setaffinity(None, &set).with_context(|| format!("cannot run on cores {cores:?}"))
}

/// Raises the soft limit on open files to the hard limit. Child processes inherit it.
pub fn raise_descriptor_limit() -> Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })
        .context("cannot raise the limit on open files")
}

/// The ports that the kernel gives to outgoing connections. Linux's default, in a sandbox that hides them.
pub fn read_ephemeral_ports() -> RangeInclusive<u16> {
    let read_range = || {
        let text = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
        let (first, last) = text.trim().split_once(char::is_whitespace)?;
        Some(first.parse().ok()?..=last.parse().ok()?)
    };
    read_range().unwrap_or(32_768..=60_999)
}

/// What a process reserves for the connections of HTTP clients.
pub const CLIENT_DESCRIPTOR_COUNT: usize = 1 << 15;

/// Grows the process's descriptor table ahead of a burst of connections. Call it before the process has
/// other threads: with them, each doubling blocks for an RCU grace period, which takes 20 to 60 ms.
/// Each descriptor of `count` costs 8 bytes of kernel memory.
pub fn reserve_descriptor_table(count: usize) -> Result<()> {
    let count = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(count as u64);
    let descriptor = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), count as i32 - 1);
    descriptor.map(drop).with_context(|| format!("cannot reserve {count} file descriptors"))
}

/// Every process of a network raises its soft limit to this.
fn get_descriptor_limit() -> usize {
    getrlimit(Resource::Nofile).maximum.map_or(usize::MAX, |limit| limit as usize)
}

pub fn check_descriptor_limit(required_count: usize, validator_count: u16) -> Result<()> {
    let limit = get_descriptor_limit();
    ensure!(
        limit >= required_count,
        "the hard limit on open files (ulimit -Hn) is {limit}; {validator_count} validators need at least {required_count}"
    );
    Ok(())
}

/// What is left for clients. `required_count` has enough slack for the minimum.
pub fn count_free_descriptors(required_count: usize) -> usize {
    const MIN_FREE_COUNT: usize = 16;
    get_descriptor_limit().saturating_sub(required_count).max(MIN_FREE_COUNT)
}

/// The `thread_keep_alive` that `start_blocking_thread` requires.
pub const BLOCKING_THREAD_KEEP_ALIVE: Duration = Duration::MAX;

/// At the limit on threads, `spawn_blocking` queues its work if the runtime has a blocking thread, and panics otherwise.
/// The thread inherits the caller's priority.
pub fn start_blocking_thread(runtime: &Handle) {
    runtime.spawn_blocking(|| {});
}

/// The text of `EAGAIN`, with which `fork` and `pthread_create` fail at the limit on processes and threads.
const PROCESS_LIMIT_ERROR: &str = "Resource temporarily unavailable";

/// Appends the remedy if `message` reports that limit.
pub fn explain_process_limit(message: String) -> String {
    const REMEDY: &str =
        "; raise the limit on processes and threads (`ulimit -u`, or a container's pids.max)";
    if message.contains(PROCESS_LIMIT_ERROR) && !message.contains(REMEDY) {
        message + REMEDY
    } else {
        message
    }
}

/// Tokio, Rayon and the standard library panic if they cannot start a thread. Returns that cause as an error message.
pub fn describe_thread_failure(panic: &PanicHookInfo<'_>) -> Option<String> {
    let is_thread_failure = panic.payload_as_str()?.contains(PROCESS_LIMIT_ERROR);
    is_thread_failure.then(|| format!("cannot start a thread: {PROCESS_LIMIT_ERROR}"))
}
