//! `wildgate submit`.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use serde::Serialize;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};
use wildgate_sdk::{Client, Height, KeyHistory, Position, derive_request_key, generate_idempotency_key};
use wildgate_types::limits::{MAX_RECORD_BYTES, MAX_REQUEST_BYTES};

use crate::blocking_stream::BlockingStream;
use crate::gateway_arguments::GatewayArguments;
use crate::json_lines::{NumberedRecord, RecordLines};
use crate::output::OutputArguments;

/// A request ends with the record that reaches a size in this range. The size starts at the minimum, since a request
/// that the link cannot upload within the gateway's timeout is never saved.
const MIN_REQUEST_BYTES: usize = MAX_RECORD_BYTES;
const REQUEST_BYTES: usize = MAX_REQUEST_BYTES / 2;
/// Without a caller's key, the size is what the previous request's rate saves in this time.
const TARGET_REQUEST_DURATION: Duration = Duration::from_secs(4);
/// Reading stays at most this far ahead of the request that is being assembled.
const MAX_QUEUED_RECORD_COUNT: usize = 256;
/// How long a request waits for further records after its first one.
const ASSEMBLY_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Arguments {
    /// JSON Lines, such as {"kind": "bet", "key": "table/7", "data": {}} [default: standard input]
    file: Option<PathBuf>,
    /// Repeating the command with this key and the same input saves each record once [default: random]
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
    /// The lines of an earlier command's request that got no receipt; the lines before them are skipped
    #[arg(long, requires = "idempotency_key", value_name = "FIRST-LAST", value_parser = parse_line_range)]
    resume: Option<RangeInclusive<u64>>,
    #[command(flatten)]
    gateway: GatewayArguments,
    #[command(flatten)]
    output: OutputArguments,
}

fn parse_line_range(text: &str) -> Result<RangeInclusive<u64>> {
    let range = text.split_once('-').and_then(|(first, last)| Some(first.parse().ok()?..=last.parse().ok()?));
    range.filter(|range| !range.is_empty()).context("expected two line numbers in order, such as 5-9")
}

/// The positions are not consecutive if another writer was active.
#[derive(Default, Serialize)]
struct SubmitSummary {
    record_count: u64,
    first_position: Option<Position>,
    last_position: Option<Position>,
    height: Option<Height>,
}

