"""Failed system calls and lost packets of running nodes."""

import contextlib
import os
from pathlib import Path

from harness.conditions import require_setup, wait_until
from harness.namespaces import require_private_namespaces
from harness.processes import run_tool, start_process


@contextlib.contextmanager
def inject_into_calls(pid, calls, effect):
    """Until the block ends, the system calls `calls` of every thread of `pid` have strace's `effect`."""
    options = ["-e", f"trace={calls}", "-e", f"inject={calls}:{effect}"]
    with start_process("strace", "-fqq", "-o", os.devnull, "-p", pid, *options) as tracer:

        def is_attached():
            with contextlib.suppress(OSError):
                paths = Path(f"/proc/{pid}/task").glob("*/status")
                return all(f"TracerPid:\t{tracer.pid}\n" in path.read_text() for path in paths)

        require_setup(wait_until(is_attached, 30), "strace did not attach")
        yield


@contextlib.contextmanager
def filter_packets(*rules):
    """Applies the nftables `rules` to the incoming packets of the test's namespace until the block ends."""
    require_private_namespaces()
    chain = f"chain input {{ type filter hook input priority 0; {'; '.join(rules)}; }}"
    run_tool("nft", "-f", "-", input_text=f"table ip faults {{ {chain}; }}\n")
    try:
        yield
    finally:
        run_tool("nft", "delete", "table", "ip", "faults")
