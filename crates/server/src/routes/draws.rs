//! The status and outcome of saved draws.

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use wildgate_api::schema::{PageParameters, ProblemResponse};
use wildgate_api::{Draw, DrawPage, DrawStatus, Problem};
use wildgate_types::{Height, Position};

use crate::query::{QueryParameters, parse_integer};
use crate::reader::{BatchFilter, LoadedBatch, LogReader, MAX_PAGE_BATCH_COUNT};

const MAX_PAGE_DRAW_COUNT: usize = 5_000;
/// A page ends with the draw that brings the total length of its outcomes to this.
const MAX_PAGE_VALUE_COUNT: usize = 100_000;

/// The draw of the record at `index`, if it has one.
fn resolve_draw(reader: &LogReader, batch: &LoadedBatch, index: usize) -> Option<Draw> {
    let (record, request) = (batch.records.get_record(index)?, batch.records.parse_draw(index)?);
    let state = reader.index.read_ledger(|ledger| ledger.get_draw_state(request.round, batch.height));
    let mut draw = Draw::new(batch.get_position(index), record, &request, state);
    reader.source.get_editor().inspect(|editor| editor.edit_draw(&mut draw));
    Some(draw)
}

/// Reads one draw.
#[utoipa::path(get, path = "/v1/draws/{position}", tag = "draws", params(
    ("position" = u64, Path),
    ("wait" = Option<String>, Query, nullable = false, example = "10s",
     description = "How long to wait for a pending draw to become ready: a duration with a unit, or seconds. At most 60 s take effect."),
), responses(
    (status = 200, description = "The draw, which is still pending if `wait` ran out", body = Draw),
    (status = 404, response = ProblemResponse),
))]
pub(super) async fn get_draw(
    State(reader): State<LogReader>,
    Path(position): Path<String>,
    query: QueryParameters,
) -> Result<Json<Draw>, Problem> {
    let (position, wait) = (Position(parse_integer("position", &position)?), query.parse_wait()?);
    reader.check_ready()?;
    let (draw, height) = load_draw(&reader, position).await?;
    if draw.status == DrawStatus::Ready || wait.is_zero() {
        return Ok(Json(draw));
    }
    // The batch is loaded again afterwards, so that waiting requests do not pin batches in memory.
    let is_ready =
        || reader.index.read_ledger(|ledger| ledger.get_draw_state(draw.round, height).value.is_some());
    reader.index.wait_until(is_ready, wait).await;
    Ok(Json(load_draw(&reader, position).await?.0))
}

async fn load_draw(reader: &LogReader, position: Position) -> Result<(Draw, Height), Problem> {
    let batch = reader.load_batch_at(position).await?;
    let draw = resolve_draw(reader, &batch, batch.find_index(position)).ok_or_else(|| {
        Problem::new(StatusCode::NOT_FOUND, format!("the record at position {position} has no draw"))
    })?;
    Ok((draw, batch.height))
}

/// Reads the draws at or after position `from`.
///
/// The page may be shorter than `limit`, and is empty only if the log has no further draw.
#[utoipa::path(get, path = "/v1/draws", tag = "draws", params(PageParameters), responses(
    (status = 200, description = "Draws in position order", body = DrawPage),
))]
pub(super) async fn list_draws(
    State(reader): State<LogReader>,
    query: QueryParameters,
) -> Result<Json<DrawPage>, Problem> {
    let (from, limit) = query.parse_page(MAX_PAGE_DRAW_COUNT)?;
    reader.check_ready()?;
    let (mut position, mut draws, mut value_count, mut batch_count) = (Position(from), Vec::new(), 0, 0);
    while (batch_count < MAX_PAGE_BATCH_COUNT || draws.is_empty())
        && let Some(batch) = reader.load_next_batch(position, BatchFilter::HasDraws).await?
    {
        let first_index = batch.find_index(position);
        let indexes = batch.records.list_draw_indexes().skip_while(|index| *index < first_index);
        for draw in indexes.filter_map(|index| resolve_draw(&reader, &batch, index)) {
            value_count += draw.outcome.as_ref().map_or(0, Vec::len);
            draws.push(draw);
            if draws.len() == limit || value_count >= MAX_PAGE_VALUE_COUNT {
                return Ok(Json(DrawPage { draws }));
            }
        }
        (position, batch_count) = (batch.get_end_position(), batch_count + 1);
    }
    Ok(Json(DrawPage { draws }))
}
