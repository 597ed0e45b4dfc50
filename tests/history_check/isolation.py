"""The regression tests' namespaces, machines and disk images, which need root."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "regressions"))

from harness import disks, fleet, namespaces, processes  # type: ignore[import-not-found]

__all__ = ["disks", "fleet", "namespaces", "processes"]
