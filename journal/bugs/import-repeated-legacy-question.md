# A workbook that 0.2.0 imported caused a question at each repetition

**Found by** the tester of the last import fixes, a model, on real peers.

**Symptom.** A growing workbook with `"P"0` codes or a long series of times needs `--similar-rows skip` every time. With that option, the right rows are published.

**Cause.** 0.2.0 published [other texts](import-altered-cell-values.md) for these cells, so the rows are only similar, and no answer is stored.

**Rejected.** Undoing that fix would publish wrong values permanently. Taking the old text as equal would silently skip `Q12` after `P12`, because 0.2.0 published both as `12`.

**Fix.** The history stores a digest of the skipped rows. Exactly those rows then count as equal, so another file that has them still causes the question about equal rows.

**Test.** `answer_about_cell_texts_of_release_0_2_applies_to_the_same_rows`.

**Cost.** One question remains, and 8 B per answer.
