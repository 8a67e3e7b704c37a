# The import log kept a withdrawn row

**Found by** the tester of corrections and withdrawals, a model.

**Symptom.** A question quoted a published record. After its withdrawal on another machine, `imports.state` and `GET /v1/imports` still had the text.

**Cause.** Only a withdrawal by the same peer erased the errors.

**Fix.** The log stores an error without the text in quotes, and removes that from older entries at the start. Erasing the errors whenever an own record is withdrawn is not enough: a question also quotes
records that the peer only found in the network. The upload is deleted within 5 s of the withdrawal of any own record.

**Tests.** `import_log_has_no_row_that_a_question_has_quoted`, `error_is_stored_and_migrated_without_its_quotations`.

**Cost.** The logged error lacks the names of columns too. The command and the preview still show them.
