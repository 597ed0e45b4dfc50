//! The record and draw counts of a chain, by span of heights.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Block, Height, Position};

/// There is one entry per this many heights, and readers search the blocks in between.
const SPAN_HEIGHT_COUNT: u64 = 128;

/// The records and draws up to the end of one span.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
struct Totals {
    record_count: u64,
    draw_count: u64,
}

/// Consecutive blocks, and their records.
pub struct Span {
    pub heights: Range<u64>,
    pub positions: Range<u64>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ChainTotals {
    height: Height,
    /// Never empty. Span 0 is height 0 alone, and the last one ends at `height`.
    spans: Vec<Totals>,
}

impl Default for ChainTotals {
    fn default() -> Self {
        Self { height: Height(0), spans: vec![Totals::default()] }
    }
}

impl ChainTotals {
    pub fn append_block(&mut self, block: &Block) {
        assert_eq!(block.get_height(), self.height.get_next(), "blocks are appended in order");
        let draw_count: u64 = block.list_headers().map(|header| u64::from(header.draw_count)).sum();
        let draw_count = self.get_last_totals().draw_count.saturating_add(draw_count);
        self.height = block.get_height();
        self.spans.truncate(locate_span(self.height));
        self.spans.push(Totals { record_count: block.get_end_position().0, draw_count });
    }

    /// Whether a chain of `height` blocks with `record_count` records can have these totals.
    pub fn is_consistent(&self, height: Height, record_count: u64) -> bool {
        let is_successor = |previous: &Totals, next: &Totals| {
            previous.record_count <= next.record_count && previous.draw_count <= next.draw_count
        };
        self.height == height
            && self.spans.len() == locate_span(height) + 1
            && self.spans[0].record_count == 0
            && self.spans.is_sorted_by(is_successor)
            && self.get_record_count() == record_count
    }

    pub fn get_height(&self) -> Height {
        self.height
    }

    pub fn get_record_count(&self) -> u64 {
        self.get_last_totals().record_count
    }

    /// The span that contains `position`.
    pub fn find_span(&self, position: Position) -> Option<Span> {
        self.find_first_span(|totals| totals.record_count > position.0)
    }

    /// The first height after `height` whose span contains a draw.
    pub fn find_next_draw_candidate(&self, height: Height) -> Option<Height> {
        let next_height = height.get_next();
        let draw_count = self.spans.get(locate_span(next_height) - 1)?.draw_count;
        let Span { heights, .. } = self.find_first_span(|totals| totals.draw_count > draw_count)?;
        (next_height.0 < heights.end).then(|| next_height.max(Height(heights.start)))
    }

    fn get_last_totals(&self) -> Totals {
        self.spans[self.spans.len() - 1]
    }

    /// `is_reached` must be monotonic in the height, and false for height 0.
    fn find_first_span(&self, is_reached: impl Fn(&Totals) -> bool) -> Option<Span> {
        let index = self.spans.partition_point(|totals| !is_reached(totals));
        let (end_position, last_height) =
            (self.spans.get(index)?.record_count, index as u64 * SPAN_HEIGHT_COUNT);
        Some(Span {
            heights: last_height + 1 - SPAN_HEIGHT_COUNT..last_height.min(self.height.0) + 1,
            positions: self.spans[index - 1].record_count..end_position,
        })
    }
}

fn locate_span(height: Height) -> usize {
    height.0.div_ceil(SPAN_HEIGHT_COUNT) as usize
}
