"""Records, and the outcomes of draws as docs/formats.md defines them."""

import hashlib
import itertools
import json
import struct

BET = {"kind": "bet", "key": "table", "data": {"player": "ana", "amount": 5}}
DIE = {"type": "integers", "min": 1, "max": 6, "count": 1}
HAND = {"type": "shuffle", "size": 52, "count": 5}
# The kernel dates a request that waits in its socket by its last timer tick, which a descheduled virtual CPU delays.
MAX_ARRIVAL_ERROR_S = 0.1


def build_bet(data):
    return {"kind": "bet", "data": data}


def build_draw(draw_id, round_number, key="table", data=None, parameters=DIE):
    draw = {"id": draw_id, "round": round_number, **parameters}
    return {"kind": "spin", "key": key, "data": data or {}, "draw": draw}


def generate_words(beacon_value, record):
    tag, text = b"wildgate/v1/draw", json.dumps(record, separators=(",", ":")).encode()
    message = struct.pack("<I", len(tag)) + tag + beacon_value + struct.pack("<I", len(text)) + text
    seed = hashlib.sha256(message).digest()
    for index in itertools.count():
        yield from struct.unpack(">4Q", hashlib.sha256(seed + struct.pack(">Q", index)).digest())


def compute_shuffle(beacon_value, record):
    words, deck = generate_words(beacon_value, record), list(range(record["draw"]["size"]))
    for index in range(record["draw"]["count"]):
        modulus = len(deck) - index
        other_index = index + next(word for word in words if word < 2**64 - 2**64 % modulus) % modulus
        deck[index], deck[other_index] = deck[other_index], deck[index]
    return deck[: record["draw"]["count"]]
