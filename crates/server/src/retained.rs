//! The part of the log that a node still serves under `retain`.

use std::sync::Arc;

use wildgate_api::Problem;
use wildgate_types::{Height, KeptDraw, Position, Retention};

/// The default is the whole log.
#[derive(Clone, Default)]
pub struct RetainedLog {
    pub retention: Retention,
    /// The node can get the records from this height on.
    pub first_record_height: Height,
    /// That of the block at `first_record_height`.
    pub first_position: Position,
    pub kept_draws: Arc<[KeptDraw]>,
}

impl RetainedLog {
    /// That of a node without a copy of its own.
    pub fn from_shards(retention: Retention) -> Self {
        Self {
            retention,
            first_record_height: retention.first_shard_height,
            first_position: retention.first_shard_position,
            kept_draws: Arc::default(),
        }
    }

    pub(crate) fn check_position(&self, position: Position) -> Result<(), Problem> {
        if position < self.first_position {
            return Err(Problem::create_removed_position(position, self.first_position));
        }
        Ok(())
    }

    pub(crate) fn check_height(&self, height: Height) -> Result<(), Problem> {
        let first_height = self.retention.first_height;
        if height.max(Height(1)) < first_height {
            return Err(Problem::create_removed_height(height, first_height));
        }
        Ok(())
    }

    pub(crate) fn find_kept_draw(&self, position: Position) -> Option<KeptDraw> {
        let index = self.kept_draws.binary_search_by_key(&position, |draw| draw.position).ok()?;
        Some(self.kept_draws[index].clone())
    }
}
