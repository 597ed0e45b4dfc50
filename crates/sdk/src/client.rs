//! The routes of a gateway, with retries.

use std::time::Duration;

use bytes::Bytes;
use reqwest::{Method, header};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use wildgate_api::{
    Draw, DrawPage, DrawStatus, HeightPage, HeightSummary, IDEMPOTENCY_KEY_HEADER, Receipt, RecordProof,
    Status,
};
use wildgate_beacon::{DrandRound, DrawKind, DrawRequest};
use wildgate_types::{Genesis, Height, Position, Round};

use crate::endpoint::{Endpoint, fetch_json};
use crate::{Error, Record, RecordStream, SavedRecord};

/// Clones share their connections. Every call retries lost connections and the statuses 429, 503 and 504.
#[derive(Clone)]
pub struct Client {
    endpoint: Endpoint,
}

/// A key that no other request has.
pub fn generate_idempotency_key() -> String {
    format!("{:032x}", rand::random::<u128>())
}

impl Client {
    /// `url` is that of a gateway, or of a validator for reads.
    pub fn new(url: &str) -> Result<Self, Error> {
        Ok(Self { endpoint: Endpoint::new(url)? })
    }

    /// Sets the bearer token that a gateway requires for writes when it is not on loopback.
    #[must_use]
    pub fn with_token(mut self, token: &str) -> Self {
        self.endpoint.token = Some(token.into());
        self
    }

    /// Sets the time after which a call starts no further attempt. The default is 120 s.
    #[must_use]
    pub fn with_retry_timeout(mut self, timeout: Duration) -> Self {
        self.endpoint.retry_timeout = timeout;
        self
    }

    /// A client with the same settings that shares no connection with this one.
    pub fn create_independent(&self) -> Result<Self, Error> {
        let client = Self::new(self.get_url())?.with_retry_timeout(self.endpoint.retry_timeout);
        Ok(self.endpoint.token.iter().fold(client, |client, token| client.with_token(token)))
    }

    pub fn get_url(&self) -> &str {
        &self.endpoint.url
    }

    /// Saves `records` exactly once, at consecutive positions.
    pub async fn submit_records(&self, records: &[Record]) -> Result<Receipt, Error> {
        self.submit_records_with_key(&generate_idempotency_key(), records).await
    }

    /// The same `key` and `records` give the same receipt, also in a later run of the app.
    pub async fn submit_records_with_key(&self, key: &str, records: &[Record]) -> Result<Receipt, Error> {
        #[derive(Serialize)]
        struct Body<'a> {
            records: &'a [Record],
        }
        self.submit_body(key, serde_json::to_vec(&Body { records })?.into()).await
    }

    /// Submits a body from [`crate::build_request_body`].
    pub async fn submit_body(&self, key: &str, body: Bytes) -> Result<Receipt, Error> {
        self.endpoint.retry_request(|| self.submit_body_once(key, body.clone())).await
    }

    /// One attempt, for a caller with its own retry policy; see [`Error::is_retryable`].
    pub async fn submit_body_once(&self, key: &str, body: Bytes) -> Result<Receipt, Error> {
        let request = self.endpoint.build_request(Method::POST, "/v1/records");
        let request =
            request.header(header::CONTENT_TYPE, "application/json").header(IDEMPOTENCY_KEY_HEADER, key);
        fetch_json(request.body(body)).await
    }

    /// At most `limit` records from position `from`; none only at the end of the log.
    pub async fn read_records(&self, from: Position, limit: usize) -> Result<Vec<SavedRecord>, Error> {
        #[derive(Deserialize)]
        struct Page {
            records: Vec<SavedRecord>,
        }
        Ok(serde_json::from_slice::<Page>(&self.read_record_page(from, limit).await?)?.records)
    }

    /// The unparsed body of `GET /v1/records`.
    pub async fn read_record_page(&self, from: Position, limit: usize) -> Result<Bytes, Error> {
        self.endpoint.get_bytes(&format!("/v1/records?from={from}&limit={limit}")).await
    }

    /// Follows the log from position `from`, with no gap or repeat across reconnections.
    pub fn follow_records(&self, from: Position) -> RecordStream {
        RecordStream::new(self.endpoint.clone(), from)
    }

    pub async fn read_heights(&self, from: Height, limit: usize) -> Result<Vec<HeightSummary>, Error> {
        let path = format!("/v1/heights?from={from}&limit={limit}");
        Ok(self.endpoint.get_json::<HeightPage>(&path).await?.heights)
    }

    /// Saves `record` with a draw on the next available round, and returns its position.
    ///
    /// `id` must be distinct for each draw. Never request a draw again because of its outcome.
    pub async fn request_draw(
        &self,
        record: Record,
        id: &str,
        kind: DrawKind,
        count: u32,
    ) -> Result<Position, Error> {
        /// Covers a round that fell due while the gateway was unreachable.
        const MAX_ROUND_COUNT: usize = 5;
        let (mut records, mut round_count) = ([record], 0);
        loop {
            let round = self.get_status().await?.next_draw_round;
            records[0].draw = Some(DrawRequest { id: id.to_owned(), round, kind: kind.clone(), count });
            round_count += 1;
            match self.submit_records(&records).await {
                // After 422 no attempt with this key is saved, so another round is not a second chance.
                Err(error) if error.get_status() == Some(422) && round_count < MAX_ROUND_COUNT => {}
                result => return Ok(result?.first_position),
            }
        }
    }

    pub async fn get_draw(&self, position: Position) -> Result<Draw, Error> {
        self.endpoint.get_json(&format!("/v1/draws/{position}")).await
    }

    /// Returns the draw at `position` once it is ready. It stays pending while the beacon is down.
    pub async fn wait_for_draw(&self, position: Position, timeout: Duration) -> Result<Draw, Error> {
        let start_time = Instant::now();
        loop {
            let wait_ms = timeout.saturating_sub(start_time.elapsed()).as_millis().min(30_000);
            let draw: Draw =
                self.endpoint.get_json(&format!("/v1/draws/{position}?wait={wait_ms}ms")).await?;
            if draw.status == DrawStatus::Ready {
                return Ok(draw);
            }
            if wait_ms == 0 {
                return Err(Error::DrawTimeout { position, timeout });
            }
        }
    }

    /// At most `limit` draws at or after position `from`; none only if the log has no further draw.
    pub async fn read_draws(&self, from: Position, limit: usize) -> Result<Vec<Draw>, Error> {
        Ok(self.endpoint.get_json::<DrawPage>(&format!("/v1/draws?from={from}&limit={limit}")).await?.draws)
    }

    /// A committed beacon round in drand's format.
    pub async fn get_beacon_round(&self, round: Round) -> Result<DrandRound, Error> {
        self.endpoint.get_json(&format!("/drand/public/{round}")).await
    }

    /// Check the result with [`crate::verify_record_proof`].
    pub async fn get_proof(&self, position: Position) -> Result<RecordProof, Error> {
        self.endpoint.get_json(&format!("/v1/proofs/{position}")).await
    }

    pub async fn get_genesis(&self) -> Result<Genesis, Error> {
        self.endpoint.get_json("/v1/genesis").await
    }

    pub async fn get_status(&self) -> Result<Status, Error> {
        self.endpoint.get_json("/v1/status").await
    }
}
