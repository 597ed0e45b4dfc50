//! The status and outcome of saved draws.

use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::response::Response;
use tokio::time::timeout;
use wildgate_api::schema::{FilterParameters, OrderParameters, PageParameters, ProblemResponse};
use wildgate_api::{Draw, DrawPage, DrawStatus, Problem};
use wildgate_beacon::BeaconLedger;
use wildgate_payload::read_draw;
use wildgate_types::{Height, KeptDraw, Position};

use crate::loaded_batch::{EntryKind, LoadedBatch};
use crate::query::{QueryParameters, parse_integer};
use crate::reader::ReadState;
use crate::scan::{ScanFormat, ScannedRecord};
use crate::scan_cursor::read_ordered_page;
use crate::scheduler::ReadSize;

const MAX_PAGE_DRAW_COUNT: usize = 5_000;
/// A request that waits for a draw keeps its record up to this size. All draws of a round become ready together, and
/// their batches do not fit in the cache.
const MAX_HELD_RECORD_BYTES: usize = 2 << 10;
const PAGE_FORMAT: ScanFormat =
    ScanFormat { kind: EntryKind::Draw, page_name: Some("draws"), write_entry: write_page_entry };

/// The draw of the record at `index`, if it has one.
pub(super) fn resolve_draw(reader: &ReadState, batch: &LoadedBatch, index: usize) -> Option<Draw> {
    resolve_record(reader, batch.get_position(index), batch.height, batch.records.get_record(index)?)
}

fn resolve_record(reader: &ReadState, position: Position, height: Height, record: &[u8]) -> Option<Draw> {
    let request = read_draw(record)?;
    let state = reader.index.read_ledger(|ledger| ledger.get_draw_state(request.round, position, height));
    if state.beacon_height.is_none() {
        reader.source.request_round(request.round);
    }
    let mut draw = Draw::new(position, record, &request, state);
    if let Some(editor) = reader.source.get_editor() {
        editor.edit_draw(&mut draw);
    }
    Some(draw)
}

/// Reads one draw.
///
/// The draw is `pending` until its round has been committed for `beacon_lag` heights. With `retain`, a
/// gateway answers for a draw until it has been ready for one retry window, even after its position is
/// removed.
#[utoipa::path(get, path = "/v1/draws/{position}", tag = "draws", params(
    ("position" = u64, Path),
    ("wait" = Option<String>, Query, nullable = false, example = "10s",
     description = "How long to wait for a pending draw to become ready: a duration with a unit, or seconds. At most 60 s take effect."),
), responses(
    (status = 200, description = "The draw, which is still pending if `wait` ran out", body = Draw),
    (status = 404, response = ProblemResponse),
    (status = 410, response = ProblemResponse),
))]
pub(super) async fn get_draw(
    State(mut reader): State<ReadState>,
    Path(position): Path<String>,
    query: QueryParameters,
) -> Result<Response, Problem> {
    let (position, wait) = (Position(parse_integer("position", &position)?), query.parse_wait()?);
    reader.check_readable()?;
    reader.update_region(position);
    // The reads are boxed, so that a request does not keep their space while it waits.
    let LoadedDraw { draw, height, record } = Box::pin(load_draw(&reader, position)).await?;
    if draw.status == DrawStatus::Ready || wait.is_zero() {
        return reader.encode_response(&draw);
    }
    let round = draw.round;
    let is_ready =
        move |ledger: &BeaconLedger| ledger.get_draw_state(round, position, height).value.is_some();
    let readiness = timeout(wait, reader.round_waiters.wait_for_round(round, is_ready));
    _ = reader.index.wait_while_readable(readiness).await?;
    let draw = match record {
        Some(record) => {
            let resolve = async move |reader: ReadState| resolve_record(&reader, position, height, &record);
            Box::pin(reader.schedule_read(ReadSize::Small, resolve))
                .await
                .expect("the record had a draw before")
        }
        None => Box::pin(load_draw(&reader, position)).await?.draw,
    };
    reader.encode_response(&draw)
}

struct LoadedDraw {
    draw: Draw,
    height: Height,
    /// `None` above `MAX_HELD_RECORD_BYTES`.
    record: Option<Vec<u8>>,
}

async fn load_draw(reader: &ReadState, position: Position) -> Result<LoadedDraw, Problem> {
    let kept_draw = reader.index.read_retained().find_kept_draw(position);
    if let Some(KeptDraw { height, record, .. }) = kept_draw
        && let Some(draw) = resolve_record(reader, position, height, record.as_bytes())
    {
        return Ok(LoadedDraw { draw, height, record: Some(record.into_bytes()) });
    }
    let read = move |reader: ReadState| async move {
        let batch = reader.load_records(&reader.locate_batch_at(position).await?, position, 1).await?;
        let (record, height) =
            (batch.records.get_record(batch.find_index(position)).unwrap_or_default(), batch.height);
        let draw = resolve_record(&reader, position, height, record).ok_or_else(|| {
            Problem::new(StatusCode::NOT_FOUND, format!("the record at position {position} has no draw"))
        })?;
        Ok(LoadedDraw {
            draw,
            height,
            record: (record.len() <= MAX_HELD_RECORD_BYTES).then(|| record.to_vec()),
        })
    };
    reader.schedule_batch_read(ReadSize::Small, read).await
}

/// Reads the draws at or after position `from`.
///
/// The page may be shorter than `limit`, and is empty only if the log has no further draw.
///
/// It ends at 5,000 draws, 2 MiB or 256 batches. Filters and `order` work as for records.
#[utoipa::path(get, path = "/v1/draws", tag = "draws", params(PageParameters, FilterParameters, OrderParameters), responses(
    (status = 200, description = "Draws in position order", body = DrawPage),
    (status = 410, response = ProblemResponse),
))]
pub(super) async fn list_draws(
    State(reader): State<ReadState>,
    query: QueryParameters,
) -> Result<Response, Problem> {
    read_ordered_page(reader, query.parse_page_scan(&PAGE_FORMAT, MAX_PAGE_DRAW_COUNT)?).await
}

fn write_page_entry(output: &mut Vec<u8>, entry: ScannedRecord<'_>) {
    if let Some(draw) = resolve_draw(entry.reader, entry.batch, entry.index) {
        serde_json::to_writer(&mut *output, &draw).expect("a Vec accepts every write");
        output.push(b',');
    }
}
