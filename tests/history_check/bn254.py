"""BLS signatures on BN254. The pairing is Ethereum's precompiled contract, which shares no code with Wildgate."""

import itertools
from functools import reduce
from typing import Any

from py_ecc.fields import optimized_bn128_FQ2 as Fq2
from py_ecc.fields.field_properties import field_properties
from py_ecc.optimized_bn128.optimized_curve import G2, add, b2, is_inf, is_on_curve, neg, normalize
from pyrevm import EVM

from encoding import hash_bytes
from violation import require

MODULUS = field_properties["bn128"]["field_modulus"]
PAIRING_CONTRACT = f"0x{8:040x}"
CALLER = f"0x{256:040x}"


def find_square_y(x: int) -> int | None:
    """The y for `x` on G1 that is itself a square."""
    y_squared = (x**3 + 3) % MODULUS
    y: int = pow(y_squared, (MODULUS + 1) // 4, MODULUS)
    return y if x < MODULUS and y * y % MODULUS == y_squared else None


def hash_to_curve(message: bytes, tag: bytes) -> tuple[int, int]:
    prefix = len(tag).to_bytes(4) + tag + message
    candidates = (int.from_bytes(hash_bytes(prefix + counter.to_bytes(4))) % 2**254 for counter in itertools.count())
    return next((x, y) for x in candidates if (y := find_square_y(x)) is not None)


def parse_key(text: str) -> Any:
    x0, x1, y0 = (int(text[start : start + 64], 16) for start in (0, 64, 128))
    require(max(x0, x1, y0) < MODULUS and y0 != 0, "saved", f"key {text} is malformed")
    x = Fq2([x0, x1])
    y1 = int((x**3 + b2).coeffs[1]) * pow(2 * y0, -1, MODULUS)
    key = (x, Fq2([y0, y1]), Fq2.one())
    require(is_on_curve(key, b2), "saved", f"key {text} is not on the curve")
    return key


def encode_pair(point: tuple[int, int], key: Any) -> bytes:
    key_parts = [int(part) for coordinate in normalize(key) for part in reversed(coordinate.coeffs)]
    return b"".join(number.to_bytes(32) for number in [*point, *key_parts])


def is_aggregate_valid(keys: list[Any], message: bytes, tag: bytes, signature: str) -> bool:
    prefix, x, key = int(signature[:32], 16), int(signature[32:], 16), reduce(add, keys)
    if prefix not in (2, 3) or is_inf(key) or (y := find_square_y(x)) is None:
        return False
    point = (x, y if y % 2 == prefix % 2 else MODULUS - y)
    pairs = encode_pair(hash_to_curve(message, tag), key) + encode_pair(point, neg(G2))
    try:
        return int.from_bytes(EVM().message_call(CALLER, PAIRING_CONTRACT, pairs)) == 1
    except RuntimeError:
        # The contract refuses a key outside the subgroup.
        return False
