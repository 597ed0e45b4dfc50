//! Prepares this process to generate load.

use anyhow::{Result, bail, ensure};
use rustix::process::{Pid, Resource, getrlimit};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// About the number of a host's ephemeral ports.
const MAX_CONNECTION_COUNT: u64 = 28_000;
/// Linux gives `connect` the even ephemeral ports first. Once those are taken, each call scans them all.
const MAX_REQUEST_LIMIT: u64 = 12_000;
const MIN_REQUEST_LIMIT: u64 = 500;

/// CPU indexes, written as for `taskset -c`: `0-3,8`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CoreList(pub Vec<usize>);

impl std::str::FromStr for CoreList {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut cores = Vec::new();
        for range in text.split(',') {
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            match (first.trim().parse::<usize>(), last.trim().parse()) {
                (Ok(first), Ok(last)) if first <= last && last < CpuSet::MAX_CPU => {
                    cores.extend(first..=last)
                }
                _ => return Err(format!("{range:?} is not a CPU index or an ascending range, as in 0-3,8")),
            }
        }
        Ok(Self(cores))
    }
}

/// Keeps the threads that this one creates off `network_cores`.
pub(crate) fn leave_cores(network_cores: &[usize]) -> Result<()> {
    let mut cores = sched_getaffinity(None)?;
    network_cores.iter().for_each(|core| cores.unset(*core));
    ensure!(cores.count() > 0, "--cores {network_cores:?} leaves no CPU for the load generator");
    Ok(sched_setaffinity(None, &cores)?)
}

/// Runs `action`, and the processes that it starts, on `cores`; if that is empty, on this thread's.
pub(crate) fn run_on_cores<T: Send>(cores: &[usize], action: impl FnOnce() -> T + Send) -> Result<T> {
    let run_action = || {
        if !cores.is_empty() {
            wildgate_node::pin_to_cores(cores)?;
        }
        Ok(action())
    };
    std::thread::scope(|scope| scope.spawn(run_action).join().expect("the action does not panic"))
}

/// `--cores` does not move a running network, whose figures would then pass for those of fewer cores.
pub(crate) fn check_network_cores(pids: &[u32], cores: &[usize]) -> Result<()> {
    for &pid in pids.iter().filter(|_| !cores.is_empty()) {
        // A fault may have killed the process.
        let Ok(allowed) = sched_getaffinity(Pid::from_raw(pid.cast_signed())) else { continue };
        if let Some(core) = (0..CpuSet::MAX_CPU).find(|core| allowed.is_set(*core) && !cores.contains(core)) {
            bail!(
                "--cores is {cores:?}, but pid {pid} of the running network may use core {core}; start it under `taskset`"
            );
        }
    }
    Ok(())
}

/// The requests that may be in flight, besides one connection for each of `client_count` clients.
/// Without descriptors, the generator's own connection failures would be measured as latency.
pub(crate) fn compute_request_limit(client_count: u32) -> Result<usize> {
    let limit = getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX);
    // A quarter stays free for files, and for connections that a pool opens and then does not need.
    let request_limit = (limit.min(MAX_CONNECTION_COUNT) / 4 * 3).saturating_sub(client_count.into());
    ensure!(
        request_limit >= u64::from(client_count).max(MIN_REQUEST_LIMIT),
        "the hard limit on open files (ulimit -Hn) is {limit}, which is too low for {client_count} clients"
    );
    Ok(request_limit.min(MAX_REQUEST_LIMIT) as usize)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn action_runs_on_the_given_cores_only() {
        let allowed = sched_getaffinity(None).unwrap();
        let core = (0..CpuSet::MAX_CPU).find(|core| allowed.is_set(*core)).unwrap();
        let inner = run_on_cores(&[core], || sched_getaffinity(None).unwrap()).unwrap();
        assert!(inner.count() == 1 && inner.is_set(core));
        assert_eq!(sched_getaffinity(None).unwrap(), allowed);
    }

    #[test]
    fn running_network_must_be_within_the_stated_cores() {
        let (pids, all_cores) = ([std::process::id()], Vec::from_iter(0..CpuSet::MAX_CPU));
        check_network_cores(&pids, &[]).unwrap();
        check_network_cores(&pids, &all_cores).unwrap();
        assert!(check_network_cores(&pids, &[CpuSet::MAX_CPU - 1]).is_err());
    }

    #[test]
    fn parses_core_lists() {
        assert_eq!("0-2, 8".parse(), Ok(CoreList(vec![0, 1, 2, 8])));
        for text in ["", "3-1", "a", "0-99999999"] {
            assert!(text.parse::<CoreList>().is_err(), "{text}");
        }
    }
}
