use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use axum::body::{Body, to_bytes};
use axum::http::Request;
use axum::response::Response;
use futures::StreamExt;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};
use tower::ServiceExt;
use wildgate_api::{Draw, DrawStatus};
use wildgate_types::Height;

use super::*;
use crate::Readiness;
use crate::test_log::TestLog;

const SECOND: Duration = Duration::from_secs(1);

/// The log has a pending draw at each of heights 1 and 2.
fn create_router() -> (Arc<TestLog>, Arc<ChainIndex>, Router) {
    let (log, reader) = TestLog::create_reader();
    let record = r#"{"kind":"d","data":0,"draw":{"id":"a","round":9,"type":"shuffle","size":4,"count":1}}"#;
    (0..2).for_each(|_| log.append_batch([record.to_owned()]));
    let limits = ReadLimits::on_current_runtime(1, 32 << 20);
    (log.clone(), reader.index.clone(), build_read_router(reader.index, log, limits))
}

fn spawn_read(router: &Router, path: &str) -> JoinHandle<Response> {
    let response = router.clone().oneshot(Request::get(path).body(Body::empty()).unwrap());
    tokio::spawn(async { response.await.unwrap() })
}

#[tokio::test(start_paused = true)]
async fn supersession_ends_streams_and_waits_for_draws() {
    let (_log, index, router) = create_router();
    let draw = spawn_read(&router, "/v1/draws/0?wait=60s");
    let mut streams = Vec::new();
    for path in ["/v1/records/stream", "/v1/records/stream?kind=d"] {
        let body = spawn_read(&router, path).await.unwrap().into_body();
        streams.push(tokio::spawn(to_bytes(body, usize::MAX)));
    }
    sleep(SECOND).await;
    index.set_readiness(Readiness::Superseded("generation 2".to_owned()));
    for stream in streams {
        assert!(timeout(SECOND, stream).await.unwrap().unwrap().unwrap().starts_with(b"id: 0"));
    }
    assert_eq!(timeout(SECOND, draw).await.unwrap().unwrap().status(), 503);
}

#[tokio::test(start_paused = true)]
async fn readers_of_an_unavailable_batch_fail_together_and_delay_no_other_read() {
    let list_paths = |position| {
        ["records?from=", "records?kind=d&from=", "draws?from=", "draws/", "proofs/"]
            .map(|route| format!("/v1/{route}{position}"))
    };
    let (log, _, router) = create_router();
    *log.damaged_height.lock() = Some(Height(1));
    let (start_time, mut blocked_reads) = (Instant::now(), Vec::new());
    for _ in 0..10 {
        blocked_reads.extend(list_paths(0).map(|path| spawn_read(&router, &path)));
        sleep(SECOND).await;
    }
    for path in list_paths(1).iter().map(String::as_str).chain(["/v1/genesis"]) {
        assert_eq!(
            timeout(SECOND, spawn_read(&router, path)).await.expect(path).unwrap().status(),
            200,
            "{path}"
        );
    }
    for read in blocked_reads {
        assert_eq!(read.await.unwrap().status(), 503);
    }
    assert!(start_time.elapsed() < 61 * SECOND);
}

#[tokio::test]
async fn only_a_page_of_old_draws_yields_the_core() {
    static YIELD_COUNT: AtomicUsize = AtomicUsize::new(0);
    let (log, reader) = TestLog::create_reader();
    let record = r#"{"kind":"d","data":0,"draw":{"id":"a","round":9,"type":"shuffle","size":4,"count":1}}"#;
    (0..20).for_each(|_| log.append_batch(vec![record.to_owned(); 1_000]));
    let yield_backlog_core = || _ = YIELD_COUNT.fetch_add(1, Ordering::Relaxed);
    let limits = ReadLimits { yield_backlog_core, ..ReadLimits::on_current_runtime(1, 32 << 20) };
    let router = build_read_router(reader.index, log, limits);
    for (query, expected_count) in [("draws?from=0", 10), ("draws?from=19000", 0), ("records?from=0", 0)] {
        assert_eq!(spawn_read(&router, &format!("/v1/{query}&limit=640")).await.unwrap().status(), 200);
        assert_eq!(YIELD_COUNT.swap(0, Ordering::Relaxed), expected_count, "{query}");
    }
}

#[tokio::test(start_paused = true)]
async fn wait_for_a_draw_loads_its_batch_once() {
    let (log, _, router) = create_router();
    let response = spawn_read(&router, "/v1/draws/0?wait=60s").await.unwrap();
    let draw: Draw =
        serde_json::from_slice(&to_bytes(response.into_body(), usize::MAX).await.unwrap()).unwrap();
    assert_eq!((draw.status, log.load_count.load(Ordering::Relaxed)), (DrawStatus::Pending, 1));
}

#[tokio::test(start_paused = true)]
async fn page_of_draws_caches_only_the_batches_near_the_end_of_the_log() {
    for (later_record_count, expected_load_count) in [(10, 2), (20_000, 4)] {
        let (log, index, _) = create_router();
        log.append_batch(vec![r#"{"kind":"bet","data":0}"#.to_owned(); later_record_count]);
        let limits = ReadLimits { max_cached_bytes: 32 << 20, ..ReadLimits::on_current_runtime(1, 32 << 20) };
        let router = build_read_router(index, log.clone(), limits);
        for _ in 0..2 {
            assert_eq!(spawn_read(&router, "/v1/draws").await.unwrap().status(), 200);
        }
        assert_eq!(log.load_count.load(Ordering::Relaxed), expected_load_count);
    }
}

#[tokio::test(start_paused = true)]
async fn stream_sends_a_backlog_in_small_chunks_of_whole_batches() {
    let (log, _, router) = create_router();
    let record = format!(r#"{{"kind":"bet","data":"{}"}}"#, "x".repeat(1_000));
    (0..6).for_each(|_| log.append_batch(vec![record.clone(); 40]));
    let body = spawn_read(&router, "/v1/records/stream?from=2").await.unwrap().into_body();
    let mut chunks = body.into_data_stream();
    for first_position in [2, 82, 162] {
        let chunk = chunks.next().await.unwrap().unwrap();
        let ids = str::from_utf8(&chunk).unwrap().lines().filter_map(|line| line.strip_prefix("id: "));
        assert!(ids.map(|id| id.parse::<u64>().unwrap()).eq(first_position..first_position + 80));
    }
    assert_eq!(log.load_count.load(Ordering::Relaxed), 6);
}
