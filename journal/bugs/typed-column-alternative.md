# A typed column took its next alternative for a misfit

**Found by** the clients tester, a model, with real processes.

**Symptom.** `a|b:integer` gave `b` for `{"a":2.5,"b":7}`. The manual promises null.

**Cause.** The conversion was part of the search for a value.

**Fix.** The column finds the first value that is neither blank nor a placeholder such as `NA`, and converts it afterward.

**Test.** `misfit_of_a_typed_column_is_null_despite_an_alternative`.

**Cost.** `@latitude` is null for `{"decimalLatitude":"50°N","lat":50}`.
