//! The layer in front of the read routes, where faults refuse a read, shorten or truncate its page, or wrap its stream.

use std::sync::Arc;

use axum::Router;
use axum::body::Body;
use axum::extract::{Query, Request, State};
use axum::http::{Method, Uri, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tower_service::Service;
use wildgate_api::Problem;
use wildgate_directives::{RequestAction, TruncationTarget};
use wildgate_http::truncate_response;
use wildgate_server::ReadCursor;
use wildgate_trace::{INTERNAL_USER_AGENT, is_app_request};

use super::RequestFaults;
use super::selection::Selection;
use super::streams::wrap_stream;
use super::summary::{Labels, RequestSummary};

const STREAM_ROUTE: &str = "/v1/records/stream";
pub(super) const DRAW_ROUTE: &str = "/v1/draws/";
const PAGE_ROUTES: [&str; 3] = ["/v1/records", "/v1/draws", "/v1/heights"];

pub(super) struct ReadFaults {
    pub faults: Arc<RequestFaults>,
    /// The read routes without this layer.
    router: Router,
}

#[derive(Deserialize)]
struct PageQuery {
    kind: Option<String>,
    key: Option<String>,
    key_prefix: Option<String>,
    limit: Option<u64>,
}

#[derive(Deserialize)]
pub(super) struct Page<Entry> {
    #[serde(alias = "draws", alias = "heights")]
    pub records: Vec<Entry>,
}

pub(crate) fn add_read_faults(router: Router, faults: Arc<RequestFaults>) -> Router {
    let state = Arc::new(ReadFaults { faults, router: router.clone() });
    router.route_layer(from_fn_with_state(state, answer_read))
}

fn find_route(path: &str) -> Option<&'static str> {
    let mut routes = PAGE_ROUTES.into_iter().chain([STREAM_ROUTE, "/v1/status"]);
    routes.find(|route| *route == path).or(path.starts_with(DRAW_ROUTE).then_some(DRAW_ROUTE))
}

async fn answer_read(State(reads): State<Arc<ReadFaults>>, request: Request, next: Next) -> Response {
    let is_app_read = request.method() == Method::GET && is_app_request(request.headers());
    wildgate_node::directive_barrier::wait_for_directive();
    let has_faults = reads.faults.has_action(RequestAction::is_about_reads);
    // A stream may meet a fault that starts later.
    let route = find_route(request.uri().path())
        .filter(|route| is_app_read && (has_faults || *route == STREAM_ROUTE));
    let Some(route) = route else {
        let response = next.run(request).await;
        if is_app_read {
            reads.faults.read_lag.advance_to_head();
        }
        return response;
    };
    // Boxed, so that the thousands of reads that wait for a draw without a fault do not keep its space.
    Box::pin(apply_read_faults(reads, route, request, next)).await
}

async fn apply_read_faults(
    reads: Arc<ReadFaults>,
    route: &'static str,
    mut request: Request,
    next: Next,
) -> Response {
    let Ok(Query(PageQuery { kind, key, key_prefix, limit })) = Query::try_from_uri(request.uri()) else {
        return next.run(request).await;
    };
    let filter = match request.uri().path().strip_prefix(DRAW_ROUTE).map(str::to_owned) {
        Some(position) => reads.read_labels(&position).await.unwrap_or_default(),
        None => Labels { kind, key: key.or(key_prefix), draw: None },
    };
    let summary = RequestSummary::from_read(route, filter).with_client(request.headers());
    for candidates in reads.faults.selector.list_candidates(&summary) {
        if let Some(selection) =
            candidates.select_request(|action| matches!(action, RequestAction::RefuseRead { .. })).await
        {
            return refuse_read(selection);
        }
        if PAGE_ROUTES.contains(&route)
            && let Some(mut selection) =
                candidates.select_request(|action| matches!(action, RequestAction::ShortenPage { .. })).await
        {
            let uri = reads.shorten_page(&mut selection, request.uri().clone(), limit).await;
            selection.return_turn().await;
            if let Some(uri) = uri {
                *request.uri_mut() = uri;
                break;
            }
        }
    }
    // A copy, because the URI would pin the connection's read buffer while the handler waits.
    let uri = Uri::try_from(request.uri().to_string()).unwrap_or_default();
    let mut response = next.run(request).await;
    if let Some(start_height) = reads.faults.read_lag.get_visible_height() {
        let headers = response.headers().clone();
        if route != STREAM_ROUTE {
            response = reads.lag_response(&uri, &summary, response).await;
        }
        reads.faults.read_lag.set_progress_headers(&headers, start_height, &mut response);
    }
    if route != STREAM_ROUTE || !response.status().is_success() {
        return truncate_page(response, &reads.faults, &summary).await;
    }
    // The app has read only the events that the faults let through.
    let delivered_position = Arc::default();
    if let Some(ReadCursor::Stream { position, .. }) = response.extensions_mut().get_mut() {
        *position = Arc::clone(&delivered_position);
    }
    let (parts, body) = response.into_parts();
    Response::from_parts(parts, wrap_stream(body, &reads.faults, summary, delivered_position).await)
}

