//! Saves requests exactly once.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use parking_lot::Mutex;
use reqwest::{Method, StatusCode, header};
use tokio::time::Instant;
use wildgate_api::{IDEMPOTENCY_KEY_HEADER, Problem, ProblemCode, Receipt};
use wildgate_beacon::{DrawKind, DrawRequest};
use wildgate_types::limits::{MAX_IDEMPOTENCY_KEY_BYTES, MAX_REQUEST_BYTES};
use wildgate_types::{Digest, Height, Position, Round, hash_parts};

use crate::client::RecordPage;
use crate::gateways::Server;
use crate::retry::{Deadline, FIRST_RETRY_DELAY, retry_request};
use crate::{Client, Error, Record, build_request_body};

const MAX_BATCH_BYTES: usize = 4 << 20;

/// The keys that have an attempt with an unknown result and no receipt yet, each with its draw's round, the start of
/// the first such attempt, and the hash of their body unless they differ.
pub(crate) type UnresolvedRounds = Arc<Mutex<HashMap<String, (Option<Round>, Instant, Option<Digest>)>>>;

/// By the key of each incomplete `submit_batches`: its first start, and how many of its records are confirmed.
pub(crate) type IncompleteLoads = Arc<Mutex<HashMap<String, (Instant, usize)>>>;

/// What makes a repeated call the same write. [`Error::get_unresolved_write`] returns it after an unknown outcome.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WriteIdentity {
    pub idempotency_key: String,
    /// The round of a draw's earlier attempt whose result is unknown. The draw then keeps its outcome even if
    /// that attempt was lost, and is saved as `late` if the round is due.
    pub round: Option<Round>,
}

impl WriteIdentity {
    pub fn new(idempotency_key: impl Into<String>) -> Self {
        Self { idempotency_key: idempotency_key.into(), round: None }
    }
}

/// A new write, with a random key.
impl Default for WriteIdentity {
    fn default() -> Self {
        Self::new(generate_idempotency_key())
    }
}

/// A key that no other request has.
pub fn generate_idempotency_key() -> String {
    format!("{:032x}", rand::random::<u128>())
}

/// The key of the request at `index` of a write with several. A valid `key` that leaves no space for the suffix is
/// hashed, and an invalid one stays invalid.
pub fn derive_request_key(key: &str, index: u64) -> String {
    match format!("{key}#{index}") {
        _ if !(1..=MAX_IDEMPOTENCY_KEY_BYTES).contains(&key.len()) => key.to_owned(),
        request_key if request_key.len() <= MAX_IDEMPOTENCY_KEY_BYTES => request_key,
        _ => format!("{}#{index}", hash_parts(&[key.as_bytes()])),
    }
}

/// What a caller knows about earlier calls with its idempotency key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyHistory {
    /// The key was generated for this call, so a refusal of all its attempts is definite.
    Unused,
    /// Another process may have saved the write.
    Unknown,
    /// An earlier attempt got no result. A draw whose round is due is saved as `late`.
    Unresolved,
}

/// What all attempts of one call of the app share.
#[derive(Clone, Copy)]
struct Call {
    deadline: Deadline,
    /// The highest height that the client had received before the call; `None` if it repeats an earlier call.
    seen_height: Option<Height>,
}

struct Write<'a> {
    key: &'a str,
    key_history: KeyHistory,
    body: Bytes,
    /// `None` if the caller has encoded the body.
    record_count: Option<usize>,
    draw_round: Option<Round>,
    /// The start of an earlier call that got a receipt for the request.
    confirmed_call_time: Option<Instant>,
    /// An attempt may be saved. It stays set if a concurrent call's receipt removes `key` from `UnresolvedRounds`.
    is_unresolved: AtomicBool,
}

/// Marks `write` as unresolved when it is dropped, which includes the cancellation of its attempt.
struct AttemptGuard<'a> {
    write: &'a Write<'a>,
    unresolved_rounds: &'a UnresolvedRounds,
    start_time: Instant,
}

