//! Stores each pending draw once, in a slot of fixed size. Their number grows during a beacon outage, so a snapshot of
//! them would delay every request.

use std::io;

use wildgate_types::{Height, Position, Round};

use super::draws::PendingDraw;
use crate::SavedDraw;
use crate::draw::{DrawSummary, Scope};

/// A divisor of the page size, so that a kill cannot tear the write of a slot.
const SLOT_BYTES: usize = 128;

/// Bytes that outlive the process.
pub trait SlotFile: Send {
    fn read_content(&self) -> io::Result<Vec<u8>>;

    fn write_bytes(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    fn truncate_content(&mut self, byte_count: u64);
}

/// A free slot keeps its draw, which is ready by then, until it is reused.
#[derive(Default)]
pub(super) struct DrawSlots {
    file: Option<Box<dyn SlotFile>>,
    slot_count: u32,
    /// In descending order.
    free_indexes: Vec<u32>,
}

fn encode_draw(scope: Scope, draw: &PendingDraw) -> [u64; SLOT_BYTES / 8] {
    let PendingDraw { summary, saved, .. } = draw;
    [
        scope.0,
        summary.round.0,
        summary.id_hash,
        summary.shape_hash,
        summary.data_hash,
        saved.position.0,
        saved.height.0,
        saved.round.0,
        saved.arrival_unix_ms,
        saved.saved_unix_ms,
        saved.due_unix_ms,
        draw.index,
        draw.is_scheduled.into(),
        draw.is_overflow.into(),
        draw.has_replaced_draw.into(),
        draw.is_restored.into(),
    ]
}

fn decode_draw((slot_index, slot): (u32, &[u8; SLOT_BYTES])) -> (Scope, PendingDraw) {
    let read_word = |index: usize| u64::from_le_bytes(slot.as_chunks().0[index]);
    let scope = Scope(read_word(0));
    let draw = PendingDraw {
        summary: DrawSummary {
            scope: Some(scope),
            round: Round(read_word(1)),
            id_hash: read_word(2),
            shape_hash: read_word(3),
            data_hash: read_word(4),
        },
        saved: SavedDraw {
            position: Position(read_word(5)),
            height: Height(read_word(6)),
            round: Round(read_word(7)),
            arrival_unix_ms: read_word(8),
            saved_unix_ms: read_word(9),
            due_unix_ms: read_word(10),
        },
        index: read_word(11),
        is_scheduled: read_word(12) != 0,
        is_overflow: read_word(13) != 0,
        has_replaced_draw: read_word(14) != 0,
        is_restored: read_word(15) != 0,
        slot_index: Some(slot_index),
    };
    (scope, draw)
}

impl DrawSlots {
    /// Also returns the draw in each slot.
    pub fn open_file(file: Box<dyn SlotFile>) -> io::Result<(Self, Vec<(Scope, PendingDraw)>)> {
        let draws = Vec::from_iter((0..).zip(file.read_content()?.as_chunks().0).map(decode_draw));
        Ok((Self { file: Some(file), slot_count: draws.len() as u32, free_indexes: Vec::new() }, draws))
    }

    /// Uses a free slot if `draw` has none. Returns the slot's index, or `None` if `draw` is not stored.
    pub fn write_draw(&mut self, scope: Scope, draw: &PendingDraw) -> Option<u32> {
        let (file, slot) = (self.file.as_mut()?, encode_draw(scope, draw).map(u64::to_le_bytes));
        let slot_index = draw.slot_index.or_else(|| self.free_indexes.pop()).unwrap_or(self.slot_count);
        file.write_bytes(u64::from(slot_index) * SLOT_BYTES as u64, slot.as_flattened()).ok()?;
        self.slot_count = self.slot_count.max(slot_index + 1);
        Some(slot_index)
    }

    /// Frees all slots but those at `used_indexes`.
    pub fn retain_slots(&mut self, used_indexes: impl Iterator<Item = u32>) {
        let Some(file) = &mut self.file else { return };
        let mut is_used = vec![false; self.slot_count as usize];
        used_indexes.for_each(|index| is_used[index as usize] = true);
        self.slot_count = is_used.iter().rposition(|is_used| *is_used).map_or(0, |index| index as u32 + 1);
        self.free_indexes = (0..self.slot_count).rev().filter(|index| !is_used[*index as usize]).collect();
        file.truncate_content(u64::from(self.slot_count) * SLOT_BYTES as u64);
    }
}
