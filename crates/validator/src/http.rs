//! The validator's HTTP port: the shared read routes over its own log, and its proofs of misconduct.

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::ops::Range;
use std::sync::Arc;

use axum::extract::{Query, Request, State};
use axum::http::Uri;
use axum::middleware::map_request_with_state;
use axum::routing::{get, post};
use axum::{Json, Router};
use futures::TryFutureExt;
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};
use wildgate_api::Problem;
use wildgate_http::serve_http;
use wildgate_node::{AppRecorder, HttpAccess};
use wildgate_payload::{DecodedBatch, decode_batch, decode_copy, decode_excerpt};
use wildgate_server::{LogSource, ReadLimits, ResponseEditor, build_read_router, trace_app_reads};
use wildgate_shards::GatewayOverload;
use wildgate_types::{BatchHeader, Blob, Block, CommitProof, Height, History};

use crate::Validator;
use crate::forged_responses::{ForgingEditor, answer_write};
use crate::misconduct::MisconductEntry;
use crate::offload::run_computation;
use crate::requests::DriverRequest;

/// Each read holds a whole batch in memory, and may send requests to a quarter of the validators.
const MAX_CONCURRENT_READ_COUNT: usize = 2;
const MAX_RESPONSE_BYTES: usize = 32 << 20;

/// A height, and a batch's index in its block.
type BatchKey = (Height, usize);

/// Reads records from a gateway's copy or else from the peers' shards.
struct ShardSource {
    validator: Arc<Validator>,
}

#[derive(Serialize)]
struct MisconductList {
    #[serde(rename = "evidence")]
    entries: Vec<MisconductEntry>,
}

pub(crate) async fn serve_routes(
    validator: Arc<Validator>,
    listener: TcpListener,
    access: HttpAccess,
    recorder: AppRecorder,
) -> std::io::Result<()> {
    let source = ShardSource { validator: validator.clone() };
    let limits = ReadLimits::on_current_runtime(MAX_CONCURRENT_READ_COUNT, MAX_RESPONSE_BYTES);
    let read_router = build_read_router(validator.chain_index.clone(), Arc::new(source), limits)
        .layer(map_request_with_state(validator.clone(), verify_chain));
    let read_router = trace_app_reads(read_router, recorder);
    let router =
        Router::new().route("/v1/evidence", get(list_misconduct)).route("/v1/records", post(answer_write));
    serve_http(listener, read_router.merge(router.with_state(validator)), &access).await
}

/// Lets a read see every commit that the validator holds a proof for, verified or not until now.
async fn verify_chain(State(validator): State<Arc<Validator>>, request: Request) -> Request {
    if is_page_within(request.uri(), validator.chain_index.get_record_count()) {
        return request;
    }
    let verified = validator.chain_verified.notified();
    validator.send_request(DriverRequest::VerifyChain);
    verified.await;
    request
}

/// Whether `uri` asks for records below `record_count` only, so that no later commit can change the answer.
/// Such a lookup must not cost the pairing check that a read of the log's end does.
fn is_page_within(uri: &Uri, record_count: u64) -> bool {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct PageQuery {
        #[serde(default)]
        from: u64,
        limit: u64,
    }
    uri.path() == "/v1/records"
        && Query::try_from_uri(uri)
            .is_ok_and(|Query(PageQuery { from, limit })| from.saturating_add(limit) <= record_count)
}

async fn list_misconduct(State(validator): State<Arc<Validator>>) -> Json<MisconductList> {
    Json(MisconductList { entries: validator.misconduct.lock().list_entries() })
}

impl ShardSource {
    async fn fetch_copy(
        &self,
        (height, batch_index): BatchKey,
        header: &BatchHeader,
    ) -> Result<Option<DecodedBatch>, GatewayOverload> {
        let verify = |payload: Blob| {
            let (committee, header) = (self.validator.committee.clone(), header.clone());
            run_computation(payload.len(), move || decode_copy(&committee, &header, &payload))
        };
        self.validator
            .copy_fetcher
            .fetch_copy(header.producer, (height, batch_index as u32), None, verify)
            .await
    }

    async fn fetch_shards(
        &self,
        (height, batch_index): BatchKey,
        header: BatchHeader,
    ) -> Result<DecodedBatch, Problem> {
        let create_unreadable =
            || Problem::create_unavailable(format!("the block at height {height} cannot be read"));
        let block = self.read_block(height).ok_or_else(create_unreadable)?;
        let payloads =
            self.validator.fetcher.fetch_payloads(&[block]).await.map_err(Problem::create_unavailable)?;
        let payload = payloads.into_iter().flatten().nth(batch_index).ok_or_else(create_unreadable)?;
        let committee = self.validator.committee.clone();
        Ok(run_computation(payload.len(), move || decode_batch(&committee, &header, &payload)).await)
    }
}

impl History for ShardSource {
    fn get_latest_proof(&self) -> Option<CommitProof> {
        self.validator.reader.get_latest_proof()
    }

    fn read_block(&self, height: Height) -> Option<Block> {
        self.validator.reader.read_block(height)
    }
}

impl LogSource for ShardSource {
    fn load_batch<'a>(
        &'a self,
        height: Height,
        batch_index: usize,
        header: &'a BatchHeader,
    ) -> BoxFuture<'a, Result<Arc<DecodedBatch>, Problem>> {
        Box::pin(async move {
            let key = (height, batch_index);
            Ok(Arc::new(match self.fetch_copy(key, header).await.map_err(Problem::create_unavailable)? {
                Some(batch) => batch,
                None => self.fetch_shards(key, header.clone()).await?,
            }))
        })
    }

    fn load_excerpt<'a>(
        &'a self,
        height: Height,
        batch_index: usize,
        header: &'a BatchHeader,
        indexes: Range<usize>,
    ) -> BoxFuture<'a, Result<Option<DecodedBatch>, Problem>> {
        let excerpt = Some(indexes.start as u32..indexes.end as u32);
        let verify = move |bytes: Blob| std::future::ready(decode_excerpt(header, indexes.clone(), &bytes));
        let copy_fetcher = &self.validator.copy_fetcher;
        Box::pin(
            copy_fetcher
                .fetch_copy(header.producer, (height, batch_index as u32), excerpt, verify)
                .map_err(Problem::create_unavailable),
        )
    }

    fn list_counters(&self) -> BTreeMap<String, u64> {
        self.validator.list_counters()
    }

    fn list_gauges(&self) -> Vec<(&'static str, u64)> {
        vec![(
            "vote_delay_microseconds",
            self.validator.vote_delays.lock().compute_median().as_micros() as u64,
        )]
    }

    fn get_directory(&self) -> Option<std::path::PathBuf> {
        Some(self.validator.reader.get_directory().to_owned())
    }

    fn get_editor(&self) -> Option<Arc<dyn ResponseEditor>> {
        let forger = self.validator.forger.lock().clone()?;
        Some(Arc::new(ForgingEditor(forger)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_bounded_page_of_known_records_needs_no_verification() {
        for (uri, expected) in [
            ("/v1/records?from=9&limit=1", true),
            ("/v1/records?limit=10", true),
            ("/v1/records?from=9&limit=2", false),
            ("/v1/records?from=0", false),
            ("/v1/records?from=0&limit=1&key=a", false),
            ("/v1/draws?from=0&limit=1", false),
        ] {
            assert_eq!(is_page_within(&Uri::from_static(uri), 10), expected, "{uri}");
        }
    }
}
