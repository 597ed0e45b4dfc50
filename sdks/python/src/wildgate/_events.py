"""Server-sent events."""

import io
import re
from collections.abc import Iterator
from typing import BinaryIO

PROGRESS_COMMENT = re.compile(r": next_position (\d+)\n")


def read_event_data(stream: BinaryIO) -> Iterator[str | int]:
    """Yields the `data` of each complete event at once, and each position that a filtered stream has passed."""
    data_lines: list[str] = []
    # The wrapper removes a byte order mark, and translates CR and CRLF to LF.
    for line in io.TextIOWrapper(stream, encoding="utf-8-sig"):
        if line.startswith("data:"):
            data_lines.append(line.removeprefix("data:").removeprefix(" "))
        elif match := PROGRESS_COMMENT.fullmatch(line):
            yield int(match[1])
        elif line == "\n" and data_lines:
            yield "".join(data_lines).removesuffix("\n")
            data_lines.clear()
