//! `wildgate tail`.

use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::process::ExitCode;

use anyhow::Result;
use wildgate_sdk::{Client, Position, RecordFilter, RecordStream, SavedRecord};

use crate::blocking_stream::BlockingStream;
use crate::gateway_arguments::GatewayArguments;

const DEFAULT_BACKLOG_COUNT: u64 = 10;
const PAGE_RECORD_COUNT: usize = 10_000;

#[derive(clap::Args)]
pub struct Arguments {
    /// The first position [default: the last 10 records, or the whole log with --key or --kind]
    #[arg(long, value_name = "P")]
    from: Option<u64>,
    /// Exit after this many records
    #[arg(long, value_name = "N")]
    limit: Option<usize>,
    /// Print only the records with this key
    #[arg(long)]
    key: Option<String>,
    /// Print only the records of this kind
    #[arg(long)]
    kind: Option<String>,
    /// Exit at the present end of the log, instead of waiting for new records
    #[arg(long)]
    no_follow: bool,
    /// Has no effect: the output is always JSON Lines
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    gateway: GatewayArguments,
}

pub async fn run_tail(arguments: Arguments) -> Result<ExitCode> {
    let filter = RecordFilter { key: arguments.key.as_deref(), kind: arguments.kind.as_deref() };
    let client = arguments.gateway.connect_client().await?.select_records(filter);
    let status = client.get_status().await?;
    let (record_count, first_position) = (status.record_count, status.first_position);
    let is_filtered = arguments.key.is_some() || arguments.kind.is_some();
    let default_from = if is_filtered { 0 } else { record_count.saturating_sub(DEFAULT_BACKLOG_COUNT) };
    let default_from = default_from.max(first_position.unwrap_or_default().0);
    let (from, limit) = (arguments.from.unwrap_or(default_from), arguments.limit.unwrap_or(usize::MAX));
    let mut output = BufWriter::new(BlockingStream(io::stdout().lock()));
    if arguments.no_follow {
        print_pages(&client.with_current_instance(), from..record_count, limit, &mut output).await?;
    } else {
        print_stream(client.follow_records(Position(from)), limit, &mut output).await?;
    }
    output.flush()?;
    Ok(ExitCode::SUCCESS)
}

/// A filtered stream does not show that it has reached the end of the log, but an empty page does.
async fn print_pages(
    client: &Client,
    mut positions: Range<u64>,
    mut limit: usize,
    output: &mut impl Write,
) -> Result<()> {
    while limit > 0 && !positions.is_empty() {
        let records = client.read_records(Position(positions.start), limit.min(PAGE_RECORD_COUNT)).await?;
        let Some(last) = records.last() else { break };
        for record in records.iter().take_while(|record| record.position.0 < positions.end) {
            print_record(record, output)?;
        }
        positions.start = last.position.0 + 1;
        limit = limit.saturating_sub(records.len());
    }
    Ok(())
}

async fn print_stream(mut stream: RecordStream, limit: usize, output: &mut impl Write) -> Result<()> {
    for _ in 0..limit {
        let record = match stream.take_buffered_record()? {
            Some(record) => record,
            None => {
                output.flush()?;
                stream.read_record().await?
            }
        };
        print_record(&record, output)?;
    }
    Ok(())
}

fn print_record(record: &SavedRecord, output: &mut impl Write) -> Result<()> {
    // A raw line break in JSON is always whitespace between tokens.
    Ok(writeln!(output, "{}", serde_json::to_string(record)?.replace(['\r', '\n'], " "))?)
}
