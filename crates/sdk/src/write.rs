//! Saves requests exactly once.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use reqwest::{Method, header};
use serde::Serialize;
use wildgate_api::{IDEMPOTENCY_KEY_HEADER, ProblemCode, Receipt, Status};
use wildgate_beacon::{DrawKind, DrawRequest};
use wildgate_types::{Position, Round};

use crate::client::RecordPage;
use crate::endpoint::fetch_json;
use crate::retry::{Deadline, FIRST_RETRY_DELAY, retry_request};
use crate::{Client, Error, Record, build_request_body};

const MAX_BATCH_BYTES: usize = 4 << 20;

/// The keys that have an attempt with an unknown result and no receipt yet, each with its draw's round.
pub(crate) type UnresolvedRounds = Arc<Mutex<HashMap<String, Option<Round>>>>;

/// What makes a repeated call the same write. [`Error::get_unresolved_write`] returns it after a timeout.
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

struct Write<'a> {
    key: &'a str,
    body: Bytes,
    allow_late: bool,
    draw_round: Option<Round>,
}

fn encode_records(records: &[Record]) -> Result<Bytes, Error> {
    #[derive(Serialize)]
    struct Body<'a> {
        records: &'a [Record],
    }
    Ok(serde_json::to_vec(&Body { records })?.into())
}

impl Client {
    /// Saves `records` exactly once, at consecutive positions.
    pub async fn submit_records(&self, records: &[Record]) -> Result<Receipt, Error> {
        self.submit_records_with_key(&generate_idempotency_key(), records).await
    }

    /// The same `key` and `records` give the same receipt, also in a later run of the app.
    pub async fn submit_records_with_key(&self, key: &str, records: &[Record]) -> Result<Receipt, Error> {
        self.submit_body(key, encode_records(records)?).await
    }

    /// For `records` that another client has already sent with `key`, and got no result for. A draw among
    /// them whose round is due is saved as `late`.
    pub async fn resend_records(&self, key: &str, records: &[Record]) -> Result<Receipt, Error> {
        let write = Write { key, body: encode_records(records)?, allow_late: true, draw_round: None };
        self.submit_write(&write, self.endpoint.create_deadline()).await
    }

    /// Saves any number of records in order, in requests of up to 4 MiB. Returns their receipts.
    pub async fn submit_in_batches(
        &self,
        records: impl IntoIterator<Item = Record>,
    ) -> Result<Vec<Receipt>, Error> {
        let (mut receipts, mut batch, mut byte_count) = (Vec::new(), Vec::new(), 0);
        let mut encoded_records = records.into_iter().map(|record| serde_json::to_vec(&record)).peekable();
        while let Some(encoded) = encoded_records.next().transpose()? {
            byte_count += encoded.len();
            batch.push(encoded);
            if !matches!(encoded_records.peek(), Some(Ok(next)) if byte_count + next.len() <= MAX_BATCH_BYTES)
            {
                let body = build_request_body(batch.drain(..));
                receipts.push(self.submit_body(&generate_idempotency_key(), body.into()).await?);
                byte_count = 0;
            }
        }
        Ok(receipts)
    }

    /// Submits a body from [`crate::build_request_body`].
    pub async fn submit_body(&self, key: &str, body: Bytes) -> Result<Receipt, Error> {
        let write = Write { key, body, allow_late: false, draw_round: None };
        self.submit_write(&write, self.endpoint.create_deadline()).await
    }

    /// One attempt, for a caller with its own retry policy; see [`Error::is_retryable`].
    pub async fn submit_body_once(&self, key: &str, body: Bytes) -> Result<Receipt, Error> {
        self.send_attempt(&Write { key, body, allow_late: false, draw_round: None }).await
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
        let (key, deadline) = (identity.idempotency_key.as_str(), self.endpoint.create_deadline());
        let mut earlier_round = identity.round.or_else(|| *self.unresolved_rounds.lock().get(key)?);
        let mut records =
            [Record { draw: Some(DrawRequest { id: id.into(), round: Round(0), kind, count }), ..record }];
        let (mut refused_round, mut previous_duration) = (None, Duration::ZERO);
        loop {
            let start_time = std::time::Instant::now();
            let round = match earlier_round {
                Some(round) => round,
                None => self.endpoint.get_json::<Status>("/v1/status", deadline).await?.next_draw_round,
            };
            if let Some(draw) = &mut records[0].draw {
                draw.round = round;
            }
            let (body, allow_late) = (encode_records(&records)?, earlier_round.is_some());
            let problem = match self
                .submit_write(&Write { key, body, allow_late, draw_round: Some(round) }, deadline)
                .await
            {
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
            // The shorter of the last two attempts, because a single one may have waited through an outage.
            let duration = start_time.elapsed();
            let expected_duration = duration.min(std::mem::replace(&mut previous_duration, duration));
            if let Some(receipt) = problem.receipt {
                // An earlier call saved a request with this key. If it differs only in its round,
                // the gateway answers the next attempt with its receipt.
                earlier_round = self.read_draw_round(receipt.first_position, deadline).await?;
                if earlier_round.is_none_or(|saved_round| saved_round == round) {
                    return Err(problem.into());
                }
            } else if deadline.get_remaining() <= 2 * FIRST_RETRY_DELAY.max(expected_duration) {
                // A further attempt could reach the deadline in flight, with an unknown outcome.
                let is_unsaved = problem.code == Some(ProblemCode::RoundDue);
                let error = deadline.create_error(self.get_url(), problem.into());
                return Err(if is_unsaved { error } else { error.with_write(key, earlier_round) });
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
        self.submit_draw(record, id, kind, count, &WriteIdentity::default()).await
    }

    async fn read_draw_round(&self, position: Position, deadline: Deadline) -> Result<Option<Round>, Error> {
        let page: RecordPage =
            self.endpoint.get_json(&format!("/v1/records?from={position}&limit=1"), deadline).await?;
        Ok(page.records.first().and_then(|record| record.draw.as_ref()).map(|draw| draw.round))
    }

    async fn submit_write(&self, write: &Write<'_>, deadline: Deadline) -> Result<Receipt, Error> {
        retry_request(self.get_url(), deadline, || self.send_attempt(write)).await.map_err(|error| {
            let is_resend = write.allow_late || self.unresolved_rounds.lock().contains_key(write.key);
            error.with_write(write.key, write.draw_round.filter(|_| is_resend))
        })
    }

    async fn send_attempt(&self, write: &Write<'_>) -> Result<Receipt, Error> {
        let &Write { key, allow_late, draw_round, .. } = write;
        // HTTP would remove the spaces, and two different keys would become one.
        if key.bytes().any(|byte| byte.is_ascii_control()) || key.trim_matches(' ') != key {
            return Err(Error::IdempotencyKey(key.to_owned()));
        }
        // Recorded first, because the attempt may be cancelled.
        let was_unresolved = self.unresolved_rounds.lock().insert(key.to_owned(), draw_round).is_some();
        let path = if allow_late || was_unresolved { "/v1/records?allow_late=true" } else { "/v1/records" };
        let request =
            self.endpoint.build_request(Method::POST, path).header(IDEMPOTENCY_KEY_HEADER, key.as_bytes());
        let result =
            fetch_json(request.header(header::CONTENT_TYPE, "application/json").body(write.body.clone()))
                .await;
        if !result.as_ref().is_err_and(|error| was_unresolved || error.is_outcome_unknown()) {
            self.unresolved_rounds.lock().remove(key);
        }
        result
    }
}
