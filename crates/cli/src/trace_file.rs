//! Fetches a network's trace, for `wildgate trace` and for the reports of `wildgate run`.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;

use anyhow::{Context, Result};
use wildgate_control::ControlClient;
use wildgate_report::{FailedTest, RequestLog, TRACE_FILE_NAME, TracedTest};
use wildgate_trace::{Event, read_json_lines};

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

pub fn list_tests(input: impl BufRead) -> Result<Vec<TracedTest>> {
    let tests = read_json_lines(input).map(|result| result.map(|(_, entry)| TracedTest::parse_entry(&entry)));
    Ok(tests.filter_map(Result::transpose).collect::<Result<_, _>>()?)
}

/// Writes `trace.jsonl`, and returns the first failed tests with their requests.
pub async fn write_trace_file(
    control: &ControlClient,
    report_directory: &Path,
    may_have_failed_test: bool,
) -> Result<Vec<FailedTest>> {
    let path = report_directory.join(TRACE_FILE_NAME);
    let write_file = async { TraceReader::new(control).copy_pages(&mut File::create(&path)?).await };
    write_file.await.with_context(|| format!("cannot write {}", path.display()))?;
    let open_file = || File::open(&path).map(BufReader::new);
    let tests = if may_have_failed_test { list_tests(open_file()?)? } else { Vec::new() };
    let tests = tests.into_iter().filter(|test| test.is_failed).take(MAX_FAILED_TEST_COUNT);
    let mut logs = Vec::from_iter(tests.map(|test| (test.name.clone(), RequestLog::new(None, vec![test]))));
    if !logs.is_empty() {
        for result in read_json_lines(open_file()?) {
            let (_, entry) = result?;
            logs.iter_mut().for_each(|(_, log)| _ = log.add_entry(&entry));
        }
    }
    Ok(logs.into_iter().map(|(name, log)| FailedTest { name, rows: log.into_rows() }).collect())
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
