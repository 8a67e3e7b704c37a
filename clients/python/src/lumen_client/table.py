"""Joins pages in Parquet to one Arrow table."""

import json
import math

import pyarrow
import pyarrow.compute
import pyarrow.parquet

# The peer does not convert an integer of this magnitude to a float, which may round it.
MIN_LONG_INTEGER = 10**15

# Whether the column is a payload field, and its name before underscores make it unique.
ColumnKey = tuple[bool, str]


class Page:
    """The columns of a page, and the original text of those with another inferred type."""

    def __init__(self, content: bytes) -> None:
        file = pyarrow.parquet.ParquetFile(pyarrow.BufferReader(content))
        table = file.read(use_threads=False)
        copied_indexes = json.loads(file.metadata.metadata[b"lumen.text_copies"])
        fields = json.loads(file.metadata.metadata.get(b"lumen.fields", b"[]"))
        self.retractions = json.loads(file.metadata.metadata.get(b"lumen.retractions", b"[]"))
        names, columns = table.column_names, table.columns
        column_count = len(names) - len(copied_indexes)
        self.hints = {(True, field["name"]): field["hint"] for field in fields}
        keys = [*((False, name) for name in names[: column_count - len(fields)]), *self.hints]
        self.columns = dict(zip(keys, columns[:column_count], strict=True))
        self.texts = {
            keys[index]: column
            for index, column in zip(copied_indexes, columns[column_count:], strict=True)
        }

    def convert_column(
        self, key: ColumnKey, column_type: pyarrow.DataType
    ) -> pyarrow.Array | pyarrow.ChunkedArray:
        """Returns the column `key` with the type `column_type`."""
        column = self.columns[key]
        if column.type == column_type:
            return column
        if column_type == pyarrow.string():
            return self.texts[key]
        if self.hints.get(key) == "missing_values":
            return pyarrow.nulls(len(column), column_type)
        if self.hints.get(key) == "ambiguous_comma":
            return pyarrow.array(map(_parse_number, column.to_pylist()), column_type)
        return column.cast(column_type)


def join_pages(pages: list[Page]) -> pyarrow.Table:
    """The peer infers types per page, so a column gets the type that fits all of its pages."""
    names: dict[ColumnKey, str] = {}
    types: dict[str, pyarrow.DataType] = {}
    lowercase_names: set[str] = set()
    for key in dict.fromkeys(key for page in pages for key in page.columns):
        _, name = key
        while name.lower() in lowercase_names:
            name += "_"
        lowercase_names.add(name.lower())
        names[key] = name
        types[name] = _unify_types(key, [page for page in pages if key in page.columns])
    tables = [
        pyarrow.table(
            {names[key]: page.convert_column(key, types[names[key]]) for key in page.columns}
        )
        for page in pages
    ]
    return pyarrow.concat_tables(tables, promote_options="default")


def _unify_types(key: ColumnKey, pages: list[Page]) -> pyarrow.DataType:
    parts, hints = [page.columns[key] for page in pages], [page.hints.get(key) for page in pages]
    has_decimal_comma = "decimal_comma" in hints
    # A page without a value for a column says nothing about its type, unless no page has one.
    types = {
        pyarrow.float64() if hint == "ambiguous_comma" and has_decimal_comma else part.type
        for part, hint in zip(parts, hints, strict=True)
        if part.null_count < len(part) and hint != "missing_values"
    } or {parts[0].type}
    if types == {pyarrow.int64(), pyarrow.float64()} and not any(map(_has_long_integer, parts)):
        return pyarrow.float64()
    return types.pop() if len(types) == 1 else pyarrow.string()


def _parse_number(text: str | None) -> float | None:
    """The peer has checked that `text` is a number, a placeholder or blank."""
    try:
        number = float((text or "").replace(",", ".").replace("\N{MINUS SIGN}", "-"))
    except ValueError:
        return None
    return None if math.isnan(number) else number


def _has_long_integer(column: pyarrow.ChunkedArray) -> bool:
    if column.type != pyarrow.int64():
        return False
    bounds = pyarrow.compute.min_max(column).as_py().values()
    return any(abs(bound or 0) >= MIN_LONG_INTEGER for bound in bounds)
