//! A client of the supervisor's control API.

use std::error::Error;
use std::io;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::StreamExt;
use futures::future::{join_all, select_ok, try_join_all};
use futures::stream::FuturesUnordered;
use reqwest::{Method, RequestBuilder, Response, StatusCode};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use wildgate_api::{FORCED_DRAWS_PATH, ForcedDrawReceipt, ROUNDS_PATH, RoundReceipt};
use wildgate_directives::resolve_host;
use wildgate_directory::ConfirmedBlock;
use wildgate_directory::data_dir::KeyFile;
use wildgate_findings::FindingList;
use wildgate_node::{INSTANCE_HEADER, build_http_client};
use wildgate_scenario::fault::{Fault, FaultChange, FaultId};

use crate::descriptor::NetworkDescriptor;
use crate::history::CONFIRMATIONS_PATH;
use crate::state::NetworkState;
use crate::timeline::Timeline;

/// Of `GET /v1/trace`: the `offset` of the next page.
pub const TRACE_OFFSET_HEADER: &str = "wildgate-trace-offset";
/// Returns each node of the machine that has exited without a fault, with the end of its log.
pub const FAILURE_LOGS_PATH: &str = "/v1/machine/failure-logs";

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a machine may leave a probe unanswered before the next machine is probed as well.
const PROBE_DELAY: Duration = Duration::from_secs(1);
/// Longer than a machine of the majority needs to replace a lost controller.
const MAJORITY_PROBE_TIMEOUT: Duration = Duration::from_secs(8);
/// Makes a probe fail unless the machine reaches a controller that has a majority.
const MAJORITY_QUERY: &str = "?majority=true";
/// Longer than a supervisor waits for its nodes to exit.
const STOP_TIMEOUT: Duration = Duration::from_secs(25);

/// Takes the lookup out of `CONNECT_TIMEOUT`, for a request that is not repeated.
pub async fn wait_for_lookup(url: &str) -> io::Result<()> {
    if let Some(host) = reqwest::Url::parse(url).ok().as_ref().and_then(reqwest::Url::domain) {
        resolve_host(host).await?;
    }
    Ok(())
}

/// Connections are not reused: a new one detects a lost machine within `CONNECT_TIMEOUT`.
pub fn create_http_client() -> Result<reqwest::Client> {
    create_instance_client(None)
}

/// As `create_http_client`. With an `instance_id`, every other network refuses its requests.
pub fn create_instance_client(instance_id: Option<&str>) -> Result<reqwest::Client> {
    Ok(configure_client(instance_id)?.pool_max_idle_per_host(0).build()?)
}

/// As `create_instance_client`, but keeps two connections open: for a heartbeat, and a request beside it.
pub fn create_persistent_client(instance_id: &str) -> Result<reqwest::Client> {
    Ok(configure_client(Some(instance_id))?.pool_max_idle_per_host(2).build()?)
}

fn configure_client(instance_id: Option<&str>) -> Result<reqwest::ClientBuilder> {
    let mut headers = reqwest::header::HeaderMap::new();
    if let Some(instance_id) = instance_id {
        headers.insert(INSTANCE_HEADER, instance_id.parse()?);
    }
    Ok(build_http_client().default_headers(headers).connect_timeout(CONNECT_TIMEOUT).timeout(REQUEST_TIMEOUT))
}

/// The only failure that shows that no process listens. A machine without a route or a name may still run.
fn is_connection_refused(error: &reqwest::Error) -> bool {
    std::iter::successors(error.source(), |&cause| cause.source())
        .filter_map(|cause| cause.downcast_ref::<io::Error>())
        .any(|cause| cause.kind() == io::ErrorKind::ConnectionRefused)
}

fn format_fault_path(id: Option<FaultId>) -> String {
    id.map_or("/v1/faults".into(), |id| format!("/v1/faults/{id}"))
}

#[derive(Debug, thiserror::Error)]
#[error("{detail}")]
struct ResponseError {
    status: StatusCode,
    detail: String,
}

fn has_status(error: &anyhow::Error, status: StatusCode) -> bool {
    error.downcast_ref::<ResponseError>().is_some_and(|error| error.status == status)
}

#[derive(Clone)]
pub struct ControlClient {
    http: reqwest::Client,
    /// The control URL of this machine, then those of the others.
    urls: Vec<String>,
    token: String,
    instance_id: Option<String>,
}

