# `Cursor.save` added the IDs of an earlier listing

**Found by** the API tester, a model, on real processes. After an unsaved preview, `list_records(author="me")` failed before its first record. `save` then made all later listings omit the previewed records.

**Cause.** The author was resolved and the arguments were checked before the cursor discarded its unsaved IDs.

**Fix.** Both listings discard them first.

**Test.** `test_listing_that_fails_at_its_start_discards_earlier_ids`.

**Cost.** None.
