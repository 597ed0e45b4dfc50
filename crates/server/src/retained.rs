//! The part of the log that a node still serves under `retain`.

use std::sync::Arc;

use wildgate_api::Problem;
use wildgate_types::{Height, KeptDraw, Position, Retention};

/// The default is the whole log.
#[derive(Clone, Default)]
pub struct RetainedLog {
    pub retention: Retention,
    pub kept_draws: Arc<[KeptDraw]>,
}

impl RetainedLog {
    /// That of a validator, which has no kept draws.
    pub fn from_retention(retention: Retention) -> Self {
        Self { retention, kept_draws: Arc::default() }
    }

    /// Fails while a gateway must admit no new write.
    pub fn check_space(&self) -> Result<(), Problem> {
        if self.retention.is_full {
            return Err(Problem::create_unavailable(
                "the data directory has over twice the size of `retain`; `wildgate status` names the cause",
            ));
        }
        Ok(())
    }

    pub(crate) fn check_position(&self, position: Position) -> Result<(), Problem> {
        if position < self.retention.first_position {
            return Err(Problem::create_removed_position(position, self.retention.first_position));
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

    /// `None` for a record that the log still has, where its Merkle root proves it.
    pub(crate) fn find_kept_draw(&self, position: Position) -> Option<KeptDraw> {
        let index = self.kept_draws.binary_search_by_key(&position, |draw| draw.position).ok()?;
        (position < self.retention.first_position).then(|| self.kept_draws[index].clone())
    }
}
