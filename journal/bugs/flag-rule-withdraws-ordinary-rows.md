# The stricter rules for flags and copied positions removed ordinary rows and cells

**Found by** the tester of the import's fixes, a model, on real processes, before those fixes were released.

| Symptom | Cause | Fix |
|---|---|---|
| After the upgrade, the unchanged daily `--replace --private-rows drop` withdrew a whole dataset that had a column `observer (private)`, `private_gridref` or `share`. | Any text under any private name, and anything but a permission under a consent's name, had become a mark. | Any text marks a row only under a name about the row or its site. Under the name of a value, a yes or a date does. A fraction is no answer. |
| The same with `permission` = `verbal`. | Failing closed is right for a publication, and wrong for a withdrawal: each is irreversible. | A mark is clear or unclear. An unclear one withholds its row, and `--replace` asks before it withdraws for it. |
| Dropping a citation removed `datasetID`, and dropping `latitude` removed its duplicate `Y`. | The DOI prefix 10.15468 was a coordinate, and `X` and `Y` were no columns of coordinates. | A dropped cell counts only if its name or its whole text is a position. |
| `can't publish`, `May 2030` and `public > 2030` were permissions. `private details` = 1 was no mark. | The `t` of `can't` is a word for true, and digits and symbols were ignored. | A phrase needs a word of permission, and has only letters. |

A question only for migrated datasets was the first idea. But a column that is added later does the same without any upgrade.

A second tester, a model, broke this fix twice:

- `--drop-columns` had been made to say that a column is no flag. But dropping `publish` is the natural way to keep a flag out of the record, so `No thanks` was published. The exception also lasted for one run only, because a dataset does not know why it drops a column. It is deleted.
- The upgrade still withdrew rows for `"consent": {"given": true, "date": "2024-05-01"}`, `private_locality` = `T-4` and `access/public` = `no`. No list of words can end that, so the first idea was needed too: `--replace` of a migrated dataset asks before it withdraws any private row, until an import has found none of its published rows private or missing. A mark inside a JSON object is now always unclear.

The same tester broke that twice more. The question ended with the first import, also one without `--replace`, which had left the rows public, or one with `--append` that lacked them. And its answer also answered the unasked question about filtered rows, so the two are now one.

**Cost.** `X` and `Y` stay public if only `latitude` and `longitude` are dropped, as before; the preview shows them. An unclear flag in a published row costs a question, and a column that only looks like a flag must be renamed.

**Tests.** `flag_without_a_clear_answer_withdraws_no_record`, `dropped_flag_withholds_its_row_on_every_import`, `one_question_names_all_rows_that_its_answer_withdraws`, `first_replacement_asks_before_it_withdraws_a_private_row`, and new cases in `flag_makes_its_row_private_unless_it_is_a_known_permission` and `cell_that_repeats_a_withheld_position_is_private`.
