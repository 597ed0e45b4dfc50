"""Joins the overlapping exports of a network with `retain` into one that starts at genesis."""

import itertools
import json
import threading
from pathlib import Path
from typing import Any

from history import compute_export_version
from network import Network

EXPORT_INTERVAL_S = 1.0


class ExportSeries:
    def __init__(self, network: Network, path: Path) -> None:
        self.network, self.path = network, path
        self.header: Any = None
        self.commit: Any = None
        # The latest line of each height and position. A height that no export has shows as a gap.
        self.heights: dict[int, Any] = {}
        self.records: dict[int, Any] = {}

    def export_periodically(self, is_stopped: threading.Event) -> None:
        """An export may fail during a fault; the next one has its heights, because they are within the retry window."""
        while not is_stopped.wait(EXPORT_INTERVAL_S):
            self.export_network()

    def export_network(self) -> None:
        if self.network.run_command("export", str(self.path)).returncode == 0:
            self.add_export()

    def add_export(self) -> None:
        self.header, *lines = map(json.loads, self.path.read_bytes().split(b"\n")[:-1])
        for line in self.records.values():
            line["is_from_earlier_export"] = True
        for line in lines:
            if line["type"] == "commit":
                self.commit = line
            elif line["type"] == "height":
                self.heights[line["summary"]["height"]] = line
            elif line["type"] == "record":
                self.records[line["position"]] = line

    def add_removed_history(self, original: "ExportSeries") -> None:
        """For a copy of `original`: adds the lines that precede the first export."""
        first_height = min(self.heights)
        self.heights |= {height: line for height, line in original.heights.items() if height < first_height}
        self.records |= {position: line for position, line in original.records.items() if line["height"] < first_height}

    def join_exports(self) -> None:
        """Replaces the last export with the joined one."""
        self.add_export()
        tables = [[table[key] for key in sorted(table)] for table in (self.heights, self.records)]
        version = compute_export_version(self.header["genesis"], (line["block"] for line in tables[0]))
        lines = itertools.chain([self.header | {"format_version": version}, self.commit], *tables)
        self.path.write_text("".join(f"{json.dumps(line)}\n" for line in lines))
