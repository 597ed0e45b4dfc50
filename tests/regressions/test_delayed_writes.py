"""A validator holds the records that need no fsync in memory, for the write of its next vote."""

import signal

from harness.conditions import wait_until
from harness.log_frames import find_committed_height
from harness.processes import send_signal


def test_commit_is_written_without_a_later_vote(start_network) -> None:
    """A read makes a follower commit. Its own timeout would fsync the log too, but only after 8 block intervals."""
    network = start_network('[tuning]\nblock_interval = "5s"\n')
    leader = network.get_status()["leader"]
    pids = [network.get_pid("validators", leader), network.get_pid()]
    send_signal(pids, signal.SIGSTOP)
    try:
        followers = [index for index in range(4) if index != leader]
        heights = [network.get_status(role="validators", index=index)["committed_height"] for index in followers]

        def has_stored_commits() -> bool:
            paths = [network.directory / f"validators/{index}/chain.log" for index in followers]
            stored_heights = [find_committed_height(path.read_bytes()) for path in paths]
            return all(stored >= height for stored, height in zip(stored_heights, heights, strict=True))

        assert wait_until(has_stored_commits, 20), f"a log of {followers} lacks the commit of its height in {heights}"
    finally:
        send_signal(pids, signal.SIGCONT)
