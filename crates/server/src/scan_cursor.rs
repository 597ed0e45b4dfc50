//! Runs a client's scan: an unfiltered one by itself, and a filtered one as part of a shared scan.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use axum::body::Bytes;
use axum::response::Response;
use tokio::time::{Instant, timeout};
use wildgate_api::Problem;
use wildgate_api::schema::Order;
use wildgate_types::Position;

use crate::descending_scan::read_descending_page;
use crate::read_trace::ReadCursor;
use crate::reader::ReadState;
use crate::scan::{Chunk, Scan};
use crate::shared_scan::Subscription;

const PROGRESS_COUNT_PER_WINDOW: u32 = 8;
const MIN_PROGRESS_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) async fn read_ordered_page(
    reader: ReadState,
    (scan, order): (Scan, Order),
) -> Result<Response, Problem> {
    match order {
        Order::Asc => ScanCursor::new(reader, scan).read_page().await,
        Order::Desc => read_descending_page(reader, scan).await,
    }
}

/// Under `retain`, the position of a filtered stream's last event can be removed, although the client has missed nothing.
/// So a stream without matches states how far it has scanned.
struct StreamProgress {
    start_time: Instant,
    max_interval: Duration,
    scanned_position: Arc<AtomicU64>,
    stated_position: Position,
}

impl StreamProgress {
    /// It doubles from the start, so that a stream has stated its progress in the second half of any duration.
    fn get_interval(&self) -> Duration {
        self.start_time.elapsed().max(MIN_PROGRESS_INTERVAL).min(self.max_interval)
    }
}

pub(crate) struct ScanCursor {
    reader: ReadState,
    scan: Scan,
    /// Of a filtered scan, while it takes part in a shared one.
    subscription: Option<Subscription>,
    /// Of a stream: the position after its last event, for `ReadCursor::Stream`.
    stream_position: Option<Arc<AtomicU64>>,
    progress: Option<StreamProgress>,
}

impl ScanCursor {
    pub fn new(reader: ReadState, scan: Scan) -> Self {
        let is_filtered_stream = scan.format.page_name.is_none() && !scan.filter.is_empty();
        let window_s = reader.index.read_retained().retention.retry_window_s.filter(|_| is_filtered_stream);
        let progress = window_s.map(|window_s| StreamProgress {
            start_time: Instant::now(),
            max_interval: Duration::from_secs(window_s.max(1).into()) / PROGRESS_COUNT_PER_WINDOW,
            scanned_position: Arc::default(),
            stated_position: scan.position,
        });
        Self { reader, scan, subscription: None, stream_position: None, progress }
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
            if let Some(progress) =
                self.progress.as_mut().filter(|progress| progress.stated_position < chunk.next_position)
            {
                progress.stated_position = chunk.next_position;
                // `EventSource` takes the id. Other parsers report only comments of a block without data.
                return Ok(format!(
                    ": next_position {}\nid: {}\n\n",
                    chunk.next_position,
                    chunk.next_position.0 - 1
                )
                .into());
            }
        }
    }

    /// The position advances only on success.
    async fn read_chunk(&mut self) -> Result<Chunk, Problem> {
        let Self { reader, scan, subscription, progress, .. } = self;
        let chunk = if scan.filter.is_empty() {
            if !scan.is_draw_backlog(scan.position, reader.get_end_position()) {
                reader.update_region(scan.position);
            }
            let (size, queue_time) = (scan.estimate_unfiltered_size(reader), Instant::now());
            reader
                .schedule_batch_read(size, |reader| scan.clone().read_unfiltered(reader, queue_time))
                .await?
        } else {
            loop {
                let scanned_position = progress.as_ref().map(|progress| progress.scanned_position.clone());
                let subscribe = || reader.shared_scans.subscribe_scan(reader, scan.clone(), scanned_position);
                let chunks = subscription.get_or_insert_with(subscribe);
                let chunk = match progress {
                    None => chunks.recv().await,
                    Some(progress) => match timeout(progress.get_interval(), chunks.recv()).await {
                        Ok(chunk) => chunk,
                        Err(_) => {
                            // Read first: a chunk with earlier matches is in the channel by then.
                            let position = Position(progress.scanned_position.load(Ordering::Acquire));
                            if !chunks.is_empty() {
                                continue;
                            }
                            break Chunk { bytes: Bytes::new(), next_position: position.max(scan.position) };
                        }
                    },
                };
                match chunk {
                    Some(chunk) => break chunk?,
                    None => *subscription = None,
                }
            }
        };
        scan.position = chunk.next_position;
        Ok(chunk)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::loaded_batch::EntryKind;
    use crate::scan::ScanFormat;
    use crate::scheduler::ReadSize;
    use crate::test_log::TestLog;

    const STREAM: ScanFormat = ScanFormat {
        kind: EntryKind::Record,
        page_name: None,
        write_entry: |output, _| output.extend([0; 1_024]),
    };

    #[tokio::test(start_paused = true)]
    async fn stream_that_has_waited_for_another_read_gets_a_large_chunk() {
        let (log, mut reader) = TestLog::create_reader();
        (0..10).for_each(|_| log.append_batch(vec![r#"{"kind":"bet","data":0}"#.to_owned(); 64]));
        reader.update_region(Position(0));
        let scan =
            Scan { format: &STREAM, filter: Default::default(), position: Position(0), limit: usize::MAX };
        let mut cursor = ScanCursor::new(reader.clone(), scan);
        assert_eq!(cursor.wait_for_events().await.unwrap().len(), 64 << 10);
        let page = reader.schedule_read(ReadSize::Bulk, |_| tokio::time::sleep(Duration::from_millis(10)));
        let ((), chunk) = futures::join!(page, cursor.wait_for_events());
        assert_eq!(chunk.unwrap().len(), 9 * (64 << 10));
    }
}
