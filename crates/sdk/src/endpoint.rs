//! HTTP requests to one server.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use reqwest::{Method, RequestBuilder, Response, header};
use serde::de::DeserializeOwned;
use wildgate_api::Problem;
use wildgate_findings::{INTERNAL_USER_AGENT, SDK_USER_AGENT};
use wildgate_node::INSTANCE_HEADER;
use wildgate_node::build_http_client;

use crate::Error;
use crate::retry::{DEFAULT_RETRY_TIMEOUT, Deadline, retry_request};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Above the longest silence of a working server: an idle stream's 15 s, or a write before its 504.
const READ_TIMEOUT: Duration = Duration::from_secs(40);

#[derive(Clone)]
pub(crate) struct HttpEndpoint {
    http: reqwest::Client,
    pub url: Arc<str>,
    pub token: Option<Arc<str>>,
    pub instance_id: Option<Arc<str>>,
    pub retry_timeout: Duration,
    /// Whether the requests are not the app's.
    pub is_internal: bool,
}

fn create_http_client() -> reqwest::Result<reqwest::Client> {
    build_http_client().connect_timeout(CONNECT_TIMEOUT).read_timeout(READ_TIMEOUT).build()
}

impl HttpEndpoint {
    pub fn new(url: &str) -> Result<Self, Error> {
        if !reqwest::Url::parse(url).is_ok_and(|url| url.scheme() == "http" || url.scheme() == "https") {
            return Err(Error::Url(url.to_owned()));
        }
        Ok(Self {
            http: create_http_client()?,
            url: url.trim_end_matches('/').into(),
            token: None,
            instance_id: None,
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

    pub fn build_request(&self, method: Method, path: &str) -> RequestBuilder {
        let mut request = self.http.request(method, format!("{}{path}", self.url));
        if let Some(token) = &self.token {
            request = request.bearer_auth(token.trim());
        }
        request = request
            .header(header::USER_AGENT, if self.is_internal { INTERNAL_USER_AGENT } else { SDK_USER_AGENT });
        if let Some(instance_id) = &self.instance_id {
            request = request.header(INSTANCE_HEADER, &**instance_id);
        }
        request
    }

    pub async fn get_bytes(&self, path: &str, deadline: Deadline) -> Result<Bytes, Error> {
        retry_request(&self.url, deadline, || async {
            Ok(send_request(self.build_request(Method::GET, path)).await?.bytes().await?)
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