impl Drop for AttemptGuard<'_> {
    fn drop(&mut self) {
        self.write.is_unresolved.store(true, Ordering::Relaxed);
        let body_hash = hash_parts(&[&self.write.body]);
        let mut rounds = self.unresolved_rounds.lock();
        let (round, _, common_hash) =
            rounds.entry(self.write.key.to_owned()).or_insert((None, self.start_time, Some(body_hash)));
        *round = self.write.draw_round;
        common_hash.take_if(|hash| *hash != body_hash);
    }
}

impl<'a> Write<'a> {
    fn from_body(key: &'a str, key_history: KeyHistory, body: Bytes) -> Result<Self, Error> {
        // HTTP would remove the spaces, and two different keys would become one.
        if key.bytes().any(|byte| byte.is_ascii_control()) || key.trim_matches(' ') != key {
            return Err(Error::IdempotencyKey(key.to_owned()));
        }
        if body.len() > MAX_REQUEST_BYTES {
            let detail =
                format!("the request body has {} bytes; the limit is {MAX_REQUEST_BYTES}", body.len());
            return Err(Problem::new(StatusCode::PAYLOAD_TOO_LARGE, detail).into());
        }
        Ok(Self {
            key,
            body,
            record_count: None,
            key_history,
            draw_round: None,
            confirmed_call_time: None,
            is_unresolved: false.into(),
        })
    }

    fn from_records(
        key: &'a str,
        key_history: KeyHistory,
        records: &[impl AsRef<[u8]>],
    ) -> Result<Self, Error> {
        let write = Self::from_body(key, key_history, build_request_body(records).into())?;
        Ok(Self { record_count: Some(records.len()), ..write })
    }

    fn encode_records(key: &'a str, key_history: KeyHistory, records: &[Record]) -> Result<Self, Error> {
        let body = serde_json::to_vec(&HashMap::from([("records", records)]))?;
        Ok(Self { record_count: Some(records.len()), ..Self::from_body(key, key_history, body.into())? })
    }
}

fn check_receipt(receipt: Receipt, record_count: Option<usize>) -> Result<Receipt, Error> {
    if receipt.record_count == 0 || record_count.is_some_and(|count| count != receipt.record_count as usize) {
        return Err(Error::ReceiptCount(receipt.record_count));
    }
    Ok(receipt)
}

impl Client {
    /// Saves `records` exactly once, at consecutive positions.
    pub async fn submit_records(&self, records: &[Record]) -> Result<Receipt, Error> {
        self.submit_typed_records(&generate_idempotency_key(), KeyHistory::Unused, records).await
    }

    /// The same `key` and `records` give the same receipt, also in a later run of the app.
    pub async fn submit_records_with_key(&self, key: &str, records: &[Record]) -> Result<Receipt, Error> {
        self.submit_typed_records(key, KeyHistory::Unknown, records).await
    }

    /// For `records` that another client has already sent with `key`, and got no result for. A draw among
    /// them whose round is due is saved as `late`.
    pub async fn resend_records(&self, key: &str, records: &[Record]) -> Result<Receipt, Error> {
        self.submit_typed_records(key, KeyHistory::Unresolved, records).await
    }

    async fn submit_typed_records(
        &self,
        key: &str,
        key_history: KeyHistory,
        records: &[Record],
    ) -> Result<Receipt, Error> {
        self.submit_write(&Write::encode_records(key, key_history, records)?).await
    }

    /// Saves any number of records in order, in requests of up to 4 MiB. Returns their receipts.
    pub async fn submit_in_batches(
        &self,
        records: impl IntoIterator<Item = Record>,
    ) -> Result<Vec<Receipt>, Error> {
        self.submit_batches(&generate_idempotency_key(), KeyHistory::Unused, records).await
    }

