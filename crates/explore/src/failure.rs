//! What went wrong in a run, in a form that is equal for the runs with one probable cause.

use std::collections::HashSet;
use std::sync::LazyLock;

use regex_lite::Regex;

const MAX_MESSAGE_CHARACTERS: usize = 200;
/// Starts the lines that the TypeScript SDK appends to an error's message. They differ in every run, and `node --test`
/// joins them with the first line.
const SDK_DIAGNOSTICS_PREFIX: &str = "wildgate network: ";
/// Precedes the traceback of an exception that is raised `from` the previous one.
const PYTHON_CAUSE_PREFIX: &str = "The above exception was the direct cause";

fn compile_pattern(pattern: &str) -> Regex {
    Regex::new(pattern).expect("the tests use every pattern")
}

/// Values differ between tests and runs, so only a message's words identify its group.
static VALUE_PATTERN: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern(r#"\[.*\]|\{.*\}|'[^']*'|"[^"]*"|[0-9a-f-]{8,}|[+-]?\d[\d.]*"#));
/// It must not match source code in a traceback, such as `timeout=5`.
static TIMEOUT_PATTERN: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"(?i)timed[ -]?out|time-?out ?(error|exception|expired|exceeded|of |after |waiting |[>(]\s*>?\d)|\btimeout:|\btimeout\s*$|deadline ?(has )?(exceeded|elapsed|passed)|(not|never|no) .*\b(within|in time)\b",
    )
});
static EXCEPTION_PATTERN: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"^(E\s+)?(Unhandled exception\. )?([\w.]*(Error|Exception|Failure)\b|thread .* panicked)|^E\s+assert ",
    )
});
static ASSERTION_PATTERN: LazyLock<Regex> = LazyLock::new(|| compile_pattern(r"^(E\s+)?\S*[Aa]ssert"));
static ERROR_PATTERN: LazyLock<Regex> = LazyLock::new(|| compile_pattern(r"(?i)fail|error|expected|not ok"));

/// In the order in which they explain a run best.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Group {
    /// A promise of the network, by the name of its check.
    BrokenPromise(String),
    /// A proven finding, by its name.
    Finding(String),
    /// A failure message without its values.
    Message(String),
    ExitCode(i32),
    /// A test has timed out, or the command has hung.
    Timeout,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Failure {
    pub group: Group,
    /// One line, with the values of this run.
    pub message: String,
    /// The name in the JUnit file.
    pub test: Option<String>,
}

fn remove_values(line: &str) -> String {
    VALUE_PATTERN.replace_all(line, "_").into_owned()
}

impl Failure {
    pub fn new(group: Group, message: impl Into<String>) -> Self {
        Self { group, message: message.into(), test: None }
    }

    fn from_message(text: &str, test: Option<String>) -> Self {
        let text = text.split_once(SDK_DIAGNOSTICS_PREFIX).map_or(text, |(message, _)| message);
        let line = text.lines().map(str::trim).find(|line| !line.is_empty()).unwrap_or("the test failed");
        let message: String =
            line.chars().filter(|character| !character.is_control()).take(MAX_MESSAGE_CHARACTERS).collect();
        let group = if TIMEOUT_PATTERN.is_match(line) {
            Group::Timeout
        } else {
            Group::Message(remove_values(&message))
        };
        Self { group, message, test }
    }
}

/// The failed tests, fastest first. A file that is not XML has none, as when its runner was killed.
pub fn parse_junit(text: &str) -> Vec<Failure> {
    let Ok(document) = roxmltree::Document::parse(text) else { return Vec::new() };
    let mut failures = Vec::new();
    for case in document.descendants().filter(|node| node.has_tag_name("testcase")) {
        let Some(result) =
            case.children().find(|node| node.has_tag_name("failure") || node.has_tag_name("error"))
        else {
            continue;
        };
        let message = result.attribute("message").or(result.text()).unwrap_or_default();
        let duration_s: f64 = case.attribute("time").and_then(|time| time.parse().ok()).unwrap_or_default();
        failures.push((duration_s, Failure::from_message(message, case.attribute("name").map(String::from))));
    }
    failures.sort_by(|left, right| left.0.total_cmp(&right.0));
    failures.into_iter().map(|(_, failure)| failure).collect()
}

/// The indexes of the lines with an exception that is no timeout, is not raised from one, and does not continue the
/// message of one, as pytest's `E assert False` does.
fn list_other_exceptions(lines: &[&str]) -> Vec<usize> {
    let is_pytest_message = |line: &&str| line.split_whitespace().next() == Some("E");
    let (mut indexes, mut follows_timeout, mut has_timeout_cause) = (Vec::new(), false, false);
    for (index, line) in lines.iter().enumerate() {
        let is_continuation = index > 0 && lines[index - 1..=index].iter().all(is_pytest_message);
        if line.starts_with(PYTHON_CAUSE_PREFIX) {
            has_timeout_cause = follows_timeout;
        } else if EXCEPTION_PATTERN.is_match(line) && !(is_continuation && follows_timeout) {
            follows_timeout = std::mem::take(&mut has_timeout_cause) || TIMEOUT_PATTERN.is_match(line);
            indexes.extend((!follows_timeout).then_some(index));
        } else {
            follows_timeout |= TIMEOUT_PATTERN.is_match(line);
        }
    }
    indexes
}

/// The lines that a passing run prints, which explain no failure.
#[derive(Default)]
pub struct KnownOutput(HashSet<String>);

impl KnownOutput {
    pub fn new(output: &str) -> Self {
        Self(strip_ansi_escapes::strip_str(output).lines().map(|line| remove_values(line.trim())).collect())
    }

