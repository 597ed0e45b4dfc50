//! Takes a request about the whole network to the controller.
//!
//! Without a controller, a change of the plan is refused. Any other request is answered from what this machine knows.

use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::extract::Request;
use axum::http::{Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use serde::de::DeserializeOwned;
use wildgate_api::{FORCED_DRAWS_PATH, MAX_FORCED_DRAW_BODY_BYTES, Problem};

use crate::Supervisor;
use crate::control::SupervisorExtractor;

const MAX_BODY_BYTES: usize = 64 << 10;
/// Marks a request that its receiver must not forward again.
const FORWARDED_HEADER: &str = "wildgate-forwarded";
/// The controllers that one request tries.
const MAX_ATTEMPT_COUNT: usize = 3;
/// A read starts no election within this time after a campaign has failed.
const MIN_READ_ELECTION_INTERVAL: Duration = Duration::from_secs(2);

pub(super) fn create_minority_problem() -> Problem {
    Problem::create_unavailable(
        "the network has no controller: the machines that answer hold at most half of the validators",
    )
}

fn create_unanswered_problem() -> Problem {
    Problem::new(
        StatusCode::GATEWAY_TIMEOUT,
        "the request may or may not take effect: the controller did not answer",
    )
}

/// A request that only the controller of a majority may handle. It is safe to repeat with the same `request_id`.
fn needs_majority(method: &Method, path: &str) -> bool {
    path.starts_with("/v1/controller/") || (path.starts_with("/v1/faults") && !method.is_safe())
}

enum Attempt {
    Answered(reqwest::Response),
    /// The machine did not get the request, or is not the controller.
    Undelivered {
        is_refused: bool,
    },
    Unanswered,
}

impl Supervisor {
    async fn send_to_machine(&self, machine: usize, method: &Method, path: &str, body: &Bytes) -> Attempt {
        let url = self.addresses.get_control_url(machine);
        let send_request = async |request: reqwest::RequestBuilder, failure: Attempt| {
            let wait_for_takeover =
                self.wait_for_state(Duration::MAX, |state| self.get_leader(state) != Some(machine));
            tokio::select! {
                result = request.send() => match result {
                    Ok(response) if response.status() == StatusCode::MISDIRECTED_REQUEST => Attempt::Undelivered { is_refused: false },
                    Ok(response) => Attempt::Answered(response),
                    Err(error) if error.is_connect() => Attempt::Undelivered { is_refused: !error.is_timeout() },
                    Err(_) => failure,
                },
                _ = wait_for_takeover => failure,
            }
        };
        let undelivered = || Attempt::Undelivered { is_refused: false };
        // A paused controller accepts the connection, and would carry out a change whenever it continues.
        if !method.is_safe()
            && let failure @ Attempt::Undelivered { .. } =
                send_request(self.http.head(&url), undelivered()).await
        {
            return failure;
        }
        let request = self.http.request(method.clone(), url.clone() + path).header(FORWARDED_HEADER, "true");
        let request = request.bearer_auth(&self.get_settings().control_token).body(body.clone());
        send_request(request, if method.is_safe() { undelivered() } else { Attempt::Unanswered }).await
    }

    /// As `send_to_controller`, with the response decoded.
    pub(crate) async fn call_controller<T: DeserializeOwned>(
        &self,
        method: &Method,
        path: &str,
        body: &Bytes,
    ) -> Result<Option<T>, Problem> {
        let Some(response) = self.send_to_controller(method, path, body).await? else { return Ok(None) };
        if response.status().is_success() {
            return response.json().await.map(Some).map_err(|_| create_unanswered_problem());
        }
        Err(response.json().await.unwrap_or_else(|_| create_unanswered_problem()))
    }

    /// Returns the controller's response, or `None` if this machine must handle the request.
    async fn send_to_controller(
        &self,
        method: &Method,
        path: &str,
        body: &Bytes,
    ) -> Result<Option<reqwest::Response>, Problem> {
        let (needs_majority, mut failed_controller, mut was_sent) =
            (needs_majority(method, path), None, false);
        for _ in 0..MAX_ATTEMPT_COUNT {
            let (leader, close_time) = {
                let state = self.state.lock();
                (self.get_leader(&state), state.links.close_time)
            };
            let may_elect =
                needs_majority || close_time.is_none_or(|time| time.elapsed() > MIN_READ_ELECTION_INTERVAL);
            let leader = match leader {
                None if may_elect => self.find_leader(failed_controller, true).await,
                _ => leader,
            };
            let Some(machine) = leader else { break };
            if machine == self.get_settings().machine {
                if !needs_majority || self.confirm_majority().await {
                    return Ok(None);
                }
                continue;
            }
            match self.send_to_machine(machine, method, path, body).await {
                Attempt::Answered(response)
                    if was_sent && response.status() == StatusCode::SERVICE_UNAVAILABLE =>
                {
                    break;
                }
                Attempt::Answered(response) => return Ok(Some(response)),
                Attempt::Undelivered { is_refused } => failed_controller = is_refused.then_some(machine),
                Attempt::Unanswered if needs_majority => was_sent = true,
                Attempt::Unanswered => return Err(create_unanswered_problem()),
            }
            if failed_controller.is_some() {
                self.state.lock().replica.controller.take_if(|(controller, _)| *controller == machine);
            } else {
                let timeout = super::compute_silence_timeout(self.get_settings());
                self.wait_for_state(timeout, |state| self.get_leader(state) != Some(machine)).await;
            }
        }
        match (needs_majority, was_sent) {
            (false, _) => Ok(None),
            (true, false) => Err(create_minority_problem()),
            (true, true) => Err(create_unanswered_problem()),
        }
    }
}

pub(crate) async fn forward_to_controller(
    supervisor: SupervisorExtractor,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let (mut parts, body) = request.into_parts();
    let max_bytes =
        if parts.uri.path() == FORCED_DRAWS_PATH { MAX_FORCED_DRAW_BODY_BYTES } else { MAX_BODY_BYTES };
    let body = axum::body::to_bytes(body, max_bytes).await.map_err(|_| {
        Problem::new(
            StatusCode::PAYLOAD_TOO_LARGE,
            format!("the body is incomplete or exceeds {max_bytes} bytes"),
        )
    })?;
    let mut path = parts.uri.path_and_query().map_or("/", |path| path.as_str()).to_owned();
    let needs_majority = needs_majority(&parts.method, &path);
    if parts.headers.contains_key(FORWARDED_HEADER) {
        let is_leading = supervisor.state.lock().is_leading();
        if !is_leading || (needs_majority && !supervisor.confirm_majority().await) {
            return Err(Problem::new(StatusCode::MISDIRECTED_REQUEST, "this machine is not the controller"));
        }
        return Ok(next.run(Request::from_parts(parts, body.into())).await);
    }
    if needs_majority && supervisor.has_other_machines() && !path.contains("request_id=") {
        let separator = if parts.uri.query().is_some() { '&' } else { '?' };
        path += &format!("{separator}request_id={}", rand::random::<u32>());
        parts.uri = path.parse().expect("a further parameter keeps a URI valid");
    }
    let Some(response) = supervisor.send_to_controller(&parts.method, &path, &body).await? else {
        return Ok(next.run(Request::from_parts(parts, body.into())).await);
    };
    let mut headers = response.headers().clone();
    // They describe the controller's connection.
    for name in [header::CONNECTION, header::CONTENT_LENGTH, header::TRANSFER_ENCODING] {
        headers.remove(name);
    }
    Ok((response.status(), headers, Body::from_stream(response.bytes_stream())).into_response())
}