    /// A repeated call with the same `key` and all the same `records` saves only the remaining ones.
    /// A failure after the first request is an [`Error::PartialWrite`], unless the key was used with other records.
    pub async fn submit_in_batches_with_key(
        &self,
        key: &str,
        records: impl IntoIterator<Item = Record>,
    ) -> Result<Vec<Receipt>, Error> {
        self.submit_batches(key, KeyHistory::Unknown, records).await
    }

    async fn submit_batches(
        &self,
        key: &str,
        key_history: KeyHistory,
        records: impl IntoIterator<Item = Record>,
    ) -> Result<Vec<Receipt>, Error> {
        let (mut receipts, mut saved_count) = (Vec::new(), 0);
        let load = self.incomplete_loads.lock().get(key).copied();
        let (first_time, confirmed_count) = load.unwrap_or((Instant::now(), 0));
        let submit_requests = async {
            let (mut batch, mut byte_count) = (Vec::new(), 0);
            let mut encoded_records =
                records.into_iter().map(|record| serde_json::to_vec(&record)).peekable();
            while let Some(encoded) = encoded_records.next().transpose()? {
                byte_count += encoded.len();
                batch.push(encoded);
                if !matches!(encoded_records.peek(), Some(Ok(next)) if byte_count + next.len() <= MAX_BATCH_BYTES)
                {
                    let request_key = if saved_count == 0 {
                        key.to_owned()
                    } else {
                        derive_request_key(key, saved_count as u64)
                    };
                    let write = Write {
                        confirmed_call_time: (saved_count < confirmed_count).then_some(first_time),
                        ..Write::from_records(&request_key, key_history, &batch)?
                    };
                    receipts.push(self.submit_write(&write).await?);
                    saved_count += std::mem::take(&mut batch).len();
                    let load = (first_time, saved_count.max(confirmed_count));
                    self.incomplete_loads.lock().insert(key.to_owned(), load);
                    byte_count = 0;
                }
            }
            Ok::<_, Error>(())
        };
        let error = match submit_requests.await {
            Ok(()) => {
                self.incomplete_loads.lock().remove(key);
                return Ok(receipts);
            }
            // An earlier call has saved an unknown number of the remaining records.
            Err(Error::Problem(problem)) if problem.code == Some(ProblemCode::IdempotencyKeyReused) => {
                return Err(problem.into());
            }
            Err(error)
                if error.get_unresolved_write().is_some()
                    || (key_history != KeyHistory::Unused && saved_count > 0 && !error.is_key_checked()) =>
            {
                error.with_write(self, key, None)
            }
            Err(error) => {
                // No other error reveals a generated key, so no call can repeat it.
                if key_history == KeyHistory::Unused {
                    self.incomplete_loads.lock().remove(key);
                }
                error.offset_record_index(saved_count)
            }
        };
        Err(if saved_count == 0 {
            error
        } else {
            Error::PartialWrite { receipts, saved_count, source: error.into() }
        })
    }

    /// Saves `records`, each of which is the JSON text of one record.
    pub async fn submit_encoded_records(
        &self,
        key: &str,
        key_history: KeyHistory,
        records: &[impl AsRef<[u8]>],
    ) -> Result<Receipt, Error> {
        self.submit_write(&Write::from_records(key, key_history, records)?).await
    }

    /// Submits a body from [`crate::build_request_body`].
    pub async fn submit_body(&self, key: &str, body: Bytes) -> Result<Receipt, Error> {
        self.submit_write(&Write::from_body(key, KeyHistory::Unknown, body)?).await
    }

    /// One attempt, for a caller with its own retry policy; see [`Error::is_retryable`].
    pub async fn submit_body_once(&self, key: &str, body: Bytes) -> Result<Receipt, Error> {
        let (write, call) = (Write::from_body(key, KeyHistory::Unknown, body)?, self.start_call(true));
        self.send_attempt(self.endpoint.pool.get_current(), &write, call).await
    }

