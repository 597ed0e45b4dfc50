//! The envelope of a snapshot file: a header, the manifest, the chain, and a SHA-256 of all three.

use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Seek, Take, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use sha2::{Digest, Sha256};

use super::SnapshotManifest;

const MAGIC: &[u8; 18] = b"wildgate snapshot\n";
/// Version 1 has no `removed_keys`. Its readers would ignore them, and save those keys again.
const FORMAT_VERSION: u32 = 2;
const CHECKSUM_BYTES: usize = 32;
const BUFFER_BYTES: usize = 1 << 20;

/// Accepts the bytes of the chain. The output is a snapshot only after `write_checksum`.
pub struct SnapshotWriter<'a> {
    output: BufWriter<&'a mut dyn Write>,
    hasher: Sha256,
}

impl<'a> SnapshotWriter<'a> {
    pub fn new(output: &'a mut dyn Write, manifest: &SnapshotManifest) -> io::Result<Self> {
        let mut writer =
            Self { output: BufWriter::with_capacity(BUFFER_BYTES, output), hasher: Sha256::new() };
        (MAGIC, FORMAT_VERSION, serde_json::to_vec(manifest)?).serialize(&mut writer)?;
        Ok(writer)
    }

    pub fn write_checksum(mut self) -> io::Result<()> {
        self.output.write_all(&self.hasher.finalize())?;
        self.output.flush()
    }
}

impl Write for SnapshotWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.output.write_all(bytes)?;
        self.hasher.update(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }
}

/// A snapshot whose checksum is verified.
pub struct SnapshotFile {
    pub manifest: SnapshotManifest,
    /// Ends before the checksum.
    pub chain: Take<BufReader<File>>,
}

impl SnapshotFile {
    pub fn open_file(path: &Path) -> Result<Self> {
        Self::verify_file(path).with_context(|| format!("cannot read the snapshot {}", path.display()))
    }

    fn verify_file(path: &Path) -> Result<Self> {
        let metadata = path.metadata()?;
        ensure!(metadata.is_file(), "it is not a regular file");
        let mut input = BufReader::with_capacity(BUFFER_BYTES, File::open(path)?);
        let mut magic = Vec::new();
        input.by_ref().take(MAGIC.len() as u64).read_to_end(&mut magic)?;
        ensure!(
            MAGIC.starts_with(&magic),
            "it is not a file from `wildgate snapshot`, or its header is damaged"
        );

        let content_size = metadata.len().saturating_sub(CHECKSUM_BYTES as u64);
        let (mut hasher, mut checksum) = (Sha256::new(), Vec::new());
        input.rewind()?;
        io::copy(&mut input.by_ref().take(content_size), &mut hasher)?;
        input.read_to_end(&mut checksum)?;
        ensure!(
            hasher.finalize()[..] == checksum,
            "it is damaged or truncated: its SHA-256 checksum does not match"
        );

        input.rewind()?;
        let mut content = input.take(content_size);
        let (_, version) = <([u8; MAGIC.len()], u32)>::deserialize_reader(&mut content)?;
        ensure!(
            (1..=FORMAT_VERSION).contains(&version),
            "its format version is {version}; this release reads versions 1 to {FORMAT_VERSION}"
        );
        let manifest = serde_json::from_slice(&Vec::<u8>::deserialize_reader(&mut content)?)?;
        Ok(Self { manifest, chain: content })
    }
}