    /// The failure of a command without a JUnit file. A line about a timeout may be the log of a retry, so it is the
    /// failure only if no assertion has failed and no other exception follows it.
    pub fn find_failure(&self, output: &str, exit_code: i32) -> Failure {
        let output = strip_ansi_escapes::strip_str(output);
        let lines = output.lines().map(str::trim).filter(|line| !self.0.contains(&remove_values(line)));
        let lines = Vec::from_iter(lines);
        let exception_indexes = list_other_exceptions(&lines);
        let last_timeout_index = lines.iter().rposition(|line| TIMEOUT_PATTERN.is_match(line));
        let line = (exception_indexes.iter().find(|index| ASSERTION_PATTERN.is_match(lines[**index])))
            .or_else(|| exception_indexes.iter().find(|index| Some(**index) > last_timeout_index))
            .map(|index| &lines[*index])
            .or_else(|| lines.iter().find(|line| TIMEOUT_PATTERN.is_match(line)))
            .or_else(|| lines.iter().find(|line| ERROR_PATTERN.is_match(line)));
        match line {
            Some(line) => Failure::from_message(line, None),
            None => {
                Failure::new(Group::ExitCode(exit_code), format!("the command exited with code {exit_code}"))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeouts_of_common_runners_are_recognized_and_source_code_is_not() {
        for (line, is_timeout) in [
            ("Error: Test timed out in 5000ms.", true),
            ("Failed: Timeout (>5.0s) from pytest-timeout.", true),
            ("Failed: Timeout >5.0s", true),
            ("thrown: \"Exceeded timeout of 5000 ms for a test.", true),
            ("System.TimeoutException: The operation has failed", true),
            ("context deadline exceeded", true),
            ("AssertionError: the display did not show 3 bets within 5 s", true),
            ("draw = client.wait_for_draw(position, timeout_s=5)", false),
            ("response = urlopen(request, timeout=2)", false),
            ("AssertionError: expected 3 to be 2", false),
        ] {
            assert_eq!(Failure::from_message(line, None).group == Group::Timeout, is_timeout, "{line}");
        }
    }

    #[test]
    fn junit_failures_with_other_values_share_a_group() {
        let failures = parse_junit(
            r#"<testsuite><testcase name="passes"/>
               <testcase name="slow" time="2"><failure message="expected [1, 1] to equal [1]&#10;details"/></testcase>
               <testcase name="fast" time="0.5"><error>expected [2, 3, 3] to equal [2, 3]</error></testcase></testsuite>"#,
        );
        assert_eq!(
            Vec::from_iter(failures.iter().map(|failure| failure.test.as_deref().unwrap())),
            ["fast", "slow"]
        );
        assert_eq!(failures[0].group, failures[1].group);
        assert_eq!(parse_junit("<testsuite><testcase"), []);
    }

    #[test]
    fn sdk_diagnostics_are_not_part_of_a_junit_message_without_line_breaks() {
        let failures = parse_junit(
            r#"<testsuite><testcase name="a"><failure message="2 !== 1wildgate network: seed 1, lose_response"/></testcase>
               <testcase name="b"><failure message="3 !== 1wildgate network: seed 2, save_late"/></testcase></testsuite>"#,
        );
        assert_eq!((failures[0].message.as_str(), &failures[0].group), ("2 !== 1", &failures[1].group));
    }

    #[test]
    fn logged_timeout_does_not_hide_an_exception() {
        for (output, expected) in [
            ("request timed out\nAssertionError: charged twice", "AssertionError: charged twice"),
            ("AssertionError: charged twice\nTimeoutError: other test", "AssertionError: charged twice"),
            ("TimeoutError: retrying\nKeyError: 'ana'", "KeyError: 'ana'"),
            ("Error: fetch failed\nError: Test timed out\n1 test failed", "Error: Test timed out"),
        ] {
            assert_eq!(KnownOutput::default().find_failure(output, 1).message, expected);
        }
    }

    #[test]
    fn exception_that_only_reports_a_timeout_is_a_timeout() {
        let cause = "\n\nThe above exception was the direct cause of the following exception:\n\n";
        for (output, is_timeout) in [
            ("E   AssertionError: no receipt within 3 s\nE   assert False".into(), true),
            ("E   AssertionError: no receipt within 3 s\n__ test_b __\nE   assert 1 == 2".into(), false),
            (format!("TimeoutError{cause}RuntimeError: no bet"), true),
            (
                format!("httpx.ReadTimeout: timed out{cause}OSError: no response{cause}RuntimeError: no bet"),
                true,
            ),
            (format!("TimeoutError{cause}RuntimeError: no bet\nKeyError: 'ana'"), false),
            (format!("request timed out\nKeyError: 'ana'{cause}RuntimeError: no bet"), false),
        ] {
            let failure = KnownOutput::default().find_failure(&output, 1);
            assert_eq!(failure.group == Group::Timeout, is_timeout, "{output}");
        }
    }

    #[test]
    fn output_is_explained_by_a_line_that_the_passing_run_lacks() {
        let known = KnownOutput::new("\x1b[31mValueError: expected in test 1\x1b[0m\n0 failed");
        let find_message = |output| known.find_failure(output, 3).message;
        assert_eq!(
            find_message("ValueError: expected in test 2\nFAIL table\nE   assert 2 == 1"),
            "E   assert 2 == 1"
        );
        assert_eq!(find_message("FAIL table\n1 failed"), "FAIL table");
        assert_eq!(find_message("1 failed"), "the command exited with code 3");
    }
}
