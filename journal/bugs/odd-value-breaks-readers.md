# One record made a whole export unreadable

**Found by** the client tester, a model, on real processes of 69876ded.

**Symptom.** With `1e999` or 2,000 nested arrays in one payload, GDAL refused a GeoJSON export, and Python and pandas the JSON Lines. A timestamp before the year 1 made pandas fail to print a Parquet table.

**Cause.** Values were copied as raw JSON, which has no limit on range or depth.

**Fix.** A probe of the three readers found more such values: pandas refuses digits beyond 64 bits before the point, GDAL an underflow, and DuckDB a repeated name and half a surrogate pair. Each becomes a string with its JSON text, and the result counts those records.
A timestamp before the year 1 is null in Parquet, and counted.

The tester of that fix, a model, found two more. A NUL made GDAL drop the next CSV row, and is now U+FFFD. pyarrow refuses the column `__filename`, which now gets an underscore.

**Open.** DuckDB refuses JSON whose names differ only in case, even in different records, and pyarrow a field that is a number in one and text in another. A stream cannot rename a field for a later record; Parquet has neither fault.
Renaming or retyping the later one would let one contributor's record change another's.

pyogrio failed on a GeoJSON property such as `2024-02-30`, the year 0 or a leap second, which GDAL types as a date and Python refuses. Such a string now becomes its JSON text, and is counted.

**Tests.** `impossible_date_becomes_its_json_text_in_geojson`, `only_dates_that_break_pyogrio_are_impossible`, `only_values_that_break_a_reader_become_text` and `odd_values_become_text_and_are_counted`.
