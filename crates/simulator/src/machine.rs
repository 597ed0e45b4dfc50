//! The cores and the disk that all simulated threads share.
//!
//! The scheduler is weighted and fair, without preemption inside a time slice. The network is one session, and
//! the busy neighbors are another. Linux's autogroup scheduling divides contended cores equally between those.
//! `ThreadEffect` is what a thread does between computations, such as sending a message.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::num::NonZeroU32;
use std::time::Duration;

use crate::{CostTable, Operation};

const TIME_SLICE: Duration = Duration::from_millis(3);
/// Linux's scheduling weight for the nice value 0.
pub(crate) const DEFAULT_WEIGHT: u32 = 1_024;
/// The weight for the nice value 14, at which validators run while they do not lead.
pub(crate) const FOLLOWER_WEIGHT: u32 = 45;
/// Marks a thread with Linux's idle policy, which gets a core only while no other wants one.
pub(crate) const IDLE_WEIGHT: u32 = 3;
/// Stands for the preemption of such a thread.
const IDLE_TIME_SLICE: Duration = Duration::from_micros(200);
/// How long an fsync blocks on a disk with no queue.
const SYNC_LATENCY: Duration = Duration::from_micros(400);
/// The data, the file size and a share of the file system's journal commit.
const DISK_OPERATIONS_PER_SYNC: f64 = 2.7;

#[derive(Clone, Copy, Debug)]
pub struct MachineConfig {
    pub core_count: usize,
    /// Threads of other programs that are always runnable.
    pub busy_neighbor_count: usize,
    /// `None` is a disk without a limit.
    pub disk_operations_per_s: Option<NonZeroU32>,
    pub costs: CostTable,
}

pub(crate) type ThreadIndex = usize;

pub(crate) enum Step<ThreadEffect> {
    Compute(Duration),
    /// Blocks the thread until the disk has completed an fsync, and then for this further time.
    Sync(Duration),
    Apply(ThreadEffect),
}

/// What a thread that has a core does next.
pub(crate) enum Action<ThreadEffect> {
    Apply(ThreadEffect),
    /// The caller must call `Machine::resume_thread` at this time.
    ResumeAt(Duration),
    /// The thread has no steps left. The caller adds some, or calls `Machine::suspend_thread`.
    Finish,
    /// The thread's time slice has ended, and it is in the run queue.
    Yield,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ThreadState {
    Idle,
    Runnable,
    Running { slice_end: Duration },
    Syncing,
}

struct Thread<ThreadEffect> {
    weight: u32,
    state: ThreadState,
    /// CPU time divided by the weight. The lowest runs first.
    virtual_time: Duration,
    cpu_time: Duration,
    steps: VecDeque<Step<ThreadEffect>>,
}

pub(crate) struct Machine<ThreadEffect> {
    config: MachineConfig,
    threads: Vec<Thread<ThreadEffect>>,
    idle_core_count: usize,
    /// The neighbors that have no core. Their threads follow those of the network.
    waiting_neighbors: VecDeque<ThreadIndex>,
    /// The network's CPU time minus that of the neighbors, in nanoseconds. The session that has had less runs first.
    network_lead_ns: i64,
    /// The network's runnable threads: the virtual time, a sequence number that breaks ties, and the thread.
    run_queue: BinaryHeap<Reverse<(Duration, u64, ThreadIndex)>>,
    /// The runnable threads of `IDLE_WEIGHT`.
    idle_queue: VecDeque<ThreadIndex>,
    sequence: u64,
    /// The highest virtual time at which a thread got a core. An idle thread saves up no credit below it.
    virtual_time: Duration,
    disk_idle_time: Duration,
}

impl<ThreadEffect> Machine<ThreadEffect> {
    /// Creates one idle thread for each of `weights`, and after those the busy neighbors.
    pub fn new(config: MachineConfig, weights: &[u32]) -> Self {
        let create_thread = |weight| Thread {
            weight,
            state: ThreadState::Idle,
            virtual_time: Duration::ZERO,
            cpu_time: Duration::ZERO,
            steps: VecDeque::new(),
        };
        let neighbor_weights = std::iter::repeat_n(DEFAULT_WEIGHT, config.busy_neighbor_count);
        let mut machine = Self {
            config,
            threads: weights.iter().copied().chain(neighbor_weights).map(create_thread).collect(),
            idle_core_count: config.core_count,
            waiting_neighbors: VecDeque::new(),
            network_lead_ns: 0,
            run_queue: BinaryHeap::new(),
            idle_queue: VecDeque::new(),
            sequence: 0,
            virtual_time: Duration::ZERO,
            disk_idle_time: Duration::ZERO,
        };
        for index in weights.len()..machine.threads.len() {
            machine.push_step(index, Step::Compute(Duration::MAX));
        }
        machine
    }

    pub fn get_cpu_time(&self, index: ThreadIndex) -> Duration {
        self.threads[index].cpu_time
    }

    pub fn set_weight(&mut self, index: ThreadIndex, weight: u32) {
        self.threads[index].weight = weight;
    }

    pub fn push_step(&mut self, index: ThreadIndex, step: Step<ThreadEffect>) {
        self.threads[index].steps.push_back(step);
        self.wake_thread(index);
    }

