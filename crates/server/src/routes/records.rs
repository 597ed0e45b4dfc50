//! Pages and streams of records. Both copy the stored JSON text of each record without parsing it.

use std::convert::Infallible;
use std::time::Duration;

use axum::Extension;
use axum::body::{Body, Bytes};
use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use wildgate_api::Problem;
use wildgate_api::schema::{
    FilterParameters, OrderParameters, PageParameters, ProblemResponse, RecordPageSchema,
};
use wildgate_http::{EVENT_STREAM_HEADERS, StreamBudget};
use wildgate_payload::write_positioned_record;
use wildgate_types::{Height, Position};

use crate::loaded_batch::EntryKind;
use crate::progress::check_progress;
use crate::query::{QueryParameters, parse_integer};
use crate::reader::ReadState;
use crate::scan::{Scan, ScanFormat, ScannedRecord};
use crate::scan_cursor::{ScanCursor, read_ordered_page};

const KEEP_ALIVE_PERIOD: Duration = Duration::from_secs(15);
const KEEP_ALIVE_COMMENT: Bytes = Bytes::from_static(b": keep-alive\n\n");
const PAGE_FORMAT: ScanFormat =
    ScanFormat { kind: EntryKind::Record, page_name: Some("records"), write_entry: write_page_entry };
const STREAM_FORMAT: ScanFormat = ScanFormat {
    kind: EntryKind::Record,
    page_name: None,
    write_entry: |output, entry| write_record(output, entry, write_event),
};

fn write_record(
    output: &mut Vec<u8>,
    entry: ScannedRecord<'_>,
    write_text: impl Fn(&mut Vec<u8>, Position, Height, &[u8]),
) {
    let ScannedRecord { editor, batch, index, .. } = entry;
    let (position, record) = (batch.get_position(index), batch.records.get_record(index).unwrap_or_default());
    let edited = editor.and_then(|editor| editor.edit_record(position, record));
    write_text(output, position, batch.height, edited.as_deref().unwrap_or(record));
}

fn write_page_entry(output: &mut Vec<u8>, entry: ScannedRecord<'_>) {
    write_record(output, entry, write_positioned_record);
    output.push(b',');
}

fn write_event(output: &mut Vec<u8>, position: Position, height: Height, record: &[u8]) {
    for part in ["id: ", itoa::Buffer::new().format(position.0), "\ndata: "] {
        output.extend_from_slice(part.as_bytes());
    }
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
///
/// A page ends at 2 MiB or 256 batches, so read until one is empty. A record must pass every filter that
/// is given. A filtered page has `next_position`, which is the `from` of the next page.
///
/// With `order=desc`, the page starts at `from`, or without it at the last record, and continues toward
/// position 0. Only its last page lacks `next_position`, and only that page can be empty. A node that lacks the
/// position `from` waits 1 s for it and then answers 503, so pages from different nodes have no gap. With
/// `retain`, the page that ends at the first remaining position has a `next_position`, which gets 410.
///
/// A gateway has an index for the filters, and a validator scans its log. The index holds a key's prefixes up
/// to each of its first three separators, `/` or `:`. So `key_prefix=table/7/` is as fast as `key`, while
/// `key_prefix=table/7` scans every batch with a key under `table/`.
#[utoipa::path(get, path = "/v1/records", tag = "records", params(PageParameters, FilterParameters, OrderParameters), responses(
    (status = 200, description = "Records in position order", body = RecordPageSchema),
    (status = 410, response = ProblemResponse),
))]
pub(super) async fn list_records(
    State(reader): State<ReadState>,
    query: QueryParameters,
) -> Result<Response, Problem> {
    read_ordered_page(reader, query.parse_page_scan(&PAGE_FORMAT, usize::MAX)?).await
}

/// Follows the log as server-sent events.
///
/// Each event's id is a position, and its data is that record as in `GET /v1/records`.
///
/// An idle stream gets a comment every 15 s. Each stream reads at its own speed, so a slow reader delays
/// nobody. A stream ends when its node starts to refuse reads. The response has `X-Accel-Buffering: no`, so
/// that nginx passes each event on at once.
///
/// A browser's `EventSource` never reconnects after an error status. So a request with `Accept:
/// text/event-stream` gets no 503. It gets a 200 whose stream ends after a `retry` field with the time of
/// `Retry-After`, at least 100 ms.
///
/// Line breaks between the tokens of `data` become several `data:` lines, which clients join with LF.
/// Server-sent events cannot carry CR, so use pages if that whitespace must be exact.
///
/// With `retain`, a stream that falls behind the start of the log ends, and its resumption gets 410. A
/// filtered stream that has passed records without a match states that in a block without data: the comment
/// `: next_position N`, and the id N - 1. Resume it at N. The interval doubles from 50 ms to an eighth of the retry window.
#[utoipa::path(get, path = "/v1/records/stream", tag = "records", params(
    ("from" = Option<u64>, Query, nullable = false, description = "The first position; 0 by default"),
    ("Last-Event-ID" = Option<u64>, Header, nullable = false, description = "Resumes after this position, instead of at `from`"),
    FilterParameters,
), responses(
    (status = 200, description = "An endless stream", content_type = "text/event-stream", body = String),
    (status = 410, response = ProblemResponse),
))]
pub(super) async fn stream_records(
    State(reader): State<ReadState>,
    query: QueryParameters,
    headers: HeaderMap,
) -> Result<Response, Problem> {
    query.check_names(&["from", "key", "key_prefix", "kind"])?;
    let mut position = Position(query.parse_from()?);
    if let Some(value) = headers.get("last-event-id") {
        position =
            Position(parse_integer("Last-Event-ID", &String::from_utf8_lossy(value.as_bytes()))?).get_next();
    }
    reader.check_readable()?;
    reader.check_retained(position)?;
    let scan = Scan { format: &STREAM_FORMAT, filter: query.parse_filter(), position, limit: usize::MAX };
    let budget = Extension(StreamBudget(reader.budget.as_ref().clone()));
    let index = reader.index.clone();
    let mut cursor = ScanCursor::new(reader, scan);
    let extension = Extension(cursor.share_position());
    // The connection pulls each chunk, so a slow reader has no growing queue and delays nobody.
    let events = stream::unfold(cursor, async |mut cursor| {
        // An error ends the stream, and the client then resumes with `Last-Event-ID`.
        let chunk = cursor.wait_for_events().await;
        Some((chunk.inspect_err(|problem| tracing::debug!(%problem, "a record stream ends")).ok()?, cursor))
    });
    let chunks = stream::unfold((events.boxed(), index), async |(mut events, index)| {
        let chunk = tokio::time::timeout(KEEP_ALIVE_PERIOD, events.next())
            .await
            .unwrap_or_else(|_| check_progress(&index).is_ok().then_some(KEEP_ALIVE_COMMENT))?;
        Some((Ok::<_, Infallible>(chunk), (events, index)))
    });
    Ok((EVENT_STREAM_HEADERS, extension, budget, Body::from_stream(chunks)).into_response())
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
