//! `POST /v1/records`. Every write takes the same steps: parsing, the request faults, admission and the wait.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use axum::Json;
use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::{FutureExt, StreamExt};
use tokio::sync::SemaphorePermit;
use wildgate_api::{Problem, Receipt};
use wildgate_client::MAX_IDEMPOTENCY_KEY_BYTES;
use wildgate_directives::RECEIPT_TIMEOUT;
use wildgate_http::{Upload, WaitingRequest};
use wildgate_server::QueryParameters;
use wildgate_trace::{Delivery, is_sdk_request};
use wildgate_types::limits::MAX_REQUEST_BYTES;

use crate::admission::ParsedWrite;
use crate::attempt_age::AttemptAge;
use crate::identity::{RequestIdentity, ShortHash};
use crate::large_parse::{MAX_INLINE_PARSE_BYTES, run_large_parse};
use crate::request_faults::{AttemptFaults, LossWindow};
use crate::state::Gateway;
use crate::write_table::{Admission, KeyState, SavedWrite, create_overload, create_unknown_outcome};
use crate::write_trace::TracedWrite;

/// The request bodies that are being received or parsed, in total.
pub(crate) const MAX_BUFFERED_BODY_BYTES: usize = 8 * MAX_REQUEST_BYTES;
/// A refused body is read up to here, because a client that is still sending would miss the answer.
const MAX_DISCARDED_BODY_BYTES: usize = 4 * MAX_REQUEST_BYTES;
/// For the holder's answer whether a write that this gateway has no capacity for is a retry.
const CAPACITY_LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);

/// A write, which keeps its share of `MAX_BUFFERED_BODY_BYTES` until it is admitted.
struct ReceivedWrite {
    write: ParsedWrite,
    body: Bytes,
    _reservation: BodyReservation,
    /// Of `run_large_parse`, until the write is in the trace.
    parse_permit: Option<SemaphorePermit<'static>>,
}

/// What an attempt that is not refused waits for.
enum Acceptance {
    Admitted(Admission, Option<Box<AttemptFaults>>),
    /// The receipt of a trusted validator, which claims to have saved the write.
    Forged(Receipt),
}

pub(crate) async fn post_records(
    State(gateway): State<Arc<Gateway>>,
    request: Request,
) -> Result<Response, Problem> {
    let (parts, body) = request.into_parts();
    let received = receive_write(&gateway, &parts, body).await;
    let start_time = Instant::now();
    let records = received.as_ref().map_or(&[][..], |received| &received.write.request.records);
    let key = parse_idempotency_key(&parts.headers).ok().flatten();
    let mut traced = gateway.write_tracer.start_write(&gateway, &parts, key, records);
    let acceptance = match received {
        Ok(received) => admit_write(&gateway, &parts.headers, received, traced.connection, start_time).await,
        Err(problem) => Err(problem),
    };
    // It shares the connection's read buffer, and the wait can be long.
    drop(parts);
    let result = match acceptance {
        Ok(Acceptance::Admitted(admission, faults)) => {
            wait_for_response(&gateway, &mut traced, admission, faults, start_time).await
        }
        Ok(Acceptance::Forged(receipt)) => Ok(Json(receipt).into_response()),
        Err(problem) => Err(problem),
    };
    gateway.request_faults.read_lag.advance_to_head();
    traced.end_write(result.as_ref().err()).await;
    result
}

/// The handler of a `WaitingRequest`.
pub(crate) async fn trace_waiting_write(gateway: Arc<Gateway>, request: Request) -> Response {
    let (parts, body) = request.into_parts();
    if let Ok(ReceivedWrite { write, .. }) = receive_write(&gateway, &parts, body).await
        && write.refusal.is_none()
    {
        let (key, records) = (write.request.idempotency_key.as_deref(), &write.request.records);
        gateway.write_tracer.record_waiting_write(&gateway, &parts, key, records);
    }
    Response::default()
}

/// A retry of a known key needs no capacity, and only the holder of the write lease knows the keys.
async fn check_capacity(gateway: &Gateway, parts: &Parts, body_bytes: usize) -> Result<(), Problem> {
    let Ok(key) = parse_idempotency_key(&parts.headers) else { return Ok(()) };
    // The trace needs the records of a waiting write, which is checked in its turn.
    if parts.extensions.get::<WaitingRequest>().is_some() {
        return Ok(());
    }
    let Err(problem) = gateway.writes.check_capacity(key, body_bytes) else { return Ok(()) };
    let Some((key, router)) = key.zip(gateway.writes.get_forwarding_router()) else { return Err(problem) };
    let identity =
        RequestIdentity { key_hash: ShortHash::hash_key(key), records_hash: ShortHash::hash_records([]) };
    let deadline = Instant::now() + CAPACITY_LOOKUP_TIMEOUT;
    match Box::pin(router.look_up_key(&gateway.writes, identity, deadline)).await {
        None | Some((KeyState::New, _)) => Err(problem),
        Some(_) => Ok(()),
    }
}

