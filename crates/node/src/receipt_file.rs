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
