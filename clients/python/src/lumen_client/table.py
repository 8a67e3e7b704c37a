"""Joins pages in Parquet to one Arrow table."""

import json
from collections.abc import Iterable

import pyarrow
import pyarrow.compute
import pyarrow.parquet

# The peer does not convert an integer of this magnitude to a float, which may round it.
MIN_LONG_INTEGER = 10**15


class Page:
    """The columns of a page, and the original text of those with another inferred type."""

    def __init__(self, content: bytes) -> None:
        file = pyarrow.parquet.ParquetFile(pyarrow.BufferReader(content))
        table = file.read(use_threads=False)
        copied_indexes = json.loads(file.metadata.metadata[b"lumen.text_copies"])
        names, columns = table.column_names, table.columns
        column_count = len(names) - len(copied_indexes)
        self.columns = dict(zip(names[:column_count], columns[:column_count], strict=True))
        self.texts = {
            names[index]: column
            for index, column in zip(copied_indexes, columns[column_count:], strict=True)
        }

    def build_table(self, types: dict[str, pyarrow.DataType]) -> pyarrow.Table:
        """Converts each column to its type in `types`."""
        columns = dict(self.columns)
        for name, column in self.columns.items():
            if column.type != types[name]:
                is_text = types[name] == pyarrow.string()
                columns[name] = self.texts[name] if is_text else column.cast(types[name])
        return pyarrow.table(columns)


def join_pages(contents: Iterable[bytes]) -> pyarrow.Table:
    """The peer infers types per page, so a column gets the type that fits all of its pages."""
    pages = [Page(content) for content in contents]
    parts_by_name: dict[str, list[pyarrow.ChunkedArray]] = {}
    for page in pages:
        for name, column in page.columns.items():
            parts_by_name.setdefault(name, []).append(column)
    types = {name: _unify_types(parts) for name, parts in parts_by_name.items()}
    tables = [page.build_table(types) for page in pages]
    return pyarrow.concat_tables(tables, promote_options="default")


def _unify_types(parts: list[pyarrow.ChunkedArray]) -> pyarrow.DataType:
    # A page without a value for a column says nothing about its type, unless no page has one.
    types = {part.type for part in parts if part.null_count < len(part)} or {parts[0].type}
    if types == {pyarrow.int64(), pyarrow.float64()} and not any(map(_has_long_integer, parts)):
        return pyarrow.float64()
    return types.pop() if len(types) == 1 else pyarrow.string()


def _has_long_integer(column: pyarrow.ChunkedArray) -> bool:
    if column.type != pyarrow.int64():
        return False
    bounds = pyarrow.compute.min_max(column).as_py().values()
    return any(abs(bound or 0) >= MIN_LONG_INTEGER for bound in bounds)
