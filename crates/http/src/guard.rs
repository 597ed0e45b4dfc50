//! Decides who may use an HTTP port.
//!
//! The `Host` check stops DNS rebinding, and the `Origin` check stops cross-site requests. Browsers
//! send `Origin` with every request that can write, so a request without it is not from a foreign page.

use std::net::IpAddr;

use axum::Router;
use axum::extract::Request;
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode, Version, header};
use axum::middleware::{Next, from_fn};
use wildgate_api::{CONTROL_TOKEN_HEADER, Problem};
use wildgate_node::{HttpAccess, INSTANCE_HEADER};
use wildgate_types::hash_parts;

/// HTTP/1.0 needs no `Host` (RFC 9112, section 3.2). A browser always sends one.
pub(crate) fn check_host(access: &HttpAccess, version: Version, headers: &HeaderMap) -> Result<(), Problem> {
    let mut values = headers.get_all(header::HOST).iter();
    let value = match (values.next(), values.next()) {
        (Some(value), None) => value.as_bytes(),
        (None, _) if version == Version::HTTP_10 => return Ok(()),
        _ => return Err(Problem::new(StatusCode::BAD_REQUEST, "expected exactly one header Host")),
    };
    let is_allowed = Authority::try_from(value).is_ok_and(|authority| {
        let name = authority.host();
        name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
            || name.eq_ignore_ascii_case("localhost")
            || access.allowed_hosts.iter().any(|allowed| allowed.eq_ignore_ascii_case(name))
    });
    if is_allowed {
        return Ok(());
    }
    let value = String::from_utf8_lossy(value);
    let detail = format!("Host {value:?} is not localhost, an IP address or one of allowed_hosts");
    Err(Problem::new(StatusCode::FORBIDDEN, detail))
}

/// A port can pass to another network while a client still has its address.
pub(crate) fn check_instance(access: &HttpAccess, headers: &HeaderMap) -> Result<(), Problem> {
    let mut accepted_ids = [&access.instance_id].into_iter().chain(access.launch_instance_ids.iter().rev());
    match headers.get(INSTANCE_HEADER) {
        Some(expected) if !accepted_ids.any(|id| expected == id) => Err(Problem::new(
            StatusCode::MISDIRECTED_REQUEST,
            format!(
                "the network with instance_id {expected:?} is not running at this address; another one is"
            ),
        )),
        _ => Ok(()),
    }
}

pub(crate) fn check_origin(access: &HttpAccess, headers: &HeaderMap) -> Result<(), Problem> {
    let Some(value) = headers.get(header::ORIGIN) else { return Ok(()) };
    let origin = String::from_utf8_lossy(value.as_bytes());
    let is_same_origin = origin
        .strip_prefix("http://")
        .zip(headers.get(header::HOST))
        .is_some_and(|(authority, host)| authority.as_bytes().eq_ignore_ascii_case(host.as_bytes()));
    let is_listed = access
        .allowed_origins
        .iter()
        .any(|allowed| allowed.trim_end_matches('/').eq_ignore_ascii_case(&origin));
    if is_same_origin || is_listed {
        return Ok(());
    }
    Err(Problem::new(StatusCode::FORBIDDEN, format!("Origin {origin:?} is not one of allowed_origins")))
}

/// hyper takes any list that ends in `chunked`, and removes only that coding (RFC 9112, section 6.1).
pub(crate) fn check_transfer_encoding(headers: &HeaderMap) -> Result<(), Problem> {
    let values = Vec::from_iter(headers.get_all(header::TRANSFER_ENCODING).iter().map(HeaderValue::as_bytes));
    let value = values.join(&b", "[..]);
    let codings = value.split(|&byte| byte == b',').filter(|coding| !coding.trim_ascii().is_empty());
    if codings.count() <= 1 {
        return Ok(());
    }
    let value = String::from_utf8_lossy(&value);
    let detail =
        format!("the header Transfer-Encoding is {value:?}; expected only chunked, or a Content-Length");
    Err(Problem::new(StatusCode::NOT_IMPLEMENTED, detail))
}

pub(crate) fn check_content_encoding(headers: &HeaderMap) -> Result<(), Problem> {
    let mut encodings = headers.get_all(header::CONTENT_ENCODING).iter().map(HeaderValue::as_bytes);
    let Some(encoding) = encodings.find(|encoding| !encoding.eq_ignore_ascii_case(b"identity")) else {
        return Ok(());
    };
    let encoding = String::from_utf8_lossy(encoding);
    let detail =
        format!("the header Content-Encoding is {encoding:?}; expected an uncompressed body without it");
    Err(Problem::new(StatusCode::BAD_REQUEST, detail))
}

/// No resource has an entity tag or a modification date, so a write cannot meet a condition on either (RFC 9110,
/// section 13.1). `If-Match: *`, and `If-None-Match` with tags, are true of any resource that exists.
pub(crate) fn check_preconditions(method: &Method, headers: &HeaderMap) -> Result<(), Problem> {
    let is_false = |(name, value): &(&HeaderName, &HeaderValue)| match **name {
        header::IF_MATCH => *value != "*",
        header::IF_NONE_MATCH => *value == "*",
        header::IF_UNMODIFIED_SINCE => true,
        _ => false,
    };
    let Some((name, value)) = headers.iter().find(is_false).filter(|_| !method.is_safe()) else {
        return Ok(());
    };
    let detail = format!(
        "the header {name} is {value:?}, but writes cannot be conditional: no resource has an ETag or a modification \
         date; to save a write at most once, send an Idempotency-Key"
    );
    Err(Problem::new(StatusCode::PRECONDITION_FAILED, detail))
}

pub(crate) fn check_token(access: &HttpAccess, method: &Method, headers: &HeaderMap) -> Result<(), Problem> {
    let expected = access.write_token.as_ref().filter(|_| !method.is_safe());
    expected.map_or(Ok(()), |expected| check_bearer_token(expected, method, headers))
}

/// Requires `Authorization: Bearer {expected}`, whatever the method.
pub fn check_bearer_token(expected: &str, method: &Method, headers: &HeaderMap) -> Result<(), Problem> {
    let credentials =
        headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
    // Comparing hashes keeps the duration of the comparison independent of the token.
    let is_valid = credentials.is_some_and(|(scheme, token)| {
        scheme.eq_ignore_ascii_case("bearer")
            && hash_parts(&[token.trim().as_bytes()]) == hash_parts(&[expected.as_bytes()])
    });
    if is_valid {
        return Ok(());
    }
    let detail = format!("{method} requires `Authorization: Bearer TOKEN` with the token from network.json");
    Err(Problem::new(StatusCode::UNAUTHORIZED, detail))
}

/// For the routes of a node that only a supervisor calls. An app's token is not enough.
pub fn require_control_token(router: Router, control_token: &str) -> Router {
    // Comparing hashes keeps the duration of the comparison independent of the token.
    let expected_hash = hash_parts(&[control_token.as_bytes()]);
    let require_token = move |request: Request, next: Next| async move {
        let token = request.headers().get(CONTROL_TOKEN_HEADER);
        if token.is_none_or(|token| hash_parts(&[token.as_bytes()]) != expected_hash) {
            let detail = format!("send {} to control_url, with the control token", request.uri().path());
            return Err(Problem::new(StatusCode::UNAUTHORIZED, detail));
        }
        Ok(next.run(request).await)
    };
    router.route_layer(from_fn(require_token))
}
