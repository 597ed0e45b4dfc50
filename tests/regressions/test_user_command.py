"""The signals and descendants of the command of `run`, with and without a controlling terminal."""

import fcntl
import os
import pty
import select
import shlex
import signal
import sys
import termios

import pytest

from harness.conditions import require_setup, wait_until
from harness.processes import (
    BINARY,
    is_running,
    kill_at_exit,
    list_process_tree,
    read_stat_fields,
    run_process,
    start_process,
)


@pytest.fixture(params=[False, True], ids=["no_terminal", "controlling_terminal"])
def start_session(request, stack):
    descriptors = pty.openpty()
    for descriptor in descriptors:
        stack.callback(os.close, descriptor)

    def set_terminal():
        if request.param:
            fcntl.ioctl(descriptors[1], termios.TIOCSCTTY, 0)

    def start_session(*command):
        """Returns `run` and the first line of its command."""
        command = [BINARY, "run", "--validators", 4, "--", *command]
        run = stack.enter_context(start_process(*command, start_new_session=True, preexec_fn=set_terminal))
        return run, require_setup(run.stdout.readline(), "the command did not start")

    return start_session


@pytest.mark.parametrize("send_signal", [os.kill, os.killpg])
@pytest.mark.parametrize("stop_signal", [signal.SIGINT, signal.SIGTERM])
def test_stop_signal_reaches_command_once(start_session, send_signal, stop_signal):
    source = f"""import signal
signals = [signal.{stop_signal.name}]
signal.pthread_sigmask(signal.SIG_BLOCK, signals)
print("ready", flush=True)
while True:
    print(signal.sigwait(signals).name, flush=True)"""
    run, _ = start_session(sys.executable, "-c", source)
    # While `run` is stopped, a forwarded signal cannot coalesce with that to the group.
    run.send_signal(signal.SIGSTOP)
    send_signal(run.pid, stop_signal)
    select.select([run.stdout], [], [], 0.3)
    run.send_signal(signal.SIGCONT)

    assert run.stdout.read().split() == [stop_signal.name]
    assert run.wait(30) == 128 + stop_signal


def test_sigkill_to_the_group_ends_detached_descendants(stack, start_session):
    run, line = start_session("sh", "-c", "(setsid sh -c 'sleep 600 & echo $!; wait' &); read line")
    stack.enter_context(kill_at_exit(int(line)))
    pids = [*list_process_tree(run.pid), int(line)]
    os.killpg(run.pid, signal.SIGKILL)
    assert wait_until(lambda: not any(map(is_running, pids)), 30)


def test_command_shares_group_despite_redirected_input(start_session):
    run, _ = start_session("bash", "-c", """echo ready; trap 'trap "" TERM; kill 0' EXIT; sleep 600 &""")
    assert run.wait(60) == 0


def test_stop_signal_reaches_children_of_wrapper_script(start_session):
    script = "(trap 'echo terminated' TERM; sleep 600 & echo ready; wait) & trap wait TERM; wait"
    run, _ = start_session("bash", "-c", script)
    run.terminate()
    assert run.stdout.read() == "terminated\n"


PROMPT_SOURCE = """import signal, sys
signal.signal(signal.SIGINT, lambda *_: print("command", "interrupted", flush=True))
for line in open("/dev/tty"):
    print("command read", line.strip(), flush=True)
    if line == "exit\\n":
        sys.exit()"""
RUN_PREFIX = shlex.join([str(BINARY), "run", "--validators", "4", "--"])
PROMPT_RUN = f"{RUN_PREFIX} {shlex.join([sys.executable, '-c', PROMPT_SOURCE])}"


class TerminalSession:
    """A bash script on its own controlling terminal."""

    def __init__(self, stack, script):
        self.controller, terminal = pty.openpty()
        self.output = ""
        streams = dict.fromkeys(["stdin", "stdout", "stderr"], terminal)
        # A background job inherits an ignored SIGINT, which bash cannot trap.
        stack.enter_context(
            start_process("env", "--default-signal", "setsid", "--ctty", "bash", "-c", script, **streams)
        )
        for descriptor in (self.controller, terminal):
            stack.callback(os.close, descriptor)

    def assert_response(self, input_text, expected_text):
        os.write(self.controller, input_text.encode())
        while expected_text not in self.output:
            assert select.select([self.controller], [], [], 60)[0], f"{expected_text!r} is not in {self.output!r}"
            self.output += os.read(self.controller, 4_096).decode(errors="replace")


def test_calling_script_gets_the_terminal_back(stack):
    session = TerminalSession(stack, f'{PROMPT_RUN} </dev/null; code=$?; read line; echo "script read $line, $code"')
    session.assert_response("exit\nnext\n", "script read next, 0")


