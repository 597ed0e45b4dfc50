//! Checks a `trace.jsonl` without a network.

use std::io::BufRead;

use wildgate_payload::RecordFields;
use wildgate_trace::{Entry, Event, Header, TraceError, read_json_lines};

use crate::{Checker, FindingList, FindingSettings};

/// The watermark trails the latest entry by this, so a file needs to be in time order only that closely.
const REORDER_WINDOW_US: u64 = 2_000_000;
const ADVANCE_LINE_COUNT: usize = 100_000;

fn parse_settings(header: &Header) -> Result<FindingSettings, String> {
    let Header { ignore, ignore_kinds, bet_kinds, scope, .. } = header;
    let settings = serde_json::json!({"ignore": ignore, "ignore_kinds": ignore_kinds, "bet_kinds": bet_kinds, "scope": scope});
    serde_json::from_value(settings).map_err(|error| error.to_string())
}

/// For a `scope` other than that of the recording.
fn replace_scope_hashes(entry: &mut Entry, settings: &FindingSettings) -> Result<(), String> {
    let Event::Request(request) = &mut entry.event else { return Ok(()) };
    let records = request.write.iter_mut().flat_map(|write| &mut write.records);
    for record in records.filter(|record| record.draw.is_some() || settings.is_bet(record)) {
        let fields = record.text.as_ref().and_then(|text| RecordFields::parse_json(text.as_bytes()).ok());
        if fields.is_none() && !settings.scope.is_empty() {
            return Err(
                "the trace lacks the whole text of a bet or draw, so it cannot be checked with another scope"
                    .into(),
            );
        }
        record.scope_hash = fields.and_then(|fields| settings.hash_scope_value(&fields)).map(Into::into);
    }
    Ok(())
}

/// The final findings on `key`. Without `settings`, those of the recording apply.
pub fn check_trace_file(
    input: impl BufRead,
    settings: Option<FindingSettings>,
    key: Option<&str>,
) -> Result<FindingList, TraceError> {
    let mut entries = read_json_lines(input).peekable();
    let (line_number, header) = match entries.peek() {
        Some(Ok((line_number, Entry { event: Event::Header(header), .. }))) => (*line_number, header.clone()),
        _ => {
            let line_number = entries.next().transpose()?.map_or(1, |(line_number, _)| line_number);
            return Err(TraceError {
                line_number,
                reason: r#"expected an entry with "event": "header""#.into(),
            });
        }
    };
    let settings = settings
        .map_or_else(|| parse_settings(&header), Ok)
        .map_err(|reason| TraceError { line_number, reason })?;
    let (mut checker, mut end_us) = (Checker::new(settings.clone(), header.fault_limit), 0);
    for (result, index) in entries.zip(1..) {
        let (line_number, mut entry) = result?;
        if settings.scope != header.scope {
            replace_scope_hashes(&mut entry, &settings)
                .map_err(|reason| TraceError { line_number, reason })?;
        }
        end_us = entry.time_us.max(end_us);
        checker.push_entry(entry);
        if usize::is_multiple_of(index, ADVANCE_LINE_COUNT) {
            checker.advance_watermark(end_us.saturating_sub(REORDER_WINDOW_US));
        }
    }
    checker.advance_watermark(end_us);
    Ok(checker.list_findings(key, true).0)
}
