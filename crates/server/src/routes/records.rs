//! Pages and streams of records. Both copy the stored JSON text of each record without parsing it.

use std::convert::Infallible;
use std::io::Write;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use wildgate_api::Problem;
use wildgate_api::schema::{PageParameters, RecordPage};
use wildgate_payload::write_positioned_record;
use wildgate_types::{Height, Position};

use crate::query::{QueryParameters, parse_integer};
use crate::reader::{BatchFilter, LogReader, MAX_PAGE_BATCH_COUNT};

/// A page ends with the record that reaches this size.
const MAX_PAGE_BYTES: usize = 2 << 20;
/// The memory that a stalled stream holds, besides the connection's write buffer.
const MAX_CHUNK_BYTES: usize = 256 << 10;
const KEEP_ALIVE_PERIOD: Duration = Duration::from_secs(15);

/// The next records of a reader, in one of the two encodings.
struct RecordWriter {
    position: Position,
    max_record_count: usize,
    max_bytes: usize,
    write_entry: fn(&mut Vec<u8>, Position, Height, &[u8]),
}

impl RecordWriter {
    /// Appends at least one record, unless `self.position` is at or past the end of the log.
    async fn write_records(&mut self, reader: &LogReader, output: &mut Vec<u8>) -> Result<(), Problem> {
        let editor = reader.source.get_editor();
        let end_position = Position(self.position.0.saturating_add(self.max_record_count as u64));
        for _ in 0..MAX_PAGE_BATCH_COUNT {
            let Some(batch) = reader.load_next_batch(self.position, BatchFilter::HasRecords).await? else {
                break;
            };
            for record in batch.records.list_range(batch.find_index(self.position)..usize::MAX) {
                let edited = editor.as_ref().and_then(|editor| editor.edit_record(self.position, record));
                (self.write_entry)(output, self.position, batch.height, edited.as_deref().unwrap_or(record));
                self.position = self.position.get_next();
                if self.position == end_position || output.len() >= self.max_bytes {
                    return Ok(());
                }
            }
        }
        Ok(())
    }
}

fn write_page_entry(output: &mut Vec<u8>, position: Position, height: Height, record: &[u8]) {
    write_positioned_record(output, position, height, record);
    output.push(b',');
}

fn write_event(output: &mut Vec<u8>, position: Position, height: Height, record: &[u8]) {
    write!(output, "id: {position}\ndata: ").expect("a Vec accepts every write");
    // `data` may contain line breaks between its tokens, and each of them ends an event's field.
    let find_line_end = |text: &[u8]| memchr::memchr2(b'\n', b'\r', text).unwrap_or(text.len());
    let (mut line, mut rest) = record.split_at(find_line_end(record));
    write_positioned_record(output, position, height, line);
    while let Some(text) = rest.strip_prefix(b"\r\n").or(rest.get(1..)) {
        (line, rest) = text.split_at(find_line_end(text));
        output.extend_from_slice(b"\ndata: ");
        output.extend_from_slice(line);
    }
    output.extend_from_slice(b"\n\n");
}

/// Reads records.
///
/// The page starts at position `from`. It may be shorter than `limit`, and is empty only at the end of the log.
#[utoipa::path(get, path = "/v1/records", tag = "records", params(PageParameters), responses(
    (status = 200, description = "Consecutive records", body = RecordPage),
))]
pub(super) async fn list_records(
    State(reader): State<LogReader>,
    query: QueryParameters,
) -> Result<Response, Problem> {
    let (from, limit) = query.parse_page(usize::MAX)?;
    reader.check_ready()?;
    let mut writer = RecordWriter {
        position: Position(from),
        max_record_count: limit,
        max_bytes: MAX_PAGE_BYTES,
        write_entry: write_page_entry,
    };
    let mut body = b"{\"records\":[".to_vec();
    writer.write_records(&reader, &mut body).await?;
    body.pop_if(|last| *last == b',');
    body.extend_from_slice(b"]}");
    Ok(([(header::CONTENT_TYPE, "application/json")], body).into_response())
}

/// Follows the log as server-sent events.
///
/// Each event's id is a position, and its data is that record as in `GET /v1/records`.
#[utoipa::path(get, path = "/v1/records/stream", tag = "records", params(
    ("from" = Option<u64>, Query, nullable = false, description = "The first position; 0 by default"),
    ("Last-Event-ID" = Option<u64>, Header, nullable = false, description = "Resumes after this position, instead of at `from`"),
), responses(
    (status = 200, description = "An endless stream", content_type = "text/event-stream", body = String),
))]
pub(super) async fn stream_records(
    State(reader): State<LogReader>,
    query: QueryParameters,
    headers: HeaderMap,
) -> Result<Response, Problem> {
    query.check_names(&["from"])?;
    let mut position = Position(query.parse_from()?);
    if let Some(value) = headers.get("last-event-id") {
        position =
            Position(parse_integer("Last-Event-ID", &String::from_utf8_lossy(value.as_bytes()))?).get_next();
    }
    reader.check_ready()?;
    let writer = RecordWriter {
        position,
        max_record_count: usize::MAX,
        max_bytes: MAX_CHUNK_BYTES,
        write_entry: write_event,
    };
    // The connection pulls each chunk from the log, so a slow reader has no queue and delays nobody.
    let chunks = futures::stream::unfold((reader, writer), |(reader, mut writer)| async move {
        let chunk = read_chunk(&reader, &mut writer).await?;
        Some((Ok::<_, Infallible>(chunk), (reader, writer)))
    });
    let headers = [(header::CONTENT_TYPE, "text/event-stream"), (header::CACHE_CONTROL, "no-cache")];
    Ok((headers, Body::from_stream(chunks)).into_response())
}

/// `None` ends the stream, and the client then resumes with `Last-Event-ID`.
async fn read_chunk(reader: &LogReader, writer: &mut RecordWriter) -> Option<Vec<u8>> {
    let has_record = || reader.index.get_record_count() > writer.position.0;
    if !reader.index.wait_until(has_record, KEEP_ALIVE_PERIOD).await {
        return Some(b": keep-alive\n\n".to_vec());
    }
    let mut chunk = Vec::new();
    if let Err(problem) = writer.write_records(reader, &mut chunk).await {
        tracing::warn!(position = %writer.position, %problem, "cannot continue a record stream");
    }
    (!chunk.is_empty()).then_some(chunk)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn line_breaks_in_data_do_not_end_an_event() {
        let mut output = Vec::new();
        write_event(&mut output, Position(7), Height(2), b"{\"data\":[1,\r\n\n2,\r3]}");
        let expected =
            "id: 7\ndata: {\"position\":7,\"height\":2,\"data\":[1,\ndata: \ndata: 2,\ndata: 3]}\n\n";
        assert_eq!(String::from_utf8(output).unwrap(), expected);
    }
}
