"""Commands under gVisor, which lacks some files of /proc and some system calls."""

import pytest

from harness.conditions import require_setup
from harness.processes import BINARY, run_process

pytestmark = pytest.mark.needs("root", "runsc")


@pytest.fixture
def run_in_sandbox(tmp_path):
    sandbox = ["runsc", "--root", tmp_path / "runsc", "--ignore-cgroups", "--network=none", "do"]
    return lambda *command: run_process(*sandbox, *command)


def test_gvisor_bench_needs_smaps_rollup(run_in_sandbox):
    result = run_in_sandbox(BINARY, "bench", "--validators", 4, "--rate", 100, "--duration", "1s")
    assert result.returncode == 0, result.stdout + result.stderr


def test_nodes_crash_under_gvisor_with_hwcaps_tunable(run_in_sandbox):
    """The loader crashes if the executable's path has 14 bytes modulo 16, as /proc/self/exe has."""
    path = f"/{BINARY}" if len(bytes(BINARY)) % 16 == 14 else BINARY
    variable = "GLIBC_TUNABLES=glibc.cpu.hwcaps=-AVX512F"
    result = run_in_sandbox("env", variable, path, "run", "--validators", 4, "--", "true")
    assert result.returncode == 0, result.stdout + result.stderr


@pytest.mark.parametrize(
    "prefix", ["env", pytest.param("env -i", marks=pytest.mark.open_bug("the daemon outlives the run"))]
)
def test_gvisor_daemon_outlives_run(run_in_sandbox, prefix):
    start_daemon = "{ " + prefix + " setsid sh -c 'echo $$; exec sleep 100 >/dev/null' & } | head -n 1"
    script = 'pid=$("$0" run --validators 4 -- sh -c "$1" 2>/dev/null) && { kill "$pid"; echo "kill: $?"; }'
    output = run_in_sandbox("sh", "-c", script, BINARY, start_daemon).stdout
    require_setup("kill: " in output, f"the run failed: {output}")
    assert "kill: 0" not in output, "the daemon outlives the run"
