//! Audits of chains that the tests sign themselves, so that any promise can be broken on purpose.

mod directories;
mod export_checkpoints;
mod exports;
mod fixture;
mod remote;
mod vectors;
