//! Builds record proofs.

use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::response::Response;
use wildgate_api::schema::ProblemResponse;
use wildgate_api::{DrawProof, Problem, RecordProof, find_batch, select_proof_version};
use wildgate_types::{Position, SignedBatchHeader, encode_value};

use super::draws::resolve_draw;
use crate::RoundSource;
use crate::loaded_batch::LoadedBatch;
use crate::query::parse_integer;
use crate::reader::{ReadError, ReadState, create_unreadable};
use crate::scheduler::ReadSize;

/// Reads a proof of one record, and of its outcome if it is a ready draw. It verifies offline against `GET /v1/genesis`.
///
/// Check it with `wildgate verify` or an SDK's `verify_proof`. Take the genesis from a source that you trust,
/// or compare its network id. A proof does not show whether a draw is `late`, or that it is the only one for
/// its hand. Those depend on the rest of the log, which `wildgate audit` checks.
#[utoipa::path(get, path = "/v1/proofs/{position}", tag = "records", params(("position" = u64, Path)), responses(
    (status = 200, description = "The proof", body = RecordProof),
    (status = 404, response = ProblemResponse),
    (status = 410, response = ProblemResponse),
))]
pub(super) async fn get_proof(
    State(mut reader): State<ReadState>,
    Path(position): Path<String>,
) -> Result<Response, Problem> {
    let position = Position(parse_integer("position", &position)?);
    reader.check_readable()?;
    reader.update_region(position);
    reader.read_batches(|reader| read_proof(reader, position)).await
}

async fn read_proof(reader: ReadState, position: Position) -> Result<Response, ReadError> {
    // The permit moves to the thread, which goes on if the client disconnects.
    let permit = reader.get_proof_permits().acquire_owned().await;
    let read = move |reader: ReadState| async move {
        let batch = reader.load_batch_at(position).await?;
        let task = tokio::task::spawn_blocking(move || {
            let _permit = permit;
            reader.encode_response(&build_proof(&reader, &batch, position)?)
        });
        Ok(task.await.map_err(Problem::create_unavailable)??)
    };
    reader.schedule_read(ReadSize::Small, read).await
}

/// May hash the whole batch and verifies certificates, so it must not run on a thread that votes or sends receipts.
fn build_proof(reader: &ReadState, batch: &LoadedBatch, position: Position) -> Result<RecordProof, Problem> {
    let index = batch.find_index(position);
    let record =
        batch.records.get_record(index).filter(|_| !batch.records.is_placeholder()).ok_or_else(|| {
            let detail =
                format!("position {position} has no proof: its batch does not decode to its signed header");
            Problem::new(StatusCode::NOT_FOUND, detail)
        })?;
    let edited = reader.source.get_editor().and_then(|editor| editor.edit_record(position, record));
    let segment = reader
        .source
        .read_segment(reader.index.get_committee(), batch.height, 1)
        .ok_or_else(|| create_unreadable(batch.height))?;
    let header = segment.blocks.first().and_then(|block| find_batch(block, position));
    let (SignedBatchHeader { header, .. }, _) = header.ok_or_else(|| create_unreadable(batch.height))?;
    Ok(RecordProof {
        format_version: select_proof_version(reader.index.get_committee(), header),
        network_id: reader.index.get_committee().get_network_id(),
        position,
        height: batch.height,
        record: String::from_utf8_lossy(edited.as_deref().unwrap_or(record)).into_owned(),
        path: batch.build_path(index),
        segment: encode_value(&segment),
        draw: build_draw_proof(reader, batch, index),
    })
}

fn build_draw_proof(reader: &ReadState, batch: &LoadedBatch, index: usize) -> Option<DrawProof> {
    let draw = resolve_draw(reader, batch, index)?;
    let signature = reader.get_signature(draw.round)?;
    Some(DrawProof { round: draw.round, signature, outcome: draw.outcome?, forced: draw.forced })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_log::TestLog;

    #[tokio::test]
    async fn proof_is_built_off_the_runtime_thread() {
        const RECORD: &str = r#"{"kind":"bet","data":1}"#;
        let (log, reader) = TestLog::create_reader();
        log.append_batch([RECORD.to_owned()]);
        let response = get_proof(State(reader), Path("0".to_owned())).await.unwrap();
        let body = axum::body::to_bytes(response.into_body(), usize::MAX).await.unwrap();
        assert_eq!(serde_json::from_slice::<RecordProof>(&body).unwrap().record, RECORD);
    }
}
