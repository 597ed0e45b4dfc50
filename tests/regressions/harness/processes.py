"""Child processes and their state."""

import contextlib
import json
import os
import re
import signal
import subprocess
from pathlib import Path

import pytest

from harness.conditions import require_setup, wait_until

REPOSITORY = Path(__file__).resolve().parents[3]
BINARY = Path(os.environ.get("WILDGATE_BINARY", REPOSITORY / "target/release/wildgate")).resolve()
# In the result of `read_stat_fields`.
FLAGS_INDEX, THREAD_COUNT_INDEX, START_TIME_INDEX = 6, 17, 19
PF_EXITING = 4


class ProcessId(int):
    """A pid that does not name a later process with its number. On a busy machine, pids wrap within seconds."""

    def __new__(cls, pid, start_time):
        process_id = super().__new__(cls, pid)
        process_id.start_time = start_time
        return process_id


def run_process(*command, timeout_s=150, input_text="", **options):
    arguments = list(map(str, command))
    return subprocess.run(arguments, input=input_text, capture_output=True, text=True, timeout=timeout_s, **options)


def require_success(result):
    require_setup(result.returncode == 0, f"{result.args} exited with {result.returncode}: {result.stderr[-2000:]}")
    return result


def run_tool(*command, **options):
    """Returns the standard output of a command that must succeed."""
    return require_success(run_process(*command, **options)).stdout


def skip_without_loader():
    """For a test that sets LD_PRELOAD, which the packages' static binary ignores."""
    if "cannot be preloaded" not in run_process(BINARY, "--version", env={"LD_PRELOAD": "/absent.so"}).stderr:
        pytest.skip("a static binary has no loader")


@contextlib.contextmanager
def start_process(*command, **options):
    """Yields a process with text pipes. The end of the block closes its standard input and terminates it."""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(list(map(str, command)), text=True, **(pipes | options)) as process:
        try:
            yield process
        finally:
            process.terminate()
            try:
                process.wait(30)
            except subprocess.TimeoutExpired:
                process.kill()


def run_typescript(source, *arguments, timeout_s=150):
    """Returns the result of the function body `source`, which has the built SDK as `sdk` and `arguments` as `argv`."""
    sdk_path = json.dumps(str(REPOSITORY / "sdks/typescript/dist/index.js"))
    program = f"""
        const sdk = require({sdk_path}), argv = process.argv.slice(1);
        (async () => {{ {source} }})().then((result) => {{ console.log(JSON.stringify(result)); process.exit(0); }});"""
    return json.loads(run_tool("node", "-e", program, "--", *arguments, timeout_s=timeout_s))


def read_memory_mib(pid, field="VmRSS"):
    return int(re.search(rf"{field}:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) >> 10


def read_stat_fields(pid):
    """Returns the fields of /proc/PID/stat from the state on, or None if the process is gone."""
    with contextlib.suppress(OSError):
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        if fields and (not isinstance(pid, ProcessId) or pid.start_time == fields[START_TIME_INDEX]):
            return fields
    return None


def is_running(pid):
    """The main thread can be a zombie while other threads still hold the sockets and locks."""
    fields = read_stat_fields(pid)
    return bool(fields) and (fields[0] != "Z" or int(fields[THREAD_COUNT_INDEX]) > 1)


def has_live_thread(pid: int) -> bool:
    """Whether a thread can still run user code. The kernel frees a process's locks before `is_running` turns false."""
    with contextlib.suppress(OSError):
        thread_paths = list(Path(f"/proc/{pid}/task").iterdir()) if read_stat_fields(pid) else []
        thread_fields = (read_stat_fields(f"{pid}/task/{path.name}") for path in thread_paths)
        return any(fields and not int(fields[FLAGS_INDEX]) & PF_EXITING for fields in thread_fields)
    return False


def list_process_tree(root_pid):
    all_pids = [int(path.name) for path in Path("/proc").glob("[0-9]*")]
    all_fields = ((pid, fields) for pid in all_pids if (fields := read_stat_fields(pid)))
    parent_pids = {ProcessId(pid, fields[START_TIME_INDEX]): int(fields[1]) for pid, fields in all_fields}
    pids = [next((pid for pid in parent_pids if pid == root_pid), ProcessId(root_pid, None))]
    for pid in pids:
        pids += [child_pid for child_pid, parent_pid in parent_pids.items() if parent_pid == pid]
    return pids


def is_stopped(pid):
    """The first thread that stops interrupts all others, which then run no more user code."""
    with contextlib.suppress(OSError):
        thread_fields = (read_stat_fields(path.name) for path in Path(f"/proc/{pid}/task").iterdir())
        return any(fields and fields[0] in "Tt" for fields in thread_fields)
    return False


def send_signal(pids, signal_number):
    """After SIGSTOP it waits for the stop: all threads run until the kernel schedules the one that has the signal."""
    pids = list(pids)
    for pid in filter(read_stat_fields, pids):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)
    if signal_number == signal.SIGSTOP:
        has_stopped = wait_until(lambda: all(is_stopped(pid) or not is_running(pid) for pid in pids), 30, 0.001)
        require_setup(has_stopped, f"one of {pids} still runs after SIGSTOP")


@contextlib.contextmanager
def kill_at_exit(pid):
    """Kills the process when the block ends. The pidfd keeps a reused `pid` from being signaled."""
    pidfd = os.pidfd_open(pid)
    try:
        yield
    finally:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(pidfd, signal.SIGKILL)
        os.close(pidfd)