def test_ctrl_c_after_a_prompt_reaches_the_command_and_the_calling_script_once(stack):
    session = TerminalSession(stack, f'trap "echo script interrupted" INT; {PROMPT_RUN} </dev/null; echo "code $?"')
    session.assert_response("first\n", "command read first")
    session.assert_response("\x03", "code 130")
    assert [session.output.count(f"{name} interrupted") for name in ("command", "script")] == [1, 1]


def test_ctrl_z_after_a_prompt_stops_the_job(stack):
    session = TerminalSession(stack, f'set -m; {PROMPT_RUN} </dev/null; echo "code $?"; read line; fg; echo "code $?"')
    session.assert_response("first\n", "command read first")
    session.assert_response("\x1a", f"code {128 + signal.SIGTSTP}")
    session.assert_response("shell\nexit\n", "code 0")
    assert "command read shell" not in session.output


def test_prompt_of_background_job_waits_for_the_foreground(stack):
    session = TerminalSession(stack, f'set -m; {PROMPT_RUN} </dev/null & wait $!; echo "code $?"; fg; echo "code $?"')
    session.assert_response("", f"code {128 + signal.SIGTTIN}")
    session.assert_response("exit\n", "code 0")


def build_script_run(script):
    return f"{RUN_PREFIX} bash -c {shlex.quote(script)} </dev/null"


@pytest.mark.parametrize("signal_name", ["TERM", "USR2", "INT"])
def test_ctrl_c_after_group_signal_passes(stack, signal_name):
    cleanup = f"trap '' {signal_name}; kill -{signal_name} 0; sleep 0.5"
    run = build_script_run(f"stty echo </dev/tty; {cleanup}; trap 'exit 0' INT; echo phase two; read line </dev/tty")
    session = TerminalSession(stack, f'trap "echo script interrupted" INT; {run}; echo "code $? returned"')
    session.assert_response("", "phase two")
    session.assert_response("\x03", " returned")
    assert "code 130 returned" in session.output
    assert "script interrupted" in session.output


@pytest.mark.parametrize("signal_name", ["HUP", "INT", "QUIT"])
def test_group_signal_after_prompt_interrupts_run(stack, signal_name):
    run = build_script_run(f"stty echo </dev/tty; trap '' {signal_name}; kill -{signal_name} 0")
    session = TerminalSession(stack, f'trap "echo script signaled" {signal_name}; {run}; echo "code $? returned"')
    session.assert_response("", " returned")
    assert "code 0 returned" in session.output
    assert "script signaled" not in session.output


def test_parallel_runs_stop_foreground_job(stack, tmp_path):
    """Each command ends only after the other has configured the terminal."""
    script = "stty echo </dev/tty; touch {}; until [ -e {} ]; do sleep 0.1; done"
    job = f"{build_script_run(script.format('a', 'b'))} & {build_script_run(script.format('b', 'a'))} && wait $!"
    session = TerminalSession(stack, f'cd {tmp_path}; set -m; sh -c {shlex.quote(job)}; echo "code $? returned"')
    session.assert_response("", " returned")
    assert "code 0 returned" in session.output


def test_ctrl_z_leaves_command_running(stack, tmp_path):
    os.mkfifo(tmp_path / "fifo")
    run = build_script_run("echo $$ >pid; echo command started; read line <fifo")
    session = TerminalSession(stack, f'cd {tmp_path}; set -m; {run}; echo "code $?"; read line; fg; echo "code $?"')
    session.assert_response("", "command started")
    session.assert_response("\x1a", f"code {128 + signal.SIGTSTP}")
    pid = int((tmp_path / "pid").read_text())
    assert wait_until(lambda: read_stat_fields(pid)[0] == "T", 30)
    assert not wait_until(lambda: read_stat_fields(pid)[0] != "T", 1)
    with (tmp_path / "fifo").open("r+b", buffering=0) as fifo:
        fifo.write(b"\n")
        session.assert_response("\n", "code 0")


def test_run_hangs_if_command_ignores_terminal_signals(stack, tmp_path):
    started_path, read_path = tmp_path / "started", tmp_path / "read"
    read_terminal = "env --default-signal=TTIN,TTOU head -n 1 /dev/tty"
    script = f"trap '' TTIN TTOU; touch {started_path}; {read_terminal} && touch {read_path}"
    TerminalSession(stack, f"exec {build_script_run(script)}").assert_response("line\n", "")
    require_setup(wait_until(started_path.exists, 60), "the command did not start")
    assert wait_until(read_path.exists, 10), "the child that reads the terminal stays stopped"


def test_multiline_command_hides_verdict():
    errors = run_process(BINARY, "run", "--validators", 4, "--", "sh", "-c", "true\nexit 5\n").stderr
    assert errors.endswith(" -- sh -c 'true\nexit 5\n'\nwildgate: run failed; repeat it with the command above\n")
