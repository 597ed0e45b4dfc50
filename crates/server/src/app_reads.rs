//! Passes the app's reads to the node's observer.

use std::future::poll_fn;
use std::hash::{BuildHasher, RandomState};
use std::pin::pin;
use std::sync::{Arc, LazyLock};

use axum::Router;
use axum::body::to_bytes;
use axum::extract::{Request, State};
use axum::http::Method;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use tokio::runtime::Handle;
use wildgate_api::Problem;
use wildgate_findings::{
    AnsweredRequest, Moment, NodeObserver, Observation, ReadCursor, Refusal, RefusedRequest, is_app_request,
    is_sdk_request,
};
use wildgate_node::{AppRecorder, HttpAccess, get_unix_time_ms};
use wildgate_types::{Height, Position, Round};

use crate::arrival::measure_earliest_arrival;
use crate::half_close::{
    HalfClose, cancel_timeout_callback, check_delivery, get_half_close, set_timeout_callback,
};
use crate::inquiries::build_inquiry_router;
use crate::listener::get_connection_index;
use crate::stream_delivery::observe_stream;
use crate::{ChainIndex, LogSource};

const LOG_PATH_PREFIXES: [&str; 4] = ["/v1/records", "/v1/heights", "/v1/draws", "/v1/proofs/"];

pub enum ObservedNode {
    /// It reads its log for an inquiry on `runtime`.
    Gateway {
        index: Arc<ChainIndex>,
        source: Arc<dyn LogSource>,
        runtime: Handle,
    },
    Validator(Arc<ChainIndex>),
    Operator,
}

pub(crate) struct ReadObserver {
    pub node: ObservedNode,
    pub recorder: AppRecorder,
}

impl ReadObserver {
    pub fn get_moment(&self) -> Moment {
        let height = match &self.node {
            ObservedNode::Gateway { index, .. } | ObservedNode::Validator(index) => {
                index.get_committed_height()
            }
            ObservedNode::Operator => Height(0),
        };
        Moment { unix_ms: get_unix_time_ms(), height }
    }

    /// The position after `prefix` in `path`, if it is in the log.
    fn parse_position(&self, path: &str, prefix: &str) -> Option<u64> {
        let (ObservedNode::Gateway { index, .. } | ObservedNode::Validator(index)) = &self.node else {
            return None;
        };
        path.strip_prefix(prefix)?.parse().ok().filter(|position| *position < index.get_record_count())
    }
}

/// `node` serves `router`. The result also has the route of the supervisor's inquiries.
pub fn observe_app_reads(
    router: Router,
    node: ObservedNode,
    recorder: AppRecorder,
    access: &HttpAccess,
) -> Router {
    let observer = Arc::new(ReadObserver { node, recorder: recorder.clone() });
    crate::read_trace::trace_app_reads(
        router.layer(from_fn_with_state(observer.clone(), observe_read)),
        recorder,
    )
    .merge(build_inquiry_router(observer, access))
}

fn get_connection_id() -> Option<u64> {
    static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);
    Some(HASHER.hash_one(get_connection_index()?))
}

/// Call it in the request's handler.
pub fn describe_answer(arrival_unix_ms: u64) -> AnsweredRequest {
    AnsweredRequest { connection_id: get_connection_id(), arrival_unix_ms, unix_ms: get_unix_time_ms() }
}

/// `None` unless `problem` has `Retry-After`. Call it in the request's handler.
pub fn describe_refusal(problem: &Problem, is_from_sdk: bool) -> Option<Refusal> {
    Some(Refusal {
        // No request comes before a wait of 0 s has passed.
        retry_after_s: problem.get_retry_after_s().map(|seconds| if is_from_sdk { 0 } else { seconds })?,
        fault_id: problem.fault_id,
        connection_id: get_connection_id()?,
        arrival_unix_ms: measure_earliest_arrival(),
        unix_ms: get_unix_time_ms(),
    })
}

/// An open request for a draw. It is dropped when the client leaves, but its wait ends at a FIN that may be a timeout.
struct DrawRequest<'a> {
    observer: &'a NodeObserver,
    position: u64,
    is_answered: bool,
    is_half_closed: bool,
}

impl<'a> DrawRequest<'a> {
    fn start_wait(observer: &'a Arc<NodeObserver>, position: u64) -> Self {
        observer.start_draw_wait(position, get_unix_time_ms());
        let owned_observer = observer.clone();
        let end_wait = move || owned_observer.end_draw_wait(position, false, get_unix_time_ms());
        set_timeout_callback(Box::new(end_wait));
        Self { observer, position, is_answered: false, is_half_closed: false }
    }

