//! Reads a gateway for the dashboard, whose origin the gateways refuse.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::Json;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use wildgate_api::Problem;
use wildgate_payload::JsonText;

use crate::Sampler;

/// A gateway may have to fetch the records from the validators.
const READ_TIMEOUT: Duration = Duration::from_secs(20);

/// Maps the dashboard's name of a resource, such as `rounds/7`, to the gateway's path.
fn find_gateway_path(resource: &str) -> Option<String> {
    match resource.split_once('/') {
        None if ["status", "heights", "records", "draws"].contains(&resource) => {
            Some(format!("/v1/{resource}"))
        }
        Some(("rounds", round)) => Some(format!("/drand/public/{}", round.parse::<u64>().ok()?)),
        _ => None,
    }
}

/// Gives each field of each record as its stored JSON text, which a browser's parser would change.
fn quote_record_fields(body: &[u8]) -> serde_json::Result<Response> {
    #[derive(Deserialize)]
    struct RawRecordPage<'a> {
        #[serde(borrow)]
        records: Vec<BTreeMap<String, JsonText<&'a str>>>,
        next_position: Option<u64>,
    }
    let RawRecordPage { records, next_position } = serde_json::from_slice(body)?;
    let records: Vec<BTreeMap<_, _>> = records
        .iter()
        .map(|fields| fields.iter().map(|(name, value)| (name, value.get())).collect())
        .collect();
    Ok(Json(serde_json::json!({"records": records, "next_position": next_position})).into_response())
}

/// Answers `GET /dashboard/gateway/{resource}?{query}`.
pub async fn forward_read(sampler: &Sampler, resource: &str, query: &str) -> Result<Response, Problem> {
    let path = find_gateway_path(resource).ok_or_else(|| {
        Problem::new(StatusCode::NOT_FOUND, format!("the log has no resource {resource:?}"))
    })?;
    let request = sampler.create_request(&format!("{path}?{query}"));
    let request = request.map_err(Problem::create_unavailable)?;
    let read_body = async {
        let response = request.timeout(READ_TIMEOUT).send().await?;
        reqwest::Result::Ok((response.status(), response.bytes().await?))
    };
    let (status, body) =
        read_body.await.map_err(|_| Problem::new(StatusCode::BAD_GATEWAY, "the gateway did not answer"))?;
    if !status.is_success() {
        let create_problem = |_| Problem::new(status, format!("the gateway answered {status}"));
        return Err(serde_json::from_slice(&body).unwrap_or_else(create_problem));
    }
    if resource == "records" {
        return quote_record_fields(&body).map_err(|error| Problem::new(StatusCode::BAD_GATEWAY, error));
    }
    Ok(([(header::CONTENT_TYPE, "application/json")], body).into_response())
}
