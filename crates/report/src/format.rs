//! Formats numbers and text for people.

use std::collections::BTreeSet;

pub(crate) use wildgate_types::counts::format_count;
use wildgate_types::counts::select_form;

/// With one decimal, or two below a second.
pub(crate) fn format_seconds(time_ms: u64) -> String {
    let step_ms = if time_ms < 1_000 { 10 } else { 100 };
    format!("{} s", ((time_ms + step_ms / 2) / step_ms * step_ms) as f64 / 1000.0)
}

pub(crate) fn format_latency(latency_ms: u64) -> String {
    if latency_ms < 1_000 { format!("{latency_ms} ms") } else { format_seconds(latency_ms) }
}

/// `validator 3` or `validators 0-33, 40`.
pub(crate) fn format_nodes(role: &str, indexes: &BTreeSet<u16>) -> String {
    let indexes = Vec::from_iter(indexes);
    let format_range = |range: &[&u16]| match range {
        [first, .., last] => format!("{first}-{last}"),
        _ => range[0].to_string(),
    };
    let ranges: Vec<_> = indexes.chunk_by(|a, b| **a + 1 == **b).map(format_range).collect();
    format!("{role}{} {}", select_form(indexes.len() as u64, "", "s"), ranges.join(", "))
}

/// Whether XML 1.0 or HTML forbids `character` even as a reference.
pub fn is_forbidden_character(character: char) -> bool {
    let is_control = character.is_control() && !matches!(character, '\t' | '\n' | '\r');
    is_control || matches!(character, '\u{fdd0}'..='\u{fdef}') || u32::from(character) & 0xfffe == 0xfffe
}

/// Spells out each forbidden character, as in `\u{1b}`.
pub(crate) fn escape_forbidden_characters(text: &str) -> String {
    let mut output = String::with_capacity(text.len());
    for character in text.chars() {
        if is_forbidden_character(character) {
            output.extend(character.escape_unicode());
        } else {
            output.push(character);
        }
    }
    output
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_times_keep_their_digits() {
        assert_eq!([0, 42, 996, 30_049].map(format_seconds), ["0 s", "0.04 s", "1 s", "30 s"]);
    }

    #[test]
    fn consecutive_indexes_form_ranges() {
        assert_eq!(format_nodes("validator", &[0, 1, 2, 7, 9, 10].into()), "validators 0-2, 7, 9-10");
        assert_eq!(format_nodes("gateway", &[1].into()), "gateway 1");
    }
}
