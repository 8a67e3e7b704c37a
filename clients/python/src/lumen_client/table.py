"""Joins pages in Parquet to one Arrow table."""

from collections.abc import Iterable

import pyarrow
import pyarrow.parquet


def join_pages(pages: Iterable[bytes]) -> pyarrow.Table:
    """The peer infers types per page, so a column gets the type that fits all of its pages."""
    tables = [pyarrow.parquet.ParquetFile(pyarrow.BufferReader(page)).read() for page in pages]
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
    schemas = ([(name, types[name]) for name in table.column_names] for table in tables)
    return pyarrow.concat_tables(
        (table.cast(pyarrow.schema(schema)) for table, schema in zip(tables, schemas, strict=True)),
        promote_options="default",
    )


def _unify_types(types: set[pyarrow.DataType]) -> pyarrow.DataType:
    if types == {pyarrow.int64(), pyarrow.float64()}:
        return pyarrow.float64()
    return types.pop() if len(types) == 1 else pyarrow.string()
