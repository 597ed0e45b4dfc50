//! Builds the `wildgate run` of the user's command, and the command line that repeats it.

use std::ffi::OsString;
use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

use crate::ExploreOptions;
use crate::run_result::{JUNIT_FILE_NAME, OUTPUT_FILE_NAME, RUN_LOG_NAME};

/// Returns a command of the `wildgate` binary that gets SIGTERM if this process is killed.
pub type CommandFactory = fn() -> Command;

const JUNIT_PLACEHOLDER: &str = "{junit}";

pub struct TestCommand {
    command: Vec<OsString>,
    test_selection: Vec<String>,
    create_command: CommandFactory,
    port: Option<u16>,
}

impl TestCommand {
    pub fn new(
        options: &ExploreOptions,
        command: Vec<OsString>,
        create_command: CommandFactory,
    ) -> Result<Self> {
        let selection = options.select_test.as_deref();
        let test_selection =
            shlex::split(selection.unwrap_or_default()).context("--select-test has an unclosed quote")?;
        ensure!(
            selection.is_none_or(|text| text.contains("{test}")),
            "--select-test lacks {{test}}, as in '-k {{test}}'"
        );
        Ok(Self { command, test_selection, create_command, port: options.network.port })
    }

    pub fn can_select_test(&self) -> bool {
        !self.test_selection.is_empty()
    }

    /// The user's command, with `junit_path` for its placeholder and the arguments that select `test`.
    fn build_test_command(&self, junit_path: &Path, test: Option<&str>) -> Vec<OsString> {
        let replace_junit = |word: &OsString| match word.to_str() {
            Some(text) => text.replace(JUNIT_PLACEHOLDER, &junit_path.to_string_lossy()).into(),
            None => word.clone(),
        };
        // A JUnit name may start with those of its enclosing suites, which a runner's filter does not take.
        let name = test.and_then(|test| test.rsplit(" > ").next());
        let selection = name
            .into_iter()
            .flat_map(|name| self.test_selection.iter().map(move |word| word.replace("{test}", name).into()));
        self.command.iter().map(replace_junit).chain(selection).collect()
    }

    pub fn format_repeat_command(&self, scenario_path: &str, test: Option<&str>) -> Result<String> {
        let test_command = self.build_test_command(Path::new(JUNIT_FILE_NAME), test);
        let test_words = Vec::from_iter(test_command.iter().map(|word| word.to_string_lossy()));
        let port_option = self.port.map(|port| format!("--port={port}"));
        let run_words = ["wildgate", "run", "--scenario", scenario_path, "--fail-on-findings"];
        let run_words = run_words.into_iter().chain(port_option.as_deref()).chain(["--"]);
        Ok(shlex::try_join(run_words.chain(test_words.iter().map(AsRef::as_ref)))?)
    }

    pub fn build_run_command(
        &self,
        scenario_text: &str,
        test: Option<&str>,
        directory: &Path,
    ) -> Result<Command> {
        let (scenario_path, junit_path) = (directory.join("scenario.toml"), directory.join(JUNIT_FILE_NAME));
        std::fs::write(&scenario_path, scenario_text)?;
        // pytest needs no placeholder. An option on its command line takes precedence over this one.
        let mut pytest_options = std::env::var_os("PYTEST_ADDOPTS").unwrap_or_default();
        pytest_options.push(format!(" --junitxml={}", shlex::try_quote(&junit_path.to_string_lossy())?));
        let mut command = (self.create_command)();
        command.arg("run").arg("--scenario").arg(scenario_path).arg("--report-dir").arg(directory);
        command.args(self.port.map(|port| format!("--port={port}")));
        command.arg("--repeat-command").arg(self.format_repeat_command("failure-N.toml", test)?);
        command
            .args(["--", "sh", "-c", r#"exec "$@" 2>&1"#, "sh"])
            .args(self.build_test_command(&junit_path, test));
        command.env("PYTEST_ADDOPTS", pytest_options).env_remove("WILDGATE_DATA_DIR");
        command.stdout(File::create(directory.join(OUTPUT_FILE_NAME))?);
        command.stderr(File::create(directory.join(RUN_LOG_NAME))?);
        // In a group of its own, a Ctrl-C does not look like a failure of the app.
        command.stdin(Stdio::null()).process_group(0);
        Ok(command)
    }
}
