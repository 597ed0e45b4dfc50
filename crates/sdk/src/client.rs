//! The routes of a gateway, with retries.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use wildgate_api::{Draw, DrawPage, DrawStatus, HeightPage, HeightSummary, RecordProof, Status};
use wildgate_beacon::DrandRound;
use wildgate_types::{Genesis, Height, Position, Round};

use crate::endpoint::HttpEndpoint;
use crate::gateways::GatewayPool;
use crate::retry::Deadline;
use crate::write::{IncompleteLoads, UnresolvedRounds};
use crate::{Error, RecordStream, SavedRecord};

/// Below the timeout of an attempt.
const MAX_DRAW_WAIT: Duration = Duration::from_secs(5);

/// Clones share their connections. Every call retries through overload, restarts and lost connections.
#[derive(Clone)]
pub struct Client {
    pub(crate) endpoint: HttpEndpoint,
    pub(crate) unresolved_rounds: UnresolvedRounds,
    pub(crate) incomplete_loads: IncompleteLoads,
    /// Empty, or query parameters that each start with `&`.
    filter_query: Arc<str>,
}

fn format_parameter(name: &str, value: &str) -> String {
    format!("&{name}={}", String::from_iter(form_urlencoded::byte_serialize(value.as_bytes())))
}

/// Selects the records with exactly this `key` and `kind`.
#[derive(Clone, Copy, Debug, Default)]
pub struct RecordFilter<'a> {
    pub key: Option<&'a str>,
    pub kind: Option<&'a str>,
}

#[derive(Deserialize)]
pub(crate) struct RecordPage {
    pub records: Vec<SavedRecord>,
}

impl Client {
    /// `url` is that of a gateway, or of a validator for reads.
    pub fn new(url: &str) -> Result<Self, Error> {
        Ok(Self {
            endpoint: HttpEndpoint::new(url)?,
            unresolved_rounds: UnresolvedRounds::default(),
            incomplete_loads: IncompleteLoads::default(),
            filter_query: Arc::default(),
        })
    }

    /// When the client's URL fails, it retries on `urls`, which must be gateways of the same network.
    pub fn with_gateway_urls(mut self, urls: &[impl AsRef<str>]) -> Result<Self, Error> {
        self.endpoint.pool = GatewayPool::new(self.get_url(), urls.iter().map(AsRef::as_ref))?.into();
        Ok(self)
    }

    /// A fault's `client` selects the requests of the clients with this name.
    #[must_use]
    pub fn with_name(mut self, name: &str) -> Self {
        self.endpoint.client_name = Some(name.into());
        self
    }

    /// A client whose calls the findings take for one write or draw, and its lookups.
    #[must_use]
    pub fn select_operation(&self, operation: &str) -> Self {
        let mut client = self.clone();
        client.endpoint.operation = Some(operation.into());
        client
    }

    /// With the `instance_id` of `network.json`, any other network at the URL refuses the client.
    #[must_use]
    pub fn with_instance_id(mut self, instance_id: &str) -> Self {
        self.endpoint.instance_id = Some(instance_id.into());
        self
    }

    /// As `with_instance_id`, for the network of the latest successful response. It keeps a series of pages in one log.
    #[must_use]
    pub fn with_current_instance(mut self) -> Self {
        if let Some(instance_id) = self.endpoint.pool.get_named_instance_id()
            // On several machines, a response adds its launch to the id of `network.json`.
            && self.endpoint.instance_id.as_deref().is_none_or(|own_id| instance_id.starts_with(own_id))
        {
            self.endpoint.instance_id = Some(instance_id);
        }
        self
    }

    /// Sets the bearer token that a gateway requires for writes when it is not on loopback.
    #[must_use]
    pub fn with_token(mut self, token: &str) -> Self {
        self.endpoint.token = Some(token.into());
        self
    }

    /// For a checker: its reads affect no finding, and no fault selects them.
    #[must_use]
    pub fn with_internal_reads(mut self) -> Self {
        self.endpoint.is_internal = true;
        self
    }

    /// Sets the time after which a call fails. The default is 120 s.
    #[must_use]
    pub fn with_retry_timeout(mut self, timeout: Duration) -> Self {
        self.endpoint.retry_timeout = timeout;
        self
    }

    /// A client whose `read_records`, `read_draws` and `follow_records` return only what `filter` selects.
    #[must_use]
    pub fn select_records(&self, filter: RecordFilter) -> Self {
        self.replace_filter("key", filter.key).replace_filter("kind", filter.kind)
    }

    /// A client whose reads also require a key that starts with `prefix`.
    #[must_use]
    pub fn select_key_prefix(&self, prefix: &str) -> Self {
        self.replace_filter("key_prefix", Some(prefix))
    }

