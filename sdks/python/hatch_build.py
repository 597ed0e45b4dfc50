"""Adds the files WILDGATE_PACKAGED_BINARY and WILDGATE_PACKAGED_NOTICES to the wheel, which else has only the SDK."""

import os
import platform
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class BinaryHook(BuildHookInterface[Any]):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        if binary := os.environ.get("WILDGATE_PACKAGED_BINARY"):
            machine = platform.machine()
            build_data["shared_scripts"][binary] = "wildgate"
            build_data["extra_metadata"][os.environ["WILDGATE_PACKAGED_NOTICES"]] = "THIRD-PARTY-NOTICES.txt"
            build_data["tag"] = f"py3-none-manylinux_2_17_{machine}.musllinux_1_1_{machine}"
            build_data["pure_python"] = False