async fn receive_write(gateway: &Gateway, parts: &Parts, body: Body) -> Result<ReceivedWrite, Problem> {
    let expected_bytes = get_expected_size(&body);
    let admission = match expected_bytes {
        Some(byte_count) => check_capacity(gateway, parts, byte_count).await,
        None => Ok(()),
    };
    if let Some(upload) = parts.extensions.get::<Upload>().filter(|_| admission.is_err()) {
        upload.discard_body();
    }
    let (body, reservation) = read_body(body, admission, &gateway.buffered_body_bytes).await?;
    let (key, allow_late) = (parse_idempotency_key(&parts.headers)?, parse_allow_late(&parts.uri)?);
    if expected_bytes.is_none() {
        check_capacity(gateway, parts, body.len()).await?;
    }
    let retention = gateway.chain_index.read_retained().retention;
    let age = AttemptAge::measure_request(&parts.headers, &retention)?;
    let ((write, _reservation), parse_permit) = if body.len() <= MAX_INLINE_PARSE_BYTES {
        ((gateway.writes.parse_write(key, allow_late, &body), reservation), None)
    } else {
        let body_bytes = body.len();
        let (writes, key, body) = (gateway.writes.clone(), key.map(str::to_owned), body.clone());
        // The reservation moves to the thread, which goes on if the client disconnects.
        let parse_write = move || (writes.parse_write(key.as_deref(), allow_late, &body), reservation);
        let (result, permit) = Box::pin(run_large_parse(body_bytes, parse_write)).await;
        (result, Some(permit))
    };
    let write = match (write, key) {
        (Ok(write), _) => write,
        // The refusal of invalid records would tell the app that nothing is saved under the key.
        (Err(problem), Some(key)) => {
            ParsedWrite::from_refusal(key.to_owned(), ShortHash::hash_records([]), problem, gateway.producer)
        }
        (Err(problem), None) => return Err(problem),
    };
    Ok(ReceivedWrite { write: ParsedWrite { age, ..write }, body, _reservation, parse_permit })
}

// Rare steps are boxed here and below, because every connection reserves space for the future of `post_records`.
async fn admit_write(
    gateway: &Arc<Gateway>,
    headers: &HeaderMap,
    mut received: ReceivedWrite,
    connection: u64,
    start_time: Instant,
) -> Result<Acceptance, Problem> {
    // The admission may wait for another machine.
    received.parse_permit = None;
    if received.write.refusal.is_some() {
        return Ok(Acceptance::Admitted(gateway.writes.admit_write(received.write, None)?, None));
    }
    if let Some(trusted) = &gateway.trusted_validator
        && let Some(receipt) = Box::pin(trusted.offer_write(headers, received.body.clone())).await
    {
        return Ok(Acceptance::Forged(receipt));
    }
    // Faults select only new keys, and the retry of a saved key must not wait behind other forwarded writes.
    if let Some(identity) = received.write.identity
        && let Some(router) = gateway.writes.get_forwarding_router()
        && (gateway.request_faults.has_write_fault() || router.is_congested(&received.write))
    {
        let lookup = router.look_up_key(&gateway.writes, identity, start_time + RECEIPT_TIMEOUT);
        if let Some((state, windows)) = Box::pin(lookup).await {
            (received.write.holder_key_state, received.write.fault_windows) = (Some(state), windows);
        }
    }
    let (faults, key_hash) = (&gateway.request_faults, received.write.get_key_hash());
    if !faults.has_write_fault() {
        return Ok(Acceptance::Admitted(gateway.writes.admit_write(received.write, None)?, None));
    }
    match apply_faults(gateway.clone(), headers.clone(), received).await {
        Ok((admission, faults)) => Ok(Acceptance::Admitted(admission, Some(faults.into()))),
        // An SDK always waits for `Retry-After`.
        Err(problem) => {
            Err(faults.extend_refusal(problem, key_hash.filter(|_| !is_sdk_request(headers)), connection))
        }
    }
}

/// If the selection must wait, it gets a task of its own, because the write goes on after its client has left.
fn apply_faults(
    gateway: Arc<Gateway>,
    headers: HeaderMap,
    received: ReceivedWrite,
) -> impl Future<Output = Result<(Admission, AttemptFaults), Problem>> {
    let mut result = Box::pin(async move {
        let ReceivedWrite { write, body, _reservation, .. } = received;
        gateway.request_faults.admit_write(&gateway.writes, write, &headers, &body).await
    });
    match result.as_mut().now_or_never() {
        Some(result) => std::future::ready(result).left_future(),
        None => tokio::spawn(result)
            .map(|result| result.expect("the runtime outlives its requests"))
            .right_future(),
    }
}

