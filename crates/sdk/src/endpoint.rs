//! HTTP requests to one server, or to whichever of a network's gateways answers.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use parking_lot::RwLock;
use reqwest::{Method, RequestBuilder, Response, StatusCode, header};
use serde::de::{DeserializeOwned, IgnoredAny};
use wildgate_api::{HEIGHT_HEADER, Problem, Receipt, STALLED_HEADER, START_HEIGHT_HEADER, Status};
use wildgate_node::INSTANCE_HEADER;
use wildgate_node::build_http_client;
use wildgate_trace::{INTERNAL_USER_AGENT, SDK_USER_AGENT};
use wildgate_types::Height;

use crate::Error;
use crate::gateways::{GatewayPool, Server, Source};
use crate::retry::{DEFAULT_RETRY_TIMEOUT, Deadline, retry_request};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Above the longest silence of a working server: an idle stream's 15 s, or a write before its 504.
const READ_TIMEOUT: Duration = Duration::from_secs(40);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(crate) struct HttpEndpoint {
    http: Arc<RwLock<reqwest::Client>>,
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
            http: Arc::new(create_http_client()?.into()),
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
        Ok(Self { http: Arc::new(create_http_client()?.into()), ..self.clone() })
    }

    /// A NAT that has lost its state drops the bytes of all pooled connections, and each would cost a timeout.
    pub fn replace_connections(&self) -> reqwest::Result<()> {
        *self.http.write() = create_http_client()?;
        Ok(())
    }

    pub fn create_deadline(&self) -> Deadline {
        Deadline::new(self.retry_timeout)
    }

    pub fn build_request(&self, server: &Server, method: Method, path: &str) -> RequestBuilder {
        let mut request = self.http.read().request(method, format!("{}{path}", server.request_url));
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

    async fn fetch_height(&self, server: &Server) -> Result<Source, Error> {
        let send_probe = |path| send_request(self.build_request(server, Method::GET, path));
        // Unlike `/v1/status`, no request fault selects this route.
        let response = match send_probe("/readyz").await {
            // A gateway that is not ready may still answer reads.
            Err(error) if error.get_status() == Some(503) => send_probe("/v1/status").await,
            result => result,
        }?;
        let source = self.pool.identify_source(server, &response);
        self.pool.raise_height(&source, read_json::<Status>(response).await?.committed_height);
        Ok(source)
    }

    /// One attempt. It fails if the response, an error too, may lack a height that the client has learned.
    pub async fn send_read(&self, server: &Server, path: &str) -> Result<(Source, Response), Error> {
        let pool = &self.pool;
        let (known_heights, source) = (pool.copy_heights(), pool.predict_source(server));
        if pool.get_height(&source) < known_heights.get_max_height(&source.instance_id) {
            let source = self.fetch_height(server).await?;
            check_height(
                server,
                pool.get_height(&source),
                known_heights.get_max_height(&source.instance_id),
            )?;
        }
        let response = self.build_request(server, Method::GET, path).send().await?;
        let (source, headers) = (pool.identify_source(server, &response), response.headers());
        let min_height = known_heights.get_max_height(&source.instance_id);
        let parse_height = |name| headers.get(name)?.to_str().ok()?.parse().ok().map(Height);
        pool.raise_height(&source, parse_height(HEIGHT_HEADER).unwrap_or_default());
        // Unless another gateway is ahead, the whole network may be stalled, and reads continue.
        if headers.contains_key(STALLED_HEADER) && pool.claim_probe() {
            // A load balancer can give a new connection another gateway.
            self.replace_connections()?;
            for other in pool.servers.iter().filter(|other| other.index != server.index) {
                let _ = tokio::time::timeout(PROBE_TIMEOUT, self.fetch_height(other)).await;
                let other_source = Source { server_index: other.index, ..source.clone() };
                check_height(server, pool.get_height(&source), pool.get_height(&other_source))?;
            }
        }
        // Behind a load balancer, each response can come from another gateway.
        check_height(server, parse_height(START_HEIGHT_HEADER).unwrap_or(min_height), min_height)?;
        Ok((source, check_status(response).await?))
    }

    /// One attempt. The receipt's height, also that of an error, limits later reads.
    pub async fn send_write(
        &self,
        server: &Server,
        request: RequestBuilder,
        check_receipt: impl FnOnce(Receipt) -> Result<Receipt, Error>,
    ) -> Result<Receipt, Error> {
        let response = request.send().await?;
        let source = self.pool.identify_source(server, &response);
        let response = check_status(response).await.inspect_err(|error| {
            if let Error::Problem(problem) = error
                && let Some(receipt) = &problem.receipt
            {
                self.pool.raise_height(&source, receipt.height);
            }
        })?;
        let receipt = check_receipt(read_json(response).await?)?;
        self.pool.record_height(&source, receipt.height);
        Ok(receipt)
    }

    pub async fn get_status(&self, deadline: Deadline) -> Result<Status, Error> {
        retry_request(self, deadline, |server| async {
            let (source, response) = self.send_read(server, "/v1/status").await?;
            let status: Status = read_json(response).await?;
            self.pool.record_height(&source, status.committed_height);
            Ok(status)
        })
        .await
    }

    pub async fn get_bytes(&self, path: &str, deadline: Deadline) -> Result<Bytes, Error> {
        retry_request(self, deadline, |server| async {
            read_json_body(self.send_read(server, path).await?.1).await
        })
        .await
    }

    pub async fn get_json<T: DeserializeOwned>(&self, path: &str, deadline: Deadline) -> Result<T, Error> {
        Ok(serde_json::from_slice(&self.get_bytes(path, deadline).await?)?)
    }
}

