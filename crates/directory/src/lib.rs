//! A network's data directory: its layout, its owner, and the small files that several kinds of process read.
//! `docs/reference/data-directory.md` lists the files.

pub mod boot_id;
pub mod confirmation_file;
mod confirmed_block;
pub mod data_dir;
pub mod disk_space;
pub mod file_copies;
pub mod owner_file;
pub mod ownership;
pub mod receipt_file;
pub mod role;
pub mod working_directory;

pub use confirmed_block::ConfirmedBlock;
