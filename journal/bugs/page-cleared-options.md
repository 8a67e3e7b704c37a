# The page cleared the options of the same table, and published an excluded row

**Found by** the tester of the import fixes, a model, on real peers.

**Symptom.** "Skip lines" was cleared by an edit of "Last line", and when an import of 0.2.0 was continued.

**Cause.** Each edit of the line range counted as another table, and a log entry without a hash as other content.

**Fix.** The last line clears only a consent to publish private data, and the header line keeps the skipped lines. Without a hash, the name and size identify the file.

**Tests.** `test_skipped_lines_outlast_a_change_of_the_line_range`, `test_continued_import_without_a_hash_keeps_its_options`.

**Cost.** The options of an import that 0.2.0 started also apply to an edited file of the same name and size.
