"""Verifies genesis and everything that needs only its keys: certificates, proofs and beacon entries."""

from collections.abc import Callable
from typing import Any, NamedTuple

from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey
from py_arkworks_bls12381 import GT, G1Point, G2Point

import bn254
from encoding import U64, compute_path_root, decode_value, encode_value, hash_block, hash_bytes, hash_tagged
from violation import ViolationError, require, require_equal

BEACON_TAG = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_"
# Proofs and restored networks repeat certificates. The message covers the network id, and so the signers' keys.
certificate_validity: dict[tuple[bytes, tuple[int, ...], str], bool] = {}


def parse_bls_key(text: str) -> G2Point:
    key = G2Point.from_compressed_bytes(bytes.fromhex(text))
    require(key != G2Point.identity(), "saved", f"key {text} is the identity")
    return key


def is_bls_valid(keys: list[G2Point], message: bytes, tag: bytes, signature: str) -> bool:
    try:
        point = G1Point.from_compressed_bytes(bytes.fromhex(signature))
    except ValueError:
        return False
    hashed_point, key = G1Point.hash_to_curve(message, tag), sum(keys, G2Point.identity())
    return point != G1Point.identity() and GT.pairing_check([point, -hashed_point], [G2Point(), key])


class VoteScheme(NamedTuple):
    parse_key: Callable[[str], Any]
    is_valid: Callable[[list[Any], bytes, bytes, str], bool]
    vote_tag: bytes
    possession_tag: bytes


VOTE_SCHEMES_BY_VERSION = {
    1: VoteScheme(
        parse_bls_key,
        is_bls_valid,
        b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_",
        b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_",
    ),
    2: VoteScheme(
        bn254.parse_key, bn254.is_aggregate_valid, b"wildgate/v2/bn254-vote", b"wildgate/v2/bn254-possession"
    ),
}


def is_ed25519_valid(key: str, message: bytes, signature: str) -> bool:
    try:
        VerifyKey(bytes.fromhex(key)).verify(message, bytes.fromhex(signature))
    except BadSignatureError:
        return False
    return True


def get_height(block: Any) -> int:
    return int(block["parent_certificate"]["vote"]["height"]) + 1


def compute_beacon_value(entry: Any) -> bytes:
    return hash_bytes(bytes.fromhex(entry["group_signature"]))


def verify_certificate_names_block(certificate: Any, block: Any) -> None:
    parent_vote = block["parent_certificate"]["vote"]
    expected_vote = {
        "block": hash_block(block),
        "height": get_height(block),
        "rank": block["rank"],
        "parent": parent_vote["block"],
        "parent_view": parent_vote["rank"]["view"],
    }
    require_equal(certificate["vote"], expected_vote, "agreement", f"the vote for height {get_height(block)}")


