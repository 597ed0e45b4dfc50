//! Runs a client's scan: an unfiltered one by itself, and a filtered one as part of a shared scan.

use axum::body::Bytes;
use axum::response::Response;
use wildgate_api::Problem;

use crate::reader::{ReadState, build_json_response};
use crate::scan::{Chunk, Scan};
use crate::shared_scan::Subscription;

pub(crate) struct ScanCursor {
    reader: ReadState,
    scan: Scan,
    /// Of a filtered scan, while it takes part in a shared one.
    subscription: Option<Subscription>,
}

impl ScanCursor {
    pub fn new(reader: ReadState, scan: Scan) -> Self {
        Self { reader, scan, subscription: None }
    }

    /// The page is empty only at the end of the log.
    pub async fn read_page(mut self) -> Result<Response, Problem> {
        self.reader.check_readable()?;
        Ok(build_json_response(self.read_chunk().await?.bytes))
    }

    /// Waits for a stream's next events.
    pub async fn wait_for_events(&mut self) -> Result<Bytes, Problem> {
        loop {
            if self.scan.filter.is_empty() {
                self.reader.wait_for_position(self.scan.position).await;
            }
            let chunk = self.read_chunk().await?;
            if !chunk.bytes.is_empty() {
                return Ok(chunk.bytes);
            }
        }
    }

    /// The position advances only on success.
    async fn read_chunk(&mut self) -> Result<Chunk, Problem> {
        let Self { reader, scan, subscription } = self;
        let chunk = if scan.filter.is_empty() {
            let size = scan.estimate_unfiltered_size(reader);
            reader.schedule_read(size, |reader| scan.clone().read_unfiltered(reader)).await?
        } else {
            loop {
                let subscribe = || reader.shared_scans.subscribe_scan(reader, scan.clone());
                match subscription.get_or_insert_with(subscribe).recv().await {
                    Some(chunk) => break chunk?,
                    None => *subscription = None,
                }
            }
        };
        scan.position = chunk.next_position;
        Ok(chunk)
    }
}
