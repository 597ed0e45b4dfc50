//! Assembles the OpenAPI document.

use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{self, Ref, RefOr};
use wildgate_api::schema::{ProblemResponse, WriteRequestSchema};
use wildgate_api::{Problem, Receipt};

use crate::drand::DrandApi;
use crate::routes::ReadApi;

/// A malformed request, a refusal by the guard, and a node that is not ready.
const COMMON_ERROR_STATUSES: [&str; 3] = ["400", "403", "503"];

#[derive(OpenApi)]
#[openapi(
    info(title = "Wildgate", description = include_str!("openapi.md")),
    paths(submit_records),
    nest((path = "/drand", api = DrandApi)),
    components(schemas(Problem), responses(ProblemResponse)),
)]
struct RootApi;

/// Saves records.
///
/// It answers once the records are saved at consecutive positions, all or none. After 504, a proxy's 500 or 502, or
/// a lost connection the result is unknown: retry with the same `Idempotency-Key`, on any gateway. After any other
/// error, this attempt is never saved, but an earlier one may be. The body cannot be compressed.
///
/// With `retain`, the retry of a write that is removed gets 422, until the network forgets its key. That is
/// never within `retry_window_s` of the first attempt. So that a later retry is never saved twice, send the
/// header `Wildgate-Retry-Age` with the milliseconds since the first attempt whose result is unknown. Beyond
/// the window it then gets the receipt or 422, after which only a read of the log shows whether it was saved.
#[utoipa::path(post, path = "/v1/records", tag = "records", request_body = WriteRequestSchema, params(
    ("Idempotency-Key" = Option<String>, Header, nullable = false, min_length = 1, max_length = 255,
     description = "The same key and records always give the same receipt, through any gateway and after any restart."),
    ("allow_late" = Option<bool>, Query, nullable = false,
     description = "Saves a draw whose round is already due, as late. Set it only to retry a write whose result is unknown. It is not part of the request's identity for its key."),
), security((), ("write_token" = [])), responses(
    (status = 200, description = "The records are saved", body = Receipt),
    (status = 401, description = "The network has a write token, and `Authorization: Bearer TOKEN` is absent or wrong",
     content_type = "application/problem+json", body = Problem),
    (status = 408, description = "The request body did not arrive within 60 s",
     content_type = "application/problem+json", body = Problem),
    (status = 412, description = "The request has `If-Match` with a tag, `If-None-Match: *` or `If-Unmodified-Since`; writes cannot be conditional",
     content_type = "application/problem+json", body = Problem),
    (status = 413, description = "A record is over 1 MiB, or the request is over 16 MiB",
     content_type = "application/problem+json", body = Problem),
    (status = 422, description = "The `code` is `idempotency_key_reused` if the key is saved with other records, `round_due` if a new draw names a round that is closed or due within 0.5 s, or `retry_window_expired`",
     content_type = "application/problem+json", body = Problem),
    (status = 429, description = "The gateway is overloaded, or its queue is full", headers(("Retry-After" = u32, description = "Seconds")),
     content_type = "application/problem+json", body = Problem),
    (status = 504, description = "No receipt within 30 s of the end of the body; the result is unknown",
     content_type = "application/problem+json", body = Problem),
))]
#[expect(dead_code, reason = "the gateway has the handler; this function only carries its documentation")]
fn submit_records() {}

pub fn build_openapi_document() -> openapi::OpenApi {
    let mut document = RootApi::openapi().merge_from(ReadApi::openapi());
    let token_scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("write_token", token_scheme);
    let operations =
        document.paths.paths.values_mut().flat_map(|path| path.get.iter_mut().chain(&mut path.post));
    for operation in operations {
        let problem = RefOr::Ref(Ref::from_response_name("ProblemResponse"));
        let responses = COMMON_ERROR_STATUSES.map(|status| (status.to_owned(), problem.clone()));
        operation.responses.responses.extend(responses);
    }
    document
}
