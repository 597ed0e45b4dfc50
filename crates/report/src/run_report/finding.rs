//! A mistake of the app that a run observed.

use serde::Serialize;

const MAX_SHOWN_POSITION_COUNT: usize = 20;

#[derive(Clone, Debug, Serialize)]
pub struct Finding {
    pub name: String,
    pub positions: Vec<u64>,
    pub detail: String,
    /// The description of the fault that provoked it.
    pub fault: Option<String>,
}

impl Finding {
    pub(crate) fn format_positions(&self) -> String {
        let shown: Vec<_> =
            self.positions.iter().take(MAX_SHOWN_POSITION_COUNT).map(u64::to_string).collect();
        match self.positions.len() - shown.len() {
            0 => shown.join(", "),
            hidden_count => format!("{} and {hidden_count} more", shown.join(", ")),
        }
    }
}

/// Everything but the name.
impl std::fmt::Display for Finding {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.detail)?;
        if !self.positions.is_empty() {
            write!(formatter, "; positions {}", self.format_positions())?;
        }
        self.fault.iter().try_for_each(|fault| write!(formatter, "; provoked by {fault}"))
    }
}
