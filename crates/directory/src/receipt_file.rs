//! `receipt.bin`: the last block with records that a gateway has confirmed.
//!
//! The gateway writes it before the receipts, and its log only later. It has no fsync, and so survives a SIGKILL but not
//! always a power loss. Version 1 has the block's height and record count as little-endian `u64`, its hash, and then the
//! bitwise complement of those 48 bytes. Version 2 has the same, or zeros before the first record, and then its number as
//! a little-endian `u32` and the boot id. Only within that boot does the file prove that no later block has a receipt.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt as _, OpenOptionsExt as _};
use std::path::Path;

use anyhow::{Context, Result};
use wildgate_types::{ByteArray, Height, Peer};

use crate::ConfirmedBlock;
use crate::boot_id::get_boot_id;
use crate::data_dir::{DataDir, PRIVATE_FILE_MODE, ignore_not_found};

pub const RECEIPT_FILE_NAME: &str = "receipt.bin";
const FORMAT_VERSION: u32 = 2;
const BLOCK_BYTES: usize = 96;

pub struct ReceiptFile {
    file: File,
    height: Height,
}

fn encode_block(block: ConfirmedBlock) -> Vec<u8> {
    let bytes =
        [&block.height.0.to_le_bytes()[..], &block.record_count.to_le_bytes(), &block.hash.0].concat();
    bytes.iter().copied().chain(bytes.iter().map(|byte| !byte)).collect()
}

fn decode_block(bytes: &[u8]) -> Option<ConfirmedBlock> {
    let (height, rest) = bytes.split_first_chunk()?;
    let (record_count, rest) = rest.split_first_chunk()?;
    let block = ConfirmedBlock {
        height: Height(u64::from_le_bytes(*height)),
        hash: ByteArray(*rest.first_chunk()?),
        record_count: u64::from_le_bytes(*record_count),
    };
    bytes.starts_with(&encode_block(block)).then_some(block)
}

fn encode_boot() -> Option<Vec<u8>> {
    Some([&FORMAT_VERSION.to_le_bytes()[..], &get_boot_id()?.0].concat())
}

/// Empty for a file that is absent.
fn read_content(directory: &Path) -> Result<Vec<u8>> {
    let path = directory.join(RECEIPT_FILE_NAME);
    let bytes =
        ignore_not_found(fs::read(&path)).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(bytes.unwrap_or_default())
}

/// Call it once the gateway has committed a block of its own, which proves the receipts of its earlier processes.
pub fn record_boot(directory: &Path) -> Result<()> {
    let (path, Some(bytes)) = (directory.join(RECEIPT_FILE_NAME), encode_boot()) else { return Ok(()) };
    (File::options().write(true).open(&path).and_then(|file| file.write_all_at(&bytes, BLOCK_BYTES as u64)))
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Whether the file in a gateway's `directory` is intact and from this boot, and so has that gateway's last receipt.
pub fn has_last_receipt(directory: &Path) -> Result<bool> {
    let content = read_content(directory)?;
    Ok(content.split_at_checked(BLOCK_BYTES).is_some_and(|(block, boot)| {
        (block == [0; BLOCK_BYTES] || decode_block(block).is_some()) && encode_boot().as_deref() == Some(boot)
    }))
}

/// Height 0 for a file that is absent or damaged.
fn read_block(directory: &Path) -> Result<ConfirmedBlock> {
    Ok(decode_block(&read_content(directory)?).unwrap_or_default())
}

/// The blocks in the files of the gateways among `nodes`.
pub fn read_receipt_blocks(
    data_dir: &DataDir,
    nodes: impl IntoIterator<Item = Peer>,
) -> Result<Vec<ConfirmedBlock>> {
    let gateways = nodes.into_iter().filter(|node| matches!(node, Peer::Producer(_)));
    let mut blocks =
        gateways.map(|gateway| read_block(&data_dir.get_node_dir(gateway))).collect::<Result<Vec<_>>>()?;
    blocks.retain(|block| block.height > Height(0));
    Ok(blocks)
}

/// The highest height among those blocks.
pub fn read_receipt_height(data_dir: &DataDir, nodes: impl IntoIterator<Item = Peer>) -> Result<Height> {
    Ok(read_receipt_blocks(data_dir, nodes)?.iter().map(|block| block.height).max().unwrap_or_default())
}

impl ReceiptFile {
    pub fn open(directory: &Path) -> Result<Self> {
        let path = directory.join(RECEIPT_FILE_NAME);
        let file =
            (File::options().write(true).create(true).truncate(false).mode(PRIVATE_FILE_MODE).open(&path))
                .with_context(|| format!("cannot open {}", path.display()))?;
        Ok(Self { file, height: read_block(directory)?.height })
    }

    /// Ignores a `block` that is not above the stored one, as while the gateway catches up.
    pub fn raise_height(&mut self, block: ConfirmedBlock) -> io::Result<()> {
        if block.height > self.height {
            // A file that lacks a receipt must lose its boot id.
            let remove_boot = |_: &io::Error| _ = self.file.set_len(BLOCK_BYTES as u64);
            self.file.write_all_at(&encode_block(block), 0).inspect_err(remove_boot)?;
            self.height = block.height;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use wildgate_types::ProducerId;

    use super::*;

    fn build_block(height: u64) -> ConfirmedBlock {
        ConfirmedBlock {
            height: Height(height),
            hash: ByteArray([height as u8; 32]),
            record_count: 3 * height,
        }
    }

    #[test]
    fn height_never_falls_within_a_process_or_after_a_restart() {
        let directory = tempfile::tempdir().unwrap();
        for heights in [[7, 5], [3, 6]] {
            let mut file = ReceiptFile::open(directory.path()).unwrap();
            heights.into_iter().for_each(|height| file.raise_height(build_block(height)).unwrap());
            assert_eq!(read_block(directory.path()).unwrap(), build_block(7));
        }
    }

    #[test]
    fn truncated_or_altered_file_has_height_zero() {
        let (directory, bytes) = (tempfile::tempdir().unwrap(), encode_block(build_block(7)));
        for offset in 0..bytes.len() {
            let mut altered = bytes.clone();
            altered[offset] ^= 1;
            for content in [&bytes[..offset], &altered] {
                fs::write(directory.path().join(RECEIPT_FILE_NAME), content).unwrap();
                assert_eq!(read_block(directory.path()).unwrap().height, Height(0), "{content:?}");
            }
        }
    }

    #[test]
    fn only_an_intact_file_of_this_boot_has_the_last_receipt() {
        let directory = tempfile::tempdir().unwrap();
        let (directory, path) = (directory.path(), directory.path().join(RECEIPT_FILE_NAME));
        let mut file = ReceiptFile::open(directory).unwrap();
        assert!(!has_last_receipt(directory).unwrap());
        record_boot(directory).unwrap();
        assert!(has_last_receipt(directory).unwrap());
        file.raise_height(build_block(7)).unwrap();
        assert!(has_last_receipt(directory).unwrap());
        assert_eq!(read_block(directory).unwrap(), build_block(7));
        let bytes = fs::read(&path).unwrap();
        for offset in 0..bytes.len() {
            let mut altered = bytes.clone();
            altered[offset] ^= 1;
            for content in [&bytes[..offset], &altered] {
                fs::write(&path, content).unwrap();
                assert!(!has_last_receipt(directory).unwrap(), "{content:?}");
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
            ReceiptFile::open(&node_directory).unwrap().raise_height(build_block(height)).unwrap();
        }
        assert_eq!(read_receipt_height(&data_dir, gateways).unwrap(), Height(9));
    }
}