    fn replace_filter(&self, name: &str, value: Option<&str>) -> Self {
        let others = form_urlencoded::parse(self.filter_query.as_bytes()).filter(|(other, _)| other != name);
        let mut query = String::from_iter(others.map(|(name, value)| format_parameter(&name, &value)));
        query.extend(value.map(|value| format_parameter(name, value)));
        Self { filter_query: query.into(), ..self.clone() }
    }

    /// A client with the same settings that shares no connection with this one.
    pub fn create_independent(&self) -> Result<Self, Error> {
        Ok(Self { endpoint: self.endpoint.create_independent()?, ..self.clone() })
    }

    /// The URL that the next attempt uses.
    pub fn get_url(&self) -> &str {
        &self.endpoint.pool.get_current().request_url
    }

    async fn get_json<T: DeserializeOwned>(&self, path: &str) -> Result<T, Error> {
        self.endpoint.get_json(path, self.endpoint.create_deadline()).await
    }

    /// At most `limit` records from position `from`; none only at the end of the log.
    pub async fn read_records(&self, from: Position, limit: usize) -> Result<Vec<SavedRecord>, Error> {
        Ok(serde_json::from_slice::<RecordPage>(&self.read_record_page(from, limit).await?)?.records)
    }

    /// At most `limit` records, newest first, from position `from` or else from the last; none only at the start of the log.
    pub async fn read_records_descending(
        &self,
        from: Option<Position>,
        limit: usize,
    ) -> Result<Vec<SavedRecord>, Error> {
        Ok(self.get_json::<RecordPage>(&self.format_descending_path("records", from, limit)).await?.records)
    }

    /// The draws of the records that `read_records_descending` returns.
    pub async fn read_draws_descending(
        &self,
        from: Option<Position>,
        limit: usize,
    ) -> Result<Vec<Draw>, Error> {
        Ok(self.get_json::<DrawPage>(&self.format_descending_path("draws", from, limit)).await?.draws)
    }

    fn format_descending_path(&self, route: &str, from: Option<Position>, limit: usize) -> String {
        let from = from.map(|from| format!("from={from}&")).unwrap_or_default();
        format!("/v1/{route}?{from}limit={limit}&order=desc{}", self.filter_query)
    }

    /// The unparsed body of `GET /v1/records`.
    pub async fn read_record_page(&self, from: Position, limit: usize) -> Result<Bytes, Error> {
        let path = format!("/v1/records?from={from}&limit={limit}{}", self.filter_query);
        self.endpoint.get_bytes(&path, self.endpoint.create_deadline()).await
    }

    /// Follows the log from position `from`, with no gap or repeat across reconnections.
    pub fn follow_records(&self, from: Position) -> RecordStream {
        RecordStream::new(self.endpoint.clone(), from, Arc::clone(&self.filter_query))
    }

    pub async fn read_heights(&self, from: Height, limit: usize) -> Result<Vec<HeightSummary>, Error> {
        let path = format!("/v1/heights?from={from}&limit={limit}");
        Ok(self.get_json::<HeightPage>(&path).await?.heights)
    }

    pub async fn get_draw(&self, position: Position) -> Result<Draw, Error> {
        self.get_json(&format!("/v1/draws/{position}")).await
    }

    /// Returns the draw at `position` once it is ready. It stays pending while the beacon is down.
    pub async fn wait_for_draw(&self, position: Position, timeout: Duration) -> Result<Draw, Error> {
        let deadline = Deadline::new(timeout);
        loop {
            let remaining = deadline.get_remaining();
            let path = format!("/v1/draws/{position}?wait={}ms", remaining.min(MAX_DRAW_WAIT).as_millis());
            let draw: Draw =
                self.endpoint.get_json(&path, Deadline::new(remaining.saturating_add(MAX_DRAW_WAIT))).await?;
            if draw.status == DrawStatus::Ready {
                return Ok(draw);
            }
            if deadline.get_remaining().is_zero() {
                return Err(Error::DrawTimeout { position, timeout });
            }
        }
    }

    /// At most `limit` draws at or after position `from`; none only if the log has no further draw.
    pub async fn read_draws(&self, from: Position, limit: usize) -> Result<Vec<Draw>, Error> {
        let path = format!("/v1/draws?from={from}&limit={limit}{}", self.filter_query);
        Ok(self.get_json::<DrawPage>(&path).await?.draws)
    }

    /// A committed beacon round in drand's format.
    pub async fn get_beacon_round(&self, round: Round) -> Result<DrandRound, Error> {
        self.get_json(&format!("/drand/public/{round}")).await
    }

    /// Check the result with [`crate::verify_proof`].
    pub async fn get_proof(&self, position: Position) -> Result<RecordProof, Error> {
        self.get_json(&format!("/v1/proofs/{position}")).await
    }

    pub async fn get_genesis(&self) -> Result<Genesis, Error> {
        self.get_json("/v1/genesis").await
    }

    pub async fn get_status(&self) -> Result<Status, Error> {
        self.endpoint.get_status(self.endpoint.create_deadline()).await
    }
}
