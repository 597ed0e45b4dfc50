//! The files from which a launch and an audit learn the last block that has receipts.

use std::path::Path;

use anyhow::{Context, Result};
use wildgate_directory::confirmation_file::ConfirmationFile;
use wildgate_directory::receipt_file::{RECEIPT_FILE_NAME, ReceiptFile};
use wildgate_types::Block;

pub(crate) struct ReceiptEvidence {
    confirmation_file: ConfirmationFile,
    receipt_file: ReceiptFile,
}

impl ReceiptEvidence {
    pub fn open_files(directory: &Path, confirmation_file: Option<ConfirmationFile>) -> Result<Self> {
        let confirmation_file = confirmation_file.context("the gateway has no confirmation file")?;
        Ok(Self { confirmation_file, receipt_file: ReceiptFile::open(directory)? })
    }

    /// Call it before the receipts of `block`. It ends the process if the directory may lack that block.
    pub fn record_block(&mut self, block: &Block) {
        let block = block.into();
        match self.confirmation_file.record_block(block) {
            Err(error) => wildgate_node::node_process::exit_with_failure(&error.to_string()),
            Ok(Err(error)) => tracing::warn!("cannot rename the file in confirmed-blocks/: {error}"),
            Ok(Ok(())) => {}
        }
        if let Err(error) = self.receipt_file.raise_height(block) {
            tracing::warn!("cannot write {RECEIPT_FILE_NAME}: {error}");
        }
    }
}
