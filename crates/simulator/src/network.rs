//! The clock, the event queue and the links between endpoints.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::rc::Rc;
use std::time::Duration;

use rand::Rng;
use wildgate_consensus::Input;
use wildgate_types::Message;

use crate::Generator;
use crate::throttle::Delivery;

/// A process: first the validators by index, then the twins, the producers and the operators.
pub type ProcessIndex = usize;

/// Independent faults of each message.
#[derive(Clone, Copy, Debug, Default)]
pub struct Noise {
    pub loss_probability: f64,
    pub duplication_probability: f64,
    pub delay_probability: f64,
    /// The upper bound of a delay, which also reorders messages.
    pub max_delay: Duration,
}

/// Applies on arrival, so it also cuts the messages in flight.
#[derive(Clone, Debug, Default)]
pub struct Partition {
    /// By endpoint. Endpoints beyond the end reach, and are reached by, all groups.
    pub groups: Vec<u8>,
    /// Drops only what a group sends to a lower one.
    pub is_one_way: bool,
}

impl Partition {
    pub(crate) fn is_link_open(&self, sender: ProcessIndex, recipient: ProcessIndex) -> bool {
        let groups = self.groups.get(sender).zip(self.groups.get(recipient));
        groups.is_none_or(|(from, to)| from == to || (self.is_one_way && from < to))
    }
}

pub(crate) enum ScheduledEvent {
    Delivery(Delivery),
    /// A process reads the messages that its rate limits have held.
    ThrottleRetry,
    Input(Box<Input>),
    Timer,
    /// A validator without a machine ends its group commit.
    Fsync,
    /// The load generator sends a request to a producer.
    Request,
    /// A thread's computation or fsync ends.
    Resume,
}

pub(crate) struct SimulatedNetwork {
    pub now: Duration,
    pub noise: Noise,
    pub partition: Partition,
    /// By endpoint: added to the latency of what it sends.
    pub send_delays: Vec<Duration>,
    /// By sender and recipient: added likewise.
    pub link_delays: BTreeMap<(ProcessIndex, ProcessIndex), Duration>,
    /// By endpoint: it handles no event before this time.
    pub resume_times: Vec<Duration>,
    /// A link's latency is the sum for its two endpoints, so it keeps the order of undelayed messages.
    latencies: Vec<Duration>,
    /// The time in nanoseconds, a sequence number that breaks ties, and an index into `slots`.
    queue: BinaryHeap<Reverse<(u64, u64, usize)>>,
    slots: Vec<Option<(ProcessIndex, ScheduledEvent)>>,
    free_slots: Vec<usize>,
    sequence: u64,
}

impl SimulatedNetwork {
    pub fn new(latencies: Vec<Duration>) -> Self {
        Self {
            now: Duration::ZERO,
            noise: Noise::default(),
            partition: Partition::default(),
            send_delays: vec![Duration::ZERO; latencies.len()],
            link_delays: BTreeMap::new(),
            resume_times: vec![Duration::ZERO; latencies.len()],
            latencies,
            queue: BinaryHeap::new(),
            slots: Vec::new(),
            free_slots: Vec::new(),
            sequence: 0,
        }
    }

    pub fn schedule_event(&mut self, time: Duration, recipient: ProcessIndex, event: ScheduledEvent) {
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some((recipient, event));
        self.sequence += 1;
        self.queue.push(Reverse((time.max(self.now).as_nanos() as u64, self.sequence, slot)));
    }

    pub fn send_message(
        &mut self,
        generator: &mut Generator,
        sender: ProcessIndex,
        recipient: ProcessIndex,
        message: &Rc<Message>,
    ) {
        let noise = self.noise;
        let mut is_drawn = |probability: f64| probability > 0.0 && generator.random_bool(probability);
        let copy_count = usize::from(!is_drawn(noise.loss_probability))
            + usize::from(is_drawn(noise.duplication_probability));
        for _ in 0..copy_count {
            let mut time =
                self.now + self.send_delays[sender] + self.latencies[sender] + self.latencies[recipient];
            time += self.link_delays.get(&(sender, recipient)).copied().unwrap_or_default();
            if noise.delay_probability > 0.0 && generator.random_bool(noise.delay_probability) {
                time += generator.random_range(Duration::ZERO..=noise.max_delay);
            }
            self.schedule_event(
                time,
                recipient,
                ScheduledEvent::Delivery(Delivery { sender, send_time: self.now, message: message.clone() }),
            );
        }
    }

    /// Advances the clock to the next event, or to `end_time` if there is none until then.
    pub fn pop_event(&mut self, end_time: Duration) -> Option<(ProcessIndex, ScheduledEvent)> {
        let next = self.queue.peek().map(|&Reverse((time, _, slot))| (Duration::from_nanos(time), slot));
        let Some((time, slot)) = next.filter(|(time, _)| *time <= end_time) else {
            self.now = end_time;
            return None;
        };
        self.queue.pop();
        self.now = time;
        self.free_slots.push(slot);
        self.slots[slot].take()
    }
}
