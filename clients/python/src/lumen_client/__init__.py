"""A client of a lumen peer that signs and verifies records itself."""

from .client import Client, Replica, WriteResult
from .errors import AddressRange, IncompleteListingError, LumenError
from .record import MAX_PAYLOAD_BYTES, AuthorKey, Record

__all__ = [
    "MAX_PAYLOAD_BYTES",
    "AddressRange",
    "AuthorKey",
    "Client",
    "IncompleteListingError",
    "LumenError",
    "Record",
    "Replica",
    "WriteResult",
]
