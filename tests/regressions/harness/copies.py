"""Raw copies of data directories."""

import contextlib
import shutil


def list_files(network, pattern="*"):
    return sorted(path for path in network.directory.rglob(pattern) if path.is_file())


def copy_file(path, source, target):
    output_path = target.directory / path.relative_to(source.directory)
    output_path.parent.mkdir(parents=True, exist_ok=True)
    with contextlib.suppress(FileNotFoundError):
        shutil.copy(path, output_path)


def copy_files(source, target, pattern="*", wait_for_log=None):
    """Copies the files that match `pattern` in alphabetical order, and calls `wait_for_log` before each log."""
    for path in list_files(source, pattern):
        if wait_for_log and path.name == "chain.log":
            wait_for_log(path)
        copy_file(path, source, target)


def read_logs(network):
    return {path: path.read_bytes() for path in list_files(network, "chain.log")}


def assert_launch_is_refused(network, expected_text, *options):
    """The launch must fail with `expected_text`, and change no log."""
    logs = read_logs(network)
    result = network.launch_nodes(*options)
    assert result.returncode == 1, "the launch was not refused"
    assert expected_text in result.stderr
    assert read_logs(network) == logs, "the refused launch changed a log"
