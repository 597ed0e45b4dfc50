"""A thin, typed client for Wildgate, a local BFT test network with a randomness beacon."""

from wildgate.client import Client
from wildgate.descriptor import NetworkDescriptor
from wildgate.errors import ApiError, PartialWriteError, UnconfirmedFaultError, UnknownOutcomeError, WildgateError
from wildgate.faults import Behavior, FaultOptions, FaultRecord, FaultType, SelectedRequest
from wildgate.findings import Finding, FindingName
from wildgate.model import (
    BeaconRound,
    Draw,
    DrawParameters,
    DrawProof,
    DrawRequest,
    Genesis,
    Height,
    Proof,
    ReadyDraw,
    Receipt,
    Record,
    SavedRecord,
    Status,
    VerifiedRecord,
)
from wildgate.network import Network, NetworkOptions
from wildgate.proof import verify_proof

__all__ = [
    "ApiError",
    "BeaconRound",
    "Behavior",
    "Client",
    "Draw",
    "DrawParameters",
    "DrawProof",
    "DrawRequest",
    "FaultOptions",
    "FaultRecord",
    "FaultType",
    "Finding",
    "FindingName",
    "Genesis",
    "Height",
    "Network",
    "NetworkDescriptor",
    "NetworkOptions",
    "PartialWriteError",
    "Proof",
    "ReadyDraw",
    "Receipt",
    "Record",
    "SavedRecord",
    "SelectedRequest",
    "Status",
    "UnconfirmedFaultError",
    "UnknownOutcomeError",
    "VerifiedRecord",
    "WildgateError",
    "verify_proof",
]
