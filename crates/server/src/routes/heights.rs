//! Pages of committed blocks, each with its leader and beacon state.

use axum::extract::State;
use axum::response::Response;
use wildgate_api::schema::{PageParameters, ProblemResponse};
use wildgate_api::{BeaconState, HeightPage, HeightSummary, LeaderSource, Problem};
use wildgate_types::{Height, Position, ValidatorIndex, View};

use crate::query::QueryParameters;
use crate::reader::{ReadState, create_unreadable};
use crate::scheduler::ReadSize;

const MAX_PAGE_HEIGHT_COUNT: usize = 1_000;
/// An upper bound on the JSON text of one height.
const SUMMARY_BYTES: usize = 512;

/// Reads committed blocks.
///
/// The page starts at height `from`; height 0 is genesis. It may be shorter than `limit`, and is empty
/// only above the committed height.
///
/// A page has at most 1,000 heights. The `hash` of height 0 is the network id.
#[utoipa::path(get, path = "/v1/heights", tag = "chain", params(PageParameters), responses(
    (status = 200, description = "Consecutive heights", body = HeightPage),
    (status = 410, response = ProblemResponse),
))]
pub(super) async fn list_heights(
    State(reader): State<ReadState>,
    query: QueryParameters,
) -> Result<Response, Problem> {
    query.check_names(&["from", "limit"])?;
    let (from, limit) = query.parse_page(MAX_PAGE_HEIGHT_COUNT)?;
    reader.check_readable()?;
    reader.index.read_retained().check_height(Height(from))?;
    let height_count = (reader.index.get_committed_height().0 + 1).saturating_sub(from).min(limit as u64);
    let read = move |reader: ReadState| async move {
        let (editor, mut heights) = (reader.source.get_editor(), Vec::new());
        for height in (from..from + height_count).take(reader.budget.get_page_limit(1) / SUMMARY_BYTES) {
            tokio::task::coop::consume_budget().await;
            let mut summary = summarize_height(&reader, Height(height))?;
            if let Some(editor) = &editor {
                editor.edit_height(&mut summary);
            }
            heights.push(summary);
        }
        reader.encode_response(&HeightPage { heights })
    };
    reader.schedule_read(ReadSize::from_entry_count(height_count), read).await
}

fn summarize_height(reader: &ReadState, height: Height) -> Result<HeightSummary, Problem> {
    let committee = reader.index.get_committee();
    if height == Height(0) {
        return Ok(HeightSummary {
            height,
            hash: committee.get_network_id(),
            view: View::default(),
            leader: ValidatorIndex(0),
            leader_source: LeaderSource::Rotation,
            signer_count: 0,
            first_position: Position(0),
            record_count: 0,
            beacon: BeaconState::Missing,
        });
    }
    let block = reader.read_block(height)?;
    let certificate = reader.source.read_certificate(height).ok_or_else(|| create_unreadable(height))?;
    let summary = reader
        .index
        .read_ledger(|ledger| HeightSummary::new(committee.get_parameters(), ledger, &block, &certificate));
    let signer_count = reader.index.signer_counts.count_verified_signers(committee, &certificate);
    Ok(HeightSummary { signer_count, ..summary })
}
