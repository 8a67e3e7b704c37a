# Files that 0.2.0 imported caused new questions

**Found by** the tester of the import fixes, a model, on real peers.

**Symptom.** An unchanged workbook had similar rows. An extended file with `--header-line 2` was said to have another path.

**Cause.** [Cell values were altered](import-altered-cell-values.md), and the history of 0.2.0 has no header line.

**Fix.** An entry without a header line counts if the import has no `--last-line`, and its published rows do not fit above the header. Accepting every such entry would omit rows of a second table.

**Test.** `history_entry_without_a_header_line_matches_a_table_below_a_title`.

**Cost.** Other files that 0.2.0 imported with `--header-line` can need `--skip-equal-rows` once.