impl ControlClient {
    pub fn new(descriptor: &NetworkDescriptor) -> Result<Self> {
        let mut urls: Vec<_> =
            descriptor.machines.iter().map(|machine| machine.control_url.clone()).collect();
        urls.sort_by_key(|url| *url != descriptor.control_url);
        let (token, instance_id) = (descriptor.control_token.clone(), descriptor.instance_id.clone());
        Ok(Self { http: create_http_client()?, urls, token, instance_id })
    }

    /// Reaches a network without its directory.
    pub async fn connect(control_url: &str, token: &str) -> Result<(Self, NetworkDescriptor)> {
        // No message may repeat it: the dashboard's URL has the token.
        let url = reqwest::Url::parse(control_url).ok().filter(|url| url.scheme() == "http");
        let url = url.context("the control URL is invalid; expected http://HOST:PORT")?;
        let urls = vec![url.origin().ascii_serialization()];
        let client = Self { http: create_http_client()?, urls, token: token.to_owned(), instance_id: None };
        let descriptor = client.request_json(Method::GET, "/v1/descriptor", None).await?;
        Ok((Self::new(&descriptor)?, descriptor))
    }

    pub fn from_data_dir(data_dir: &Path) -> Result<Self> {
        Self::new(&NetworkDescriptor::read_running(data_dir)?)
    }

    /// As `new`, with the current `gateway_url` put into `descriptor`: another machine may have adopted the gateway,
    /// and no process updates a directory for clients. Fails unless a supervisor answers.
    pub async fn attach(descriptor: &mut NetworkDescriptor) -> Result<Self> {
        let client = Self::new(descriptor)?;
        if let Some((client, current)) = client.select_majority().await? {
            (descriptor.gateway_url, descriptor.gateway_urls) = (current.gateway_url, current.gateway_urls);
            return Ok(client);
        }
        let state = client.get_state().await?;
        if descriptor.machines.len() > 1 {
            descriptor.gateway_url = state.gateway_url;
        }
        Ok(client)
    }

    /// A client that prefers a machine of the majority, and the `gateway_url` there. `None` if no such machine
    /// answers, and on one machine.
    pub async fn select_majority(&self) -> Result<Option<(Self, NetworkDescriptor)>> {
        let mut urls: Vec<_> = self.urls.iter().map(String::as_str).collect();
        let Some(first_url) = self.select_machine(&urls).await?.filter(|_| urls.len() > 1) else {
            return Ok(None);
        };
        let path = format!("/v1/descriptor{MAJORITY_QUERY}");
        let probe_machine = async |url: &str| {
            let mut client = Self { urls: vec![url.into()], ..self.clone() };
            let request = client.request_json::<NetworkDescriptor>(Method::GET, &path, None);
            let descriptor = tokio::time::timeout(MAJORITY_PROBE_TIMEOUT, request).await??;
            client.urls.extend(self.urls.iter().filter(|other| *other != url).cloned());
            anyhow::Ok((client, descriptor))
        };
        // One machine first, because each probe causes a request to every machine.
        if let Ok(selection) = probe_machine(first_url).await {
            return Ok(Some(selection));
        }
        urls.retain(|url| *url != first_url);
        let probes: Vec<_> = urls.into_iter().map(|url| Box::pin(probe_machine(url))).collect();
        Ok(select_ok(probes).await.ok().map(|(selection, _)| selection))
    }

    pub async fn get_state(&self) -> Result<NetworkState> {
        self.request_json(Method::GET, "/v1/network", None).await
    }

    /// As `get_state`. On several machines, each validator is then pending until it has the records confirmed so far.
    pub async fn start_catch_up(&self) -> Result<NetworkState> {
        self.request_json(Method::GET, "/v1/network?catch_up=true", None).await
    }

    pub async fn get_timeline(&self) -> Result<Timeline> {
        self.request_json(Method::GET, "/v1/timeline", None).await
    }

    /// The findings so far. `key` selects those on one record key, or with a trailing `*` on a prefix.
    pub async fn list_findings(&self, key: Option<&str>) -> Result<FindingList> {
        let query = form_urlencoded::Serializer::new(String::new())
            .extend_pairs(key.map(|key| ("key", key)))
            .finish();
        self.request_json(Method::GET, &format!("/v1/findings?{query}"), None).await
    }