fn check_height(server: &Server, height: Height, min_height: Height) -> Result<(), Error> {
    if height < min_height {
        let detail = format!("{} is at height {height}; expected at least {min_height}", server.url);
        return Err(Problem::create_unavailable(detail).with_retry_after(0).into());
    }
    Ok(())
}

async fn read_json_body(response: Response) -> Result<Bytes, Error> {
    // Without these headers, a lost connection is the end of the body.
    let is_framed = [header::CONTENT_LENGTH, header::TRANSFER_ENCODING]
        .iter()
        .any(|name| response.headers().contains_key(name));
    let body = response.bytes().await?;
    if !is_framed
        && matches!(body[..], [] | [b'{', ..])
        && serde_json::from_slice::<IgnoredAny>(&body).is_err()
    {
        return Err(Error::TruncatedResponse);
    }
    Ok(body)
}

/// One attempt. An error status becomes `Error::Problem`.
pub(crate) async fn send_request(request: RequestBuilder) -> Result<Response, Error> {
    check_status(request.send().await?).await
}

async fn check_status(response: Response) -> Result<Response, Error> {
    if response.status().is_success() {
        return Ok(response);
    }
    Err(read_problem(response).await?.into())
}

/// A proxy answers with its own kind of body, and may give `Retry-After` as a date.
async fn read_problem(response: Response) -> Result<Problem, Error> {
    let status = response.status();
    let get_header = |name| response.headers().get(name).and_then(|value| value.to_str().ok());
    let retry_after_s = get_header(header::RETRY_AFTER).and_then(parse_retry_after);
    let location = get_header(header::LOCATION).map(str::to_owned);
    // Only the body of a 422 tells whether the key's write is saved.
    let body = match status {
        StatusCode::UNPROCESSABLE_ENTITY => read_json_body(response).await?,
        _ => response.bytes().await?,
    };
    let problem: Problem = serde_json::from_slice(&body).unwrap_or_else(|_| {
        let detail = location.unwrap_or_else(|| String::from_utf8_lossy(&body).into());
        if matches!(status, StatusCode::INTERNAL_SERVER_ERROR | StatusCode::SERVICE_UNAVAILABLE) {
            // Only the gateway's own 503 proves that it has not admitted a write. A proxy's 500 is a lost connection.
            return Problem::new(
                StatusCode::BAD_GATEWAY,
                format!("a proxy answered {} {detail}", status.as_u16()),
            );
        }
        Problem::new(status, detail)
    });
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
    read_json(send_request(request).await?).await
}

async fn read_json<T: DeserializeOwned>(response: Response) -> Result<T, Error> {
    Ok(serde_json::from_slice(&read_json_body(response).await?)?)
}