    /// Reports a FIN that has ended the wait, but that the probes have not shown to be a disconnect.
    fn observe_half_close(&mut self) {
        if !self.is_half_closed && get_half_close().is_some_and(HalfClose::may_be_timeout) {
            self.is_half_closed = true;
            let observation = Observation::WaitHalfClosed { position: Position(self.position) };
            self.observer.record_observation(observation, get_unix_time_ms());
        }
    }
}

impl Drop for DrawRequest<'_> {
    fn drop(&mut self) {
        if !cancel_timeout_callback() {
            self.observer.end_draw_wait(self.position, self.is_answered, get_unix_time_ms());
        }
    }
}

async fn observe_read(State(state): State<Arc<ReadObserver>>, request: Request, next: Next) -> Response {
    if request.method() != Method::GET || !is_app_request(request.headers()) {
        return next.run(request).await;
    }
    let (observer, path) = (&*state.recorder.observer, request.uri().path());
    let round = path.split_once("/public/").map(|(_, round)| round.parse().ok().map(Round));
    if round.is_some() || path == "/v1/heights" || path.ends_with("/health") {
        state.recorder.record_beacon_use();
    }
    let is_content = round.is_some() || LOG_PATH_PREFIXES.iter().any(|prefix| path.starts_with(prefix));
    let is_gateway = matches!(state.node, ObservedNode::Gateway { .. });
    // A copy, because the URI would pin the connection's read buffer while the handler waits.
    let target = (is_content || path == "/v1/status").then(|| request.uri().to_string());
    let mut draw_request = state
        .parse_position(path, "/v1/draws/")
        .map(|position| DrawRequest::start_wait(&state.recorder.observer, position));
    let position =
        draw_request.as_ref().map(|draw| draw.position).or_else(|| state.parse_position(path, "/v1/proofs/"));

    let (is_from_sdk, arrival_unix_ms) = (is_sdk_request(request.headers()), get_unix_time_ms());
    let mut handler = pin!(next.run(request));
    let mut response = poll_fn(|context| {
        draw_request.iter_mut().for_each(DrawRequest::observe_half_close);
        handler.as_mut().poll(context)
    })
    .await;
    if let Some(draw_request) = &mut draw_request {
        draw_request.is_answered = true;
        if let Some(seconds) = response.extensions().get().and_then(Problem::get_retry_after_s) {
            observer.observe_refused_wait(draw_request.position, u64::from(seconds) * 1_000);
        }
    }
    if !response.status().is_success() {
        let refusal =
            response.extensions().get::<Problem>().and_then(|problem| describe_refusal(problem, is_from_sdk));
        if let Some((target, refusal)) = target.as_deref().zip(refusal).filter(|_| is_gateway) {
            observer.observe_refusal(RefusedRequest::Read { target }, refusal);
        }
        return response;
    }
    let request = target.as_deref().filter(|_| !is_from_sdk).map(|target| RefusedRequest::Read { target });
    if let Some(storm_hash) = request.and_then(|request| observer.observe_admission(request, arrival_unix_ms))
    {
        observer.observe_answer(storm_hash, describe_answer(arrival_unix_ms));
    }
    let is_unconfirmed = is_content && check_delivery().await.is_some_and(HalfClose::may_be_timeout);
    let cursor = response.extensions_mut().remove::<ReadCursor>();
    if let Some(cursor) = cursor.clone() {
        response.extensions_mut().insert(match cursor {
            ReadCursor::Page { positions, .. } => crate::read_trace::ReadCursor::Page(positions),
            ReadCursor::Stream { start, position, .. } => {
                crate::read_trace::ReadCursor::Stream { start, position }
            }
        });
    }
    match cursor {
        Some(ReadCursor::Stream { filter, start, position }) => {
            let observer = state.recorder.observer.clone();
            response = response.map(|body| observe_stream(body, observer, filter, start, position));
        }
        Some(cursor) if is_unconfirmed => observer.observe_unconfirmed_read(cursor, state.get_moment()),
        Some(cursor) => observer.observe_read(cursor, state.get_moment()),
        None => {}
    }
    match position {
        Some(position) if is_unconfirmed => observer.observe_unconfirmed_lookup(position, state.get_moment()),
        Some(position) => observer.observe_lookup(position, state.get_moment().height),
        None => {}
    }
    if let Some(Some(round)) = round {
        observer.observe_served_round(round, state.get_moment().unix_ms);
    }
    if let Some(target) = target.filter(|_| is_content && !is_gateway) {
        let round =
            if round == Some(None) { read_served_round(&mut response).await } else { round.flatten() };
        state.recorder.record_direct_read(&target, round).await;
    }
    response
}

/// The round in a response to `/public/latest`.
async fn read_served_round(response: &mut Response) -> Option<Round> {
    let body = to_bytes(std::mem::take(response.body_mut()), usize::MAX).await.ok()?;
    *response.body_mut() = body.clone().into();
    serde_json::from_slice::<serde_json::Value>(&body).ok()?["round"].as_u64().map(Round)
}
