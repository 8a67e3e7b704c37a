# Filters matched wrong values

Found by the clients tester, a model, with real processes.

**Symptom.** `--range` matched integers 100 beyond its bounds, `--area` a line with swapped axes, and `102` matched `10²`. A final sigma, the JSON number `1e5`, and alternatives in two spellings of a field did not match.

**Cause.** Numbers were compared as floats after Unicode normalization, positions of a line counted as alternatives, and conditions were grouped by spelling.

**Fix.** The reader applies an `ExactFilter` with decimal numbers, and derives from it a filter for holders that selects a superset. Holders evaluate that as 0.2.0 does. Changing their evaluation was rejected: a holder of 0.2.0 would omit matches silently, and a reader discards a page with a record that it would not select.

**Test.** `crates/lumen-query/tests/exact_values.rs` and `export_applies_exact_bounds_and_time_zones`.

**Cost.** The reader parses each match once more. If the derived filter exceeds the limits, as with over 128 integer values, its largest condition is evaluated only by the reader, which transfers more records. Neither is measured. A reader of 0.2.0 keeps its faults.
