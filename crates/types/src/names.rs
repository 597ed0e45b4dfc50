//! Names as users write them in scenario files, arguments and requests.

use std::fmt::Display;

use serde::{Deserialize, Deserializer, de};
use strum::VariantArray;

const MIN_SUGGESTION_SIMILARITY: f64 = 0.75;

/// Removes differences of letter case and of word separators.
pub fn normalize_name(name: &str) -> String {
    name.trim().to_lowercase().replace(['-', ' '], "_")
}

/// The end of an error message about `name`: the most similar candidate, or else all of them.
pub fn suggest_name(name: &str, candidates: &[String]) -> String {
    let compute_similarity = |candidate: &String| strsim::jaro_winkler(&normalize_name(name), candidate);
    candidates
        .iter()
        .filter(|candidate| compute_similarity(candidate) >= MIN_SUGGESTION_SIMILARITY)
        .max_by(|left, right| compute_similarity(left).total_cmp(&compute_similarity(right)))
        .map_or_else(
            || format!("expected one of: {}", candidates.join(", ")),
            |candidate| format!("did you mean `{candidate}`?"),
        )
}

/// Parses the name of a variant of `T`, in any letter case.
pub fn parse_name<T: VariantArray + Display + Copy>(text: &str) -> Result<T, String> {
    let names: Vec<String> = T::VARIANTS.iter().map(T::to_string).collect();
    // Generated clients send `LoseResponse` for `lose_response`.
    let join_words = |name: &str| normalize_name(name).replace('_', "");
    let index = names.iter().position(|name| join_words(name) == join_words(text));
    index
        .map(|index| T::VARIANTS[index])
        .ok_or_else(|| format!("unknown name {text:?}; {}", suggest_name(text, &names)))
}

/// Deserializes through `parse_name`.
pub struct Name<T>(pub T);

impl<'de, T: VariantArray + Display + Copy> Deserialize<'de> for Name<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        parse_name(&String::deserialize(deserializer)?).map(Self).map_err(de::Error::custom)
    }
}

/// A trailing `*` in `pattern` matches a prefix.
pub fn matches_pattern(pattern: &str, text: &str) -> bool {
    pattern.strip_suffix('*').map_or(text == pattern, |prefix| text.starts_with(prefix))
}
