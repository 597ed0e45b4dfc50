"""Conditions of the harness that the other tests rely on."""

import sys

from harness.conditions import require_setup, wait_until
from harness.processes import is_running, read_stat_fields, start_process

MAIN_THREAD_EXIT_SOURCE = """import ctypes, threading, time
threading.Thread(target=time.sleep, args=[600]).start()
ctypes.CDLL(None).pthread_exit(0)"""


def test_process_with_zombie_main_thread_is_running():
    with start_process(sys.executable, "-c", MAIN_THREAD_EXIT_SOURCE) as process:
        require_setup(wait_until(lambda: read_stat_fields(process.pid)[0] == "Z", 60), "the main thread did not exit")
        assert is_running(process.pid)
        process.kill()
        assert wait_until(lambda: not is_running(process.pid), 60)
