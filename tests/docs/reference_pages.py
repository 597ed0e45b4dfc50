"""Renders the generated pages of docs/reference. `scripts/generate-references` runs this module to write them.

The libraries for JSON Schema and OpenAPI drop or bury the descriptions that these pages consist of.
"""

import json
import os
import re
import subprocess
import urllib.request
from collections.abc import Iterator
from http import HTTPStatus
from pathlib import Path
from typing import Any

from wildgate import Network

Schema = dict[str, Any]

REPOSITORY = Path(__file__).resolve().parents[2]
REFERENCE_DIRECTORY = REPOSITORY / "docs/reference"
# The description of the HTTP API lists these for all routes.
COMMON_STATUSES = {"200", "400", "403", "503", "default"}
BOUNDS = {"maxLength": "at most {:,} bytes", "maxItems": "at most {:,} items"}


def run_binary(command: str) -> str:
    return subprocess.check_output([os.environ.get("WILDGATE_BINARY", "wildgate"), command], text=True)


def format_type(schema: Schema) -> str:
    if "$ref" in schema:
        name = schema["$ref"].rpartition("/")[2]
        return f"[{name}](#{name.lower()})"
    if variants := schema.get("anyOf") or schema.get("oneOf") or schema.get("allOf"):
        return " or ".join(filter(None, map(format_type, variants)))
    if "enum" in schema:
        return ", ".join(f"`{value}`" for value in schema["enum"])
    if "items" in schema:
        return f"list of {format_type(schema['items'])}"
    names = schema.get("type", "any JSON")
    return " or ".join(name for name in ([names] if isinstance(names, str) else names) if name != "null")


def format_item(name: str, schema: Schema, description: str, notes: list[str]) -> str:
    """One list item, whose further paragraphs are indented."""
    bounds = [text.format(schema[keyword]) for keyword, text in BOUNDS.items() if keyword in schema]
    item = f"- **`{name}`** ({', '.join([format_type(schema), *notes, *bounds])})"
    return re.sub(r"\n(?=.)", "\n  ", f"{item}: {description}" if description else item)


def render_schema(schema: Schema) -> Iterator[str]:
    yield schema.get("description", "")
    if "enum" in schema:
        yield f"One of {format_type(schema)}."
    for variant in schema.get("oneOf", []):
        if "const" in variant:
            yield f"### `{variant['const']}`"
            yield variant["description"]
    yield "\n".join(
        format_item(name, field, field.get("description", ""), ["required"] * (name in schema.get("required", [])))
        for name, field in schema.get("properties", {}).items()
    )


def render_scenarios(schema: Schema) -> Iterator[str]:
    names = sorted(schema["$defs"], key=lambda name: (not name.startswith(("Preset", "Fault")), name))
    yield "# Scenarios, faults and behaviors"
    yield f"Types: {', '.join(format_type({'$ref': name}) for name in names)}."
    yield "## Scenario"
    yield from render_schema(schema)
    for name in names:
        yield f"## {name}"
        yield from render_schema(schema["$defs"][name])


def format_body(body: Schema) -> str:
    [(content_type, content)] = body["content"].items()
    return format_type(content["schema"]) if content_type == "application/json" else f"`{content_type}`"


def render_operation(operation: Schema) -> Iterator[str]:
    yield operation["summary"].rstrip(".") + "."
    yield operation.get("description", "")
    items = [
        format_item(parameter["name"], parameter["schema"], parameter.get("description", ""), [parameter["in"]])
        for parameter in operation.get("parameters", [])
    ]
    if "requestBody" in operation:
        items.append(f"- Request body: {format_body(operation['requestBody'])}")
    items.append(f"- Response: {format_body(operation['responses']['200'])}")
    for status, response in operation["responses"].items():
        if status not in COMMON_STATUSES:
            items.append(f"- Status {status}: {response.get('description', HTTPStatus(int(status)).phrase)}")
    yield "\n".join(items)


def render_api(title: str, document: Schema, linked_types: set[str]) -> Iterator[str]:
    """`linked_types` are described on the page of the scenarios."""
    yield f"# {title}"
    yield document["info"]["description"]
    yield "## Routes"
    for path in sorted(document["paths"], key=lambda path: (not path.startswith("/v1/records"), "/v1/" not in path)):
        for method, operation in document["paths"][path].items():
            yield f"### `{method.upper()} {path}`"
            yield from render_operation(operation)
    yield "## Types"
    for name, schema in document["components"]["schemas"].items():
        yield f"### {name}"
        if name in linked_types:
            yield f"As [in a scenario](scenarios.md#{name.lower()})."
        else:
            yield from render_schema(schema)


def format_page(source: str, paragraphs: Iterator[str]) -> str:
    """Also turns each quoted path of a page into a link."""

    def format_link(match: re.Match[str]) -> str:
        return f"[{match[1]}]({os.path.relpath(REPOSITORY / match[1], REFERENCE_DIRECTORY)}{match[2]})"

    text = "\n\n".join(filter(None, map(str.strip, paragraphs)))
    text = re.sub(r"`((?:docs|crates)/[\w/-]+\.md)(#[\w-]+|)`", format_link, text)
    return f"<!-- scripts/generate-references writes this page from {source}. Edit that source. -->\n\n{text}\n"


def fetch_openapi_document(url: str) -> Schema:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"{url}/openapi.json", timeout=30) as response:
        document: Schema = json.load(response)
    return document


def render_pages() -> dict[str, str]:
    """The text of each page, by its file name."""
    schema = json.loads(run_binary("schema"))
    with Network.start(validators=4) as network:
        descriptor = network.read_descriptor()
        gateway, control = map(fetch_openapi_document, (descriptor["gateway_url"], descriptor["control_url"]))
    return {
        "commands.md": format_page("`wildgate --help`", iter([run_binary("markdown-help")])),
        "scenarios.md": format_page("`wildgate schema`", render_scenarios(schema)),
        "http-api.md": format_page("a gateway's /openapi.json", render_api("HTTP API", gateway, set())),
        "control-api.md": format_page(
            "the control API's /openapi.json", render_api("Control API", control, set(schema["$defs"]))
        ),
    }


if __name__ == "__main__":
    for page_name, page_text in render_pages().items():
        (REFERENCE_DIRECTORY / page_name).write_text(page_text)
