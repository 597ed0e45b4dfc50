//! The controller's lease on the writer identity that audits share. A validator keeps one connection per identity.
//!
//! No verdict depends on the lease, so an audit continues without it if no supervisor answers.

use std::time::{Duration, Instant};

use reqwest::Method;
use tokio::runtime::Runtime;
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use crate::ControlClient;

pub const AUDIT_LEASES_PATH: &str = "/v1/machine/audit-leases";
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

enum LeaseState {
    Waiting,
    Granted(Instant),
    Unreachable,
}

pub struct AuditLease {
    client: ControlClient,
    /// Has no worker thread, so its tasks make no connection outside `run_exclusively`.
    runtime: Runtime,
    path: String,
    state: Mutex<LeaseState>,
}

impl AuditLease {
    pub fn new(client: ControlClient) -> std::io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let path = format!("{AUDIT_LEASES_PATH}/{}", rand::random::<u64>());
        Ok(Self { client, runtime, path, state: Mutex::new(LeaseState::Waiting) })
    }

    /// Waits for the lease, and renews it only during `future`, so that an audit whose output blocks loses it.
    pub fn run_exclusively<T>(&self, future: impl Future<Output = T>) -> T {
        self.runtime.block_on(async {
            self.acquire_lease().await;
            let renew_lease = async {
                loop {
                    sleep(RENEWAL_INTERVAL).await;
                    self.acquire_lease().await;
                }
            };
            tokio::select! {
                output = future => output,
                output = renew_lease => output,
            }
        })
    }

    async fn acquire_lease(&self) {
        let mut state = self.state.lock().await;
        loop {
            match *state {
                LeaseState::Granted(time) if time.elapsed() < RENEWAL_INTERVAL => return,
                LeaseState::Unreachable => return,
                _ => {}
            }
            match self.send_request(Method::PUT).await {
                Some(true) => *state = LeaseState::Granted(Instant::now()),
                Some(false) => sleep(POLL_INTERVAL).await,
                None => *state = LeaseState::Unreachable,
            }
        }
    }

    async fn send_request(&self, method: Method) -> Option<bool> {
        timeout(REQUEST_TIMEOUT, self.client.request_json(method, &self.path, None)).await.ok()?.ok()
    }
}

impl Drop for AuditLease {
    fn drop(&mut self) {
        if matches!(self.state.get_mut(), LeaseState::Granted(_)) {
            self.runtime.block_on(self.send_request(Method::DELETE));
        }
    }
}
