# A workbook that 0.2.0 imported causes a question at each repetition (open)

**Found by** the tester of the last import fixes, a model, on real peers.

**Symptom.** A growing workbook with `"P"0` codes or a long series of times needs `--similar-rows skip` every time. With that option, the right rows are published.

**Cause.** 0.2.0 published [other texts](bug-import-altered-cell-values.md) for these cells, so the rows are only similar, and no answer is stored.

**Rejected.** Undoing that fix would publish wrong values permanently. Taking the old text as equal would silently skip `Q12` after `P12`, because 0.2.0 published both as `12`. Storing the answer was not tried for lack of time.

**Test.** `known_issue_cell_texts_of_release_0_2_cause_a_question_at_each_extension` is expected to fail.
