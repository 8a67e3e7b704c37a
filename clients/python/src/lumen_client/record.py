"""The record format, version 1, and record streams."""

import secrets
import struct
import time
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import Any

from blake3 import blake3
from nacl.signing import SigningKey

from .errors import LumenError
from .zip215 import verify_signature

MAX_PAYLOAD_BYTES = 65_536
RECORD_VERSION = 1
SIGNATURE_BYTES = 64
SIGNATURE_CONTEXT = b"lumen-record-v1"
RETRACTION_VERSION = 0x81
# A peer stores a retraction with this version if it cannot match it to its target.
UNMATCHED_RETRACTION_VERSION = 0x82
# Each replaces the version in the signed message, which is equal for both forms of a retraction.
SIGNATURE_PREFIXES = {
    RECORD_VERSION: SIGNATURE_CONTEXT + b"\x01",
    RETRACTION_VERSION: b"lumen-retraction-v1\x81",
    UNMATCHED_RETRACTION_VERSION: b"lumen-retraction-v1\x81",
}
RETRACTION_ID_CONTEXT = "lumen-retraction-id-v1"
ID_BYTES = 32
# Version, author and timestamp.
HEADER = struct.Struct(">B32sq")
LENGTH_PREFIX_BYTES = 4


@dataclass(frozen=True)
class Record:
    """A verified record. Construction raises `LumenError` unless `encoded` is a valid one."""

    encoded: bytes
    # Set by `Client.read_record`: whether a quorum has confirmed that it was not withdrawn.
    is_confirmed: bool | None = field(default=None, compare=False, repr=False, kw_only=True)

    def __post_init__(self) -> None:
        _check_bytes("encoded", self.encoded, "create a record with AuthorKey.sign_record")
        payload_bytes = len(self.encoded) - HEADER.size - SIGNATURE_BYTES
        if payload_bytes < 0:
            raise LumenError("malformed_record", f"the record has only {len(self.encoded)} bytes")
        _check_payload_size(payload_bytes)
        if self.encoded[0] not in SIGNATURE_PREFIXES:
            raise LumenError("malformed_record", f"record version {self.encoded[0]} is unknown")
        if self.encoded[0] != RECORD_VERSION and payload_bytes not in (ID_BYTES, 2 * ID_BYTES):
            raise LumenError("malformed_record", f"a retraction has {payload_bytes} payload bytes")
        message = SIGNATURE_PREFIXES[self.encoded[0]] + self.encoded[1:-SIGNATURE_BYTES]
        signature = self.encoded[-SIGNATURE_BYTES:]
        if not verify_signature(bytes.fromhex(self.author), message, signature):
            raise LumenError("invalid_signature", f"the signature of record {self.id} is not valid")

    @property
    def id(self) -> str:
        """The hash of the record, in hexadecimal. A retraction has its target's address."""
        if self.target is None:
            return blake3(self.encoded).hexdigest()
        matched_form = bytes([RETRACTION_VERSION]) + self.encoded[1:]
        digest = blake3(matched_form, derive_key_context=RETRACTION_ID_CONTEXT).digest()
        if self.encoded[0] == UNMATCHED_RETRACTION_VERSION:
            digest = bytes(byte ^ 0xFF for byte in digest)
        return self.target[:8] + digest.hex()[8:]

    @property
    def target(self) -> str | None:
        """The ID of the record that this one names, if it is a retraction."""
        return self.payload[:ID_BYTES].hex() if self.encoded[0] != RECORD_VERSION else None

    @property
    def successor(self) -> str | None:
        """The ID of the record that replaces the `target`, if a retraction names one."""
        return None if self.target is None else self.payload[ID_BYTES:].hex() or None

    @property
    def address(self) -> int:
        """The record's address on the ring."""
        return int(self.id[:8], 16)

    @property
    def author(self) -> str:
        """The author's public key, in hexadecimal."""
        return bytes.hex(HEADER.unpack_from(self.encoded)[1])

    @property
    def timestamp_us(self) -> int:
        """Microseconds since the Unix epoch."""
        return int(HEADER.unpack_from(self.encoded)[2])

    @property
    def payload(self) -> bytes:
        """The opaque payload."""
        return self.encoded[HEADER.size : -SIGNATURE_BYTES]