    /// Saves `record` as a draw on the next beacon round that is not due, and returns its position.
    ///
    /// `id` must be distinct for each draw. A repeated call with the same `identity` returns the position of the
    /// first draw. Never submit a draw again because of its outcome.
    pub async fn submit_draw(
        &self,
        record: Record,
        id: &str,
        kind: DrawKind,
        count: u32,
        identity: &WriteIdentity,
    ) -> Result<Position, Error> {
        self.submit_draw_with_callback(record, id, kind, count, identity, |_| std::future::ready(Ok(())))
            .await
    }

    /// As [`Self::submit_draw`]. `on_round` gets each round that the call selects, before it is sent: store it,
    /// and pass it in `identity` after a crash. Its error ends the call.
    pub async fn submit_draw_with_callback<F: Future<Output = anyhow::Result<()>>>(
        &self,
        record: Record,
        id: &str,
        kind: DrawKind,
        count: u32,
        identity: &WriteIdentity,
        mut on_round: impl FnMut(Round) -> F,
    ) -> Result<Position, Error> {
        let key = identity.idempotency_key.as_str();
        let mut earlier_round = identity.round.or_else(|| self.unresolved_rounds.lock().get(key)?.0);
        let call @ Call { deadline, .. } = self.start_call(earlier_round.is_some());
        let mut records =
            [Record { draw: Some(DrawRequest { id: id.into(), round: Round(0), kind, count }), ..record }];
        let (mut refused_round, mut previous_duration) = (None, Duration::ZERO);
        // The key may be that of a saved draw, so a failed read leaves the outcome unknown.
        let add_write = |error: Error| error.with_write(self, key, None);
        loop {
            let start_time = std::time::Instant::now();
            let round = match earlier_round {
                Some(round) => round,
                None => {
                    let status = self.endpoint.get_status(deadline).await.map_err(add_write)?;
                    on_round(status.next_draw_round).await?;
                    status.next_draw_round
                }
            };
            if let Some(draw) = &mut records[0].draw {
                draw.round = round;
            }
            let key_history =
                if earlier_round.is_some() { KeyHistory::Unresolved } else { KeyHistory::Unknown };
            let write = Write::encode_records(key, key_history, &records)?;
            let write = Write { draw_round: Some(round), ..write };
            let problem = match self.retry_write(&write, call).await {
                // After `round_due` no attempt is saved, so a later round does not repeat a draw.
                Err(Error::Problem(problem))
                    if matches!(
                        problem.code,
                        Some(ProblemCode::RoundDue | ProblemCode::IdempotencyKeyReused)
                    ) =>
                {
                    problem
                }
                result => return Ok(result?.first_position),
            };
            let is_key_used = problem.code == Some(ProblemCode::IdempotencyKeyReused);
            // The shorter of the last two attempts, because a single one may have waited through an outage.
            let duration = start_time.elapsed();
            let expected_duration = duration.min(std::mem::replace(&mut previous_duration, duration));
            if let Some(receipt) = problem.receipt {
                // An earlier call saved a request with this key. If it differs only in its round,
                // the gateway answers the next attempt with its receipt.
                earlier_round =
                    self.read_draw_round(receipt.first_position, deadline).await.map_err(add_write)?;
                if earlier_round.is_none_or(|saved_round| saved_round == round) {
                    return Err(problem.into());
                }
            } else if deadline.get_remaining() <= 2 * FIRST_RETRY_DELAY.max(expected_duration) {
                // A further attempt could reach the deadline in flight, with an unknown outcome.
                let error = deadline.create_error(self.get_url(), problem.into());
                return Err(if is_key_used { error.with_write(self, key, earlier_round) } else { error });
            } else if refused_round.replace(round) == Some(round) {
                tokio::time::sleep(FIRST_RETRY_DELAY).await;
            }
        }
    }

