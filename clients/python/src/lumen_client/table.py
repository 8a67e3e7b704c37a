"""Joins pages in Parquet to one Arrow table."""

from collections.abc import Iterable

import pyarrow
import pyarrow.parquet


def join_pages(pages: Iterable[bytes]) -> pyarrow.Table:
    """The peer infers types per page, so a column gets the type that fits all of its pages."""
    files = (pyarrow.parquet.ParquetFile(pyarrow.BufferReader(page)) for page in pages)
    tables = [file.read(use_threads=False) for file in files]
    # A page without a value for a column says nothing about its type, unless no page has one.
    declared_types: dict[str, pyarrow.DataType] = {}
    value_types: dict[str, set[pyarrow.DataType]] = {}
    for table in tables:
        for name, column in zip(table.column_names, table.columns, strict=True):
            declared_types.setdefault(name, column.type)
            if column.null_count < len(column):
                value_types.setdefault(name, set()).add(column.type)
    types = {
        name: _unify_types(value_types.get(name, {declared_type}))
        for name, declared_type in declared_types.items()
    }
    tables = [_cast_columns(table, types) for table in tables]
    return pyarrow.concat_tables(tables, promote_options="default")


def _cast_columns(table: pyarrow.Table, types: dict[str, pyarrow.DataType]) -> pyarrow.Table:
    for index, field in enumerate(table.schema):
        if field.type != types[field.name]:
            table = table.set_column(index, field.name, table[index].cast(types[field.name]))
    return table


def _unify_types(types: set[pyarrow.DataType]) -> pyarrow.DataType:
    if types == {pyarrow.int64(), pyarrow.float64()}:
        return pyarrow.float64()
    return types.pop() if len(types) == 1 else pyarrow.string()