class Committee:
    def __init__(self, genesis: Any) -> None:
        require(genesis["format_version"] in (1, 2), "format", f"format_version is {genesis['format_version']}")
        self.genesis = genesis
        self.network_id = hash_tagged("genesis", encode_value("Genesis", genesis))
        validators = genesis["validators"]
        self.scheme = VOTE_SCHEMES_BY_VERSION[genesis["format_version"]]
        self.voting_keys = [self.scheme.parse_key(validator["voting_key"]) for validator in validators]
        self.quorum = len(validators) - (len(validators) - 1) // 3
        encoded_keys = [bytes.fromhex(validator["voting_key"]) for validator in validators]
        require_equal(len(set(encoded_keys)), len(validators), "saved", "the count of distinct voting keys")
        for index, (key, validator) in enumerate(zip(self.voting_keys, validators, strict=True)):
            proof = validator["possession_proof"]
            is_valid = self.scheme.is_valid([key], encoded_keys[index], self.scheme.possession_tag, proof)
            require(is_valid, "saved", f"the proof of possession of validator {index} is invalid")
        self.beacon_key = parse_bls_key(genesis["beacon_public_key"])
        # The shares are on a line through the group key: p(1) - p(0) = p(2) - p(1) = p(3) - p(2).
        points = [self.beacon_key, *(parse_bls_key(operator["public_share"]) for operator in genesis["operators"])]
        require_equal(len({points[x + 1] - points[x] for x in range(3)}), 1, "beacon", "the count of share slopes")

    def hash_message(self, tag: str, value: bytes) -> bytes:
        return hash_tagged(tag, self.network_id + value)

    def list_signers(self, certificate: Any) -> list[int]:
        """Returns no index unless the bitmap is well-formed and names a quorum."""
        bitmap, validator_count = bytes.fromhex(certificate["aggregate"]["signers"]), len(self.voting_keys)
        bits = int.from_bytes(bitmap, "little")
        if len(bitmap) != (validator_count + 7) // 8 or bits >> validator_count or bits.bit_count() < self.quorum:
            return []
        return [index for index in range(validator_count) if bits >> index & 1]

    def is_certificate_valid(self, certificate: Any) -> bool:
        if not (signers := self.list_signers(certificate)):
            return False
        keys = [self.voting_keys[index] for index in signers]
        message = self.hash_message("vote", encode_value("VoteData", certificate["vote"]))
        signature = certificate["aggregate"]["signature"]
        if (cache_key := (message, tuple(signers), signature)) not in certificate_validity:
            certificate_validity[cache_key] = self.scheme.is_valid(keys, message, self.scheme.vote_tag, signature)
        return certificate_validity[cache_key]

    def verify_segment(self, blocks: list[Any], proof: Any) -> None:
        child, height = proof["child"], get_height(proof["child"])
        verify_certificate_names_block(proof["certificate"], child)
        for certificate in (proof["certificate"], child["parent_certificate"]):
            detail = f"the commit proof's certificate for height {certificate['vote']['height']} is invalid"
            require(self.is_certificate_valid(certificate), "saved", detail)
        parent_view = child["parent_certificate"]["vote"]["rank"]["view"]
        require(height >= 2, "saved", f"the commit proof's child is at height {height}; expected at least 2")
        require_equal(child["rank"]["view"], parent_view, "saved", f"the view of the child at height {height}")
        for block, next_block in zip(blocks, [*blocks[1:], child], strict=True):
            verify_certificate_names_block(next_block["parent_certificate"], block)

    def verify_batch(self, batch: Any) -> str:
        """Returns the batch hash."""
        header = batch["header"]
        require("clock" in header or self.genesis["format_version"] == 1, "format", "a batch header lacks its clock")
        may_force = self.genesis["parameters"].get("allow_forced_draws", False)
        require(may_force or not header.get("forced_outcomes"), "draws", "genesis does not allow forced draws")
        batch_hash = self.hash_message("batch", encode_value("BatchHeader", header))
        key = self.genesis["writers"][header["producer"]]["signing_key"]
        detail = f"the signature of batch {header['number']} of producer {header['producer']} is invalid"
        require(is_ed25519_valid(key, batch_hash, batch["signature"]), "integrity", detail)
        return batch_hash.hex()

    def verify_beacon_entry(self, entry: Any) -> None:
        beacon_round, (first, second) = entry["round"], (signer["operator"] for signer in entry["signers"])
        detail = f"the entry has round {beacon_round} and operators {first} and {second}"
        require(beacon_round >= 1 and first < second < 3, "beacon", detail)
        message = self.hash_message("beacon-value", encode_value(U64, beacon_round) + compute_beacon_value(entry))
        for signer in entry["signers"]:
            key = self.genesis["operators"][signer["operator"]]["signing_key"]
            detail = f"the signature of operator {signer['operator']} on round {beacon_round} is invalid"
            require(is_ed25519_valid(key, message, signer["signature"]), "beacon", detail)
        round_message = hash_bytes(beacon_round.to_bytes(8, "big"))
        is_valid = is_bls_valid([self.beacon_key], round_message, BEACON_TAG, entry["group_signature"])
        require(is_valid, "beacon", f"the group signature of round {beacon_round} is invalid")

    def verify_record_proof(self, proof: Any) -> str:
        """Returns the hash of the block that holds the record."""
        subject = f"the proof of position {proof['position']}"
        require_equal(proof["network_id"], self.network_id.hex(), "proofs", subject)
        segment = decode_value("Segment", bytes.fromhex(proof["segment"]))
        self.verify_segment(segment["blocks"], segment["proof"])
        block = segment["blocks"][0]
        require_equal(proof["height"], get_height(block), "proofs", f"the height in {subject}")
        index = proof["position"] - block["first_position"]
        for batch in block["batches"]:
            record_count = batch["header"]["record_count"]
            if 0 <= index < record_count:
                self.verify_batch(batch)
                is_upgraded = self.genesis["format_version"] == 1 and "clock" in batch["header"]
                require_equal(proof["format_version"], 2 if is_upgraded else 1, "proofs", f"the version of {subject}")
                path = [bytes.fromhex(sibling) for sibling in proof["path"]]
                root = compute_path_root(proof["record"].encode(), index, record_count, path)
                require_equal(root, bytes.fromhex(batch["header"]["records_root"]), "proofs", f"the root of {subject}")
                return hash_block(block)
            index -= record_count
        raise ViolationError("proofs", f"no batch in {subject} contains that position")
