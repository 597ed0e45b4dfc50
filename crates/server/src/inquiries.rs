//! Answers the supervisor's inquiries about the app's requests. A gateway adds the records and copies in its log.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use tokio::time::timeout;
use wildgate_api::{Problem, Receipt};
use wildgate_findings::{
    CopySearch, FindingSettings, INQUIRY_PATH, Inquiry, InquiryAnswer, LocatedRecords, Observation,
    REPLICATION_PATH, WriteDescription,
};
use wildgate_node::HttpAccess;
use wildgate_payload::DecodedBatch;
use wildgate_types::{Height, Position};

use crate::app_reads::{ObservedNode, ReadObserver};
use crate::{LogSource, require_control_token};

const MAX_INQUIRY_BYTES: usize = 64 << 20;
/// A larger inquiry is answered off the threads that send receipts.
const MAX_INLINE_BYTES: usize = 64 << 10;
/// No further block is read after this time, or after this many copies. The next inquiry continues.
const READ_DURATION: Duration = Duration::from_millis(500);
const MAX_COPY_COUNT: usize = 20_000;
/// Records that the validators cannot supply must not keep the observations from the supervisor.
const LOAD_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) fn build_inquiry_router(observer: Arc<ReadObserver>, access: &HttpAccess) -> Router {
    let Some(control_token) = &access.control_token else { return Router::new() };
    let route = post(answer_inquiry).layer(DefaultBodyLimit::max(MAX_INQUIRY_BYTES));
    let mut router = Router::new().route(INQUIRY_PATH, route);
    if let ObservedNode::Operator = observer.node {
        router = router.route(REPLICATION_PATH, post(add_observations));
    }
    require_control_token(router.with_state(observer), control_token)
}

async fn add_observations(
    State(state): State<Arc<ReadObserver>>,
    Json(observations): Json<Vec<Observation>>,
) {
    for observation in observations {
        state.recorder.observer.record_observation(observation, wildgate_node::get_unix_time_ms());
    }
    state.recorder.request_inquiry();
}

async fn answer_inquiry(
    State(state): State<Arc<ReadObserver>>,
    body: Bytes,
) -> Result<Json<InquiryAnswer>, Problem> {
    let (is_large, task_state) = (body.len() > MAX_INLINE_BYTES, state.clone());
    let create_answer = move || {
        let inquiry: Inquiry =
            serde_json::from_slice(&body).map_err(|error| Problem::new(StatusCode::BAD_REQUEST, error))?;
        Ok::<_, Problem>((
            task_state.recorder.observer.answer_inquiry(&inquiry, task_state.get_moment()),
            inquiry,
        ))
    };
    let (mut answer, inquiry) = match is_large {
        true => {
            tokio::task::spawn_blocking(create_answer).await.expect("the runtime outlives its requests")?
        }
        false => create_answer()?,
    };
    answer.clock_unix_ms = Some(wildgate_node::get_unix_time_ms());
    answer.confirmed_unix_ms = Some(wildgate_node::get_confirmed_time_ms());
    let ObservedNode::Gateway { source, runtime, .. } = &state.node else { return Ok(Json(answer)) };
    if inquiry.receipts.is_empty() && inquiry.copy_search.is_none() {
        return Ok(Json(answer));
    }
    let observer = state.recorder.observer.clone();
    let mut reader = BlockReader { source: source.clone(), height: None, batches: Vec::new() };
    let add_records = async move {
        let deadline = Instant::now() + READ_DURATION;
        for receipt in inquiry.receipts.iter().take_while(|_| Instant::now() < deadline) {
            answer.descriptions.push(reader.describe_write(receipt, observer.get_settings()).await);
        }
        if let Some(search) = &inquiry.copy_search {
            reader.search_copies(search, &mut answer, deadline).await;
        }
        answer
    };
    Ok(Json(runtime.spawn(add_records).await.expect("the runtime outlives its requests")))
}

/// Keeps the batches of the last block that it has read, each with its first position.
struct BlockReader {
    source: Arc<dyn LogSource>,
    height: Option<Height>,
    batches: Vec<(Position, Arc<DecodedBatch>)>,
}

impl BlockReader {
    /// `None` if the node lacks the block, or cannot fetch its records.
    async fn load_block(&mut self, height: Height) -> Option<impl Iterator<Item = LocatedRecords<'_>>> {
        if self.height.take() != Some(height) {
            self.batches.clear();
            let block = self.source.read_block(height)?;
            for (batch_index, (first_position, header)) in block.locate_headers().enumerate() {
                if header.record_count > 0 {
                    let records =
                        timeout(LOAD_TIMEOUT, self.source.load_batch(height, batch_index, header)).await;
                    self.batches.push((first_position, records.ok()?.ok()?));
                }
            }
            // Readers share this thread.
            tokio::task::yield_now().await;
        }
        self.height = Some(height);
        Some(self.batches.iter().map(move |(first_position, records)| LocatedRecords {
            first_position: *first_position,
            height,
            records,
        }))
    }

    async fn describe_write(
        &mut self,
        receipt: &Receipt,
        settings: &FindingSettings,
    ) -> Option<WriteDescription> {
        let batches = self.load_block(receipt.height).await?;
        let batch = batches.take_while(|batch| batch.first_position <= receipt.first_position).last()?;
        Some(batch.describe_write(receipt, settings))
    }

    async fn search_copies(&mut self, search: &CopySearch, answer: &mut InquiryAnswer, deadline: Instant) {
        for height in (search.first_height.0..=answer.committed_height.0).map(Height) {
            let Some(batches) = self.load_block(height).await else { return };
            for batch in batches {
                answer.copies.extend(batch.list_copies(search));
            }
            answer.searched_height = height;
            if Instant::now() >= deadline || answer.copies.len() >= MAX_COPY_COUNT {
                return;
            }
        }
    }
}
