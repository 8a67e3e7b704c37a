# Dropped columns were published

**Found by.** A browser tester and the import tester, both models.

**Symptom.** After one mistyped name, the only button cleared the whole list. `--drop-columns "lat, lon"` dropped `lat` and `lon` and published the column `lat, lon`. `n` dropped `N` too, and `creator` left a second term of that name.

**Cause.** The answer to an unmatched value was to remove its option. Names were split at every comma and compared loosely, with no check that one reading fits.

**Fix.** The answer removes only the unmatched value, also for `--table`, `--skip-lines` and `--keep-lines`. `privacy/drop_list.rs` matches every reading, and asks if a name fits several columns. Double quotes select an exact name. Preferring the whole name was rejected, because it would publish `lat` and `lon` for a user who meant those.

**Tests.** `import/tests/private_annotations.rs`, and `test_unmatched_dropped_column_leaves_the_others_dropped` in the browser.

**Cost.** A name that matches two spellings, as in two sheets, causes a question.
