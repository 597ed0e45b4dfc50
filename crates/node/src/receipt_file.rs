//! `receipt.bin`: the height of the last records that a gateway has confirmed.
//!
//! The gateway writes it before the receipts, and its log only later. It has no fsync, and so survives a SIGKILL but not
//! always a power loss. The file is the height and its bitwise complement, as little-endian `u64`.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt as _, OpenOptionsExt as _};
use std::path::Path;

use anyhow::{Context, Result};
use wildgate_types::{Height, Peer};

use crate::data_dir::{DataDir, PRIVATE_FILE_MODE, ignore_not_found};

pub const RECEIPT_FILE_NAME: &str = "receipt.bin";

pub struct ReceiptFile {
    file: File,
    height: Height,
}

fn encode_height(height: Height) -> Vec<u8> {
    [height.0, !height.0].map(u64::to_le_bytes).concat()
}

/// Height 0 for a file that is absent or damaged.
fn read_height(directory: &Path) -> Result<Height> {
    let path = directory.join(RECEIPT_FILE_NAME);
    let bytes =
        ignore_not_found(fs::read(&path)).with_context(|| format!("cannot read {}", path.display()))?;
    let bytes = bytes.unwrap_or_default();
    let height = bytes.first_chunk().map(|word| Height(u64::from_le_bytes(*word)));
    Ok(height.filter(|&height| encode_height(height) == bytes).unwrap_or_default())
}

/// The highest height in the files of the gateways among `nodes`.
pub fn read_receipt_height(data_dir: &DataDir, nodes: impl IntoIterator<Item = Peer>) -> Result<Height> {
    let mut gateways = nodes.into_iter().filter(|node| matches!(node, Peer::Producer(_)));
    gateways
        .try_fold(Height(0), |height, gateway| Ok(height.max(read_height(&data_dir.get_node_dir(gateway))?)))
}

impl ReceiptFile {
    pub fn open(directory: &Path) -> Result<Self> {
        let path = directory.join(RECEIPT_FILE_NAME);
        let file =
            (File::options().write(true).create(true).truncate(false).mode(PRIVATE_FILE_MODE).open(&path))
                .with_context(|| format!("cannot open {}", path.display()))?;
        Ok(Self { file, height: read_height(directory)? })
    }

    /// Ignores a `height` that is not above the stored one, as while the gateway catches up.
    pub fn raise_height(&mut self, height: Height) -> io::Result<()> {
        if height > self.height {
            self.file.write_all_at(&encode_height(height), 0)?;
            self.height = height;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use wildgate_types::ProducerId;

    use super::*;

    #[test]
    fn height_never_falls_within_a_process_or_after_a_restart() {
        let directory = tempfile::tempdir().unwrap();
        for heights in [[7, 5], [3, 6]] {
            let mut file = ReceiptFile::open(directory.path()).unwrap();
            heights.into_iter().for_each(|height| file.raise_height(Height(height)).unwrap());
            assert_eq!(read_height(directory.path()).unwrap(), Height(7));
        }
    }

    #[test]
    fn truncated_or_altered_file_has_height_zero() {
        let (directory, bytes) = (tempfile::tempdir().unwrap(), encode_height(Height(7)));
        for offset in 0..bytes.len() {
            let mut altered = bytes.clone();
            altered[offset] ^= 1;
            for content in [&bytes[..offset], &altered] {
                fs::write(directory.path().join(RECEIPT_FILE_NAME), content).unwrap();
                assert_eq!(read_height(directory.path()).unwrap(), Height(0), "{content:?}");
            }
        }
    }

    #[test]
    fn highest_gateway_counts_beside_a_lower_and_an_absent_one() {
        let directory = tempfile::tempdir().unwrap();
        let data_dir = DataDir::new(directory.path()).unwrap();
        let gateways = [0, 1, 2].map(|index| Peer::Producer(ProducerId(index)));
        for (gateway, height) in gateways.into_iter().zip([9, 4]) {
            let node_directory = data_dir.get_node_dir(gateway);
            fs::create_dir_all(&node_directory).unwrap();
            ReceiptFile::open(&node_directory).unwrap().raise_height(Height(height)).unwrap();
        }
        assert_eq!(read_receipt_height(&data_dir, gateways).unwrap(), Height(9));
    }
}
