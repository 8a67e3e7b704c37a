# One of several equally similar rows was named as the successor

**Found by** the tester of corrections and withdrawals, a model.

**Symptom.** A deleted daily count got the first of three later days as its successor.

**Cause.** Ambiguity was checked for each new row, but not for each old one.

**Fix.** An old row whose closest unpaired new rows differ from each other has no successor.

**Tests.** `deleted_row_with_several_equally_similar_new_rows_has_no_successor`.

**Cost.** None.
