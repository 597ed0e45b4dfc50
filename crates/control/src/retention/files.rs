//! Stores each file of `retention/` with a checksum, and a second time in `retention-copy/`.

use std::io::Write as _;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail};
use serde::Serialize;
use serde::de::DeserializeOwned;
use wildgate_directory::data_dir::{DataDir, ignore_not_found, replace_contents};
use wildgate_types::hash_parts;

/// An entry of a `.keys` file of release 0.5.0.
const UNCHECKED_KEY_BYTES: usize = 24;

/// The first line. It continues a JSON object, so that a `.json` file stays valid.
fn build_header(name: &str, content: &[u8]) -> Vec<u8> {
    format!("{{\"checksum\": \"{}\",\n", hash_parts(&[name.as_bytes(), content])).into_bytes()
}

/// The bytes of the content that the header replaces.
fn get_replaced_prefix(name: &str) -> &'static [u8] {
    if name.ends_with(".json") { b"{" } else { b"" }
}

fn encode_file(name: &str, content: &[u8]) -> Vec<u8> {
    [&build_header(name, content), &content[get_replaced_prefix(name).len()..]].concat()
}

/// Whether `bytes` have the layout of release 0.5.0, which wrote no checksum.
fn is_unchecked_file(name: &str, bytes: &[u8]) -> bool {
    if name.ends_with(".json") {
        return bytes.starts_with(b"{\n  \"format_version\": 1,");
    }
    let has_all_keys = |(count, keys): (&[u8; 4], &[u8])| {
        u32::from_le_bytes(*count) as usize * UNCHECKED_KEY_BYTES == keys.len()
    };
    bytes.split_first_chunk().is_some_and(has_all_keys)
}

fn decode_file(name: &str, bytes: Vec<u8>) -> Result<Vec<u8>> {
    if is_unchecked_file(name, &bytes) {
        return Ok(bytes);
    }
    let (header, body) = bytes.split_at_checked(build_header(name, b"").len()).unwrap_or_default();
    let content = [get_replaced_prefix(name), body].concat();
    (header == build_header(name, &content)).then_some(content).context("its checksum does not match")
}

fn read_copy(path: &Path, name: &str) -> Result<Option<Vec<u8>>> {
    let read_file =
        || ignore_not_found(std::fs::read(path))?.map(|bytes| decode_file(name, bytes)).transpose();
    read_file().with_context(|| format!("cannot read {}", path.display()))
}

/// The content of the first intact copy. `None` if both are absent.
pub fn read_retention_file(data_dir: &DataDir, name: &str) -> Result<Option<Vec<u8>>> {
    let mut first_error = None;
    for directory in data_dir.get_retention_dirs() {
        match read_copy(&directory.join(name), name) {
            Ok(None) => {}
            Err(error) => _ = first_error.get_or_insert(error),
            content => return content,
        }
    }
    first_error.map_or(Ok(None), |error| {
        Err(anyhow!("{error:#}, and it has no intact copy; restore the directory from a backup"))
    })
}

/// Atomically and durably replaces each copy that does not have `content`.
pub fn write_retention_file(data_dir: &DataDir, name: &str, content: &[u8]) -> Result<()> {
    let bytes = encode_file(name, content);
    for path in data_dir.get_retention_dirs().map(|directory| directory.join(name)) {
        if !std::fs::read(&path).is_ok_and(|stored| stored == bytes) {
            replace_contents(&path, true, |file| file.write_all(&bytes))?;
        }
    }
    Ok(())
}

pub(super) fn read_json<T: DeserializeOwned>(data_dir: &DataDir, name: &str) -> Result<Option<T>> {
    let decode = |content: Vec<u8>| match serde_json::from_slice(&content) {
        Ok(value) => Ok(value),
        Err(error) => bail!(
            "cannot read {}: {error}; restore the directory from a backup",
            data_dir.get_retention_dir().join(name).display()
        ),
    };
    read_retention_file(data_dir, name)?.map(decode).transpose()
}

/// `value` must be a structure.
pub(super) fn write_json(data_dir: &DataDir, name: &str, value: &impl Serialize) -> Result<()> {
    write_retention_file(data_dir, name, (serde_json::to_string_pretty(value)? + "\n").as_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_inverted_bit_and_every_truncation_is_detected() {
        for (name, content) in
            [("7.json", &b"{\n  \"format_version\": 1,\n  \"height\": 7\n}"[..]), ("7.keys", &[0; 4])]
        {
            let bytes = encode_file(name, content);
            assert_eq!(decode_file(name, bytes.clone()).unwrap(), content);
            assert!(decode_file(&name.replace('7', "8"), bytes.clone()).is_err());
            for bit_index in 0..8 * bytes.len() {
                let mut damaged = bytes.clone();
                damaged[bit_index / 8] ^= 1 << (bit_index % 8);
                assert!(decode_file(name, damaged).is_err(), "{name}, bit {bit_index}");
                assert!(decode_file(name, bytes[..bit_index / 8].to_vec()).is_err());
            }
        }
    }
}
