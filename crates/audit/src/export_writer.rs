//! Writes the lines of an export, holding a bounded amount of text however large a batch's outcomes are.

use std::borrow::Cow;
use std::io::Write;
use std::ops::Range;

use anyhow::Context;
use rayon::prelude::*;
use wildgate_control::DataDir;
use wildgate_payload::DecodedBatch;
use wildgate_types::merkle::hash_leaf;
use wildgate_types::{Block, Committee, FormatVersion};

use crate::chain::VerifiedChain;
use crate::export::{
    CHECKPOINT_EXPORT_VERSION, ChainLine, RecordLine, RecordTag, UPGRADED_EXPORT_VERSION, append_line,
    get_checksum,
};
use crate::export_checkpoint::build_checkpoint_lines;
use crate::records::{CHUNK_BYTES, LocatedBatch, WINDOW_CHUNK_COUNT};
use crate::report::AuditError;

/// A signed 64-bit integer and a comma.
const MAX_VALUE_BYTES: usize = 21;
/// About the size of a record line without its record.
const LINE_OVERHEAD_BYTES: usize = 100;

/// `None` in an audit without an export.
pub struct ExportWriter<'a>(pub Option<&'a mut dyn Write>);

impl ExportWriter<'_> {
    fn write_text(&mut self, text: &[u8]) -> Result<(), AuditError> {
        let result = self.0.as_mut().map_or(Ok(()), |output| output.write_all(text));
        Ok(result.context("cannot write the export")?)
    }

    pub fn write_line(&mut self, line: &ChainLine) -> Result<(), AuditError> {
        let mut text = Vec::new();
        if self.0.is_some() {
            append_line(&mut text, line);
        }
        self.write_text(&text)
    }

    /// Writes the lines before the commit proof. A key of `data_dir` signs `checkpoint`.
    pub fn write_header(
        &mut self,
        committee: &Committee,
        data_dir: &DataDir,
        checkpoint: Option<&[u8]>,
        mut blocks: impl Iterator<Item = Block>,
    ) -> Result<(), AuditError> {
        if self.0.is_none() {
            return Ok(());
        }
        let genesis = committee.get_genesis();
        let has_clock = |block: Block| block.list_headers().any(|header| header.clock.is_some());
        let format_version = match (checkpoint, committee.get_format_version()) {
            (Some(_), _) => CHECKPOINT_EXPORT_VERSION,
            (None, FormatVersion::V1) if blocks.any(has_clock) => UPGRADED_EXPORT_VERSION,
            (None, _) => genesis.format_version,
        };
        let mut lines = vec![ChainLine::Header {
            format_version,
            network_id: committee.get_network_id(),
            genesis: Cow::Borrowed(genesis),
        }];
        if let Some(checkpoint) = checkpoint {
            lines.extend(build_checkpoint_lines(committee, data_dir, checkpoint)?);
        }
        lines.iter().try_for_each(|line| self.write_line(line))
    }

    pub fn write_records(
        &mut self,
        chain: &VerifiedChain,
        batches: &[(LocatedBatch, DecodedBatch)],
    ) -> Result<(), AuditError> {
        if self.0.is_none() {
            return Ok(());
        }
        let chunks: Vec<_> = batches
            .par_iter()
            .flat_map_iter(|(batch, records)| {
                split_chunks(records).into_iter().map(move |indexes| (batch, records, indexes))
            })
            .collect();
        for window in chunks.chunks(WINDOW_CHUNK_COUNT) {
            let texts = window
                .par_iter()
                .map(|(batch, records, indexes)| render_lines(chain, batch, records, indexes.clone()));
            texts.collect::<Vec<_>>().iter().try_for_each(|text| self.write_text(text))?;
        }
        Ok(())
    }
}

/// Ranges of record indexes whose lines have about `CHUNK_BYTES`.
fn split_chunks(records: &DecodedBatch) -> Vec<Range<usize>> {
    let mut draw_indexes = records.list_draw_indexes().peekable();
    let (mut chunks, mut start, mut byte_count) = (Vec::new(), 0, 0);
    for (index, record) in records.list_records().enumerate() {
        let request = draw_indexes.next_if_eq(&index).and_then(|index| records.parse_draw(index));
        byte_count += LINE_OVERHEAD_BYTES
            + record.len()
            + request.map_or(0, |request| request.count as usize) * MAX_VALUE_BYTES;
        if byte_count >= CHUNK_BYTES || index + 1 == records.count_records() {
            chunks.push(start..index + 1);
            (start, byte_count) = (index + 1, 0);
        }
    }
    chunks
}

fn render_lines(
    chain: &VerifiedChain,
    batch: &LocatedBatch,
    records: &DecodedBatch,
    indexes: Range<usize>,
) -> Vec<u8> {
    let mut draw_indexes = records.list_draw_indexes().skip_while(|index| *index < indexes.start).peekable();
    let mut text = Vec::new();
    for (index, record) in indexes.clone().zip(records.list_range(indexes.clone())) {
        let (position, height) = (batch.get_position(index), batch.height);
        let request = draw_indexes.next_if_eq(&index).and_then(|index| records.parse_draw(index));
        let draw = request.map(|request| chain.resolve_draw(position, height, record, &request));
        let checksum = get_checksum(&hash_leaf(record));
        let record = Cow::Borrowed(str::from_utf8(record).expect("`decode_batch` parsed the record"));
        append_line(
            &mut text,
            &RecordLine { r#type: RecordTag::Record, position, height, checksum, record, draw },
        );
    }
    text
}
