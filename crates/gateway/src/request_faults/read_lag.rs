//! `lag_reads`: the prefix of the log that a lagging gateway shows.
//!
//! The fault must not make a gateway forget what it has shown. So the horizon never decreases, and any response that
//! the fault does not alter, such as a receipt, first advances it to the gateway's head.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use axum::http::HeaderMap;
use axum::response::Response;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};
use wildgate_api::{HEIGHT_HEADER, STALLED_HEADER, START_HEIGHT_HEADER};
use wildgate_directives::{NodeFaults, RequestAction};
use wildgate_server::{ChainIndex, is_read_result};
use wildgate_types::Height;

use super::RequestFaults;
use super::summary::RequestSummary;

const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// A committed height and the record count at it.
pub(super) type Head = (Height, u64);

struct Horizon {
    index: Arc<ChainIndex>,
    visible: Head,
}

/// It has a horizon only while a `lag_reads` is in force.
#[derive(Default)]
pub(crate) struct ReadLag(watch::Sender<Option<Horizon>>);

fn find_max_delay(faults: &NodeFaults) -> Option<Duration> {
    let delays = faults.requests.iter().filter_map(|fault| match fault.action {
        RequestAction::LagReads { delay } => Some(delay),
        _ => None,
    });
    delays.max()
}

impl ReadLag {
    /// Makes every committed record visible.
    pub fn advance_to_head(&self) {
        let head = self.0.borrow().as_ref().map(|horizon| horizon.index.get_head());
        head.inspect(|head| self.advance_horizon(*head));
    }

    pub(super) fn advance_horizon(&self, head: Head) {
        self.0.send_if_modified(|horizon| {
            let horizon = horizon.as_mut().filter(|horizon| horizon.visible < head);
            horizon.map(|horizon| horizon.visible = head).is_some()
        });
    }

    pub(super) fn has_horizon(&self) -> bool {
        self.0.borrow().is_some()
    }

    pub(super) fn get_visible_height(&self) -> Option<Height> {
        self.0.borrow().as_ref().map(|horizon| horizon.visible.0)
    }

    /// Gives `response` the progress headers of `original`, with heights of at most the horizon's. That had
    /// `start_height` before it was applied to `response`.
    pub(super) fn set_progress_headers(
        &self,
        original: &HeaderMap,
        start_height: Height,
        response: &mut Response,
    ) {
        if !is_read_result(response.status()) {
            return;
        }
        for (name, limit) in
            [(START_HEIGHT_HEADER, Some(start_height)), (HEIGHT_HEADER, self.get_visible_height())]
        {
            let height = original.get(name).and_then(|value| value.to_str().ok()?.parse().ok());
            if let Some(height) = height.into_iter().chain(limit.map(|limit| limit.0)).min() {
                response.headers_mut().insert(name, height.into());
            }
        }
        if let Some(value) = original.get(STALLED_HEADER) {
            response.headers_mut().insert(STALLED_HEADER, value.clone());
        }
    }

    /// The horizon, if it hides a record before `end_position`.
    fn find_horizon(&self, end_position: u64) -> Option<Head> {
        self.0
            .borrow()
            .as_ref()
            .map(|horizon| horizon.visible)
            .filter(|(_, record_count)| *record_count < end_position)
    }

    pub(super) async fn wait_until_visible(&self, end_position: u64) {
        let is_visible = |horizon: &Option<Horizon>| {
            horizon.as_ref().is_none_or(|horizon| horizon.visible.1 >= end_position)
        };
        _ = self.0.subscribe().wait_for(is_visible).await;
    }
}

impl RequestFaults {
    /// The horizon for a response to `request` with the records before `end_position`, if a fault hides one of them.
    pub(super) async fn select_horizon(
        &self,
        request: &RequestSummary<'_>,
        end_position: u64,
    ) -> Option<Head> {
        self.read_lag.find_horizon(end_position)?;
        let is_lag = |action| matches!(action, RequestAction::LagReads { .. });
        let Some(mut selection) = self.selector.select_request(request, is_lag).await else {
            self.read_lag.advance_to_head();
            return None;
        };
        // The horizon may have advanced during the selection.
        let horizon = self.read_lag.find_horizon(end_position)?;
        selection.confirm_request();
        Some(horizon)
    }

    /// Advances the horizon to each commit of `index` once the faults' delay has passed.
    pub async fn maintain_horizon(self: Arc<Self>, index: Arc<ChainIndex>) {
        let mut faults = self.faults.clone();
        while faults.wait_for(|faults| find_max_delay(faults).is_some()).await.is_ok() {
            // A gateway that starts must show every record that was confirmed before.
            while index.read_readiness().check_readable().is_err() {
                sleep(READINESS_POLL_INTERVAL).await;
            }
            let (mut commits, mut hidden_heads) = (index.watch_commits(), VecDeque::new());
            self.read_lag.0.send_modify(|horizon| {
                *horizon = Some(Horizon { index: index.clone(), visible: index.get_head() })
            });
            loop {
                let Some(delay) = find_max_delay(&faults.borrow_and_update()) else { break };
                let next = hidden_heads.front().map(|(time, head)| (*time + delay, *head));
                let (due_time, head) = next.unwrap_or((Instant::now(), Head::default()));
                tokio::select! {
                    result = faults.changed() => if result.is_err() { return },
                    Ok(()) = commits.changed() => hidden_heads.push_back((Instant::now(), index.get_head())),
                    () = sleep_until(due_time), if next.is_some() => {
                        hidden_heads.pop_front();
                        self.read_lag.advance_horizon(head);
                    }
                }
            }
            self.read_lag.0.send_replace(None);
        }
    }
}
