"""A client of a lumen peer that signs and verifies records itself."""

from .client import Client, ListingReport, Replica, WriteResult
from .cursor import Cursor
from .errors import AddressRange, IncompleteListingError, LumenError, WithdrawnError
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
    "ListingReport",
    "LumenError",
    "Record",
    "Replica",
    "WithdrawnError",
    "WriteResult",
]