async fn wait_for_response(
    gateway: &Gateway,
    traced: &mut TracedWrite,
    admission: Admission,
    faults: Option<Box<AttemptFaults>>,
    start_time: Instant,
) -> Result<Response, Problem> {
    traced.set_admission(&admission, faults.as_deref());
    if let Some(loss) = faults.as_ref().and_then(|faults| faults.early_loss) {
        return Ok(Box::pin(lose_response(gateway, traced, loss, start_time, None)).await);
    }
    let saved = traced.request.wait_for(pin!(wait_for_commit(admission, start_time))).await?;
    traced.set_saved(saved);
    if let Some((fault_id, delay)) = faults.as_ref().and_then(|faults| faults.receipt_delay) {
        traced.request.edit_response(|response| response.fault = Some(fault_id));
        traced.record_delay(saved, delay);
        traced
            .request
            .wait_for(Box::pin(gateway.request_faults.delay_receipt(fault_id, delay)).as_mut())
            .await;
    }
    if let Some(loss) = faults.and_then(|faults| gateway.request_faults.find_loss(*faults, saved, start_time))
    {
        traced.record_delay(saved, Duration::ZERO);
        return Ok(Box::pin(lose_response(gateway, traced, loss, start_time, Some(saved.receipt))).await);
    }
    gateway.write_latency.record_latency(start_time.elapsed());
    if let Some(trusted) = &gateway.trusted_validator {
        Box::pin(trusted.wait_for_height(saved.receipt.height)).await;
    }
    Ok(Json(saved.receipt).into_response())
}

async fn lose_response(
    gateway: &Gateway,
    traced: &mut TracedWrite,
    loss: LossWindow,
    start_time: Instant,
    receipt: Option<Receipt>,
) -> Response {
    traced.request.set_lost(loss.fault_id);
    let response = traced
        .request
        .wait_for(pin!(gateway.request_faults.withhold_receipt(loss, start_time, receipt)))
        .await;
    traced
        .request
        .edit_response(|response| response.status = loss.get_status().as_ref().map(StatusCode::as_u16));
    traced.request.end_request(Delivery::Lost);
    response
}

async fn wait_for_commit(admission: Admission, start_time: Instant) -> Result<SavedWrite, Problem> {
    let (deadline, is_refused) = (start_time + RECEIPT_TIMEOUT, matches!(admission, Admission::Refused(_)));
    tokio::time::timeout_at(deadline.into(), admission.wait_for_commit()).await.unwrap_or_else(|_| {
        Err(match is_refused {
            true => Problem::create_unavailable(format!(
                "the answer depends on a commit, which did not occur within {RECEIPT_TIMEOUT:?}"
            )),
            false => create_unknown_outcome(format!(
                "the write was not committed within {RECEIPT_TIMEOUT:?} and may still be"
            )),
        })
    })
}

/// A share of `MAX_BUFFERED_BODY_BYTES`.
struct BodyReservation {
    total_bytes: Arc<AtomicUsize>,
    byte_count: usize,
}

impl BodyReservation {
    /// Returns whether the total is still within the limit.
    fn add_bytes(&mut self, byte_count: usize) -> bool {
        self.byte_count += byte_count;
        self.total_bytes.fetch_add(byte_count, Ordering::Relaxed) + byte_count <= MAX_BUFFERED_BODY_BYTES
    }
}

