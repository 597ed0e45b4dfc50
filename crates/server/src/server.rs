//! Serves a router behind the access guard, with uniform error bodies.

use std::convert::Infallible;
use std::future::{Ready, ready};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::http::{Method, Request, StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures::{FutureExt, TryStreamExt};
use hyper::body::Incoming;
use hyper::service::service_fn;
use tokio::time::timeout;
use tower::{Layer, ServiceExt};
use tower_http::cors::{AllowHeaders, AllowOrigin, CorsLayer};
use wildgate_api::{PROBLEM_CONTENT_TYPE, Problem};
use wildgate_node::HttpAccess;

use crate::listener::{ConnectionAdmission, accept_connections, check_reset, serve_connection};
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
    serve_with_fast_path(listener, router, access, |request| Err::<Ready<_>, _>(Box::new(request))).await
}

/// Like [`serve_http`], but `fast_path` may answer a request that passed the guard, or return it for
/// `router`. That saves the router's allocations, and `fast_path` must make its own errors problems.
pub async fn serve_with_fast_path<Answer: Future<Output = Response> + Send + 'static>(
    listener: std::net::TcpListener,
    router: Router,
    access: &HttpAccess,
    fast_path: impl Fn(Request<Incoming>) -> Result<Answer, Box<Request<Incoming>>> + Send + Sync + 'static,
) -> io::Result<()> {
    let server = Arc::new(Server {
        router: router.with_state(()),
        access: access.clone(),
        cors: build_cors_layer(),
        fast_path,
    });
    let serve_stream = |stream, admission| {
        let server = server.clone();
        async move {
            let service = service_fn(|request| {
                server.guard_request(request, admission).map(|result| check_reset(result.into_response()))
            });
            serve_connection(stream, admission, service).await;
        }
    };
    accept_connections(listener, access.max_connection_count, serve_stream).await
}

/// For requests whose `Origin` has passed the guard.
fn build_cors_layer() -> CorsLayer {
    CorsLayer::new()
        .allow_origin(AllowOrigin::mirror_request())
        .allow_methods([Method::GET, Method::POST, Method::DELETE])
        .allow_headers(AllowHeaders::mirror_request())
        .allow_credentials(true)
        .allow_private_network(true)
        .expose_headers([header::RETRY_AFTER])
        .max_age(PREFLIGHT_MAX_AGE)
}

struct Server<FastPath> {
    fast_path: FastPath,
    router: Router,
    access: HttpAccess,
    cors: CorsLayer,
}

impl<FastPath, Answer> Server<FastPath>
where
    FastPath: Fn(Request<Incoming>) -> Result<Answer, Box<Request<Incoming>>> + Sync,
    Answer: Future<Output = Response> + Send,
{
    async fn guard_request(
        &self,
        request: Request<Incoming>,
        admission: ConnectionAdmission,
    ) -> Result<Response, Problem> {
        guard::check_host(&self.access, request.headers())?;
        guard::check_origin(&self.access, request.headers())?;
        if !request.headers().contains_key(header::ORIGIN) {
            return Ok(self.answer_request(request, admission).await);
        }
        let service =
            tower::service_fn(|request| self.answer_request(request, admission).map(Ok::<_, Infallible>));
        // Boxed, because every connection reserves space for this function's future.
        let Ok(response) = self.cors.layer(service).oneshot(request).boxed().await;
        Ok(response)
    }

    async fn answer_request(&self, request: Request<Incoming>, admission: ConnectionAdmission) -> Response {
        let is_event_source = event_source::is_event_source(request.headers());
        let response = if admission == ConnectionAdmission::Refused {
            let limit = self.access.max_connection_count;
            Problem::create_unavailable(format!(
                "this node already has its limit of {limit} HTTP connections"
            ))
            .into_response()
        } else if let Err(problem) = guard::check_instance(&self.access, request.headers()) {
            problem.into_response()
        } else if let Err(problem) = guard::check_token(&self.access, request.method(), request.headers()) {
            problem.into_response()
        } else if let Err(problem) = guard::check_content_encoding(request.headers()) {
            // A client that is still sending would miss the answer.
            let _ = timeout(
                DISCARD_TIMEOUT,
                Body::new(request.into_body()).into_data_stream().try_for_each(|_| ready(Ok(()))),
            )
            .await;
            problem.into_response()
        } else {
            match (self.fast_path)(request) {
                Ok(answer) => return answer.await,
                Err(request) => Box::pin(route_request(&self.router, *request)).await,
            }
        };
        if is_event_source { event_source::convert_unavailable(response) } else { response }
    }
}

async fn route_request(router: &Router, request: Request<Incoming>) -> Response {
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
