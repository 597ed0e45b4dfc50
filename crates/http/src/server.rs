//! Serves a router behind the access guard, with uniform error bodies.

use std::convert::Infallible;
use std::future::{Ready, ready};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::http::{HeaderName, HeaderValue, Method, Request, StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures::future::{BoxFuture, Either};
use futures::{FutureExt, TryStreamExt};
use tokio::runtime::Handle;
use tokio::time::timeout;
use tower::{Layer, ServiceExt};
use tower_http::cors::{AllowHeaders, AllowOrigin, CorsLayer};
use wildgate_api::{HEIGHT_HEADER, PROBLEM_CONTENT_TYPE, Problem, STALLED_HEADER, START_HEIGHT_HEADER};
use wildgate_node::{HttpAccess, INSTANCE_HEADER};

use crate::connection::{ConnectionAdmission, serve_connection};
use crate::listener::{Placement, accept_connections};
use crate::metrics::count_response;
use crate::{event_source, guard};

const MAX_REJECTION_BYTES: usize = 16 << 10;
const DISCARD_TIMEOUT: Duration = Duration::from_secs(10);
const PREFLIGHT_MAX_AGE: Duration = Duration::from_secs(600);

/// Serves `router` until the future is dropped.
///
/// With `access.write_token` set, every method but GET, HEAD and OPTIONS requires the token.
pub async fn serve_http(
    listener: std::net::TcpListener,
    router: Router,
    access: &HttpAccess,
) -> io::Result<()> {
    let route = None::<WriteRoute<fn(_) -> Ready<Response>>>;
    serve_routes(listener, router, access, route, &[Handle::current()]).await
}

/// Answers `POST` on `path` without the router, which saves its allocations.
pub struct WriteRoute<Handler> {
    pub path: &'static str,
    /// It must make its own errors problems, and must not stream its response.
    pub handler: Handler,
}

/// Like [`serve_http`], with `write_route` before `router`, and with the connections distributed over `runtimes`.
pub async fn serve_with_writes<Answer: Future<Output = Response> + Send + 'static>(
    listener: std::net::TcpListener,
    router: Router,
    access: &HttpAccess,
    write_route: WriteRoute<impl Fn(Request<Body>) -> Answer + Send + Sync + 'static>,
    runtimes: &[Handle],
) -> io::Result<()> {
    serve_routes(listener, router, access, Some(write_route), runtimes).await
}

async fn serve_routes<Answer: Future<Output = Response> + Send + 'static>(
    listener: std::net::TcpListener,
    router: Router,
    access: &HttpAccess,
    write_route: Option<WriteRoute<impl Fn(Request<Body>) -> Answer + Send + Sync + 'static>>,
    runtimes: &[Handle],
) -> io::Result<()> {
    let plain_path = write_route.as_ref().map(|route| route.path);
    let server = Arc::new(Server {
        router: router.with_state(()),
        access: access.clone(),
        cors: build_cors_layer(),
        write_route,
    });
    let instance_id = access.launch_instance_ids.last().unwrap_or(&access.instance_id);
    let instance_id = HeaderValue::try_from(instance_id).map_err(io::Error::other)?;
    let serve_stream = move |stream, admission, placement: Placement| {
        let (server, instance_id) = (server.clone(), instance_id.clone());
        async move {
            let finish_response = |mut response: Response| {
                count_response(&response);
                response
                    .headers_mut()
                    .insert(const { HeaderName::from_static(INSTANCE_HEADER) }, instance_id.clone());
                response
            };
            let answer = |request| server.dispatch_request(request, admission).map(finish_response);
            serve_connection(stream, admission, plain_path, answer, || placement.should_move()).await
        }
    };
    accept_connections(listener, access.max_connection_count, runtimes, serve_stream).await
}

/// For requests whose `Origin` has passed the guard.
fn build_cors_layer() -> CorsLayer {
    CorsLayer::new()
        .allow_origin(AllowOrigin::mirror_request())
        .allow_methods([Method::GET, Method::POST, Method::DELETE])
        .allow_headers(AllowHeaders::mirror_request())
        .allow_credentials(true)
        .allow_private_network(true)
        .expose_headers(
            ["retry-after", INSTANCE_HEADER, START_HEIGHT_HEADER, HEIGHT_HEADER, STALLED_HEADER]
                .map(HeaderName::from_static),
        )
        .max_age(PREFLIGHT_MAX_AGE)
}

