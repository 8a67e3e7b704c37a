# A file that was published garbled was published again without a question

**Found by** the developer who fixed the inference of separators, and the tester of the import fixes, both models.

**Symptom.** On real peers, 0.2.0 split a semicolon file of 500 rows at its commas and published 502 garbled records. After the upgrade, the same command
added the 500 correct rows. So did a workbook with formatted header cells, and a tab-separated file whose quotes 0.2.0 had kept.

**Cause.** The comparison paired rows by their names and values, and a garbled record shares none with its row.

**Fix.** Each row also has a hash of its words in order, without names and cell boundaries. If that pairs most of the file or of an earlier table,
the import asks for `--similar-rows`. Asking for `--separator` whenever another separator splits more rows was tried first: it refused 131 of 1,000 generated
ordinary tables, and the answer still published the rows.

**Limit.** A file whose layout and values both changed is not recognized.

**Test.** `rows_that_were_split_at_another_separator_cause_a_question`.

**Cost.** 4 B per record in the import cache (arithmetic).

**Open.** The last operator tester, a model, found two kinds that are still repeated: a multi-line row that was split into two records, and an archive with a literal tab in `meta.xml`. Probably no record has the row's words in order.
No fix was tried. `known_issue_row_that_an_earlier_release_split_is_new` is expected to fail.
