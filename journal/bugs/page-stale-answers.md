# The page applied the answers for other content

**Found by.** The browser testers and the clients tester, all models. The fixer, a model, found the truncation in Firefox with a new test.

**Symptom.** Skipped lines, a date order or "include" carried over to an edited file, the next file or the next sheet. A sheet whose name ends with a space could not be selected. Firefox uploaded a file that had grown since its selection only up to its former size.

**Cause.** Answers were cleared only on `change`, which Chromium does not fire for the same path, and only while the upload existed. The date order was exempt. Table names were trimmed. Firefox caches the size of a selected file, but reads its current content.

**Fix.** The page remembers the content hash for which the answers were given, independently of the upload. It clears them on any selection, on another hash and on a change of the table. It counts the bytes of the file before each upload.

Continued imports have [their own fix](page-answers-for-other-content.md).

**Tests.** `tests/browser/test_import_answers.py`, in Chromium and Firefox.

**Cost.** The browser reads a file twice per preview, and the peer hashes it (arithmetic). The date order must be given for each file.