struct Server<Handler> {
    write_route: Option<WriteRoute<Handler>>,
    router: Router,
    access: HttpAccess,
    cors: CorsLayer,
}

impl<Handler, Answer> Server<Handler>
where
    Handler: Fn(Request<Body>) -> Answer + Sync,
    Answer: Future<Output = Response> + Send + 'static,
{
    /// Only a write's future is inline, because every connection reserves space for the result.
    fn dispatch_request(
        &self,
        request: Request<Body>,
        admission: ConnectionAdmission,
    ) -> Either<Answer, BoxFuture<'_, Response>> {
        let headers = request.headers();
        let guarded = guard::check_host(&self.access, request.version(), headers)
            .and_then(|()| guard::check_origin(&self.access, headers));
        if let Err(problem) = guarded {
            return Either::Right(ready(problem.into_response()).boxed());
        }
        if !headers.contains_key(header::ORIGIN) {
            return self.answer_request(request, admission);
        }
        let service = tower::service_fn(move |request| {
            self.answer_request(request, admission).map(Ok::<_, Infallible>)
        });
        let response = self.cors.layer(service).oneshot(request);
        Either::Right(response.map(|Ok(response)| response).boxed())
    }

    fn answer_request(
        &self,
        request: Request<Body>,
        admission: ConnectionAdmission,
    ) -> Either<Answer, BoxFuture<'_, Response>> {
        let is_event_source = event_source::is_event_source(request.headers());
        let is_write =
            |route: &&WriteRoute<_>| request.method() == Method::POST && request.uri().path() == route.path;
        let response = if let Err(problem) = self.check_access(&request, admission) {
            ready(problem.into_response()).boxed()
        } else if let Err(problem) = guard::check_transfer_encoding(request.headers())
            .and_then(|()| guard::check_content_encoding(request.headers()))
            .and_then(|()| guard::check_preconditions(request.method(), request.headers()))
        {
            // A client that is still sending would miss the answer.
            let discard_body = request.into_body().into_data_stream().try_for_each(|_| ready(Ok(())));
            timeout(DISCARD_TIMEOUT, discard_body).map(|_| problem.into_response()).boxed()
        } else if let Some(route) = self.write_route.as_ref().filter(is_write) {
            return Either::Left((route.handler)(request));
        } else {
            route_request(&self.router, request).boxed()
        };
        Either::Right(if is_event_source {
            response.map(event_source::convert_unavailable).boxed()
        } else {
            response
        })
    }

    fn check_access(&self, request: &Request<Body>, admission: ConnectionAdmission) -> Result<(), Problem> {
        if admission == ConnectionAdmission::Refused {
            // The retry of this write must not count as its first attempt.
            if request.method() == Method::POST && self.write_route.is_some() {
                crate::arrival::record_unread_request();
            }
            let limit = self.access.max_connection_count;
            return Err(Problem::create_unavailable(format!(
                "this node already has its limit of {limit} HTTP connections"
            )));
        }
        guard::check_instance(&self.access, request.headers())?;
        guard::check_token(&self.access, request.method(), request.headers())
    }
}

async fn route_request(router: &Router, request: Request<Body>) -> Response {
    // A clone of the URI would pin the connection's read buffer while the handler waits.
    let (method, path) = (request.method().clone(), request.uri().path().to_owned());
    let Ok(response) = router.clone().oneshot(request).await;
    convert_rejection(response, &method, &path).await
}

/// Rewrites the errors of axum's router and extractors, which are empty or plain text, as problems.
async fn convert_rejection(response: Response, method: &Method, path: &str) -> Response {
    let status = response.status();
    let is_problem =
        response.headers().get(header::CONTENT_TYPE).is_some_and(|value| value == PROBLEM_CONTENT_TYPE);
    if status.as_u16() < 400 || is_problem {
        return response;
    }
    let (mut parts, body) = response.into_parts();
    let text = axum::body::to_bytes(body, MAX_REJECTION_BYTES).await.unwrap_or_default();
    let detail = match status {
        StatusCode::NOT_FOUND if text.is_empty() => format!("no route has the path {path}"),
        StatusCode::METHOD_NOT_ALLOWED => format!("{path} does not support the method {method}"),
        _ => String::from_utf8_lossy(&text).into_owned(),
    };
    parts.headers.remove(header::CONTENT_TYPE);
    parts.headers.remove(header::CONTENT_LENGTH);
    (parts.headers, Problem::new(status, detail)).into_response()
}