    /// The findings of an app that has exited.
    pub async fn list_final_findings(&self) -> Result<FindingList> {
        self.request_json(Method::GET, "/v1/findings?final=true", None).await
    }

    /// One page of the trace as JSON lines, and the `offset` of the next. Without `offset`, it starts with a header.
    /// It is empty only at the end of the trace.
    pub async fn read_trace(&self, offset: Option<u64>) -> Result<(Vec<u8>, u64)> {
        let query = offset.map(|offset| format!("?offset={offset}")).unwrap_or_default();
        let response = self.request_response(Method::GET, &format!("/v1/trace{query}"), None).await?;
        let value = response.headers().get(TRACE_OFFSET_HEADER);
        let next_offset = value.and_then(|value| value.to_str().ok()?.parse().ok());
        let next_offset =
            next_offset.with_context(|| format!("the response has no {TRACE_OFFSET_HEADER}"))?;
        Ok((response.bytes().await?.into(), next_offset))
    }

    /// Returns once the fault is in force.
    pub async fn start_fault(&self, fault: &Fault) -> Result<FaultId> {
        self.request_fault_start(fault).await?.get_id()
    }

    pub async fn end_fault(&self, id: FaultId) -> Result<()> {
        self.request_fault_end(Some(id)).await.map(drop)
    }

    /// Ends all faults, cancels scheduled ones, and returns once every process runs again.
    pub async fn heal_network(&self) -> Result<()> {
        self.request_fault_end(None).await.map(drop)
    }

    /// As `start_fault`, and names the machines that have not confirmed it.
    pub async fn request_fault_start(&self, fault: &Fault) -> Result<FaultChange> {
        self.change_faults(Method::POST, None, Some(json!(fault))).await
    }

    /// As `end_fault`, or without an `id` as `heal_network`, and names the machines that have not confirmed it.
    pub async fn request_fault_end(&self, id: Option<FaultId>) -> Result<FaultChange> {
        self.change_faults(Method::DELETE, id, None).await
    }

    /// If the first machine has no majority, repeats the request on one that has. It takes effect once.
    async fn change_faults(
        &self,
        method: Method,
        id: Option<FaultId>,
        body: Option<Value>,
    ) -> Result<FaultChange> {
        let path = format!("{}?request_id={}", format_fault_path(id), rand::random::<u32>());
        let result = self.request_json(method.clone(), &path, body.clone()).await;
        let is_failure = |status| result.as_ref().is_err_and(|error| has_status(error, status));
        let is_unconfirmed = is_failure(StatusCode::GATEWAY_TIMEOUT);
        if !is_unconfirmed && !is_failure(StatusCode::SERVICE_UNAVAILABLE) {
            return result;
        }
        let Ok(Some((client, _))) = self.select_majority().await else { return result };
        match client.request_json(method, &path, body).await {
            Err(error) if is_unconfirmed && has_status(&error, StatusCode::SERVICE_UNAVAILABLE) => result,
            repeated_result => repeated_result,
        }
    }

    /// Closes the next on-demand round, which the operators then release.
    pub async fn advance_round(&self) -> Result<RoundReceipt> {
        self.request_json(Method::POST, ROUNDS_PATH, None).await
    }

    /// Gives `outcome` to the next draw on `key`, if that draw's parameters permit it.
    pub async fn force_draw(&self, key: &str, outcome: &[i64]) -> Result<ForcedDrawReceipt> {
        self.request_json(Method::POST, FORCED_DRAWS_PATH, Some(json!({"key": key, "outcome": outcome})))
            .await
    }

    /// Starts the gateway that `key_file` identifies on this machine, and returns its URL.
    pub async fn adopt_gateway(&self, key_file: &KeyFile) -> Result<String> {
        let local = Self { urls: self.urls.iter().take(1).cloned().collect(), ..self.clone() };
        let body = Some(json!(key_file));
        let response: Value = local.request_json(Method::POST, "/v1/machine/gateways", body).await?;
        response["url"].as_str().map(String::from).context("the control API returned no gateway url")
    }

    /// The last blocks that its gateways have confirmed, for each machine that responds within `timeout`.
    pub async fn list_confirmations(&self, timeout: Duration) -> Vec<Vec<ConfirmedBlock>> {
        self.query_machines(CONFIRMATIONS_PATH, timeout).await
    }

