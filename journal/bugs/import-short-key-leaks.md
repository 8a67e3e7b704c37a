# A withheld row with a short key was published from another file

**Found by** the second import tester, a model. It was a known issue.

**Symptom.** A file without an unchanged row published an edited withheld row with a key such as `A-17` or `201205017`.

**Cause.** Row numbers recur in unrelated files, so such keys were ignored unless an equal row related the files.

**Fix.** The default is inverted. An equal key causes the question unless the files evidently number their rows separately: the other dataset has published a key of this file, or this file has published a key that the other withholds.
Always asking was rejected, because monthly files that start at 1 would each ask about the row numbers of all earlier private rows.

**Cost.** One question for an unrelated file whose only shared keys are withheld ones: `known_issue_row_number_of_a_private_row_causes_a_question_in_another_file`. Such a match reads all own records.

**What remains.** A copy in which every row is edited, and that also has the key of a public row, equals an unrelated file with the same numbering.

**Tests.** `short_key_identifies_a_withheld_row_of_an_edited_copy` and `serial_numbers_that_all_start_with_a_date_identify_a_withheld_row`; `growing_file_is_not_asked_about_the_row_numbers_of_a_withdrawn_dataset` against needless questions.

**Undone for withdrawn rows.** The import tester, a model, found that every file numbered from 1 was refused after one such dataset was withdrawn, with the advice to skip valid rows. That dataset has no public key, so nothing could ever show the numbering to be separate.
An edited copy of a withdrawn row is thus published again: `known_issue_short_key_identifies_no_withdrawn_row_of_an_edited_copy`.
