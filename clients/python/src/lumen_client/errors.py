"""The exceptions of this package."""

from typing import TYPE_CHECKING, Any, NamedTuple

if TYPE_CHECKING:
    from .record import Record


class LumenError(Exception):
    """An invalid record or a failed request.

    `code` is an error code of the HTTP API, `connection_failed` or `invalid_response`.
    """

    def __init__(self, code: str, message: str) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code
        self.message = message

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), (self.code, self.message), vars(self)


class WithdrawnError(LumenError):
    """The record is gone, and its author has signed the `retractions`."""

    def __init__(self, message: str, retractions: "list[Record]") -> None:
        super().__init__("withdrawn", message)
        self.retractions = retractions

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), (self.message, self.retractions), vars(self)


class AddressRange(NamedTuple):
    """The addresses `[start, start + length)` modulo 2^32."""

    start: int
    length: int


class IncompleteListingError(LumenError):
    """A listing has ended, but may lack records in `uncovered_ranges`."""

    def __init__(self, uncovered_ranges: list[AddressRange]) -> None:
        super().__init__("unavailable", f"no quorum of voters answered for {uncovered_ranges}")
        self.uncovered_ranges = uncovered_ranges

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), (self.uncovered_ranges,), vars(self)
