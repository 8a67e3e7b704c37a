"""The records that a listing selects."""

import datetime
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

from .errors import LumenError

Parameters = Mapping[str, int | str | list[str] | None]
Value = str | float | bool
Bound = float | str | datetime.date | None


@dataclass(frozen=True)
class Filter:
    """Conditions on the payload, all of which must hold. The holders of the records evaluate them.

    `species` is one or several scientific names. `area` is `(west, south, east, north)` in degrees.
    `where` maps a field to a value or a list of alternatives. `ranges` maps a field to its
    inclusive `(minimum, maximum)` of numbers or dates, one of which may be `None`.
    """

    species: str | Sequence[str] | None = None
    area: Sequence[float] | None = None
    where: Mapping[str, Value | Sequence[Value]] = field(default_factory=dict)
    ranges: Mapping[str, tuple[Bound, Bound]] = field(default_factory=dict)

    def build_options(self) -> dict[str, Any]:
        """Returns the texts that `lumen export` takes for this filter."""
        return {
            "species": [] if self.species is None else list_texts("species", self.species),
            "area": None if self.area is None else ",".join(list_texts("area", self.area)),
            "equalities": [
                f"{name}={value}"
                for name, values in self.where.items()
                for value in list_texts(f"where[{name!r}]", values)
            ],
            "ranges": [
                f"{name}=" + "..".join("" if bound is None else str(bound) for bound in bounds)
                for name, bounds in self.ranges.items()
            ],
        }


@dataclass(frozen=True)
class Selection:
    """Everything that decides whether a record is listed."""

    since_us: int | None
    until_us: int | None
    author: str | None
    filter: Filter

    def build_parameters(self) -> Parameters:
        """Returns the query parameters of the HTTP API."""
        fields = self.build_cursor_fields()
        options = fields.pop("filter")
        options["where"], options["range"] = options.pop("equalities"), options.pop("ranges")
        return {**fields, **options}

    def build_cursor_fields(self) -> dict[str, Any]:
        """Returns the JSON object that a cursor file stores."""
        return {
            "since_us": _convert_time("since_us", self.since_us),
            "until_us": _convert_time("until_us", self.until_us),
            "author": self.author and self.author.lower(),
            "filter": self.filter.build_options(),
        }


def _convert_time(name: str, time_us: object) -> int | None:
    try:
        return None if time_us is None else int(str(time_us))
    except ValueError:
        raise LumenError("invalid_request", f"{name} must be an integer or None") from None


def list_texts(name: str, values: Any) -> list[str]:
    """Converts one value or several. An empty one is refused, because it would select too much."""
    is_single = isinstance(values, str) or not hasattr(values, "__iter__")
    texts = ["" if value is None else str(value) for value in ([values] if is_single else values)]
    if not texts or "" in texts:
        raise LumenError("invalid_request", f"{name} is empty or has an empty value")
    return texts
