//! Wakes the requests that wait for a beacon round: each once, and a few at a time.
//!
//! Thousands may wait for one round, on the threads that also send receipts. See `journal/read-priorities.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;
use wildgate_beacon::BeaconLedger;
use wildgate_types::Round;

use crate::ChainIndex;

/// A receipt waits for at most this many of their responses.
const WAKE_GROUP_SIZE: usize = 32;
/// The next group follows once these have run, or after this time.
const WAKE_TIMEOUT: Duration = Duration::from_millis(20);

struct Waiter {
    condition: Box<dyn Fn(&BeaconLedger) -> bool + Send>,
    /// The request drops the value when it runs.
    wake: oneshot::Sender<mpsc::Sender<()>>,
}

#[derive(Default)]
struct WaiterTable {
    /// By round and id. No inner map is empty.
    rounds: BTreeMap<Round, BTreeMap<u64, Waiter>>,
    last_id: u64,
    has_task: bool,
}

pub(crate) struct RoundWaiters {
    index: Arc<ChainIndex>,
    runtime: Handle,
    table: Mutex<WaiterTable>,
}

/// Removes the waiter of a request that has ended.
struct Registration<'a> {
    table: &'a Mutex<WaiterTable>,
    round: Round,
    id: u64,
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        let rounds = &mut self.table.lock().rounds;
        if let Some(waiters) = rounds.get_mut(&self.round) {
            waiters.remove(&self.id);
            if waiters.is_empty() {
                rounds.remove(&self.round);
            }
        }
    }
}

impl RoundWaiters {
    pub fn new(index: Arc<ChainIndex>, runtime: Handle) -> Self {
        Self { index, runtime, table: Mutex::default() }
    }

    /// Returns once `round` is published and `condition` holds.
    pub async fn wait_for_round(
        self: &Arc<Self>,
        round: Round,
        condition: impl Fn(&BeaconLedger) -> bool + Copy + Send + 'static,
    ) {
        let (wake, woken) = oneshot::channel();
        let _registration = self.insert_waiter(round, Waiter { condition: Box::new(condition), wake });
        if !self.index.read_ledger(|ledger| ledger.get_published_round(round).is_some() && condition(ledger))
        {
            _ = woken.await;
        }
    }

    fn insert_waiter(self: &Arc<Self>, round: Round, waiter: Waiter) -> Registration<'_> {
        let mut table = self.table.lock();
        table.last_id += 1;
        let id = table.last_id;
        table.rounds.entry(round).or_default().insert(id, waiter);
        if !std::mem::replace(&mut table.has_task, true) {
            self.runtime.spawn(self.clone().wake_waiters());
        }
        Registration { table: &self.table, round, id }
    }

    /// Returns once no request waits, so that no commit wakes a node without readers.
    async fn wake_waiters(self: Arc<Self>) {
        let mut commits = self.index.watch_commits();
        while let Some(waiters) = self.take_ready_waiters() {
            let mut waiters = waiters.into_iter().peekable();
            while waiters.peek().is_some() {
                let (sender, mut group) = mpsc::channel(1);
                waiters
                    .by_ref()
                    .take(WAKE_GROUP_SIZE)
                    .for_each(|waiter| _ = waiter.wake.send(sender.clone()));
                drop(sender);
                _ = timeout(WAKE_TIMEOUT, group.recv()).await;
            }
            commits.changed().await.expect("the index holds the sender");
        }
    }

    /// `None` if no request waits.
    fn take_ready_waiters(&self) -> Option<Vec<Waiter>> {
        let (mut table, mut ready) = (self.table.lock(), Vec::new());
        table.has_task = !table.rounds.is_empty();
        self.index.read_ledger(|ledger| {
            table.rounds.retain(|&round, waiters| {
                if ledger.get_published_round(round).is_some() {
                    ready.extend(
                        waiters
                            .extract_if(.., |_, waiter| (waiter.condition)(ledger))
                            .map(|(_, waiter)| waiter),
                    );
                }
                !waiters.is_empty()
            })
        });
        table.has_task.then_some(ready)
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::pin::pin;

    use tokio::time::sleep;

    use super::*;
    use crate::test_log::TestLog;

    #[tokio::test(start_paused = true)]
    async fn each_request_is_woken_once_and_one_that_has_ended_is_removed() {
        let (log, reader) = TestLog::create_reader();
        let start_request = |round| {
            let waiters = reader.round_waiters.clone();
            tokio::spawn(async move {
                let (mut wait, mut poll_count) = (pin!(waiters.wait_for_round(Round(round), |_| true)), 0);
                poll_fn(|context| {
                    poll_count += 1;
                    wait.as_mut().poll(context)
                })
                .await;
                poll_count
            })
        };
        let (requests, later_request) =
            (Vec::from_iter((0..100).map(|_| start_request(1))), start_request(2));
        for height in 1..40 {
            sleep(Duration::from_secs(1)).await;
            log.append_block([], Vec::from_iter((height == 5).then_some(Round(1))));
        }
        for request in requests {
            assert_eq!(request.await.unwrap(), 2);
        }
        later_request.abort();
        assert!(later_request.await.is_err());
        assert!(reader.round_waiters.table.lock().rounds.is_empty());
    }
}
