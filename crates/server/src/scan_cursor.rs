//! Runs a client's scan: an unfiltered one by itself, and a filtered one as part of a shared scan.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use axum::body::Bytes;
use axum::response::Response;
use wildgate_api::Problem;
use wildgate_api::schema::Order;

use crate::descending_scan::read_descending_page;
use crate::read_trace::ReadCursor;
use crate::reader::ReadState;
use crate::scan::{Chunk, Scan};
use crate::shared_scan::Subscription;

pub(crate) async fn read_ordered_page(
    reader: ReadState,
    (scan, order): (Scan, Order),
) -> Result<Response, Problem> {
    match order {
        Order::Asc => ScanCursor::new(reader, scan).read_page().await,
        Order::Desc => read_descending_page(reader, scan).await,
    }
}

pub(crate) struct ScanCursor {
    reader: ReadState,
    scan: Scan,
    /// Of a filtered scan, while it takes part in a shared one.
    subscription: Option<Subscription>,
    /// Of a stream: the position after its last event, for `ReadCursor::Stream`.
    stream_position: Option<Arc<AtomicU64>>,
}

impl ScanCursor {
    pub fn new(reader: ReadState, scan: Scan) -> Self {
        Self { reader, scan, subscription: None, stream_position: None }
    }

    /// The extension of a stream's response.
    pub fn share_position(&mut self) -> ReadCursor {
        let start = self.scan.position.0;
        let position = self.stream_position.insert(Arc::new(start.into())).clone();
        ReadCursor::Stream { start, position }
    }

    /// The page is empty only at the end of the log.
    pub async fn read_page(mut self) -> Result<Response, Problem> {
        self.reader.check_readable()?;
        self.reader.check_retained(self.scan.position)?;
        let start = self.scan.position;
        let Chunk { bytes, next_position } = self.read_chunk().await?;
        let mut response = self.reader.build_json_response(bytes);
        response.extensions_mut().insert(ReadCursor::Page(start.0..next_position.0));
        Ok(response)
    }

    /// Waits for a stream's next events. Fails once the node refuses reads.
    pub async fn wait_for_events(&mut self) -> Result<Bytes, Problem> {
        self.reader.index.clone().wait_while_readable(self.read_events()).await?
    }

    async fn read_events(&mut self) -> Result<Bytes, Problem> {
        loop {
            if self.scan.filter.is_empty() {
                self.reader.wait_for_position(self.scan.position).await;
            }
            let chunk = self.read_chunk().await?;
            if !chunk.bytes.is_empty() {
                if let Some(position) = &self.stream_position {
                    position.store(chunk.next_position.0, Ordering::Relaxed);
                }
                return Ok(chunk.bytes);
            }
        }
    }

    /// The position advances only on success.
    async fn read_chunk(&mut self) -> Result<Chunk, Problem> {
        let Self { reader, scan, subscription, .. } = self;
        let chunk = if scan.filter.is_empty() {
            if !scan.is_draw_backlog(scan.position, reader.get_end_position()) {
                reader.update_region(scan.position);
            }
            let size = scan.estimate_unfiltered_size(reader);
            reader.schedule_batch_read(size, |reader| scan.clone().read_unfiltered(reader)).await?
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