impl SubmitSummary {
    fn describe_records(&self) -> String {
        match (self.record_count, self.first_position.zip(self.last_position)) {
            (_, None) => "no records".to_owned(),
            (1, Some((position, _))) => format!("1 record at position {position}"),
            (count, Some((first, last))) => format!("{count} records at positions {first} to {last}"),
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
    tokio::task::spawn_blocking(move || {
        for record in RecordLines::new(input) {
            let is_last = record.is_err();
            if sender.blocking_send(record).is_err() || is_last {
                return;
            }
        }
    });
    let (records, mut summary) = (InputRecords { records, error: None }, SubmitSummary::default());
    submit_records(&client, records, arguments.idempotency_key, arguments.resume, &mut summary)
        .await
        .with_context(|| format!("confirmed {}, and then stopped", summary.describe_records()))?;
    arguments.output.print_result(&summary, format!("saved {}", summary.describe_records()))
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

/// The records up to the end of the input or its first error.
struct InputRecords {
    records: mpsc::Receiver<Result<NumberedRecord>>,
    error: Option<anyhow::Error>,
}

impl InputRecords {
    async fn read_record(&mut self) -> Option<NumberedRecord> {
        self.records.recv().await?.map_err(|error| self.error = Some(error)).ok()
    }

    fn check_error(&mut self) -> Result<()> {
        self.error.take().map_or(Ok(()), Err)
    }
}

/// Returns no records at the end of the input. Without a `timeout`, only the input decides where a request ends.
async fn assemble_request(
    records: &mut InputRecords,
    request_bytes: usize,
    timeout: Option<Duration>,
) -> Vec<NumberedRecord> {
    let (mut request, mut byte_count, mut next) = (Vec::new(), 0, records.read_record().await);
    let deadline = timeout.map(|timeout| Instant::now() + timeout);
    while let Some(line) = next {
        byte_count += line.record.as_bytes().len();
        request.push(line);
        next = match deadline {
            _ if byte_count >= request_bytes => None,
            Some(deadline) => timeout_at(deadline, records.read_record()).await.ok().flatten(),
            None => records.read_record().await,
        };
    }
    request
}

/// Skips the records before `lines`, and returns those on them.
async fn assemble_resent_request(
    records: &mut InputRecords,
    lines: RangeInclusive<u64>,
) -> Result<Vec<NumberedRecord>> {
    let ((first_line, last_line), mut request, mut line_number) = (lines.into_inner(), Vec::new(), 0);
    while line_number < last_line
        && let Some(line) = records.read_record().await
    {
        line_number = line.line_number;
        if line_number >= first_line {
            request.push(line);
        }
    }
    records.check_error()?;
    ensure!(
        line_number == last_line && request.first().is_some_and(|line| line.line_number == first_line),
        "--resume needs the earlier command's input, with records on lines {first_line} and {last_line}"
    );
    Ok(request)
}

fn describe_failure(error: wildgate_sdk::Error, key: &str, first_line: u64, last_line: u64) -> anyhow::Error {
    let lines = format!("lines {first_line} to {last_line}");
    match error {
        wildgate_sdk::Error::RetryTimeout { source, .. } if source.is_retry_window_expired() => {
            anyhow!(source)
                .context(format!("{lines} may be saved, and a repeat of the command could save them twice"))
        }
        // The SDK's own message has the key of the request, not that of the command.
        wildgate_sdk::Error::RetryTimeout { source, .. } => {
            let key = shlex::try_quote(key).unwrap_or_default();
            anyhow!(source).context(format!(
                "{lines} got no receipt and may still be saved; repeat the command with the same input and \
                 `--idempotency-key={key} --resume={first_line}-{last_line}` (with `retain`, within the retry window)"
            ))
        }
        error => anyhow!(error).context(lines),
    }
}

/// One request is in flight at a time, which keeps the records in input order.
async fn submit_records(
    client: &Client,
    mut records: InputRecords,
    idempotency_key: Option<String>,
    mut resent_lines: Option<RangeInclusive<u64>>,
    summary: &mut SubmitSummary,
) -> Result<()> {
    let assembly_timeout = idempotency_key.is_none().then_some(ASSEMBLY_TIMEOUT);
    let key_history = if idempotency_key.is_some() { KeyHistory::Unknown } else { KeyHistory::Unused };
    let key = idempotency_key.unwrap_or_else(generate_idempotency_key);
    let (has_fixed_boundaries, mut request_bytes) = (assembly_timeout.is_none(), MIN_REQUEST_BYTES);
    loop {
        let key_history = if resent_lines.is_some() { KeyHistory::Unresolved } else { key_history };
        let request = match resent_lines.take() {
            Some(lines) => assemble_resent_request(&mut records, lines).await?,
            None => assemble_request(&mut records, request_bytes, assembly_timeout).await,
        };
        if has_fixed_boundaries {
            // A truncated request would use the key of the whole one.
            records.check_error()?;
        }
        let Some((first, last)) = request.first().zip(request.last()) else { return records.check_error() };
        let start_time = Instant::now();
        let texts = Vec::from_iter(request.iter().map(|line| &line.record));
        let receipt = client
            .submit_encoded_records(&derive_request_key(&key, first.line_number), key_history, &texts)
            .await;
        let receipt =
            receipt.map_err(|error| describe_failure(error, &key, first.line_number, last.line_number))?;
        if !has_fixed_boundaries {
            let byte_count: usize = texts.iter().map(|text| text.as_bytes().len()).sum();
            let scale = TARGET_REQUEST_DURATION.div_duration_f64(start_time.elapsed());
            request_bytes = ((byte_count as f64 * scale) as usize).clamp(MIN_REQUEST_BYTES, REQUEST_BYTES);
        }
        summary.record_count += u64::from(receipt.record_count);
        summary.first_position.get_or_insert(receipt.first_position);
        summary.last_position =
            Some(Position(receipt.first_position.0 + u64::from(receipt.record_count) - 1));
        summary.height = Some(receipt.height);
    }
}