    pub fn discard_steps(&mut self, index: ThreadIndex) {
        self.threads[index].steps.clear();
    }

    /// Does nothing unless the thread is idle.
    pub fn wake_thread(&mut self, index: ThreadIndex) {
        let thread = &mut self.threads[index];
        if thread.state == ThreadState::Idle {
            thread.virtual_time = thread.virtual_time.max(self.virtual_time);
            thread.steps.push_front(Step::Compute(self.config.costs.get_cost(Operation::Wakeup)));
            self.enqueue_thread(index);
        }
    }

    fn is_neighbor(&self, index: ThreadIndex) -> bool {
        index >= self.threads.len() - self.config.busy_neighbor_count
    }

    /// A session that needs no core saves up credit for at most one time slice per core.
    fn charge_session(&mut self, index: ThreadIndex, duration: Duration) {
        let max_lead_ns = (TIME_SLICE * self.config.core_count as u32).as_nanos() as i64;
        let change_ns = duration.as_nanos() as i64 * if self.is_neighbor(index) { -1 } else { 1 };
        self.network_lead_ns = (self.network_lead_ns + change_ns).clamp(-max_lead_ns, max_lead_ns);
    }

    fn pop_runnable_thread(&mut self) -> Option<ThreadIndex> {
        if (self.network_lead_ns > 0 || self.run_queue.is_empty())
            && let Some(index) = self.waiting_neighbors.pop_front()
        {
            return Some(index);
        }
        let Some(Reverse((virtual_time, _, index))) = self.run_queue.pop() else {
            return self.idle_queue.pop_front();
        };
        self.virtual_time = self.virtual_time.max(virtual_time);
        Some(index)
    }

    fn enqueue_thread(&mut self, index: ThreadIndex) {
        self.threads[index].state = ThreadState::Runnable;
        if self.is_neighbor(index) {
            return self.waiting_neighbors.push_back(index);
        }
        if self.threads[index].weight == IDLE_WEIGHT {
            return self.idle_queue.push_back(index);
        }
        self.sequence += 1;
        self.run_queue.push(Reverse((self.threads[index].virtual_time, self.sequence, index)));
    }

    /// Gives an idle core to the next runnable thread.
    pub fn dispatch_thread(&mut self, now: Duration) -> Option<ThreadIndex> {
        if self.idle_core_count == 0 {
            return None;
        }
        let index = self.pop_runnable_thread()?;
        self.idle_core_count -= 1;
        let slice = if self.threads[index].weight == IDLE_WEIGHT { IDLE_TIME_SLICE } else { TIME_SLICE };
        self.threads[index].state = ThreadState::Running { slice_end: now + slice };
        Some(index)
    }

    /// Ends a computation or an fsync. Returns whether the thread has a core.
    pub fn resume_thread(&mut self, index: ThreadIndex) -> bool {
        if self.threads[index].state != ThreadState::Syncing {
            return true;
        }
        self.threads[index].state = ThreadState::Idle;
        self.wake_thread(index);
        false
    }

    /// Takes the core from a running thread.
    pub fn suspend_thread(&mut self, index: ThreadIndex) {
        self.threads[index].state = ThreadState::Idle;
        self.idle_core_count += 1;
    }

    /// The thread must have a core.
    pub fn take_action(&mut self, index: ThreadIndex, now: Duration) -> Action<ThreadEffect> {
        match self.threads[index].steps.pop_front() {
            None => Action::Finish,
            Some(Step::Apply(effect)) => Action::Apply(effect),
            Some(Step::Compute(cost)) => self.start_computation(index, now, cost),
            Some(Step::Sync(delay)) => self.start_sync(index, now, delay),
        }
    }

    fn start_computation(
        &mut self,
        index: ThreadIndex,
        now: Duration,
        cost: Duration,
    ) -> Action<ThreadEffect> {
        let thread = &mut self.threads[index];
        let ThreadState::Running { slice_end } = thread.state else {
            unreachable!("thread {index} has a core")
        };
        let duration = cost.min(slice_end - now);
        if duration < cost {
            thread.steps.push_front(Step::Compute(cost - duration));
        }
        if now == slice_end {
            self.idle_core_count += 1;
            self.enqueue_thread(index);
            return Action::Yield;
        }
        thread.cpu_time += duration;
        thread.virtual_time += duration * DEFAULT_WEIGHT / thread.weight;
        self.charge_session(index, duration);
        Action::ResumeAt(now + duration)
    }

    fn start_sync(&mut self, index: ThreadIndex, now: Duration, delay: Duration) -> Action<ThreadEffect> {
        let service_time = self.config.disk_operations_per_s.map_or(Duration::ZERO, |rate| {
            Duration::from_secs_f64(DISK_OPERATIONS_PER_SYNC / f64::from(rate.get()))
        });
        self.disk_idle_time = self.disk_idle_time.max(now) + service_time;
        self.threads[index].state = ThreadState::Syncing;
        self.idle_core_count += 1;
        Action::ResumeAt(self.disk_idle_time.max(now + SYNC_LATENCY) + delay)
    }
}
