//! `POST /v1/records`.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::StreamExt;
use wildgate_api::{Problem, Receipt};
use wildgate_client::MAX_IDEMPOTENCY_KEY_BYTES;
use wildgate_node::RECEIPT_TIMEOUT;
use wildgate_payload::{Record, RecordError, Request, parse_request_body};
use wildgate_types::limits::MAX_REQUEST_BYTES;

use crate::app_observer::WriteWatch;
use crate::identity::{RequestIdentity, ShortHash};
use crate::request_faults;
use crate::state::Gateway;
use crate::write_table::{Admission, NewWrite, convert_write_error, create_overload, create_unknown_outcome};

/// The request bodies that are being received or parsed, in total.
const MAX_BUFFERED_BODY_BYTES: usize = 8 * MAX_REQUEST_BYTES;
/// A refused body is read up to here, because a client that is still sending would miss the answer.
const MAX_DISCARDED_BODY_BYTES: usize = 4 * MAX_REQUEST_BYTES;
/// A larger body is parsed off the threads that send receipts. Each such parse occupies a further thread
/// with its own allocator arena, so ordinary requests of 1,000 records must stay below this.
const MAX_INLINE_PARSE_BYTES: usize = 1 << 20;

/// An attempt that may outlive its connection.
pub(crate) struct WriteRequest {
    pub key: Option<String>,
    pub allow_late: bool,
    pub body: Box<[u8]>,
}

impl WriteRequest {
    pub fn admit_write(&self, gateway: &Gateway) -> Result<Admission, Problem> {
        admit_attempt(gateway, self.key.as_deref(), self.allow_late, &self.body)
    }
}

pub(crate) async fn post_records(
    State(gateway): State<Arc<Gateway>>,
    request: axum::extract::Request,
) -> Result<Response, Problem> {
    let (parts, body) = request.into_parts();
    let (body, reservation) = read_body(body, &gateway.buffered_body_bytes).await?;
    let start_time = Instant::now();
    let key = parse_idempotency_key(&parts.headers)?;
    let allow_late = parse_allow_late(&parts.uri)?;
    if let Some(trusted) = &gateway.trusted_validator
        && let Some(receipt) = trusted.offer_write(&parts.headers, body.clone()).await
    {
        return Ok(Json(receipt).into_response());
    }
    if gateway.request_faults.can_affect_writes() {
        let request = WriteRequest { key: key.map(str::to_owned), allow_late, body: body[..].into() };
        drop((parts, body, reservation));
        // Boxed, because every connection reserves space for this function's future.
        return Box::pin(request_faults::answer_write(&gateway, request, start_time)).await;
    }
    let admission = admit_attempt(&gateway, key, allow_late, &body)?;
    let watch = gateway.app_observer.watch_admission(key, &admission);
    // These share the connection's read buffer, and the wait can be long.
    drop((parts, body, reservation));
    let answer = limit_wait(admission.receive_receipt()).await;
    deliver_answer(&gateway, answer, watch, start_time).await
}

pub(crate) async fn limit_wait<T>(receipt: impl Future<Output = Result<T, Problem>>) -> Result<T, Problem> {
    tokio::time::timeout(RECEIPT_TIMEOUT, receipt).await.unwrap_or_else(|_| {
        Err(create_unknown_outcome(format!(
            "the write was not committed within {RECEIPT_TIMEOUT:?} and may still be"
        )))
    })
}

pub(crate) async fn deliver_answer(
    gateway: &Gateway,
    answer: Result<Receipt, Problem>,
    watch: Option<Box<WriteWatch>>,
    start_time: Instant,
) -> Result<Response, Problem> {
    if let Some(watch) = watch {
        watch.finish_attempt(&answer);
    }
    let receipt = answer?;
    gateway.write_latency.record_latency(start_time.elapsed());
    if let Some(trusted) = &gateway.trusted_validator {
        trusted.wait_for_height(receipt.height).await;
    }
    Ok(Json(receipt).into_response())
}

/// A share of `MAX_BUFFERED_BODY_BYTES`.
struct BodyReservation<'a> {
    total_bytes: &'a AtomicUsize,
    byte_count: usize,
}

impl BodyReservation<'_> {
    /// Returns whether the total is still within the limit.
    fn add_bytes(&mut self, byte_count: usize) -> bool {
        self.byte_count += byte_count;
        self.total_bytes.fetch_add(byte_count, Ordering::Relaxed) + byte_count <= MAX_BUFFERED_BODY_BYTES
    }
}

