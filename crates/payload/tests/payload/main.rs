//! Tests of the crate's public API.

mod batches;
mod erasure;
mod faulty_frames;
mod records;

use wildgate_types::{Committee, Digest, Parameters, generate_genesis};

fn create_committee(validator_count: u16, data_shards: u16) -> Committee {
    let parameters = Parameters { data_shards, ..Parameters::new(validator_count.into(), 0) };
    Committee::new(generate_genesis(1, Digest::default(), parameters, validator_count, 1)).unwrap()
}
