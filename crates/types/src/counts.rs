//! Counts as messages and reports show them.

/// The words that agree with `count`.
pub fn select_form<'a>(count: u64, singular: &'a str, plural: &'a str) -> &'a str {
    if count == 1 { singular } else { plural }
}

/// `1 write` or `2 writes`.
pub fn format_count(count: u64, noun: &str) -> String {
    format!("{count} {noun}{}", select_form(count, "", "s"))
}

/// `1 batch` or `2 batches`.
pub fn format_batch_count(count: u64) -> String {
    format!("{count} {}", select_form(count, "batch", "batches"))
}
