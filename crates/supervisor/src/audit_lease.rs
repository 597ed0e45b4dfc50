//! Admits one audit of a network on several machines at a time, because all connect as the same writer.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{Path, State};
use axum::routing::put;
use axum::{Json, Router};
use parking_lot::Mutex;
use wildgate_control::audit_lease::AUDIT_LEASES_PATH;

use crate::Supervisor;

const LEASE_DURATION: Duration = Duration::from_secs(10);

struct Lease {
    holder_id: u64,
    renewal_time: Instant,
}

type LeaseExtractor = State<Arc<Mutex<Option<Lease>>>>;

pub(crate) fn create_audit_lease_routes() -> Router<Arc<Supervisor>> {
    let path = format!("{AUDIT_LEASES_PATH}/{{holder_id}}");
    Router::new().route(&path, put(grant_lease).delete(release_lease)).with_state(Arc::default())
}

/// Returns whether `holder_id` now has the lease.
async fn grant_lease(State(lease): LeaseExtractor, Path(holder_id): Path<u64>) -> Json<bool> {
    let mut lease = lease.lock();
    lease.take_if(|lease| lease.holder_id == holder_id || lease.renewal_time.elapsed() >= LEASE_DURATION);
    Json(lease.get_or_insert(Lease { holder_id, renewal_time: Instant::now() }).holder_id == holder_id)
}

/// Returns whether `holder_id` had the lease.
async fn release_lease(State(lease): LeaseExtractor, Path(holder_id): Path<u64>) -> Json<bool> {
    Json(lease.lock().take_if(|lease| lease.holder_id == holder_id).is_some())
}
