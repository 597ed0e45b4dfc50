"""The SDKs' fault types name what the scenario schema names."""

import json
import re
from pathlib import Path
from typing import Any, get_args

from wildgate import Behavior, FaultOptions, FaultType, FindingName
from wildgate._process import run_command

SCENARIO_ONLY_FIELDS = {"at", "at_write", "every", "duration_from"}


def list_names(definition: Any) -> set[str]:
    return set(re.findall(r'"const": "(\w+)"', json.dumps(definition))).union(
        *(option.get("enum", []) for option in [definition, *definition.get("oneOf", [])])
    )


def test_sdks_have_every_fault_type_field_and_behavior() -> None:
    definitions = json.loads(run_command("schema"))["$defs"]
    fault_types, behaviors = list_names(definitions["FaultType"]), list_names(definitions["Behavior"])
    fields = set(definitions["Fault"]["properties"]) - SCENARIO_ONLY_FIELDS
    assert set(get_args(FaultType)) == fault_types
    assert set(get_args(Behavior)) == behaviors
    assert {"type", *FaultOptions.__annotations__} == fields
    typescript = (Path(__file__).parents[2] / "typescript/src/faults.ts").read_text()
    assert set(re.findall(r"\w+", typescript)) >= fault_types | behaviors | fields
    csharp = (Path(__file__).parents[2] / "csharp/src/Faults.cs").read_text()
    assert set(re.findall(r"\w+", csharp)) >= {
        name.title().replace("_", "") for name in fault_types | behaviors | fields
    }


def test_python_and_typescript_have_every_finding_name() -> None:
    names = list_names(json.loads(run_command("schema"))["$defs"]["FindingName"])
    assert set(get_args(FindingName)) == names
    typescript = (Path(__file__).parents[2] / "typescript/src/findings.ts").read_text()
    assert set(re.findall(r'"(\w+)"', typescript)) == names
