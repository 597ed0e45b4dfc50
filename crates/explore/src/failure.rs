//! What went wrong in a run, in a form that is equal for the runs with one probable cause.

use std::collections::HashSet;
use std::sync::LazyLock;

use regex_lite::Regex;

const MAX_MESSAGE_CHARACTERS: usize = 200;
/// Starts the lines that the TypeScript SDK appends to an error's message. They differ in every run, and `node --test`
/// joins them with the first line.
const SDK_DIAGNOSTICS_PREFIX: &str = "wildgate network: ";
/// `node --test` reports only this for the tests of a suite that has timed out, and also of one whose hook has failed.
const CANCELLED_TEST_MESSAGE: &str = "test did not finish before its parent";

fn compile_pattern(pattern: &str) -> Regex {
    Regex::new(pattern).expect("the tests use every pattern")
}

/// Values differ between tests and runs, so only a message's words identify its group.
static VALUE_PATTERN: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern(r#"\[.*\]|\{.*\}|'[^']*'|"[^"]*"|[0-9a-f-]{8,}|[+-]?\d[\d.]*"#));
static QUOTE_PATTERN: LazyLock<Regex> = LazyLock::new(|| compile_pattern(r#"\B'[^']*'\B|"[^"]*""#));
/// It must not match source code in a traceback, such as `timeout=5`.
static TIMEOUT_PATTERN: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"(?i)timed[ -]?out|time-?out ?(error|exception|expired|exceeded|of |after |waiting |[>(]\s*>?\d)|\btimeout:|\btimeout\s*$|deadline ?(has )?(exceeded|elapsed|passed)|(not|never|no) .*\b(within|in time)\b",
    )
});
static ASSERTION_PATTERN: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern(r"(?i)assert|\bexpect(ed\b|\()"));
/// The only form in which an assertion establishes a timeout. Any other may be among the values that it compares.
static DEADLINE_PATTERN: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"(?i)(not|never|no) .*\b(within [\d.]+ ?(m?s|(milli)?sec(ond)?s?|min(ute)?s?)|in time)\b",
    )
});
static EXCEPTION_PATTERN: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"^(E\s+)?(Unhandled exception\. )?([\w.]*(Error|Exception|Failure)\b|thread .* panicked)|^E\s+assert ",
    )
});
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
    /// A text that mentions a timeout, but does not establish that the timeout was the failure. It has the message
    /// without its values.
    PossibleTimeout(String),
}

impl Group {
    pub fn may_be_timeout(&self) -> bool {
        matches!(self, Self::Timeout | Self::PossibleTimeout(_))
    }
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

fn remove_quotes(line: &str) -> String {
    QUOTE_PATTERN.replace_all(line, "_").into_owned()
}

impl Failure {
    pub fn new(group: Group, message: impl Into<String>) -> Self {
        Self { group, message: message.into(), test: None }
    }

    /// `error_type` is the name of the error's class, if `text` lacks it.
    fn from_message(text: &str, error_type: Option<&str>) -> Self {
        let text = text.split_once(SDK_DIAGNOSTICS_PREFIX).map_or(text, |(message, _)| message);
        let line = text.lines().map(str::trim).find(|line| !line.is_empty()).unwrap_or("the test failed");
        let message: String =
            line.chars().filter(|character| !character.is_control()).take(MAX_MESSAGE_CHARACTERS).collect();
        let line = format!("{} {line}", error_type.unwrap_or_default());
        let certain_pattern =
            if ASSERTION_PATTERN.is_match(&line) { &DEADLINE_PATTERN } else { &TIMEOUT_PATTERN };
        // A message may quote a value such as 'timed out'.
        let group = match [TIMEOUT_PATTERN.is_match(&line), certain_pattern.is_match(&remove_quotes(&line))] {
            [true, true] => Group::Timeout,
            [false, _] if !line.contains(CANCELLED_TEST_MESSAGE) => Group::Message(remove_values(&message)),
            _ => Group::PossibleTimeout(remove_values(&message)),
        };
        Self::new(group, message)
    }
}

/// Of a JUnit file's `failure` or `error`. `node --test` wraps each error, and names its class only in the text.
fn find_error_type<'a>(result: roxmltree::Node<'a, '_>) -> Option<&'a str> {
    match result.attribute("type")? {
        "testCodeFailure" => result.text()?.split_once("\n  cause: ")?.1.split([':', '\n']).next(),
        error_type => Some(error_type),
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
        let test = case.attribute("name").map(String::from);
        failures
            .push((duration_s, Failure { test, ..Failure::from_message(message, find_error_type(result)) }));
    }
    failures.sort_by(|left, right| left.0.total_cmp(&right.0));
    failures.into_iter().map(|(_, failure)| failure).collect()
}

/// The lines that a passing run prints, which explain no failure.
#[derive(Default)]
pub struct KnownOutput {
    lines_without_values: HashSet<String>,
    /// With their values, since `0 failed` says something else than `1 failed`.
    error_lines: HashSet<String>,
}

impl KnownOutput {
    pub fn new(output: &str) -> Self {
        let output = strip_ansi_escapes::strip_str(output);
        let lines = output.lines().map(str::trim);
        Self {
            lines_without_values: lines.clone().map(remove_values).collect(),
            error_lines: lines.filter(|line| ERROR_PATTERN.is_match(line)).map(String::from).collect(),
        }
    }

