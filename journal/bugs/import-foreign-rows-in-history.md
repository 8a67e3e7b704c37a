# A repeated import took another file's rows for its own

**Found by** the third clients tester, a model.

**Symptom.** On real peers, 3 of 5 observations were published without a question: an import was killed or refused, a file with 2 equal rows was imported, and the first was repeated.
The second table of a CSV file lost rows in the same way. After a power loss, a repetition was refused as another file.

**Cause.** The history listed a file before its quota check and publication, and every equal record then counted as that file's. Its path omitted `--header-line`.
It was overwritten in place without fsync.

**Fix.** The history is replaced durably after the quota check, and `--header-line` is part of the path. `import-rows-v1-ID` keeps the keys of an import's new rows until all are published.
A file that publishes one of them marks the interrupted file, whose repetition then asks. As for any file, no answer skips only some equal rows.

**Tests.** `interrupted_import_does_not_own_the_rows_of_a_later_file`, `second_table_of_a_text_file_is_no_extension_of_the_first`. Only the tester's reproductions cover the power loss and the quota.

**Cost.** By count: 4 fsync calls per import, and 8 B on disk per new row until it ends. A changed `--header-line`, or one that 0.2.0 imported with, can cause one question.