    /// The response to a GET of `path`, for each machine that responds within `timeout`.
    pub async fn query_machines<T: DeserializeOwned>(&self, path: &str, timeout: Duration) -> Vec<T> {
        let query_machine = async |url: &String| {
            let machine = Self { urls: vec![url.clone()], ..self.clone() };
            tokio::time::timeout(timeout, machine.request_json::<T>(Method::GET, path, None)).await.ok()?.ok()
        };
        join_all(self.urls.iter().map(query_machine)).await.into_iter().flatten().collect()
    }

    /// Stops every machine that responds. Returns the URLs of those whose state is unknown.
    pub async fn stop_machines(&self) -> Vec<String> {
        let stop_machine = async |url: &String| {
            if wait_for_lookup(url).await.is_err() {
                return Some(url.clone());
            }
            let request = self.build_request(url, Method::DELETE, "/v1/machine").timeout(STOP_TIMEOUT);
            let is_stopped = match request.send().await {
                // Another network may have taken the port.
                Ok(response) => {
                    response.status().is_success() || response.status() == StatusCode::MISDIRECTED_REQUEST
                }
                Err(error) => is_connection_refused(&error),
            };
            (!is_stopped).then(|| url.clone())
        };
        join_all(self.urls.iter().map(stop_machine)).await.into_iter().flatten().collect()
    }

    fn build_request(&self, url: &str, method: Method, path: &str) -> RequestBuilder {
        let request = self.http.request(method, format!("{url}{path}")).bearer_auth(&self.token);
        match &self.instance_id {
            Some(instance_id) => request.header(INSTANCE_HEADER, instance_id),
            None => request,
        }
    }

    /// `None` if no connection was made.
    async fn send_request(
        &self,
        url: &str,
        method: Method,
        path: &str,
        body: Option<&Value>,
    ) -> Result<Option<Response>> {
        if wait_for_lookup(url).await.is_err() {
            return Ok(None);
        }
        let mut request = self.build_request(url, method.clone(), path);
        if let Some(body) = body {
            request = request.json(body);
        }
        let response = match request.send().await {
            Err(error) if error.is_connect() => return Ok(None),
            result => result?,
        };
        let status = response.status();
        if status.is_success() {
            return Ok(Some(response));
        }
        let problem: Value = response.json().await.unwrap_or_default();
        match problem["detail"].as_str() {
            Some(detail) => bail!(ResponseError { status, detail: detail.into() }),
            None => bail!("{method} {url}{path} returned status {status}"),
        }
    }

    /// The first of `urls` whose supervisor answers; `None` if no connection was made.
    ///
    /// The kernel of a paused machine accepts connections. A request that was sent there cannot be repeated
    /// elsewhere, because it runs when the machine continues. A probe can.
    async fn select_machine<'a>(&self, urls: &[&'a str]) -> Result<Option<&'a str>> {
        if let [url] = urls {
            return Ok(Some(url));
        }
        // This route answers during a launch too, and is not forwarded to the controller.
        let probe_machine = |url: &'a str| async move {
            anyhow::Ok(self.send_request(url, Method::GET, "/openapi.json", None).await?.map(|_| url))
        };
        let (mut urls, mut probes, mut failure) = (urls.iter().copied(), FuturesUnordered::new(), Ok(None));
        loop {
            probes.extend(urls.next().map(probe_machine));
            match tokio::time::timeout(PROBE_DELAY, probes.next()).await {
                Ok(Some(Ok(Some(url)))) => return Ok(Some(url)),
                Ok(Some(result)) => failure = failure.and(result),
                Ok(None) => return failure,
                Err(_) => {}
            }
        }
    }

    pub(crate) async fn request_json<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: Option<Value>,
    ) -> Result<T> {
        Ok(self.request_response(method, path, body).await?.json().await?)
    }

    async fn request_response(&self, method: Method, path: &str, body: Option<Value>) -> Result<Response> {
        let mut urls: Vec<_> = self.urls.iter().map(String::as_str).collect();
        while let Some(url) = self.select_machine(&urls).await? {
            if let Some(response) = self.send_request(url, method.clone(), path, body.as_ref()).await? {
                return Ok(response);
            }
            urls.retain(|other| *other != url);
        }
        // A machine whose name has no address may well be running.
        try_join_all(self.urls.iter().map(|url| wait_for_lookup(url))).await?;
        bail!(
            "the network is not running: no supervisor at {}; start it with `wildgate up`",
            self.urls.join(", ")
        )
    }
}
