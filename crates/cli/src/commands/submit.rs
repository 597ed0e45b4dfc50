//! `wildgate submit`.

use std::fmt;
use std::fs::File;
use std::io::{self, Read, Seek};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Serialize;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};
use wildgate_sdk::{Client, Height, Position, build_request_body, generate_idempotency_key};
use wildgate_types::limits::MAX_REQUEST_BYTES;

use crate::blocking_stream::BlockingStream;
use crate::gateway_arguments::GatewayArguments;
use crate::json_lines::{NumberedRecord, RecordLines};
use crate::output::OutputArguments;

/// A request ends with the record that reaches this size.
const REQUEST_BYTES: usize = MAX_REQUEST_BYTES / 2;
/// Reading stays at most this far ahead of the request that is being assembled.
const MAX_QUEUED_RECORD_COUNT: usize = 256;
/// How long a request waits for further records after its first one.
const ASSEMBLY_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Arguments {
    /// JSON Lines, such as {"kind": "bet", "key": "table/7", "data": {}} [default: standard input]
    file: Option<PathBuf>,
    #[command(flatten)]
    gateway: GatewayArguments,
    #[command(flatten)]
    output: OutputArguments,
}

/// The positions are not consecutive if another writer was active.
#[derive(Default, Serialize)]
struct SubmitSummary {
    record_count: u64,
    first_position: Option<Position>,
    last_position: Option<Position>,
    height: Option<Height>,
}

impl fmt::Display for SubmitSummary {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.record_count, self.first_position.zip(self.last_position)) {
            (_, None) => write!(output, "saved no records"),
            (1, Some((position, _))) => write!(output, "saved 1 record at position {position}"),
            (count, Some((first, last))) => {
                write!(output, "saved {count} records at positions {first} to {last}")
            }
        }
    }
}

pub async fn run_submit(arguments: Arguments) -> Result<ExitCode> {
    let input: Box<dyn Read + Send> = match arguments.file.filter(|path| path.as_os_str() != "-") {
        Some(path) => Box::new(open_checked_file(&path).with_context(|| path.display().to_string())?),
        None => Box::new(BlockingStream(io::stdin())),
    };
    let client = arguments.gateway.connect_client().await?;
    let (sender, records) = mpsc::channel(MAX_QUEUED_RECORD_COUNT);
    let reader = tokio::task::spawn_blocking(move || {
        RecordLines::new(input)
            .try_for_each(|record| sender.blocking_send(record?).context("the submission failed"))
    });
    let mut summary = SubmitSummary::default();
    let result = async {
        submit_records(&client, records, &mut summary).await?;
        reader.await?
    };
    result.await.with_context(|| format!("{summary}, and then stopped"))?;
    arguments.output.print_result(&summary, &summary)
}

/// A regular file is validated as a whole first, so that a malformed line leaves nothing saved.
fn open_checked_file(path: &Path) -> Result<File> {
    let mut file = File::open(path)?;
    if file.metadata()?.is_file() {
        RecordLines::new(&file).try_for_each(|record| record.map(drop))?;
        file.rewind()?;
    }
    Ok(file)
}

/// One request is in flight at a time, which keeps the records in input order.
async fn submit_records(
    client: &Client,
    mut records: mpsc::Receiver<NumberedRecord>,
    summary: &mut SubmitSummary,
) -> Result<()> {
    while let Some(first) = records.recv().await {
        let (first_line, mut last_line) = (first.line_number, first.line_number);
        let (mut byte_count, mut request) = (first.record.as_bytes().len(), vec![first.record]);
        let deadline = Instant::now() + ASSEMBLY_TIMEOUT;
        while byte_count < REQUEST_BYTES
            && let Ok(Some(next)) = timeout_at(deadline, records.recv()).await
        {
            (last_line, byte_count) = (next.line_number, byte_count + next.record.as_bytes().len());
            request.push(next.record);
        }
        let receipt =
            client.submit_body(&generate_idempotency_key(), build_request_body(request).into()).await;
        let receipt = receipt.with_context(|| format!("lines {first_line} to {last_line}"))?;
        summary.record_count += u64::from(receipt.record_count);
        summary.first_position.get_or_insert(receipt.first_position);
        summary.last_position =
            Some(Position(receipt.first_position.0 + u64::from(receipt.record_count) - 1));
        summary.height = Some(receipt.height);
    }
    Ok(())
}
