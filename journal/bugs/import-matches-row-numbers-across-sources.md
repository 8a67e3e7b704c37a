# A private row was called public because another source had its row number

**Found by** the import tester, a model, on real processes. The [fix for rows that are public under another source](import-source-hides-public-row.md) caused it.

**Cause.** A record was matched with a private row by its key, whatever its source was.

**Fix.** Across sources, only equal cells or a global key match a record with a private row.

**Test.** `row_number_of_another_source_does_not_make_a_private_row_public`.

**Cost.** A row with a short key that gets a mark, an edit and a new source at once is reported as dropped, while its earlier version is public. Nothing tells it from another observation.
