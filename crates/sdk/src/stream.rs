//! Follows the log over server-sent events.

use std::num::NonZeroUsize;
use std::sync::Arc;

use bytes::Bytes;
use reqwest::Response;
use sse_core::{SseDecoder, SseEvent};
use wildgate_types::Position;
use wildgate_types::limits::MAX_RECORD_BYTES;

use crate::endpoint::HttpEndpoint;
use crate::gateways::{Source, parse_instance_id};
use crate::retry::{FIRST_RETRY_DELAY, retry_request};
use crate::{Error, SavedRecord};

/// A record with its position and height.
const MAX_EVENT_BYTES: NonZeroUsize = NonZeroUsize::new(2 * MAX_RECORD_BYTES).unwrap();

pub struct RecordStream {
    endpoint: HttpEndpoint,
    next_position: Position,
    filter_query: Arc<str>,
    response: Option<Response>,
    /// Of `response`.
    source: Source,
    decoder: SseDecoder,
    chunk: Bytes,
}

impl RecordStream {
    pub(crate) fn new(endpoint: HttpEndpoint, from: Position, filter_query: Arc<str>) -> Self {
        let decoder = SseDecoder::with_limit(MAX_EVENT_BYTES);
        Self {
            endpoint,
            next_position: from,
            filter_query,
            response: None,
            source: Source::default(),
            decoder,
            chunk: Bytes::new(),
        }
    }

    /// Where a later `follow_records` continues.
    pub fn get_next_position(&self) -> Position {
        self.next_position
    }

    /// Waits for the next record. Dropping the future loses nothing.
    /// If another network has taken over the URL, it fails with status 421.
    pub async fn read_record(&mut self) -> Result<SavedRecord, Error> {
        loop {
            if let Some(record) = self.take_buffered_record()? {
                return Ok(record);
            }
            self.receive_chunk().await?;
        }
    }

    /// The next record, if it has already arrived.
    pub fn take_buffered_record(&mut self) -> Result<Option<SavedRecord>, Error> {
        while let Some(event) = self.decoder.next(&mut self.chunk) {
            let event = event.map_err(|_| Error::EventSize(MAX_EVENT_BYTES.get()))?;
            let SseEvent::Message(message) = event else { continue };
            let record: SavedRecord = serde_json::from_str(&message.data)?;
            let has_gap = self.filter_query.is_empty() && record.position > self.next_position;
            if has_gap || record.position < self.next_position {
                return Err(Error::StreamGap { actual: record.position, expected: self.next_position });
            }
            self.next_position = record.position.get_next();
            self.endpoint.pool.record_height(&self.source, record.height);
            return Ok(Some(record));
        }
        // A filtered stream sends an id without data for the records that it has passed.
        if let Some(position) = self.decoder.last_event_id().and_then(|id| id.parse().ok()).map(Position) {
            self.next_position = self.next_position.max(position.get_next());
        }
        Ok(None)
    }

    async fn receive_chunk(&mut self) -> Result<(), Error> {
        let Some(response) = &mut self.response else {
            let (endpoint, path) = (
                &self.endpoint,
                format!("/v1/records/stream?from={}{}", self.next_position, self.filter_query),
            );
            let (source, response) = retry_request(endpoint, endpoint.create_deadline(), |server| {
                endpoint.send_read(server, &path)
            })
            .await?;
            (self.response, self.source) = (Some(response), source);
            return Ok(());
        };
        if let Ok(Some(chunk)) = response.chunk().await {
            self.chunk = chunk;
        } else {
            // Only position 0 is the same in every log.
            if let Some(instance_id) =
                parse_instance_id(response).filter(|_| self.next_position > Position(0))
            {
                self.endpoint.instance_id = Some(instance_id.into());
            }
            self.response = None;
            self.endpoint.pool.leave_server(self.source.server_index);
            self.decoder.clear();
            // A server that ends every stream at once must not cause a busy loop.
            tokio::time::sleep(FIRST_RETRY_DELAY).await;
        }
        Ok(())
    }
}
