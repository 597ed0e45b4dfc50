"""Checks proofs with `wildgate verify`, so that the verification is written once."""

from typing import cast

from wildgate._json import encode_json, parse_json
from wildgate._process import run_command
from wildgate.model import Genesis, Proof, VerifiedRecord


def verify_proof(proof: Proof, genesis: Genesis) -> VerifiedRecord:
    """Returns what `proof` establishes, or raises `WildgateError`. It needs the binary, but no network."""
    output = run_command("verify", "-", "--genesis=-", "--json", input_bytes=encode_json([genesis, proof]))
    return cast(VerifiedRecord, parse_json(output))
