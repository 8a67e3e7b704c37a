# Rows with different private values counted as similar

**Found by** the last clients tester, a model, on real peers.

**Symptom.** With `--private-columns include --similar-rows skip`, 10 of 20 locations were omitted.

**Cause.** The comparison removed private values from both sides, to recognize a row that lost them.

**Fix.** It compares a private column if the file and a published row both have values in it.

**Limit.** Private members of nested JSON objects are still ignored.

**Test.** `row_with_another_private_value_is_new`.

**Cost.** One more listing for a file with included private values.
