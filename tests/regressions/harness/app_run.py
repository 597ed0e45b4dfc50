"""A `wildgate run` whose app is the test itself."""

import json
from pathlib import Path

from harness.conditions import require_setup
from harness.network import Network
from harness.processes import BINARY, start_process
from harness.verdicts import get_verdicts


class AppRun(Network):
    def __init__(self, stack, directory, scenario, options):
        scenario_path, self.error_path = directory / "scenario.toml", directory / "run.stderr"
        scenario_path.write_text("validators = 4\n" + scenario)
        app_command = ["sh", "-c", 'echo "$WILDGATE_DATA_DIR"; read exit_code; exit "$exit_code"']
        command = [BINARY, "run", "--json", "--scenario", scenario_path, *options, "--", *app_command]
        with self.error_path.open("w") as error_file:
            self.process = stack.enter_context(start_process(*command, stderr=error_file, cwd=directory))
        super().__init__(Path(require_setup(self.process.stdout.readline().strip(), self.error_path.read_text())))
        self.read_descriptor()

    def exit_app(self, exit_code=0):
        """Returns the standard output of `run`."""
        return self.process.communicate(f"{exit_code}\n", timeout=120)[0]

    def finish_run(self):
        """Returns the report of `run`."""
        report = json.loads(require_setup(self.exit_app(), self.error_path.read_text()))
        require_setup(report["command_exit_code"] == 0, f"the command failed: {self.error_path.read_text()}")
        return report

    def assert_no_finding(self, *suspected_names):
        """Ends the run, which may have only the suspected findings `suspected_names`, and returns its report."""
        report = self.finish_run()
        unexpected_names = get_verdicts(report).keys() - {f"suspected {name}" for name in suspected_names}
        assert not unexpected_names, report["findings"] + report["suspected_findings"]
        return report
