//! Counts as messages and reports show them.

/// `1 write` or `2 writes`.
pub fn format_count(count: u64, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

/// `1 batch` or `2 batches`.
pub fn format_batch_count(count: u64) -> String {
    format!("{count} {}", if count == 1 { "batch" } else { "batches" })
}