impl Drop for BodyReservation {
    fn drop(&mut self) {
        self.total_bytes.fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}

/// `None` if the size is unknown, or above the limit.
fn get_expected_size(body: &Body) -> Option<usize> {
    body.size_hint().exact()?.try_into().ok().filter(|&byte_count| byte_count <= MAX_REQUEST_BYTES)
}

/// With an error as its `admission`, the body is discarded as it arrives.
///
/// A stalled upload must not keep its share of `MAX_BUFFERED_BODY_BYTES`, or a few would refuse every write.
async fn read_body(
    body: Body,
    admission: Result<(), Problem>,
    total_bytes: &Arc<AtomicUsize>,
) -> Result<(Bytes, BodyReservation), Problem> {
    const BODY_TIMEOUT: Duration = Duration::from_secs(60);
    tokio::time::timeout(BODY_TIMEOUT, collect_body(body, admission, total_bytes)).await.map_err(|_| {
        Problem::new(
            StatusCode::REQUEST_TIMEOUT,
            format!("the request body did not arrive within {BODY_TIMEOUT:?}"),
        )
    })?
}

async fn collect_body(
    body: Body,
    admission: Result<(), Problem>,
    total_bytes: &Arc<AtomicUsize>,
) -> Result<(Bytes, BodyReservation), Problem> {
    let expected_bytes = get_expected_size(&body).unwrap_or(0);
    let mut accepted = admission
        .is_ok()
        .then(|| (Vec::new(), BodyReservation { total_bytes: total_bytes.clone(), byte_count: 0 }));
    let (mut chunks, mut byte_count) = (body.into_data_stream(), 0);
    while byte_count <= MAX_DISCARDED_BODY_BYTES
        && let Some(chunk) = chunks.next().await
    {
        let chunk = chunk.map_err(|error| {
            Problem::new(StatusCode::BAD_REQUEST, format!("the request body is incomplete: {error}"))
        })?;
        byte_count += chunk.len();
        accepted.take_if(|(_, reservation)| {
            byte_count > MAX_REQUEST_BYTES || !reservation.add_bytes(chunk.len())
        });
        if let Some((_, reservation)) = accepted.take_if(|_| chunk.len() == expected_bytes) {
            // hyper keeps the connection only if the body is read to its end.
            chunks.next().await;
            return Ok((chunk, reservation));
        }
        if let Some((bytes, _)) = &mut accepted {
            if bytes.is_empty() {
                // A stalled upload must not allocate much more than it has sent.
                bytes.reserve_exact(expected_bytes.min(8 * byte_count));
            }
            // A chunk pins a whole read buffer, however small it is.
            bytes.extend_from_slice(&chunk);
        }
    }
    admission?;
    match accepted {
        Some((bytes, reservation)) => Ok((bytes.into(), reservation)),
        None if byte_count > MAX_REQUEST_BYTES => {
            let detail =
                format!("the request body has at least {byte_count} bytes; the limit is {MAX_REQUEST_BYTES}");
            Err(Problem::new(StatusCode::PAYLOAD_TOO_LARGE, detail))
        }
        None => {
            Err(create_overload(format!("concurrent request bodies exceed {MAX_BUFFERED_BODY_BYTES} bytes")))
        }
    }
}

fn parse_idempotency_key(headers: &HeaderMap) -> Result<Option<&str>, Problem> {
    let mut values = headers.get_all("idempotency-key").iter();
    let Some(value) = values.next() else { return Ok(None) };
    if values.next().is_some() {
        return Err(Problem::new(
            StatusCode::BAD_REQUEST,
            "the header Idempotency-Key is repeated; expected one",
        ));
    }
    let key = std::str::from_utf8(value.as_bytes()).ok();
    key.filter(|key| (1..=MAX_IDEMPOTENCY_KEY_BYTES).contains(&key.len())).map(Some).ok_or_else(|| {
        let excerpt: String = String::from_utf8_lossy(value.as_bytes()).chars().take(40).collect();
        let detail = format!(
            "the header Idempotency-Key starts with {excerpt:?} and has {} bytes; expected 1 to \
             {MAX_IDEMPOTENCY_KEY_BYTES} bytes of UTF-8",
            value.len()
        );
        Problem::new(StatusCode::BAD_REQUEST, detail)
    })
}

fn parse_allow_late(uri: &Uri) -> Result<bool, Problem> {
    let parameters = QueryParameters::parse_uri(uri)?;
    parameters.check_names(&["allow_late"])?;
    let Some(value) = parameters.get_value("allow_late") else { return Ok(false) };
    value.to_ascii_lowercase().parse().map_err(|_| {
        Problem::new(StatusCode::BAD_REQUEST, format!("allow_late is {value:?}; expected true or false"))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn stalled_upload_releases_its_reservation() {
        let first_chunk = futures::stream::iter([std::io::Result::Ok(vec![b' '; 1_000])]);
        let body = Body::from_stream(first_chunk.chain(futures::stream::pending()));
        let total_bytes = Arc::default();
        let result =
            tokio::time::timeout(Duration::from_secs(3_600), read_body(body, Ok(()), &total_bytes)).await;
        assert_eq!(result.unwrap().err().map(|problem| problem.status), Some(408));
        assert_eq!(total_bytes.load(Ordering::Relaxed), 0);
    }

    #[tokio::test]
    async fn upload_does_not_pin_the_buffers_of_its_chunks() {
        let buffer = Bytes::from(vec![b' '; 8_192]);
        let chunks = futures::stream::iter(0..3).map(move |_| {
            assert!(buffer.is_unique(), "an earlier chunk still shares the buffer");
            std::io::Result::Ok(buffer.slice(..1))
        });
        assert_eq!(read_body(Body::from_stream(chunks), Ok(()), &Arc::default()).await.unwrap().0, "   ");
    }

    #[test]
    fn unknown_and_repeated_parameters_are_refused() {
        for (query, expected) in [
            ("", Some(false)),
            ("allow_late=True", Some(true)),
            ("allowlate=true", None),
            ("allow_late", None),
            ("allow_late=true&allow_late=false", None),
        ] {
            assert_eq!(parse_allow_late(&format!("/?{query}").parse().unwrap()).ok(), expected, "{query}");
        }
    }
}
