//! End-to-end tests with real processes: one module per topic, on a shared harness.

mod access;
mod audit;
mod beacon;
mod behaviors;
mod bench;
mod client_commands;
mod data_directory;
mod embedded_client;
mod fault_control;
mod filtered_reads;
mod findings;
mod gateways;
mod harness;
mod lifecycle;
mod load;
mod machines;
mod read_api;
mod readers;
mod recovery;
mod request_faults;
mod run_report;
mod run_signals;
mod rust_sdk;
mod validator_api;
mod version_1;
mod writes;
