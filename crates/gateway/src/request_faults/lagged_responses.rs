//! `lag_reads`: replaces a response by the one that the gateway had at its horizon.

use axum::Json;
use axum::body::{Body, to_bytes};
use axum::http::{StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use serde_json::json;
use wildgate_api::{Problem, Status};
use wildgate_server::ReadCursor;
use wildgate_types::counts::format_count;

use super::reads::{DRAW_ROUTE, Page, ReadFaults, replace_parameter};
use super::summary::RequestSummary;

#[derive(Deserialize)]
struct Entry {
    position: u64,
}

impl ReadFaults {
    /// `response` is the current answer to `uri`.
    pub(super) async fn lag_response(
        &self,
        uri: &Uri,
        request: &RequestSummary<'_>,
        response: Response,
    ) -> Response {
        let draw_position = uri.path().strip_prefix(DRAW_ROUTE).and_then(|text| text.parse::<u64>().ok());
        match (uri.path(), response.extensions().get().cloned(), draw_position) {
            _ if !response.status().is_success() => response,
            ("/v1/status", ..) => self.lag_status(request, response).await.into_response(),
            ("/v1/records", Some(ReadCursor::Page(positions)), _) => {
                match self.faults.select_horizon(request, positions.end).await {
                    Some((_, end)) => {
                        self.lag_page(uri, positions.start, end, response).await.into_response()
                    }
                    None => response,
                }
            }
            (.., Some(position))
                if let Some((_, record_count)) = self.faults.select_horizon(request, position + 1).await =>
            {
                let detail = format!(
                    "position {position} is not in the log, which has {}",
                    format_count(record_count, "record")
                );
                Problem::new(StatusCode::NOT_FOUND, detail).into_response()
            }
            _ => {
                self.faults.read_lag.advance_to_head();
                response
            }
        }
    }

    async fn lag_status(
        &self,
        request: &RequestSummary<'_>,
        response: Response,
    ) -> Result<Json<Status>, Problem> {
        let mut status: Status = parse_body(response.into_body()).await?;
        if let Some(horizon) = self.faults.select_horizon(request, status.record_count).await {
            (status.committed_height, status.record_count) = horizon;
        } else {
            self.faults.read_lag.advance_horizon((status.committed_height, status.record_count));
        }
        Ok(Json(status))
    }

    /// The page without the records from `end` on. An ascending one has started at `start`.
    async fn lag_page(
        &self,
        uri: &Uri,
        start: u64,
        end: u64,
        response: Response,
    ) -> Result<Response, Problem> {
        let parameters = Vec::from_iter(form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes()));
        let is_descending =
            parameters.iter().any(|(name, value)| name == "order" && value.eq_ignore_ascii_case("desc"));
        let (earlier_uri, empty_page) = if is_descending {
            let from =
                parameters.iter().find(|(name, _)| name == "from").and_then(|(_, text)| text.parse().ok());
            if let Some(from) = from {
                return Err(Problem::create_beyond_log(from, end));
            }
            (end.checked_sub(1).and_then(|from| replace_parameter(uri, "from", from)), json!({"records": []}))
        } else {
            let page: Page<Entry> = parse_body(response.into_body()).await?;
            let limit = page.records.iter().filter(|entry| entry.position < end).count() as u64;
            let mut empty_page = json!({"records": []});
            if parameters.iter().any(|(name, _)| ["key", "key_prefix", "kind"].contains(&&**name)) {
                empty_page["next_position"] = start.max(end).into();
            }
            (replace_parameter(uri, "limit", limit).filter(|_| limit > 0), empty_page)
        };
        Ok(match earlier_uri {
            Some(uri) => self.send_read(uri).await,
            None => Json(empty_page).into_response(),
        })
    }
}

async fn parse_body<T: serde::de::DeserializeOwned>(body: Body) -> Result<T, Problem> {
    let bytes = to_bytes(body, usize::MAX).await.map_err(Problem::create_unavailable)?;
    serde_json::from_slice(&bytes).map_err(Problem::create_unavailable)
}
