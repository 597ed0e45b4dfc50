//! `wildgate verify`.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;
use wildgate_payload::JsonText;
use wildgate_sdk::{DrawProof, Genesis, Height, Position, ProofError, RecordProof, verify_record_proof};
use wildgate_types::Digest;

use super::audit::UNCHECKED_EXIT_CODE;
use crate::blocking_stream::BlockingStream;
use crate::output::{OutputArguments, print_diagnostic};
use crate::text_reader::TextReader;

/// A genesis of 1,000 validators and a proof of the largest record take a few MiB.
const MAX_INPUT_BYTES: u64 = 64 << 20;

#[derive(clap::Args)]
#[command(after_help = "Exit code 0: valid, 1: invalid, 2: could not check.")]
pub struct Arguments {
    /// A response of GET /v1/proofs/{position}, or - for standard input
    file: PathBuf,
    /// genesis.json or a response of GET /v1/genesis, or - for standard input; if both are -, it has `[GENESIS, PROOF]`
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    #[command(flatten)]
    output: OutputArguments,
}

/// What a valid proof establishes.
#[derive(Serialize)]
struct VerifiedRecord {
    network_id: Digest,
    position: Position,
    height: Height,
    record: JsonText,
    draw: Option<DrawProof>,
}

impl std::fmt::Display for VerifiedRecord {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { network_id, position, height, record, draw } = self;
        write!(
            formatter,
            "valid: position {position} at height {height} of network {network_id}\nrecord: {record}"
        )?;
        let Some(DrawProof { round, outcome, forced, .. }) = draw else { return Ok(()) };
        write!(
            formatter,
            "\noutcome: {outcome:?} from round {round}{}",
            if *forced { ", forced by a test" } else { "" }
        )
    }
}

fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let read_file = || {
        let input: Box<dyn Read> =
            if path == "-" { Box::new(BlockingStream(io::stdin())) } else { Box::new(File::open(path)?) };
        anyhow::Ok(TextReader::create_buffered(input).take(MAX_INPUT_BYTES))
    };
    read_file()
        .and_then(|text| Ok(serde_json::from_reader(text)?))
        .with_context(|| format!("cannot read {}", path.display()))
}

fn verify_files(Arguments { file, genesis, .. }: &Arguments) -> Result<VerifiedRecord> {
    let (genesis, proof): (Genesis, RecordProof) = if file == "-" && genesis == "-" {
        read_json(file)?
    } else {
        (read_json(genesis)?, read_json(file)?)
    };
    verify_record_proof(&genesis, &proof)?;
    let RecordProof { network_id, position, height, record, draw, .. } = proof;
    // A line break between tokens is only whitespace, and the output is one line.
    let record =
        serde_json::from_str(&record.replace(['\r', '\n'], " ")).context("the record is not JSON")?;
    Ok(VerifiedRecord { network_id, position, height, record, draw })
}

pub fn run_verify(arguments: &Arguments) -> ExitCode {
    verify_files(arguments).and_then(|record| arguments.output.print_verdict(&record, 0)).unwrap_or_else(
        |error| match error.downcast_ref() {
            None | Some(ProofError::FormatVersion(_) | ProofError::Genesis(_)) => {
                print_diagnostic(format_args!("error: {error:#}"));
                UNCHECKED_EXIT_CODE.into()
            }
            Some(error) => {
                print_diagnostic(format_args!("invalid: {error}"));
                ExitCode::FAILURE
            }
        },
    )
}
