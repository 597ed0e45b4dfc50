//! HTTP requests to one server, or to whichever of a network's gateways answers.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use reqwest::{Method, RequestBuilder, Response, header};
use serde::de::DeserializeOwned;
use wildgate_api::{Problem, Status};
use wildgate_node::INSTANCE_HEADER;
use wildgate_node::build_http_client;
use wildgate_trace::{INTERNAL_USER_AGENT, SDK_USER_AGENT};

use crate::Error;
use crate::gateways::{GatewayPool, Server};
use crate::retry::{DEFAULT_RETRY_TIMEOUT, Deadline, retry_request};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Above the longest silence of a working server: an idle stream's 15 s, or a write before its 504.
const READ_TIMEOUT: Duration = Duration::from_secs(40);

#[derive(Clone)]
pub(crate) struct HttpEndpoint {
    http: reqwest::Client,
    pub pool: Arc<GatewayPool>,
    pub token: Option<Arc<str>>,
    pub instance_id: Option<Arc<str>>,
    pub client_name: Option<Arc<str>>,
    pub operation: Option<Arc<str>>,
    pub retry_timeout: Duration,
    /// Whether the requests are not the app's.
    pub is_internal: bool,
}

fn create_http_client() -> reqwest::Result<reqwest::Client> {
    build_http_client().connect_timeout(CONNECT_TIMEOUT).read_timeout(READ_TIMEOUT).build()
}

impl HttpEndpoint {
    pub fn new(url: &str) -> Result<Self, Error> {
        Ok(Self {
            http: create_http_client()?,
            pool: GatewayPool::new(url, std::iter::empty())?.into(),
            token: None,
            instance_id: None,
            client_name: None,
            operation: None,
            retry_timeout: DEFAULT_RETRY_TIMEOUT,
            is_internal: false,
        })
    }

    pub fn create_independent(&self) -> Result<Self, Error> {
        Ok(Self { http: create_http_client()?, ..self.clone() })
    }

    pub fn create_deadline(&self) -> Deadline {
        Deadline::new(self.retry_timeout)
    }

    pub fn build_request(&self, server: &Server, method: Method, path: &str) -> RequestBuilder {
        let mut request = self.http.request(method, format!("{}{path}", server.url));
        if let Some(token) = &self.token {
            request = request.bearer_auth(token.trim());
        }
        request = request
            .header(header::USER_AGENT, if self.is_internal { INTERNAL_USER_AGENT } else { SDK_USER_AGENT });
        for (name, value) in [
            (INSTANCE_HEADER, &self.instance_id),
            ("wildgate-client", &self.client_name),
            ("wildgate-operation", &self.operation),
        ] {
            if let Some(value) = value {
                request = request.header(name, value.as_bytes());
            }
        }
        request
    }

    /// One attempt. It fails if `server` lacks a height that another has shown, so that a client reads its own writes.
    pub async fn send_read(&self, server: &Server, path: &str) -> Result<Response, Error> {
        let seen_height = self.pool.get_seen_height();
        if server.get_height() < seen_height {
            // Unlike `/v1/status`, no request fault selects this route.
            let status: Status = fetch_json(self.build_request(server, Method::GET, "/readyz")).await?;
            server.record_height(status.committed_height);
        }
        let height = server.get_height();
        if height < seen_height {
            let detail = format!("{} is at height {height}; expected at least {seen_height}", server.url);
            return Err(Problem::create_unavailable(detail).with_retry_after(0).into());
        }
        send_request(self.build_request(server, Method::GET, path)).await
    }

    pub async fn get_status(&self, deadline: Deadline) -> Result<Status, Error> {
        retry_request(&self.pool, deadline, |server| async {
            let status: Status =
                serde_json::from_slice(&self.send_read(server, "/v1/status").await?.bytes().await?)?;
            server.record_height(status.committed_height);
            Ok(status)
        })
        .await
    }

    pub async fn get_bytes(&self, path: &str, deadline: Deadline) -> Result<Bytes, Error> {
        retry_request(&self.pool, deadline, |server| async {
            Ok(self.send_read(server, path).await?.bytes().await?)
        })
        .await
    }

    pub async fn get_json<T: DeserializeOwned>(&self, path: &str, deadline: Deadline) -> Result<T, Error> {
        Ok(serde_json::from_slice(&self.get_bytes(path, deadline).await?)?)
    }
}

/// One attempt. An error status becomes `Error::Problem`.
pub(crate) async fn send_request(request: RequestBuilder) -> Result<Response, Error> {
    let response = request.send().await?;
    if response.status().is_success() {
        return Ok(response);
    }
    Err(read_problem(response).await?.into())
}

/// A proxy answers with its own kind of body, and may give `Retry-After` as a date.
async fn read_problem(response: Response) -> reqwest::Result<Problem> {
    let status = response.status();
    let get_header = |name| response.headers().get(name).and_then(|value| value.to_str().ok());
    let retry_after_s = get_header(header::RETRY_AFTER).and_then(parse_retry_after);
    let location = get_header(header::LOCATION).map(str::to_owned);
    let text = response.text().await?;
    let problem: Problem =
        serde_json::from_str(&text).unwrap_or_else(|_| Problem::new(status, location.unwrap_or(text)));
    Ok(match retry_after_s {
        Some(seconds) => problem.with_retry_after(seconds),
        None => problem,
    })
}

fn parse_retry_after(text: &str) -> Option<u32> {
    text.parse().ok().or_else(|| {
        let delay = httpdate::parse_http_date(text).ok()?.duration_since(SystemTime::now()).ok()?;
        Some(delay.as_secs_f64().ceil() as u32)
    })
}

pub(crate) async fn fetch_json<T: DeserializeOwned>(request: RequestBuilder) -> Result<T, Error> {
    Ok(serde_json::from_slice(&send_request(request).await?.bytes().await?)?)
}
