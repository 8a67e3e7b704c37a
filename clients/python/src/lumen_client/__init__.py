"""A client of a lumen peer that signs and verifies records itself."""

from .client import Client, Replica, WriteResult
from .cursor import Cursor
from .errors import AddressRange, IncompleteListingError, LumenError
from .record import MAX_PAYLOAD_BYTES, AuthorKey, Record
from .selection import Filter

__all__ = [
    "MAX_PAYLOAD_BYTES",
    "AddressRange",
    "AuthorKey",
    "Client",
    "Cursor",
    "Filter",
    "IncompleteListingError",
    "LumenError",
    "Record",
    "Replica",
    "WriteResult",
]
