//! Probes the holder of the write lease while writes need it, and gives the router its link and the time of a takeover.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::sleep;
use wildgate_client::LeaseState;
use wildgate_types::ProducerId;

use super::forwarded_writes::{HolderStatus, STATUS_PATH};
use super::holder_link::HolderLink;
use super::router::WriteRouter;
use super::takeover_timer::TakeoverTimer;
use crate::admission::WriteAdmitter;

const TICK_INTERVAL: Duration = Duration::from_millis(10);
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// The port of a gateway that is down keeps listening, so only a timeout ends a request to it.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// The timer goes on for this long without a waiting write, so that clients with short timeouts also get a takeover.
const DEMAND_LIFETIME: Duration = Duration::from_secs(1);

pub(crate) async fn monitor_holders(admitter: Arc<WriteAdmitter>) -> anyhow::Result<()> {
    let Some(router) = &admitter.router else { return std::future::pending().await };
    let mut changes = admitter.client.watch_lease();
    loop {
        let lease = *changes.borrow_and_update();
        // Gateway 0 has the app's default URL, so it takes a vacant lease before a write has to wait for that.
        let is_preferred = lease == LeaseState::Vacant && admitter.gateway == ProducerId(0);
        router.link.send_replace(None);
        router.is_holder_silent.store(false, Ordering::Relaxed);
        router.takeover.send_replace(is_preferred);
        let timer = Mutex::new(TakeoverTimer::new(admitter.gateway));
        let monitor_tenure = async {
            router.wait_for_demand().await;
            tokio::select! {
                () = run_timer(&admitter, router, &timer, is_preferred) => {}
                () = probe_holder(&admitter, router, &timer, lease) => {}
            }
        };
        tokio::select! {
            // A superseded client has closed the channel.
            Ok(()) = changes.changed() => {}
            () = monitor_tenure => {}
        }
    }
}

/// Returns once no write has waited for `DEMAND_LIFETIME`.
async fn run_timer(
    admitter: &WriteAdmitter,
    router: &WriteRouter,
    timer: &Mutex<TakeoverTimer>,
    is_preferred: bool,
) {
    let (mut tick_time, mut demand_time) = (Instant::now(), Instant::now());
    loop {
        sleep(TICK_INTERVAL).await;
        let (status, previous_time) =
            (admitter.client.get_status(), std::mem::replace(&mut tick_time, Instant::now()));
        if router.has_demand() {
            demand_time = tick_time;
        } else if tick_time - demand_time >= DEMAND_LIFETIME {
            return;
        }
        if !matches!(status.lease, LeaseState::Own { .. }) {
            let mut timer = timer.lock();
            timer.advance_time(tick_time - previous_time, status.lease_batch_count);
            router.is_holder_silent.store(timer.is_holder_silent(), Ordering::Relaxed);
            let is_due = is_preferred || timer.is_takeover_due();
            router.takeover.send_if_modified(|was_due| std::mem::replace(was_due, is_due) != is_due);
        }
        if router.is_local(admitter) {
            // This wakes the waiting writes.
            router.link.send_replace(None);
        }
    }
}

/// Opens the link once the holder has answered, so that no write's outcome becomes unknown on one that is long gone.
async fn probe_holder(
    admitter: &WriteAdmitter,
    router: &WriteRouter,
    timer: &Mutex<TakeoverTimer>,
    lease: LeaseState,
) {
    let LeaseState::Foreign { holder, .. } = lease else { return std::future::pending().await };
    let mut link_task = JoinSet::new();
    loop {
        if let Some(url) = router.get_gateway_url(holder)
            && let Ok(status) = fetch_status(&router.http, &url).await
        {
            timer.lock().record_answer(status, admitter.client.get_status().committed_height);
            if status.holds_lease && router.link.borrow().is_none() {
                let (link, send_batches) =
                    HolderLink::create_link(router.http.clone(), &url, admitter.gateway);
                link_task = JoinSet::from_iter([send_batches]);
                router.link.send_replace(Some(link));
            }
        }
        if router.link.borrow().is_none() {
            link_task.abort_all();
        }
        sleep(PROBE_INTERVAL).await;
    }
}

impl WriteRouter {
    pub async fn is_gateway_ready(&self, gateway: ProducerId) -> bool {
        let Some(url) = self.get_gateway_url(gateway) else { return false };
        let response = self.http.get(format!("{url}/readyz")).timeout(PROBE_TIMEOUT).send().await;
        response.is_ok_and(|response| response.status().is_success())
    }
}

async fn fetch_status(http: &reqwest::Client, url: &str) -> reqwest::Result<HolderStatus> {
    http.get(format!("{url}{STATUS_PATH}"))
        .timeout(PROBE_TIMEOUT)
        .send()
        .await?
        .error_for_status()?
        .json()
        .await
}
