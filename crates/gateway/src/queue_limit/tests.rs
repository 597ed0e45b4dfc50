//! The limit on a model of the producer's window and of chained blocks, at commit latencies from 50 ms to 5 s.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use wildgate_client::ReceiptSender;

use super::*;

const WRITE_BYTES: usize = 32 << 10;
/// In writes. The records compress to a third.
const MAX_WINDOW: usize = 3 * (16 << 20) / WRITE_BYTES;
const MIN_WINDOW: usize = MAX_WINDOW / 16;
const MAX_BLOCK: usize = MAX_WINDOW / 2;
const SEED_COUNT: u64 = 50;

#[derive(Clone, Copy, Debug)]
struct Conditions {
    /// A round of votes for an empty block. A write takes about 2.5 rounds.
    round_ms: usize,
    /// What a full block adds to its round.
    full_block_ms: usize,
}

impl Conditions {
    fn choose_randomly(rng: &mut StdRng) -> Self {
        let round_ms = (20.0 * 100f64.powf(rng.random())) as usize;
        Self { round_ms, full_block_ms: rng.random_range(150..1_500) }
    }

    /// In writes per second, with a queue that never empties.
    fn measure_capacity(self) -> f64 {
        let mut model = NetworkModel::new(self);
        let (duration_ms, write_count) = (60 * self.get_full_round_ms(), 50 * MAX_WINDOW);
        (0..write_count).for_each(|_| model.queue.push_back((0, SharedReceipt::create_channel().0)));
        model.offer_load(0.0, duration_ms).committed_count as f64 * 1_000.0 / duration_ms as f64
    }

    fn get_full_round_ms(self) -> usize {
        self.round_ms + self.full_block_ms
    }
}

#[derive(Debug, Default)]
struct Totals {
    committed_count: usize,
    refused_count: usize,
    max_latency_ms: usize,
}

/// With its admission time.
type Write = (usize, ReceiptSender);

struct NetworkModel {
    limit: QueueLimit,
    conditions: Conditions,
    time_ms: usize,
    round_end_ms: usize,
    window: usize,
    queue: VecDeque<Write>,
    /// The sent writes: those of the certified block, those of the proposed one, and the others.
    in_flight: VecDeque<Write>,
    block_sizes: [usize; 2],
    due_write_count: f64,
}

impl NetworkModel {
    fn new(conditions: Conditions) -> Self {
        Self {
            limit: QueueLimit::default(),
            conditions,
            time_ms: 0,
            round_end_ms: 0,
            window: MAX_WINDOW,
            queue: VecDeque::new(),
            in_flight: VecDeque::new(),
            block_sizes: [0; 2],
            due_write_count: 0.0,
        }
    }

    fn start_stall(&mut self, duration_ms: usize, fails_view: bool) {
        self.round_end_ms = self.round_end_ms.max(self.time_ms) + duration_ms;
        if fails_view {
            (self.window, self.block_sizes) = (MIN_WINDOW, [0; 2]);
        }
    }

    /// The leader proposes before the producer learns of the commit, and sends further writes.
    fn end_round(&mut self, totals: &mut Totals) {
        let [committed_count, certified_count] = self.block_sizes;
        let delivered_count = self.in_flight.len().min(self.window);
        let proposed_count = (delivered_count - committed_count - certified_count).min(MAX_BLOCK);
        self.block_sizes = [certified_count, proposed_count];
        for (time_ms, _) in self.in_flight.drain(..committed_count) {
            totals.max_latency_ms = totals.max_latency_ms.max(self.time_ms - time_ms);
        }
        totals.committed_count += committed_count;
        self.window = MAX_WINDOW.min(self.window + committed_count);
        let Conditions { round_ms, full_block_ms } = self.conditions;
        self.round_end_ms = self.time_ms + round_ms + full_block_ms * proposed_count / MAX_BLOCK;
    }

    fn offer_write(&mut self, totals: &mut Totals) {
        let now = Duration::from_millis(self.time_ms as u64);
        let queued_bytes = self.queue.len() * WRITE_BYTES;
        let state = QueueState { queued_bytes, has_maximum_window: self.window == MAX_WINDOW };
        if self.limit.check_queue(now, state).is_ok() {
            let (sender, receipt) = SharedReceipt::create_channel();
            self.limit.record_admission(now, WRITE_BYTES, receipt);
            self.queue.push_back((self.time_ms, sender));
        } else {
            self.limit.record_arrival(now, WRITE_BYTES);
            totals.refused_count += 1;
        }
    }

