//! `wildgate trace`

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use wildgate_report::{RequestLog, RequestRow};
use wildgate_trace::{TestRun, read_json_lines};
use wildgate_types::counts::format_count;

use crate::arguments::TargetArguments;
use crate::output::{OutputArguments, print_diagnostic, print_text};
use crate::trace_file::{TraceReader, list_tests};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Arguments {
    /// Only the requests on this record key; a trailing * matches a prefix
    #[arg(long)]
    key: Option<String>,
    /// Only the requests of the finished tests whose names contain this
    #[arg(long, value_name = "NAME")]
    test: Option<String>,
    /// Keep printing requests as they end
    #[arg(long, conflicts_with_all = ["test", "trace"])]
    follow: bool,
    /// Read this trace.jsonl instead of a running network's trace
    #[arg(long, value_name = "FILE")]
    trace: Option<PathBuf>,
    #[command(flatten)]
    target: TargetArguments,
    #[command(flatten)]
    output: OutputArguments,
}

fn select_tests(all_tests: &[TestRun], name: &str) -> Result<Vec<TestRun>> {
    let tests = Vec::from_iter(all_tests.iter().filter(|test| test.name.contains(name)).cloned());
    ensure!(
        !tests.is_empty(),
        "no test's name contains {name:?}; the trace has {}",
        format_count(all_tests.len() as u64, "test")
    );
    Ok(tests)
}

fn print_rows(rows: Vec<RequestRow>, output: OutputArguments) -> Result<ExitCode> {
    print_text(&String::from_iter(rows.iter().filter(|_| !output.json).map(ToString::to_string)))
}

/// With `--json`, it prints the selected entries.
fn add_lines(log: &mut RequestLog, lines: &[u8], output: OutputArguments) -> Result<()> {
    let mut selected_lines = Vec::new();
    for result in read_json_lines(lines) {
        let (_, entry) = result?;
        if log.add_entry(&entry) && output.json {
            entry.encode_json_line(&mut selected_lines);
        }
    }
    print_text(std::str::from_utf8(&selected_lines)?).map(drop)
}

pub async fn run_trace(
    Arguments { key, test, follow, trace, target, output }: Arguments,
) -> Result<ExitCode> {
    let create_log = |lines: &[u8]| {
        let all_tests = if test.is_some() { list_tests(lines)? } else { Vec::new() };
        let tests = test.as_deref().map(|name| select_tests(&all_tests, name)).transpose()?;
        let mut log = RequestLog::new(key.clone(), tests.unwrap_or_default(), all_tests.into());
        add_lines(&mut log, lines, output).map(|()| log)
    };
    let print_log = |log: RequestLog| {
        let rows = log.into_rows();
        if let (Some(key), None, []) = (&key, &test, &rows[..]) {
            print_diagnostic(format_args!("warning: no request in the trace has the key {key:?}"));
        }
        print_rows(rows, output)
    };
    if let Some(path) = trace {
        let log = std::fs::read(&path).map_err(Into::into).and_then(|lines| create_log(&lines));
        let describe_error = |error: anyhow::Error| match crate::output::is_broken_pipe(&error) {
            true => error,
            false => error.context(format!("cannot read {}", path.display())),
        };
        return print_log(log.map_err(describe_error)?);
    }
    let control = target.connect_control().await?;
    let (mut reader, mut lines) = (TraceReader::new(&control), Vec::new());
    reader.copy_pages(&mut lines).await?;
    let mut log = create_log(&lines)?;
    if !follow {
        return print_log(log);
    }
    loop {
        print_rows(log.take_ended_rows(), output)?;
        tokio::time::sleep(POLL_INTERVAL).await;
        lines.clear();
        reader.copy_pages(&mut lines).await.context("cannot follow the trace")?;
        add_lines(&mut log, &lines, output)?;
    }
}