impl Drop for BodyReservation<'_> {
    fn drop(&mut self) {
        self.total_bytes.fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}

/// A stalled upload must not keep its share of `MAX_BUFFERED_BODY_BYTES`, or a few would refuse every write.
async fn read_body(body: Body, total_bytes: &AtomicUsize) -> Result<(Bytes, BodyReservation<'_>), Problem> {
    const BODY_TIMEOUT: Duration = Duration::from_secs(60);
    tokio::time::timeout(BODY_TIMEOUT, collect_body(body, total_bytes)).await.map_err(|_| {
        Problem::new(
            StatusCode::REQUEST_TIMEOUT,
            format!("the request body did not arrive within {BODY_TIMEOUT:?}"),
        )
    })?
}

async fn collect_body(
    body: Body,
    total_bytes: &AtomicUsize,
) -> Result<(Bytes, BodyReservation<'_>), Problem> {
    let mut accepted = Some((Vec::new(), BodyReservation { total_bytes, byte_count: 0 }));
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
        if let Some((parts, _)) = &mut accepted {
            parts.push(chunk);
        }
    }
    match accepted {
        Some((mut parts, reservation)) if parts.len() == 1 => Ok((parts.swap_remove(0), reservation)),
        Some((parts, reservation)) => Ok((parts.concat().into(), reservation)),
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

/// Other query parameters are ignored.
fn parse_allow_late(uri: &Uri) -> Result<bool, Problem> {
    let mut parameters = uri.query().into_iter().flat_map(|query| query.split('&'));
    let Some(value) = parameters.find_map(|parameter| parameter.strip_prefix("allow_late=")) else {
        return Ok(false);
    };
    value.to_ascii_lowercase().parse().map_err(|_| {
        Problem::new(StatusCode::BAD_REQUEST, format!("allow_late is {value:?}; expected true or false"))
    })
}

fn admit_attempt(
    gateway: &Gateway,
    key: Option<&str>,
    allow_late: bool,
    body: &[u8],
) -> Result<Admission, Problem> {
    let admit_request = || admit_body(gateway, key, allow_late, body);
    let admission = if body.len() <= MAX_INLINE_PARSE_BYTES {
        admit_request()
    } else {
        tokio::task::block_in_place(admit_request)
    };
    admission.inspect_err(|problem| gateway.app_observer.observe_refusal(key, problem))
}

fn admit_body(
    gateway: &Gateway,
    key: Option<&str>,
    allow_late: bool,
    body: &[u8],
) -> Result<Admission, Problem> {
    let key_hash = key.map(ShortHash::hash_key);
    // Parsing refused requests would take the CPU from the queued ones. A parsed request is larger than
    // its body, and a retry of a known key needs no space.
    if let Err(error) = gateway.client.check_capacity(body.len() + body.len() / 2)
        && !key_hash.map_or(Ok(false), |key_hash| gateway.writes.lock().contains_key(key_hash))?
    {
        return Err(convert_write_error(error));
    }
    let records = parse_request_body(body).map_err(|error| match error {
        RecordError::Malformed(_) => Problem::new(StatusCode::BAD_REQUEST, error),
        RecordError::TooLarge { .. } => Problem::new(StatusCode::PAYLOAD_TOO_LARGE, error),
    })?;
    let identify_request = |key_hash| RequestIdentity {
        key_hash,
        records_hash: ShortHash::hash_records(records.iter().map(Record::get_leaf_hash)),
    };
    let mut draw_rounds: Vec<_> = records.iter().filter_map(Record::get_draw_round).collect();
    draw_rounds.dedup();
    let write = NewWrite { identity: key_hash.map(identify_request), draw_rounds };
    let request = Request { idempotency_key: key.map(str::to_owned), records };
    gateway.writes.lock().admit_write(write, key, || {
        // Under the table's lock, which the indexer takes between making the gateway unready and ready.
        gateway.chain_index.read_readiness().check_ready()?;
        gateway.client.enqueue_write(request, allow_late).map_err(convert_write_error)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn stalled_upload_releases_its_reservation() {
        let first_chunk = futures::stream::iter([std::io::Result::Ok(vec![b' '; 1_000])]);
        let body = Body::from_stream(first_chunk.chain(futures::stream::pending()));
        let total_bytes = AtomicUsize::new(0);
        let result = tokio::time::timeout(Duration::from_secs(3_600), read_body(body, &total_bytes)).await;
        assert_eq!(result.unwrap().err().map(|problem| problem.status), Some(408));
        assert_eq!(total_bytes.into_inner(), 0);
    }
}