    fn offer_load(&mut self, writes_per_second: f64, duration_ms: usize) -> Totals {
        let mut totals = Totals::default();
        for _ in 0..duration_ms {
            self.time_ms += 1;
            if self.time_ms >= self.round_end_ms {
                self.end_round(&mut totals);
            }
            let sent_count = self.window.saturating_sub(self.in_flight.len()).min(self.queue.len());
            self.in_flight.extend(self.queue.drain(..sent_count));
            self.due_write_count += writes_per_second / 1_000.0;
            while self.due_write_count >= 1.0 {
                self.due_write_count -= 1.0;
                self.offer_write(&mut totals);
            }
        }
        totals
    }
}

fn check_seeds(check: impl Fn(&mut StdRng, Conditions, f64) -> Result<(), Totals>) {
    for seed in 0..SEED_COUNT {
        let mut rng = StdRng::seed_from_u64(seed);
        let conditions = Conditions::choose_randomly(&mut rng);
        if let Err(totals) = check(&mut rng, conditions, conditions.measure_capacity()) {
            panic!("seed={seed}: {conditions:?}, {totals:?}");
        }
    }
}

fn require_no_refusal(totals: Totals) -> Result<(), Totals> {
    if totals.refused_count == 0 { Ok(()) } else { Err(totals) }
}

#[test]
fn sustainable_load_is_not_refused_when_the_latency_rises() {
    check_seeds(|rng, conditions, capacity| {
        let mut model = NetworkModel::new(Conditions { round_ms: 20, full_block_ms: 150 });
        let rate = capacity * rng.random_range(0.1..0.75);
        model.offer_load(rate, 3_000);
        model.conditions = conditions;
        model.start_stall(0, rng.random());
        require_no_refusal(model.offer_load(rate, 40 * conditions.get_full_round_ms()))
    });
}

#[test]
fn outages_and_their_backlogs_cause_no_refusal() {
    check_seeds(|rng, conditions, capacity| {
        let (mut model, rate) = (NetworkModel::new(conditions), capacity * rng.random_range(0.1..0.6));
        for _ in 0..4 {
            require_no_refusal(
                model.offer_load(rate, rng.random_range(8..20) * conditions.get_full_round_ms()),
            )?;
            let outage_ms = [900, 2_000, 30_000][rng.random_range(0..3)];
            model.start_stall(outage_ms, rng.random());
            require_no_refusal(model.offer_load(rate, outage_ms))?;
        }
        require_no_refusal(model.offer_load(rate, 60_000))
    });
}

#[test]
fn overload_keeps_the_commit_rate_and_a_bounded_latency_and_ends_with_its_load() {
    check_seeds(|rng, conditions, capacity| {
        let (mut model, round_ms) = (NetworkModel::new(conditions), conditions.get_full_round_ms());
        let rate = capacity * rng.random_range(1.5..5.0);
        model.offer_load(rate, 60 * round_ms + 10_000);
        let totals = model.offer_load(rate, 60 * round_ms);
        let capacity_count = capacity * 60.0 * round_ms as f64 / 1_000.0;
        if (totals.committed_count as f64) < 0.9 * capacity_count
            || totals.max_latency_ms > 6 * round_ms + 500
        {
            return Err(totals);
        }
        model.offer_load(capacity / 2.0, 3_000);
        model.start_stall(30_000, rng.random());
        require_no_refusal(model.offer_load(capacity / 2.0, 90_000))
    });
}

#[test]
fn failed_views_do_not_suspend_the_limit() {
    check_seeds(|_, conditions, capacity| {
        let (mut model, round_ms) = (NetworkModel::new(conditions), conditions.get_full_round_ms());
        model.offer_load(2.0 * capacity, 20 * round_ms + 5_000);
        for _ in 0..5 {
            model.start_stall(round_ms, true);
            let totals = model.offer_load(2.0 * capacity, 20 * round_ms);
            let max_queued_count = (capacity as usize).max(2 * SATURATION_BYTES / WRITE_BYTES);
            if model.queue.len() > max_queued_count {
                return Err(totals);
            }
        }
        Ok(())
    });
}

/// See `journal/bugs/refusals-start-late-on-a-slow-network.md`.
#[test]
#[should_panic(expected = "a write has waited")]
fn overload_of_a_slow_network_is_refused_before_writes_time_out() {
    let conditions = Conditions { round_ms: 600, full_block_ms: 150 };
    let (mut model, rate) = (NetworkModel::new(conditions), 2.0 * conditions.measure_capacity());
    for _ in 0..8 {
        model.start_stall(1_000, true);
        let latency_ms = model.offer_load(rate, 10_000).max_latency_ms;
        assert!(latency_ms < 30_000, "a write has waited {latency_ms} ms");
    }
}