    /// [`Self::submit_draw`] with a random idempotency key.
    pub async fn request_draw(
        &self,
        record: Record,
        id: &str,
        kind: DrawKind,
        count: u32,
    ) -> Result<Position, Error> {
        self.submit_draw(record, id, kind, count, &WriteIdentity::default())
            .await
            .map_err(Error::resolve_new_draw)
    }

    async fn read_draw_round(&self, position: Position, deadline: Deadline) -> Result<Option<Round>, Error> {
        let page: RecordPage =
            self.endpoint.get_json(&format!("/v1/records?from={position}&limit=1"), deadline).await?;
        let record = page
            .records
            .first()
            .with_context(|| format!("the gateway returned no record at position {position}"))?;
        Ok(record.draw.as_ref().map(|draw| draw.round))
    }

    fn start_call(&self, is_resend: bool) -> Call {
        let seen_height = (!is_resend).then(|| self.endpoint.pool.get_seen_height());
        Call { deadline: self.endpoint.create_deadline(), seen_height }
    }

    async fn submit_write(&self, write: &Write<'_>) -> Result<Receipt, Error> {
        self.retry_write(write, self.start_call(self.is_resend(write))).await
    }

    async fn retry_write(&self, write: &Write<'_>, call: Call) -> Result<Receipt, Error> {
        let send_attempt = |server| self.send_attempt(server, write, call);
        retry_request(&self.endpoint, call.deadline, send_attempt).await.map_err(|error| {
            let is_resend = self.is_resend(write);
            let may_be_saved = is_resend || write.key_history != KeyHistory::Unused;
            if matches!(error, Error::RetryTimeout { .. }) || (may_be_saved && !error.is_content_refused()) {
                return error.with_write(self, write.key, write.draw_round.filter(|_| is_resend));
            }
            error
        })
    }

    fn is_resend(&self, write: &Write<'_>) -> bool {
        if self.unresolved_rounds.lock().contains_key(write.key) {
            write.is_unresolved.store(true, Ordering::Relaxed);
        }
        write.key_history == KeyHistory::Unresolved || write.is_unresolved.load(Ordering::Relaxed)
    }

    async fn send_attempt(&self, server: &Server, write: &Write<'_>, call: Call) -> Result<Receipt, Error> {
        let key = write.key;
        let path = if self.is_resend(write) { "/v1/records?allow_late=true" } else { "/v1/records" };
        let guard =
            AttemptGuard { write, unresolved_rounds: &self.unresolved_rounds, start_time: Instant::now() };
        let mut request = self
            .endpoint
            .build_request(server, Method::POST, path)
            .header(IDEMPOTENCY_KEY_HEADER, key.as_bytes());
        if let Some(first_time) =
            write.confirmed_call_time.or_else(|| Some(self.unresolved_rounds.lock().get(key)?.1))
        {
            request = request.header("wildgate-retry-age", first_time.elapsed().as_millis().to_string());
        }
        if let Some(seen_height) = call.seen_height {
            let age_ms = call.deadline.get_elapsed().as_millis();
            request = request.header("wildgate-call", format!("age_ms={age_ms}, seen_height={seen_height}"));
        }
        let request = request.header(header::CONTENT_TYPE, "application/json").body(write.body.clone());
        let result = self
            .endpoint
            .send_write(server, request, |receipt| check_receipt(receipt, write.record_count))
            .await;
        if !result.as_ref().is_err_and(Error::is_outcome_unknown) {
            std::mem::forget(guard);
        }
        if result.is_ok() {
            self.unresolved_rounds.lock().remove(key);
        } else if result.as_ref().is_err_and(Error::is_body_invalid) {
            let (body_hash, mut rounds) = (hash_parts(&[&write.body]), self.unresolved_rounds.lock());
            if rounds.get(key).is_some_and(|(_, _, common_hash)| *common_hash == Some(body_hash)) {
                rounds.remove(key);
            }
        }
        result
    }
}
