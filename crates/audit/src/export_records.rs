//! Verifies the record lines of an export in chunks of bounded size, however large a batch's outcomes are.

use std::io::BufRead;
use std::ops::Range;

use rayon::prelude::*;
use wildgate_findings::LogInspector;
use wildgate_payload::{PLACEHOLDER_RECORD, RecordFields};
use wildgate_types::merkle::{MerkleTree, hash_leaf};
use wildgate_types::{Digest, Position};

use crate::Promise;
use crate::app_findings::inspect_draw;
use crate::chain::VerifiedChain;
use crate::export::{
    ExportedDraw, LineReader, RecordLine, convert_to_json, get_checksum, parse_canonical_line,
};
use crate::records::{CHUNK_BYTES, LocatedBatch, RecordTotals, WINDOW_CHUNK_COUNT, locate_batches};
use crate::report::AuditError;

/// Consecutive unparsed lines of one batch.
struct LineChunk<'a> {
    batch: LocatedBatch<'a>,
    /// The records' indexes in the batch. It is longer than `lines` if the export ends early.
    indexes: Range<usize>,
    text: Vec<u8>,
    /// Each line's number and range in `text`.
    lines: Vec<(u64, Range<usize>)>,
}

/// What the lines of a chunk or a batch amount to, until the batch's root can be checked.
#[derive(Default)]
struct LineResults {
    leaf_hashes: Vec<Digest>,
    has_other_than_placeholders: bool,
    /// Reported after the root, because an altered record also alters its outcome.
    draw_failure: Option<AuditError>,
}

pub fn verify_records(
    reader: &mut LineReader<impl BufRead>,
    chain: &VerifiedChain,
    inspector: &mut LogInspector,
) -> Result<RecordTotals, AuditError> {
    let mut batches = locate_batches(chain.list_batch_blocks());
    let mut next_chunk = batches.next().map(|batch| (batch, 0));
    let (mut totals, mut batch_totals, mut batch_results) =
        <(RecordTotals, RecordTotals, LineResults)>::default();
    while next_chunk.is_some() {
        let mut window = Vec::new();
        while let Some((batch, first_index)) = next_chunk.filter(|_| window.len() < WINDOW_CHUNK_COUNT) {
            let chunk = LineChunk::read_lines(reader, batch, first_index)?;
            next_chunk = match chunk.ends_batch() {
                true => batches.next().map(|batch| (batch, 0)),
                false => Some((batch, chunk.indexes.end)),
            };
            window.push(chunk);
        }
        let results: Vec<_> = window.par_iter().map(|chunk| chunk.verify_lines(chain)).collect();
        for (chunk, result) in window.iter().zip(results) {
            let (results, draws) = result?;
            for (draw, text) in draws {
                batch_totals.add_draw(&draw, chain.get_ledger());
                inspect_draw(inspector, chain, &chunk.batch, draw.position, text.as_bytes(), draw.round);
            }
            batch_results.append_results(results);
            if chunk.ends_batch() {
                let is_undecodable = std::mem::take(&mut batch_results).verify_batch(chunk.batch)?;
                batch_totals.add_batch(chunk.batch.header, is_undecodable);
                totals.append_batch(std::mem::take(&mut batch_totals));
            }
        }
    }
    if reader.read_line(&mut Vec::new())? {
        let detail = format!("line {} follows the last committed record", reader.get_line_number());
        return Err(AuditError::Violation(Promise::Integrity, detail));
    }
    Ok(totals)
}

fn create_record_violation(position: Position, problem: &str) -> AuditError {
    AuditError::Violation(Promise::Integrity, format!("the record at position {position} {problem}"))
}

impl<'a> LineChunk<'a> {
    fn read_lines(
        reader: &mut LineReader<impl BufRead>,
        batch: LocatedBatch<'a>,
        first_index: usize,
    ) -> Result<Self, AuditError> {
        let mut chunk =
            Self { batch, indexes: first_index..first_index, text: Vec::new(), lines: Vec::new() };
        while !chunk.ends_batch() && chunk.text.len() < CHUNK_BYTES {
            let start = chunk.text.len();
            chunk.indexes.end += 1;
            if !reader.read_line(&mut chunk.text)? {
                break;
            }
            chunk.lines.push((reader.get_line_number(), start..chunk.text.len()));
        }
        Ok(chunk)
    }

