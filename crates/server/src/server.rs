//! Serves a router behind the access guard, with uniform error bodies.

use std::convert::Infallible;
use std::future::Ready;
use std::io;
use std::sync::Arc;

use axum::Router;
use axum::http::{HeaderName, HeaderValue, Method, Request, StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures::FutureExt;
use hyper::body::Incoming;
use hyper::service::service_fn;
use tower_service::Service;
use wildgate_api::{PROBLEM_CONTENT_TYPE, Problem};
use wildgate_node::HttpAccess;

use crate::guard;
use crate::listener::{accept_connections, serve_connection};

const MAX_REJECTION_BYTES: usize = 16 << 10;

const PREFLIGHT_HEADERS: [(HeaderName, &str); 3] = [
    (header::ACCESS_CONTROL_ALLOW_METHODS, "GET, POST, DELETE"),
    (header::ACCESS_CONTROL_ALLOW_HEADERS, "authorization, content-type, idempotency-key, last-event-id"),
    (header::ACCESS_CONTROL_MAX_AGE, "600"),
];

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
    let server = Arc::new(Server { router: router.with_state(()), access: access.clone(), fast_path });
    let serve_stream = |stream| {
        let server = server.clone();
        async move {
            let service = service_fn(|request| {
                guard_request(&server, request).map(|result| Ok::<_, Infallible>(result.into_response()))
            });
            serve_connection(stream, service).await;
        }
    };
    accept_connections(listener, access.max_connection_count, serve_stream).await
}

struct Server<FastPath> {
    fast_path: FastPath,
    router: Router,
    access: HttpAccess,
}

async fn guard_request<Answer: Future<Output = Response>>(
    Server { router, access, fast_path }: &Server<
        impl Fn(Request<Incoming>) -> Result<Answer, Box<Request<Incoming>>>,
    >,
    request: Request<Incoming>,
) -> Result<Response, Problem> {
    guard::check_host(access, request.headers())?;
    let origin = guard::check_origin(access, request.headers())?;
    let method = request.method().clone();
    let mut response = if origin.is_some() && method == Method::OPTIONS {
        (StatusCode::NO_CONTENT, PREFLIGHT_HEADERS).into_response()
    } else if let Err(problem) = guard::check_token(access, &method, request.headers()) {
        ([(header::WWW_AUTHENTICATE, "Bearer")], problem).into_response()
    } else {
        match fast_path(request) {
            Ok(answer) => answer.await,
            // Boxed, because every connection reserves space for this function's future.
            Err(request) => Box::pin(route_request(router, *request)).await,
        }
    };
    if let Some(origin) = origin {
        let headers = response.headers_mut();
        headers.insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, origin);
        headers.insert(header::ACCESS_CONTROL_EXPOSE_HEADERS, HeaderValue::from_static("retry-after"));
        headers.append(header::VARY, HeaderValue::from_static("origin"));
    }
    Ok(response)
}

async fn route_request(router: &Router, request: Request<Incoming>) -> Response {
    // A clone of the URI would pin the connection's read buffer while the handler waits.
    let (method, path) = (request.method().clone(), request.uri().path().to_owned());
    let Ok(response) = router.clone().call(request).await;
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
