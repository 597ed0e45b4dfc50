"""Replaces the check of Schemathesis for server errors, which would reject the one that a healthy gateway documents."""

import re

import schemathesis

BEYOND_LOG_PATTERN = re.compile(r"`from` is (\d+), but this node's log ends before position (\d+);")


@schemathesis.check
def check_server_error(
    _context: schemathesis.CheckContext, response: schemathesis.Response, case: schemathesis.Case
) -> None:
    if response.status_code < 500:
        return
    match = BEYOND_LOG_PATTERN.search(response.text)
    is_descending = "order=desc" in str(response.request.url).lower()
    if not (response.status_code == 503 and is_descending and match and int(match[1]) >= int(match[2])):
        raise AssertionError(f"{case.method} {case.path} got {response.status_code}: {response.text}")
