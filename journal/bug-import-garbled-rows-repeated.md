# A file that was published garbled is published again without a question (open)

**Found by** the developer who fixed the inference of separators, a model.

**Symptom.** On real peers, 0.2.0 split a semicolon file of 500 rows at its commas and published 502 garbled records. The same command of this
version adds the 500 correct rows without a question. An archive with a tab character in `fieldsTerminatedBy` behaves alike.

**Cause.** The comparison pairs rows by their names and values, and a garbled record shares none with its row.

**Tried.** Asking for `--separator` whenever another separator splits more rows. That refused 131 of 1,000 generated ordinary tables, where the bound
is 5%, and the answer would still publish the rows. It was reverted. A fix needs a comparison that ignores the boundaries of cells.

**Test.** `known_issue_garbled_rows_are_published_again_without_a_question`, which is expected to fail.
