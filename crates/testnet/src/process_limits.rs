//! The cores and the file descriptors that a process, and the children that it starts, may use.

use anyhow::{Context, Result, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::thread::CpuSet;

/// Two listeners, the control channel and a pidfd.
const DESCRIPTORS_PER_NODE: usize = 4;
const SPARE_DESCRIPTOR_COUNT: usize = 64;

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

/// Grows the process's descriptor table ahead of a burst of connections. Call it before the process has
/// other threads: with them, each doubling blocks for an RCU grace period, which takes 20 to 60 ms.
pub fn reserve_descriptor_table() -> Result<()> {
    /// Costs 256 KiB of kernel memory.
    const MAX_RESERVED_COUNT: u64 = 1 << 15;
    let count = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(MAX_RESERVED_COUNT);
    let descriptor = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), count as i32 - 1);
    descriptor.map(drop).with_context(|| format!("cannot reserve {count} file descriptors"))
}

pub(crate) fn check_descriptor_limit(local_node_count: usize, validator_count: usize) -> Result<()> {
    // A validator may have a connection in each direction to every other.
    let required =
        (DESCRIPTORS_PER_NODE * local_node_count).max(2 * validator_count) + SPARE_DESCRIPTOR_COUNT;
    let hard_limit = getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX);
    ensure!(
        hard_limit >= required as u64,
        "the hard limit on open files (ulimit -Hn) is {hard_limit}; {validator_count} validators need at least {required}"
    );
    Ok(())
}