class AuthorKey:
    """An Ed25519 signing key, made from a secret `seed` of 32 bytes."""

    def __init__(self, seed: bytes) -> None:
        _check_bytes("seed", seed, "decode hexadecimal text with bytes.fromhex(seed)")
        self._key = SigningKey(seed)

    @classmethod
    def generate(cls) -> "AuthorKey":
        """Creates a random key."""
        return cls(secrets.token_bytes(32))

    @property
    def seed(self) -> bytes:
        """The secret from which the key can be restored."""
        return bytes(self._key)

    @property
    def author(self) -> str:
        """The public key, in hexadecimal."""
        return bytes(self._key.verify_key).hex()

    def sign_record(self, payload: bytes, timestamp_us: int | None = None) -> Record:
        """Signs `payload`. `timestamp_us` defaults to the local clock."""
        _check_bytes("payload", payload, "encode text with payload.encode()")
        if timestamp_us is None:
            timestamp_us = time.time_ns() // 1000
        if not hasattr(timestamp_us, "__index__"):
            kind = type(timestamp_us).__name__
            raise TypeError(f"timestamp_us must be an integer of microseconds, not {kind}")
        if not -(2**63) <= timestamp_us < 2**63:
            raise LumenError("malformed_record", f"timestamp_us {timestamp_us} exceeds 64 bits")
        return self._sign_content(RECORD_VERSION, timestamp_us, payload)

    def sign_retraction(self, target: Record, successor: Record | None = None) -> Record:
        """Signs the record that withdraws `target` once it is written."""
        if target.author != self.author or target.target is not None:
            raise LumenError("invalid_request", f"this key cannot withdraw record {target.id}")
        payload = bytes.fromhex(target.id + ("" if successor is None else successor.id))
        return self._sign_content(RETRACTION_VERSION, target.timestamp_us, payload)

    def _sign_content(self, version: int, timestamp_us: int, payload: bytes) -> Record:
        content = HEADER.pack(version, bytes(self._key.verify_key), timestamp_us) + payload
        _check_payload_size(len(content) - HEADER.size)
        signature = self._key.sign(SIGNATURE_PREFIXES[version] + content[1:]).signature
        # Bypasses the constructor, whose verification takes longer than the signing.
        return _create_unverified_record(content + signature)


def _create_unverified_record(encoded: bytes) -> Record:
    """Wraps bytes that this package has signed."""
    record = object.__new__(Record)
    object.__setattr__(record, "encoded", encoded)
    return record


def _check_bytes(name: str, value: object, advice: str) -> None:
    try:
        memoryview(value)  # type: ignore[arg-type]
    except TypeError:
        raise TypeError(f"{name} must be bytes, not {type(value).__name__}: {advice}") from None


def _check_payload_size(payload_bytes: int) -> None:
    if payload_bytes > MAX_PAYLOAD_BYTES:
        raise LumenError(
            "record_too_large",
            f"the payload has {payload_bytes} bytes, but the maximum is {MAX_PAYLOAD_BYTES}",
        )


def decode_retraction(fields: Mapping[str, Any]) -> Record:
    """Verifies and returns a retraction in the JSON form of the HTTP API."""
    header = HEADER.pack(
        RETRACTION_VERSION, bytes.fromhex(fields["author"]), fields["timestamp_us"]
    )
    ids = fields["target"] + (fields["successor"] or "")
    return Record(header + bytes.fromhex(ids + fields["signature"]))


def encode_record_stream(records: Iterable[Record]) -> bytes:
    """Precedes each record with its length."""
    return b"".join(
        len(record.encoded).to_bytes(LENGTH_PREFIX_BYTES, "big") + record.encoded
        for record in records
    )


def decode_record_stream(stream: bytes) -> Iterator[Record]:
    """Verifies and yields each record of `stream`."""
    end = 0
    while end < len(stream):
        start = end + LENGTH_PREFIX_BYTES
        end = start + int.from_bytes(stream[end:start], "big")
        if end > len(stream):
            raise LumenError("malformed_record", "the record stream is truncated")
        yield Record(stream[start:end])
