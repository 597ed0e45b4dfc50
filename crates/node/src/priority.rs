//! The scheduling priority of threads. On Linux each thread has its own nice value.

use std::sync::LazyLock;
use std::{io, thread};

use rustix::process::{getpid, getpriority_process, setpriority_process};

#[derive(Clone, Copy, Debug)]
pub enum ThreadPriority {
    /// A gateway's reads of old records, and a beacon operator: below the writes, and above the followers, which outnumber them.
    Read,
    /// A validator while it does not lead. A gateway and a leader are on the path of every request, and at equal
    /// priority would queue for a core behind 100 followers per network. See `journal/producer-deadline.md`.
    Follower,
    /// A validator's main thread, and repairs: half a follower's weight. Lower still, a gateway's thread would starve
    /// on busy cores, and validators would turn to the far more expensive repair from peers.
    Service,
    /// Work that may wait for spare CPU time.
    Background,
}

/// The main thread's nice value before any call of `lower_thread_priority`.
static INITIAL_NICE_VALUE: LazyLock<i32> = LazyLock::new(|| getpriority_process(Some(getpid())).unwrap_or(0));

/// Sets the calling thread's priority relative to the process's initial one, so a thread that inherited a lowered
/// one is not lowered twice. Raising it again would need a privilege.
pub fn lower_thread_priority(priority: ThreadPriority) {
    let increment = match priority {
        ThreadPriority::Read => 9,
        ThreadPriority::Follower => 14,
        ThreadPriority::Service => 17,
        ThreadPriority::Background => 19,
    };
    // The priority affects only latency, so a sandbox that forbids the call must not stop the node.
    let _ = setpriority_process(None, *INITIAL_NICE_VALUE + increment);
}

/// Blocks the caller while `work` runs on spare CPU time. At the normal priority, the bulk work of several
/// nodes that start together times out honest leaders. See `journal/long-runs.md`.
pub fn run_at_low_priority<T: Send>(work: impl FnOnce() -> T + Send) -> io::Result<T> {
    run_at_priority("background", ThreadPriority::Background, work)
}

/// Runs `work` on a thread called `name`. The calling thread keeps its priority, and waits.
pub fn run_at_priority<T: Send>(
    name: &str,
    priority: ThreadPriority,
    work: impl FnOnce() -> T + Send,
) -> io::Result<T> {
    let run_work = || {
        lower_thread_priority(priority);
        work()
    };
    thread::scope(|scope| {
        let handle = thread::Builder::new().name(name.to_owned()).spawn_scoped(scope, run_work)?;
        Ok(handle.join().expect("a panic ends the process"))
    })
}

/// Keeps the calling thread, and those that it starts, from preempting the running one when they wake. Otherwise
/// each follower that a leader wakes interrupts the leader's broadcast, and on a busy machine the leader then waits
/// for a time slice of another process. See `journal/validator-hot-path.md`.
pub(crate) fn disable_wakeup_preemption() {
    set_scheduling_policy(libc::SCHED_BATCH);
}

/// Makes the calling thread yield its core to any other that wakes, which no nice value does. It cannot be undone.
pub fn use_idle_time_only() {
    set_scheduling_policy(libc::SCHED_IDLE);
    // A new thread would otherwise keep the core for its first time slice, which is longer than most of its work.
    thread::yield_now();
}

#[allow(unsafe_code, reason = "no safe wrapper offers sched_setscheduler")]
fn set_scheduling_policy(policy: libc::c_int) {
    // SAFETY: `sched_param` has only integer fields, and the kernel only reads it. As above, a failure is ignored.
    unsafe {
        libc::sched_setscheduler(0, policy, &std::mem::zeroed());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_inherit_the_batch_policy() {
        /// Of `/proc/*/stat`, counted from the field after the name.
        const POLICY_FIELD_INDEX: usize = 38;
        let read_policy = || {
            let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
            stat.rsplit_once(") ")
                .unwrap()
                .1
                .split(' ')
                .nth(POLICY_FIELD_INDEX)
                .unwrap()
                .parse::<i32>()
                .unwrap()
        };
        let thread = std::thread::spawn(move || {
            disable_wakeup_preemption();
            std::thread::spawn(read_policy).join().unwrap()
        });
        assert_eq!(thread.join().unwrap(), libc::SCHED_BATCH);
    }

    #[test]
    fn only_the_calling_thread_is_lowered_and_only_once() {
        let get_value = || getpriority_process(None).unwrap();
        let initial_value = get_value();
        let thread = std::thread::spawn(move || {
            lower_thread_priority(ThreadPriority::Follower);
            lower_thread_priority(ThreadPriority::Follower);
            get_value()
        });
        assert_eq!(thread.join().unwrap(), (initial_value + 14).min(19));
        assert_eq!(get_value(), initial_value);
    }
}
