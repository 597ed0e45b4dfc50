"""The signals and descendants of the command of `run`, with and without a controlling terminal."""

import fcntl
import os
import pty
import select
import signal
import sys
import termios

import pytest

from harness.conditions import require_setup, wait_until
from harness.processes import BINARY, is_running, kill_at_exit, list_process_tree, start_process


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
