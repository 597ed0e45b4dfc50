//! Fetches a network's trace, for `wildgate trace` and for the reports of `wildgate run`.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use wildgate_control::ControlClient;
use wildgate_report::{FailedTest, RequestLog, TRACE_FILE_NAME, TraceExcerpt};
use wildgate_trace::{Event, TestRun, read_json_lines};

/// `report.html` has the requests of this many.
const MAX_FAILED_TEST_COUNT: usize = 20;

pub struct TraceReader<'a> {
    control: &'a ControlClient,
    offset: Option<u64>,
}

impl<'a> TraceReader<'a> {
    pub fn new(control: &'a ControlClient) -> Self {
        Self { control, offset: None }
    }

    /// Continues up to the present end of the trace, although the app may keep extending it.
    pub async fn copy_pages(&mut self, output: &mut impl Write) -> Result<()> {
        let (_, end_offset) = self.control.read_trace(Some(u64::MAX)).await?;
        while self.offset.is_none_or(|offset| offset < end_offset) {
            let (lines, offset) = self.control.read_trace(self.offset).await?;
            output.write_all(&lines)?;
            self.offset = Some(if lines.is_empty() { offset.max(end_offset) } else { offset });
        }
        Ok(())
    }
}

pub fn list_tests(input: impl BufRead) -> Result<Vec<TestRun>> {
    let tests = read_json_lines(input)
        .map(|result| result.map(|(_, entry)| TestRun::parse_event(&entry.event, entry.time_us)));
    Ok(tests.filter_map(Result::transpose).collect::<Result<_, _>>()?)
}

/// The trace's time at the Unix time `unix_ms`, by its first reading of the wall clock.
fn convert_unix_time(input: impl BufRead, unix_ms: u64) -> Option<u64> {
    read_json_lines(input).map_while(Result::ok).find_map(|(_, entry)| match entry.event {
        Event::Clock { unix_ms: reading_ms } => {
            entry.time_us.saturating_add(unix_ms * 1_000).checked_sub(reading_ms * 1_000)
        }
        _ => None,
    })
}

/// Writes `trace.jsonl`, and returns what the report needs from it.
pub async fn write_trace_file(
    control: &ControlClient,
    report_directory: &Path,
    may_have_failed_test: bool,
    ready_unix_ms: Option<u64>,
) -> Result<TraceExcerpt> {
    let path = report_directory.join(TRACE_FILE_NAME);
    let write_file = async { TraceReader::new(control).copy_pages(&mut File::create(&path)?).await };
    write_file.await.with_context(|| format!("cannot write {}", path.display()))?;
    let open_file = || File::open(&path).map(BufReader::new);
    let ready_us = ready_unix_ms.and_then(|unix_ms| convert_unix_time(open_file().ok()?, unix_ms));
    let tests = Arc::<[_]>::from(if may_have_failed_test { list_tests(open_file()?)? } else { Vec::new() });
    let create_log = |test: &TestRun| {
        (test.name.clone(), RequestLog::new(None, vec![test.clone()], tests.clone()).with_origin(ready_us))
    };
    let failed_tests = tests.iter().filter(|test| test.is_failed).take(MAX_FAILED_TEST_COUNT);
    let mut logs = Vec::from_iter(failed_tests.map(create_log));
    if !logs.is_empty() {
        for result in read_json_lines(open_file()?) {
            let (_, entry) = result?;
            logs.iter_mut().for_each(|(_, log)| _ = log.add_entry(&entry));
        }
    }
    let failed_tests = logs.into_iter().map(|(name, log)| FailedTest { name, rows: log.into_rows() });
    Ok(TraceExcerpt { ready_us, failed_tests: failed_tests.collect() })
}

/// Whether a page, a stream, a draw or a proof has served the app a part of the log.
pub async fn has_served_read(control: &ControlClient) -> Result<bool> {
    let mut lines = Vec::new();
    TraceReader::new(control).copy_pages(&mut lines).await?;
    Ok(read_json_lines(&lines[..]).flatten().any(|(_, entry)| match entry.event {
        Event::Response(response) => response.positions.is_some_and(|positions| !positions.is_empty()),
        Event::Events { positions, .. } => !positions.is_empty(),
        _ => false,
    }))
}
