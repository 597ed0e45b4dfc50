//! The binary encoding, which only processes of one release exchange, and the JSON lines of `trace.jsonl`.

use std::io::{self, BufRead};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Entry, Event, FORMAT_VERSION};

const LENGTH_BYTES: usize = 4;

#[derive(Debug, thiserror::Error)]
#[error("line {line_number}: {reason}")]
pub struct TraceError {
    pub line_number: usize,
    pub reason: String,
}

impl Entry {
    /// Appends the length of the Borsh encoding in 4 bytes, and that encoding, which starts with `time_us`.
    pub fn encode_binary(&self, output: &mut Vec<u8>) {
        let start = output.len();
        output.extend_from_slice(&[0; LENGTH_BYTES]);
        BorshSerialize::serialize(self, output).expect("a Vec accepts every write");
        let length = (output.len() - start - LENGTH_BYTES) as u32;
        output[start..start + LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
    }

    /// `bytes` is one result of `encode_binary`.
    // Otherwise Borsh is instantiated in the caller's crate, which may be built without optimization.
    #[inline(never)]
    pub fn decode_binary(bytes: &[u8]) -> io::Result<Self> {
        Self::try_from_slice(bytes.get(LENGTH_BYTES..).unwrap_or_default())
    }

    /// Appends one line of `trace.jsonl`, with its line break.
    pub fn encode_json_line(&self, output: &mut Vec<u8>) {
        serde_json::to_writer(&mut *output, self).expect("an entry has no map");
        output.push(b'\n');
    }
}

/// The size and the `time_us` of the first result of `Entry::encode_binary` in `bytes`; `None` if that is incomplete.
pub fn peek_entry(bytes: &[u8]) -> Option<(usize, u64)> {
    let (length, rest) = bytes.split_first_chunk::<LENGTH_BYTES>()?;
    let encoding = rest.get(..u32::from_le_bytes(*length) as usize)?;
    Some((LENGTH_BYTES + encoding.len(), u64::from_le_bytes(*encoding.first_chunk()?)))
}

/// Appends `entry`, which is a result of `Entry::encode_binary`, with another time.
pub fn copy_entry(entry: &[u8], time_us: u64, clock_error_us: u32, output: &mut Vec<u8>) {
    let (length, rest) = entry.split_at(LENGTH_BYTES);
    let times = [&time_us.to_le_bytes()[..], &clock_error_us.to_le_bytes()];
    for part in [length, times[0], times[1], &rest[times[0].len() + times[1].len()..]] {
        output.extend_from_slice(part);
    }
}

/// `bytes` has the results of `Entry::encode_binary`. The iterator ends after an incomplete one.
pub fn decode_entries(mut bytes: &[u8]) -> impl Iterator<Item = io::Result<Entry>> {
    std::iter::from_fn(move || {
        let byte_count = peek_entry(bytes).map_or(bytes.len(), |(byte_count, _)| byte_count);
        bytes.split_off(..byte_count).filter(|entry| !entry.is_empty()).map(Entry::decode_binary)
    })
}

/// Skips blank lines and a byte order mark. Each entry has its line number.
pub fn read_json_lines(input: impl BufRead) -> impl Iterator<Item = Result<(usize, Entry), TraceError>> {
    input.lines().zip(1..).filter_map(|(line, line_number)| {
        let entry = line.map_err(|error| error.to_string()).and_then(|line| parse_line(&line));
        let entry = entry.map_err(|reason| TraceError { line_number, reason }).transpose()?;
        Some(entry.map(|entry| (line_number, entry)))
    })
}

fn parse_line(line: &str) -> Result<Option<Entry>, String> {
    let line = line.trim_start_matches('\u{feff}').trim();
    if line.is_empty() {
        return Ok(None);
    }
    let entry: Entry =
        serde_json::from_str(line).map_err(|error| error.to_string().replace(" at line 1 ", " at "))?;
    match &entry.event {
        Event::Header(header) if header.format_version > FORMAT_VERSION => Err(format!(
            "format_version is {}; this release reads up to {FORMAT_VERSION}",
            header.format_version
        )),
        _ => Ok(Some(entry)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LINES: &str = concat!(
        r#"{"time_us":5,"node":{"gateway":0},"event":"request","id":1,"connection":2,"target":"/v1/records","write":{"idempotency_key":"k","records":[{"kind":"deal","key":"t/7","hash":"ff00000000000001","draw":{"id":"d","round":3,"parameter_hash":"0000000000000002","data_hash":"0000000000000003","due_in_ms":-4}}]}}"#,
        "\n",
        r#"{"time_us":9,"clock_error_us":7,"node":{"gateway":0},"event":"response","request":1,"status":null,"delivery":"lost","receipt":{"first_position":4,"height":2}}"#,
        "\n",
        r#"{"time_us":11,"node":"supervisor","event":"app_exit"}"#,
        "\n",
    );

    fn read_entries(text: &str) -> Result<Vec<Entry>, TraceError> {
        read_json_lines(text.as_bytes()).map(|result| result.map(|(_, entry)| entry)).collect()
    }

    #[test]
    fn both_encodings_round_trip() {
        let (mut binary, mut json) = (Vec::new(), Vec::new());
        read_entries(LINES).unwrap().iter().for_each(|entry| entry.encode_binary(&mut binary));
        decode_entries(&binary).for_each(|entry| entry.unwrap().encode_json_line(&mut json));
        assert_eq!(String::from_utf8(json).unwrap(), LINES);
        let results = Vec::from_iter(decode_entries(&binary[..binary.len() - 1]).map(|entry| entry.is_ok()));
        assert_eq!(results, [true, true, false]);
    }

    #[test]
    fn copy_has_the_new_time() {
        let (entry, mut bytes, mut copy) = (read_entries(LINES).unwrap().remove(0), Vec::new(), Vec::new());
        entry.encode_binary(&mut bytes);
        copy_entry(&bytes, 77, 3, &mut copy);
        assert_eq!(Entry::decode_binary(&copy).unwrap(), Entry { time_us: 77, clock_error_us: 3, ..entry });
    }

    #[test]
    fn byte_order_mark_crlf_and_blank_lines_change_nothing() {
        let text = format!("\u{feff}{}", LINES.replace('\n', "\r\n \r\n"));
        assert_eq!(read_entries(&text).unwrap(), read_entries(LINES).unwrap());
    }

    #[test]
    fn error_names_its_line() {
        let error = read_entries(&format!("\n{}", &LINES[..LINES.len() - 4])).unwrap_err();
        assert_eq!(error.to_string(), "line 4: EOF while parsing a string at column 50");
        let header = r#"{"time_us":0,"node":"supervisor","event":"header","format_version":3,"fault_limit":1,"ignore":[],"ignore_kinds":[],"bet_kinds":[],"scope":[]}"#;
        let error = read_entries(header).unwrap_err();
        assert_eq!(error.to_string(), "line 1: format_version is 3; this release reads up to 2");
    }
}