    fn ends_batch(&self) -> bool {
        self.indexes.end == self.batch.header.record_count as usize
    }

    /// Checks one line by itself, and returns it with its leaf hash.
    fn parse_line(&self, index: usize) -> Result<(RecordLine<'_>, Digest), AuditError> {
        let position = self.batch.get_position(index);
        let create_violation = |problem: &str| create_record_violation(position, problem);
        let (number, range) = self
            .lines
            .get(index - self.indexes.start)
            .ok_or_else(|| create_violation("is missing: the export ends before it"))?;
        let line: RecordLine = parse_canonical_line(&self.text[range.clone()]).map_err(|error| {
            create_violation(&format!("is missing or altered: line {number} does not parse as it: {error}"))
        })?;
        let leaf_hash = hash_leaf(line.record.as_bytes());
        let problem = if line.position != position {
            format!("is missing: line {number} has position {}", line.position)
        } else if line.height != self.batch.height {
            format!("is altered: its height is {}, but the chain gives {}", line.height, self.batch.height)
        } else if line.checksum != get_checksum(&leaf_hash) {
            format!("is altered: the text on line {number} does not match its checksum")
        } else {
            return Ok((line, leaf_hash));
        };
        Err(create_violation(&problem))
    }

    fn verify_lines(
        &self,
        chain: &VerifiedChain,
    ) -> Result<(LineResults, Vec<(ExportedDraw, String)>), AuditError> {
        let (mut results, mut draws) = (LineResults::default(), Vec::new());
        for index in self.indexes.clone() {
            let (line, leaf_hash) = self.parse_line(index)?;
            results.leaf_hashes.push(leaf_hash);
            results.has_other_than_placeholders |= line.record.as_bytes() != PLACEHOLDER_RECORD;
            if results.draw_failure.is_none() {
                results.draw_failure = self.verify_draw(chain, &line).err();
                draws.extend(line.draw.map(|draw| (draw, line.record.into_owned())));
            }
        }
        Ok((results, draws))
    }

    fn verify_draw(&self, chain: &VerifiedChain, line: &RecordLine) -> Result<(), AuditError> {
        let (position, record) = (line.position, line.record.as_bytes());
        let request =
            (self.batch.header.draw_count > 0).then(|| RecordFields::parse_json(record).ok()?.draw).flatten();
        let expected = request.map(|request| chain.resolve_draw(position, line.height, record, &request));
        if line.draw == expected {
            return Ok(());
        }
        let (draw, expected) = (convert_to_json(&line.draw), convert_to_json(&expected));
        let detail = format!("the draw at position {position} is {draw}; the chain gives {expected}");
        Err(AuditError::Violation(Promise::Draws, detail))
    }
}

impl LineResults {
    fn append_results(&mut self, results: Self) {
        self.leaf_hashes.extend(results.leaf_hashes);
        self.has_other_than_placeholders |= results.has_other_than_placeholders;
        self.draw_failure = self.draw_failure.take().or(results.draw_failure);
    }

    /// Returns whether the batch is exported as undecodable.
    fn verify_batch(self, batch: LocatedBatch) -> Result<bool, AuditError> {
        let LocatedBatch { header, height, first_position } = batch;
        let record_count = self.leaf_hashes.len();
        let matches_root = MerkleTree::new(self.leaf_hashes).get_root() == header.records_root;
        if !matches_root && self.has_other_than_placeholders {
            let detail = format!(
                "a record at positions {first_position} to {} is altered: they do not give the records_root \
                 that producer {} signed at height {height}",
                batch.get_position(record_count - 1),
                header.producer
            );
            return Err(AuditError::Violation(Promise::Integrity, detail));
        }
        self.draw_failure.map_or(Ok(!matches_root && record_count > 0), Err)
    }
}