    /// The failure of a command without a JUnit file. A line about a timeout may be the log of a retry, and another error
    /// may only report a timeout. So a timeout is established only if it ends the output and is its only error.
    pub fn find_failure(&self, output: &str, exit_code: i32) -> Failure {
        let output = strip_ansi_escapes::strip_str(output);
        let is_new =
            |line: &&str| !line.is_empty() && !self.lines_without_values.contains(&remove_values(line));
        let is_changed_error = |line: &&str| {
            ERROR_PATTERN.is_match(line)
                && !TIMEOUT_PATTERN.is_match(line)
                && !self.error_lines.contains(*line)
        };
        let lines = Vec::from_iter(output.lines().map(str::trim).filter(is_new));
        let (timeout_lines, other_lines): (Vec<&str>, Vec<&str>) =
            lines.iter().partition(|line| TIMEOUT_PATTERN.is_match(line));
        let error_line = [&EXCEPTION_PATTERN, &ERROR_PATTERN]
            .into_iter()
            .find_map(|pattern| other_lines.iter().find(|line| pattern.is_match(line)));
        let changed_line =
            timeout_lines.first().and_then(|_| output.lines().map(str::trim).find(is_changed_error));
        let error_line = error_line.or(changed_line.as_ref());
        match (timeout_lines.last(), error_line) {
            (None, None) => {
                Failure::new(Group::ExitCode(exit_code), format!("the command exited with code {exit_code}"))
            }
            (None, Some(line)) => Failure::from_message(line, None),
            (Some(line), None) if lines.last() == Some(line) => Failure::from_message(line, None),
            (Some(line), _) => {
                let message = Failure::from_message(error_line.unwrap_or(line), None).message;
                Failure::new(Group::PossibleTimeout(remove_values(&message)), message)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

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

    /// Every sequence of up to four lines.
    #[test]
    fn output_that_mentions_a_timeout_establishes_no_other_failure_and_hides_none() {
        let timeouts = ["request timed out, retrying", "TimeoutError"];
        let errors = ["FAIL: charged twice", "AssertionError: 2 != 1", "subprocess.CalledProcessError: 1"];
        let lines = [&timeouts[..], &errors, &["charged twice", ""]].concat();
        for lines in itertools::repeat_n(lines, 4).multi_cartesian_product() {
            let group = KnownOutput::default().find_failure(&lines.join("\n"), 1).group;
            assert_eq!(group.may_be_timeout(), lines.iter().any(|line| timeouts.contains(line)), "{lines:?}");
            let last_line = lines.iter().rfind(|line| !line.is_empty());
            let is_established = last_line.is_some_and(|line| timeouts.contains(line))
                && !lines.iter().any(|line| errors.contains(line));
            assert_eq!(group == Group::Timeout, is_established, "{lines:?}");
        }
    }

    #[test]
    fn assertion_that_mentions_a_timeout_does_not_establish_one() {
        for line in [
            "assert <Reply.TIMEOUT: 2> == <Reply.ACCEPTED: 1>",
            "E   AssertionError: charged twice after a timeout",
            "AssertionError: the stake is not within the limits",
            "expected { timedOut: true } to deeply equal { timeout: 30 }",
            "Assert.Equal() Failure: TimedOut",
        ] {
            assert!(matches!(Failure::from_message(line, None).group, Group::PossibleTimeout(_)), "{line}");
        }
    }

    #[test]
    fn class_of_a_junit_failure_counts_as_a_part_of_its_message() {
        let possible_timeout = Group::PossibleTimeout("twice after a timeout".into());
        for (error_type, message, cause, group) in [
            ("TimeoutError", "the draw still waits", "", Group::Timeout),
            ("testCodeFailure", "the draw still waits", "Error [TimeoutError]", Group::Timeout),
            (
                "testCodeFailure",
                "the draw still waits",
                "Error",
                Group::Message("the draw still waits".into()),
            ),
            ("testTimeoutFailure", "test timed out after 5ms", "", Group::Timeout),
            ("AssertionError", "twice after a timeout", "", possible_timeout.clone()),
            ("testCodeFailure", "twice after a timeout", "AssertionError [ERR_ASSERTION]", possible_timeout),
        ] {
            let result = format!(
                "<failure type='{error_type}' message='{message}'>\n  cause: {cause}: {message}</failure>"
            );
            let failures = parse_junit(&format!("<testcase>{result}</testcase>"));
            assert_eq!((failures[0].message.as_str(), &failures[0].group), (message, &group), "{result}");
        }
    }

    #[test]
    fn quoted_timeout_is_not_established() {
        let get_group = |line| Failure::from_message(line, None).group;
        assert!(matches!(get_group("assert 'timed out' == 'paid'"), Group::PossibleTimeout(_)));
        assert_eq!(get_group("the table's test timed out in the dealer's turn"), Group::Timeout);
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
        assert_eq!(find_message("timed out\n1 failed"), "1 failed");
        assert_eq!(known.find_failure("timed out\n0 failed", 3).group, Group::Timeout);
    }
}