async fn truncate_page(response: Response, faults: &RequestFaults, summary: &RequestSummary<'_>) -> Response {
    if !response.status().is_success() {
        return response;
    }
    let Some(mut selection) =
        faults.selector.select_request(summary, |action| action.truncates(TruncationTarget::Page)).await
    else {
        return response;
    };
    truncate_response(response, selection.confirm_request(), selection.get_truncation_fraction())
}

fn refuse_read(mut selection: Selection) -> Response {
    let RequestAction::RefuseRead { retry_after_s } = selection.action else {
        unreachable!("a refusal is selected")
    };
    let fault_id = selection.confirm_request();
    let detail = format!("fault {fault_id} (refuse_read) refused this read");
    Problem::create_unavailable(detail).with_retry_after(retry_after_s).with_fault(fault_id).into_response()
}

pub(super) fn replace_parameter(uri: &Uri, name: &str, value: u64) -> Option<Uri> {
    let parameters = form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes());
    let query = form_urlencoded::Serializer::new(String::new())
        .extend_pairs(parameters.filter(|(other, _)| other != name))
        .append_pair(name, &value.to_string())
        .finish();
    format!("{}?{query}", uri.path()).parse().ok()
}

impl ReadFaults {
    /// The URI of the shorter page, unless `uri` is invalid or asks for no more. It counts only if further entries exist.
    async fn shorten_page(
        &self,
        selection: &mut Selection,
        uri: Uri,
        requested_limit: Option<u64>,
    ) -> Option<Uri> {
        let RequestAction::ShortenPage { limit } = selection.action else { return None };
        if requested_limit.unwrap_or(wildgate_server::DEFAULT_PAGE_LIMIT) <= limit {
            return None;
        }
        let entries =
            self.read_page::<serde::de::IgnoredAny>(replace_parameter(&uri, "limit", limit + 1)?).await?;
        if entries.len() as u64 > limit {
            selection.confirm_request();
        }
        replace_parameter(&uri, "limit", limit)
    }

    /// The read of one draw counts as a read with the kind and the key of its record.
    async fn read_labels(&self, position: &str) -> Option<Labels> {
        self.read_page(format!("/v1/records?from={position}&limit=1").parse().ok()?).await?.pop()
    }

    /// No fault applies to this read.
    pub(super) async fn send_read(&self, uri: Uri) -> Response {
        let request = Request::get(uri).header(header::USER_AGENT, INTERNAL_USER_AGENT).body(Body::empty());
        let Ok(response) = self.router.clone().call(request.expect("the URI and the header are valid")).await;
        response
    }

    async fn read_page<Entry: DeserializeOwned>(&self, uri: Uri) -> Option<Vec<Entry>> {
        let body = axum::body::to_bytes(self.send_read(uri).await.into_body(), usize::MAX).await.ok()?;
        serde_json::from_slice(&body).ok().map(|page: Page<Entry>| page.records)
    }
}
