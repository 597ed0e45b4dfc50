"""JSON with integers of any length. CPython converts at most 4,300 digits, but a record may hold a million."""

import decimal
import json
from typing import Any

# The lowest limit that `sys.set_int_max_str_digits` accepts.
MAX_CONVERTED_DIGIT_COUNT = 640

_ENCODER = json.JSONEncoder(ensure_ascii=False, allow_nan=False, separators=(",", ":"))


def _parse_integer(text: str) -> int:
    if len(text) <= MAX_CONVERTED_DIGIT_COUNT:
        return int(text)
    if text.startswith("-"):
        return -_parse_integer(text[1:])
    low_digit_count = len(text) // 2
    scale: int = 10**low_digit_count
    return _parse_integer(text[:-low_digit_count]) * scale + _parse_integer(text[-low_digit_count:])


def parse_json(text: str | bytes) -> Any:
    # `parse_int` disables the parser's fast path, so only a text that needs it pays for it.
    try:
        return json.loads(text)
    except ValueError:
        return json.loads(text, parse_int=_parse_integer)


def _encode_key(key: object) -> str:
    if isinstance(key, str):
        return _encode_text(key)
    if key is None or isinstance(key, int | float):
        return f'"{_encode_text(key)}"'
    raise TypeError(f"keys must be str, int, float, bool or None, not {type(key).__name__}")


def _encode_text(value: object) -> str:
    try:
        return _ENCODER.encode(value)
    except ValueError as error:
        if "integer string conversion" not in str(error):
            raise
    if isinstance(value, dict):
        return "{" + ",".join(f"{_encode_key(key)}:{_encode_text(item)}" for key, item in value.items()) + "}"
    if isinstance(value, list | tuple):
        return "[" + ",".join(map(_encode_text, value)) + "]"
    assert isinstance(value, int)
    return str(decimal.Decimal(value))


def encode_json(value: object) -> bytes:
    # An unpaired surrogate has no UTF-8 encoding, and its backslash form is also its JSON escape.
    return _encode_text(value).encode(errors="backslashreplace")
