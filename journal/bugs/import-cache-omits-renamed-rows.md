# An unrelated import disabled the detection of renamed columns

**Found by** the fourth clients tester, a model, on real peers.

**Symptom.** A table whose columns were renamed, and one deleted, was published again without a question once the peer had two own records per row.

**Cause.** The selection through the import cache required all texts of a record without a shared column. The comparison itself requires only most of its cells.

**Fix.** The selection excludes such a record only if its numbers and its texts that the file has are too few for any match.

**Test.** A case of `combined_column_edits_cause_a_question`.

**Cost.** By reading the code: an import reads every own record that has none of its column names and consists mostly of numbers.
