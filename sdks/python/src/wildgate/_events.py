"""Server-sent events."""

import io
from collections.abc import Iterator
from typing import BinaryIO


def read_event_data(stream: BinaryIO) -> Iterator[str]:
    """Yields the `data` of each complete event as soon as it has arrived."""
    data_lines: list[str] = []
    # The wrapper removes a byte order mark, and translates CR and CRLF to LF.
    for line in io.TextIOWrapper(stream, encoding="utf-8-sig"):
        if line.startswith("data:"):
            data_lines.append(line.removeprefix("data:").removeprefix(" "))
        elif line == "\n" and data_lines:
            yield "".join(data_lines).removesuffix("\n")
            data_lines.clear()
