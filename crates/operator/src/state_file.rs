//! Reads an operator's files, whose contents the other operators have too.

use std::io;
use std::path::Path;

use serde::de::DeserializeOwned;
use wildgate_node::data_dir::read_json_up_to_version;

/// `None` if the file is absent or damaged. A failed read or a version above `max_version` is an error, because the
/// next write would replace an intact file.
pub(crate) fn read_state_file<T: DeserializeOwned>(
    path: &Path,
    max_version: u32,
) -> anyhow::Result<Option<T>> {
    match read_json_up_to_version(path, max_version) {
        Err(error) if error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::NotFound) => Ok(None),
        Err(error) if error.is::<serde_json::Error>() => {
            tracing::warn!("ignoring a damaged file: {error:#}");
            Ok(None)
        }
        result => result.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_absent_or_damaged_file_counts_as_empty() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("readings.json");
        let read_file =
            |path: &Path| read_state_file::<serde_json::Value>(path, 2).ok().map(|file| file.is_some());
        assert_eq!([read_file(&path), read_file(directory.path())], [Some(false), None]);
        for (text, expected) in [
            ("damaged", Some(false)),
            (r#"{"format_version": 1}"#, Some(true)),
            (r#"{"format_version": 3}"#, None),
        ] {
            std::fs::write(&path, text).unwrap();
            assert_eq!(read_file(&path), expected, "{text}");
        }
    }
}
