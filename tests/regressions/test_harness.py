"""Conditions of the harness that the other tests rely on."""

import signal
import sys

from harness.conditions import require_setup, wait_until
from harness.processes import (
    ProcessId,
    has_live_thread,
    is_running,
    list_process_tree,
    read_stat_fields,
    send_signal,
    start_process,
)

MAIN_THREAD_EXIT_SOURCE = """import ctypes, threading, time
threading.Thread(target=time.sleep, args=[600]).start()
ctypes.CDLL(None).pthread_exit(0)"""


def test_process_with_zombie_main_thread_is_running():
    with start_process(sys.executable, "-c", MAIN_THREAD_EXIT_SOURCE) as process:
        require_setup(wait_until(lambda: read_stat_fields(process.pid)[0] == "Z", 60), "the main thread did not exit")
        assert is_running(process.pid)
        assert has_live_thread(process.pid)
        process.kill()
        assert wait_until(lambda: not is_running(process.pid), 60)
        assert not has_live_thread(process.pid)


def test_reused_pid_is_neither_running_nor_signaled():
    with start_process("cat") as process:
        [pid] = list_process_tree(process.pid)
        earlier_pid = ProcessId(pid, str(int(pid.start_time) - 1))
        assert (is_running(pid), is_running(earlier_pid)) == (True, False)
        send_signal([earlier_pid], signal.SIGKILL)
        assert (process.communicate("text")[0], process.returncode) == ("text", 0)
