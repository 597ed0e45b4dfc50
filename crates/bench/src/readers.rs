//! Clients that read from the validators during the load, as explorers and monitors do.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use serde::Serialize;
use tokio::task::JoinSet;
use tokio::time::{Instant, interval, interval_at, sleep, timeout};
use wildgate_sdk::Client;
use wildgate_types::{Height, Position};

use crate::latency::{Latencies, LatencySummary};
use crate::load::Load;

const FOLLOWER_COUNT: usize = 3;
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const POLL_HEIGHT_COUNT: usize = 1_000;
const LOOKUP_INTERVAL: Duration = Duration::from_millis(5);
/// A read that takes longer counts as unanswered.
const READ_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Serialize)]
pub struct ReaderSummary {
    /// The records that all followers received.
    pub followed_count: u64,
    pub poll_latency: LatencySummary,
    pub lookup_latency: LatencySummary,
}

#[derive(Default)]
struct ReaderStatistics {
    followed_count: AtomicU64,
    polls: Mutex<Latencies>,
    lookups: Mutex<Latencies>,
}

/// Dropping it stops the readers.
pub(crate) struct Readers {
    statistics: Arc<ReaderStatistics>,
    _tasks: JoinSet<()>,
}

impl Readers {
    /// The followers and pollers start at `position` and `height`.
    pub fn start(urls: &[&str], load: &Arc<Load>, position: Position, height: Height) -> Result<Self> {
        let clients: Vec<_> = urls
            .iter()
            .map(|url| Client::new(url).map(Client::with_internal_reads))
            .collect::<Result<_, _>>()?;
        let (statistics, mut tasks) = (Arc::<ReaderStatistics>::default(), JoinSet::new());
        for client in clients.choose_multiple(&mut rand::rng(), FOLLOWER_COUNT) {
            tasks.spawn(statistics.clone().follow_log(client.clone(), position));
        }
        for client in &clients {
            tasks.spawn(statistics.clone().poll_heights(client.clone(), height));
        }
        tasks.spawn(statistics.clone().look_up_records(clients, load.clone()));
        Ok(Self { statistics, _tasks: tasks })
    }

    pub fn stop_readers(self) -> ReaderSummary {
        ReaderSummary {
            followed_count: self.statistics.followed_count.load(Ordering::Relaxed),
            poll_latency: self.statistics.polls.lock().summarize_samples(),
            lookup_latency: self.statistics.lookups.lock().summarize_samples(),
        }
    }
}

async fn measure_read<T, E>(
    latencies: &Mutex<Latencies>,
    read: impl Future<Output = Result<T, E>>,
) -> Option<T> {
    let start_time = Instant::now();
    let answer = timeout(READ_TIMEOUT, read).await.ok().and_then(Result::ok);
    latencies.lock().add_samples(answer.is_some().then(|| start_time.elapsed()), 1);
    answer
}

impl ReaderStatistics {
    async fn follow_log(self: Arc<Self>, client: Client, mut position: Position) {
        loop {
            let mut records = client.follow_records(position);
            while let Ok(record) = records.read_record().await {
                position = record.position.get_next();
                self.followed_count.fetch_add(1, Ordering::Relaxed);
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn poll_heights(self: Arc<Self>, client: Client, mut height: Height) {
        let mut ticks = interval_at(Instant::now() + POLL_INTERVAL.mul_f64(rand::random()), POLL_INTERVAL);
        loop {
            ticks.tick().await;
            let page = measure_read(&self.polls, client.read_heights(height, POLL_HEIGHT_COUNT)).await;
            height = Height(height.0 + page.map_or(0, |page| page.len() as u64));
        }
    }

    /// Open loop: one record at a random saved position, from a random validator.
    async fn look_up_records(self: Arc<Self>, clients: Vec<Client>, load: Arc<Load>) {
        let (mut ticks, mut lookups) = (interval(LOOKUP_INTERVAL), JoinSet::new());
        loop {
            ticks.tick().await;
            while lookups.try_join_next().is_some() {}
            let (statistics, client) = (self.clone(), clients[rand::random_range(0..clients.len())].clone());
            let position = Position(rand::random_range(0..load.get_saved_end().max(1)));
            lookups.spawn(async move {
                let read_record = async {
                    match client.read_records(position, 1).await {
                        // The answer for a position that `retain` has removed.
                        Err(error) if error.get_first_position().is_some() => Ok(Vec::new()),
                        result => result,
                    }
                };
                measure_read(&statistics.lookups, read_record).await.is_some()
            });
        }
    }
}
