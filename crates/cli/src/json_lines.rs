//! Reads records from JSON Lines text, with any byte order mark, line ending or blank lines.

use std::io::{BufRead, BufReader, Read};

use anyhow::{Result, anyhow};
use wildgate_payload::{Record, RecordError};
use wildgate_types::limits::MAX_RECORD_BYTES;

use crate::text_reader::TextReader;

/// Leaves room for whitespace and escape sequences that a record's stored text does not keep.
const MAX_LINE_BYTES: usize = 2 * MAX_RECORD_BYTES;
const MAX_EXCERPT_BYTES: usize = 160;

pub struct NumberedRecord {
    pub line_number: u64,
    pub record: Record,
}

pub struct RecordLines<R> {
    input: BufReader<TextReader<R>>,
    line: Vec<u8>,
    line_number: u64,
    is_after_carriage_return: bool,
}

impl<R: Read> RecordLines<R> {
    pub fn new(input: R) -> Self {
        Self {
            input: TextReader::create_buffered(input),
            line: Vec::new(),
            line_number: 0,
            is_after_carriage_return: false,
        }
    }

    /// Reads up to LF, CRLF or CR. Returns false at the end of the input.
    fn read_line(&mut self) -> Result<bool> {
        self.line.clear();
        self.line_number += 1;
        while let buffer @ [first, ..] = self.input.fill_buf()? {
            if std::mem::take(&mut self.is_after_carriage_return) && *first == b'\n' {
                self.input.consume(1);
                continue;
            }
            let end = memchr::memchr2(b'\n', b'\r', buffer);
            self.line.extend_from_slice(&buffer[..end.unwrap_or(buffer.len())]);
            self.is_after_carriage_return = end.is_some_and(|end| buffer[end] == b'\r');
            let byte_count = end.map_or(buffer.len(), |end| end + 1);
            self.input.consume(byte_count);
            anyhow::ensure!(
                self.line.len() <= MAX_LINE_BYTES,
                "the record is over the limit of {MAX_RECORD_BYTES} bytes"
            );
            if end.is_some() {
                return Ok(true);
            }
        }
        Ok(!self.line.is_empty())
    }

    fn describe_error(&self, error: &RecordError) -> anyhow::Error {
        // The parser sees one line at a time, so its own line number is always 1.
        let cause = error.to_string().replace(" at line 1 column ", " at column ");
        let excerpt = String::from_utf8_lossy(&self.line[..self.line.len().min(MAX_EXCERPT_BYTES)]);
        anyhow!(
            "{cause}; each line must be one JSON record, and this one starts with `{}`",
            excerpt.replace(char::is_control, " ")
        )
    }

    fn read_record(&mut self) -> Result<Option<NumberedRecord>> {
        while self.read_line()? {
            if !self.line.trim_ascii().is_empty() {
                let record = Record::parse_json(&self.line).map_err(|error| self.describe_error(&error))?;
                return Ok(Some(NumberedRecord { line_number: self.line_number, record }));
            }
        }
        Ok(None)
    }
}

impl<R: Read> Iterator for RecordLines<R> {
    type Item = Result<NumberedRecord>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read_record().map_err(|error| error.context(format!("line {}", self.line_number))).transpose()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLEAN: &str =
        "{\"kind\":\"bet\",\"data\":\"é\"}\n{\"kind\":\"bet\",\"data\":18446744073709551615}\n";

    fn parse_records(input: &[u8]) -> Result<Vec<Record>> {
        RecordLines::new(input).map(|line| Ok(line?.record)).collect()
    }

    #[test]
    fn saved_variants_give_the_records_of_the_clean_file() {
        let expected = parse_records(CLEAN.as_bytes()).unwrap();
        assert_eq!(expected.len(), 2);
        let utf16: Vec<u8> = format!("\u{feff}{CLEAN}").encode_utf16().flat_map(u16::to_le_bytes).collect();
        let texts =
            ["\r\n", "\r", " \n\t\n\n"].map(|ending| format!("\u{feff}{}", CLEAN.replace('\n', ending)));
        for variant in texts.iter().map(String::as_bytes).chain([&utf16[..], CLEAN.trim_end().as_bytes()]) {
            assert_eq!(parse_records(variant).unwrap(), expected, "{variant:?}");
        }
    }

    #[test]
    fn malformed_utf16_is_refused_with_its_line() {
        let text = format!("\u{feff}{CLEAN}{{\"kind\":\"bet\",\"data\":\"?\"}}");
        for encode_unit in [u16::to_le_bytes, u16::to_be_bytes] {
            for surrogate in [0xd83d, 0xde00] {
                let units =
                    text.encode_utf16().map(|unit| if unit == u16::from(b'?') { surrogate } else { unit });
                let error = parse_records(&Vec::from_iter(units.flat_map(encode_unit))).unwrap_err();
                assert!(
                    format!("{error:#}").starts_with("line 3: the text is not valid UTF-16"),
                    "{error:#}"
                );
            }
        }
    }

    #[test]
    fn errors_name_the_line() {
        for bad_line in [&b"{\"kind\":7,\"data\":1}"[..], b"\xff", &vec![b' '; MAX_LINE_BYTES + 1]] {
            let input = [CLEAN.replace('\n', "\r\n").as_bytes(), b"\r\n", bad_line].concat();
            assert_eq!(parse_records(&input).unwrap_err().to_string(), "line 4");
        }
    }
}
