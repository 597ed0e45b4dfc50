//! Waits for the outcome of every saved draw, and recomputes it from the round's verified signature.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;
use tokio::time::error::Elapsed;
use wildgate_beacon::{DrawRequest, compute_outcome};
use wildgate_sdk::{Client, Receipt};
use wildgate_types::{Committee, Position, Round, compute_beacon_value};

use crate::latency::{Latencies, LatencySummary};
use crate::workload::GeneratedDraw;

const PAGE_DRAW_COUNT: usize = 5_000;
/// For the draws of other rounds and writers that lie between those of a round.
const PAGE_MARGIN_COUNT: usize = 16;

struct PendingDraw {
    scheduled_time: Instant,
    record: Vec<u8>,
    request: DrawRequest,
}

#[derive(Default)]
pub(crate) struct DrawTracker {
    /// Holds a draw only until its outcome is checked.
    pending: Mutex<BTreeMap<(Round, Position), PendingDraw>>,
    latencies: Mutex<Latencies>,
    draws_added: Notify,
    draws_checked: Notify,
}

impl DrawTracker {
    pub fn add_draws(&self, receipt: &Receipt, scheduled_time: Instant, draws: &[GeneratedDraw]) {
        for GeneratedDraw { index, record, request } in draws {
            let key = (request.round, Position(receipt.first_position.0 + *index as u64));
            let draw = PendingDraw { scheduled_time, record: record.clone(), request: request.clone() };
            self.pending.lock().insert(key, draw);
            self.draws_added.notify_one();
        }
    }

    /// Returns only for a wrong answer, or if the gateway stays unreachable.
    pub async fn check_outcomes(&self, client: &Client, committee: &Committee) -> Result<()> {
        loop {
            let first_key = self.pending.lock().keys().next().copied();
            match first_key {
                Some((round, position)) => self.check_page(client, committee, round, position).await?,
                None => self.draws_added.notified().await,
            }
            self.draws_checked.notify_one();
        }
    }

    /// Checks the draws on `round` in the page that starts with the one at `position`.
    async fn check_page(
        &self,
        client: &Client,
        committee: &Committee,
        round: Round,
        position: Position,
    ) -> Result<()> {
        let ready_draw = client.wait_for_draw(position, Duration::MAX).await?;
        let signature = client.get_beacon_round(round).await?.signature;
        ensure!(
            committee.get_scheme().verify_beacon_round(round, &signature),
            "round {round} has an invalid signature"
        );
        let value = compute_beacon_value(&signature);
        // A longer page would make the gateway decompress the batches of later rounds once per round.
        let pending_count = self
            .pending
            .lock()
            .range((round, position)..=(round, Position(u64::MAX)))
            .take(PAGE_DRAW_COUNT)
            .count();
        let limit = PAGE_DRAW_COUNT.min(pending_count + pending_count / 8 + PAGE_MARGIN_COUNT);
        let draws = match client.read_draws(position, limit).await {
            // `retain` keeps a draw that was pending for long, but not its page.
            Err(error) if error.get_first_position().is_some() => vec![ready_draw],
            result => result?,
        };
        let now = Instant::now();
        let first =
            draws.first().with_context(|| format!("the page of draws from position {position} is empty"))?;
        ensure!(
            first.position == position,
            "the page of draws from position {position} starts with {first:?}"
        );
        // A later draw on the round is pending until a header covers it, and a later page checks it.
        for draw in draws.into_iter().filter(|draw| draw.position == position || draw.outcome.is_some()) {
            let Some(pending) = self.pending.lock().remove(&(round, draw.position)) else { continue };
            let expected = compute_outcome(&value, &pending.record, &pending.request);
            ensure!(
                draw.round == round && draw.outcome.as_ref() == Some(&expected),
                "the gateway returned {draw:?}; expected round {round} and outcome {expected:?}"
            );
            self.latencies.lock().add_samples(Some(now - pending.scheduled_time), 1);
        }
        Ok(())
    }

    /// Fails once no draw has become ready for `timeout`. A backlog's total time grows with the outage.
    pub async fn wait_until_checked(&self, timeout: Duration) -> Result<(), Elapsed> {
        while !self.pending.lock().is_empty() {
            tokio::time::timeout(timeout, self.draws_checked.notified()).await?;
        }
        Ok(())
    }

    pub fn summarize_latency(&self) -> LatencySummary {
        let mut latencies = self.latencies.lock().clone();
        latencies.add_samples(None, self.pending.lock().len() as u64);
        latencies.summarize_samples()
    }
}
