"""Runs one job on its own cores, with its own session, temporary directory and, as root, network namespace."""

import contextlib
import ctypes
import functools
import hashlib
import os
import re
import resource
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path
from typing import NoReturn

from jobs import Execution, Job

PR_SET_CHILD_SUBREAPER = 36
JOB_TIMEOUT_S = 3_600
MIN_TMPFS_FREE_BYTES = 4 << 30
MAX_KEPT_FILE_BYTES = 1 << 20
TMPFS_PATH = Path("/dev/shm")
NETWORK_NAMESPACE_PREFIX = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]


@functools.cache
def can_create_network_namespace() -> bool:
    command = [*NETWORK_NAMESPACE_PREFIX, "true"]
    return bool(shutil.which("unshare")) and subprocess.run(command, capture_output=True).returncode == 0


@functools.cache
def find_tmpfs() -> Path | None:
    """A container's /dev/shm is usually small and noexec, and some tests execute files in `TMPDIR`."""
    if "TMPDIR" in os.environ or not os.access(TMPFS_PATH, os.W_OK) or os.statvfs(TMPFS_PATH).f_flag & os.ST_NOEXEC:
        return None
    return TMPFS_PATH if shutil.disk_usage(TMPFS_PATH).free >= MIN_TMPFS_FREE_BYTES else None


def get_failure_directory(output_directory: Path, job: Job) -> Path:
    suffix = hashlib.sha256(job.name.encode()).hexdigest()[:8]
    return output_directory / "failures" / f"{re.sub(r'[^A-Za-z0-9_]+', '-', job.name)[-100:].strip('-')}-{suffix}"


def list_child_pids() -> list[int]:
    pids = []
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            if int(path.read_bytes().rpartition(b")")[2].split()[1]) == os.getpid():
                pids.append(int(path.parent.name))
    return pids


def kill_descendants() -> None:
    """The children of a killed child become those of this subreaper. An unreaped child's pid cannot be reused."""
    with contextlib.suppress(ChildProcessError):
        while True:
            if os.waitpid(-1, os.WNOHANG)[0] == 0:
                for pid in list_child_pids():
                    os.kill(pid, signal.SIGKILL)
                os.wait()


def raise_interruption(signal_number: int, _frame: object) -> NoReturn:
    raise InterruptedError("timed out" if signal_number == signal.SIGALRM else "interrupted")


def wait_for_command(process: subprocess.Popen[bytes], timeout_s: int) -> str | None:
    """Also reaps the orphans, as init would. Returns the error."""
    stop_signals = (signal.SIGALRM, signal.SIGINT, signal.SIGTERM, signal.SIGHUP)
    try:
        for signal_number in stop_signals:
            signal.signal(signal_number, raise_interruption)
        signal.alarm(timeout_s)
        while (child := os.wait())[0] != process.pid:
            pass
        process.returncode = os.waitstatus_to_exitcode(child[1])
        return f"exit code {process.returncode}" if process.returncode else None
    except InterruptedError as error:
        return str(error)
    finally:
        for signal_number in stop_signals:
            signal.signal(signal_number, signal.SIG_IGN)
        kill_descendants()


def keep_logs(temporary_directory: Path, failure_directory: Path) -> None:
    """Copies the nodes' logs, and every other regular file that is small."""
    for directory, _, names in os.walk(temporary_directory):
        for path in (Path(directory, name) for name in names):
            with contextlib.suppress(OSError):
                if path.is_file() and (path.parent.name == "logs" or path.stat().st_size <= MAX_KEPT_FILE_BYTES):
                    copy_path = failure_directory / path.relative_to(temporary_directory)
                    copy_path.parent.mkdir(parents=True, exist_ok=True)
                    shutil.copyfile(path, copy_path)


def execute_job(job: Job, cores: Sequence[int], output_directory: Path, timeout_s: int = JOB_TIMEOUT_S) -> Execution:
    """Needs a process of its own. As a subreaper, it accounts for detached networks and leaves none running."""
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1)
    os.sched_setaffinity(0, cores)
    temporary_directory = Path(tempfile.mkdtemp(prefix="wg-", dir=None if job.needs_disk else find_tmpfs()))
    # The mode of /tmp, because some tests run as another user.
    temporary_directory.chmod(0o1777)
    prefix = NETWORK_NAMESPACE_PREFIX if job.has_network_namespace and can_create_network_namespace() else []
    start_time = time.monotonic()
    with tempfile.TemporaryFile() as output_file:
        process = subprocess.Popen(
            [*prefix, *job.command],
            cwd=job.working_directory,
            env=os.environ | job.environment | {"TMPDIR": str(temporary_directory)},
            stdin=subprocess.DEVNULL,
            stdout=output_file,
            stderr=output_file,
            start_new_session=True,
        )
        error = wait_for_command(process, timeout_s)
        output_file.seek(0)
        output = output_file.read().decode(errors="replace")
    duration_s, usage = time.monotonic() - start_time, resource.getrusage(resource.RUSAGE_CHILDREN)
    if error:
        keep_logs(temporary_directory, get_failure_directory(output_directory, job))
    shutil.rmtree(temporary_directory, ignore_errors=True)
    return Execution(job, error, output, duration_s, usage.ru_utime + usage.ru_stime)
